//! The jobs that block on a node's disk. A driver decides only when and where each one runs.

use std::sync::Arc;
use std::{fmt, io};

use ledgerline_core::control::Start;
use ledgerline_core::engine::{self, Pin};
use ledgerline_core::manifest::{Entry, Manifest};
use ledgerline_core::{Buffer, SaveId};
use ledgerline_saves::{Item, Spill, Spilled, Store, StoreError, Writing};

use crate::Engine;

/// A node's files.
pub struct Disk {
    /// Its saves, and those of the nodes that it backs up.
    pub store: Arc<Store>,
    /// The versions that don't fit in memory.
    pub spill: Spill,
}

/// Jobs in different lanes should not wait for each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskLane {
    /// Moves versions to and from memory.
    Spill,
    /// Writes pinned versions to a save. Tasks may be waiting for them.
    Write,
    /// Seals and deletes saves, which waits for syncs.
    Sync,
    /// Stages saves, which waits for no sync.
    Stage,
}

/// Something to do with the disk.
#[derive(Debug)]
pub enum DiskJob {
    /// Write a version to the spill file.
    Spill(Pin, Arc<Buffer>),
    /// Read one back.
    Unspill(Pin, Arc<Spilled>),
    /// Make an engine from a save that has been restored.
    Load {
        /// The engine's bounds.
        config: engine::Config,
        /// The order to start.
        start: Box<Start>,
        /// The node's part of the save.
        manifest: Arc<Manifest>,
    },
    /// Write the next few versions of a save.
    Write {
        /// The save.
        writing: Box<Writing>,
        /// The versions.
        items: Vec<(Item, Option<Pin>)>,
        /// If not, the save only gives up its room.
        wanted: bool,
    },
    /// Make a save durable, if it is still wanted.
    Seal(Box<Writing>, bool),
    /// Make a save ready to be copied, without a sync.
    Stage {
        /// The save.
        writing: Box<Writing>,
        /// If not, it only gives up its room.
        wanted: bool,
        /// Those that were staged before this one go.
        committed: Option<SaveId>,
    },
    /// Delete what came before this committed save.
    DeleteBefore(SaveId),
    /// Delete this epoch's saves that lie strictly between these numbers.
    DeleteBetween(u64, u64),
    /// Delete other epochs' saves, but for these.
    DeleteEarlierEpochs(Vec<SaveId>),
}

/// How a [`DiskJob`] ended.
pub enum DiskDone<K> {
    /// See [`DiskJob::Spill`].
    Spilled(Pin, Arc<Spilled>),
    /// See [`DiskJob::Unspill`].
    Unspilled(Pin, Arc<Buffer>),
    /// Either of those has failed. A write gives its pin back.
    SpillFailed(Option<Pin>, io::Error),
    /// See [`DiskJob::Load`].
    Loaded(Arc<Manifest>, io::Result<Box<Engine<K>>>),
    /// See [`DiskJob::Write`]. The versions have been dropped, and these are their pins.
    Written(Box<Writing>, Vec<Pin>),
    /// See [`DiskJob::Seal`].
    Sealed(SaveId, Result<Arc<Manifest>, StoreError>),
    /// See [`DiskJob::Stage`].
    Staged(SaveId, Result<Arc<Manifest>, StoreError>),
    /// Any kind of deletion is done.
    Deleted,
}

impl DiskJob {
    /// Where it belongs.
    pub fn lane(&self) -> DiskLane {
        match self {
            Self::Spill(..) | Self::Unspill(..) | Self::Load { .. } => DiskLane::Spill,
            Self::Write { .. } => DiskLane::Write,
            Self::Stage { .. } => DiskLane::Stage,
            Self::Seal(..) | Self::DeleteBefore(_) | Self::DeleteBetween(..) | Self::DeleteEarlierEpochs(_) => {
                DiskLane::Sync
            }
        }
    }

    /// Does the job. `watch` is shown each version that it reads into memory.
    pub fn run<K: Clone>(self, disk: &Disk, watch: impl FnMut(&Arc<Buffer>)) -> DiskDone<K> {
        self.run_with(disk, |entry| disk.store.load(entry), watch)
    }

    /// The entries that it will load, if they all fit in memory. A driver may then read them ahead, many at once.
    pub fn entries_to_load(&self) -> Vec<&Entry> {
        let Self::Load { config, manifest, .. } = self else { return Vec::new() };
        let entries = Vec::from_iter(manifest.versions().filter(|entry| entry.digest.is_some()));
        let bytes: u64 = entries.iter().map(|entry| u64::from(entry.bytes)).sum();
        if bytes <= config.memory { entries } else { Vec::new() }
    }

    /// Like [`DiskJob::run`], with the driver's own way to `load` an entry of the node's save.
    pub fn run_with<K: Clone>(
        self,
        Disk { store, spill }: &Disk,
        mut load: impl FnMut(&Entry) -> io::Result<Buffer>,
        mut watch: impl FnMut(&Arc<Buffer>),
    ) -> DiskDone<K> {
        let mut share = |read: io::Result<Buffer>, is_version: bool| {
            read.map(Arc::new).inspect(|buffer| {
                if is_version {
                    watch(buffer)
                }
            })
        };
        let put = |buffer: &Buffer| spill.put(buffer).map(Arc::new);
        match self {
            Self::Spill(pin, buffer) => match put(&buffer) {
                Ok(at) => DiskDone::Spilled(pin, at),
                Err(error) => DiskDone::SpillFailed(Some(pin), error),
            },
            Self::Unspill(pin, place) => {
                let read = share(spill.get(&place), pin.is_version());
                read.map_or_else(|error| DiskDone::SpillFailed(None, error), |buffer| DiskDone::Unspilled(pin, buffer))
            }
            Self::Load { config, start, manifest } => {
                let load = |entry: &Entry| share(load(entry), entry.name.log_segment().is_none());
                let engine = Engine::resume(config, &start, &manifest, load, put);
                DiskDone::Loaded(manifest, engine.map(Box::new))
            }
            Self::Write { mut writing, items, wanted } => {
                let mut pins = Vec::new();
                for (item, pin) in items {
                    writing.put(item, wanted);
                    pins.extend(pin);
                }
                DiskDone::Written(writing, pins)
            }
            Self::Seal(writing, wanted) => DiskDone::Sealed(writing.save(), writing.seal(store, wanted)),
            Self::Stage { writing, wanted, committed } => {
                DiskDone::Staged(writing.save(), writing.stage(store, wanted, committed))
            }
            Self::DeleteBefore(save) => {
                store.committed(save);
                DiskDone::Deleted
            }
            Self::DeleteEarlierEpochs(kept) => {
                store.settled(kept);
                DiskDone::Deleted
            }
            Self::DeleteBetween(after, before) => {
                store.abandoned(after, before);
                // The save may have failed for want of room.
                spill.trim();
                DiskDone::Deleted
            }
        }
    }
}

impl<K> fmt::Debug for DiskDone<K> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("DiskDone")
    }
}
