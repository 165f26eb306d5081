//! Asking for a block's rows before they are needed.
//!
//! Loading and storing a row of patches is too quick to wait for main memory, and a burst of requests would stall the CPU
//! as the misses do. So they are made a few at a time, between the loops that compute.

use ledgerline::grid::{Block, prefetch};

use super::Tiles;
use super::bits::Bits;
use super::records::{self, CARRY, HAZARD2, SPEED2};
use super::vector::{CELLS, SIDE};
use crate::ground;

/// The rows of patches that are next to be loaded and stored.
#[derive(Default)]
pub struct Coming {
    loaded: usize,
    stored: usize,
    /// The first column of cells that has not been asked for.
    col: usize,
}

impl Coming {
    /// With nothing of them asked for.
    pub fn new(loaded: usize, stored: usize) -> Self {
        Self { loaded, stored, col: 0 }
    }

    /// Asks for one more cache line of each of their lines. Only patches that are `awake` will be stored.
    #[inline(always)]
    pub fn ask(&mut self, block: &Block, tiles: &Tiles<'_>, awake: &Bits) {
        let Self { loaded, stored, col } = *self;
        if col >= block.cols + 2 * block.halo {
            return;
        }
        self.col += CELLS;
        for line in loaded * SIDE * block.layers..(loaded + 1) * SIDE * block.layers {
            prefetch(tiles.water, line * block.stride + col);
        }
        let maps = [tiles.ground.bed, tiles.ground.n2, tiles.rain.unwrap_or_default()];
        for map in
            maps.into_iter().chain(tiles.ground.soil.chunks(tiles.ground.bed.len())).filter(|map| !map.is_empty())
        {
            (loaded * SIDE..(loaded + 1) * SIDE).for_each(|row| prefetch(map, row * block.stride + col));
        }
        if ground::own_rows(block).contains(&(stored * SIDE))
            && awake.row(stored)[col / SIDE / 64] >> (col / SIDE % 64) & 0xf != 0
        {
            for row in stored * SIDE..(stored + 1) * SIDE {
                for line in [records::DEPTH, SPEED2, CARRY, HAZARD2] {
                    prefetch(tiles.records, records::at(block, line, row, col));
                }
                (0..block.layers)
                    .for_each(|layer| prefetch(tiles.water, row * block.pitch() + layer * block.stride + col));
            }
        }
    }
}
