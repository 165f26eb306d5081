//! A run in which all nodes are idle with nothing in flight.
//!
//! Two probes that find every node idle and unchanged, with as many messages received as sent, show a deadlock.
//! The first verdict rolls the run back, which costs seconds and cures any cause that is not in the program. A run
//! that stops again without getting further fails.

use std::time::Duration;

use ledgerline_core::control::Status;

use crate::Time;
use crate::run::{Change, Run};
use crate::text::some_of;

/// How long all nodes must look idle before each probe.
const QUIET_FOR: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Deadlock {
    /// When the next probe is due, and how many have been sent, while nothing changes.
    watch: Option<(Time, u8)>,
    /// How many tasks were done at the last verdict.
    stuck_at: Option<u64>,
}

impl Deadlock {
    pub fn disturb(&mut self) {
        self.watch = None;
    }

    /// Takes note of a node's new status.
    pub fn compare(&mut self, old: &Status, new: &Status) {
        let activity = |status: &Status| (status.idle, status.sent, status.received, status.walked, status.counters);
        if activity(old) != activity(new) {
            self.disturb();
        }
    }

    pub fn poll(&mut self, run: &mut Run) {
        let tally = run.nodes.tally;
        let quiet = run.nodes.all_running() && run.is_all(tally.idle) && tally.in_flight == 0;
        if !quiet || run.all_computed() || !run.has_begun() || run.is_rearranging() {
            return self.disturb();
        }
        let (next, probes) = *self.watch.get_or_insert((run.now() + QUIET_FOR, 0));
        if probes > 0 && !run.is_probed() {
            return;
        }
        if probes == 2 {
            self.deadlocked(run, tally.tasks_done);
        } else if run.clock.due(next) {
            self.watch = Some((run.now() + QUIET_FOR, probes + 1));
            run.probe();
        }
    }

    fn deadlocked(&mut self, run: &mut Run, tasks_done: u64) {
        let waiting = (0..run.layout().nodes()).filter(|&node| !run.nodes[node].computed).map(|node| {
            let status = &run.nodes[node].status;
            let wait = status.waits_for.first().map(|(owner, tile)| format!(" for tile {tile} of node {owner}"));
            format!("node {node} waits at position {}{}", status.prefix + 1, wait.unwrap_or_default())
        });
        let what = format!("all nodes are idle with nothing in flight: {}", some_of(waiting));
        if self.stuck_at.replace(tasks_done).is_some_and(|before| tasks_done <= before) {
            return run.fail(format!("{what}. The nodes probably walk different lists. {}", crate::walks::ADVICE));
        }
        run.log(what);
        self.disturb();
        run.note(Change::MustRollBack);
    }
}
