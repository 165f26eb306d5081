//! One owner's saves on one disk: a tiles file, and a manifest file for each save.

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use foldhash::fast::FixedState;
use ledgerline_core::manifest::Manifest;
use ledgerline_core::{NodeId, SaveId};
use parking_lot::Mutex;

use crate::heap::{Blob, Heap};
use crate::record::{self, ManifestFile, Unreadable};
use crate::{Fs, Key, StoreError};

/// The hasher is fixed, so that the simulator writes the same files every time.
pub(crate) type Blobs = HashMap<Key, Arc<Blob>, FixedState>;

/// A manifest on the disk, and the synced bytes that it keeps there.
#[derive(Clone)]
pub(crate) struct Kept {
    pub manifest: Arc<Manifest>,
    pub blobs: Blobs,
    /// The blobs that were written for this save and not shared with an earlier one. Only the simulator's
    /// experiment without [`ledgerline_core::Rule::DiskHoldsAll`] fills it.
    pub fresh: BTreeSet<Key>,
}

impl Kept {
    pub fn bytes(&self) -> u64 {
        self.blobs.values().map(|blob| u64::from(blob.stored())).sum()
    }
}

/// A save whose bytes have been written and not synced, and which has no manifest file. It can only be copied.
#[derive(Clone)]
pub(crate) struct Staged {
    pub kept: Arc<Kept>,
    /// The count before its first write.
    pub failed_syncs: u64,
}

/// What a backup has of a copy that came to nothing, as when some node restarts. The next copy takes what it can use, so
/// bytes that have not changed cross only once, however often a save is interrupted.
#[derive(Default)]
struct Leftovers {
    blobs: Blobs,
    /// They may not have been synced, so they count only while no further sync has failed.
    failed_syncs: u64,
}

/// The manifest files. Its lock is held while they change.
#[derive(Default)]
struct Filing {
    serial: u64,
    /// Files that were unreadable. They go at the next commit.
    damaged: Vec<String>,
}

pub(crate) struct Shelf {
    owner: NodeId,
    pub heap: Arc<Heap>,
    /// Newest first. This lock is never held during I/O, so a slow sync delays no reader.
    kept: Mutex<Vec<Arc<Kept>>>,
    staged: Mutex<Vec<Staged>>,
    leftovers: Mutex<Leftovers>,
    filing: Mutex<Filing>,
    /// Held from a sync until its failure is counted, because a second sync at the same time would not fail too.
    syncing: Mutex<()>,
    failed_syncs: AtomicU64,
}

impl Shelf {
    pub fn new(fs: Arc<dyn Fs>, owner: NodeId) -> Self {
        Self {
            owner,
            heap: Heap::new(fs, record::tiles_name(owner)),
            kept: Mutex::default(),
            staged: Mutex::default(),
            leftovers: Mutex::default(),
            filing: Mutex::default(),
            syncing: Mutex::default(),
            failed_syncs: AtomicU64::new(0),
        }
    }

    /// Reads the manifest files that an earlier process left. It reads no tiles.
    pub fn adopt(&self, files: Vec<String>) -> io::Result<()> {
        let mut filing = self.filing.lock();
        let mut records = Vec::new();
        self.heap.inherit();
        for name in files {
            match self.heap.fs.read(&name).map_or(Err(Unreadable::Damaged), |file| ManifestFile::decode(&file)) {
                Ok(found) if record::manifest_name(found.manifest.node, found.manifest.save) == name => {
                    records.push(found);
                }
                Err(Unreadable::Version(version)) => {
                    return Err(io::Error::other(format!(
                        "the saved file {name} has format version {version}, which this release can't read. \
                         Resume with the release that wrote it, or start again in a new state folder"
                    )));
                }
                _ => filing.damaged.push(name),
            }
        }
        // A deleted manifest can come back after its room was reused, so the newest claims its room first.
        records.sort_by_key(|record| std::cmp::Reverse(record.serial));
        filing.serial = records.first().map_or(0, |newest| newest.serial);
        for ManifestFile { manifest, places, .. } in records {
            let blobs = places.into_iter().filter_map(|(key, extents)| {
                let shared = self.copies(key).into_iter().find(|blob| blob.extents == extents);
                Some((key, shared.or_else(|| self.heap.claim(key, &extents).map(Arc::new))?))
            });
            let kept = Kept { manifest, blobs: blobs.collect(), fresh: BTreeSet::new() };
            self.kept.lock().push(Arc::new(kept));
        }
        Ok(())
    }

    pub fn all(&self) -> Vec<Arc<Kept>> {
        self.kept.lock().clone()
    }

    pub fn get(&self, save: SaveId) -> Option<Arc<Kept>> {
        self.kept.lock().iter().find(|kept| kept.manifest.save == save).cloned()
    }

    pub fn stage(&self, staged: Staged) {
        self.staged.lock().push(staged);
    }

    pub fn staged(&self, save: SaveId) -> Option<Staged> {
        self.staged.lock().iter().find(|staged| staged.kept.manifest.save == save).cloned()
    }

    pub fn unstage(&self, is_obsolete: impl Fn(SaveId) -> bool) {
        let removed = Vec::from_iter(self.staged.lock().extract_if(.., |it| is_obsolete(it.kept.manifest.save)));
        drop(removed);
    }

    /// Keeps blobs for the next copy. They were written when `failed_syncs` had failed.
    pub fn leave(&self, mut blobs: Blobs, failed_syncs: u64) {
        let earlier = self.take_leftovers(failed_syncs);
        blobs.extend(earlier);
        let _replaced = std::mem::replace(&mut *self.leftovers.lock(), Leftovers { blobs, failed_syncs });
    }

    /// Those that can be trusted, if `failed_syncs` have failed by now. Their room is free once they are dropped.
    pub fn take_leftovers(&self, failed_syncs: u64) -> Blobs {
        let leftovers = std::mem::take(&mut *self.leftovers.lock());
        if leftovers.failed_syncs == failed_syncs { leftovers.blobs } else { Blobs::default() }
    }

    /// The distinct blobs for `key` that are not known to be damaged. There is rarely more than one.
    pub fn copies(&self, key: Key) -> Vec<Arc<Blob>> {
        let mut copies: Vec<_> = self.kept.lock().iter().filter_map(|kept| kept.blobs.get(&key)).cloned().collect();
        copies.dedup_by(|a, b| Arc::ptr_eq(a, b));
        copies.retain(|blob| !blob.is_damaged());
        copies
    }

    /// A blob for `key` that has just been read back and found right.
    pub fn verified(&self, key: Key, scratch: &mut Vec<u8>) -> Option<Arc<Blob>> {
        self.copies(key).into_iter().find(|blob| blob.verify(scratch))
    }

    /// A blob for `key` to send to someone who will check it. As a last resort it is one that has failed before,
    /// since a disk's error can pass.
    pub fn likeliest(&self, key: Key) -> Option<Arc<Blob>> {
        let mut copies = self.copies(key);
        let sound = if copies.len() > 1 { self.verified(key, &mut Vec::new()) } else { copies.pop() };
        let staged = || self.staged.lock().iter().rev().find_map(|staged| staged.kept.blobs.get(&key).cloned());
        sound.or_else(staged).or_else(|| self.kept.lock().iter().find_map(|kept| kept.blobs.get(&key).cloned()))
    }

    pub fn failed_syncs(&self) -> u64 {
        self.failed_syncs.load(Ordering::SeqCst)
    }

    /// Syncs the tiles file. It fails if any sync has failed since the count was `failed_before`, because that one
    /// may have lost the caller's writes.
    pub fn sync_tiles(&self, failed_before: u64) -> io::Result<()> {
        let _syncing = self.syncing.lock();
        if self.failed_syncs() != failed_before {
            return Err(io::Error::other(format!("a sync of {} failed while the save was written", self.heap.name)));
        }
        self.heap.fs.sync(&self.heap.name).inspect_err(|_| {
            self.failed_syncs.fetch_add(1, Ordering::SeqCst);
        })
    }

    /// Writes a manifest whose blobs are synced, if `allowed` agrees. It replaces one of the same save.
    pub fn file(&self, mut kept: Kept, allowed: impl FnOnce() -> Result<(), StoreError>) -> Result<(), StoreError> {
        let mut filing = self.filing.lock();
        allowed()?;
        // Part of a save only ever adds to what is on file, since a read that failed once may yet succeed.
        if let Some(old) = self.get(kept.manifest.save).filter(|old| old.manifest == kept.manifest) {
            old.blobs.iter().for_each(|(key, blob)| _ = kept.blobs.entry(*key).or_insert_with(|| blob.clone()));
        }
        filing.serial += 1;
        let places = kept.blobs.values().map(|blob| (blob.key, blob.extents.clone())).collect();
        let file = ManifestFile { serial: filing.serial, manifest: kept.manifest.clone(), places }.encode();
        let (fs, save) = (&self.heap.fs, kept.manifest.save);
        let (unfinished, name) = (record::unfinished_name(self.owner), record::manifest_name(self.owner, save));
        fs.remove(&unfinished)?;
        fs.write_at(&unfinished, 0, &file)?;
        fs.sync(&unfinished)?;
        if self.all().iter().all(|earlier| earlier.blobs.is_empty()) {
            // The tiles file may be new, and its name must not be lost while the manifest's survives.
            fs.sync_folder()?;
        }
        fs.rename(&unfinished, &name)?;
        filing.damaged.retain(|damaged| *damaged != name);
        // The file exists now even if the last sync fails, so its blobs are kept either way.
        let synced = fs.sync_folder();
        let mut all = self.kept.lock();
        all.retain(|other| other.manifest.save != save);
        all.insert(0, Arc::new(kept));
        Ok(synced?)
    }

    /// Deletes the manifests that `is_obsolete` picks, and returns them. Their room is reused once they are dropped.
    pub fn remove(&self, is_obsolete: impl Fn(SaveId) -> bool) -> Vec<Arc<Kept>> {
        let _filing = self.filing.lock();
        let mut removed = self.all();
        // One that can't be deleted stays whole, and is tried again next time.
        removed.retain(|kept| {
            let save = kept.manifest.save;
            is_obsolete(save) && self.heap.fs.remove(&record::manifest_name(self.owner, save)).is_ok()
        });
        self.kept.lock().retain(|kept| !removed.iter().any(|gone| Arc::ptr_eq(kept, gone)));
        removed
    }

    /// Deletes unreadable manifests, and all free room but what one more save would take.
    pub fn tidy(&self) {
        self.filing.lock().damaged.retain(|name| self.heap.fs.remove(name).is_err());
        let spare = match &self.all()[..] {
            [only] => only.bytes(),
            _ => 0,
        };
        self.heap.trim(spare);
    }
}
