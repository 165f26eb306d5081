//! One file that holds many versions' bytes, and reuses the room of those that are no longer needed.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use ledgerline_core::manifest::Entry;
use ledgerline_core::{Buffer, Digest};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_128;

use crate::Fs;
use crate::packing::{self, Check};
use crate::space::{Extent, Extents, Space};

/// Bytes are streamed in chunks of this size, which stay in a core's own cache from one copy or hash to the next.
pub(crate) const CHUNK: usize = 256 << 10;

/// The address of some bytes, by their content.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Key {
    /// Their digest.
    pub digest: Digest,
    /// How many there are.
    pub bytes: u32,
}

impl Key {
    /// The key of an entry's bytes, unless only its stamp is saved.
    pub fn of(entry: &Entry) -> Option<Self> {
        entry.digest.map(|digest| Self { digest, bytes: entry.bytes })
    }

    /// Whether the bytes are all zero. Those are never written or sent.
    pub(crate) fn is_zeros(self) -> bool {
        static DIGESTS: Mutex<BTreeMap<u32, Digest>> = Mutex::new(BTreeMap::new());
        let zeros = || {
            let mut hasher = Hasher::default();
            (0..self.bytes as usize).step_by(4096).for_each(|at| {
                hasher.write(&[0; 4096][..(self.bytes as usize - at).min(4096)]);
            });
            hasher.digest()
        };
        *DIGESTS.lock().entry(self.bytes).or_insert_with(zeros) == self.digest
    }
}

/// [`Digest::of`], for bytes that come in parts.
#[derive(Default)]
pub(crate) struct Hasher(XxHash3_128);

impl Hasher {
    pub fn write(&mut self, bytes: &[u8]) {
        self.0.write(bytes);
    }

    pub fn digest(&self) -> Digest {
        Digest(self.0.finish_128().to_be_bytes())
    }
}

/// A file and its free space.
pub(crate) struct Heap {
    pub fs: Arc<dyn Fs>,
    pub name: String,
    space: Mutex<Space>,
    /// Whether an earlier process may have deleted a manifest that a power loss could still bring back. Its room looks free.
    has_doubtful_room: AtomicBool,
}

impl Heap {
    /// A heap in which everything is free.
    pub fn new(fs: Arc<dyn Fs>, name: String) -> Arc<Self> {
        Arc::new(Self { fs, name, space: Mutex::default(), has_doubtful_room: AtomicBool::new(false) })
    }

    /// Takes note that an earlier process has used the file.
    pub fn inherit(&self) {
        self.has_doubtful_room.store(true, Ordering::SeqCst);
    }

    /// Makes that process's deletions durable, before any free room is first changed.
    pub fn settle_room(&self) -> io::Result<()> {
        if self.has_doubtful_room.load(Ordering::SeqCst) {
            self.fs.sync_folder()?;
            self.has_doubtful_room.store(false, Ordering::SeqCst);
        }
        Ok(())
    }

    /// Room for `stored` bytes of `key`.
    pub fn allocate(self: &Arc<Self>, key: Key, stored: u32) -> Blob {
        let extents = self.space.lock().allocate(stored);
        Blob { heap: self.clone(), key, extents, damaged: AtomicBool::new(false) }
    }

    /// The blob that an earlier process left at `extents`, unless another has claimed some of that room.
    pub fn claim(self: &Arc<Self>, key: Key, extents: &[Extent]) -> Option<Blob> {
        let claimed = extents.iter().copied().take_while(|extent| self.space.lock().claim(*extent)).collect();
        let blob = Blob { heap: self.clone(), key, extents: claimed, damaged: AtomicBool::new(false) };
        (blob.extents.len() == extents.len()).then_some(blob)
    }

    /// Gives free room back to the file system, except for `spare` bytes that the next writes will reuse.
    pub fn trim(&self, spare: u64) {
        if self.settle_room().is_err() {
            return;
        }
        // The lock is held throughout, so that nothing is written to a run before it is discarded.
        let space = self.space.lock();
        for (offset, len) in space.surplus(spare) {
            self.fs.discard(&self.name, offset, len);
        }
    }
}

/// The room of one version's bytes, which may be [packed](packing). Nothing else is written there until it is dropped, so
/// holding one is all that a reader or a manifest needs to do to keep the bytes.
pub(crate) struct Blob {
    heap: Arc<Heap>,
    pub key: Key,
    pub extents: Extents,
    damaged: AtomicBool,
}

impl Blob {
    /// How many bytes it takes in the file.
    pub fn stored(&self) -> u32 {
        self.extents.iter().map(|extent| extent.len).sum()
    }

    /// Adds room at its end.
    pub fn grow(&mut self, bytes: u32) {
        for extent in self.heap.space.lock().allocate(bytes) {
            match self.extents.last_mut() {
                Some(last) if last.end() == extent.offset => last.len += extent.len,
                _ => self.extents.push(extent),
            }
        }
    }

    /// Where `len` of the blob's bytes from `start` lie: each run's offset in the file, and its part of the `len`.
    pub fn runs(&self, start: usize, len: usize) -> impl Iterator<Item = (u64, Range<usize>)> {
        let mut passed = 0;
        self.extents.iter().filter_map(move |extent| {
            let first = passed;
            passed += extent.len as usize;
            let (from, to) = (first.max(start), passed.min(start + len));
            (from < to).then(|| (extent.offset + (from - first) as u64, from - start..to - start))
        })
    }

    /// Writes all of its bytes.
    pub fn write(&self, bytes: &[u8]) -> io::Result<()> {
        let Heap { fs, name, .. } = &*self.heap;
        self.runs(0, bytes.len()).try_for_each(|(offset, part)| fs.write_at(name, offset, &bytes[part]))
    }

    /// Reads some of its bytes, unchecked.
    pub fn read(&self, start: usize, into: &mut [u8]) -> io::Result<()> {
        let Heap { fs, name, .. } = &*self.heap;
        self.runs(start, into.len()).try_for_each(|(offset, part)| fs.read_at(name, offset, &mut into[part]))
    }

    /// Reads, unpacks and checks the version.
    pub fn load(&self, stamp: u64) -> io::Result<Buffer> {
        let mut buffer = Buffer::scratch(self.key.bytes as usize, stamp);
        packing::unpack(self.stored() as usize, |start, into| self.read(start, into), buffer.bytes_mut())?;
        self.judge(buffer.digest() == self.key.digest)?;
        Ok(buffer)
    }

    /// Hands each stored chunk and its start to `each`, and then fails unless together they are right.
    pub fn stream(
        &self,
        scratch: &mut Vec<u8>,
        mut each: impl FnMut(usize, &[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        let len = self.stored() as usize;
        scratch.resize(scratch.len().max(len.min(CHUNK)), 0);
        let mut check = Check::new(self.key, self.stored());
        for start in (0..len).step_by(CHUNK) {
            let chunk = &mut scratch[..(len - start).min(CHUNK)];
            self.read(start, chunk)?;
            check.write(chunk);
            each(start, chunk)?;
        }
        self.judge(check.is_right())
    }

    /// Whether the disk still has the right bytes. A blob that fails once is never trusted again.
    pub fn verify(&self, scratch: &mut Vec<u8>) -> bool {
        let sound = !self.is_damaged() && self.stream(scratch, |_, _| Ok(())).is_ok();
        self.damaged.fetch_or(!sound, Ordering::Relaxed);
        sound
    }

    /// Whether it has failed [`Blob::verify`].
    pub fn is_damaged(&self) -> bool {
        self.damaged.load(Ordering::Relaxed)
    }

    fn judge(&self, is_right: bool) -> io::Result<()> {
        if is_right {
            return Ok(());
        }
        let message = format!("{} is damaged: a tile's bytes don't match their checksum", self.heap.name);
        Err(io::Error::new(io::ErrorKind::InvalidData, message))
    }
}

impl Drop for Blob {
    fn drop(&mut self) {
        let mut space = self.heap.space.lock();
        self.extents.iter().for_each(|extent| space.free(*extent));
    }
}
