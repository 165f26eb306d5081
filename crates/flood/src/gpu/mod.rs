//! A flood whose water stays on a GPU.
//!
//! One task takes all blocks through a batch. It changes their tallies and readings, but leaves their water and records as they
//! were. Those catch up now and then, when the flood *settles*. So the true water is that of the tiles, taken through the
//! batches since, and what the card holds is only a [cache](live) of that. Every task stays a function of its tiles, and saves,
//! losses and legs need know nothing of cards. A process that has no card does the same tasks on its CPU.
//!
//! journal/gpu.md has the design.

mod audit;
mod live;
mod tasks;
mod windows;

use std::sync::Arc;

use ledgerline::{Error, Flow, Result, bad_input};
use ledgerline_flood_io::{Beyond, Scenario};
use ledgerline_gpu::ptx::Source;
use ledgerline_gpu::{Device, ENV, Kind, Queue};
use parking_lot::Mutex;

use crate::Model;
pub use tasks::{Resident, Tiled};

/// The side of the blocks in a flood with structures. With their halos they take three times the memory.
const WINDOW: usize = 64;
/// So a larger flood keeps its usual blocks.
const MOST_NARROWED_CELLS: usize = 32_000_000;

/// Opens a queue for some kernels on this process's GPU.
pub type Opener = Arc<dyn Fn(&Source) -> ledgerline_gpu::Result<Queue> + Send + Sync>;

/// How a flood stands to GPUs.
#[derive(Clone, Default)]
pub struct Gpu {
    /// This process's, if it has been given one.
    pub opener: Option<Opener>,
    /// What it proposes when the run asks whether it has one.
    pub is_offered: bool,
    /// Whether the run was asked to use one, and so has the list for one. And whether it had one when it began.
    pub is_listed: bool,
    pub was_offered: bool,
    /// See [`Model::with_forgetful_gpu`].
    pub forgets: bool,
}

/// Goes by the device that `LEDGERLINE_GPU` names. Whoever resumes or verifies a run that had one sets that too, for the same list.
pub fn choose(flow: &mut Flow, scenario: &mut Scenario) -> Result<Gpu> {
    let open = |kind| Arc::new(move |source: &Source| Device::open(kind)?.queue(source)) as Opener;
    let opener = Kind::from_env().map_err(bad_input)?.map(open);
    let (is_offered, is_listed) = (opener.is_some(), std::env::var_os(ENV).is_some_and(|it| !it.is_empty()));
    let was_offered = is_listed && flow.choose(ledgerline_gpu::FIRST_TILE, is_offered.into())? != 0;
    if is_listed {
        scenario.members.iter_mut().for_each(|member| narrow_windows(&mut member.scenario));
        narrow_windows(scenario);
    }
    Ok(Gpu { opener, is_offered, is_listed, was_offered, forgets: false })
}

/// Makes the blocks small, if the CPU is to compute some. A kept state lists its blocks, so those stay as on a CPU.
fn narrow_windows(scenario: &mut Scenario) {
    let Scenario { culverts, pumps, weirs, bridges, sections, boundaries, .. } = &*scenario;
    let counts = [culverts.len(), pumps.len(), weirs.len(), bridges.len(), sections.len()];
    let has_windows = counts != [0; _] || boundaries.iter().any(|it| matches!(it.kind, Beyond::Rating(..)));
    let is_small = scenario.terrain.grid().window().cells() <= MOST_NARROWED_CELLS;
    if has_windows && is_small && !scenario.keep_state && obstacle(scenario).is_none() {
        scenario.solver.block.get_or_insert(WINDOW);
    }
}

/// What a scenario has that keeps all of it on the CPU.
fn obstacle(scenario: &Scenario) -> Option<&'static str> {
    let all = [
        (scenario.subgrid.is_some(), "sub-grid terrain"),
        (scenario.sewer.is_some(), "a sewer"),
        (scenario.wind.is_some(), "wind"),
        (scenario.soil.as_ref().is_some_and(|soil| soil.recovery_s.is_some()), "soil that recovers"),
        (scenario.breaches().any(|breach| breach.trigger.is_some()), "a breach that starts at a level"),
    ];
    all.into_iter().find_map(|(is_there, name)| is_there.then_some(name))
}

/// Whether a flood's blocks are to be [`Resident`].
pub fn is_used(model: &Model) -> bool {
    model.gpu.is_listed && obstacle(&model.scenario).is_none()
}

/// What the summary says of a flood that had a GPU, given its updates in all and on that.
pub fn note(model: &Model, [all, on_gpu]: [u64; 2]) -> Option<String> {
    let on_cpu = 100.0 * (all - on_gpu) as f64 / all.max(1) as f64;
    model.gpu.is_listed.then(|| match obstacle(&model.scenario) {
        Some(obstacle) => Some(format!("this flood ran on the CPU, since a GPU can't solve {obstacle}")),
        None => (on_gpu < all).then(|| {
            format!(
                "the CPU made {on_cpu:.1}% of the cell updates. It solves the blocks around structures, sections and \
                 ratings, and all blocks while the run has no GPU"
            )
        }),
    })?
}

/// Acts on a device's error. One that has failed can't be trusted, nor used again by this process. So the process ends as a
/// lost node does, and another goes on from the last save.
fn on_error(error: ledgerline_gpu::Error) -> Error {
    if let ledgerline_gpu::Error::Failed(_) = error {
        eprintln!("{error}");
        ledgerline_gpu::end_process();
    }
    Error::new(error).context("can't solve this flood on a GPU; without --gpu it goes on from its saves on the CPU")
}

/// Calls `work` with each item, on as many of the node's workers as are idle.
pub fn each_at_once<T: Send, R: Send>(items: impl IntoIterator<Item = T>, work: impl Fn(T) -> R + Sync) -> Vec<R> {
    let items = Vec::from_iter(items.into_iter().map(|item| Mutex::new(Some(item))));
    ledgerline::in_pieces(items.len(), |at| work(items[at].lock().take().expect("each is taken once")))
}
