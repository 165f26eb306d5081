//! Failed and cancelled runs. Their saves stay on their machines, and their files in the cluster, until they are
//! removed. Resuming one puts it back in the queue, and its coordinator starts from its last record.

use std::time::SystemTime;

use ledgerline_api::{Line, Reply, RunId};
use ledgerline_coordinator::{MachineId, Outcome, Record};
use ledgerline_core::NodeId;
use ledgerline_queue::Allotment;
use ledgerline_registry::{Edit, Registry, Run};
use ledgerline_results::FIRST_RELEASE;
use ledgerline_wire::credentials::Role;

use super::requests::may_change;
use super::{Leader, Live};

impl Leader {
    /// A run that has not ended is left as it is, which makes the request safe to repeat.
    pub(super) async fn resume(&self, role: &Role, id: RunId) -> Result<Reply, String> {
        let (has_ended, is_driven) = self.with_run(id, |live, _, run| {
            may_change(role, id, run)?;
            match run.ending() {
                Some(ending) if ending.outcome == Outcome::Complete => Err(format!("run {id} is complete")),
                Some(ending) if !ending.resumable => Err(format!(
                    "run {id} ended under release {FIRST_RELEASE}, which deleted its saves: submit it again"
                )),
                Some(_) => run.spec.package.check_release().map(|()| (true, live.runs.contains_key(&id))),
                None => Ok((false, true)),
            }
        })?;
        if has_ended && is_driven {
            return Ok(Reply::Later("the run's nodes are still being stopped".into()));
        } else if has_ended {
            let line = Line { at: SystemTime::now(), printed: false, text: format!("resumed by {role}") };
            self.commit(Edit::Resume(id, line)).await;
            self.requeue.notify_one();
        }
        self.run(id)
    }
}

fn kept_save(run: &Run) -> Option<&Record> {
    run.kept.as_deref().filter(|record| record.save().is_some())
}

/// Where a stopped run's nodes have their saves, and so will restart.
pub(super) fn saved_on(run: &Run) -> Allotment {
    let mut machines = Allotment::new();
    let seats =
        kept_save(run).into_iter().flat_map(|record| (0..run.spec.plan.nodes).flat_map(|it| record.machine(it)));
    seats.for_each(|machine| *machines.entry(machine).or_default() += 1);
    machines
}

impl Live {
    /// A stopped run that would lose part of its save if `machine`, which is up, were switched off. No node runs that
    /// could copy it elsewhere.
    pub(super) fn stopped_run_that_needs(&self, registry: &Registry, machine: MachineId) -> Option<RunId> {
        let works = |id| id != machine && registry.is_active(id) && self.session(id).is_some();
        let needs = |run: &Run, record: &Record| {
            (0..run.spec.plan.nodes).any(|node: NodeId| {
                let disks = || [&node].into_iter().chain(record.holders(node)).flat_map(|&disk| record.machine(disk));
                disks().any(|id| id == machine) && !disks().any(works)
            })
        };
        self.session(machine)?;
        registry.runs.iter().find(|(_, run)| kept_save(run).is_some_and(|it| needs(run, it))).map(|(&id, _)| id)
    }
}
