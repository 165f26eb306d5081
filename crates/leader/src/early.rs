//! Keeping the early parts that a run's nodes hand in: each gets its copies and a place in the registry, and only then
//! is its node told. A lost one is computed again, unless a save has its tasks.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use ledgerline_api::{Reply, RunId};
use ledgerline_blobs::Blob;
use ledgerline_coordinator::{Instance, MachineId, Record};
use ledgerline_core::SaveId;
use ledgerline_core::control::Order;
use ledgerline_host::Command;
use ledgerline_registry::session::{Ask, Down, Keep, Presence, Wanted};
use ledgerline_registry::{Edit, Registry, Run};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

use super::collection::Collection;
use super::files::{AT_ONCE, Pinned};
use super::proof::machines_of_parts;
use super::{Leader, Live, deletion};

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
    /// The machines of each node and its backups, when the record last changed.
    sets: Vec<BTreeSet<MachineId>>,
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
        Self {
            leader,
            run,
            collection,
            turns,
            tasks: JoinSet::new(),
            numbers: HashSet::new(),
            redo: None,
            sets: Vec::new(),
        }
    }

    /// Sets about keeping a node's part, unless that is under way.
    pub fn keep(&mut self, machine: MachineId, instance @ Instance { node, .. }: Instance, part: u64) {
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
                    if !leader.register_part(run, part, pinned).await {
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
            // A save could commit before the mending has failed.
            let lacks = |part| live.out_of_reach(part).is_some() || live.is_to_be_mended(part, Duration::MAX);
            let is_lost = run.unsaved_parts.iter().any(|part| !is_known(part) && lacks(*part));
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

    /// Has the parts copied to where the record, which has just changed, puts the nodes and their backups.
    pub fn follow_nodes(&mut self) {
        self.leader.with(|live, registry| {
            let run = registry.runs.get(&self.run).filter(|run| !run.early_parts.is_empty());
            let sets = Vec::from_iter(
                run.and_then(Run::record).into_iter().flat_map(|it| machines_of_parts(it, Record::backups)),
            );
            if std::mem::replace(&mut self.sets, sets) != self.sets {
                live.files.touch();
            }
        });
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
fn backups_of(run: &Run, machine: MachineId) -> Vec<MachineId> {
    let Some(record) = run.record() else { return Vec::new() };
    let node = (0..record.processes()).find(|&node| record.machine(node) == Some(machine));
    node.iter().flat_map(|&node| record.backups(node)).filter_map(|&backup| record.machine(backup)).collect()
}

impl Live {
    /// A run's early parts that lie with no node and its backups, as after a move, each with such a set of machines.
    pub(super) fn parts_astray(&self, registry: &Registry, run: &Run) -> Vec<(Blob, Vec<MachineId>)> {
        let Some(record) = run.record().filter(|_| !run.early_parts.is_empty()) else { return Vec::new() };
        let is_whole = |set: &BTreeSet<_>| set.len() >= run.copies() && set.iter().all(|&it| self.works(registry, it));
        let sets = Vec::from_iter(machines_of_parts(record, Record::backups).filter(is_whole));
        let mut sets_with = HashMap::<_, Vec<_>>::new();
        for set in &sets {
            set.iter().for_each(|machine| sets_with.entry(machine).or_default().push(set));
        }
        let astray = |&part: &Blob| {
            let holders = BTreeSet::from_iter(self.files.holders(part));
            let near = holders.iter().filter_map(|machine| sets_with.get(machine)).flatten().copied();
            let any = sets.get(usize::from(part.hash[0]) % sets.len().max(1));
            let best = near.min_by_key(|set| set.difference(&holders).count()).or(any)?;
            (!best.is_subset(&holders)).then(|| (part, best.iter().copied().collect()))
        };
        run.early_parts.iter().filter_map(astray).collect()
    }
}

impl Leader {
    /// Puts a part in the registry, and says whether it is there. The part stays pinned until then, even if the caller
    /// gives up, or the registry could come to name a part that had been deleted as a leftover.
    async fn register_part(self: &Arc<Self>, run: RunId, number: u64, pinned: Pinned) -> bool {
        let (leader, part) = (self.clone(), pinned.blob);
        let register = async move {
            if leader.group.peek(|it| it.runs.get(&run).and_then(Run::record).is_some_and(|it| it.withholds(number))) {
                leader.commit(Edit::WithheldPart(run, number, part)).await;
            }
            leader.commit(Edit::EarlyPart(run, part)).await;
            drop(pinned);
        };
        if self.see_through(register).await.is_none() {
            return false;
        }
        self.give_receipts(run, part).await;
        true
    }

    /// Has the holders of `part` note that it is an early part of this run, if it is and the run may yet go on.
    pub(super) async fn give_receipts(&self, id: RunId, part: Blob) {
        let (receipt, holders) = self.with(|live, registry| {
            let holders = Vec::from_iter(live.files.holders(part).filter_map(|id| live.session(id).cloned()));
            let run = registry.runs.get(&id).filter(|run| !run.is_complete() && run.early_parts.contains(&part));
            (run.map(|run| run.spec.receipt(part)), holders)
        });
        let Some(receipt) = receipt else { return };
        join_all(holders.iter().map(|holder| holder.ask(Ask::KeepReceipt(id, receipt)))).await;
        // The run may have ended meanwhile, and its folder been deleted before the receipt was written.
        self.with(|_, registry| {
            if registry.keep(id) != Keep::Saves {
                deletion::close(&holders, registry, id);
            }
        });
    }

    /// Gives runs back the early parts for which a machine has receipts, and which an old registry does not name.
    pub(super) fn take_back_parts(
        self: &Arc<Self>,
        registry: &Registry,
        inventory: &HashMap<RunId, Presence>,
        files: &[Blob],
    ) {
        for (&id, Presence { receipts, .. }) in inventory.iter().filter(|(_, it)| !it.receipts.is_empty()) {
            let Some(run) = registry.runs.get(&id) else { continue };
            let is_forgotten = |part: &Blob| {
                !run.early_parts.contains(part) && receipts.binary_search(&run.spec.receipt(*part)).is_ok()
            };
            let (found, leader) = (BTreeSet::from_iter(files.iter().copied().filter(is_forgotten)), self.clone());
            if !found.is_empty() {
                self.spawn(async move { leader.commit(Edit::FoundParts(id, found)).await });
            }
        }
    }

    pub(super) fn early_parts(&self, id: RunId) -> Result<Reply, String> {
        self.with_run(id, |live, _, run| {
            let withheld = HashSet::<_>::from_iter(run.withheld_parts.values().filter(|_| !run.is_complete()));
            let shown = run.early_parts.iter().filter(|part| !withheld.contains(part));
            let held = Vec::from_iter(shown.map(|&part| (part, live.sources(part))));
            // A new leader learns who holds what only as the machines dial it.
            if held.iter().any(|(part, sources)| sources.is_empty() && live.out_of_reach(*part).is_none()) {
                return Ok(Reply::Later("a machine that may hold some of the run's exports has yet to answer".into()));
            }
            Ok(Reply::EarlyParts(held))
        })
    }
}
