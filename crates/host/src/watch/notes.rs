//! How a run has found each path, and whether it is still so.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ffi::{OsStr, OsString};
use std::fs::{self, File, Metadata};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{env, mem};

use ledgerline_core::control::{FileRead, FileVersion};
use ledgerline_files::{has_contents, hash_file, is_journal, resolved, times_show_writes};
use serde::{Deserialize, Serialize};

use super::Surroundings;
use super::surroundings::holds_packages;

const LOG_ENDINGS: [&str; 3] = ["log", "out", "err"];

type Hash = [u8; 32];
/// A file's length and time of modification.
type Date = (u64, i64, i64);

/// A file's bytes. Without a hash, its times stand for them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Bytes {
    pub date: Date,
    changed: (i64, i64),
    pub hash: Option<Hash>,
}

impl Bytes {
    pub fn of(file: &Metadata) -> Self {
        let date = (file.len(), file.mtime(), file.mtime_nsec());
        Self { date, changed: (file.ctime(), file.ctime_nsec()), hash: None }
    }

    pub fn is_untouched(&self, now: &Self) -> bool {
        (self.date, self.changed) == (now.date, now.changed)
    }

    /// Their hash, unless `path` has been touched since.
    pub fn hash_at(&self, path: &Path) -> Option<Hash> {
        let is_there = || fs::symlink_metadata(path).is_ok_and(|it| it.is_file() && self.is_untouched(&Self::of(&it)));
        is_there().then(|| hash_file(path).ok())?.filter(|_| is_there())
    }

    /// Whether `path` has them in its state `now`. If so, they take its new times.
    pub fn hold(&mut self, path: &Path, now: &Self) -> bool {
        let has_hash = |hash| now.date.0 == self.date.0 && now.hash_at(path) == Some(hash);
        let holds = self.hash.map_or(self.is_untouched(now), has_hash);
        holds.then(|| *self = Self { hash: self.hash, ..*now }).is_some()
    }

    fn version(&self) -> FileVersion {
        // Records of 0.6.1 have dates in this form.
        self.hash.map_or_else(|| FileVersion::Date(hash_of(&(2_u8, self.date))), FileVersion::Contents)
    }
}

/// What the program knows of a path.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Note {
    Absent,
    /// It is there. That is all that counts of a folder or a device.
    Present,
    Measured(Date),
    Link(OsString),
    /// It was opened before the program wrote it.
    Input(Bytes),
    /// It was opened in two versions, so neither will do.
    Mixed,
    /// The program has made or written it. If it has since read it, it must stay as it was then, or go.
    Own(Option<Bytes>),
    Removed,
    /// The program has renamed something that it had not made. It would take a new one too, so the name must stay free.
    MovedAway,
    /// The program has only written to a file that it had not made. If it reads that later, it is an input.
    Appended,
}

impl Note {
    pub fn is_own(&self) -> bool {
        matches!(self, Self::Own(_) | Self::Removed | Self::MovedAway | Self::Appended)
    }

    pub fn is_input(&self) -> bool {
        matches!(self, Self::Input(_) | Self::Mixed)
    }

    fn holds(&mut self, path: &Path) -> bool {
        match (self, fs::symlink_metadata(path).ok().as_ref().map(Bytes::of)) {
            (Self::Own(None) | Self::Removed | Self::Appended, _)
            | (Self::Absent | Self::Own(_) | Self::MovedAway, None) => true,
            (Self::Absent, _) if is_journal(path) => !has_contents(path),
            (Self::Absent | Self::Mixed | Self::MovedAway, _) | (_, None) => false,
            (Self::Present, Some(_)) => true,
            (Self::Measured(then), Some(now)) => *then == now.date,
            (Self::Link(target), Some(_)) => fs::read_link(path).is_ok_and(|now| now == *target),
            (Self::Input(Bytes { hash: None, .. }), _)
                if !(path.is_file() && File::open(path).is_ok_and(|it| times_show_writes(&it))) =>
            {
                false
            }
            (Self::Input(bytes) | Self::Own(Some(bytes)), Some(now)) => bytes.hold(path, &now),
        }
    }

    /// `measured` has its bytes, if only its length or time was asked for.
    fn version(&self, measured: Option<&Bytes>) -> FileVersion {
        match self {
            Self::Absent => FileVersion::Absent,
            Self::Present => FileVersion::Present,
            Self::Measured(_) => measured.map_or(FileVersion::Unknown, Bytes::version),
            Self::Link(target) => FileVersion::Contents(hash_of(target)),
            Self::Input(bytes) => bytes.version(),
            Self::Mixed => FileVersion::Unknown,
            Self::Own(_) | Self::Removed | Self::MovedAway | Self::Appended => FileVersion::Any,
        }
    }
}

fn hash_of(value: &impl Serialize) -> Hash {
    blake3::hash(&postcard::to_stdvec(value).expect("these types always serialise")).into()
}

fn is_like_a_log(name: &OsStr) -> bool {
    name.as_bytes().starts_with(b".")
        || LOG_ENDINGS.iter().any(|&log| Path::new(name).extension() == Some(log.as_ref()))
}

pub(super) fn names_in(folder: &Path) -> BTreeSet<OsString> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.file_name()).collect()
}

/// What a save's work may have come from. A change of its form needs another file name, but a [`Note`] may get
/// a new last variant, which an earlier release refuses to read.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Notes {
    pub working_folder: OsString,
    temporary_folder: OsString,
    /// By absolute paths without links.
    pub files: BTreeMap<OsString, Note>,
    /// The names in each folder when it was first listed.
    pub listings: BTreeMap<OsString, BTreeSet<OsString>>,
    /// The folders that more than imports have listed.
    pub searched: BTreeSet<OsString>,
    /// The hashes of their values.
    variables: BTreeMap<OsString, Hash>,
    /// `PATH`, and the names of the programs that were run. It may change if it still leads to those.
    search_path: OsString,
    pub commands: BTreeSet<OsString>,
    /// What the program has done that could not be followed.
    pub doubt: Option<String>,
}

/// What the saved work may have read, and is no longer as it was.
#[derive(Debug, Default)]
pub struct Changes {
    /// From the working folder, if they are in it.
    pub files: BTreeSet<PathBuf>,
    /// Their names.
    pub variables: BTreeSet<OsString>,
    /// The run's working folder, if that was another.
    pub working_folder: Option<PathBuf>,
    /// Why there may be more, in words that follow "it".
    pub doubt: Option<String>,
}

impl Notes {
    /// Takes this command's folders and `variables`, and says how those differ from the last one's.
    pub fn move_to(&mut self, around: &Surroundings, variables: &BTreeMap<OsString, OsString>) -> Changes {
        let mut changes = Changes { doubt: self.doubt.clone(), ..Changes::default() };
        let now = BTreeMap::from_iter(variables.iter().map(|(name, value)| (name.clone(), hash_of(value))));
        let differ = now.keys().chain(self.variables.keys()).filter(|name| now.get(*name) != self.variables.get(*name));
        let path = variables.get(OsStr::new("PATH")).cloned().unwrap_or_default();
        let find = |path: &OsStr, name| env::split_paths(path).map(|it| it.join(name)).find(|it| it.is_file());
        let is_found_again =
            |name| find(&self.search_path, name).as_deref().map(resolved) == find(&path, name).as_deref().map(resolved);
        changes
            .variables
            .extend(differ.filter(|it| *it != "PATH" || !self.commands.iter().all(is_found_again)).cloned());
        (self.variables, self.search_path) = (now, path);

        let temporary = resolved(&env::temp_dir());
        let old_working = PathBuf::from(mem::replace(&mut self.working_folder, around.working_folder.clone().into()));
        let old_temporary = PathBuf::from(mem::replace(&mut self.temporary_folder, temporary.clone().into()));
        // A job's scratch folder goes with it.
        let has_new_scratch = !old_temporary.exists();
        let moved = |name: OsString| match (
            Path::new(&name).strip_prefix(&old_working),
            Path::new(&name).strip_prefix(&old_temporary),
        ) {
            (Ok(inside), _) => PathBuf::from_iter(around.working_folder.iter().chain(inside)),
            (_, Ok(inside)) if has_new_scratch => PathBuf::from_iter(temporary.iter().chain(inside)),
            _ => name.into(),
        };
        let mut files = BTreeMap::new();
        for (name, mut note) in mem::take(&mut self.files) {
            let (old, path) = (PathBuf::from(&name), moved(name));
            // The program may name it by its whole path, and so still read it in the old place.
            let places = [Some(&path), Some(&old).filter(|old| **old != path && note.is_input() && old.exists())];
            if !places.iter().flatten().any(|it| around.leaves_out(it)) {
                changes.files.extend(places.into_iter().flatten().rev().filter(|it| !note.holds(it)).cloned());
                files.insert(path.into(), note);
            }
        }
        self.files = files;
        self.listings =
            mem::take(&mut self.listings).into_iter().map(|(name, then)| (moved(name).into(), then)).collect();
        self.searched = mem::take(&mut self.searched).into_iter().map(|name| moved(name).into()).collect();
        changes.working_folder = Some(old_working).filter(|it| *it != around.working_folder);
        changes
    }

    /// The paths that have come into listed folders or left them, each with whether the program may have looked for it.
    ///
    /// No call tells of a pattern. So that is any name but a log's, unless only imports have listed the folder. `logs` are
    /// the files that this command prints to.
    pub fn strangers(&self, around: &Surroundings, logs: &[PathBuf]) -> Vec<(PathBuf, bool)> {
        // Other tries of a job, and the other jobs of an array, have other numbers.
        let unnumbered =
            |path: &Path| Vec::from_iter(path.as_os_str().as_bytes().iter().copied().filter(|it| !it.is_ascii_digit()));
        let logs = Vec::from_iter(logs.iter().map(|log| unnumbered(log)));
        let mut strangers = Vec::new();
        for (folder, then) in self.listings.iter().map(|(folder, then)| (Path::new(folder), then)) {
            // An empty journal comes and goes with the program's reading. Its own note tells of any contents.
            let is_own = |name: &OsString| {
                let note = self.files.get(folder.join(name).as_os_str());
                note.is_some_and(|it| it.is_own() || *it == Note::Absent && is_journal(name.as_ref()))
            };
            let now = names_in(folder);
            let opened = then.union(&now).filter(|name| self.is_input(&folder.join(name)));
            let endings = BTreeSet::from_iter(opened.map(|name| Path::new(name).extension()));
            for name in then.symmetric_difference(&now).filter(|name| !is_own(name)) {
                let (path, ending) = (folder.join(name), Path::new(name).extension());
                let is_like_a_log = (around.gets_logs(folder) || !endings.is_empty()) && is_like_a_log(name);
                let is_log = (is_like_a_log || logs.contains(&unnumbered(&path)))
                    && !(ending.is_some() && endings.contains(&ending));
                strangers.extend((!around.leaves_out(&path)).then_some((path, self.is_searched(folder) && !is_log)));
            }
        }
        strangers
    }

    pub fn is_input(&self, path: &Path) -> bool {
        self.files.get(path.as_os_str()).is_some_and(Note::is_input)
    }

    fn is_searched(&self, folder: &Path) -> bool {
        self.searched.contains(folder.as_os_str()) && !holds_packages(folder)
    }

    /// Forgets the program's passing files.
    pub fn tidy(&mut self) {
        let was_listed = |path: &Path| Some(self.listings.get(path.parent()?.as_os_str())?.contains(path.file_name()?));
        let is_wanted = |path: &Path| {
            was_listed(path) == Some(true)
                || self.listings.contains_key(path.as_os_str())
                || path.symlink_metadata().is_ok()
        };
        self.files.retain(|path, note| *note != Note::Removed || is_wanted(path.as_ref()));
    }

    /// The same for a coordinator, which sees no folder and has little room.
    pub fn for_coordinator(&self, around: &Surroundings, measured: &HashMap<OsString, Bytes>) -> Vec<FileRead> {
        let read = |path: &Path, version| FileRead { path: path.to_string_lossy().into(), version };
        let mut kinds = BTreeMap::<_, BTreeSet<_>>::new();
        for (folder, names) in &self.listings {
            for name in names.iter().filter(|name| !name.as_bytes().starts_with(b".")) {
                let ending = Path::new(name).extension().unwrap_or_default();
                kinds.entry(Path::new(folder).join("*").with_extension(ending)).or_default().insert(name);
            }
        }
        let is_read = |kind: &Path, name| self.is_input(&kind.with_file_name(name));
        kinds.retain(|kind, names| !around.leaves_out(kind) && names.iter().all(|name| is_read(kind, *name)));
        let mut all = Vec::from_iter(self.doubt.iter().map(|_| read("/".as_ref(), FileVersion::Unknown)));
        all.extend(kinds.iter().map(|(kind, names)| read(kind, FileVersion::Contents(hash_of(names)))));
        for (folder, names) in self.listings.iter().filter(|(folder, _)| self.is_searched(folder.as_ref())) {
            let folder = Path::new(folder);
            let is_own = folder.ancestors().any(|it| self.files.get(it.as_os_str()).is_some_and(Note::is_own));
            let names = names.iter().filter(|name| !around.leaves_out(&folder.join(name)));
            let (logs, others): (Vec<_>, Vec<_>) = names.partition(|name| is_like_a_log(name));
            let reads_logs = logs.iter().any(|name| self.is_input(&folder.join(name)));
            let of_logs = if reads_logs { FileVersion::Names } else { FileVersion::Logs }(hash_of(&logs));
            let path = folder.join(FileRead::ALL_NAMES);
            for (path, version) in [(path.join("logs"), of_logs), (path, FileVersion::Names(hash_of(&others)))] {
                all.push(read(&path, if is_own { FileVersion::Any } else { version }));
            }
        }
        // A coordinator never takes `Any` back, and a file that was only appended to may yet be read.
        let files = self.files.iter().filter(|(path, note)| **note != Note::Appended || measured.contains_key(*path));
        all.extend(files.map(|(path, note)| read(path.as_ref(), note.version(measured.get(path)))));
        all.sort_by_key(|file| file.version == FileVersion::Any);
        let rest = all.split_off(all.len().min(FileRead::MOST));
        let rest =
            Vec::from_iter(rest.iter().filter(|it| it.version != FileVersion::Any).map(|it| Path::new(&it.path)));
        let holder =
            rest.first().and_then(|first| first.ancestors().find(|it| rest.iter().all(|path| path.starts_with(it))));
        all.extend(holder.map(|holder| read(holder, FileVersion::Unknown)));
        all
    }
}
