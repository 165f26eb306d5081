//! The end of a run: its final counters, its time, and the gathering of its results.

use std::time::Duration;

use ledgerline_core::control::WalkEnd;

use crate::run::Run;
use crate::{Action, Outcome, Time};

#[derive(Default)]
pub(crate) struct Collection {
    /// The time up to which `Record::ran_for` counts.
    timed_until: Time,
    /// When the last task ended, unless work has been lost since.
    computed_at: Option<Time>,
    /// Whether the nodes have been asked for their final counters, and then for their parts.
    counting: bool,
    collecting: bool,
    /// The list whose parts were last asked for. They may still arrive after their nodes have been restarted.
    list: Option<WalkEnd>,
}

impl Collection {
    pub fn start_timing(&mut self, now: Time) {
        self.timed_until = now;
    }

    /// How long the run has computed, if it has begun.
    pub fn ran_for(&self, run: &Run, now: Time) -> Option<Duration> {
        let until = self.computed_at.unwrap_or(if run.outcome().is_some() { run.now() } else { now });
        Some(run.record.ran_for? + until.saturating_sub(self.timed_until))
    }

    /// The list that a complete run's results are of.
    pub fn complete_list(&self, run: &Run) -> Option<WalkEnd> {
        self.list.filter(|_| run.outcome() == Some(&Outcome::Complete))
    }

    /// Brings the record's time up to date. A repair's time is not the run's.
    pub fn record_time(&mut self, run: &mut Run) {
        if !run.repairs {
            run.record.ran_for = self.ran_for(run, run.now());
        }
        self.timed_until = run.now();
    }

    pub fn all_computed(&mut self, now: Time) {
        self.computed_at.get_or_insert(now);
    }

    pub fn node_restarted(&mut self) {
        *self = Self { timed_until: self.timed_until, list: self.list, ..Self::default() };
    }

    /// A machine or a new process may have missed the request for final counters.
    pub fn count_again(&mut self) {
        self.counting = false;
    }

    pub fn poll(&mut self, run: &mut Run) {
        // A process beyond the layout may be restarting, and would miss the probe.
        if self.collecting || !run.all_computed() || !run.nodes.all_running() {
            return;
        }
        // A node goes on sending after its own last task, so its counters are final only once all have finished.
        if !std::mem::replace(&mut self.counting, true) {
            run.probe();
        }
        if run.is_probed() && run.all_delivered() {
            (self.collecting, self.list) = (true, run.walks.end());
            let parts = (0..run.layout().nodes()).filter_map(|node| Some((run.machine_of(node)?, run.instance(node))));
            run.outbox.push(Action::Collect(parts.collect()));
        }
    }
}
