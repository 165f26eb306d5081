//! One machine's side of a run: starting its nodes, relaying their messages, and noticing their deaths.

pub mod disk;
pub mod drive;
mod exec;
pub mod log;
mod mentions;
mod node;
pub mod once;
mod overlay;
mod printout;
mod process;
mod ptrace;
mod questions;
mod reread;
mod silence;
mod software;
mod strays;
mod supervisor;
pub mod watch;

use std::collections::HashMap;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared, join_all};
use ledgerline_coordinator::{self as coordinator, Instance, MachineId, Process};
use ledgerline_core::Edition;
use ledgerline_core::NodeId;
use ledgerline_core::control::{Cores, Order, Report, Settings};
use ledgerline_core::protocol::Protocol;
use ledgerline_files::Pin;
use ledgerline_wire::frame;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;

pub use exec::{Exec, command, command_under, is_python, python, settled_environment};
pub use ledgerline_core::control::printing::SUPERVISOR;
pub use mentions::{Code, set_variables};
pub use overlay::Overlays;
pub use process::{Machine, Ports, family, raise_descriptor_limit};
pub use reread::{Reread, reread};
pub use strays::end_strays;
pub use supervisor::{Supervised, supervise};

/// What all of a run's nodes on this machine have in common.
pub struct Setup {
    /// The program.
    pub exec: Exec,
    /// What a process that only holds copies runs in its place. The program could write its own files as it starts.
    pub keeper: Option<Exec>,
    /// The files that must not change while it runs.
    pub pins: Vec<Pin>,
    /// Checks the bytes of this machine's own copies of files, and of inputs in memory, if it has any.
    pub reread: Option<Reread>,
    /// Notes the other files that the nodes use, if the program is a user's.
    pub watch: Option<watch::Watch>,
    /// The tasks that serve the nodes, which end when this is dropped.
    pub services: JoinSet<()>,
    /// Where the nodes' logs go.
    pub logs: PathBuf,
    /// Where the nodes write their parts of the results, if not in their own folders.
    pub staging: Option<PathBuf>,
    /// Proves to a node that a peer belongs to the run.
    pub secret: [u8; 32],
    /// How many nodes the run has, on all machines.
    pub nodes: NodeId,
    /// How much room the nodes' threads have.
    pub cores: Cores,
    /// The same for all of the run's nodes.
    pub settings: Settings,
    /// How long a node may stay stopped before it is killed.
    pub silence: Duration,
    /// The bytes of output that have yet to be shown, if they are counted. With too many, the program waits.
    pub unshown: Arc<AtomicUsize>,
}

/// A run's setup, once its files are here.
pub type Preparing = Shared<BoxFuture<'static, Result<Arc<Setup>, Unready>>>;

/// Why a run's nodes can't start on a machine.
#[derive(Clone, Debug)]
pub enum Unready {
    /// They could start on another one, or later.
    Machine(String),
    /// The run can't succeed.
    Run(String),
}

impl Unready {
    fn into_report(self) -> Report {
        match self {
            Self::Machine(why) => Report::Broken(why),
            Self::Run(error) => Report::Failed { error, bad_input: false },
        }
    }

    /// Names the file that it is about.
    pub fn about(mut self, path: &Path) -> Self {
        let (Self::Machine(why) | Self::Run(why)) = &mut self;
        *why = format!("{}: {why}", path.display());
        self
    }
}

/// Whether an error comes from this machine's disk, so that another machine would do better.
pub fn is_disk_trouble(error: &std::io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::ReadOnlyFilesystem)
}

impl From<std::io::Error> for Unready {
    fn from(error: std::io::Error) -> Self {
        Self::Machine(error.to_string())
    }
}

/// Takes the nodes' events, in the order in which they happen to each node.
pub type Sink = Arc<dyn Fn(Event) + Send + Sync>;
/// An encoded order, shared by all the nodes that it is for.
type Frame = Arc<[u8]>;

/// From a coordinator to one machine. See [`coordinator::Action`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// Start a node, after ending any earlier instance of it here.
    Spawn {
        /// The node and its generation.
        instance: Instance,
        /// Extra workers, for a restarted node to use until the next save commits.
        borrowed_workers: u32,
        /// The run's.
        edition: Edition,
        /// Whether it will only hold copies.
        #[serde(default, with = "ledgerline_core::protocol::NewField::<12>")]
        only_keeps: bool,
    },
    /// End this instance, if it still runs.
    Kill(Instance),
    /// Delete this node's folder.
    Discard(NodeId),
    /// Pass an order to one instance.
    Order(Instance, Order),
    /// Pass an order to every node of this epoch.
    Broadcast(u64, Order),
}

/// From one machine to a coordinator. See [`coordinator::Event`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Event {
    /// A node has started.
    Spawned(Process),
    /// A node has said something.
    Report(Instance, Report),
    /// A node's process has ended.
    Exited {
        /// Which.
        instance: Instance,
        /// Whether a signal ended it.
        signalled: bool,
        /// How it ended, in words.
        how: String,
        /// The line that it left in its crash file.
        crash: Option<String>,
    },
    /// A line of the program's standard output.
    Output(Instance, once::Piece),
}

impl Event {
    /// The event as the coordinator takes it, or else the line of output that it is.
    pub fn for_coordinator(self, machine: MachineId) -> Result<coordinator::Event, (Instance, once::Piece)> {
        Ok(match self {
            Event::Spawned(process) => coordinator::Event::Spawned(machine, process),
            Event::Report(instance, report) => coordinator::Event::Report(instance, report),
            Event::Exited { instance, signalled, how, crash } => {
                coordinator::Event::Exited { instance, signalled, how, crash }
            }
            Event::Output(instance, line) => return Err((instance, line)),
        })
    }
}

/// One run's nodes on one machine. Dropping it kills them.
pub struct HostedNodes {
    machine: Arc<Machine>,
    protocol: Protocol,
    setup: Preparing,
    /// Whether a node has found that a copy which this setup laid out is gone.
    has_lost_copy: Arc<AtomicBool>,
    software: Arc<software::Software>,
    /// Holds the nodes' folders.
    disks: PathBuf,
    sink: Sink,
    folders: HashMap<NodeId, FolderUse>,
}

/// The latest use of a node's folder. Each use waits for the one before it.
struct FolderUse {
    alive: Option<Alive>,
    done: Shared<BoxFuture<'static, ()>>,
}

/// Dropping this kills the process.
struct Alive {
    instance: Instance,
    orders: mpsc::UnboundedSender<Frame>,
    kill: oneshot::Sender<()>,
}

const NODE_PREFIX: &str = "node-";

/// A node's folder among a machine's `disks`.
pub fn node_dir(disks: &Path, node: NodeId) -> PathBuf {
    disks.join(format!("{NODE_PREFIX}{node}"))
}

/// The nodes that have a folder in `disks`.
pub fn folders(disks: &Path) -> Vec<NodeId> {
    disk::numbered(disks, NODE_PREFIX)
}

impl HostedNodes {
    /// It has no nodes yet. They are spoken to in `protocol`, and their folders go in `disks`.
    pub fn new(machine: Arc<Machine>, protocol: Protocol, setup: Preparing, disks: PathBuf, sink: Sink) -> Self {
        Self {
            machine,
            protocol,
            setup,
            has_lost_copy: Arc::default(),
            software: Arc::default(),
            disks,
            sink,
            folders: HashMap::new(),
        }
    }

    /// Tries the setup again if it failed because of this machine, or has lost a copy.
    pub fn prepare_again_if_failed(&mut self, prepare: impl FnOnce() -> Preparing) {
        if matches!(self.setup.peek(), Some(Err(Unready::Machine(_)))) {
            self.change_setup(prepare());
        } else if self.has_lost_copy.load(Ordering::Relaxed) {
            // The nodes that used the old copies must end first, or the new ones would vouch for their work.
            self.folders.values_mut().for_each(|used| used.alive = None);
            let (ended, setup) = (join_all(self.folders.values().map(|used| used.done.clone())), prepare());
            self.change_setup(ended.then(|_| setup).boxed().shared());
        }
    }

    /// Has the nodes that are spawned from now on use another setup.
    pub fn change_setup(&mut self, setup: Preparing) {
        (self.setup, self.has_lost_copy) = (setup, Arc::default());
    }

    /// Starts to carry out a command, without waiting for it.
    pub fn obey(&mut self, command: &Command) {
        match *command {
            Command::Spawn { instance, borrowed_workers, edition, only_keeps } => {
                self.spawn(instance, borrowed_workers, edition, only_keeps)
            }
            Command::Kill(instance) => {
                self.folders.get_mut(&instance.node).and_then(|used| used.alive.take_if(|it| it.instance == instance));
            }
            Command::Discard(node) => {
                let dir = node_dir(&self.disks, node);
                // What can't be removed now goes with the run's other files.
                self.reuse_folder(node, None, async { drop(disk::blocking(|| std::fs::remove_dir_all(dir)).await) });
            }
            Command::Order(instance, ref order) => {
                let alive = self.folders.get(&instance.node).and_then(|used| used.alive.as_ref());
                send(self.protocol, alive.filter(|alive| alive.instance == instance), order);
            }
            Command::Broadcast(epoch, ref order) => {
                let alive = self.folders.values().filter_map(|used| used.alive.as_ref());
                send(self.protocol, alive.filter(|alive| alive.instance.epoch == epoch), order);
            }
        }
    }

    fn spawn(&mut self, instance: Instance, borrowed_workers: u32, edition: Edition, only_keeps: bool) {
        let (orders, queued) = mpsc::unbounded_channel();
        let (kill, mut killed) = oneshot::channel();
        let (machine, setup, sink) = (self.machine.clone(), self.setup.clone(), self.sink.clone());
        let (dir, software) = (node_dir(&self.disks, instance.node), self.software.clone());
        let (has_lost_copy, protocol) = (self.has_lost_copy.clone(), self.protocol);
        self.reuse_folder(instance.node, Some(Alive { instance, orders, kill }), async move {
            let setup = tokio::select! {
                biased;
                _ = &mut killed => {
                    let how = "was stopped before it started".into();
                    return sink(Event::Exited { instance, signalled: true, how, crash: None });
                }
                setup = setup => setup,
            };
            match setup {
                Ok(setup) => {
                    node::Node {
                        has_read: false.into(),
                        machine,
                        setup,
                        has_lost_copy,
                        software,
                        instance,
                        borrowed_workers,
                        edition,
                        only_keeps,
                        protocol,
                        dir,
                        sink,
                    }
                    .live(queued, killed)
                    .await
                }
                Err(unready) => sink(Event::Report(instance, unready.into_report())),
            }
        });
    }

    /// Kills the process that uses the node's folder, waits for it to exit, and then does `work`.
    fn reuse_folder(&mut self, node: NodeId, alive: Option<Alive>, work: impl Future<Output = ()> + Send + 'static) {
        let before = self.folders.remove(&node).map(|used| used.done);
        let done = tokio::spawn(async move {
            if let Some(before) = before {
                before.await;
            }
            work.await;
        });
        self.folders.insert(node, FolderUse { alive, done: done.map(drop).boxed().shared() });
    }

    /// Kills the nodes now. The future ends once they are all dead and their last events are out.
    pub fn dismiss(self) -> impl Future<Output = ()> {
        let (alive, done): (Vec<_>, Vec<_>) = self.folders.into_values().map(|used| (used.alive, used.done)).unzip();
        alive.into_iter().flatten().for_each(|alive| _ = alive.kill.send(()));
        async { drop(join_all(done).await) }
    }
}

fn send<'a>(protocol: Protocol, to: impl IntoIterator<Item = &'a Alive>, order: &Order) {
    let frame: Frame = frame::encode_in(protocol, order).expect("an order fits its run's frames").into();
    for alive in to {
        // The node may have died, which its own event reports.
        let _ = alive.orders.send(frame.clone());
    }
}
