//! Versions that don't fit in memory.

use std::io;
use std::path::Path;
use std::sync::Arc;

use ledgerline_core::control::SPILL_FILE;
use ledgerline_core::{Buffer, Digest};

use crate::heap::{Blob, Heap};
use crate::{Fs, Key, RealFs};

/// A scratch file in a node's folder. It is checksummed and never synced: it means nothing to a later process.
pub struct Spill(Arc<Heap>);

/// A version in a [`Spill`]. Dropping it frees its room.
pub struct Spilled {
    blob: Blob,
    stamp: u64,
}

impl Spill {
    /// Deletes what an earlier process spilled in `dir`. The file is made on first use.
    pub fn create(dir: &Path) -> Self {
        let fs = RealFs::new(dir.to_owned());
        // A file that can't be deleted is overwritten instead.
        let _ = fs.remove(SPILL_FILE);
        Self(Heap::new(Arc::new(fs), SPILL_FILE.to_owned()))
    }

    /// Writes a version out.
    pub fn put(&self, buffer: &Buffer) -> io::Result<Spilled> {
        let blob = self.0.allocate(Key { digest: buffer.digest(), bytes: buffer.bytes().len() as u32 });
        blob.write(buffer.bytes())?;
        Ok(Spilled { blob, stamp: buffer.stamp() })
    }

    /// Reads a version back, and checks it.
    pub fn get(&self, spilled: &Spilled) -> io::Result<Buffer> {
        spilled.blob.load(spilled.stamp)
    }
}

impl Spilled {
    /// The digest of its bytes.
    pub fn digest(&self) -> Digest {
        self.blob.key.digest
    }

    pub(crate) fn blob(&self) -> &Blob {
        &self.blob
    }
}
