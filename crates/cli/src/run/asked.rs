//! Notes what a user's program is heard to ask for: variables, files wherever they lie, and files that are not there.

use std::collections::{HashMap, HashSet};
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{env, fs};

use ledgerline_host::is_python;
use ledgerline_results::{EARLIER_FOLDER, Folder, PARTIAL_FOLDER, REPORT_FILE, TILES_FILE};

use super::notes::{CODE_BYTES, Note, Notes, SMALL_BYTES, Stat, has_contents, hash_up_to, names_in, value_hash};
use super::preload::protocol::{ASKS, FINDS, LISTS, LOADS, MAKES, MISSES, NAMES, READS, UPDATES};
use super::reads::{Known, source_of};
use crate::environment;
use crate::job::Job;

/// What is here changes with a reboot or an update of the system, and is nobody's input.
const SYSTEMS: [&str; 13] = [
    "/bin",
    "/lib",
    "/lib64",
    "/proc",
    "/run/lock",
    "/run/user",
    "/sbin",
    "/sys",
    "/usr/bin",
    "/usr/lib",
    "/usr/lib64",
    "/usr/sbin",
    "/var/cache",
];

/// Unless it calls one of these, a script lists a folder only to import from it, or to find a file's sidecars.
const WORDS_OF_LISTING: [&str; 8] =
    ["glob", "iglob", "iterdir", "listdir", "open_mfdataset", "rglob", "scandir", "walk"];

/// The least time between two looks at the files that are open for update. Each save gives an occasion.
const LOOK_EVERY: Duration = Duration::from_millis(500);

/// With one of these, a script may be steered by a file that it never opens.
const WORDS_OF_DATING: [&str; 5] = ["getmtime", "getsize", "st_mtime", "st_mtime_ns", "st_size"];

/// What the program's own Python files show that it may do.
#[derive(Default)]
struct Habits {
    lists: bool,
    dates: bool,
}

impl Habits {
    fn learn(&mut self, source: &str) {
        let mut called = source.split('(').rev().skip(1).filter_map(|before| before.rsplit(is_apart).next());
        self.lists |= called.any(|name| WORDS_OF_LISTING.contains(&name));
        self.dates |= source.split(is_apart).any(|word| WORDS_OF_DATING.contains(&word));
    }
}

fn is_apart(letter: char) -> bool {
    !letter.is_alphanumeric() && letter != '_'
}

#[derive(Clone, Copy, PartialEq)]
enum Use {
    Looked,
    Read,
    Made,
}

pub(super) struct Asked {
    notes: Notes,
    /// The files and folders in which the watch sees reads.
    watched: HashSet<PathBuf>,
    known: Known,
    folder: Arc<Folder>,
    /// The words of the `import` statements in the program's Python files.
    words: HashSet<String>,
    habits: Habits,
    /// Whether the coordinator compares the program's packages, which it can't behind a wrapper.
    are_packages_compared: bool,
    python_path: Vec<PathBuf>,
    seen: HashMap<PathBuf, Use>,
    /// The files that were opened for update, as they were then.
    updated: Vec<(PathBuf, Option<Stat>)>,
    next_look: Instant,
}

impl Asked {
    pub fn new(job: &Job, notes: Notes, watched: HashSet<PathBuf>, known: Known, folder: Arc<Folder>) -> Self {
        let sources = [&job.program].into_iter().chain(&job.inputs).filter(|file| is_python(file)).flat_map(fs::read);
        let (mut words, mut habits) = (HashSet::new(), Habits::default());
        for source in sources {
            let source = String::from_utf8_lossy(&source);
            let statements = source.split(['\n', ';']).map(str::trim_start);
            let imports = statements.filter(|it| it.starts_with("import ") || it.starts_with("from "));
            words.extend(imports.flat_map(|it| it.split(is_apart)).map(String::from));
            habits.learn(&source);
        }
        let python_path = env::var_os("PYTHONPATH").unwrap_or_default();
        let python_path = env::split_paths(&python_path).flat_map(fs::canonicalize).collect();
        Self {
            notes,
            watched,
            known,
            folder,
            words,
            habits,
            are_packages_compared: job.is_single_threaded(),
            python_path,
            seen: HashMap::new(),
            updated: Vec::new(),
            next_look: Instant::now(),
        }
    }

    pub fn hear(&mut self, kind: u8, name: &OsStr) {
        if kind == ASKS {
            let name = name.to_str().filter(|name| environment::may_be_a_setting(name));
            return name.into_iter().for_each(|name| self.notes.add(&Note::Asked(name.into(), value_hash(name))));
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
                self.habits.learn(&String::from_utf8_lossy(&fs::read(named).unwrap_or_default()));
            }
        }
        if is_installed(named) && (self.are_packages_compared || !matches!(kind, READS | LOADS)) {
            return;
        }
        if self.is_no_input(named) {
            return;
        }
        let path = match (kind, named.parent().zip(named.file_name())) {
            (NAMES, Some((folder, name))) => without_links(folder).join(name),
            _ => without_links(named),
        };
        if self.is_no_input(&path) || kind != NAMES && self.known.has(&path) {
            return;
        }
        // There is nothing to read in a lock.
        let kind = if kind == UPDATES && !has_contents(&path) { MAKES } else { kind };
        match (kind, self.seen.get(&path).copied()) {
            (LISTS | READS, _) if path.is_dir() => self.note_listing(&path),
            (_, Some(Use::Made)) => {}
            (MAKES | NAMES, before) => {
                // Libraries read their caches before they write them, and GDAL its outputs.
                if before == Some(Use::Read) && !self.is_watched(&path) {
                    self.notes.add(&Note::Cache(path.clone().into()));
                }
                self.notes.add(&Note::Made(path.clone().into()));
                self.seen.insert(path, Use::Made);
            }
            (LOADS, _) if !path.is_file() || is_of_an_environment(&path) => {}
            (READS | UPDATES | LOADS, before) if !path.exists() || path.is_file() => {
                if path != named {
                    self.notes.add(&Note::Link(named.into(), path.clone().into()));
                }
                if before != Some(Use::Read) && !self.is_watched(&path) {
                    let stat = Stat::of(&path, self.folder.out());
                    self.notes.add(&Note::Read(
                        path.clone().into(),
                        stat,
                        hash_up_to(if kind == LOADS { CODE_BYTES } else { SMALL_BYTES }, &path),
                    ));
                    if kind == UPDATES {
                        self.notes.add(&Note::Updated(path.clone().into()));
                        self.updated.push((path.clone(), stat));
                    }
                }
                if before == Some(Use::Looked) {
                    self.notes.add(&Note::Looked(path.clone().into(), has_contents(&path)));
                }
                self.folder.note_read(&path);
                self.seen.insert(path, Use::Read);
            }
            (FINDS | MISSES, None) if kind == MISSES || path.is_file() => {
                self.notes.add(&Note::Looked(path.clone().into(), kind == FINDS && has_contents(&path)));
                if kind == FINDS && self.habits.dates && has_contents(&path) {
                    self.notes.add(&Note::Opened(path.clone().into(), Stat::of(&path, self.folder.out())));
                }
                self.seen.insert(path, Use::Looked);
            }
            _ => {}
        }
    }

    fn is_watched(&self, path: &Path) -> bool {
        path.ancestors().take(2).any(|it| self.watched.contains(it))
    }

    /// A file that is opened for update is an input, unless it changes while the program runs, as a log does.
    fn note_written(&mut self) {
        let written = self.updated.extract_if(.., |(path, then)| Stat::of(path, self.folder.out()) != *then);
        written.for_each(|(path, _)| self.notes.add(&Note::Cache(path.into())));
        self.next_look = Instant::now() + LOOK_EVERY;
    }

    fn note_listing(&mut self, folder: &Path) {
        let names = names_in(folder);
        let is_for_imports = names.iter().any(|name| is_python(name.as_ref()));
        if is_for_imports && !self.habits.lists || self.python_path.iter().any(|it| it == folder) {
            return;
        }
        // GDAL lists a folder once it has opened a file there.
        let opened =
            names.iter().filter(|name| !self.habits.lists && self.seen.get(&folder.join(name)) == Some(&Use::Read));
        let unsought = opened.map(|name| Path::new(name).extension().map(Into::into));
        let unsought = unsought.chain(is_for_imports.then_some(None)).collect();
        self.notes.add(&Note::Listed(folder.into(), names, unsought));
    }

    /// The system's files, Ledgerline's own, and the modules that the coordinator compares.
    fn is_no_input(&self, path: &Path) -> bool {
        let is_apart = |part: &[u8]| {
            [".git", "__pycache__"].iter().any(|it| part == it.as_bytes())
                || [".dist-info", ".egg-info"].iter().any(|it| part.ends_with(it.as_bytes()))
                || [".ledgerline-", "ledgerline-state", EARLIER_FOLDER, PARTIAL_FOLDER]
                    .iter()
                    .any(|it| part.starts_with(it.as_bytes()))
        };
        let is_imported = |folder: &PathBuf| {
            let module =
                path.strip_prefix(folder).ok().and_then(|it| Path::new(it.iter().next()?).file_stem()?.to_str());
            is_python(path) && module.is_some_and(|module| self.words.contains(module))
        };
        SYSTEMS.iter().any(|top| path.starts_with(top))
            || path.starts_with("/dev") && !path.starts_with("/dev/shm")
            || path.iter().any(|part| is_apart(part.as_bytes()))
            || path.ends_with("pyvenv.cfg")
            || is_of_pythons_library(path)
            || self.are_packages_compared && self.python_path.iter().any(is_imported)
            || path.ancestors().any(|it| it.ends_with("site-packages/ledgerline"))
            || [REPORT_FILE, TILES_FILE].iter().any(|name| path == self.folder.out().join(name))
    }
}

impl Drop for Asked {
    fn drop(&mut self) {
        self.note_written();
    }
}

/// Whether it is a Python's own code or a conda package's, which count by their versions.
fn is_of_an_environment(code: &Path) -> bool {
    let name = code.file_name().unwrap_or_default().as_bytes();
    name.starts_with(b"python3")
        || name.starts_with(b"libpython3")
        || code.ancestors().any(|it| it.join("conda-meta").exists())
}

/// Whether it is of the standard library.
fn is_of_pythons_library(path: &Path) -> bool {
    let is_its_top = |it: &Path| {
        it.file_name().is_some_and(|name| name.as_bytes().starts_with(b"python3"))
            && it.parent().is_some_and(|folder| folder.ends_with("lib") || folder.ends_with("lib64"))
    };
    path.ancestors().any(is_its_top) && !is_installed(path)
}

fn is_installed(path: &Path) -> bool {
    path.iter().any(|part| part == "site-packages" || part == "dist-packages")
}

/// Where `path` leads, as far as it exists.
fn without_links(path: &Path) -> PathBuf {
    let mut places = path.ancestors().filter_map(|it| Some((it.canonicalize().ok()?, path.strip_prefix(it).ok()?)));
    places.next().map_or(path.into(), |(place, rest)| place.components().chain(rest.components()).collect())
}
