//! The thread at the node's end of the socket to its agent: orders in, reports out, and the node's timers.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant};

use ledgerline_core::control::Report;
use ledgerline_node::{Input, Timer};
use ledgerline_wire::frame;
use parking_lot::Mutex;
use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec, eventfd, poll};

use crate::process::Process;

/// The largest message from the agent.
pub const ORDER_LIMIT: usize = 16 << 20;

pub struct Agent {
    socket: UnixStream,
    /// Held while reports are written, which keeps them in order.
    writing: Mutex<()>,
    due: Mutex<Due>,
    waker: OwnedFd,
}

/// What other threads have left for the control thread, so that an agent that is slow to read holds up no task.
#[derive(Default)]
struct Due {
    reports: Vec<Report>,
    timers: BinaryHeap<Reverse<(Instant, Timer)>>,
    /// Whether the control thread has to be woken for more.
    sleeps: bool,
}

impl Agent {
    pub fn new(socket: UnixStream) -> io::Result<Self> {
        let waker = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        Ok(Self { socket, writing: Mutex::default(), due: Mutex::default(), waker })
    }

    pub fn report(&self, report: Report) {
        self.leave(|due| due.reports.push(report));
    }

    pub fn set_timer(&self, after: Duration, timer: Timer) {
        self.leave(|due| due.timers.push(Reverse((Instant::now() + after, timer))));
    }

    /// Sends the reports that are due, and ends the process as failed.
    pub fn exit(&self) -> ! {
        self.write_reports();
        exit(1)
    }

    pub fn exit_with(&self, report: Report) -> ! {
        self.report(report);
        self.exit()
    }

    fn leave(&self, change: impl FnOnce(&mut Due)) {
        let mut due = self.due.lock();
        change(&mut due);
        if std::mem::take(&mut due.sleeps) {
            _ = rustix::io::write(&self.waker, &1u64.to_ne_bytes());
        }
    }

    fn write_reports(&self) {
        let _alone = self.writing.lock();
        let reports = std::mem::take(&mut self.due.lock().reports);
        if reports.iter().any(|report| frame::write(&mut &self.socket, report).is_err()) {
            exit(0);
        }
    }

    fn expired_timer(&self) -> Option<Timer> {
        let timers = &mut self.due.lock().timers;
        timers.peek().filter(|Reverse((at, _))| *at <= Instant::now())?;
        timers.pop().map(|Reverse((_, timer))| timer)
    }

    /// Sleeps until there is something to do, and says whether an order has come.
    fn sleep(&self) -> bool {
        let mut due = self.due.lock();
        due.sleeps = due.reports.is_empty();
        let next_timer = due.timers.peek().map(|Reverse((at, _))| at.saturating_duration_since(Instant::now()));
        let timeout = if due.sleeps { next_timer } else { Some(Duration::ZERO) };
        drop(due);
        let mut watched = [PollFd::new(&self.socket, PollFlags::IN), PollFd::new(&self.waker, PollFlags::IN)];
        // After an interruption nothing is marked as ready, and the caller comes back.
        _ = poll(&mut watched, timeout.and_then(|timeout| Timespec::try_from(timeout).ok()).as_ref());
        self.due.lock().sleeps = false;
        let [ordered, woken] = watched.map(|watched| !watched.revents().is_empty());
        if woken {
            _ = rustix::io::read(&self.waker, &mut [0; 8]);
        }
        ordered
    }
}

/// Ends the process at once. Other threads are in the middle of things, so no destructor may run.
pub fn exit(code: i32) -> ! {
    // SAFETY: it has no preconditions. `_exit` would do the same, but a C program's may deliver the results first.
    unsafe { libc::syscall(libc::SYS_exit_group, code) };
    unreachable!("the process has ended")
}

impl Process {
    /// Passes on orders, timers and reports, until the agent closes the socket.
    pub fn control(&'static self) {
        let began = Instant::now();
        loop {
            self.agent.write_reports();
            crate::notice::note_ended_children();
            if self.agent.sleep() {
                let Ok(order) = frame::read(&mut &self.agent.socket, ORDER_LIMIT) else { exit(0) };
                self.post.hear(&order);
                self.lock().node.time_order(&order, began.elapsed());
                self.tell(Input::Order(order));
            }
            while let Some(timer) = self.agent.expired_timer() {
                if timer == Timer::Status {
                    let part = self.open_kernels.measure();
                    self.lock().node.note_open_kernels(part);
                }
                self.tell(Input::Timer(timer));
            }
        }
    }
}
