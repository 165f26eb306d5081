//! Settling the nodes, workers and memory that a submission leaves open.

use std::collections::HashMap;
use std::time::Duration;

use bytesize::ByteSize;
use ledgerline_api::RunId;
use ledgerline_api::options::{RunOptions, Size};
use ledgerline_api::sizing::{JobSize, Shape, memory_per_core};
use ledgerline_core::NodeId;
use ledgerline_core::control::Settings;
use ledgerline_queue::{Claim, Demand, Room, Shares};
use ledgerline_registry::{Edit, Registry, Run, Spec, Stage};

use super::files::COPIES;
use super::{Live, schedule};

/// The machines that take work whenever they are up.
fn enrolled(registry: &Registry) -> Room {
    let machines = registry.members().filter(|&(id, _)| registry.is_active(id));
    machines.map(|(id, machine)| (id, machine.profile.size)).collect()
}

/// Refuses a run that could not start even on an empty cluster, and names the `options` that could make it fit.
pub fn check_fits(registry: &Registry, demand: &Demand, options: &str) -> Result<(), String> {
    let room = enrolled(registry);
    match demand.place(&room) {
        Some(_) => Ok(()),
        None => {
            Err(format!("the run could never start. {}: lower {options}", compare(demand, "the cluster has", &room)))
        }
    }
}

/// The size of `spec` with the memory that the cluster would give its nodes today, if the cluster chose their memory,
/// and they fit its machines only so.
pub fn with_less_memory(registry: &Registry, id: RunId, run: &Run, spec: &Spec) -> Option<(RunOptions, Settings)> {
    let room = enrolled(registry);
    let fits = |size: &_| resized(schedule::demand(id, run), size).place(&room).is_some();
    if spec.options.memory.is_some() || fits(&(spec.options.clone(), spec.settings.clone())) {
        return None;
    }
    let shape = Shape { nodes: spec.options.nodes, workers: spec.settings.workers };
    Some(shaped(spec.options.clone(), shape, memory_per_core(&Vec::from_iter(room.values().copied())))).filter(fits)
}

/// What a run needs, beside the `room` that `there_are`.
fn compare(demand: &Demand, there_are: &str, room: &Room) -> String {
    let Size { cores, memory } = demand.node_size;
    let total = room.values().copied().fold(Size::default(), Size::plus);
    format!(
        "It has {} nodes, each with --workers {cores} and {}, and {there_are} {} machines, with {} cores and {} in all",
        demand.nodes,
        ByteSize(memory),
        room.len(),
        total.cores,
        ByteSize(total.memory),
    )
}

impl Live {
    /// The options with the node count, and the nodes' settings. The queue settles them again when the run starts.
    pub(super) fn settle(
        &self,
        registry: &Registry,
        id: RunId,
        owner: &str,
        options: RunOptions,
    ) -> (RunOptions, Settings) {
        let enrolled = enrolled(registry);
        let up = Some(self.capacity(registry)).filter(|up| !up.is_empty() && self.is_settled());
        let machines = Vec::from_iter(up.as_ref().unwrap_or(&enrolled).values().copied());
        let shape = match options.fit_to {
            Some(job) => {
                let own = Claim { owner, core_seconds: job.core_seconds as f64 };
                let others = self.claims(registry).filter(|&(other, _)| other != id);
                let shares = Shares::new(cores(&machines), others.map(|(_, claim)| claim).chain([own]));
                job.fit(&machines, shares.of(job.core_seconds), options.copies, options.workers)
            }
            None => Shape { nodes: options.nodes, workers: options.workers.unwrap_or(1) },
        };
        shaped(options, shape, memory_per_core(&Vec::from_iter(enrolled.into_values())))
    }

    /// The runs that are queued or under way, with their claims.
    fn claims<'a>(&self, registry: &'a Registry) -> impl Iterator<Item = (RunId, Claim<'a>)> {
        registry.runs.iter().filter(|(_, run)| run.ending().is_none()).map(|(&id, run)| {
            let done = self.under_way(id).and_then(|active| active.view.fraction()).unwrap_or(0.0);
            let all = run.spec.options.fit_to.map_or(0, |job| job.core_seconds);
            (id, Claim { owner: &run.owner, core_seconds: all as f64 * (1.0 - done).max(0.0) })
        })
    }

    /// The sizes that the runs which have never started would get now, where the cluster chooses them.
    ///
    /// A run that doesn't fit the free cores is shaped to them, once nothing has started for as long as that would cost
    /// it. So it loses at most twice what it would by the better choice. It never gives up a copy of its saves for that.
    pub(super) fn sizes_now(
        &self,
        registry: &Registry,
        standstill: Duration,
    ) -> HashMap<RunId, (RunOptions, Settings)> {
        let capacity = self.capacity(registry);
        if capacity.is_empty() || !self.is_settled() {
            return HashMap::new();
        }
        let free = Room::from_iter(capacity.iter().map(|(&id, size)| (id, size.minus(self.used_of(id)))));
        let rooms = [&capacity, &free].map(|room| Vec::from_iter(room.values().copied()));
        let shares = Shares::new(cores(&rooms[0]), self.claims(registry).map(|(_, claim)| claim));
        let memory = memory_per_core(&Vec::from_iter(enrolled(registry).into_values()));
        // Thousands of runs may wait, and few of them differ.
        let mut shapes = HashMap::new();
        let size = |(&id, run): (&RunId, &Run)| {
            let (options, is_new) = (&run.spec.options, matches!(run.stage, Stage::Queued) && run.kept.is_none());
            let job = options.fit_to.filter(|_| is_new)?;
            let cores = job.wants(shares.of(job.core_seconds), memory);
            let key = (cores, job.single_threaded, options.copies, options.workers, options.memory);
            let [whole, left] = *shapes.entry(key).or_insert_with(|| {
                let (job, demand) = (JobSize { cores, memory: 0, ..job }, schedule::demand(id, run));
                let fits = |shape, room| resized(demand.clone(), &shaped(options.clone(), shape, memory)).place(room);
                let [whole, left] = rooms.each_ref().map(|room| job.fit(room, cores, options.copies, options.workers));
                let is_needed = fits(whole, &free).is_none();
                [fits(whole, &capacity).map(|_| whole), fits(left, &free).filter(|_| is_needed).map(|_| left)]
            });
            let (whole, seconds) = (whole?, |shape: Shape| job.core_seconds as f64 / f64::from(shape.cores()));
            // The pairs also take the cores that are otherwise left spare, so a run never waits for them.
            let pairs = job.paired(whole, capacity.len()).filter(|_| options.workers.is_none());
            let pairs = pairs.map(|shape| shaped(options.clone(), shape, memory));
            if let Some(size) = pairs.filter(|size| resized(schedule::demand(id, run), size).place(&free).is_some()) {
                return Some((id, size));
            }
            let is_worth_it = |&left: &Shape| {
                job.core_seconds > 0
                    && left.nodes >= whole.nodes.min(options.copies.into())
                    && left.cores() >= job.wants(0, memory)
                    && seconds(left) - seconds(whole) <= standstill.as_secs_f64()
            };
            Some((id, shaped(options.clone(), left.filter(is_worth_it).unwrap_or(whole), memory)))
        };
        registry.runs.iter().filter_map(size).collect()
    }

    /// A size for the machines that are up, if the cluster chose the run's size and has shrunk too far for it since.
    pub(super) fn refit(&self, registry: &Registry, id: RunId, run: &Run) -> Option<(RunOptions, Settings)> {
        if run.spec.options.fit_to.is_none() {
            return with_less_memory(registry, id, run, &run.spec);
        }
        let (capacity, demand) = (self.capacity(registry), schedule::demand(id, run));
        if capacity.is_empty() || !self.is_settled() || demand.place(&capacity).is_some() {
            return None;
        }
        let size = self.settle(registry, id, &run.owner, run.spec.options.clone());
        // The user's --memory may leave room for fewer nodes than the cores do.
        let (demand, (options, settings)) = (resized(demand, &size), size);
        let fits = |&nodes: &NodeId| Demand { nodes: nodes.into(), ..demand.clone() }.place(&capacity).is_some();
        let nodes = (options.nodes.min(COPIES as NodeId)..=options.nodes).rev().find(fits)?;
        Some((RunOptions { nodes, ..options }, settings))
    }

    /// The new sizes of the queued runs that need one.
    pub(super) fn refits(&self, registry: &Registry) -> Vec<Edit> {
        let queued = registry.runs.iter().filter(|(_, run)| matches!(run.stage, Stage::Queued));
        queued.filter_map(|(&id, run)| Some(Edit::Refit(id, self.refit(registry, id, run)?.into()))).collect()
    }

    /// If a run could not start even with all machines that are up idle: why, and what would help.
    pub(super) fn why_too_large(&self, registry: &Registry, id: RunId, run: &Run) -> Option<String> {
        let (demand, capacity, enrolled) = (schedule::demand(id, run), self.capacity(registry), enrolled(registry));
        if demand.place(&capacity).is_some() {
            return None;
        }
        let fewer = format!("`ledgerline cancel {id}` and `ledgerline resume {id} --nodes N` with fewer");
        Some(if capacity.is_empty() {
            "too few machines are up for it".into()
        } else if demand.place(&enrolled).is_some() {
            let sizes = compare(&demand, "there are", &capacity);
            format!("too few machines are up for it. {sizes}: bring the others back, or {fewer}")
        } else {
            let sizes = compare(&demand, "the cluster now has", &enrolled);
            format!("it can never start on this cluster. {sizes}: add machines, or {fewer}")
        })
    }
}

fn cores(machines: &[Size]) -> u32 {
    machines.iter().map(|size| size.cores).fold(0, u32::saturating_add)
}

fn shaped(options: RunOptions, Shape { nodes, workers }: Shape, memory_per_core: u64) -> (RunOptions, Settings) {
    let options = RunOptions { nodes, ..options };
    let settings = options.settings(Size { cores: workers, memory: memory_per_core.saturating_mul(workers.into()) });
    (options, settings)
}

/// What a run would ask for at another size.
pub fn resized(demand: Demand, (options, settings): &(RunOptions, Settings)) -> Demand {
    Demand {
        nodes: options.nodes.into(),
        node_size: Size { cores: settings.workers, memory: settings.memory },
        ..demand
    }
}
