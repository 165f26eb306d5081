//! What a user's program opens or looks for. Notes of that are durable before any save that may depend on it, so that a
//! resume can be refused if any of it has changed. The README of the crate `local` has the rule.

mod calls;
mod listener;
mod notes;
mod rule;
mod searches;
mod sightings;
mod signals;
mod surroundings;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Barrier};

use ledgerline_core::control::FileRead;
use ledgerline_files::{about, database_of, if_present, times_show_writes};
use ledgerline_wire::{descriptors, frame};
use nix::sys::signal::{SigSet, Signal};
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, poll};

use self::calls::install;
pub(crate) use self::calls::{Act, Use};
pub(crate) use self::listener::Hear;
pub use self::notes::Changes;
use self::notes::{Bytes, Note, Notes};
use self::rule::Step;
use self::searches::Searches;
use self::sightings::{Found, Log, Lookout, Sighting};
pub use self::surroundings::Surroundings;
use crate::disk;

/// A submitted run whose environment has this is not watched.
pub const UNWATCHED_ENV: &str = "LEDGERLINE_UNWATCHED";
const UNWATCHED: &str = "was not watched";
/// A larger file counts by its length and times, and so does any once `run` has hashed the second figure.
const HASHED_FILE_BYTES: u64 = 64 << 20;
const HASHED_BYTES: u64 = 1 << 30;
const PASSING_FOLDERS: usize = 1 << 10;

/// Says why programs can't be watched on this machine, if so.
pub fn check_system() -> io::Result<()> {
    // The filter ends with this thread.
    std::thread::Builder::new().spawn(|| install().map(drop))?.join().expect("it does not panic")
}

/// Puts the filter on the program's process, just before its `exec`.
pub(crate) type BeHeard = Box<dyn Fn() -> io::Result<()> + Send + Sync>;

/// Begins a supervisor's listening, for the `host` at the other end of [`Watch::socket`].
pub(crate) fn listen_for(host: OwnedFd) -> io::Result<BeHeard> {
    let host = UnixStream::from(host);
    let log = descriptors::receive(&host)?.pop().ok_or(io::ErrorKind::UnexpectedEof)?;
    let lookout = Lookout::new(frame::read(&mut &host, usize::MAX)?, log.into(), host.try_clone()?);
    let hear = move |heard: Result<Use, &'static str>| {
        lookout.hear(heard);
        Ok(())
    };
    listen(hear, Some(host))
}

/// Starts the thread that listens. When this returns, it holds no lock until the program has started. A `keeper` gets
/// a copy of the listener.
pub(crate) fn listen(hear: impl Hear, keeper: Option<UnixStream>) -> io::Result<BeHeard> {
    let ((ours, programs), started) = (UnixStream::pair()?, Arc::new(Barrier::new(2)));
    let has_started = started.clone();
    std::thread::Builder::new().name("watch".into()).spawn(move || {
        // A limit on the size of files holds for the log too.
        _ = SigSet::from(Signal::SIGXFSZ).thread_block();
        has_started.wait();
        if let Some(kernel) = descriptors::receive(ours).unwrap_or_default().pop() {
            listener::listen(kernel, hear);
        }
    })?;
    started.wait();
    Ok(Box::new(move || {
        let listener = install()?;
        keeper.iter().chain([&programs]).try_for_each(|to| descriptors::send(to, &[listener.as_fd()]))
    }))
}

/// The notes of one run's nodes on this machine.
#[derive(Clone)]
pub struct Watch(Arc<Watcher>);

struct Watcher {
    around: Surroundings,
    /// Whether the nodes get the filter.
    listens: bool,
    /// The file of the notes, unless a coordinator keeps them.
    store: Option<PathBuf>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// What the supervisors have seen, once a node has started.
    log: Option<Log>,
    notes: Notes,
    searches: Searches,
    is_stored: bool,
    /// Lists the files that have become the program's own since the notes were stored. What it has read since is in no
    /// saved work, so the user may still correct that.
    written: Option<File>,
    /// What the saved work would have found in a listed folder, had it been there. And one of those that is now opened.
    strangers: HashSet<PathBuf>,
    opened_stranger: Option<PathBuf>,
    hashed_bytes: u64,
    /// For a coordinator, the files that were measured. Their times may differ between machines, so their bytes count.
    measured: HashMap<OsString, Bytes>,
    /// The folders of its own that the program has asked to remove since the notes were last tidied.
    passing: Vec<OsString>,
}

impl State {
    fn tidy(&mut self) {
        for folder in self.passing.drain(..).filter(|it| Path::new(it).symlink_metadata().is_err()) {
            self.notes.listings.remove(&folder);
            self.searches.forget(&mut self.notes.searched, &folder);
        }
        self.notes.tidy();
    }
}

impl Watch {
    /// A watch whose notes go to a coordinator. One that can't listen tells it so.
    pub fn for_coordinator(around: Surroundings, listens: bool) -> Self {
        let mut state = State::default();
        state.notes.doubt = (!listens).then(|| UNWATCHED.into());
        Self::new(around, listens, None, state)
    }

    /// A watch that goes on with the notes in `store`, and what has changed since those. It writes nothing before a node starts.
    pub fn resume(
        around: Surroundings,
        variables: &BTreeMap<OsString, OsString>,
        listens: bool,
        store: PathBuf,
    ) -> io::Result<(Self, Changes)> {
        let mut notes = disk::load(&store)?.unwrap_or_else(|| {
            let mut notes = Notes::default();
            notes.move_to(&around, variables);
            notes.doubt = Some("has no full notes of what it read, as under releases before 0.7.0".into());
            notes
        });
        let written = if_present(fs::read(list_of_written(&store))).map_err(about(&store))?.unwrap_or_default();
        for path in written.split_inclusive(|&byte| byte == 0).filter_map(|path| path.strip_suffix(&[0])) {
            let note = notes.files.entry(std::ffi::OsStr::from_bytes(path).into()).or_insert(Note::Absent);
            *note = if note.is_input() || *note == Note::Appended { note.clone() } else { Note::Own(None) };
        }
        let (mut changes, mut strangers) = (notes.move_to(&around, variables), HashSet::new());
        let logs = Vec::from_iter([1, 2].iter().flat_map(|it| fs::read_link(format!("/proc/self/fd/{it}"))));
        let logs = Vec::from_iter(logs.into_iter().filter(|log| log.is_file()));
        for log in &logs {
            notes.files.entry(log.into()).or_insert(Note::Own(None));
        }
        for (path, is_sought) in notes.strangers(&around, &logs) {
            _ = if is_sought { changes.files.insert(path) } else { strangers.insert(path) };
        }
        changes.files = changes.files.iter().map(|path| shown(path, &around).into()).collect();
        notes.doubt = (!listens).then(|| UNWATCHED.into());
        Ok((Self::new(around, listens, Some(store), State { notes, strangers, ..State::default() }), changes))
    }

    fn new(around: Surroundings, listens: bool, store: Option<PathBuf>, state: State) -> Self {
        Self(Arc::new(Watcher { around, listens, store, state: state.into() }))
    }

    /// Begins to take one node's sightings. Its supervisor must [listen](listen_for) with the socket that this returns.
    pub(crate) fn socket(&self) -> io::Result<Option<OwnedFd>> {
        if !self.0.listens {
            return Ok(None);
        }
        let ((ours, theirs), watcher) = (UnixStream::pair()?, self.0.clone());
        std::thread::Builder::new().name("watch".into()).spawn(move || watcher.serve(ours))?;
        Ok(Some(theirs.into()))
    }

    /// Makes the notes durable, or returns them for a coordinator. Nothing may outlive a node before that. It blocks.
    pub(crate) fn settle(&self) -> io::Result<Vec<FileRead>> {
        let mut state = self.0.state.lock();
        self.0.catch_up(&mut state)?;
        if let Some(path) = &state.opened_stranger {
            let path = shown(path, &self.0.around).display();
            return Err(io::Error::other(format!(
                "the run can't go on, since its program has opened a file that was not there when the saved work listed its \
                 folder: {path}. Undo the change, or start anew. If it makes no difference to the saved work, add --output {path}"
            )));
        }
        state.tidy();
        let Some(store) = &self.0.store else {
            return Ok(state.notes.for_coordinator(&self.0.around, &state.measured));
        };
        if !state.is_stored {
            disk::store(store, &state.notes)?;
            (state.is_stored, state.written) = (true, File::create(list_of_written(store)).ok());
        }
        Ok(Vec::new())
    }
}

fn list_of_written(store: &Path) -> PathBuf {
    store.with_added_extension("written")
}

fn shown<'a>(path: &'a Path, around: &Surroundings) -> &'a Path {
    path.strip_prefix(&around.working_folder).unwrap_or(path)
}

impl Watcher {
    fn serve(&self, mut supervisor: UnixStream) -> io::Result<()> {
        match &mut self.state.lock().log {
            Some(log) => descriptors::send(&supervisor, &[log.file.as_fd()])?,
            none => descriptors::send(&supervisor, &[none.insert(Log::new()?).file.as_fd()])?,
        }
        frame::write(&mut supervisor, &self.around)?;
        let listener = descriptors::receive(&supervisor)?;
        while supervisor.read_exact(&mut [0]).is_ok() {
            _ = self.catch_up(&mut self.state.lock());
            _ = supervisor.write_all(&[0]);
            _ = self.catch_up(&mut self.state.lock());
        }
        // With no listener left, the program's calls would fail between its supervisor's death and its own.
        for listener in &listener {
            while poll(&mut [PollFd::new(listener, PollFlags::empty())], None).is_err() {}
        }
        Ok(())
    }

    fn catch_up(&self, state: &mut State) -> io::Result<()> {
        for sighting in state.log.as_mut().map(Log::take).transpose()?.into_iter().flatten() {
            let notes = &mut state.notes;
            let is_news = match sighting {
                Sighting::Path { path, act, makes, found } => {
                    self.note(state, path.as_ref(), &Step { act, makes, found: found.as_ref() });
                    continue;
                }
                Sighting::Listing { folder, names, searcher } => {
                    let is_first = !notes.listings.contains_key(&folder);
                    notes.listings.entry(folder.clone()).or_insert(names);
                    searcher.is_some_and(|thread| state.searches.add(&mut notes.searched, folder, thread)) || is_first
                }
                Sighting::Turn { thread, has_started_python } => {
                    state.searches.turn(&mut notes.searched, thread, has_started_python)
                }
                Sighting::Command(name) => notes.commands.insert(name),
                Sighting::Evasion(how) => notes.doubt.replace(how).is_none(),
            };
            state.is_stored &= !is_news;
        }
        // A run may have no saves. Tidying looks at all notes, so it waits until there is much to gain.
        if state.passing.len() > PASSING_FOLDERS.max(state.notes.files.len() / 16) {
            state.tidy();
        }
        Ok(())
    }

    fn note(&self, state: &mut State, path: &Path, step: &Step) {
        // A mere reader makes and removes an empty journal. That is not its own, since another's commits would go there.
        let is_input = |file: &Path| self.around.inputs.contains(file) || state.notes.is_input(file);
        let is_no_journal = database_of(path).is_some_and(is_input)
            && matches!(step.act, Act::Find | Act::Measure | Act::Read | Act::Update | Act::Touch | Act::Remove)
            && matches!(step.found, None | Some(Found::File(Bytes { date: (0, ..), .. })));
        let step = if is_no_journal { &Step { act: Act::Find, makes: false, found: None } } else { step };
        let old = state.notes.files.get(path.as_os_str()).cloned();
        let in_own_folder = || {
            let mut folders = path.ancestors().skip(1);
            folders.any(|it| state.notes.files.get(it.as_os_str()).is_some_and(Note::is_own))
        };
        let again = |mut bytes: Bytes, now: &Bytes| bytes.hold(path, now).then_some(bytes);
        let Some(mut new) = step.after(old.as_ref(), in_own_folder, again) else { return };
        if old.as_ref() == Some(&new) {
            return;
        }
        if new.is_input() && !state.strangers.is_empty() {
            let stranger = path.ancestors().find(|it| state.strangers.contains(*it));
            state.opened_stranger = state.opened_stranger.take().or(stranger.map(Into::into));
        }
        if new.is_own() && !matches!(old, Some(Note::Own(None) | Note::Removed)) {
            self.list_as_written(state, path);
        }
        match (&mut new, step.found) {
            (Note::Input(bytes @ Bytes { hash: None, .. }), _) => self.hash(state, path, bytes, true),
            (Note::Own(Some(bytes)), _) if self.store.is_some() => self.hash(state, path, bytes, false),
            (Note::Measured(_), Some(&Found::File(mut bytes))) if self.store.is_none() => {
                self.hash(state, path, &mut bytes, true);
                state.measured.insert(path.into(), bytes);
            }
            (Note::Removed, Some(Found::Other)) if matches!(old, Some(Note::Own(_))) => state.passing.push(path.into()),
            _ => {}
        }
        state.notes.files.insert(path.into(), new);
        state.is_stored = false;
    }

    /// Gives the bytes their hash, if the file is small, or if it `is_input` and its times can't stand for them.
    fn hash(&self, state: &mut State, path: &Path, bytes: &mut Bytes, is_input: bool) {
        // Each try on a cluster must choose alike for a file, so there all that a coordinator can hold are hashed.
        let budget = if self.store.is_some() { HASHED_BYTES } else { HASHED_FILE_BYTES * FileRead::MOST as u64 };
        let is_small = bytes.date.0 <= HASHED_FILE_BYTES.min(budget - state.hashed_bytes);
        state.hashed_bytes += if is_small { bytes.date.0 } else { 0 };
        if is_small || is_input && File::open(path).is_ok_and(|file| !times_show_writes(&file)) {
            bytes.hash = bytes.hash_at(path);
        }
    }

    /// If this is lost, a resume takes the program's writing for another's, and is refused.
    fn list_as_written(&self, state: &mut State, path: &Path) {
        let open = || File::options().append(true).create(true).open(list_of_written(self.store.as_ref()?)).ok();
        state.written = state.written.take().or_else(open);
        _ = state.written.as_ref().map(|mut list| list.write_all(&[path.as_os_str().as_bytes(), &[0]].concat()));
    }
}
