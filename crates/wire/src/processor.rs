//! How fast this machine computes, by a fixed loop.

use std::hint::black_box;
use std::time::{Duration, Instant};

use ledgerline_core::control::{CHECKUP_TIME, Pace};
use rustix::time::{ClockId, clock_gettime};

/// The processor time that this thread has used.
pub fn used() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}

fn run_loop() {
    let mut lanes = black_box([1.0_f32; 48]);
    for _ in 0..1500 {
        lanes = lanes.map(|lane| lane * 0.5 + 1.0);
    }
    black_box(lanes);
}

/// How long the loop takes. It is the best of a few tries, which leaves out interruptions.
pub fn time_loop() -> Duration {
    let once = |_| {
        let began = Instant::now();
        run_loop();
        began.elapsed()
    };
    (0..3).map(once).min().unwrap_or_default().max(Duration::from_nanos(1))
}

/// Runs the loop for [`CHECKUP_TIME`]. Unlike a kernel, it never waits by choice.
pub fn check_up() -> Pace {
    let (began, before, mut work) = (Instant::now(), used(), 0);
    while began.elapsed() < CHECKUP_TIME {
        run_loop();
        work += 1000;
    }
    Pace { given: (used() - before).as_nanos() as u64, nanos: began.elapsed().as_nanos() as u64, work }
}
