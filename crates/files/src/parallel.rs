//! A parallel map that is small enough to link into every user's program.

use std::any::Any;
use std::cell::RefCell;
use std::num::NonZero;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

/// What one call of a long-lived process keeps for itself. The threads that work for the call share it.
#[derive(Clone, Default)]
pub struct CallState(Option<Arc<dyn Any + Send + Sync>>);

thread_local!(static CALL: RefCell<CallState> = RefCell::default());

impl CallState {
    /// That of a new call.
    pub fn new(state: impl Any + Send + Sync) -> Self {
        Self(Some(Arc::new(state)))
    }

    /// That of the call for which this thread works.
    pub fn current() -> Self {
        CALL.with_borrow(Self::clone)
    }

    /// What it holds, if that has this type.
    pub fn get<T: Any + Send + Sync>(self) -> Option<Arc<T>> {
        self.0?.downcast().ok()
    }

    /// Has this thread do `work` for its call.
    pub fn during<T>(&self, work: impl FnOnce() -> T) -> T {
        struct Earlier(CallState);
        impl Drop for Earlier {
            fn drop(&mut self) {
                CALL.set(std::mem::take(&mut self.0));
            }
        }
        let _earlier = Earlier(CALL.replace(self.clone()));
        work()
    }
}

/// Maps `items` on up to one thread a core, keeping their order. Of several errors, it returns the earliest item's.
pub fn in_parallel<T: Sync, R: Send, E: Send>(
    items: &[T],
    job: impl Fn(&T) -> Result<R, E> + Sync,
) -> Result<Vec<R>, E> {
    if let [only] = items {
        return job(only).map(|result| vec![result]);
    }
    let threads = thread::available_parallelism().map_or(1, NonZero::get).min(items.len());
    let next = AtomicUsize::new(0);
    let work = || {
        let mut done = Vec::new();
        loop {
            let index = next.fetch_add(1, Ordering::Relaxed);
            let Some(item) = items.get(index) else { return done };
            let result = job(item);
            if result.is_err() {
                // Every earlier item has been taken already, so stopping here can't hide an earlier error.
                next.store(items.len(), Ordering::Relaxed);
            }
            done.push((index, result));
        }
    };
    let call = CallState::current();
    let mut results = thread::scope(|scope| {
        let helpers: Vec<_> = (1..threads).map(|_| scope.spawn(|| call.during(work))).collect();
        let mut results = work();
        for helper in helpers {
            results.extend(helper.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)));
        }
        results
    });
    results.sort_unstable_by_key(|(index, _)| *index);
    results.into_iter().map(|(_, result)| result).collect()
}
