//! Keeping the early parts that a run's nodes hand in: each gets its copies and a place in the registry, and only then
//! is its node told. A lost one is computed again, unless a save has its tasks.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use ledgerline_api::{Reply, RunId};
use ledgerline_blobs::Blob;
use ledgerline_coordinator::{Event, Instance, MachineId, Record};
use ledgerline_core::SaveId;
use ledgerline_core::control::{Order, Report};
use ledgerline_host::Command;
use ledgerline_registry::session::{Ask, Down, Wanted};
use ledgerline_registry::{Edit, Run};
use tokio::sync::{Semaphore, oneshot};
use tokio::task::JoinSet;

use super::Leader;
use super::collection::Collection;
use super::files::{AT_ONCE, Pinned};

/// The parts of one run that are being copied. Dropping it gives them up.
pub struct EarlyParts {
    leader: Arc<Leader>,
    run: RunId,
    collection: Arc<Collection>,
    turns: Arc<Semaphore>,
    /// Each task gives the number of its part.
    pub tasks: JoinSet<u64>,
    numbers: HashSet<u64>,
    redo: Option<Redo>,
}

/// Parts whose tasks are being run again, since some are lost. The registry names them until that is done, since a search of the disks
/// may yet choose a later save, which needs them.
struct Redo {
    parts: BTreeSet<Blob>,
    /// The save that the run has gone back to, and how many had committed by then.
    save: Option<SaveId>,
    saves: u64,
}

impl EarlyParts {
    pub fn new(leader: Arc<Leader>, run: RunId, collection: Arc<Collection>) -> Self {
        let turns = Semaphore::new(AT_ONCE).into();
        Self { leader, run, collection, turns, tasks: JoinSet::new(), numbers: HashSet::new(), redo: None }
    }

    /// If the event is a node's request to keep a part, sets about that.
    pub fn note(&mut self, machine: MachineId, event: &Event) {
        let &Event::Report(instance @ Instance { node, .. }, Report::Exported(part)) = event else { return };
        while let Some(done) = self.tasks.try_join_next() {
            self.numbers.remove(&done.expect("the task neither panics nor is aborted"));
        }
        if !self.numbers.insert(part) {
            return;
        }
        let (leader, run, collection, turns) =
            (self.leader.clone(), self.run, self.collection.clone(), self.turns.clone());
        self.tasks.spawn(async move {
            let offer = || Ask::OfferEarly(run, node, part);
            let next = leader.group.peek(|registry| registry.runs.get(&run).map(|run| backups_of(run, machine)));
            let copied = collection.copy(machine, &next.unwrap_or_default(), offer, Wanted::Pieces, &turns, drop).await;
            let answer = match copied {
                Ok((pinned, _, coverage)) => {
                    let blob = pinned.blob;
                    if !leader.register_part(run, pinned).await {
                        return part;
                    }
                    collection.tally.count(blob, coverage);
                    Ok(())
                }
                Err(error) => Err(error),
            };
            if let Some(session) = leader.live.lock().session(machine) {
                session.send(Down::Command(run, Command::Order(instance, Order::Kept(part, answer))));
            }
            part
        });
    }

    /// Whether the run must go back to its save, for a part that is newly lost. `saves` gives how many its coordinator
    /// has committed, since one that is on its way to the registry may have that part's tasks.
    pub fn needs_redo(&mut self, saves: impl FnOnce() -> u64) -> bool {
        self.leader.with(|live, registry| {
            let Some(run) = registry.runs.get(&self.run) else { return false };
            let is_known = |part| self.redo.as_ref().is_some_and(|redo| redo.parts.contains(part));
            let is_lost = run.unsaved_parts.iter().any(|part| !is_known(part) && live.out_of_reach(*part).is_some());
            let Some(record) = run.record().filter(|record| is_lost && record.saves() == saves()) else {
                return false;
            };
            // All of them are made again, so one that is found lost later needs no second roll-back.
            let mut parts = run.unsaved_parts.clone();
            parts.extend(self.redo.take().into_iter().flat_map(|redo| redo.parts));
            self.redo = Some(Redo { parts, save: record.save(), saves: record.saves() });
            true
        })
    }

    /// The parts whose tasks are being run again.
    pub fn given_up(&self) -> BTreeSet<Blob> {
        self.redo.as_ref().map(|redo| redo.parts.clone()).unwrap_or_default()
    }

    /// The edit to commit before `record`, if that has a save which was made since the run went back.
    pub fn redone_by(&mut self, record: &Record) -> Option<Edit> {
        let redo = self.redo.take_if(|redo| redo.save != record.save())?;
        (record.saves() > redo.saves).then_some(Edit::Redone(self.run, redo.parts))
    }

    /// The edit to commit before the run is complete.
    pub fn redone(&mut self) -> Option<Edit> {
        Some(Edit::Redone(self.run, self.redo.take()?.parts))
    }
}

/// Where the copies of an early part on `machine` belong: with the backups of a node there. Only the few sets of machines
/// that would take a save with them can then take a part.
pub(super) fn backups_of(run: &Run, machine: MachineId) -> Vec<MachineId> {
    let Some(record) = run.record() else { return Vec::new() };
    let node = (0..record.processes()).find(|&node| record.machine(node) == Some(machine));
    node.iter().flat_map(|&node| record.backups(node)).filter_map(|&backup| record.machine(backup)).collect()
}

impl Leader {
    /// Puts a part in the registry, and says whether it is there. The part stays pinned until then, even if the caller
    /// gives up, or the registry could come to name a part that had been deleted as a leftover.
    async fn register_part(self: &Arc<Self>, run: RunId, pinned: Pinned) -> bool {
        let (leader, (done, committed)) = (self.clone(), oneshot::channel());
        self.spawn(async move {
            leader.commit(Edit::EarlyPart(run, pinned.blob)).await;
            drop(pinned);
            let _ = done.send(());
        });
        committed.await.is_ok()
    }

    pub(super) fn early_parts(&self, id: RunId) -> Result<Reply, String> {
        self.with_run(id, |live, _, run| {
            let held = Vec::from_iter(run.early_parts.iter().map(|&part| (part, live.sources(part))));
            // A new leader learns who holds what only as the machines dial it.
            if held.iter().any(|(part, sources)| sources.is_empty() && live.out_of_reach(*part).is_none()) {
                return Ok(Reply::Later("a machine that may hold some of the run's exports has yet to answer".into()));
            }
            Ok(Reply::EarlyParts(held))
        })
    }
}
