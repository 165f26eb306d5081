//! Where a node's time went over the whole run, however few of its events the trace keeps.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use ledgerline_core::TileId;
use serde_json::{Value, json};

/// So many of the last arrivals and pauses are kept, for the tasks that have begun and are still to be recorded.
const RECENT: usize = 1024;

/// The calls of one kernel.
struct Calls {
    count: u64,
    took: Duration,
    longest: Duration,
    first_began: Instant,
    last_ended: Instant,
}

/// A time in which no worker ran a kernel, and the last tile that arrived in it.
struct Pause {
    from: Instant,
    until: Instant,
    ended_by: Option<TileId>,
}

#[derive(Default)]
pub struct Totals {
    kernels: BTreeMap<&'static str, Calls>,
    arrivals: VecDeque<(Instant, TileId)>,
    /// A task that is still running may turn out to cover these.
    pauses: VecDeque<Pause>,
    settled: BTreeMap<Option<TileId>, Duration>,
    last_ended: Option<Instant>,
}

impl Totals {
    /// Tasks are given in the order in which they end.
    pub fn task(&mut self, kernel: &'static str, began: Instant, ended: Instant) {
        let none =
            Calls { count: 0, took: Duration::ZERO, longest: Duration::ZERO, first_began: began, last_ended: ended };
        let (calls, took) = (self.kernels.entry(kernel).or_insert(none), ended - began);
        *calls = Calls {
            count: calls.count + 1,
            took: calls.took + took,
            longest: calls.longest.max(took),
            first_began: calls.first_began.min(began),
            last_ended: ended,
        };
        let mut idle_from = self.last_ended.replace(ended);
        while let Some(covered) = self.pauses.pop_back_if(|pause| pause.until > began) {
            idle_from = Some(covered.from);
        }
        if let Some(from) = idle_from.filter(|&from| from < began) {
            let last = self.arrivals.iter().rev().find(|(at, _)| *at <= began).filter(|(at, _)| *at > from);
            self.pauses.push_back(Pause { from, until: began, ended_by: last.map(|&(_, tile)| tile) });
        }
        self.settle(RECENT);
    }

    pub fn arrival(&mut self, tile: TileId, at: Instant) {
        if self.arrivals.len() == RECENT {
            self.arrivals.pop_front();
        }
        self.arrivals.push_back((at, tile));
    }

    fn settle(&mut self, but: usize) {
        for pause in self.pauses.drain(..self.pauses.len().saturating_sub(but)) {
            *self.settled.entry(pause.ended_by).or_default() += pause.until - pause.from;
        }
    }

    /// In seconds, with moments as `clock` gives them.
    pub fn finish(&mut self, clock: impl Fn(Instant) -> Duration) -> Value {
        self.settle(0);
        let kernels = self.kernels.iter().map(|(&name, calls)| {
            let [took, longest, began, ended] =
                [calls.took, calls.longest, clock(calls.first_began), clock(calls.last_ended)]
                    .map(|it| it.as_secs_f64());
            (name, json!({"calls": calls.count, "seconds": took, "longest": longest, "began": began, "ended": ended}))
        });
        let pauses = self.settled.iter().map(|(tile, time)| (tile, time.as_secs_f64()));
        json!({"kernels": Value::from_iter(kernels), "pauses": Vec::from_iter(pauses)})
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pause_is_a_time_that_no_task_covers_and_is_put_down_to_its_last_arrival() {
        let (start, mut totals) = (Instant::now(), Totals::default());
        let at = |seconds| start + Duration::from_secs(seconds);
        totals.task("short", at(0), at(1));
        totals.arrival(7, at(2));
        totals.arrival(8, at(5));
        totals.task("short", at(6), at(7));
        totals.task("short", at(8), at(9));
        totals.task("long", at(3), at(10));
        totals.task("short", at(15), at(16));
        let totals = totals.finish(|moment| moment - start);
        assert_eq!(totals["pauses"], json!([[null, 5.0], [7, 2.0]]));
        assert_eq!(
            totals["kernels"]["short"],
            json!({"calls": 4, "seconds": 4.0, "longest": 1.0, "began": 0.0, "ended": 16.0})
        );
    }
}
