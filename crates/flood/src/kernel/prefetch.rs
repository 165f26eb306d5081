//! Asking for cells before they are needed.
//!
//! A task's rows don't all fit in a core's cache, and are too short for the CPU to foresee. A burst of requests would
//! stall it as the misses do, so they are made a few at a time, from inside the loops that compute.

use std::ops::Range;

use ledgerline::grid::{Block, prefetch};

use super::vector::CHUNK;

/// A loop asks for what it will need this many rows further down.
pub const ROWS_AHEAD: usize = 2;

/// The chunks of the next band that have not been asked for.
#[derive(Default)]
pub struct Coming {
    chunks: Range<usize>,
    layers: usize,
}

impl Coming {
    /// All those of some rows.
    pub fn new(block: &Block, rows: Range<usize>) -> Self {
        let across = block.stride / CHUNK;
        Self { chunks: rows.start * across..rows.end * across, layers: block.layers }
    }

    /// Asks for one more chunk's share of the sheet's two arrays and of the bed.
    #[inline(always)]
    pub fn ask(&mut self, sheet: [&[f32]; 2], bed: &[f32]) {
        let Some(chunk) = self.chunks.next() else { return };
        for line in chunk * self.layers..(chunk + 1) * self.layers {
            sheet.iter().for_each(|array| prefetch(array, line * CHUNK));
        }
        prefetch(bed, chunk * CHUNK);
    }
}
