//! Thin, fast water that runs steadily, and so need not set the time step. All here is a pure function of lanes.
//!
//! A film that falls off a cliff is faster than anything else in a town, and would cross several cells in a step. Time then runs
//! slower for it: its faces take a share of their forces, and its cells a share of what they gain. The rest of that waits in
//! the cell's carry. No steady flow changes, so its discharge, depth and speed are those of short steps.
//!
//! See journal/slowed-films.md.

use fearless_simd::prelude::*;

use super::lanes::{Flags, Lanes};
use super::momentum::{Pushed, Sill};
use super::{Constants, FILM_M};

/// Slower water is never slowed, and steps are always planned for as much of a film's speed.
const FAST_M_S: f32 = 4.8;
/// Nor is a face with less of a speed. It has only a mean of the speeds across it.
const SWIFT_M_S: f32 = 0.75 * FAST_M_S;
/// Deeper water is never slowed. Thinner water may be slowed to its share of this.
const THIN_M: f32 = 0.12;
/// But not to less than this share.
const LEAST_SHARE: f32 = 1.0 / 3.0;
/// Nor to less than so many times the share of its outflow that a cell gains or loses. So a front keeps its true speed.
const UNSTEADY: f32 = 4.0;
/// The cells that slowed water crosses in a step. Its flood travels at 5/3 of that.
const MOST_CROSSED: f32 = 0.57;
/// The share of a slowed face's water that a step may renew.
const MOST_RENEWED: f32 = 0.8;

/// Which cells may need to be slowed, given the speed at which their water is `leaving`.
#[inline(always)]
pub fn are_fast<S: Simd>(leaving: Lanes<S>) -> Flags<S> {
    leaving.over(FAST_M_S)
}

/// The least share that cells of some depths may be slowed to.
#[inline(always)]
fn least<S: Simd>(depth: Lanes<S>) -> Lanes<S> {
    (depth * (1.0 / THIN_M)).max(LEAST_SHARE)
}

/// The share of their gain that some cells take. It is 1 unless they [are fast](are_fast).
#[inline(always)]
pub fn share<S: Simd>(constants: &Constants, depth: Lanes<S>, leaving: Lanes<S>) -> Lanes<S> {
    let most = (depth.all(MOST_CROSSED) / constants.spread).max(FAST_M_S);
    (most / leaving.max(most)).max(least(depth)).min(1.0)
}

/// The share of their speed that steps have to allow for, given what they are `brought` in a step and what it has `given`.
#[inline(always)]
pub fn counted<S: Simd>([depth, leaving]: [Lanes<S>; 2], [brought, given]: [Lanes<S>; 2]) -> Lanes<S> {
    let unsteady = brought.abs() * UNSTEADY / given.max(FILM_M * FILM_M);
    (depth.all(FAST_M_S) / leaving.max(FAST_M_S)).max(least(depth)).max(unsteady).min(1.0)
}

/// The share of its carry that a cell gets after a task, given the `share` that it is slowed to. With more than that, it would swing.
#[inline(always)]
pub fn repaid<S: Simd>(share: Lanes<S>) -> Lanes<S> {
    share * share * share
}

/// Which faces may need to be slowed, given their `own` velocities and those `across` them.
#[inline(always)]
pub fn are_swift<S: Simd>(sill: &Sill<S, 2>, [own, across]: [Lanes<S, 2>; 2]) -> Flags<S, 2> {
    (own.abs() + across.abs()).over(SWIFT_M_S) & sill.both().under(2.0 * THIN_M)
}

/// Gives those of some faces that `are_swift` the inertia that the step needs. They were `pushed` from their `own` velocities, and
/// have a volume into which some water has been `entering` meanwhile.
#[inline(always)]
pub fn slow<S: Simd>(
    pushed: Pushed<S>,
    are_swift: Flags<S, 2>,
    [own, volume, entering]: [Lanes<S, 2>; 3],
) -> Pushed<S> {
    let (most, renewed) = (volume.max(FILM_M) * MOST_RENEWED, entering * pushed.lightness);
    let (is_slowed, share) = (are_swift & renewed.over(most), most / renewed.max(most));
    Pushed {
        velocity: is_slowed.select((pushed.velocity - own).mul_add(share, own), pushed.velocity),
        lightness: is_slowed.select(pushed.lightness * share, pushed.lightness),
        ..pushed
    }
}
