//! Settling the nodes, workers and memory that a submission leaves open.

use std::collections::HashSet;

use bytesize::ByteSize;
use ledgerline_api::options::{RunOptions, Size};
use ledgerline_api::sizing::{Shape, memory_per_core};
use ledgerline_core::control::Settings;
use ledgerline_queue::{Demand, Room};
use ledgerline_registry::{Edit, Registry, Stage};

use super::{Live, schedule};

/// The machines that take work whenever they are up.
fn enrolled(registry: &Registry) -> Room {
    let machines = registry.members().filter(|&(id, _)| registry.is_active(id));
    machines.map(|(id, machine)| (id, machine.profile.size)).collect()
}

/// Refuses a run that could not start even on an empty cluster, and names the `options` that could make it fit.
pub fn check_fits(registry: &Registry, demand: &Demand, options: &str) -> Result<(), String> {
    let room = enrolled(registry);
    if demand.place(&room).is_none() {
        let Size { cores, memory } = demand.node_size;
        let total = |part: fn(&Size) -> u64| room.values().map(part).fold(0, u64::saturating_add);
        return Err(format!(
            "the run could never start. It has {} nodes, each with --workers {cores} and {}, and the cluster has {} \
             machines, with {} cores and {} in all: lower {options}",
            demand.nodes,
            ByteSize(memory),
            room.len(),
            total(|size| size.cores.into()),
            ByteSize(total(|size| size.memory)),
        ));
    }
    Ok(())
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

    /// Fits queued runs anew to the machines that are up, if the cluster chose their sizes and has shrunk since.
    pub(super) fn refits(&self, registry: &Registry) -> Vec<Edit> {
        let capacity = self.capacity(registry);
        if capacity.is_empty() || !self.is_settled() {
            return Vec::new();
        }
        let open = registry.runs.iter().filter(|(_, run)| run.spec.options.fit_to.is_some() && run.has_never_started());
        let too_large = open.filter(|&(&id, run)| schedule::demand(id, run).place(&capacity).is_none());
        let refit = too_large.filter_map(|(&id, run)| {
            let (options, settings) = self.settle(registry, &run.owner, run.spec.options.clone());
            let differs = (&options, &settings) != (&run.spec.options, &run.spec.settings);
            differs.then(|| Edit::Refit(id, Box::new((options, settings))))
        });
        refit.collect()
    }
}

/// The cores of one modeler, if all who have a run queued or under way get the same.
fn fair_share(registry: &Registry, owner: &str, machines: &[Size]) -> u32 {
    let unfinished = registry.runs.values().filter(|run| !matches!(run.stage, Stage::Ended(_)));
    let owners: HashSet<&str> = unfinished.map(|run| run.owner.as_str()).chain([owner]).collect();
    machines.iter().map(|size| size.cores).fold(0, u32::saturating_add) / owners.len() as u32
}
