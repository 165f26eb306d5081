//! Narrows the walk's window while its unfinished tasks hold much memory.
//!
//! A task keeps its arguments, and whatever its closure captured, until it has run. No language says how large those
//! are, so the heap is measured instead. When it has grown too much, the walk waits for its tasks, and the memory that
//! they give back shows how many fit. Tiles are not on the heap, and don't count.

use std::time::{Duration, Instant};

use ledgerline_node::WIDEST_WINDOW;
use rustix::time::{ClockId, Timespec, clock_gettime};

/// How much the heap may grow under the window.
const BUDGET: i64 = 32 << 20;
/// Measuring a fragmented heap is slow, so the next measurement waits this many times as long as the last took.
const REST: u32 = 200;
/// It comes sooner if the process's peak memory has grown by this many KiB.
const PEAK_GROWTH: i64 = 4 << 10;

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
    peak: i64,
    tick: Timespec,
    due: Instant,
}

impl Window {
    pub fn new() -> Self {
        Self {
            size: WIDEST_WINDOW,
            growth: 0,
            heap: heap_bytes(),
            peak: 0,
            tick: Timespec::default(),
            due: Instant::now(),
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
        let (began, peak) = (Instant::now(), peak_kib());
        if began < self.due && peak < self.peak + PEAK_GROWTH {
            return Verdict::Keep;
        }
        self.growth = (self.growth + self.measure()).max(0);
        (self.peak, self.due) = (peak, began + (began.elapsed() * REST).min(Duration::from_secs(1)));
        if self.growth > BUDGET {
            Verdict::Drain
        } else if self.growth < BUDGET / 4 && self.size < WIDEST_WINDOW {
            self.size = WIDEST_WINDOW.min(2 * self.size);
            Verdict::Widened
        } else {
            Verdict::Keep
        }
    }

    /// After [`Verdict::Drain`], all `tasks` have finished. If they gave little back, the growth was the program's own.
    pub fn drained(&mut self, tasks: usize) {
        let freed = -self.measure();
        if freed > BUDGET / 2 {
            self.size = ((tasks as i64 * (BUDGET / 2) / freed) as usize).clamp(1, WIDEST_WINDOW);
        }
        self.growth = 0;
    }

    /// How much the heap has grown since the last measurement.
    fn measure(&mut self) -> i64 {
        let before = std::mem::replace(&mut self.heap, heap_bytes());
        self.heap.wrapping_sub(before).into()
    }
}

/// The bytes that `malloc` has handed out, modulo 2^32. `mallinfo2` doesn't wrap, but needs a newer C library.
fn heap_bytes() -> i32 {
    // SAFETY: it has no preconditions.
    let heap = unsafe { libc::mallinfo() };
    heap.uordblks.wrapping_add(heap.hblkhd)
}

fn peak_kib() -> i64 {
    // SAFETY: the struct is plain numbers, and `getrusage` only fills it.
    unsafe {
        let mut usage: libc::rusage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_SELF, &raw mut usage);
        usage.ru_maxrss
    }
}
