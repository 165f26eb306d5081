//! Measures how fast a thread runs kernels, whatever they do, so that a slow machine can be told from a busy one.
//!
//! Two things make a machine slow. Its processor may be, which a fixed loop shows. And kernels may get only part of a
//! core, which shows as processor time that lags the clock.

use std::hint::black_box;
use std::time::{Duration, Instant};

use ledgerline_core::control::Pace;
use rustix::time::{ClockId, clock_gettime};

/// Reading the processor time takes two system calls, so short kernels are sampled once in this much of their time.
const SAMPLE_EVERY: Duration = Duration::from_micros(200);
/// The loop is timed once in this much sampled time. It takes about a thousandth of that.
const TIME_LOOP_EVERY: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct PaceMeter {
    unsampled: Duration,
    since_loop: Duration,
    loop_time: Duration,
}

impl PaceMeter {
    /// Runs a kernel, which gives its own duration. `usual` is about how long the thread's kernels take.
    #[inline]
    pub fn measure<T>(
        &mut self,
        usual: Duration,
        kernel: impl FnOnce() -> (T, Duration),
    ) -> (T, Duration, Option<Pace>) {
        let before = (self.unsampled + usual >= SAMPLE_EVERY).then(|| (Instant::now(), processor_time()));
        let (outcome, took) = kernel();
        self.unsampled += took;
        (outcome, took, before.map(|(began, used)| self.sample(processor_time() - used, began.elapsed())))
    }

    fn sample(&mut self, used: Duration, passed: Duration) -> Pace {
        self.unsampled = Duration::ZERO;
        self.since_loop += passed;
        if self.loop_time.is_zero() || self.since_loop >= TIME_LOOP_EVERY {
            (self.loop_time, self.since_loop) = (time_loop(), Duration::ZERO);
        }
        Pace { nanos: passed.as_nanos() as u64, work: (used.as_nanos() * 1000 / self.loop_time.as_nanos()) as u64 }
    }
}

fn processor_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}

/// The best of a few tries, which leaves out interruptions.
fn time_loop() -> Duration {
    let once = |_| {
        let (began, mut lanes) = (Instant::now(), black_box([1.0_f32; 48]));
        for _ in 0..1500 {
            lanes = lanes.map(|lane| lane * 0.5 + 1.0);
        }
        black_box(lanes);
        began.elapsed()
    };
    (0..3).map(once).min().unwrap_or_default().max(Duration::from_nanos(1))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_without_the_processor_is_no_work() {
        let mut meter = PaceMeter::default();
        let mut speed = |kernel: fn()| {
            let pace = meter.measure(SAMPLE_EVERY, || (kernel(), Duration::ZERO)).2.unwrap();
            pace.work as f64 / pace.nanos as f64
        };
        let computing = (0..20).map(|_| speed(|| _ = time_loop())).fold(0.0, f64::max);
        assert!(speed(|| std::thread::sleep(Duration::from_millis(200))) < computing / 4.0);
    }
}
