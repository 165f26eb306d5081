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

use super::cols::{Cols, MOST};
use super::vector::SIDE;

/// The slowest level.
pub const SLOWEST: u8 = 4;
/// The steps that the slowest patches take at once. After so many, all cells are at the same time, and a task ends.
pub const CYCLE: usize = 1 << SLOWEST;
/// The steps of a phase.
pub const PHASE: usize = SIDE;
const ASLEEP: u8 = u8::MAX;

/// The levels of a tile's patches.
pub struct Schedule {
    steps: usize,
    slowest: u8,
    /// The row that the first of these is.
    first: usize,
    rows: Vec<Row>,
}

/// Those of one row.
#[derive(Clone)]
#[repr(align(64))]
struct Row {
    /// For each phase, each patch's level. Until the row reaches that phase, it has only what neighbours have asked for.
    levels: [[u8; MOST]; CYCLE / PHASE + 1],
    /// For each phase, the patches that have just heard of a [surge](super::light::surges) beyond their faces.
    warned: [Cols; CYCLE / PHASE + 1],
    /// For each patch, the slowest level that it allows its neighbours. Its own is one faster, if there is one.
    ranks: [u8; MOST],
    /// For each patch, the step at which it last found new flows.
    last_due: [u8; MOST],
}

/// What a row's neighbours have asked of it for a phase.
#[derive(Clone, Copy)]
pub struct Asked {
    levels: [u8; MOST],
    warned: Cols,
}

impl Default for Asked {
    fn default() -> Self {
        Self { levels: [ASLEEP; _], warned: Cols::default() }
    }
}

/// The waits of a row's patches from one step on.
pub struct Waits<'a> {
    levels: &'a [u8; MOST],
    ranks: &'a [u8; MOST],
    last_due: &'a mut [u8; MOST],
    step: usize,
    steps_left: usize,
}

impl Schedule {
    /// For some rows of patches that are all asleep, and a cycle of some steps.
    pub fn new(rows: Range<usize>, steps: usize, slowest: u8) -> Self {
        let asleep = Row { levels: [[ASLEEP; _]; _], warned: Default::default(), ranks: [ASLEEP; _], last_due: [0; _] };
        Self { steps, slowest, first: rows.start, rows: vec![asleep; rows.len()] }
    }

    /// Takes in the bits of the greatest [haste](super::pace::Pace::haste) in each patch of a row, at the cycle's start.
    #[inline(always)]
    pub fn start(&mut self, row: usize, hastes: &[u32; MOST]) {
        let ([above, here, below], slowest) =
            (self.rows[row - self.first - 1..].first_chunk_mut().expect("it has neighbours"), self.slowest);
        let mut asked = [ASLEEP; MOST + 2];
        for col in 0..MOST {
            let rank = here.ranks[col].min(if hastes[col] == 0 { ASLEEP } else { rank(hastes[col], slowest) });
            (here.ranks[col], asked[col + 1]) = (rank, if rank == ASLEEP { ASLEEP } else { rank.min(slowest) });
        }
        for col in 0..MOST {
            quicken(&mut above.levels[0][col], asked[col + 1]);
            quicken(&mut here.levels[0][col], here.ranks[col].saturating_sub(1).min(asked[col]).min(asked[col + 2]));
            quicken(&mut below.levels[0][col], asked[col + 1]);
        }
    }

    /// Likewise for one patch, at any step. Its haste is not 0.
    #[inline(always)]
    pub fn hear(&mut self, (row, col): (usize, usize), step: usize, haste: u32) {
        let rank = rank(haste, self.slowest);
        let [above, here, below] = &mut self.rows[row - self.first - 1..][..3] else { unreachable!() };
        quicken(&mut here.ranks[col], rank);
        quicken(&mut here.levels[step / PHASE][col], rank.saturating_sub(1));
        let (phase, asked) = (heard_in(step), rank.min(self.slowest));
        quicken(&mut above.levels[phase][col], asked);
        quicken(&mut here.levels[phase][col - 1], asked);
        quicken(&mut here.levels[phase][col + 1], asked);
        quicken(&mut below.levels[phase][col], asked);
    }

    /// Takes in the patches of a row that surge at a step. Their west and north faces belong to their neighbours.
    #[inline(always)]
    pub fn warn(&mut self, row: usize, step: usize, surging: Cols) {
        self.rows[row - self.first - 1].warned[heard_in(step)] |= surging;
        self.rows[row - self.first].warned[heard_in(step)] |= Cols(surging.0 >> 1);
    }

    /// The patches of a row that have been warned so by a step.
    #[inline(always)]
    pub fn warned(&self, row: usize, step: usize) -> Cols {
        self.rows[row - self.first].warned[..=step / PHASE].iter().fold(Cols::default(), |all, &some| all | some)
    }

    /// Makes a patch and its neighbours due at every step.
    pub fn pin(&mut self, row: usize, col: usize) {
        self.hear((row, col), 0, f32::INFINITY.to_bits());
    }

    /// What a row has been asked for a phase.
    pub fn asked(&self, row: usize, phase: usize) -> Asked {
        let Row { levels, warned, .. } = &self.rows[row - self.first];
        Asked { levels: levels[phase], warned: warned[phase] }
    }

    /// Asks that of it.
    pub fn ask(&mut self, row: usize, phase: usize, asked: &Asked) {
        let Row { levels, warned, .. } = &mut self.rows[row - self.first];
        levels[phase].iter_mut().zip(asked.levels).for_each(|(level, to)| quicken(level, to));
        warned[phase] |= asked.warned;
    }

    /// Takes a row to a step, and finds the patches that are due there.
    #[inline(always)]
    pub fn due<S: Simd>(&mut self, simd: S, row: usize, step: usize) -> Cols {
        let (before, levels) = self.rows[row - self.first].levels.split_at_mut(step / PHASE);
        let (before, slowest) = (before.last().filter(|_| step.is_multiple_of(PHASE)), (step | CYCLE).trailing_zeros());
        let mut due = 0;
        for vector in 0..MOST / S::u8s::LEN {
            let cols = vector * S::u8s::LEN..(vector + 1) * S::u8s::LEN;
            let mut some = S::u8s::from_slice(simd, &levels[0][cols.clone()]);
            if let Some(before) = before {
                some = some.min(S::u8s::from_slice(simd, &before[cols.clone()]));
                some.store_slice(&mut levels[0][cols.clone()]);
            }
            due |= u128::from(some.simd_le(slowest as u8).to_bitmask()) << cols.start;
        }
        Cols(due)
    }

    /// The levels of a row's patches at the cycle's start, and at a step that the row has reached.
    #[inline(always)]
    pub fn levels(&self, row: usize, step: usize) -> [&[u8; MOST]; 2] {
        let Row { levels, .. } = &self.rows[row - self.first];
        [&levels[0], &levels[step / PHASE]]
    }

    /// The waits of those patches.
    #[inline(always)]
    pub fn waits(&mut self, row: usize, step: usize) -> Waits<'_> {
        let Row { levels, ranks, last_due, .. } = &mut self.rows[row - self.first];
        Waits { levels: &levels[step / PHASE], ranks, last_due, step, steps_left: self.steps - step }
    }
}

/// The phase from which a patch's neighbours know how it was judged at a step.
#[inline(always)]
fn heard_in(step: usize) -> usize {
    step / PHASE + usize::from(step > 0)
}

/// The rank for the bits of a haste. One from a half up to 1 has rank 1, and a NaN rank 0.
#[inline(always)]
fn rank(haste: u32, slowest: u8) -> u8 {
    127_u32.saturating_sub(haste >> 23).min(u32::from(slowest) + 1) as u8
}

#[inline(always)]
fn quicken(level: &mut u8, to: u8) {
    *level = to.min(*level);
}

impl Waits<'_> {
    /// The bits of the least haste that would change a patch's rank.
    #[inline(always)]
    pub fn least_news(&self, col: usize) -> u32 {
        (128_u32.saturating_sub(self.ranks[col % MOST].into()) << 23).max(1)
    }

    /// For how many steps a patch that is due will wait.
    #[inline(always)]
    pub fn of(&self, col: usize) -> usize {
        (1 << (self.levels[col % MOST] % 8)).min(self.steps_left.min(CYCLE))
    }

    /// For how many steps its faces have kept their flows.
    #[inline(always)]
    pub fn waited(&self, col: usize) -> usize {
        self.step - usize::from(self.last_due[col % MOST])
    }

    /// Starts that wait. Returns it, and its sum with the last wait, which counts as at most twice as long.
    #[inline(always)]
    pub fn start(&mut self, col: usize) -> (usize, usize) {
        let (wait, last_due) = (self.of(col), std::mem::replace(&mut self.last_due[col % MOST], self.step as u8));
        (wait, wait + if self.step == 0 { wait } else { (self.step - usize::from(last_due)).min(2 * wait) })
    }
}
