//! Narrows the walk's window while its unfinished tasks hold much memory.
//!
//! A task keeps its arguments, and whatever its closure captured, until it has run. No language says how large those
//! are, so the heap is measured instead. When it has grown too much, the walk waits for its tasks, and the memory that
//! they give back shows how many fit. Tiles are not on the heap, and don't count.
//!
//! A program's own allocator says nothing, so all other resident memory counts as its heap. It may keep what the tasks
//! free. That shows in the next round, when more tasks fit before the same growth, and the window then stays that wide.

use std::time::Duration;

use ledgerline_node::WIDEST_WINDOW;
use rustix::time::{ClockId, Timespec, clock_gettime};

/// How much the heap may grow under the window.
const BUDGET: i64 = 32 << 20;
/// Measuring a fragmented heap is slow, so the next measurement waits until the process has used this many times as
/// much CPU time as the last took.
const REST: u32 = 200;
/// It comes sooner if the process's peak memory has grown by this many KiB.
const PEAK_GROWTH: i64 = 4 << 10;
/// A program's own growth can look like memory that its allocator keeps, so that is no reason for a window below this.
const LEAST_CEILING: usize = 64;

/// What the walk must do about its window.
pub enum Verdict {
    Keep,
    /// Tell the engine the new size.
    Widened,
    /// Wait for all tasks, and call [`Window::drained`].
    Drain,
}

/// The size of the window, in tasks.
pub struct Window {
    size: usize,
    /// How far the heap is above its lowest level.
    growth: i64,
    heap: i32,
    elsewhere: i64,
    elsewhere_at_drain: i64,
    /// The tasks at the last drain, if they gave nothing back.
    kept_for: Option<usize>,
    ceiling: usize,
    peak: i64,
    tick: Timespec,
    /// In the process's CPU time.
    due: Duration,
}

impl Window {
    pub fn new() -> Self {
        let (heap, elsewhere) = heap_bytes();
        Self {
            size: WIDEST_WINDOW,
            growth: 0,
            heap,
            elsewhere,
            elsewhere_at_drain: elsewhere,
            kept_for: None,
            ceiling: WIDEST_WINDOW,
            peak: 0,
            tick: Timespec::default(),
            due: Duration::ZERO,
        }
    }

    pub fn size(&self) -> usize {
        self.size
    }

    /// Measures the heap if that is due. Call it after each task.
    #[inline]
    pub fn check(&mut self) -> Verdict {
        // This clock ticks every few milliseconds, and takes a few nanoseconds to read.
        let tick = clock_gettime(ClockId::MonotonicCoarse);
        if std::mem::replace(&mut self.tick, tick) == tick {
            return Verdict::Keep;
        }
        let (used, peak) = usage();
        if used < self.due && peak < self.peak + PEAK_GROWTH {
            return Verdict::Keep;
        }
        let began = clock_gettime(ClockId::ThreadCPUTime);
        self.growth = (self.growth + self.measure()).max(0);
        let took = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime) - began).unwrap_or_default();
        (self.peak, self.due) = (peak, used + (took * REST).min(Duration::from_secs(1)));
        if self.growth > BUDGET {
            Verdict::Drain
        } else if self.growth < BUDGET / 4 && self.size < self.ceiling {
            self.size = self.ceiling.min(2 * self.size);
            Verdict::Widened
        } else {
            Verdict::Keep
        }
    }

    /// After [`Verdict::Drain`], all `tasks` have finished. If they gave little back, the growth was the program's own.
    pub fn drained(&mut self, tasks: usize) {
        let freed = -self.measure();
        let is_kept = freed <= BUDGET / 2 && self.elsewhere - self.elsewhere_at_drain > BUDGET / 2;
        let earlier = std::mem::replace(&mut self.kept_for, (is_kept && tasks > 0).then_some(tasks));
        self.elsewhere_at_drain = self.elsewhere;
        if freed > BUDGET / 2 {
            self.size = ((tasks as i64 * (BUDGET / 2) / freed) as usize).clamp(1, self.ceiling);
        } else if is_kept && earlier.is_some_and(|earlier| tasks > earlier) {
            self.ceiling = tasks.clamp(LEAST_CEILING, self.ceiling);
            self.size = self.size.min(self.ceiling);
        }
        self.growth = 0;
    }

    /// How much the heap has grown since the last measurement.
    fn measure(&mut self) -> i64 {
        let (heap, elsewhere) = (self.heap, self.elsewhere);
        (self.heap, self.elsewhere) = heap_bytes();
        i64::from(self.heap.wrapping_sub(heap)) + self.elsewhere - elsewhere
    }
}

/// The bytes that `malloc` has handed out, modulo 2^32, and the resident ones that are neither its own nor tiles.
/// `mallinfo2` doesn't wrap, but needs a newer C library.
fn heap_bytes() -> (i32, i64) {
    // SAFETY: it has no preconditions.
    let heap = unsafe { libc::mallinfo() };
    let known = heap.arena as u32 as usize + heap.hblkhd as u32 as usize + ledgerline_core::pool::private_bytes();
    (heap.uordblks.wrapping_add(heap.hblkhd), private_bytes().unwrap_or(0).saturating_sub(known) as i64)
}

/// The process's resident memory that is no file's.
fn private_bytes() -> Option<usize> {
    let counts = std::fs::read_to_string("/proc/self/statm").ok()?;
    let pages = |place| counts.split(' ').nth(place)?.parse::<usize>().ok();
    Some(pages(1)?.saturating_sub(pages(2)?) * ledgerline_core::pool::PAGE)
}

/// The CPU time that the process has used, and its peak memory in KiB.
fn usage() -> (Duration, i64) {
    // SAFETY: the struct is plain numbers, and `getrusage` only fills it.
    let usage = unsafe {
        let mut usage: libc::rusage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_SELF, &raw mut usage);
        usage
    };
    let times = [usage.ru_utime, usage.ru_stime].map(|it| Duration::new(it.tv_sec as u64, 1000 * it.tv_usec as u32));
    (times[0] + times[1], usage.ru_maxrss)
}
