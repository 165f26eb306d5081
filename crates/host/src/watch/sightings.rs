//! What a node's supervisor sees of the paths that its program uses, and the log by which the host learns of that.
//!
//! All supervisors of a run append to one file in memory. So the host has their sightings in the order of the calls, and a
//! host that is paused holds up no program.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::ffi::{OsStr, OsString};
use std::fs::{self, File, Permissions};
use std::io::{self, Read, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::time::Duration;

use ledgerline_files::resolved;
use parking_lot::Mutex;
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
/// Linux reads this much of a program to find its interpreter, which may be a script too, and so on this many times.
const FIRST_LINE_BYTES: u64 = 256;
const MOST_INTERPRETERS: usize = 5;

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

/// A supervisor's end. It looks at no file while it holds its lock.
pub(super) struct Lookout {
    around: Surroundings,
    /// The working folder, the temporary one and those above them. They are there, wherever the run goes on.
    given: HashSet<PathBuf>,
    teller: Mutex<Teller>,
}

struct Teller {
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
        let teller = Teller { log, host, is_answered: true, is_late: false, told, count: 0, listed, steps }.into();
        Self { around, given, teller }
    }

    /// The call goes on when this returns.
    pub fn hear(&self, heard: Result<Use, &'static str>) {
        let mut used @ Use { thread, act, .. } = match heard {
            Ok(used) => used,
            Err(how) => return self.teller.lock().tell(&Sighting::Evasion(how.into()), false),
        };
        if act == Act::Run || used.path.ends_with(STARTED) {
            let mut teller = self.teller.lock();
            if let Some(name) = used.path.file_name().filter(|_| act == Act::Run) {
                teller.tell(&Sighting::Command(name.into()), false);
            }
            // What follows a turn is no repeat of what came before.
            (teller.told, teller.listed) = Default::default();
            teller.tell(&Sighting::Turn { thread, has_started_python: act != Act::Run }, false);
        }
        let Some(mut path) = self.look(&used) else { return };
        let listing = self.teller.lock().follow(thread, &path, act);
        if let Some(searcher) = listing.filter(|_| !self.around.leaves_out(&path)) {
            return self.list(path, searcher);
        }
        // Linux loads a script's interpreter with no further call.
        for _ in (0..MOST_INTERPRETERS).take_while(|_| act == Act::Run) {
            let Some(interpreter) = interpreter_of(&path, thread) else { return };
            used = Use { path: interpreter, ..used };
            let Some(real) = self.look(&used) else { return };
            path = real;
        }
    }

    /// Tells of the path and of the links on the way. Returns the real one, unless the file has no name.
    fn look(&self, used: &Use) -> Option<PathBuf> {
        let mut is_nameless = false;
        let path = used.real_path(|step| {
            let target = fs::read_link(step).ok()?;
            self.see(step, Act::Find, false, false);
            is_nameless |= step.starts_with("/proc") && step.metadata().is_ok_and(|it| it.nlink() == 0);
            Some(target)
        });
        let act = match used.act {
            _ if is_nameless => return None,
            Act::Run => Act::Read,
            // Python reads a module's compiled form in place of a source that it has measured.
            Act::Measure if is_python(&path) => Act::Read,
            act => act,
        };
        self.see(&path, act, used.makes, used.changes());
        Some(path)
    }

    fn list(&self, folder: PathBuf, searcher: Option<u32>) {
        let listed = (folder.clone(), searcher);
        if !self.teller.lock().listed.contains(&listed) {
            let listing = Sighting::Listing { names: names_in(&folder), folder: folder.into(), searcher };
            let mut teller = self.teller.lock();
            teller.tell(&listing, false);
            teller.listed.insert(listed);
        }
    }

    fn see(&self, path: &Path, act: Act, makes: bool, changes: bool) {
        if self.around.leaves_out(path) || self.given.contains(path) {
            return;
        }
        let found = Found::at(path);
        if let Some(folder) = path.parent().filter(|it| found.is_none() && it.symlink_metadata().is_err()) {
            return self.see(folder, Act::Find, false, false);
        }
        self.teller.lock().tell(&Sighting::Path { path: path.into(), act, makes, found }, changes);
    }
}

/// What a script's `#!` line names.
fn interpreter_of(script: &Path, thread: u32) -> Option<PathBuf> {
    let mut start = Vec::new();
    script.is_file().then(|| File::open(script).ok())??.take(FIRST_LINE_BYTES).read_to_end(&mut start).ok()?;
    let line = start.strip_prefix(b"#!")?.split(|&it| it == b'\n').next()?;
    let name = line.split(|it| b" \t\0".contains(it)).find(|word| !word.is_empty())?;
    Some(Path::new(&format!("/proc/{thread}/cwd")).join(OsStr::from_bytes(name)))
}

impl Teller {
    /// An import says so, opens the folder and lists it, with no call between. Any other listing is a search.
    ///
    /// For a listing, this returns its searcher.
    fn follow(&mut self, thread: u32, path: &Path, act: Act) -> Option<Option<u32>> {
        let last = self.steps.remove(&thread);
        let listing = (act == Act::List).then(|| (last != Some(Step::Opened(path.into()))).then_some(thread));
        let next = match (last, act) {
            (_, Act::Find) if path.ends_with(IMPORT) => path.parent().map(|folder| Step::Announced(folder.into())),
            (Some(Step::Announced(last)), Act::Enter | Act::Find) if last == path => Some(Step::Opened(last)),
            (last, Act::List) => last,
            _ => None,
        };
        if self.steps.len().max(self.listed.len()) >= REMEMBERED {
            (self.steps, self.listed) = Default::default();
        }
        self.steps.extend(next.map(|next| (thread, next)));
        listing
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
