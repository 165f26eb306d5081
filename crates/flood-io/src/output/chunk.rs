//! The kernels that make one chunk of every map.
//!
//! A tile's size is fixed before its task runs, and a compressed chunk's is not. So one task measures the chunk, and
//! another puts it in a tile of that size. No chunk is ever held uncompressed, except while a kernel runs.

use std::collections::HashMap;
use std::sync::Arc;

use ledgerline::Result;
use parking_lot::Mutex;

use super::codec::encode;
use super::layout::{Level, NODATA, OVERVIEW_FACTOR};
use super::maps::Plane;
use super::picture::Thumbnail;
use crate::{Raster, Window};

/// The most that a process keeps of the chunks that it has measured. The others are compressed a second time.
const CACHE_BYTES_MAX: usize = 32 << 20;

/// A map's `absent`, `convert` and `on_terrain`.
pub(super) type Rule = (f32, fn(f32) -> f32, bool);

/// Saves work within one process. No result depends on what it has.
#[derive(Default)]
pub(super) struct Cache {
    /// Measured chunks by their numbers, until they are put in their tiles.
    measured: HashMap<usize, Vec<u8>>,
    measured_bytes: usize,
    /// Chunks that have one value throughout, such as dry ones, by its bits.
    uniform: HashMap<u32, Vec<u8>>,
}

/// What a task needs to make one chunk of every map.
pub(super) struct Chunk {
    pub level: Level,
    pub number: usize,
    /// For each of the task's inputs, the map that it belongs to and its place.
    pub planes: Vec<(usize, Plane)>,
    pub rules: Arc<[Rule]>,
    /// It is read once for all maps. An overview has its nodata cells from the level below instead.
    pub terrain: Option<Raster>,
    pub cache: Arc<Mutex<Cache>>,
}

/// What measuring a chunk gives for one map.
pub(super) struct Measures<'a> {
    pub length: &'a mut u32,
    /// The chunk's cells in the next overview.
    pub overview: Option<&'a mut [f32]>,
    pub thumbnail: Option<&'a mut [f32]>,
}

impl Chunk {
    pub fn cells(&self) -> Window {
        self.level.cells(self.number)
    }

    pub fn measure<'a>(&self, inputs: &[&[f32]], outputs: impl Iterator<Item = Measures<'a>>) -> Result<()> {
        let (heights, mut bytes) = (self.heights()?, Vec::new());
        for (map, Measures { length, overview, thumbnail }) in outputs.enumerate() {
            let (values, before) = (self.values(map, inputs, &heights), bytes.len());
            let uniform = self.compress(&values, &mut bytes);
            *length = (bytes.len() - before) as u32;
            match (overview, uniform) {
                (Some(overview), Some(value)) => overview.fill(value),
                (Some(overview), None) => self.average(&values, overview),
                (None, _) => {}
            }
            if let Some((thumbnail, terrain)) = thumbnail.zip(self.terrain.as_ref()) {
                Thumbnail::of(terrain.grid()).shrink(self.cells(), &heights, values.chunks(self.stride()), thumbnail);
            }
        }
        let cache = &mut *self.cache.lock();
        if cache.measured_bytes + bytes.len() <= CACHE_BYTES_MAX {
            cache.measured_bytes += bytes.len();
            cache.measured.insert(self.number, bytes);
        }
        Ok(())
    }

    /// Writes the chunk of each map, one after another, as they are in the files.
    pub fn pack(&self, inputs: &[&[f32]], packed: &mut [u8]) -> Result<()> {
        let mut bytes = self.cache.lock().measured.remove(&self.number).unwrap_or_default();
        if bytes.is_empty() {
            let heights = self.heights()?;
            (0..self.rules.len()).for_each(|map| _ = self.compress(&self.values(map, inputs, &heights), &mut bytes));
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

    fn heights(&self) -> Result<Vec<f64>> {
        Ok(self.terrain.as_ref().map(|terrain| terrain.read(self.cells())).transpose()?.unwrap_or_default())
    }

    /// One map's values, padded to a whole chunk.
    fn values(&self, map: usize, inputs: &[&[f32]], heights: &[f64]) -> Vec<f32> {
        let ((absent, convert, on_terrain), cells) = (self.rules[map], self.cells());
        // Adding zero turns -0 into 0, which a dry block that was skipped would have.
        let convert = |stored| Some(convert(stored) + 0.0).filter(|value| !value.is_nan()).unwrap_or(NODATA);
        let (mut values, absent) = (vec![NODATA; self.level.chunk.0 * self.stride()], convert(absent));
        cells.spans(cells, self.stride()).for_each(|span| values[span].fill(absent));
        for ((_, plane), input) in self.planes.iter().zip(inputs).filter(|((of, _), _)| *of == map) {
            let part = plane.cells.overlap(cells).expect("a chunk's planes touch it");
            for (to, from) in cells.spans(part, self.stride()).zip(plane.cells.spans(part, plane.stride)) {
                values[to].iter_mut().zip(&input[plane.start..][from]).for_each(|(to, from)| *to = convert(*from));
            }
        }
        for (row, heights) in values.chunks_mut(self.stride()).zip(heights.chunks(cells.cols)) {
            row.iter_mut()
                .zip(heights)
                .for_each(|(value, height)| *value = if height.is_nan() { NODATA } else { *value });
            if on_terrain {
                let valid = row.iter_mut().zip(heights).filter(|(value, _)| **value != NODATA);
                valid.for_each(|(value, height)| *value += *height as f32);
            }
        }
        values
    }

    /// Appends the values' compressed form. Returns their one value, if they have only one.
    fn compress(&self, values: &[f32], bytes: &mut Vec<u8>) -> Option<f32> {
        // Comparing a whole row at a time lets the compiler use vectors.
        let is_uniform = |row: &[f32]| row.iter().fold(true, |same, value| same & (*value == values[0]));
        if !values.chunks(self.stride()).all(is_uniform) {
            bytes.extend(encode(values, self.stride()));
            return None;
        }
        let mut cache = self.cache.lock();
        bytes.extend(&*cache.uniform.entry(values[0].to_bits()).or_insert_with(|| encode(values, self.stride())));
        Some(values[0])
    }

    /// Gives each of the overview's cells the mean of the valid values that it covers.
    fn average(&self, values: &[f32], overview: &mut [f32]) {
        let cols = self.cells().shrunk(OVERVIEW_FACTOR).cols;
        for (means, rows) in overview.chunks_mut(cols).zip(values.chunks(OVERVIEW_FACTOR * self.stride())) {
            let mut sums = vec![(0.0, 0.0); cols];
            for row in rows.chunks(self.stride()) {
                for ((sum, count), covered) in sums.iter_mut().zip(row.as_chunks::<OVERVIEW_FACTOR>().0) {
                    for &value in covered {
                        *sum += if value == NODATA { 0.0 } else { f64::from(value) };
                        *count += f64::from(value != NODATA);
                    }
                }
            }
            for (mean, (sum, count)) in means.iter_mut().zip(sums) {
                *mean = Some((sum / count) as f32).filter(|mean| !mean.is_nan()).unwrap_or(NODATA);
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
        let rules: [Rule; 2] = [(4.0, f32::sqrt, true), (f32::NAN, f32::sqrt, false)];
        let (planes, rules, terrain) = (Vec::new(), rules.into(), Some(terrain));
        let chunk = Chunk { level, number: 0, planes, rules, terrain, cache: Arc::default() };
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
