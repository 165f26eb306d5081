//! Runs that can't go on until a store is back. They wait in the queue, where they take no cores and hold nobody up.
//!
//! Only the leader knows of such a wait. Under a new leader the run starts, finds the store away, and waits again.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_api::RunId;
use ledgerline_registry::{Edit, Log, Run, Stage};
use ledgerline_stores::{Error, S3Inputs};
use tokio::time::sleep;
use tokio_util::sync::DropGuard;

use crate::runner::Input;
use crate::{Leader, Live};

const LOOK_EVERY: Duration = Duration::from_secs(2);
/// How often a run may start in vain, with no progress, for an input that only some machines can't reach.
const ROUNDS: usize = 3;

pub(super) struct Away {
    why: String,
    /// Dropping this ends the looks at the store.
    _watch: DropGuard,
}

impl Live {
    /// The runs that wait for a store or for the anchor, each with the reason.
    pub(crate) fn awaiting_stores(&self) -> impl Iterator<Item = (RunId, &str)> {
        let set_down = self.set_down.iter().filter(|(_, held)| held.strong_count() > 0);
        let away = self.stores.iter().filter_map(|(&id, keeper)| Some((id, &*keeper.away.as_ref()?.why)));
        away.chain(set_down.map(|(&id, _)| (id, "it has stopped, and ends once the anchor is back")))
    }
}

impl Leader {
    /// Puts a run back in the queue until the server of one of its inputs answers. Its nodes are stuck, so it can't save first.
    pub(crate) fn await_input(self: &Arc<Self>, live: &mut Live, id: RunId, url: String, why: String) {
        let is_known = live.stores.get(&id).is_some_and(|keeper| keeper.away.is_some());
        let Some(active) = live.under_way(id).filter(|_| !is_known) else { return };
        active.tell(Input::Requeue(format!("{url} is still out of reach, so the run waits in the queue")));
        let (saved, keeper) = (active.view.tasks_saved, live.keeper(id));
        keeper.unexplained.retain(|&then| then == saved);
        keeper.unexplained.push(saved);
        let (leader, object) = (self.clone(), url.clone());
        let error = format!(
            "{url} can't be read ({why}), although its server answers the leader. Mend or drain that machine, and resume the run"
        );
        let is_back = move || leader.clone().may_read_again(id, object.clone(), error.clone());
        self.await_store(live, id, (&url, &Error::Failed(why)), LOOK_EVERY, is_back);
    }

    /// Fails the run with `error` instead, if it keeps coming back although the leader has never found the server away.
    async fn may_read_again(self: Arc<Self>, id: RunId, url: String, error: String) -> bool {
        if S3Inputs::is_away(url).await {
            self.live.lock().keeper(id).unexplained.clear();
            return false;
        } else if self.live.lock().keeper(id).unexplained.len() < ROUNDS {
            return true;
        }
        let queued = |run: &Run| run.last_view.clone().filter(|_| matches!(run.stage, Stage::Queued));
        if let Ok(view) = self.look(id, queued) {
            let (leader, edit) = (self.clone(), Edit::End(id, super::failure(error, *view), Log::default()));
            // The run's end also ends these looks.
            self.see_through(async move {
                leader.commit(edit).await;
                leader.retire(id);
            })
            .await;
        }
        false
    }

    /// Keeps a run from starting for at least `pause`, and then until `is_back` says so. The caller has it join the queue.
    pub(super) fn await_store<F: Future<Output = bool> + Send>(
        self: &Arc<Self>,
        live: &mut Live,
        id: RunId,
        (place, error): (&str, &Error),
        pause: Duration,
        is_back: impl Fn() -> F + Send + 'static,
    ) {
        let (leader, ends) = (self.clone(), self.over.child_token());
        let why = format!("waiting until {place} can be read: {error}");
        live.keeper(id).away = Some(Away { why, _watch: ends.clone().drop_guard() });
        tokio::spawn(ends.run_until_cancelled_owned(async move {
            sleep(pause).await;
            while !is_back().await {
                sleep(LOOK_EVERY).await;
            }
            leader.live.lock().keeper(id).away = None;
            leader.requeue.notify_one();
        }));
    }
}
