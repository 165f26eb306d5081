//! Temporary folders that don't pile up, however their commands end.
//!
//! A command that is killed can't remove its folder. So it holds a lock on the folder, which the kernel lets go of
//! at its death, and each new command removes the folders that nobody holds.

use std::fs::{self, DirEntry, File, Permissions};
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;

use tempfile::TempDir;

/// A private folder in the temporary space, which is removed when this is dropped.
pub struct Scratch {
    dir: TempDir,
    _lock: File,
}

impl Scratch {
    /// Makes one, and removes those that were abandoned.
    pub fn new() -> io::Result<Self> {
        // Machines that share their temporary space may not see each other's locks.
        let prefix = format!("ledgerline-{}-scratch.", gethostname::gethostname().to_string_lossy());
        loop {
            let dir = tempfile::Builder::new().prefix(&prefix).permissions(Permissions::from_mode(0o700)).tempdir()?;
            match hold(dir.path()) {
                // Another command took it for abandoned before it was locked.
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                held => {
                    let (_lock, user) = held?;
                    sweep(&prefix, user);
                    return Ok(Self { dir, _lock });
                }
            }
        }
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        self.dir.path()
    }
}

/// Keeps a folder from being swept, and gives its owner.
pub fn hold(dir: &Path) -> io::Result<(File, u32)> {
    let lock = File::open(dir)?;
    // On a file system without locks no sweep gets one either, so the folder is safe.
    let _ = lock.lock_shared();
    Ok((lock, fs::metadata(dir)?.uid()))
}

/// Removes the user's abandoned folders. What can't be removed is left for the next command.
fn sweep(prefix: &str, user: u32) {
    let is_ours = |entry: &DirEntry| {
        entry.file_name().as_encoded_bytes().starts_with(prefix.as_bytes())
            && entry.metadata().is_ok_and(|found| found.is_dir() && found.uid() == user)
    };
    for entry in fs::read_dir(std::env::temp_dir()).into_iter().flatten().flatten().filter(is_ours) {
        if let Some(_lock) = File::open(entry.path()).ok().filter(|folder| folder.try_lock().is_ok()) {
            let _ = fs::remove_dir_all(entry.path());
        }
    }
}
