//! A shallow-water flood solver, written on Ledgerline's public API as one sequential list of tasks.
//!
//! [`solve`] is the whole program. The crate's README has the scheme, and `docs/scenario.md` the scenario format.

mod air;
mod basin;
mod boundary;
mod clock;
mod culverts;
mod cutting;
mod dealer;
mod drifts;
mod edges;
mod effort;
mod ensemble;
mod footprint;
mod gains;
mod gpu;
mod ground;
mod inlets;
mod kernel;
mod limits;
mod lookout;
mod maps;
mod nearby;
mod once;
mod parts;
mod passed;
mod pumps;
mod reach;
mod readings;
mod receptors;
mod recorder;
mod restart_copy;
mod settings;
mod sewer;
mod slowed;
mod solve;
mod state;
mod stock;
mod subgrid;
mod supplies;
mod survey;
mod tally;
mod tree;
mod watch;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};

pub use fearless_simd::Level;
use ledgerline::grid::Block;
use ledgerline::private::{self, Unpacked};
use ledgerline::{Arg, Flow, Result, bad_input};
pub use ledgerline_flood_io as io;
use ledgerline_flood_io::{Field, Scenario};

use boundary::Boundary;
use culverts::chains::Chains;
use edges::{Edges, Owner};
pub use effort::Effort;
use gpu::Gpu;
pub use gpu::Opener;
use ground::Ground;
use nearby::Nearby;
use pumps::Pumps;
use settings::Settings;
use solve::Opening;
use state::{Resumed, Totals};

/// The version of the scheme and of its tiles. It is in the list's hash, so no run continues another scheme's save.
pub const SCHEME: u32 = 11;
/// The acceleration of gravity in m/s².
const GRAVITY: f64 = 9.81;
/// Water no deeper than this over a face does not flow.
const FILM_M: f32 = 1e-3;
/// Water deeper than any sea means that the flow has turned unstable.
const MOST_DEPTH_M: f64 = 12_000.0;
/// So does water faster than a fall from any mountain makes it.
const MOST_SPEED_M_S: f64 = 300.0;
/// With fewer, a private run's threads would mostly wait.
const FEWEST_CELLS_A_THREAD: usize = 8192;

/// Solves the scenario in a file.
pub fn program(flow: &mut Flow, scenario: impl AsRef<Path>) -> Result<()> {
    flow.progress(0.0);
    let mut opened = Scenario::open_in(flow, scenario.as_ref())?;
    // `plan` has checked the cells, so that its few seconds of rehearsal go to the solve.
    if std::env::var_os(ledgerline::plan::PLAN_ENV).is_none() {
        opened.check_in(flow)?;
    }
    let gpu = gpu::choose(flow, &mut opened)?;
    cutting::choose(flow, &mut opened)?;
    let mut model = Model { gpu, ..Model::new(opened)?.with_level(level_from_env()?) };
    let text = io::read_input(scenario.as_ref())?;
    model.fingerprint = text.fold(model.fingerprint);
    solve(flow, model)
}

/// Checks a scenario as the command does, and solves it in a [private] run on up to this many threads.
pub fn solve_privately(mut scenario: Scenario, threads: usize, stop: &Arc<AtomicBool>) -> Result<Unpacked> {
    scenario.check_kept_states()?;
    scenario.check()?;
    let cells = scenario.terrain.grid().rows * scenario.terrain.grid().cols * scenario.members.len().max(1);
    private::run(threads.min(cells.div_ceil(FEWEST_CELLS_A_THREAD)), stop, |flow| {
        scenario.check_in(flow)?;
        solve(flow, Model::new(scenario)?.with_level(level_from_env()?))
    })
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
    if !model.members.is_empty() {
        return ensemble::solve(flow, model, watch);
    }
    let (mut shown, period) = (watch::Watch::new(&model), watch::Period::of(&model));
    let opening = solve::settle(flow, model, solve::find_edges).and_then(|model| Opening::new(flow, model))?;
    let first = opening.first.read(flow)?;
    let mut solve = opening.start(flow, &first)?;
    while let Some(time_s) = solve.advance(flow, |flow, survey| {
        shown.ledger(flow, survey);
        watch(period.share(survey.time_s));
    })? {
        shown.glance(flow, &solve.basin, time_s);
    }
    let terrain = solve.model.last_terrain();
    let last = solve.basin.measure(flow).read(flow)?;
    let (figures, maps) = solve.finish(flow, &last)?;
    figures.report(flow);
    io::write_maps(flow, &terrain, &maps)
}

/// A scenario, and how to solve it.
pub struct Model {
    scenario: Scenario,
    settings: Settings,
    level: Level,
    /// Goes into the list's hash, so that results can't be verified against another scenario.
    fingerprint: u64,
    gauge_times_s: Vec<f64>,
    /// The floods to solve in its place, if it is an ensemble.
    members: Vec<io::Member>,
    /// Its name as a member of an ensemble, if it is one.
    name: Option<String>,
    /// Where it starts, unless that is time 0.
    resumed: Option<Resumed>,
    /// What a kept state has to know of it.
    past: state::past::Past,
    /// Empty until the solve has found them.
    edges: Arc<Edges>,
    /// Likewise.
    chains: Chains,
    /// Likewise.
    pumps: Pumps,
    /// Likewise.
    sewerage: sewer::Sewerage,
    nearby: Nearby,
    /// The [scale](subgrid::openings::scale) of each bridge's opening.
    opening_scales: Vec<f64>,
    /// Each block's, once this process has needed it.
    boundaries: Vec<OnceLock<Box<Boundary>>>,
    /// See [`Model::with_every_task_cut`].
    cuts_every_task: bool,
    /// See [`Model::with_legs_of`].
    leg_ns: Option<f64>,
    gpu: Gpu,
}

impl Model {
    /// Chooses the settings that a scenario leaves out, and refuses those that can't work.
    pub fn new(scenario: Scenario) -> Result<Self> {
        Self::among(scenario, 1)
    }

    /// The same for one of so many `floods` that are solved at once.
    fn among(mut scenario: Scenario, floods: usize) -> Result<Self> {
        let members = std::mem::take(&mut scenario.members);
        // These may come from files beside the scenario's own.
        let inflows = scenario.inflows.iter().map(|inflow| &inflow.m3_s);
        let series = inflows.chain(scenario.levels.iter().map(|level| &level.level_m));
        let series = series.chain(state::forcing::controls(&scenario).map(|(.., series)| series));
        let fingerprint = series.fold(SCHEME.fold(0), |hash, series| series.points().fold(hash));
        let fingerprint = scenario.rain.iter().fold(fingerprint, |hash, spell| match spell.m_s {
            Field::Uniform(m_s) => (spell.from_s, m_s).fold(hash),
            Field::Raster(_) => spell.from_s.fold(hash),
        });
        let fingerprint = state::forcing::outline(&scenario).fold(fingerprint);
        let fingerprint = state::forcing::with_sewer(&scenario, fingerprint);
        if let Some(fault) = scenario.unfit_for_subgrid() {
            return Err(bad_input(fault));
        }
        // A kept state lists the blocks, and a member's is to have the bytes of a run of its own.
        let settings = Settings::of(&scenario, if scenario.keep_state { 1 } else { floods })?;
        let open = |state| Resumed::open(state, &scenario, settings.layout).map_err(bad_input);
        let resumed = scenario.continue_from.as_ref().map(open).transpose()?;
        if let Some((state, resumed)) = scenario.continue_from.as_ref().zip(resumed.as_ref()) {
            scenario.initial = state::first_water::inherited(state, resumed, &scenario)?;
            scenario.initial_fills = state.initial_fills();
        }
        scenario.maxima_from_s = resumed.as_ref().map(|resumed| resumed.maxima_from_s).or(scenario.maxima_from_s);
        let fingerprint = resumed.as_ref().map_or(fingerprint, |resumed| resumed.fingerprint.fold(fingerprint));
        let opening_scales = scenario.bridges.iter().map(|bridge| subgrid::openings::scale(&scenario, bridge));
        let model = Self {
            opening_scales: opening_scales.collect::<Result<_>>()?,
            members,
            name: None,
            resumed,
            past: Default::default(),
            gauge_times_s: scenario.gauge_times_s(),
            edges: Arc::default(),
            chains: Chains::default(),
            pumps: Pumps::default(),
            sewerage: Default::default(),
            nearby: Nearby::of(&scenario, settings.layout),
            boundaries: settings.layout.blocks().map(|_| OnceLock::new()).collect(),
            cuts_every_task: false,
            leg_ns: None,
            gpu: Gpu::default(),
            level: Level::new(),
            scenario,
            settings,
            fingerprint,
        };
        model.each_member().try_for_each(|member| member.map(drop))?;
        Ok(model)
    }

    /// The model of the member at a place.
    fn member(&self, place: usize) -> Result<Model> {
        self.member_among(place, self.scenario.members_at_once.unwrap_or(usize::MAX).min(self.members.len()))
    }

    /// The same with the blocks of a flood of its own, for several nodes.
    fn spread_member(&self, place: usize) -> Result<Model> {
        self.member_among(place, 1)
    }

    fn member_among(&self, place: usize, floods: usize) -> Result<Model> {
        let io::Member { name, scenario, .. } = self.members[place].clone();
        let own = Model::among(scenario, floods).map_err(ensemble::named(&name))?;
        let fingerprint = self.fingerprint.fold(own.fingerprint);
        let (level, cuts_every_task, gpu) = (self.level, self.cuts_every_task, self.gpu.clone());
        Ok(Model { name: Some(name), fingerprint, level, cuts_every_task, gpu, ..own })
    }

    /// The model of each member in turn, to look at.
    fn each_member(&self) -> impl Iterator<Item = Result<Model>> {
        (0..self.members.len()).map(|place| self.member(place))
    }

    /// Uses these vector instructions in place of the CPU's widest. The results have the same bits.
    pub fn with_level(self, level: Level) -> Self {
        Self { level, ..self }
    }

    /// Cuts every task at several rows, as if idle workers took them over. The results have the same bits.
    pub fn with_every_task_cut(self) -> Self {
        Self { cuts_every_task: true, ..self }
    }

    /// Gives an ensemble's members legs of this much work, and has each leg begin from its member's saved state, as it
    /// does after a move. The results have the same bits.
    pub fn with_legs_of(self, work: std::time::Duration) -> Self {
        Self { leg_ns: Some(work.as_nanos() as f64), ..self }
    }

    /// Gives it the list of a flood on a GPU, whose tasks use a device if they can open one, and else the CPU. The results
    /// have the same bits.
    pub fn with_gpu(self, opener: Option<Opener>) -> Self {
        Self { gpu: Gpu { opener, is_offered: true, is_listed: true, was_offered: true, forgets: false }, ..self }
    }

    /// Has each of those tasks begin from its tiles, as it does after a loss.
    pub fn with_forgetful_gpu(self, opener: Option<Opener>) -> Self {
        Self { gpu: Gpu { opener, is_offered: true, is_listed: true, was_offered: true, forgets: true }, ..self }
    }

    fn boundary(&self, block: &Block, ground: Ground<'_>) -> &Boundary {
        self.boundaries[block.index].get_or_init(|| Box::new(Boundary::of(self, block, ground)))
    }

    /// Its name as a member.
    fn name(&self) -> &str {
        self.name.as_deref().unwrap_or("")
    }

    /// What one of its files or tiles is called in the whole run.
    fn own(&self, name: &str) -> String {
        self.name.as_ref().map_or_else(|| name.to_owned(), |member| format!("{member}/{name}"))
    }

    fn start_s(&self) -> f64 {
        self.resumed.as_ref().map_or(0.0, |resumed| resumed.clock.now_s)
    }

    /// The water that has passed each open stretch in all runs so far, given this run's sums.
    fn totals(&self, sums: &BTreeMap<Owner, passed::Depths>) -> Totals {
        let none = Totals::default();
        self.resumed.as_ref().map_or(&none, |resumed| &resumed.passed).with(&self.scenario, self.start_s(), sums)
    }

    /// The ground at the end, from which the greatest depths are measured.
    fn last_terrain(&self) -> io::Raster {
        self.scenario.mapped_terrain(self.scenario.duration_s)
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
