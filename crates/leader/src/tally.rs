//! Checking, before a run is called complete, that the early parts which the registry names make whole files.
//!
//! The registry alone can't say so: an old one that is put back has forgotten parts whose tasks the saves include. But
//! the program gives each file's size, and node 0's final part repeats them all.

use std::collections::BTreeSet;

use futures_util::{StreamExt, stream};
use ledgerline_api::RunId;
use ledgerline_blobs::Blob;
use ledgerline_registry::session::{Answer, Ask};
use ledgerline_registry::{Coverage, Run};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::files::AT_ONCE;
use super::{Leader, TICK};

/// What has been seen of one run's parts since this leader began to drive it.
#[derive(Default)]
pub struct Tally(Mutex<(BTreeSet<Blob>, Coverage)>);

/// Early exports that are not whole.
pub struct Gap {
    pub files: Vec<String>,
    /// The parts that the registry names, and no machine could read.
    pub unread: Vec<Blob>,
}

impl Tally {
    /// Counts a part that the registry names.
    pub fn count(&self, part: Blob, coverage: Coverage) {
        let (counted, all) = &mut *self.0.lock();
        counted.insert(part);
        all.add(coverage);
    }

    /// What the run's early parts, but for those `given_up`, lack of the files that its final parts, `last`, describe.
    /// Only parts from before this leader or before a loss are read for that.
    pub async fn gap(&self, leader: &Leader, run: RunId, given_up: &BTreeSet<Blob>, last: Coverage) -> Option<Gap> {
        let uncounted = {
            let counting = |run: &Run| &run.early_parts - &(given_up & &run.unsaved_parts);
            let named = leader.group.peek(|registry| registry.runs.get(&run).map(counting));
            let (named, tally) = (named.unwrap_or_default(), &mut *self.0.lock());
            if !tally.0.is_subset(&named) {
                *tally = Default::default();
            }
            tally.1.add(last);
            &named - &tally.0
        };
        let survey = |part| async move { leader.survey(part).await.map(|it| self.count(part, it)).ok_or(part).err() };
        let unread: Vec<_> = stream::iter(uncounted).map(survey).buffer_unordered(AT_ONCE).collect().await;
        let files = self.0.lock().1.short_files();
        (!files.is_empty()).then(|| Gap { files, unread: unread.into_iter().flatten().collect() })
    }
}

impl Leader {
    /// What is in an early part, unless no machine that is up has a sound copy.
    async fn survey(&self, part: Blob) -> Option<Coverage> {
        loop {
            let holder = {
                let live = self.live.lock();
                if live.out_of_reach(part).is_some() {
                    return None;
                }
                live.files.holders(part).find_map(|id| live.session(id).cloned())
            };
            let Some(holder) = holder else {
                sleep(TICK).await;
                continue;
            };
            match holder.ask(Ask::Survey(part)).await {
                Some(Ok(Answer::Surveyed(coverage))) => return Some(coverage),
                Some(_) => self.live.lock().files.set(holder.id, part, false),
                None => sleep(TICK).await,
            }
        }
    }
}
