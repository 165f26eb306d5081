//! Files that nodes read where they lie, and that must not change under a run.

use std::fs::{self, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use ledgerline_files::about;

/// A file as it was when a run began.
#[derive(Clone, Debug)]
pub struct Pin {
    path: PathBuf,
    kind: Kind,
    stat: Stat,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Kind {
    Input,
    Copy,
    Program,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Stat {
    inode: u64,
    bytes: u64,
    modified: (i64, i64),
    changed: (i64, i64),
}

impl Pin {
    /// Pins a file that nodes may read at any time.
    pub fn input(path: &Path) -> io::Result<Self> {
        Self::new(path, Kind::Input)
    }

    /// Pins this machine's own copy of an input.
    pub fn copy(path: &Path) -> io::Result<Self> {
        Self::new(path, Kind::Copy)
    }

    /// Pins a file that a node reads only as it starts, so that rebuilding it harms no running node.
    pub fn program(path: &Path) -> io::Result<Self> {
        Self::new(path, Kind::Program)
    }

    fn new(path: &Path, kind: Kind) -> io::Result<Self> {
        let metadata = fs::metadata(path).map_err(about(path))?;
        if !metadata.is_file() {
            return Err(about(path)(io::Error::other("not a regular file")));
        }
        Ok(Self { path: path.into(), kind, stat: Stat::of(&metadata, kind) })
    }

    /// The BLAKE3 hash of the pinned bytes.
    pub fn hash(&self) -> io::Result<[u8; 32]> {
        let blob = ledgerline_blobs::Blob::of_file(&self.path)?;
        self.check().map_err(io::Error::other)?;
        Ok(blob.hash)
    }

    /// The file.
    pub fn path(&self) -> &Path {
        &self.path
    }

    pub(super) fn is_program(&self) -> bool {
        self.kind == Kind::Program
    }

    /// Whether it is a machine's own copy and is gone, so that the node should move and the run need not fail.
    pub(super) fn is_lost_copy(&self) -> bool {
        self.kind == Kind::Copy && !self.path.exists()
    }

    /// Says what is wrong if the file is no longer the one that was pinned.
    pub fn check(&self) -> Result<(), String> {
        // A network file system may answer from its cache, unless the file is opened.
        let what = match fs::File::open(&self.path).and_then(|file| file.metadata()) {
            Ok(metadata) if Stat::of(&metadata, self.kind) == self.stat => return Ok(()),
            Ok(_) => "changed".into(),
            Err(error) => format!("became unreadable ({error})"),
        };
        Err(format!(
            "{} {what} while the run was using it, so the result could mix old and new contents. \
             Leave it alone during a run, and run again",
            self.path.display()
        ))
    }
}

impl Stat {
    fn of(metadata: &Metadata, kind: Kind) -> Self {
        Self {
            inode: metadata.ino(),
            bytes: metadata.size(),
            modified: (metadata.mtime(), metadata.mtime_nsec()),
            // A new hard link moves this time too, and build tools make those to unchanged programs.
            changed: if kind != Kind::Program { (metadata.ctime(), metadata.ctime_nsec()) } else { (0, 0) },
        }
    }
}
