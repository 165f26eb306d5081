//! Garbage collection of versions. An overwritten version is dropped once no task here needs it, every reader's
//! watermark (its prefix) has passed its last read, and it is not retained for replay.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::records::{Backing, Key, Retention, State, Version};
use super::{Config, Engine};
use crate::{Name, NodeId, Position};

/// What a kept version's record costs, so that tiny tiles are bounded too.
const RECORD_BYTES: u64 = 256;
/// Versions kept for replay may take this many halves of the memory that the node's other versions take.
const MEMORY_IN_HALVES: u64 = 3;
/// A version under this part of the replay memory, about 1 KiB, costs more to write than its bytes are worth.
const TOO_SMALL_TO_SPILL: u64 = 1 << 16;
/// After this many failures in a row, keeping is tried in one interval of 16.
const MOST_FAILURES: u32 = 5;

/// What an owner knows of one reader.
#[derive(Default)]
struct Reader {
    /// The highest prefix heard from it, of any incarnation.
    heard: Position,
    /// The highest since their link last broke. It is lower while the reader replays.
    heard_lately: Position,
    /// What the newest committed save has as heard. If the reader is lost, it restarts from there or later.
    committed: Position,
    /// Overwritten versions that it has yet to pass, by its last read.
    owed: BinaryHeap<Reverse<(Position, Key)>>,
}

#[derive(Default)]
pub(super) struct Keeping {
    readers: Vec<Reader>,
    /// How many overwritten versions have a reader yet to pass.
    pub owed_versions: usize,
    /// Oldest first.
    kept: Vec<Key>,
    kept_bytes: u64,
    /// The bytes of those that have not left memory.
    pub in_memory: u64,
    /// How many of `kept` have had their turn to be spilled, and the bytes of the others.
    spilled_up_to: usize,
    unspilled: u64,
    /// Once one version has been dropped, the rest are no use until the next cut, so none are kept.
    pub on: bool,
    /// Replay needs a committed save with a higher number than this.
    broken_up_to: Option<u64>,
    /// In how many consecutive tries, each from one cut to the next, the replay budget was exceeded.
    failures: u32,
    /// How many intervals have been skipped since the last failure.
    skipped: u32,
}

impl Keeping {
    pub fn new(config: &Config, heard: &[(NodeId, Position)]) -> Self {
        let mut readers: Vec<Reader> = (0..config.nodes).map(|_| Reader::default()).collect();
        for &(node, heard) in heard {
            readers[usize::from(node)] = Reader { heard, committed: heard, ..Reader::default() };
        }
        Self { readers, on: config.replay_budget > 0, ..Self::default() }
    }

    /// Decides whether to keep versions from cut `number` until the next. Filling the budget only to drop it all
    /// wastes time, so after repeated overflows the node backs off exponentially.
    pub fn begin_interval(&mut self, number: u64) {
        if self.skipped == 0 {
            self.failures = if self.on { 0 } else { (self.failures + 1).min(MOST_FAILURES) };
        }
        self.on = self.skipped + 1 >= 1 << self.failures.saturating_sub(1);
        self.skipped = if self.on { 0 } else { self.skipped + 1 };
        if !self.on {
            self.broken_up_to = Some(number);
        }
    }

    /// The reader may have restarted. If not, it repeats its progress.
    pub fn doubt(&mut self, node: NodeId) {
        self.readers[usize::from(node)].heard_lately = 0;
    }

    /// The position beyond which a cut holds all that a reader may want. While nothing that it could replay has been
    /// dropped, that is where it is now, and not the furthest that it has ever been.
    fn served_from(&self, reader: &Reader) -> Position {
        let has_all = self.on && self.broken_up_to.is_none();
        if has_all { reader.heard.min(reader.heard_lately.max(reader.committed)) } else { reader.heard }
    }

    /// Whether a reader has yet to pass its last read of this overwritten version, perhaps for the second time.
    pub fn is_awaited<K, S>(&self, version: &Version<K, S>) -> bool {
        version.readers.iter().any(|&(node, last)| last > self.served_from(&self.readers[usize::from(node)]))
    }

    /// See [`Cut::heard`](crate::manifest::Cut::heard). Each node's entry is at least `floor` of its number.
    pub fn heard(&self, floor: impl Fn(usize) -> Position) -> Vec<(NodeId, Position)> {
        let heard = self
            .readers
            .iter()
            .enumerate()
            .map(|(node, reader)| (node as NodeId, self.served_from(reader).max(floor(node))));
        heard.filter(|&(_, heard)| heard > 0).collect()
    }

    /// The version leaves memory, or is no longer kept.
    pub fn stop_counting<K, S>(&mut self, version: &mut Version<K, S>) {
        self.in_memory -= if std::mem::take(&mut version.kept_in_memory) { version.size() } else { 0 };
    }

    /// Whether a node other than `peer` has yet to pass its last read of this version.
    pub fn is_owed_to_others<K, S>(&self, version: &Version<K, S>, peer: NodeId) -> bool {
        version.readers.iter().any(|&(node, last)| node != peer && last > self.readers[usize::from(node)].heard)
    }

    /// Whether a reader that restarted from the committed save might want this version again.
    fn might_replay<K, S>(&self, version: &Version<K, S>) -> bool {
        version.readers.iter().any(|&(node, last)| last > self.readers[usize::from(node)].committed)
    }

    /// Whether this version would be kept for replay, once nobody needs it. Even a bare stamp is, since a
    /// reshard can give the task that overwrites it to another node.
    pub fn would_keep<K, S>(&self, version: &Version<K, S>) -> bool {
        self.on && version.retention == Retention::Undecided && self.might_replay(version)
    }
}

impl<K: Clone, S: Clone> Engine<K, S> {
    /// Bytes held only so that a lost reader can replay, in memory or in the spill file.
    pub fn replay_bytes(&self) -> u64 {
        self.keeping.kept_bytes
    }

    /// Whether versions have been dropped that a reader restarting from the committed save might want.
    pub fn replay_is_broken(&self) -> bool {
        self.keeping.broken_up_to.is_some()
    }

    /// The walk has passed the overwrite of one of this node's versions, so its readers are all known.
    pub(super) fn overwrite(&mut self, key: Key) {
        let version = &mut self.versions[key];
        version.overwritten = true;
        for &(node, last) in &version.readers {
            let reader = &mut self.keeping.readers[usize::from(node)];
            if last > reader.heard {
                reader.owed.push(Reverse((last, key)));
                version.owed += 1;
            }
        }
        self.keeping.owed_versions += usize::from(version.owed > 0);
    }

    /// The walk has passed the overwrite of a version of which this node has a copy.
    pub(super) fn retire_copy(&mut self, name: Name) {
        let key = self.versions.find(name).expect("a copy's record stays until it is overwritten");
        let version = &mut self.versions[key];
        version.overwritten = true;
        self.transfers.owe_progress(version.owner, version.owed_until);
        self.settle(key);
    }

    /// A reader has started everything up to `prefix`.
    pub(super) fn hear(&mut self, node: NodeId, prefix: Position) {
        let index = usize::from(node);
        let reader = &mut self.keeping.readers[index];
        (reader.heard, reader.heard_lately) = (prefix.max(reader.heard), prefix.max(reader.heard_lately));
        while let Some(&Reverse((last, key))) = self.keeping.readers[index].owed.peek()
            && last <= prefix
        {
            self.keeping.readers[index].owed.pop();
            self.versions[key].owed -= 1;
            if self.versions[key].owed == 0 {
                self.keeping.owed_versions -= 1;
                self.settle(key);
            } else {
                self.hand_over(key);
            }
        }
    }

    /// Call it when something stops using a version. If that was the last user, it wakes the version's
    /// successor, retains the version for replay, or drops it.
    pub(super) fn settle(&mut self, key: Key) {
        self.schedule.retry_staged = true;
        self.hand_over(key);
        let version = &self.versions[key];
        if version.is_shared() {
            return;
        }
        if let Some(successor) = version.successor {
            return self.unblock(successor);
        }
        if version.owner != self.config.me {
            if version.overwritten || self.reached.ended {
                self.forget(key);
            }
        } else if version.retention == Retention::ForReplay {
            if !matches!(version.backing, Backing::None) {
                self.unload(key);
            }
        } else if version.overwritten && version.state == State::Held {
            if self.keeping.would_keep(version) { self.keep(key) } else { self.forget(key) }
        }
    }

    /// Save `number` has committed, and this node had heard `heard` at its cut.
    pub(super) fn keep_for(&mut self, number: u64, heard: &[(NodeId, Position)]) {
        for &(node, prefix) in heard {
            let committed = &mut self.keeping.readers[usize::from(node)].committed;
            *committed = prefix.max(*committed);
        }
        self.keeping.broken_up_to.take_if(|broken| *broken < number);
        self.drop_kept(|keeping, version| !keeping.might_replay(version));
    }

    /// Drops all that is kept for replay. That costs a roll-back if a reader is lost, and never an answer.
    pub(super) fn give_up_replay(&mut self) {
        self.keeping.on = false;
        self.keeping.broken_up_to = Some(self.cuts.newest);
        self.drop_kept(|_, _| true);
    }

    fn keep(&mut self, key: Key) {
        self.end_leftover(key);
        let version = &mut self.versions[key];
        (version.retention, version.kept_in_memory) = (Retention::ForReplay, version.data.is_some());
        self.keeping.kept.push(key);
        self.keeping.kept_bytes += version.size() + RECORD_BYTES;
        self.keeping.in_memory += if version.kept_in_memory { version.size() } else { 0 };
        self.keeping.unspilled += version.size();
        self.settle(key);
        // If a save is under way, what it will make useless goes first: replay then works again once it commits.
        if self.keeps_too_much()
            && let Some((number, heard)) = self.cuts.uncommitted.last().cloned()
        {
            let broken = self.keeping.broken_up_to.max(Some(number - 1));
            self.keep_for(0, &heard);
            self.keeping.broken_up_to = broken;
        }
        if self.keeps_too_much() { self.give_up_replay() } else { self.spill_kept() }
    }

    /// The bytes of the versions in memory that are not there just for replay, or as leftovers.
    pub(super) fn working_set(&self) -> u64 {
        (self.memory.held - self.keeping.in_memory).saturating_sub(self.memory.leftovers)
    }

    fn replay_memory(&self) -> u64 {
        self.config.replay_memory.max(self.working_set() * MEMORY_IN_HALVES / 2)
    }

    /// Whether the budget is used up, or the memory is because the disk can't keep pace or the versions are tiny.
    fn keeps_too_much(&self) -> bool {
        let records = self.keeping.kept.len() as u64 * RECORD_BYTES;
        self.keeping.kept_bytes > self.config.replay_budget || self.keeping.in_memory + records > self.replay_memory()
    }

    /// Spills the oldest kept versions once two thirds of the memory for them is used. The rest is for the disk's delays.
    fn spill_kept(&mut self) {
        let free =
            (self.config.memory + self.keeping.in_memory).saturating_sub(self.memory.held + self.memory.in_flight);
        let records = self.keeping.kept.len() as u64 * RECORD_BYTES;
        let allowed = (self.replay_memory().saturating_sub(records).min(free) / 3) * 2;
        while self.keeping.unspilled > allowed {
            let key = self.keeping.kept[self.keeping.spilled_up_to];
            let version = &self.versions[key];
            self.keeping.spilled_up_to += 1;
            self.keeping.unspilled -= version.size();
            if version.pins == 0 && version.size() >= self.config.replay_memory / TOO_SMALL_TO_SPILL {
                self.start_spill(key);
            }
        }
    }

    fn drop_kept(&mut self, useless: impl Fn(&Keeping, &Version<K, S>) -> bool) {
        let spilled_up_to = std::mem::take(&mut self.keeping.spilled_up_to);
        for (index, key) in std::mem::take(&mut self.keeping.kept).into_iter().enumerate() {
            let version = &mut self.versions[key];
            if useless(&self.keeping, version) {
                self.keeping.kept_bytes -= version.size() + RECORD_BYTES;
                self.keeping.unspilled -= if index < spilled_up_to { 0 } else { version.size() };
                self.keeping.stop_counting(version);
                version.retention = Retention::Released;
                self.settle(key);
            } else {
                self.keeping.kept.push(key);
                self.keeping.spilled_up_to += usize::from(index < spilled_up_to);
            }
        }
    }

    fn forget(&mut self, key: Key) {
        self.end_leftover(key);
        self.unload(key);
        self.transfers.forget(&self.versions[key], self.config.relay_bytes);
        self.versions.remove(key);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeping_that_always_overflows_is_tried_less_and_less_until_it_lasts() {
        let mut keeping = Keeping::default();
        let mut tries = Vec::new();
        for number in 1..=50 {
            keeping.begin_interval(number);
            if keeping.on {
                tries.push(number);
            } else {
                assert_eq!(keeping.broken_up_to, Some(number));
            }
            keeping.on &= number > 40;
        }
        assert_eq!(tries, [1, 3, 7, 15, 31, 47, 48, 49, 50]);
    }
}
