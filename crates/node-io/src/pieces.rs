//! Lets a kernel share out its work among the node's idle workers.
//!
//! To the engine it stays one task on one worker. That worker offers the pieces, works on them itself, and waits only for
//! those that another has begun. A pool of further threads would compete with the workers for their cores.

use std::cell::Cell;
use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::thread::{self, Thread};
use std::time::Instant;

use parking_lot::Mutex;

use crate::printing::Voice;
use crate::process::Process;
use crate::team::Mates;
use crate::wakefulness;
use crate::worker::LONGEST_POLL;

thread_local! {
    /// The node that this thread is a worker of, and its number there.
    static NODE: Cell<Option<(&'static Process, usize)>> = const { Cell::new(None) };
}

/// Returns `work(0)` to `work(count - 1)`. Inside a kernel, other workers of its node compute some of them.
///
/// It shortens a task that many others wait for. A task's outputs must not depend on how many pieces it is cut into, if
/// that number depends on the workers.
pub fn in_pieces<T: Send>(count: usize, work: impl Fn(usize) -> T + Sync) -> Vec<T> {
    match Mates::of_this_thread() {
        Some(mates) => mates.pieces().share(count, work, || mates.call()),
        None => (0..count).map(work).collect(),
    }
}

/// Returns the results of both closures. Inside a kernel, another worker of its node may run the second meanwhile.
pub fn side_by_side<A, B: Send>(here: impl FnOnce() -> A, anywhere: impl FnOnce() -> B + Send) -> (A, B) {
    let (anywhere, second, mut first) = (Mutex::new(Some(anywhere)), Mutex::new(None), None);
    meanwhile(1, |_| *second.lock() = anywhere.lock().take().map(|work| work()), || first = Some(here()));
    first.zip(second.into_inner()).expect("both have run")
}

/// Whether this kernel should do some of its `work_left` [side by side](side_by_side) with another worker.
///
/// It should if no other kernel of its node has more left, and a quarter of the workers are idle. With fewer, the helper would
/// probably share a core with a busy worker, and slow that one by as much as it gains.
///
/// A long kernel may ask again and again, in any unit that all of them use. It asks with 0 once it has no more to share.
pub fn can_get_help(work_left: u64) -> bool {
    NODE.get().is_some_and(|(process, worker)| process.pieces.bid(worker, work_left))
}

/// Does `here`, while other workers may run so many pieces. It then runs those that none has begun.
pub(crate) fn meanwhile(count: usize, piece: impl Fn(usize) + Sync, here: impl FnOnce()) {
    let Some(mates) = Mates::of_this_thread() else {
        here();
        return (0..count).for_each(piece);
    };
    mates.pieces().share(count, piece, || {
        mates.call();
        here();
    });
}

/// From now on, this thread's kernels offer their pieces to the node's other workers.
pub(crate) fn enlist(process: &'static Process, worker: u32) {
    NODE.set(Some((process, worker as usize)));
}

/// The node that this thread is a worker of, and its number there.
pub(crate) fn this_worker() -> Option<(&'static Process, usize)> {
    NODE.get()
}

/// The pieces that no worker has begun.
#[derive(Default)]
pub(crate) struct Pieces {
    waiting: Mutex<VecDeque<Piece>>,
    /// Their number, to look at without the lock.
    count: AtomicUsize,
    /// How many workers have a core and nothing to do.
    pub idle_workers: AtomicUsize,
    /// For each worker, the work that its kernel last said it could share.
    bids: Vec<Bid>,
    /// The nanoseconds of all [recurring](crate::Recurring) tasks so far.
    pub told: AtomicU64,
    /// The nanoseconds that workers have spent on pieces, and of which the node has not been told.
    pub helped: AtomicU64,
    /// How many of the workers that count as polling are running a piece.
    pub helping_pollers: AtomicUsize,
    /// How many workers sleep. It changes only under the node's lock.
    pub sleepers: AtomicUsize,
}

/// Each has a cache line of its own.
#[derive(Default)]
#[repr(align(64))]
struct Bid(AtomicU64);

/// The pieces of one call.
struct Offer {
    /// It lives only until `unfinished` is 0, and does not panic.
    run: *const (dyn Fn(usize) + Sync),
    unfinished: AtomicUsize,
    owner: Thread,
}

// SAFETY: `run` points to a function that is `Sync`, and the other fields are both `Send` and `Sync`.
unsafe impl Send for Offer {}
// SAFETY: as above.
unsafe impl Sync for Offer {}

/// One piece of an offer. Its owner waits until it has been run.
#[must_use]
pub(crate) struct Piece(Arc<Offer>, usize);

impl Piece {
    pub fn run(self) {
        let Self(offer, index) = self;
        // SAFETY: this piece is unfinished, so its owner is still inside `Pieces::share`.
        unsafe { (*offer.run)(index) };
        if offer.unfinished.fetch_sub(1, Release) == 1 {
            offer.owner.unpark();
        }
    }
}

impl Pieces {
    pub fn new(workers: u32) -> Self {
        Self { bids: (0..workers).map(|_| Bid::default()).collect(), ..Self::default() }
    }

    pub fn workers(&self) -> usize {
        self.bids.len()
    }

    /// See [`can_get_help`].
    pub fn bid(&self, worker: usize, work: u64) -> bool {
        let Some(Bid(own)) = self.bids.get(worker) else { return false };
        own.store(work, Relaxed);
        work > 0
            && 4 * self.idle_workers.load(Relaxed).saturating_sub(self.count.load(Relaxed)) >= self.bids.len()
            && self.bids.iter().all(|Bid(other)| other.load(Relaxed) <= work)
    }

    #[inline]
    pub fn any(&self) -> bool {
        self.count.load(Relaxed) > 0
    }

    /// The piece that has waited longest.
    #[inline]
    pub fn take(&self) -> Option<Piece> {
        self.any().then(|| self.change(VecDeque::pop_front))?
    }

    fn change<T>(&self, change: impl FnOnce(&mut VecDeque<Piece>) -> T) -> T {
        let mut waiting = self.waiting.lock();
        let result = change(&mut waiting);
        self.count.store(waiting.len(), Relaxed);
        result
    }

    fn share<T: Send>(&self, count: usize, work: impl Fn(usize) -> T + Sync, call: impl FnOnce()) -> Vec<T> {
        let results = Vec::from_iter((0..count).map(|_| Mutex::new(None)));
        let voice = Voice::of_this_thread();
        let work = |index| voice.speak(|| work(index));
        let run = |index: usize| *results[index].lock() = Some(catch_unwind(AssertUnwindSafe(|| work(index))));
        // SAFETY: only the lifetime changes, and `finisher` is dropped before `run` is, even in a panic.
        let run = unsafe { std::mem::transmute::<&(dyn Fn(usize) + Sync), *const (dyn Fn(usize) + Sync)>(&run) };
        let finisher = Finisher(self, Arc::new(Offer { run, unfinished: count.into(), owner: thread::current() }));
        self.change(|waiting| waiting.extend((0..count).map(|index| Piece(finisher.1.clone(), index))));
        call();
        drop(finisher);
        let results = results.into_iter().map(|result| result.into_inner().expect("every piece has run"));
        results.map(|result| result.unwrap_or_else(|panic| resume_unwind(panic))).collect()
    }
}

/// When it is dropped, it runs an offer's pieces that still wait, and waits for the others.
struct Finisher<'a>(&'a Pieces, Arc<Offer>);

impl Drop for Finisher<'_> {
    fn drop(&mut self) {
        let Self(pieces, offer) = self;
        let is_own = |piece: &Piece| Arc::ptr_eq(&piece.0, offer);
        while let Some(piece) = pieces.change(|waiting| waiting.remove(waiting.iter().position(is_own)?)) {
            piece.run();
        }
        let began = Instant::now();
        while offer.unfinished.load(Acquire) > 0 {
            if began.elapsed() < wakefulness::OWN.extend(LONGEST_POLL, began) {
                thread::yield_now();
                (0..128).for_each(|_| std::hint::spin_loop());
            } else {
                thread::park();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_owner_runs_the_pieces_that_nobody_takes_and_waits_for_the_others() {
        let (pieces, owner) = (Pieces::default(), thread::current().id());
        let ran = thread::scope(|scope| {
            let help = || {
                let piece = pieces.take().unwrap();
                scope.spawn(|| {
                    // Only once the owner has nothing left to do.
                    while piece.0.unfinished.load(Relaxed) > 1 {
                        thread::yield_now();
                    }
                    piece.run();
                });
            };
            pieces.share(3, |index| (index, thread::current().id() == owner), help)
        });
        assert_eq!(ran, [(0, false), (1, true), (2, true)]);
        assert!(pieces.take().is_none());
    }

    #[test]
    fn idle_workers_go_to_the_kernel_with_the_most_work_left() {
        let pieces = Pieces::new(8);
        pieces.idle_workers.store(1, Relaxed);
        assert!(!pieces.bid(0, 5) && !pieces.bid(1, 9));
        pieces.idle_workers.store(2, Relaxed);
        assert_eq!(
            [(0, 4), (1, 8), (1, 0), (0, 3)].map(|(worker, work)| pieces.bid(worker, work)),
            [false, true, false, true]
        );
    }

    #[test]
    fn a_panic_in_a_piece_is_its_owners() {
        let pieces = Pieces::default();
        let help = || thread::scope(|scope| scope.spawn(|| pieces.take().unwrap().run()).join().unwrap());
        let shared = catch_unwind(AssertUnwindSafe(|| pieces.share(2, |index| assert!(index > 0, "the first"), help)));
        assert_eq!(crate::kernel::panic_message(&*shared.unwrap_err()), "the first");
    }
}
