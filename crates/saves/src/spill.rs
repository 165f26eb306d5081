//! Versions that don't fit in memory.

use std::sync::Arc;
use std::{fmt, io};

use ledgerline_core::control::SPILL_FILE;
use ledgerline_core::{Buffer, Digest};

use crate::heap::{Blob, Heap};
use crate::{Fs, Key};

/// A scratch file in a node's folder. It is checksummed and never synced: it means nothing to a later process.
pub struct Spill(Arc<Heap>);

/// A version in a [`Spill`]. Dropping it frees its room.
pub struct Spilled {
    blob: Blob,
    stamp: u64,
}

impl Spill {
    /// Deletes what an earlier process spilled in this folder. The file is made on first use.
    pub fn create(fs: Arc<dyn Fs>) -> Self {
        // A file that can't be deleted is overwritten instead.
        let _ = fs.remove(SPILL_FILE);
        Self(Heap::new(fs, SPILL_FILE.to_owned()))
    }

    /// Writes a version out.
    pub fn put(&self, buffer: &Buffer) -> io::Result<Spilled> {
        let bytes = buffer.bytes().len() as u32;
        let blob = self.0.allocate(Key { digest: buffer.digest(), bytes }, bytes);
        blob.write(buffer.bytes())?;
        Ok(Spilled { blob, stamp: buffer.stamp() })
    }

    /// Gives the free room back to the file system.
    pub fn trim(&self) {
        self.0.trim(0);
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

impl fmt::Debug for Spilled {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Spilled({} bytes, stamp {:016x})", self.blob.key.bytes, self.stamp)
    }
}
