//! What goes into a coordinator, and what comes out.

use std::mem::discriminant;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use ledgerline_core::control::{Order, Peer, Report};
use ledgerline_core::{Edition, Incarnation, NodeId, SaveId};
use serde::{Deserialize, Serialize};

use crate::{Ailment, Record};

/// A reading of the driver's monotonic clock, from any origin.
pub type Time = Duration;

/// A machine's lasting identity.
pub type MachineId = u64;

/// One start of one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Instance {
    /// The run's epoch at the time.
    pub epoch: u64,
    /// The node.
    pub node: NodeId,
    /// Which start.
    pub incarnation: Incarnation,
}

/// A node's live process.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Process {
    /// Which start of which node.
    pub instance: Instance,
    /// Where it listens.
    pub address: SocketAddr,
    /// Its process id, for people.
    pub pid: u32,
    /// Its disk, for people.
    pub dir: PathBuf,
    /// What it runs under that is not shipped with it, a line for each part, such as `numpy 2.1.0`. It may be unknown.
    pub software: Vec<String>,
    /// The same for the last process that was started from a save, or from none, in its folder.
    pub software_of_folder: Vec<String>,
}

impl Process {
    pub(crate) fn peer(&self) -> Peer {
        Peer { node: self.instance.node, incarnation: self.instance.incarnation, address: self.address }
    }
}

/// The latest report of each kind from one process. Its agent keeps them, to bring a new leader up to date.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LatestReports(pub(crate) Vec<Report>);

impl LatestReports {
    /// Takes note of a report that the process has made.
    pub fn note(&mut self, report: &Report) {
        self.0.retain(|old| discriminant(old) != discriminant(report));
        self.0.push(report.clone());
    }
}

/// A machine that the run may use, as its agent sees it now.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Machine {
    /// Its identity.
    pub id: MachineId,
    /// Its name, for people.
    pub name: String,
    /// The identity of its zone, if it names one.
    pub zone: Option<u64>,
    /// Its share of the nodes: they are first placed in proportion to this. With 0 it only takes over lost nodes.
    pub share: u32,
    /// Whether it offers no cores, and so runs no program. It still holds the copies of a stopped run.
    pub has_no_cores: bool,
    /// How many extra workers a restarted node may borrow here while it catches up.
    pub spare_workers: u32,
    /// The nodes of this run that have a folder here.
    pub folders: Vec<NodeId>,
    /// The saves of which each of those folders has a part. Only nodes that outlive their coordinator need this.
    pub saves: Vec<(NodeId, SaveId)>,
    /// The last process that was started in each of those folders, as far as the agent remembers.
    pub last_starts: Vec<Instance>,
    /// This run's live processes here, of any epoch or incarnation.
    pub processes: Vec<(Process, LatestReports)>,
}

/// Something that happened.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// A machine's agent is connected. Send it again after every reconnection, since orders may have been lost.
    /// It ends any draining.
    /// Between two of these, actions must reach the agent in order, and its events must arrive in order.
    MachineUp(Machine),
    /// A machine has been silent for half of its time. Its nodes stay in force, but may get understudies.
    MachineLate(MachineId),
    /// A machine that was late has been heard again, with no break in its connection.
    MachineHeard(MachineId),
    /// A machine has been silent for too long, or has left. Its nodes restart elsewhere.
    MachineLost(MachineId),
    /// What the cluster knows to be wrong with a machine, or that it is well again. A sick one is the last choice for nodes.
    MachineSick(MachineId, Option<Ailment>),
    /// A machine is to be emptied. It is free once [`View::machines`](crate::View::machines) no longer lists it.
    MachineDraining(MachineId),
    /// The same, for a machine that will be gone after this long in any case.
    MachineOnNotice(MachineId, Duration),
    /// The cluster has gained or lost members, and this is now [`Config::machines`](crate::Config::machines).
    MachinesNeeded(u8),
    /// These are now the registry's voters. A driver that has none never says so.
    Voters(crate::Voters),
    /// How many of this run's nodes a machine has cores and memory for, beside other runs. Nodes that must move go
    /// where there is room, if they can. Without this a machine has room for its share.
    Room(MachineId, u32),
    /// What a machine's clock says, if it has been given the run's [age](crate::Coordinator::age).
    Clock(crate::Reading),
    /// The answer to [`Action::Probe`]: its round, its machine, and the targets that this has reached.
    Probed(u64, MachineId, Vec<MachineId>),
    /// The answer to [`Action::TimeLink`]: its round, its machine, and what that has measured, if anything.
    LinkTimed(u64, MachineId, Option<crate::LinkSpeed>),
    /// The same for [`Action::TimeProcessor`].
    ProcessorTimed(MachineId, Option<ledgerline_core::control::Pace>),
    /// The answer to [`Action::Spawn`]. It comes before the process's reports.
    Spawned(MachineId, Process),
    /// A process ended, could not be spawned, or was killed by its agent for a long silence.
    Exited {
        /// The process.
        instance: Instance,
        /// Whether a signal ended it, as opposed to its own exit or a failed spawn.
        signalled: bool,
        /// How it ended, for people: the signal or exit code, and perhaps its last output.
        how: String,
        /// The line in its `CRASH_FILE`. The agent removes that file before each spawn.
        crash: Option<String>,
    },
    /// A process made a report.
    Report(Instance, Report),
    /// The record of the last [`Action::Persist`] is durable.
    Persisted,
    /// The results are safe, after [`Action::Collect`].
    Collected,
    /// A node's part could not be had or was damaged, after [`Action::Collect`]. The node makes it again.
    CollectFailed(Instance, String),
    /// Something that tasks have exported early is lost. All nodes go back to the last save, and so export again
    /// whatever it doesn't cover.
    ExportsLost,
    /// Move this node to another machine, as if it were lost.
    Move(NodeId),
    /// Stop the run.
    Cancel,
    /// Pause all nodes, save their work, and then stop the run as [`Event::Cancel`] does. A run that can't save stops at
    /// once, and one whose tasks have all finished completes. It has no time limit, and a new coordinator doesn't know of it.
    SaveAndStop,
    /// Another run has waited too long for that, so this one stops unsaved. But if its tasks have all finished, it has not
    /// yet tried to save: it does so now, or completes if it has its results. Repeat this until it ends.
    StopIsOverdue,
}

/// Something for the driver to do, in order. An action for a machine that is not connected is dropped.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Make this durable, replacing the last one, and answer [`Event::Persisted`]. One is in flight at a time.
    /// The coordinator itself holds back whatever must wait for it.
    Persist(Box<Record>),
    /// Start a node in its folder on this machine. First kill any other process of that node there, and wait for it.
    Spawn {
        /// Where.
        machine: MachineId,
        /// What.
        instance: Instance,
        /// For `Launch::borrowed_workers`.
        borrowed_workers: u32,
        /// The run's.
        edition: Edition,
        /// Whether it will only hold copies, and so has no need of the program.
        only_keeps: bool,
    },
    /// Kill this process, if it is alive.
    Kill(MachineId, Instance),
    /// Delete this node's folder on this machine, where it is not to run. First kill any process in it.
    Discard(MachineId, NodeId),
    /// Pass an order to this process, if it is alive.
    Order(MachineId, Instance, Order),
    /// Pass an order to every process of this epoch.
    Broadcast(u64, Order),
    /// Give this early part of a process its copies, and answer it with [`Order::Kept`]. It may be repeated meanwhile.
    Keep(MachineId, Instance, u64),
    /// Every node has delivered its part. Gather them, and answer [`Event::Collected`] or [`Event::CollectFailed`].
    /// If a node is lost meanwhile, it is restarted and this comes again.
    Collect(Vec<(MachineId, Instance)>),
    /// Have a machine exchange large packets with some others, for up to [`PROBE_TIME`](crate::PROBE_TIME), and answer
    /// [`Event::Probed`].
    Probe {
        /// Which.
        machine: MachineId,
        /// The others.
        targets: Vec<MachineId>,
        /// Tells the answer from a late one.
        round: u64,
    },
    /// Have a machine time its link, and answer [`Event::LinkTimed`] within [`PROBE_TIME`](crate::PROBE_TIME).
    TimeLink {
        /// Which.
        machine: MachineId,
        /// Those to exchange bytes with.
        partners: Vec<MachineId>,
        /// The most to exchange with each.
        bytes: u64,
        /// Tells the answer from a late one.
        round: u64,
    },
    /// Have a machine's agent run the fixed loop, and answer [`Event::ProcessorTimed`].
    TimeProcessor(MachineId),
    /// Lines that have been printed may have come of a damaged input. Those that are right will be printed again.
    Withdraw {
        /// The save whose lines stand.
        since: Option<SaveId>,
        /// The first start of node 0 that is not in doubt.
        sound_from: Instance,
    },
    /// The run has found this machine sick. The driver may remember that for other runs.
    Sick(MachineId, Ailment),
    /// A line for the run's log.
    Log(String),
    /// The run is over: kill its processes. Nothing follows.
    End(Outcome),
}

/// How a run ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// The results are safe.
    Complete,
    /// It was cancelled.
    Cancelled,
    /// It failed.
    Failed {
        /// What is wrong, where, and what to do.
        error: String,
        /// The kind of failure.
        cause: Cause,
        /// The names of the tiles that could not be had.
        missing_tiles: Vec<String>,
    },
}

/// The kinds of failure that have their own exit codes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    /// Bad input or usage.
    BadInput,
    /// Tiles are missing.
    MissingTiles,
    /// Anything else.
    Other,
    /// Exports that the saves rely on are gone, so the run can only start anew.
    MissingExports,
    /// The saves may hold the work of a kernel that is not deterministic, so the run can only start anew.
    NotDeterministic,
}

impl Outcome {
    /// The exit code of a command that ends this way.
    pub fn exit_code(&self) -> u8 {
        match self {
            Outcome::Complete => 0,
            Outcome::Failed { cause: Cause::BadInput, .. } => 2,
            Outcome::Failed { cause: Cause::MissingTiles | Cause::MissingExports, .. } => 3,
            Outcome::Failed { cause: Cause::Other | Cause::NotDeterministic, .. } | Outcome::Cancelled => 1,
        }
    }
}
