//! Infiltration that varies from cell to cell, or with the water that has soaked in.
//!
//! The laws go by that water and not by the time, so the soil waits for the flood to come, and a dry cell never changes.
//! Initial and continuing loss and the curve number take only from the rain, and go by the rain that has fallen so far.

use fearless_simd::prelude::*;
use ledgerline::Arg;
use ledgerline_flood_io::{Scenario, SoilLaw};

use super::lanes::{Lanes, uniform};
use super::slabs::Rowed;
use super::vector::CELLS;
use super::{Constants, LAYERS};
use crate::tally::Sum;

/// The water tile's layer of what has soaked in. It has none unless a law needs it.
pub const SOAKED: usize = LAYERS;

/// The name of that layer, if the scenario has it.
pub fn layer(scenario: &Scenario) -> Option<&'static str> {
    match scenario.soil.as_ref()?.law {
        SoilLaw::Rate => None,
        SoilLaw::Horton => Some("soaked_over_final"),
        SoilLaw::GreenAmpt => Some("soaked"),
        SoilLaw::InitialContinuing | SoilLaw::CurveNumber => Some("rained"),
    }
}

/// How many parameters a law has.
#[inline(always)]
pub fn parameters(law: SoilLaw) -> usize {
    match law {
        SoilLaw::Rate | SoilLaw::CurveNumber => 1,
        SoilLaw::InitialContinuing => 2,
        SoilLaw::Horton | SoilLaw::GreenAmpt => 3,
    }
}

/// The soil under a vector of cells.
#[derive(Clone, Copy)]
pub struct Soil<S: Simd, const N: usize = 1> {
    /// Its law.
    pub law: SoilLaw,
    /// The law's parameters.
    pub parameters: [Lanes<S, N>; 3],
    /// What has soaked in or fallen, as the law counts it.
    pub soaked: Lanes<S, N>,
    /// The depth of a step's rain.
    pub rain: Lanes<S, N>,
    /// The length of a step.
    pub dt: f32,
}

/// The most that a vector of cells can take in some steps.
#[inline(always)]
pub fn capacity<S: Simd, const N: usize>(soil: Soil<S, N>, steps: Lanes<S, N>) -> Lanes<S, N> {
    let Soil { law, parameters: [first, second, third], soaked, .. } = soil;
    let (dt, rain) = (steps * soil.dt, soil.rain * steps);
    match law {
        SoilLaw::Rate => first * dt,
        SoilLaw::Horton => {
            // The capacity falls in proportion to what has soaked in beyond the final rate, which under standing water
            // gives Horton's exponential.
            let (last, decay) = (second, third);
            last * dt + (first - last - decay * soaked).max(0.0) * dt / (decay * dt * 0.5 + 1.0)
        }
        SoilLaw::GreenAmpt => {
            // The rate is that of the step's middle, which is finite even on dry soil.
            let (conducted, suction, deficit) = (first * dt, second, third);
            let (b, c) = (soaked * 2.0 - conducted, conducted * (suction * deficit + soaked));
            let root = (b * b + c * 8.0).sqrt();
            b.over(0.0).select(c * 4.0 / (b + root), (root - b) * 0.5)
        }
        SoilLaw::InitialContinuing => {
            // As in Australian Rainfall and Runoff, book 5. The continuing loss begins within the step that uses up the other.
            let (initial, continuing) = (first, second * dt);
            let later = (rain - (initial - soaked).max(0.0)).max(0.0);
            rain - later * (rain - continuing).max(0.0) / rain.max(f32::MIN_POSITIVE)
        }
        SoilLaw::CurveNumber => {
            // As in TR-55 of the US Soil Conservation Service: of the rain P beyond 0.2 S, the soil retains P S / (P + S).
            // This is the exact growth of that, so it doesn't depend on the steps. Cells outside the terrain have the number 0.
            let retention = (first.all(100.0) - first) * 0.254 / first.max(1.0);
            let beyond = retention.mul_add(-0.2, soaked);
            let (later, before) = ((rain + beyond.min(0.0)).max(0.0), beyond.max(0.0) + retention);
            rain - later + later * (retention * retention) / (before * (before + later)).max(f32::MIN_POSITIVE)
        }
    }
}

/// The same, also where the rate is uniform and so there is no `soil`.
#[inline(always)]
pub(super) fn most<S: Simd, const N: usize>(
    constants: &Constants,
    soil: Option<Soil<S, N>>,
    steps: Lanes<S, N>,
) -> Lanes<S, N> {
    if let Some(soil) = soil { capacity(soil, steps) } else { steps * constants.soak }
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
pub fn soak<S: Simd, const N: usize>(
    soil: Soil<S, N>,
    (steps, dither): (Lanes<S, N>, f32),
    there: Lanes<S, N>,
) -> [Lanes<S, N>; 2] {
    let (taken, soaked) = (there.min(capacity(soil, steps)), soil.soaked);
    let counted = match soil.law {
        SoilLaw::Rate | SoilLaw::GreenAmpt => taken,
        SoilLaw::Horton => taken - soil.parameters[1] * (steps * soil.dt),
        SoilLaw::InitialContinuing | SoilLaw::CurveNumber => soil.rain * steps,
    };
    let last_bit = soaked.power_of_two();
    let more = (counted + last_bit * (uniform(dither) * f32::EPSILON)).max(0.0);
    [taken, counted.over(0.0).select(soaked + more, soaked)]
}

/// What has soaked into a row of patches. Each term is one column of a patch, and the sum is exact, so it doesn't depend on
/// the blocks or the vectors.
#[derive(Default)]
pub(super) struct Soaked {
    /// For each lane, the sums of its terms' coarse and fine parts, in their units.
    parts: [[i64; CELLS]; 2],
}

impl Soaked {
    /// The fine unit is that of a [`Sum`], and the coarse one so many bits more.
    const COARSER: u32 = 50;
    /// Adding one of these to a term rounds it to such a unit, and leaves it in the last bits.
    pub const ROUNDERS: [f64; 2] = [Self::FINE * (1_u64 << Self::COARSER) as f64, Self::FINE];
    const FINE: f64 = (3_u64 << 51) as f64 / Sum::ONE;

    /// From the sums of all terms' coarse and fine parts.
    pub fn of_parts(sums: [i64; 2]) -> Self {
        Self { parts: sums.map(|sum| std::array::from_fn(|lane| if lane == 0 { sum } else { 0 })) }
    }

    /// Takes in the depths that a slab has `taken`.
    #[inline(always)]
    pub fn add<S: Simd>(&mut self, Lanes(taken): Rowed<S>, cell_m2: f64) {
        let columns = (taken[0] + taken[1]) + (taken[2] + taken[3]);
        for lane in 0..S::f32s::LEN {
            let mut m3 = f64::from(columns.as_slice()[lane]) * cell_m2;
            for (sums, rounder) in self.parts.iter_mut().zip(Self::ROUNDERS) {
                let rounded = m3 + rounder;
                sums[lane] = sums[lane].wrapping_add(rounded.to_bits().wrapping_sub(rounder.to_bits()).cast_signed());
                m3 -= rounded - rounder;
            }
        }
    }

    /// Their volume.
    #[inline(always)]
    pub fn m3(&self) -> Sum {
        let sum = |part: usize| i128::from(self.parts[part].iter().fold(0, |sum: i64, lane| sum.wrapping_add(*lane)));
        Sum::of_units((sum(0) << Self::COARSER) + sum(1))
    }
}
