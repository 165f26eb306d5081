//! The engine's records of versions and tasks.

use std::ops::{Index, IndexMut};
use std::sync::Arc;

use foldhash::fast::FixedState;
use slab::Slab;
use smallvec::SmallVec;

use crate::walk::Lane;
use crate::{Buffer, Mode, Name, NodeId, Position};

/// A version's place among the records. It is reused once the record is gone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Key(u32);

/// A task's place among the records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct TaskKey(u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum State {
    /// This node's own, and its writer has not started.
    Unwritten,
    /// This node's own, and its writer is running.
    Writing,
    /// Another node's, with no room reserved yet.
    Unasked,
    /// Another node's, asked for from this node: the owner or a relay.
    Asked(NodeId),
    /// Its stamp is known. Its bytes are in memory or in its backing, unless a save kept only the stamp.
    Held,
}

/// Where a version's bytes can be had when they are not in memory.
pub(super) enum Backing<K, S> {
    None,
    Spilled(S),
    /// Version 0: zeros, and then what the kernel writes.
    Recipe(Option<K>),
    /// Version 0, until the program's thread has made it. The kernel might write something else later.
    Once(K),
}

/// What becomes of an overwritten version once nobody needs it any more.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Retention {
    Undecided,
    /// Kept so that a lost reader can replay.
    ForReplay,
    /// It was kept for replay, and no longer is.
    Released,
}

/// A version that this node owns, or reads.
pub(super) struct Version<K, S> {
    pub name: Name,
    pub bytes: u32,
    pub owner: NodeId,
    pub state: State,
    pub stamp: u64,
    /// The running hash of this node's walk at its writer.
    pub walk: u64,
    pub data: Option<Arc<Buffer>>,
    pub backing: Backing<K, S>,
    /// Its index in the list of versions in memory.
    pub resident_at: u32,
    /// Running tasks, sends, saves and disk operations that are using its buffer.
    pub pins: u32,
    /// Accesses to its bytes by this node's unstarted tasks.
    pub needs: u32,
    /// The unstarted task of this node that overwrites it.
    pub successor: Option<TaskKey>,
    /// How many of `needs` are the successor's.
    pub successor_needs: u32,
    /// This node's last position to read it.
    pub last_read: Position,
    /// For a copy, the last position for which its owner owes it to this node.
    pub owed_until: Position,
    /// For a copy that a `flow.read` gets from another reader: that node, and the offset in its log.
    pub in_log_of: Option<(NodeId, u64)>,
    /// For a copy, the position for which its room was reserved.
    pub asked_for: Position,
    /// Tasks that wait for it to be held, or loaded.
    pub waiters: SmallVec<[TaskKey; 4]>,
    /// The other nodes that read it, ascending, each with its last position to do so.
    pub readers: SmallVec<[(NodeId, Position); 2]>,
    /// Once it is overwritten: how many readers have yet to pass their last read.
    pub owed: u32,
    /// Nodes that have asked for it and not been sent it.
    pub wanted_by: SmallVec<[NodeId; 8]>,
    /// The position of its writer, if this incarnation has that task to run.
    pub written_at: Position,
    /// The node that overwrites it, from its request for the handover until the answer.
    pub next_owner: Option<NodeId>,
    /// For a copy: its successor waits for the owner's handover.
    pub awaits_handover: bool,
    pub retention: Retention,
    /// The walk has passed the task that overwrites it.
    pub overwritten: bool,
    /// It is on its way from its backing into memory.
    pub loading: bool,
    /// It has been asked for and no task has used it yet, so it counts against the receive buffer.
    pub unused: bool,
    /// Its want has been withdrawn, so any answer but the version itself gives its room back.
    pub withdrawn: bool,
    /// Its successor has gone ahead, here or on another node, while others still need it. It counts against the copy budget.
    pub leftover: bool,
    /// It is kept for replay and has not left memory since, so it counts against the bound on that.
    pub kept_in_memory: bool,
    /// The task for which room is being made needs it, so it must not be evicted.
    pub guarded: bool,
    /// A cut waits for its writer.
    pub awaited: bool,
}

impl<K, S> Version<K, S> {
    pub fn size(&self) -> u64 {
        self.bytes.into()
    }

    /// Whether its bytes can be had, now or once it is written or has arrived.
    pub fn has_bytes(&self) -> bool {
        self.state != State::Held || self.data.is_some() || !matches!(self.backing, Backing::None)
    }

    pub fn is_spilled(&self) -> bool {
        matches!(self.backing, Backing::Spilled(_))
    }

    /// Whether anyone but its successor needs its bytes.
    pub fn is_shared(&self) -> bool {
        self.needs > self.successor_needs || self.pins > 0 || self.owed > 0
    }
}

pub(super) struct Versions<K, S> {
    records: Slab<Version<K, S>>,
    // The hasher is fixed so that a simulator's seed replays exactly.
    by_name: std::collections::HashMap<Name, Key, FixedState>,
}

impl<K, S> Default for Versions<K, S> {
    fn default() -> Self {
        Self { records: Slab::new(), by_name: Default::default() }
    }
}

impl<K, S> Versions<K, S> {
    pub fn insert(&mut self, name: Name, bytes: u32, owner: NodeId, state: State) -> Key {
        let key = Key(self.records.insert(Version {
            name,
            bytes,
            owner,
            state,
            stamp: 0,
            walk: super::witness::VOUCHED,
            data: None,
            backing: Backing::None,
            resident_at: 0,
            pins: 0,
            needs: 0,
            successor: None,
            successor_needs: 0,
            last_read: 0,
            owed_until: 0,
            in_log_of: None,
            asked_for: 0,
            waiters: SmallVec::new(),
            readers: SmallVec::new(),
            owed: 0,
            wanted_by: SmallVec::new(),
            written_at: 0,
            next_owner: None,
            awaits_handover: false,
            retention: Retention::Undecided,
            overwritten: false,
            loading: false,
            unused: false,
            withdrawn: false,
            leftover: false,
            kept_in_memory: false,
            guarded: false,
            awaited: false,
        }) as u32);
        self.by_name.insert(name, key);
        key
    }

    pub fn remove(&mut self, key: Key) {
        let version = self.records.remove(key.0 as usize);
        self.by_name.remove(&version.name);
    }

    pub fn find(&self, name: Name) -> Option<Key> {
        self.by_name.get(&name).copied()
    }

    pub fn len(&self) -> usize {
        self.records.len()
    }

    /// The keys of the versions that `wanted` picks.
    pub fn select(&self, wanted: impl Fn(&Version<K, S>) -> bool) -> Vec<Key> {
        self.records.iter().filter(|(_, version)| wanted(version)).map(|(key, _)| Key(key as u32)).collect()
    }
}

impl<K, S> Index<Key> for Versions<K, S> {
    type Output = Version<K, S>;

    fn index(&self, key: Key) -> &Self::Output {
        &self.records[key.0 as usize]
    }
}

impl<K, S> IndexMut<Key> for Versions<K, S> {
    fn index_mut(&mut self, key: Key) -> &mut Self::Output {
        &mut self.records[key.0 as usize]
    }
}

/// Anything that needs versions in memory goes through the scheduler as a task, so there is one way to make room.
pub(super) enum Kind<K> {
    /// One of the program's tasks. Its kernel is taken when it starts.
    Kernel { number: u64, kernel: Option<K>, lane: Lane },
    /// A `flow.read`.
    Read,
    /// Sends a version that is not in memory to those who want it.
    Serve,
    /// Gets a final version from the node that owns it, and keeps it. Its position is past the end of the list.
    Fetch,
    /// Hands a final version to the driver.
    Collect,
    /// Has the program's thread make a version 0.
    Make,
}

impl<K> Kind<K> {
    pub fn lane(&self) -> Lane {
        match self {
            Kind::Kernel { lane, .. } => *lane,
            Kind::Make => Lane::Program,
            Kind::Read | Kind::Serve | Kind::Fetch | Kind::Collect => Lane::Workers,
        }
    }
}

/// One access of a task.
#[derive(Clone, Copy)]
pub(super) struct Slot {
    /// The version before the task.
    pub old: Key,
    /// For an output, the version after it.
    pub new: Option<Key>,
    pub mode: Mode,
    /// Whether this is the task's first access that reads `old`.
    pub first: bool,
    /// Whether the running task has pinned `old`.
    pub pinned: bool,
}

pub(super) struct Task<K> {
    /// 0 for the kinds that are not in the list.
    pub position: Position,
    pub kind: Kind<K>,
    pub slots: SmallVec<[Slot; 4]>,
    /// The least memory in which it can run.
    pub footprint: u64,
    /// How many versions and handovers it waits for.
    pub missing: u32,
    /// It waits for others to finish with a version that it overwrites.
    pub blocked: bool,
    earlier: Option<TaskKey>,
    later: Option<TaskKey>,
}

/// Unfinished tasks. The unstarted ones of the list are also chained in program order.
pub(super) struct Tasks<K> {
    records: Slab<Task<K>>,
    first: Option<TaskKey>,
    last: Option<TaskKey>,
    /// How many are in the program's lane.
    pub of_call: usize,
}

impl<K> Default for Tasks<K> {
    fn default() -> Self {
        Self { records: Slab::new(), first: None, last: None, of_call: 0 }
    }
}

impl<K> Tasks<K> {
    pub fn insert(&mut self, position: Position, kind: Kind<K>) -> TaskKey {
        self.of_call += usize::from(kind.lane() == Lane::Program);
        let slots = SmallVec::new();
        let task = Task { position, kind, slots, footprint: 0, missing: 0, blocked: false, earlier: None, later: None };
        let key = TaskKey(self.records.insert(task) as u32);
        if position > 0 {
            self[key].earlier = self.last;
            match self.last.replace(key) {
                Some(last) => self[last].later = Some(key),
                None => self.first = Some(key),
            }
        }
        key
    }

    /// Takes a task out of the chain.
    pub fn start(&mut self, key: TaskKey) {
        let Task { position, earlier, later, .. } = self[key];
        if position > 0 {
            match earlier {
                Some(earlier) => self[earlier].later = later,
                None => self.first = later,
            }
            match later {
                Some(later) => self[later].earlier = earlier,
                None => self.last = earlier,
            }
        }
    }

    pub fn remove(&mut self, key: TaskKey) -> Task<K> {
        let task = self.records.remove(key.0 as usize);
        self.of_call -= usize::from(task.kind.lane() == Lane::Program);
        task
    }

    pub fn get(&self, key: TaskKey) -> Option<&Task<K>> {
        self.records.get(key.0 as usize)
    }

    pub fn len(&self) -> usize {
        self.records.len()
    }

    pub fn earliest(&self) -> Option<&Task<K>> {
        self.first.map(|key| &self[key])
    }

    pub fn unstarted(&self) -> impl Iterator<Item = &Task<K>> {
        std::iter::successors(self.earliest(), |task| task.later.map(|key| &self[key]))
    }
}

impl<K> Index<TaskKey> for Tasks<K> {
    type Output = Task<K>;

    fn index(&self, key: TaskKey) -> &Task<K> {
        &self.records[key.0 as usize]
    }
}

impl<K> IndexMut<TaskKey> for Tasks<K> {
    fn index_mut(&mut self, key: TaskKey) -> &mut Task<K> {
        &mut self.records[key.0 as usize]
    }
}
