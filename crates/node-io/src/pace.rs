//! Measures how fast a thread runs kernels, whatever they do, so that a slow machine can be told from a busy one.
//!
//! Two things make a machine slow. Its processor may be, which a fixed loop shows. And kernels may get only part of a
//! core, which shows as processor time that lags the clock.
//!
//! A kernel is measured at its end. A long one is also measured while it runs, since a slow machine makes it longer still.

use std::sync::Arc;
use std::time::{Duration, Instant};

use ledgerline_core::control::Pace;
use ledgerline_wire::processor::{self, time_loop};
use parking_lot::Mutex;

/// Reading the processor time takes two system calls, so short kernels are sampled once in this much of their time.
const SAMPLE_EVERY: Duration = Duration::from_micros(200);
/// The loop is timed once in this much sampled time. It takes about a thousandth of that.
const TIME_LOOP_EVERY: Duration = Duration::from_millis(20);
/// A kernel that is still running is measured once in this much of its time.
const LONG_KERNEL: Duration = Duration::from_millis(150);

/// A sampled kernel, as far as it has been measured.
struct Open {
    /// Its thread's processor clock.
    clock: libc::clockid_t,
    at: Instant,
    used: Duration,
    /// The time that the node has been told of.
    counted: Duration,
}

/// The kernels that a node's threads are in.
#[derive(Default)]
pub struct OpenKernels(Mutex<Vec<Arc<Mutex<Option<Open>>>>>);

impl OpenKernels {
    /// Measures what the long ones have done since the last call.
    pub fn measure(&self) -> Pace {
        let (mut used, mut passed) = (Duration::ZERO, Duration::ZERO);
        for slot in self.0.lock().iter() {
            // The thread lives for as long as its slot is full.
            let slot = &mut *slot.lock();
            let Some(open) = slot.as_mut().filter(|open| open.at.elapsed() >= LONG_KERNEL) else { continue };
            let Some(so_far) = read(open.clock) else { continue };
            let now = Instant::now();
            (used, passed) = (used + so_far.saturating_sub(open.used), passed + (now - open.at));
            (open.counted, open.at, open.used) = (open.counted + (now - open.at), now, so_far);
        }
        if passed.is_zero() { Pace::default() } else { pace(used, passed, time_loop()) }
    }
}

pub struct PaceMeter {
    open: Arc<Mutex<Option<Open>>>,
    unsampled: Duration,
    since_loop: Duration,
    loop_time: Duration,
}

impl PaceMeter {
    pub fn new(all: &OpenKernels) -> Self {
        let open = Arc::default();
        all.0.lock().push(Arc::clone(&open));
        Self { open, unsampled: SAMPLE_EVERY, since_loop: TIME_LOOP_EVERY, loop_time: Duration::ZERO }
    }

    /// Runs a kernel, which gives its own duration. `usual` is about how long the thread's kernels take.
    #[inline]
    pub fn measure<T>(
        &mut self,
        usual: Duration,
        kernel: impl FnOnce() -> (T, Duration),
    ) -> (T, Duration, Option<Sample>) {
        let is_sampled = self.unsampled + usual >= SAMPLE_EVERY;
        if is_sampled {
            let (at, counted) = (Instant::now(), Duration::ZERO);
            *self.open.lock() = Some(Open { clock: own_clock(), at, used: processor::used(), counted });
        }
        let (outcome, took) = kernel();
        self.unsampled += took;
        (outcome, took, is_sampled.then(|| self.sample()).flatten())
    }

    fn sample(&mut self) -> Option<Sample> {
        let Open { at, used, counted, .. } = self.open.lock().take()?;
        let (used, passed) = (processor::used().saturating_sub(used), at.elapsed());
        self.unsampled = Duration::ZERO;
        self.since_loop += passed;
        if self.since_loop >= TIME_LOOP_EVERY {
            (self.loop_time, self.since_loop) = (time_loop(), Duration::ZERO);
        }
        Some(Sample { pace: pace(used, passed, self.loop_time), counted })
    }
}

/// The last part of a kernel.
#[derive(Clone, Copy)]
pub struct Sample {
    pub pace: Pace,
    /// The time before that part, which [`OpenKernels::measure`] has given.
    pub counted: Duration,
}

fn pace(used: Duration, passed: Duration, loop_time: Duration) -> Pace {
    let work = (used.as_nanos() * 1000 / loop_time.as_nanos()) as u64;
    Pace { nanos: passed.as_nanos() as u64, given: used.as_nanos() as u64, work }
}

/// The clock by which other threads can read this one's processor time.
fn own_clock() -> libc::clockid_t {
    let mut clock = libc::CLOCK_THREAD_CPUTIME_ID;
    // SAFETY: the thread is alive, and the call only fills `clock`.
    unsafe { libc::pthread_getcpuclockid(libc::pthread_self(), &raw mut clock) };
    clock
}

fn read(clock: libc::clockid_t) -> Option<Duration> {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the call only fills `time`, and fails for a clock that is none.
    (unsafe { libc::clock_gettime(clock, &raw mut time) } == 0)
        .then(|| Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_without_the_processor_is_no_work() {
        let mut meter = PaceMeter::new(&OpenKernels::default());
        let mut speed = |kernel: fn()| {
            let pace = meter.measure(SAMPLE_EVERY, || (kernel(), Duration::ZERO)).2.unwrap().pace;
            pace.work as f64 / pace.nanos as f64
        };
        let computing = (0..20).map(|_| speed(|| _ = time_loop())).fold(0.0, f64::max);
        assert!(speed(|| std::thread::sleep(Duration::from_millis(200))) < computing / 4.0);
    }

    #[test]
    fn a_long_kernel_is_measured_while_it_runs_and_no_part_of_it_twice() {
        let (all, began, before) = (OpenKernels::default(), Instant::now(), processor::used());
        let kernel = || {
            let used = Duration::from_nanos(processor::check_up().given);
            ((used, std::thread::scope(|scope| scope.spawn(|| all.measure()).join().unwrap())), Duration::ZERO)
        };
        let ((used, early), _, rest) = PaceMeter::new(&all).measure(Duration::ZERO, kernel);
        let (rest, nanos) = (rest.unwrap(), Duration::from_nanos);
        assert!(nanos(early.given) >= used && nanos(early.nanos) == rest.counted);
        assert!(nanos(early.nanos + rest.pace.nanos) <= began.elapsed());
        assert!(nanos(early.given + rest.pace.given) <= processor::used() - before);
        assert_eq!(all.measure(), Pace::default());
    }
}
