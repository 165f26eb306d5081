//! Passing on the packing lists of runs that the registry has lost. Their parts keep their copies, and salvage needs both.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

use futures_util::future::join_all;
use ledgerline_api::RunId;
use ledgerline_api::packing::PackingList;
use ledgerline_blobs::Blob;
use ledgerline_coordinator::MachineId;
use ledgerline_registry::Registry;
use ledgerline_registry::session::{Answer, Ask};

use crate::sessions::Session;
use crate::{Leader, Live};

/// The agents, by their boots, that have been given all lists of a lost run that its other holders had.
pub type LostLists = HashSet<(RunId, u64)>;

impl Live {
    /// The parts of each lost run.
    fn lost_runs(&self, registry: &Registry) -> BTreeMap<RunId, BTreeSet<Blob>> {
        let mut runs = BTreeMap::<_, BTreeSet<_>>::new();
        for (part, id) in self.of_lost_runs(registry, self.files.all()) {
            runs.entry(id).or_default().insert(part);
        }
        runs
    }

    fn holders_of(&self, parts: &BTreeSet<Blob>) -> Vec<Arc<Session>> {
        let holders = BTreeSet::from_iter(parts.iter().flat_map(|&part| self.files.holders(part)));
        holders.into_iter().filter_map(|id| self.session(id).cloned()).collect()
    }

    fn lacks_lost_list(&self, id: RunId, holders: &[Arc<Session>]) -> bool {
        holders.iter().any(|it| !self.lost_lists.contains(&(id, it.profile.boot)))
    }

    /// A lost run whose list other holders may need from this machine.
    pub(super) fn lost_list_on(&self, registry: &Registry, machine: MachineId) -> Option<RunId> {
        self.lost_run_on(registry, machine)?;
        let waits = |(id, parts): &(RunId, _)| self.lacks_lost_list(*id, &self.holders_of(parts));
        self.lost_runs(registry).into_iter().find(waits).map(|(id, _)| id)
    }
}

impl Leader {
    pub(super) async fn send_lost_lists(&self) {
        for (id, parts) in self.with(|live, registry| live.lost_runs(registry)) {
            let holders = self.live.lock().holders_of(&parts);
            if !self.live.lock().lacks_lost_list(id, &holders) {
                continue;
            }
            let lists_of = async |holder: &Arc<Session>| match holder.ask(Ask::PackingLists(id)).await {
                Some(Ok(Answer::PackingLists(files))) => files,
                _ => Vec::new(),
            };
            let kept = join_all(holders.iter().map(lists_of)).await;
            let is_its =
                |file: &&Vec<u8>| PackingList::open(file).is_ok_and(|it| it.parts.iter().any(|it| parts.contains(it)));
            let lists = BTreeSet::from_iter(kept.iter().flatten().filter(is_its));
            for (holder, own) in holders.iter().zip(&kept) {
                let lacking = lists.iter().filter(|list| !own.contains(list));
                let answers = join_all(lacking.map(|&list| holder.ask(Ask::KeepPackingList(id, list.clone())))).await;
                if answers.iter().all(|answer| matches!(answer, Some(Ok(_)))) {
                    self.live.lock().lost_lists.insert((id, holder.profile.boot));
                }
            }
        }
    }
}
