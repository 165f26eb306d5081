//! The checks. They know the sequential run, and can look at every disk.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ledgerline_coordinator::{Cause, Config, NodeView, Outcome, Record, SaveEvery, State};
use ledgerline_core::control::Counters;
use ledgerline_core::engine::log_read;
use ledgerline_core::manifest::{Cut, Entry, Manifest};
use ledgerline_core::{Buffer, Digest, Name, NodeId, Position, Rules, SaveId, TileId};
use ledgerline_saves::{Caller, MemFs, Store};

use crate::agent::{Folder, Machine};
use crate::conditions::AMPLE;
use crate::dice::{Micros, SECOND};
use crate::faults::Moment;
use crate::notices::AMPLE_NOTICE;
use crate::program::{Program, Step, name_of};
use crate::world::{Pid, World};

/// The words with which the coordinator logs each way of shifting work, and the name under which that is counted.
const SHIFTS: [(&str, &str); 12] = [
    ("go round the disk", "disks spared"),
    ("use the disk of", "disks tried again"),
    ("which has a slow disk", "machines emptied for a slow disk"),
    ("it carries", "links found slow"),
    ("no save has been made for", "saves overdue"),
    ("get their shares back", "shares given back"),
    ("gets none on", "machines given no work"),
    ("by the machines' speeds", "shares changed for a slow machine"),
    ("equally fast again", "shares made equal again"),
    ("is spread over all machines", "lost machines' work spread"),
    (", which has a slow processor", "machines left for a slow processor"),
    (", which has a poor link", "machines emptied for a lossy link"),
];

/// How long a run that has its machines may go without the copies that a fault took.
const REPAIR_TIME: Micros = 30 * SECOND;

/// What the checks remember.
#[derive(Default)]
pub struct History {
    pub faults: u32,
    /// How many of those came with enough notice to cost no work, and how many tasks have been started.
    pub free_faults: u32,
    pub tasks_started: u64,
    /// How many of the faults only made a machine late.
    pub false_alarms: u32,
    /// How many only made one slow.
    pub slowdowns: u32,
    /// Whether a node has been paused for a last save since the last commit.
    pub has_paused: bool,
    /// For each node, the last time at which a fault destroyed part of one of its folders, unless that has been mended.
    harmed: BTreeMap<NodeId, Micros>,
    /// When the last fault came, or the run was last seen in no state to make copies.
    pub troubled_at: Micros,
    /// A save that was announced by this time may have needed only two machines.
    pub two_machines_until: Micros,
    /// When the registry was given an old record, or early exports were lost, unless a later save has committed.
    pub may_roll_back: Option<Micros>,
    /// How many roll-backs have been accounted for.
    roll_backs: u64,
    /// From the loss of the registry's true record until the next commit: the nodes with a folder that its leader has
    /// had to do without.
    pub unseen_without_record: Option<BTreeSet<NodeId>>,
    /// Whether, in that time, no machine within reach has had any part of what was called saved.
    was_out_of_sight: bool,
    /// The parts that their nodes have done without, by epoch, number and owner. They have no task, and get no new copies.
    done_without: BTreeSet<(u64, u64, NodeId)>,
    /// How often the registry has lost its true record, and with it the first values of `flow.read`.
    pub records_lost: u32,
    /// Whether the last node to miss its save needed a value that nobody had, before it met any of its tiles.
    pub names_are_lost: bool,
    /// Every version sent as an input, with its receiver.
    pub transfers: Vec<(Name, NodeId)>,
    /// When each save was announced, by epoch and number.
    announced: BTreeMap<(u64, u64), Micros>,
    /// Every manifest that an owner has filed, by epoch, number and owner.
    pub manifests: BTreeMap<(u64, u64, NodeId), Arc<Manifest>>,
    /// The last save to commit, which an old record doesn't name, and its tasks.
    last_committed: Option<(SaveId, u64)>,
    /// The highest `tasks_saved` in any record, even one that the registry has forgotten.
    confirmed: u64,
    /// A fault can also bring a copy back. One that does so in the middle of the last search may be missed.
    destroyed_at_last_search: bool,
    /// The disks of each owner when its save was last called saved. They may not be those that its manifest names.
    copies: BTreeMap<(u64, u64, NodeId), Vec<NodeId>>,
}

impl History {
    pub fn harm(&mut self, node: NodeId, until: Micros) {
        let latest = self.harmed.entry(node).or_default();
        *latest = until.max(*latest);
    }

    pub fn is_last_commit(&self, save: Option<SaveId>) -> bool {
        self.last_committed.map(|(last, _)| last) == save
    }

    fn manifests_of(&self, save: SaveId) -> impl Iterator<Item = &Arc<Manifest>> {
        let keys = (save.epoch, save.number, 0)..=(save.epoch, save.number, NodeId::MAX);
        self.manifests.range(keys).map(|(_, manifest)| manifest)
    }

    fn tasks_of(&self, save: SaveId) -> u64 {
        self.manifests_of(save).map(|manifest| manifest.cut.tasks).sum()
    }

    fn disks_of<'a>(&'a self, manifest: &'a Manifest) -> &'a [NodeId] {
        self.copies.get(&(manifest.save.epoch, manifest.save.number, manifest.node)).unwrap_or(&manifest.disks)
    }

    /// Faults from before a save began can't have touched it.
    fn is_hit(&self, disk: NodeId, save: SaveId) -> bool {
        self.harmed.get(&disk).is_some_and(|&time| time >= self.announced[&(save.epoch, save.number)])
    }

    /// Whether faults have hit all disks of this manifest but the `unseen`.
    fn is_struck(&self, manifest: &Manifest, unseen: &BTreeSet<NodeId>) -> bool {
        self.disks_of(manifest).iter().all(|&disk| self.is_hit(disk, manifest.save) || unseen.contains(&disk))
            || self.is_done_without(manifest)
    }

    /// A part without tasks that has lost all its copies is not made again, so that loss is never mended.
    fn is_done_without(&self, manifest: &Manifest) -> bool {
        self.done_without.contains(&(manifest.save.epoch, manifest.save.number, manifest.node))
    }

    /// The fewest tasks that the run may go on from. A registry that has lost its true record must still find what it
    /// once called saved, unless faults have hit every copy of some part, or no disk
    /// within reach had a trace of that save.
    fn floor(&self) -> u64 {
        let Some(unseen) = &self.unseen_without_record else {
            return self.last_committed.map_or(0, |(_, tasks)| tasks);
        };
        let is_excused = |manifest: &Manifest| {
            self.is_struck(manifest, &BTreeSet::new()) || self.was_out_of_sight && self.is_struck(manifest, unseen)
        };
        let mut saved = self.manifests.values().filter(|manifest| self.stands_for_confirmed(manifest.save));
        if saved.any(|manifest| is_excused(manifest)) { 0 } else { self.confirmed }
    }

    /// Whether this is the save that was last called saved, or a later commit, which has deleted it.
    fn stands_for_confirmed(&self, save: SaveId) -> bool {
        self.last_committed.is_some_and(|(last, tasks)| save == last && tasks >= self.confirmed)
            || self.confirmed > 0 && self.tasks_of(save) == self.confirmed
    }
}

pub fn includes(cut: &Cut, position: Position) -> bool {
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
    let mut rest = &log[..];
    let is_next = |segment: &Entry| rest.split_off(..segment.bytes as usize).map(Digest::of) == segment.digest;
    if manifest.log_segments().all(is_next) && rest == manifest.cut.log_tail {
        Ok(())
    } else {
        Err(format!("has a wrong log of node {}'s reads", manifest.node))
    }
}

/// A save must include every earlier writer of its tasks' outputs, and list each tile's newest saved version. Those
/// versions then say which tasks are saved, whichever nodes ran them, and so the save can be resharded.
fn check_writers(program: &Program, manifests: &[Arc<Manifest>], held: &BTreeMap<Name, &Entry>) -> Result<(), String> {
    let is_saved = |name: Name| {
        let version = &program.versions[&name];
        name.version == 0 || includes(&manifests[usize::from(version.owner)].cut, version.written_at)
    };
    let mut newest = BTreeMap::new();
    for (old, new) in program.steps.iter().flat_map(Step::outputs).filter(|&(_, new)| is_saved(new)) {
        if !is_saved(old) {
            return Err(format!("includes the writer of {new:?}, and not that of {old:?}"));
        }
        newest.insert(new.tile, new);
    }
    let absent = newest.into_values().find(|name| !held.contains_key(name));
    absent.map_or(Ok(()), |name| Err(format!("doesn't list {name:?}, which is its newest version of that tile")))
}

/// Checks that a restart from these manifests, one for each node, would find all that it needs, and nothing false.
fn check_save(program: &Program, manifests: &[Arc<Manifest>], read_fanout: usize) -> Result<(), String> {
    let held: BTreeMap<Name, &Entry> =
        manifests.iter().flat_map(|manifest| manifest.versions()).map(|entry| (entry.name, entry)).collect();
    for (name, entry) in &held {
        let right = &program.versions[name];
        if entry.stamp != right.stamp || entry.digest.is_some_and(|digest| digest != right.digest) {
            return Err(format!("holds a false value of {name:?}"));
        }
    }
    manifests.iter().try_for_each(|manifest| check_reads(program, manifest))?;
    check_writers(program, manifests, &held)?;
    let cut = |node: NodeId| &manifests[usize::from(node)].cut;
    let can_have = |name: Name, bytes: bool| {
        let made_again = name.version == 0 || !includes(cut(program.owner(name)), program.versions[&name].written_at);
        let saved = held.get(&name).is_some_and(|entry| !bytes || entry.digest.is_some());
        if made_again || saved { Ok(()) } else { Err(format!("lacks {name:?}")) }
    };
    let mut tasks = 0;
    for (position, step) in (1..).zip(&program.steps) {
        // Only the owner and its children need a read's version. The others get it from their parents' logs.
        let needs_inputs = |&node: &NodeId| {
            let rank = || (node + program.nodes - program.owner(step.inputs[0])) % program.nodes;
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
    open(fs, node)
}

fn open(fs: MemFs, node: NodeId) -> Option<Store> {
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

    /// `held` is the size of a node's buffers that are really alive.
    pub fn check_bounds(&mut self, held: u64, counters: &Counters, receive_bound: u64) {
        let (peak, asked, bound) =
            (counters.peak_memory_bytes, counters.peak_receive_bytes, self.conditions.engine.memory);
        if peak > bound || held > peak {
            self.violation(format!("{held} bytes are in memory, with a peak of {peak} and a bound of {bound}"));
        }
        if asked > receive_bound {
            self.violation(format!("{asked} bytes were asked for, with a bound of {receive_bound}"));
        }
    }

    /// An owner has tried to seal its part of a save on its own disk.
    pub fn filed(&mut self, disk: &Store, owner: NodeId, save: SaveId) {
        let manifest = disk.manifest(owner, save);
        self.history.manifests.extend(manifest.map(|manifest| ((save.epoch, save.number, owner), manifest)));
        self.check_room(disk, owner);
    }

    /// The same for a part that only other disks are to hold.
    pub fn staged(&mut self, manifest: &Arc<Manifest>) {
        self.history.manifests.insert((manifest.save.epoch, manifest.save.number, manifest.node), manifest.clone());
    }

    /// Only a verdict that a fault holds up may leave a third save on a disk.
    pub fn check_room(&mut self, disk: &Store, owner: NodeId) {
        if self.history.faults == 0 && disk.acks().iter().filter(|ack| ack.node == owner).count() > 2 {
            self.violation(format!("a disk holds three saves of node {owner}"));
        }
    }

    pub fn announced(&mut self, epoch: u64, number: u64) {
        if self.history.announced.insert((epoch, number), self.clock.now).is_some() {
            self.violation(format!("save number {number} is used twice"));
        }
        // The floor under a lost record is what the product has called saved, so it must not be slow to say that.
        let committed = self.history.last_committed.map_or(0, |(_, tasks)| tasks);
        if self.history.faults == 0 && self.history.confirmed < committed {
            self.violation(format!("save {number} begins before the last one's {committed} tasks are called saved"));
        }
        self.strains.saving_since.get_or_insert(self.clock.now);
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
        if record.tasks_saved() < before {
            self.violation(format!("tasks_saved fell from {before} to {}", record.tasks_saved()));
        }
        if record.tasks_saved() > before {
            self.check_confirmation(record);
        }
        self.history.confirmed = self.history.confirmed.max(record.tasks_saved());
        let Some(save) = record.save().filter(|_| new_save) else { return };
        if committed {
            let tasks = self.history.tasks_of(save);
            self.check_nothing_redone(tasks);
            self.strains.saving_since = None;
            (self.history.last_committed, self.history.unseen_without_record) = (Some((save, tasks)), None);
            (self.history.destroyed_at_last_search, self.history.was_out_of_sight) = (false, false);
            self.check_roll_backs();
            let announced = self.history.announced[&(save.epoch, save.number)];
            self.history.may_roll_back.take_if(|since| *since < announced);
        }
        self.tally.note(if committed { "saves committed" } else { "saves chosen by the disks" });
        let program = self.program_in(record.saved_layout());
        let sealed = |node| self.history.manifests.get(&(save.epoch, save.number, node)).cloned();
        let Some(manifests) = (0..program.nodes).map(sealed).collect::<Option<Vec<_>>>() else {
            return self.violation(format!("save {} committed before every node had sealed it", save.number));
        };
        let verdict = check_save(&program, &manifests, self.conditions.engine.read_fanout);
        let verdict = verdict.and_then(|()| if committed { self.check_copies(record, save, true) } else { Ok(()) });
        verdict.unwrap_or_else(|what| self.violation(format!("save {} {what}", save.number)));
        self.history.has_paused &= !committed;
    }

    /// What is called saved must be durable on each owner's disk and its backups'. Those were settled, and the copies
    /// made, under the record before.
    fn check_confirmation(&mut self, record: &Record) {
        let last = self.registry.records.last().cloned().unwrap_or_default();
        let Some(save) = last.save().filter(|&save| self.history.tasks_of(save) == record.tasks_saved()) else {
            return self.violation(format!("no save has the {} tasks that are called saved", record.tasks_saved()));
        };
        self.note_copies(&last, save);
        let verdict = self.check_copies(&last, save, false);
        verdict.unwrap_or_else(|what| self.violation(format!("save {} is called saved, and {what}", save.number)));
    }

    /// Once the leader counts no part as short, the copies must be on the disks, and the faults so far excuse nothing
    /// any more. Only rot may have gone unnoticed.
    pub fn check_repairs(&mut self) {
        if self.history.harmed.values().all(|&time| time == Micros::MAX) {
            return;
        }
        let Some((view, record)) = self.view().zip(self.registry.records.last().cloned()) else { return };
        let is_in_place = |node: &NodeView| {
            let Some(machine) = record.machine(node.node).map(|index| &self.machines[index as usize]) else {
                return false;
            };
            let is_alive = node.pid.is_some_and(|pid| machine.child(node.node) == Some(pid as Pid));
            machine.connected
                && is_alive
                && node.backups == [record.backups(node.node), record.stand_in(node.node).as_slice()].concat()
        };
        let is_confirmed = |&save: &SaveId| {
            let history = &self.history;
            [history.tasks_of(save), history.confirmed, view.tasks_saved] == [record.floor(); 3]
                && history.last_committed.is_none_or(|(_, tasks)| tasks <= history.confirmed)
        };
        let is_settled =
            view.state == State::Running && view.nodes.iter().all(is_in_place) && view.saves == record.saves();
        let Some(save) = record.save().filter(is_confirmed).filter(|_| is_settled) else {
            return self.history.troubled_at = self.clock.now;
        };
        if view.short_of_copies > 0 {
            let is_explained = view.error.is_some() || self.history.harmed.values().any(|&time| time == Micros::MAX);
            if is_explained && self.has_too_few_disks() || self.conditions.coordinator.save_every == SaveEvery::Never {
                self.history.troubled_at = self.clock.now;
            } else if self.clock.now > self.history.troubled_at + REPAIR_TIME
                && view.short_of_copies > self.parts_held_up(&record, self.clock.now - REPAIR_TIME)
            {
                let disks = self.all_disks();
                if !is_explained || self.history.manifests_of(save).all(|part| hold(&disks, part.node, save)) {
                    self.violation(format!("the lost copies of save {} are not made again", save.number));
                }
                self.history.troubled_at = self.clock.now;
            }
            return;
        }
        self.tally.note("repairs checked");
        self.history.harmed.clear();
        for (index, machine) in (0..).zip(&mut self.machines) {
            for (&node, folder) in &mut machine.folders {
                folder.harmed_until.take_if(|time| *time < Micros::MAX);
                if folder.harmed_until.is_some() && record.machine(node) == Some(index) {
                    self.history.harm(node, Micros::MAX);
                }
            }
        }
        self.note_copies(&record, save);
        let verdict = self.check_copies(&record, save, false);
        verdict
            .unwrap_or_else(|what| self.violation(format!("no part counts as short, and save {} {what}", save.number)));
    }

    fn note_copies(&mut self, record: &Record, save: SaveId) {
        for owner in 0..record.saved_layout().nodes() {
            let disks = [&[record.stand_in(owner).unwrap_or(owner)], record.backups(owner)].concat();
            self.history.copies.insert((save.epoch, save.number, owner), disks);
        }
    }

    /// With ample memory and replay budget, only lost nodes redo work.
    fn check_roll_backs(&mut self) {
        let Some(view) = self.view() else { return };
        let engine = &self.conditions.engine;
        let must_replay = [engine.replay_budget, engine.replay_memory, engine.memory] == [AMPLE; 3]
            && !self.conditions.coordinator.force_roll_back;
        let before = std::mem::replace(&mut self.history.roll_backs, view.roll_backs);
        if must_replay && view.roll_backs > before && self.history.may_roll_back.is_none() {
            self.violation("the run rolled back although nothing limited replay".into());
        }
    }

    /// A node is started from this save.
    pub fn check_start(&mut self, save: Option<SaveId>) {
        self.check_nothing_redone(save.map_or(0, |save| self.history.tasks_of(save)));
    }

    /// A node begins from this manifest, or from none. It must be its part of the save that it was started from.
    pub fn check_restored(&mut self, node: NodeId, save: SaveId, restored: Option<&Manifest>) {
        if restored.is_none() {
            self.history.done_without.insert((save.epoch, save.number, node));
        }
        let filed = self.history.manifests.get(&(save.epoch, save.number, node));
        if !filed.is_some_and(|filed| restored.map_or(filed.cut.tasks == 0, |restored| *restored == **filed)) {
            self.violation(format!("node {node} begins from something other than its part of save {}", save.number));
        }
    }

    fn check_nothing_redone(&mut self, tasks: u64) {
        let saved = self.history.floor();
        if tasks < saved {
            self.violation(format!("{saved} tasks were saved, and the run goes on from {tasks}"));
        } else if tasks < self.history.confirmed {
            self.tally.note("saves lost with the record and all their copies");
            self.history.confirmed = 0;
        }
    }

    /// The leader may now have to choose a save without the folders of the machines that it is not connected to.
    pub fn note_folders_out_of_reach(&mut self) {
        let Some(unseen) = &mut self.history.unseen_without_record else { return };
        let (near, away): (Vec<_>, Vec<_>) = self.machines.iter().partition(|machine| machine.connected);
        unseen.extend(away.iter().flat_map(|machine| machine.folders.keys()));
        if self.history.confirmed > 0 && !self.history.was_out_of_sight && !away.is_empty() {
            let folders = near.iter().flat_map(|machine| &machine.folders);
            let mut acks =
                folders.filter_map(|(&node, folder)| open(folder.fs.snapshot(), node)).flat_map(|it| it.acks());
            self.history.was_out_of_sight = !acks.any(|ack| self.history.stands_for_confirmed(ack.save));
        }
    }

    /// Each node's part of a save must be durable on its own disk and each backup's, on enough different machines
    /// and in enough zones.
    fn check_copies(&mut self, record: &Record, save: SaveId, is_commit: bool) -> Result<(), String> {
        let announced = self.history.announced[&(save.epoch, save.number)];
        let nodes = record.saved_layout().nodes();
        // During a reshard, a backup may be a node of the other layout.
        let disks: Vec<Option<Store>> = (0..nodes.max(record.processes()))
            .map(|node| {
                let folders = &self.machines[record.machine(node)? as usize].folders;
                let folder =
                    folders.get(&node).filter(|folder| folder.harmed_until.is_none_or(|time| time < announced))?;
                after_power_loss(folder, node, self.dice.any())
            })
            .collect();
        // A node may have been moved between the commit and its record.
        let written_on = |node| self.registry.records.last()?.machine(node);
        // Only a fault that changes the shares makes a run save that never should. It has no processes for copies alone.
        let Config { machines, save_every, .. } = self.conditions.coordinator;
        let machines = if announced <= self.history.two_machines_until { machines.min(2) } else { machines };
        let needed = usize::from(machines).min(if save_every == SaveEvery::Never { nodes.into() } else { usize::MAX });
        // The leader may avoid a machine that has given trouble, so only those count that it uses or has never tried.
        let keepers = Vec::from_iter((0..nodes.max(needed as NodeId)).filter_map(written_on));
        let is_kept_on = |index: usize| keepers.contains(&(index as u64));
        let is_usable = |&index: &usize| {
            let machine = &self.machines[index];
            let is_untried = !machine.was_used && machine.connected && machine.connected_at < announced;
            let stays = self.has_cores(index) && !machine.draining && machine.drained_until < announced;
            stays && (is_untried || is_kept_on(index))
        };
        let usable = Vec::from_iter((0..self.machines.len()).filter(is_usable));
        let zones = BTreeSet::from_iter(usable.iter().map(|&index| self.zone(index)));
        let mut zones_needed = needed.min(zones.len());
        if is_commit && self.history.has_paused {
            // The last save before a move can't be in a zone that only the move reaches. But its commit deletes the save
            // before, so it must be in as many zones as that.
            let own = BTreeSet::from_iter(usable.iter().filter(|&&it| is_kept_on(it)).map(|&it| self.zone(it)));
            zones_needed = zones_needed.min(own.len().max(self.zones_of_last_save()));
        }
        let stayed = |node| written_on(node) == record.machine(node);
        for owner in (0..nodes).filter(|&owner| !self.history.done_without.contains(&(save.epoch, save.number, owner)))
        {
            // A node may also have been given other backups by then.
            let mut holders = if is_commit { record.holders(owner) } else { record.backups(owner) }.to_vec();
            let filed = &self.history.manifests[&(save.epoch, save.number, owner)];
            holders.retain(|holder| !is_commit || filed.disks.contains(holder));
            if holders.is_empty() && nodes > 1 {
                return Err(format!("has no backup of node {owner}"));
            }
            let own = filed.disks.contains(&owner).then_some(owner);
            holders.extend(if is_commit { own } else { record.stand_in(owner).or(Some(owner)) });
            let spares_own_disk = is_commit && own.is_none();
            self.tally.add("parts saved round their own disks", spares_own_disk.into());
            let machines = BTreeSet::from_iter(holders.iter().filter_map(|&disk| written_on(disk)));
            if machines.len() < needed {
                return Err(format!("of node {owner} is only on the machines {machines:?}"));
            }
            let its_zones = BTreeSet::from_iter(machines.iter().map(|&machine| self.zone(machine as usize)));
            if its_zones.len() < zones_needed {
                return Err(format!("of node {owner} is only in the zones {its_zones:?}, of {zones:?}"));
            }
            for &holder in holders.iter().filter(|&&holder| stayed(holder)) {
                if disks[usize::from(holder)].as_ref().is_some_and(|disk| !hold([disk], owner, save)) {
                    return Err(format!("of node {owner} is not whole on the disk of node {holder}"));
                }
            }
        }
        Ok(())
    }

    /// The fewest zones in which the durable record's nodes, on machines that are up, hold a part of its save.
    fn zones_of_last_save(&self) -> usize {
        let Some((record, save)) = self.registry.records.last().and_then(|it| Some((it, it.save()?))) else { return 0 };
        let disk = |node| {
            let index = record.machine(node)? as usize;
            let folder = self.machines[index].folders.get(&node).filter(|_| self.machines[index].connected)?;
            Some((self.zone(index), open(folder.fs.snapshot(), node)?))
        };
        let disks = Vec::from_iter((0..record.processes()).filter_map(disk));
        let zones_of = |part: &Arc<Manifest>| {
            BTreeSet::from_iter(disks.iter().filter(|(_, disk)| hold([disk], part.node, save)).map(|(zone, _)| zone))
                .len()
        };
        self.history.manifests_of(save).map(zones_of).min().unwrap_or(0)
    }

    /// The coordinator gets over a deadlock by rolling back, which must not hide one in the engine.
    /// And its last search for a missing save must find whatever the disks hold by then.
    pub fn check_log(&mut self, line: &str) {
        self.check_blame(line);
        if let Some((_, shift)) = SHIFTS.iter().find(|(words, _)| line.contains(words)) {
            self.tally.note(shift);
        }
        if line.starts_with("stalled: ") && line.contains("no disk within reach") {
            // The leader may be ahead of its durable record.
            let saves = self.registry.records.last().map(Record::saves);
            let view = self.view().filter(|view| Some(view.saves) == saves && view.state == State::Stalled);
            view.into_iter().for_each(|view| self.check_names(&view.nodes, &view.missing_tiles));
        }
        if line.contains("so the understudies go") {
            self.tally.note("understudies dismissed");
        }
        if line.contains("record of the run is out of date") && self.history.records_lost == 0 {
            self.violation(format!("the record is the true one, and yet: {line}"));
        }
        if line.starts_with("restarting") && self.history.false_alarms == self.history.faults {
            self.violation(format!("no machine was more than late, and yet: {line}"));
        }
        if line.contains("even out the zones") {
            self.tally.note("moves to even out the zones");
            self.history.faults += 1;
            self.history.free_faults += 1;
        } else if line.starts_with("restarting") && self.is_save_too_slow_for_notice() {
            self.history.faults += 1;
        } else if line.starts_with("all nodes are idle") {
            self.violation(format!("deadlock: {line}"));
        } else if line.starts_with("searching all folders once more") {
            self.history.destroyed_at_last_search = self.is_destroyed();
        }
    }

    /// A notice promises half of its time for saving, in which the last save may have to follow another.
    fn is_save_too_slow_for_notice(&self) -> bool {
        let newest = self.history.announced.iter().max_by_key(|&(_, &at)| at);
        newest.is_some_and(|(&(epoch, number), &at)| {
            self.clock.now > at + AMPLE_NOTICE / 4 && !self.history.is_last_commit(Some(SaveId { epoch, number }))
        })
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
        self.tally.add("reshards", view.reshards);
        self.tally.add("shifts", view.shifts);
        self.tally.add("roll-backs", view.roll_backs);
        if *outcome != Outcome::Complete && !self.keeps_what_was_saved() {
            return self
                .violation(format!("a save is lost that no fault has destroyed. The run ended with {outcome:?}"));
        }
        match outcome {
            Outcome::Complete => self.tally.note("runs complete"),
            Outcome::Failed { cause: Cause::MissingTiles, missing_tiles, .. }
                if (!missing_tiles.is_empty() || self.history.names_are_lost && self.save_with_roster().is_none())
                    && (self.history.destroyed_at_last_search || self.is_destroyed()) =>
            {
                self.check_names(&view.nodes, missing_tiles);
                return self.tally.note("runs stopped with every copy destroyed");
            }
            Outcome::Failed { cause: Cause::MissingTiles, .. } if self.may_have_lost_a_save() => {
                return self.tally.note("runs stopped with their record in doubt and a save in pieces");
            }
            Outcome::Failed { error, .. } if error.starts_with("gave up resharding") && self.has_too_few_machines() => {
                return self.tally.note("reshards given up for want of machines");
            }
            _ => return self.violation(format!("the run ended with {outcome:?}")),
        }
        self.check_roll_backs();
        self.check_work_done_once();
        if view.tasks_done != self.program.tasks {
            self.violation(format!("{} of {} tasks are said to be done", view.tasks_done, self.program.tasks));
        }
        if view.walk.is_none_or(|end| end.tasks != self.program.tasks) {
            self.violation(format!("the report would describe the list as {:?}", view.walk));
        }
        if self.history.faults == 0 {
            self.tally.note("runs without a fault");
            self.history.transfers.sort_unstable();
            if !self.history.transfers.iter().eq(&self.program.transfers()) {
                self.violation("the transfers are not one for each version and reading node".into());
            }
            // A run that could lose saves to mere timing might never commit one.
            if self.history.announced.len() as u64 > view.saves + 1 {
                self.violation("a save was abandoned without a fault".into());
            }
            if view.recoveries > 0 || view.counters.tasks_executed != self.program.tasks {
                self.violation("work was redone without a fault".into());
            }
        }
    }

    fn save_with_roster(&self) -> Option<(&Record, SaveId)> {
        let record = self.registry.records.last().filter(|_| self.history.records_lost == 0)?;
        Some((record, record.save().filter(|&save| self.history.is_last_commit(Some(save)) || record.has_roster())?))
    }

    /// A stall or a stop for a committed save names every tile of a part that has left no trace, and none that is safe in another part.
    fn check_names(&mut self, nodes: &[NodeView], names: &[String]) {
        let Some((record, save)) = self.save_with_roster() else { return };
        let (program, disks) = (self.program_in(&record.saved_layout().clone()), self.all_disks());
        let is_stalled = |&node: &NodeId| nodes[usize::from(node)].state == State::Stalled;
        // A part whose tiles have all moved away is still needed, so the stop names those that it once had.
        let was_in_empty_part = |tile| {
            let mut empty = self.history.manifests_of(save).filter(|part| part.versions().next().is_none());
            empty.any(|part| is_stalled(&part.node) && program.ever_owns(part.node, tile))
        };
        let has_trace = |node| {
            let mut acks = disks.iter().flat_map(|disk| [disk.acks(), disk.remains()]).flatten();
            // A file may be lost after a process has read it.
            acks.any(|ack| (ack.node, ack.save) == (node, save))
                || self.nodes.iter().flatten().any(|process| process.has_read_manifest(node, save))
        };
        let is_misnamed = |&tile: &TileId| {
            let parts = || self.history.manifests_of(save);
            let with_it = parts().filter(|part| part.versions().any(|entry| entry.name.tile == tile));
            let mut owners = Vec::from_iter(with_it.map(|part| part.node));
            let first = program.first_owner(tile);
            let walked = parts().find(|part| part.node == first).map_or(0, |part| part.cut.walked as usize);
            let exists =
                !owners.is_empty() || program.steps[..walked].last().is_some_and(|it| it.declared > tile as usize);
            owners.extend(owners.is_empty().then_some(first));
            match names.contains(&name_of(tile as usize)) {
                true => !owners.iter().any(is_stalled) && !was_in_empty_part(tile),
                false => exists && owners.iter().any(|node| is_stalled(node) && !has_trace(*node)),
            }
        };
        match (0..program.tiles.len() as TileId).find(is_misnamed) {
            Some(tile) => self.violation(format!("the stop names {names:?}, which is wrong about tile {tile}")),
            None => self.tally.note("stops whose names were checked"),
        }
    }

    /// Whether the disks hold a save with all the tasks that were called saved, but for parts of which faults have hit every
    /// copy. No reason to stop is a reason to lose those.
    fn keeps_what_was_saved(&self) -> bool {
        let (history, disks) = (&self.history, self.all_disks());
        let is_accounted_for = |part: &Arc<Manifest>| {
            part.cut.tasks == 0 || hold(&disks, part.node, part.save) || history.is_struck(part, &BTreeSet::new())
        };
        let mut saves = history.manifests.values().map(|manifest| manifest.save);
        history.confirmed == 0
            || saves.any(|save| history.stands_for_confirmed(save) && history.manifests_of(save).all(is_accounted_for))
    }

    /// A node whose part of the record's save has tasks, and is on no disk.
    pub fn lost_part(&self) -> Option<NodeId> {
        let (save, disks) = (self.registry.records.last()?.save()?, self.all_disks());
        self.history.manifests_of(save).find(|it| it.cut.tasks > 0 && !hold(&disks, it.node, save)).map(|it| it.node)
    }

    /// Whether what faults have destroyed may have been a save that counted, for all that
    /// the leader can know.
    fn may_have_lost_a_save(&self) -> bool {
        let Some(record) = self.registry.records.last() else { return false };
        let destroyed = self.machines.iter().filter(|machine| machine.away_until == Micros::MAX).count();
        let (history, disks) = (&self.history, self.all_disks());
        let is_lost = |manifest: &Arc<Manifest>| {
            manifest.disks.iter().any(|&disk| history.is_hit(disk, manifest.save))
                && !hold(&disks, manifest.node, manifest.save)
        };
        let has_lost_part = record.save().map(|save| history.manifests_of(save).any(is_lost));
        let may_hide_part = destroyed >= self.conditions.coordinator.machines.into();
        if !record.is_in_doubt() {
            // An old record would look the same, and its save that the search found may have been called saved.
            return may_hide_part && !history.is_last_commit(record.save()) && has_lost_part == Some(true);
        }
        // A record that is put back may date from an earlier doubt, and disown folders that have been used since.
        let may_lack_folder = destroyed > 0 || history.records_lost > 1;
        let has_no_older = history.confirmed == 0 || destroyed > 0;
        may_hide_part || has_no_older && has_lost_part.unwrap_or(may_lack_folder)
    }

    fn has_too_few_machines(&self) -> bool {
        self.has_too_few_machines_for(self.conditions.coordinator.machines)
    }

    /// A machine without cores can hold a copy too, unless it has been tried, and may have given trouble.
    fn has_too_few_disks(&self) -> bool {
        let is_untried = |(index, it): (usize, &Machine)| !self.has_cores(index) && it.connected && !it.was_used;
        let has_one = self.machines.iter().enumerate().any(is_untried);
        self.has_too_few_machines_for(self.conditions.coordinator.machines - u8::from(has_one))
    }

    pub fn has_too_few_machines_for(&self, copies: u8) -> bool {
        self.machines_left().filter(|machine| !machine.draining).count() < copies.into()
    }

    /// Whether the newest save to count as saved has lost all copies of some node's part. An older one's loss
    /// excuses nothing.
    fn is_destroyed(&self) -> bool {
        let (history, disks) = (&self.history, self.all_disks());
        let reported = self.registry.records.last().map_or(0, Record::floor);
        let counts = |save: SaveId| match history.last_committed {
            _ if history.unseen_without_record.is_some() && history.stands_for_confirmed(save) => true,
            Some((committed, tasks)) if tasks >= reported => save == committed,
            _ => history.tasks_of(save) == reported,
        };
        // A part without tasks can be done without, but only the record can tell that a lost part had none.
        let on_record = self.registry.records.last().and_then(Record::save);
        let is_needed = |manifest: &Manifest| manifest.cut.tasks > 0 || Some(manifest.save) != on_record;
        let mut manifests = history.manifests.values().filter(|manifest| is_needed(manifest) && counts(manifest.save));
        manifests.any(|manifest| {
            history.is_struck(manifest, &BTreeSet::new()) && !hold(&disks, manifest.node, manifest.save)
        })
    }

    /// The disks as a node would find them now. A power loss could bring deleted files back, which no node can.
    fn all_disks(&self) -> Vec<Store> {
        let folders = self.machines.iter().flat_map(|machine| &machine.folders);
        folders.filter_map(|(&node, folder)| open(folder.fs.snapshot(), node)).collect()
    }

    pub fn describe_run(&self) -> String {
        let Some(view) = self.view() else { return "there is no leader".into() };
        let nodes: Vec<_> = view.nodes.iter().map(|node| (node.state, &node.waits_for)).collect();
        format!("{:?} with {} of {} tasks done: {nodes:?}", view.state, view.tasks_done, self.program.tasks)
    }
}
