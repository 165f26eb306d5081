//! Counting the machines' ports for nodes. Each process of a run or a repair takes one, also if it takes no core.
//!
//! A process that finds none tries the other machines, so only the sum counts. Ports that come free are kept for a repair
//! that waits for them, and then for the first run that had its cores and not its ports.

use ledgerline_api::RunId;
use ledgerline_queue::Allotment;
use ledgerline_registry::{Registry, Run, Stage};

use super::Live;

/// Whom ports are kept for.
#[derive(Default)]
pub struct KeptPorts {
    pub for_repair: Option<RunId>,
    pub for_start: Option<RunId>,
}

fn processes(run: &Run) -> u64 {
    let nodes = run.spec.options.nodes.max(run.record().map_or(0, |record| record.processes()));
    u64::from(nodes).max(run.copies() as u64)
}

fn ports_of(registry: &Registry, runs: impl IntoIterator<Item = RunId>) -> u64 {
    runs.into_iter().filter_map(|id| registry.runs.get(&id)).map(processes).sum()
}

impl Live {
    /// Whether the ports suffice for a repair of this run. If nothing has any, it may try, and will say what it lacks.
    pub(super) fn has_ports_for_repair(&self, registry: &Registry, id: RunId) -> bool {
        let ports = self.working(registry).map(|it| u64::from(it.profile.ports.unwrap_or(u32::MAX)));
        self.runs.is_empty() || ports_of(registry, self.runs.keys().copied().chain([id])) <= ports.sum()
    }

    /// The same for a start, beside those of `starting`. Keepers must leave as many free as the smallest machine has,
    /// for nodes that move.
    pub(super) fn has_ports_for_start(&self, registry: &Registry, id: RunId, starting: &[RunId]) -> bool {
        let machines = self.working(registry).filter(|it| it.profile.size.cores > 0);
        let ports = Vec::from_iter(machines.map(|it| it.profile.ports));
        let run = &registry.runs[&id];
        let spare = ports.iter().flatten().min().filter(|_| run.copies() > run.spec.options.nodes.into());
        let KeptPorts { for_repair, for_start } = self.kept_ports;
        let busy = self.runs.keys().chain(starting).copied();
        let is_idle = busy.clone().all(|other| other == id);
        let others = busy.chain(for_repair).chain(for_start).filter(|&other| other != id);
        let needed = ports_of(registry, others) + processes(run) + u64::from(spare.copied().unwrap_or(0));
        is_idle || needed <= ports.iter().map(|it| u64::from(it.unwrap_or(u32::MAX))).sum()
    }

    /// Takes out of `starts` the runs that must wait for ports.
    pub(super) fn fit_to_ports(&mut self, registry: &Registry, starts: &mut Vec<(RunId, Allotment)>) {
        let is_queued = |id: &RunId| registry.runs.get(id).is_some_and(|run| matches!(run.stage, Stage::Queued));
        self.kept_ports.for_start = self.kept_ports.for_start.filter(is_queued);
        starts.sort_by_key(|&(id, _)| Some(id) != self.kept_ports.for_start);
        let mut starting = Vec::new();
        for &(id, _) in &*starts {
            if self.has_ports_for_start(registry, id, &starting) {
                starting.push(id);
                self.kept_ports.for_start.take_if(|kept| *kept == id);
            } else {
                self.kept_ports.for_start.get_or_insert(id);
            }
        }
        starts.retain(|(id, _)| starting.contains(id));
    }
}
