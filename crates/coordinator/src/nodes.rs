//! What is known of each node's current incarnation, with running totals so that no event looks at all nodes.

use std::ops::Index;
use std::path::PathBuf;
use std::time::Duration;

use ledgerline_core::control::{Status, TileList};
use ledgerline_core::{NodeId, Position};

use crate::pause::Pause;
use crate::{Instance, Process};

/// Keeping less than this for replay costs too little to be worth a save.
const REPLAY_HEAVY_FROM: u64 = 8 << 20;

/// How far an incarnation has come, in order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Phase {
    /// It has no machine yet, or waits out a pause between restarts.
    #[default]
    Unplaced,
    /// It has been spawned, and has not reported.
    Launching,
    /// It answers requests for saved files, and waits for its start.
    Up,
    /// It gathers its save.
    Restoring,
    /// It can't get its save, and will never run a task.
    Missing,
    Running,
}

/// A node's current incarnation.
#[derive(Default)]
pub(crate) struct Node {
    pub phase: Phase,
    /// Whether an earlier leader spawned it, and so may have started it.
    pub inherited: bool,
    pub process: Option<Process>,
    /// Its folder, or that of the last incarnation that had one.
    pub dir: Option<PathBuf>,
    /// The processes that held its save when it was started.
    pub holders: Vec<Instance>,
    pub status: Status,
    /// Its latest list, until that goes into the record.
    pub tiles: TileList,
    /// The same for a save that it has restored, and that has no roster.
    pub restored_tiles: Option<TileList>,
    pub ready: bool,
    pub computed: bool,
    pub delivered: bool,
    /// Whether a disk that should hold the committed save may lack it.
    pub short_of_copies: bool,
    /// Whether its part of the committed save, which has no task, is on no disk within reach.
    pub lacks_part: bool,
    /// The ticket of its last order to make those copies.
    pub ticket: Option<u64>,
    pub pause: Pause,
    /// How far its earlier incarnations had got.
    pub lost_prefix: Position,
}

impl Node {
    /// How far any of its incarnations has got.
    pub fn furthest_prefix(&self) -> Position {
        self.lost_prefix.max(self.status.prefix)
    }

    /// Whether peers may have heard from it, so that its loss is a loss of work.
    pub fn may_have_run(&self) -> bool {
        match self.phase {
            Phase::Unplaced | Phase::Missing => false,
            Phase::Launching | Phase::Up => self.inherited,
            Phase::Restoring | Phase::Running => true,
        }
    }
}

/// Totals over all current incarnations.
#[derive(Clone, Copy, Default)]
pub(crate) struct Tally {
    phases: [u64; 6],
    pub ready: u64,
    pub computed: u64,
    pub delivered: u64,
    pub short_of_copies: u64,
    pub idle: u64,
    pub replay_broken: u64,
    /// Nodes whose memory is mostly versions kept for replay.
    pub replay_heavy: u64,
    pub near_budget: u64,
    /// How many nodes have priced a save, and the sum of their prices modulo 2^64.
    priced: u64,
    price_micros: u64,
    pub tasks_done: u64,
    /// Messages sent less messages received, modulo 2^64.
    pub in_flight: u64,
}

impl Tally {
    pub fn of(&self, phase: Phase) -> u64 {
        self.phases[phase as usize]
    }

    /// The time that a save takes from the run: the mean of what the nodes have measured.
    pub fn save_price(&self) -> Duration {
        Duration::from_micros(self.price_micros.cast_signed().max(0).cast_unsigned() / self.priced.max(1))
    }

    fn count(&mut self, state: &Node, replay_budget: u64, apply: fn(u64, u64) -> u64) {
        let status = &state.status;
        for (total, part) in [
            (&mut self.phases[state.phase as usize], 1),
            (&mut self.ready, state.ready.into()),
            (&mut self.computed, state.computed.into()),
            (&mut self.delivered, state.delivered.into()),
            (&mut self.short_of_copies, state.short_of_copies.into()),
            (&mut self.idle, (status.idle && status.unreachable.is_empty()).into()),
            (&mut self.replay_broken, status.replay_broken.into()),
            (
                &mut self.replay_heavy,
                (status.replay_bytes > REPLAY_HEAVY_FROM.max(status.counters.peak_memory_bytes / 2)).into(),
            ),
            (&mut self.near_budget, (status.replay_bytes > replay_budget / 2).into()),
            (&mut self.priced, status.save_price_micros.is_some().into()),
            (&mut self.price_micros, status.save_price_micros.unwrap_or(0).cast_unsigned()),
            (&mut self.tasks_done, status.counters.tasks_done),
            (&mut self.in_flight, status.sent.wrapping_sub(status.received)),
        ] {
            *total = apply(*total, part);
        }
    }
}

pub(crate) struct Nodes {
    nodes: Vec<Node>,
    replay_budget: u64,
    pub tally: Tally,
}

impl Nodes {
    pub fn new(count: usize, replay_budget: u64) -> Self {
        let mut nodes = Self { nodes: Vec::new(), replay_budget, tally: Tally::default() };
        nodes.resize(count);
        nodes
    }

    pub fn resize(&mut self, count: usize) {
        self.nodes.resize_with(count, Node::default);
        self.tally = Tally::default();
        self.nodes.iter().for_each(|state| self.tally.count(state, self.replay_budget, u64::wrapping_add));
    }

    pub fn count(&self) -> u64 {
        self.nodes.len() as u64
    }

    pub fn ids(&self) -> std::ops::Range<NodeId> {
        0..self.nodes.len() as NodeId
    }

    pub fn all_running(&self) -> bool {
        self.tally.of(Phase::Running) == self.count()
    }

    /// Whether every node has a process that has reported.
    pub fn all_up(&self) -> bool {
        self.tally.of(Phase::Unplaced) + self.tally.of(Phase::Launching) == 0
    }

    pub fn edit<T>(&mut self, node: NodeId, change: impl FnOnce(&mut Node) -> T) -> T {
        let state = &mut self.nodes[usize::from(node)];
        self.tally.count(state, self.replay_budget, u64::wrapping_sub);
        let result = change(state);
        self.tally.count(state, self.replay_budget, u64::wrapping_add);
        result
    }
}

impl Index<NodeId> for Nodes {
    type Output = Node;

    fn index(&self, node: NodeId) -> &Node {
        &self.nodes[usize::from(node)]
    }
}
