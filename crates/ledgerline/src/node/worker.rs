//! A thread that runs kernels.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use ledgerline_core::control::{Cores, Report};
use ledgerline_core::engine::{Ticket, Work};
use ledgerline_core::job::{Job, Outputs, Writer};
use ledgerline_core::{Buffer, Name};
use parking_lot::MutexGuard;

use super::pump::GATHER;
use super::{Node, PLENTY_READY, State, UNKNOWN_TASK_TIME, crash};
use crate::kernel::{Failure, Kernel, Runner};

/// Fortran and C kernels expect a main thread's stack, or more. Only what is used takes memory.
pub(super) const STACK: usize = 64 << 20;

/// An idle worker with a core of its own polls for as long as this many of its tasks take, and then sleeps. What it
/// waits for is most often a task like them, and a late start delays all the nodes that wait for it in turn.
const POLL_FOR_TASKS: u32 = 8;
const SHORTEST_POLL: Duration = Duration::from_millis(1);
const LONGEST_POLL: Duration = Duration::from_millis(10);

/// With this much to send, a worker that has more to do leaves the copying to the pump's thread.
const SEND_HERE_UP_TO: u64 = 256 << 10;

type Locked = MutexGuard<'static, State>;

/// Finished work, which the engine has yet to hear of.
struct Done {
    ticket: Ticket,
    outputs: Outputs,
    /// Memory set aside for an audit.
    audit_bytes: u64,
    took: Duration,
}

impl Node {
    /// Runs tasks for as long as the process lives or, if this worker is borrowed, until the node has caught up.
    pub(super) fn work(&'static self, worker: u32) {
        let borrowed = worker >= self.launch.settings.workers.max(1);
        let mut runner = Runner::new(self.launch.settings.audit);
        // About how long this worker's tasks take. A few short ones between long ones don't hide those.
        let mut pace = Duration::ZERO;
        let mut state = self.lock();
        state.awake_workers += 1;
        while !borrowed || self.borrowing.load(Relaxed) {
            if state.awake_workers > state.useful_workers() && state.polling_workers == 0 {
                self.dispatch(&mut state);
                self.pump.remind();
                self.sleep(&mut state, worker);
                continue;
            }
            if state.batch_offered
                && !state.has_short_tasks(2 * PLENTY_READY)
                && let Some(mut batch) = self.batch.try_lock()
            {
                state.take_in(&mut batch);
            }
            let work = state.engine.next_work();
            let audit = match &work {
                Some(Work::Run(_, Some(kernel), job)) if runner.audit_is_due(kernel, job) => job.output_bytes() as u64,
                _ => 0,
            };
            let audit = if audit > 0 && state.engine.borrow(audit) { audit } else { 0 };
            self.dispatch(&mut state);
            let to_send = state.engine.has_messages().then(|| state.engine.bytes_to_send());
            let backlog = state.task_time * state.engine.ready_tasks().min(1000) as u32;
            let leave_to_pump = backlog > GATHER && self.pump_has_core(&state);
            let Some(work) = work else {
                state = self.idle(state, worker, pace);
                continue;
            };
            drop(state);
            match (to_send, &work) {
                (None, _) => {}
                (Some(SEND_HERE_UP_TO..), _) => self.pump.wake(),
                (Some(_), Work::Run(_, Some(kernel), _)) => {
                    self.flush_within(runner.estimate(kernel).unwrap_or(Duration::MAX), leave_to_pump);
                }
                (Some(_), _) => self.flush(),
            }
            let Done { ticket, outputs, audit_bytes, took } = self.perform(worker, &mut runner, work, audit);
            pace = took.max(pace / 2);
            state = self.lock();
            state.task_time = (state.task_time * 7 + took.min(UNKNOWN_TASK_TIME)) / 8;
            if audit_bytes > 0 {
                state.engine.give_back(audit_bytes);
            }
            state.engine.finish(ticket, outputs);
        }
        drop(state);
        self.update(|state| state.awake_workers -= 1);
    }

    /// Sends what is due, and waits until there may be work.
    fn idle(&'static self, mut state: Locked, worker: u32, pace: Duration) -> Locked {
        let patience = (pace * POLL_FOR_TASKS).clamp(SHORTEST_POLL, LONGEST_POLL);
        // Several workers that all polled for short tasks would fight over each one.
        let poll = self.launch.cores != Cores::Shared && (state.polling_workers == 0 || patience > SHORTEST_POLL);
        // Without a core of its own, the pump's thread could serve the sockets only by interrupting a kernel.
        let away_for = if self.pump_has_core(&state) { Duration::ZERO } else { pace };
        let (to_send, mut work_came) = (state.engine.has_messages(), false);
        state.polling_workers += usize::from(poll);
        if to_send || poll {
            drop(state);
            if to_send {
                self.flush();
            }
            work_came = poll && self.poll(patience, away_for);
            state = self.lock();
            state.polling_workers -= usize::from(poll);
        }
        // A worker that another has beaten to a task will poll again.
        if !work_came && !state.engine.has_work() {
            if poll && state.polling_workers == 0 {
                self.pump.end_lease();
            }
            self.sleep(&mut state, worker);
        }
        state
    }

    /// Serves the sockets until there is work, or for at most `patience`. Says whether work came.
    fn poll(&'static self, patience: Duration, away_for: Duration) -> bool {
        let began = Instant::now();
        let work_came = loop {
            let (has_work, now) = (self.has_work.load(Relaxed), Instant::now());
            if has_work || now - began >= patience {
                break has_work;
            }
            self.poll_sockets(now, away_for);
            // The machine may be busier than its agent knows, and the awaited thread may need this very core.
            std::thread::yield_now();
        };
        self.pump.pass_on_reminder();
        work_came
    }

    /// Sleeps until [`Node::dispatch`] counts this worker as awake again.
    fn sleep(&self, state: &mut Locked, worker: u32) {
        state.awake_workers -= 1;
        state.sleeping_workers.push(worker);
        self.wake_workers[worker as usize].wait(state);
    }

    /// Whether the pump's thread can run beside the kernels.
    fn pump_has_core(&self, state: &State) -> bool {
        match self.launch.cores {
            Cores::Shared => false,
            Cores::Spare => true,
            Cores::Taken => !state.sleeping_workers.is_empty(),
        }
    }

    fn perform(&self, worker: u32, runner: &mut Runner, work: Work<Kernel>, audit_bytes: u64) -> Done {
        let (ticket, (outputs, took)) = match work {
            Work::Run(ticket, Some(kernel), job) => (ticket, self.run(worker, runner, &kernel, job, audit_bytes > 0)),
            Work::Run(ticket, None, job) => (ticket, timed(|| job.zeros())),
            Work::Collect(ticket, name, buffer) => (ticket, timed(|| self.deliver(name, &buffer))),
        };
        Done { ticket, outputs, audit_bytes, took }
    }

    fn run(&self, worker: u32, runner: &mut Runner, kernel: &Kernel, job: Job, audited: bool) -> (Outputs, Duration) {
        let task = if let Writer::Task(number) = job.writer { number } else { 0 };
        match crash::blaming(task, kernel.name, || runner.run(kernel, job, audited)) {
            Ok((outputs, took)) => {
                self.busy_nanos.fetch_add(took.as_nanos() as u64, Relaxed);
                if let Some(trace) = &self.trace {
                    trace.task(kernel.name, task, worker, took);
                }
                (outputs, took)
            }
            Err(Failure::Panic(error)) => self.agent.exit_with(Report::Panicked { task, error }),
            Err(Failure::Final(error)) => self.agent.exit_with(Report::Failed { error, bad_input: false }),
        }
    }

    fn deliver(&self, name: Name, buffer: &Buffer) -> Outputs {
        let (exports, part) = self.delivery.get().expect("tiles are collected once the part is open");
        let label = self.name_of(name.tile).expect("a node knows its own tiles' names");
        if let Err(error) = exports.deliver_tile(part, name, &label, buffer, self.launch.settings.dump) {
            self.disk_failed("write the results", format_args!("{error:#}"));
        }
        Outputs::new()
    }
}

fn timed(work: impl FnOnce() -> Outputs) -> (Outputs, Duration) {
    let began = Instant::now();
    (work(), began.elapsed())
}
