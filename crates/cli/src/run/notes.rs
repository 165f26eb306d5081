//! The notes on what a user's program has read without saying so, and whether all that is still as it was.
//!
//! The same command goes on from its saves by default. If such an input had changed meanwhile, the result would mix
//! old and new. The notes can't tell who read a file, so a change or a doubt is put to the user and not acted on.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};

use ledgerline_host::{Code, set_variables};
use ledgerline_results::{EARLIER_FOLDER, PARTIAL_FOLDER, REPORT_FILE, TILES_FILE};
use serde::{Deserialize, Serialize};

use crate::environment;
use crate::job::Job;

/// A line of the notes. Paths are absolute. A line of any other format is a doubt.
#[derive(Serialize, Deserialize)]
pub(super) enum Note {
    Began(Setting),
    /// Nothing shows yet whether it is read or written.
    Opened(OsString, Option<Stat>),
    /// A small file has its hash too, so that it may be put back as it was.
    Read(OsString, Option<Stat>, Option<String>),
    /// It was written before it was read, as a log is.
    Output(OsString),
    /// The program has read a watched file. It is then no output, if it was somebody else who wrote it.
    Heard(OsString, Option<Stat>),
    /// The hash of such a file, which was still as the program had read it when the command ended.
    Hashed(OsString, Stat, String),
    /// It was read, and then written.
    Changed(OsString),
    /// A symbolic link, and where it leads in the end.
    Link(OsString, OsString),
    /// The program has given it a second name, which moves one of its times.
    Linked(OsString),
    /// The program itself has made, emptied or removed it.
    Made(OsString),
    /// It was there, and the program has opened it for writing.
    Written(OsString),
    /// The program has opened it for reading and for writing, as Fortran does whichever it means.
    Updated(OsString),
    /// It lies outside the watch, and the program both reads and writes it.
    Cache(OsString),
    /// The program has read a file that it had made.
    Reread(OsString),
    /// The program has made it, has both read and written it, or has taken it away, and the command left it so.
    Left(OsString, Option<Stat>, Option<String>),
    /// The program has looked for it.
    Looked(OsString, Found),
    /// The program has listed a folder with these entries.
    Listed(OsString, Vec<OsString>),
    /// GDAL has, to find those that are named after a file that it opens.
    Sidecars(OsString, Vec<OsString>),
    /// Python has, to import from it.
    Importable(OsString, Vec<OsString>),
    /// The program has asked for a variable, whose value has this hash.
    Asked(String, Option<String>),
    /// Python has loaded it. It keeps a copy of the environment, so only the source shows what this asks for.
    Module(OsString),
    /// Why reads may have been missed.
    Doubt(String),
}

/// What a command gives its program, beyond the words and bytes that are its identity.
#[derive(Serialize, Deserialize)]
pub(super) struct Setting {
    folder: OsString,
    args: Vec<OsString>,
    /// Where the program and its inputs are, as named and without links. It may read what lies beside them.
    places: Vec<OsString>,
    /// The hash of each value.
    variables: BTreeMap<String, String>,
    /// Likewise for all that may be settings, which count if a [`Note::Module`] mentions them.
    others: BTreeMap<String, Option<String>>,
}

impl Setting {
    pub fn of(job: &Job) -> anyhow::Result<Self> {
        let files = [&job.program].into_iter().chain(&job.inputs);
        let places = files.flat_map(|file| [std::path::absolute(file), file.canonicalize()]);
        Ok(Self {
            folder: std::env::current_dir()?.into(),
            args: job.args.clone(),
            places: places.map(|place| place.map(Into::into)).collect::<Result<_, _>>()?,
            variables: environment::of_a_run(job)?
                .into_iter()
                .map(|(name, value)| (name, short_hash(&value)))
                .collect(),
            others: set_variables()
                .filter(|name| environment::may_be_a_setting(name))
                .map(|name| (name.clone(), value_hash(&name)))
                .collect(),
        })
    }

    fn difference(&self, then: &Self, modules: &BTreeSet<&OsString>) -> Option<String> {
        let mut names = then.variables.keys().chain(self.variables.keys());
        if self.folder != then.folder {
            Some(format!("they were made in the working folder {}", then.folder.display()))
        } else if let Some((now, then)) = self.places.iter().zip(&then.places).find(|(now, then)| now != then) {
            Some(format!("they were made with {} in place of {}", then.display(), now.display()))
        } else {
            let others = then.others.keys().chain(self.others.keys());
            let others = BTreeSet::from_iter(others.filter(|name| then.others.get(*name) != self.others.get(*name)));
            let asked_by = |module: &&OsString| {
                let code = Code::source_of([module]).ok()?;
                // Many packages compute a name somewhere, and then every terminal's variables would count.
                let asks_for_any = !is_installed(module.as_ref()) && code.computes_a_name();
                others.iter().copied().find(|name| asks_for_any || code.source_mentions(name))
            };
            let in_a_module = || modules.iter().filter(|_| !others.is_empty()).find_map(asked_by);
            let name =
                names.find(|name| then.variables.get(*name) != self.variables.get(*name)).or_else(in_a_module)?;
            Some(has_changed(format_args!("the environment variable {name}")))
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Stat {
    inode: u64,
    pub bytes: u64,
    modified: (i64, i64),
    changed: (i64, i64),
}

impl Stat {
    /// Runs move the earlier results in `out` aside and back, which changes nothing but one of their times.
    pub fn of(path: &Path, out: &Path) -> Option<Self> {
        let file = fs::metadata(path).ok()?;
        let changed = if path.starts_with(out) { (0, 0) } else { (file.ctime(), file.ctime_nsec()) };
        Some(Self { inode: file.ino(), bytes: file.len(), modified: (file.mtime(), file.mtime_nsec()), changed })
    }
}

fn read(path: &Path) -> Vec<Note> {
    let text = fs::read_to_string(path).unwrap_or_default();
    let notes = text.lines().filter(|line| !line.is_empty()).map(serde_json::from_str);
    notes.collect::<Result<_, _>>().unwrap_or_default()
}

/// The files among `job`'s arguments that are there only since the same words, with notes at one of `paths`, have written them.
/// Taken for inputs, they would make it another command. Each must be as it was left. After a kill that is not known, and
/// it must never have been read. Neither is asked if the user `insists`, unless another stopped run has the file as its input.
pub(super) fn outputs_among_arguments(paths: &[PathBuf], job: &Job, out: &Path, insists: bool) -> Vec<PathBuf> {
    let runs = Vec::from_iter(paths.iter().map(|path| read(path)));
    let runs = Vec::from_iter(runs.iter().filter_map(|notes| match notes.first() {
        Some(Note::Began(then)) if then.args == job.args && *then.places.first()? == job.program => Some((then, notes)),
        _ => None,
    }));
    let is_output = |file: OsString| {
        let is_written = |note: &Note| matches!(note, Note::Made(it) | Note::Written(it) if *it == file);
        let is_read =
            |note: &Note| matches!(note, Note::Reread(it) | Note::Heard(it, _) | Note::Read(it, ..) if *it == file);
        let now = Stat::of(file.as_ref(), out);
        let is_left = |note: &Note| matches!(note, Note::Left(it, stat, _) if *it == file && *stat == now);
        let is_waived = insists && !runs.iter().any(|(then, _)| then.places.contains(&file));
        runs.iter().any(|(then, notes)| {
            let any = |is_it: &dyn Fn(&Note) -> bool| notes.iter().any(is_it);
            let mut since = notes.iter().rev().take_while(|note| !is_written(note));
            let is_known = since.any(|note| matches!(note, Note::Left(it, ..) if *it == file));
            let may_stay_out = is_waived || any(&is_left) || !is_known && !any(&is_read);
            !then.places.contains(&file) && any(&is_written) && may_stay_out
        })
    };
    job.args.iter().map(PathBuf::from).filter(|arg| arg.canonicalize().is_ok_and(|it| is_output(it.into()))).collect()
}

fn written_first(notes: &[Note]) -> BTreeSet<&OsString> {
    BTreeSet::from_iter(notes.iter().filter_map(|note| match note {
        Note::Output(path) => Some(path),
        _ => None,
    }))
}

/// Adds to the notes at `path` the hashes of the files that arrived during the run. The watch has stopped following those,
/// so only unchanged times at the command's end show that every node has read the same bytes.
pub(super) fn hash_arrivals(path: &Path, out: &Path) {
    let notes = read(path);
    let outputs = written_first(&notes);
    let hashed = Vec::from_iter(notes.iter().filter_map(|note| match note {
        Note::Heard(file, Some(then)) if outputs.contains(file) => {
            let hash = hash_up_to(SMALL_BYTES, file.as_ref())?;
            (Stat::of(file.as_ref(), out) == Some(*then)).then(|| Note::Hashed(file.clone(), *then, hash))
        }
        _ => None,
    }));
    if !hashed.is_empty() {
        Notes::open(path).into_iter().for_each(|mut notes| hashed.iter().for_each(|note| notes.add(note)));
    }
}

/// Says why saves with the notes at `path` may not be those that `job` would make today.
pub(super) fn doubt(path: &Path, job: &Job, out: &Path) -> Option<String> {
    let notes = read(path);
    if !matches!(notes.first(), Some(Note::Began(_))) {
        return Some("the notes on what the program read are lost, damaged or of another release".into());
    }
    let now = match Setting::of(job) {
        Ok(now) => now,
        Err(error) => return Some(format!("the program's files can't be examined ({error:#})")),
    };
    let outputs = written_first(&notes);
    let inputs = BTreeSet::from_iter(notes.iter().filter_map(|note| match note {
        Note::Opened(path, _) if outputs.contains(path) => None,
        Note::Opened(path, _) | Note::Read(path, ..) | Note::Heard(path, _) => Some(Path::new(path)),
        _ => None,
    }));
    let changed = |path: &OsString| has_changed(path.display());
    let hashes = BTreeMap::from_iter(notes.iter().filter_map(|note| match note {
        Note::Read(path, Some(stat), Some(hash))
        | Note::Left(path, Some(stat), Some(hash))
        | Note::Hashed(path, stat, hash) => Some(((path, stat), hash)),
        _ => None,
    }));
    let linked = BTreeSet::from_iter(notes.iter().filter_map(|note| match note {
        Note::Linked(path) => Some(path),
        _ => None,
    }));
    let is_as_it_was = |path: &OsString, then: &Stat| {
        let as_linked = |now| if linked.contains(path) { Stat { changed: then.changed, ..now } } else { now };
        Stat::of(path.as_ref(), out).map(as_linked).as_ref() == Some(then)
            || hashes
                .get(&(path, then))
                .is_some_and(|hash| hash_up_to(then.bytes, path.as_ref()).as_ref() == Some(hash))
    };
    let printed = Vec::from_iter(printed_to());
    let made = notes.iter().filter_map(|note| match note {
        Note::Made(path) | Note::Written(path) => Some(Path::new(path)),
        _ => None,
    });
    let made = BTreeSet::from_iter(made.chain(printed.iter().map(PathBuf::as_path)));
    let caches = BTreeSet::from_iter(notes.iter().filter_map(|note| match note {
        Note::Cache(path) => Some(path),
        _ => None,
    }));
    let modules = BTreeSet::from_iter(notes.iter().filter_map(|note| match note {
        Note::Module(path) => Some(path),
        _ => None,
    }));
    let ours = [REPORT_FILE, TILES_FILE, EARLIER_FOLDER, PARTIAL_FOLDER].map(|name| out.join(name));
    let is_own = |path: &Path| ours.iter().any(|it| it.starts_with(path)) || within(&made, path).next().is_some();
    // The files that the program made, alone or with their folder, before anything read them.
    let (mut made_so_far, mut is_made_first, mut last_looks) = (BTreeSet::new(), BTreeMap::new(), BTreeMap::new());
    for note in &notes {
        match note {
            Note::Made(path) => _ = made_so_far.insert(Path::new(path)),
            Note::Opened(path, _) | Note::Read(path, ..) | Note::Link(path, _) => {
                is_made_first
                    .entry(path)
                    .or_insert_with(|| Path::new(path).ancestors().any(|it| made_so_far.contains(it)));
            }
            Note::Looked(path, found) => _ = last_looks.insert(path, found),
            _ => {}
        }
    }
    // The program's own writing outdates the notes that were taken before it.
    let (mut left, mut last_reads) = (BTreeMap::new(), BTreeMap::new());
    for note in &notes {
        match note {
            Note::Left(path, stat, _) if Path::new(path).exists() && !is_a_cache(path.as_ref()) => {
                left.insert(path, stat);
            }
            Note::Made(path) | Note::Written(path) | Note::Updated(path) | Note::Cache(path) => _ = left.remove(path),
            Note::Read(path, stat, _) => _ = last_reads.insert(path, stat),
            _ => {}
        }
    }
    let is_outdated = |path: &OsString, stat: &Option<Stat>| {
        left.contains_key(path) || made.contains(Path::new(path)) && last_reads[path] != stat
    };
    let is_rewritten = BTreeSet::from_iter(notes.iter().filter_map(|note| match note {
        Note::Updated(path) if is_made_first[path] && made.contains(Path::new(path)) || is_a_cache(path.as_ref()) => {
            Some(path)
        }
        _ => None,
    }));
    // A reboot clears temporary files and caches.
    let is_made_again = |path: &OsString| {
        (is_made_first.get(path) == Some(&true) || is_a_cache(path.as_ref())) && !Path::new(path).exists()
    };
    notes.iter().find_map(|note| match note {
        Note::Began(then) => now.difference(then, &modules),
        Note::Read(path, stat, _)
            if caches.contains(path) || is_rewritten.contains(path) || is_outdated(path, stat) =>
        {
            None
        }
        Note::Left(path, stat, _) if left.get(path) != Some(&stat) => None,
        Note::Read(path, ..)
        | Note::Link(path, _)
        | Note::Looked(path, _)
        | Note::Listed(path, _)
        | Note::Sidecars(path, _)
            if is_made_again(path) =>
        {
            None
        }
        Note::Looked(path, then) if last_looks[path] != then => None,
        Note::Opened(path, _) if outputs.contains(path) || made.contains(Path::new(path)) || is_made_again(path) => {
            None
        }
        Note::Heard(path, _) if !outputs.contains(path) || made.contains(Path::new(path)) => None,
        Note::Opened(path, then) | Note::Heard(path, then) | Note::Read(path, then, _) | Note::Left(path, then, _) => {
            then.as_ref().is_none_or(|then| !is_as_it_was(path, then)).then(|| changed(path))
        }
        Note::Output(_) | Note::Made(_) | Note::Written(_) | Note::Updated(_) | Note::Cache(_) => None,
        Note::Linked(_) | Note::Reread(_) | Note::Module(_) | Note::Hashed(..) => None,
        Note::Looked(path, then) => {
            let now = Found::at(path.as_ref());
            let how = if now < *then { "has gone" } else { "has appeared" };
            (now != *then && !is_own(path.as_ref()))
                .then(|| format!("{} {how} since the program looked for it", path.display()))
        }
        Note::Listed(folder, then) | Note::Sidecars(folder, then) => {
            let folder = Path::new(folder);
            let read = within(&inputs, folder).filter_map(|input| input.strip_prefix(folder).ok()?.iter().next());
            let stems = BTreeSet::from_iter(read.map(|name| Path::new(name).file_prefix()));
            let is_sought = |path: &PathBuf| matches!(note, Note::Listed(..)) || stems.contains(&path.file_prefix());
            let path = come_or_gone(folder, then).into_iter().find(|path| is_sought(path) && !is_own(path))?;
            Some(format!("{} has come or gone since the program listed its folder", path.display()))
        }
        Note::Importable(folder, then) => {
            let is_a_module = |path: &PathBuf| {
                path.join("__init__.py").exists()
                    || path.is_file() && path.extension().is_some_and(|it| it == "py" || it == "so")
            };
            let mut new = come_or_gone(folder.as_ref(), then).into_iter().filter(is_a_module);
            let path = new.find(|path| !is_own(path) && modules.iter().any(|it| may_import(it.as_ref(), path)))?;
            Some(format!("{} has appeared, and the program may have tried to import it", path.display()))
        }
        Note::Asked(name, then) => (value_hash(name) != *then && environment::counts_if_asked_for(name, job))
            .then(|| has_changed(format_args!("the environment variable {name}"))),
        Note::Changed(path) => Some(changed(path)),
        Note::Link(link, target) => {
            let is_used = within(&inputs, target.as_ref()).next().is_some();
            (is_used && fs::canonicalize(link).ok().is_none_or(|now| now != *target)).then(|| changed(link))
        }
        Note::Doubt(why) => Some(format!("not all that the program read is known: {why}")),
    })
}

/// Whether one of the user's own modules names `other` in an import, or imports by a name that it may compute.
fn may_import(module: &Path, other: &Path) -> bool {
    let name = other.file_prefix().unwrap_or_default();
    let imports = |line: &str| {
        let mut words = line.split(|letter: char| !letter.is_alphanumeric() && letter != '_');
        words.clone().any(|word| ["import_module", "__import__", "find_spec"].contains(&word))
            || words.clone().any(|word| word == "import") && words.any(|word| word == name)
    };
    !is_installed(module) && String::from_utf8_lossy(&fs::read(module).unwrap_or_default()).lines().any(imports)
}

/// Whether it is in the user's folder of caches, or is one of Numba's.
fn is_a_cache(path: &Path) -> bool {
    path.iter().any(|part| part == ".cache")
        || std::env::var_os("XDG_CACHE_HOME").is_some_and(|folder| !folder.is_empty() && path.starts_with(folder))
        || path.extension().is_some_and(|it| it == "nbi" || it == "nbc")
}

/// Those of `paths` that are `top` or lie in it.
fn within<'a>(paths: &'a BTreeSet<&'a Path>, top: &'a Path) -> impl Iterator<Item = &'a Path> {
    paths.range(top..).copied().take_while(move |path| path.starts_with(top))
}

/// What is at a path.
#[derive(Clone, Copy, PartialEq, PartialOrd, Serialize, Deserialize)]
pub(super) enum Found {
    Missing,
    Empty,
    Filled,
}

impl Found {
    pub fn at(path: &Path) -> Self {
        let has_entries = || fs::read_dir(path).is_ok_and(|mut entries| entries.next().is_some());
        match fs::metadata(path).map(|file| if file.is_dir() { has_entries() } else { file.len() > 0 }) {
            Ok(true) => Self::Filled,
            Ok(false) => Self::Empty,
            Err(_) => Self::Missing,
        }
    }
}

/// The entries of a folder, but for hidden ones and Python's own.
pub(super) fn names_in(folder: &Path) -> Vec<OsString> {
    let names = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.file_name());
    names.filter(|name| !name.as_encoded_bytes().starts_with(b".") && name != "__pycache__").collect()
}

/// The entries by which a folder differs from a listing of it.
fn come_or_gone(folder: &Path, then: &[OsString]) -> Vec<PathBuf> {
    let mut now = BTreeSet::from_iter(names_in(folder));
    let gone = Vec::from_iter(then.iter().filter(|name| !now.remove(*name)));
    gone.into_iter().chain(&now).map(|name| folder.join(name)).collect()
}

/// Where this command's own output goes.
pub(super) fn printed_to() -> impl Iterator<Item = PathBuf> {
    ["/proc/self/fd/1", "/proc/self/fd/2"].into_iter().flat_map(fs::canonicalize)
}

pub(super) fn is_installed(path: &Path) -> bool {
    path.iter().any(|part| part == "site-packages" || part == "dist-packages")
}

/// That of a variable that is set.
pub(super) fn value_hash(name: &str) -> Option<String> {
    std::env::var_os(name).map(|value| short_hash(value.as_encoded_bytes()))
}

fn short_hash(bytes: &[u8]) -> String {
    blake3::hash(bytes).to_hex()[..16].into()
}

/// Reading a larger file would hold the watch up.
pub(super) const SMALL_BYTES: u64 = 1 << 20;
/// Code is read up to this length, since another machine or container has the same with other times.
pub(super) const CODE_BYTES: u64 = 256 << 20;

pub(super) fn hash_up_to(bytes: u64, path: &Path) -> Option<String> {
    fs::metadata(path).ok().filter(|file| file.is_file() && file.len() <= bytes)?;
    Some(blake3::Hasher::new().update_reader(File::open(path).ok()?).ok()?.finalize().to_string())
}

fn has_changed(what: impl std::fmt::Display) -> String {
    format!("{what} has changed since, and the program may have read it")
}

/// Adds to the notes.
#[derive(Clone)]
pub(super) struct Notes {
    path: PathBuf,
    file: Arc<File>,
    /// Another thread waits for the disk, so that no event is lost meanwhile.
    sync: SyncSender<()>,
}

impl Notes {
    /// Notes that can't be added to are deleted, so that they can't pass for whole.
    pub fn open(path: &Path) -> io::Result<Self> {
        let file = File::options().create(true).append(true).open(path).inspect_err(|_| _ = fs::remove_file(path))?;
        let ((sync, wanted), synced) = (sync_channel(1), file.try_clone()?);
        std::thread::spawn(move || wanted.iter().try_for_each(|()| synced.sync_data()));
        Ok(Self { path: path.into(), file: file.into(), sync })
    }

    pub fn add(&mut self, note: &Note) {
        let line = format!("\n{}", serde_json::to_string(note).expect("a note's keys are all strings"));
        match self.file.write_all(line.as_bytes()) {
            Ok(()) => _ = self.sync.try_send(()),
            Err(_) => _ = fs::remove_file(&self.path),
        }
    }
}
