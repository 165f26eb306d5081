//! Asking for a block's rows before they are needed.
//!
//! Loading and storing a row of patches is too quick to wait for main memory. So the requests for the next rows are spread
//! evenly between the loops that compute. Where there is little to compute, the rest are made at once, which is still several
//! times as fast as missing each line in turn.

use std::ops::Range;

use ledgerline::grid::prefetch;

use super::bands::Bands;
use super::cols::Cols;
use super::records::{self, Line};
use super::vector::{CELLS, SIDE};
use super::{Constants, Tiles, Work, resting, soil};

/// What a task reads.
#[derive(Clone, Copy)]
enum Array {
    /// That of a row of patches.
    Water(usize),
    /// Likewise.
    Records(usize),
    Rain,
    Bed,
    N2,
    Soil,
}

impl Array {
    #[inline(always)]
    fn of<'a>(self, bands: &'a Bands<'_>, tiles: &'a Tiles<'_>) -> &'a [f32] {
        match self {
            Self::Water(row) => bands.water(row),
            Self::Records(row) => bands.records(row),
            Self::Rain => tiles.rain.unwrap_or_default(),
            Self::Bed => tiles.ground.bed,
            Self::N2 => tiles.ground.n2,
            Self::Soil => tiles.ground.soil,
        }
    }
}

/// What has yet to be asked for.
#[derive(Default)]
pub struct Coming {
    /// Ranges of cache lines. The last is next.
    wanted: Vec<(Array, Range<usize>)>,
    /// The cache lines to ask for at each turn.
    at_once: usize,
    /// The turns that there have been since the last rows were expected.
    turns: usize,
}

impl Coming {
    /// Goes on to the patches that are next to be `loaded` and `stored`, each given by their row and columns.
    pub fn expect(
        &mut self,
        (Work { block, walls, .. }, &Constants { lines, soil, .. }): (&Work<'_>, &Constants),
        (bands, tiles): (&Bands<'_>, &Tiles<'_>),
        loaded: (usize, Cols),
        stored: (usize, Cols),
    ) {
        self.ask(bands, tiles, usize::MAX);
        let stride = block.stride / CELLS;
        let mut want = |array: Array, lines: Range<usize>, cols: Cols| {
            let Range { start, end } = cols.span().start / SIDE..cols.span().end.div_ceil(SIDE);
            if end - start >= stride {
                self.wanted.push((array, lines.start * stride..lines.end * stride));
            } else if start < end {
                self.wanted.extend(lines.rev().map(|line| (array, line * stride + start..line * stride + end)));
            }
        };
        if let (row, cols) = stored
            && cols.are_some()
        {
            let count = usize::from(lines.count);
            for first in (0..SIDE).rev().map(|line| line * count) {
                want(Array::Records(row), first..first + lines.place(Line::Arrival).unwrap_or(count), cols);
            }
        }
        if let (row, cols) = loaded
            && bands.all.contains(&row)
        {
            for array in [Array::Soil, Array::N2, Array::Bed].into_iter().filter(|_| cols.are_some()) {
                for layer in (0..array.of(bands, tiles).len())
                    .step_by(tiles.ground.bed.len())
                    .take(soil.map_or(1, soil::parameters))
                {
                    let first = layer / block.stride + row * SIDE;
                    want(array, first..first + SIDE, cols);
                }
            }
            walls.prefetch(row - 1, cols);
            // These are searched from side to side.
            if tiles.rain.is_some() {
                want(Array::Rain, row * SIDE..(row + 1) * SIDE, Cols::ALL);
            }
            // The halo has only just been filled.
            let restless = resting::own_cols(block) - records::resting(bands.records(row));
            want(Array::Water(row), 0..SIDE * block.layers, restless | cols);
        }
        let all: usize = self.wanted.iter().map(|(_, lines)| lines.len()).sum();
        self.at_once = all.div_ceil(std::mem::take(&mut self.turns).max(1));
    }

    /// Asks for a few more cache lines.
    #[inline(always)]
    pub fn take_turn(&mut self, bands: &Bands<'_>, tiles: &Tiles<'_>) {
        self.turns += 1;
        if !self.wanted.is_empty() {
            self.ask(bands, tiles, self.at_once);
        }
    }

    #[inline(never)]
    fn ask(&mut self, bands: &Bands<'_>, tiles: &Tiles<'_>, mut count: usize) {
        while let Some((array, lines)) = self.wanted.last_mut() {
            let (values, some) = (array.of(bands, tiles), lines.len().min(count));
            (lines.start..lines.start + some).for_each(|line| prefetch(values, line * CELLS));
            (lines.start, count) = (lines.start + some, count - some);
            if lines.start < lines.end {
                return;
            }
            self.wanted.pop();
        }
    }
}
