//! Settling the nodes, workers and memory that a submission leaves open.

use std::collections::HashSet;

use bytesize::ByteSize;
use ledgerline_api::RunId;
use ledgerline_api::options::{RunOptions, Size};
use ledgerline_api::sizing::{Shape, memory_per_core};
use ledgerline_core::NodeId;
use ledgerline_core::control::Settings;
use ledgerline_queue::{Demand, Room};
use ledgerline_registry::{Edit, Registry, Run, Stage};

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
    /// The options with the node count, and the nodes' settings.
    pub(super) fn settle(&self, registry: &Registry, owner: &str, options: RunOptions) -> (RunOptions, Settings) {
        let enrolled = enrolled(registry);
        let up = Some(self.capacity(registry)).filter(|up| !up.is_empty() && self.is_settled());
        let machines = Vec::from_iter(up.as_ref().unwrap_or(&enrolled).values().copied());
        let Shape { nodes, workers } = match options.fit_to {
            Some(job) => job.fit(&machines, fair_share(registry, owner, &machines), options.copies, options.workers),
            None => Shape { nodes: options.nodes, workers: options.workers.unwrap_or(1) },
        };
        let memory = memory_per_core(&Vec::from_iter(enrolled.into_values())).saturating_mul(workers.into());
        let options = RunOptions { nodes, ..options };
        let settings = options.settings(Size { cores: workers, memory });
        (options, settings)
    }

    /// A size for the machines that are up, if the cluster chose the run's size and has shrunk too far for it since.
    pub(super) fn refit(&self, registry: &Registry, id: RunId, run: &Run) -> Option<(RunOptions, Settings)> {
        run.spec.options.fit_to?;
        let (capacity, demand) = (self.capacity(registry), schedule::demand(id, run));
        if capacity.is_empty() || !self.is_settled() || demand.place(&capacity).is_some() {
            return None;
        }
        let (options, settings) = self.settle(registry, &run.owner, run.spec.options.clone());
        // The user's --memory may leave room for fewer nodes than the cores do.
        let demand = Demand { node_size: Size { cores: settings.workers, memory: settings.memory }, ..demand };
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

/// The cores of one modeler, if all who have a run queued or under way get the same.
fn fair_share(registry: &Registry, owner: &str, machines: &[Size]) -> u32 {
    let unfinished = registry.runs.values().filter(|run| !matches!(run.stage, Stage::Ended(_)));
    let owners: HashSet<&str> = unfinished.map(|run| run.owner.as_str()).chain([owner]).collect();
    machines.iter().map(|size| size.cores).fold(0, u32::saturating_add) / owners.len() as u32
}
