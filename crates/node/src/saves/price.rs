//! Measures the time that a save takes from the run.
//!
//! Tasks go on during a save, but they wait for pinned versions, share cores with it and queue behind it on the network.
//! All of that shows as less work a second than in the pause before the save.

use std::time::Duration;

use ledgerline_core::control::{Order, Pace};

/// The part of the price that the newest save decides. One measurement alone follows the program's own ups and downs.
const NEWEST_WEIGHT: f64 = 0.4;
/// Tasks whose mean times differ by less than this factor are taken to be the same kind of work.
const ALIKE: f64 = 1.25;

/// A node's counters at one time.
#[derive(Clone, Copy)]
pub(crate) struct Reading {
    pub at: Duration,
    pub tasks: u64,
    pub kernel_time: Duration,
    pub pace: Pace,
}

impl Reading {
    /// Nothing, unless a kernel has ended since `earlier`.
    fn rate_since(&self, earlier: &Self) -> Option<Rate> {
        let speed = (self.pace.work - earlier.pace.work) as f64 / (self.pace.nanos - earlier.pace.nanos) as f64;
        let load = (self.kernel_time - earlier.kernel_time).div_duration_f64(self.at - earlier.at);
        let tasks = self.tasks.saturating_sub(earlier.tasks) as f64 / (self.at - earlier.at).as_secs_f64();
        (tasks.is_normal() && load.is_normal()).then_some(Rate { tasks, load, speed })
    }
}

/// How fast a node works.
#[derive(Clone, Copy)]
struct Rate {
    /// Tasks a second.
    tasks: f64,
    /// How many workers are in kernels, on average.
    load: f64,
    /// How fast their cores are, and how much of them they get. It is not a number if no kernel was sampled.
    speed: f64,
}

impl Rate {
    /// Tasks are the truest measure, since they also slow down when a save shares their caches. But if the program has
    /// gone on to other tasks, only the processor time that they get can be compared.
    fn part_of(&self, usual: &Self) -> f64 {
        let (tasks, load, speed) = (self.tasks / usual.tasks, self.load / usual.load, self.speed / usual.speed);
        if (1.0 / ALIKE..ALIKE).contains(&(load / tasks)) {
            tasks
        } else {
            load * if speed.is_normal() { speed } else { 1.0 }
        }
    }
}

#[derive(Default)]
pub(crate) struct PriceMeter {
    pause_began: Option<Reading>,
    /// The start of the save that is under way, and the rate of work before it.
    save_began: Option<(Reading, Rate)>,
    seconds: Option<f64>,
}

impl PriceMeter {
    pub fn note(&mut self, order: &Order, now: Reading) {
        match order {
            Order::Go => self.pause_began = Some(now),
            Order::Save(_) => {
                self.save_began = self.pause_began.take().and_then(|began| Some((now, now.rate_since(&began)?)));
            }
            Order::Committed(_) => {
                if let Some((began, usual)) = self.save_began.take() {
                    let slowdown = (1.0 - now.rate_since(&began).map_or(0.0, |rate| rate.part_of(&usual))).max(-1.0);
                    let seconds = slowdown * (now.at - began.at).as_secs_f64();
                    // A run's first seconds are slow, which can make its first save look like a gain.
                    self.seconds = Some(
                        self.seconds
                            .filter(|&old| old > 0.0)
                            .map_or(seconds, |old| old + (seconds - old) * NEWEST_WEIGHT),
                    );
                }
                self.pause_began = Some(now);
            }
            // A node has restarted, or tiles change nodes, and the wait for that is no save's doing.
            Order::Peers(_) | Order::Release(_) => (self.pause_began, self.save_began) = (None, None),
            _ => {}
        }
    }

    /// See [`Status::save_price_micros`](ledgerline_core::control::Status::save_price_micros).
    pub fn micros(&self) -> Option<i64> {
        self.seconds.map(|seconds| (seconds * 1e6).round() as i64)
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_core::SaveId;

    use super::*;

    const COMMITTED: Order = Order::Committed(SaveId { epoch: 1, number: 1 });

    /// Each order comes with the seconds on the clock, the tasks, and the seconds in kernels and on a core in them.
    fn price(orders: &[(Order, [u64; 4])]) -> Option<i64> {
        let mut meter = PriceMeter::default();
        for &(ref order, [at, tasks, in_kernels, work]) in orders {
            let (at, kernel_time) = (Duration::from_secs(at), Duration::from_secs(in_kernels));
            meter.note(order, Reading { at, tasks, kernel_time, pace: Pace { nanos: in_kernels, given: 0, work } });
        }
        meter.micros()
    }

    fn ending(end: [u64; 4]) -> Option<i64> {
        price(&[(Order::Go, [0; 4]), (Order::Save(1), [5, 100, 10, 10]), (COMMITTED, end)])
    }

    #[test]
    fn a_save_costs_the_tasks_that_were_not_done() {
        assert_eq!(ending([15, 300, 30, 30]), Some(0));
        assert_eq!(ending([15, 280, 28, 28]), Some(1_000_000));
        assert_eq!(ending([15, 280, 30, 30]), Some(1_000_000));
        assert_eq!(ending([15, 100, 10, 10]), Some(10_000_000));
    }

    #[test]
    fn among_other_tasks_it_costs_the_time_that_kernels_waited_or_had_no_core() {
        assert_eq!(ending([15, 110, 30, 30]), Some(0));
        assert_eq!(ending([15, 900, 28, 28]), Some(1_000_000));
        assert_eq!(ending([15, 110, 30, 26]), Some(2_000_000));
    }

    #[test]
    fn a_save_across_a_restart_is_not_priced() {
        let (save, restart) = ((Order::Save(1), [5, 100, 10, 10]), (Order::Peers(Vec::new()), [6, 120, 12, 12]));
        assert_eq!(price(&[(Order::Go, [0; 4]), save, restart, (COMMITTED, [15, 120, 12, 12])]), None);
    }
}
