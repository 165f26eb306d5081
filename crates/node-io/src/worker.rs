//! The threads that run kernels: the workers, and the program's own.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::{Duration, Instant};

use ledgerline_core::control::{Cores, Report};
use ledgerline_core::engine::Work;
use ledgerline_core::job::{Job, Outputs};
use ledgerline_core::{Buffer, Name};
use ledgerline_node::{Input, Turn};

use crate::crowding::{Crowding, change_core};
use crate::kernel::{Failure, Kernel, Runner};
use crate::pace::{PaceMeter, Sample};
use crate::process::{Locked, PLENTY_READY, Process, State, UNKNOWN_TASK_TIME};
use crate::pump::GATHER;
use crate::{crash, pieces, spare, trace, wakefulness};

const LEAST_STACK: u64 = 64 << 20;
const MOST_STACK: u64 = 1 << 30;

/// Fortran and C kernels expect a main thread's stack, or more. Only what is used takes memory, but where addresses are
/// rationed, large stacks would starve the tiles.
pub fn stack_bytes() -> usize {
    use rustix::process::{Resource, getrlimit};
    let is_rationed = [Resource::As, Resource::Data].into_iter().any(|limit| getrlimit(limit).current.is_some())
        || std::fs::read("/proc/sys/vm/overcommit_memory").is_ok_and(|mode| mode.starts_with(b"2"));
    let most = if is_rationed { LEAST_STACK } else { MOST_STACK };
    getrlimit(Resource::Stack).current.unwrap_or(most).clamp(LEAST_STACK, most) as usize
}

/// An idle worker with a core of its own polls for as long as this many of its tasks take, and then sleeps. What it
/// waits for is most often a task like them, and a late start delays all the nodes that wait for it in turn.
const POLL_FOR_TASKS: u32 = 8;
const SHORTEST_POLL: Duration = Duration::from_millis(1);
pub const LONGEST_POLL: Duration = Duration::from_millis(10);
/// It looks at the sockets this many times in the length of a task, and spins in between. A look takes two system calls,
/// which slow the kernel on the core's other thread.
const LOOKS_A_TASK: u32 = 64;
const MOST_BETWEEN_LOOKS: Duration = Duration::from_micros(20);

/// With this much to send, a worker that has more to do leaves the copying to the pump's thread.
const SEND_HERE_UP_TO: u64 = 256 << 10;
/// Beside tasks this long a send costs a worker little, and the pump's thread might first have to wait for a core.
const SEND_HERE_FROM: Duration = Duration::from_millis(1);

/// What a thread that runs kernels keeps between them.
pub struct Hand {
    /// Its row in a trace.
    row: u32,
    runner: Runner,
    /// About how long its tasks take. A few short ones between long ones don't hide those.
    task_time: Duration,
    /// The longest of its last few dozen tasks. A flood's dry blocks come in long runs between its wet ones.
    longest: Duration,
    meter: PaceMeter,
    crowding: Crowding,
}

impl Hand {
    pub fn new(process: &Process, row: u32) -> Self {
        Self {
            row,
            runner: Runner::new(process.launch.settings.audit),
            task_time: Duration::ZERO,
            longest: Duration::ZERO,
            meter: PaceMeter::new(&process.open_kernels),
            crowding: Crowding::default(),
        }
    }

    fn note(&mut self, took: Duration) {
        self.task_time = took.max(self.task_time / 2);
        self.longest = took.max(self.longest - self.longest / 16);
    }

    fn patience(&self) -> Duration {
        match self.longest * POLL_FOR_TASKS {
            usual if usual > SHORTEST_POLL => wakefulness::OWN.extend(usual.min(LONGEST_POLL), Instant::now()),
            _ => SHORTEST_POLL,
        }
    }
}

impl Process {
    /// Runs tasks for as long as the process lives or, if this worker is borrowed, until the node has caught up.
    pub fn work(&'static self, worker: u32) {
        pieces::enlist(self, worker);
        let mut hand = Hand::new(self, worker);
        let mut state = self.lock();
        state.awake_workers += 1;
        while worker < state.node.workers() {
            if state.awake_workers > state.useful_workers() && state.polling_workers == 0 {
                self.dispatch(&mut state);
                self.pump.remind();
                self.sleep(&mut state, worker);
                continue;
            }
            if state.findings_offered
                && !state.has_short_tasks(2 * PLENTY_READY)
                && let Some(mut found) = self.found.try_lock()
            {
                state.take_in(&mut found);
            }
            if let Some(piece) = self.pieces.take() {
                (state, _) = self.help(state, &mut hand, "piece", || self.run_piece(piece));
                continue;
            }
            let Some(work) = state.node.next_work() else {
                if let Some(spare) = self.spare_work() {
                    let took;
                    (state, took) = self.help(state, &mut hand, "spare work", || spare.do_some());
                    state.node.note_kernel_time(took.saturating_sub(spare::take_time_waited()));
                    continue;
                }
                self.dispatch(&mut state);
                let can_help = usize::from(self.launch.cores != Cores::Shared);
                self.pieces.bid(worker as usize, 0);
                self.pieces.idle_workers.fetch_add(can_help, Relaxed);
                state = self.idle(state, worker, &mut hand);
                self.pieces.idle_workers.fetch_sub(can_help, Relaxed);
                continue;
            };
            let took;
            (state, took) = self.perform(state, &mut hand, work);
            state.task_time = (state.task_time * 7 + took.min(UNKNOWN_TASK_TIME)) / 8;
        }
        drop(state);
        self.update(|state| state.awake_workers -= 1);
    }

    /// Has the program's thread run its call's tasks, as their inputs arrive, until the node lets it go on.
    ///
    /// It leaves its last messages unsent, and says whether there are any. The script's next call usually follows within
    /// microseconds, with its wants. A neighbour that got the outputs first would be inside a kernel when those came.
    pub fn take_turns(&'static self, hand: &mut Option<Hand>) -> bool {
        let mut state = self.lock();
        loop {
            state = match state.node.turn() {
                Turn::Go => break,
                Turn::Run(work) => {
                    self.perform(state, hand.get_or_insert_with(|| Hand::new(self, trace::PROGRAM)), work).0
                }
                Turn::Sleep => self.idle_program(state, hand.as_mut()),
            };
        }
        self.dispatch(&mut state);
        hand.is_some() && state.node.has_link_actions()
    }

    /// Waits until the program's thread is woken. One that runs kernels sends what is due, and polls as a worker would.
    fn idle_program(&'static self, mut state: Locked, mut hand: Option<&mut Hand>) -> Locked {
        self.walker_woken.store(false, Relaxed);
        self.dispatch(&mut state);
        if let Some(hand) = hand.as_deref_mut() {
            let poll = self.launch.cores != Cores::Shared && state.awake_workers == 0;
            drop(state);
            self.flush();
            if poll {
                let away_for = hand.longest;
                self.poll(|| self.walker_woken.load(Relaxed), hand, away_for);
            }
            state = self.lock();
        } else if state.node.has_link_actions() {
            self.pump.wake();
        }
        while !self.walker_woken.load(Relaxed) {
            if hand.is_some() {
                self.pump.end_lease();
            }
            self.wake_walker.wait(&mut state);
        }
        state
    }

    /// Sends what is due, and waits until there may be work.
    fn idle(&'static self, mut state: Locked, worker: u32, hand: &mut Hand) -> Locked {
        let patience = hand.patience();
        // Several workers that all polled for short tasks would fight over each one.
        let poll = self.launch.cores != Cores::Shared && (state.polling_workers == 0 || patience > SHORTEST_POLL);
        // Without a core of its own, the pump's thread could serve the sockets only by interrupting a kernel.
        let away_for = if self.pump_has_core(&state) { Duration::ZERO } else { hand.longest };
        let (to_send, mut work_came) = (state.node.has_link_actions(), false);
        state.polling_workers += usize::from(poll);
        if to_send || poll {
            drop(state);
            if to_send {
                self.flush();
            }
            // One worker takes the flag down and goes for the lock. If there is more work, it raises the flag again.
            let is_called = || self.has_work.load(Relaxed) && self.has_work.swap(false, Relaxed);
            while poll && !work_came && self.poll(|| self.pieces.any() || self.has_work.load(Relaxed), hand, away_for) {
                match self.pieces.take() {
                    Some(piece) => self.help_while_polling(hand, piece),
                    None => work_came = is_called(),
                }
            }
            state = self.lock();
            state.polling_workers -= usize::from(poll);
        }
        // A worker that another has beaten to a task will poll again.
        if !work_came && !state.node.engine().has_work() && !self.pieces.any() && self.spare_work().is_none() {
            if poll && state.polling_workers == 0 {
                self.pump.end_lease();
            }
            self.sleep(&mut state, worker);
        }
        state
    }

    /// Serves the sockets until the thread `has_work`, or its patience ends. Says whether work came.
    fn poll(&'static self, has_work: impl Fn() -> bool, hand: &mut Hand, away_for: Duration) -> bool {
        let mut next_look = Instant::now();
        let (end, between_looks) = (next_look + hand.patience(), MOST_BETWEEN_LOOKS.min(hand.longest / LOOKS_A_TASK));
        let work_came = loop {
            let (has_work, now) = (has_work(), Instant::now());
            if has_work || now >= end {
                break has_work;
            }
            if now < next_look {
                (0..16).for_each(|_| std::hint::spin_loop());
                continue;
            }
            self.poll_sockets(now, away_for);
            if !self.has_work.load(Relaxed) {
                // The machine may be busier than its agent knows, and the awaited thread may need this very core.
                hand.crowding.give_way();
            }
            next_look = now + between_looks;
        };
        self.pump.pass_on_reminder();
        // A worker that shares its core only leaves more of the tasks to the others.
        if hand.crowding.end_wait() && hand.row == trace::PROGRAM {
            change_core();
        }
        work_came
    }

    /// Sleeps until [`Process::dispatch`] counts this worker as awake again.
    fn sleep(&self, state: &mut Locked, worker: u32) {
        state.awake_workers -= 1;
        state.sleeping_workers.push(worker);
        self.pieces.sleepers.fetch_add(1, SeqCst);
        self.wake_workers[worker as usize].wait(state);
        self.pieces.sleepers.fetch_sub(1, SeqCst);
    }

    /// Whether the pump's thread can run beside the kernels.
    fn pump_has_core(&self, state: &State) -> bool {
        match self.launch.cores {
            Cores::Shared => false,
            Cores::Spare => true,
            Cores::Taken => !state.sleeping_workers.is_empty(),
        }
    }

    /// Sends what is due, and does a part of another worker's task. Says how long that took.
    fn help(
        &'static self,
        mut state: Locked,
        hand: &mut Hand,
        name: &'static str,
        part: impl FnOnce(),
    ) -> (Locked, Duration) {
        self.dispatch(&mut state);
        let to_send = state.node.has_link_actions();
        drop(state);
        if to_send {
            self.flush();
        }
        let took = self.run_part(hand, name, part);
        (self.lock(), took)
    }

    /// Runs one without the lock, for which dozens of workers would queue before and after a short piece.
    fn help_while_polling(&'static self, hand: &mut Hand, piece: pieces::Piece) {
        let pieces::Pieces { idle_workers, helping_pollers, sleepers, .. } = &self.pieces;
        idle_workers.fetch_sub(1, Relaxed);
        helping_pollers.fetch_add(1, SeqCst);
        // Work may have been left to this worker for which a sleeper would have been woken.
        if sleepers.load(SeqCst) > 0 && (self.has_work.load(SeqCst) || self.pieces.any()) {
            self.dispatch(&mut self.lock());
        }
        self.run_part(hand, "piece", || self.run_piece(piece));
        helping_pollers.fetch_sub(1, SeqCst);
        idle_workers.fetch_add(1, Relaxed);
    }

    fn run_piece(&self, piece: pieces::Piece) {
        let began = Instant::now();
        piece.run();
        let busy = began.elapsed().saturating_sub(spare::take_time_waited());
        self.pieces.helped.fetch_add(busy.as_nanos() as u64, Relaxed);
    }

    fn run_part(&self, hand: &mut Hand, name: &'static str, part: impl FnOnce()) -> Duration {
        let began = Instant::now();
        part();
        let took = began.elapsed();
        hand.note(took);
        // However short a piece is, all the workers are wanted for the next.
        hand.longest = hand.longest.max(2 * SHORTEST_POLL / POLL_FOR_TASKS);
        if let Some(trace) = &self.trace {
            trace.task(name, 0, hand.row, took);
        }
        took
    }

    /// Sends what is due, does work that has started, and tells the node. Says how long the work took.
    fn perform(&'static self, mut state: Locked, hand: &mut Hand, work: Work<Kernel>) -> (Locked, Duration) {
        let (mut audited, mut audit_bytes) = (false, 0);
        if let Work::Run(_, Some(kernel), job) = &work
            && hand.runner.audit_is_due(kernel, job)
        {
            let bytes = job.output_bytes() as u64;
            audit_bytes = if state.node.borrow_memory(bytes) { bytes } else { 0 };
            audited = audit_bytes > 0 || hand.runner.is_first_call(kernel);
        }
        let is_kernel = matches!(work, Work::Run(_, Some(_), _));
        let label =
            if let Work::Collect(_, name, _) = &work { state.node.name_of(name.tile).map(str::to_owned) } else { None };
        self.dispatch(&mut state);
        let to_send = state.node.has_link_actions().then(|| state.node.engine().bytes_to_send());
        let backlog = state.task_time * state.node.engine().ready_tasks().min(1000) as u32;
        let leave_to_pump = backlog > GATHER && hand.task_time < SEND_HERE_FROM && self.pump_has_core(&state);
        drop(state);
        if hand.row == trace::PROGRAM {
            // Another script's wants come only at the call that needs the versions, so its node is waiting already.
            self.look_while_leased();
        }
        match (to_send, &work) {
            (None, _) => {}
            (Some(SEND_HERE_UP_TO..), _) => self.pump.wake(),
            (Some(_), Work::Run(_, Some(kernel), _)) => {
                self.flush_within(hand.runner.estimate(kernel).unwrap_or(Duration::MAX), leave_to_pump);
            }
            (Some(_), _) => self.flush(),
        }
        let (ticket, (outputs, took, pace)) = match work {
            Work::Run(ticket, Some(kernel), job) => (ticket, self.run(hand, &kernel, job, audited)),
            Work::Run(ticket, None, job) => (ticket, timed(|| job.zeros())),
            Work::Collect(ticket, name, buffer) => (ticket, timed(|| self.deliver(name, label, &buffer))),
        };
        hand.note(took);
        let mut state = self.lock();
        if audit_bytes > 0 {
            state.node.return_memory(audit_bytes);
        }
        if self.pieces.helped.load(Relaxed) > 0 {
            state.node.note_kernel_time(Duration::from_nanos(self.pieces.helped.swap(0, Relaxed)));
        }
        let mut busy = took.saturating_sub(spare::take_time_waited());
        if let Some(Sample { pace, counted }) = pace {
            state.node.note_pace(pace);
            busy = busy.saturating_sub(counted);
        }
        state.node.finish(ticket, outputs, if is_kernel { busy } else { Duration::ZERO });
        (state, took)
    }

    fn run(&'static self, hand: &mut Hand, kernel: &Kernel, job: Job, audited: bool) -> Timed {
        let task = crash::number_of(job.writer);
        let (row, began) = (hand.row, self.trace.as_ref().map(|trace| (trace, Instant::now())));
        let run = || {
            crash::blaming(task, kernel.name, || hand.runner.run(kernel, job, audited)).unwrap_or_else(|failure| {
                began.inspect(|(trace, began)| trace.task(kernel.name, task, row, began.elapsed()));
                self.kernel_failed(match failure {
                    Failure::Panic(error) => Report::Panicked { task, error },
                    Failure::NotDeterministic(error) => Report::NotDeterministic(error),
                    Failure::Final(error) => Report::Failed { error, bad_input: false },
                    Failure::BadInput(error) => Report::Failed { error, bad_input: true },
                })
            })
        };
        let (outputs, took, pace) = hand.meter.measure(hand.task_time.max(hand.longest / 64), run);
        if let Some(trace) = &self.trace {
            trace.task(kernel.name, task, hand.row, took);
        }
        (outputs, took, pace)
    }

    pub(crate) fn kernel_failed(&'static self, report: Report) -> ! {
        self.write_last_events();
        self.tell(Input::KernelFailed(report));
        unreachable!("the node exits when a kernel fails")
    }

    fn deliver(&self, name: Name, label: Option<String>, buffer: &Buffer) -> Outputs {
        crate::notice::await_own_signal();
        let deliver = self.deliver.get().expect("tiles are collected once the program has said how");
        let label = label.expect("a node knows its own tiles' names");
        deliver(name, &label, buffer).unwrap_or_else(|error| self.results_failed(error));
        Outputs::new()
    }
}

/// The outputs of some work, how long it took, and a sample of the pace if one was due.
type Timed = (Outputs, Duration, Option<Sample>);

fn timed(work: impl FnOnce() -> Outputs) -> Timed {
    let began = Instant::now();
    (work(), began.elapsed(), None)
}
