//! The parts of a file that were decoded last.

use std::hash::Hash;
use std::sync::{Arc, OnceLock};

use lru::LruCache;
use parking_lot::Mutex;

use crate::Result;
pub(super) use crate::raster::open_files::CACHE_BYTES;

pub(super) const CHUNK_BYTES_MAX: usize = 512 << 20;
/// So many parts are kept however large they are: those around a corner.
const PARTS_MIN: usize = 4;

/// A part's size, and its value once a thread has made it.
type Part<V> = (usize, Arc<OnceLock<Result<Arc<V>>>>);

/// Parts by their keys, and their size in all.
pub(super) struct Cache<K, V>(Mutex<(LruCache<K, Part<V>>, usize)>);

impl<K: Hash + Eq, V> Cache<K, V> {
    pub fn new() -> Self {
        Cache(Mutex::new((LruCache::unbounded(), 0)))
    }

    /// A part of so many bytes. Threads that need one part wait for one of them to `make` it.
    pub fn get(&self, key: K, size: usize, make: impl FnOnce() -> Result<V>) -> Result<Arc<V>> {
        let part = {
            let ((parts, bytes), size) = (&mut *self.0.lock(), size.max(1024));
            let new = || {
                *bytes += size;
                (size, Arc::default())
            };
            let part = Arc::clone(&parts.get_or_insert(key, new).1);
            while *bytes > CACHE_BYTES && parts.len() > PARTS_MIN {
                *bytes -= parts.pop_lru().map_or(0, |(_, (size, _))| size);
            }
            part
        };
        part.get_or_init(|| make().map(Arc::new)).clone()
    }
}
