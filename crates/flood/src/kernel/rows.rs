//! The limiter, the mass balance and the records: each function is one pass over part of a row, a vector of cells at a time.
//!
//! Every operation is one that IEEE 754 rounds exactly, and no sum runs across lanes, so every vector width gives the
//! same bits. A cell holds the discharge through its east face (`qx`) and its south face (`qy`). Slices that are named
//! `wide` start one cell early or end one cell late, as their comments say.

use fearless_simd::prelude::*;

use crate::ground::OUTSIDE;

/// Water no deeper than this over a face does not flow.
pub const FILM_M: f32 = 1e-3;
/// Speeds are recorded only in water this deep: in a film they are an artefact of the threshold above.
const SPEED_DEPTH_M: f32 = 0.01;

/// What is the same for every cell during one step.
#[derive(Debug, Clone, Copy)]
pub struct Constants {
    /// g·Δt / Δx.
    pub gravity: f32,
    /// g·Δt.
    pub friction: f32,
    /// Δt / Δx, which turns a discharge per unit width into a change of depth.
    pub spread: f32,
    /// The weight of a face's own discharge against its neighbours'.
    pub theta: f32,
    /// The greatest depth whose waves this step can carry. Deeper water's are slowed until the step catches up.
    pub depth_cap: f32,
    /// Δt.
    pub dt: f32,
    /// The depth that can soak away in one step.
    pub soak: f32,
    /// The depth at which the flood counts as having arrived.
    pub arrival_depth: f32,
}

/// The vector that starts at a cell.
#[inline(always)]
pub fn load<S: Simd>(simd: S, row: &[f32], at: usize) -> S::f32s {
    S::f32s::from_slice(simd, &row[at..at + S::f32s::LEN])
}

/// Writes a vector from a cell on.
#[inline(always)]
pub fn store<S: Simd>(value: S::f32s, row: &mut [f32], at: usize) {
    value.store_slice(&mut row[at..at + S::f32s::LEN]);
}

/// The larger of two floats, of which at least one is not negative. It compares their bits, which any unit of a CPU
/// can do, and which treats zeros and NaNs alike on all CPUs.
#[inline(always)]
pub fn larger<S: Simd>(a: S::f32s, b: S::f32s) -> S::f32s {
    S::f32s::from_bits(a.to_bits().cast_signed().max(b.to_bits().cast_signed()).cast_unsigned())
}

/// The smaller of two floats, likewise.
#[inline(always)]
pub fn smaller<S: Simd>(a: S::f32s, b: S::f32s) -> S::f32s {
    S::f32s::from_bits(a.to_bits().cast_signed().min(b.to_bits().cast_signed()).cast_unsigned())
}

/// Where each vector starts in a row of `len` cells.
#[inline(always)]
fn vectors<S: Simd>(len: usize) -> impl Iterator<Item = usize> {
    (0..len / S::f32s::LEN).map(|vector| vector * S::f32s::LEN)
}

/// The discharges through the four faces of each cell in a row.
#[derive(Clone, Copy)]
pub struct Faces<'a> {
    /// Eastward, from one cell early.
    pub qx_wide: &'a [f32],
    /// Southward, through the north faces.
    pub north: &'a [f32],
    /// Southward, through the south faces.
    pub south: &'a [f32],
}

impl<'a> Faces<'a> {
    /// West, east, north and south, each of `len` cells.
    #[inline(always)]
    fn rows(self, len: usize) -> [&'a [f32]; 4] {
        [&self.qx_wide[..len], &self.qx_wide[1..][..len], &self.north[..len], &self.south[..len]]
    }
}

/// The depth that would leave each cell of a vector, given the west, east, north and south discharges.
#[inline(always)]
fn leaving<S: Simd>(simd: S, constants: Constants, [west, east, north, south]: [&[f32]; 4], at: usize) -> S::f32s {
    let zero = S::f32s::splat(simd, 0.0);
    let along = larger::<S>(load(simd, east, at), zero) - smaller::<S>(load(simd, west, at), zero);
    let down = larger::<S>(load(simd, south, at), zero) - smaller::<S>(load(simd, north, at), zero);
    (along + down) * constants.spread
}

/// Whether the outflows of any cell exceed its water, which is rare.
#[inline(always)]
pub fn overdrawn<S: Simd>(simd: S, constants: Constants, faces: Faces<'_>, depth: &[f32]) -> bool {
    let faces = faces.rows(depth.len());
    let mut most = S::f32s::splat(simd, 0.0);
    for at in vectors::<S>(depth.len()) {
        most = larger::<S>(most, leaving(simd, constants, faces, at) - load(simd, depth, at));
    }
    most.simd_gt(0.0).any_true()
}

/// For each cell, the share of its outflows that its water can cover.
#[inline(always)]
pub fn shares<S: Simd>(simd: S, constants: Constants, faces: Faces<'_>, depth: &[f32], shares: &mut [f32]) {
    let len = shares.len();
    let (faces, depth) = (faces.rows(len), &depth[..len]);
    for at in vectors::<S>(len) {
        let (leaving, depth) = (leaving(simd, constants, faces, at), load(simd, depth, at));
        store::<S>(leaving.simd_gt(depth).select(depth / leaving, S::f32s::splat(simd, 1.0)), shares, at);
    }
}

/// Scales each discharge by the share of the cell that it leaves, so that both neighbours see the same water pass.
#[inline(always)]
pub fn limit<S: Simd>(simd: S, q: &[f32], own: &[f32], beyond: &[f32], limited: &mut [f32]) {
    let len = limited.len();
    let (q, own, beyond) = (&q[..len], &own[..len], &beyond[..len]);
    for at in vectors::<S>(len) {
        let q = load(simd, q, at);
        store::<S>(q * q.simd_gt(0.0).select(load(simd, own, at), load(simd, beyond, at)), limited, at);
    }
}

/// One row of cells whose depth is to be brought up to date.
pub struct Cells<'a> {
    /// Beds.
    pub bed: &'a [f32],
    /// Rain in metres a second.
    pub rain: &'a [f32],
    /// Depths.
    pub depth: &'a mut [f32],
    /// Water that the depths have no bits for yet.
    pub carry: &'a mut [f32],
    /// Receives the depths from before the step.
    pub before: &'a mut [f32],
    /// Receives what soaks away, if anything can.
    pub soaked: &'a mut [f32],
}

/// The mass balance. What rounding takes from a depth stays in its carry, so drizzle on a deep lake adds up, and a
/// cell that rounding would leave below zero owes that water instead of making it.
#[inline(always)]
pub fn depths<S: Simd, const SOAK: bool>(simd: S, constants: Constants, faces: Faces<'_>, cells: Cells<'_>) {
    let len = cells.depth.len();
    let ([west, east, north, south], bed, rain) = (faces.rows(len), &cells.bed[..len], &cells.rain[..len]);
    let (carry, before, soaked) = (&mut cells.carry[..len], &mut cells.before[..len], &mut cells.soaked[..len]);
    let zero = S::f32s::splat(simd, 0.0);
    for at in vectors::<S>(len) {
        let net = (load(simd, west, at) - load(simd, east, at)) + (load(simd, north, at) - load(simd, south, at));
        let added = load(simd, rain, at).mul_add_precise(constants.dt, load(simd, carry, at));
        let inside = load(simd, bed, at).simd_lt(OUTSIDE);
        let mut change = inside.select(net.mul_add_precise(constants.spread, added), zero);
        let old = load(simd, cells.depth, at);
        if SOAK {
            let taken = larger::<S>(old + change, zero).min(constants.soak);
            change -= taken;
            store::<S>(taken, soaked, at);
        }
        let new = larger::<S>(old + change, zero);
        store::<S>(new, cells.depth, at);
        store::<S>(change - (new - old), carry, at);
        store::<S>(old, before, at);
    }
}

/// One row's records.
pub struct Peaks<'a> {
    /// The greatest depth so far.
    pub depth: &'a mut [f32],
    /// The square of the greatest speed so far.
    pub speed2: &'a mut [f32],
    /// When the flood arrived, or infinity.
    pub arrival: &'a mut [f32],
}

/// Brings a row's records up to date at `time_s`, and raises `top`: the greatest depth and squared speed in each lane.
#[inline(always)]
pub fn peaks<S: Simd>(
    simd: S,
    (constants, time_s): (Constants, f32),
    faces: Faces<'_>,
    [before, depth]: [&[f32]; 2],
    peaks: Peaks<'_>,
    top: &mut [S::f32s; 2],
) {
    let len = peaks.depth.len();
    let ([west, east, north, south], before, depth) = (faces.rows(len), &before[..len], &depth[..len]);
    let (peak_speed2, arrival) = (&mut peaks.speed2[..len], &mut peaks.arrival[..len]);
    let [mut deepest, mut fastest] = *top;
    for at in vectors::<S>(len) {
        let (depth, peak) = (load(simd, depth, at), load(simd, peaks.depth, at));
        let arrives = depth.simd_ge(constants.arrival_depth) & peak.simd_lt(constants.arrival_depth);
        if arrives.any_true() {
            store::<S>(arrives.select(S::f32s::splat(simd, time_s), load(simd, arrival, at)), arrival, at);
        }
        store::<S>(larger::<S>(peak, depth), peaks.depth, at);

        // In a cell that has just emptied or filled, the smaller depth would give a speed that no water had.
        let through = larger::<S>(depth, load(simd, before, at));
        let (x, y) = (load(simd, west, at) + load(simd, east, at), load(simd, north, at) + load(simd, south, at));
        let twice = through + through;
        let speed2 = x.mul_add_precise(x, y * y) / (twice * twice);
        let speed2 = through.simd_ge(SPEED_DEPTH_M).select(speed2, S::f32s::splat(simd, 0.0));
        store::<S>(larger::<S>(load(simd, peak_speed2, at), speed2), peak_speed2, at);
        (deepest, fastest) = (larger::<S>(deepest, depth), larger::<S>(fastest, speed2));
    }
    *top = [deepest, fastest];
}
