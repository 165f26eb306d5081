//! Counts what a disk is given to write, and shows whether anyone is waiting for it.

use std::fs::File;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};

use super::Fs;

/// The writes and syncs of one [`Store`](crate::Store).
#[derive(Debug, Default)]
pub struct Meter {
    written: AtomicU64,
    waiting: AtomicU32,
    has_failed: AtomicBool,
}

/// Someone waits for the disk until this is dropped.
#[derive(Debug)]
pub struct Waiting(Arc<Meter>);

impl Meter {
    /// The bytes that the disk has been given, whether or not it has got them written.
    pub fn written(&self) -> u64 {
        self.written.load(Relaxed)
    }

    /// Whether a write or a sync is under way.
    pub fn is_busy(&self) -> bool {
        self.waiting.load(Relaxed) > 0
    }

    /// Whether a write or a sync has failed since this was last asked.
    pub(crate) fn take_failure(&self) -> bool {
        self.has_failed.swap(false, Relaxed)
    }

    /// Counts bytes that the disk is given for a file which is not the store's, and which a save waits for.
    pub fn count(&self, bytes: u64) {
        self.written.fetch_add(bytes, Relaxed);
    }

    /// Begins a wait for the disk.
    pub fn wait(self: &Arc<Self>) -> Waiting {
        self.waiting.fetch_add(1, Relaxed);
        Waiting(self.clone())
    }
}

impl Drop for Waiting {
    fn drop(&mut self) {
        self.0.waiting.fetch_sub(1, Relaxed);
    }
}

pub(crate) struct Metered {
    pub fs: Arc<dyn Fs>,
    pub meter: Arc<Meter>,
}

impl Metered {
    fn metered(&self, bytes: usize, operation: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        self.meter.count(bytes as u64);
        let _waiting = self.meter.wait();
        operation().inspect_err(|_| self.meter.has_failed.store(true, Relaxed))
    }
}

impl Fs for Metered {
    fn write_at(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.metered(bytes.len(), || self.fs.write_at(name, offset, bytes))
    }

    fn write_past_cache(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.metered(bytes.len(), || self.fs.write_past_cache(name, offset, bytes))
    }

    fn begin_sync(&self, name: &str) {
        let _waiting = self.meter.wait();
        self.fs.begin_sync(name);
    }

    fn sync(&self, name: &str) -> io::Result<()> {
        self.metered(0, || self.fs.sync(name))
    }

    fn sync_folder(&self) -> io::Result<()> {
        self.metered(0, || self.fs.sync_folder())
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.fs.list()
    }

    fn read(&self, name: &str) -> io::Result<Vec<u8>> {
        self.fs.read(name)
    }

    fn read_at(&self, name: &str, offset: u64, into: &mut [u8]) -> io::Result<()> {
        self.fs.read_at(name, offset, into)
    }

    fn uncache(&self, name: &str, offset: u64, len: u64) {
        self.fs.uncache(name, offset, len);
    }

    fn descriptor(&self, name: &str) -> Option<Arc<File>> {
        self.fs.descriptor(name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.fs.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.fs.remove(name)
    }

    fn discard(&self, name: &str, offset: u64, len: Option<u64>) {
        self.fs.discard(name, offset, len);
    }
}
