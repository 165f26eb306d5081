//! The limiter: a cell gives no more water than it has, and none faster than the water's energy allows.
//!
//! The scheme has no advection, so a face keeps its discharge while the cell behind it drains, and the speed, which is
//! discharge over depth, grows with nothing to pay for it. So above the critical speed, water may leave a cell only as
//! fast as Bernoulli's equation lets it: with the speed that it had upstream, plus that of its fall since.
//!
//! A cell's share depends on its own outflows and on the state before the step, and it scales only its own outflows.
//! So the order of the cells, and the width of a vector, don't matter.

use fearless_simd::prelude::*;

use super::rows::{Constants, FILM_M, larger, load, outflow2, smaller, store, vectors};
use crate::clock::GRAVITY;
use crate::ground::OUTSIDE;

/// The speed below which no water is braked: from 1 m/s in cells of 3 m to 3 m/s in cells of 30 m.
///
/// Friction sets a slower sheet's speed within a small part of one cell, so the speed upstream doesn't matter.
pub fn slow_m_s(cell_m: f64) -> f64 {
    (0.3 * cell_m).clamp(1.0, 9.0).sqrt()
}

/// One layer of a tile, seen from the first of some cells in a row.
#[derive(Clone, Copy)]
pub struct Patch<'a> {
    /// The whole tile.
    pub tile: &'a [f32],
    /// Where that cell is.
    pub first: usize,
    /// How far apart rows are.
    pub pitch: usize,
}

impl Patch<'_> {
    /// The vector that is some rows and columns away from the one at `at`.
    #[inline(always)]
    fn near<S: Simd>(self, simd: S, at: usize, (rows, cols): (isize, isize)) -> S::f32s {
        load(simd, self.tile, (self.first + at).wrapping_add_signed(rows * self.pitch as isize + cols))
    }
}

/// The state before the step. Unlike the new discharges, its own have been through the limiter.
pub struct Before<'a> {
    /// Beds.
    pub bed: Patch<'a>,
    /// Depths.
    pub depth: Patch<'a>,
    /// Eastward discharges.
    pub qx: Patch<'a>,
    /// Southward discharges.
    pub qy: Patch<'a>,
    /// The squared speed of what an inflow brings into each cell from beyond an edge.
    pub entry2: &'a [f32],
}

/// The new discharges through the faces of a row's cells, as in [`Faces`](super::rows::Faces).
pub struct Drafted<'a> {
    /// Eastward, from one cell early.
    pub qx_wide: &'a mut [f32],
    /// Southward, through the north faces.
    pub north: &'a mut [f32],
    /// Southward, through the south faces. Its length is the row's.
    pub south: &'a mut [f32],
}

/// Scales down the outflows of each cell that is overdrawn or too fast. Both neighbours see the same water pass.
#[inline(always)]
pub fn limit<S: Simd>(simd: S, constants: Constants, before: &Before<'_>, drafted: Drafted<'_>) {
    let (zero, len) = (S::f32s::splat(simd, 0.0), drafted.south.len());
    let (qx_wide, north, south) = (&mut drafted.qx_wide[..len + 1], &mut drafted.north[..len], drafted.south);
    let depths = &before.depth.tile[before.depth.first..][..len];
    for at in vectors::<S>(len) {
        let faces =
            [load(simd, qx_wide, at), load(simd, qx_wide, at + 1), load(simd, north, at), load(simd, south, at)];
        let leaving = (larger::<S>(faces[1], zero) - smaller::<S>(faces[0], zero))
            + (larger::<S>(faces[3], zero) - smaller::<S>(faces[2], zero));
        let depth = load(simd, depths, at);
        let brisk = leaving.simd_gt(depth * constants.harmless_m_s);
        if !brisk.any_true() {
            continue;
        }
        std::hint::cold_path();
        let (drawn, wanted2, depth2) = (leaving * constants.spread, outflow2(simd, faces), depth * depth);
        let free2 = larger::<S>(depth * GRAVITY as f32, S::f32s::splat(simd, constants.slow2));
        let (overdrawn, mut too_fast) = (brisk & drawn.simd_gt(depth), brisk & wanted2.simd_gt(depth2 * free2));
        if !(overdrawn | too_fast).any_true() {
            continue;
        }
        let allowed2 = depth2 * larger::<S>(free2, before.bernoulli2(simd, constants, at));
        too_fast &= wanted2.simd_gt(allowed2);
        if (overdrawn | too_fast).any_true() {
            let one = S::f32s::splat(simd, 1.0);
            let share =
                smaller::<S>(overdrawn.select(depth / drawn, one), too_fast.select((allowed2 / wanted2).sqrt(), one));
            scale_outflows(simd, qx_wide, at, -1.0, share);
            scale_outflows(simd, qx_wide, at + 1, 1.0, share);
            scale_outflows(simd, north, at, -1.0, share);
            scale_outflows(simd, south, at, 1.0, share);
        }
    }
}

/// Scales those of a vector's discharges that have the sign of `outward`.
#[inline(always)]
fn scale_outflows<S: Simd>(simd: S, discharges: &mut [f32], at: usize, outward: f32, share: S::f32s) {
    let q = load(simd, discharges, at);
    store::<S>((q * outward).simd_gt(0.0).select(q * share, q), discharges, at);
}

impl Before<'_> {
    /// The squared speed that the water entering each cell has the energy for.
    #[inline(always)]
    fn bernoulli2<S: Simd>(&self, simd: S, constants: Constants, at: usize) -> S::f32s {
        let zero = S::f32s::splat(simd, 0.0);
        let (bed, depth) = (self.bed.near(simd, at, (0, 0)), self.depth.near(simd, at, (0, 0)));
        let inflows = [
            ((0, -1), self.qx.near(simd, at, (0, -1))),
            ((0, 1), zero - self.qx.near(simd, at, (0, 0))),
            ((-1, 0), self.qy.near(simd, at, (-1, 0))),
            ((1, 0), zero - self.qy.near(simd, at, (0, 0))),
        ];
        // Those discharges belong to the depth of a step ago. Over a depth that has fallen since, they would seem faster.
        let gained = (inflows[0].1 + inflows[1].1) + (inflows[2].1 + inflows[3].1);
        let earlier = larger::<S>(depth - gained * constants.spread, depth);
        let (mut speeds, mut fall) = ([zero; 2], zero);
        for (index, (side, q)) in inflows.into_iter().enumerate() {
            let (its_bed, its_depth) = (self.bed.near(simd, at, side), self.depth.near(simd, at, side));
            let enters = q.simd_gt(0.0) & its_bed.simd_lt(OUTSIDE);
            // Water that runs into a deeper cell slows down.
            let speed = q / larger::<S>(larger::<S>(its_depth, earlier), S::f32s::splat(simd, FILM_M));
            speeds[index / 2] = larger::<S>(speeds[index / 2], enters.select(speed, zero));
            fall = larger::<S>(fall, enters.select((its_bed - bed) + (its_depth - depth), zero));
        }
        speeds[0] * speeds[0] + speeds[1] * speeds[1] + load(simd, self.entry2, at) + fall * (2.0 * GRAVITY as f32)
    }
}
