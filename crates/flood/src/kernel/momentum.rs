//! The momentum equation, which is where most of the time goes. The crate's README has its terms.
//!
//! The same code serves east faces and south faces: *before* and *after* are the cells on a face's two sides, in the
//! direction of positive flow. All here is a pure function of lanes, and knows nothing of patches or their levels.

use fearless_simd::prelude::*;

use super::vector::{all, larger, smaller};
use super::{Constants, DRAINED_M, FILM_M};
use crate::GRAVITY;

/// A difference of level below this share of the two depths is rounding, and would stir a lake.
pub const ROUNDING: f32 = 2.4e-7;
/// Water that a face takes from a neighbour is at most this many times as fast as the neighbour's flux would be in the
/// face's own cells. Any more would make a pond slosh when a stream falls into it.
const MOST_DRAWN: f32 = 2.0;
/// The water's slope is taken this many steps ahead, times the water's own Courant number. Otherwise waves grow on any
/// current that runs along the grid. `bench/flood_stability.py` shows that half or twice as much would not do.
const AHEAD: f32 = 0.5;
/// A flow is at most this many times as fast as its part through one face, so that friction can't overflow.
const MOST_SLANT: f32 = 1e4;
/// A speed that is as good as none, and can be divided by.
const LEAST_SPEED_M_S: f32 = 1e-20;
/// A float's bits are nearly its logarithm. A third of those of a depth h, taken from this, gives y ≈ h^(−1/3).
const GUESS: f32 = 0x54a2_3000 as f32;
/// With t = h·y³, h^(−4/3) is exactly y⁴·t^(−4/3). Over t's narrow range this cubic gives the last factor to 0.01%.
const CUBIC: [f32; 4] = [-1.724_248_4, 6.748_001_6, -9.656_696, 5.632_917_4];

/// The flows around a vector of faces, from before their step. A flux is the depth that one basic step moves.
#[derive(Clone, Copy)]
pub struct Flows<S: Simd> {
    /// The faces' own velocities.
    pub own: S::f32s,
    /// And their fluxes.
    pub own_flux: S::f32s,
    /// The velocities of the four parallel faces: behind, ahead, and to each side.
    pub parallel: [S::f32s; 4],
    /// And their fluxes.
    pub carried: [S::f32s; 4],
    /// For the cells before and after, the sum of the velocities of the two crosswise faces.
    pub crosswise: [S::f32s; 2],
    /// For each side, the sum of the two cells' crosswise fluxes there.
    pub crossing: [S::f32s; 2],
}

/// The water on both sides of a vector of faces.
#[derive(Clone, Copy)]
pub struct Sill<S: Simd> {
    depth: [S::f32s; 2],
    /// The levels over the higher bed. They are never taken above the datum, which would lose the depths' low bits.
    level: [S::f32s; 2],
    /// How much higher the bed is after each face.
    step: S::f32s,
}

/// How the depths on both sides are changing, in metres a basic step.
#[derive(Clone, Copy)]
pub struct Trend<S: Simd> {
    /// As the last fluxes have it.
    pub gain: [S::f32s; 2],
    /// As far as a flux may allow for it. See [`lead`](super::mass::lead).
    pub lead: [S::f32s; 2],
}

/// The time that a vector of faces takes at once, in basic steps.
#[derive(Clone, Copy)]
pub struct Span {
    /// For how long they will keep their new flows.
    pub wait: f32,
    /// From the middle of their last wait to the middle of that one.
    pub kick: f32,
}

/// What the flows around a vector of faces give them.
#[derive(Clone, Copy)]
pub struct Advected<S: Simd> {
    /// The momentum that the water entering each face's volume brings in a step, beyond what it would have at the face's
    /// own velocity.
    pub brought: S::f32s,
    /// That water.
    entering: S::f32s,
}

/// A vector of faces before friction.
#[derive(Clone, Copy)]
pub struct Driven<S: Simd> {
    /// Their velocities.
    pub velocity: S::f32s,
    /// The depth that flows.
    pub depth: S::f32s,
    /// The square of the greatest flux that can pass.
    pub most2: S::f32s,
    /// Half of what the crosswise flow adds to their speed.
    sideways: S::f32s,
    /// n² times the steps for which friction acts.
    rubbed: S::f32s,
    /// The greatest speed that leaves the film in the cell upstream.
    fastest: S::f32s,
}

impl<S: Simd> Sill<S> {
    /// From the beds and the depths before and after.
    #[inline(always)]
    pub fn new(simd: S, bed: [S::f32s; 2], depth: [S::f32s; 2]) -> Self {
        let (zero, step) = (all(simd, 0.0), bed[1] - bed[0]);
        Self { depth, level: [depth[0] - larger::<S>(step, zero), depth[1] + smaller::<S>(step, zero)], step }
    }

    /// The upwind level over the sill, once that has risen by `more`, and the depth that flows, which is 0 where the face
    /// is shut.
    #[inline(always)]
    fn upwind(self, simd: S, forward: S::mask32s, more: S::f32s) -> [S::f32s; 2] {
        let level = forward.select(self.level[0], self.level[1]) + more;
        let flowing = smaller::<S>(forward.select(self.depth[0], self.depth[1]) + more, level + level);
        [level, level.simd_gt(FILM_M).select(flowing, all(simd, 0.0))]
    }

    /// The velocities and fluxes with which a cycle starts, given the velocities with which the last one ended.
    #[inline(always)]
    pub fn resume(self, simd: S, spread: f32, velocity: S::f32s) -> [S::f32s; 2] {
        let [_, depth] = self.upwind(simd, velocity.simd_gt(0.0), all(simd, 0.0));
        let velocity = depth.simd_gt(0.0).select(velocity, all(simd, 0.0));
        [velocity, velocity * (depth * spread)]
    }
}

/// Finds what the flows around some faces give them.
#[inline(always)]
pub fn advect<S: Simd>(simd: S, constants: &Constants, flows: &Flows<S>, sill: &Sill<S>) -> Advected<S> {
    let (Flows { own, own_flux, parallel, carried, crosswise, crossing }, zero) = (*flows, all(simd, 0.0));
    // The two fluxes between each parallel face and this one.
    let entering = [
        larger::<S>(carried[0] + own_flux, zero),
        smaller::<S>(own_flux + carried[1], zero),
        larger::<S>(crossing[0], zero),
        smaller::<S>(crossing[1], zero),
    ];
    // Water that comes round a corner from a shut face keeps the speed with which it came. Taking it as at rest
    // would make every bank that is at an angle to the grid rough.
    let rounded = smaller::<S>(own.abs(), larger::<S>(crosswise[0].abs(), crosswise[1].abs())).copysign(own);
    // The speed that may be drawn for each unit of a parallel face's flux. To a side, the shallower cell counts.
    let most = all(simd, MOST_DRAWN / constants.spread);
    let first = most / larger::<S>(sill.depth[0], all(simd, FILM_M));
    let second = most / larger::<S>(sill.depth[1], all(simd, FILM_M));
    let per_flux = [first, second, larger::<S>(first, second), larger::<S>(first, second)];
    let (mut gained, mut beyond) = ([zero; 4], [zero; 4]);
    for side in 0..4 {
        let (speed, size) = (parallel[side].abs(), carried[side].abs());
        let drawn = smaller::<S>(speed, larger::<S>(size * per_flux[side], own.abs()));
        // Water that clings to a bank for hours would make it rough too. An inlet has a speed but no flux.
        let is_open = size.simd_gt(speed * (2.0 * FILM_M * constants.spread));
        let is_open = if side < 2 { is_open | size.simd_eq(0.0) & speed.simd_ne(0.0) } else { is_open };
        gained[side] = is_open.select(drawn.copysign(parallel[side]), rounded) - own;
        beyond[side] = speed - drawn;
    }
    // A stream in line still brings all of its own momentum, so a hydraulic jump keeps its balance.
    let streams = larger::<S>(carried[0], zero).mul_add_precise(beyond[0], smaller::<S>(carried[1], zero) * beyond[1]);
    let forward = entering[2].mul_add_precise(gained[2], entering[0].mul_add_precise(gained[0], streams + streams));
    Advected {
        brought: forward - entering[3].mul_add_precise(gained[3], entering[1] * gained[1]),
        entering: (entering[0] - entering[1]) + (entering[2] - entering[3]),
    }
}

/// Adds the pull of the water's slope, and finds what can flow in the direction that results. The depth that flows is that
/// of the middle of the wait. `n2` is the sum of the two cells' n².
#[inline(always)]
pub fn drive<S: Simd>(
    simd: S,
    constants: &Constants,
    (flows, advected): (&Flows<S>, Advected<S>),
    (sill, trend): (&Sill<S>, Trend<S>),
    n2: S::f32s,
    Span { wait, kick }: Span,
) -> Driven<S> {
    let (own, zero, one) = (flows.own, all(simd, 0.0), all(simd, 1.0));
    let both = sill.depth[0] + sill.depth[1];
    // However many steps it takes, a face can't gain more speed than its neighbours have.
    let volume = larger::<S>(larger::<S>(both, all(simd, FILM_M)), advected.entering * (2.0 * kick - 2.0));
    let per_volume = all(simd, kick) / volume;
    let ahead = smaller::<S>(advected.entering * per_volume, one) * (AHEAD * kick);
    let rise = (trend.gain[1] - trend.gain[0]).mul_add_precise(ahead, sill.level[1] - sill.level[0]);
    let rise = rise.abs().simd_gt(both * ROUNDING).select(rise, zero);
    let velocity = advected.brought.mul_add_precise(per_volume, rise.mul_add_precise(-constants.gravity * kick, own));
    let forward = velocity.simd_gt(0.0);
    let [level, depth] = sill.upwind(simd, forward, forward.select(trend.lead[0], trend.lead[1]) * (0.5 * wait));

    // No more passes a rise of the bed than critical flow with the energy of the water that comes to it.
    let behind = forward.select(flows.parallel[0], flows.parallel[1]);
    let energy = (behind * behind).mul_add_precise((0.5 / GRAVITY) as f32, level);
    let climbs = (sill.step * velocity).simd_gt(0.0);
    let most2 = climbs.select((energy * constants.weir) * (energy * energy), all(simd, f32::INFINITY));

    let (across, speed) = ((flows.crosswise[0] + flows.crosswise[1]) * 0.25, own.abs());
    let whole = own.mul_add_precise(own, across * across).sqrt();
    // Within a film's depth of the film, the speed rises from nothing to Manning's. Such water can double in a step, so
    // the old velocities give only the flow's direction. A face that was shut takes a step to find that, and hardly moves.
    let freed = (larger::<S>(level, all(simd, FILM_M)) - DRAINED_M) * (1.0 / FILM_M);
    let (clings, was_shut) = (freed.simd_lt(1.0), own.simd_eq(0.0));
    let least = larger::<S>(larger::<S>(speed, whole * (1.0 / MOST_SLANT)), all(simd, LEAST_SPEED_M_S));
    let clinging = was_shut.select(least, larger::<S>(whole, least)) / (least * (freed * freed));
    Driven {
        velocity,
        depth,
        most2,
        sideways: clings.select(was_shut.select(one, zero), (whole - speed) * 0.5),
        rubbed: clings.select(clinging, one) * (n2 * kick),
        fastest: freed * (constants.crossing_m_s / wait),
    }
}

impl<S: Simd> Driven<S> {
    /// With nothing to flow.
    #[inline(always)]
    pub fn none(simd: S) -> Self {
        let zero = all(simd, 0.0);
        Self { velocity: zero, depth: zero, most2: zero, sideways: zero, rubbed: zero, fastest: zero }
    }

    /// The new velocities and fluxes, held to their limits.
    ///
    /// Friction is implicit in the face's own velocity u, which solves u·(1 + drag·(|u| + 2·sideways)) = driven. The
    /// drag is g·Δt·n² / depth^(4/3).
    #[inline(always)]
    pub fn resist(&self, simd: S, constants: &Constants) -> [S::f32s; 2] {
        let drag = power(simd, self.depth, 0.5 * constants.friction) * self.rubbed;
        let (half, size) = (drag.mul_add_precise(self.sideways, 0.5), self.velocity.abs());
        let mut speed = smaller::<S>(size / (half + half.mul_add_precise(half, drag * size).sqrt()), self.fastest);
        let (is_open, per_speed) = (self.depth.simd_gt(0.0), self.depth * constants.spread);
        let choked = ((speed * per_speed) * (speed * per_speed)).simd_gt(self.most2) & is_open;
        if choked.any_true() {
            speed = choked.select(self.most2.sqrt() / per_speed, speed);
        }
        let velocity = is_open.select(speed.copysign(self.velocity), all(simd, 0.0));
        [velocity, velocity * per_speed]
    }
}

/// `factor`·depth^(−4/3).
#[inline(always)]
fn power<S: Simd>(simd: S, depth: S::f32s, factor: f32) -> S::f32s {
    let bits: S::f32s = depth.to_bits().cast_signed().to_float();
    let guess: S::i32s = bits.mul_add_precise(-1.0 / 3.0, GUESS).to_int();
    let y = S::f32s::from_bits(guess.cast_unsigned());
    let y2 = y * y;
    let t = (depth * y) * y2;
    let cubic = S::f32s::splat(simd, CUBIC[0] * factor).mul_add_precise(t, CUBIC[1] * factor);
    (y2 * y2) * cubic.mul_add_precise(t, CUBIC[2] * factor).mul_add_precise(t, CUBIC[3] * factor)
}

#[cfg(test)]
mod tests {
    use fearless_simd::{Level, dispatch};

    use super::*;

    fn power_of<S: Simd>(simd: S, h: f32) -> f32 {
        power(simd, S::f32s::splat(simd, h), 1.0).as_slice()[0]
    }

    #[test]
    fn the_power_is_close_from_a_film_to_an_ocean() {
        for step in 0..20_000 {
            let h = FILM_M * 1.000_85_f32.powi(step);
            let got = dispatch!(Level::new(), simd => power_of(simd, h));
            assert!((f64::from(got) / f64::from(h).powf(-4.0 / 3.0) - 1.0).abs() < 1e-4, "at {h} m");
        }
    }
}
