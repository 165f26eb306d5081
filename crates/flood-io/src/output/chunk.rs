//! The kernels that make one chunk of every map.
//!
//! A tile's size is fixed before its task runs, and a compressed chunk's is not. So one task measures the chunk, and
//! another puts it in a tile of that size. No chunk is ever held uncompressed, except while a kernel runs.

use std::collections::HashMap;
use std::sync::Arc;

use ledgerline::Result;
use parking_lot::Mutex;

use super::codec::encode;
use super::layout::{CHUNK_SIDE, Level, NODATA, OVERVIEW_FACTOR};
use super::maps::{Convert, Map};
use super::picture::Thumbnail;
use super::planes::{Plane, Planes};
use super::rounding::Rounding;
use crate::{Raster, Window};

/// A process keeps the chunks that it has measured in up to this part of its memory. Others are compressed a second
/// time. The maps of a wet cell are under a quarter of its tiles.
const CACHED_ONE_IN: u64 = 4;

/// The fields of a [`Map`] that decide its chunks' bytes.
#[derive(Clone, Copy)]
pub(super) struct Rule {
    absent: f32,
    convert: Convert,
    on_terrain: bool,
    is_smooth: bool,
    rounding: Option<Rounding>,
}

impl Rule {
    pub fn of(&Map { absent, convert, on_terrain, is_smooth, rounding, .. }: &Map) -> Rule {
        Rule { absent, convert, on_terrain, is_smooth, rounding }
    }

    pub fn for_overviews(&self) -> Rule {
        Rule { absent: NODATA, convert: Convert::Same, on_terrain: false, ..*self }
    }

    /// The value to write for a stored one.
    fn value(&self, stored: f32) -> f32 {
        let value = self.convert.apply(stored);
        // Adding zero turns -0 into 0, which a dry block that was skipped would have.
        if value.is_nan() { NODATA } else { value + 0.0 }
    }
}

/// Saves work within one process. No result depends on what it has.
#[derive(Default)]
pub(super) struct Cache {
    /// Measured chunks by their numbers, until they are put in their tiles.
    measured: HashMap<usize, Vec<u8>>,
    /// How many more bytes of them it may keep.
    room: u64,
    /// Chunks that have one value throughout, such as dry ones, by its bits and whether their map is smooth.
    uniform: HashMap<(u32, bool), Vec<u8>>,
}

impl Cache {
    /// One for a process whose tiles may take `memory` bytes.
    pub fn within(memory: u64) -> Cache {
        Cache { room: memory / CACHED_ONE_IN, ..Cache::default() }
    }
}

/// One map's values in a chunk.
enum Values {
    Uniform(f32),
    /// Padded to a whole chunk.
    Varied(Vec<f32>),
}

/// The terrain under a chunk.
#[derive(Default)]
struct Heights {
    cells: Vec<f64>,
    has_gaps: bool,
}

/// What a task needs to make one chunk of every map.
pub(super) struct Chunk {
    pub level: Level,
    pub number: usize,
    /// Each map's planes at this level.
    pub sources: Arc<[Planes]>,
    /// For each of the task's inputs, its map and the number of its plane there.
    pub inputs: Vec<(u32, u32)>,
    pub rules: Arc<[Rule]>,
    /// It is read once for all maps. An overview has its nodata cells from the level below instead.
    pub terrain: Option<Raster>,
    pub cache: Arc<Mutex<Cache>>,
}

/// What measuring a chunk gives for one map.
pub(super) struct Measures<'a> {
    pub length: &'a mut u32,
    /// The chunk's cells in the next overview, unless it needs none or an earlier map has given them.
    pub overview: Option<&'a mut [f32]>,
    pub thumbnail: Option<&'a mut [f32]>,
}

impl Chunk {
    pub fn cells(&self) -> Window {
        self.level.cells(self.number)
    }

    /// The map and the plane of each input.
    pub fn planes(&self) -> impl Iterator<Item = (usize, Plane)> {
        self.inputs.iter().map(|&(map, number)| (map as usize, self.sources[map as usize].nth(number as usize)))
    }

    /// For each map, its layer of the tile with the chunk's cells in the next overview. Maps that have no plane here
    /// need none if they are nodata, and share one if they are equal, so dry land takes one layer for all.
    pub fn overview_layers(&self) -> Vec<Option<usize>> {
        let mut layers = Vec::new();
        let layer = |(map, rule): (usize, &Rule)| {
            let is_absent = self.inputs.iter().all(|&(of, _)| of as usize != map);
            let content = is_absent.then(|| (rule.value(rule.absent), rule.on_terrain));
            if content.is_some_and(|(value, _)| value == NODATA) {
                return None;
            }
            layers.iter().position(|known| is_absent && *known == content).or_else(|| {
                layers.push(content);
                Some(layers.len() - 1)
            })
        };
        self.rules.iter().enumerate().map(layer).collect()
    }

    pub fn measure<'a>(&self, inputs: &[&[f32]], outputs: impl Iterator<Item = Measures<'a>>) -> Result<()> {
        let (heights, mut bytes) = (self.heights()?, Vec::new());
        for (map, Measures { length, overview, thumbnail }) in outputs.enumerate() {
            let (values, before) = (self.values(map, inputs, &heights), bytes.len());
            self.compress(map, &values, &mut bytes);
            *length = (bytes.len() - before) as u32;
            match (overview, &values) {
                (Some(overview), Values::Uniform(value)) => overview.fill(*value),
                (Some(overview), Values::Varied(values)) => self.average(values, overview),
                (None, _) => {}
            }
            if let Some((thumbnail, terrain)) = thumbnail.zip(self.terrain.as_ref()) {
                let rows = match values {
                    Values::Uniform(value) => vec![value; self.stride()],
                    Values::Varied(values) => values,
                };
                let rows = rows.chunks(self.stride()).cycle();
                Thumbnail::of(terrain.grid()).shrink(self.cells(), &heights.cells, rows, thumbnail);
            }
        }
        bytes.shrink_to_fit();
        let cache = &mut *self.cache.lock();
        if let Some(room) = cache.room.checked_sub(bytes.len() as u64) {
            cache.room = room;
            cache.measured.insert(self.number, bytes);
        }
        Ok(())
    }

    /// Writes the chunk of each map, one after another, as they are in the files.
    pub fn pack(&self, inputs: &[&[f32]], packed: &mut [u8]) -> Result<()> {
        let mut bytes = self.cache.lock().measured.remove(&self.number).unwrap_or_default();
        if bytes.is_empty() {
            let heights = self.heights()?;
            (0..self.rules.len()).for_each(|map| self.compress(map, &self.values(map, inputs, &heights), &mut bytes));
        }
        if bytes.len() != packed.len() {
            return Err(ledgerline::Error::msg("a map changed while it was written. Was the terrain's file changed?"));
        }
        packed.copy_from_slice(&bytes);
        Ok(())
    }

    fn stride(&self) -> usize {
        self.level.chunk.1
    }

    fn padded_cells(&self) -> usize {
        self.level.chunk.0 * self.stride()
    }

    fn heights(&self) -> Result<Heights> {
        let Some(terrain) = &self.terrain else { return Ok(Heights::default()) };
        let cells = terrain.read(self.cells())?;
        Ok(Heights { has_gaps: cells.iter().fold(false, |any, height| any | height.is_nan()), cells })
    }

    fn values(&self, map: usize, inputs: &[&[f32]], heights: &Heights) -> Values {
        let (rule, cells) = (self.rules[map], self.cells());
        let absent = rule.value(rule.absent);
        let mut planes = self.planes().zip(inputs).filter(|((of, _), _)| *of == map).peekable();
        let is_plain = cells.cells() == self.padded_cells() && !heights.has_gaps && !rule.on_terrain;
        if planes.peek().is_none() && (is_plain || absent == NODATA) {
            return Values::Uniform(absent);
        }
        let mut values = vec![NODATA; self.padded_cells()];
        cells.spans(cells, self.stride()).for_each(|span| values[span].fill(absent));
        for ((_, plane), input) in planes {
            let part = plane.cells.overlap(cells).expect("a chunk's planes touch it");
            for (to, from) in cells.spans(part, self.stride()).zip(plane.cells.spans(part, plane.stride)) {
                values[to].iter_mut().zip(&input[plane.start..][from]).for_each(|(to, from)| *to = rule.value(*from));
            }
        }
        for (row, under) in values.chunks_mut(self.stride()).zip(heights.cells.chunks(cells.cols)) {
            if heights.has_gaps {
                row.iter_mut().zip(under).for_each(|(value, bed)| *value = if bed.is_nan() { NODATA } else { *value });
            }
            if rule.on_terrain {
                let level = |depth: f32, bed: f64| if depth == NODATA { NODATA } else { depth + bed as f32 };
                row.iter_mut().zip(under).for_each(|(value, bed)| *value = level(*value, *bed));
            }
        }
        if let Some(rounding) = rule.rounding {
            rounding.apply(&mut values);
        }
        // Comparing a whole row at a time lets the compiler use vectors.
        let is_uniform = |row: &[f32]| row.iter().fold(true, |same, value| same & (*value == values[0]));
        if values.chunks(self.stride()).all(is_uniform) { Values::Uniform(values[0]) } else { Values::Varied(values) }
    }

    /// Appends the compressed form of one map's values.
    fn compress(&self, map: usize, values: &Values, bytes: &mut Vec<u8>) {
        let is_smooth = self.rules[map].is_smooth;
        let encode = |values: &[f32]| encode(values, self.stride(), is_smooth);
        match *values {
            Values::Varied(ref values) => bytes.extend(encode(values)),
            Values::Uniform(value) => {
                let (known, whole) = (&mut self.cache.lock().uniform, || encode(&vec![value; self.padded_cells()]));
                bytes.extend(&*known.entry((value.to_bits(), is_smooth)).or_insert_with(whole));
            }
        }
    }

    /// Gives each of the overview's cells the mean of the valid values that it covers.
    fn average(&self, values: &[f32], overview: &mut [f32]) {
        let cols = self.cells().shrunk(OVERVIEW_FACTOR).cols;
        for (means, rows) in overview.chunks_mut(cols).zip(values.chunks(OVERVIEW_FACTOR * self.stride())) {
            let (mut sums, mut counts) = ([0.0; CHUNK_SIDE / OVERVIEW_FACTOR], [0u32; CHUNK_SIDE / OVERVIEW_FACTOR]);
            for row in rows.chunks(self.stride()) {
                for ((sum, count), covered) in
                    sums.iter_mut().zip(&mut counts).zip(row.as_chunks::<OVERVIEW_FACTOR>().0)
                {
                    for &value in covered {
                        // A mask, since a branch would be mispredicted wherever the map is patchy.
                        let is_valid = u32::from(value != NODATA);
                        *sum += f64::from(f32::from_bits(value.to_bits() & is_valid.wrapping_neg()));
                        *count += is_valid;
                    }
                }
            }
            for ((mean, sum), count) in means.iter_mut().zip(sums).zip(counts) {
                let found = (sum / f64::from(count)) as f32;
                *mean = if found.is_nan() { NODATA } else { found };
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Grid;
    use crate::output::layout::Layout;
    use crate::raster::Crs;

    #[test]
    fn a_chunk_is_the_same_in_a_process_that_did_not_measure_it() {
        let terrain = Raster::from_fn(Grid::new(40, 50, 1.0), |cell| if cell.row == cell.col { f64::NAN } else { 0.0 });
        let level = Layout::new(terrain.grid(), &Crs::default()).levels[0];
        let rule = |absent, on_terrain| Rule {
            absent,
            convert: Convert::Root,
            on_terrain,
            is_smooth: on_terrain,
            rounding: None,
        };
        let rules = [rule(4.0, true), rule(f32::NAN, false)];
        let (sources, inputs, rules, terrain) = (Arc::default(), Vec::new(), rules.into(), Some(terrain));
        let chunk = Chunk {
            level,
            number: 0,
            sources,
            inputs,
            rules,
            terrain,
            cache: Arc::new(Cache::within(u64::MAX).into()),
        };
        let mut lengths = [0; 2];
        chunk
            .measure(&[], lengths.iter_mut().map(|length| Measures { length, overview: None, thumbnail: None }))
            .unwrap();

        let mut packed = [0, 1].map(|_| vec![0; lengths.iter().sum::<u32>() as usize]);
        chunk.pack(&[], &mut packed[0]).unwrap();
        *chunk.cache.lock() = Cache::default();
        chunk.pack(&[], &mut packed[1]).unwrap();
        assert_eq!(packed[0], packed[1]);
        assert!(chunk.pack(&[], &mut packed[1][1..]).is_err());
    }
}
