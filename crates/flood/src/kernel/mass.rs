//! The mass balance, the records, and the speed that limits the time step.

use std::ops::Range;

use fearless_simd::prelude::*;

use super::flows::Flows;
use super::records::Row;
use super::vector::{Line, larger, load, smaller, store, vectors};
use super::{Constants, U, V};
use crate::GRAVITY;
use crate::ground::OUTSIDE;

/// Speeds are recorded only in water this deep: in a film they are an artefact of the depth at which faces shut.
const SPEED_DEPTH_M: f32 = 0.01;

/// Part of a row that is to be brought up to date.
pub struct Cells<'a> {
    /// The flows of the row above and of this one.
    pub flows: [&'a Flows; 2],
    /// Beds.
    pub bed: &'a [f32],
    /// The depth that rain and sources add.
    pub added: &'a [f32],
    /// Depths.
    pub depth: &'a mut [f32],
}

/// What a row of the block's own needs beyond that.
pub struct Recording<'a> {
    /// When the step ends.
    pub time_s: f32,
    /// The cells' records.
    pub records: Row<'a>,
    /// 1 in the block's own columns, and 0 in its halo.
    pub own: &'a [f32],
    /// Receives what soaks away, if anything can.
    pub soaked: &'a mut [f32],
    /// The fastest signal so far in each column.
    pub signal: &'a mut [f32],
}

/// The values at the west, east, north and south faces of some cells.
#[inline(always)]
fn sides<'a>(east: &'a Line, north: &'a Line, south: &'a Line, cols: &Range<usize>) -> [&'a [f32]; 4] {
    [east.shifted(cols, -1), east.part(cols), north.part(cols), south.part(cols)]
}

#[inline(always)]
fn load_all<S: Simd>(simd: S, rows: [&[f32]; 4], at: usize) -> [S::f32s; 4] {
    [load(simd, rows[0], at), load(simd, rows[1], at), load(simd, rows[2], at), load(simd, rows[3], at)]
}

/// The fluxes through the west, east, north and south faces of some cells.
#[inline(always)]
pub fn fluxes<'a>([above, here]: [&'a Flows; 2], cols: &Range<usize>) -> [&'a [f32]; 4] {
    sides(&here.faces[U].flux, &above.faces[V].flux, &here.faces[V].flux, cols)
}

/// The depth that a cell gains from its four fluxes, with the same rounding as in [`update`].
#[inline(always)]
pub fn net_flux(flows: [&Flows; 2], col: usize) -> f32 {
    let [west, east, north, south] = fluxes(flows, &(col..col + 1));
    (west[0] - east[0]) + (north[0] - south[0])
}

/// Takes some depths through a step. Within the Courant limit no cell gives more than 60% of its water.
#[inline(always)]
pub fn update<S: Simd>(
    simd: S,
    constants: Constants,
    cells: Cells<'_>,
    mut recording: Option<Recording<'_>>,
    cols: &Range<usize>,
) {
    let [above, here] = cells.flows;
    let fluxes = fluxes(cells.flows, cols);
    let velocities = sides(&here.faces[U].velocity, &above.faces[V].velocity, &here.faces[V].velocity, cols);
    let zero = S::f32s::splat(simd, 0.0);
    for at in vectors::<S>(cols.len()) {
        let fluxes @ [west, east, north, south] = load_all(simd, fluxes, at);
        let change = ((west - east) + (north - south)) + load(simd, cells.added, at);
        let mut change = load(simd, cells.bed, at).simd_lt(OUTSIDE).select(change, zero);
        let old = load(simd, cells.depth, at);
        if constants.soak > 0.0 {
            let taken = larger::<S>(old + change, zero).min(constants.soak);
            change -= taken;
            if let Some(recording) = &mut recording {
                store::<S>(taken, recording.soaked, at);
            }
        }
        let new = larger::<S>(old + change, zero);
        store::<S>(new, cells.depth, at);
        let Some(recording) = &mut recording else { continue };

        let own = load(simd, recording.own, at).simd_gt(0.0);
        let signal = signal(simd, load_all(simd, velocities, at), larger::<S>(old, new));
        store::<S>(larger::<S>(load(simd, recording.signal, at), signal), recording.signal, at);
        let Row { carry, speed2, hazard2, .. } = &mut recording.records;
        let carried = load(simd, carry, at);
        store::<S>(own.select(carried + (change - (new - old)), carried), carry, at);
        let per_speed = old * constants.spread;
        let now2 = (own & old.simd_ge(SPEED_DEPTH_M)).select(outflow2(simd, fluxes) / (per_speed * per_speed), zero);
        store::<S>(larger::<S>(load(simd, speed2, at), now2), speed2, at);
        store::<S>(larger::<S>(load(simd, hazard2, at), now2 * (old * old)), hazard2, at);
        note_depth(simd, constants, &mut recording.records, [old, own.select(new, zero)], recording.time_s, at);
    }
}

/// Gives wet cells the water that rounding has kept from them, so that drizzle on a deep lake adds up.
///
/// This happens between batches and not at each step, so no block needs its neighbours' carries.
#[inline(always)]
pub fn settle<S: Simd>(
    simd: S,
    constants: Constants,
    depth: &mut [f32],
    mut records: Row<'_>,
    own: &[f32],
    time_s: f32,
) {
    let zero = S::f32s::splat(simd, 0.0);
    for at in vectors::<S>(depth.len()) {
        let (old, carry) = (load(simd, depth, at), load(simd, records.carry, at));
        let new = old.simd_gt(0.0).select(larger::<S>(old + carry, zero), old);
        store::<S>(new, depth, at);
        store::<S>(carry - (new - old), records.carry, at);
        let own = load(simd, own, at).simd_gt(0.0);
        note_depth(simd, Constants { dt: 0.0, ..constants }, &mut records, [old, own.select(new, zero)], time_s, at);
    }
}

/// The speed of the fastest thing in a cell: a wave on the moving water, or a flood on a steep slope, which travels at
/// 5/3 of its water's speed. Waves cross two axes, which doubles g·h.
#[inline(always)]
fn signal<S: Simd>(simd: S, [west, east, north, south]: [S::f32s; 4], depth: S::f32s) -> S::f32s {
    let zero = S::f32s::splat(simd, 0.0);
    let leaving =
        (larger::<S>(east, zero) - smaller::<S>(west, zero)) + (larger::<S>(south, zero) - smaller::<S>(north, zero));
    larger::<S>(leaving + (depth * (2.0 * GRAVITY) as f32).sqrt(), leaving * (5.0 / 3.0))
}

/// The squared length of the vector sum of the fluxes that leave a cell.
///
/// Inflows don't count: over the depth of a cell that they have just wetted, they would give Δx / Δt whatever the flow.
#[inline(always)]
fn outflow2<S: Simd>(simd: S, [west, east, north, south]: [S::f32s; 4]) -> S::f32s {
    let zero = S::f32s::splat(simd, 0.0);
    let x = larger::<S>(east, zero) + smaller::<S>(west, zero);
    let y = larger::<S>(south, zero) + smaller::<S>(north, zero);
    x.mul_add_precise(x, y * y)
}

#[inline(always)]
fn note_depth<S: Simd>(
    simd: S,
    constants: Constants,
    records: &mut Row<'_>,
    [old, new]: [S::f32s; 2],
    time_s: f32,
    at: usize,
) {
    let peak = load(simd, records.depth, at);
    // Arrivals are rare, and their lines need not be fetched until one happens.
    let arrives = new.simd_ge(constants.arrival_depth) & peak.simd_lt(constants.arrival_depth);
    if arrives.any_true() {
        let past = smaller::<S>(((new - constants.arrival_depth) / (new - old)).abs(), S::f32s::splat(simd, 1.0));
        let arrival_s = larger::<S>(past.mul_add_precise(-constants.dt, time_s), S::f32s::splat(simd, 0.0));
        store::<S>(arrives.select(arrival_s, load(simd, records.arrival, at)), records.arrival, at);
    }
    store::<S>(larger::<S>(peak, new), records.depth, at);
}
