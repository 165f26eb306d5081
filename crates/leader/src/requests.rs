//! Answering clients.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use ledgerline_api::{Location, Reply, Request, RunId, RunView};
use ledgerline_coordinator::{MachineId, Outcome};
use ledgerline_core::{Incarnation, NodeId};
use ledgerline_registry::session::{Answer, Ask};
use ledgerline_registry::{ADMIN, Edit, Ending, Log, Obstacle, Registry, Removal, Run, Stage};
use ledgerline_wire::credentials::Role;

use super::files::COPIES;
use super::runner::Input;
use super::{Leader, Live, deletion};

/// How long an answer to [`Request::Wait`] is held back.
const WAIT: Duration = Duration::from_secs(1);

/// How many runs are listed each time that the locks are taken.
const LISTED_AT_ONCE: usize = 256;

/// A reply, or the reason for a refusal.
type Verdict = Result<Reply, String>;

impl Leader {
    /// The reply to a client's request, or `None` if this leader steps down first.
    pub async fn answer(self: Arc<Self>, role: &Role, request: Request) -> Option<Reply> {
        self.live.lock().load.requests += 1;
        let (leader, role, is_submission) = (self.clone(), role.clone(), matches!(request, Request::Submit(_)));
        // These confirm nothing. Agents find their leader by the first, and the last shows an admin what is up.
        let needs_anchor = !matches!(request, Request::Leader | Request::Witness(_) | Request::Cluster);
        let answer = async move {
            // A leader that has been cut off must not answer from a registry that has moved on.
            leader.confirm().await;
            leader.dispatch(&role, request).await.unwrap_or_else(Reply::Refused)
        };
        // What follows a commit must be done even if the client hangs up. Only a submission can take long before it.
        let answer = async {
            if is_submission { self.over.run_until_cancelled(answer).await } else { self.see_through(answer).await }
        };
        if needs_anchor { self.anchored(answer).await.map(|it| it.unwrap_or_else(Reply::Later)) } else { answer.await }
    }

    async fn dispatch(self: &Arc<Self>, role: &Role, request: Request) -> Verdict {
        // A revoked client may still find the leader. Otherwise it would never be told why it is refused.
        if !matches!(request, Request::Leader) && matches!(role, Role::Modeler(_)) {
            // A machine may know of a revocation that the registry has lost.
            self.hear_witnesses().await;
            if self.with(|live, registry| live.revoked(registry).includes(role)) {
                return Err(format!("the credentials of {role} have been revoked: ask the cluster's admin"));
            }
        }
        if matches!(request, Request::Submit(_) | Request::Runs)
            && let Some(doubt) = self.doubt_of_founding()
        {
            return Ok(Reply::Later(doubt));
        }
        match request {
            Request::Found => Ok(Reply::Done),
            Request::Witness(known) => Ok(self.hear_client(known)),
            Request::Leader => {
                let status = self.group.status().borrow().clone();
                let others = status.voters.iter().filter(|&&voter| Some(voter) != status.leader);
                Ok(Reply::Leading(others.map(|voter| voter.address).collect()))
            }
            Request::Cluster => Ok(Reply::Cluster(self.cluster_view().into())),
            Request::Locate(blobs) => self.locate(&blobs),
            Request::Submit(submission) => self.submit(owner_name(role)?, *submission).await,
            Request::Runs => Ok(Reply::Runs(self.runs().await)),
            Request::Run(id) => self.run(id, false).await,
            Request::Wait(id) => {
                let _ = tokio::time::timeout(WAIT, self.ended_or_delivered(id)).await;
                self.run(id, true).await
            }
            Request::Log(id, from) => self.log(id, from),
            Request::NodeLog(id, node) => self.node_log(id, node).await,
            Request::Timeline(id) => self.timeline(id).await,
            Request::Names(id, tiles) => self.tile_names(id, &tiles).await,
            Request::Results(id) => self.results(id),
            Request::EarlyParts(id) => self.early_parts(id),
            Request::Cancel(id) => self.cancel(role, id).await,
            Request::Resume(id, nodes, outputs) => {
                if !outputs.is_empty() && self.with_run(id, |_, _, run| may_change(role, id, run)).is_ok() {
                    self.commit(Edit::Outputs(id, outputs)).await;
                }
                self.resume(role, id, nodes).await
            }
            Request::Restock(id, sources) => self.restock(role, id, &sources).await,
            Request::Remove(id) => {
                if self.with_run(id, |_, _, run| may_change(role, id, run)).is_ok() {
                    self.await_last_work(id).await;
                }
                let why = self.with(|live, registry| live.asked_to_remove(registry, id));
                self.remove(role, id, why).await
            }
            Request::Discard(id) => self.remove(role, id, Removal::Forced).await,
            Request::RemoveLost(id) => self.remove_lost(role, id).await,
            Request::Move(id, node, incarnation) => self.move_node(role, id, node, incarnation),
            Request::Stand(name, standing) => self.set_standing(role, &name, standing).await,
            Request::AllowHigh(name, is_allowed) => self.allow_high(role, name, is_allowed).await,
            Request::Limit(limit) => self.set_limit(role, limit).await,
            Request::Revoke(name, revoked) => self.revoke(role, name, revoked).await,
        }
    }

    pub(super) fn with_run<T>(
        &self,
        id: RunId,
        look: impl FnOnce(&mut Live, &Registry, &Run) -> Result<T, String>,
    ) -> Result<T, String> {
        self.with(|live, registry| match registry.runs.get(&id) {
            Some(run) => look(live, registry, run),
            None if registry.is_removed(id) => Err(format!("run {id} has been removed")),
            None if (1..=registry.last_run).contains(&id) => Err(format!(
                "the registry has lost run {id}. What machines have of it stays until the admin gives `ledgerline rm {id}`"
            )),
            None => Err(format!("there is no run {id}: `ledgerline ps` lists the runs")),
        })
    }

    fn locate(&self, blobs: &[ledgerline_blobs::Blob]) -> Verdict {
        // A flood has two more, which describe its chunks.
        if blobs.len() > ledgerline_api::package::MAX_FILES + 2 {
            return Err(format!("a run has at most {} files", ledgerline_api::package::MAX_FILES));
        }
        self.with(|live, registry| {
            if live.working(registry).next().is_none() {
                return Ok(Reply::Later("no machine is up and takes work".into()));
            }
            live.spared.asked_about(blobs);
            let locate = |&blob: &ledgerline_blobs::Blob| {
                let mut put_on = live.sources(blob);
                let (held, holders) = (!put_on.is_empty(), put_on.clone());
                let homes = live.homes_for(registry, blob, COPIES, &[]).into_iter().map(|home| home.profile.address);
                put_on.extend(homes.filter(|home| !put_on.contains(home)).collect::<Vec<_>>());
                Location { held, holders, gone: live.is_gone(blob), put_on }
            };
            Ok(Reply::Located(blobs.iter().map(locate).collect()))
        })
    }

    /// It takes a few at a time, so that a long list holds nothing else up.
    async fn runs(&self) -> Vec<RunView> {
        let (reasons, mut views) = (self.with(|live, registry| live.reasons(registry)), Vec::<RunView>::new());
        loop {
            let more =
                self.with(|live, registry| {
                    let next = registry.runs.range(views.last().map_or(0, |last| last.id + 1)..).take(LISTED_AT_ONCE);
                    Vec::from_iter(next.map(|(&id, run)| {
                        live.view_with(registry, id, run, false, || reasons.of(live, registry, id, run))
                    }))
                });
            if more.is_empty() {
                return views;
            }
            views.extend(more);
            tokio::task::yield_now().await;
        }
    }

    /// A client that `awaits_store` goes on to wait for the run's last upload, if it has ended.
    async fn run(self: &Arc<Self>, id: RunId, awaits_store: bool) -> Verdict {
        let shown = self.with_run(id, |live, registry, run| {
            if awaits_store {
                live.await_last_upload(id, run);
            }
            Ok(live.run_view(registry, id, run, true))
        })?;
        self.await_list(id).await;
        Ok(Reply::Run(shown.into()))
    }

    async fn ended(&self, id: RunId) {
        let has_ended =
            |(): &()| self.group.peek(|registry| registry.runs.get(&id).is_none_or(|run| run.ending().is_some()));
        let _ = self.endings.subscribe().wait_for(has_ended).await;
    }

    /// A run that is delivered already must end, or its client would ask again at once.
    async fn ended_or_delivered(&self, id: RunId) {
        let is_delivered = || self.live.lock().runs.get(&id).is_some_and(|active| active.delivered.is_some());
        let (mut changes, was_delivered) = (self.endings.subscribe(), is_delivered());
        let delivered = async { while changes.changed().await.is_ok() && !is_delivered() {} };
        tokio::select! {
            () = self.ended(id) => {}
            () = delivered, if !was_delivered => {}
        }
    }

    fn log(&self, id: RunId, from: u64) -> Verdict {
        self.with_run(id, |_, _, run| {
            let first = from.max(run.log.dropped);
            let lines = run.log.lines.iter().skip((first - run.log.dropped) as usize).cloned().collect();
            Ok(Reply::Log { first, lines, ended: run.ending().is_some() })
        })
    }

    async fn node_log(&self, id: RunId, node: NodeId) -> Verdict {
        let sessions: Vec<_> =
            self.with_run(id, |live, _, run| has_node(id, run, node).map(|()| live.sessions().cloned().collect()))?;
        let tail = async |session: &Arc<super::sessions::Session>| match session.ask(Ask::Log(id, node)).await {
            Some(Ok(Answer::Log(text))) => Some((session.profile.name.clone(), text)),
            _ => None,
        };
        let mut logs: Vec<_> = join_all(sessions.iter().map(tail)).await.into_iter().flatten().collect();
        logs.sort();
        Ok(Reply::NodeLog(logs))
    }

    async fn timeline(&self, id: RunId) -> Verdict {
        let sessions: Vec<_> = self.with_run(id, |live, _, _| Ok(live.sessions().cloned().collect()))?;
        let answers = join_all(sessions.iter().map(|session| session.ask(Ask::LastEvents(id)))).await;
        let texts =
            answers.into_iter().filter_map(|it| if let Some(Ok(Answer::Log(text))) = it { Some(text) } else { None });
        match String::from_iter(texts) {
            none if none.is_empty() => Err(format!(
                "no machine that is up has events of run {id}. Only a run with --trace records them, and a complete one \
                 has them in its results"
            )),
            events => Ok(Reply::Timeline(ledgerline_host::log::timeline(&events))),
        }
    }

    fn results(&self, id: RunId) -> Verdict {
        self.with_run(id, |live, registry, run| {
            let view = live.run_view(registry, id, run, true);
            if view.results_lost {
                return Ok(Reply::Run(view.into()));
            }
            if let Some(parts) = live.delivered(id, run) {
                let locate = |&(part, machine): &_| {
                    let own = live.session(machine).map(|session| session.profile.address);
                    let others = live.sources(part).into_iter().filter(|&other| Some(other) != own);
                    (part, own.into_iter().chain(others).collect())
                };
                return Ok(Reply::Results(view.into(), parts.iter().map(locate).collect()));
            }
            let complete = run.ending().filter(|ending| ending.outcome == Outcome::Complete);
            let ending = complete.ok_or_else(|| format!("run {id} has no results: it is {}", view.state()))?;
            let parts = Vec::from_iter(ending.parts.iter().map(|&part| (part, live.sources(part))));
            Ok(match parts.iter().position(|(_, sources)| sources.is_empty()) {
                Some(node) => Reply::Later(format!("no machine that is up holds node {node}'s part of the results")),
                None => Reply::Results(view.into(), parts),
            })
        })
    }

    async fn cancel(self: &Arc<Self>, role: &Role, id: RunId) -> Verdict {
        // A run that was giving way may be back in the queue before it hears of this.
        let mut changes = self.endings.subscribe();
        loop {
            let (has_ended, queued) = self.with_run(id, |live, _, run| {
                may_change(role, id, run)?;
                let is_idle = live.under_way(id).map(|active| active.tell(Input::Cancel)).is_none();
                Ok((run.ending().is_some(), is_idle.then(|| run.last_view.clone().unwrap_or_default())))
            })?;
            if has_ended {
                return self.run(id, true).await;
            } else if let Some(view) = queued {
                let ending = Ending::new(Outcome::Cancelled, *view, Vec::new());
                self.commit(Edit::End(id, ending.into(), Log::default())).await;
                self.retire(id);
                return self.run(id, true).await;
            }
            let _ = changes.changed().await;
        }
    }

    pub(super) async fn remove(&self, role: &Role, id: RunId, why: Removal) -> Verdict {
        let not_ended = || format!("run {id} has not ended: cancel it first, or wait for it");
        let is_unknown =
            |registry: &Registry| (1..=registry.last_run).contains(&id) && !registry.runs.contains_key(&id);
        if self.group.peek(|registry| registry.is_removed(id)) {
            return Ok(Reply::Done);
        } else if *role == Role::Admin && self.group.peek(is_unknown) {
            return self.remove_lost(role, id).await;
        }
        let check = |live: &mut Live, registry: &Registry, run: &Run| {
            may_change(role, id, run)?;
            let permit = registry.may_remove(id, why).map_err(|obstacle| match obstacle {
                Obstacle::NotEnded | Obstacle::NotAged => not_ended(),
                Obstacle::Unstored => live.refusal_for_store(id, run),
            })?;
            Ok((Edit::Remove(permit), Vec::from_iter(run.needs().into_iter().chain(run.spec.package.shipped()))))
        };
        let blobs = match self.commit_checked(|| self.with_run(id, check)).await {
            Err(_) if self.group.peek(|registry| registry.is_removed(id)) => return Ok(Reply::Done),
            blobs => blobs?,
        };
        self.with(|live, registry| {
            // A resumption may have been committed first.
            if !registry.is_removed(id) {
                return Err(not_ended());
            }
            deletion::close(live.sessions(), registry, id);
            live.delete_unneeded(registry, blobs);
            Ok(Reply::Done)
        })
    }

    async fn remove_lost(&self, role: &Role, id: RunId) -> Verdict {
        if *role != Role::Admin {
            return Err(format!("only the admin may remove a lost run, and these credentials are for {role}"));
        } else if !self.group.peek(|registry| (1..=registry.last_run).contains(&id)) {
            return Err(format!("no run has had the number {id}"));
        }
        self.commit(Edit::RemoveUnknown(id)).await;
        self.with(|live, registry| {
            // Beside a later run of the number, a lost one's packing lists and saves go with that.
            if registry.is_removed(id) {
                deletion::close(live.sessions(), registry, id);
            }
        });
        Ok(Reply::Done)
    }

    fn move_node(&self, role: &Role, id: RunId, node: NodeId, incarnation: Incarnation) -> Verdict {
        self.with_run(id, |live, _, run| {
            may_change(role, id, run).and_then(|()| has_node(id, run, node))?;
            live.under_way(id)
                .ok_or_else(|| format!("run {id} is not under way"))?
                .tell(Input::Move(node, incarnation));
            Ok(Reply::Done)
        })
    }

    async fn allow_high(&self, role: &Role, name: String, is_allowed: bool) -> Verdict {
        if *role != Role::Admin {
            return Err(format!(
                "only the admin says who may use --priority high, and these credentials are for {role}"
            ));
        }
        Role::Modeler(name.clone()).check().map_err(|error| error.to_string())?;
        self.commit(Edit::AllowHigh(name, is_allowed)).await;
        self.requeue.notify_one();
        Ok(Reply::Done)
    }
}

impl Live {
    pub(super) fn run_view(&self, registry: &Registry, id: RunId, run: &Run, whole: bool) -> RunView {
        self.view_with(registry, id, run, whole, || self.reasons(registry).of(self, registry, id, run))
    }

    /// `why` says why it waits, if it does.
    fn view_with(
        &self,
        registry: &Registry,
        id: RunId,
        run: &Run,
        whole: bool,
        why: impl FnOnce() -> String,
    ) -> RunView {
        let ending = run.ending();
        let view = ending.map(|ending| &ending.view).or(self.under_way(id).map(|active| &active.view));
        let view = view.or(run.last_view.as_deref().filter(|_| run.started.is_some()));
        let mut view = view.cloned().unwrap_or_default();
        if let Some(record) = run.record().filter(|_| self.under_way(id).is_none()) {
            view.tasks_saved = view.tasks_saved.max(record.tasks_saved());
            view.counters.tasks_done = view.counters.tasks_done.max(view.tasks_saved);
            view.tasks_done = view.tasks_done.max(view.tasks_saved);
        }
        view.error = view.error.or_else(|| ending?.contents.first()?.error.clone());
        view.short_of_copies = self.parts_short(registry, id, run);
        if !whole {
            (view.nodes, view.missing_tiles, view.readout.map) = Default::default();
        }
        let mut shown = RunView {
            id,
            name: run.name.clone(),
            owner: run.owner.clone(),
            priority: registry.priority_of(run),
            nodes: run.spec.options.nodes,
            node_size: run.spec.node_size(),
            submitted: run.submitted,
            started: run.started,
            ended: ending.map(|ending| ending.at),
            waiting: matches!(run.stage, Stage::Queued).then(why),
            resumable: ending.is_some_and(|ending| ending.resumable) && run.check_resumable().is_ok(),
            provenance: whole.then(|| run.spec.package.provenance.clone().into()),
            outcome: ending.map(|ending| ending.outcome.clone()),
            is_delivered: self.delivered(id, run).is_some(),
            early_parts: run.early_parts.len(),
            results_lost: false,
            results_may_return: false,
            inputs_lost: None,
            notes: ending.filter(|_| whole).and_then(|it| Some(it.contents.first()?.notes.clone())).unwrap_or_default(),
            store: self.store_view(id, run),
            footprint: self.holdings.footprint(id, run),
            kept_for: registry.time_left(id),
            view,
        };
        self.show_losses(registry, run, &mut shown);
        if !whole {
            shown.view.missing_tiles.clear();
        }
        shown
    }

    /// The parts of a run that waits only for their copies.
    fn delivered(&self, id: RunId, run: &Run) -> Option<&[(ledgerline_blobs::Blob, MachineId)]> {
        self.runs.get(&id).filter(|_| run.ending().is_none())?.delivered.as_deref()
    }
}

pub(super) fn owner_name(role: &Role) -> Result<&str, String> {
    match role {
        Role::Modeler(name) => Ok(name),
        Role::Admin => Ok(ADMIN),
        Role::Machine => Err("a machine's credentials can't own or change a run: use a modeler's".into()),
    }
}

pub(super) fn may_change(role: &Role, id: RunId, run: &Run) -> Result<(), String> {
    if *role == Role::Admin || owner_name(role)? == run.owner {
        return Ok(());
    }
    Err(format!("run {id} belongs to {}, and only its owner or the admin may change it", run.owner))
}

fn has_node(id: RunId, run: &Run, node: NodeId) -> Result<(), String> {
    let nodes = run.spec.options.nodes.max(run.record().map_or(0, |record| record.processes()));
    if node < nodes { Ok(()) } else { Err(format!("run {id} has no node {node}: its nodes are 0 to {}", nodes - 1)) }
}
