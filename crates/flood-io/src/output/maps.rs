//! Result maps, made in parallel: each chunk of the files is compressed on the owner of most of its cells.

use std::sync::Arc;

use ledgerline::raw::Rows;
use ledgerline::{Flow, Group, Result, Tile};
use parking_lot::Mutex;

use super::chunk::{Cache, Chunk, Measures, Rule};
use super::layout::{Layout, OVERVIEW_FACTOR};
use super::picture::{Drawing, Picture};
use super::planes::{Plane, Planes};
use super::rounding::Rounding;
use crate::Raster;

/// As many as fit in 1 MiB, which every node gets at once.
const LENGTHS_A_READ: usize = 1 << 18;

/// How a stored value becomes the one to write. NaN is written as nodata.
#[derive(Debug, Clone, Copy)]
pub enum Convert {
    /// It stays as it is.
    Same,
    /// Its square root is written.
    Root,
    /// It is nodata unless it is finite.
    Finite,
    /// It is nodata unless it is above 0.
    Positive,
}

impl Convert {
    /// The value to write.
    pub fn apply(self, stored: f32) -> f32 {
        match self {
            Convert::Root => stored.sqrt(),
            Convert::Finite if stored.is_infinite() => f32::NAN,
            Convert::Positive if stored <= 0.0 => f32::NAN,
            _ => stored,
        }
    }
}

/// One GeoTIFF to write.
#[derive(Clone)]
pub struct Map {
    /// Its name in the results.
    pub file: String,
    /// Where its values are. Planes must not overlap.
    pub planes: Planes,
    /// The stored value of the cells that no plane covers.
    pub absent: f32,
    /// Turns a stored value into the one to write.
    pub convert: Convert,
    /// Whether the terrain's height is added to each value, which turns a depth into a level.
    pub on_terrain: bool,
    /// Whether most values are near their neighbours', so that differences compress best. Values that are scattered
    /// among equal ones are better left as they are.
    pub is_smooth: bool,
    /// How the values are rounded, unless they are exact.
    pub rounding: Option<Rounding>,
    /// The unit of the values, such as `m/s`.
    pub unit: &'static str,
    /// The time of the values, or the end of the period that they cover.
    pub time_s: f64,
    /// The name of a PNG that shows the values as water depths over the shaded terrain.
    pub picture: Option<String>,
    /// The [roofs](crate::Scenario::roofs) that its depths are over.
    pub roofs: Option<u64>,
}

impl Map {
    /// A map of the planes' values as they are, and of 0 elsewhere.
    pub fn in_metres(file: String, planes: Planes, time_s: f64) -> Self {
        let (absent, convert, rounding, picture) = (0.0, Convert::Same, None, None);
        Self {
            file,
            planes,
            absent,
            convert,
            on_terrain: false,
            is_smooth: true,
            rounding,
            unit: "m",
            time_s,
            picture,
            roofs: None,
        }
    }
}

/// The name of the map of some quantity at a time.
pub fn snapshot_file(quantity: &str, time_s: f64) -> String {
    let time = time_s.to_string();
    let whole_digits = time.find('.').unwrap_or(time.len());
    format!("{quantity}_{}{time}s.tif", "0".repeat(6usize.saturating_sub(whole_digits)))
}

/// Adds the tasks and exports that write maps of the planes' current values, with the terrain's grid, coordinate
/// system and nodata cells. It waits until they are compressed, as every node needs the lengths of the chunks.
pub fn write_maps(flow: &mut Flow, terrain: &Raster, maps: &[Map]) -> Result<()> {
    PendingMaps::begin(flow, terrain, maps).export(flow)
}

/// The two halves of [`write_maps`], between which a program may add other tasks. Those must not change the planes.
pub struct PendingMaps(Option<Begun>);

impl PendingMaps {
    /// Adds the tasks that compress the maps.
    pub fn begin(flow: &mut Flow, terrain: &Raster, maps: &[Map]) -> Self {
        Self((!maps.is_empty()).then(|| {
            let (layout, cache) = (Layout::new(terrain.grid(), terrain.crs()), Cache::within(flow.memory()));
            let mut pictures: Vec<_> =
                maps.iter().map(|map| map.picture.as_ref().map(|file| Picture::new(file, terrain))).collect();
            let chunks = measure(flow, terrain, &layout, maps, &mut pictures, cache);
            let gathered = gather_lengths(flow, &chunks, maps);
            let drawings = pictures.into_iter().flatten().map(|picture| picture.draw(flow)).collect();
            Begun { layout, maps: maps.to_vec(), chunks, gathered, drawings }
        }))
    }

    /// Waits for those tasks, and exports the files.
    pub fn export(self, flow: &mut Flow) -> Result<()> {
        self.0.map_or(Ok(()), |begun| export(flow, begun))
    }
}

/// A set of maps whose chunks are being measured.
struct Begun {
    layout: Layout,
    maps: Vec<Map>,
    chunks: Vec<Measured>,
    gathered: Vec<Tile<u32>>,
    drawings: Vec<Drawing>,
}

fn export(flow: &mut Flow, Begun { layout, maps, chunks, gathered, drawings }: Begun) -> Result<()> {
    let lengths = gathered.into_iter().map(|tile| flow.read(tile)).collect::<Result<Vec<_>>>()?.concat();

    let mut offsets = Vec::new();
    for (index, map) in maps.iter().enumerate() {
        let lengths = Vec::from_iter(lengths.iter().copied().skip(index).step_by(maps.len()));
        let placed = layout.labelled(map).place(&lengths)?;
        flow.write_file(&map.file, placed.header);
        offsets.push(placed.offsets);
    }
    for (Measured { chunk, group, .. }, lengths) in chunks.into_iter().zip(lengths.chunks(maps.len())) {
        let (number, inputs, mut start) = (chunk.number, inputs(&chunk), 0);
        let bytes = lengths.iter().map(|&length| length as usize).sum();
        let packed = flow.tile::<u8>(&format!("{}[{number}]", maps[0].file), bytes, group);
        flow.task_with("pack map", number, (inputs, packed.fill()), move |_, (inputs, to)| chunk.pack(&inputs, to));
        for ((map, offsets), &length) in maps.iter().zip(&offsets).zip(lengths) {
            flow.check()?;
            flow.export_rows_raw(packed.id(), Rows::whole(start, length as usize), &map.file, offsets[number])?;
            start += length as usize;
        }
    }
    drawings.into_iter().try_for_each(|drawing| drawing.export(flow))
}

/// A chunk, and the tile that gets its compressed length in each map.
struct Measured {
    chunk: Arc<Chunk>,
    group: Group,
    lengths: Tile<u32>,
}

fn inputs(chunk: &Chunk) -> Vec<ledgerline::Read<f32>> {
    chunk.planes().map(|(_, plane)| plane.tile.read()).collect()
}

/// Adds a task for each chunk, in the order of their numbers. What one level's tasks leave are the next one's planes.
fn measure(
    flow: &mut Flow,
    terrain: &Raster,
    layout: &Layout,
    maps: &[Map],
    pictures: &mut [Option<Picture>],
    cache: Cache,
) -> Vec<Measured> {
    let (mut measured, name) = (Vec::new(), &maps[0].file);
    let cache = Arc::new(Mutex::new(cache));
    let (mut terrain, mut rules) = (Some(terrain), Arc::from_iter(maps.iter().map(Rule::of)));
    let mut sources = Arc::<[Planes]>::from_iter(maps.iter().map(|map| map.planes.clone()));
    for &level in &layout.levels {
        let (mut by_chunk, mut overviews) = (vec![Vec::new(); level.chunks().len()], vec![Vec::new(); maps.len()]);
        for (map, planes) in (0..).zip(&*sources) {
            for (number, Plane { cells, .. }) in (0..).zip(planes.iter()) {
                level.chunks_of(cells).for_each(|chunk| by_chunk[chunk - level.chunks().start].push((map, number)));
            }
        }
        for (number, own) in level.chunks().zip(by_chunk) {
            let (rules, terrain, cache) = (rules.clone(), terrain.cloned(), Arc::clone(&cache));
            let chunk = Arc::new(Chunk { level, number, sources: sources.clone(), inputs: own, rules, terrain, cache });
            let (group, cells) = (group_of(flow, &chunk), chunk.cells().shrunk(OVERVIEW_FACTOR));
            let lengths = flow.tile::<u32>(&format!("{name}[{number}] lengths"), maps.len(), group);
            let layers = chunk.overview_layers();
            let overview = level.next().and(layers.iter().flatten().max()).map(|last| {
                let tile = flow.tile::<f32>(&format!("{name}[{number}] overview"), (last + 1) * cells.cells(), group);
                let plane = |layer| Plane { tile, cells, start: layer * cells.cells(), stride: cells.cols };
                overviews.iter_mut().zip(&layers).for_each(|(planes, layer)| planes.extend(layer.map(plane)));
                tile.fill()
            });
            let mut part = |picture: &mut Picture| picture.part(flow, chunk.cells(), group).fill();
            let parts = pictures.iter_mut().map(|it| it.as_mut().filter(|_| chunk.terrain.is_some()).map(&mut part));
            let accesses = (inputs(&chunk), lengths.fill(), overview, Vec::from_iter(parts));
            measured.push(Measured { chunk: chunk.clone(), group, lengths });
            flow.task_with("map", number, accesses, move |_, (inputs, lengths, overview, thumbnails)| {
                let mut unwritten =
                    Vec::from_iter(overview.into_iter().flat_map(|all| all.chunks_mut(cells.cells())).map(Some));
                let measures = |((length, thumbnail), layer): (_, &Option<usize>)| Measures {
                    length,
                    overview: layer.and_then(|layer| unwritten.get_mut(layer)?.take()),
                    thumbnail,
                };
                chunk.measure(&inputs, lengths.iter_mut().zip(thumbnails).zip(&layers).map(measures))
            });
        }
        sources = overviews.into_iter().map(Planes::from_iter).collect();
        (terrain, rules) = (None, rules.iter().map(Rule::for_overviews).collect());
    }
    measured
}

fn group_of(flow: &mut Flow, chunk: &Chunk) -> Group {
    let shared = |plane: &Plane| plane.cells.overlap(chunk.cells()).map_or(0, |part| part.cells());
    let largest = chunk.planes().map(|(_, plane)| plane).max_by_key(shared);
    // A chunk that no block touches joins the others under the same chunk of the next overview, so that their cells
    // need not travel. Such groups are from the end that programs don't number from.
    let above = chunk.level.above(chunk.number);
    largest.map_or(Group::from(u64::MAX - above.unwrap_or(chunk.number) as u64), |plane| flow.group(plane.tile))
}

/// Copies the chunks' lengths into as few tiles as can be read, since every read stops every node.
fn gather_lengths(flow: &mut Flow, chunks: &[Measured], maps: &[Map]) -> Vec<Tile<u32>> {
    let gather = |(index, chunks): (usize, &[Measured])| {
        let name = format!("{} lengths {index}", maps[0].file);
        let all = flow.tile::<u32>(&name, chunks.len() * maps.len(), chunks[chunks.len() - 1].group);
        let each = Vec::from_iter(chunks.iter().map(|chunk| chunk.lengths.read()));
        flow.task("gather lengths", (each, all.fill()), |(each, all)| all.copy_from_slice(&each.concat()));
        all
    };
    chunks.chunks((LENGTHS_A_READ / maps.len()).max(1)).enumerate().map(gather).collect()
}
