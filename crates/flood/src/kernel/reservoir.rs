//! A level is a reservoir: its water starts from rest, so it never has more energy than the level. All here is a pure function of lanes.
//!
//! That water leaves by one face, and has the speed of the current along the outline at once. So that face pays for both parts
//! of its speed. If the second were free, an eddy that passes through the level would gain on each round.

use fearless_simd::prelude::*;

use super::lanes::{Flags, Lanes};
use super::momentum::{self, Advected, Driven, Kick};
use super::{Constants, FILM_M};

/// The current along some faces, in the cells that they feed.
#[derive(Clone, Copy)]
pub struct Along<S: Simd, const N: usize> {
    /// Its speed.
    pub speed: Lanes<S, N>,
    /// Its flux.
    pub flux: Lanes<S, N>,
}

impl<S: Simd, const N: usize> Along<S, N> {
    /// Given which of the cells before and after are `held`, their `depths`, and for each side the velocities and the fluxes
    /// of their crosswise faces. A shallow stream that falls into such a cell counts only as far as it is [drawn](momentum::MOST_DRAWN).
    #[inline(always)]
    pub fn new(
        constants: &Constants,
        (held, depths): ([Flags<S, N>; 2], [Lanes<S, N>; 2]),
        [velocities, fluxes]: [[[Lanes<S, N>; 2]; 2]; 2],
    ) -> Self {
        let (mut speed, mut flux) = (depths[0].all(0.0), depths[0].all(0.0));
        for cell in 0..2 {
            let (is_fed, depth) = (held[1 - cell], depths[cell].max(FILM_M));
            let mut net = depth.all(0.0);
            for side in 0..2 {
                let (velocity, passed) = (velocities[side][cell].abs(), fluxes[side][cell]);
                speed = speed.max(is_fed.select(velocity.min(passed.abs() * constants.most_drawn / depth), 0.0));
                net = net + passed.abs().min(velocity * depth * constants.spread).copysign(passed);
            }
            flux = flux.max(is_fed.select(net.abs() * 0.5, 0.0));
        }
        Self { speed, flux }
    }
}

/// Which faces draw on a `held` cell, given their velocities.
#[inline(always)]
pub fn draws<S: Simd>(held: [Flags<S, 2>; 2], velocity: Lanes<S, 2>) -> Flags<S, 2> {
    let is_forward = velocity.over(0.0);
    (is_forward & held[0]) | (!is_forward & held[1])
}

/// Their neighbours give those faces no momentum.
#[inline(always)]
pub fn unadvected<S: Simd>(held: [Flags<S, 2>; 2], own: Lanes<S, 2>, advected: Advected<S, 2>) -> Advected<S, 2> {
    let is_drawn = (own.over(0.0) & held[0]) | (own.under(0.0) & held[1]);
    Advected { brought: is_drawn.select(0.0, advected.brought), ..advected }
}

/// Takes the head of the water's whole speed from the `faces` that `draw` on a level, and lets no more than critical flow pass.
/// That can stop a face, but never turns it.
#[inline(always)]
pub fn drawn<S: Simd>(
    constants: &Constants,
    (draw, faces): (Flags<S, 2>, Driven<S, 2>),
    (own, along): (Lanes<S, 2>, Along<S, 2>),
    (kick, lightness): (&Kick, Lanes<S, 2>),
) -> Driven<S, 2> {
    let paid = along.speed.mul_add(along.speed, own * own) * (lightness * kick.steps * constants.spread * 0.5);
    let left = faces.velocity.abs() - paid;
    let most2 = (momentum::critical2(constants, faces.depth) - along.flux * along.flux).max(0.0);
    Driven {
        velocity: draw.select(left.over(0.0).select(left.copysign(faces.velocity), 0.0), faces.velocity),
        most2: draw.select(faces.most2.min(most2), faces.most2),
        ..faces
    }
}
