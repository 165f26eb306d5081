//! A thread that runs kernels.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use ledgerline_core::control::Report;
use ledgerline_core::engine::{Ticket, Work};
use ledgerline_core::job::{Job, Outputs, Writer};
use ledgerline_core::{Buffer, Name};
use parking_lot::MutexGuard;

use super::{Node, PLENTY_READY, State, UNKNOWN_TASK_TIME, crash};
use crate::kernel::{Failure, Kernel, Runner};

/// Fortran and C kernels expect a main thread's stack, or more. Only what is used takes memory.
pub(super) const STACK: usize = 64 << 20;

/// How long an idle worker with a core of its own polls before it sleeps.
const POLL_FOR: Duration = Duration::from_millis(1);

/// With this much to send, a worker that has more to do leaves the copying to the pump's thread.
const SEND_HERE_UP_TO: u64 = 256 << 10;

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
        let mut state = self.lock();
        state.awake_workers += 1;
        while !borrowed || self.borrowing.load(Relaxed) {
            if state.awake_workers > state.useful_workers() && !state.polling_worker {
                self.dispatch(&mut state);
                self.pump.remind();
                self.sleep(&mut state);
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
            let Some(work) = work else {
                state = self.idle(state, to_send.is_some());
                continue;
            };
            drop(state);
            match (to_send, &work) {
                (None, _) => {}
                (Some(SEND_HERE_UP_TO..), _) => self.pump.wake(),
                (Some(_), Work::Run(_, Some(kernel), _)) => {
                    self.flush_within(runner.estimate(kernel).unwrap_or(Duration::MAX), backlog);
                }
                (Some(_), _) => self.flush(),
            }
            let Done { ticket, outputs, audit_bytes, took } = self.perform(worker, &mut runner, work, audit);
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
    fn idle(&'static self, mut state: MutexGuard<'static, State>, to_send: bool) -> MutexGuard<'static, State> {
        let poll = self.launch.spin && !std::mem::replace(&mut state.polling_worker, true);
        if to_send || poll {
            drop(state);
            if to_send {
                self.flush();
            }
            let began = Instant::now();
            let mut now = began;
            while poll && !self.has_work.load(Relaxed) && now - began < POLL_FOR {
                self.poll_sockets(now);
                // The machine may be busier than its agent knows, and the awaited thread may need this very core.
                std::thread::yield_now();
                now = Instant::now();
            }
            if poll {
                self.pump.pass_on_reminder();
            }
            state = self.lock();
            state.polling_worker &= !poll;
        }
        if !state.engine.has_work() {
            if poll {
                self.pump.end_lease();
            }
            self.sleep(&mut state);
        }
        state
    }

    /// Sleeps until [`Node::dispatch`] counts this worker as awake again.
    fn sleep(&self, state: &mut MutexGuard<State>) {
        state.awake_workers -= 1;
        state.sleeping_workers += 1;
        self.wake_worker.wait(state);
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
