//! Deleting the copies of results that a drain or an outage has made too many.
//!
//! A copy goes only once enough others, which all rank before it, have just been read from their disks. Every leader
//! ranks them alike, so even two that act at once both keep the first ones.

use std::collections::HashMap;
use std::sync::Arc;

use ledgerline_blobs::Blob;
use ledgerline_registry::session::{Ask, Down};
use ledgerline_registry::{Registry, Run};

use crate::files::{COPIES, TRIES, rank};
use crate::sessions::Session;
use crate::zones::alternate_zones;
use crate::{Leader, Live};

/// The files that only complete runs need, and how many copies. The others' copies must be in certain places.
fn results(registry: &Registry) -> HashMap<Blob, usize> {
    let mut wanted = HashMap::new();
    for run in registry.runs.values() {
        let is_complete = run.ending().is_some_and(|ending| !ending.resumable);
        for blob in run.needs() {
            let copies = wanted.entry(blob).or_insert(COPIES);
            *copies = if is_complete { run.copies().max(*copies) } else { usize::MAX };
        }
    }
    wanted
}

impl Live {
    /// The first few working machines that hold `blob`, by rank, with the zones taking turns.
    fn ranked_holders(&self, registry: &Registry, blob: Blob) -> Vec<Arc<Session>> {
        let working = self.files.holders(blob).filter(|&id| self.works(registry, id));
        let mut holders = Vec::from_iter(working.filter_map(|id| self.session(id)));
        holders.sort_by_key(|holder| rank(blob, holder.id));
        alternate_zones(&mut holders);
        holders.into_iter().take(TRIES).cloned().collect()
    }
}

impl Leader {
    /// Takes one file after the other, which leaves the disks to the runs.
    pub(super) async fn shed_surplus(self: &Arc<Self>) {
        let surplus = self.with(|live, registry| {
            let has_more = |&(blob, wanted): &(Blob, usize)| live.copies(registry, blob) > wanted;
            Vec::from_iter(results(registry).into_iter().filter(has_more))
        });
        for (blob, wanted) in surplus {
            self.shed(blob, wanted).await;
        }
    }

    async fn shed(self: &Arc<Self>, blob: Blob, wanted: usize) -> Option<()> {
        let holders = self.with(|live, registry| live.ranked_holders(registry, blob));
        let (keepers, others) = holders.split_at_checked(wanted)?;
        let mut are_sound = true;
        for keeper in keepers {
            if keeper.ask(Ask::Scrub(blob)).await?.is_err() {
                let files = &mut self.live.lock().files;
                files.set(keeper.id, blob, false);
                files.touch();
                are_sound = false;
            }
        }
        are_sound.then_some(())?;
        self.confirm().await;
        self.with(|live, registry| {
            // A machine that has dialled anew may have another disk.
            let now = live.ranked_holders(registry, blob);
            let is_same = now.iter().map(Arc::as_ptr).eq(holders.iter().map(Arc::as_ptr));
            let needs_more = |run: &Run| {
                (run.copies() > wanted || run.ending().is_none_or(|it| it.resumable)) && run.needs().contains(&blob)
            };
            if is_same && !live.files.is_pinned(blob) && !registry.runs.values().any(needs_more) {
                for other in others {
                    live.files.deleted(other.id, &[blob]);
                    other.send(Down::Delete(vec![blob]));
                }
            }
        });
        Some(())
    }
}
