//! Keeping a complete run's packing list on every machine that holds one of its nodes' parts.
//!
//! So results that are whole on some disks can be salvaged from them if the registry is gone. A list is sent only after
//! the run's completion is committed, and goes with the run's logs. The cluster itself never relies on one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures_util::future::join_all;
use ledgerline_api::RunId;
use ledgerline_api::client::ANSWER_EVERY;
use ledgerline_api::packing::PackingList;
use ledgerline_blobs::Blob;
use ledgerline_coordinator::{MachineId, Outcome};
use ledgerline_registry::session::Ask;
use ledgerline_registry::{Registry, Run};

use super::files::COPIES;
use super::sessions::Session;
use super::{Leader, Live, deletion};

/// Its nodes' parts, if it is complete.
fn parts(run: &Run) -> &[Blob] {
    run.ending().filter(|ending| ending.outcome == Outcome::Complete).map_or(&[], |ending| &ending.parts)
}

impl Live {
    fn packing_list(&self, registry: &Registry, id: RunId, run: &Run) -> Option<PackingList> {
        let shown = self.run_view(registry, id, run, true);
        let mut report = shown.report().filter(|_| shown.outcome == Some(Outcome::Complete))?;
        report.provenance = *shown.provenance?;
        Some(PackingList {
            run: id,
            name: shown.name,
            owner: shown.owner,
            ended: shown.ended?,
            report,
            parts: parts(run).to_vec(),
            early_parts: run.early_parts.iter().copied().collect(),
        })
    }

    /// The machines that hold one of the run's parts, and have not confirmed its list in their present session.
    fn without_list(&self, id: RunId, run: &Run) -> Vec<Arc<Session>> {
        let holders = BTreeSet::from_iter(parts(run).iter().flat_map(|&part| self.files.holders(part)));
        let sessions = holders.into_iter().filter_map(|machine| self.session(machine));
        sessions.filter(|session| !session.packing_lists.lock().contains(&id)).cloned().collect()
    }

    /// Whether this machine, which takes no work, holds a part whose copies elsewhere still wait for their list.
    pub fn is_needed_for_lists(&self, registry: &Registry, machine: MachineId) -> bool {
        let waits = |id: RunId, part: Blob| {
            let others = self.files.holders(part).filter(|&it| self.works(registry, it));
            let with_list = others.filter_map(|it| self.session(it)).filter(|it| it.packing_lists.lock().contains(&id));
            self.files.may_hold(machine, part) && with_list.count() < COPIES
        };
        let is_in_reach = |run: &Run| run.needs().into_iter().all(|part| self.out_of_reach(part).is_none());
        self.session(machine).is_some()
            && registry.runs.iter().any(|(&id, run)| parts(run).iter().any(|&part| waits(id, part)) && is_in_reach(run))
    }
}

impl Leader {
    /// Sends all the lists that machines lack. One that fails, as on a full disk, is sent again the next time.
    pub(super) async fn send_all_lists(self: &Arc<Self>) {
        let lacking = self.with(|live, registry| {
            let mut lacking = BTreeMap::<_, (_, Vec<_>)>::new();
            live.sessions().for_each(|it| it.packing_lists.lock().retain(|id| registry.runs.contains_key(id)));
            for (&id, run) in registry.runs.iter().rev() {
                for session in live.without_list(id, run) {
                    lacking.entry(session.id).or_insert((session, Vec::new())).1.push(id);
                }
            }
            lacking
        });
        let send_in_turn = async |(session, runs): (Arc<Session>, Vec<RunId>)| {
            for id in runs {
                self.send_list(id, std::slice::from_ref(&session)).await;
            }
        };
        join_all(lacking.into_values().map(send_in_turn)).await;
    }

    /// Lets a run's lists reach the disks before a client hears that it is complete. A slow disk only delays the answer.
    pub(super) async fn await_list(self: &Arc<Self>, id: RunId) {
        let lacking = self.with(|live, registry| registry.runs.get(&id).map(|run| live.without_list(id, run)));
        if let Some(sessions) = lacking.filter(|sessions| !sessions.is_empty()) {
            let leader = self.clone();
            let sent = self.see_through(async move { leader.send_list(id, &sessions).await });
            let _ = tokio::time::timeout(ANSWER_EVERY, sent).await;
        }
    }

    async fn send_list(&self, id: RunId, sessions: &[Arc<Session>]) {
        let list = self.with(|live, registry| live.packing_list(registry, id, registry.runs.get(&id)?));
        let Some(file) = list.as_ref().map(PackingList::seal) else { return };
        let send = async |session: &Arc<Session>| {
            if let Some(Ok(_)) = session.ask(Ask::KeepPackingList(id, file.clone())).await {
                session.packing_lists.lock().insert(id);
            }
            // The run may have been removed meanwhile, and its folder deleted before the list was written.
            self.with(|_, registry| registry.is_removed(id).then(|| deletion::close([session], registry, id)));
        };
        join_all(sessions.iter().map(send)).await;
    }
}
