//! Seeing that a folder has been moved, even if it is back. Its times can't show that, since any new file moves them too.
//!
//! Each folder gets a watch that ends at its first move. The kernel lists a process's watches, so any of the user's
//! processes can see at once, with no events to wait for, whether one has ended.

use std::collections::HashSet;
use std::ffi::OsString;
use std::fs;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
use serde::{Deserialize, Serialize};

/// Some folders, watched for as long as the process lives that made this.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Moves {
    /// The kernel's list of that process's watches.
    list: OsString,
    /// Each folder, its watch and its time of change.
    folders: Vec<(OsString, i32, (i64, i64))>,
}

impl Moves {
    /// Leaves out the folders that the system won't watch.
    pub fn watch(folders: impl IntoIterator<Item = PathBuf>) -> Self {
        Self::until(WatchFlags::MOVE_SELF, folders)
    }

    /// The same for any paths, whose watches end at another `event`.
    pub fn until(event: WatchFlags, folders: impl IntoIterator<Item = PathBuf>) -> Self {
        static WATCHES: OnceLock<Option<(OwnedFd, PathBuf)>> = OnceLock::new();
        let open = || {
            let watches = inotify::init(CreateFlags::CLOEXEC).ok()?;
            let list = fs::canonicalize(format!("/proc/self/fdinfo/{}", watches.as_raw_fd())).ok()?;
            Some((watches, list))
        };
        let Some((watches, list)) = WATCHES.get_or_init(open) else { return Self::default() };
        let add = |folder: PathBuf| {
            let then = changed(&folder)?;
            let watch = inotify::add_watch(watches, &folder, event | WatchFlags::ONESHOT).ok()?;
            Some((folder.into(), watch, then))
        };
        let mut folders = Vec::from_iter(folders.into_iter().filter_map(add));
        // Not every kernel lists them.
        let listed = listed(list).unwrap_or_default();
        folders.retain(|(_, watch, _)| listed.contains(watch));
        Self { list: list.into(), folders }
    }

    /// One that has been moved since.
    pub fn moved(&self) -> Option<&Path> {
        // Unmounting an idle file system ends its watches too, but changes no times.
        self.first_ended(self.folders.iter().filter(|(it, _, then)| changed(it.as_ref()) != Some(*then)))
    }

    /// One whose watch has ended.
    pub fn ended(&self) -> Option<&Path> {
        self.first_ended(self.folders.iter())
    }

    fn first_ended<'a>(&self, among: impl Iterator<Item = &'a (OsString, i32, (i64, i64))>) -> Option<&'a Path> {
        let mut among = among.peekable();
        let listed = among.peek().and_then(|_| listed(self.list.as_ref()))?;
        among.find(|(_, watch, _)| !listed.contains(watch)).map(|(folder, ..)| folder.as_ref())
    }
}

fn changed(folder: &Path) -> Option<(i64, i64)> {
    fs::metadata(folder).ok().map(|it| (it.ctime(), it.ctime_nsec()))
}

fn listed(list: &Path) -> Option<HashSet<i32>> {
    let watch = |line: &str| i32::from_str_radix(line.strip_prefix("inotify wd:")?.split(' ').next()?, 16).ok();
    Some(fs::read_to_string(list).ok()?.lines().filter_map(watch).collect())
}
