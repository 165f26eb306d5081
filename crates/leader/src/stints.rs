//! A run's time from one start to the next stop. The queue may have it save and stop, and start it again later.

use std::cell::LazyCell;
use std::time::Duration;

use ledgerline_api::RunId;
use ledgerline_api::options::LONGEST;
use ledgerline_coordinator::{Record, State, View};
use ledgerline_queue::{Demand, Leeway, Pace, Reading, Why};
use ledgerline_registry::Registry;
use tokio::time::Instant;

use super::runner::{Input, SLIGHT_MEMORY};
use super::{Live, schedule};

/// What a change of size costs besides its saves and starts: the commits, and stopping the nodes.
const OVERHEAD: Duration = Duration::from_secs(1);
/// If a run that gives way to a higher priority has not saved by then, the other starts beside it, memory permitting.
const SHARES_CORES_AFTER: Duration = Duration::from_secs(2);
/// If it has not saved by then, or after this many times as long as its last save took, it stops with the save before.
const SAVE_LIMIT: (Duration, u32) = (Duration::from_secs(60), 4);

/// What this leader has seen of a run since it last started.
pub struct Stint {
    launched: Instant,
    /// The tasks that were saved by then.
    saved: u64,
    /// Whether it began with another node count, so that its start was a whole change of size.
    was_resized: bool,
    /// When it first got beyond those tasks, and how far through its work that was.
    began: Option<(Instant, f64)>,
    /// The newest, while it is at work.
    reading: Option<Reading>,
    is_stopping: bool,
    /// Since when a run of higher priority has waited for it to stop.
    pressed_since: Option<Instant>,
}

impl Stint {
    pub fn new(record: Option<&Record>, was_resized: bool) -> Self {
        let saved = record.map_or(0, Record::floor);
        Self {
            launched: Instant::now(),
            saved,
            was_resized,
            began: None,
            reading: None,
            is_stopping: false,
            pressed_since: None,
        }
    }

    pub fn note(&mut self, view: &View) {
        if self.began.is_none() && view.state == State::Running && view.tasks_done > self.saved {
            self.began = view.fraction().map(|fraction| (Instant::now(), fraction));
        }
        let busy = Duration::from_micros(view.counters.busy_micros);
        let done =
            view.fraction().filter(|_| self.began.is_some() && view.state == State::Running && view.error.is_none());
        // A view may be older than it seems, unless its figures have just changed.
        let unchanged = self.reading.filter(|reading| reading.busy == busy);
        self.reading = done.map(|done| unchanged.unwrap_or(Reading { at: self.launched.elapsed(), busy, done }));
    }

    /// How far it had got when that last changed, if it is at work.
    pub fn reading(&self) -> Option<Reading> {
        self.reading.filter(|_| !self.is_stopping)
    }

    /// For how long a run of higher priority has waited for this one to stop, without a break.
    fn press(&mut self, is_pressed: bool, now: Instant) -> Duration {
        self.pressed_since = is_pressed.then(|| self.pressed_since.unwrap_or(now));
        self.pressed_since.map_or(Duration::ZERO, |since| now - since)
    }

    /// The run's pace at its present size.
    pub fn pace(&self, view: &View) -> Option<Pace> {
        let ((since, from), done) = (self.began?, view.fraction().filter(|_| view.state == State::Running)?);
        let ran = since.elapsed();
        // A run that has barely begun can look endless.
        let left = Duration::try_from_secs_f64(ran.as_secs_f64() * (1.0 - done).max(0.0) / (done - from)).ok();
        Some(Pace { ran, left: left.filter(|&left| left <= LONGEST)? })
    }

    /// No run is resized until all machines are known to be up or lost.
    pub fn leeway(&self, demand: &Demand, view: &View, is_settled: bool) -> Leeway {
        let is_running = view.state == State::Running;
        if self.is_stopping {
            return Leeway::Stopping;
        } else if demand.never_saves || is_running && view.can_not_save {
            return Leeway::None;
        }
        match self.began.filter(|_| is_running && is_settled && view.error.is_none() && view.tasks_saved > 0) {
            Some((began, _)) => {
                let (start, save) = (began - self.launched, save_time(view));
                Leeway::Resizes(OVERHEAD + save + if self.was_resized { start } else { start * 2 + save })
            }
            None => Leeway::Stops,
        }
    }
}

fn save_time(view: &View) -> Duration {
    Duration::from_secs_f64(view.save_seconds.unwrap_or(0.0))
}

impl Live {
    /// Has a run save, stop and join the queue again.
    pub(super) fn ask_to_stop(&mut self, run: RunId, why: Why) {
        let Some(active) = self.runs.get_mut(&run).filter(|active| !active.repairs) else { return };
        active.stint.is_stopping = true;
        active.tell(Input::GiveWay(match why {
            Why::Priority(other) => format!("saving, to give way to run {other}, which has a higher priority"),
            Why::Share(other) => format!("saving, to leave run {other} its share of the cores"),
            Why::Waste => "saving, to go on with fewer cores, since it mostly waits for messages".into(),
            Why::Growth => "saving, to go on with more cores".into(),
        }));
    }

    /// Sends the runs back to the queue that have lost the machines for a node count which it gave them.
    pub(super) fn undo_resizes(&self, registry: &Registry) {
        let machines = LazyCell::new(|| self.machines(registry));
        for (&id, active) in self.runs.iter().filter(|(_, active)| active.stint.was_resized && !active.repairs) {
            let Some(run) = registry.runs.get(&id).filter(|run| run.spec.options.fit_to.is_some()) else { continue };
            let kept = machines.count_to_keep(&schedule::demand(id, run));
            if let Some(nodes) = kept.filter(|&nodes| nodes != run.spec.options.nodes && machines.is_settled) {
                active
                    .tell(Input::Requeue(format!("going back to {nodes} nodes: too few machines are up for a change")));
            }
        }
    }

    /// Keeps a slow save from holding up a run of higher priority.
    pub(super) fn hurry_slow_savers(&mut self, registry: &Registry) {
        for (id, active) in self.runs.iter_mut().filter(|(_, active)| active.stint.is_stopping) {
            // Once the other run has started beside it, or is gone, nobody would gain by the loss of its work.
            let is_pressed =
                registry.runs.get(id).is_some_and(|run| self.intent.is_pressing(registry.priority_of(run)));
            let pressed_for = active.stint.press(is_pressed && !active.made_way, Instant::now());
            let is_slight = active.view.counters.peak_memory_bytes <= active.demand.node_size.memory / SLIGHT_MEMORY;
            if pressed_for >= SHARES_CORES_AFTER && is_slight {
                active.made_way = true;
                self.used.take();
            } else if pressed_for >= SAVE_LIMIT.0.max(save_time(&active.view) * SAVE_LIMIT.1) {
                active.tell(Input::StopIsOverdue);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_whose_save_is_overdue_gives_way_and_one_that_can_not_save_does_not() {
        let leeway = |can_not_save| {
            let view = View { state: State::Running, error: Some("no save".into()), can_not_save, ..View::default() };
            Stint::new(None, false).leeway(&Demand::default(), &view, true)
        };
        assert!(matches!([false, true].map(leeway), [Leeway::Stops, Leeway::None]));
    }

    #[test]
    fn the_time_for_a_last_save_runs_only_while_a_higher_run_waits() {
        let (mut stint, start) = (Stint::new(None, false), Instant::now());
        let looks = [(true, 0), (true, 3), (false, 4), (false, 100), (true, 101), (true, 102)];
        let pressed = looks.map(|(is_pressed, at)| stint.press(is_pressed, start + Duration::from_secs(at)).as_secs());
        assert_eq!(pressed, [0, 3, 0, 0, 0, 1]);
    }
}
