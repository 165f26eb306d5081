//! Infiltration that varies from cell to cell, or with the water that has soaked in.
//!
//! The laws go by that water and not by the time, so the soil waits for the flood to come, and a dry cell never changes.

use std::ops::Range;

use ledgerline_flood_io::{Scenario, SoilLaw};

use super::flows::Flows;
use super::{LAYERS, mass};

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

/// Part of a row.
pub struct Cells<'a> {
    /// The flows of the row above and of this one.
    pub flows: [&'a Flows; 2],
    /// The law's parameters.
    pub parameters: [&'a [f32]; 3],
    /// The depths before the step.
    pub depth: &'a [f32],
    /// The [`SOAKED`] layer, or any values if there is none.
    pub soaked: &'a mut [f32],
    /// The depth that the step adds, from which it takes what soaks in.
    pub added: &'a mut [f32],
    /// Receives that.
    pub taken: &'a mut [f32],
}

/// Lets one step's water soak in.
#[inline(always)]
pub fn soak(law: SoilLaw, dt: f32, cells: Cells<'_>, cols: &Range<usize>) {
    match law {
        SoilLaw::Rate => each(cells, cols, |[rate, ..], _| (rate * dt, f32::INFINITY)),
        // The capacity falls in proportion to what has soaked in beyond the final rate, which under standing water
        // gives Horton's exponential.
        SoilLaw::Horton => each(cells, cols, |[first, last, decay], soaked| {
            let excess = (first - last - decay * soaked).max(0.0) * dt / (1.0 + 0.5 * decay * dt);
            (last * dt + excess, last * dt)
        }),
        // The rate is that of the step's middle, which is finite even on dry soil.
        SoilLaw::GreenAmpt => each(cells, cols, |[conductivity, suction, deficit], soaked| {
            let (b, c) = (2.0 * soaked - conductivity * dt, conductivity * dt * (suction * deficit + soaked));
            let root = (b * b + 8.0 * c).sqrt();
            (if b > 0.0 { 4.0 * c / (b + root) } else { 0.5 * (root - b) }, 0.0)
        }),
    }
}

/// From a cell's parameters and its [`SOAKED`] water, `law` gives the most that it takes, and how much of that the
/// layer doesn't count.
#[inline(always)]
fn each(cells: Cells<'_>, cols: &Range<usize>, law: impl Fn([f32; 3], f32) -> (f32, f32)) {
    let len = cols.len();
    let [west, east, north, south] = mass::fluxes(cells.flows, cols);
    let (west, east, north, south) = (&west[..len], &east[..len], &north[..len], &south[..len]);
    let (a, b, c) = (&cells.parameters[0][..len], &cells.parameters[1][..len], &cells.parameters[2][..len]);
    let (depth, soaked) = (&cells.depth[..len], &mut cells.soaked[..len]);
    let (added, taken) = (&mut cells.added[..len], &mut cells.taken[..len]);
    for at in 0..len {
        let there = depth[at] + (((west[at] - east[at]) + (north[at] - south[at])) + added[at]);
        let (most, uncounted) = law([a[at], b[at], c[at]], soaked[at]);
        taken[at] = there.min(most).max(0.0);
        added[at] -= taken[at];
        soaked[at] += (taken[at] - uncounted).max(0.0);
    }
}
