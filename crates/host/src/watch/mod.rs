//! What a user's program opens or looks for. Notes of that are durable before any save that may depend on it, so that a
//! resume can be refused if any of it has changed. The README of the crate `local` has the rule.

mod calls;
mod notes;
mod surroundings;

use std::collections::{BTreeMap, HashSet};
use std::ffi::OsString;
use std::fs::{self, File, Metadata};
use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use ledgerline_core::control::FileRead;
use ledgerline_files::{about, follow_links, hash_file, if_present};
use ledgerline_wire::descriptors;
use parking_lot::{Mutex, RwLock};

pub(crate) use self::calls::install;
use self::calls::{Act, Use};
pub use self::notes::Changes;
use self::notes::{Bytes, Note, Notes};
pub use self::surroundings::Surroundings;
use crate::{disk, is_python};

/// A submitted run whose environment has this is not watched.
pub const UNWATCHED_ENV: &str = "LEDGERLINE_UNWATCHED";
const UNWATCHED: &str = "was not watched";
/// A larger file counts by its length and times, and so does any once a command has hashed the second figure.
const HASHED_FILE_BYTES: u64 = 64 << 20;
const HASHED_BYTES: u64 = 1 << 30;

/// Says why programs can't be watched on this machine, if so.
pub fn check_system() -> io::Result<()> {
    // The filter ends with this thread.
    std::thread::Builder::new().spawn(|| install().map(drop))?.join().expect("it does not panic")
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
    /// The working folder, the temporary one and those above them. They are there, wherever the run goes on.
    given: HashSet<PathBuf>,
    /// Held by each listener while a note may lack its hash.
    hearing: RwLock<()>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    notes: Notes,
    is_stored: bool,
    /// Lists the files that have become the program's own since the notes were stored. What it has read since is in no
    /// saved work, so the user may still correct that.
    written: Option<File>,
    /// What the saved work would have found in a listed folder, had it been there. And one of those that is now opened.
    strangers: HashSet<PathBuf>,
    opened_stranger: Option<PathBuf>,
    hashed_bytes: u64,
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
            *note = if note.is_input() { note.clone() } else { Note::Own(None) };
        }
        let (mut changes, mut strangers) = (notes.move_to(&around, variables), HashSet::new());
        for (path, is_sought) in notes.strangers(&around) {
            _ = if is_sought { changes.files.insert(path) } else { strangers.insert(path) };
        }
        changes.files = changes.files.iter().map(|path| shown(path, &around).into()).collect();
        notes.doubt = (!listens).then(|| UNWATCHED.into());
        Ok((Self::new(around, listens, Some(store), State { notes, strangers, ..State::default() }), changes))
    }

    fn new(around: Surroundings, listens: bool, store: Option<PathBuf>, state: State) -> Self {
        let temporary = ledgerline_files::resolved(&std::env::temp_dir());
        let given = around.working_folder.ancestors().chain(temporary.ancestors()).map(Into::into).collect();
        Self(Arc::new(Watcher { around, listens, store, given, hearing: RwLock::new(()), state: state.into() }))
    }

    /// Begins to listen to one node. Its supervisor must send the [listener](install) over the socket that this returns.
    pub(crate) fn socket(&self) -> io::Result<Option<OwnedFd>> {
        if !self.0.listens {
            return Ok(None);
        }
        let ((ours, theirs), watcher) = (UnixStream::pair()?, self.0.clone());
        std::thread::Builder::new().name("watch".into()).spawn(move || {
            let listener = descriptors::receive(ours).unwrap_or_default().pop();
            listener.inspect(|listener| calls::listen(listener, |heard| watcher.hear(heard)));
        })?;
        Ok(Some(theirs.into()))
    }

    /// Makes the notes durable, or returns them for a coordinator. Nothing may outlive a node before that. It blocks.
    pub(crate) fn settle(&self) -> io::Result<Vec<FileRead>> {
        let (_whole, mut state) = (self.0.hearing.write(), self.0.state.lock());
        if let Some(path) = &state.opened_stranger {
            let path = shown(path, &self.0.around).display();
            return Err(io::Error::other(format!(
                "the run can't go on, since its program has opened a file that was not there when the saved work listed its \
                 folder: {path}. Undo the change, or start anew. If it makes no difference to the saved work, add --output {path}"
            )));
        }
        state.notes.tidy();
        let Some(store) = &self.0.store else { return Ok(state.notes.for_coordinator(&self.0.around)) };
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
    fn hear(&self, heard: Result<Use, &'static str>) {
        let _hearing = self.hearing.read();
        let Use { thread, path, act, makes, follows } = match heard {
            Ok(used) => used,
            Err(how) => {
                let mut state = self.state.lock();
                return state.is_stored &= state.notes.doubt.replace(how.into()).is_some();
            }
        };
        if let Some(name) = path.file_name().filter(|_| act == Act::Run) {
            let mut state = self.state.lock();
            state.is_stored &= !state.notes.commands.insert(name.into());
        }
        let target_of = |step: &Path| {
            if step == Path::new("/proc/self") || step == Path::new("/proc/thread-self") {
                return Some(thread.to_string().into());
            }
            fs::read_link(step).ok().inspect(|_| self.note(step, Act::Find, false))
        };
        let path = match path.parent().zip(path.file_name()).filter(|_| !follows) {
            Some((folder, name)) => follow_links(folder, target_of).join(name),
            None => follow_links(&path, target_of),
        };
        // Python reads a module's compiled form in place of a source that it has measured.
        let is_read = act == Act::Run || act == Act::Measure && is_python(&path);
        if act == Act::Search && self.around.has_modules(&path) {
            let mut state = self.state.lock();
            state.is_stored &= !state.notes.searched.insert(path.clone().into());
        }
        // A descriptor's link may lead to a file that has no name.
        if !path.as_os_str().as_bytes().ends_with(b" (deleted)") {
            self.note(&path, if is_read { Act::Read } else { act }, makes);
        }
    }

    /// The first use of a path decides what it is to the run.
    fn note(&self, path: &Path, act: Act, makes: bool) {
        if self.around.leaves_out(path) || act != Act::List && self.given.contains(path) {
            return;
        }
        let found = fs::symlink_metadata(path).ok();
        if let Some(folder) = path.parent().filter(|it| found.is_none() && it.symlink_metadata().is_err()) {
            return self.note(folder, Act::Find, false);
        }
        let mut state = self.state.lock();
        if act == Act::List && !state.notes.listings.contains_key(path.as_os_str()) {
            state.notes.listings.insert(path.into(), notes::names_in(path));
            state.is_stored = false;
        }
        if self.given.contains(path) {
            return;
        }
        let old = state.notes.files.get(path.as_os_str()).cloned();
        let in_own_folder = || {
            let mut folders = path.ancestors().skip(1);
            folders.any(|it| state.notes.files.get(it.as_os_str()).is_some_and(Note::is_own))
        };
        let file = found.as_ref().filter(|it| it.is_file());
        let is_opened = file.is_some() && matches!(act, Act::Read | Act::Update);
        let is_written = if found.is_some() { act == Act::Write } else { makes };
        let new = match (&old, file) {
            (Some(Note::Input(bytes) | Note::Own(Some(bytes))), Some(file))
                if act == Act::Read && bytes.is_untouched(file) =>
            {
                return;
            }
            (Some(Note::Input(bytes)), Some(file)) if is_opened && !bytes.is_untouched(file) => {
                let mut bytes = *bytes;
                if bytes.hold(path, file) { Note::Input(bytes) } else { Note::Mixed }
            }
            (Some(Note::Input(_) | Note::Mixed), _) => return,
            _ if is_written => Note::Own(None),
            (Some(Note::MovedAway), _) => return,
            (None | Some(Note::Present | Note::Measured(_)), Some(_)) if act == Act::MoveAway && !in_own_folder() => {
                Note::MovedAway
            }
            _ if matches!(act, Act::Remove | Act::MoveAway) && found.is_some() => Note::Removed,
            (Some(Note::Own(_) | Note::Removed), Some(file)) if is_opened => {
                Note::Own((act == Act::Read).then(|| Bytes::of(file)))
            }
            (None, Some(file)) if in_own_folder() => Note::Own((act == Act::Read).then(|| Bytes::of(file))),
            (None | Some(Note::Present | Note::Measured(_)), Some(file)) if is_opened => Note::Input(Bytes::of(file)),
            (None | Some(Note::Present), Some(file)) if act == Act::Measure => Note::Measured(notes::date(file)),
            (Some(_), _) => return,
            (None, _) if found.is_none() => Note::Absent,
            (None, _) if in_own_folder() => Note::Own(None),
            (None, _) => fs::read_link(path).map_or(Note::Present, |target| Note::Link(target.into())),
        };
        if old.as_ref() == Some(&new) {
            return;
        }
        if new.is_input() && !state.strangers.is_empty() {
            let stranger = path.ancestors().find(|it| state.strangers.contains(*it));
            state.opened_stranger = state.opened_stranger.take().or(stranger.map(Into::into));
        }
        if new.is_own() && !matches!(old, Some(Note::Own(None) | Note::Removed)) {
            self.list_as_written(&mut state, path);
        }
        let is_unhashed = matches!(new, Note::Input(Bytes { hash: None, .. }) | Note::Own(Some(_)));
        state.notes.files.insert(path.into(), new);
        state.is_stored = false;
        if let Some(file) =
            file.filter(|it| is_unhashed && it.len() <= HASHED_FILE_BYTES.min(HASHED_BYTES - state.hashed_bytes))
        {
            state.hashed_bytes += file.len();
            drop(state);
            self.add_hash(path, file);
        }
    }

    /// If this is lost, a resume takes the program's writing for another's, and is refused.
    fn list_as_written(&self, state: &mut State, path: &Path) {
        let open = || File::options().append(true).create(true).open(list_of_written(self.store.as_ref()?)).ok();
        state.written = state.written.take().or_else(open);
        _ = state.written.as_ref().map(|mut list| list.write_all(&[path.as_os_str().as_bytes(), &[0]].concat()));
    }

    fn add_hash(&self, path: &Path, file: &Metadata) {
        let (hash, after) = (hash_file(path).ok(), fs::symlink_metadata(path));
        let mut state = self.state.lock();
        if let Some(Note::Input(bytes) | Note::Own(Some(bytes))) = state.notes.files.get_mut(path.as_os_str())
            && after.is_ok_and(|after| bytes.is_untouched(file) && bytes.is_untouched(&after))
        {
            bytes.hash = hash;
        }
    }
}
