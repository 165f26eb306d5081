//! Who waits for a run's last upload, and for how long. The upload itself is tried for as long as the run exists.

use std::time::Duration;

use ledgerline_api::RunId;
use ledgerline_api::store::Backlog;
use ledgerline_coordinator::{Cause, Outcome};
use ledgerline_registry::{Obstacle, Registry, Removal, Run};
use tokio::time::{Instant, sleep};

use super::{LOOK_EVERY, StoreWatch};
use crate::sessions::Session;
use crate::{Leader, Live};

/// No command waits for more uploads once this many have failed.
const TRIES: u32 = 4;
/// After this long, a command waits only for an upload that has not failed yet.
const RETRIES_FOR: Duration = Duration::from_secs(60);

/// An agent on notice, by its boot, and whether the run still computes with it. Each asks for one upload: the first
/// secures what is saved already, and the second the last save that was made with it.
pub type Warning = (u64, bool);

impl StoreWatch {
    fn retry_now(&mut self) {
        (self.failures, self.retry_at) = (0, None);
    }
}

impl Live {
    pub(super) fn warning(&self, id: RunId, run: &Run, session: &Session) -> Option<Warning> {
        let ends_all = session.takes_registry();
        let computes = self.under_way(id).is_some_and(|active| active.uses(session.id) || session.holds_registry());
        (session.may_have(id) || run.is_complete() || ends_all).then_some((session.profile.boot, computes))
    }

    /// Whether a machine on notice waits for the run's upload.
    pub(super) fn is_hurried(&self, id: RunId, run: &Run) -> bool {
        self.on_notice().any(|session| self.warning(id, run, session).is_some())
    }

    /// Whether a machine on notice must stay for an upload. However often that fails, it is tried until the notice ends.
    pub(crate) fn is_needed_for_store(&self, registry: &Registry, session: &Session) -> bool {
        registry.runs.iter().filter(|(_, run)| run.debt().is_some()).any(|(&id, run)| {
            self.warning(id, run, session).is_some_and(|warning| {
                run.ending().is_some() || self.stores.get(&id).is_none_or(|keeper| !keeper.heeded.contains(&warning))
            })
        })
    }

    /// A notice is no time for pauses.
    pub(crate) fn retry_stores(&mut self) {
        self.stores.values_mut().for_each(StoreWatch::retry_now);
    }

    pub(super) fn backlog(&self, id: RunId, run: &Run) -> Option<Backlog> {
        run.ending().and_then(|_| run.debt())?;
        let wait = self.stores.get(&id).and_then(|keeper| Some((keeper.awaited_since?.elapsed(), keeper.failures)));
        let Some((waited, failures)) = wait else { return Some(Backlog::Unawaited) };
        let has_failed = failures >= if waited < RETRIES_FOR { TRIES } else { 1 };
        Some(if has_failed || waited >= run.spec.options.stall_timeout { Backlog::Overdue } else { Backlog::Awaited })
    }

    /// Begins a wait, if the run has ended with work that its store lacks, and none is on.
    pub(crate) fn await_last_upload(&mut self, id: RunId, run: &Run) {
        self.stores.entry(id).and_modify(|keeper| keeper.follow(run));
        if self.backlog(id, run).is_some_and(|backlog| backlog != Backlog::Awaited) {
            let keeper = self.keeper(id);
            keeper.retry_now();
            keeper.awaited_since = Some(Instant::now());
        }
    }

    /// A person's wish to remove a run. Its work is lost if no machine has some of its results, or if it has ended for lack of
    /// tiles which no repair has found since.
    pub(crate) fn asked_to_remove(&self, registry: &Registry, id: RunId) -> Removal {
        let is_lost = |run: &Run| match run.ending() {
            _ if run.is_complete() => run.needs().into_iter().any(|part| self.is_gone(part)),
            ending => {
                let lacked_tiles = ending.is_some_and(|it| {
                    !it.view.missing_tiles.is_empty()
                        || matches!(it.outcome, Outcome::Failed { cause: Cause::MissingTiles, .. })
                });
                lacked_tiles && self.parts_short(registry, id, run) > 0
            }
        };
        Removal::Asked { is_lost: registry.runs.get(&id).is_some_and(is_lost) }
    }

    /// What to say of [`Obstacle::Unstored`].
    pub(crate) fn refusal_for_store(&self, id: RunId, run: &Run) -> String {
        let lack = self.store_view(id, run).map(|store| store.lack(id)).unwrap_or_default();
        format!("{lack}. Try again later, or give that work up with `ledgerline rm --force {id}`")
    }
}

impl Leader {
    /// Gives an ended run the time to store its last work.
    pub(crate) async fn await_last_work(&self, id: RunId) {
        self.with(|live, registry| registry.runs.get(&id).map(|run| live.await_last_upload(id, run)));
        while self.with(|live, registry| live.backlog(id, registry.runs.get(&id)?)) == Some(Backlog::Awaited) {
            sleep(LOOK_EVERY).await;
        }
    }

    /// Comes before another run takes an ended run's store. That keeps its work from there for good, as a removal would.
    pub(super) async fn store_last_work(&self, id: RunId) -> Result<(), String> {
        self.await_last_work(id).await;
        self.with(|live, registry| match registry.may_remove(id, live.asked_to_remove(registry, id)) {
            Err(Obstacle::Unstored) => Err(live.refusal_for_store(id, &registry.runs[&id])),
            _ => Ok(()),
        })
    }
}
