//! Infiltration that varies from cell to cell, or with the water that has soaked in.
//!
//! The laws go by that water and not by the time, so the soil waits for the flood to come, and a dry cell never changes.

use fearless_simd::prelude::*;
use ledgerline::Arg;
use ledgerline_flood_io::{Scenario, SoilLaw};

use super::LAYERS;
use super::lanes::Lanes;

/// The water tile's layer of what has soaked in. It has none unless a law needs it.
pub const SOAKED: usize = LAYERS;

/// The name of that layer, if the scenario has it.
pub fn layer(scenario: &Scenario) -> Option<&'static str> {
    match scenario.soil.as_ref()?.law {
        SoilLaw::Rate => None,
        SoilLaw::Horton => Some("soaked_over_final"),
        SoilLaw::GreenAmpt => Some("soaked"),
    }
}

/// The soil under a vector of cells.
#[derive(Clone, Copy)]
pub struct Soil<S: Simd> {
    /// Its law.
    pub law: SoilLaw,
    /// The law's parameters.
    pub parameters: [Lanes<S>; 3],
    /// What has soaked in, as the law counts it.
    pub soaked: Lanes<S>,
}

/// The most that a vector of cells can take in a time `dt`, and how much of that the law does not count as soaked.
#[inline(always)]
pub fn capacity<S: Simd>(soil: Soil<S>, dt: Lanes<S>) -> (Lanes<S>, Lanes<S>) {
    let (Soil { law, parameters: [first, second, third], soaked }, zero) = (soil, dt.all(0.0));
    if matches!(law, SoilLaw::Rate) {
        return (first * dt, zero);
    }
    if matches!(law, SoilLaw::Horton) {
        // The capacity falls in proportion to what has soaked in beyond the final rate, which under standing water
        // gives Horton's exponential.
        let (last, decay) = (second, third);
        let excess = (first - last - decay * soaked).max(0.0) * dt / (decay * dt * 0.5 + 1.0);
        (last * dt + excess, last * dt)
    } else {
        // The rate is that of the step's middle, which is finite even on dry soil.
        let (conducted, suction, deficit) = (first * dt, second, third);
        let (b, c) = (soaked * 2.0 - conducted, conducted * (suction * deficit + soaked));
        let root = (b * b + c * 8.0).sqrt();
        (b.over(0.0).select(c * 4.0 / (b + root), (root - b) * 0.5), zero)
    }
}

/// A number from -0.5 to 0.5 that the time of a step decides, with no pattern.
pub fn dither(time_s: f64) -> f32 {
    (time_s.fold(0) >> 40) as f32 / (1 << 24) as f32 - 0.5
}

/// What they take of the water that is `there`, and what has then soaked in.
///
/// A short step's water may be less than the last bit of the total. So the step's [`dither`] moves it by up to half of
/// that bit, and the sum is rounded up as often as it should be.
#[inline(always)]
pub fn soak<S: Simd>(soil: Soil<S>, (dt, dither): (Lanes<S>, f32), there: Lanes<S>) -> [Lanes<S>; 2] {
    let ((most, uncounted), soaked) = (capacity(soil, dt), soil.soaked);
    let taken = there.min(most);
    let (counted, last_bit) = (taken - uncounted, soaked.power_of_two());
    let more = (counted + last_bit * (f32::EPSILON * dither)).max(0.0);
    [taken, counted.over(0.0).select(soaked + more, soaked)]
}
