//! What a node's threads share, and how they carry out its actions.

use std::fmt::Display;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use ledgerline_core::control::{Cores, Launch, Report};
use ledgerline_node::{Action, Config, Disk, Findings, Gauges, Input, Node};
use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::kernel::{FloatingPoint, Kernel, panic_message};
use crate::pace::OpenKernels;
use crate::pieces::Pieces;
use crate::program::Deliver;
use crate::{WaitWrapper, control, courier, disk, pump, saves, trace};

/// How long a thread with a core of its own tries for the state's lock before it sleeps.
const LOCK_SPIN: Duration = Duration::from_micros(100);

/// What a task costs under the lock when workers on different cores take turns at it.
const TASK_TIME_A_WORKER: Duration = Duration::from_micros(4);
/// What tasks are taken to last until some have been timed.
pub const UNKNOWN_TASK_TIME: Duration = Duration::from_millis(1);

/// Tasks up to this long are short: fetching their records from another core's cache would take about as long.
const SHORT_TASK: Duration = Duration::from_micros(20);
/// With this many short tasks ready, the workers are in no hurry for more.
pub const PLENTY_READY: usize = 64;

/// The stack of a thread that runs none of the user's code.
pub const SMALL_STACK: usize = 512 << 10;

/// Everything that a node's threads share. It lives as long as the process.
pub struct Process {
    pub launch: Launch,
    pub born: Instant,
    pub agent: &'static control::Agent,
    pub disk: Disk,
    pub lanes: disk::Lanes,
    pub pump: pump::Pump,
    pub gauges: Arc<Gauges>,
    /// What the walk has found and the node has yet to take in.
    pub found: Mutex<Findings<Kernel>>,
    pub state: Mutex<State>,
    /// One for each worker.
    pub wake_workers: Vec<Condvar>,
    pub wake_walker: Condvar,
    pub wake_sessions: Condvar,
    /// Makes the walker's waits. Python's lets go of the GIL, which the kernels that it waits for need.
    pub wait_wrapper: OnceLock<WaitWrapper>,
    /// Whether there is work, for a polling worker to look at without the lock.
    pub has_work: AtomicBool,
    pub pieces: Pieces,
    pub open_kernels: OpenKernels,
    pub spare: OnceLock<std::sync::Arc<dyn crate::SpareWork>>,
    /// Whether the walker has been told to go on, for it to look at in the same way.
    pub walker_woken: AtomicBool,
    pub deliver: OnceLock<Deliver>,
    pub post: courier::Post,
    pub trace: Option<trace::Trace>,
}

pub struct State {
    pub node: Node<Kernel>,
    /// The last to fall asleep is woken first: its core is the likeliest to be awake, with the tiles in its cache.
    pub sleeping_workers: Vec<u32>,
    /// How many workers are polling, and so will notice new work by themselves.
    pub polling_workers: usize,
    pub awake_workers: usize,
    /// Whether the walker would have a worker take in its findings.
    pub findings_offered: bool,
    /// Whether it sleeps for as long as that offer stands.
    pub walker_awaits_taker: bool,
    /// A moving mean of recent tasks' times.
    pub task_time: Duration,
    pub channels: saves::Channels,
}

impl State {
    pub fn new(node: Node<Kernel>) -> Self {
        Self {
            node,
            sleeping_workers: Vec::new(),
            polling_workers: 0,
            awake_workers: 0,
            findings_offered: false,
            walker_awaits_taker: false,
            task_time: UNKNOWN_TASK_TIME,
            channels: saves::Channels::default(),
        }
    }

    pub fn has_short_tasks(&self, count: usize) -> bool {
        self.task_time <= SHORT_TASK && self.node.engine().ready_tasks() >= count
    }

    /// Gives the node what the walk has found.
    pub fn take_in(&mut self, found: &mut Findings<Kernel>) {
        self.node.take_in(found);
        self.findings_offered = false;
    }

    /// Whether the walker had better leave its findings for a worker to take in.
    pub fn offer_stands(&self) -> bool {
        self.findings_offered && self.has_short_tasks(PLENTY_READY) && !self.node.engine().has_call_work()
    }

    /// How many workers the lock can feed. More would only fight over it.
    pub fn useful_workers(&self) -> usize {
        1 + (self.task_time.as_nanos() / TASK_TIME_A_WORKER.as_nanos()) as usize
    }
}

pub type Locked = MutexGuard<'static, State>;

impl Process {
    /// Locks the state. It is held for microseconds, while waking a sleeper takes tens of them.
    pub fn lock(&self) -> MutexGuard<'_, State> {
        if let Some(state) = self.state.try_lock() {
            return state;
        }
        let began = Instant::now();
        while self.launch.cores != Cores::Shared && began.elapsed() < LOCK_SPIN {
            if !self.state.is_locked()
                && let Some(state) = self.state.try_lock()
            {
                return state;
            }
            std::hint::spin_loop();
        }
        self.state.lock()
    }

    /// Changes the state from a thread that leaves the sending of messages to the pump.
    pub fn update<T>(&'static self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.lock();
        let result = change(&mut state);
        self.dispatch(&mut state);
        if state.node.has_link_actions() {
            drop(state);
            self.pump.wake();
        }
        result
    }

    /// Calls idle workers to spare work. If the state is locked, its holder wakes the sleepers.
    pub fn call_workers(&'static self) {
        match self.state.try_lock() {
            Some(mut state) => self.dispatch(&mut state),
            None => self.has_work.store(true, Relaxed),
        }
    }

    /// Calls them to the pieces that a kernel has offered. Those that poll see them by themselves.
    pub fn call_to_pieces(&'static self) {
        if self.pieces.sleepers.load(SeqCst) > 0 {
            self.dispatch(&mut self.lock());
        }
    }

    /// Tells the node of something that has happened.
    pub fn tell(&'static self, input: Input<Kernel>) {
        self.update(|state| state.node.handle(input));
    }

    /// Carries out the node's actions, and wakes the threads that can go on. Call it after every change.
    pub fn dispatch(&'static self, state: &mut State) {
        while let Some(action) = state.node.poll() {
            self.carry_out(state, action);
        }
        let has_work = state.node.engine().has_work() || self.spare_work().is_some();
        if self.has_work.load(Relaxed) != has_work {
            self.has_work.store(has_work, SeqCst);
        }
        if (has_work || self.pieces.any())
            && !state.sleeping_workers.is_empty()
            && state.polling_workers <= self.pieces.helping_pollers.load(SeqCst)
        {
            if state.awake_workers >= state.useful_workers() {
                // The pump's thread will see if the tasks have turned long.
                self.pump.remind();
            } else if let Some(worker) = state.sleeping_workers.pop() {
                self.wake_workers[worker as usize].notify_one();
                state.awake_workers += 1;
            }
        }
        if state.walker_awaits_taker && !state.offer_stands() {
            state.walker_awaits_taker = false;
            self.wake_walker.notify_one();
        }
    }

    /// The state is locked, so whatever blocks is passed to another thread.
    #[inline(never)]
    fn carry_out(&'static self, state: &mut State, action: Action) {
        match action {
            Action::Report(report) => {
                if matches!(report, Report::RestoredTiles(..)) {
                    crate::printing::note_on_filters().into_iter().for_each(|note| self.agent.report(note));
                }
                self.agent.report(report);
            }
            Action::Exit => self.agent.exit(),
            Action::Timer(after, timer) => self.agent.set_timer(after, timer),
            Action::WakeWalker => {
                self.walker_woken.store(true, Relaxed);
                self.wake_walker.notify_one();
            }
            Action::Disk(job) => self.queue(job),
            Action::Converse(channel, conversation) => {
                self.spawn("save-ask", SMALL_STACK, move || self.converse(channel, conversation));
            }
            Action::Admit(session) => {
                state.channels.admit(session);
                self.wake_sessions.notify_all();
            }
            Action::HangUp(channel) => state.channels.hang_up(channel),
            Action::CheckUp(round) => self.spawn("checkup", SMALL_STACK, move || {
                self.agent.report(Report::CheckedUp(round, ledgerline_wire::processor::check_up()));
            }),
        }
    }

    /// Ends the node because its results can't be written. A restart, maybe elsewhere, may help.
    pub fn results_failed(&self, error: impl Display) -> ! {
        self.agent.exit_with(Config::from(&self.launch).disk_failure("write the results", error))
    }

    /// Starts one of the runtime's threads.
    pub fn spawn(&'static self, name: &str, stack_bytes: usize, body: impl FnOnce() + Send + 'static) {
        let thread = std::thread::Builder::new().name(name.into()).stack_size(stack_bytes);
        if let Err(error) = thread.spawn(|| crate::last_thread::as_own(|| self.guarded(body))) {
            self.agent.exit_with(Report::Broken(format!("can't start a thread: {error}")));
        }
    }

    /// Runs a thread's `body`. If it panics the node exits, because the others would wait for ever.
    pub fn guarded(&self, body: impl FnOnce()) {
        // A thread inherits the program's floating-point traps.
        let _environment = FloatingPoint::DEFAULT.enter();
        if let Err(panic) = catch_unwind(AssertUnwindSafe(body)) {
            self.agent.exit_with(Report::Broken(format!("a bug in Ledgerline: {}", panic_message(&*panic))));
        }
    }
}
