//! What scripts tell of the files and variables that they ask for. `_undeclared.py` has the format.

use std::collections::HashSet;
use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use ledgerline_files::{about, resolved};
use parking_lot::Mutex;

/// Those of all the runs that this process hosts.
static ALL: Mutex<Vec<Weak<Mutex<Log>>>> = Mutex::new(Vec::new());

/// The file to which one run's nodes add their records.
pub(super) struct Told(Arc<Mutex<Log>>);

struct Log {
    file: File,
    /// The start of a record that has not all arrived.
    unread: Vec<u8>,
    /// The records that its own run has yet to take.
    records: Vec<(u8, OsString)>,
    /// All the files that they have named as read, without links.
    read: HashSet<PathBuf>,
}

impl Told {
    pub fn create(path: &Path) -> io::Result<Self> {
        let file = File::create(path).and_then(|_| File::open(path)).map_err(about(path))?;
        let log = Arc::new(Mutex::new(Log { file, unread: Vec::new(), records: Vec::new(), read: HashSet::new() }));
        let mut all = ALL.lock();
        all.retain(|it| it.strong_count() > 0);
        all.push(Arc::downgrade(&log));
        Ok(Self(log))
    }

    /// Each new record's letter and name.
    pub fn take(&self) -> Vec<(u8, OsString)> {
        let mut log = self.0.lock();
        log.catch_up();
        std::mem::take(&mut log.records)
    }

    /// Whether another run's script has said that it reads this file, and this run's has not. A script tells before it opens.
    pub fn is_anothers(&self, file: &Path) -> bool {
        let has_read = |log: &Mutex<Log>| {
            let mut log = log.lock();
            log.catch_up();
            log.read.contains(file)
        };
        let others = Vec::from_iter(ALL.lock().iter().flat_map(Weak::upgrade).filter(|it| !Arc::ptr_eq(it, &self.0)));
        others.iter().any(|log| has_read(log)) && !has_read(&self.0)
    }
}

impl Log {
    fn catch_up(&mut self) {
        _ = self.file.read_to_end(&mut self.unread);
        let whole = self.unread.iter().rposition(|&byte| byte == 0).map_or(0, |last| last + 1);
        let records = Vec::from_iter(self.unread.drain(..whole));
        for (&kind, name) in records.split(|&byte| byte == 0).filter_map(<[u8]>::split_first) {
            let name = OsStr::from_bytes(name);
            self.read.extend((kind == b'r').then(|| resolved(name.as_ref())));
            self.records.push((kind, name.into()));
        }
    }
}
