//! Checkpoints: taking this node's cut for a save, and restoring from one.

use std::sync::Arc;

use super::records::{Backing, Key, Kind, State, Task, Version};
use super::{Action, Config, Engine, Pin, Pinned};
use crate::control::Start;
use crate::manifest::{Cut, Entry, Manifest};
use crate::{Buffer, Name, NodeId, Position, Rule};

/// The most that the copy budget grows by during a save.
const MOST_COPY_BUDGETS: u64 = 64;

/// One version of a save, or one segment of its log of reads.
#[derive(Debug)]
pub struct Item<S> {
    /// Which version.
    pub name: Name,
    /// Its stamp.
    pub stamp: u64,
    /// Its size.
    pub bytes: u32,
    /// Where its bytes are.
    pub content: Content<S>,
}

/// Where a saved version's bytes are.
#[derive(Debug)]
pub enum Content<S> {
    /// Only its stamp is still needed.
    Stamp,
    /// In memory.
    Memory(Arc<Buffer>),
    /// In the spill file.
    Spilled(S),
}

/// A cut that waits for its running tasks.
struct Open {
    number: u64,
    cut: Cut,
    whole_to: u64,
    /// Its versions, all pinned, and whether their bytes are needed.
    versions: Vec<(Key, bool)>,
    unwritten: usize,
    /// How many segments its log of reads has.
    log_segments: usize,
}

pub(super) struct Cuts {
    /// The cut that this incarnation started from, less the tail of its log of reads.
    pub restored: Cut,
    /// The number of the newest cut.
    pub newest: u64,
    open: Option<Open>,
    /// How many versions are waiting to be written to a save.
    pub pinned: usize,
    /// The last few cuts that may yet commit, with the prefixes heard at each.
    pub uncommitted: Vec<(u64, Vec<(NodeId, Position)>)>,
}

impl Cuts {
    pub fn new(restored: &Cut, announced: u64) -> Self {
        let (pending, heard) = (restored.pending.clone(), restored.heard.clone());
        let restored =
            Cut { pending, heard, layout: None, log_tail: Vec::new(), variables: Arc::default(), ..*restored };
        Self { restored, newest: announced, open: None, pinned: 0, uncommitted: Vec::new() }
    }
}

impl<K: Clone, S: Clone> Engine<K, S> {
    /// An engine that begins without a save, because `start` names none or one with none of this node's tasks.
    pub fn afresh(config: Config, start: &Start) -> Self {
        let mut engine = Self::new(config, start.announced);
        engine.reads.forgotten = start.walked;
        engine
    }

    /// An engine that begins where `start` says, from the `manifest` that has been restored for it.
    ///
    /// It takes in the whole save now, because a later commit deletes it. `load` reads a version, and `spill` puts one
    /// that doesn't fit in memory into the spill file.
    pub fn resume<E>(
        config: Config,
        start: &Start,
        manifest: &Manifest,
        mut load: impl FnMut(&Entry) -> Result<Arc<Buffer>, E>,
        mut spill: impl FnMut(&Buffer) -> Result<S, E>,
    ) -> Result<Self, E> {
        let mut engine = Self::after(config, &manifest.cut, start.announced);
        for segment in manifest.log_segments() {
            engine.reads.log.restore(segment.bytes as usize, spill(&*load(segment)?)?);
        }
        engine.restore_log_tail(&manifest.cut.log_tail);
        // One tile's room stays free, for those that pass through memory on their way to the spill file.
        let passing = manifest.versions().map(|entry| u64::from(entry.bytes)).max().unwrap_or(0);
        for entry in manifest.versions() {
            let content = match entry.digest.map(|_| load(entry)).transpose()? {
                None => Content::Stamp,
                Some(buffer) if engine.has_room(u64::from(entry.bytes) + passing) => Content::Memory(buffer),
                Some(buffer) => Content::Spilled(spill(&buffer)?),
            };
            engine.restore(entry, content);
        }
        Ok(engine)
    }

    fn restore(&mut self, entry: &Entry, content: Content<S>) {
        let key = self.versions.insert(entry.name, entry.bytes, self.config.me, State::Held);
        self.versions[key].stamp = entry.stamp;
        self.memory.largest_tile = self.memory.largest_tile.max(entry.bytes.into());
        match content {
            Content::Stamp => {}
            Content::Spilled(place) => self.versions[key].backing = Backing::Spilled(place),
            Content::Memory(buffer) => {
                self.memory.charge(entry.bytes.into());
                self.place(key, buffer);
            }
        }
    }

    /// Takes this node's cut for save `number`, unless it has taken that one or a later one. An [`Action::Save`]
    /// follows once the tasks now running have finished.
    pub fn cut(&mut self, number: u64) {
        if number <= self.cuts.newest {
            return;
        }
        self.cuts.newest = number;
        for (key, _) in self.cuts.open.take().into_iter().flat_map(|superseded| superseded.versions) {
            self.versions[key].awaited = false;
            self.unpin(key);
        }
        if self.foreign.is_some() {
            return;
        }
        let cut = self.tasks_of_cut();
        self.cuts.uncommitted.drain(..self.cuts.uncommitted.len().saturating_sub(1));
        self.cuts.uncommitted.push((number, cut.heard.clone()));

        let mut keys = self.versions.select(|version| self.is_in_cut(version));
        keys.sort_by_cached_key(|&key| self.versions[key].successor.map_or(u64::MAX, |task| self.tasks[task].position));
        let log_segments = self.reads.log.segments();
        let number_of = |task: &Task<K>| if let Kind::Kernel { number, .. } = task.kind { Some(number) } else { None };
        let whole_to = self.tasks.unstarted().find_map(number_of).map_or(self.reached.tasks, |first| first - 1);
        let mut open =
            Open { number, cut, whole_to, versions: Vec::with_capacity(keys.len()), unwritten: 0, log_segments };
        for key in keys {
            let with_bytes = self.bytes_are_needed(&self.versions[key]);
            let version = &mut self.versions[key];
            version.pins += 1;
            version.awaited = version.state == State::Writing;
            open.unwritten += usize::from(version.awaited);
            open.versions.push((key, with_bytes));
        }
        if self.config.replay_budget > 0 {
            self.keeping.begin_interval(number);
        }
        self.cuts.open = Some(open);
        self.close_cut();
        self.reserve();
    }

    /// How many bytes of old versions tasks may leave behind by copying. Workers go over a node's tiles far faster than
    /// one thread writes them to a save, so meanwhile they may copy until the node holds nearly three times its working set.
    pub(super) fn copy_budget(&self) -> u64 {
        let usual = self.config.copy_budget;
        if self.cuts.pinned == 0 && self.cuts.open.is_none() {
            return usual;
        }
        let spare = (self.working_set() * 7 / 4).saturating_sub(self.keeping.in_memory);
        spare.clamp(usual, usual.saturating_mul(MOST_COPY_BUDGETS))
    }

    /// Save `number` has committed.
    pub fn committed(&mut self, number: u64) {
        self.handovers.committed(number);
        let done: Vec<_> = self.cuts.uncommitted.extract_if(.., |(cut, _)| *cut <= number).collect();
        if let Some((_, heard)) = done.last().filter(|(cut, _)| *cut == number) {
            self.keep_for(number, heard);
            self.reserve();
        }
    }

    /// A task has written this version.
    pub(super) fn written(&mut self, key: Key) {
        if std::mem::take(&mut self.versions[key].awaited) {
            self.cuts.open.as_mut().expect("only an open cut awaits versions").unwritten -= 1;
            self.close_cut();
        }
    }

    fn tasks_of_cut(&self) -> Cut {
        let (rules, restored) = (self.config.rules, &self.cuts.restored);
        let mut cut = Cut {
            walked: self.reached.position,
            walk_hash: self.reached.hash,
            list_hash: self.reached.list_hash,
            layout: None,
            pending: self
                .tasks
                .unstarted()
                .map(|task| task.position)
                .take_while(|&at| at <= self.reached.position)
                .collect(),
            tasks: restored.tasks + self.schedule.started,
            heard: self.keeping.heard(|node| self.handovers.needs_of(node as NodeId)),
            log_tail: self.reads.log.tail.clone(),
            variables: Arc::default(),
        };
        // Rule 8: a running task may be changing its old version in place, so it can only be inside the cut.
        if !rules.on(Rule::CutStartedTasks) {
            cut.pending.extend(self.schedule.running.iter().map(|&task| self.tasks[task].position));
            cut.pending.sort_unstable();
            cut.tasks -= self.schedule.running.len() as u64;
        }
        // Rule 9: what the walk has yet to reach again stays as the restored save had it.
        if restored.walked > cut.walked && rules.on(Rule::CutIncludesRestored) {
            cut.pending.extend(restored.pending.iter().filter(|&&position| position > cut.walked));
            (cut.walked, cut.walk_hash, cut.list_hash) = (restored.walked, restored.walk_hash, restored.list_hash);
        }
        // A node that restarted without its part of the save must log those reads again, and their versions may be
        // gone. Until it has, it reports its own watermark as beyond its cut, so that the save fails the commit test.
        let forgotten = self.reads.forgotten;
        let rereads = self.tasks.unstarted().any(|task| task.position <= forgotten && matches!(task.kind, Kind::Read));
        if rereads || (cut.walked < forgotten && !self.reached.ended) {
            cut.heard.push((self.config.me, cut.prefix() + 1));
            cut.heard.sort_unstable();
        }
        cut
    }

    fn is_in_cut(&self, version: &Version<K, S>) -> bool {
        let rules = self.config.rules;
        let exists =
            version.state == State::Held || (version.state == State::Writing && rules.on(Rule::CutStartedTasks));
        let reached = version.name.version <= self.reached.tasks || rules.on(Rule::CutIncludesRestored);
        let overwrite_is_ahead = version.successor.is_some() || self.is_owed(version);
        let stamp_is_needed = !version.overwritten || (overwrite_is_ahead && rules.on(Rule::KeepOverwrittenStamp));
        let own = version.owner == self.config.me && version.name.version > 0;
        own && exists && reached && (stamp_is_needed || self.bytes_are_needed(version))
    }

    /// Whether a task outside the cut, here or on a reader, may need these bytes.
    fn bytes_are_needed(&self, version: &Version<K, S>) -> bool {
        (!version.overwritten || version.needs > 0 || self.is_owed(version)) && version.has_bytes()
    }

    /// Rule 22: a reader that is replaying is owed again what it had passed.
    fn is_owed(&self, version: &Version<K, S>) -> bool {
        let is_owed_again = || version.overwritten && self.keeping.is_awaited(version);
        version.owed > 0 || self.config.rules.on(Rule::CutIncludesKept) && is_owed_again()
    }

    fn close_cut(&mut self) {
        let Some(Open { number, cut, whole_to, versions, log_segments, .. }) =
            self.cuts.open.take_if(|open| open.unwritten == 0)
        else {
            return;
        };
        let mut items: Vec<_> = versions.into_iter().map(|(key, with_bytes)| self.item(key, with_bytes)).collect();
        items.extend((0..log_segments).map(|index| (self.reads.log.item(index), None)));
        self.actions.push_back(Action::Save { number, cut, whole_to, items });
    }

    fn item(&mut self, key: Key, with_bytes: bool) -> (Item<S>, Option<Pin>) {
        let version = &self.versions[key];
        let (name, stamp, bytes) = (version.name, version.stamp, version.bytes);
        let content = match (&version.data, &version.backing) {
            (Some(buffer), _) if with_bytes => Content::Memory(buffer.clone()),
            (None, Backing::Spilled(place)) if with_bytes => Content::Spilled(place.clone()),
            _ => Content::Stamp,
        };
        let pin = matches!(content, Content::Memory(_)).then(|| {
            let Pin(_) = self.lend(key);
            self.cuts.pinned += 1;
            Pin(Pinned::InSave(key))
        });
        self.unpin(key);
        (Item { name, stamp, bytes, content }, pin)
    }
}
