//! Giving the lower rows of a running task to a worker that has nothing to do.
//!
//! Every sweep waits for its slowest tasks. So while a task has rows that it has not begun, it asks whether a worker of its
//! node is idle. Both sides of a cut compute a halo, as two blocks would, and the tiles end with the same bytes wherever
//! the cuts were. See journal/flood-shared-rows.md.

use std::ops::Range;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use bytemuck::Zeroable;
use ledgerline::grid::Block;

use super::culverts::Part;
use super::{CYCLE, SIDE, Tiles, sheet};
use crate::Model;
use crate::ground::Ground;
use crate::parts::{PartTiles, Parts};
use crate::passed::Depths;
use crate::pumps::End;
use crate::tally::{Moved, Tally};

/// A halo costs about as much as this many rows of patches.
const HALO_ROWS: u32 = 3;
/// Starting on another core costs about as much as this many updates of a patch.
const START: u32 = 200;

/// What each row of patches cost in a block's last task in this process, in updates of a patch. It changes no result.
pub struct RowCosts(Box<[AtomicU32]>);

/// Where a task could be cut.
pub struct Cut {
    /// The first row to give away.
    pub row: usize,
    /// The work that the task has left without a cut.
    pub left: u32,
}

impl RowCosts {
    /// For a block that has had no task.
    pub fn new(block: &Block) -> Self {
        Self((0..sheet::patches(block).0).map(|_| AtomicU32::new(0)).collect())
    }

    /// Notes one.
    #[inline(always)]
    pub fn set(&self, row: usize, cost: u32) {
        self.0[row].store(cost, Relaxed);
    }

    fn of(&self, row: usize) -> u32 {
        self.0[row].load(Relaxed)
    }

    /// The cut that ends a task soonest, given its `own` rows and the first row that it has not begun. There is none unless
    /// it saves a third of the work that it adds.
    pub fn best_cut(&self, own: Range<usize>, front: usize) -> Option<Cut> {
        let first = front.clamp(own.start, own.end);
        let unfinished = |row: usize| self.of(row) * (row + CYCLE).saturating_sub(front) as u32 / CYCLE as u32;
        let begun = (own.start..first).map(unfinished).sum::<u32>();
        let mut upper = if front <= own.start { HALO_ROWS * self.of(own.start) } else { begun };
        let left = upper + (first..own.end).map(|row| self.of(row)).sum::<u32>() + HALO_ROWS * self.of(own.end - 1);
        let cuts = (first + 1..own.end).map(|row| {
            upper += self.of(row - 1);
            let added = [HALO_ROWS * self.of(row), HALO_ROWS * self.of(row - 1) + START];
            ((upper + added[0]).max(left - upper + added[1]), added[0] + added[1], row)
        });
        let (longer, added, row) = cuts.min()?;
        (longer + added / 3 <= left).then_some(Cut { row, left })
    }
}

/// The [`Tiles`] of the worker that takes over the rows below a cut. Its sums start from zero.
pub(super) struct Lower<'a> {
    inputs: (Ground<'a>, Option<&'a [f32]>, &'a [f64], &'a [super::Drift]),
    discharges: Option<Vec<i64>>,
    culverts: (PartTiles<'a, Part>, Vec<Part>),
    pumps: (PartTiles<'a, End>, Vec<End>),
    passed: Vec<Depths>,
    tally: Tally,
    moved: Moved,
}

impl<'a> Lower<'a> {
    /// From those of the task.
    pub fn new(tiles: &Tiles<'a>) -> Self {
        Self {
            inputs: (tiles.ground, tiles.rain, tiles.gains, tiles.drifts),
            discharges: tiles.discharges.as_ref().map(|all| vec![0; all.len()]),
            culverts: (PartTiles { own: &mut [], ..tiles.culverts }, tiles.culverts.own.to_vec()),
            pumps: (PartTiles { own: &mut [], ..tiles.pumps }, tiles.pumps.own.to_vec()),
            passed: vec![Depths::default(); tiles.passed.len()],
            tally: Tally::zeroed(),
            moved: Moved::default(),
        }
    }

    /// Views them. The water and the records are in its [bands](super::bands).
    pub fn tiles(&mut self) -> Tiles<'_> {
        let (ground, rain, gains, drifts) = self.inputs;
        Tiles {
            ground,
            rain,
            gains,
            drifts,
            water: &mut [],
            records: &mut [],
            readings: None,
            discharges: self.discharges.as_deref_mut(),
            culverts: PartTiles { own: &mut self.culverts.1, ..self.culverts.0 },
            pumps: PartTiles { own: &mut self.pumps.1, ..self.pumps.0 },
            passed: &mut self.passed,
            tally: &mut self.tally,
            moved: &mut self.moved,
        }
    }

    /// Adds its sums to the task's tiles, and gives them its parts of culverts and pumps from the row of the `cut` on.
    pub fn hand_in(self, model: &Model, (block, cut): (&Block, usize), tiles: &mut Tiles<'_>) {
        tiles.moved.merge(&self.moved);
        tiles.passed.as_flattened_mut().iter_mut().zip(self.passed.as_flattened()).for_each(|(sum, more)| *sum += more);
        if let Some((sums, more)) = tiles.discharges.as_deref_mut().zip(self.discharges) {
            sums.iter_mut().zip(more).for_each(|(sum, more)| *sum = sum.wrapping_add(more));
        }
        let first_row = block.row + cut * SIDE - block.halo;
        copy_parts(&model.chains.parts, (block, first_row), &self.culverts.1, tiles.culverts.own);
        copy_parts(&model.pumps.parts, (block, first_row), &self.pumps.1, tiles.pumps.own);
    }
}

/// Copies those of a block's parts that are in a row of the grid, or below it.
fn copy_parts<T: Copy>(parts: &Parts<T>, (block, first_row): (&Block, usize), from: &[T], to: &mut [T]) {
    for (place, _) in parts.own(block).enumerate().filter(|&(_, number)| parts.cells[number].row >= first_row) {
        to[place] = from[place];
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cut(costs: &[u32], front: usize) -> Option<usize> {
        let costs = RowCosts(costs.iter().map(|&cost| cost.into()).collect());
        costs.best_cut(0..costs.0.len(), front).map(|cut| cut.row)
    }

    #[test]
    fn a_cut_halves_the_work_that_is_left_unless_that_is_too_little() {
        assert_eq!([0, 20, 38].map(|front| cut(&[500; 40], front)), [Some(20), Some(28), None]);
        assert_eq!(cut(&[[0; 20], [500; 20], [0; 20]].concat(), 0), Some(30));
        assert_eq!([cut(&[2; 40], 0), cut(&[0, 0, 500, 0, 0, 0], 0)], [None; 2]);
    }
}
