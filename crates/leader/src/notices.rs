//! Machines on notice: their agents have had SIGTERM, and stop once the leader releases them or their time is up.
//!
//! Such a machine takes no work, and all that it has is moved or copied as for a drain. But it may be back in a moment, so
//! nothing on it is deleted for that, and the registry doesn't know of it. A notice ends with its agent.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use ledgerline_coordinator::MachineId;
use ledgerline_registry::Registry;
use ledgerline_registry::session::Down;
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
}

impl Session {
    pub fn is_on_notice(&self) -> bool {
        self.notice.get().is_some()
    }

    /// Whether it has been told that it may go, so that it won't dial again.
    pub fn is_released(&self) -> bool {
        self.notice.get().is_some_and(|notice| notice.is_released.load(Ordering::Relaxed))
    }

    fn release(&self) {
        self.notice.get().inspect(|notice| notice.is_released.store(true, Ordering::Relaxed));
        self.send(Down::Released);
    }
}

impl Live {
    pub(super) fn hear_notice(&mut self, session: &Session, left: Duration) {
        let (began, name) = (Instant::now(), &session.profile.name);
        let ends = session.notice.get_or_init(|| Notice { began, ends: began + left, is_released: false.into() }).ends;
        log(format_args!("{name} is on notice, and goes within {:.0} s", left.as_secs_f64()));
        self.runs.values().for_each(|run| run.tell(Input::Notice(session.id, ends)));
        self.files.touch();
    }

    fn on_notice(&self) -> impl Iterator<Item = &Arc<Session>> {
        self.sessions().filter(|session| session.is_on_notice())
    }

    /// Whether the leader's own machine, if it is on notice, keeps its vote for now. A change of leader in the middle of a
    /// node's move can cost a roll-back, so the nodes go first, for up to half of the notice.
    pub(super) fn leads_on(&self, leader: MachineId) -> bool {
        let notice = self.session(leader).and_then(|session| session.notice.get());
        notice.is_some_and(|it| Instant::now() < it.began + (it.ends - it.began) / 2)
            && self.on_notice().any(|session| self.is_used(session.id))
    }

    fn is_used(&self, machine: MachineId) -> bool {
        self.runs.values().any(|run| run.uses(machine))
    }

    /// The machines on notice that still have something which the others can take.
    fn busy_on_notice(&self, registry: &Registry) -> Vec<MachineId> {
        let (working, zones) = (self.working(registry).count(), self.zones(registry));
        let mut short = self.needed(registry);
        short.retain(|&blob, &mut wanted| !self.has_copies(registry, &zones, blob, wanted.min(working)));
        let is_busy = |&id: &MachineId| {
            self.is_used(id)
                || self.has_save_to_hand_on(registry, id)
                || short.keys().any(|&blob| self.files.may_hold(id, blob))
                || working >= COPIES && self.list_that_needs(registry, id).is_some()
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

    /// If too few machines stay for any run, those that are about to lose one save and go back to the queue.
    fn stop_runs_without_machines(&self, live: &Live, registry: &Registry) {
        if live.capacity(registry).is_empty() {
            let runs = live.runs.values().filter(|run| !run.repairs && live.on_notice().any(|it| run.uses(it.id)));
            runs.for_each(|run| run.tell(Input::GiveWay("saving, since too few machines stay".into())));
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
