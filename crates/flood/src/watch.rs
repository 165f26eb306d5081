//! What the page and `ps` show of a flood while it runs.

use ledgerline::Flow;
use ledgerline_flood_io::{Glances, Scenario};

use crate::Model;
use crate::basin::Basin;
use crate::kernel::DEPTH;
use crate::recorder::water_map;
use crate::survey::Survey;

/// The gauges and the map are shown afresh this many times in a run, at most.
const GLANCES: f64 = 25.0;

/// Shows a run's progress.
pub struct Watch {
    duration_s: f64,
    glances: Glances,
    /// The share of the run at the last glance, in steps of `1 / GLANCES`.
    glanced: u32,
}

impl Watch {
    pub fn new(scenario: &Scenario) -> Self {
        let glances = Glances::new(scenario.terrain.grid(), &scenario.gauges);
        Self { duration_s: scenario.duration_s, glances, glanced: 0 }
    }

    /// Shows the time and the volume ledger.
    pub fn ledger(&self, flow: &mut Flow, survey: &Survey) {
        flow.progress(survey.time_s / self.duration_s);
        flow.show("simulated", format_args!("{} of {}", clock(survey.time_s), clock(self.duration_s)));
        let it = survey.tally.volume();
        // Only the last survey adds up the water on the ground, so until then the ledger's balance stands for it.
        let stored_m3 = it.initial_m3 + it.rain_m3 + it.inflow_m3 - it.outflow_m3 - it.infiltration_m3;
        let labels = ["rain", "inflow", "outflow", "infiltration", "stored"];
        for (label, m3) in
            labels.into_iter().zip([it.rain_m3, it.inflow_m3, it.outflow_m3, it.infiltration_m3, stored_m3])
        {
            let (amount, unit) =
                if m3 < 1e6 { (m3.round(), "m³") } else { ((m3 / 1e4).round() / 100.0, "million m³") };
            flow.show(label, format_args!("{} {unit}", amount + 0.0));
        }
    }

    /// Shows the gauges and the map, if they are due. The basin is at `time_s`.
    pub fn glance(&mut self, flow: &mut Flow, model: &Model, basin: &Basin, time_s: f64) {
        let due = (time_s / self.duration_s * GLANCES) as u32;
        if due > self.glanced {
            self.glanced = due;
            let depths = water_map(model, basin, String::new(), DEPTH, time_s).planes;
            self.glances.take(flow, &depths, clock(time_s));
        }
    }
}

/// Hours, minutes and seconds.
fn clock(time_s: f64) -> String {
    let seconds = time_s.round() as u64;
    format!("{}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60)
}
