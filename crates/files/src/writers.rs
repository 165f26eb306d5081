//! Seeing that a file in memory may have been written. There a write through a mapping moves no time, and can be undone.
//!
//! The kernel grants a read lease only while nobody has the file open or mapped for writing. A writer that has come and gone
//! has ended the file's watch. So no lease is held for longer than an instant, and no writer waits for one.

use std::ffi::OsString;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::Path;

use rustix::fs::inotify::WatchFlags;
use serde::{Deserialize, Serialize};

use crate::about;
use crate::moves::Moves;

/// Some files that nobody had open for writing.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Writers {
    files: Vec<OsString>,
    closings: Moves,
}

impl Writers {
    /// Refuses a file that somebody could be writing.
    pub fn watch<'a>(files: impl Iterator<Item = &'a Path>) -> io::Result<Self> {
        let files = Vec::from_iter(files.map(OsString::from));
        if files.is_empty() {
            return Ok(Self::default());
        }
        let closings = Moves::until(WatchFlags::CLOSE_WRITE, files.iter().map(Into::into));
        for file in files.iter().map(Path::new) {
            let why = match lease(file).map_err(|error| error.raw_os_error()) {
                Err(Some(libc::EAGAIN)) => "a process has it open for writing. Close it, or copy it",
                Err(Some(libc::EACCES)) => "it is another user's. Copy it",
                // A system without leases leaves only its hash.
                _ => continue,
            };
            return Err(about(file)(io::Error::other(format!(
                "it is in memory, where it can change unseen, and {why}"
            ))));
        }
        Ok(Self { files, closings })
    }

    /// One that has been opened for writing since. A writer ends the watch before it stops counting as one.
    pub fn written(&self) -> Option<&Path> {
        let has_writer = |file: &&Path| lease(file).is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock);
        self.files.iter().map(Path::new).find(has_writer).or_else(|| self.closings.ended())
    }
}

/// Takes a read lease, and gives it back.
fn lease(path: &Path) -> io::Result<()> {
    const F_SETSIG: i32 = 10;
    let file = File::open(path)?;
    // A writer that comes in between sends a signal. This one is ignored by default.
    for (command, value) in
        [(F_SETSIG, libc::SIGURG), (libc::F_SETLEASE, libc::F_RDLCK), (libc::F_SETLEASE, libc::F_UNLCK)]
    {
        // SAFETY: the descriptor is open, and these commands take a number.
        if unsafe { libc::fcntl(file.as_raw_fd(), command, value) } != 0 {
            return Err(io::Error::last_os_error());
        }
    }
    Ok(())
}
