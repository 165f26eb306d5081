//! The momentum equation, which is where most of the time goes. The crate's README has its terms.
//!
//! The same code serves east faces and south faces: *before* and *after* are the cells on a face's two sides, in the
//! direction of positive flow.

use fearless_simd::prelude::*;

use super::schedule::Timer;
use super::sheet::Near;
use super::vector::{all, larger, load, smaller};
use super::{Constants, DEPTH, DRAINED_M, FILM_M, U, V};
use crate::GRAVITY;
use crate::ground::OUTSIDE;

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
/// A float's bits are nearly its logarithm. A third of those of a depth h, taken from this, gives y ≈ h^(−1/3).
const GUESS: f32 = 0x54a2_3000 as f32;
/// With t = h·y³, h^(−4/3) is exactly y⁴·t^(−4/3). Over t's narrow range this cubic gives the last factor to 0.01%.
const CUBIC: [f32; 4] = [-1.724_248_4, 6.748_001_6, -9.656_696, 5.632_917_4];

/// What the flows around a vector of faces give them.
#[derive(Clone, Copy)]
pub struct Advected<S: Simd> {
    /// The momentum that the water entering each face's volume brings in a step, beyond what it would have at the face's
    /// own velocity.
    pub brought: S::f32s,
    /// That water.
    entering: S::f32s,
}

/// A vector of faces on its way through a step. Each method is one stage, and fills in some fields.
#[derive(Clone, Copy)]
pub struct Faces<S: Simd> {
    /// The steps that each takes at once, or 0 if it is not due.
    pub steps: S::f32s,
    /// Half of what the crosswise flow adds to its speed.
    sideways: S::f32s,
    /// Its velocity, first before friction and then after.
    pub velocity: S::f32s,
    /// The depth that flows.
    pub depth: S::f32s,
    /// For how many steps friction acts, once it is eased.
    rubbed: S::f32s,
    /// The square of the greatest flux that can pass.
    pub most2: S::f32s,
    /// The greatest speed that leaves the film in the cell upstream.
    fastest: S::f32s,
}

/// A layer's values at some faces ahead of a vector of east or south faces, and some to its side.
#[inline(always)]
fn turned<S: Simd, const LAYER: usize>(near: &Near<'_, S>, layer: usize, ahead: isize, aside: isize) -> S::f32s {
    if LAYER == U { near.get(layer, aside, ahead) } else { near.get(layer, ahead, aside) }
}

/// The fluxes of the parallel faces to each side of a vector of east or south faces.
///
/// An open face of the outline counts as having none. Its flux goes by the current along the edge in the same step, so
/// to read it from the side would reach further than one cell in a step, which is all that a halo allows. Where there
/// may be such a face, `beds` has the tile's beds, their stride, and the vector's first cell.
#[inline(always)]
pub fn beside<S: Simd, const LAYER: usize>(
    simd: S,
    flux: &Near<'_, S>,
    beds: Option<(&[f32], usize, usize)>,
) -> [S::f32s; 2] {
    let mut fluxes = [turned::<S, LAYER>(flux, LAYER, 0, -1), turned::<S, LAYER>(flux, LAYER, 0, 1)];
    if let Some((beds, stride, cell)) = beds {
        let (ahead, aside) = if LAYER == U { (1, stride) } else { (stride, 1) };
        for (flux, before) in fluxes.iter_mut().zip([cell - aside, cell + aside]) {
            let higher = larger::<S>(load(simd, beds, before), load(simd, beds, before + ahead));
            *flux = higher.simd_lt(OUTSIDE).select(*flux, all(simd, 0.0));
        }
    }
    fluxes
}

/// The water on both sides of a vector of faces.
#[derive(Clone, Copy)]
struct Sill<S: Simd> {
    depth: [S::f32s; 2],
    /// The levels over the higher bed. They are never taken above the datum, which would lose the depths' low bits.
    level: [S::f32s; 2],
}

impl<S: Simd> Sill<S> {
    /// `step` is how much higher the bed is after each face.
    #[inline(always)]
    fn new<const LAYER: usize>(simd: S, water: &Near<'_, S>, step: S::f32s) -> Self {
        let (zero, depth) = (all(simd, 0.0), [water.get(DEPTH, 0, 0), turned::<S, LAYER>(water, DEPTH, 1, 0)]);
        Self { depth, level: [depth[0] - larger::<S>(step, zero), depth[1] + smaller::<S>(step, zero)] }
    }

    /// The upwind level over the sill, and the depth that flows, which is 0 where the face is shut.
    #[inline(always)]
    fn upwind(self, simd: S, forward: S::mask32s) -> [S::f32s; 2] {
        let level = forward.select(self.level[0], self.level[1]);
        let flowing = smaller::<S>(forward.select(self.depth[0], self.depth[1]), level + level);
        [level, level.simd_gt(FILM_M).select(flowing, all(simd, 0.0))]
    }
}

/// The share of friction to take off the faces by which water leaves a cell that has just gained `change`, and given `given`.
///
/// A face keeps its flux until it is next due, so it should carry that of the middle of its wait. By then the depth has
/// changed by half as much again. Where friction rules, the flux goes as depth^(5/3) / √friction, so easing friction
/// gives just that, and elsewhere it does nothing. Looking ahead would be unstable as the cell's Courant number nears 1, so it fades out.
#[inline(always)]
pub fn easing<S: Simd>(simd: S, depth: S::f32s, change: S::f32s, given: S::f32s) -> S::f32s {
    let (depth, zero) = (larger::<S>(depth, all(simd, FILM_M)), all(simd, 0.0));
    let (per_depth, per_freed) = (all(simd, 1.0) / depth, all(simd, 1.0) / (depth - DRAINED_M));
    // The flux of water that clings also goes as its depth over the film.
    let per_freed = per_freed.simd_gt(1.0 / FILM_M).select(per_freed, zero);
    let mut sum = zero;
    for (per, power) in [(per_depth, 5.0 / 3.0), (per_freed, 1.0)] {
        let fading = (given * per).mul_add_precise(-3.0, 1.5);
        sum += per * power * smaller::<S>(larger::<S>(fading, zero), all(simd, 1.0));
    }
    smaller::<S>(change * sum, all(simd, 0.5))
}

/// The velocities and fluxes of faces from a water tile. They are those that the step before computed.
#[inline(always)]
pub fn resume<S: Simd, const LAYER: usize>(simd: S, spread: f32, water: &Near<'_, S>, step: S::f32s) -> [S::f32s; 2] {
    let velocity = water.get(LAYER, 0, 0);
    let [_, depth] = Sill::new::<LAYER>(simd, water, step).upwind(simd, velocity.simd_gt(0.0));
    let velocity = depth.simd_gt(0.0).select(velocity, all(simd, 0.0));
    [velocity, velocity * (depth * spread)]
}

impl<S: Simd> Faces<S> {
    /// Before any stage.
    #[inline(always)]
    pub fn new(simd: S) -> Self {
        let zero = all(simd, 0.0);
        Self { steps: zero, sideways: zero, velocity: zero, depth: zero, rubbed: zero, most2: zero, fastest: zero }
    }

    /// Finds what the flows around the faces give them. `beside` has the fluxes of the parallel faces to each side.
    #[inline(always)]
    pub fn advect<const LAYER: usize>(
        &mut self,
        simd: S,
        spread: f32,
        water: &Near<'_, S>,
        flux: &Near<'_, S>,
        beside: [S::f32s; 2],
    ) -> Advected<S> {
        let (at, crosswise, zero) = (turned::<S, LAYER>, if LAYER == U { V } else { U }, all(simd, 0.0));
        let (own, own_flux) = (water.get(LAYER, 0, 0), flux.get(LAYER, 0, 0));
        let before = at(water, crosswise, 0, -1) + at(water, crosswise, 0, 0);
        let after = at(water, crosswise, 1, -1) + at(water, crosswise, 1, 0);
        // The four parallel faces, behind, ahead and to each side, and the two fluxes between each and this one.
        let parallel =
            [at(water, LAYER, -1, 0), at(water, LAYER, 1, 0), at(water, LAYER, 0, -1), at(water, LAYER, 0, 1)];
        let (behind, ahead) = (at(flux, LAYER, -1, 0), at(flux, LAYER, 1, 0));
        let entering = [
            larger::<S>(behind + own_flux, zero),
            smaller::<S>(own_flux + ahead, zero),
            larger::<S>(at(flux, crosswise, 0, -1) + at(flux, crosswise, 1, -1), zero),
            smaller::<S>(at(flux, crosswise, 0, 0) + at(flux, crosswise, 1, 0), zero),
        ];
        // Water that comes round a corner from a shut face keeps the speed with which it came. Taking it as at rest
        // would make every bank that is at an angle to the grid rough.
        let rounded = smaller::<S>(own.abs(), larger::<S>(before.abs(), after.abs())).copysign(own);
        let carried = [behind, ahead, beside[0], beside[1]];
        // The speed that may be drawn for each unit of those fluxes. To a side, the shallower cell counts.
        let [first, second] = [water.get(DEPTH, 0, 0), at(water, DEPTH, 1, 0)];
        let first = all(simd, MOST_DRAWN / spread) / larger::<S>(first, all(simd, FILM_M));
        let second = all(simd, MOST_DRAWN / spread) / larger::<S>(second, all(simd, FILM_M));
        let per_flux = [first, second, larger::<S>(first, second), larger::<S>(first, second)];
        let (mut gained, mut beyond) = ([zero; 4], [zero; 4]);
        for side in 0..4 {
            let (speed, size) = (parallel[side].abs(), carried[side].abs());
            let drawn = smaller::<S>(speed, larger::<S>(size * per_flux[side], own.abs()));
            // Water that clings to a bank for hours would make it rough too.
            let is_shut = speed.simd_eq(0.0) | size.simd_lt(speed * (2.0 * FILM_M * spread)) & size.simd_ne(0.0);
            gained[side] = is_shut.select(rounded, drawn.copysign(parallel[side])) - own;
            beyond[side] = speed - drawn;
        }
        // A stream in line still brings all of its own momentum, so a hydraulic jump keeps its balance.
        let streams = larger::<S>(behind, zero).mul_add_precise(beyond[0], smaller::<S>(ahead, zero) * beyond[1]);
        let forward = entering[2].mul_add_precise(gained[2], entering[0].mul_add_precise(gained[0], streams + streams));
        let across = (before + after) * 0.25;
        self.sideways = (own.mul_add_precise(own, across * across).sqrt() - own.abs()) * 0.5;
        Advected {
            brought: forward - entering[3].mul_add_precise(gained[3], entering[1] * gained[1]),
            entering: (entering[0] - entering[1]) + (entering[2] - entering[3]),
        }
    }

    /// Adds the pull of the water's slope, and finds what can flow in the direction that results. `step` is how much
    /// higher the bed is after each face, and `filling` how much more depth the cell there gains in a step.
    #[inline(always)]
    pub fn drive<const LAYER: usize>(
        &mut self,
        simd: S,
        constants: &Constants,
        water: &Near<'_, S>,
        [step, filling]: [S::f32s; 2],
        timers: [Timer<S>; 2],
        advected: Advected<S>,
    ) {
        let (sill, steps) = (Sill::new::<LAYER>(simd, water, step), self.steps);
        let (both, rise) = (sill.depth[0] + sill.depth[1], sill.level[1] - sill.level[0]);
        let courant = smaller::<S>(advected.entering * steps / larger::<S>(both, all(simd, FILM_M)), all(simd, 1.0));
        let rise = (filling * steps).mul_add_precise(courant * AHEAD, rise);
        let rise = rise.abs().simd_gt(both * ROUNDING).select(rise * steps, all(simd, 0.0));
        // However many steps it takes, a face can't gain more speed than its neighbours have.
        let volume = larger::<S>(both, advected.entering * steps.mul_add_precise(2.0, -2.0));
        let velocity =
            rise.mul_add_precise(-constants.gravity, water.get(LAYER, 0, 0)) + advected.brought * steps / volume;
        let forward = velocity.simd_gt(0.0);
        let [level, depth] = sill.upwind(simd, forward);

        // No more passes a rise of the bed than critical flow with the energy of the water that comes to it.
        let behind = forward.select(turned::<S, LAYER>(water, LAYER, -1, 0), turned::<S, LAYER>(water, LAYER, 1, 0));
        let energy = (behind * behind).mul_add_precise((0.5 / GRAVITY) as f32, level);
        let climbs = (step * velocity).simd_gt(0.0);
        self.most2 = climbs.select((energy * constants.weir) * (energy * energy), all(simd, f32::INFINITY));
        self.fastest = (level - DRAINED_M) * constants.film;
        let eased = Timer::<S>(forward.select(timers[0].0, timers[1].0)).easing().mul_add_precise(-steps, steps);
        self.rubbed = eased * self.cling(simd, level, water.get(LAYER, 0, 0));
        (self.velocity, self.depth) = (velocity, depth);
    }

    /// How many times its friction a face has, given its level over the sill and its `old` velocity.
    ///
    /// Within a film's depth of the film, its speed rises from nothing to Manning's. Such water can double in a step, so
    /// the old velocities give only the flow's direction. A face that was shut takes a step to find that, and hardly moves.
    #[inline(always)]
    fn cling(&mut self, simd: S, level: S::f32s, old: S::f32s) -> S::f32s {
        let (one, was_shut) = (all(simd, 1.0), old.simd_eq(0.0));
        let freed = (larger::<S>(level, all(simd, FILM_M)) - DRAINED_M) * (1.0 / FILM_M);
        let clings = freed.simd_lt(1.0);
        let slant = self.sideways * 2.0 / was_shut.select(one, old.abs()) + 1.0;
        let slant = was_shut.select(one, smaller::<S>(larger::<S>(slant, one), all(simd, MOST_SLANT)));
        self.sideways = clings.select(was_shut.select(one, all(simd, 0.0)), self.sideways);
        clings.select(slant / (freed * freed), one)
    }

    /// Friction is implicit in the face's own velocity u, which solves u·(1 + drag·(|u| + 2·sideways)) = driven. The
    /// drag is g·Δt·n² / depth^(4/3), and `n2` is the sum of the two cells' n².
    #[inline(always)]
    pub fn resist(&mut self, simd: S, constants: &Constants, n2: S::f32s) {
        let drag = power(simd, self.depth, 0.5 * constants.friction) * (n2 * self.rubbed);
        let half = drag.mul_add_precise(self.sideways, 0.5);
        let slowed = self.velocity / (half + half.mul_add_precise(half, drag * self.velocity.abs()).sqrt());
        let slowed = smaller::<S>(slowed.abs(), self.fastest).copysign(slowed);
        self.velocity = self.depth.simd_gt(0.0).select(slowed, all(simd, 0.0));
    }

    /// The velocities and fluxes, held to their limit. Faces that are not due keep the `old` ones.
    #[inline(always)]
    pub fn finish(&self, constants: &Constants, old: [S::f32s; 2]) -> [S::f32s; 2] {
        let (per_velocity, due) = (self.depth * constants.spread, self.steps.simd_gt(0.0));
        let (mut velocity, mut flux) = (self.velocity, self.velocity * per_velocity);
        let choked = (flux * flux).simd_gt(self.most2) & self.depth.simd_gt(0.0) & due;
        if choked.any_true() {
            velocity = choked.select((self.most2.sqrt() / per_velocity).copysign(velocity), velocity);
            flux = velocity * per_velocity;
        }
        [due.select(velocity, old[0]), due.select(flux, old[1])]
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
