//! One file, folder or link as it was seen, and whether it still is so.
//!
//! A write moves a file's time of change (ctime), even if its other times are set back. So a moved ctime is a change.
//! A new hard link, mode or owner moves it too. If one of those has changed, the file's hash decides.

use std::ffi::OsString;
use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};

use serde::{Deserialize, Serialize};

use crate::hash::Hash;
use crate::passing::has_passing;
use crate::tree::names_in;
use crate::{about, hash_file, is_journal};

/// The numbers of tmpfs, ramfs and hugetlbfs.
const IN_MEMORY: [u32; 3] = [0x0102_1994, 0x8584_58f6, 0x9584_58f6];

/// Whether every write to a file will move its times from now on. In memory, one through a mapping never does.
pub fn times_show_writes(file: &File) -> bool {
    // On a disk it does only if its page is clean. Not every file system can sync.
    _ = file.sync_data();
    !rustix::fs::fstatfs(file).is_ok_and(|it| IN_MEMORY.contains(&(it.f_type as u32)))
}

/// What has happened to a path, in words that follow its name.
pub(crate) struct Change {
    pub path: PathBuf,
    pub what: String,
}

impl Change {
    fn of(path: impl Into<PathBuf>) -> Self {
        Self { path: path.into(), what: "changed".into() }
    }

    fn unreadable(path: &OsString) -> impl Fn(io::Error) -> Self {
        move |error| Self { path: path.into(), what: format!("became unreadable ({error})") }
    }
}

/// How far a check goes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Depth {
    Times,
    Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Stat {
    /// The inode, the length and the time of modification.
    contents: (u64, u64, i64, i64),
    /// The number of hard links, the mode, the owner and the group.
    access: (u64, u32, u32, u32),
    changed: (i64, i64),
}

impl Stat {
    fn of(found: &Metadata) -> Self {
        Self {
            contents: (found.ino(), found.size(), found.mtime(), found.mtime_nsec()),
            access: (found.nlink(), found.mode(), found.uid(), found.gid()),
            changed: (found.ctime(), found.ctime_nsec()),
        }
    }

    /// Whether it is as it was `then`, or a change of access explains the difference.
    fn may_be(&self, then: &Self) -> bool {
        self.contents == then.contents && (self.changed == then.changed || self.access != then.access)
    }
}

fn locked(stat: &Mutex<Stat>) -> MutexGuard<'_, Stat> {
    stat.lock().unwrap_or_else(PoisonError::into_inner)
}

/// For what has no bytes to compare.
fn accept(then: &mut Stat, now: Stat) -> bool {
    now.may_be(then).then(|| *then = now).is_some()
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct SeenFile {
    path: OsString,
    stat: Mutex<Stat>,
    /// Without it only the inode, the length and the time of modification count.
    hash: Option<Hash>,
    /// No write through a mapping moves the times of such a file.
    is_in_memory: bool,
}

impl SeenFile {
    pub fn without_bytes(path: &Path) -> io::Result<Self> {
        let found = fs::metadata(path)?;
        if !found.is_file() {
            return Err(io::Error::other("not a regular file"));
        }
        Ok(Self { path: path.into(), stat: Stat::of(&found).into(), hash: None, is_in_memory: false })
    }

    pub fn input(path: &Path, hash: impl Fn(&Path) -> io::Result<Hash>) -> io::Result<Self> {
        let (seen, file) = (Self::without_bytes(path)?, File::open(path)?);
        let is_in_memory = !times_show_writes(&file);
        Ok(Self { hash: Some(hash(path)?), is_in_memory, ..seen })
    }

    /// For a file whose readers check each byte by themselves. A write through a mapping can't mislead them, so it needs no sync.
    pub fn checked_input(path: &Path, hash: impl Fn(&Path) -> io::Result<Hash>) -> io::Result<Self> {
        let seen = Self::without_bytes(path)?;
        Ok(Self { hash: Some(hash(path)?), ..seen })
    }

    pub fn path_in_memory(&self) -> Option<&Path> {
        self.is_in_memory.then_some(self.path.as_ref())
    }

    pub fn hash(&self) -> Option<Hash> {
        self.hash
    }

    pub fn check(&self, depth: Depth) -> Result<(), Change> {
        let (path, unreadable) = (Path::new(&self.path), Change::unreadable(&self.path));
        let holds = |is_so: bool| if is_so { Ok(()) } else { Err(Change::of(path)) };
        let guard = locked(&self.stat);
        let then = *guard;
        let Some(hash) = self.hash else {
            // This opens nothing, since a copy must not pass for damaged when its agent is short of descriptors.
            return holds(Stat::of(&fs::metadata(path).map_err(unreadable)?).contents == then.contents);
        };
        // A network file system may answer from its cache, unless the file is opened.
        let now = Stat::of(&File::open(path).and_then(|file| file.metadata()).map_err(&unreadable)?);
        drop(guard);
        holds(now.may_be(&then) || is_journal(path) && now.contents == then.contents)?;
        if depth == Depth::Bytes && (now != then || self.is_in_memory) {
            holds(hash_file(path).map_err(unreadable)? == hash)?;
            *locked(&self.stat) = now;
        }
        Ok(())
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct SeenLink {
    path: OsString,
    stat: Mutex<Stat>,
}

impl SeenLink {
    pub fn new(path: &Path, found: &Metadata) -> Self {
        Self { path: path.into(), stat: Stat::of(found).into() }
    }

    pub fn holds(&self) -> bool {
        let mut then = locked(&self.stat);
        fs::symlink_metadata(&self.path).is_ok_and(|now| accept(&mut then, Stat::of(&now)))
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct SeenFolder {
    path: OsString,
    stat: Mutex<Stat>,
    names: Vec<OsString>,
    /// The names of outputs, and of folders that lead to outputs. They may come and go.
    free: Vec<OsString>,
}

impl SeenFolder {
    pub fn new(path: &Path, left_out: &[PathBuf]) -> io::Result<Self> {
        let free = left_out.iter().filter_map(|output| output.strip_prefix(path).ok()?.iter().next());
        let (free, stat) = (Vec::from_iter(free.map(Into::into)), fs::metadata(path).map_err(about(path))?);
        let mut names = names_in(path)?;
        names.retain(|name| !free.contains(name));
        Ok(Self { path: path.into(), stat: Stat::of(&stat).into(), names, free })
    }

    pub fn check(&self) -> Result<(), Change> {
        let (path, unreadable) = (Path::new(&self.path), Change::unreadable(&self.path));
        let mut names = names_in(path).map_err(&unreadable)?;
        names.retain(|name| !self.free.contains(name));
        for (these, those, how) in [(&names, &self.names, "appeared"), (&self.names, &names, "was removed")] {
            if let Some(name) = these.iter().find(|name| those.binary_search(name).is_err()) {
                return Err(Change { path: path.join(name), what: how.into() });
            }
        }
        // The folder's times show an entry that came and went, unless an output has moved them.
        let mut then = locked(&self.stat);
        let is_same = accept(&mut then, Stat::of(&fs::metadata(path).map_err(unreadable)?));
        if is_same || !self.free.is_empty() || has_passing(path) { Ok(()) } else { Err(Change::of(path)) }
    }
}
