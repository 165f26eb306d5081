//! Which task runs next, and in which buffers.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::sync::Arc;

use smallvec::SmallVec;

use super::Engine;
use super::records::{Backing, Key, Kind, Slot, State, TaskKey};
use crate::job::{Job, Operand, Outputs, Writer};
use crate::walk::Lane;
use crate::{Buffer, Mode, Name, Position, Rule};

/// Below this size, a tile is too cheap to fetch again to give its successor priority.
const WARM_BYTES: u32 = 64 << 10;

/// Something for a worker to do. Hand the ticket to [`Engine::finish`] afterwards.
#[derive(Debug)]
pub enum Work<K> {
    /// Run a kernel. A tile of zeros has none.
    Run(Ticket, Option<K>, Job),
    /// Write out a final version, and finish with no outputs.
    Collect(Ticket, Name, Arc<Buffer>),
}

/// A handle to work that has started.
#[derive(Debug)]
#[must_use]
pub struct Ticket(Started);

#[derive(Debug)]
enum Started {
    Task(TaskKey),
    Recipe(Key),
    Collect(Key),
}

/// Ready tasks run in this order, and in program order within each class.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Urgency {
    /// Another node, or the walk, waits for it.
    Awaited,
    /// It changes a tile that has just been written, and so is still in the processor's cache.
    Warm,
    Plain,
}

#[derive(Default)]
pub(super) struct Schedule {
    /// For each lane, keyed by urgency in the top two bits, then by position.
    ready: [BinaryHeap<Reverse<(Position, TaskKey)>>; 2],
    /// Tasks that were ready when walked. They are ranked after their batch, which may show who awaits them.
    pub new: Vec<TaskKey>,
    /// The one task for which room is being made. Nothing else takes memory until it starts.
    pub staged: Option<TaskKey>,
    pub retry_staged: bool,
    /// Tasks that don't fit beside the versions in flight, until one arrives.
    deferred: Vec<TaskKey>,
    /// Blocked tasks that could copy if the budget allowed. Only a hint: entries may be stale.
    over_budget: VecDeque<TaskKey>,
    /// For each lane, version 0s to make, for which room has been charged.
    pub recipes: [VecDeque<Key>; 2],
    pub running: Vec<TaskKey>,
    /// Recipes and collections that are running.
    pub side_jobs: usize,
    pub started: u64,
    pub finished: u64,
}

/// The memory that a task still needs in order to start.
#[derive(Default)]
struct MemoryNeed {
    /// For inputs that must be brought back from their backing.
    loads: u64,
    /// For outputs that can't have their old version's buffer.
    fresh: u64,
    /// Whether all inputs are in memory.
    resident: bool,
}

enum Admission {
    Now,
    /// The task waits somewhere else, and the next may be tried.
    Later,
    /// The task waits for room, and so do all others.
    Staged,
}

impl<K: Clone, S: Clone> Engine<K, S> {
    /// Whether [`Engine::next_work`] is worth calling.
    pub fn has_work(&self) -> bool {
        self.has_work_in(Lane::Workers)
    }

    /// Whether [`Engine::next_call_work`] is worth calling.
    pub fn has_call_work(&self) -> bool {
        self.has_work_in(Lane::Program)
    }

    /// Whether all the tasks and recipes in the program's lane have finished, so that its call may return.
    pub fn call_is_done(&self) -> bool {
        self.tasks.of_call == 0 && !self.halted
    }

    /// How many tasks are ready for the workers.
    pub fn ready_tasks(&self) -> usize {
        self.schedule.ready[Lane::Workers as usize].len()
    }

    /// Starts a worker's next piece of work, if any can start. Even when none can, actions and messages may be due.
    pub fn next_work(&mut self) -> Option<Work<K>> {
        self.next_work_in(Lane::Workers)
    }

    /// Like [`Engine::next_work`], for the program's own thread.
    pub fn next_call_work(&mut self) -> Option<Work<K>> {
        self.next_work_in(Lane::Program)
    }

    fn has_work_in(&self, lane: Lane) -> bool {
        let schedule = &self.schedule;
        let tasks = match schedule.staged {
            _ if self.paused_at.is_some() => false,
            Some(task) => schedule.retry_staged && self.tasks[task].kind.lane() == lane,
            None => !schedule.ready[lane as usize].is_empty(),
        };
        !self.halted && (tasks || !schedule.recipes[lane as usize].is_empty())
    }

    fn next_work_in(&mut self, lane: Lane) -> Option<Work<K>> {
        let mut work = None;
        while work.is_none() && self.has_work_in(lane) {
            if let Some(key) = self.schedule.recipes[lane as usize].pop_front() {
                return Some(self.start_recipe(key));
            }
            let task = self.schedule.staged.or_else(|| Some(self.schedule.ready[lane as usize].pop()?.0.1))?;
            match self.admit(task) {
                Admission::Now => {
                    self.unstage();
                    work = self.start(task);
                }
                Admission::Later => self.unstage(),
                Admission::Staged => self.schedule.retry_staged = false,
            }
        }
        self.note_progress();
        self.reserve();
        work
    }

    /// Takes the outputs of finished work.
    pub fn finish(&mut self, ticket: Ticket, mut outputs: Outputs) {
        match ticket.0 {
            Started::Task(task) => self.finish_task(task, outputs),
            Started::Recipe(key) => {
                self.schedule.side_jobs -= 1;
                self.finish_load(key, outputs.pop().expect("a recipe has one output"));
            }
            Started::Collect(key) => {
                self.schedule.side_jobs -= 1;
                self.unpin(key);
            }
        }
        self.reserve();
    }

    /// Makes the first values that have a recipe now, as far as they fit, and not on first use.
    pub fn fill(&mut self) {
        for key in self.versions.select(|version| matches!(version.backing, Backing::Recipe(Some(_)))) {
            let version = &self.versions[key];
            if version.data.is_none() && !version.loading && self.has_room(version.size()) {
                self.start_load(key);
            }
        }
    }

    /// Whether all that [`Engine::fill`] or [`Engine::collect`] began is done.
    pub fn is_drained(&self) -> bool {
        self.schedule.recipes.iter().all(VecDeque::is_empty) && self.schedule.side_jobs == 0 && self.tasks.len() == 0
    }

    /// A version's bytes are in memory: it was written, received or loaded.
    pub(super) fn hold(&mut self, key: Key, buffer: Arc<Buffer>) {
        self.place(key, buffer);
        let version = &mut self.versions[key];
        version.state = State::Held;
        let warm = version.successor.filter(|_| version.bytes >= WARM_BYTES);
        for task in std::mem::take(&mut version.waiters) {
            self.arrive_for(task, if warm == Some(task) { Urgency::Warm } else { Urgency::Plain });
        }
        self.serve(key);
        self.hand_over(key);
    }

    /// One of the things that a task waits for has come.
    pub(super) fn arrive_for(&mut self, task: TaskKey, urgency: Urgency) {
        self.tasks[task].missing -= 1;
        if self.tasks[task].missing == 0 {
            self.make_ready(task, urgency);
        }
    }

    pub(super) fn queue_new_tasks(&mut self) {
        while let Some(task) = self.schedule.new.pop() {
            self.make_ready(task, Urgency::Plain);
        }
    }

    pub(super) fn make_ready(&mut self, key: TaskKey, urgency: Urgency) {
        let task = &self.tasks[key];
        if matches!(task.kind, Kind::Fetch) {
            // Its need of the version is never counted as met, which keeps the copy until it is collected.
            self.tasks.start(key);
            let fetched = self.tasks.remove(key).slots[0].old;
            return self.mark_used(fetched);
        }
        // These need no thread, and the walk is waiting for them.
        if matches!(task.kind, Kind::Read | Kind::Make) && self.versions[task.slots[0].old].data.is_some() {
            self.start(key);
            return;
        }
        let awaited =
            !matches!(task.kind, Kind::Kernel { .. }) || task.slots.iter().any(|slot| self.is_for_others(slot));
        let urgency = if awaited { Urgency::Awaited } else { urgency };
        self.schedule.ready[task.kind.lane() as usize]
            .push(Reverse(((urgency as Position) << 62 | task.position, key)));
    }

    /// Whether it is an output that another node is known to read.
    fn is_for_others(&self, slot: &Slot) -> bool {
        slot.new.is_some_and(|new| !self.versions[new].readers.is_empty())
    }

    pub(super) fn unblock(&mut self, task: TaskKey) {
        if std::mem::take(&mut self.tasks[task].blocked) {
            self.make_ready(task, Urgency::Plain);
        }
    }

    /// A version has arrived, so its room can be spilled now.
    pub(super) fn retry_deferred(&mut self) {
        self.schedule.retry_staged = true;
        while let Some(task) = self.schedule.deferred.pop() {
            self.make_ready(task, Urgency::Plain);
        }
    }

    /// Whether a successor must wait rather than leave `bytes` more of old versions to their readers.
    pub(super) fn is_over_copy_budget(&self, bytes: u64) -> bool {
        self.memory.leftovers > 0 && self.memory.leftovers + bytes > self.copy_budget()
    }

    /// A version that others still need counts against the copy budget from now on, in memory or in the spill file.
    pub(super) fn begin_leftover(&mut self, key: Key) {
        if !std::mem::replace(&mut self.versions[key].leftover, true) {
            self.memory.leftovers += self.versions[key].size();
        }
    }

    /// A version no longer counts against the copy budget, so a blocked task may be able to copy.
    pub(super) fn end_leftover(&mut self, key: Key) {
        if std::mem::take(&mut self.versions[key].leftover) {
            self.memory.leftovers -= self.versions[key].size();
            while let Some(task) = self.schedule.over_budget.pop_front() {
                if self.tasks.get(task).is_some_and(|task| task.blocked) {
                    return self.unblock(task);
                }
            }
        }
    }

    fn admit(&mut self, task: TaskKey) -> Admission {
        let Some(MemoryNeed { loads, fresh, resident }) = self.memory_need(task) else {
            self.tasks[task].blocked = true;
            self.schedule.over_budget.truncate(self.config.window);
            self.schedule.over_budget.push_back(task);
            return Admission::Later;
        };
        let fits = self.has_room(loads + fresh);
        if resident && (fits || fresh == 0) {
            return Admission::Now;
        }
        if fits && self.schedule.staged.is_none() {
            self.load_inputs(task, true);
            return Admission::Later;
        }
        if self.tasks[task].footprint + self.memory.in_flight > self.config.memory {
            if matches!(self.tasks[task].kind, Kind::Serve) {
                // What is in flight may depend on this very send, so its room has to be got back.
                self.withdraw_wants();
            } else if !fits && self.config.rules.on(Rule::LeaveRoom) {
                self.schedule.deferred.push(task);
                return Admission::Later;
            }
        }
        self.schedule.staged = Some(task);
        self.guard(task, true);
        if !self.make_room(loads + fresh) {
            return Admission::Staged;
        }
        self.load_inputs(task, false);
        // Making room may have given up replay, which only lowers what the task needs.
        if resident { Admission::Now } else { Admission::Staged }
    }

    /// Works out what a task needs, or returns `None` if it should wait for others to finish with an old version.
    fn memory_need(&mut self, task: TaskKey) -> Option<MemoryNeed> {
        let mut need = MemoryNeed { resident: true, ..MemoryNeed::default() };
        let (mut for_others, mut for_replay, mut on_disk) = (0, 0, 0);
        for slot in &self.tasks[task].slots {
            let old = &self.versions[slot.old];
            if slot.first && old.data.is_none() {
                need.resident = false;
                need.loads += if old.loading { 0 } else { old.size() };
            }
            let Some(new) = slot.new else { continue };
            let reusable = slot.mode == Mode::Update || (old.data.is_some() && old.bytes == self.versions[new].bytes);
            if reusable && old.is_shared() && !(old.loading && old.pins == 1 && old.needs == 1 && old.owed == 0) {
                for_others += old.size();
            } else if !reusable || old.successor_needs > u32::from(slot.mode.reads()) {
                need.fresh += old.size();
                on_disk += if !reusable && old.is_spilled() && old.is_shared() { old.size() } else { 0 };
            } else if self.keeping.would_keep(old) {
                for_replay += old.size();
            }
        }
        need.fresh += for_others;
        let over_budget = for_others + on_disk > 0 && self.is_over_copy_budget(for_others + on_disk);
        if over_budget || for_others > 0 && !self.has_room(need.loads + need.fresh) {
            return None;
        }
        if for_replay > 0 && !self.has_room(need.loads + need.fresh + for_replay) {
            self.give_up_replay();
        } else {
            need.fresh += for_replay;
        }
        Some(need)
    }

    /// Starts to load the inputs that are not in memory. With `wait`, the task is ready again when they are.
    fn load_inputs(&mut self, task: TaskKey, wait: bool) {
        for index in 0..self.tasks[task].slots.len() {
            let Slot { old, first, .. } = self.tasks[task].slots[index];
            if first && self.versions[old].data.is_none() {
                if !self.versions[old].loading {
                    self.start_load(old);
                }
                if wait {
                    self.versions[old].waiters.push(task);
                    self.tasks[task].missing += 1;
                }
            }
        }
    }

    fn guard(&mut self, task: TaskKey, guarded: bool) {
        for slot in &self.tasks[task].slots {
            self.versions[slot.old].guarded = guarded;
        }
    }

    fn unstage(&mut self) {
        if let Some(task) = self.schedule.staged.take() {
            self.guard(task, false);
        }
    }

    fn start_recipe(&mut self, key: Key) -> Work<K> {
        self.schedule.side_jobs += 1;
        let version = &self.versions[key];
        let kernel = match &version.backing {
            Backing::Recipe(kernel) => kernel.clone(),
            Backing::Once(kernel) => Some(kernel.clone()),
            _ => unreachable!("only recipes are queued"),
        };
        Work::Run(Ticket(Started::Recipe(key)), kernel, Job::recipe(version.name.tile, version.bytes as usize))
    }

    /// Starts a task whose inputs are in memory. The kinds that need no worker also finish here.
    fn start(&mut self, task: TaskKey) -> Option<Work<K>> {
        self.tasks.start(task);
        if let Kind::Kernel { number, kernel, .. } = &mut self.tasks[task].kind {
            let (writer, kernel) = (Writer::Task(*number), kernel.take());
            let slots = self.tasks[task].slots.iter().zip(0..u64::BITS);
            let for_others = slots.map(|(slot, bit)| u64::from(self.is_for_others(slot)) << bit).sum();
            let operands = self.take_operands(task);
            self.schedule.running.push(task);
            self.schedule.started += 1;
            return Some(Work::Run(Ticket(Started::Task(task)), kernel, Job { writer, operands, for_others }));
        }
        let task = self.tasks.remove(task);
        let key = task.slots[0].old;
        let buffer = self.versions[key].data.clone().expect("a task starts with its inputs in memory");
        self.versions[key].needs -= 1;
        match task.kind {
            Kind::Collect => {
                self.versions[key].pins += 1;
                self.schedule.side_jobs += 1;
                return Some(Work::Collect(Ticket(Started::Collect(key)), self.versions[key].name, buffer));
            }
            Kind::Read => {
                self.mark_used(key);
                self.finish_read(&buffer);
                // The walk has stopped at this read, so the version isn't overwritten and needs no settling.
                return None;
            }
            Kind::Make => {}
            _ => self.serve(key),
        }
        self.settle(key);
        None
    }

    fn take_operands(&mut self, task: TaskKey) -> SmallVec<[Operand; 6]> {
        let mut slots = std::mem::take(&mut self.tasks[task].slots);
        let operands = slots.iter_mut().map(|slot| self.take_operand(slot)).collect();
        for slot in slots.iter().filter(|slot| slot.mode.reads()) {
            self.versions[slot.old].needs -= 1;
        }
        for slot in slots.iter().filter(|slot| slot.new.is_some()) {
            let old = &mut self.versions[slot.old];
            (old.successor, old.successor_needs) = (None, 0);
            let is_needed = old.needs > 0 || old.owed > 0 || old.pins > u32::from(slot.pinned);
            if is_needed && (old.data.is_some() || old.is_spilled()) {
                self.begin_leftover(slot.old);
            }
            self.settle(slot.old);
        }
        self.tasks[task].slots = slots;
        operands
    }

    fn take_operand(&mut self, slot: &mut Slot) -> Operand {
        if slot.mode.reads() {
            self.mark_used(slot.old);
        }
        let old = &self.versions[slot.old];
        let (bytes, stamp, mode) = (self.versions[slot.new.unwrap_or(slot.old)].bytes as usize, old.stamp, slot.mode);
        if let Some(new) = slot.new {
            let also_read = old.successor_needs > u32::from(mode.reads());
            let spare = bytes == old.bytes as usize && !(also_read || old.is_shared() || self.keeping.would_keep(old));
            let own_buffer = if spare { self.unload(slot.old) } else { None };
            self.versions[new].state = State::Writing;
            self.memory.charge(bytes as u64);
            match own_buffer {
                Some(buffer) => return Operand::Reuse(mode, buffer),
                None if !mode.reads() => return Operand::Fresh { mode, bytes, stamp },
                None => {}
            }
        }
        let old = &mut self.versions[slot.old];
        old.pins += 1;
        slot.pinned = true;
        let buffer = old.data.clone().expect("a task starts with its inputs in memory");
        if slot.new.is_some() { Operand::Reuse(mode, buffer) } else { Operand::Read(buffer) }
    }

    fn finish_task(&mut self, task: TaskKey, outputs: Outputs) {
        self.schedule.running.retain(|&running| running != task);
        self.schedule.finished += 1;
        let slots = self.tasks.remove(task).slots;
        for slot in slots.iter().filter(|slot| slot.pinned) {
            self.unpin(slot.old);
        }
        for (new, buffer) in slots.iter().filter_map(|slot| slot.new).zip(outputs) {
            // If another node has overwritten it already, the last unpinning drops it.
            self.versions[new].pins += 1;
            self.hold(new, buffer);
            self.written(new);
            self.unpin(new);
        }
        self.schedule.retry_staged = true;
        self.note_progress();
    }
}
