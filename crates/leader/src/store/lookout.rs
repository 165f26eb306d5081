//! Looking what a store really has, before a run fails for missing tiles. A restored registry knows only what it had then.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use ledgerline_api::RunId;
use ledgerline_coordinator::State;
use ledgerline_registry::store::{RunStore, StoreEdit, Stored};
use ledgerline_registry::{Edit, Run};
use ledgerline_stores::Manifest;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use super::{Contents, Work};
use crate::{Leader, Live};

const RETRY: Duration = Duration::from_secs(1);

impl Leader {
    /// Has one look at the store of a run for each time that it stalls.
    pub(super) fn tend_lookout(self: &Arc<Self>, live: &mut Live, id: RunId, run: &Run) {
        let Some(store) = run.store.as_deref().filter(|store| store.is_open()) else { return };
        if live.under_way(id).is_some_and(|it| it.view.state == State::Stalled && !it.view.missing_tiles.is_empty()) {
            let look = || self.over.clone().run_until_cancelled_owned(self.clone().look_out(id, store.clone()));
            live.keeper(id).lookout.get_or_insert_with(|| AbortOnDropHandle::new(tokio::spawn(look())));
        } else {
            live.stores.entry(id).and_modify(|keeper| keeper.lookout = None);
        }
    }

    /// Tells the registry of the latest work that this very run has stored.
    async fn look_out(self: Arc<Self>, id: RunId, store: RunStore) {
        let manifests = loop {
            match self.manifests(id, &store).await {
                Ok(manifests) => break manifests,
                Err(_) => sleep(RETRY).await,
            }
        };
        let stored = |manifest @ &Manifest { generation, tasks, .. }: &Manifest| {
            let save = match Contents::of(manifest).ok()?.work {
                Work::Save { record, .. } => Some(record.save()?),
                Work::Results { .. } => None,
            };
            Some(Stored { generation, save, tasks, at: SystemTime::now() })
        };
        let is_news = |it: &&Manifest| {
            it.claim.submission == store.claim.submission
                && store.stored.is_none_or(|old| old.generation < it.generation)
        };
        if let Some(stored) = manifests.iter().filter(is_news).find_map(stored) {
            self.commit(Edit::Store(id, StoreEdit::Stored(stored))).await;
        }
    }
}
