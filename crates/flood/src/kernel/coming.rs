//! Asking for a block's rows before they are needed.
//!
//! Loading and storing a row of patches is too quick to wait for main memory, and a burst of requests would stall the CPU
//! as the misses do. So they are made a few at a time, between the loops that compute.

use std::ops::Range;

use ledgerline::grid::{Block, prefetch};

use super::Tiles;
use super::records::{Line, Lines};
use super::vector::{CELLS, SIDE};

/// The cache lines that are asked for at once.
const AT_ONCE: usize = 12;
const WATER: usize = 0;
const RECORDS: usize = 1;

/// What has yet to be asked for, as ranges in some of a block's [`arrays`]. The last is next.
#[derive(Default)]
pub struct Coming(Vec<(usize, Range<usize>)>);

/// The water, the records, and then the maps that have the shape of the bed.
#[inline(always)]
fn arrays<'a>(tiles: &'a Tiles<'_>) -> [&'a [f32]; 6] {
    [tiles.water, tiles.records, tiles.ground.bed, tiles.ground.n2, tiles.ground.soil, tiles.rain.unwrap_or_default()]
}

impl Coming {
    /// Starts again, with the rows of patches that are next to be `loaded` and `stored`.
    pub fn expect(&mut self, (block, lines): (&Block, Lines), tiles: &Tiles<'_>, loaded: usize, stored: Option<usize>) {
        let band =
            |first: usize, row: usize, pitch: usize| first + row * SIDE * pitch..first + (row + 1) * SIDE * pitch;
        self.0.clear();
        if let Some(stored) = stored {
            for row in stored * SIDE..(stored + 1) * SIDE {
                let start = lines.at(block, Line::Depth, row, 0);
                let end = lines.find(block, Line::Arrival, row, 0).unwrap_or(start + lines.pitch(block));
                self.0.push((RECORDS, start..end));
            }
            self.0.push((WATER, band(0, stored, block.pitch())));
        }
        if loaded * SIDE * block.stride < tiles.ground.bed.len() {
            for (array, maps) in arrays(tiles).into_iter().enumerate().skip(RECORDS + 1) {
                let firsts = (0..maps.len()).step_by(tiles.ground.bed.len());
                self.0.extend(firsts.map(|first| (array, band(first, loaded, block.stride))));
            }
            self.0.push((WATER, band(0, loaded, block.pitch())));
        }
    }

    /// What asks for a few more cache lines at each call.
    #[inline(always)]
    pub fn asker(&mut self, tiles: &Tiles<'_>) -> impl FnMut() {
        let arrays = arrays(tiles);
        move || {
            let Some((array, cells)) = self.0.last_mut() else { return };
            for line in 0..AT_ONCE {
                prefetch(arrays[*array], cells.start + line * CELLS);
            }
            cells.start += AT_ONCE * CELLS;
            if cells.start >= cells.end {
                self.0.pop();
            }
        }
    }
}
