//! Finding the run whose program has filled the machine's disk with files of its own.
//!
//! Ledgerline's own writes need no such search. A save, a spill or a part of the results that doesn't fit gives its
//! room back, and its run's coordinator moves the node or fails the run.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytesize::ByteSize;
use ledgerline_api::RunId;
use ledgerline_blobs::Disk;

/// How often the disk's free room is looked at.
pub const CHECK_EVERY: Duration = Duration::from_millis(500);
/// A run that has written less is never to blame, however little room it found.
const LEAST_BYTES: u64 = 1 << 20;
const LEAST_FILES: u64 = 256;

/// A run's working folder on this machine.
#[derive(Clone)]
pub struct Workplace {
    pub run: RunId,
    pub dir: PathBuf,
    /// What the folder took, and what the disk had free, once the inputs were laid out.
    laid_out: Room,
    free: Room,
}

/// A disk is full when it runs out of either.
#[derive(Clone, Copy, Default)]
struct Room {
    bytes: u64,
    files: u64,
}

impl Workplace {
    /// Takes note of a folder in which no program has run yet, on the disk of `disk`. A repair never makes it. It blocks.
    pub fn new(run: RunId, dir: PathBuf, disk: &Path) -> io::Result<Self> {
        let inodes = rustix::fs::statvfs(disk)?;
        let files = if inodes.f_files == 0 { u64::MAX } else { inodes.f_favail };
        Ok(Self { run, laid_out: size_of(&dir), free: Room { bytes: Disk::of(disk)?.free, files }, dir })
    }

    /// What the program has written, if that takes over half of the room that it found.
    fn excess(&self) -> Option<Room> {
        let (now, Self { laid_out, free, .. }) = (size_of(&self.dir), self);
        let (bytes, files) = (now.bytes.saturating_sub(laid_out.bytes), now.files.saturating_sub(laid_out.files));
        (bytes > LEAST_BYTES.max(free.bytes / 2) || files > LEAST_FILES.max(free.files / 2))
            .then_some(Room { bytes, files })
    }
}

/// The run that has written the most, of those whose own files take over half of the room that they found, and what
/// to tell its owner. It blocks.
pub fn culprit(workplaces: &[Workplace], machine: &str) -> Option<(RunId, String)> {
    let written = workplaces.iter().filter_map(|place| Some((place.excess()?, place)));
    let (Room { bytes, files }, place) = written.max_by_key(|(room, _)| (room.bytes, room.files))?;
    let why = format!(
        "the disk of {machine} is full, and the program has written {} into its working folder there, in {files} \
         file(s). Have it write less, and export what you want to keep",
        ByteSize(bytes)
    );
    Some((place.run, why))
}

/// What a folder takes of its disk, without the files that it shares with the machine's store. It blocks.
pub fn bytes_in(root: &Path) -> u64 {
    let mut bytes = 0;
    walk(root, |found| bytes += if found.is_dir() || found.nlink() == 1 { found.blocks() * 512 } else { 0 });
    bytes
}

fn size_of(root: &Path) -> Room {
    let mut room = Room::default();
    walk(root, |found| room = Room { bytes: room.bytes + found.blocks() * 512, files: room.files + 1 });
    room
}

fn walk(root: &Path, mut count: impl FnMut(&fs::Metadata)) {
    let mut folders = vec![root.to_owned()];
    while let Some(folder) = folders.pop() {
        for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
            let Ok(found) = entry.metadata() else { continue };
            count(&found);
            folders.extend(found.is_dir().then(|| entry.path()));
        }
    }
}
