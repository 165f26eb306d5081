//! Finding the run whose program has filled the machine's disk with files of its own.
//!
//! Ledgerline's own writes need no such search. A save, a spill or a part of the results that doesn't fit gives its
//! room back, and its run's coordinator moves the node or fails the run.

use std::fs;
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

/// A run's working folder on this machine.
#[derive(Clone)]
pub struct Workplace {
    pub run: RunId,
    pub dir: PathBuf,
    /// What the folder took, and what the disk had free, once the inputs were laid out.
    laid_out: u64,
    free: u64,
}

impl Workplace {
    /// Takes note of a folder in which no program has run yet. It blocks.
    pub fn new(run: RunId, dir: PathBuf, disk: Disk) -> Self {
        Self { run, laid_out: size_of(&dir), dir, free: disk.free }
    }
}

/// The run that has written the most, of those whose own files take over half of the room that they found, and what
/// to tell its owner. It blocks.
pub fn culprit(workplaces: &[Workplace], machine: &str) -> Option<(RunId, String)> {
    let written = workplaces.iter().map(|it| (size_of(&it.dir).saturating_sub(it.laid_out), it));
    let (bytes, place) = written.filter(|(bytes, it)| *bytes > LEAST_BYTES.max(it.free / 2)).max_by_key(|it| it.0)?;
    let why = format!(
        "the disk of {machine} is full, and the program has written {} of files into its working folder there. \
         Have it write less, and export what you want to keep",
        ByteSize(bytes)
    );
    Some((place.run, why))
}

fn size_of(root: &Path) -> u64 {
    let (mut bytes, mut folders) = (0, vec![root.to_owned()]);
    while let Some(folder) = folders.pop() {
        for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
            let Ok(found) = entry.metadata() else { continue };
            bytes += found.blocks() * 512;
            folders.extend(found.is_dir().then(|| entry.path()));
        }
    }
    bytes
}
