//! The folders around a program, and hearing from the kernel what is done to their files.

use std::collections::{HashMap, HashSet, VecDeque};
use std::ffi::{OsStr, OsString};
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::{env, fs};

use ledgerline_files::resolved;
use ledgerline_results::{EARLIER_FOLDER, REPORT_FILE};
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};

use super::Named;
use super::notes::Act;

/// The search for folders ends at either of these. Older systems give each user only 8,192 watches.
const FOLDERS_MAX: usize = 4000;
const ENTRIES_MAX: usize = 500_000;
/// So many files' lengths are noted.
const LENGTHS_MAX: usize = 2000;
/// The folder of a run's saves within its `--state`.
pub const STATE_FOLDER: &str = "ledgerline-state";

/// Where a program is likely to find files that it doesn't declare. All paths are absolute, and without links.
pub struct Surroundings {
    /// The command's.
    pub working_folder: PathBuf,
    /// Others, such as the program's own.
    pub folders: Vec<PathBuf>,
    /// Further places, without the folders in them.
    pub named: Named,
    /// That of the results. It is not watched, since people look at those while the run goes on.
    pub out: PathBuf,
    /// The files and folders that are part of the run's identity.
    pub inputs: HashSet<PathBuf>,
    /// Those that may change.
    pub outputs: HashSet<PathBuf>,
    /// Whether a variable that the program asks for must keep its value.
    pub is_a_setting: Box<dyn Fn(&str) -> bool + Send>,
}

impl Surroundings {
    /// A path in the working folder counts from there, so that the folder may move.
    pub(super) fn name_of(&self, path: &Path) -> OsString {
        path.strip_prefix(&self.working_folder).unwrap_or(path).into()
    }

    pub(super) fn leaves_out(&self, path: &Path) -> bool {
        self.is_output(path) || path.ancestors().any(|it| self.inputs.contains(it))
    }

    /// A program that is told to write in its working folder reads there too.
    pub(super) fn is_output(&self, path: &Path) -> bool {
        path.ancestors().any(|it| self.outputs.contains(it) && !self.working_folder.starts_with(it))
    }
}

fn name(path: &Path) -> &[u8] {
    path.file_name().unwrap_or_default().as_bytes()
}

/// The kernel doesn't say who opens a file. These are opened by those who follow a job, by shells, and by other runs.
pub(super) fn is_read_by_others(file: &Path) -> bool {
    let name = name(file);
    let is_a_log = name.ends_with(b".log") || name == b"nohup.out" || name.starts_with(b"slurm-");
    let is_a_shells = name.starts_with(b".") && file.parent() == env::home_dir().map(|it| resolved(&it)).as_deref();
    is_a_log || is_a_shells || name.starts_with(b".ledgerline") || name == REPORT_FILE.as_bytes()
}

/// Tools keep their own things in these. Python's packages are compared in another way.
fn is_a_tools(folder: &Path) -> bool {
    let names = [EARLIER_FOLDER, STATE_FOLDER, "site-packages"].map(str::as_bytes);
    name(folder).starts_with(b".") || names.contains(&name(folder)) || folder.join("pyvenv.cfg").exists()
}

/// Watches on the [`Surroundings`], at any depth and through links, the nearest first.
pub(super) struct Folders {
    events: Option<OwnedFd>,
    watched: HashMap<i32, PathBuf>,
    /// The folders that were found, and the files that links lead to.
    found: HashSet<PathBuf>,
    /// Those of them that the system would not watch.
    unwatched: Vec<PathBuf>,
    has_lost_events: bool,
    /// Each link, and where it led.
    pub links: HashMap<PathBuf, PathBuf>,
    /// Those of the nearest files, as the watch began.
    pub lengths: HashMap<PathBuf, u64>,
    /// Shells and Python's imports list these all the time.
    listed_by_others: HashSet<PathBuf>,
    /// The first folder that was one too many.
    pub beyond: Option<PathBuf>,
}

impl Folders {
    pub fn watch(around: &Surroundings) -> Self {
        let (events, watched, found, unwatched, links) = Default::default();
        let mut unseen = VecDeque::from_iter([&around.working_folder].into_iter().chain(&around.folders).cloned());
        let (lengths, listed_by_others) = (HashMap::new(), unseen.iter().cloned().collect());
        let mut this = Self {
            events,
            watched,
            found,
            unwatched,
            has_lost_events: false,
            links,
            lengths,
            listed_by_others,
            beyond: None,
        };
        let (mut folders, mut entries) = (0, 0);
        while let Some(place) = unseen.pop_front() {
            let is_a_result = place.starts_with(&around.out) && !around.working_folder.starts_with(&around.out);
            if is_a_result
                || around.leaves_out(&place)
                || this.found.contains(&place)
                || !place.is_dir() && !place.is_file()
            {
                continue;
            } else if place.is_dir() && (folders >= FOLDERS_MAX || entries >= ENTRIES_MAX) {
                this.beyond.get_or_insert(place);
                continue;
            }
            folders += usize::from(place.is_dir());
            for entry in fs::read_dir(&place).into_iter().flatten().flatten().take(ENTRIES_MAX) {
                let (path, Ok(kind)) = (entry.path(), entry.file_type()) else { continue };
                entries += 1;
                if kind.is_symlink() && !(path.is_dir() && is_a_tools(&path)) {
                    unseen.push_back(resolved(&path));
                    this.links.insert(path.clone(), resolved(&path));
                } else if kind.is_dir()
                    && !is_a_tools(&path)
                    && !["/proc", "/sys", "/dev"].map(Path::new).contains(&&*path)
                {
                    unseen.push_back(path);
                } else if kind.is_file() && this.lengths.len() < LENGTHS_MAX {
                    this.lengths.extend(entry.metadata().map(|it| (path, it.len())));
                }
            }
            this.add(place);
        }
        // A folder comes before its files.
        around.named.places.iter().for_each(|place| _ = this.add_named(place, around));
        this
    }

    /// Watches one more file or folder, unless that is heard of already or doesn't count.
    pub fn add_named(&mut self, named: &Path, around: &Surroundings) -> bool {
        let place = &*resolved(named);
        self.links.extend(named.ancestors().any(Path::is_symlink).then(|| (named.into(), place.into())));
        let is_new = if place.is_dir() { !self.found.contains(place) } else { place.is_file() && !self.has(place) };
        let counts =
            is_new && !around.leaves_out(place) && !place.starts_with(&around.out) && !is_read_by_others(place);
        counts.then(|| self.add(place.into())).is_some()
    }

    fn add(&mut self, place: PathBuf) {
        let flags = WatchFlags::OPEN | WatchFlags::MODIFY | WatchFlags::CLOSE | WatchFlags::EXCL_UNLINK;
        let flags = flags | WatchFlags::CREATE | WatchFlags::DELETE | WatchFlags::MOVE | WatchFlags::DELETE_SELF;
        // A user may have only 128 of these, and most runs on a cluster need none.
        self.events = self.events.take().or_else(|| inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).ok());
        match self.events.as_ref().and_then(|events| inotify::add_watch(events, &place, flags).ok()) {
            Some(watch) => _ = self.watched.insert(watch, place.clone()),
            None => self.unwatched.push(place.clone()),
        }
        self.found.insert(place);
    }

    pub fn has(&self, file: &Path) -> bool {
        file.ancestors().take(2).any(|it| self.found.contains(it))
    }

    /// What has been done since the last call, in order.
    pub fn acts(&mut self) -> Vec<(PathBuf, Act)> {
        let mut acts = Vec::new();
        each_event(self.events.as_ref(), |flags, watch, name| {
            self.has_lost_events |= flags.contains(ReadFlags::QUEUE_OVERFLOW);
            let act = match flags {
                ReadFlags::OPEN => Act::Open,
                ReadFlags::CLOSE_NOWRITE => Act::Read,
                ReadFlags::MODIFY => Act::Write,
                ReadFlags::CLOSE_WRITE => Act::Finish,
                ReadFlags::CREATE | ReadFlags::DELETE | ReadFlags::MOVED_FROM | ReadFlags::MOVED_TO => Act::Replace,
                ReadFlags::DELETE_SELF => Act::Replace,
                flags if flags == ReadFlags::OPEN | ReadFlags::ISDIR && name.is_none() => Act::List,
                _ => return,
            };
            let Some(place) = self.watched.get(&watch) else { return };
            // What is made under its name has no watch.
            if flags == ReadFlags::DELETE_SELF {
                self.found.remove(place);
            }
            if act == Act::List && self.listed_by_others.contains(place) {
                return;
            }
            let file = name.map_or(place.clone(), |name| place.join(name));
            acts.extend((!is_read_by_others(&file)).then_some((file, act)));
        });
        acts
    }

    /// The files to which anything may have been done unheard since the last call.
    pub fn unheard(&mut self) -> Vec<PathBuf> {
        let has_lost_events = std::mem::take(&mut self.has_lost_events);
        let places = self.unwatched.iter().chain(self.watched.values().filter(|_| has_lost_events));
        let files = places.flat_map(|place| {
            fs::read_dir(place).into_iter().flatten().flatten().map(|it| it.path()).chain([place.clone()])
        });
        files.filter(|file| !file.is_symlink() && file.is_file() && !is_read_by_others(file)).collect()
    }
}

/// Gives `take` the events that are queued, each with its watch and its file's name.
pub(super) fn each_event(events: Option<&OwnedFd>, mut take: impl FnMut(ReadFlags, i32, Option<&OsStr>)) {
    let Some(events) = events else { return };
    let mut buffer = [MaybeUninit::uninit(); 16 << 10];
    // A busy program never lets the queue run dry. No event has under 16 bytes.
    let most = rustix::io::ioctl_fionread(events).unwrap_or(1 << 20) / 16;
    let (mut reader, mut count) = (inotify::Reader::new(events, &mut buffer), 0);
    while (count < most || !reader.is_buffer_empty())
        && let Ok(event) = reader.next()
    {
        count += 1;
        take(event.events(), event.wd(), event.file_name().map(|name| OsStr::from_bytes(name.to_bytes())));
    }
}
