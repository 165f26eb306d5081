//! Saves that machines have of a run whose record names none, since the registry was put back from before them.
//!
//! No repair can look after those. So they hold their machines up, and a queued run is started out of turn, on those machines,
//! for as long as its coordinator needs to find them. It then gives way again, with a record.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use ledgerline_api::RunId;
use ledgerline_coordinator::{MachineId, State};
use ledgerline_queue::Allotment;
use ledgerline_registry::session::Presence;
use ledgerline_registry::{Edit, Registry, Run, Stage};
use tokio::time::sleep;

use super::runner::Input;
use super::{Leader, Live};

/// A run is queued at two looks in a row before it is started, so the queue has had its turn.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// The machines that have such saves of each run.
#[derive(Default)]
pub struct Unrecorded(HashMap<RunId, BTreeSet<MachineId>>);

/// A run has a record before it has folders. One that fetches from its store is the exception.
fn has_lost_record(run: &Run) -> bool {
    !run.is_complete()
        && run.record().is_none_or(|record| record.save().is_none() && record.is_in_doubt())
        && run.store.as_ref().is_none_or(|store| !store.must_fetch)
}

impl Unrecorded {
    /// Takes in a machine's inventory.
    pub fn note(&mut self, registry: &Registry, machine: MachineId, inventory: &HashMap<RunId, Presence>) {
        self.0.values_mut().for_each(|machines| _ = machines.remove(&machine));
        for (&id, _) in inventory.iter().filter(|(_, presence)| !presence.saves.is_empty()) {
            if registry.runs.get(&id).is_some_and(has_lost_record) {
                self.0.entry(id).or_default().insert(machine);
            }
        }
    }

    /// The machines that have such saves of this run.
    pub fn holders(&self, id: RunId, run: &Run) -> impl Iterator<Item = MachineId> {
        self.0.get(&id).filter(|_| has_lost_record(run)).into_iter().flatten().copied()
    }
}

impl Live {
    /// The run's nodes on the machines that have its saves, or on any if none of those takes work.
    fn allot_for_search(&self, registry: &Registry, id: RunId, run: &Run) -> Option<Allotment> {
        let with_cores = Vec::from_iter(self.working(registry).filter(|it| it.profile.size.cores > 0).map(|it| it.id));
        let own = Vec::from_iter(self.unrecorded.holders(id, run).filter(|it| with_cores.contains(it)));
        let (machines, mut allotment) = ([own, with_cores].into_iter().find(|it| !it.is_empty())?, Allotment::new());
        machines
            .iter()
            .cycle()
            .take(run.spec.options.nodes.into())
            .for_each(|&it| *allotment.entry(it).or_default() += 1);
        Some(allotment)
    }
}

impl Leader {
    pub(super) async fn tend_unrecorded(self: &Arc<Self>) {
        let (mut were_queued, mut out_of_turn) = (HashSet::new(), HashSet::new());
        loop {
            sleep(LOOK_EVERY).await;
            let starts = self.with(|live, registry| {
                let has_searched =
                    |live: &Live, id| live.under_way(id).is_some_and(|it| it.view.state == State::Running);
                out_of_turn.retain(|&id| {
                    let done = live.under_way(id).filter(|_| has_searched(live, id));
                    done.inspect(|it| {
                        it.tell(Input::GiveWay("going back to the queue, with the save that it has found".into()))
                    });
                    done.is_none() && live.under_way(id).is_some()
                });
                let mut unrecorded = std::mem::take(&mut live.unrecorded.0);
                unrecorded
                    .retain(|&id, _| registry.runs.get(&id).is_some_and(has_lost_record) && !has_searched(live, id));
                live.unrecorded.0 = unrecorded;
                let held = HashSet::<_>::from_iter(live.awaiting_stores().map(|(id, _)| id));
                let is_queued = |id: &RunId| {
                    let run = &registry.runs[id];
                    matches!(run.stage, Stage::Queued)
                        && !held.contains(id)
                        && live.unrecorded.holders(*id, run).next().is_some()
                };
                let queued =
                    live.unrecorded.0.keys().copied().filter(|id| live.is_settled() && is_queued(id)).collect();
                let due = &std::mem::replace(&mut were_queued, queued) & &were_queued;
                Vec::from_iter(
                    due.into_iter()
                        .filter_map(|id| Some((id, live.allot_for_search(registry, id, &registry.runs[&id])?))),
                )
            });
            if !starts.is_empty() {
                out_of_turn.extend(starts.iter().map(|&(id, _)| id));
                self.commit(Edit::Start(starts, SystemTime::now())).await;
                self.launch_started();
            }
        }
    }
}
