//! Which patches are due at a step.
//!
//! A task is one *cycle* of up to 16 steps. A patch of level l is due at every 2^l-th step of it. It then finds new flows
//! for its cells' east and south faces, which keep them until it is next due. A depth is brought up to date whenever one
//! of its faces changes, so no water is lost. A patch that nothing can change is asleep, and has no level.
//!
//! Each patch is judged at the start of the cycle, from the water alone, so tiles hold nothing of the schedule. It gets
//! the level that its own water needs, and is at most one level slower than its four neighbours need. A cycle has four
//! *phases*. A patch that is due at the start of one is judged again, and may quicken at once, and its neighbours from the
//! next phase. News then spreads by one patch in a phase, which is no faster than the water's own one cell in a step. So
//! judging needs no wider halo, and the bits don't depend on the blocks.

use std::ops::Range;

use fearless_simd::prelude::*;

use super::bits;
use super::momentum::Span;
use super::vector::SIDE;

/// The slowest level.
pub const SLOWEST: u8 = 4;
/// The steps that the slowest patches take at once. After so many, all cells are at the same time, and a task ends.
pub const CYCLE: usize = 1 << SLOWEST;
/// The steps of a phase.
pub const PHASE: usize = SIDE;
const ASLEEP: u8 = u8::MAX;
/// The step at which a patch was last due, before it has been.
const NEVER: u8 = u8::MAX;

/// The levels of a tile's patches, which are numbered row by row.
pub struct Schedule {
    across: usize,
    steps: usize,
    slowest: u8,
    /// For each phase, each patch's level. Until a row reaches that phase, it has only what neighbours have asked for.
    levels: [Vec<u8>; CYCLE / PHASE + 1],
    /// For each patch, the slowest level that it allows its neighbours. Its own is one faster, if there is one.
    ranks: Vec<u8>,
    /// For each patch, the step at which it last found new flows.
    pub last_due: Vec<u8>,
}

impl Schedule {
    /// For some rows and columns of patches that are all asleep, and a cycle of some steps.
    pub fn new((down, across): (usize, usize), steps: usize, slowest: u8) -> Self {
        // A whole word of levels can be read from any patch on.
        let levels = std::array::from_fn(|_| vec![ASLEEP; down * across + 64]);
        let (ranks, last_due) = (vec![ASLEEP; down * across], vec![NEVER; down * across]);
        Self { across, steps, slowest, levels, ranks, last_due }
    }

    /// Takes in the bits of the greatest [haste](super::pace::Pace::haste) in a patch, as judged at a step.
    #[inline(always)]
    pub fn hear(&mut self, patch: usize, step: usize, haste: u32) {
        // A haste from a half up to 1 has rank 1, and a NaN rank 0.
        let rank = 127_u32.saturating_sub(haste >> 23).min(u32::from(self.slowest) + 1) as u8;
        if rank < self.ranks[patch] && haste != 0 {
            self.ranks[patch] = rank;
            let own = &mut self.levels[step / PHASE][patch];
            *own = rank.saturating_sub(1).min(*own);
            let (across, asked) = (self.across, rank.min(self.slowest));
            let later = &mut self.levels[step / PHASE + usize::from(step > 0)][patch - across..=patch + across];
            for beside in [0, across - 1, across + 1, 2 * across] {
                later[beside] = later[beside].min(asked);
            }
        }
    }

    /// Makes a patch and its neighbours due at every step.
    pub fn pin(&mut self, patch: usize) {
        self.hear(patch, 0, f32::INFINITY.to_bits());
    }

    /// Takes a row into the phase that starts with a step, which is not the first.
    #[inline(always)]
    pub fn enter(&mut self, row: usize, step: usize) {
        let (before, after) = self.levels.split_at_mut(step / PHASE);
        let patches = row * self.across..(row + 1) * self.across;
        for (level, before) in after[0][patches.clone()].iter_mut().zip(&before[step / PHASE - 1][patches]) {
            *level = u8::min(*level, *before);
        }
    }

    /// Finds the patches in some columns of a row that are due at a step.
    #[inline(always)]
    pub fn due<S: Simd>(&self, simd: S, step: usize, (row, cols): (usize, &Range<usize>), due: &mut [u64]) {
        let (levels, slowest) =
            (&self.levels[step / PHASE][row * self.across..], (step | CYCLE).trailing_zeros() as u8);
        for (word, due) in due.iter_mut().enumerate() {
            let (levels, mut all) = (&levels[64 * word..][..64], 0);
            for first in (0..64).step_by(S::u8s::LEN) {
                all |= S::u8s::from_slice(simd, &levels[first..first + S::u8s::LEN]).simd_le(slowest).to_bitmask()
                    << first;
            }
            *due = all & bits::within(cols, word);
        }
    }

    /// For how many steps a patch that is due at a step will wait.
    #[inline(always)]
    pub fn wait(&self, patch: usize, step: usize) -> u32 {
        (1 << (self.levels[step / PHASE][patch] % 8)).min((self.steps - step) as u32)
    }

    /// The same with its kick.
    #[inline(always)]
    pub fn span(&self, patch: usize, step: usize) -> Span {
        let (wait, last_due) = (self.wait(patch, step), self.last_due[patch]);
        let last_due = if last_due == NEVER { 0 } else { u32::from(last_due) };
        let waited = if step == 0 { wait } else { (step as u32 - last_due).min(2 * wait) };
        Span { wait: wait as f32, kick: 0.5 * (waited + wait) as f32 }
    }

    /// Whether a patch has found new flows at a step, and at none since.
    #[inline(always)]
    pub fn was_due(&self, patch: usize, step: usize) -> bool {
        usize::from(self.last_due[patch]) == step
    }
}
