//! Where a user's program is likely to read files that it doesn't declare.

use std::collections::{HashMap, VecDeque};
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::{env, fs};

use ledgerline_host::is_python;
use ledgerline_results::{EARLIER_FOLDER, PARTIAL_FOLDER, path_in};
use rustix::fs::inotify::{self, WatchFlags};
use rustix::io::Errno;

use super::notes::Note;
use crate::job::Job;

/// Bounds the delay before the run starts, and the share that it takes of the user's watches.
const FOLDERS_MAX: usize = 5000;

/// The folders and files that are watched.
pub(super) struct Watched {
    pub inotify: OwnedFd,
    /// By watch, without links.
    pub paths: HashMap<i32, PathBuf>,
    /// The links that were met, and any doubt.
    pub notes: Vec<Note>,
}

impl Watched {
    /// Watches the folders that have `files`, but none inside them.
    pub fn beside(files: impl Iterator<Item = PathBuf>) -> rustix::io::Result<Self> {
        let inotify = inotify::init(inotify::CreateFlags::CLOEXEC | inotify::CreateFlags::NONBLOCK)?;
        let mut watched = Self { inotify, paths: HashMap::new(), notes: Vec::new() };
        files.for_each(|file| _ = file.parent().map(|folder| watched.add(folder)));
        Ok(watched)
    }

    /// Watches the working folder, a script's, those among the arguments, and the folders inside
    /// them, and also what a script names by a path that leaves those.
    pub fn add_surroundings(&mut self, job: &Job) {
        let scripts = Vec::from_iter([&job.program].into_iter().chain(&job.inputs).filter(|file| is_python(file)));
        let mut roots = VecDeque::from([PathBuf::from(".")]);
        let arguments = job.args.iter().filter_map(|arg| Some(path_in(arg)?.1));
        for path in arguments.chain(is_python(&job.program).then_some(&*job.program)) {
            self.note_link(path);
            for path in [std::path::absolute(path), path.canonicalize()].into_iter().flatten() {
                roots.extend(if path.is_file() { path.parent().map(Into::into) } else { Some(path) });
            }
        }
        self.add_trees(roots);
        for path in scripts.into_iter().flat_map(|script| quoted_paths(script)) {
            self.note_link(&path);
            self.add(&path);
        }
    }

    fn add_trees(&mut self, mut unvisited: VecDeque<PathBuf>) {
        let mut visited = std::collections::HashSet::new();
        while let Some(folder) = unvisited.pop_front() {
            let Some(folder) = self.add(&folder).filter(|folder| visited.insert(folder.clone())) else { continue };
            if visited.len() > FOLDERS_MAX {
                let why = format!("over {FOLDERS_MAX} folders lie around it, such as {}", folder.display());
                return self.notes.push(Note::Doubt(why));
            }
            for entry in fs::read_dir(&folder).into_iter().flatten().flatten() {
                let (path, Ok(kind)) = (entry.path(), entry.file_type()) else { continue };
                if kind.is_symlink() {
                    self.note_link(&path);
                }
                if !kind.is_file() && !is_left_out(&path) {
                    // An event names a link's target, which may lie anywhere.
                    if path.is_dir() { unvisited.push_back(path) } else { _ = self.add(&path) }
                }
            }
        }
    }

    fn note_link(&mut self, path: &Path) {
        if let (Ok(link), Ok(target)) = (std::path::absolute(path), path.canonicalize())
            && link != target
        {
            self.notes.push(Note::Link(link.into(), target.into()));
        }
    }

    fn add(&mut self, path: &Path) -> Option<PathBuf> {
        let is_the_kernels = |path: &Path| ["/proc", "/sys"].iter().any(|top| path.starts_with(top));
        let path =
            path.canonicalize().ok().filter(|path| (path.is_file() || path.is_dir()) && !is_the_kernels(path))?;
        let reads = WatchFlags::OPEN | WatchFlags::ACCESS | WatchFlags::CLOSE_NOWRITE;
        let writes = WatchFlags::MODIFY | WatchFlags::CREATE | WatchFlags::DELETE | WatchFlags::MOVE;
        match inotify::add_watch(&self.inotify, &path, reads | writes) {
            Ok(watch) => Some(self.paths.entry(watch).or_insert(path).clone()),
            Err(Errno::ACCESS | Errno::NOENT) => None,
            Err(error) => {
                if !matches!(self.notes.last(), Some(Note::Doubt(_))) {
                    self.notes.push(Note::Doubt(format!("{} could not be watched ({error})", path.display())));
                }
                None
            }
        }
    }
}

/// Hidden folders, Ledgerline's own, and Python environments, whose packages count by their versions.
fn is_left_out(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().as_bytes();
    let is_own =
        [".", "ledgerline-state", EARLIER_FOLDER, PARTIAL_FOLDER].iter().any(|it| name.starts_with(it.as_bytes()));
    is_own || ["pyvenv.cfg", "conda-meta"].iter().any(|mark| path.join(mark).exists())
}

/// The strings in a script that begin with `/`, `../` or `~/`. A pattern such as `/data/rain/{day}.npy` gives its folder.
fn quoted_paths(script: &Path) -> Vec<PathBuf> {
    let text = fs::read(script).unwrap_or_default();
    let path_of = |quoted: &str| {
        let fixed = match quoted.find(['{', '%', '*']) {
            Some(pattern) => quoted[..pattern].rsplit_once('/')?.0,
            None => quoted,
        };
        match fixed.strip_prefix("~/") {
            Some(rest) => Some(env::home_dir()?.join(rest)),
            None => (fixed.starts_with('/') || fixed.starts_with("../")).then(|| fixed.into()),
        }
    };
    // Everybody's files come and go in a folder as high as /tmp.
    let is_particular = |path: &PathBuf| path.is_relative() || path.is_file() || path.components().count() > 2;
    String::from_utf8_lossy(&text).split(['"', '\'']).filter_map(path_of).filter(is_particular).collect()
}
