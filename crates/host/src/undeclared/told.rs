//! What scripts tell of the files and variables that they ask for. `_undeclared.py` has the format.

use std::collections::{HashMap, HashSet};
use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use ledgerline_files::{about, resolved};

use crate::process::all_processes;

/// Names the file to which a script adds its records.
pub(super) const TOLD_ENV: &str = "LEDGERLINE_UNDECLARED_1";

/// What one run's nodes have told, and what those of other runs of the same script have.
pub(super) struct Told {
    /// Its name is the same for all runs of a script.
    pub path: PathBuf,
    own: Log,
    /// The logs of the other runs on this machine, by device and inode. A program that is no script has none.
    others: Option<HashMap<(u64, u64), Log>>,
}

impl Told {
    /// `script` is the program's hash, if it is one.
    pub fn create(scratch: &Path, script: Option<[u8; 32]>) -> io::Result<Self> {
        let path = scratch.join(format!("undeclared-{}", blake3::Hash::from(script.unwrap_or_default())));
        // Other runs may be in the middle of the old one.
        _ = fs::remove_file(&path);
        let own = Log::of(File::create(&path).and_then(|_| File::open(&path)).map_err(about(&path))?);
        Ok(Self { path, own, others: script.map(|_| HashMap::new()) })
    }

    /// Each new record's letter and name.
    pub fn take(&mut self) -> Vec<(u8, OsString)> {
        self.own.take()
    }

    /// Whether this run has told of reading a file with the same ending.
    pub fn has_read_kind_of(&self, file: &Path) -> bool {
        file.extension().is_some_and(|ending| self.own.read.iter().any(|it| it.extension() == Some(ending)))
    }

    /// Those of some files, which have just been opened, that only other runs of this script have told of. It opens them in
    /// Python, so this run would have told of its own reading too.
    pub fn of_other_runs(&mut self, mut files: HashSet<PathBuf>) -> HashSet<PathBuf> {
        files.retain(|file| !self.own.read.contains(file));
        let Some(others) = self.others.as_mut().filter(|_| !files.is_empty()) else { return HashSet::new() };
        let mut known = std::mem::take(others);
        for file in namesakes(&self.path).iter().flat_map(File::open) {
            let Ok(key) = file.metadata().map(|it| (it.dev(), it.ino())) else { continue };
            others.entry(key).or_insert_with(|| known.remove(&key).unwrap_or(Log::of(file))).take();
        }
        files.retain(|file| others.values().any(|log| log.read.contains(file)));
        files
    }
}

/// The other logs of the same name to which the machine's processes write.
fn namesakes(own: &Path) -> HashSet<PathBuf> {
    let log_of = |pid| {
        let variables = fs::read(format!("/proc/{pid}/environ")).ok()?;
        let value = |it: &'_ [u8]| Some(it.strip_prefix(TOLD_ENV.as_bytes())?.strip_prefix(b"=")?.to_vec());
        Some(PathBuf::from(OsStr::from_bytes(&variables.split(|&byte| byte == 0).find_map(value)?)))
    };
    all_processes()
        .filter_map(log_of)
        .filter(|log| log != own && log.file_name() == own.file_name() && log.is_file())
        .collect()
}

struct Log {
    file: File,
    /// The start of a record that has not all arrived.
    unread: Vec<u8>,
    /// All the files that it has named as read, without links.
    read: HashSet<PathBuf>,
}

impl Log {
    fn of(file: File) -> Self {
        Self { file, unread: Vec::new(), read: HashSet::new() }
    }

    fn take(&mut self) -> Vec<(u8, OsString)> {
        _ = self.file.read_to_end(&mut self.unread);
        let whole = self.unread.iter().rposition(|&byte| byte == 0).map_or(0, |last| last + 1);
        let bytes = Vec::from_iter(self.unread.drain(..whole));
        let records = bytes.split(|&byte| byte == 0).filter_map(<[u8]>::split_first);
        let records = Vec::from_iter(records.map(|(&kind, name)| (kind, OsStr::from_bytes(name).to_owned())));
        self.read.extend(records.iter().filter(|(kind, _)| *kind == b'r').map(|(_, name)| resolved(name.as_ref())));
        records
    }
}
