//! Soil that dries again.
//!
//! Each law has a *wetness*, from 0 on dry soil up to 1. While a cell has no water, that falls evenly, by 1 in the scenario's
//! time of recovery. It does so in small ticks, at the start of the tasks in which they fall, and in the halo too.

use std::ops::Range;

use ledgerline::grid::Block;
use ledgerline_flood_io::{Scenario, Soil, SoilLaw};

use super::soil::{self, SOAKED};
use super::{DEPTH, FILM_M, Tiles};
use crate::ground;

/// The time of recovery has so many ticks.
const TICKS: f64 = 500.0;

/// What a law counts as having soaked in, once its wetness has fallen by a `share`.
fn dried(law: SoilLaw, [first, second, third]: [f64; 3], soaked: f64, share: f64) -> f64 {
    // For laws whose soil is never full, but half so at some depth.
    let unbounded = |soaked: f64, half_m: f64, share: f64| {
        let wetness = soaked / (soaked + half_m) - share;
        half_m * wetness / (1.0 - wetness)
    };
    let left = match law {
        SoilLaw::Rate => soaked,
        // The share of its fall that the rate has made.
        SoilLaw::Horton if third > 0.0 => soaked - share * (first - second) / third,
        SoilLaw::Horton => 0.0,
        // The conductivity over the rate.
        SoilLaw::GreenAmpt => unbounded(soaked, second * third, share),
        // The share of the initial loss that is used up.
        SoilLaw::InitialContinuing => soaked.min(first) - share * first,
        // The share of the initial abstraction and the retention together.
        SoilLaw::CurveNumber => {
            let retention = (100.0 - first) * 0.254 / first.max(1.0);
            let beyond = (soaked - 0.2 * retention).max(0.0);
            match (soaked - beyond) + retention * (beyond / (beyond + retention) - 1.2 * share) {
                held if held > 0.2 * retention => 0.2 * retention + unbounded(beyond, retention, 1.2 * share),
                held => held,
            }
        }
    };
    // Soil that holds nothing gives NaN.
    left.max(0.0)
}

/// Dries a tile's soil by the ticks in a period, given the rate of any rain that is uniform.
pub fn recover(scenario: &Scenario, block: &Block, tiles: &mut Tiles<'_>, during_s: Range<f64>, rain_m_s: f64) {
    let Some(soil @ &Soil { recovery_s: Some(recovery_s), .. }) = scenario.soil.as_ref() else { return };
    let ticks = |time_s: f64| (time_s * TICKS / recovery_s).floor();
    let share = (ticks(during_s.end) - ticks(during_s.start)) / TICKS;
    if share == 0.0 || rain_m_s > 0.0 {
        return;
    }
    let (uniform, cells) = (ground::uniform_soil(scenario), tiles.ground.bed.len());
    for (row, water) in tiles.water.chunks_exact_mut(block.pitch()).enumerate() {
        for col in 0..block.stride {
            let (at, soaked) = (row * block.stride + col, water[SOAKED * block.stride + col]);
            let is_flooded = !soil.law.takes_only_rain() && water[DEPTH * block.stride + col] > FILM_M;
            if soaked > 0.0 && !is_flooded && tiles.rain.is_none_or(|rain| rain[at] == 0.0) {
                let own = |place| {
                    if place < soil::parameters(soil.law) { tiles.ground.soil[place * cells + at] } else { 0.0 }
                };
                let parameters = uniform.unwrap_or_else(|| std::array::from_fn(own)).map(f64::from);
                water[SOAKED * block.stride + col] = dried(soil.law, parameters, soaked.into(), share) as f32;
            }
        }
    }
}
