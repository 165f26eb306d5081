//! The node's end of the socket to its agent: orders in, reports out.

use std::io::Write;
use std::os::unix::net::UnixStream;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use ledgerline_core::control::{Mark, Order, Report, Status};
use ledgerline_wire::frame;
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::{Node, Wait};

/// How often the status is looked at. It is reported only if it has changed.
const STATUS_EVERY: Duration = Duration::from_millis(100);
/// The same, after a look that found no change. A thousand idle nodes share one machine.
const QUIET_STATUS_EVERY: Duration = Duration::from_millis(400);

/// The largest message from the agent.
pub(super) const ORDER_LIMIT: usize = 16 << 20;

pub(super) struct Agent {
    pub socket: UnixStream,
    /// Marks not yet reported. The lock also keeps reports from interleaving.
    marks: Mutex<Vec<Mark>>,
}

impl Agent {
    pub fn new(socket: UnixStream) -> Self {
        Self { socket, marks: Mutex::default() }
    }

    pub fn mark(&self, mark: Mark) {
        self.marks.lock().push(mark);
    }

    /// Sends a report, after any marks: a walk that differs explains most other trouble.
    pub fn report(&self, report: Report) {
        let mut marks = self.marks.lock();
        let marks_first = (!marks.is_empty()).then(|| Report::Marks(std::mem::take(&mut marks)));
        if marks_first.iter().chain([&report]).any(|report| frame::write(&mut &self.socket, report).is_err()) {
            exit(0);
        }
    }

    pub fn exit_with(&self, report: Report) -> ! {
        self.report(report);
        exit(1)
    }
}

/// Ends the process at once. Other threads are in the middle of things, so no destructor may run.
pub(super) fn exit(code: i32) -> ! {
    // SAFETY: `_exit` has no preconditions.
    unsafe { libc::_exit(code) }
}

impl Node {
    /// Follows the agent's orders until it closes the socket, and reports the status as it changes.
    pub(super) fn obey(&'static self) {
        let (mut last, mut due) = (Status::default(), Instant::now() + STATUS_EVERY);
        loop {
            let timeout = Timespec::try_from(due.saturating_duration_since(Instant::now())).ok();
            let mut probe = None;
            if poll(&mut [PollFd::new(&self.agent.socket, PollFlags::IN)], timeout.as_ref()) == Ok(1) {
                match frame::read(&mut &self.agent.socket, ORDER_LIMIT) {
                    Ok(order) => probe = self.follow(order),
                    Err(_) => exit(0),
                }
            }
            if probe.is_some() || Instant::now() >= due {
                let status = self.report_status(probe, Some(&last));
                due = Instant::now() + if status == last { QUIET_STATUS_EVERY } else { STATUS_EVERY };
                last = status;
            }
        }
    }

    /// Reports that all of this node's tasks have finished.
    pub(super) fn report_computed(&'static self) {
        self.report_status(None, None);
        self.agent.report(Report::Computed);
    }

    /// Reports that its results are written, once the program's own output is out too.
    pub(super) fn report_delivered(&self) {
        _ = std::io::stdout().flush();
        self.agent.report(Report::Delivered);
    }

    /// Carries out an order. Returns the number of a probe.
    fn follow(&'static self, order: Order) -> Option<u64> {
        match order {
            Order::Peers(peers) => {
                self.keeper.peers(&peers);
                self.change_links(|links| peers.into_iter().for_each(|peer| links.learn(peer)));
            }
            Order::Start(start) => self.update(|state| _ = state.start.get_or_insert(start)),
            Order::Go => self.update(|state| state.go = true),
            Order::Backups { backups, ticket } => self.keeper.backups(backups, ticket),
            Order::Save(number) => self.update(|state| state.engine.cut(number)),
            Order::Abandoned { after, before } => self.keeper.abandoned(after, before),
            Order::Committed(save) => {
                self.keeper.committed(save);
                self.update(|state| {
                    if save.epoch == self.launch.epoch {
                        state.engine.committed(save.number);
                    }
                    if state.start.as_ref().is_some_and(|start| start.save != Some(save)) {
                        self.borrowing.store(false, Relaxed);
                    }
                });
            }
            Order::Name(tiles) => {
                let names = tiles.into_iter().filter_map(|tile| Some((tile, self.name_of(tile)?)));
                self.agent.report(Report::Names(names.collect()));
            }
            Order::Probe(number) => return Some(number),
        }
        None
    }

    /// Takes the status, and reports it unless it answers no probe and equals `last`.
    fn report_status(&'static self, probe: Option<u64>, last: Option<&Status>) -> Status {
        // One report at a time, so that an older status can't overtake a newer one.
        static NEWEST_PROBE: Mutex<u64> = Mutex::new(0);
        let mut newest = NEWEST_PROBE.lock();
        *newest = probe.unwrap_or(*newest);
        let status = Status { probe: *newest, ..self.status() };
        if probe.is_some() || last != Some(&status) {
            self.agent.report(Report::Status(status.clone()));
        }
        status
    }

    fn status(&'static self) -> Status {
        let mut status = self.change_links(|links| {
            let state = self.lock();
            let starved = !state.engine.has_work() && state.sleeping_workers.len() + state.polling_workers > 0;
            let mut status = state.engine.status(starved);
            status.idle &= state.walker_waits.is_some_and(|wait| !matches!(wait, Wait::Start | Wait::Go));
            drop(state);
            links.report(self.launch.node, &mut status);
            status
        });
        status.progress = Some(self.progress.load(Relaxed)).filter(|&millionths| millionths != u32::MAX);
        status.counters.backup_bytes = self.keeper.backup_bytes();
        status.counters.busy_micros = self.busy_nanos.load(Relaxed) / 1000;
        status
    }
}
