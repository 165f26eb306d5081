//! How a process becomes a node: its descriptors, its threads and its restored save.

use std::io;
use std::net::TcpListener;
use std::os::fd::{FromRawFd, OwnedFd};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::sync::{Arc, Once, OnceLock};
use std::time::Instant;

use ledgerline_core::Rules;
use ledgerline_core::control::{CONTROL_FD, CRASH_FILE, LISTENER_FD, Launch, NODE_ENV, Report};
use ledgerline_core::engine::Config;
use ledgerline_core::walk::Walk;
use ledgerline_store::{Keeper, RestoreError, Spill};
use ledgerline_wire::frame;
use parking_lot::{Condvar, Mutex, RwLock};

use super::control::{Agent, ORDER_LIMIT, exit};
use super::missing::RollCall;
use super::walker::Walker;
use super::{Engine, Node, SMALL_STACK, State, Wait, crash, disk, pump, trace, worker};
use crate::Flow;
use crate::backend::Backend;

/// Enough to keep a producer of 2 MiB tiles well ahead of its readers.
const COPY_BUDGET: u64 = 32 << 20;
/// A smaller version takes less time to send than the extra hop adds.
const RELAY_BYTES: u32 = 256 << 10;
const RELAY_FANOUT: usize = 4;
/// Values read are small and the walk waits for them, so the tree is flat: two hops reach 1,000 nodes.
const READ_FANOUT: usize = 32;
/// Enough for a few of the largest values, so that a child that lags a little is served from memory.
const READ_LOG_MEMORY: usize = 4 << 20;

/// Joins the run whose agent started this process, if one did.
pub(crate) fn join() -> Option<Flow> {
    std::env::var_os(NODE_ENV)?;
    static ONCE: Once = Once::new();
    let mut sockets = None;
    ONCE.call_once(|| sockets = Some((inherit(CONTROL_FD), inherit(LISTENER_FD))));
    let (control, listener) = sockets.expect("a program that runs on a cluster may open only one flow");
    let agent: &'static Agent = Box::leak(Box::new(Agent::new(control.into())));
    let launch = frame::read(&mut &agent.socket, ORDER_LIMIT).unwrap_or_else(|error| {
        eprintln!("error: can't join the run: {error}. Build the program with the cluster's version of Ledgerline");
        exit(1)
    });
    let node = Node::new(launch, agent)
        .unwrap_or_else(|error| agent.exit_with(Report::Broken(format!("the node can't start: {error}"))));
    let node: &'static Node = Box::leak(Box::new(node));
    crash::note_crashes_in(node.launch.dir.join(CRASH_FILE));
    node.spawn("control", SMALL_STACK, move || node.obey());
    node.spawn("listen", SMALL_STACK, move || node.listen(TcpListener::from(listener)));
    let (walk, backend) = node.begin();
    Some(Flow::with(walk, node.launch.node, node.launch.nodes, backend))
}

/// Takes over a descriptor from the agent, and keeps it from the program's own children.
fn inherit(descriptor: i32) -> OwnedFd {
    // SAFETY: `fcntl` takes any number, and fails if it is not an open descriptor.
    if unsafe { libc::fcntl(descriptor, libc::F_SETFD, libc::FD_CLOEXEC) } != 0 {
        eprintln!("error: {NODE_ENV} is set, but no agent started this process. Unset it to run the program alone");
        exit(2);
    }
    // SAFETY: it is open, the agent opened it for the runtime, and `join` takes it only once.
    unsafe { OwnedFd::from_raw_fd(descriptor) }
}

fn config(launch: &Launch) -> Config {
    let settings = &launch.settings;
    Config {
        me: launch.node,
        nodes: launch.nodes,
        window: super::window::WIDEST,
        receive_buffer: settings.receive_buffer,
        memory: settings.memory,
        copy_budget: COPY_BUDGET,
        replay_budget: settings.replay_budget,
        relay_bytes: RELAY_BYTES,
        relay_fanout: RELAY_FANOUT,
        read_fanout: READ_FANOUT,
        read_log_memory: READ_LOG_MEMORY,
        rules: Rules::ALL,
    }
}

impl Node {
    fn new(launch: Launch, agent: &'static Agent) -> io::Result<Self> {
        // Until the save is restored, the engine is an empty one that takes no cuts.
        let engine = Engine::new(config(&launch), u64::MAX);
        let state = State {
            engine,
            walker_waits: None,
            sleeping_workers: Vec::new(),
            polling_workers: 0,
            awake_workers: 0,
            task_time: super::UNKNOWN_TASK_TIME,
            batch_offered: false,
            start: None,
            go: false,
        };
        Ok(Self {
            born: Instant::now(),
            agent,
            disk: disk::Disk::new(Spill::create(&launch.dir)),
            pump: pump::Pump::new(launch.nodes)?,
            keeper: Keeper::open(&launch, |report| agent.report(report))?,
            batch: Mutex::default(),
            state: Mutex::new(state),
            wake_workers: (0..launch.settings.workers.max(1) + launch.borrowed_workers)
                .map(|_| Condvar::new())
                .collect(),
            wait_wrapper: OnceLock::new(),
            wake_walker: Condvar::new(),
            has_work: AtomicBool::new(false),
            walker_woken: AtomicBool::new(false),
            borrowing: AtomicBool::new(true),
            busy_nanos: AtomicU64::new(0),
            progress: AtomicU32::new(u32::MAX),
            names: RwLock::default(),
            delivery: OnceLock::new(),
            trace: launch.settings.trace.then(|| trace::Trace::new(launch.nodes)),
            launch,
        })
    }

    /// Waits to be told where to begin, and restores that save.
    fn begin(&'static self) -> (Walk, Box<dyn Backend>) {
        let Launch { node, nodes, borrowed_workers, ref settings, .. } = self.launch;
        self.wait_for(Wait::Start);
        let start = self.lock().start.clone().expect("it has come");
        let manifest = match self.keeper.restore(&start) {
            Ok(manifest) => manifest,
            Err(RestoreError::Disk(error)) => self.disk_failed("restore the save", error),
            Err(RestoreError::Missing { .. }) => {
                return (Walk::new(node, nodes, None), Box::new(RollCall::new(self, start)));
            }
        };
        let cut = manifest.as_ref().map(|manifest| &manifest.cut);
        let load = |entry: &_| self.keeper.load(entry).map(Arc::new);
        let spill = |buffer: &_| self.disk.spill.put(buffer).map(Arc::new);
        let engine = Engine::resume(config(&self.launch), &start, manifest.as_deref(), load, spill)
            .unwrap_or_else(|error| self.disk_failed("read the restored save", error));
        self.lock().engine = engine;
        self.open_links();
        for index in 0..settings.workers.max(1) + borrowed_workers {
            self.spawn("worker", worker::STACK, move || self.work(index));
        }
        self.agent.report(Report::Restored);
        (Walk::new(node, nodes, cut), Box::new(Walker::new(self, start.wait_for_go)))
    }
}
