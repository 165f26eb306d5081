//! Telling a node that has stopped from one that is busy.
//!
//! A node answers its agent from a thread of its own, so a long kernel is not silence. Time is counted in checks, so a
//! pause of the agent itself doesn't count against the node.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use ledgerline_core::control::{Order, Report};
use tokio::sync::Notify;
use tokio::time::sleep;

use super::process::is_stopped;

const CHECK_EVERY: Duration = Duration::from_millis(500);
/// A node that has said nothing for this many times the allowed silence is pinged.
const ASKED_AFTER: u32 = 3;
/// And after this many it is given up. A crowded machine may be slow to answer, and a false alarm costs a recovery.
const GIVEN_UP_AFTER: u32 = 15;

/// What one node's agent has heard of it.
#[derive(Default)]
pub(super) struct Liveness {
    /// Whether it has got far enough to answer orders. Before that, a program may take as long as it likes.
    listening: AtomicBool,
    heard: AtomicBool,
    ask: Notify,
}

impl Liveness {
    /// Takes note of a report, and says whether it is more than an answer to [`Liveness::ping`].
    pub fn hear(&self, report: &Report) -> bool {
        self.heard.store(true, Ordering::Relaxed);
        self.listening.fetch_or(matches!(report, Report::Status(_)), Ordering::Relaxed);
        !matches!(report, Report::Names(names) if names.is_empty())
    }

    /// Does `work`, during which nobody listens to the node.
    pub async fn excuse<T>(&self, work: impl Future<Output = T>) -> T {
        tokio::pin!(work);
        loop {
            match tokio::time::timeout(CHECK_EVERY, &mut work).await {
                Ok(done) => return done,
                Err(_) => self.heard.store(true, Ordering::Relaxed),
            }
        }
    }

    /// Waits until the node should be asked something, and gives an order that changes nothing.
    pub async fn ping(&self) -> Order {
        self.ask.notified().await;
        Order::Name(Vec::new())
    }

    /// Ends once a signal has kept the process stopped for `silence`, or it has not answered for far longer.
    pub async fn lost(&self, pid: u32, silence: Duration) -> &'static str {
        let (mut stopped, mut quiet, unit) = (Duration::ZERO, Duration::ZERO, silence.max(CHECK_EVERY * 2));
        loop {
            sleep(CHECK_EVERY).await;
            let is_unheard = !self.heard.swap(false, Ordering::Relaxed);
            stopped = if is_unheard && is_stopped(pid) { stopped + CHECK_EVERY } else { Duration::ZERO };
            let is_quiet = is_unheard && self.listening.load(Ordering::Relaxed);
            quiet = if is_quiet { quiet + CHECK_EVERY } else { Duration::ZERO };
            if stopped > silence {
                return "was stopped for too long, and was killed";
            } else if quiet > unit * GIVEN_UP_AFTER {
                return "stopped answering its agent, and was killed";
            } else if quiet > unit * ASKED_AFTER {
                self.ask.notify_one();
            }
        }
    }
}
