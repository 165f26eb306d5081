//! Failed and cancelled runs. Their saves stay on their machines, and their files in the cluster, until they are
//! removed. Resuming one puts it back in the queue, and its coordinator starts from its last record.

use std::collections::HashSet;
use std::net::SocketAddr;
use std::sync::Arc;

use ledgerline_api::options::RunOptions;
use ledgerline_api::package::Package;
use ledgerline_api::{Line, Reply, RunId, RunView};
use ledgerline_coordinator::{Cause, Outcome, Record, View};
use ledgerline_core::NodeId;
use ledgerline_core::control::Settings;
use ledgerline_registry::{Edit, Ending, Log, Registry, Run, Spec};
use ledgerline_results::FIRST_RELEASE;
use ledgerline_wire::credentials::Role;

use super::requests::{may_change, owner_name};
use super::{Leader, Live, drain, schedule, sizes};

impl Leader {
    /// Fails the runs that an upgrade has cut off for good, before any node touches their saves.
    pub(super) async fn end_outdated_runs(&self) {
        let outdated = self.group.peek(|registry| {
            let live = registry.runs.iter().filter(|(_, run)| run.ending().is_none());
            Vec::from_iter(live.filter_map(|(&id, run)| Some((id, run.check_release().err()?))))
        });
        for (id, error) in outdated {
            let outcome = Outcome::Failed { error, cause: Cause::Other, missing_tiles: Vec::new() };
            self.commit(Edit::End(id, Ending::new(outcome, View::default(), Vec::new()).into(), Log::default())).await;
        }
    }

    /// Takes back the inputs of a run that no machine which answers has.
    pub(super) async fn restock(
        self: &Arc<Self>,
        role: &Role,
        id: RunId,
        sources: &[SocketAddr],
    ) -> Result<Reply, String> {
        let (spec, copies, wanted) = self.with_run(id, |_, _, run| {
            may_change(role, id, run)?;
            let may_go_on = run.ending().is_none_or(|ending| ending.resumable) && run.check_resumable().is_ok();
            // The reply has a client read the paths that the run names, which an admin must not do on a modeler's word.
            let is_owner = owner_name(role) == Ok(&run.owner);
            let wanted = run.spec.package.shipped().filter(|_| is_owner && may_go_on);
            Ok((run.spec.clone(), run.copies(), Vec::from_iter(wanted)))
        })?;
        let mut lost = self.without_answering_holder(wanted.clone()).await;
        let unanswered = HashSet::<_>::from_iter(lost.iter().copied());
        lost.extend(self.without_sound_copy(wanted.into_iter().filter(|it| !unanswered.contains(it)).collect()).await);
        Ok(match self.take_inputs(&lost, copies, sources).await {
            Ok(_) => Reply::Done,
            // Its variables may hold secrets.
            Err(Reply::Lacking(lacking)) => {
                Reply::Lost(Package { env: Vec::new(), ..spec.package.clone() }.into(), lacking)
            }
            Err(later) => later,
        })
    }

    /// A run that has not ended is left as it is, which makes the request safe to repeat.
    pub(super) async fn resume(&self, role: &Role, id: RunId, nodes: Option<NodeId>) -> Result<Reply, String> {
        let size = self.with_run(id, |live, registry, run| {
            may_change(role, id, run)?;
            let before = run.spec.options.nodes;
            match run.ending() {
                Some(ending) if ending.outcome == Outcome::Complete => Err(format!("run {id} is complete")),
                Some(ending) if !ending.resumable => Err(format!(
                    "run {id} ended under release {FIRST_RELEASE}, which deleted its saves: submit it again"
                )),
                Some(_) => {
                    run.check_resumable()?;
                    live.check_drains(registry, &run.spec.options)?;
                    live.size_on_resume(registry, id, run, nodes).map(Some)
                }
                None if nodes.is_some_and(|nodes| nodes != before) => Err(format!(
                    "run {id} has not ended, so its node count stays {before}: `ledgerline cancel {id}` first"
                )),
                None => Ok(None),
            }
        })?;
        if let Some((options, settings)) = size {
            if self.live.lock().under_way(id).is_some() {
                return Ok(Reply::Later("the run's nodes are still being stopped".into()));
            }
            let line = Line::event(format!("resumed by {role}"));
            let nodes = options.nodes;
            self.commit(Edit::Refit(id, Box::new((options, settings)))).await;
            self.commit(Edit::Resume(id, nodes, line)).await;
            self.requeue.notify_one();
        }
        self.with_run(id, |live, registry, run| {
            let view = live.run_view(registry, id, run, true);
            // The queue has yet to look at the run, so only its size can be known to hold it up.
            let waiting = view.waiting.as_ref().and_then(|_| {
                let machines = live.machines(registry);
                machines.why_too_large(&machines.demand(registry, id, run))
            });
            Ok(Reply::Run(RunView { waiting, ..view }.into()))
        })
    }
}

impl Live {
    /// A count that the user gives is kept from then on. One that the cluster chose follows the machines that are up.
    fn size_on_resume(
        &self,
        registry: &Registry,
        id: RunId,
        run: &Run,
        nodes: Option<NodeId>,
    ) -> Result<(RunOptions, Settings), String> {
        let given = nodes.map(|nodes| run.spec.with_nodes(nodes));
        let spec @ Spec { options, settings, .. } = given.as_ref().unwrap_or(&run.spec);
        let (size, machines) = ((options.clone(), settings.clone()), self.machines(registry));
        let demand = sizes::resized(schedule::demand(id, run), &size);
        if options.fit_to.is_some() {
            return Ok(machines.refit(&demand, spec).unwrap_or(size));
        }
        options.check()?;
        let size = machines.refit(&demand, spec).unwrap_or(size);
        machines
            .check_fits(&sizes::resized(demand, &size), "--nodes")
            .map_err(|why| why + &drain::note_on_drained(registry))?;
        Ok(size)
    }
}

/// Whether the run has yet to commit a save with the node count that it has been given.
pub(super) fn changes_count(record: &Record, options: &RunOptions) -> bool {
    record.saved_layout().nodes() != options.nodes
}
