//! Counting the machines' ports for nodes. Each process of a run or a repair takes one, also if it takes no core.
//!
//! A process that finds none tries the other machines, so only the sum counts.

use ledgerline_api::RunId;
use ledgerline_registry::{Registry, Run};

use super::Live;

/// The ports of the machines that work.
pub struct Ports {
    all: u64,
    /// Those of the machine that has the most.
    most: u64,
    taken: u64,
}

fn processes(run: &Run) -> u64 {
    let nodes = run.spec.options.nodes.max(run.record().map_or(0, |record| record.processes()));
    u64::from(nodes).max(run.copies() as u64)
}

impl Ports {
    /// Whether a run's processes fit. Keepers must leave a machine's ports free, for the nodes of one that is lost. If
    /// nothing else has a port, the run may try, and will say what it lacks.
    pub fn fit(&self, run: &Run) -> bool {
        let spare = if run.copies() > run.spec.options.nodes.into() { self.most } else { 0 };
        self.taken == 0 || self.taken + processes(run) + spare <= self.all
    }

    /// Takes them if they fit, and says whether they do.
    pub fn take(&mut self, run: &Run) -> bool {
        let fit = self.fit(run);
        self.taken += if fit { processes(run) } else { 0 };
        fit
    }
}

impl Live {
    /// The ports, with those of the runs under way taken, and those of the repairs if `with_repairs`.
    pub(super) fn ports(&self, registry: &Registry, with_repairs: bool) -> Ports {
        let machines = self.working(registry).filter(|it| it.profile.size.cores > 0 || with_repairs);
        let counts = Vec::from_iter(machines.map(|it| it.profile.ports.unwrap_or(u32::MAX).into()));
        let active = self.runs.iter().filter(|(_, active)| with_repairs || !active.repairs);
        let taken = |(id, _): (&RunId, _)| registry.runs.get(id).map_or(0, processes);
        let most = counts.iter().copied().filter(|&count| count < u32::MAX.into()).max().unwrap_or(0);
        Ports { all: counts.iter().sum(), most, taken: active.map(taken).sum() }
    }
}
