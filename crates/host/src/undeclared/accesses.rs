//! Which files nobody has read a byte of. Fortran opens an old log just as it opens an input.

use std::collections::{HashMap, HashSet};
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};

use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};

use super::folders::each_event;

/// It has a queue of its own, which a program that reads much may fill.
#[derive(Default)]
pub(super) struct Accesses {
    events: Option<OwnedFd>,
    folders: HashMap<i32, PathBuf>,
    read: HashSet<PathBuf>,
}

impl Accesses {
    pub fn in_folders<'a>(folders: impl Iterator<Item = &'a PathBuf>) -> Self {
        let events = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).ok();
        let watch = |folder: &PathBuf| {
            Some((inotify::add_watch(events.as_ref()?, folder, WatchFlags::ACCESS).ok()?, folder.clone()))
        };
        Self { folders: folders.filter_map(watch).collect(), events, read: HashSet::new() }
    }

    pub fn hear(&mut self) {
        each_event(self.events.as_ref(), |flags, watch, name| match self.folders.get(&watch).zip(name) {
            _ if flags.contains(ReadFlags::QUEUE_OVERFLOW) => self.folders.clear(),
            file => self.read.extend(file.map(|(folder, name)| folder.join(name))),
        });
    }

    /// Whether that is sure of a file.
    pub fn is_unread(&mut self, file: &Path) -> bool {
        self.hear();
        !self.read.contains(file) && self.folders.values().any(|folder| file.parent() == Some(folder))
    }

    /// Passes over this process's own reading of a file.
    pub fn unheard<T>(&mut self, file: &Path, read: impl FnOnce() -> T) -> T {
        let (was_unread, result) = (self.is_unread(file), read());
        if was_unread && !self.is_unread(file) {
            self.read.remove(file);
        }
        result
    }
}
