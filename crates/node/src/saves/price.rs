//! Measures the time that a save takes from the run.
//!
//! Tasks go on during a save, but they wait for pinned versions, share cores with it and queue behind it on the network.
//! All of that shows as less kernel work a second than in the pause before the save.

use std::time::Duration;

use ledgerline_core::control::{Order, Pace};

/// The part of the price that the newest save decides. One measurement alone follows the program's own ups and downs.
const NEWEST_WEIGHT: f64 = 0.4;

/// A node's counters at one time.
#[derive(Clone, Copy)]
pub(crate) struct Reading {
    pub at: Duration,
    pub kernel_time: Duration,
    pub pace: Pace,
}

impl Reading {
    /// Kernel work a second since `earlier`, if any kernel has ended. A kernel that shares its core does less.
    fn rate_since(&self, earlier: &Self) -> Option<f64> {
        let speed = (self.pace.work - earlier.pace.work) as f64 / (self.pace.nanos - earlier.pace.nanos) as f64;
        let load = (self.kernel_time - earlier.kernel_time).div_duration_f64(self.at - earlier.at);
        Some(speed * load).filter(|rate| rate.is_normal())
    }
}

#[derive(Default)]
pub(crate) struct PriceMeter {
    pause_began: Option<Reading>,
    /// The start of the save that is under way, and the rate of work before it.
    save_began: Option<(Reading, f64)>,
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
                    let slowdown = (1.0 - now.rate_since(&began).unwrap_or(0.0) / usual).max(-1.0);
                    let seconds = slowdown * (now.at - began.at).as_secs_f64();
                    self.seconds = Some(self.seconds.map_or(seconds, |old| old + (seconds - old) * NEWEST_WEIGHT));
                }
                self.pause_began = Some(now);
            }
            // A node has restarted, and the wait for it is no save's doing.
            Order::Peers(_) => (self.pause_began, self.save_began) = (None, None),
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

    /// Each order comes with the seconds on the clock, in kernels, and of processor time in kernels.
    fn price(orders: &[(Order, [u64; 3])]) -> Option<i64> {
        let mut meter = PriceMeter::default();
        for &(ref order, [at, in_kernels, work]) in orders {
            let (at, kernel_time) = (Duration::from_secs(at), Duration::from_secs(in_kernels));
            meter.note(order, Reading { at, kernel_time, pace: Pace { nanos: in_kernels, work } });
        }
        meter.micros()
    }

    #[test]
    fn a_save_costs_the_time_that_kernels_waited_or_had_no_core() {
        let ending = |end| price(&[(Order::Go, [0; 3]), (Order::Save(1), [5, 10, 10]), (COMMITTED, end)]);
        assert_eq!(ending([15, 30, 30]), Some(0));
        assert_eq!(ending([15, 28, 28]), Some(1_000_000));
        assert_eq!(ending([15, 30, 26]), Some(2_000_000));
        assert_eq!(ending([15, 10, 10]), Some(10_000_000));
    }

    #[test]
    fn a_save_across_a_restart_is_not_priced() {
        let (save, restart) = ((Order::Save(1), [5, 10, 10]), (Order::Peers(Vec::new()), [6, 12, 12]));
        assert_eq!(price(&[(Order::Go, [0; 3]), save, restart, (COMMITTED, [15, 12, 12])]), None);
    }
}
