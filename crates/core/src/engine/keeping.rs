//! Garbage collection of versions. An overwritten version is dropped once no task here needs it, every reader's
//! watermark (its prefix) has passed its last read, and it is not retained for replay.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::records::{Key, Retention, State, Version};
use super::{Config, Engine};
use crate::{Name, NodeId, Position};

/// What a kept version's record costs, so that tiny tiles are bounded too.
const RECORD_BYTES: u64 = 256;
/// After this many failures in a row, keeping is tried in one interval of 16.
const MOST_FAILURES: u32 = 5;

/// What an owner knows of one reader.
#[derive(Default)]
struct Reader {
    /// The highest prefix heard from it, of any incarnation.
    heard: Position,
    /// `heard`, as it stood in the newest committed save. If the reader is lost, it restarts from there or later.
    committed: Position,
    /// Overwritten versions that it has yet to pass, by its last read.
    owed: BinaryHeap<Reverse<(Position, Key)>>,
}

#[derive(Default)]
pub(super) struct Keeping {
    readers: Vec<Reader>,
    /// How many overwritten versions have a reader yet to pass.
    pub owed_versions: usize,
    kept: Vec<Key>,
    pub kept_bytes: u64,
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
            readers[usize::from(node)] = Reader { heard, committed: heard, owed: BinaryHeap::new() };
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

    /// See [`Cut::heard`](crate::manifest::Cut::heard). Each node's entry is at least `floor` of its number.
    pub fn heard(&self, floor: impl Fn(usize) -> Position) -> Vec<(NodeId, Position)> {
        let heard =
            self.readers.iter().enumerate().map(|(node, reader)| (node as NodeId, reader.heard.max(floor(node))));
        heard.filter(|&(_, heard)| heard > 0).collect()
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
    /// Bytes held only so that a lost reader can replay.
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
        self.keeping.readers[index].heard = prefix.max(self.keeping.readers[index].heard);
        while let Some(&Reverse((last, key))) = self.keeping.readers[index].owed.peek()
            && last <= prefix
        {
            self.keeping.readers[index].owed.pop();
            self.versions[key].owed -= 1;
            if self.versions[key].owed == 0 {
                self.keeping.owed_versions -= 1;
                self.settle(key);
            }
        }
    }

    /// Call it when something stops using a version. If that was the last user, it wakes the version's
    /// successor, retains the version for replay, or drops it.
    pub(super) fn settle(&mut self, key: Key) {
        self.schedule.retry_staged = true;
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
        } else if version.overwritten && version.state == State::Held && version.retention != Retention::ForReplay {
            if self.keeping.would_keep(version) { self.keep(key) } else { self.forget(key) }
        }
    }

    /// Save `number` has committed, and this node had heard `heard` at its cut.
    pub(super) fn keep_for(&mut self, number: u64, heard: &[(NodeId, Position)]) {
        for &(node, prefix) in heard {
            self.keeping.readers[usize::from(node)].committed = prefix;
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
        self.versions[key].retention = Retention::ForReplay;
        self.keeping.kept.push(key);
        self.keeping.kept_bytes += self.versions[key].size() + RECORD_BYTES;
        if self.keeping.kept_bytes <= self.config.replay_budget {
            return;
        }
        // If a save is under way, what it will make useless goes first: replay then works again once it commits.
        if let Some((number, heard)) = self.cuts.uncommitted.last().cloned() {
            let broken = self.keeping.broken_up_to.max(Some(number - 1));
            self.keep_for(0, &heard);
            self.keeping.broken_up_to = broken;
        }
        if self.keeping.kept_bytes > self.config.replay_budget {
            self.give_up_replay();
        }
    }

    fn drop_kept(&mut self, useless: impl Fn(&Keeping, &Version<K, S>) -> bool) {
        for key in std::mem::take(&mut self.keeping.kept) {
            if useless(&self.keeping, &self.versions[key]) {
                self.keeping.kept_bytes -= self.versions[key].size() + RECORD_BYTES;
                self.versions[key].retention = Retention::Released;
                self.settle(key);
            } else {
                self.keeping.kept.push(key);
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
