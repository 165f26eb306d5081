//! What a user's program reads without saying so: files that it opens by a fixed name, and environment variables.
//!
//! The same command goes on from its saves by default. If such an input had changed meanwhile, the result would mix
//! old and new. So the launcher notes which files are read near the program while it runs, and which variables the
//! program's text mentions. It can't tell who reads a file, so a change is put to the user and not acted on.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::ffi::{OsStr, OsString};
use std::fs::{self, File, Metadata};
use std::io::{self, Write};
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use ledgerline_host::is_python;
use rustix::fs::inotify::{self, CreateFlags, Event, Reader, WatchFlags};
use rustix::io::retry_on_intr;
use serde::{Deserialize, Serialize};

use crate::environment;
use crate::job::Job;

/// Bounds the search for folders to watch, which goes breadth first, and so the delay before the run starts.
const ENTRIES_MAX: usize = 10_000;
const FOLDERS_MAX: usize = 500;

/// A line of the notes. A line that was cut short, or is of another format, is skipped.
#[derive(Serialize, Deserialize)]
enum Note {
    /// The hash of each value.
    Variables(BTreeMap<String, String>),
    File {
        path: OsString,
        stat: Stat,
    },
}

type Stat = (u64, SystemTime);

fn stat(file: &Metadata) -> Option<Stat> {
    Some((file.len(), file.modified().ok().filter(|_| file.is_file())?))
}

/// Names something in the notes at `path` that is no longer as it was.
pub(super) fn changed(path: &Path, job: &Job) -> Option<String> {
    let notes = fs::read_to_string(path).ok()?;
    notes.lines().filter_map(|line| serde_json::from_str(line).ok()).find_map(|note| match note {
        Note::Variables(then) => {
            let Ok(now) = variables(job) else { return Some("the program".into()) };
            let name = then.keys().chain(now.keys()).find(|name| then.get(*name) != now.get(*name))?;
            Some(format!("the environment variable {name}"))
        }
        // A program that needs a file that is gone fails by itself.
        Note::File { path, stat: then } => {
            (stat(&fs::metadata(&path).ok()?) != Some(then)).then(|| path.display().to_string())
        }
    })
}

/// Adds to the notes at `path` from now on, on a thread that ends with the process.
pub(super) fn watch(path: &Path, job: &Job) -> io::Result<()> {
    let mut notes = File::options().create(true).append(true).open(path)?;
    let watcher = Watcher::new(job);
    let (watching, job) = (watcher.as_ref().map(drop).map_err(|&error| error.into()), job.clone());
    std::thread::spawn(move || {
        write(&mut notes, &Note::Variables(variables(&job).map_err(io::Error::other)?))?;
        watcher?.note_files(&mut notes)
    });
    watching
}

fn write(notes: &mut File, note: &Note) -> io::Result<()> {
    notes.write_all(format!("\n{}", serde_json::to_string(note)?).as_bytes())
}

struct Watcher {
    inotify: OwnedFd,
    folders: HashMap<i32, PathBuf>,
    /// The device and inode of each declared input. Those count by their hashes.
    declared: HashSet<(u64, u64)>,
    began: SystemTime,
}

impl Watcher {
    fn new(job: &Job) -> rustix::io::Result<Self> {
        let inotify = inotify::init(CreateFlags::CLOEXEC)?;
        let declared = job.inputs.iter().chain([&job.program]).flat_map(fs::metadata);
        let declared = declared.map(|file| (file.dev(), file.ino())).collect();
        Ok(Self { folders: watch_folders(&inotify, job), inotify, declared, began: SystemTime::now() })
    }

    fn note_files(self, notes: &mut File) -> io::Result<()> {
        let mut buffer = [MaybeUninit::uninit(); 64 << 10];
        let (mut events, mut seen, mut unsynced) = (Reader::new(&self.inotify, &mut buffer), HashSet::new(), true);
        loop {
            if events.is_buffer_empty() && std::mem::take(&mut unsynced) {
                notes.sync_data()?;
            }
            let path = retry_on_intr(|| events.next().map(|event| self.path_of(&event)))?;
            if let Some(note) = path.filter(|path| seen.insert(path.clone())).and_then(|path| self.note(path)) {
                write(notes, &note)?;
                unsynced = true;
            }
        }
    }

    fn path_of(&self, event: &Event) -> Option<PathBuf> {
        Some(self.folders.get(&event.wd())?.join(OsStr::from_bytes(event.file_name()?.to_bytes())))
    }

    /// A file that has been written since the run began, such as a log, is no input.
    fn note(&self, path: PathBuf) -> Option<Note> {
        let file = fs::metadata(&path).ok().filter(|file| !self.declared.contains(&(file.dev(), file.ino())))?;
        Some(Note::File { path: path.into(), stat: stat(&file).filter(|&(_, modified)| modified < self.began)? })
    }
}

/// Watches the working folder, the program's, those among its arguments, and the folders inside them.
fn watch_folders(inotify: &OwnedFd, job: &Job) -> HashMap<i32, PathBuf> {
    let named = job.args.iter().flat_map(|arg| arg.as_bytes().split(|&byte| byte == b'=')).map(OsStr::from_bytes);
    let named = named.map(Path::new).filter_map(|path| if path.is_file() { path.parent() } else { Some(path) });
    let script_folder = job.program.parent().filter(|_| is_python(&job.program));
    let mut unvisited: VecDeque<PathBuf> =
        [Path::new(".")].into_iter().chain(script_folder).chain(named).map(Into::into).collect();
    let (mut folders, mut entries) = (HashMap::new(), 0);
    while let Some(folder) = unvisited.pop_front().filter(|_| folders.len() < FOLDERS_MAX) {
        let reads = WatchFlags::ACCESS | WatchFlags::CLOSE_NOWRITE | WatchFlags::ONLYDIR;
        let Some(watch) = inotify::add_watch(inotify, &folder, reads).ok().filter(|it| !folders.contains_key(it))
        else {
            continue;
        };
        for entry in fs::read_dir(&folder).into_iter().flatten().flatten().take(ENTRIES_MAX - entries) {
            entries += 1;
            let name = entry.file_name();
            let is_cache = name.as_bytes().starts_with(b".") || name == "__pycache__" || name == "ledgerline-state";
            if !is_cache && entry.file_type().is_ok_and(|kind| !kind.is_file()) {
                unvisited.push_back(entry.path());
            }
        }
        folders.insert(watch, folder);
    }
    folders
}

fn variables(job: &Job) -> anyhow::Result<BTreeMap<String, String>> {
    let hash = |value: Vec<u8>| blake3::hash(&value).to_hex()[..16].into();
    Ok(environment::of_a_run(job)?.into_iter().map(|(name, value)| (name, hash(value))).collect())
}
