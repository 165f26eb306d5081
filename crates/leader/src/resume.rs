//! Failed and cancelled runs. Their saves stay on their machines, and their files in the cluster, until they are
//! removed. Resuming one puts it back in the queue, and its coordinator starts from its last record.

use std::time::SystemTime;

use ledgerline_api::options::RunOptions;
use ledgerline_api::{Line, Reply, RunId};
use ledgerline_coordinator::{Outcome, Record};
use ledgerline_core::NodeId;
use ledgerline_queue::{Allotment, Demand};
use ledgerline_registry::{Edit, Run};
use ledgerline_results::FIRST_RELEASE;
use ledgerline_wire::credentials::Role;

use super::requests::may_change;
use super::{Leader, schedule, sizes};

impl Leader {
    /// A run that has not ended is left as it is, which makes the request safe to repeat.
    pub(super) async fn resume(&self, role: &Role, id: RunId, nodes: Option<NodeId>) -> Result<Reply, String> {
        let (has_ended, is_driven, nodes) = self.with_run(id, |live, registry, run| {
            may_change(role, id, run)?;
            let before = run.spec.options.nodes;
            let nodes = nodes.unwrap_or(before);
            match run.ending() {
                Some(ending) if ending.outcome == Outcome::Complete => Err(format!("run {id} is complete")),
                Some(ending) if !ending.resumable => Err(format!(
                    "run {id} ended under release {FIRST_RELEASE}, which deleted its saves: submit it again"
                )),
                Some(_) => {
                    run.spec.package.check_release()?;
                    if nodes != before {
                        RunOptions { nodes, ..run.spec.options.clone() }.check()?;
                        let demand = Demand { nodes: nodes.into(), ..schedule::demand(id, run) };
                        sizes::check_fits(registry, &demand, "--nodes")?;
                    }
                    Ok((true, live.under_way(id).is_some(), nodes))
                }
                None if nodes != before => Err(format!(
                    "run {id} has not ended, so its node count stays {before}: `ledgerline cancel {id}` first"
                )),
                None => Ok((false, true, nodes)),
            }
        })?;
        if has_ended && is_driven {
            return Ok(Reply::Later("the run's nodes are still being stopped".into()));
        } else if has_ended {
            let line = Line { at: SystemTime::now(), printed: false, text: format!("resumed by {role}") };
            self.commit(Edit::Resume(id, nodes, line)).await;
            self.requeue.notify_one();
        }
        self.run(id)
    }
}

/// Whether the run has yet to commit a save with the node count that it has been given.
pub(super) fn changes_count(record: &Record, options: &RunOptions) -> bool {
    record.saved_layout().nodes() != options.nodes
}

/// Where a stopped run's nodes have their folders, and so will restart. Under another node count they go anywhere.
pub(super) fn saved_on(run: &Run) -> Allotment {
    let (options, mut machines) = (&run.spec.options, Allotment::new());
    if let Some(record) = run.kept.as_deref().filter(|record| !changes_count(record, options)) {
        (0..options.nodes).flat_map(|node| record.machine(node)).for_each(|id| *machines.entry(id).or_default() += 1);
    }
    // A run that was stopped before all of its nodes had a machine is placed anew.
    if machines.values().sum::<u32>() == u32::from(options.nodes) { machines } else { Allotment::new() }
}
