//! A save that is being written to one disk.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use ledgerline_core::engine::{self, Content};
use ledgerline_core::manifest::{Entry, Manifest};
use ledgerline_core::{Rule, Rules};

use crate::exchange::Piece;
use crate::heap::{Blob, CHUNK, Hasher};
use crate::packing::{Check, Packing, TRAILER};
use crate::record::stored_keys;
use crate::shelf::{Blobs, Kept, Shelf, Staged};
use crate::writer::Writer;
use crate::{Key, Spilled, StoreError};

/// A version that goes into a save, from memory or from the spill file.
pub type Item = engine::Item<Arc<Spilled>>;

/// The kernel drops only whole pages from its cache, and its largest are of this size.
const CACHE_REGION: u64 = 2 << 20;
/// The disk writes what has been received in steps of this size, while the network brings more.
const SYNC_AHEAD: usize = 8 << 20;

/// A blob that is arriving in pieces.
struct Arriving {
    blob: Blob,
    filled: u32,
    check: Check,
}

/// The bytes gathered so far for one manifest. Dropping it gives back the room of those that it wrote.
pub struct Draft {
    pub(crate) shelf: Arc<Shelf>,
    rules: Rules,
    blobs: Blobs,
    written: BTreeSet<Key>,
    failed_syncs: u64,
    /// Once a write has failed, the draft can't be sealed.
    failure: Option<StoreError>,
    arriving: Option<Arriving>,
    writer: Writer,
    scratch: Vec<u8>,
    /// The regions of the tiles file that this save has dropped from the page cache.
    uncached: BTreeSet<u64>,
    /// Whether it checks the disk's bytes as the page cache has them.
    trusts_cache: bool,
    /// Bytes received since the disk was last told to write.
    unsynced: usize,
}

impl Draft {
    pub(crate) fn new(shelf: Arc<Shelf>, rules: Rules) -> Self {
        Self {
            failed_syncs: shelf.failed_syncs(),
            writer: Writer::new(shelf.heap.clone()),
            shelf,
            rules,
            blobs: Blobs::default(),
            written: BTreeSet::new(),
            failure: None,
            arriving: None,
            scratch: Vec::new(),
            uncached: BTreeSet::new(),
            trusts_cache: false,
            unsynced: 0,
        }
    }

    /// For a node that the run is waiting for. The bytes are still checked, and its next save finds rot under the cache.
    pub(crate) fn trusting_cache(mut self) -> Self {
        self.trusts_cache = true;
        self
    }

    /// Writes an item's bytes unless the disk has them, and lets go of them.
    pub fn put(&mut self, item: Item) -> Result<Entry, StoreError> {
        let digest = match &item.content {
            Content::Stamp => None,
            Content::Memory(buffer) => Some(buffer.digest()),
            Content::Spilled(spilled) => Some(spilled.digest()),
        };
        let entry = Entry { name: item.name, stamp: item.stamp, bytes: item.bytes, digest };
        let Some(key) = Key::of(&entry).filter(|key| !self.holds(*key)) else { return Ok(entry) };
        let written = match &item.content {
            Content::Memory(buffer) => self.write(key, buffer.bytes()),
            Content::Spilled(spilled) => {
                let blob = self.shelf.heap.allocate(key, key.bytes);
                let copy = |start, chunk: &[u8]| self.writer.write(&blob, start, chunk);
                spilled.blob().stream(&mut self.scratch, copy).map(|()| blob)
            }
            Content::Stamp => return Err(StoreError::Damaged),
        };
        let blob = written.map_err(|error| self.fail(error))?;
        self.add(blob);
        Ok(entry)
    }

    fn write(&mut self, key: Key, bytes: &[u8]) -> io::Result<Blob> {
        if let Some(packing) = Packing::best(bytes)
            && let Some(blob) = self.write_packed(key, bytes, packing)?
        {
            return Ok(blob);
        }
        let blob = self.shelf.heap.allocate(key, key.bytes);
        self.writer.write(&blob, 0, bytes).map(|()| blob)
    }

    /// Writes a frame at a time, while it is in the core's cache. Gives up if the whole would be no shorter, or
    /// does not unpack to the key's digest. The trailer vouches for that digest, which no other disk checks.
    fn write_packed(&mut self, key: Key, bytes: &[u8], packing: Packing) -> io::Result<Option<Blob>> {
        let (mut blob, mut hasher, mut stored) = (self.shelf.heap.allocate(key, 0), Check::for_trailer(key), 0);
        let (mut unpacked, mut room) = (Hasher::default(), vec![0; bytes.len().min(CHUNK)]);
        for chunk in bytes.chunks(CHUNK) {
            let frame = packing.frame(chunk, &mut self.scratch);
            let back = &mut room[..chunk.len()];
            if stored + frame.len() + TRAILER >= bytes.len() || packing.undo(frame, back).is_none() {
                return self.give_up(blob).map(|()| None);
            }
            unpacked.write(back);
            hasher.write(frame);
            blob.grow(frame.len() as u32);
            self.writer.write(&blob, stored, frame)?;
            stored += frame.len();
        }
        if unpacked.digest() != key.digest {
            return self.give_up(blob).map(|()| None);
        }
        blob.grow(TRAILER as u32);
        self.writer.write(&blob, stored, &hasher.digest().0).map(|()| Some(blob))
    }

    /// Takes in what the disk already has of `manifest`, and returns the rest.
    pub(crate) fn lacking(&mut self, manifest: &Manifest) -> Vec<Key> {
        stored_keys(manifest).into_iter().filter(|key| !self.holds(*key)).collect()
    }

    /// Like [`Draft::lacking`], to begin a backup's copy, which is read only after a loss.
    pub(crate) fn lacking_as_backup(&mut self, manifest: &Manifest) -> Vec<Key> {
        let (mut lacking, leftovers) = (self.lacking(manifest), self.shelf.take_leftovers(self.failed_syncs));
        lacking.retain(|key| !leftovers.get(key).is_some_and(|blob| self.adopt(blob)));
        self.writer = Writer::cold(self.shelf.heap.clone(), lacking.iter().map(|key| u64::from(key.bytes)).sum());
        lacking
    }

    /// Takes a blob in, if the disk has its bytes right.
    fn adopt(&mut self, blob: &Arc<Blob>) -> bool {
        self.uncache(blob);
        let is_sound = blob.verify(&mut self.scratch);
        self.blobs.extend(is_sound.then(|| (blob.key, blob.clone())));
        is_sound
    }

    /// Ends a backup's copy that has been broken off, and leaves what has come for the next.
    pub(crate) fn leave(mut self) {
        if self.flush().is_ok() {
            self.shelf.leave(self.blobs, self.failed_syncs);
        }
    }

    /// Whether the draft has these bytes. Those of an earlier save are read back before they are relied on, or rot
    /// in a tile that never changes would outlive every save.
    pub(crate) fn holds(&mut self, key: Key) -> bool {
        if self.blobs.contains_key(&key) || key.is_zeros() {
            return true;
        }
        if !self.trusts_cache {
            self.shelf.copies(key).iter().for_each(|blob| self.uncache(blob));
        }
        let found = self.shelf.verified(key, &mut self.scratch);
        found.map(|blob| self.blobs.insert(key, blob)).is_some()
    }

    /// Drops a blob from the page cache, which would hide rot on the disk. Each region is dropped once a
    /// save, so that small tiles are still read many at a time.
    fn uncache(&mut self, blob: &Blob) {
        let heap = &self.shelf.heap;
        for extent in &blob.extents {
            let regions = extent.offset / CACHE_REGION..(extent.offset + u64::from(extent.len)).div_ceil(CACHE_REGION);
            for region in regions.filter(|&region| self.uncached.insert(region)) {
                heap.fs.uncache(&heap.name, region * CACHE_REGION, CACHE_REGION);
            }
        }
    }

    /// Writes pieces from another disk, whose bytes are `data` end to end. A blob counts once all of its pieces have
    /// come in order and passed their check; any other is dropped, and is then still lacking.
    pub(crate) fn receive(&mut self, pieces: &[Piece], mut data: &[u8]) -> Result<(), StoreError> {
        self.unsynced += data.len();
        if self.unsynced >= SYNC_AHEAD {
            self.unsynced = 0;
            self.shelf.heap.fs.begin_sync(&self.shelf.heap.name);
        }
        for piece in pieces {
            let bytes = data.split_off(..piece.len as usize).filter(|_| piece.is_sound());
            self.receive_piece(piece, bytes.ok_or(StoreError::OutOfPlace)?).map_err(|error| self.fail(error))?;
        }
        Ok(())
    }

    fn receive_piece(&mut self, piece: &Piece, bytes: &[u8]) -> io::Result<()> {
        let follows = |arriving: &mut Arriving| {
            (arriving.blob.key, arriving.blob.stored(), arriving.filled) == (piece.key, piece.stored, piece.start)
        };
        if let Some(broken_off) = self.arriving.take_if(|arriving| !follows(arriving)) {
            self.give_up(broken_off.blob)?;
        }
        let mut arriving = match self.arriving.take() {
            Some(arriving) => arriving,
            None if piece.start > 0 || self.blobs.contains_key(&piece.key) => return Ok(()),
            None => Arriving {
                blob: self.shelf.heap.allocate(piece.key, piece.stored),
                filled: 0,
                check: Check::new(piece.key, piece.stored),
            },
        };
        arriving.check.write(bytes);
        arriving.filled += piece.len;
        self.writer.write(&arriving.blob, piece.start as usize, bytes)?;
        if arriving.filled < piece.stored {
            self.arriving = Some(arriving);
        } else if arriving.check.is_right() {
            self.add(arriving.blob);
        } else {
            self.give_up(arriving.blob)?;
        }
        Ok(())
    }

    /// Frees a blob's room, once no gathered bytes could land in it later.
    fn give_up(&mut self, _blob: Blob) -> io::Result<()> {
        self.writer.flush()
    }

    /// Whether the disk already has `manifest` on file, with exactly these blobs.
    pub(crate) fn is_on_file(&self, manifest: &Manifest) -> bool {
        self.shelf.get(manifest.save).is_some_and(|kept| {
            let shared = |(key, blob)| kept.blobs.get(key).is_some_and(|other| Arc::ptr_eq(blob, other));
            self.blobs.iter().all(shared)
        })
    }

    /// Syncs the bytes, if they are all that `manifest` names.
    pub(crate) fn finish(self, manifest: Arc<Manifest>) -> Result<Kept, StoreError> {
        self.check_whole(&manifest)?;
        self.sync(manifest)
    }

    /// The same without the sync.
    pub(crate) fn finish_unsynced(mut self, manifest: Arc<Manifest>) -> Result<Staged, StoreError> {
        self.check_whole(&manifest)?;
        self.flush()?;
        let kept = Arc::new(Kept { manifest, blobs: self.blobs, fresh: self.written });
        Ok(Staged { kept, failed_syncs: self.failed_syncs })
    }

    fn check_whole(&self, manifest: &Manifest) -> Result<(), StoreError> {
        let (strict, keys) = (self.rules.on(Rule::DiskHoldsAll), stored_keys(manifest));
        let whole = self.blobs.len() == keys.len() && keys.iter().all(|key| self.blobs.contains_key(key));
        if strict && !whole { Err(self.failure.clone().unwrap_or(StoreError::Damaged)) } else { Ok(()) }
    }

    fn flush(&mut self) -> Result<(), StoreError> {
        self.failure.take().map_or(Ok(()), Err)?;
        Ok(self.writer.flush()?)
    }

    /// Syncs the bytes, however few of those that `manifest` names they are.
    pub(crate) fn sync(mut self, manifest: Arc<Manifest>) -> Result<Kept, StoreError> {
        self.flush()?;
        // Even with nothing written, the sync shows that the file that was read back is still there.
        if !self.blobs.is_empty() {
            self.shelf.sync_tiles(self.failed_syncs)?;
        }
        Ok(Kept { manifest, blobs: self.blobs, fresh: self.written })
    }

    fn add(&mut self, blob: Blob) {
        if !self.rules.on(Rule::DiskHoldsAll) {
            self.written.insert(blob.key);
        }
        self.blobs.insert(blob.key, Arc::new(blob));
    }

    fn fail(&mut self, error: io::Error) -> StoreError {
        self.writer.forget();
        self.failure.insert(error.into()).clone()
    }
}
