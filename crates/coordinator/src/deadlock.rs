//! A run in which all nodes are idle with nothing in flight.
//!
//! Two probes that find every node idle and unchanged, with as many messages received as sent, show a deadlock.
//! The first verdict rolls the run back, which costs seconds and cures any cause that is not in the program. A run
//! that stops again without getting further fails.

use std::time::Duration;

use crate::coordinator::some_of;
use crate::{Coordinator, Time};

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
}

impl Coordinator {
    pub(crate) fn tend_deadlock(&mut self) {
        let tally = self.nodes.tally;
        let quiet = self.nodes.all_running() && tally.idle == self.nodes.count() && tally.in_flight == 0;
        if !quiet || self.nodes.all_computed() || self.record.ran_for.is_none() {
            return self.deadlock.disturb();
        }
        let (next, probes) = *self.deadlock.watch.get_or_insert((self.now + QUIET_FOR, 0));
        if probes > 0 && self.unprobed > 0 {
            return;
        }
        if probes == 2 {
            self.deadlocked(tally.tasks_done);
        } else if self.due(next) {
            self.deadlock.watch = Some((self.now + QUIET_FOR, probes + 1));
            self.probe();
        }
    }

    fn deadlocked(&mut self, tasks_done: u64) {
        let waiting = self.nodes.ids().filter(|&node| !self.nodes[node].computed).map(|node| {
            let status = &self.nodes[node].status;
            let wait = status.waits_for.first().map(|(owner, tile)| format!(" for tile {tile} of node {owner}"));
            format!("node {node} waits at position {}{}", status.prefix + 1, wait.unwrap_or_default())
        });
        let what = format!("all nodes are idle with nothing in flight: {}", some_of(waiting));
        if self.deadlock.stuck_at.replace(tasks_done).is_some_and(|before| tasks_done <= before) {
            return self.fail(format!("{what}. The nodes probably walk different lists. {}", crate::walks::ADVICE));
        }
        self.log(what);
        self.deadlock.disturb();
        self.recovery.must_roll_back = true;
    }
}
