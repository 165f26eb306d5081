//! The limiter: a cell gives no more water than it has, and none faster than the water's energy allows.
//!
//! The scheme has no advection, so a face keeps its discharge while the cell behind it drains, and the speed, which is
//! discharge over depth, grows with nothing to pay for it. So above the critical speed, water may leave a cell only as
//! fast as Bernoulli's equation lets it: with the speed that it came in with, plus that of its fall on the way in.

use fearless_simd::prelude::*;

use super::rows::{Constants, Faces, larger, load, outflow2, smaller, store, vectors};
use crate::clock::GRAVITY;
use crate::ground::OUTSIDE;

/// The square of the speed below which no water is braked: from 1 m/s in cells of 3 m to 3 m/s in cells of 30 m.
///
/// Friction sets a slower sheet's speed within a small part of one cell, so what it came in with doesn't matter.
pub fn slow2(cell_m: f64) -> f32 {
    (0.3 * cell_m).clamp(1.0, 9.0) as f32
}

/// A row's cells and their four neighbours.
#[derive(Clone, Copy)]
pub struct Neighbours<'a> {
    /// This row's, from one cell early to one cell late.
    wide: &'a [f32],
    /// The row before.
    north: &'a [f32],
    /// The row after.
    south: &'a [f32],
}

impl<'a> Neighbours<'a> {
    /// Those from `first` on, in a tile whose rows are `pitch` apart.
    #[inline(always)]
    pub fn of(tile: &'a [f32], first: usize, pitch: usize) -> Self {
        Self { wide: &tile[first - 1..], north: &tile[first - pitch..], south: &tile[first + pitch..] }
    }

    #[inline(always)]
    fn own<S: Simd>(self, simd: S, at: usize) -> S::f32s {
        load(simd, self.wide, at + 1)
    }

    /// West, east, north and south.
    #[inline(always)]
    fn around<S: Simd>(self, simd: S, at: usize) -> [S::f32s; 4] {
        let Self { wide, north, south } = self;
        [load(simd, wide, at), load(simd, wide, at + 2), load(simd, north, at), load(simd, south, at)]
    }
}

/// What a row's shares depend on.
pub struct Row<'a> {
    /// The new discharges.
    pub drafted: Faces<'a>,
    /// The discharges before the step. Unlike the new ones, they have been through the limiter.
    pub before: Faces<'a>,
    /// Beds.
    pub bed: Neighbours<'a>,
    /// Depths before the step.
    pub depth: Neighbours<'a>,
    /// The square of a speed that each cell's water may have, whatever flows in. At least [`slow2`].
    pub granted2: &'a [f32],
}

/// The vectors at `at` of the west, east, north and south discharges.
#[inline(always)]
fn four<S: Simd>(simd: S, [west, east, north, south]: [&[f32]; 4], at: usize) -> [S::f32s; 4] {
    [load(simd, west, at), load(simd, east, at), load(simd, north, at), load(simd, south, at)]
}

/// The sum of the discharges that leave each cell.
#[inline(always)]
fn leaving<S: Simd>(simd: S, [west, east, north, south]: [S::f32s; 4]) -> S::f32s {
    let zero = S::f32s::splat(simd, 0.0);
    (larger::<S>(east, zero) - smaller::<S>(west, zero)) + (larger::<S>(south, zero) - smaller::<S>(north, zero))
}

/// Positive for the cells whose outflows may exceed their water, or be supercritical and not slow.
#[inline(always)]
fn suspicion<S: Simd>(simd: S, constants: Constants, leaving: S::f32s, depth: S::f32s) -> S::f32s {
    let critical2 = larger::<S>(depth * GRAVITY as f32, S::f32s::splat(simd, constants.slow2));
    let speed2 = smaller::<S>(critical2, S::f32s::splat(simd, constants.emptying2));
    leaving * leaving - depth * depth * speed2
}

/// Whether any cell of a row needs a closer look, which most rows don't.
#[inline(always)]
pub fn suspect<S: Simd>(simd: S, constants: Constants, faces: Faces<'_>, depth: &[f32]) -> bool {
    let faces = faces.rows(depth.len());
    let mut most = S::f32s::splat(simd, 0.0);
    for at in vectors::<S>(depth.len()) {
        let leaving = leaving(simd, four(simd, faces, at));
        most = larger::<S>(most, suspicion(simd, constants, leaving, load(simd, depth, at)));
    }
    most.simd_gt(0.0).any_true()
}

/// Lowers each cell's share from 1 to the part of its outflows that may pass. Returns whether it lowered any.
#[inline(always)]
pub fn shares<S: Simd>(simd: S, constants: Constants, row: Row<'_>, shares: &mut [f32]) -> bool {
    let (drafted, one) = (row.drafted.rows(shares.len()), S::f32s::splat(simd, 1.0));
    let mut lowered = false;
    for at in vectors::<S>(shares.len()) {
        let (faces, depth) = (four(simd, drafted, at), row.depth.own(simd, at));
        let leaving = leaving(simd, faces);
        let suspect = suspicion(simd, constants, leaving, depth).simd_gt(0.0);
        if !suspect.any_true() {
            continue;
        }
        let (drawn, wanted2) = (leaving * constants.spread, outflow2(simd, faces));
        let allowed2 = depth * depth * row.most_speed2(simd, faces, at);
        let (overdrawn, too_fast) = (suspect & drawn.simd_gt(depth), suspect & wanted2.simd_gt(allowed2));
        if (overdrawn | too_fast).any_true() {
            let (by_water, by_energy) = (depth / drawn, (allowed2 / wanted2).sqrt());
            store::<S>(smaller::<S>(overdrawn.select(by_water, one), too_fast.select(by_energy, one)), shares, at);
            lowered = true;
        }
    }
    lowered
}

impl Row<'_> {
    /// The square of the greatest speed with which water may leave each cell of a vector.
    #[inline(always)]
    fn most_speed2<S: Simd>(&self, simd: S, drafted: [S::f32s; 4], at: usize) -> S::f32s {
        let zero = S::f32s::splat(simd, 0.0);
        let (bed, depth) = (self.bed.own(simd, at), self.depth.own(simd, at));
        let (beds, depths) = (self.bed.around(simd, at), self.depth.around(simd, at));
        let before = four(simd, self.before.rows(at + S::f32s::LEN), at);
        let (mut speeds, mut fall) = ([zero; 2], zero);
        for (side, inward) in [1.0, -1.0, 1.0, -1.0].into_iter().enumerate() {
            let enters = (drafted[side] * inward).simd_gt(0.0) & beds[side].simd_lt(OUTSIDE);
            // Water that runs into a deeper cell slows down, and a neighbour that has just drained lends no speed.
            let speed = before[side] * inward / larger::<S>(depths[side], depth);
            speeds[side / 2] = larger::<S>(speeds[side / 2], (enters & speed.simd_gt(0.0)).select(speed, zero));
            fall = larger::<S>(fall, enters.select((beds[side] - bed) + (depths[side] - depth), zero));
        }
        let bernoulli2 = speeds[0] * speeds[0] + speeds[1] * speeds[1] + fall * (2.0 * GRAVITY as f32);
        larger::<S>(larger::<S>(depth * GRAVITY as f32, load(simd, self.granted2, at)), bernoulli2)
    }
}

/// Scales each discharge by the share of the cell that it leaves, so that both neighbours see the same water pass.
#[inline(always)]
pub fn limit<S: Simd>(simd: S, discharges: &mut [f32], own: &[f32], beyond: &[f32]) {
    let len = discharges.len();
    let (own, beyond) = (&own[..len], &beyond[..len]);
    for at in vectors::<S>(len) {
        let q = load(simd, discharges, at);
        store::<S>(q * q.simd_gt(0.0).select(load(simd, own, at), load(simd, beyond, at)), discharges, at);
    }
}
