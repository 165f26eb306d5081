//! One node's protocol: which tasks may run, what to ask for and send, what to keep, and what a save holds.
//!
//! The engine is a state machine. Its driver feeds it the walk's [`Batch`](crate::walk::Batch)es, peers'
//! [`Message`]s and finished work, and after each event takes out what is due: [`Engine::next_work`],
//! [`Engine::poll_messages`] and [`Engine::poll_action`]. `K` is a kernel and `S` a place in the spill file; the
//! engine only stores them and hands them back. The crate's README has the rules, and why nothing deadlocks.
//!
//! Work in [the program's lane](crate::walk::Lane::Program) comes only from [`Engine::next_call_work`]. The program's
//! thread takes it whenever it waits, and returns from a call only once [`Engine::call_is_done`].

mod cuts;
mod graph;
mod handovers;
mod keeping;
mod memory;
mod read_log;
mod reads;
mod records;
mod schedule;
mod transfers;
mod witness;

use std::collections::VecDeque;
use std::sync::Arc;

pub use cuts::{Content, Item};
pub use handovers::Handover;
pub use read_log::log_read;
pub(crate) use read_log::place_in_log;
use records::{Key, Tasks, Versions};
pub use schedule::{Ticket, Work};
pub use transfers::{Message, Route};

use crate::control::{Counters, Status};
use crate::manifest::Cut;
use crate::walk::Reached;
use crate::{Buffer, Name, NodeId, Position, Rules, TileId};

/// A node's place in the run, and its bounds.
#[derive(Clone, Debug)]
pub struct Config {
    /// This node.
    pub me: NodeId,
    /// How many nodes the run has.
    pub nodes: NodeId,
    /// The walk waits while this many tasks are unfinished, or overwritten versions have readers yet to pass.
    pub window: usize,
    /// The bound on bytes that are asked for and not yet used.
    pub receive_buffer: u64,
    /// The bound on all tile data in memory.
    pub memory: u64,
    /// Copy-on-write budget: a task copies an old version that others still need, instead of waiting for them, while
    /// such old versions total less than this. It is larger while a save is being written.
    pub copy_budget: u64,
    /// The bound on versions kept only so that a lost reader can replay.
    pub replay_budget: u64,
    /// How much of that may be in memory, however little else is. The rest goes to the spill file.
    pub replay_memory: u64,
    /// Versions at least this large are relayed by their readers.
    pub relay_bytes: u32,
    /// How many readers one node sends a relayed version to.
    pub relay_fanout: usize,
    /// How many nodes one node sends the value of a `flow.read` to.
    pub read_fanout: usize,
    /// How much of the log of reads stays in memory. The rest is in the spill file.
    pub read_log_memory: usize,
    /// The rules in force.
    pub rules: Rules,
}

/// Keeps a version in memory while the driver uses its buffer. Drop the buffer, then hand the pin back.
#[derive(Debug)]
#[must_use]
pub struct Pin(Pinned);

#[derive(Debug)]
enum Pinned {
    Version(Key),
    /// A version that is being written to a save.
    InSave(Key),
    LogSegment(usize),
}

impl Pin {
    /// Whether its buffer is a version, and so counts against the memory bound, or else part of the log of reads.
    pub fn is_version(&self) -> bool {
        !matches!(self.0, Pinned::LogSegment(_))
    }
}

/// Something for the driver to do, other than run a kernel or send a message.
#[derive(Debug)]
pub enum Action<K, S> {
    /// Write this to the spill file, then call [`Engine::spilled`].
    Spill(Pin, Arc<Buffer>),
    /// Read this from the spill file, then call [`Engine::loaded`].
    Load(Pin, S),
    /// Write this node's part of a save. The items are in the order in which tasks will want them back.
    Save {
        /// The save's number.
        number: u64,
        /// Its tasks.
        cut: Cut,
        /// It has all of this node's tasks up to the one with this number.
        whole_to: u64,
        /// Its versions. Release each pin as soon as its bytes are written: a task may be waiting to change them.
        items: Vec<(Item<S>, Option<Pin>)>,
    },
    /// An owner no longer holds a version that this node needs.
    Gone {
        /// The owner.
        owner: NodeId,
        /// The version.
        name: Name,
    },
    /// The node can't go on.
    Fault(Fault<K>),
}

/// Why a node can't go on.
#[derive(Debug)]
pub enum Fault<K> {
    /// A task's tiles together exceed the memory bound.
    TaskTooBig {
        /// Its number.
        number: u64,
        /// Its kernel.
        kernel: K,
        /// What it needs.
        bytes: u64,
    },
    /// One tile exceeds the memory bound.
    TileTooBig(TileId, u64),
    /// The restored save lacks a version of this node's that a task outside the save needs.
    NotInSave(Name),
    /// A peer sent a version with another size than this walk declared.
    WrongSize(NodeId, Name),
    /// A peer sent a version that came of another walk than this one.
    OtherWalk(NodeId, Name),
}

/// One node's protocol state.
pub struct Engine<K, S> {
    config: Config,
    reached: Reached,
    versions: Versions<K, S>,
    tasks: Tasks<K>,
    schedule: schedule::Schedule,
    memory: memory::Memory,
    transfers: transfers::Transfers,
    keeping: keeping::Keeping,
    handovers: handovers::Handovers,
    cuts: cuts::Cuts,
    reads: reads::Reads<S>,
    /// How many [`Pin`]s the driver holds.
    lent: usize,
    actions: VecDeque<Action<K, S>>,
    /// The first version that came of another walk, and its sender. From then on the node takes no cut and never finishes.
    foreign: Option<(NodeId, Name)>,
    /// Set by a fault, after which nothing more starts.
    halted: bool,
    /// While the engine is paused, its prefix at the start of the pause.
    paused_at: Option<Position>,
}

impl<K: Clone, S: Clone> Engine<K, S> {
    /// An engine that starts from nothing. It takes no cut for saves up to `announced`.
    pub fn new(config: Config, announced: u64) -> Self {
        Self::after(config, &Cut::default(), announced)
    }

    fn after(config: Config, restored: &Cut, announced: u64) -> Self {
        Self {
            reached: Reached::default(),
            versions: Versions::default(),
            tasks: Tasks::default(),
            schedule: schedule::Schedule::default(),
            memory: memory::Memory::default(),
            transfers: transfers::Transfers::new(config.nodes),
            keeping: keeping::Keeping::new(&config, &restored.heard),
            reads: reads::Reads::default(),
            handovers: handovers::Handovers::default(),
            cuts: cuts::Cuts::new(restored, announced),
            lent: 0,
            actions: VecDeque::new(),
            foreign: None,
            halted: false,
            paused_at: None,
            config,
        }
    }

    /// The next thing for the driver to do.
    pub fn poll_action(&mut self) -> Option<Action<K, S>> {
        self.actions.pop_front()
    }

    /// Takes back the pin of a version that has been sent, or saved, or given up on.
    pub fn release(&mut self, pin: Pin) {
        match self.take_back(pin) {
            Pinned::Version(key) => self.unpin(key),
            Pinned::InSave(key) => {
                self.cuts.pinned -= 1;
                self.unpin(key);
            }
            Pinned::LogSegment(_) => {}
        }
        self.reserve();
    }

    /// How far the walk has got, as far as the engine has been told.
    pub fn walked(&self) -> Position {
        self.reached.position
    }

    /// This node's watermark: the position up to which it has started all its tasks. A started task has its inputs, and is in every
    /// later cut, so their owners can let go of them.
    pub fn prefix(&self) -> Position {
        let own = self.tasks.earliest().map_or(self.reached.position, |task| task.position - 1);
        self.paused_at.unwrap_or(own.min(self.reached.position)).max(self.cuts.restored.prefix())
    }

    /// Starts no more tasks, and lets owners release nothing more. A restart from a later cut then needs no replay.
    pub fn pause(&mut self) {
        self.paused_at = Some(self.prefix());
    }

    /// Ends a pause, if there is one.
    pub fn unpause(&mut self) {
        if self.paused_at.take().is_some() {
            self.note_progress();
        }
    }

    /// Whether this node has started all the tasks up to `position` that it has taken in.
    pub fn has_started(&self, position: Position) -> bool {
        self.tasks.earliest().is_none_or(|task| task.position > position)
    }

    /// Whether the walk has ended and all of this node's tasks have finished.
    pub fn is_computed(&self) -> bool {
        let is_done = self.reached.ended && self.tasks.earliest().is_none() && self.schedule.running.is_empty();
        is_done && self.foreign.is_none()
    }

    /// Whether nothing will happen here until the walk goes on or a message arrives.
    pub fn is_idle(&self) -> bool {
        let has_work = self.has_work() || self.has_call_work();
        let working = has_work || !self.schedule.running.is_empty() || self.schedule.side_jobs > 0;
        !working && self.paused_at.is_none() && self.lent == 0 && self.actions.is_empty() && !self.has_messages()
    }

    /// What the engine knows of the node's status. The node adds its walker's and its links'
    /// part. A node is `starved` if it has a worker with nothing to do.
    pub fn status(&self, starved: bool) -> Status {
        Status {
            counters: self.counters(),
            walked: self.walked(),
            prefix: self.prefix(),
            idle: self.is_idle(),
            waits_for: if starved { self.waits_for() } else { Vec::new() },
            replay_bytes: self.replay_bytes(),
            replay_broken: self.replay_is_broken(),
            ..Status::default()
        }
    }

    /// The counters that the engine knows. The driver adds traffic and time.
    pub fn counters(&self) -> Counters {
        Counters {
            tasks_done: self.cuts.restored.tasks + self.schedule.finished,
            tasks_executed: self.schedule.finished,
            peak_receive_bytes: self.transfers.peak_receive,
            peak_memory_bytes: self.memory.peak,
            ..Counters::default()
        }
    }

    fn lend(&mut self, key: Key) -> Pin {
        self.versions[key].pins += 1;
        self.lent += 1;
        Pin(Pinned::Version(key))
    }

    fn take_back(&mut self, pin: Pin) -> Pinned {
        self.lent -= 1;
        pin.0
    }

    fn unpin(&mut self, key: Key) {
        self.versions[key].pins -= 1;
        self.settle(key);
    }

    fn fault(&mut self, fault: Fault<K>) {
        if !std::mem::replace(&mut self.halted, true) {
            self.actions.push_back(Action::Fault(fault));
        }
    }
}
