//! The mass balance, and what the maps record of it. All here is a pure function of lanes.

use fearless_simd::prelude::*;

use super::vector::{all, larger, smaller};
use super::{Constants, DRAINED_M, FILM_M};
use crate::GRAVITY;

/// Speeds are recorded only in water this deep: in a film they are an artefact of the depth at which faces shut.
const SPEED_DEPTH_M: f32 = 0.01;

/// A value at each face of a vector of cells. Flows are positive eastward and southward.
#[derive(Clone, Copy)]
#[allow(missing_docs, reason = "they are the faces")]
pub struct Sides<S: Simd> {
    pub west: S::f32s,
    pub east: S::f32s,
    pub north: S::f32s,
    pub south: S::f32s,
}

impl<S: Simd> Sides<S> {
    /// What the faces bring in, less what they take out.
    #[inline(always)]
    pub fn net(&self) -> S::f32s {
        (self.west - self.east) + (self.north - self.south)
    }

    /// The sum of the flows that lead out of the cells.
    #[inline(always)]
    pub fn leaving(&self, simd: S) -> S::f32s {
        let [west, east, north, south] = self.outward(simd);
        (east - west) + (south - north)
    }

    /// The squared length of their vector sum.
    ///
    /// Inflows don't count: over the depth of a cell that they have just wetted, they would give Δx / Δt whatever the flow.
    #[inline(always)]
    fn leaving2(&self, simd: S) -> S::f32s {
        let [west, east, north, south] = self.outward(simd);
        (east + west).mul_add_precise(east + west, (south + north) * (south + north))
    }

    #[inline(always)]
    fn outward(&self, simd: S) -> [S::f32s; 4] {
        let (Self { west, east, north, south }, zero) = (*self, all(simd, 0.0));
        [smaller::<S>(west, zero), larger::<S>(east, zero), smaller::<S>(north, zero), larger::<S>(south, zero)]
    }
}

/// A depth after a change, and the part of that change which it has no bits for.
#[inline(always)]
pub fn add<S: Simd>(simd: S, depth: S::f32s, change: S::f32s) -> [S::f32s; 2] {
    let new = larger::<S>(depth + change, all(simd, 0.0));
    [new, change - (new - depth)]
}

/// As much of a step's `gain` as the fluxes out of some cells may allow for, given what a step takes out now.
///
/// A face keeps its flux for a `wait`, so it should carry that of the wait's middle. Looking ahead would be unstable as the
/// Courant number of the wait nears 1, for the flood or for its waves, so it fades out. `bench/flood_stability.py` checks that.
#[inline(always)]
pub fn lead<S: Simd>(
    simd: S,
    constants: &Constants,
    [depth, gain, given]: [S::f32s; 3],
    n2: S::f32s,
    wait: f32,
) -> S::f32s {
    let (depth, zero) = (larger::<S>(depth, all(simd, FILM_M)), all(simd, 0.0));
    // A flux goes as depth^(5/3), and in water that clings also as the depth over the film.
    let over = depth - DRAINED_M;
    let flood = given * over.mul_add_precise(5.0 / 3.0, over.simd_lt(FILM_M).select(depth, zero)) / (depth * over);
    let waves2 = (2.0 * GRAVITY) as f32 * (constants.spread * wait) * (constants.spread * wait);
    // Friction stops water that is under (g·n²·Δx)^(3/4) deep within a cell, and its waves count for less.
    let root = (n2 * (constants.friction / constants.spread)).sqrt();
    let waving = depth * smaller::<S>(depth * (all(simd, 1.0) / (root * root.sqrt())), all(simd, 1.0));
    let share = flood.mul_add_precise(-2.0 * wait, waving.mul_add_precise(-2.0 * waves2, 1.5));
    gain * smaller::<S>(larger::<S>(share, zero), all(simd, 1.0))
}

/// The squares of some cells' speeds and hazards, both times Δt / Δx, given the `depth` for which their fluxes were found.
#[inline(always)]
pub fn speeds2<S: Simd>(simd: S, depth: S::f32s, fluxes: &Sides<S>) -> [S::f32s; 2] {
    let (counts, hazard2, zero) = (depth.simd_ge(SPEED_DEPTH_M), fluxes.leaving2(simd), all(simd, 0.0));
    [counts.select(hazard2 / (depth * depth), zero), counts.select(hazard2, zero)]
}

/// When a change of depth that took `dt`, and ended at a time, passed the depth of arrival.
#[inline(always)]
pub fn arrival_s<S: Simd>(simd: S, arrival_m: f32, [old, new]: [S::f32s; 2], dt: S::f32s, time_s: f32) -> S::f32s {
    let past = smaller::<S>(((new - arrival_m) / (new - old)).abs(), all(simd, 1.0));
    larger::<S>(past.mul_add_precise(-dt, time_s), all(simd, 0.0))
}
