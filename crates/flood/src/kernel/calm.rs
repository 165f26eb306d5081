//! Calm, deep water, whose waves need not set the time step.
//!
//! A face whose waves are too fast for the step gets more inertia, and only as much as it needs. All forces are scaled alike,
//! so no steady flow changes. A discharge q for each metre of width that changes at a rate q' then needs the level to fall
//! by up to q'·Δx/c² more across a cell, where c is the slowed waves' speed.
//!
//! Each task measures q' in its deep patches, and the clock [chooses steps](crate::slowed) for which those falls add up to
//! next to nothing.

use fearless_simd::prelude::*;

use super::lanes::Lanes;
use super::momentum::{Pushed, Sill};
use super::sheet::{Field, Patch};
use super::vector::{Cells, SIDE};
use crate::GRAVITY;

/// The most that any one cell's fall may be, whatever the others'.
const MOST_FALL_M: f64 = 2e-4;
/// A smaller discharge counts as none. Stopping it would make a wave of 1 mm, at the least speed that steps are planned for.
const LEAST_M2_S: f64 = 3e-3;
/// The steps for which slowed water takes its levels ahead. That damps ripples of a few cells, and hardly any longer wave.
const AHEAD: f32 = 0.15;
/// Waves are never slowed below this Courant number. Water whose waves pass it is *deep*.
const LEAST_COURANT: f64 = 0.6;
/// The Courant number that a slowed face is left with.
const SLOWED_COURANT: f64 = 0.97;

/// What a task's steps mean for deep water.
#[derive(Clone, Copy)]
pub struct Calm {
    /// The depth from which water is deep.
    pub deep_m: f32,
    /// The signal that a slowed face is left with.
    signal_m_s: f32,
    /// The [fall](Self::fall_m) for a change of flux of 1 m during the task.
    per_change: f32,
    /// The flux of [`LEAST_M2_S`].
    least_flux: f32,
    /// 1 over the depth from which still water is slowed.
    per_slowed_m: f32,
}

impl Calm {
    /// For some steps of one length.
    pub fn new(cell_m: f64, dt_s: f64, steps: usize) -> Self {
        let limit_m_s = cell_m / dt_s;
        Self {
            deep_m: ((LEAST_COURANT * limit_m_s) * (LEAST_COURANT * limit_m_s) / (2.0 * GRAVITY)) as f32,
            signal_m_s: (SLOWED_COURANT * limit_m_s) as f32,
            per_change: ((2 * SIDE) as f64 * limit_m_s * limit_m_s / steps as f64) as f32,
            least_flux: (LEAST_M2_S / limit_m_s) as f32,
            per_slowed_m: (2.0 * GRAVITY / ((SLOWED_COURANT * limit_m_s) * (SLOWED_COURANT * limit_m_s))) as f32,
        }
    }

    /// The fall across a deep patch that its change of flow since the `first` fluxes would need, if its signal were 1 m/s.
    #[inline(always)]
    pub fn fall_m(&self, first: [&Cells; 2], patch: &Patch, deepest_m: f32) -> f32 {
        let depths = &patch[Field::Depth];
        // Cells count by their depths. So a stream on the bank adds little, and dry ground doesn't hide a narrow channel.
        let share = deepest_m / dot(depths, depths);
        let last = [dot(&patch[Field::EastFlux], depths), dot(&patch[Field::SouthFlux], depths)];
        let change = (last[0] - dot(first[0], depths)).abs() + (last[1] - dot(first[1], depths)).abs();
        let is_flowing = (last[0].abs() + last[1].abs()).max(change) * share > self.least_flux;
        if is_flowing { change * share * self.per_change } else { 0.0 }
    }

    /// The depth whose waves a patch with such a fall needs for itself.
    #[inline(always)]
    pub fn waving_m(&self, fall_m: f32) -> f32 {
        (fall_m * (1.0 / (2.0 * GRAVITY * SIDE as f64 * MOST_FALL_M)) as f32).max(self.deep_m)
    }

    /// The steps for which the levels of cells of some depths are taken ahead, to damp their ripples.
    #[inline(always)]
    pub fn ahead<S: Simd, const N: usize>(&self, depth: Lanes<S, N>) -> Lanes<S, N> {
        depth.mul_add(self.per_slowed_m, -1.0).max(0.0).min(AHEAD)
    }

    /// What that adds to the rise across some faces, given the `gain` on both sides.
    #[inline(always)]
    pub fn damping<S: Simd>(&self, sill: &Sill<S, 2>, gain: [Lanes<S, 2>; 2]) -> Lanes<S, 2> {
        let [before, after] = sill.depths();
        gain[1] * self.ahead(after) - gain[0] * self.ahead(before)
    }

    /// Gives some faces that were `pushed` from their `own` velocities the inertia that the step needs. `across` is the
    /// velocity along them, and `eased` the share of their waves' stiffness that they have already.
    #[inline(always)]
    pub fn slow<S: Simd>(
        &self,
        pushed: Pushed<S>,
        sill: &Sill<S, 2>,
        [own, across, eased]: [Lanes<S, 2>; 3],
    ) -> Pushed<S> {
        let waves = (own.abs() + across.abs()).mul_add(-1.5, self.signal_m_s).max(0.0);
        let most_m = (waves * waves * (0.5 / GRAVITY) as f32).max(self.deep_m);
        let stiff_m = (sill.waving() * eased).max(most_m) * self.ahead(sill.deeper()).mul_add(2.0, 1.0);
        let (is_slowed, share) = (stiff_m.over(most_m), most_m / stiff_m);
        Pushed {
            velocity: is_slowed.select((pushed.velocity - own).mul_add(share, own), pushed.velocity),
            lightness: is_slowed.select(pushed.lightness * share, pushed.lightness),
        }
    }
}

/// The sum of the products of two patches' values. It sums by halves, in the same order at every width of vectors.
#[inline(always)]
fn dot(Cells(one): &Cells, Cells(other): &Cells) -> f32 {
    let mut products = *one;
    products.iter_mut().zip(other).for_each(|(product, factor)| *product *= factor);
    let mut sums = [0.0; 4];
    for (at, sum) in sums.iter_mut().enumerate() {
        *sum = (products[at] + products[at + 8]) + (products[at + 4] + products[at + 12]);
    }
    (sums[0] + sums[2]) + (sums[1] + sums[3])
}
