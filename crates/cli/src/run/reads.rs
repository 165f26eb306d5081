//! Watches the files around a user's program, and tells those that it reads from those that it writes.
//!
//! No event says who caused it, so the order decides. A file that is written before anything has read it is an output,
//! such as a log. One that is read first is an input, whoever writes it later.

use std::collections::{HashMap, HashSet};
use std::ffi::OsStr;
use std::mem::MaybeUninit;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::mpsc::{Sender, channel};
use std::thread::JoinHandle;
use std::time::Duration;
use std::{fs, io};

use ledgerline_files::Pin;
use ledgerline_results::{Folder, REPORT_FILE, TILES_FILE};
use rustix::fs::inotify::{ReadFlags, Reader};
use rustix::io::Errno;

use super::admit::Checked;
use super::asked::Asked;
use super::notes::{Note, Notes, SMALL_BYTES, Setting, Stat, hash_up_to, printed_to};
use super::preload::Preload;
use super::preload::protocol::STARTS;
use super::watched::Watched;
use crate::job::Job;

const IDLE: Duration = Duration::from_millis(5);
/// With more events waiting than this, no file is hashed, so that the notes keep up with the saves.
const WAITING_FEW: usize = 1 << 10;
/// Bounds their memory.
const WAITING_MAX: usize = 1 << 19;

/// A watch, which takes in the last events when it is dropped.
pub(super) struct Watch {
    is_over: Arc<AtomicBool>,
    thread: Option<JoinHandle<()>>,
    preload: Option<Preload>,
}

impl Watch {
    /// Settles the pins of the job's options, and adds to the notes at `notes`, if the run has saves.
    pub fn start(
        Checked { job, outputs, pins, .. }: &Checked,
        notes: Option<&Path>,
        folder: &Arc<Folder>,
        scratch: &Path,
    ) -> anyhow::Result<Self> {
        let mut notes = notes.map(Notes::open).transpose()?;
        let options = pins.iter().filter(|pin| pin.may_be_output());
        let options = Vec::from_iter(options.filter_map(|pin| Some((pin.path().canonicalize().ok()?, pin.clone()))));
        let watched = Setting::of(job).and_then(|setting| {
            notes.iter_mut().zip([Note::Began(setting)]).for_each(|(notes, began)| notes.add(&began));
            Ok(Watched::beside(options.iter().map(|(path, _)| path.clone())).map_err(io::Error::from)?)
        });
        let doubt = |error: &anyhow::Error| Note::Doubt(format!("nothing could be watched ({error:#})"));
        let mut watched = watched.inspect_err(|error| notes.iter_mut().for_each(|notes| notes.add(&doubt(error))))?;
        let (known, mut preload) = (Known::of(job), None);
        if let Some(notes) = &mut notes {
            watched.add_surroundings(job);
            watched.notes.drain(..).for_each(|note| notes.add(&note));
            printed_to().for_each(|file| notes.add(&Note::Written(file.into())));
            // The notes that said so are gone if the run starts anew, and the next command must leave out the same files.
            for file in outputs.iter().flat_map(fs::canonicalize) {
                notes.add(&Note::Made(file.clone().into()));
                notes.add(&Note::Left(file.clone().into(), Stat::of(&file, folder.out()), None));
            }
            let mut asked = Asked::new(
                job,
                notes.clone(),
                watched.paths.values().cloned().collect(),
                known.clone(),
                folder.clone(),
            );
            asked.hear(STARTS, job.command().get_program());
            preload = Preload::start(scratch, move |kind, name| asked.hear(kind, name))
                .inspect_err(|error| notes.add(&Note::Doubt(format!("what it asked for could not be heard ({error})"))))
                .ok();
        }
        let mut files = Files { seen: HashMap::new(), known, options, notes, out: folder.out().into() };
        let is_over = Arc::<AtomicBool>::default();
        let ends = is_over.clone();
        Ok(Self { is_over, thread: Some(std::thread::spawn(move || files.follow(&watched, &ends))), preload })
    }

    /// What the program must load, if the run has saves.
    pub fn preload(&self) -> Option<&Preload> {
        self.preload.as_ref()
    }
}

impl Drop for Watch {
    fn drop(&mut self) {
        self.is_over.store(true, Ordering::Release);
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

/// The device and inode of each declared input, which counts by its hash, and of this command's own output.
#[derive(Clone)]
pub(super) struct Known(HashSet<(u64, u64)>);

impl Known {
    fn of(job: &Job) -> Self {
        let printed = Vec::from_iter(printed_to());
        let files = job.inputs.iter().chain([&job.program]).chain(&printed).flat_map(fs::metadata);
        Self(files.map(|file| (file.dev(), file.ino())).collect())
    }

    pub fn has(&self, path: &Path) -> bool {
        fs::metadata(path).is_ok_and(|file| self.0.contains(&(file.dev(), file.ino())))
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Use {
    Opened,
    Read,
    /// It is an output, or an input that has changed, or none of the watch's business.
    Settled,
}

struct Files {
    seen: HashMap<PathBuf, Use>,
    known: Known,
    options: Vec<(PathBuf, Pin)>,
    notes: Option<Notes>,
    out: PathBuf,
}

/// An event, or why some are missed.
type Seen = Result<(PathBuf, ReadFlags), String>;

/// Empties the kernel's queue, which is short, and does nothing that takes time.
fn drain(watched: &Watched, is_over: &AtomicBool, to: &Sender<Seen>, waiting: &AtomicUsize) {
    let mut buffer = [MaybeUninit::uninit(); 64 << 10];
    let (mut events, mut last_events) = (Reader::new(&watched.inotify, &mut buffer), None);
    let send = |seen| {
        waiting.fetch_add(1, Ordering::Relaxed);
        _ = to.send(seen);
    };
    loop {
        if last_events.is_none() && is_over.load(Ordering::Acquire) {
            // More than a queue holds, so that another program's events can't keep the command from ending.
            last_events = Some(0..1 << 17);
        }
        if last_events.as_mut().is_some_and(|left| left.next().is_none()) {
            return;
        }
        while waiting.load(Ordering::Relaxed) > WAITING_MAX {
            std::thread::sleep(IDLE);
        }
        match events.next() {
            Ok(event) if event.events().contains(ReadFlags::QUEUE_OVERFLOW) => {
                send(Err("files were opened faster than they could be noted".into()));
            }
            Ok(event) if event.events().intersects(ReadFlags::ISDIR | ReadFlags::IGNORED) => {}
            Ok(event) => {
                let Some(path) = watched.paths.get(&event.wd()) else { continue };
                let name = event.file_name().map(|name| OsStr::from_bytes(name.to_bytes()));
                send(Ok((name.map_or_else(|| path.clone(), |name| path.join(name)), event.events())));
            }
            Err(Errno::AGAIN) if last_events.is_some() => return,
            Err(Errno::AGAIN | Errno::INTR) => std::thread::sleep(IDLE),
            Err(error) => return send(Err(format!("the watch failed ({error})"))),
        }
    }
}

impl Files {
    fn follow(&mut self, watched: &Watched, is_over: &AtomicBool) {
        let ((to, events), waiting) = (channel(), &AtomicUsize::new(0));
        std::thread::scope(|scope| {
            scope.spawn(move || drain(watched, is_over, &to, waiting));
            for seen in events {
                let is_behind = waiting.fetch_sub(1, Ordering::Relaxed) > WAITING_FEW;
                match seen {
                    Ok((path, event)) => self.take(path, event, is_behind),
                    Err(why) => self.note(Note::Doubt(why)),
                }
            }
        });
    }

    fn take(&mut self, path: PathBuf, event: ReadFlags, is_behind: bool) {
        let is_read = event.intersects(ReadFlags::ACCESS | ReadFlags::CLOSE_NOWRITE);
        if path.file_name().is_some_and(|name| name.as_bytes().starts_with(b".ledgerline-")) {
            return;
        }
        if is_read_by_commands(&path) && !self.options.iter().any(|(option, _)| *option == path) {
            return;
        }
        if path.parent().is_some_and(|folder| folder.ends_with("__pycache__")) {
            return source_of(&path)
                .filter(|_| is_read)
                .into_iter()
                .for_each(|source| self.take(source, event, is_behind));
        }
        let is_gone = event.intersects(ReadFlags::DELETE | ReadFlags::MOVED_FROM);
        let is_written = !is_read && !event.contains(ReadFlags::OPEN);
        let (name, stat) = (|| path.clone().into(), || Stat::of(&path, &self.out));
        let (now, note) = match self.seen.get(&path) {
            Some(Use::Settled) => return,
            // Whether a file that is gone comes back shows at the next command.
            Some(Use::Read) if !is_written || is_gone => return,
            Some(Use::Opened) if !is_written && !is_read => return,
            None if !is_written && self.is_known(&path) => (Use::Settled, None),
            None | Some(Use::Opened) if is_read => (
                Use::Read,
                Some(Note::Read(name(), stat(), (!is_behind).then(|| hash_up_to(SMALL_BYTES, &path)).flatten())),
            ),
            None if !is_written => (Use::Opened, Some(Note::Opened(name(), stat()))),
            Some(Use::Read) => (Use::Settled, Some(Note::Changed(name()))),
            // Reading a mapping raises no event.
            Some(Use::Opened) if is_mapped(&path) => (Use::Settled, Some(Note::Changed(name()))),
            None | Some(Use::Opened) => (Use::Settled, Some(Note::Output(name()))),
        };
        if let Some(note) = note {
            let pins = self.options.iter().filter(|(option, _)| *option == path && !matches!(note, Note::Opened(..)));
            pins.for_each(|(_, pin)| pin.settle(matches!(note, Note::Output(_))));
            self.note(note);
        }
        self.seen.insert(path, now);
    }

    fn is_known(&self, path: &Path) -> bool {
        path.exists() && !path.is_file() || self.known.has(path)
    }

    fn note(&mut self, note: Note) {
        self.notes.iter_mut().for_each(|notes| notes.add(&note));
    }
}

/// Another run's command reads these in its own folder, so they are left to the preloaded library, which knows who reads.
pub(super) fn is_read_by_commands(path: &Path) -> bool {
    path.ends_with(REPORT_FILE) || path.ends_with(TILES_FILE)
}

/// Python reads only the compiled form of a module that it has imported before.
pub(super) fn source_of(cached: &Path) -> Option<PathBuf> {
    let (module, _) = cached.file_name()?.to_str()?.strip_suffix(".pyc")?.split_once('.')?;
    Some(cached.parent()?.with_file_name(format!("{module}.py"))).filter(|source| source.is_file())
}

/// Whether any of the user's processes has the file in its memory.
fn is_mapped(path: &Path) -> bool {
    let name = path.as_os_str().as_bytes();
    let is_it = |line: &[u8]| line.strip_suffix(b" (deleted)").unwrap_or(line).ends_with(name);
    let mut all = fs::read_dir("/proc").into_iter().flatten().flatten().flat_map(|it| fs::read(it.path().join("maps")));
    all.any(|maps| maps.split(|&byte| byte == b'\n').any(is_it))
}
