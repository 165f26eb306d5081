//! Result maps, made in parallel: one task for each chunk of the file, on the owner of most of its cells.

use ledgerline::{Flow, Group, Result, Tile};

use super::layout::{Layout, NODATA};
use super::picture::{Picture, Thumbnail};
use crate::{Raster, Window};

/// One block's values of one quantity. The block's cell (r, c) is at `start + r * stride + c` of the tile.
#[derive(Debug, Clone, Copy)]
pub struct Plane {
    /// The tile, which may hold other things too.
    pub tile: Tile<f32>,
    /// The tile's group.
    pub group: Group,
    /// The block's cells. Any that are off the grid are ignored.
    pub cells: Window,
    /// Where the first cell is in the tile.
    pub start: usize,
    /// How far apart the rows are in the tile.
    pub stride: usize,
}

/// One GeoTIFF to write.
pub struct Map {
    /// Its name in the results.
    pub file: String,
    /// Where its values are. Planes must not overlap.
    pub planes: Vec<Plane>,
    /// The stored value of the cells that no plane covers.
    pub absent: f32,
    /// Turns a stored value into the one to write. NaN is written as nodata.
    pub convert: fn(f32) -> f32,
    /// The name of a PNG that shows the values as water depths over the shaded terrain.
    pub picture: Option<String>,
}

/// The name of the depth map at a time.
pub fn snapshot_file(time_s: f64) -> String {
    let time = time_s.to_string();
    let whole_digits = time.find('.').unwrap_or(time.len());
    format!("depth_{}{time}s.tif", "0".repeat(6usize.saturating_sub(whole_digits)))
}

/// Adds the tasks and exports that write maps of the planes' current values, with the terrain's grid, coordinate
/// system and nodata cells. If a map has a picture, this waits until it is drawn.
pub fn write_maps(flow: &mut Flow, terrain: &Raster, maps: &[Map]) -> Result<()> {
    let layout = Layout::new(terrain.grid(), terrain.crs())?;
    let mut pictures: Vec<_> =
        maps.iter().map(|map| map.picture.as_ref().map(|file| Picture::new(file, terrain))).collect();
    let mut planes_by_chunk = vec![Vec::new(); layout.count()];
    for (index, map) in maps.iter().enumerate() {
        flow.write_file(&map.file, layout.header.clone());
        for plane in &map.planes {
            layout.chunks_of(plane.cells).for_each(|chunk| planes_by_chunk[chunk].push((index, *plane)));
        }
    }
    for (number, planes) in planes_by_chunk.into_iter().enumerate() {
        let cells = layout.cells(number);
        let shared = |plane: &Plane| plane.cells.overlap(cells).map_or(0, |part| part.cells());
        // A chunk that no block touches has a group of its own, from the end that programs don't number from.
        let group = planes.iter().map(|(_, plane)| plane).max_by_key(|plane| shared(plane)).map(|plane| plane.group);
        let group = group.unwrap_or(Group::from(u64::MAX - number as u64));
        let mut outputs = Vec::new();
        for (map, picture) in maps.iter().zip(&mut pictures) {
            let tile = flow.tile::<f32>(&format!("{}[{number}]", map.file), layout.chunk.0 * layout.chunk.1, group);
            flow.export(tile, &map.file, layout.offset(number));
            outputs.push((tile.fill(), picture.as_mut().map(|picture| picture.part(flow, cells, group).fill())));
        }
        let inputs: Vec<_> = planes.iter().map(|(_, plane)| plane.tile.read()).collect();
        let rules = maps.iter().map(|map| (map.absent, map.convert)).collect();
        let chunk = Chunk { terrain: terrain.clone(), cells, stride: layout.chunk.1, planes, rules };
        flow.task_with("map", number, (inputs, outputs), move |_, (inputs, outputs)| chunk.make(&inputs, outputs));
    }
    pictures.into_iter().flatten().try_for_each(|picture| picture.write(flow))
}

/// What one task needs to make one chunk of every map. It reads the terrain once for them all.
struct Chunk {
    terrain: Raster,
    cells: Window,
    stride: usize,
    /// For each of the task's inputs, the map that it belongs to and its place.
    planes: Vec<(usize, Plane)>,
    rules: Vec<Rule>,
}

/// A map's `absent` and `convert`.
type Rule = (f32, fn(f32) -> f32);

impl Chunk {
    fn make(&self, inputs: &[&[f32]], outputs: Vec<(&mut [f32], Option<&mut [f32]>)>) -> Result<()> {
        let heights = self.terrain.read(self.cells)?;
        for (map, (values, thumbnail)) in outputs.into_iter().enumerate() {
            self.gather(map, inputs, values);
            for (row, heights) in values.chunks_mut(self.stride).zip(heights.chunks(self.cells.cols)) {
                for (value, height) in row.iter_mut().zip(heights) {
                    // Adding zero turns -0 into 0, which a dry block that was skipped would have.
                    *value = if height.is_nan() || value.is_nan() { NODATA } else { *value + 0.0 };
                }
            }
            if let Some(thumbnail) = thumbnail {
                let depths = values.chunks(self.stride);
                Thumbnail::of(self.terrain.grid()).shrink(self.cells, &heights, depths, thumbnail);
            }
        }
        Ok(())
    }

    fn gather(&self, map: usize, inputs: &[&[f32]], values: &mut [f32]) {
        let (absent, convert) = self.rules[map];
        values.fill(NODATA);
        self.cells.spans(self.cells, self.stride).for_each(|span| values[span].fill(convert(absent)));
        for ((_, plane), input) in self.planes.iter().zip(inputs).filter(|((of, _), _)| *of == map) {
            let part = plane.cells.overlap(self.cells).expect("a chunk's planes touch it");
            for (to, from) in self.cells.spans(part, self.stride).zip(plane.cells.spans(part, plane.stride)) {
                values[to].iter_mut().zip(&input[plane.start..][from]).for_each(|(to, from)| *to = convert(*from));
            }
        }
    }
}
