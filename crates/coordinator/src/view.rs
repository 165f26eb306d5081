//! A run as people see it.

use std::net::SocketAddr;
use std::path::PathBuf;

use ledgerline_core::control::{Counters, WalkEnd};
use ledgerline_core::{Incarnation, NodeId, TileId};
use serde::{Deserialize, Serialize};

use crate::nodes::Phase;
use crate::recovery::add_counters;
use crate::{Coordinator, MachineId, Outcome, Time};

/// Where a run stands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum State {
    /// Its nodes are coming up for the first time.
    #[default]
    Starting,
    /// All its nodes are at work.
    Running,
    /// Some are being restarted.
    Recovering,
    /// It waits for tiles that are out of reach.
    Stalled,
    /// Its results are safe.
    Complete,
    /// It failed or was cancelled.
    Failed,
}

/// Everything that `status` and the final report say. As JSON, it is the output of `status --json`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct View {
    /// Where the run stands.
    pub state: State,
    /// Tasks finished so far. It falls when work is lost.
    pub tasks_done: u64,
    /// Tasks in the newest committed save. It never falls.
    pub tasks_saved: u64,
    /// The names of the tiles that are out of reach.
    pub missing_tiles: Vec<String>,
    /// Why the run is stalled, can't save, or failed.
    pub error: Option<String>,
    /// How far the program says that it has got, from 0 to 1.
    pub progress: Option<f64>,
    /// The list's size and hash, once a node has walked to its end.
    pub walk: Option<WalkEnd>,
    /// Sums and peaks over all nodes, with what lost ones last reported.
    pub counters: Counters,
    /// Saves committed.
    pub saves: u64,
    /// How long the last save took, from its announcement to the last acknowledgement.
    pub save_seconds: Option<f64>,
    /// How many times lost work was taken over or restarted.
    pub recoveries: u64,
    /// How many of those restarted every node.
    pub roll_backs: u64,
    /// How many nodes have yet to make all copies of the committed save again.
    pub short_of_copies: u32,
    /// From the moment that all nodes were ready until the last task ended, or until now.
    pub run_seconds: f64,
    /// The node that most others wait for, directly or through others.
    pub straggler: Option<NodeId>,
    /// The machines that run a node, or hold a folder that is still needed.
    pub machines: Vec<MachineId>,
    /// The nodes, in order.
    pub nodes: Vec<NodeView>,
}

impl View {
    /// How far the run has got, from 0 to 1, if that is known.
    pub fn fraction(&self) -> Option<f64> {
        let by_tasks = self.walk.filter(|walk| walk.tasks > 0).map(|walk| self.tasks_done as f64 / walk.tasks as f64);
        by_tasks.or(self.progress)
    }

    /// How long the rest would take at the run's average pace, while it is running and has a pace.
    pub fn seconds_left(&self) -> Option<f64> {
        let done = self.fraction().filter(|&done| done > 0.0 && self.state == State::Running)?;
        Some(self.run_seconds * (1.0 - done).max(0.0) / done)
    }
}

/// One node as people see it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeView {
    /// Its number.
    pub node: NodeId,
    /// Its process id, while it has a process.
    pub pid: Option<u32>,
    /// Its machine's name.
    pub machine: Option<String>,
    /// Its disk, or its last one while it restarts.
    pub dir: Option<PathBuf>,
    /// Where it listens, while it has a process.
    pub address: Option<SocketAddr>,
    /// The nodes that back it up.
    pub backups: Vec<NodeId>,
    /// How many times it has been restarted.
    pub incarnation: Incarnation,
    /// Where it stands. `Complete` means that its last task has finished.
    pub state: State,
    /// Its current incarnation's counters.
    pub counters: Counters,
    /// The first few tiles that it waits for, with their owners.
    pub waits_for: Vec<(NodeId, TileId)>,
    /// How many nodes wait for it, directly or through others, while it waits for nobody.
    pub waited_for_by: u32,
    /// Whether the save in progress waits for it.
    pub saving: bool,
}

impl Coordinator {
    /// The run as it stands. This looks at every node, so call it for a reader and not for each event.
    pub fn view(&self, now: Time) -> View {
        let waited_for_by = self.waited_for_by();
        let nodes: Vec<NodeView> =
            self.nodes.ids().zip(&waited_for_by).map(|(node, &by)| self.node_view(node, by)).collect();
        let mut counters = Counters { tasks_done: self.nodes.tally.tasks_done, ..self.record.retired };
        nodes.iter().for_each(|node| add_counters(&mut counters, &node.counters));
        let (state, error) = self.state();
        if let (State::Complete, Some((_, end))) = (state, self.walks.end) {
            // A node may have been lost after its part was taken.
            counters.tasks_done = end.tasks;
        }
        let progress = self.nodes.ids().filter_map(|node| self.nodes[node].status.progress).min();
        let copies_wait = self.nodes.tally.short_of_copies > 0;
        let mut machines: Vec<MachineId> = self.record.seats.iter().filter_map(|seat| seat.machine).collect();
        machines.extend(self.history.iter().filter(|_| copies_wait).flat_map(|history| &history.folders));
        machines.sort_unstable();
        machines.dedup();
        View {
            state,
            tasks_done: counters.tasks_done.max(self.outbox.tasks_saved),
            tasks_saved: self.outbox.tasks_saved,
            missing_tiles: if state == State::Complete { Vec::new() } else { self.missing_tiles() },
            error,
            progress: progress.map(|millionths| f64::from(millionths) / 1e6),
            walk: self.walks.end.map(|(_, end)| end),
            counters,
            saves: self.record.saves,
            save_seconds: self.saves.cost.map(|cost| cost.as_secs_f64()),
            recoveries: self.record.recoveries,
            roll_backs: self.record.roll_backs,
            short_of_copies: self.nodes.tally.short_of_copies as u32,
            run_seconds: self.ran_for(now).unwrap_or_default().as_secs_f64(),
            straggler: nodes
                .iter()
                .filter(|node| node.waited_for_by > 0)
                .max_by_key(|node| node.waited_for_by)
                .map(|node| node.node),
            machines,
            nodes,
        }
    }

    fn state(&self) -> (State, Option<String>) {
        let trouble = || self.saves.trouble.as_ref().map(|trouble| trouble.error.clone());
        match (&self.outcome, self.why_stalled()) {
            (Some(Outcome::Complete), _) => (State::Complete, None),
            (Some(Outcome::Cancelled), _) => (State::Failed, Some("the run was cancelled".into())),
            (Some(Outcome::Failed { error, .. }), _) => (State::Failed, Some(error.clone())),
            (None, Some(why)) => (State::Stalled, Some(why)),
            (None, None) if self.record.ran_for.is_none() => (State::Starting, None),
            (None, None) if self.nodes.all_running() => (State::Running, trouble()),
            (None, None) => (State::Recovering, trouble()),
        }
    }

    fn node_view(&self, node: NodeId, waited_for_by: u32) -> NodeView {
        let (life, seat) = (&self.nodes[node], self.seat(node));
        let state = match life.phase {
            _ if self.stall.lacks(node) => State::Stalled,
            Phase::Running if life.computed => State::Complete,
            _ if self.record.ran_for.is_none() => State::Starting,
            Phase::Running => State::Running,
            _ => State::Recovering,
        };
        NodeView {
            node,
            pid: life.process.as_ref().map(|process| process.pid),
            machine: seat.machine.map(|machine| self.name_of(machine)),
            dir: self.history[usize::from(node)].dir.clone(),
            address: life.process.as_ref().map(|process| process.address),
            backups: seat.backups.clone(),
            incarnation: seat.incarnation,
            state,
            counters: life.status.counters,
            waits_for: life.status.waits_for.clone(),
            waited_for_by,
            saving: self.saves.waits_for(node),
        }
    }

    /// For each node that waits for nobody, how many nodes' chains of waiting end at it.
    fn waited_for_by(&self) -> Vec<u32> {
        let mut waiters = vec![Vec::new(); self.config.nodes.into()];
        for node in self.nodes.ids() {
            if let Some(&(owner, _)) = self.nodes[node].status.waits_for.first() {
                waiters[usize::from(owner)].push(node);
            }
        }
        let count = |root: NodeId| {
            let (mut open, mut count) = (vec![root], 0);
            while let Some(node) = open.pop() {
                open.extend(&waiters[usize::from(node)]);
                count += waiters[usize::from(node)].len() as u32;
            }
            count
        };
        self.nodes
            .ids()
            .map(|node| if self.nodes[node].status.waits_for.is_empty() { count(node) } else { 0 })
            .collect()
    }
}
