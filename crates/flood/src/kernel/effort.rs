//! Counting a task's work, and finding where its water is. Neither depends on the vectors' width.

use ledgerline::grid::Block;

use super::cols::Cols;
use super::vector::{CELLS, SIDE};
use crate::slowed::Slowed;
use crate::tally::Tally;
use crate::{GRAVITY, MOST_SPEED_M_S, ground};

/// So many patches that only soak cost as much as one that is stored.
pub const SOAKED_FOR_ONE: usize = 8;
/// So many light steps cost as much as a whole one.
pub const LIGHT_IN_A_WHOLE: usize = 4;

/// What a task has done to its block's own cells.
#[derive(Default)]
pub struct Count {
    /// The cells whose faces it has updated.
    pub cells: u64,
    /// The patches that took a light step for that.
    pub light: usize,
    /// For each row of patches, and each bit of a number, those whose count of cells outside the terrain has that bit.
    outside: Vec<[Cols; CELLS.ilog2() as usize + 1]>,
    /// The patches that it has stored.
    pub stored: usize,
    /// Their first and last row and column of cells.
    bounds: Option<[u32; 4]>,
    /// The bits of their greatest depth, by which a NaN is above every other.
    pub deepest: u32,
    /// The fastest signal in any step.
    pub signal_m_s: f64,
    /// What that leaves out.
    pub slowed: Slowed,
}

impl Count {
    /// Notes that a patch has some cells outside the terrain.
    #[inline(always)]
    pub fn note_outside(&mut self, row: usize, col: usize, cells: u32) {
        self.outside.resize(self.outside.len().max(row + 1), Default::default());
        let bits = self.outside[row].iter_mut().enumerate();
        bits.for_each(|(bit, cols)| *cols |= Cols(u128::from(cells >> bit & 1) << col));
    }

    /// Counts some of the block's own patches in a row, which are `due`.
    #[inline(always)]
    pub fn add(&mut self, row: usize, due: Cols) {
        self.cells += (due.number() * CELLS) as u64;
        if let Some(outside) = self.outside.get(row) {
            let bits = outside.iter().enumerate();
            self.cells -= bits.map(|(bit, &cols)| (cols & due).number() << bit).sum::<usize>() as u64;
        }
    }

    /// Notes that some `patches` of a row have been stored, and that others have only soaked.
    pub fn end_with(&mut self, block: &Block, row: usize, [patches, soaked]: [Cols; 2]) {
        let cols = (patches | soaked).span();
        let last_col = (cols.end * SIDE).min(ground::own_cols(block).end) - 1;
        for row in [row * SIDE, ((row + 1) * SIDE).min(ground::own_rows(block).end) - 1] {
            self.include(row as u32, (cols.start * SIDE) as u32, last_col as u32);
        }
        self.stored += patches.number() + soaked.number() / SOAKED_FOR_ONE;
    }

    /// Notes that there is water in a row of the tile, from one column to another.
    #[inline(always)]
    fn include(&mut self, row: u32, first: u32, last: u32) {
        let [north, _, west, east] = self.bounds.unwrap_or([row, row, first, last]);
        self.bounds = Some([north, row, west.min(first), east.max(last)]);
    }

    /// Takes in the count of the rows below its own.
    pub fn merge(&mut self, lower: &Self) {
        (self.cells, self.stored) = (self.cells + lower.cells, self.stored + lower.stored);
        (self.deepest, self.signal_m_s) = (self.deepest.max(lower.deepest), self.signal_m_s.max(lower.signal_m_s));
        self.light += lower.light;
        self.slowed.merge(&lower.slowed);
        if let Some([north, south, west, east]) = lower.bounds {
            [north, south].into_iter().for_each(|row| self.include(row, west, east));
        }
    }

    /// Puts it in the tally of a task of some steps.
    pub fn report(&self, block: &Block, steps: usize, tally: &mut Tally) {
        tally.deepest_m = f32::from_bits(self.deepest.min(f32::MAX.to_bits())).into();
        // Nonsense has to show, however calm it is.
        let nonsense_m_s = Some((2.0 * GRAVITY * tally.deepest_m).sqrt()).filter(|&m_s| m_s > MOST_SPEED_M_S);
        tally.signal_m_s = tally.signal_m_s.max(self.signal_m_s).max(nonsense_m_s.unwrap_or(0.0));
        tally.slowed.merge(&self.slowed);
        tally.cell_updates += self.cells;
        // Loading, judging and storing a patch cost about as much as a step of it.
        let saved = (self.light - self.light / LIGHT_IN_A_WHOLE) * CELLS;
        let work = self.cells.saturating_sub(saved as u64) as f64 + (self.stored * CELLS) as f64;
        tally.load = (work / (block.rows * block.cols * (steps + 1)) as f64).min(1.0);
        tally.wet = self.bounds.map_or([0; 4], |bounds| {
            let ([north, south, west, east], halo) = (bounds.map(i64::from), block.halo as i64);
            [block.row as i64 + north - halo, block.col as i64 + west - halo, south - north + 1, east - west + 1]
        });
    }
}

/// Notes where the water is in a tile that has taken no step yet.
pub fn locate(block: &Block, water: &[f32], tally: &mut Tally) {
    let mut count = Count::default();
    for row in 0..block.rows {
        let depths = &water[block.at(super::DEPTH, row as isize, 0)..][..block.cols];
        let is_wet = |&depth: &f32| depth > 0.0;
        if let (Some(first), Some(last)) = (depths.iter().position(is_wet), depths.iter().rposition(is_wet)) {
            count.include((block.halo + row) as u32, (block.halo + first) as u32, (block.halo + last) as u32);
            count.cells += depths.iter().filter(|depth| is_wet(depth)).count() as u64;
        }
    }
    count.report(block, 1, tally);
}
