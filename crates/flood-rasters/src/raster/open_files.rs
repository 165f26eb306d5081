//! Keeps few files open. A storm or a terrain can be thousands, and each open one holds a descriptor and a cache.

use std::any::Any;
use std::marker::PhantomData;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, LazyLock};

use lru::LruCache;
use parking_lot::Mutex;

use crate::Result;

/// The most that one open file keeps decoded. It is enough for the strips under one row of solver blocks on a grid 30,000 cells wide.
pub(super) const CACHE_BYTES: usize = 64 << 20;
const FILES_MAX: usize = 48;
const BYTES_MAX: usize = 8 * CACHE_BYTES;

/// An open file, and about the most that its cache can hold.
type Open = (Arc<dyn Any + Send + Sync>, usize);

static OPEN: LazyLock<Mutex<LruCache<u64, Open>>> = LazyLock::new(|| Mutex::new(LruCache::unbounded()));

/// A file that is closed when many others have been used since, and opened again when it is needed.
pub(super) struct Slot<T> {
    id: u64,
    /// Threads that need the file wait for one of them to open it.
    opening: Mutex<PhantomData<T>>,
}

impl<T: Send + Sync + 'static> Slot<T> {
    pub fn new() -> Self {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        Slot { id: NEXT_ID.fetch_add(1, Ordering::Relaxed), opening: Mutex::default() }
    }

    /// The open file. `open` also says how much its cache can hold.
    pub fn get(&self, open: impl FnOnce() -> Result<(T, usize)>) -> Result<Arc<T>> {
        let _opening = self.opening.lock();
        if let Some((file, _)) = OPEN.lock().get(&self.id) {
            return Ok(Arc::clone(file).downcast().expect("a slot has one type"));
        }
        let (file, cache_bytes) = open()?;
        let (file, mut closed, mut all) = (Arc::new(file), Vec::new(), OPEN.lock());
        all.put(self.id, (file.clone(), cache_bytes));
        while all.len() > FILES_MAX || all.iter().map(|(_, (_, bytes))| bytes).sum::<usize>() > BYTES_MAX {
            closed.extend(all.pop_lru());
        }
        // Closing is slow, so it comes after the lock is free.
        drop((all, closed));
        Ok(file)
    }
}
