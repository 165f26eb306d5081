//! How many cores a flood can use, judged from its scenario before any step is taken. It changes no result.

use ledgerline_flood_io::Initial;

use crate::Model;

/// With fewer wet cells than this, a core's task is shorter than its rims' trip between machines.
const WET_CELLS_A_CORE: f64 = 32_000.0;
/// About two seconds of one core. Starting the nodes and storing the results take as long.
const UPDATES_A_CORE: f64 = 4e8;
/// The depth at which inflows are taken to spread.
const USUAL_DEPTH_M: f64 = 2.0;
/// The part of the grid that a lake or the sea is taken to cover.
const STANDING_SHARE: f64 = 0.25;
/// The speed of the fastest signal in most floods.
const USUAL_SIGNAL_M_S: f64 = 12.0;
/// The tiles of a block that is awake, with its restart point.
const BYTES_A_CELL: f64 = 64.0;

/// What a flood can put to use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Effort {
    /// The most cores that it keeps usefully busy.
    pub cores: u32,
    /// About how many bytes its tiles take.
    pub memory: u64,
}

impl Model {
    /// Estimates what the flood can put to use.
    pub fn effort(&self) -> Effort {
        if !self.members.is_empty() {
            let sum =
                |all: Effort, one: Effort| Effort { cores: all.cores + one.cores, memory: all.memory + one.memory };
            return self.members.iter().map(Model::effort).fold(Effort { cores: 0, memory: 0 }, sum);
        }
        let Self { scenario, settings, .. } = self;
        let wet = self.expected_wet_cells();
        let dt_s = settings.max_dt_s.min(settings.alpha * self.cell_m() / USUAL_SIGNAL_M_S);
        let cores = (wet / WET_CELLS_A_CORE).min(wet * scenario.duration_s / dt_s / UPDATES_A_CORE);
        Effort { cores: cores.ceil().max(1.0) as u32, memory: (wet * BYTES_A_CELL) as u64 }
    }

    fn expected_wet_cells(&self) -> f64 {
        let (scenario, grid) = (&self.scenario, self.scenario.terrain.grid());
        let cells = (grid.rows * grid.cols) as f64;
        if self.settings.rains {
            return cells;
        }
        let inflow_m3: f64 = scenario.inflows.iter().map(|inflow| inflow.m3_s.integral(0.0, scenario.duration_s)).sum();
        let stands = !scenario.levels.is_empty() || !matches!(scenario.initial, Initial::Dry);
        let standing = if stands { STANDING_SHARE * cells } else { 0.0 };
        (standing + inflow_m3 / (USUAL_DEPTH_M * self.cell_m2())).min(cells)
    }
}
