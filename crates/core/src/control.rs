//! What a node and its run's coordinator say to each other, through the node's agent.
//!
//! The agent starts the program with [`CONTROL_FD`] and [`LISTENER_FD`] open and [`NODE_ENV`] set, and sends a
//! [`Launch`] and then [`Order`]s. The node answers with [`Report`]s, and exits at once when the socket closes.
//! Every order and report is safe to repeat.
//!
//! The launch comes in the run's [protocol](crate::protocol), and the node speaks that to its agent and its peers. It
//! stays the same when the cluster is upgraded.

mod early;
mod layout;
mod pace;
pub mod printing;
mod readout;
mod values;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use self::early::{EARLY_FOLDER, early_part};
pub use self::layout::RunLayout;
pub(crate) use self::layout::Spillover;
pub use self::pace::{CHECKUP_TIME, Pace};
pub use self::readout::{Readout, SmallMap};
pub use self::values::{Values, Variable};
use crate::manifest::Ack;
use crate::protocol::NewVariant;
use crate::{Incarnation, NodeId, Position, SaveId, TileId};

/// Set in the environment of a program that is to be a node.
pub const NODE_ENV: &str = "LEDGERLINE_NODE";
/// The descriptor of a node's Unix stream socket to its agent.
pub const CONTROL_FD: i32 = 3;
/// The descriptor of the TCP listener that the agent has bound for the node, or of a Unix socket over which the agent
/// hands it connections.
pub const LISTENER_FD: i32 = 4;
/// In a node's folder: if a kernel kills the process, one line with the task's number, a space and the kernel's name.
pub const CRASH_FILE: &str = "crash";
/// In a node's folder: its part of the results, whole once it reports [`Report::Delivered`].
pub const PART_FILE: &str = "part";
/// In a node's folder: the folder of its saves, and of those that it backs up.
pub const SAVES_FOLDER: &str = "saves";
/// In a node's folder: the versions that don't fit in its memory, which mean nothing to another process.
pub const SPILL_FILE: &str = "spill";

/// How a run's nodes work. None of it changes the result.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Settings {
    /// Kernel threads.
    pub workers: u32,
    /// The bound on bytes that a node has asked for and no task has used yet.
    pub receive_buffer: u64,
    /// The bound on all the tile data that a node holds in memory.
    pub memory: u64,
    /// The bound on overwritten versions that a node keeps so that a lost reader can replay. 0 keeps none.
    pub replay_budget: u64,
    /// The share of kernel time to spend on rerunning tasks to check that they are deterministic. 1 reruns them all.
    pub audit: f64,
    /// Whether every final tile is also exported, as `data/<tile number>.bin`.
    pub dump: bool,
    /// Whether to record a timeline of tasks and transfers.
    pub trace: bool,
}

/// The first message to a node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Launch {
    /// Peers must prove that they hold this.
    pub secret: [u8; 32],
    /// See [`SaveId::epoch`]. Peers of another epoch are refused.
    pub epoch: u64,
    /// This node.
    pub node: NodeId,
    /// How many nodes the run has.
    pub nodes: NodeId,
    /// This start of the node.
    pub incarnation: Incarnation,
    /// The node's disk. The agent has made it, and no older incarnation is alive in it.
    pub dir: PathBuf,
    /// A folder that all nodes share, into which exported bytes go straight. Without one they go into the part file.
    pub staging: Option<PathBuf>,
    /// How much room the node's threads have.
    pub cores: Cores,
    /// Extra workers, for a restarted node to use until it has caught up and a save commits.
    pub borrowed_workers: u32,
    /// The device and inode of the pipe whose lines are shown as the run's, if the node has been given that.
    pub shown_pipe: Option<(u64, u64)>,
    /// With [`Settings::trace`], the file in which the node keeps its latest events until it has delivered.
    pub last_events: Option<PathBuf>,
    /// How to work.
    pub settings: Settings,
}

/// How a machine's cores compare with its nodes' threads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cores {
    /// Workers share cores, so an idle one sleeps at once.
    Shared,
    /// Every worker has a core, and an idle one polls for a moment. There may be one for the sockets too.
    Spare,
    /// Every worker has a core, and there is none for the sockets.
    Taken,
}

impl Cores {
    /// For `nodes` nodes of `workers` workers each, which have `cores` cores to themselves.
    pub fn of(cores: u32, nodes: u32, workers: u32) -> Self {
        match (cores / nodes).checked_sub(workers) {
            None => Self::Shared,
            Some(0) => Self::Taken,
            Some(_) => Self::Spare,
        }
    }
}

/// Where a node is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Peer {
    /// The node.
    pub node: NodeId,
    /// Its newest incarnation. Older ones are refused.
    pub incarnation: Incarnation,
    /// Where that one listens.
    pub address: SocketAddr,
}

/// A node's tiles, for the run's record.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TileList {
    /// Those that it has declared, but for the ones that it has listed with a save which has committed.
    pub declared: Vec<(TileId, String)>,
    /// All those that it has declared with one byte. Any other tile has a version so small only once it is discarded.
    pub tiny: Vec<TileId>,
    /// The tile and the size of each version in its part of the save.
    pub saved: Vec<(TileId, u32)>,
}

/// Where a node begins.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Start {
    /// The save to restart from, or `None` for the start of the list.
    pub save: Option<SaveId>,
    /// The other nodes whose disks may hold this node's part of `save`.
    pub holders: Vec<NodeId>,
    /// How far this node had walked in `save`. If the save is out of reach, it names its tiles up to here.
    pub walked: Position,
    /// How many of its tasks are in `save`. With none, it can do without its part.
    pub tasks: u64,
    /// For a save of release 0.6.0, whose record has no names: the start of the log of reads, by which to walk to them.
    pub first_reads: Vec<u8>,
    /// The highest save number announced so far. The node takes no cut for these.
    pub announced: u64,
    /// Whether the node holds its first task until [`Order::Go`].
    pub wait_for_go: bool,
    /// How far its earlier incarnations had got. It keeps its borrowed workers until it is there again.
    pub lost_prefix: Position,
    /// The layout of `save`, or of the run if there is none.
    pub layout: RunLayout,
    /// What the node does once it has its part of `save`.
    pub role: Role,
}

/// What a node is started for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// It walks the list and runs its tasks.
    Compute,
    /// It runs no task. At [`Order::Save`] it writes its part of the same save in another layout.
    Reshard {
        /// That layout.
        to: RunLayout,
        /// The nodes whose parts of the save have tasks.
        sources: Vec<NodeId>,
    },
    /// It only serves the saves in its folder, since the run now has fewer nodes.
    Serve,
}

/// From the coordinator to a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Order {
    /// These nodes are new or have moved.
    Peers(Vec<Peer>),
    /// Restore and start to walk. Until then the node only answers requests for saved files.
    Start(Start),
    /// All nodes are [`Report::Ready`]. It also ends an [`Order::Pause`].
    Go,
    /// Later saves go to these nodes' disks. Copy the committed save to them now, and report [`Report::Copied`].
    Backups {
        /// The nodes.
        backups: Vec<NodeId>,
        /// Whether the node's own disk is too slow to hold them. One of the backups then stands in for it.
        spares_own_disk: bool,
        /// Tells the answer to this order from a late answer to an earlier one.
        ticket: u64,
    },
    /// Take a cut for this save number, and write it. It supersedes any earlier save still being written.
    Save(u64),
    /// This save has committed.
    Committed(SaveId),
    /// This epoch's saves with `after < number < before` will never commit, so disks may delete them.
    Abandoned {
        /// The committed save's number, or 0 if this epoch has none.
        after: u64,
        /// The next save's number.
        before: u64,
    },
    /// Report a [`Status`] now, with this number in [`Status::probe`].
    Probe(u64),
    /// The answer to [`Report::Exported`]: that part is safe, or else why it can't be made so.
    Kept(u64, Result<(), String>),
    /// Report the names of these tiles of yours.
    Name(Vec<TileId>),
    /// Don't walk past the next stop, and give its position in [`Status::holds_at`].
    Hold,
    /// This is the run's layout, with any new shift. Walk on.
    Release(RunLayout),
    /// From the node's own agent, the answer to [`Report::Sealing`]: the run's inputs are unchanged.
    Seal(u64),
    /// Answer with [`Report::Vouched`] and this number.
    Vouch(u64),
    /// Of earlier epochs' saves the run needs only these, so disks may delete the others.
    Settled(Vec<SaveId>),
    /// Start no more tasks until [`Order::Go`], so that the next save has all of your work.
    Pause,
    /// These processes redo the work of nodes that are late, and replace nobody until [`Order::Peers`] names them. Any earlier
    /// understudies are dismissed.
    Understudies(Vec<(NodeId, Incarnation)>),
    /// Run the fixed loop for [`CHECKUP_TIME`], and answer with [`Report::CheckedUp`] and this number.
    CheckUp(u64),
    /// The answer to [`Report::Proposed`]: the run's record has this value.
    Chosen(#[serde(with = "NewVariant::<12>")] Choice),
}

/// A value for one of the program's choices.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Choice {
    /// That of its task.
    pub position: Position,
    /// The hash of the list before it, which is the same on any number of nodes.
    pub list: u64,
    /// The value.
    pub value: u64,
}

/// A walk's hash at one of the fixed positions at which nodes compare them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    /// The position.
    pub position: Position,
    /// The hash of the walk so far, placement included.
    pub hash: u64,
    /// What is at the position, for people: `task 12 (gemm, writing tile 7)`.
    pub what: String,
}

/// How a walk ended. All nodes must agree on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WalkEnd {
    /// The last position.
    pub position: Position,
    /// How many tasks the list has.
    pub tasks: u64,
    /// How many tiles it has.
    pub tiles: u32,
    /// The hash of the list, which is the same on any number of nodes.
    pub list_hash: u64,
    /// The hash of the list and its placement.
    pub walk_hash: u64,
}

/// One incarnation's counters.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    /// This node's finished tasks, those in the restored save included.
    pub tasks_done: u64,
    /// Tasks that this incarnation has run.
    pub tasks_executed: u64,
    /// Versions written to a connection as inputs.
    pub transfers: u64,
    /// Their payload.
    pub transfer_bytes: u64,
    /// Payload sent only to save versions.
    pub backup_bytes: u64,
    /// The most that was asked for and not yet used.
    pub peak_receive_bytes: u64,
    /// The most tile data held in memory.
    pub peak_memory_bytes: u64,
    /// Time in kernels, over all workers.
    pub busy_micros: u64,
}

/// What a node has given its disk to write for saves, its own and others', and how long it has waited for that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskUse {
    /// The bytes since the commit before the last.
    pub bytes: u64,
    /// Those since the last commit.
    pub fresh_bytes: u64,
    /// The time since the commit before the last, as sampled.
    pub waited_millis: u32,
    /// For how long it has now been waiting without a break.
    pub spell_millis: u32,
}

impl DiskUse {
    /// See [`DiskUse::waited_millis`].
    pub fn waited(&self) -> Duration {
        Duration::from_millis(self.waited_millis.into())
    }

    /// See [`DiskUse::spell_millis`].
    pub fn spell(&self) -> Duration {
        Duration::from_millis(self.spell_millis.into())
    }
}

/// A node's state. It is reported a few times a second while it changes, and not at all while it doesn't.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// The newest [`Order::Probe`] that the node has seen.
    pub probe: u64,
    /// Its counters.
    pub counters: Counters,
    /// How far it has walked.
    pub walked: Position,
    /// The position up to which it has started all of its tasks.
    pub prefix: Position,
    /// After [`Order::Hold`], the first position at which its shares could shift.
    pub holds_at: Option<Position>,
    /// How many shifts its walk knows of.
    pub shifts: u32,
    /// How far the program says that it has got, in millionths, if it says.
    pub progress: Option<u32>,
    /// Whether nothing will happen here until a peer's message arrives.
    pub idle: bool,
    /// Messages sent on links that have not broken since, weighed by link and summed modulo 2^64.
    pub sent: u64,
    /// The same for messages received. Two probes that find all nodes idle, unchanged, and with equal sums of
    /// `sent` and `received`, prove a deadlock.
    pub received: u64,
    /// The first few tiles that it waits for, with their owners, if it has nothing to run.
    pub waits_for: Vec<(NodeId, TileId)>,
    /// Peers that it needs and can't connect to.
    pub unreachable: Vec<NodeId>,
    /// Peers to which it has lately had to resend much.
    pub lossy: Vec<NodeId>,
    /// See [`Pace`].
    pub pace: Pace,
    /// The time that a save has lately taken from its tasks. Noise can make it negative, which evens out over the nodes.
    pub save_price_micros: Option<i64>,
    /// The number of the save that it is writing to its own disk or its backups'.
    pub writes_save: Option<u64>,
    /// See [`DiskUse`].
    pub disk: DiskUse,
    /// Bytes held for replay. Near the budget, a save is due.
    pub replay_bytes: u64,
    /// Whether it has dropped versions that a lost reader would need to replay from the committed save.
    pub replay_broken: bool,
}

/// Why part of a save did not get onto a disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskFailure {
    /// The node whose disk it is.
    pub disk: NodeId,
    /// The kind of cause.
    pub obstacle: Obstacle,
    /// The cause, for people.
    pub error: String,
}

/// The causes of a [`DiskFailure`] that have different cures.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Obstacle {
    /// The disk has no room.
    Full,
    /// The writer can't reach the disk's node.
    Unreachable,
    /// Something that a restart of that node may mend.
    Other,
}

/// From a node to the coordinator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Report {
    /// Just before [`Report::Up`], if there are any: the manifests of which the node's disk has only some of the bytes.
    Remains(Vec<Ack>),
    /// The first report: the whole manifests on the node's disk, its own and others'.
    Up(Vec<Ack>),
    /// The save of [`Order::Start`] is whole on the node's own disk, and the walk has begun.
    Restored,
    /// Neither its own disk nor any holder that it can reach has all of the save. It keeps trying.
    Missing {
        /// The names of its tiles that can't be had.
        tiles: Vec<String>,
        /// Their numbers, if it has the rest of its part.
        only: Option<Vec<TileId>>,
        /// Whether there may be more, since its walk could not get past a `flow.read` whose value is lost too.
        is_partial: bool,
        /// Whether every holder answered, so that waiting won't help unless a disk comes back.
        all_answered: bool,
    },
    /// After `Missing`, the save is whole on its disk after all. It must be restarted to use it.
    Found,
    /// Its tiles declared before the first task are filled, and it waits for [`Order::Go`].
    Ready,
    /// See [`Status`].
    Status(Status),
    /// All the figures that its program has shown, and its map if that is new.
    Readout(Readout),
    /// The marks that its walk has passed since the last such report.
    Marks(Vec<Mark>),
    /// Its walk has ended.
    Walked(WalkEnd),
    /// Its part of a save is synced on all of [`Ack::disks`].
    Saved(Ack),
    /// Its part of the save with this number could not be written.
    SaveFailed(u64, DiskFailure),
    /// A copy of the committed save keeps failing, after [`Order::Backups`]. The node goes on trying.
    CopyFailed(DiskFailure),
    /// The committed save is whole on all its disks, after [`Order::Backups`].
    Copied {
        /// The save.
        save: SaveId,
        /// The order's ticket.
        ticket: u64,
    },
    /// The answer to [`Order::Backups`], with its ticket, of a node that has done without its part of the save.
    NothingToCopy(u64),
    /// It comes before [`Report::Ready`], and before each part of a save is written.
    Tiles(TileList),
    /// The same for the save that it has restored, once it has walked as far as that.
    RestoredTiles(SaveId, TileList),
    /// An owner no longer holds a version that this node needs, so replay can't work.
    Gone {
        /// The owner.
        owner: NodeId,
        /// The tile.
        tile: TileId,
    },
    /// The answer to [`Order::Name`].
    Names(Vec<(TileId, String)>),
    /// Its walk has ended and its last task has finished. A final [`Report::Status`] comes just before.
    Computed,
    /// Its [`early_part`] with this number is synced, for the coordinator's driver to keep. Until [`Order::Kept`], it
    /// says so again and again, and seals no save. The position is that of the part's last export.
    Exported(u64, Position),
    /// Its part of the results is on disk.
    Delivered,
    /// A kernel panicked. The node exits. A second time at one task fails the run.
    Panicked {
        /// The task's number.
        task: u64,
        /// The task, its kernel and the message, for people.
        error: String,
    },
    /// The node can't go on, but a restart may help: a full or damaged disk, say. It exits.
    Broken(String),
    /// The run can't succeed.
    Failed {
        /// What is wrong, where, and what to do.
        error: String,
        /// Whether the cause is bad input or usage, which is exit code 2.
        bad_input: bool,
    },
    /// See [`Values`]. The last comes before [`Report::Walked`].
    Values(Values),
    /// For its own agent: all that this save has is computed. Until [`Order::Seal`], it says so again and again, and
    /// writes no manifest, which a later search of the disks would adopt.
    Sealing(u64),
    /// The audit has found a kernel that is not deterministic. The run fails, and its saves may hold such work.
    NotDeterministic(String),
    /// From the node's host: its machine's copy of an input is not as it should be. The run fails, and all work since its
    /// last save is in doubt, on any machine.
    Spoilt(String),
    /// The answer to [`Order::Vouch`]. The node's host passes it on only once it has checked the inputs.
    Vouched(u64),
    /// From the host of a node that has ended: its machine's copies of the inputs could not be shown to be sound.
    Unchecked,
    /// From the host of a node that has died of SIGTERM. If that reached its children first, its last outputs may be wrong.
    Terminated,
    /// From the node's host: why a part of an input is out of its machine's reach, or `None` once none is.
    LacksInput(Option<String>),
    /// From its host, again and again: its machine has long failed to get an input that machines which are up hold.
    CutOff(String),
    /// From the node's host: a line for the run's log, about what it does before the node can start.
    Note(String),
    /// From the node's host, before anything outlives the node: the undeclared files that the program has used there.
    Read(Vec<FileRead>),
    /// The answer to [`Order::CheckUp`].
    CheckedUp(u64, Pace),
    /// From node 0, before it seals a save: that has all of its tasks up to this number.
    Cut(u64),
    /// The task of a choice asks what to write. Until [`Order::Chosen`], it does so again and again.
    Proposed(#[serde(with = "NewVariant::<12>")] Choice),
}

/// A file that a program has used without declaring it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileRead {
    /// It is absolute.
    pub path: String,
    /// How it was then.
    pub version: FileVersion,
}

impl FileRead {
    /// How many a run keeps track of.
    pub const MOST: usize = 256;
    /// After a folder's path, this stands for the list of its names.
    pub const ALL_NAMES: &str = "**";
}

/// What tells one version of a file from another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FileVersion {
    /// The hash of its bytes.
    Contents([u8; 32]),
    /// That of its length and time.
    Date([u8; 32]),
    /// It may change, as an output does.
    Any,
    /// There was no such file.
    Absent,
    /// It was there, and was not opened.
    Present,
    /// What was read there can't be compared.
    Unknown,
    /// The hash of some names in a folder that the program has listed.
    Names([u8; 32]),
    /// The same for the names of logs, which count only once the program has opened one.
    Logs([u8; 32]),
}
