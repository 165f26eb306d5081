//! The node process: the threads, sockets and files around one [`Engine`].
//!
//! The program's own thread walks ([`walker`]), and runs the kernels that must run when they are called. Workers run
//! the other kernels ([`worker`]). One thread waits on the sockets ([`pump`]), one on the agent ([`control`]), and one
//! spills ([`disk`]). They all work on the engine under one lock, and whoever has changed it does what has become due,
//! so a task or a message seldom passes between threads.
//!
//! Locks are taken in this order: the links, the walk's batch, the state.

mod codec;
mod control;
mod crash;
mod disk;
mod links;
mod missing;
mod pump;
mod start;
mod trace;
mod walker;
mod window;
mod worker;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use ledgerline_core::control::{Cores, Launch, Report};
use ledgerline_core::engine::{Action, Fault};
use ledgerline_core::walk::Batch;
use ledgerline_core::{TileId, job::Writer};
use ledgerline_results::PartWriter;
use ledgerline_store::{Keeper, Spilled};
use parking_lot::{Condvar, Mutex, MutexGuard, RwLock};
pub(crate) use start::join;

use crate::backend::WaitWrapper;
use crate::exports::Exports;
use crate::kernel::{Kernel, panic_message};

type Engine = ledgerline_core::Engine<Kernel, Arc<Spilled>>;

/// How long a thread with a core of its own tries for the state's lock before it sleeps.
const LOCK_SPIN: Duration = Duration::from_micros(100);

/// What a task costs under the lock when workers on different cores take turns at it.
const TASK_TIME_A_WORKER: Duration = Duration::from_micros(4);
/// What tasks are taken to last until some have been timed.
const UNKNOWN_TASK_TIME: Duration = Duration::from_millis(1);

/// Tasks up to this long are short: fetching their records from another core's cache would take about as long.
const SHORT_TASK: Duration = Duration::from_micros(20);
/// With this many short tasks ready, the workers are in no hurry for more.
const PLENTY_READY: usize = 64;

/// Everything that a node's threads share. It lives as long as the process.
struct Node {
    launch: Launch,
    born: Instant,
    agent: &'static control::Agent,
    keeper: Keeper,
    disk: disk::Disk,
    pump: pump::Pump,
    /// What the walk has found and the engine has yet to take in.
    batch: Mutex<Batch<Kernel>>,
    state: Mutex<State>,
    /// One for each worker.
    wake_workers: Vec<Condvar>,
    wake_walker: Condvar,
    /// Makes the walker's waits. Python's lets go of the GIL, which the kernels that it waits for need.
    wait_wrapper: OnceLock<WaitWrapper>,
    /// Whether the engine has work, for a polling worker to look at without the lock.
    has_work: AtomicBool,
    /// Whether the walker has been told to go on, for it to look at in the same way.
    walker_woken: AtomicBool,
    /// Whether borrowed workers may go on.
    borrowing: AtomicBool,
    busy_nanos: AtomicU64,
    /// The program's own progress in millionths, or `u32::MAX`.
    progress: AtomicU32,
    /// The names of this node's tiles, ascending by number.
    names: RwLock<Vec<(TileId, String)>>,
    delivery: OnceLock<(Exports, PartWriter)>,
    trace: Option<trace::Trace>,
}

struct State {
    engine: Engine,
    /// What the walker sleeps for, if it does.
    walker_waits: Option<Wait>,
    /// The last to fall asleep is woken first: its core is the likeliest to be awake, with the tiles in its cache.
    sleeping_workers: Vec<u32>,
    /// How many workers are polling, and so will notice new work by themselves.
    polling_workers: usize,
    awake_workers: usize,
    /// Whether the walker waits for a worker to take in its batch.
    batch_offered: bool,
    /// A moving mean of recent tasks' times.
    task_time: Duration,
    start: Option<ledgerline_core::control::Start>,
    go: bool,
}

/// Something that the walker waits for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Wait {
    Start,
    Go,
    Drained,
    Window,
    /// A worker has taken in the batch, or the walker had better do it.
    Taken,
    /// The value of the last `flow.read`.
    Read,
    /// The tasks and recipes of the program's call have run, and the window has room for more.
    Call,
    Computed,
    /// The end of the process.
    End,
}

impl State {
    fn has_short_tasks(&self, count: usize) -> bool {
        self.task_time <= SHORT_TASK && self.engine.ready_tasks() >= count
    }

    /// Gives the engine what the walk has found.
    fn take_in(&mut self, batch: &mut Batch<Kernel>) {
        self.engine.apply(batch);
        self.batch_offered = false;
    }

    /// How many workers the lock can feed. More would only fight over it.
    fn useful_workers(&self) -> usize {
        1 + (self.task_time.as_nanos() / TASK_TIME_A_WORKER.as_nanos()) as usize
    }

    fn has_come(&self, wait: Wait) -> bool {
        match wait {
            Wait::Start => self.start.is_some(),
            Wait::Go => self.go,
            Wait::Drained => self.engine.is_drained(),
            Wait::Window => self.engine.window_has_room(),
            Wait::Read => self.engine.value_read().is_some(),
            Wait::Call => self.engine.call_is_done() && !self.engine.window_is_full(),
            Wait::Computed => self.engine.is_computed(),
            Wait::Taken => !(self.batch_offered && self.has_short_tasks(PLENTY_READY)),
            Wait::End => false,
        }
    }
}

impl Node {
    /// Locks the state. It is held for microseconds, while waking a sleeper takes tens of them.
    fn lock(&self) -> MutexGuard<'_, State> {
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
    fn update<T>(&'static self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.lock();
        let result = change(&mut state);
        self.dispatch(&mut state);
        if state.engine.has_messages() {
            drop(state);
            self.pump.wake();
        }
        result
    }

    /// Carries out the engine's actions, and wakes the threads that can go on. Call it after every change.
    fn dispatch(&'static self, state: &mut State) {
        while let Some(action) = state.engine.poll_action() {
            match action {
                Action::Spill(pin, buffer) => self.spill(pin, buffer),
                Action::Load(pin, spilled) => self.load(pin, spilled),
                Action::Save { number, cut, items } => self.save(number, cut, items),
                Action::Gone { owner, name } => self.agent.report(Report::Gone { owner, tile: name.tile }),
                Action::Fault(fault) => self.agent.report(self.explain(fault)),
            }
        }
        let has_work = state.engine.has_work();
        if self.has_work.load(Relaxed) != has_work {
            self.has_work.store(has_work, Relaxed);
        }
        if has_work && !state.sleeping_workers.is_empty() && state.polling_workers == 0 {
            if state.awake_workers >= state.useful_workers() {
                // The pump's thread will see if the tasks have turned long.
                self.pump.remind();
            } else if let Some(worker) = state.sleeping_workers.pop() {
                self.wake_workers[worker as usize].notify_one();
                state.awake_workers += 1;
            }
        }
        if state.walker_waits.is_some_and(|wait| state.has_come(wait) || state.engine.has_call_work()) {
            state.walker_waits = None;
            self.walker_woken.store(true, Relaxed);
            self.wake_walker.notify_one();
        }
    }

    /// Has the program's thread sleep, outside any call that has work for it.
    fn wait_for(&self, wait: Wait) {
        self.waiting(|| self.sleep_until(wait));
    }

    /// The one place where the program's thread may block.
    fn waiting(&self, mut body: impl FnMut() + Send) {
        match self.wait_wrapper.get() {
            Some(wrapper) => wrapper(&mut body),
            None => body(),
        }
    }

    fn sleep_until(&self, wait: Wait) {
        let mut state = self.lock();
        while !state.has_come(wait) {
            state.walker_waits = Some(wait);
            self.wake_walker.wait(&mut state);
        }
        state.walker_waits = None;
    }

    fn name_of(&self, tile: TileId) -> Option<String> {
        let names = self.names.read();
        names.binary_search_by_key(&tile, |(tile, _)| *tile).ok().map(|index| names[index].1.clone())
    }

    fn explain(&self, fault: Fault<Kernel>) -> Report {
        let (me, memory) = (self.launch.node, self.launch.settings.memory);
        let too_big = |what: String, bytes: u64| {
            format!(
                "{what} needs {bytes} bytes in memory at once, and node {me} may hold {memory}. Raise --memory, or use \
                 smaller tiles"
            )
        };
        let error = match fault {
            Fault::TaskTooBig { number, kernel, bytes } => too_big(kernel.describe(Writer::Task(number)), bytes),
            Fault::TileTooBig(tile, bytes) => too_big(format!("tile {tile}"), bytes),
            Fault::NotInSave(name) => format!(
                "node {me} needs version {} of tile {}, which its save doesn't hold: the program's walk differs from \
                 the one that was saved. {SAME_CALLS}",
                name.version, name.tile
            ),
            Fault::WrongSize(peer, name) => format!(
                "the nodes' walks differ: nodes {me} and {peer} declared tile {} with different sizes. {SAME_CALLS}",
                name.tile
            ),
        };
        Report::Failed { error, bad_input: false }
    }

    /// Starts one of the runtime's threads. If it panics the node exits, because the others would wait for ever.
    fn spawn(&'static self, name: &str, stack_bytes: usize, body: impl FnOnce() + Send + 'static) {
        let guarded = move || {
            if let Err(panic) = catch_unwind(AssertUnwindSafe(body)) {
                self.agent.exit_with(Report::Broken(format!("a bug in Ledgerline: {}", panic_message(&*panic))));
            }
        };
        if let Err(error) = std::thread::Builder::new().name(name.into()).stack_size(stack_bytes).spawn(guarded) {
            self.agent.exit_with(Report::Broken(format!("can't start a thread: {error}")));
        }
    }
}

/// The stack of a thread that runs none of the user's code.
const SMALL_STACK: usize = 512 << 10;

const SAME_CALLS: &str = "A program must make the same calls in the same order on every node and at every start: look \
                          for iteration over a hash map or set, clocks, random seeds and files that change";
