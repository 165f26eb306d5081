//! A shallow-water flood solver, written on Ledgerline's public API as one sequential list of tasks.
//!
//! [`solve`] is the whole program. `docs/flood.md` has the scheme, and `docs/scenario.md` the scenario format.

mod basin;
mod boundary;
mod clock;
mod culverts;
mod dealer;
mod edges;
mod effort;
mod ground;
mod kernel;
mod readings;
mod recorder;
mod settings;
mod state;
mod stock;
mod survey;
mod tally;
mod watch;

use std::collections::VecDeque;
use std::path::Path;
use std::sync::{Arc, OnceLock};

pub use fearless_simd::Level;
use ledgerline::grid::Block;
use ledgerline::{Arg, Flow, Result, bad_input};
pub use ledgerline_flood_io as io;
use ledgerline_flood_io::{Field, Scenario};

use basin::Basin;
use boundary::Boundary;
use clock::{Clock, Verdict};
use edges::Edges;
pub use effort::Effort;
use ground::Ground;
use recorder::Recorder;
use settings::Settings;
use state::{Keeper, Resumed};

/// The version of the scheme and of its tiles. It is in the list's hash, so no run continues another scheme's save.
pub const SCHEME: u32 = 2;
/// The acceleration of gravity in m/s².
const GRAVITY: f64 = 9.81;
/// Water deeper than any sea means that the flow has turned unstable.
const MOST_DEPTH_M: f64 = 12_000.0;
/// So does water faster than a fall from any mountain makes it.
const MOST_SPEED_M_S: f64 = 300.0;

/// Solves the scenario in a file.
pub fn program(flow: &mut Flow, scenario: impl AsRef<Path>) -> Result<()> {
    let mut model = Model::new(Scenario::open(scenario.as_ref()).map_err(bad_input)?)?.with_level(level_from_env()?);
    model.fingerprint = std::fs::read(scenario)?.fold(model.fingerprint);
    solve(flow, model)
}

/// The widest vectors that the CPU has, or narrower ones if `LEDGERLINE_SIMD` asks for them.
fn level_from_env() -> Result<Level> {
    match std::env::var("LEDGERLINE_SIMD").unwrap_or_default().as_str() {
        "" => Ok(Level::new()),
        "scalar" => Ok(Level::fallback()),
        #[cfg(target_arch = "x86_64")]
        "avx2" => Ok(Level::new().as_avx2().map_or(Level::new(), Level::Avx2)),
        other => Err(bad_input(format!("LEDGERLINE_SIMD is `{other}`; set it to `scalar` or `avx2`, or unset it"))),
    }
}

/// Lists the tasks of one flood, and the files that it leaves.
pub fn solve(flow: &mut Flow, model: Model) -> Result<()> {
    solve_watched(flow, model, |_| ())
}

/// Like [`solve`], and gives `watch` the share of the duration that is known to be solved, after each batch of steps.
pub fn solve_watched(flow: &mut Flow, model: Model, mut watch: impl FnMut(f64)) -> Result<()> {
    let model = Arc::new(Model { edges: Edges::find(flow, &model.scenario, model.fingerprint)?, ..model });
    let (mut basin, recorder) = (Basin::new(flow, &model)?, Recorder::new(&model));
    let mut shown = watch::Watch::new(&model.scenario);
    recorder.record(flow, &basin, model.start_s())?;
    let first = basin.survey(flow).read(flow)?;
    basin.follow(flow, &first);

    let (mut clock, mut surveys) = (Clock::new(&model, &first), VecDeque::new());
    let mut keeper = Keeper::new(&model);
    keeper.record(flow, &basin, &clock)?;
    'batches: while let Some(batch) = clock.plan() {
        basin.advance(flow, batch);
        surveys.push_back(basin.survey(flow));
        // Each survey is read one batch late, so the nodes have work to do while it makes its way to them. But a map
        // or a restart point is made only of water that is known to be sound.
        let is_final =
            recorder.is_due(batch.end_s) || keeper.is_due(&clock) || batch.end_s == model.scenario.duration_s;
        let late = usize::from(!is_final && !clock.wants_restart_point());
        for pending in surveys.drain(..surveys.len() - late).collect::<Vec<_>>() {
            let survey = pending.read(flow)?;
            if clock.judge(&survey)? == Verdict::Broken {
                surveys.clear();
                basin.restore(flow);
                clock.since_restart_point().iter().for_each(|&sound| basin.advance(flow, sound));
                move_restart_point(flow, &mut clock, &mut basin);
                continue 'batches;
            }
            basin.follow(flow, &survey);
            shown.ledger(flow, &survey);
            watch(survey.time_s / model.scenario.duration_s);
        }
        recorder.record(flow, &basin, batch.end_s)?;
        keeper.record(flow, &basin, &clock)?;
        shown.glance(flow, &model, &basin, batch.end_s);
        move_restart_point(flow, &mut clock, &mut basin);
    }

    let mut last = basin.measure(flow).read(flow)?;
    last.tally.stored_m3 += basin.transit(flow)?.iter().map(|(_, m3)| m3).sum::<f64>();
    clock.report(flow);
    let tables = readings::gather(flow, &model, &basin)?;
    recorder.finish(flow, &basin, &last.tally, &tables)?;
    keeper.finish(flow, &basin, &clock, tables)
}

fn move_restart_point(flow: &mut Flow, clock: &mut Clock, basin: &mut Basin) {
    if clock.wants_restart_point() {
        basin.keep(flow);
        clock.move_restart_point();
    }
}

/// A scenario, and how to solve it.
pub struct Model {
    scenario: Scenario,
    settings: Settings,
    level: Level,
    /// Goes into the list's hash, so that results can't be verified against another scenario.
    fingerprint: u64,
    gauge_times_s: Vec<f64>,
    /// Where it starts, unless that is time 0.
    resumed: Option<Resumed>,
    /// Empty until the solve has found them.
    edges: Edges,
    /// Each block's, once this process has needed it.
    boundaries: Vec<OnceLock<Box<Boundary>>>,
    verdicts: edges::nodata::Verdicts,
}

impl Model {
    /// Chooses the settings that a scenario leaves out, and refuses those that can't work.
    pub fn new(scenario: Scenario) -> Result<Self> {
        // These may come from files beside the scenario's own.
        let inflows = scenario.inflows.iter().map(|inflow| &inflow.m3_s);
        let series = inflows.chain(scenario.levels.iter().map(|level| &level.level_m));
        let fingerprint = series.fold(SCHEME.fold(0), |hash, series| series.points().fold(hash));
        let fingerprint = scenario.rain.iter().fold(fingerprint, |hash, spell| match spell.m_s {
            Field::Uniform(m_s) => (spell.from_s, m_s).fold(hash),
            Field::Raster(_) => spell.from_s.fold(hash),
        });
        let settings = Settings::of(&scenario)?;
        let open = |state| Resumed::open(state, &scenario, settings.layout).map_err(bad_input);
        let resumed = scenario.continue_from.as_ref().map(open).transpose()?;
        let fingerprint = resumed.as_ref().map_or(fingerprint, |resumed| resumed.fingerprint.fold(fingerprint));
        Ok(Self {
            resumed,
            gauge_times_s: scenario.gauge_times_s(),
            edges: Edges::default(),
            boundaries: settings.layout.blocks().map(|_| OnceLock::new()).collect(),
            verdicts: Default::default(),
            level: Level::new(),
            scenario,
            settings,
            fingerprint,
        })
    }

    /// Uses these vector instructions in place of the CPU's widest. The results have the same bits.
    pub fn with_level(self, level: Level) -> Self {
        Self { level, ..self }
    }

    fn boundary(&self, block: &Block, ground: Ground<'_>) -> Result<&Boundary> {
        let known = &self.boundaries[block.index];
        if let Some(boundary) = known.get() {
            return Ok(boundary);
        }
        let boundary = Box::new(Boundary::of(self, block, ground)?);
        Ok(known.get_or_init(|| boundary))
    }

    fn start_s(&self) -> f64 {
        self.resumed.as_ref().map_or(0.0, |resumed| resumed.clock.now_s)
    }

    fn has_free_edges(&self) -> bool {
        let stretches = self.scenario.boundaries.iter().map(|stretch| stretch.kind);
        stretches.chain([self.scenario.edges]).any(|kind| kind == io::Edges::Free)
    }

    fn cell_m(&self) -> f64 {
        self.scenario.terrain.grid().cell_m()
    }

    fn cell_m2(&self) -> f64 {
        self.cell_m() * self.cell_m()
    }

    /// Manning's n squared, if it is the same everywhere.
    fn uniform_n2(&self) -> f32 {
        match self.scenario.manning {
            Field::Uniform(n) => (n * n) as f32,
            Field::Raster(_) => f32::NAN,
        }
    }
}
