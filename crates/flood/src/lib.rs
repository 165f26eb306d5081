//! A local-inertial flood solver, written on Ledgerline's public API as one sequential list of tasks.
//!
//! [`solve`] is the whole program. `docs/flood.md` has the scheme, and `docs/scenario.md` the scenario format.

mod basin;
mod clock;
mod dealer;
mod ground;
mod kernel;
mod recorder;
mod settings;
mod stock;
mod survey;
mod tally;

use std::path::Path;
use std::sync::Arc;

pub use fearless_simd::Level;
use ledgerline::{Arg, Flow, Result, bad_input};
pub use ledgerline_flood_io as io;
use ledgerline_flood_io::{Field, Scenario};

use basin::Basin;
use clock::Clock;
use recorder::Recorder;
use settings::Settings;

/// Water deeper than any sea means that the flow has turned unstable.
const MOST_DEPTH_M: f64 = 12_000.0;
/// So does water faster than any flood.
const MOST_SPEED_M_S: f64 = 100.0;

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
    let model = Arc::new(model);
    let mut clock = Clock::new(&model);
    let mut basin = Basin::new(flow, &model)?;
    let mut recorder = Recorder::new(flow, &model, &basin);
    recorder.record(flow, &basin, 0.0)?;

    // Each survey is read one batch late, so the nodes have work to do while it makes its way to them.
    let mut pending = basin.survey(flow);
    let mut survey = pending.read(flow, &model)?;
    while let Some(batch) = clock.plan(&survey) {
        basin.follow(flow, &survey);
        basin.advance(flow, batch);
        recorder.record(flow, &basin, batch.end_s)?;
        survey = std::mem::replace(&mut pending, basin.survey(flow)).read(flow, &model)?;
        let share = survey.time_s / model.scenario.duration_s;
        flow.progress(share);
        watch(share);
    }

    basin.measure(flow);
    let last = basin.survey(flow);
    recorder.finish(flow, &basin, &last, clock.steps)
}

/// A scenario, and how to solve it.
pub struct Model {
    scenario: Scenario,
    settings: Settings,
    level: Level,
    /// Goes into the list's hash, so that results can't be verified against another scenario.
    fingerprint: u64,
}

impl Model {
    /// Chooses the settings that a scenario leaves out, and refuses those that can't work.
    pub fn new(scenario: Scenario) -> Result<Self> {
        // These may come from files beside the scenario's own.
        let inflows = scenario.inflows.iter().map(|inflow| &inflow.m3_s);
        let series = inflows.chain(scenario.levels.iter().map(|level| &level.level_m));
        let fingerprint = series.fold(0, |hash, series| series.points().fold(hash));
        let fingerprint = scenario.rain.iter().fold(fingerprint, |hash, spell| match spell.m_s {
            Field::Uniform(m_s) => (spell.from_s, m_s).fold(hash),
            Field::Raster(_) => spell.from_s.fold(hash),
        });
        Ok(Self { settings: Settings::of(&scenario)?, scenario, level: Level::new(), fingerprint })
    }

    /// Uses these vector instructions in place of the CPU's widest. The results have the same bits.
    pub fn with_level(self, level: Level) -> Self {
        Self { level, ..self }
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
