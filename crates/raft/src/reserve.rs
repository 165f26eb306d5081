//! Room that is set aside for the member's file, so that it can be written on a disk that something else has filled.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use rustix::fs::{FallocateFlags, fallocate};

use crate::compaction::LOG_BYTES;

const FILE: &str = "reserve";
/// The reserve grows and shrinks by multiples of this.
const STEP: u64 = 16 << 10;

/// A file that only takes up room. Without one, as on a file system that can't set room aside, all else still works.
pub(crate) struct Reserve {
    path: PathBuf,
}

impl Reserve {
    pub fn new(dir: &Path) -> Self {
        Self { path: dir.join(FILE) }
    }

    /// Does `write`, which must be safe to repeat, and gives up room for as long as it finds the disk full.
    pub fn spend<T>(&self, mut write: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        let mut step = STEP;
        loop {
            match write() {
                Err(error) if is_full(&error) && self.shrink(step).unwrap_or(false) => step *= 2,
                result => return result,
            }
        }
    }

    /// Whether there was anything to give up.
    fn shrink(&self, bytes: u64) -> io::Result<bool> {
        let file = File::options().write(true).open(&self.path)?;
        let length = file.metadata()?.len();
        file.set_len(length.saturating_sub(bytes)).map(|()| length > 0)
    }

    /// Takes as much as is free of what a file of `length` may need. Its log may grow as long as its snapshot before it
    /// is compacted, and both are then written once more beside it.
    pub fn refill(&self, length: u64) -> io::Result<()> {
        let wanted = (3 * length + 4 * LOG_BYTES).next_multiple_of(LOG_BYTES / 2);
        let file = File::options().write(true).create(true).truncate(false).open(&self.path)?;
        let mut held = file.metadata()?.len();
        if held > 2 * wanted {
            return file.set_len(wanted);
        }
        let mut step = wanted.saturating_sub(held);
        while held < wanted && step >= STEP {
            match fallocate(&file, FallocateFlags::empty(), held, step.min(wanted - held)).map_err(io::Error::from) {
                Err(error) if is_full(&error) => step /= 2,
                allocated => held += allocated.map(|()| step)?,
            }
        }
        Ok(())
    }
}

fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}
