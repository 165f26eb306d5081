//! The judges. They know the sequential run, and can look at every disk.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_coordinator::{Cause, Outcome, Record};
use ledgerline_core::engine::log_read;
use ledgerline_core::manifest::{Cut, Entry, Manifest};
use ledgerline_core::{Buffer, Name, NodeId, Position, Rules, SaveId};
use ledgerline_store::{Caller, Store};

use crate::agent::Folder;
use crate::dice::Micros;
use crate::faults::Moment;
use crate::plan::AMPLE;
use crate::program::Program;
use crate::world::{Pid, World};

/// What the judges remember.
#[derive(Default)]
pub struct Ledger {
    pub faults: u32,
    /// For each node, the last time at which a fault destroyed part of one of its folders.
    harmed: BTreeMap<NodeId, Micros>,
    /// Whether the registry has ever been given an old record.
    pub registry_lied: bool,
    /// What the registry doesn't know, from the loss of its record until the next commit.
    pub amnesia: Option<Amnesia>,
    /// Every version sent as an input, with its receiver.
    pub transfers: Vec<(Name, NodeId)>,
    /// When each save was announced, by epoch and number.
    announced: BTreeMap<(u64, u64), Micros>,
    /// The saves whose numbers an old record has given out again, with the most tasks in an earlier save of that
    /// number. Only the last one's manifests are remembered.
    reused: BTreeMap<(u64, u64), u64>,
    /// Every manifest that an owner has begun to seal, by epoch, number and owner.
    pub manifests: BTreeMap<(u64, u64, NodeId), Arc<Manifest>>,
    /// The last save to commit, which an old record doesn't name, and its tasks.
    last_committed: Option<(SaveId, u64)>,
}

/// Why a registry that has lost its record, or has an old one, may be unable to find the last commit.
#[derive(Clone, Copy, Default)]
pub struct Amnesia {
    /// A machine has been out of the leader's reach.
    pub blind: bool,
    /// The old record could pass for the true one, because the disks still hold the save that it names.
    pub misled: bool,
}

impl Ledger {
    pub fn harm(&mut self, node: NodeId, until: Micros) {
        let latest = self.harmed.entry(node).or_default();
        *latest = until.max(*latest);
    }

    pub fn lose_sight_of_a_machine(&mut self) {
        self.amnesia.iter_mut().for_each(|amnesia| amnesia.blind = true);
    }

    fn manifests_of(&self, save: SaveId) -> impl Iterator<Item = &Arc<Manifest>> {
        let keys = (save.epoch, save.number, 0)..=(save.epoch, save.number, NodeId::MAX);
        self.manifests.range(keys).map(|(_, manifest)| manifest)
    }

    fn tasks_of(&self, save: SaveId) -> u64 {
        self.manifests_of(save).map(|manifest| manifest.cut.tasks).sum()
    }

    /// Whether faults have hit every disk of this manifest. Those from before its save began can't have touched it.
    fn all_disks_hit(&self, manifest: &Manifest) -> bool {
        let announced = self.announced[&(manifest.save.epoch, manifest.save.number)];
        manifest.disks.iter().all(|disk| self.harmed.get(disk).is_some_and(|&time| time >= announced))
    }

    /// Whether the run may go on from fewer tasks than its last commit held.
    fn may_fall_back(&self) -> bool {
        let is_lost = |(save, _)| self.manifests_of(save).any(|manifest| self.all_disks_hit(manifest));
        self.amnesia.is_some_and(|amnesia| amnesia.blind || amnesia.misled || self.last_committed.is_some_and(is_lost))
    }
}

fn includes(cut: &Cut, position: Position) -> bool {
    position <= cut.walked && cut.pending.binary_search(&position).is_err()
}

/// A node's saved log must hold exactly the reads in its cut, for its own walk and for its children in the tree.
fn check_reads(program: &Program, manifest: &Manifest) -> Result<(), String> {
    let mut log = Vec::new();
    for (_, step) in (1..).zip(&program.steps).filter(|(at, step)| step.task.is_none() && includes(&manifest.cut, *at))
    {
        let value = &program.versions[&step.inputs[0]];
        log_read(&mut log, &Buffer::copy_of(&value.bytes, value.stamp));
    }
    if log == manifest.cut.reads { Ok(()) } else { Err(format!("has a wrong log of node {}'s reads", manifest.node)) }
}

/// Checks that a restart from these manifests, one for each node, would find all that it needs, and nothing false.
fn check_save(program: &Program, manifests: &[Arc<Manifest>], read_fanout: usize) -> Result<(), String> {
    let held: BTreeMap<Name, &Entry> =
        manifests.iter().flat_map(|manifest| &manifest.entries).map(|entry| (entry.name, entry)).collect();
    for (name, entry) in &held {
        let right = &program.versions[name];
        if entry.stamp != right.stamp || entry.digest.is_some_and(|digest| digest != right.digest) {
            return Err(format!("holds a false value of {name:?}"));
        }
    }
    manifests.iter().try_for_each(|manifest| check_reads(program, manifest))?;
    let cut = |node: NodeId| &manifests[usize::from(node)].cut;
    let can_have = |name: Name, bytes: bool| {
        let made_again =
            name.version == 0 || !includes(cut(program.owner(name.tile)), program.versions[&name].written_at);
        let saved = held.get(&name).is_some_and(|entry| !bytes || entry.digest.is_some());
        if made_again || saved { Ok(()) } else { Err(format!("lacks {name:?}")) }
    };
    let mut tasks = 0;
    for (position, step) in (1..).zip(&program.steps) {
        // Only the owner and its children need a read's version. The others get it from their parents' logs.
        let needs_inputs = |&node: &NodeId| {
            let rank = || (node + program.nodes - program.owner(step.accesses[0].tile)) % program.nodes;
            step.task.is_some() || usize::from(rank()) <= read_fanout
        };
        if program.runners(step).filter(needs_inputs).all(|node| includes(cut(node), position)) {
            tasks += u64::from(step.task.is_some());
        } else {
            step.accesses
                .iter()
                .zip(&step.inputs)
                .try_for_each(|(access, &name)| can_have(name, access.mode.reads()))?;
        }
    }
    program.finals.iter().try_for_each(|&name| can_have(name, true))?;
    let claimed: u64 = manifests.iter().map(|manifest| manifest.cut.tasks).sum();
    if claimed == tasks { Ok(()) } else { Err(format!("claims {claimed} tasks, and has {tasks}")) }
}

/// A disk as it would be after a power loss now.
fn after_power_loss(folder: &Folder, node: NodeId, seed: u64) -> Option<Store> {
    let fs = folder.fs.snapshot();
    fs.power_loss(seed);
    Store::open(Arc::new(fs), Caller { epoch: 0, node, incarnation: 0 }, Rules::ALL).ok()
}

/// Whether these disks together hold all of `owner`'s part of a save.
fn hold<'a>(disks: impl IntoIterator<Item = &'a Store>, owner: NodeId, save: SaveId) -> bool {
    let disks: Vec<_> = disks.into_iter().filter_map(|disk| Some((disk, disk.manifest(owner, save)?))).collect();
    let readable =
        |entry: &Entry| entry.digest.is_none() || disks.iter().any(|(disk, _)| disk.load_from(owner, entry).is_ok());
    disks.first().is_some_and(|(_, manifest)| manifest.entries.iter().all(readable))
}

impl World {
    pub fn check_value(&mut self, name: Name, buffer: &Buffer, place: &str) {
        let right = self.program.versions.get(&name);
        if right.is_none_or(|right| right.stamp != buffer.stamp() || right.bytes != buffer.bytes()) {
            self.violation(format!("{name:?} has a wrong value or stamp {place}"));
        }
    }

    pub fn announced(&mut self, epoch: u64, number: u64) {
        if self.ledger.announced.insert((epoch, number), self.clock.now).is_some() {
            let earlier = self.ledger.tasks_of(SaveId { epoch, number });
            let most = self.ledger.reused.entry((epoch, number)).or_default();
            *most = earlier.max(*most);
            if !self.ledger.registry_lied {
                self.violation(format!("save number {number} is used twice"));
            }
        }
        self.moment(Moment::Announce);
        // This is as good a time as any for the copies that a fault may later put back.
        let folders = self.machines.iter_mut().flat_map(|machine| machine.folders.values_mut());
        folders.filter(|_| self.dice.one_in(6)).for_each(|folder| folder.old = Some(folder.fs.snapshot()));
    }

    /// Looks at a record as it becomes durable.
    pub fn check_record(&mut self, record: &Record) {
        let last = self.registry.records.last();
        let committed = record.saves() > last.map_or(0, Record::saves);
        let (before, new_save) = (last.map_or(0, Record::tasks_saved), last.and_then(Record::save) != record.save());
        let was_a_guess = self.ledger.amnesia.is_some() && last.is_some_and(Record::is_guess);
        if record.tasks_saved() < before && !was_a_guess {
            self.violation(format!("tasks_saved fell from {before} to {}", record.tasks_saved()));
        }
        let Some(save) = record.save().filter(|_| new_save) else { return };
        let tasks = self.ledger.tasks_of(save);
        let earlier = self.ledger.reused.get(&(save.epoch, save.number)).filter(|_| !committed);
        self.check_nothing_redone(earlier.map_or(tasks, |&earlier| tasks.max(earlier.min(record.tasks_saved()))));
        if committed {
            (self.ledger.last_committed, self.ledger.amnesia) = (Some((save, tasks)), None);
        }
        self.tally.note(if committed { "saves committed" } else { "saves chosen by the disks" });
        let sealed = |node| self.ledger.manifests.get(&(save.epoch, save.number, node)).cloned();
        let Some(manifests) = (0..self.program.nodes).map(sealed).collect::<Option<Vec<_>>>() else {
            return self.violation(format!("save {} committed before every node had sealed it", save.number));
        };
        let verdict = check_save(&self.program, &manifests, self.plan.engine.read_fanout);
        let verdict = verdict.and_then(|()| if committed { self.check_copies(record, save) } else { Ok(()) });
        verdict.unwrap_or_else(|what| self.violation(format!("save {} {what}", save.number)));
    }

    /// The run goes on from a save of this many tasks.
    pub fn check_nothing_redone(&mut self, tasks: u64) {
        let saved = self.ledger.last_committed.map_or(0, |(_, tasks)| tasks);
        if tasks < saved && !self.ledger.may_fall_back() {
            self.violation(format!("{saved} tasks were saved, and the run goes on from {tasks}"));
        }
    }

    /// Each node's part of a newly committed save must be durable on its own disk and each backup's.
    fn check_copies(&mut self, record: &Record, save: SaveId) -> Result<(), String> {
        let announced = self.ledger.announced[&(save.epoch, save.number)];
        let disks: Vec<Option<Store>> = (0..self.program.nodes)
            .map(|node| {
                let folders = &self.machines[record.machine(node)? as usize].folders;
                let folder =
                    folders.get(&node).filter(|folder| folder.harmed_until.is_none_or(|time| time < announced))?;
                after_power_loss(folder, node, self.dice.any())
            })
            .collect();
        // A node may have been moved between the commit and its record.
        let stayed = |node| self.registry.records.last().is_some_and(|last| last.machine(node) == record.machine(node));
        for owner in 0..self.program.nodes {
            let holders = record.holders(owner);
            if holders.is_empty() && self.program.nodes > 1 {
                return Err(format!("has no backup of node {owner}"));
            }
            for &holder in holders.iter().chain([&owner]).filter(|&&holder| stayed(holder)) {
                if disks[usize::from(holder)].as_ref().is_some_and(|disk| !hold([disk], owner, save)) {
                    return Err(format!("of node {owner} is not whole on the disk of node {holder}"));
                }
            }
        }
        Ok(())
    }

    /// The coordinator gets over a deadlock by rolling back, which must not hide one in the engine.
    pub fn check_log(&mut self, line: &str) {
        if line.starts_with("all nodes are idle") {
            self.violation(format!("deadlock: {line}"));
        }
    }

    pub fn check_results(&mut self, pids: &[Pid]) {
        let mut results: Vec<Name> =
            pids.iter().flat_map(|&pid| &self.nodes[pid]).flat_map(|node| node.results()).collect();
        results.sort_by_key(|name| name.tile);
        if results != self.program.finals {
            self.violation(format!("the results are {results:?}, and not {:?}", self.program.finals));
        }
    }

    pub fn check_outcome(&mut self, outcome: &Outcome) {
        let view = self.view().expect("a leader has ended the run");
        self.tally.add("recoveries", view.recoveries);
        self.tally.add("roll-backs", view.roll_backs);
        match outcome {
            Outcome::Complete => self.tally.note("runs complete"),
            Outcome::Failed { cause: Cause::MissingTiles, missing_tiles, .. }
                if !missing_tiles.is_empty() && self.is_destroyed() =>
            {
                return self.tally.note("runs stopped with every copy destroyed");
            }
            _ => return self.violation(format!("the run ended with {outcome:?}")),
        }
        let engine = &self.plan.engine;
        let must_replay =
            engine.replay_budget == AMPLE && engine.memory == AMPLE && !self.plan.coordinator.force_roll_back;
        if must_replay && view.roll_backs > 0 && !self.ledger.registry_lied {
            self.violation("the run rolled back although nothing limited replay".into());
        }
        if view.tasks_done != self.program.tasks {
            self.violation(format!("{} of {} tasks are said to be done", view.tasks_done, self.program.tasks));
        }
        if self.ledger.faults == 0 {
            self.tally.note("runs without a fault");
            self.ledger.transfers.sort_unstable();
            if !self.ledger.transfers.iter().eq(&self.program.transfers()) {
                self.violation("the transfers are not one for each version and reading node".into());
            }
            // A run that could lose saves to mere timing might never commit one.
            if self.ledger.announced.len() as u64 > view.saves + 1 {
                self.violation("a save was abandoned without a fault".into());
            }
            if view.recoveries > 0 || view.counters.tasks_executed != self.program.tasks {
                self.violation("work was redone without a fault".into());
            }
        }
    }

    /// Whether the newest save to count as saved has lost all copies of some node's part. An older one's loss
    /// excuses nothing.
    fn is_destroyed(&self) -> bool {
        let (ledger, disks) = (&self.ledger, self.all_disks());
        let reported = self.registry.records.last().map_or(0, Record::tasks_saved);
        let counts = |save: SaveId| match ledger.last_committed {
            Some((committed, tasks)) if tasks >= reported => save == committed,
            _ => ledger.tasks_of(save) == reported,
        };
        let mut manifests = ledger.manifests.values().filter(|manifest| counts(manifest.save));
        manifests.any(|manifest| ledger.all_disks_hit(manifest) && !hold(&disks, manifest.node, manifest.save))
    }

    /// Whether the disks could bear out the registry's record.
    pub fn record_is_plausible(&self) -> bool {
        let disks = self.all_disks();
        let is_held = |save| (0..self.program.nodes).any(|owner| hold(&disks, owner, save));
        self.registry.records.last().is_some_and(|record| record.save().is_none_or(is_held))
    }

    fn all_disks(&self) -> Vec<Store> {
        let folders = self.machines.iter().flat_map(|machine| &machine.folders);
        folders.filter_map(|(&node, folder)| after_power_loss(folder, node, 0)).collect()
    }

    pub fn describe_run(&self) -> String {
        let Some(view) = self.view() else { return "there is no leader".into() };
        let nodes: Vec<_> = view.nodes.iter().map(|node| (node.state, &node.waits_for)).collect();
        format!("{:?} with {} of {} tasks done: {nodes:?}", view.state, view.tasks_done, self.program.tasks)
    }
}
