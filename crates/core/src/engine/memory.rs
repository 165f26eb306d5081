//! The memory bound: what is in memory, and how room is made by spilling.

use std::sync::Arc;

use super::records::{Backing, Key, Retention, Version};
use super::{Action, Engine, Pin, Pinned};
use crate::Buffer;
use crate::walk::Lane;

/// How many versions are compared to choose one to evict.
const SAMPLE: usize = 16;

#[derive(Default)]
pub(super) struct Memory {
    /// Bytes in buffers, those being loaded or written by a task included.
    pub held: u64,
    /// Bytes asked for that have not arrived. This room can't be spilled.
    pub in_flight: u64,
    /// Bytes on their way to the spill file.
    spilling: u64,
    /// Bytes of overwritten versions that others still need, and whose successors have buffers of their own.
    pub leftovers: u64,
    pub peak: u64,
    pub largest_task: u64,
    /// The largest of this node's own tiles.
    pub largest_tile: u64,
    resident: Vec<Key>,
    hand: usize,
}

impl Memory {
    pub fn charge(&mut self, bytes: u64) {
        self.held += bytes;
        self.peak = self.peak.max(self.held);
    }
}

/// Lower is better to evict: what no known task needs, then what is needed latest, and what needs no write.
fn eviction_cost<K, S>(version: &Version<K, S>) -> impl Ord + use<K, S> {
    let dirty = matches!(version.backing, Backing::None);
    (version.unused, version.needs > 0, dirty, std::cmp::Reverse(version.last_read))
}

impl<K: Clone, S: Clone> Engine<K, S> {
    /// Whether `bytes` more would fit in memory as it is.
    pub(super) fn has_room(&self, bytes: u64) -> bool {
        self.memory.held + self.memory.in_flight + bytes <= self.config.memory
    }

    /// Raises the bound to `bytes`, if it is lower. That is safe at any time.
    pub fn raise_memory(&mut self, bytes: u64) {
        self.config.memory = self.config.memory.max(bytes);
    }

    /// Sets `bytes` aside for the driver's own use, such as an audit, if they are free.
    pub fn borrow(&mut self, bytes: u64) -> bool {
        let free = self.schedule.staged.is_none() && self.has_room(bytes);
        self.memory.charge(if free { bytes } else { 0 });
        free
    }

    /// Returns what [`Engine::borrow`] set aside.
    pub fn give_back(&mut self, bytes: u64) {
        self.memory.held -= bytes;
        self.schedule.retry_staged = true;
        self.reserve();
    }

    /// An [`Action::Spill`] is done.
    pub fn spilled(&mut self, pin: Pin, place: S) {
        let key = match self.take_back(pin) {
            Pinned::Version(key) | Pinned::InSave(key) => key,
            Pinned::LogSegment(index) => return self.log_segment_spilled(index, place),
        };
        let version = &mut self.versions[key];
        self.memory.spilling -= version.size();
        version.backing = Backing::Spilled(place);
        if version.pins == 1 && !version.guarded {
            self.unload(key);
        }
        self.unpin(key);
        self.reserve();
    }

    /// An [`Action::Spill`] has failed. Says whether the node can go on, because the version was only kept for replay.
    pub fn spill_failed(&mut self, pin: Pin) -> bool {
        let Pinned::Version(key) = self.take_back(pin) else { return false };
        match self.versions[key].retention {
            Retention::Undecided => return false,
            Retention::ForReplay => self.give_up_replay(),
            Retention::Released => {}
        }
        self.memory.spilling -= self.versions[key].size();
        self.unpin(key);
        self.reserve();
        true
    }

    /// An [`Action::Load`] is done.
    pub fn loaded(&mut self, pin: Pin, buffer: Arc<Buffer>) {
        match self.take_back(pin) {
            Pinned::Version(key) | Pinned::InSave(key) => self.finish_load(key, buffer),
            Pinned::LogSegment(index) => self.log_segment_loaded(index, buffer),
        }
        self.reserve();
    }

    /// Starts to bring a version back from its backing. There must be room.
    pub(super) fn start_load(&mut self, key: Key) {
        let version = &mut self.versions[key];
        version.loading = true;
        self.memory.charge(version.size());
        match &version.backing {
            Backing::Spilled(place) => {
                let place = place.clone();
                let pin = self.lend(key);
                self.actions.push_back(Action::Load(pin, place));
            }
            backing @ (Backing::Recipe(_) | Backing::Once(_)) => {
                let lane = if matches!(backing, Backing::Once(_)) { Lane::Program } else { Lane::Workers };
                version.pins += 1;
                self.schedule.recipes[lane as usize].push_back(key);
            }
            Backing::None => unreachable!("a task is never linked to a version without bytes"),
        }
    }

    pub(super) fn finish_load(&mut self, key: Key, buffer: Arc<Buffer>) {
        let version = &mut self.versions[key];
        version.loading = false;
        if matches!(version.backing, Backing::Once(_)) {
            version.backing = Backing::None;
        }
        self.hold(key, buffer);
        self.unpin(key);
    }

    /// Gives a version the buffer that has been charged for it.
    pub(super) fn place(&mut self, key: Key, buffer: Arc<Buffer>) {
        let version = &mut self.versions[key];
        version.stamp = buffer.stamp();
        version.data = Some(buffer);
        version.resident_at = self.memory.resident.len() as u32;
        self.memory.resident.push(key);
    }

    /// Takes a version's buffer out of the count, if it has one.
    pub(super) fn unload(&mut self, key: Key) -> Option<Arc<Buffer>> {
        let version = &mut self.versions[key];
        let buffer = version.data.take()?;
        self.memory.held -= version.size();
        self.keeping.stop_counting(version);
        let index = version.resident_at;
        self.memory.resident.swap_remove(index as usize);
        if let Some(&moved) = self.memory.resident.get(index as usize) {
            self.versions[moved].resident_at = index;
        }
        Some(buffer)
    }

    /// Evicts until `bytes` more fit, or will once the spills under way are done. Says whether they fit now.
    pub(super) fn make_room(&mut self, bytes: u64) -> bool {
        if !self.has_room(bytes) && self.keeping.in_memory > 0 {
            self.give_up_replay();
        }
        while self.memory.held + self.memory.in_flight + bytes > self.config.memory + self.memory.spilling {
            let Some(key) = self.victim() else { break };
            if !self.start_spill(key) {
                self.unload(key);
            }
        }
        self.has_room(bytes)
    }

    /// Starts to write a version to the spill file, and says so, if its buffer is the only place that has its bytes.
    pub(super) fn start_spill(&mut self, key: Key) -> bool {
        let version = &self.versions[key];
        let (Backing::None, Some(buffer)) = (&version.backing, version.data.clone()) else { return false };
        self.memory.spilling += version.size();
        let pin = self.lend(key);
        self.actions.push_back(Action::Spill(pin, buffer));
        true
    }

    fn victim(&mut self) -> Option<Key> {
        let resident = &self.memory.resident;
        self.memory.hand = (self.memory.hand + SAMPLE) % resident.len().max(1);
        let (before, after) = resident.split_at(self.memory.hand);
        let free = |key: &&Key| self.versions[**key].pins == 0 && !self.versions[**key].guarded;
        after
            .iter()
            .chain(before)
            .filter(free)
            .take(SAMPLE)
            .min_by_key(|&&key| eviction_cost(&self.versions[key]))
            .copied()
    }
}
