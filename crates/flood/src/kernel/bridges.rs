//! What a bridge has beyond its deck, which is a [weir](super::weirs): an opening under that, and piers.
//!
//! The crate's README has the laws.

use ledgerline_flood_io::Bridge;

use super::weirs::{Approach, Orifice};
use crate::GRAVITY;
use crate::culverts::law::{DROWNED_ORIFICE, FREE_ORIFICE};

/// The flow comes under pressure as the water rises over the soffit by this share of the opening's height. So the discharge
/// has no jump to chatter about.
const TRANSITION: f64 = 0.1;
/// A line with no stair within so many faces is as good as along the grid.
const LEANING_FACES: usize = 64;

/// A bridge at one face.
#[derive(Clone, Copy)]
pub struct Span {
    soffit_m: f64,
    form_loss: f32,
    /// The factor on its opening that the pixels of sub-grid terrain call for.
    scale: f64,
    /// The height that water spills over.
    pub deck_m: f64,
    /// Its length there, over the side of a cell.
    pub length: f64,
    /// Whether a road has the rest of the face.
    pub is_narrow: bool,
    /// 1 if water that runs east there crosses the line the same way as water that runs south, and otherwise -1.
    pub lean: f64,
}

impl Span {
    /// That of the face at a `place` among the bridge's, which stands for some `length` of line over its own side.
    pub fn of(bridge: &Bridge, place: usize, length: f64, scale: f64) -> Self {
        let &Bridge { soffit_m, deck_m, form_loss, .. } = bridge;
        let (face, share) = (bridge.faces[place], bridge.shares[place]);
        let near = (1..=LEANING_FACES).flat_map(|apart| [place.wrapping_sub(apart), place + apart]);
        let stair = near.filter_map(|place| bridge.faces.get(place)).find(|stair| stair.is_south != face.is_south);
        let lean = if stair.is_none_or(|stair| stair.is_rightward == face.is_rightward) { 1.0 } else { -1.0 };
        let is_narrow = share.road_m.is_some() && share.part < 1.0;
        Self { soffit_m, form_loss: form_loss as f32, scale, deck_m, length: share.part * length, is_narrow, lean }
    }

    /// A face's velocity after the piers have slowed it for some time, which is `s_m` seconds for each metre of a cell's side.
    ///
    /// The head that is lost goes by the water's whole speed, so it is the same at every face of a slanting line.
    /// `crosswise2` is the square of the part of that speed which doesn't pass this face. Its own part is implicit.
    pub fn slowed(&self, velocity: f32, crosswise2: f32, s_m: f32) -> f32 {
        let drag = 0.5 * self.form_loss * s_m;
        let driven = (velocity.abs() - drag * crosswise2).max(0.0);
        (driven / (0.5 + (0.25 + drag * driven).sqrt())).copysign(velocity)
    }

    /// How far the flow is under pressure, from 0 for a clear span to 1.
    pub fn pressure(&self, level_m: f64, ground_m: f64) -> f64 {
        let open_m = self.soffit_m - ground_m;
        if open_m > 0.0 { ((level_m - self.soffit_m) / (TRANSITION * open_m)).clamp(0.0, 1.0) } else { 1.0 }
    }

    /// The opening under pressure, along some `length` of the bridge, over the side of a cell.
    pub fn orifice(&self, approach: &Approach, ground_m: f64, length: f64) -> Orifice {
        let open_m = (self.soffit_m - ground_m).max(0.0);
        let head_m = (approach.square_energy_m() - ground_m - 0.5 * open_m).max(0.0);
        Orifice {
            drowned_m: DROWNED_ORIFICE * self.scale * length * open_m,
            free_m2_s: FREE_ORIFICE * self.scale * length * open_m * (2.0 * GRAVITY * head_m).sqrt(),
        }
    }
}
