//! Which of a patch's steps are whole, and which are [light](super::light).
//!
//! Besides its [level](super::schedule), a patch has a level for its whole steps, which leaves out its waves. If that is
//! the slower of the two, the steps in between are light. Like levels, this is decided at the cycle's start, and changes
//! only at the start of a phase. So it needs no wider halo.

use std::ops::Range;

use fearless_simd::prelude::*;

use super::cols::{Cols, MOST};
use super::schedule::{CYCLE, PHASE, SLOWEST, Schedule};

/// What the patches of a row do at a step, besides plain whole steps.
#[derive(Clone, Copy, Default)]
pub struct Lightly {
    /// Those that take a light step.
    pub light: Cols,
    /// Those that take a whole step, and leave their tangents for light ones.
    pub linear: Cols,
}

/// Those of a tile's patches.
pub struct Wholes {
    steps: usize,
    /// Under rain, deep patches are few and scattered, and their neighbours change quickly.
    is_raining: bool,
    /// The row that the first of these is.
    first: usize,
    rows: Vec<Row>,
}

#[derive(Clone)]
struct Row {
    /// For each patch, the level of its whole steps.
    levels: [u8; MOST],
    /// The patches that take light steps between those.
    fit: Cols,
    /// Those that take none for the rest of the cycle.
    barred: Cols,
    /// Those that were [deep](super::calm) at its start.
    deep: Cols,
    /// Those whose waves must not be slowed.
    unslowed: Cols,
    /// As of the last step at which any patch was due.
    last: Lightly,
}

/// The columns for which a test of some vectors of bytes holds.
macro_rules! those {
    ($simd:ident, |$($bytes:ident),+| $test:expr) => {{
        let mut cols = 0;
        for first in (0..MOST / S::u8s::LEN).map(|vector| vector * S::u8s::LEN) {
            $(let $bytes = S::u8s::from_slice($simd, &$bytes[first..first + S::u8s::LEN]);)+
            cols |= u128::from($test.to_bitmask()) << first;
        }
        Cols(cols)
    }};
}

impl Wholes {
    /// For some rows of patches, and a cycle of some steps.
    pub fn new(rows: Range<usize>, steps: usize, is_raining: bool) -> Self {
        let none = Cols::default();
        Self {
            steps,
            is_raining,
            first: rows.start,
            rows: vec![
                Row {
                    levels: [0; _],
                    fit: none,
                    barred: none,
                    deep: none,
                    unslowed: none,
                    last: Lightly::default()
                };
                rows.len()
            ],
        }
    }

    /// Takes in the bits of the greatest haste of whole steps in each patch of a row, at the cycle's start, and
    /// which are `deep`.
    #[inline(always)]
    pub fn start(&mut self, row: usize, hastes: &[u32; MOST], deep: Cols) {
        self.rows[row - self.first].deep = deep;
        self.rows[row - self.first].levels.iter_mut().zip(hastes).for_each(|(slowest, &haste)| *slowest = level(haste));
    }

    /// Likewise for one patch, at the start of a phase. Returns whether its neighbours have to hear of that.
    #[inline(always)]
    pub fn hear(&mut self, (row, col): (usize, usize), haste: u32) -> bool {
        let slowest = &mut self.rows[row - self.first].levels[col % MOST];
        let has_quickened = level(haste) < *slowest;
        *slowest = level(haste).min(*slowest);
        has_quickened
    }

    /// Leaves some patches only whole steps.
    #[inline(always)]
    pub fn bar(&mut self, row: usize, cols: Cols) {
        self.rows[row - self.first].barred |= cols;
    }

    /// The patches of a row whose waves may be slowed.
    #[inline(always)]
    pub fn slowed(&self, row: usize) -> Cols {
        self.rows[row - self.first].deep - self.rows[row - self.first].unslowed
    }

    /// Makes some patches ask for their true waves.
    #[inline(always)]
    pub fn keep_waves(&mut self, row: usize, cols: Cols) {
        self.rows[row - self.first].unslowed = cols;
    }

    /// Whether a patch's whole steps are slower than the basic ones.
    #[inline(always)]
    pub fn may_wait(&self, (row, col): (usize, usize)) -> bool {
        self.rows[row - self.first].levels[col % MOST] > 0
    }

    /// Those of the patches that are `due` whose step may be light.
    #[inline(always)]
    pub fn light<S: Simd>(&mut self, simd: S, (row, step): (usize, usize), due: Cols, schedule: &Schedule) -> Cols {
        let (Row { levels: whole, fit, .. }, [first, now]) =
            (&mut self.rows[row - self.first], schedule.levels(row, step));
        if !(*fit & due).are_some() {
            return Cols::default();
        }
        // A tangent is for one length of wait.
        if step.is_multiple_of(PHASE) {
            *fit = (*fit & those!(simd, |first, now| first.simd_eq(now))) - schedule.warned(row, step);
        }
        if !self.steps.is_multiple_of(CYCLE) {
            *fit = *fit - (due & those!(simd, |now| now.simd_gt((self.steps - step).ilog2() as u8)));
        }
        *fit & due & those!(simd, |whole| whole.simd_gt(step.trailing_zeros() as u8))
    }

    /// Notes which of the patches that are `due` take a `light` step, once the others have been judged.
    #[inline(always)]
    pub fn settle<S: Simd>(
        &mut self,
        simd: S,
        (row, step): (usize, usize),
        [due, light]: [Cols; 2],
        schedule: &Schedule,
    ) {
        let (Row { levels: whole, fit, barred, last, .. }, [first, now]) =
            (&mut self.rows[row - self.first], schedule.levels(row, step));
        if step == 0 {
            // Under rain, one light step for each whole one costs more than it saves.
            let gap = u8::from(self.is_raining);
            *fit = (due & those!(simd, |whole, now| whole.simd_gt(now + gap))) - *barred - schedule.warned(row, step);
        } else if step.is_multiple_of(PHASE) && fit.are_some() {
            *fit = (*fit & those!(simd, |whole, first, now| (whole.simd_gt(now) & first.simd_eq(now)))) - *barred;
        }
        *last = Lightly { light, linear: (*fit & due) - light };
    }

    /// What the patches of a row do at the last step at which any was due.
    #[inline(always)]
    pub fn of(&self, row: usize) -> Lightly {
        self.rows[row - self.first].last
    }

    /// Those of the patches that are `due` in a row whose faces need heads.
    #[inline(always)]
    pub fn with_heads(&self, row: usize, due: Cols) -> Cols {
        let Lightly { light, linear } = self.rows[row - self.first].last;
        (light | linear) & due
    }
}

/// The level that the bits of a haste allow. That of a NaN is 0.
#[inline(always)]
fn level(haste: u32) -> u8 {
    126_u32.saturating_sub(haste >> 23).min(SLOWEST.into()) as u8
}
