//! How a process becomes a node: its descriptors, its disk and its threads.

use std::io;
use std::os::fd::{FromRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Once, OnceLock};
use std::time::Instant;

use ledgerline_core::control::{CONTROL_FD, CRASH_FILE, Cores, LISTENER_FD, Launch, NODE_ENV, Report, SAVES_FOLDER};
use ledgerline_core::walk::Walk;
use ledgerline_node::{Config, Disk, Gauges, Node};
use ledgerline_saves::{RealFs, Spill, Store};
use ledgerline_wire::frame;
use parking_lot::{Condvar, Mutex};

use crate::control::{Agent, ORDER_LIMIT, exit};
use crate::courier::Courier;
use crate::pieces::Pieces;
use crate::process::{Process, SMALL_STACK, State};
use crate::sharing::Arena;
use crate::{Program, crash, disk, notice, printing, pump, trace, worker};

/// A node lends at most this part of its memory to its neighbours, and copies the rest.
const LENT_ONE_IN: u64 = 4;

/// Joins the run whose agent started this process, if one did.
pub fn join() -> Option<(Walk, Program, Courier)> {
    std::env::var_os(NODE_ENV)?;
    notice::outlive_sigterm();
    static ONCE: Once = Once::new();
    let mut sockets = None;
    ONCE.call_once(|| sockets = Some((inherit(CONTROL_FD), inherit(LISTENER_FD))));
    let (control, listener) = sockets.expect("a program that runs on a cluster may open only one flow");
    let control = UnixStream::from(control);
    let launch: Launch = frame::read_launch(&mut &control, ORDER_LIMIT).unwrap_or_else(|error| {
        eprintln!("error: can't join the run: {error}. Build the program with the cluster's version of Ledgerline");
        exit(1)
    });
    crate::last_thread::watch_this_thread();
    crash::note_crashes_in(launch.dir.join(CRASH_FILE));
    Some(start(launch, control, listener))
}

/// Starts a node's threads, and returns once its agent has said where its walk begins. The process ends when the agent
/// closes `control`, or the node fails.
pub fn start(launch: Launch, control: UnixStream, listener: OwnedFd) -> (Walk, Program, Courier) {
    let agent: &'static Agent = Box::leak(Box::new(Agent::new(control).unwrap_or_else(|error| {
        eprintln!("error: the node can't start: {error}");
        exit(1)
    })));
    let process = Process::new(launch, agent)
        .unwrap_or_else(|error| agent.exit_with(Report::Broken(format!("the node can't start: {error}"))));
    let process: &'static Process = Box::leak(Box::new(process));
    process.spawn("control", SMALL_STACK, || process.control());
    process.spawn("listen", SMALL_STACK, || process.listen(listener.into()));
    process.take_turns(&mut None);
    let (walk, walker) = process.lock().node.begin_walk();
    printing::begin(process.launch.shown_pipe);
    process.spawn("pump", SMALL_STACK, || process.pump_for_ever());
    if process.launch.last_events.is_some() {
        process.spawn("trace", SMALL_STACK, || process.keep_last_events());
    }
    if process.launch.cores == Cores::Spare {
        process.spawn("touch-ahead", SMALL_STACK, ledgerline_core::pool::touch_ahead);
    }
    for index in 0..process.wake_workers.len() as u32 {
        process.spawn("worker", worker::stack_bytes(), move || process.work(index));
    }
    (walk, Program::new(process, walker), Courier(process))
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

impl Process {
    fn new(launch: Launch, agent: &'static Agent) -> io::Result<Self> {
        let (mut config, gauges) = (Config::from(&launch), Arc::<Gauges>::default());
        let arena = (launch.nodes > 1).then(|| Arena::for_process(launch.settings.memory)).flatten();
        // Nodes that share a folder are all on this machine. A relay would copy what its owner can lend.
        if let Some(arena) = arena.filter(|_| launch.staging.is_some()) {
            arena.activate();
            config.engine.relay_bytes = u32::MAX;
        }
        let saves = Arc::new(RealFs::new(launch.dir.join(SAVES_FOLDER)));
        let store = Arc::new(Store::open(saves, config.me, config.engine.rules)?);
        let node = Node::new(config, store.clone(), gauges.clone());
        Ok(Self {
            born: Instant::now(),
            agent,
            disk: Disk { store, spill: Spill::create(Arc::new(RealFs::new(launch.dir.clone()))) },
            lanes: disk::Lanes::default(),
            pump: pump::Pump::new(arena, launch.settings.memory / LENT_ONE_IN)?,
            gauges,
            found: Mutex::default(),
            open_kernels: Default::default(),
            pieces: Pieces::new(node.workers()),
            spare: Default::default(),
            wake_workers: (0..node.workers()).map(|_| Condvar::new()).collect(),
            state: Mutex::new(State::new(node)),
            wake_walker: Condvar::new(),
            wake_sessions: Condvar::new(),
            wait_wrapper: OnceLock::new(),
            has_work: AtomicBool::new(false),
            walker_woken: AtomicBool::new(false),
            deliver: OnceLock::new(),
            post: Default::default(),
            trace: launch.settings.trace.then(|| trace::Trace::new(launch.nodes)),
            launch,
        })
    }
}
