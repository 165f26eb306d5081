//! A run as people see it.

use std::net::SocketAddr;
use std::path::PathBuf;

use ledgerline_core::control::{Counters, WalkEnd};
use ledgerline_core::{Incarnation, NodeId, TileId};
use serde::{Deserialize, Serialize};

use crate::MachineId;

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
    /// How many times it has been started.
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
