//! A run's age, its pace, and its totals from before it was last resumed.
//!
//! A *leg* lasts from a start or a resume until the run stops. `--time-limit` bounds its age. The record is written only now
//! and then, and machines' clocks need not agree, so each machine also keeps the age running on its own clock, and tells a new leader.

use std::time::Duration;

use ledgerline_core::NodeId;
use serde::{Deserialize, Serialize};

use crate::Time;
use crate::run::Run;

/// A run with a time limit has its record written at least this many times within the limit, and at most once a second.
/// So it gains little time even if all its machines restart.
const RECORDS_IN_A_LIMIT: u32 = 16;

/// How old a leg of a run is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Age {
    /// Tells the leg from the run's others.
    pub leg: u64,
    /// The time since the leg got its first coordinator.
    pub time: Duration,
}

/// What a machine's clock says of a run.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reading {
    /// The age now.
    pub age: Age,
    /// For each of its nodes, the age at which the node's last task ended, or else the age now.
    pub worked_until: Vec<(NodeId, Duration)>,
}

/// What the record keeps of a run's times.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Times {
    pub age: Age,
    /// The tasks of this leg that were done for the first time with all nodes at work, and how long those took.
    pub paced_tasks: u64,
    pub paced_time: Duration,
    /// How long the earlier legs computed, and how long they took in all.
    pub earlier_run: Duration,
    pub earlier_total: Duration,
}

impl Times {
    /// The times at the start of the next leg, if this one has computed for `ran_for`.
    pub fn resumed(&self, ran_for: Duration) -> Self {
        Self {
            age: Age { leg: self.age.leg + 1, time: Duration::ZERO },
            earlier_run: self.earlier_run + ran_for,
            earlier_total: self.earlier_total + self.age.time.max(ran_for),
            ..Self::default()
        }
    }

    pub fn seconds_a_task(&self) -> Option<f64> {
        (self.paced_tasks > 0).then(|| self.paced_time.as_secs_f64() / self.paced_tasks as f64)
    }
}

/// Keeps the record's [`Times`] up to date.
pub(crate) struct Timer {
    /// The time up to which the record's age counts.
    aged_until: Time,
    /// The age in the record that this coordinator was given, and for how long the run had computed by then.
    inherited: (Duration, Option<Duration>),
    /// The age at which the record was last written for the time limit's sake.
    recorded: Duration,
    /// The most tasks that have been done, and since when, unless the run has been held up since.
    most_done: u64,
    most_since: Option<Time>,
}

impl Timer {
    pub fn new(run: &mut Run) -> Self {
        // Releases up to 0.5.0 stored no age.
        let (ran_for, age) = (run.record.ran_for, &mut run.record.times.age.time);
        *age = ran_for.unwrap_or_default().max(*age);
        let (inherited, recorded) = ((*age, ran_for), *age);
        Self { aged_until: run.now(), inherited, recorded, most_done: run.record.floor(), most_since: None }
    }

    pub fn age(&self, run: &Run, now: Time) -> Age {
        let age = run.record.times.age;
        Age { time: age.time + now.saturating_sub(self.aged_until), ..age }
    }

    fn advance(&mut self, run: &mut Run) {
        (run.record.times.age, self.aged_until) = (self.age(run, run.now()), run.now());
    }

    /// Takes in the time that has passed since the inherited record was written. `Record::ran_for` must be up to date.
    pub fn hear(&mut self, run: &mut Run, reading: &Reading) {
        self.advance(run);
        let (age, (age_before, ran_before)) = (&mut run.record.times.age, self.inherited);
        if reading.age.leg != age.leg {
            return;
        }
        age.time = age.time.max(reading.age.time);
        let worked = reading.worked_until.iter().filter(|(node, _)| *node < run.layout().nodes()).map(|it| it.1).max();
        let ran_for = ran_before.zip(worked).map(|(before, worked)| before + worked.saturating_sub(age_before));
        run.record.ran_for = run.record.ran_for.max(ran_for);
    }

    /// Fails the run at its time limit, and notes its pace unless it `is_stalled`.
    pub fn poll(&mut self, run: &mut Run, is_stalled: bool) {
        self.advance(run);
        self.note_pace(run, is_stalled);
        let (Some(limit), age, now) = (run.config.time_limit, run.record.times.age.time, run.now()) else { return };
        // A program may go on after its last task, and delivers when it exits. Then the results may still be gathered.
        if run.clock.due(now + limit.saturating_sub(age)) {
            if !run.all_delivered() {
                run.fail(format!("the run has reached its --time-limit of {} s", limit.as_secs_f64()));
            }
            return;
        }
        let interval = (limit / RECORDS_IN_A_LIMIT).max(Duration::from_secs(1));
        if age >= self.recorded + interval {
            self.recorded = age;
            run.outbox.record_changed();
        }
        run.clock.wake_at(now + (self.recorded + interval - age));
    }

    /// A stall, a recovery and the work that is done again say nothing of how long the rest will take.
    fn note_pace(&mut self, run: &mut Run, is_stalled: bool) {
        let (done, now) = (run.nodes.tally.tasks_done, run.now());
        if is_stalled || !run.has_begun() || !run.nodes.all_running() || run.is_resharding() || done < self.most_done {
            self.most_since = None;
        } else if done > self.most_done {
            if let Some(since) = self.most_since {
                run.record.times.paced_time += now - since;
                run.record.times.paced_tasks += done - self.most_done;
            }
            (self.most_done, self.most_since) = (done, Some(now));
        } else {
            self.most_since.get_or_insert(now);
        }
    }

    pub fn begin(&mut self, now: Time) {
        self.most_since = Some(now);
    }
}
