//! Keeping a complete run's packing list on every machine that holds one of its parts, final or early.
//!
//! So results that are whole on some disks can be salvaged from them if the registry is gone. A list is sent only after
//! the run's completion is committed, and goes with the run's logs. The cluster itself reads one only
//! if its registry [has lost that completion](lost_endings).

mod lost_endings;
mod lost_runs;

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

pub use self::lost_runs::LostLists;
use super::files::COPIES;
use super::sessions::Session;
use super::{Leader, Live, deletion};

/// Its nodes' parts, if it is complete.
fn parts(run: &Run) -> &[Blob] {
    run.ending().filter(|ending| ending.outcome == Outcome::Complete).map_or(&[], |ending| &ending.parts)
}

/// What a session has shown of a machine's copy of a list.
pub enum Listed {
    /// It had a folder of the run when the session began.
    Perhaps,
    Kept,
    /// Its last try to write it ended with this error.
    Failed(String),
}

impl Session {
    fn has_list(&self, id: RunId) -> bool {
        matches!(self.packing_lists.lock().get(&id), Some(Listed::Kept))
    }

    fn list_error(&self, id: RunId) -> Option<String> {
        if let Some(Listed::Failed(error)) = self.packing_lists.lock().get(&id) { Some(error.clone()) } else { None }
    }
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

    /// The machines that should have the run's list, and have not confirmed it in their present session: those that hold
    /// one of its parts, and if one of them can't write it, others in its place.
    fn without_list(&self, registry: &Registry, id: RunId, run: &Run) -> Vec<Arc<Session>> {
        let all = parts(run).iter().chain(run.is_complete().then_some(&run.early_parts).into_iter().flatten());
        let holders = BTreeSet::from_iter(all.flat_map(|&part| self.files.holders(part)));
        let mut lacking = Vec::from_iter(holders.iter().flat_map(|&it| self.session(it)).filter(|it| !it.has_list(id)));
        if lacking.iter().any(|it| it.list_error(id).is_some()) {
            let short = COPIES.saturating_sub(self.working(registry).filter(|it| it.has_list(id)).count());
            let others = self.working(registry).filter(|it| short > 0 && !holders.contains(&it.id) && !it.has_list(id));
            let (failed, untried): (Vec<_>, Vec<_>) = others.partition(|it| it.list_error(id).is_some());
            lacking.extend(untried.into_iter().take(short).chain(failed));
        }
        lacking.into_iter().cloned().collect()
    }

    /// The list for which this machine, which takes no work, is still needed. Enough others must have it: the holders of
    /// each part, or any machines in the place of those that can't write it.
    pub fn list_that_needs(&self, registry: &Registry, machine: MachineId) -> Option<String> {
        if let Some(id) = self.lost_list_on(registry, machine) {
            return Some(format!("the packing list of a run {id} that the registry has lost"));
        }
        let (session, wanted) = (self.session(machine)?, self.working(registry).take(COPIES).count());
        registry.runs.iter().find_map(|(&id, run)| {
            let may_have_list = session.packing_lists.lock().contains_key(&id);
            let holders = |part: Blob| {
                self.files.holders(part).filter(|&it| self.works(registry, it)).filter_map(|it| self.session(it))
            };
            let waits = |&part: &Blob| {
                let is_short = || holders(part).filter(|it| it.has_list(id)).count() < wanted;
                let is_awaited = || holders(part).any(|it| !it.has_list(id) && it.list_error(id).is_none());
                let is_elsewhere = || self.working(registry).filter(|it| it.has_list(id)).count() >= wanted;
                let is_relied_on =
                    self.files.may_hold(machine, part) || may_have_list && holders(part).any(|it| !it.has_list(id));
                is_relied_on && is_short() && (is_awaited() || !is_elsewhere())
            };
            let part = parts(run).iter().copied().find(waits)?;
            let why = match holders(part).find_map(|it| Some((&it.profile.name, it.list_error(id)?))) {
                Some((name, error)) => format!("{name} can't write ({error}). Make room there, or add a machine"),
                None => "other machines have yet to write".into(),
            };
            let is_in_reach = run.needs().into_iter().all(|part| self.out_of_reach(part).is_none());
            is_in_reach.then(|| format!("the packing list of run {id}, which {why}"))
        })
    }
}

impl Leader {
    /// Sends all the lists that machines lack. One that fails, as on a full disk, is sent again the next time.
    pub(super) async fn send_all_lists(self: &Arc<Self>) {
        let lacking = self.with(|live, registry| {
            let mut lacking = BTreeMap::<_, (_, Vec<_>)>::new();
            live.sessions().for_each(|it| it.packing_lists.lock().retain(|id, _| registry.runs.contains_key(id)));
            for (&id, run) in registry.runs.iter().rev() {
                for session in live.without_list(registry, id, run) {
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
        tokio::join!(join_all(lacking.into_values().map(send_in_turn)), self.send_lost_lists());
    }

    /// Lets a run's lists reach the disks before a client hears that it is complete. A slow disk only delays the answer.
    pub(super) async fn await_list(self: &Arc<Self>, id: RunId) {
        let lacking =
            self.with(|live, registry| registry.runs.get(&id).map(|run| live.without_list(registry, id, run)));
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
            if let Some(answer) = session.ask(Ask::KeepPackingList(id, file.clone())).await {
                if answer.is_err() && session.list_error(id).is_none() {
                    // Another machine is asked at the next tick.
                    self.live.lock().files.touch();
                }
                session.packing_lists.lock().insert(id, answer.map_or_else(Listed::Failed, |_| Listed::Kept));
            }
            // The run may have been removed meanwhile, and its folder deleted before the list was written.
            self.with(|_, registry| registry.is_removed(id).then(|| deletion::close([session], registry, id)));
        };
        join_all(sessions.iter().map(send)).await;
    }
}
