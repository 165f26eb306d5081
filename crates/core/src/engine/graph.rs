//! Turns what the walk found into records of tasks and versions.

use super::records::{Backing, Key, Kind, Slot, State, TaskKey};
use super::schedule::Urgency;
use super::{Engine, Fault};
use crate::walk::{Batch, Lane, Op, Use};
use crate::{Mode, Name, NodeId, Position, Rule, TileId, stamp};

impl<K: Clone, S: Clone> Engine<K, S> {
    /// Takes in, and empties, what the walk has found.
    pub fn apply(&mut self, batch: &mut Batch<K>) {
        for op in batch.ops.drain(..) {
            match op {
                _ if self.halted => {}
                Op::Declare { tile, bytes, recipe, lane, walk } => {
                    self.declare(tile, bytes, recipe, lane);
                    self.note_writer(Name { tile, version: 0 }, walk);
                }
                Op::Task { position, number, uses, kernel, lane, walk } => {
                    let kind = kernel.map(|kernel| Kind::Kernel { number, kernel: Some(kernel), lane });
                    self.take_in(position, kind, &batch.uses[uses.clone()]);
                    for used in batch.uses[uses].iter().filter(|used| used.mode.is_output()) {
                        self.note_writer(Name { tile: used.name.tile, version: number }, walk);
                    }
                }
                Op::Read { position, input, logged } => self.read(position, input, logged),
                Op::Proposal { owner, position } => self.reads.proposal = Some((owner, position)),
                Op::Owe { name, reader, position } => self.owe(name, reader, position),
                Op::HandOver { name, writer, position } => self.overwritten_by(name, writer, position),
                Op::Retire(name) => self.retire_copy(name),
                Op::Fetch { position, input } => self.add_task(position, Kind::Fetch, &[input]),
            }
        }
        batch.uses.clear();
        let ending = batch.reached.ended && !self.reached.ended;
        self.reached = batch.reached;
        if ending {
            let me = self.config.me;
            self.versions.select(|version| version.owner != me).into_iter().for_each(|key| self.settle(key));
        }
        self.queue_new_tasks();
        self.answer_early_wants();
        self.note_progress();
        self.reserve();
    }

    /// Whether the walk must wait.
    pub fn window_is_full(&self) -> bool {
        self.open_work() >= self.config.window
    }

    /// Whether a waiting walk should go on. It waits for some room, so that it adds many tasks each time it wakes.
    pub fn window_has_room(&self) -> bool {
        self.open_work() < self.config.window - self.config.window / 4
    }

    /// Changes [`Config::window`](super::Config::window), to at least 1. Any size is safe at any time.
    pub fn set_window(&mut self, window: usize) {
        self.config.window = window.max(1);
    }

    /// How many of this node's tasks have been taken in and have not finished.
    pub fn unfinished_tasks(&self) -> usize {
        self.tasks.len()
    }

    /// Asks for the final version of a tile that this node delivers, which comes back as [`Work::Collect`](super::Work::Collect).
    pub fn collect(&mut self, name: Name) {
        match self.versions.find(name).filter(|&key| self.versions[key].has_bytes()) {
            Some(key) => self.add_side_task(Kind::Collect, key),
            None => self.fault(Fault::NotInSave(name)),
        }
    }

    /// Adds a task that is not in the list, and needs one held version in memory.
    pub(super) fn add_side_task(&mut self, kind: Kind<K>, key: Key) {
        let version = &mut self.versions[key];
        let (tile, size) = (version.name.tile, version.size());
        if size > self.config.memory {
            return self.fault(Fault::TileTooBig(tile, size));
        }
        version.needs += 1;
        let task = self.tasks.insert(0, kind);
        self.tasks[task].slots.push(Slot { old: key, new: None, mode: Mode::Read, first: true, pinned: false });
        self.tasks[task].footprint = size;
        self.make_ready(task, Urgency::Awaited);
    }

    /// What counts against the window. Rule 1: leave out anything that only a later write or save can clear, because the
    /// waiting walk would never reach that.
    fn open_work(&self) -> usize {
        let counts_all = !self.config.rules.on(Rule::WindowCountsOnlyOpenWork);
        self.tasks.len() + if counts_all { self.versions.len() } else { self.keeping.owed_versions }
    }

    fn declare(&mut self, tile: TileId, bytes: u32, recipe: Option<K>, lane: Lane) {
        let key = self.versions.insert(Name { tile, version: 0 }, bytes, self.config.me, State::Held);
        self.versions[key].stamp = stamp::first(tile);
        self.memory.largest_tile = self.memory.largest_tile.max(bytes.into());
        match (recipe, lane) {
            (Some(recipe), Lane::Program) => {
                self.versions[key].backing = Backing::Once(recipe);
                self.add_side_task(Kind::Make, key);
            }
            (recipe, _) => self.versions[key].backing = Backing::Recipe(recipe),
        }
    }

    pub(super) fn owe(&mut self, name: Name, reader: NodeId, position: Position) {
        // After a restart, a version that the save doesn't hold has no record: all its readers had passed it.
        if let Some(key) = self.versions.find(name) {
            let readers = &mut self.versions[key].readers;
            match readers.binary_search_by_key(&reader, |&(node, _)| node) {
                Ok(index) => readers[index].1 = position,
                Err(index) => readers.insert(index, (reader, position)),
            }
        }
    }

    /// The walk has passed another node's task that overwrites one of this node's versions.
    fn overwritten_by(&mut self, name: Name, writer: NodeId, position: Position) {
        if self.config.rules.on(Rule::OverwritesAreOwed) {
            self.owe(name, writer, position);
        }
        self.overwrite_without_successor(name);
    }

    fn overwrite_without_successor(&mut self, name: Name) {
        if let Some(key) = self.versions.find(name) {
            self.overwrite(key);
            self.settle(key);
        }
    }

    /// Takes in one of this node's positions. It has no `kind` if the restored save includes it.
    pub(super) fn take_in(&mut self, position: Position, kind: Option<Kind<K>>, uses: &[Use]) {
        match kind {
            Some(kind) => self.add_task(position, kind, uses),
            None => self.pass(position, uses),
        }
    }

    /// A skipped task still overwrites its outputs, and its reads still count as progress that their owners await.
    fn pass(&mut self, position: Position, uses: &[Use]) {
        let me = self.config.me;
        for used in uses.iter().filter(|used| used.owner != me) {
            let key = self.copy_of(used);
            self.versions[key].owed_until = position;
        }
        for used in uses.iter().filter(|used| used.mode.is_output()) {
            if used.owner == me { self.overwrite_without_successor(used.name) } else { self.retire_copy(used.name) }
        }
    }

    pub(super) fn copy_of(&mut self, used: &Use) -> Key {
        let found = self.versions.find(used.name);
        let key = found.unwrap_or_else(|| self.versions.insert(used.name, used.bytes, used.owner, State::Unasked));
        self.versions[key].walk = used.walk;
        key
    }

    fn add_task(&mut self, position: Position, kind: Kind<K>, uses: &[Use]) {
        let number = if let Kind::Kernel { number, .. } = kind { number } else { 0 };
        let task = self.tasks.insert(position, kind);
        for used in uses {
            let Some(slot) = self.add_slot(task, number, used) else { return self.fault(Fault::NotInSave(used.name)) };
            self.tasks[task].slots.push(slot);
        }
        let record = &mut self.tasks[task];
        for slot in &record.slots {
            let old = &mut self.versions[slot.old];
            old.successor_needs += u32::from(slot.mode.reads() && old.successor == Some(task));
        }
        for slot in &record.slots {
            let old = &self.versions[slot.old];
            let in_place = slot.mode == Mode::Update && old.successor_needs == 1;
            record.footprint += old.size() * (u64::from(slot.first) + u64::from(slot.new.is_some() && !in_place));
        }
        let bytes = record.footprint;
        if bytes > self.config.memory {
            let fault = match &record.kind {
                Kind::Kernel { kernel: Some(kernel), .. } => {
                    Fault::TaskTooBig { number, kernel: kernel.clone(), bytes }
                }
                _ => Fault::TileTooBig(uses[0].name.tile, bytes),
            };
            return self.fault(fault);
        }
        self.memory.largest_task = self.memory.largest_task.max(bytes);
        if record.missing == 0 {
            self.schedule.new.push(task);
        }
    }

    /// This node's task at `position` overwrites another node's version, and so this node becomes the tile's owner.
    fn overwrite_copy(&mut self, key: Key, used: &Use, position: Position) {
        let rules = self.config.rules;
        self.versions[key].overwritten = true;
        self.memory.largest_tile = self.memory.largest_tile.max(used.bytes.into());
        if rules.on(Rule::ProgressAfterHandover) {
            self.transfers.owe_progress(used.owner, position);
        }
        if rules.on(Rule::AskForHandover) || !used.mode.reads() {
            self.ask_for_handover(key);
        }
    }

    /// Links a task to the version that one access finds. Returns `None` if this node should hold it and doesn't.
    fn add_slot(&mut self, task: TaskKey, number: u64, used: &Use) -> Option<Slot> {
        let (me, position) = (self.config.me, self.tasks[task].position);
        let key = if used.owner == me { self.versions.find(used.name)? } else { self.copy_of(used) };
        let old = &mut self.versions[key];
        let first = used.mode.reads() && std::mem::replace(&mut old.last_read, position) != position;
        if used.mode.reads() {
            if !old.has_bytes() {
                return None;
            }
            if old.state == State::Unasked && old.needs == 0 {
                self.transfers.unasked.push_back((key, position));
            }
            old.needs += 1;
            old.owed_until = position;
        }
        // Rule 2: a write-only task waits too, for the stamp. That of another node's version comes with the handover.
        if old.state != State::Held && (used.mode.reads() || used.owner == me) {
            old.waiters.push(task);
            self.tasks[task].missing += 1;
        }
        let new = used.mode.is_output().then(|| {
            self.versions[key].successor = Some(task);
            if used.owner == me {
                self.overwrite(key)
            } else {
                self.overwrite_copy(key, used, position)
            }
            let new =
                self.versions.insert(Name { tile: used.name.tile, version: number }, used.bytes, me, State::Unwritten);
            self.versions[new].written_at = position;
            new
        });
        Some(Slot { old: key, new, mode: used.mode, first, pinned: false })
    }
}
