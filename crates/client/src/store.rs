//! How a run's store is shown, and the wait for its last upload.

use std::time::Duration;

use anyhow::{Result, bail};
use ledgerline_api::store::{Backlog, StoreView, grows};
use ledgerline_api::{Request, RunView};

use crate::Cluster;
use crate::text::{count, printable};

const LOOK_EVERY: Duration = Duration::from_millis(100);

/// A line that says what a store has.
pub fn describe(StoreView { place, tasks, has_results, error, undeleted, .. }: &StoreView) -> String {
    let work = match tasks {
        _ if *has_results => "the results".into(),
        0 => "nothing yet".into(),
        _ => format!("a save of {}", count(*tasks, "task")),
    };
    let trouble = error.as_ref().map(|error| format!(". The last try to use it failed: {error}"));
    let warning = undeleted.as_ref().map(|why| format!(". It {}", grows(why)));
    printable(&format!("the store {place} has {work}{}{}", trouble.unwrap_or_default(), warning.unwrap_or_default()))
}

impl Cluster {
    /// Waits for an ended run's last upload, for as long as the leader says, and returns its store as it is then.
    pub async fn after_last_upload(&mut self, run: &RunView) -> Result<Option<StoreView>> {
        let (is_awaited, mut store) = (|store: &&StoreView| store.backlog == Some(Backlog::Awaited), run.store.clone());
        if let Some(StoreView { place, .. }) = store.as_ref().filter(is_awaited) {
            self.note(format!("run {} has ended. Waiting until its work is in {place}", run.id));
        }
        while store.as_ref().filter(is_awaited).is_some() {
            tokio::time::sleep(LOOK_EVERY).await;
            store = self.view(Request::Run(run.id)).await?.store;
            // A new leader knows of no wait.
            if store.as_ref().is_some_and(|store| store.backlog == Some(Backlog::Unawaited)) {
                store = self.view(Request::Wait(run.id)).await?.store;
            }
        }
        Ok(store)
    }
}

/// The warning for results that a run has only fetched from its store, and that another `release` has computed. The run's log
/// says more, but not at a `fetch`, or under a leader of 0.7.
pub(crate) fn other_release(run: &RunView, release: &str) -> Option<String> {
    let own = &run.provenance.as_ref()?.release;
    (run.store.is_some() && run.view.counters.tasks_executed == 0 && release != own)
        .then(|| printable(&format!("warning: these are the stored results of release {release}, and not of {own}")))
}

/// Fails if the cluster has work of the run that is still to be stored.
pub fn ensure_stored(store: &StoreView, run: &RunView) -> Result<()> {
    if store.backlog.is_some() {
        bail!(
            "{}. The cluster keeps trying, and `ledgerline ps {}` shows what is stored",
            printable(&store.lack(run.id)),
            run.id
        );
    }
    Ok(())
}
