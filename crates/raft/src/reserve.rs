//! Room that is set aside for the member's file, so that it can be written on a disk that something else has filled.
//!
//! The room is never given back to be taken again: another writer could come first, ext4 would keep it for root, and a
//! new file needs an inode too. Instead one of two files of zeros becomes the member's file, and the old one takes its place.

use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::{CWD, FallocateFlags, RenameFlags, fallocate, renameat_with};

use crate::compaction::LOG_BYTES;

const FILES: [&str; 2] = ["reserve", "reserve.2"];
/// The reserve grows by at least this.
const STEP: u64 = 16 << 10;
static ZEROS: [u8; 4096] = [0; 4096];

/// Files that only take up room. Without them, as on a file system that can't set room aside, all else still works.
pub(crate) struct Reserve {
    paths: [PathBuf; 2],
}

impl Reserve {
    pub fn new(dir: &Path) -> Self {
        Self { paths: FILES.map(|name| dir.join(name)) }
    }

    /// The larger file, with nothing in it that could pass for a frame.
    pub fn take(&self) -> io::Result<(PathBuf, File)> {
        let path = self.paths.iter().max_by_key(|path| fs::metadata(path).map(|found| found.len()).ok());
        let path = path.expect("there are two").clone();
        let file = open(&path)?;
        file.set_permissions(Permissions::from_mode(0o600))?;
        blank(&file)?;
        Ok((path, file))
    }

    /// Overwrites what a file held while it was the member's, since that may have been erased from the state.
    pub fn wipe(&self) {
        let is_used = |file: &File| {
            let mut start = [0; 4];
            file.read_exact_at(&mut start, 0).is_err() || start != [0; 4]
        };
        self.paths.iter().filter_map(|path| open(path).ok()).filter(is_used).for_each(|file| drop(blank(&file)));
    }

    /// Takes as much as is free of what a file of `length` may need: its log may grow as long as its snapshot before it
    /// is compacted. It fails if that is not all of it.
    pub fn refill(&self, length: u64) -> io::Result<()> {
        let wanted = (2 * length + 2 * LOG_BYTES).next_multiple_of(LOG_BYTES / 2);
        let [first, second] = self.paths.each_ref().map(|path| fill(path, wanted));
        first.and(second)
    }
}

/// Makes the file that was taken from the reserve `target`. The file of that name goes to the reserve, where possible.
pub(crate) fn swap(taken: &Path, target: &Path) -> io::Result<()> {
    renameat_with(CWD, taken, CWD, target, RenameFlags::EXCHANGE).or_else(|_| fs::rename(taken, target))
}

fn open(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).open(path)
}

/// The start goes last, so a file that begins with zeros is blank.
fn blank(file: &File) -> io::Result<()> {
    let (length, block) = (file.metadata()?.len(), ZEROS.len() as u64);
    let clear = |start: u64| file.write_all_at(&ZEROS[..block.min(length - start) as usize], start);
    (block..length).step_by(ZEROS.len()).try_for_each(clear)?;
    file.sync_data()?;
    clear(0).and_then(|()| file.sync_data())
}

fn fill(path: &Path, wanted: u64) -> io::Result<()> {
    let file = File::options().write(true).create(true).truncate(false).open(path)?;
    let mut held = file.metadata()?.len();
    if held > wanted * 3 / 2 {
        return file.set_len(wanted);
    }
    let mut step = wanted.saturating_sub(held);
    while held < wanted {
        match fallocate(&file, FallocateFlags::empty(), held, step.min(wanted - held)).map_err(io::Error::from) {
            Err(error) if is_full(&error) && step >= 2 * STEP => step /= 2,
            allocated => held += allocated.map(|()| step)?,
        }
    }
    Ok(())
}

pub(crate) fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}
