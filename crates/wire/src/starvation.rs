//! How much longer than usual to wait for others, while this process is starved of cores.
//!
//! Processes that share a few cores among hundreds are all late at once. Each time-out then costs handshakes, elections
//! and restarts, which starve them more. The kernel counts how long a thread has waited for a core, and a partition, a
//! pause or a death adds nothing to that.

use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

const SAMPLE_EVERY: Duration = Duration::from_millis(500);
const HALF_LIFE: Duration = Duration::from_secs(4);
/// A machine that is merely busy gives a thread a core within this time. Each further one adds a time-out's length.
const USUAL_WAIT: Duration = Duration::from_millis(5);
/// The most that a time-out is multiplied by.
pub const MOST: u32 = 16;
/// A few turns prove nothing, so this many prompt ones are added.
const ASSUMED_TURNS: f64 = 10.0;

#[derive(Default)]
struct Meter {
    /// The nanoseconds waited, and the turns on a core: in all, and lately.
    totals: [u64; 2],
    recent: [f64; 2],
}

impl Meter {
    fn add(&mut self, totals: [u64; 2], after: Duration) {
        let kept = 0.5_f64.powf(after.div_duration_f64(HALF_LIFE));
        self.recent = [0, 1].map(|it| self.recent[it] * kept + totals[it].saturating_sub(self.totals[it]) as f64);
        self.totals = totals;
    }

    fn stretch(&self) -> u32 {
        let waits = self.recent[0] / (self.recent[1] + ASSUMED_TURNS) / USUAL_WAIT.as_nanos() as f64;
        (waits as u32).saturating_sub(1).clamp(1, MOST)
    }
}

/// What to multiply time-outs by, from 1 to [`MOST`]. It goes by the main thread.
pub fn stretch() -> u32 {
    static METER: Mutex<Option<(Instant, Meter)>> = Mutex::new(None);
    let mut meter = METER.lock().unwrap_or_else(PoisonError::into_inner);
    let age = meter.as_ref().map_or(SAMPLE_EVERY, |(read, _)| read.elapsed());
    let (read, meter) = meter.get_or_insert_with(|| (Instant::now(), Meter::default()));
    if age >= SAMPLE_EVERY {
        *read = Instant::now();
        meter.add(totals().unwrap_or(meter.totals), age);
    }
    meter.stretch()
}

/// Sleeps for `time`, multiplied by the [`stretch`] at its end.
pub async fn sleep(time: Duration) {
    for slept in 1.. {
        tokio::time::sleep(time).await;
        if slept >= stretch() {
            return;
        }
    }
}

fn totals() -> Option<[u64; 2]> {
    let text = std::fs::read_to_string("/proc/self/schedstat").ok()?;
    let mut counts = text.split_whitespace().skip(1).flat_map(str::parse);
    Some([counts.next()?, counts.next()?])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_lasting_starvation_stretches_time_outs_and_only_while_it_lasts() {
        let mut meter = Meter::default();
        let after = [(30, 3), (1, 30), (30, 42), (30, 900), (60, 0)].map(|(seconds, wait_ms): (u32, u64)| {
            for _ in 0..seconds {
                meter.add([meter.totals[0] + 10 * wait_ms * 1_000_000, meter.totals[1] + 10], Duration::from_secs(1));
            }
            meter.stretch()
        });
        assert_eq!(after, [1, 1, 6, MOST, 1]);
    }
}
