//! The maps that outlast their members, cut into pieces that are the same for all members, and the tasks that join them.
//!
//! A dry cell has no level. Here it has minus infinity, which is lower than any level and leaves no mean. No result
//! depends on the order in which sheets come.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline::{Flow, Result, ScratchTiles, Tile};
use ledgerline_flood_io::{Convert, Map, MapKind, Plane, Raster, Rounding, Window};

use crate::Model;

const DRY: f32 = f32::NEG_INFINITY;
/// A task takes a median of pieces that have at most so many values in all, unless they would be smaller than the least side.
const VALUES_A_TASK: usize = 1 << 23;
const SIDES: [usize; 4] = [256, 128, 64, 32];
/// Sums are whole numbers of this part of a unit, so they are exact for all values over 2e-15.
const ONE: f64 = (1_u128 << 72) as f64;

/// The first row and column of a piece.
pub type Corner = (usize, usize);

/// The maps of one member, or of several joined. A piece has a layer for each map, and no tile if water never came near it.
#[derive(Default)]
pub struct Sheet {
    pieces: BTreeMap<Corner, Tile<f32>>,
    /// When its longest member ends.
    end_s: f64,
    pub tiles: ScratchTiles,
}

impl Sheet {
    pub fn pieces(&self) -> impl Iterator<Item = (Corner, Tile<f32>)> {
        self.pieces.iter().map(|(&corner, &tile)| (corner, tile))
    }
}

/// The sums of some sheets, each piece with the number of sheets that had it.
#[derive(Default)]
pub struct Sums {
    pieces: BTreeMap<Corner, (Tile<i128>, usize)>,
    count: usize,
    end_s: f64,
    pub tiles: ScratchTiles,
}

/// How a run's sheets are cut.
pub struct Cut {
    grid: Window,
    side: usize,
    kinds: Arc<[MapKind]>,
}

/// A map's value where no water has been.
fn blank(kind: MapKind) -> f32 {
    if kind == MapKind::MaxLevel { DRY } else { 0.0 }
}

impl Cut {
    /// One for medians of up to `count` sheets.
    pub fn new(grid: Window, kinds: &[MapKind], count: usize) -> Self {
        let fits = |side: &usize| side * side * kinds.len() * count <= VALUES_A_TASK;
        Self { grid, side: SIDES.into_iter().find(fits).unwrap_or(SIDES[SIDES.len() - 1]), kinds: kinds.into() }
    }

    /// The maps that a sheet has.
    pub fn kinds(&self) -> &[MapKind] {
        &self.kinds
    }

    /// Those of a piece.
    pub fn cells(&self, (row, col): Corner) -> Window {
        Window::new(row, col, self.side, self.side).overlap(self.grid).expect("a piece is on the grid")
    }

    /// The pieces that have any of these cells.
    pub fn corners(&self, cells: Window) -> impl Iterator<Item = Corner> + use<> {
        let side = self.side;
        let pieces = cells.overlap(self.grid).into_iter().flat_map(move |cells| cells.blocks_touched(side, side));
        pieces.map(move |(row, col)| (row * side, col * side))
    }

    /// Those of a flood's last `maps` that a sheet has.
    pub fn maps_of<'a>(&self, model: &Model, maps: &'a [Map]) -> Vec<&'a Map> {
        let files = self.kinds.iter().map(|kind| model.own(&format!("{}.tif", kind.name())));
        files.map(|file| maps.iter().find(|map| map.file == file).expect("the flood has it")).collect()
    }

    /// Declares a piece's tile in the group of the one `beside` it.
    pub fn tile<T: bytemuck::Pod>(
        &self,
        flow: &mut Flow,
        name: &str,
        corner: Corner,
        beside: Tile<impl bytemuck::Pod>,
    ) -> Tile<T> {
        let (len, group) = (self.kinds.len() * self.cells(corner).cells(), flow.group(beside));
        flow.tile(&format!("{name} {},{}", corner.0, corner.1), len, group)
    }

    /// Copies the values of a member's maps, of which there is one for each kind.
    pub fn copy(&self, flow: &mut Flow, terrain: &Raster, maps: &[&Map]) -> Sheet {
        self.copy_some(flow, terrain, maps, |_| true)
    }

    /// The same for only some pieces.
    pub fn copy_some(
        &self,
        flow: &mut Flow,
        terrain: &Raster,
        maps: &[&Map],
        is_wanted: impl Fn(Corner) -> bool,
    ) -> Sheet {
        let mut planes = BTreeMap::<Corner, Vec<(usize, Plane)>>::new();
        for (layer, map) in maps.iter().enumerate() {
            for plane in map.planes.iter() {
                let touched = self.corners(plane.cells).filter(|&corner| is_wanted(corner));
                touched.for_each(|corner| planes.entry(corner).or_default().push((layer, plane)));
            }
        }
        let rules = Arc::<[_]>::from_iter(maps.iter().map(|map| (map.absent, map.convert, map.on_terrain)));
        let mut sheet = Sheet { end_s: maps[0].time_s, ..Sheet::default() };
        for (corner, planes) in planes {
            let piece = flow.adding_to(&mut sheet.tiles, |flow| self.tile(flow, "sheet", corner, planes[0].1.tile));
            sheet.pieces.insert(corner, piece);
            let inputs = Vec::from_iter(planes.iter().map(|(_, plane)| plane.tile.read()));
            let (cells, rules, terrain) = (self.cells(corner), Arc::clone(&rules), terrain.clone());
            flow.task("copy maps", (inputs, piece.fill()), move |(inputs, piece)| -> Result<()> {
                for (layer, values) in piece.chunks_mut(cells.cells()).enumerate() {
                    let (absent, convert, on_terrain) = rules[layer];
                    values.fill(absent);
                    for ((_, plane), input) in planes.iter().zip(&inputs).filter(|((of, _), _)| *of == layer) {
                        let part = plane.cells.overlap(cells).expect("the piece was chosen for it");
                        for (to, from) in cells.spans(part, cells.cols).zip(plane.cells.spans(part, plane.stride)) {
                            values[to].copy_from_slice(&input[plane.start..][from]);
                        }
                    }
                    let beds = if on_terrain { terrain.read(cells)? } else { vec![0.0; values.len()] };
                    for (value, bed) in values.iter_mut().zip(beds) {
                        let found = convert.apply(*value) + bed as f32;
                        *value = if found.is_nan() { DRY } else { found };
                    }
                }
                Ok(())
            });
        }
        sheet
    }

    /// The sheet whose pieces lie one after another in a tile. They begin at `start`, which moves past them.
    pub fn unpack(
        &self,
        flow: &mut Flow,
        (from, start): (Tile<u8>, &mut usize),
        corners: &[Corner],
        end_s: f64,
    ) -> Sheet {
        let mut sheet = Sheet { end_s, ..Sheet::default() };
        for &corner in corners {
            let piece = flow.adding_to(&mut sheet.tiles, |flow| self.tile::<f32>(flow, "sheet", corner, from));
            sheet.pieces.insert(corner, piece);
            flow.task_with("unpack maps", *start, (from.read(), piece.fill()), |start, (from, piece)| {
                let bytes = bytemuck::cast_slice_mut::<_, u8>(piece);
                bytes.copy_from_slice(&from[start..][..bytes.len()]);
            });
            *start += piece.len() * size_of::<f32>();
        }
        sheet
    }

    /// In each cell, the value that has so many of the sheets' values `below` it.
    pub fn ranked(&self, flow: &mut Flow, sheets: &[Sheet], below: usize) -> Sheet {
        let mut all = BTreeMap::<Corner, Vec<Tile<f32>>>::new();
        sheets.iter().flat_map(|it| &it.pieces).for_each(|(&corner, &tile)| all.entry(corner).or_default().push(tile));
        let mut sheet = Sheet { end_s: sheets.iter().map(|it| it.end_s).fold(0.0, f64::max), ..Sheet::default() };
        for (corner, tiles) in all {
            // The sheets that lack this piece have the lowest values of all.
            let Some(below) = below.checked_sub(sheets.len() - tiles.len()) else { continue };
            let piece = flow.adding_to(&mut sheet.tiles, |flow| self.tile(flow, "ranked", corner, tiles[0]));
            sheet.pieces.insert(corner, piece);
            let inputs = Vec::from_iter(tiles.iter().map(|tile| tile.read()));
            flow.task_with("rank maps", below, (inputs, piece.fill()), |below, (inputs, piece)| {
                let mut values = vec![0.0; inputs.len()];
                for (at, cell) in piece.iter_mut().enumerate() {
                    values.iter_mut().zip(&inputs).for_each(|(value, input)| *value = input[at]);
                    *cell = *values.select_nth_unstable_by(below, f32::total_cmp).1;
                }
            });
        }
        sheet
    }

    /// Raises the values of `most` to those of a sheet.
    pub fn raise(&self, flow: &mut Flow, most: &mut Sheet, sheet: &Sheet) {
        most.end_s = most.end_s.max(sheet.end_s);
        for (&corner, &tile) in &sheet.pieces {
            let is_first = !most.pieces.contains_key(&corner);
            let new = || flow.adding_to(&mut most.tiles, |flow| self.tile(flow, "greatest", corner, tile));
            let piece = *most.pieces.entry(corner).or_insert_with(new);
            flow.task_with("raise maps", is_first, (tile.read(), piece.update()), |is_first, (values, piece)| {
                for (most, &value) in piece.iter_mut().zip(values) {
                    *most = if is_first || value > *most { value } else { *most };
                }
            });
        }
    }

    /// Adds a sheet to the sums.
    pub fn add(&self, flow: &mut Flow, sums: &mut Sums, sheet: &Sheet) {
        (sums.count, sums.end_s) = (sums.count + 1, sums.end_s.max(sheet.end_s));
        for (&corner, &tile) in &sheet.pieces {
            let new = || (flow.adding_to(&mut sums.tiles, |flow| self.tile(flow, "sums", corner, tile)), 0);
            let (piece, count) = sums.pieces.entry(corner).or_insert_with(new);
            *count += 1;
            flow.task("sum maps", (tile.read(), piece.update()), |(values, sums)| {
                for (sum, &value) in sums.iter_mut().zip(values) {
                    let is_dry = value == DRY || *sum == i128::MIN;
                    *sum = if is_dry { i128::MIN } else { *sum + (f64::from(value) * ONE) as i128 };
                }
            });
        }
    }

    /// The mean of the sheets that have been added.
    pub fn mean(&self, flow: &mut Flow, sums: &Sums) -> Sheet {
        let mut sheet = Sheet { end_s: sums.end_s, ..Sheet::default() };
        for (&corner, &(tile, added)) in &sums.pieces {
            let piece = flow.adding_to(&mut sheet.tiles, |flow| self.tile(flow, "mean", corner, tile));
            sheet.pieces.insert(corner, piece);
            let (kinds, cells) = (Arc::clone(&self.kinds), self.cells(corner).cells());
            let accesses = (tile.read(), piece.fill());
            flow.task_with("average maps", (added, sums.count), accesses, move |(added, count), (sums, means)| {
                for (at, (mean, &sum)) in means.iter_mut().zip(sums).enumerate() {
                    let is_dry = sum == i128::MIN || (added < count && blank(kinds[at / cells]) == DRY);
                    *mean = if is_dry { DRY } else { (sum as f64 / ONE / count as f64) as f32 };
                }
            });
        }
        sheet
    }

    /// A sheet's maps, for a folder of the results.
    pub fn maps(&self, sheet: &Sheet, folder: &str, rounding: Option<Rounding>) -> Vec<Map> {
        let file = |name: &str| if folder.is_empty() { name.to_owned() } else { format!("{folder}/{name}") };
        let map = |(layer, &kind): (usize, &MapKind)| {
            let plane = |(&corner, &tile)| Plane::of_layer(tile, self.cells(corner), layer);
            let (name, planes) = (file(&format!("{}.tif", kind.name())), sheet.pieces.iter().map(plane).collect());
            let map =
                Map { absent: blank(kind), convert: Convert::Finite, ..Map::in_metres(name, planes, sheet.end_s) };
            match kind {
                MapKind::MaxDepth => Map { rounding, picture: Some(file("max_depth.png")), ..map },
                MapKind::MaxSpeed => Map { rounding, unit: "m/s", ..map },
                MapKind::MaxHazard => Map { rounding, unit: "m2/s", ..map },
                MapKind::Duration => Map { unit: "s", is_smooth: false, ..map },
                _ => map,
            }
        };
        self.kinds.iter().enumerate().map(map).collect()
    }
}
