//! What a node's supervisor sees of the paths that its program uses, and the log by which the host learns of that.
//!
//! All supervisors of a run append to one file in memory. So the host has their sightings in the order of the calls, and a
//! host that is paused holds up no program.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::ffi::OsString;
use std::fs::{self, File, Permissions};
use std::io::{self, Read, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::time::Duration;

use ledgerline_files::resolved;
use rustix::fs::{FallocateFlags, MemfdFlags, OFlags};
use rustix::net::RecvFlags;
use serde::{Deserialize, Serialize};

use super::Surroundings;
use super::calls::{Act, Use};
use super::notes::{Bytes, names_in};
use crate::is_python;

/// A program that is about to change a file waits this long for the host, which then has the hashes of all that was read
/// and has listed the file as written. Without those a resume may be refused, and is never wrong.
const PATIENCE: Duration = Duration::from_secs(1);
/// A program waits without limit if the host has this much of the log to read.
const UNREAD_BYTES: u64 = 256 << 20;
/// A supervisor looks at that, and forgets what it has seen, after this many sightings.
const REMEMBERED: usize = 1 << 14;
/// Python [looks for these names](../../../../python/_ledgerline_imports.py): once it has started, and in a folder that it
/// is about to list for an import.
const STARTED: &str = ".ledgerline-started";
const IMPORT: &str = ".ledgerline-import";

#[derive(Serialize, Deserialize)]
pub(super) enum Sighting {
    /// How a path was just before a call that may make it.
    Path { path: OsString, act: Act, makes: bool, found: Option<Found> },
    /// The names in a folder, and the thread that has asked for them, unless that was for an import.
    Listing { folder: OsString, names: BTreeSet<OsString>, searcher: Option<u32> },
    /// A thread goes on to other code. What it has listed until now was for imports if it `has_started_python`.
    Turn { thread: u32, has_started_python: bool },
    /// The name of a program that is run.
    Command(OsString),
    /// What the program has done to go unheard.
    Evasion(String),
}

#[derive(Serialize, Deserialize)]
pub(super) enum Found {
    File(Bytes),
    Link(OsString),
    Other,
}

impl Found {
    fn at(path: &Path) -> Option<Self> {
        Some(match fs::symlink_metadata(path).ok()? {
            file if file.is_file() => Self::File(Bytes::of(&file)),
            link if link.is_symlink() => Self::Link(fs::read_link(path).ok()?.into()),
            _ => Self::Other,
        })
    }
}

/// The host's end. A zero stands on each side of a record, so one that a kill has torn spoils no other.
pub(super) struct Log {
    pub file: File,
    read: u64,
}

impl Log {
    pub fn new() -> io::Result<Self> {
        let file = rustix::fs::memfd_create("sightings", MemfdFlags::CLOEXEC)?;
        rustix::fs::fcntl_setfl(&file, OFlags::APPEND)?;
        Ok(Self { file: file.into(), read: 0 })
    }

    /// Takes the sightings that have come since the last call.
    pub fn take(&mut self) -> io::Result<impl Iterator<Item = Sighting> + use<>> {
        let status = self.file.metadata()?;
        let mut bytes = vec![0; (status.len() - self.read) as usize];
        self.file.read_exact_at(&mut bytes, self.read)?;
        let (before, mut at) = (self.read, 0);
        bytes.truncate(memchr::memrchr(0, &bytes).map_or(0, |last| last + 1));
        self.read += bytes.len() as u64;
        if before >> 20 != self.read >> 20 {
            rustix::fs::fallocate(&self.file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, 0, self.read)?;
        }
        let records = std::iter::from_fn(move || {
            let start = at;
            at += memchr::memchr(0, &bytes[start..])? + 1;
            Some(postcard::from_bytes_cobs(&mut bytes[start..at]).ok())
        });
        let gap =
            status.permissions().readonly().then(|| Sighting::Evasion("used more files than could be noted".into()));
        Ok(records.flatten().chain(gap))
    }
}

/// How far a thread is through the calls by which Python lists a folder for an import.
#[derive(PartialEq)]
enum Step {
    Announced(PathBuf),
    Opened(PathBuf),
}

/// A supervisor's end.
pub(super) struct Lookout {
    around: Surroundings,
    /// The working folder, the temporary one and those above them. They are there, wherever the run goes on.
    given: HashSet<PathBuf>,
    log: File,
    /// The host answers each byte once it has read the log, and then reads on.
    host: UnixStream,
    is_answered: bool,
    is_late: bool,
    /// The records since the last change of a file, which need no repeating.
    told: HashSet<Vec<u8>>,
    count: usize,
    listed: HashSet<(PathBuf, Option<u32>)>,
    steps: HashMap<u32, Step>,
}

impl Lookout {
    pub fn new(around: Surroundings, log: File, host: UnixStream) -> Self {
        let temporary = resolved(&std::env::temp_dir());
        let given = around.working_folder.ancestors().chain(temporary.ancestors()).map(Into::into).collect();
        let (told, listed, steps) = Default::default();
        Self { around, given, log, host, is_answered: true, is_late: false, told, count: 0, listed, steps }
    }

    /// The call goes on when this returns.
    pub fn hear(&mut self, heard: Result<Use, &'static str>) {
        let used @ Use { thread, act, makes, .. } = match heard {
            Ok(used) => used,
            Err(how) => return self.tell(&Sighting::Evasion(how.into()), false),
        };
        if let Some(name) = used.path.file_name().filter(|_| act == Act::Run) {
            self.tell(&Sighting::Command(name.into()), false);
        }
        if act == Act::Run || used.path.ends_with(STARTED) {
            // What follows a turn is no repeat of what came before.
            (self.told, self.listed) = Default::default();
            self.tell(&Sighting::Turn { thread, has_started_python: act != Act::Run }, false);
        }
        let path = used.real_path(|step| fs::read_link(step).ok().inspect(|_| self.see(step, Act::Find, false, false)));
        // A descriptor's link may lead to a file that has no name.
        if path.as_os_str().as_bytes().ends_with(b" (deleted)") {
            return;
        }
        // Python reads a module's compiled form in place of a source that it has measured.
        let is_read = act == Act::Run || act == Act::Measure && is_python(&path);
        self.see(&path, if is_read { Act::Read } else { act }, makes, used.changes());
        self.follow(thread, path, act);
    }

    /// An import says so, opens the folder and lists it, with no call between. Any other listing is a search.
    fn follow(&mut self, thread: u32, path: PathBuf, act: Act) {
        let next = match (self.steps.remove(&thread), act) {
            (_, Act::Find) if path.ends_with(IMPORT) => path.parent().map(|folder| Step::Announced(folder.into())),
            (Some(Step::Announced(last)), Act::Enter | Act::Find) if last == path => Some(Step::Opened(path)),
            (last, Act::List) => {
                let searcher = (last != Some(Step::Opened(path.clone()))).then_some(thread);
                if !self.around.leaves_out(&path) && self.listed.insert((path.clone(), searcher)) {
                    self.tell(&Sighting::Listing { names: names_in(&path), folder: path.into(), searcher }, false);
                }
                last
            }
            _ => None,
        };
        if self.steps.len().max(self.listed.len()) >= REMEMBERED {
            (self.steps, self.listed) = Default::default();
        }
        self.steps.extend(next.map(|next| (thread, next)));
    }

    fn see(&mut self, path: &Path, act: Act, makes: bool, changes: bool) {
        if self.around.leaves_out(path) || self.given.contains(path) {
            return;
        }
        let found = Found::at(path);
        if let Some(folder) = path.parent().filter(|it| found.is_none() && it.symlink_metadata().is_err()) {
            return self.see(folder, Act::Find, false, false);
        }
        self.tell(&Sighting::Path { path: path.into(), act, makes, found }, changes);
    }

    fn tell(&mut self, sighting: &Sighting, changes: bool) {
        let mut record = postcard::to_stdvec_cobs(sighting).expect("these types always serialise");
        record.insert(0, 0);
        if self.told.contains(&record) {
            return;
        }
        if self.log.write(&record).ok() != Some(record.len()) {
            _ = self.log.set_permissions(Permissions::from_mode(0o400));
        }
        self.count += 1;
        let is_round = self.count.is_multiple_of(REMEMBERED);
        if changes || is_round {
            self.told = HashSet::new();
        } else {
            self.told.insert(record);
        }
        if is_round && self.log.metadata().is_ok_and(|log| log.blocks() * 512 > UNREAD_BYTES) {
            self.await_answer(None);
        }
        // An earlier answer says nothing of this record.
        if changes {
            self.await_answer(Some(PATIENCE));
        }
        self.is_answered = self.is_answered || rustix::net::recv(&self.host, &mut [0], RecvFlags::DONTWAIT).is_ok();
        if self.is_answered {
            (self.is_answered, self.is_late) = (self.host.write_all(&[0]).is_err(), false);
        }
        if changes {
            self.await_answer(Some(PATIENCE));
        }
    }

    fn await_answer(&mut self, patience: Option<Duration>) {
        if !self.is_answered && (!self.is_late || patience.is_none()) {
            self.is_answered =
                self.host.set_read_timeout(patience).and_then(|()| self.host.read_exact(&mut [0])).is_ok();
            self.is_late = !self.is_answered;
        }
    }
}
