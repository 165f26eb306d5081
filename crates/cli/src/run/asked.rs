//! Notes what a user's program is heard to ask for: variables, files wherever they lie, and files that are not there.

use std::collections::{HashMap, HashSet};
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{env, fs};

use ledgerline_host::is_python;
use ledgerline_results::{EARLIER_FOLDER, Folder, PARTIAL_FOLDER, REPORT_FILE, TILES_FILE};

use super::notes::{CODE_BYTES, Found, Note, Notes, SMALL_BYTES, Stat, hash_up_to, is_installed, names_in, value_hash};
use super::preload::is_deaf;
use super::preload::protocol::*;
use super::reads::{Known, is_read_by_commands, source_of};
use crate::job::Job;
use crate::system::{self, is_of_an_environment};

/// The least time between two looks at the files that are open for update. Each save gives an occasion.
const LOOK_EVERY: Duration = Duration::from_millis(500);

/// With one of these, a script may be steered by a file that it never opens.
const WORDS_OF_DATING: [&str; 5] = ["getmtime", "getsize", "st_mtime", "st_mtime_ns", "st_size"];

fn dates(source: &str) -> bool {
    source.split(is_apart).any(|word| WORDS_OF_DATING.contains(&word))
}

fn is_apart(letter: char) -> bool {
    !letter.is_alphanumeric() && letter != '_'
}

#[derive(Clone, Copy, PartialEq)]
enum Use {
    Looked,
    Read,
    /// It was there, and has been opened for writing alone, as by `touch` or to append.
    Written,
    Made,
}

/// A file as it was when the program read it.
struct Version {
    stat: Option<Stat>,
    hash: Option<String>,
}

impl Version {
    /// `touch` moves a file's times, so those decide only for a large one that is open for update.
    fn is_overwritten(&self, path: &Path, now: Option<Stat>, is_for_update: bool) -> bool {
        now != self.stat
            && match &self.hash {
                Some(then) => hash_up_to(SMALL_BYTES, path).as_ref() != Some(then),
                None => is_for_update || now.map(|it| it.bytes) != self.stat.map(|it| it.bytes),
            }
    }
}

pub(super) struct Asked {
    notes: Notes,
    /// The files and folders in which the watch sees reads.
    watched: HashSet<PathBuf>,
    known: Known,
    folder: Arc<Folder>,
    /// The words of the `import` statements in the program's Python files.
    words: HashSet<String>,
    /// Whether those files have one of the [`WORDS_OF_DATING`].
    dates: bool,
    /// Whether the coordinator compares the program's packages, which it can't behind a wrapper.
    are_packages_compared: bool,
    python_path: Vec<PathBuf>,
    seen: HashMap<PathBuf, Use>,
    versions: HashMap<PathBuf, Version>,
    /// The files that the program has read and may write, and whether they are open for update.
    open: Vec<(PathBuf, bool)>,
    /// All that it reads and also makes or writes.
    own: HashSet<PathBuf>,
    /// What was there, and the program has moved, or read and removed.
    taken: HashSet<PathBuf>,
    next_look: Instant,
}

impl Asked {
    pub fn new(job: &Job, notes: Notes, watched: HashSet<PathBuf>, known: Known, folder: Arc<Folder>) -> Self {
        let sources = [&job.program].into_iter().chain(&job.inputs).filter(|file| is_python(file)).flat_map(fs::read);
        let (mut words, mut any_dates) = (HashSet::new(), false);
        for source in sources {
            let source = String::from_utf8_lossy(&source);
            let statements = source.split(['\n', ';']).map(str::trim_start);
            let imports = statements.filter(|it| it.starts_with("import ") || it.starts_with("from "));
            words.extend(imports.flat_map(|it| it.split(is_apart)).map(String::from));
            any_dates |= dates(&source);
        }
        let python_path = env::var_os("PYTHONPATH").unwrap_or_default();
        let python_path = env::split_paths(&python_path).flat_map(fs::canonicalize).collect();
        Self {
            notes,
            watched,
            known,
            folder,
            words,
            dates: any_dates,
            are_packages_compared: job.is_single_threaded(),
            python_path,
            seen: HashMap::new(),
            versions: HashMap::new(),
            open: Vec::new(),
            own: HashSet::new(),
            taken: HashSet::new(),
            next_look: Instant::now(),
        }
    }

    pub fn hear(&mut self, kind: u8, name: &OsStr) {
        if kind == ASKS {
            return name
                .to_str()
                .into_iter()
                .for_each(|name| self.notes.add(&Note::Asked(name.into(), value_hash(name))));
        }
        if matches!(kind, STARTS | HIDES | LEAVES) {
            return self.note_start(kind, name.as_ref());
        }
        if Instant::now() >= self.next_look {
            self.note_written();
        }
        let named = Path::new(name);
        if named.parent().is_some_and(|folder| folder.ends_with("__pycache__")) {
            let source = source_of(named).filter(|_| kind == READS);
            return source.into_iter().for_each(|source| self.hear(READS, source.as_os_str()));
        }
        if kind == READS && is_python(named) && !is_of_pythons_library(named) {
            self.notes.add(&Note::Module(name.into()));
            if !is_installed(named) {
                self.dates |= dates(&String::from_utf8_lossy(&fs::read(named).unwrap_or_default()));
            }
        }
        if is_installed(named) && (self.are_packages_compared || !matches!(kind, READS | LOADS)) {
            return;
        }
        if self.is_no_input(named) {
            return;
        }
        let (is_moved, kind) = if kind == MOVES { (true, NAMES) } else { (false, kind) };
        let path = match (kind, named.parent().zip(named.file_name())) {
            (NAMES, Some((folder, name))) => without_links(folder).join(name),
            _ => without_links(named),
        };
        if self.is_no_input(&path) || kind != NAMES && self.known.has(&path) {
            return;
        }
        // There is nothing to read in a lock.
        let kind = if kind == UPDATES && Found::at(&path) != Found::Filled { MAKES } else { kind };
        match (kind, self.seen.get(&path).copied()) {
            (LISTS, _) => self.notes.add(&Note::Listed(path.clone().into(), names_in(&path))),
            (SEEKS_SIDECARS, _) => self.notes.add(&Note::Sidecars(path.clone().into(), names_in(&path))),
            (SEEKS_MODULES, _) => self.notes.add(&Note::Importable(path.clone().into(), names_in(&path))),
            (READS | UPDATES | LOADS, Some(Use::Made)) if self.own.insert(path.clone()) => {
                self.notes.add(&Note::Reread(path.into()));
            }
            (_, Some(Use::Made)) => {}
            (MAKES | NAMES, before) => {
                // Libraries read their caches before they write them, and GDAL its outputs.
                if before == Some(Use::Read) && !self.is_watched(&path) {
                    self.notes.add(&Note::Cache(path.clone().into()));
                }
                self.own.extend((before == Some(Use::Read)).then(|| path.clone()));
                self.taken.extend((is_moved || before == Some(Use::Read)).then(|| path.clone()));
                self.notes.add(&Note::Made(path.clone().into()));
                self.seen.insert(path, Use::Made);
            }
            (WRITES, before) => {
                self.notes.add(&Note::Written(path.clone().into()));
                if before == Some(Use::Read) {
                    self.note_open(&path, false);
                } else {
                    self.seen.insert(path, Use::Written);
                }
            }
            (LOADS, _) if !path.is_file() || is_of_an_environment(&path) => {}
            (READS | UPDATES | LOADS | LINKS, before) if !path.exists() || path.is_file() => {
                if path != named {
                    self.notes.add(&Note::Link(named.into(), path.clone().into()));
                }
                if kind == LINKS {
                    self.notes.add(&Note::Linked(path.clone().into()));
                }
                // The watch misses what is read under another name.
                if before != Some(Use::Read) && !self.is_watched(&path) || kind == LINKS {
                    self.note_read(&path, if kind == LOADS { CODE_BYTES } else { SMALL_BYTES });
                } else if before != Some(Use::Read) {
                    // Hashing it would look like a read to the watch.
                    let stat = Stat::of(&path, self.folder.out());
                    self.notes.add(&Note::Heard(path.clone().into(), stat));
                    self.versions.extend((kind == UPDATES).then(|| (path.clone(), Version { stat, hash: None })));
                }
                if kind == UPDATES || before == Some(Use::Written) {
                    self.note_open(&path, kind == UPDATES);
                }
                if before == Some(Use::Looked) {
                    self.notes.add(&Note::Looked(path.clone().into(), Found::at(&path)));
                }
                self.folder.note_read(&path);
                self.seen.insert(path, Use::Read);
            }
            (FINDS | MISSES, None) if kind == MISSES || path.is_file() => {
                let found = if kind == FINDS { Found::at(&path) } else { Found::Missing };
                self.notes.add(&Note::Looked(path.clone().into(), found));
                if self.dates && found == Found::Filled {
                    self.notes.add(&Note::Opened(path.clone().into(), Stat::of(&path, self.folder.out())));
                }
                self.seen.insert(path, Use::Looked);
            }
            // A sign that it has waited for.
            (FINDS, Some(Use::Looked)) if Found::at(&path) == Found::Empty => {
                self.notes.add(&Note::Looked(path.into(), Found::Empty));
            }
            _ => {}
        }
    }

    fn is_watched(&self, path: &Path) -> bool {
        path.ancestors().take(2).any(|it| self.watched.contains(it)) && !is_read_by_commands(path)
    }

    /// Nobody knows what a process reads if it can't be heard.
    fn note_start(&mut self, kind: u8, name: &Path) {
        // Python's `ctypes` runs `ldconfig`, and `ldd` the loader.
        let is_the_systems =
            name.ends_with("ldconfig") || name.file_name().is_some_and(|name| name.as_bytes().starts_with(b"ld-linux"));
        let why = match kind {
            LEAVES => format!("a part of it ran in {}", name.display()),
            HIDES if name.is_file() && !is_the_systems => format!("{} ran without its LD_PRELOAD", name.display()),
            STARTS if !is_the_systems && is_deaf(name) => {
                format!("{} is static, or otherwise ignores LD_PRELOAD", name.display())
            }
            _ => return,
        };
        self.notes.add(&Note::Doubt(why));
    }

    fn note_read(&mut self, path: &Path, hashed_bytes: u64) {
        let (stat, hash) = (Stat::of(path, self.folder.out()), hash_up_to(hashed_bytes, path));
        self.notes.add(&Note::Read(path.into(), stat, hash.clone()));
        self.versions.insert(path.into(), Version { stat, hash });
    }

    fn note_open(&mut self, path: &Path, is_for_update: bool) {
        if self.own.insert(path.into()) && self.versions.contains_key(path) {
            if !self.is_watched(path) {
                self.notes.add(&Note::Updated(path.into()));
            }
            self.open.push((path.into(), is_for_update));
        }
    }

    /// A file that may be written is an input, unless it changes while the program runs, as a log does.
    fn note_written(&mut self) {
        let written = self.open.extract_if(.., |(path, is_for_update)| {
            self.versions[&*path].is_overwritten(path, Stat::of(path, self.folder.out()), *is_for_update)
        });
        for (path, _) in Vec::from_iter(written) {
            // The watch knows whether one of its files was read first.
            let note = if self.is_watched(&path) { Note::Written } else { Note::Cache };
            self.notes.add(&note(path.into()));
        }
        self.next_look = Instant::now() + LOOK_EVERY;
    }

    /// The system's files, Ledgerline's own, and the modules that the coordinator compares.
    fn is_no_input(&self, path: &Path) -> bool {
        let is_apart = |part: &[u8]| {
            [".git", "__pycache__"].iter().any(|it| part == it.as_bytes())
                || [".dist-info", ".egg-info"].iter().any(|it| part.ends_with(it.as_bytes()))
                || [".ledgerline-", "ledgerline-state"].iter().any(|it| part.starts_with(it.as_bytes()))
        };
        let is_imported = |folder: &PathBuf| {
            let module =
                path.strip_prefix(folder).ok().and_then(|it| Path::new(it.iter().next()?).file_stem()?.to_str());
            is_python(path) && module.is_some_and(|module| self.words.contains(module))
        };
        system::has(path)
            || path.starts_with("/dev") && !path.starts_with("/dev/shm")
            || path.iter().any(|part| is_apart(part.as_bytes()))
            || path.ends_with("pyvenv.cfg")
            || is_of_pythons_library(path)
            || self.are_packages_compared && self.python_path.iter().any(is_imported)
            || path.ancestors().any(|it| it.ends_with("site-packages/ledgerline"))
            || [REPORT_FILE, TILES_FILE, EARLIER_FOLDER, PARTIAL_FOLDER]
                .iter()
                .any(|name| path.starts_with(self.folder.out().join(name)))
    }
}

impl Drop for Asked {
    fn drop(&mut self) {
        self.note_written();
        for path in self.own.iter().filter(|path| path.is_file()).chain(self.taken.iter().filter(|it| !it.exists())) {
            self.notes.add(&Note::Left(path.into(), Stat::of(path, self.folder.out()), hash_up_to(SMALL_BYTES, path)));
        }
        // The next command may find such a file and read it. Another name of an input changes with that input.
        let made = self.seen.iter().filter(|(path, used)| **used == Use::Made && !self.own.contains(*path));
        for (path, _) in
            made.filter(|(path, _)| path.symlink_metadata().is_ok_and(|it| it.is_file() && it.nlink() == 1))
        {
            self.notes.add(&Note::Left(path.into(), Stat::of(path, self.folder.out()), None));
        }
    }
}

/// Whether it is of the standard library.
fn is_of_pythons_library(path: &Path) -> bool {
    let is_its_top = |it: &Path| {
        it.file_name().is_some_and(|name| name.as_bytes().starts_with(b"python3"))
            && it.parent().is_some_and(|folder| folder.ends_with("lib") || folder.ends_with("lib64"))
    };
    path.ancestors().any(is_its_top) && !is_installed(path)
}

/// Where `path` leads, as far as it exists.
fn without_links(path: &Path) -> PathBuf {
    let mut places = path.ancestors().filter_map(|it| Some((it.canonicalize().ok()?, path.strip_prefix(it).ok()?)));
    places.next().map_or(path.into(), |(place, rest)| place.components().chain(rest.components()).collect())
}
