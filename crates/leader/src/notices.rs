//! Machines on notice: their agents have had SIGTERM, and stop once the leader releases them or their time is up.
//!
//! Such a machine takes no work, and all that it has is moved or copied as for a drain. But it may be back in a moment, so
//! nothing on it is deleted for that, and the registry doesn't know of it. A notice ends with its agent.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use ledgerline_api::RunId;
use ledgerline_coordinator::{MachineId, State, View};
use ledgerline_core::NodeId;
use ledgerline_registry::session::Down;
use ledgerline_registry::{Registry, Run, machine_id};
use tokio::time::{Instant, sleep};

use super::files::COPIES;
use super::runner::Input;
use super::sessions::Session;
use super::{Leader, Live};
use crate::log;

/// How often the leader looks whether a machine on notice may go.
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// When a machine's notice was heard of, and when it ends.
pub struct Notice {
    began: Instant,
    pub ends: Instant,
    is_released: AtomicBool,
    takes_registry: AtomicBool,
}

impl Session {
    pub fn is_on_notice(&self) -> bool {
        self.notice.get().is_some()
    }

    /// Whether it has been told that it may go, so that it won't dial again.
    pub fn is_released(&self) -> bool {
        self.notice.get().is_some_and(|notice| notice.is_released.load(Ordering::Relaxed))
    }

    /// Whether it is a voter on notice, and so many are that the registry goes with them.
    pub fn takes_registry(&self) -> bool {
        self.notice.get().is_some_and(|notice| notice.takes_registry.load(Ordering::Relaxed))
    }

    /// Whether it still keeps the registry up for the runs under way, whose machines may get their notice a little later.
    pub fn holds_registry(&self) -> bool {
        self.takes_registry() && !self.is_past_half_of_notice()
    }

    fn is_past_half_of_notice(&self) -> bool {
        self.notice.get().is_some_and(|it| Instant::now() >= it.began + (it.ends - it.began) / 2)
    }

    fn release(&self) {
        self.notice.get().inspect(|notice| notice.is_released.store(true, Ordering::Relaxed));
        self.send(Down::Released);
    }
}

impl Live {
    pub(super) fn hear_notice(&mut self, session: &Session, left: Duration) {
        let (began, name) = (Instant::now(), &session.profile.name);
        let (is_released, takes_registry) = Default::default();
        let ends =
            session.notice.get_or_init(|| Notice { began, ends: began + left, is_released, takes_registry }).ends;
        log(format_args!("{name} is on notice, and goes within {:.0} s", left.as_secs_f64()));
        self.runs.values().for_each(|run| run.tell(Input::Notice(session.id, ends)));
        self.files.touch();
        self.retry_stores();
    }

    pub(super) fn on_notice(&self) -> impl Iterator<Item = &Arc<Session>> {
        self.sessions().filter(|session| session.is_on_notice())
    }

    /// Whether the leader's own machine, if it is on notice, keeps its vote for now. A change of leader in the middle of a
    /// node's move can cost a roll-back, so the nodes go first, for up to half of the notice.
    pub(super) fn leads_on(&self, leader: MachineId) -> bool {
        self.session(leader).is_some_and(|session| session.is_on_notice() && !session.is_past_half_of_notice())
            && self.on_notice().any(|session| self.is_used(session.id))
    }

    /// Whether some node and its backups have no process at work on a machine that stays. While all nodes run and a copy is
    /// lacking, no backup counts: it may be the one that can't be reached, and no node moves until then.
    fn has_part_only_on_notice(&self, registry: &Registry, view: &View) -> bool {
        let stays = |&node: &NodeId| {
            let at_work =
                view.nodes.get(usize::from(node)).filter(|it| matches!(it.state, State::Running | State::Complete));
            at_work.and_then(|it| it.machine.as_deref()).is_some_and(|name| self.works(registry, machine_id(name)))
        };
        let lacks_a_copy = view.state == State::Running && view.short_of_copies > 0;
        view.nodes.iter().any(|node| !stays(&node.node) && (lacks_a_copy || !node.backups.iter().any(stays)))
    }

    /// Whether a queued run must wait, so that its save is first copied off machines on notice.
    pub(super) fn is_handing_on(&self, registry: &Registry, id: RunId, run: &Run) -> bool {
        run.kept.is_some() && self.on_notice().any(|session| self.has_save_to_hand_on(registry, id, run, session.id))
    }

    fn is_used(&self, machine: MachineId) -> bool {
        self.runs.values().any(|run| run.uses(machine) && !run.view.handed_on.contains(&machine))
    }

    fn note_whether_registry_goes(&self, voters: &[MachineId]) {
        let stay = voters.iter().filter(|&&id| self.session(id).is_some_and(|it| !it.is_on_notice())).count();
        for session in self.on_notice() {
            let takes_it = 2 * stay <= voters.len() && voters.contains(&session.id);
            session.notice.get().inspect(|notice| notice.takes_registry.store(takes_it, Ordering::Relaxed));
        }
    }

    /// The machines on notice that still have something which the others can take.
    fn busy_on_notice(&self, registry: &Registry) -> Vec<MachineId> {
        let (working, zones) = (self.working(registry).count(), self.zones(registry));
        let mut short = self.needed(registry);
        short.retain(|&blob, &mut wanted| !self.has_copies(registry, &zones, blob, wanted.min(working)));
        let is_busy = |&id: &MachineId| {
            self.is_used(id)
                || self.session(id).is_some_and(|it| it.holds_registry()) && self.runs.values().any(|run| !run.repairs)
                || registry.runs.iter().any(|(&number, run)| self.has_save_to_hand_on(registry, number, run, id))
                || short.keys().any(|&blob| self.files.may_hold(id, blob))
                || self.session(id).is_some_and(|session| self.is_needed_for_store(registry, session))
                || self.list_that_needs(registry, id).is_some()
        };
        self.on_notice().map(|session| session.id).filter(is_busy).collect()
    }
}

impl Leader {
    pub(super) async fn tend_notices(&self) {
        loop {
            sleep(LOOK_EVERY).await;
            let goes_too = self.with(|live, registry| {
                (live.on_notice().next().is_some() && live.is_settled()).then_some(())?;
                live.note_whether_registry_goes(&Vec::from_iter(self.voters().iter().map(|voter| voter.id)));
                self.stop_runs_without_machines(live, registry);
                self.release_others(live, registry)
            });
            if let Some(own) = goes_too {
                // The others must have heard of their release first.
                sleep(LOOK_EVERY).await;
                own.release();
            }
        }
    }

    /// Sends the runs back to the queue that can't go on. They save first, unless that puts their last save at risk.
    fn stop_runs_without_machines(&self, live: &Live, registry: &Registry) {
        let working = Vec::from_iter(live.working(registry));
        let are_too_few = working.len() < COPIES || working.iter().all(|session| session.profile.size.cores == 0);
        for (id, run) in live.runs.iter().filter(|(_, run)| !run.repairs) {
            let mut going = live.on_notice().filter(|session| run.uses(session.id)).peekable();
            if are_too_few && going.peek().is_some() {
                run.tell(Input::GiveWay("saving, since too few machines stay".into()));
            }
            // A repair needs neither a last save nor the program, which may be slow to start.
            let has_save = || registry.runs.get(id).and_then(Run::record).is_some_and(|it| it.save().is_some());
            let is_late = going.any(|session| session.is_past_half_of_notice());
            if is_late && !working.is_empty() && has_save() && live.has_part_only_on_notice(registry, &run.view) {
                run.tell(Input::GiveWay("stopping, to copy its save before the machines that hold it go".into()));
                run.tell(Input::GiveWayUnsaved);
            }
        }
    }

    /// Returns the leader's own session, if that may go too. A voter that has nobody to give its vote to goes only when no
    /// machine on notice needs the registry any more.
    fn release_others(&self, live: &Live, registry: &Registry) -> Option<Arc<Session>> {
        let (busy, voters) = (live.busy_on_notice(registry), self.voters());
        let next_voters = self.wanted_voters(live, registry, &voters, &Default::default());
        let has_vote = |id| voters.iter().any(|voter| voter.id == id);
        let gives_vote =
            |id| has_vote(id) && next_voters.as_ref().is_some_and(|next| next.iter().all(|it| it.id != id));
        let is_all_done = busy.is_empty() && !live.on_notice().any(|session| gives_vote(session.id));
        let going = live.on_notice().filter(|it| if has_vote(it.id) { is_all_done } else { !busy.contains(&it.id) });
        let (own, others): (Vec<_>, Vec<_>) = going.partition(|session| session.id == self.id);
        others.into_iter().for_each(|session| session.release());
        own.first().copied().cloned()
    }
}
