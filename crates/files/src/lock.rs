//! Keeping a folder for one process, also among machines that share it.

use std::fs::{self, File, Permissions};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use crate::if_present;

/// The file that is locked, inside the folder. NFS passes a file's locks to its server, and keeps a folder's to one machine.
const LOCK_FILE: &str = ".ledgerline-lock";

/// A folder's lock. It ends with this value or with the process, and dropping it removes its file.
#[derive(Debug)]
pub struct Lock {
    path: PathBuf,
    file: File,
}

impl Lock {
    /// Locks the folder `dir`. `None` means that another holds it.
    pub fn try_take(dir: &Path) -> io::Result<Option<Self>> {
        let path = std::path::absolute(dir.join(LOCK_FILE))?;
        loop {
            let file = File::options().write(true).create(true).truncate(false).open(&path)?;
            // A killed command leaves the file, and the next may be a colleague's.
            _ = file.set_permissions(Permissions::from_mode(0o666));
            if is_held_by_another(&file) {
                return Ok(None);
            }
            // The last holder may have removed the file between our opening and our locking it.
            if is_at(&file, &path)? {
                return Ok(Some(Self { path, file }));
            }
        }
    }

    /// Removes its file, which frees the folder.
    pub fn remove(&self) {
        if is_at(&self.file, &self.path).unwrap_or(false) {
            _ = fs::remove_file(&self.path);
        }
    }
}

impl Drop for Lock {
    fn drop(&mut self) {
        self.remove();
    }
}

fn is_at(file: &File, path: &Path) -> io::Result<bool> {
    let inode = file.metadata()?.ino();
    Ok(if_present(fs::metadata(path))?.is_some_and(|found| found.ino() == inode))
}

/// Takes a record lock on the whole file, if it can. A file system that has no locks is no reason to refuse a run.
fn is_held_by_another(file: &File) -> bool {
    // SAFETY: all zeros are a valid `flock`, which covers the whole file. It outlives the call, and the descriptor is open.
    let failed = unsafe {
        let whole = libc::flock { l_type: libc::F_WRLCK as _, ..std::mem::zeroed() };
        libc::fcntl(file.as_raw_fd(), libc::F_OFD_SETLK, &whole) != 0
    };
    failed && matches!(io::Error::last_os_error().raw_os_error(), Some(libc::EAGAIN | libc::EACCES))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A record lock on a file is the kind that network file systems share.
    #[test]
    fn a_folder_is_held_by_a_record_lock_on_a_file_that_goes_with_it() {
        let dir = tempfile::tempdir().unwrap();
        let lock = Lock::try_take(dir.path()).unwrap().unwrap();
        assert!(Lock::try_take(dir.path()).unwrap().is_none());
        let file = File::options().write(true).open(dir.path().join(LOCK_FILE)).unwrap();
        rustix::fs::fcntl_lock(file, rustix::fs::FlockOperation::NonBlockingLockExclusive).unwrap_err();
        drop(lock);
        assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 0);
    }
}
