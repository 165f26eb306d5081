//! A scenario: the terrain, the water that enters it, and what to record.

mod attributes;
mod checking;
mod culverts;
mod document;
mod edges;
mod edits;
mod features;
mod fillers;
mod first_depths;
mod inputs;
mod kept;
mod layers;
mod level_points;
mod line_files;
mod lines;
mod load;
mod matrix;
mod members;
mod mouths;
mod open_ground;
mod polygons;
mod pools;
mod receptors;
mod results;
mod roofs;
mod sewer;
mod sides;
mod structures;
mod study;
mod subgrid;
mod suspects;
mod terrain;

use std::path::PathBuf;
use std::sync::Arc;

pub use culverts::Culvert;
pub use edges::*;
pub use inputs::wind::{Air, Frames, Wind};
pub use kept::KeptState;
use ledgerline_chunks::Extracts;
pub use level_points::LevelPoint;
pub use lines::{Breach, Cutter, Face, Opening, Section, Share, Trigger, Watched, Weir};
pub use matrix::{Reduction, Statistic};
pub use members::Member;
pub use open_ground::Walls;
pub use pools::{Depths, Region};
pub use receptors::{Receptor, Receptors};
pub use results::{MapKind, Snapshot};
pub use sewer::Sewer;
pub use structures::{Bridge, Pump};
pub use subgrid::{Pixels, Subgrid};

use crate::raster::Check;
use crate::table::Start;
use crate::{Cell, Error, Field, Observed, Raster, Result, Series, Times};

/// One flood to solve, in metres and seconds, with every point resolved to its cell.
#[derive(Clone)]
pub struct Scenario {
    /// Bed heights.
    pub terrain: Raster,
    /// The same before a `domain` clipped them, if one did.
    pub unclipped_terrain: Option<Raster>,
    /// The pixels under the cells, if the terrain is sub-grid. Each bed is then its cell's lowest pixel, and
    /// `unclipped_terrain`, `manning` and `initial` are on the pixels.
    pub subgrid: Option<Subgrid>,
    /// A fingerprint of its `buildings`, unless it has edits. A first depth that has it is over their roofs already.
    pub roofs: Option<u64>,
    /// How long to simulate.
    pub duration_s: f64,
    /// The date and time of time 0, as it is written.
    pub start: Option<String>,
    /// What is known of the times of its rain.
    pub rain_times: Times,
    /// Manning's n.
    pub manning: Field,
    /// What water does at the parts of the outline that no table names.
    pub edges: Edges,
    /// Whether that was chosen. The default does only for rain alone.
    pub edges_are_stated: bool,
    /// Stretches of edge that override `edges`. No two of one edge overlap.
    pub boundaries: Vec<Boundary>,
    /// Spells of rain in time order. Each holds until the next. None falls before the first.
    pub rain: Vec<Rain>,
    /// The rate at which standing water soaks away.
    pub infiltration_m_s: f64,
    /// Infiltration that varies, in place of that rate.
    pub soil: Option<Soil>,
    /// The air over the water.
    pub wind: Option<Wind>,
    /// The water that is there at time 0.
    pub initial: Initial,
    /// Which ground a first level fills, if the scenario says.
    pub initial_fills: Option<Fills>,
    /// The state to go on from, in place of that water.
    pub continue_from: Option<KeptState>,
    /// The refusal of a breach that only an earlier release would cut. It holds unless that state has the same weirs.
    pub unless_already_cut: Option<Error>,
    /// Whether to leave such a state in the results.
    pub keep_state: bool,
    /// Whether the maps keep every bit. They do unless it is `Some(false)`.
    pub exact_maps: Option<bool>,
    /// Inflows. Several may share a cell.
    pub inflows: Vec<Inflow>,
    /// Stretches of edge with a given water level. No two of one edge overlap.
    pub levels: Vec<LevelBoundary>,
    /// Cells whose depth is recorded.
    pub gauges: Vec<Gauge>,
    /// Lines through which the discharge is recorded, at the gauges' times.
    pub sections: Vec<Section>,
    /// Levees and weirs.
    pub weirs: Vec<Weir>,
    /// Culverts.
    pub culverts: Vec<Culvert>,
    /// Pumps. Several may share a cell.
    pub pumps: Vec<Pump>,
    /// Bridges.
    pub bridges: Vec<Bridge>,
    /// The sewer under it.
    pub sewer: Option<Sewer>,
    /// The terrain before any cell was lowered to a culvert's invert, if any culvert has inverts.
    pub uncut_terrain: Option<Raster>,
    /// The time between the gauges' readings; see [`Scenario::gauge_times_s`].
    pub output_every_s: f64,
    /// When to take snapshots: increasing, and from 0 to the duration.
    pub snapshots_s: Vec<f64>,
    /// What they show, each once.
    pub snapshots: Vec<Snapshot>,
    /// The maps to write at the end, each once. Only what they need is recorded.
    pub maps: Vec<MapKind>,
    /// Those maps ignore all that came before this time. Without it, a continued run takes its state's.
    pub maxima_from_s: Option<f64>,
    /// The depth at which the flood counts as having arrived.
    pub arrival_depth_m: f64,
    /// How to solve it.
    pub solver: Settings,
    /// The floods to solve in place of this one, if it is an ensemble. They have its grid and its nodata.
    pub members: Vec<Member>,
    /// How many of them to solve at once, unless the solver is to choose.
    pub members_at_once: Option<usize>,
    /// How their maps are joined.
    pub reductions: Vec<Reduction>,
    /// The place of the member that the others are compared to.
    pub compare_to: Option<usize>,
    /// The years for which to map the members' depths, in rising order.
    pub return_periods: Vec<f64>,
    /// How often it comes, as a member.
    pub rate_per_year: Option<f64>,
    /// The houses and points whose levels are reported.
    pub receptors: Option<Arc<Receptors>>,
    /// What its gauges and sections are to fit.
    pub observed: Vec<Observed>,
    /// Time 0, if its tables of readings are to have dates.
    pub dated_from: Option<Start>,
    /// What the results should say of how it was read.
    pub notes: Vec<String>,
    /// The places of those that are of the keys for every cell.
    notes_of_the_ground: std::ops::Range<usize>,
    inputs: Arc<[PathBuf]>,
    input_sets: Arc<[Vec<PathBuf>]>,
    extracts: Extracts,
    /// What its rasters must be.
    layer_requirements: Vec<Requirement>,
    /// What the ground must be at its lines and structures.
    requirements: Vec<Requirement>,
    checks: Arc<[Check]>,
    sides: sides::Sides,
    /// Whether its roofs keep their hollows, as in the state that it continues.
    has_hollow_roofs: bool,
    /// Each breach that has begun in a kept state and that an earlier release cut otherwise, with the place of its weir.
    former_breaches: Vec<(Cutter, usize, Breach)>,
}

/// What at least one cell of a raster, or along a line, must be, which no single window can tell.
#[derive(Clone)]
struct Requirement {
    is_met: Arc<dyn Fn() -> Result<bool> + Send + Sync>,
    error: Error,
}

impl Requirement {
    fn of_any_cell(raster: &Raster, test: fn(f64) -> bool, error: Error) -> Requirement {
        let raster = raster.clone();
        Requirement { is_met: Arc::new(move || raster.any(usize::MAX, test)), error }
    }
}

/// Infiltration that varies from cell to cell, or with the water that has soaked in.
#[derive(Clone)]
pub struct Soil {
    /// Its law.
    pub law: SoilLaw,
    /// The law's parameters. Those that it doesn't have are 0.
    pub parameters: [Field; 3],
    /// The time with no water in which it dries wholly, if it ever does.
    pub recovery_s: Option<f64>,
}

/// A law of infiltration.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum SoilLaw {
    /// Has a constant rate.
    Rate,
    /// Has an initial rate, a final rate, and a rate of decay.
    Horton,
    /// Has a saturated conductivity, a suction head at the wetting front, and a moisture deficit.
    GreenAmpt,
    /// Has the depth of rain that is lost at first, and the rate at which rain is lost after that.
    InitialContinuing,
    /// Has a curve number, from 1 to 100.
    CurveNumber,
}

impl SoilLaw {
    /// Whether it takes only from the rain as it falls, and leaves the water on the ground alone.
    #[inline(always)]
    pub fn takes_only_rain(self) -> bool {
        matches!(self, SoilLaw::InitialContinuing | SoilLaw::CurveNumber)
    }
}

/// A spell of rain.
#[derive(Clone)]
pub struct Rain {
    /// When it starts.
    pub from_s: f64,
    /// Its rate in metres a second.
    pub m_s: Field,
}

/// The water that is there at time 0.
#[derive(Clone)]
pub enum Initial {
    /// None.
    Dry,
    /// Every cell below this height is filled to it.
    Level(f64),
    /// Depths on the terrain's grid.
    Depth(Raster),
}

/// The ground under a first level that it fills.
#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Fills {
    /// All of it.
    All,
    /// What water can get to from a `[[level]]`.
    Joined,
}

/// Water that enters at a point, or along a line.
#[derive(Debug, Clone)]
pub struct Inflow {
    /// The point's cell, with the width of a cell; or the cells that the line crosses, with the metres of it in each.
    /// A line's may be nodata.
    pub cells: Vec<(Cell, f64)>,
    /// The discharge, which is never negative.
    pub m3_s: Series,
}

/// A cell whose depth is recorded.
#[derive(Debug, Clone)]
pub struct Gauge {
    /// Its column's heading, which is unique.
    pub name: String,
    /// Where.
    pub cell: Cell,
}

/// The `[solver]` table. The solver chooses whatever is left out.
#[derive(Debug, Clone, Default, PartialEq, serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    /// Cells along a block's side.
    pub block: Option<usize>,
    /// It has no effect: a task is always one cycle of steps.
    pub steps_per_task: Option<usize>,
    /// The Courant number to aim for.
    pub alpha: Option<f64>,
    /// The longest time step.
    pub max_dt_s: Option<f64>,
    /// How blocks are dealt to nodes.
    pub placement: Option<Placement>,
}

/// How blocks are dealt to nodes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Placement {
    /// One patch of neighbouring blocks for each node: the least traffic.
    Compact,
    /// Neighbouring patches go to different nodes, which evens the load when few blocks are wet.
    Scattered,
}

impl Scenario {
    /// Whether rain may fall at any time.
    pub fn has_rain(&self) -> bool {
        self.rain.iter().any(|spell| !matches!(spell.m_s, Field::Uniform(0.0)))
    }

    /// Whether any of its ground may take in the water that stands on it.
    pub fn takes_standing_water(&self) -> bool {
        self.soil.as_ref().is_some_and(|soil| !soil.law.takes_only_rain()) || self.infiltration_m_s > 0.0
    }

    /// A dry scenario with free edges and n = 0.05, for programs that fill in the rest.
    pub fn new(terrain: Raster, duration_s: f64) -> Scenario {
        Scenario {
            terrain,
            unclipped_terrain: None,
            subgrid: None,
            roofs: None,
            duration_s,
            start: None,
            rain_times: Times::default(),
            manning: Field::Uniform(0.05),
            edges: Edges::Free,
            edges_are_stated: true,
            boundaries: Vec::new(),
            rain: Vec::new(),
            infiltration_m_s: 0.0,
            soil: None,
            wind: None,
            initial: Initial::Dry,
            initial_fills: None,
            continue_from: None,
            unless_already_cut: None,
            has_hollow_roofs: false,
            keep_state: false,
            exact_maps: None,
            inflows: Vec::new(),
            levels: Vec::new(),
            gauges: Vec::new(),
            sections: Vec::new(),
            weirs: Vec::new(),
            culverts: Vec::new(),
            pumps: Vec::new(),
            bridges: Vec::new(),
            sewer: None,
            uncut_terrain: None,
            output_every_s: 600.0,
            snapshots_s: Vec::new(),
            snapshots: vec![Snapshot::Depth],
            maps: MapKind::USUAL.to_vec(),
            maxima_from_s: None,
            arrival_depth_m: 0.05,
            solver: Settings::default(),
            members: Vec::new(),
            members_at_once: None,
            reductions: Vec::new(),
            compare_to: None,
            return_periods: Vec::new(),
            rate_per_year: None,
            receptors: None,
            observed: Vec::new(),
            dated_from: None,
            notes: Vec::new(),
            notes_of_the_ground: 0..0,
            inputs: Arc::default(),
            input_sets: Arc::default(),
            extracts: Extracts::default(),
            layer_requirements: Vec::new(),
            requirements: Vec::new(),
            checks: Arc::default(),
            sides: sides::Sides::default(),
            former_breaches: Vec::new(),
        }
    }

    /// Every file that the scenario reads, itself first, with the paths by which they were opened.
    pub fn inputs(&self) -> &[PathBuf] {
        &self.inputs
    }

    /// The same files, with those together that make up one raster, the rain, or a kept state.
    pub fn input_sets(&self) -> &[Vec<PathBuf>] {
        &self.input_sets
    }

    /// What has been worked out from its files of lines and polygons. A run's nodes read that in their place.
    pub fn extracts(&self) -> &Extracts {
        &self.extracts
    }

    /// When the gauges are read: at 0, at each multiple of `output_every_s`, and at the end.
    pub fn gauge_times_s(&self) -> Vec<f64> {
        multiples(self.output_every_s).take_while(|time_s| *time_s < self.duration_s).chain([self.duration_s]).collect()
    }
}

/// 0 and the multiples of a period, to the nanosecond, so that three times 0.1 s is 0.3 s.
fn multiples(period_s: f64) -> impl Iterator<Item = f64> {
    (0u64..).map(move |count| (count as f64 * period_s * 1e9).round() / 1e9)
}
