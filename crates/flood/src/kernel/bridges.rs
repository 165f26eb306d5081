//! What a bridge has beyond its deck, which is a [weir](super::weirs): an opening under that, and piers.
//!
//! The crate's README has the laws.

use std::ops::Range;

use ledgerline::grid::Block;
use ledgerline_flood_io::Bridge;

use super::drifts::Drift;
use super::weirs::{Approach, Orifice};
use crate::culverts::law::DROWNED_ORIFICE;
use crate::{GRAVITY, Model};

/// The flow comes under pressure as the water rises over the soffit by this share of the opening's height. So the discharge
/// has no jump to chatter about.
const TRANSITION: f64 = 0.1;
/// Piers that take more than this share of the speed in a step come to brake each face alone, or the flow would swing.
const MOST_STIFF: f32 = 0.3;
/// The discharge coefficient of an opening that its tailwater doesn't drown, as the highway manuals have it.
const SLUICE: f64 = 0.5;

/// The numbers of the bridges near a block, each with the places of its faces among those of them all.
pub fn near<'a>(model: &'a Model, block: &Block) -> impl Iterator<Item = (usize, Range<usize>)> + use<'a> {
    model.nearby.bridges.near(block).scan(0, |end, number| {
        let start = std::mem::replace(end, *end + model.scenario.bridges[number].faces.len());
        Some((number, start..*end))
    })
}

/// A bridge at one face.
#[derive(Clone, Copy)]
pub struct Span {
    /// Its place among the faces [`near`] its block.
    pub place: usize,
    soffit_m: f64,
    form_loss: f32,
    /// The length of its opening there, over the side of a cell.
    pub open_length: f64,
    /// The height that water spills over.
    pub deck_m: f64,
    /// Its length there, over the side of a cell.
    pub length: f64,
    /// Whether a road has the rest of the face.
    pub is_narrow: bool,
}

impl Span {
    /// That of the face at a `place` among the bridge's, which come after so many others. It stands for some `length` of line
    /// over its own side.
    pub fn of(bridge: &Bridge, (first, place): (usize, usize), length: f64, scale: f64) -> Self {
        let &Bridge { soffit_m, deck_m, form_loss, ref opening, .. } = bridge;
        let share = bridge.shares[place];
        let [scale, stretch] = match opening.places.binary_search(&place) {
            Ok(_) => [scale, if share.road_m.is_some() { 1.0 } else { opening.stretch }],
            Err(_) => [f64::from(opening.m2.is_none()), 1.0],
        };
        let [open_length, length] = [scale, stretch].map(|factor| factor * share.part * length);
        let is_narrow = share.road_m.is_some() && share.part < 1.0;
        Self { place: first + place, soffit_m, form_loss: form_loss as f32, open_length, deck_m, length, is_narrow }
    }

    /// A face's velocity after the piers have slowed it for some time, which is `s_m` seconds for each metre of a cell's side.
    ///
    /// The head that is lost goes by the water's whole speed, so it is the same at every face of a slanting line. The face's
    /// `last` velocity and that `across` it give that speed. Its own part is implicit, unless it goes against the bridge's way.
    pub fn slowed(&self, velocity: f32, [last, across]: [f32; 2], drift: &Drift, s_m: f32) -> f32 {
        let (drag, way) = (0.5 * self.form_loss * s_m, drift.way.signum());
        let own = |driven: f32| driven / (0.5 + (0.25 + drag * driven).sqrt());
        let braked = own((velocity.abs() - drag * across * across).max(0.0)).copysign(velocity);
        let driven = way * velocity - drag * across * across;
        if driven >= 0.0 {
            return braked;
        }
        // The step in the level is the same here, so it speeds the water up. It must not feed on that.
        let mean2 = 2.0 * GRAVITY as f32 * drift.heads_m[usize::from(way < 0.0)];
        let stepped = way * (driven - drag * (last * last).min(mean2 - across * across).max(0.0));
        let stiffness = drag * (last * last + across * across).sqrt();
        braked + drift.way.abs() * (2.0 - stiffness / MOST_STIFF).clamp(0.0, 1.0) * (stepped - braked)
    }

    /// How far the flow is under pressure, from 0 for a clear span to 1.
    pub fn pressure(&self, level_m: f64, ground_m: f64) -> f64 {
        let open_m = self.soffit_m - ground_m;
        if open_m > 0.0 { ((level_m - self.soffit_m) / (TRANSITION * open_m)).clamp(0.0, 1.0) } else { 1.0 }
    }

    /// The opening under pressure, on a `share` of the face.
    pub fn orifice(&self, approach: &Approach, ground_m: f64, share: f64) -> Orifice {
        let open_m = (self.soffit_m - ground_m).max(0.0);
        let head_m = (approach.square_energy_m() - ground_m - 0.5 * open_m).max(0.0);
        Orifice {
            drowned_m: DROWNED_ORIFICE * self.open_length * share * open_m,
            free_m2_s: SLUICE * self.open_length * share * open_m * (2.0 * GRAVITY * head_m).sqrt(),
        }
    }
}
