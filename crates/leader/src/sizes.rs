//! The nodes, workers and memory that a submission leaves open, and runs that the machines can't hold.

use std::collections::HashSet;

use bytesize::ByteSize;
use ledgerline_api::RunId;
use ledgerline_api::options::{RunOptions, Size};
use ledgerline_api::sizing::{Shape, memory_per_core, usable};
use ledgerline_coordinator::{MachineId, SaveEvery, View};
use ledgerline_core::NodeId;
use ledgerline_core::control::Settings;
use ledgerline_queue::{Demand, Open, Room};
use ledgerline_registry::{Registry, Run, Spec, Stage};

use super::drain::note_on_drained;
use super::files::{COPIES, machines_with_cores};
use super::gauges::Gauges;
use super::runner::machines_needed;
use super::{Live, schedule};

/// Tiles of up to a node's memory divided by this fit beside those of another node, in the memory that an agent doesn't
/// offer to runs.
const SPARE_MEMORY: u64 = 4;

/// The cluster's machines at one moment. Making this takes a look at each, so it is made once for any number of runs.
pub struct Machines {
    /// Those that are up and take work.
    pub up: Room,
    /// Those that take work whenever they are up, and those that are [`awaited`].
    enrolled: Room,
    /// See [`note_on_drained`].
    drained: String,
    memory_per_core: u64,
    gauges: Gauges,
    /// How many machines with cores are up, and the most that any save needs.
    with_cores: u32,
    most_needed: u32,
    /// Whether each is known to be up or lost.
    pub is_settled: bool,
}

/// The reclaimed machines that were forgotten, while no other has cores. Beside others they may have been replaced.
pub fn awaited(registry: &Registry) -> Room {
    let with_cores = registry.forgotten_sizes.iter().filter(|(_, size)| size.cores > 0).map(|(&id, &size)| (id, size));
    if machines_with_cores(registry) > 0 { Room::new() } else { with_cores.collect() }
}

impl Live {
    pub(super) fn machines(&self, registry: &Registry) -> Machines {
        let enrolled = registry.members().filter(|&(id, _)| registry.is_active(id));
        let enrolled =
            Room::from_iter(enrolled.map(|(id, machine)| (id, machine.profile.size)).chain(awaited(registry)));
        let memory_per_core = memory_per_core(&Vec::from_iter(enrolled.values().copied()));
        let up = self.capacity(registry);
        let with_cores = up.values().filter(|size| size.cores > 0).count() as u32;
        let most_needed = machines_needed(registry, u8::MAX.into(), false).into();
        let machines = Machines {
            gauges: self.gauges(if up.is_empty() { &enrolled } else { &up }),
            up,
            enrolled,
            drained: note_on_drained(registry),
            memory_per_core,
            with_cores,
            most_needed,
            is_settled: self.is_settled(),
        };
        machines.without(&self.shunned(registry, COPIES), registry)
    }

    /// How many modelers would have a run under way, if one of `owner`'s started.
    pub(super) fn owners_with(&self, owner: &str) -> u32 {
        HashSet::<&str>::from_iter(self.runs.values().map(|run| &*run.demand.owner).chain([owner])).len() as u32
    }
}

impl Machines {
    /// Leaves sick machines out, unless a waiting run can start only with them.
    fn without(self, sick: &[MachineId], registry: &Registry) -> Self {
        if sick.is_empty() {
            return self;
        }
        let mut healthy = self.up.clone();
        healthy.retain(|id, _| !sick.contains(id));
        let needs_them = |(&id, run): (&RunId, &Run)| {
            let demand = self.demand(registry, id, run);
            !could_start(&demand, &healthy) && could_start(&demand, &self.up)
        };
        let is_needed = registry.runs.iter().filter(|(_, run)| matches!(run.stage, Stage::Queued)).any(needs_them);
        if is_needed { self } else { Self { up: healthy, ..self } }
    }

    /// The options with a node count, and the nodes' settings. The queue settles them again when the run starts.
    pub fn settle(&self, options: RunOptions, owners: u32) -> (RunOptions, Settings) {
        let room = if self.up.is_empty() || !self.is_settled { &self.enrolled } else { &self.up };
        let machines = Vec::from_iter(room.values().copied());
        let share = machines.iter().copied().fold(Size::default(), Size::plus).cores / owners;
        // A node with a GPU gets its card's share of the machine's cores, to read, to write and for structures.
        let each_card = self.enrolled.values().filter_map(|&size| usable(size).checked_div(size.gpus));
        let with_a_gpu = each_card.min().filter(|&cores| options.gpu && cores > 0);
        let shape = match options.fit_to {
            Some(job) => job.fit(&machines, share, options.copies, options.workers),
            None => Shape { nodes: options.nodes, workers: options.workers.or(with_a_gpu).unwrap_or(1) },
        };
        self.shaped(options, shape)
    }

    fn shaped(&self, options: RunOptions, Shape { nodes, workers }: Shape) -> (RunOptions, Settings) {
        let options = RunOptions { nodes, ..options };
        let memory = self.memory_per_core.saturating_mul(workers.into());
        let settings = options.settings(Size::new(workers, memory));
        (options, settings)
    }

    /// Only floods and task lists change size unasked. They alone tell their work, and a user's program may depend on
    /// its node count in ways that nothing would notice.
    fn open(&self, run: RunId, options: &RunOptions) -> Option<Open> {
        let RunOptions { fit_to, workers, memory, save_every, .. } = *options;
        let is_elastic = fit_to?.core_seconds > 0 && save_every != SaveEvery::Never;
        let scaling = self.gauges.scaling(run, fit_to?);
        Some(Open { job: fit_to?, workers, memory, memory_per_core: self.memory_per_core, is_elastic, scaling })
    }

    /// Another node count takes a new save. With too few machines for that, a run can go on only with its last save's.
    pub fn count_to_keep(&self, demand: &Demand) -> Option<NodeId> {
        demand.saved_nodes.filter(|_| self.with_cores < demand.spread.min(self.most_needed))
    }

    /// The largest size of so many nodes that the machines which are up can hold, with at most the run's present cores.
    /// If there is none, it is the smallest that holds its tiles.
    fn with_count(&self, demand: &Demand, options: &RunOptions, open: Open, nodes: NodeId) -> (RunOptions, Settings) {
        let least = open.workers.unwrap_or(open.wants(0).min(demand.cores()).div_ceil(nodes.into()) as u32);
        let most = open.workers.unwrap_or((demand.cores() / u64::from(nodes)) as u32);
        let size = |workers| self.shaped(options.clone(), Shape { nodes, workers });
        let fits = |size: &_| resized(demand.clone(), size).fits(&self.up);
        (least..=most).rev().map(size).find(fits).unwrap_or_else(|| size(least))
    }

    /// What a run asks of the queue.
    pub fn demand(&self, registry: &Registry, id: RunId, run: &Run) -> Demand {
        // A size that will never change must not be chosen while some machines have yet to answer.
        let open = self.open(id, &run.spec.options).filter(|it| it.is_elastic || run.kept.is_none() && self.is_settled);
        let demand = schedule::demand(id, run);
        let open = open.filter(|_| self.count_to_keep(&demand).is_none());
        let memory_at_home = run.last_view.as_ref().map_or(0, |view| memory_at_home(view, run.spec.node_size()));
        let priority = registry.priority_of(run);
        Demand { priority, open, home: run.saved_on(), memory_at_home, ..demand }
    }

    /// Refuses a run that could not start even on an empty cluster, and names the `options` that could make it fit.
    pub fn check_fits(&self, demand: &Demand, options: &str) -> Result<(), String> {
        if could_start(demand, &self.enrolled) {
            return Ok(());
        } else if demand.node_size.gpus > 0 && self.enrolled.values().all(|size| size.gpus == 0) {
            return Err(
                "the run could never start: no machine of the cluster offers a GPU. Submit it without --gpu".into()
            );
        }
        Err(format!(
            "the run could never start. {}: lower {options}",
            compare(demand, "the cluster has", &self.enrolled)
        ))
    }

    /// Another size for a run that no longer fits the machines, as far as the cluster chose its size.
    pub fn refit(&self, demand: &Demand, Spec { options, .. }: &Spec) -> Option<(RunOptions, Settings)> {
        let Some(open) = self.open(demand.run, options) else {
            let size = (options.memory.is_none() && !demand.fits(&self.enrolled))
                .then(|| self.shaped(options.clone(), demand.shape()));
            return size.filter(|size| resized(demand.clone(), size).fits(&self.enrolled));
        };
        let kept = self.count_to_keep(demand);
        if !self.is_settled || self.up.is_empty() || demand.fits(&self.up) && kept.is_none_or(|it| it == options.nodes)
        {
            return None;
        } else if let Some(nodes) = kept {
            let size = self.with_count(demand, options, open, nodes);
            return (resized(demand.clone(), &size).shape() != demand.shape()).then_some(size);
        }
        let fitted = Demand { open: Some(open), ..demand.clone() }.fitted(&self.up, demand.cores())?;
        Some(size_of(&fitted, options))
    }

    /// The same for a run that was sent back to the queue, and that nobody has resumed since. A program keeps the node
    /// count of its save, with fewer workers if that makes it fit.
    pub fn refit_unasked(&self, demand: &Demand, spec: &Spec) -> Option<(RunOptions, Settings)> {
        let size = self.refit(demand, spec)?;
        match (self.open(demand.run, &spec.options), demand.saved_nodes) {
            (Some(open), Some(nodes)) if !open.is_elastic && nodes != size.0.nodes => {
                Some(self.with_count(demand, &spec.options, open, nodes))
                    .filter(|size| resized(demand.clone(), size).fits(&self.up))
            }
            _ => Some(size),
        }
    }

    /// If a run could not start even with all machines that are up idle: why, and what would help.
    pub fn why_too_large(&self, demand: &Demand) -> Option<String> {
        if could_start(demand, &self.up) {
            return None;
        }
        let id = demand.run;
        let fewer = format!("`ledgerline cancel {id}` and `ledgerline resume {id} --nodes N` with fewer");
        Some(if self.up.is_empty() {
            "too few machines are up for it".into()
        } else if could_start(demand, &self.enrolled) {
            let sizes = compare(demand, "there are", &self.up);
            format!("too few machines are up for it. {sizes}: bring the others back, or {fewer}")
        } else {
            let sizes = compare(demand, "the cluster now has", &self.enrolled);
            let can_not =
                if self.drained.is_empty() { "can never start on this cluster" } else { "can't start for now" };
            format!("it {can_not}. {sizes}{}: add machines, or {fewer}", self.drained)
        })
    }
}

fn could_start(demand: &Demand, room: &Room) -> bool {
    demand.fits(room) || demand.fitted(room, 1).is_some()
}

/// What a run needs, beside the `room` that `there_are`.
fn compare(demand: &Demand, there_are: &str, room: &Room) -> String {
    let Size { cores, memory, gpus } = demand.node_size;
    let total = room.values().copied().fold(Size::default(), Size::plus);
    let [each, all] = if gpus > 0 { [", a GPU".into(), format!(", {} GPUs", total.gpus)] } else { Default::default() };
    format!(
        "It has {} nodes, each with --workers {cores}{each} and {}, and {there_are} {} machines, with {} cores{all} and {} in all",
        demand.nodes,
        ByteSize(memory),
        room.len(),
        total.cores,
        ByteSize(total.memory),
    )
}

/// See [`Demand::memory_at_home`].
pub fn memory_at_home(view: &View, node: Size) -> u64 {
    let peak = view.counters.peak_memory_bytes.min(node.memory);
    if peak > node.memory / SPARE_MEMORY { peak } else { 0 }
}

/// The options and settings that give a run the size of `demand`.
pub fn size_of(demand: &Demand, options: &RunOptions) -> (RunOptions, Settings) {
    let options = RunOptions { nodes: demand.shape().nodes, ..options.clone() };
    let settings = options.settings(demand.node_size);
    (options, settings)
}

/// What a run would ask for at another size.
pub fn resized(demand: Demand, (options, settings): &(RunOptions, Settings)) -> Demand {
    Demand { nodes: options.nodes.into(), node_size: options.node_size(settings), ..demand }
}
