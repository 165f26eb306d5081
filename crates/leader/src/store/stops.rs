//! Who waits for a run's last upload, and for how long. The upload itself is tried for as long as the run exists.

use std::time::Duration;

use ledgerline_api::RunId;
use ledgerline_api::store::Backlog;
use ledgerline_coordinator::{Cause, Outcome};
use ledgerline_registry::{Registry, Run};
use tokio::time::{Instant, sleep};

use super::{LOOK_EVERY, StoreWatch, unstored};
use crate::sessions::Session;
use crate::{Leader, Live};

/// Nobody waits for more uploads once this many have failed.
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

    /// Whether a machine on notice must stay for an upload.
    pub(crate) fn is_needed_for_store(&self, registry: &Registry, session: &Session) -> bool {
        registry.runs.iter().filter(|(_, run)| unstored(run).is_some()).any(|(&id, run)| {
            self.warning(id, run, session).is_some_and(|warning| {
                let waits = |it: &StoreWatch| !it.heeded.contains(&warning) || run.ending().is_some();
                self.stores.get(&id).is_none_or(|keeper| waits(keeper) && keeper.failures < TRIES)
            })
        })
    }

    /// A notice is no time for pauses.
    pub(crate) fn retry_stores(&mut self) {
        self.stores.values_mut().for_each(StoreWatch::retry_now);
    }

    pub(super) fn backlog(&self, id: RunId, run: &Run) -> Option<Backlog> {
        run.ending().and_then(|_| unstored(run))?;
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
}

impl Leader {
    /// Comes before whatever would keep an ended run's work from its store for good. Work that is lost holds nobody up.
    pub(crate) async fn store_last_work(&self, id: RunId) -> Result<(), String> {
        self.with(|live, registry| registry.runs.get(&id).map(|run| live.await_last_upload(id, run)));
        while self.with(|live, registry| live.backlog(id, registry.runs.get(&id)?)) == Some(Backlog::Awaited) {
            sleep(LOOK_EVERY).await;
        }
        let refusal = self.with(|live, registry| {
            let run = registry.runs.get(&id).filter(|run| live.backlog(id, run).is_some())?;
            let shown = live.run_view(registry, id, run, false);
            let is_lost = !run.ending()?.view.missing_tiles.is_empty()
                || matches!(
                    shown.outcome,
                    Some(Outcome::Failed { cause: Cause::MissingTiles | Cause::MissingExports, .. })
                );
            let store = shown.store.filter(|_| !is_lost)?;
            Some(format!("{}. Try again later, or give that work up with `ledgerline rm --force {id}`", store.lack(id)))
        });
        refusal.map_or(Ok(()), Err)
    }
}
