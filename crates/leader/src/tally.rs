//! Checking, before a run is called complete, that the early parts which the registry names make whole files.
//!
//! The registry alone can't say so: an old one that is put back has forgotten parts whose tasks the saves include. But
//! the program gives each file's size, and node 0's final part repeats them all.

use std::collections::BTreeSet;

use futures_util::{StreamExt, stream};
use ledgerline_blobs::Blob;
use ledgerline_registry::Coverage;
use ledgerline_registry::session::{Answer, Ask};
use ledgerline_results::file_of;
use parking_lot::Mutex;
use tokio::time::sleep;

use super::files::AT_ONCE;
use super::{Leader, TICK};

/// What has been seen of one run's parts since this leader began to drive it.
#[derive(Default)]
pub struct Tally(Mutex<(BTreeSet<Blob>, Coverage)>);

/// What a run's early parts lack.
pub struct Gap {
    /// The early exports that are not whole.
    pub files: Vec<String>,
    /// The parts that the registry names, and no machine that is up can give.
    pub unread: Vec<Blob>,
}

impl Tally {
    /// Counts a part that the registry names.
    pub fn count(&self, part: Blob, coverage: Coverage) {
        let (counted, all) = &mut *self.0.lock();
        counted.insert(part);
        all.add(coverage);
    }

    /// What the early parts that are `named` and within reach lack of the files that the final parts, `last`, describe.
    /// Only parts from before this leader or before a loss are read for that.
    pub async fn gap(&self, leader: &Leader, named: &BTreeSet<Blob>, last: Coverage) -> Gap {
        let is_in_reach = |&part: &Blob| leader.live.lock().out_of_reach(part).is_none();
        let (in_reach, lost): (BTreeSet<_>, _) = named.iter().copied().partition(is_in_reach);
        let uncounted = {
            let tally = &mut *self.0.lock();
            if !tally.0.is_subset(&in_reach) {
                *tally = Default::default();
            }
            // An earlier collection may have been of another list.
            tally.1.sizes.clear();
            tally.1.add(last);
            &in_reach - &tally.0
        };
        let survey = |part| async move { leader.survey(part).await.map(|it| self.count(part, it)).ok_or(part).err() };
        let unread: Vec<_> = stream::iter(uncounted).map(survey).buffer_unordered(AT_ONCE).collect().await;
        let files = self.0.lock().1.short_files().iter().map(|label| file_of(label).into()).collect();
        Gap { files, unread: unread.into_iter().flatten().chain(lost).collect() }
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
