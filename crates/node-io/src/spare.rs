//! Work that a node's workers do when it has no task for them: that of the flows which its kernels run.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use crate::pieces::this_worker;
use crate::process::Process;
use crate::team::Mates;
use crate::worker::LONGEST_POLL;

/// Work that any worker may do, and that none has to.
pub trait SpareWork: Send + Sync {
    /// Whether there is some.
    fn any(&self) -> bool;

    /// Does a little of it, unless another thread has been quicker.
    fn do_some(&self);
}

thread_local!(static WAITED: Cell<Duration> = const { Cell::new(Duration::ZERO) });

/// For a kernel that has just made spare work: calls its node's idle workers.
pub fn call_idle_workers() {
    if let Some((process, _)) = this_worker() {
        process.call_workers();
    }
}

/// For a kernel that has nothing to do until `is_over`. Its worker counts as idle for a while, and runs others' pieces.
/// If it is still not over then, `sleep` is called once.
pub fn stand_by(is_over: impl Fn() -> bool, sleep: impl FnOnce()) {
    let (began, mut helped) = (Instant::now(), Duration::ZERO);
    if let Some(mates) = Mates::of_this_thread().filter(Mates::have_cores) {
        let pieces = mates.pieces();
        crate::can_get_help(0);
        pieces.idle_workers.fetch_add(1, Relaxed);
        while !is_over() && began.elapsed() < LONGEST_POLL + helped {
            if let Some(piece) = pieces.take() {
                let taken = Instant::now();
                pieces.idle_workers.fetch_sub(1, Relaxed);
                piece.run();
                pieces.idle_workers.fetch_add(1, Relaxed);
                helped += taken.elapsed();
            }
            std::thread::yield_now();
            (0..128).for_each(|_| std::hint::spin_loop());
        }
        pieces.idle_workers.fetch_sub(1, Relaxed);
    }
    if !is_over() {
        sleep();
    }
    note_time_waited(began.elapsed().saturating_sub(helped));
}

pub(crate) fn note_time_waited(time: Duration) {
    WAITED.set(WAITED.get() + time);
}

/// For how long this thread has [stood by](stand_by) in vain, or waited for another's part, since the last call. That is no kernel's time.
pub(crate) fn take_time_waited() -> Duration {
    WAITED.take()
}

impl Process {
    /// Its spare work, if there is any now.
    #[inline]
    pub(crate) fn spare_work(&self) -> Option<&Arc<dyn SpareWork>> {
        self.spare.get().filter(|work| work.any())
    }
}
