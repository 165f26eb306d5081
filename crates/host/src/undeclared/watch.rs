//! Keeps a run's [`Notes`] while it goes on.

use std::collections::{HashMap, HashSet};
use std::ffi::{OsStr, OsString};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use ledgerline_core::control::{FileRead, FileVersion};
use ledgerline_files::{hash_file, resolved};

use super::accesses::Accesses;
use super::folders::{Folders, Surroundings};
use super::notes::{ALL_NAMED, Act, Look, Note, Notes, Role, hash_of, hash_of_variable};
use super::told::{TOLD_ENV, Told};
use super::{listings, named};
use crate::disk;

const PAUSE: Duration = Duration::from_millis(20);
/// GDAL and NetCDF look at an old output just before they replace it. No person edits a file so soon after its first reading.
const GLANCE: Duration = Duration::from_secs(1);
/// An editor opens, writes and closes a file within this time. One who follows a log keeps it open.
const EDIT: Duration = Duration::from_secs(5);
/// A larger file counts by its length and time, and so does any once a command has hashed the second figure.
const HASHED_FILE_BYTES: u64 = 64 << 20;
const HASHED_BYTES: u64 = 1 << 30;

/// Notes what is read around a program, until its last clone is dropped.
#[derive(Clone)]
pub struct Watch(Arc<Mutex<Watcher>>);

struct Watcher {
    around: Surroundings,
    folders: Folders,
    accesses: Accesses,
    told: Told,
    /// When the watch began, as a file's time.
    began: (i64, i64),
    now: Notes,
    /// The files that have come to count, and have yet to be looked at.
    unseen: Vec<OsString>,
    /// When files have become inputs, since the last save.
    first_reads: HashMap<OsString, (Instant, Act)>,
    /// The files that were open and unwritten at the last save, and that somebody has opened again: when, and how they looked.
    reopened: HashMap<OsString, (Instant, Option<Look>)>,
    /// Those that count only since they were opened for update and closed.
    only_opened: HashSet<OsString>,
    /// The files that settings have named since the last save, and those that count only for that.
    watched_late: HashSet<PathBuf>,
    presumed: HashSet<PathBuf>,
    /// Whether a script tells what it opens.
    has_script: bool,
    hashed_bytes: u64,
    /// The files that it has hashed, until the kernel has told of that.
    own_reads: HashSet<PathBuf>,
    /// As of the last save. What is first read after that is in no saved work, so the user may still correct it.
    stored: Notes,
    store: Option<PathBuf>,
    /// Whether a file that counts in `stored` has since proved to be an output.
    is_outdated: bool,
}

impl Watch {
    /// Goes on with the notes in `store`, if they are kept in a file. It must begin before any node does.
    pub fn begin(around: Surroundings, store: Option<PathBuf>, scratch: &Path) -> io::Result<Self> {
        let told = Told::create(scratch, around.named.script)?;
        let stored = store.as_ref().map(|store| Notes::load(store, &around)).transpose()?.unwrap_or_default();
        let mut now = Notes { working_folder: around.working_folder.clone().into(), ..stored.clone() };
        let named = around.named.variables.iter().map(String::as_str).filter(|name| (around.is_a_setting)(name));
        now.variables.extend(named.chain([ALL_NAMED]).map(|name| (name.into(), hash_of_variable(name))));
        for pattern in &around.named.patterns {
            let look = Some(Look::Listed(listings::names_in(&around.working_folder.join(pattern))));
            now.files.entry(pattern.into()).or_insert(Note { role: Role::Input, look });
        }
        let watch = Self(Arc::new(Mutex::new(Watcher {
            folders: Folders::watch(&around),
            accesses: store
                .as_ref()
                .map(|_| Accesses::in_folders(around.folders.iter().chain([&around.working_folder])))
                .unwrap_or_default(),
            began: changed(&told.path).unwrap_or_default(),
            now,
            around,
            told,
            unseen: Vec::new(),
            first_reads: HashMap::new(),
            reopened: HashMap::new(),
            only_opened: HashSet::new(),
            watched_late: HashSet::new(),
            presumed: HashSet::new(),
            has_script: false,
            hashed_bytes: 0,
            own_reads: HashSet::new(),
            stored,
            store,
            is_outdated: false,
        })));
        let weak = Arc::downgrade(&watch.0);
        std::thread::Builder::new().name("undeclared".into()).spawn(move || {
            while weak.upgrade().map(|watcher| Self(watcher).lock().keep_up()).is_some() {
                std::thread::sleep(PAUSE);
            }
        })?;
        Ok(watch)
    }

    /// The nearest folder that is not watched because there are too many.
    pub fn beyond(&self) -> Option<PathBuf> {
        self.lock().folders.beyond.clone()
    }

    /// What the nodes need in their environment.
    pub fn variable(&self) -> (OsString, OsString) {
        (TOLD_ENV.into(), self.lock().told.path.clone().into())
    }

    /// Makes the notes durable, which they must be before the record names a new save. It blocks.
    pub fn store(&self) -> io::Result<()> {
        self.lock().store()
    }

    /// The files that have been read or written so far, for a coordinator to note. It blocks.
    pub(crate) fn files(&self) -> Vec<FileRead> {
        let mut watcher = self.lock();
        watcher.settle();
        let read = |(name, note): (&OsString, &Note)| {
            let version = match &note.look {
                _ if !matches!(note.role, Role::Opened | Role::Input) => FileVersion::Any,
                Some(Look::Hashed(hash)) => FileVersion::Contents(*hash),
                Some(dated @ Look::Dated(..)) => FileVersion::Date(hash_of(dated)),
                Some(other @ (Look::Absent | Look::Link(_))) => FileVersion::Contents(hash_of(other)),
                _ => return None,
            };
            Some(FileRead { path: watcher.around.working_folder.join(name).to_string_lossy().into(), version })
        };
        let mut files = Vec::from_iter(watcher.now.files.iter().filter_map(read));
        files.splice(..0, watcher.now.kinds_read_whole(&watcher.around));
        files.sort_by_key(|file| file.version == FileVersion::Any);
        files.truncate(FileRead::MOST);
        files
    }

    fn lock(&self) -> MutexGuard<'_, Watcher> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Watcher {
    fn keep_up(&mut self) {
        self.catch_up();
        if let Some(store) = self.store.as_ref().filter(|_| self.is_outdated) {
            self.is_outdated = disk::store(store, &self.stored).is_err();
        }
    }

    fn store(&mut self) -> io::Result<()> {
        self.catch_up();
        self.presume_read();
        self.settle();
        if let Some(store) = self.store.as_ref().filter(|_| self.now != self.stored || self.is_outdated) {
            disk::store(store, &self.now)?;
            (self.stored, self.is_outdated) = (self.now.clone(), false);
        }
        Ok(())
    }

    /// Brings the notes up to date for a save.
    fn settle(&mut self) {
        self.catch_up();
        for file in self.folders.unheard() {
            let note = self.now.files.get(&self.around.name_of(&file));
            let is_written = note.is_some_and(|note| note.role != Role::Input && !note.holds(&file, &self.around));
            self.note(&file, if is_written { Act::Write } else { Act::Open });
            self.hear_folders();
        }
        self.catch_up();
        self.note_links();
        for (name, note) in &mut self.now.files {
            if let Some(Look::Beginning(_, hash)) = note.look
                && !self.accesses.is_unread(&self.around.working_folder.join(name))
            {
                note.look = Some(Look::Hashed(hash));
            }
        }
        self.first_reads.clear();
    }

    fn catch_up(&mut self) {
        // Whatever a script did before it told of something is then in the kernel's queue.
        let records = self.told.take();
        self.accesses.hear();
        self.has_script |= !records.is_empty();
        self.hear_folders();
        records.into_iter().for_each(|(kind, name)| self.hear_script(kind, &name));
        // The second round is for what files of settings name.
        for _ in 0..2 {
            std::mem::take(&mut self.unseen).into_iter().for_each(|name| self.look_at(&name));
        }
    }

    fn hear_folders(&mut self) {
        let acts = self.folders.acts();
        let is_new = |file: &PathBuf| !self.now.files.contains_key(&self.around.name_of(file));
        let opened = acts.iter().filter(|(file, act)| matches!(act, Act::Open | Act::Read) && is_new(file));
        let of_other_runs = self.told.of_other_runs(opened.map(|(file, _)| file.clone()).collect());
        for (file, act) in acts {
            let is_the_programs = match act {
                Act::Read if self.own_reads.remove(&file) => false,
                // A script tells of its own listings, but not of what its libraries read.
                Act::List => !self.has_script,
                Act::Open | Act::Read => !of_other_runs.contains(&file),
                _ => true,
            };
            if is_the_programs {
                self.note(&file, act);
            }
        }
    }

    fn hear_script(&mut self, kind: u8, name: &OsStr) {
        if kind == b'v' {
            let setting = name.to_str().filter(|name| (self.around.is_a_setting)(name));
            return self.now.variables.extend(setting.map(|name| (name.into(), hash_of_variable(name))));
        }
        if kind == b's' {
            return;
        }
        let file = resolved(name.as_ref());
        if kind == b'l' && file.is_dir() {
            return self.note(&file, Act::List);
        }
        if kind == b'a' {
            // Elsewhere nobody would hear a library of the script make it.
            if self.folders.has(&file) && !file.exists() {
                self.note(&file, Act::Read);
            }
            return;
        }
        if kind == b'm' {
            // A folder that was made during the run has no watch.
            let was_absent = self.now.files.get(&self.around.name_of(&file)).is_some_and(|note| match &note.look {
                Some(look) => *look == Look::Absent,
                None => note.role == Role::Input && changed(&file).is_none_or(|time| time > self.began),
            });
            if was_absent && !self.folders.has(&file) {
                self.note(&file, Act::Replace);
            }
            return;
        }
        // A library or a child may have written it, which the script doesn't know.
        let is_written = kind == b'w' || changed(&file) > Some(self.began);
        // The kernel tells of a write only once the script's buffer is flushed.
        let role = self.now.files.get(&self.around.name_of(&file)).map(|it| it.role);
        let is_unflushed = kind == b'w' && matches!(role, Some(Role::Opened | Role::Input));
        if is_unflushed || is_written && !self.folders.has(&file) {
            self.note(&file, Act::Write);
        } else if kind == b'r' {
            if self.presumed.remove(&file) && role == Some(Role::MadeAndRead) {
                self.now.files.entry(self.around.name_of(&file)).and_modify(|note| note.role = Role::Input);
            }
            self.note(&file, Act::Read);
            if file != name {
                self.folders.links.entry(name.into()).or_insert(file);
            }
        }
    }

    fn note(&mut self, file: &Path, act: Act) {
        if file.parent().is_some_and(|folder| folder.ends_with("__pycache__")) {
            return source_of(file).filter(|_| act == Act::Read).into_iter().for_each(|source| self.note(&source, act));
        }
        let name = self.around.name_of(file);
        let edited = self.edited_while_open(&name, act).or_else(|| self.overwritten(file, &name, act));
        if let Some(input) = edited.or_else(|| self.old_log(file, &name, act)) {
            return self.correct(name, Note { role: Role::Input, look: Some(input) });
        }
        let before = self.now.files.get(&name);
        // A program may also look for a file in vain, and then make it or wait for it.
        let was_a_glance = matches!(act, Act::Write | Act::Replace)
            && (self.first_reads.remove(&name).is_some_and(|(read, _)| read.elapsed() < GLANCE)
                || before.is_some_and(|it| it.look == Some(Look::Absent)));
        let role = Role::after(before.filter(|_| !was_a_glance).map(|it| it.role), act);
        if before.is_some_and(|it| it.role == role) || self.around.leaves_out(file) {
            return;
        }
        let note = Note { role, look: before.filter(|_| role.counts()).and_then(|it| it.look.clone()) };
        self.first_reads.extend((role == Role::Input).then(|| (name.clone(), (Instant::now(), act))));
        if role.counts() {
            self.unseen.push(name.clone());
            self.now.files.insert(name, note);
        } else {
            self.correct(name, note);
        }
    }

    /// Notes what a file has proved to be, also for the last save if that has it, or would take it for a new input.
    fn correct(&mut self, name: OsString, note: Note) {
        let counts = |name: &Path| self.stored.files.get(name.as_os_str()).map(|it| it.role.counts());
        let is_listed = || Path::new(&name).parent().and_then(counts) == Some(true) && !note.role.counts();
        if counts(name.as_ref()).map_or_else(is_listed, |did| did || note.role.counts()) {
            self.stored.files.insert(name.clone(), note.clone());
            self.is_outdated = true;
        }
        self.now.files.insert(name, note);
    }

    /// How a file looked that the program holds open, if this act ends somebody else's edit of it.
    fn edited_while_open(&mut self, name: &OsStr, act: Act) -> Option<Look> {
        let role = |notes: &Notes| notes.files.get(name).map(|it| it.role);
        let (saved, now) = (role(&self.stored), role(&self.now));
        if act == Act::Open && [saved, now] == [Some(Role::Opened); 2] {
            self.reopened.insert(name.into(), (Instant::now(), self.stored.files[name].look.clone()));
        }
        let (opened, look) = matches!(act, Act::Read | Act::Finish).then(|| self.reopened.remove(name))??;
        look.filter(|_| act == Act::Finish && now == Some(Role::Unfinished) && opened.elapsed() < EDIT)
    }

    /// Whether this act writes over an old file that has just been read. A log would grow.
    fn overwritten(&mut self, file: &Path, name: &OsStr, act: Act) -> Option<Look> {
        self.first_reads
            .get(name)
            .filter(|(read, how)| (act, *how) == (Act::Write, Act::Read) && read.elapsed() < GLANCE)?;
        let length = self.folders.lengths.get(file).filter(|length| **length > 0 && is_plain(file))?;
        file.metadata().ok().filter(|now| now.len() <= *length)?;
        self.first_reads.remove(name).map(|_| Look::Overwritten)
    }

    /// How a file must begin that has been opened and closed unread, if this act is the first write to it.
    fn old_log(&mut self, file: &Path, name: &OsStr, act: Act) -> Option<Look> {
        let note = self.now.files.get(name)?;
        if (note.role, act) == (Role::Opened, Act::Finish) {
            self.only_opened.insert(name.into());
        }
        let is_first = matches!(act, Act::Read | Act::Write) && self.only_opened.remove(name);
        let was_a_glance = self.first_reads.get(name).is_some_and(|(read, _)| read.elapsed() < GLANCE);
        let Some(Look::Hashed(hash)) = note.look else { return None };
        let bytes = *self.folders.lengths.get(file)?;
        (is_first && act == Act::Write && !was_a_glance && self.accesses.is_unread(file))
            .then_some(Look::Beginning(bytes, hash))
    }

    fn look_at(&mut self, name: &OsStr) {
        let Some(note) = self.now.files.get_mut(name).filter(|it| it.role.counts() && it.look.is_none()) else {
            return;
        };
        let file = self.around.working_folder.join(name);
        let look = if file.is_dir() { Look::Listed(listings::names_in(&file)) } else { Look::dated(&file) };
        if let Look::Dated(bytes @ ..=HASHED_FILE_BYTES, ..) = *note.look.insert(look)
            && self.hashed_bytes + bytes <= HASHED_BYTES
            && let text = self.accesses.unheard(&file, || named::settings(&file))
            && let Ok(hash) = text
                .as_ref()
                .map_or_else(|| self.accesses.unheard(&file, || hash_file(&file)), |text| Ok(blake3::hash(text).into()))
        {
            (note.look, self.hashed_bytes) = (Some(Look::Hashed(hash)), self.hashed_bytes + bytes);
            let settings = text.filter(|text| note.role != Role::MadeAndRead && text.contains(&b'/'));
            self.own_reads.insert(file);
            self.hear_folders();
            settings.inspect(|text| self.follow(text));
        }
    }

    /// Watches the faraway places that some settings name.
    fn follow(&mut self, settings: &[u8]) {
        for place in named::places_in(settings, &self.around.working_folder) {
            let file = resolved(&place);
            if self.folders.add_named(&place, &self.around) && file.is_file() && changed(&file) < Some(self.began) {
                self.watched_late.insert(file);
            }
        }
    }

    /// Takes those files for inputs until they are written, since a reading may have come before their watch. A script would
    /// have told of one whose kind it opens in Python.
    fn presume_read(&mut self) {
        for file in std::mem::take(&mut self.watched_late) {
            let name = self.around.name_of(&file);
            if !self.now.files.contains_key(&name) && !self.told.has_read_kind_of(&file) {
                self.now.files.insert(name.clone(), Note { role: Role::MadeAndRead, look: None });
                self.unseen.push(name);
                self.presumed.insert(file);
            }
        }
    }

    /// A link counts if it leads to a file that does, or to a folder above one, unless it is the run's own and has gone.
    fn note_links(&mut self) {
        let (around, files) = (&self.around, &mut self.now.files);
        let counted =
            Vec::from_iter(files.iter().filter(|it| it.1.role.counts()).map(|it| around.working_folder.join(it.0)));
        let reached = HashSet::<&Path>::from_iter(counted.iter().flat_map(|file| file.ancestors()));
        let counts = |(link, target): &(&PathBuf, &PathBuf)| reached.contains(target.as_path()) && link.exists();
        for (link, target) in self.folders.links.iter().filter(counts) {
            let look = Some(Look::Link(around.name_of(target)));
            files.entry(around.name_of(link)).or_insert(Note { role: Role::Input, look });
        }
    }
}

impl Drop for Watcher {
    fn drop(&mut self) {
        if self.store.is_some() {
            self.keep_up();
        }
    }
}

/// Whether a file is of a kind that no library looks at before it writes it, as those of NetCDF and Zarr do.
fn is_plain(file: &Path) -> bool {
    const ENDINGS: [&str; 11] = ["bin", "cfg", "csv", "dat", "ini", "json", "nml", "npy", "pkl", "toml", "txt"];
    let is_zarrs = file.file_name().is_some_and(|name| name == "zarr.json" || name.as_bytes().starts_with(b".z"));
    !is_zarrs && file.extension().is_none_or(|ending| ENDINGS.iter().any(|it| ending == *it))
}

fn changed(file: &Path) -> Option<(i64, i64)> {
    file.metadata().ok().map(|it| (it.ctime(), it.ctime_nsec()))
}

/// Python reads only a module's compiled form, for as long as its source is unchanged.
fn source_of(compiled: &Path) -> Option<PathBuf> {
    let (module, _) = compiled.file_name()?.to_str()?.strip_suffix(".pyc")?.split_once('.')?;
    Some(compiled.parent()?.with_file_name(format!("{module}.py")))
}
