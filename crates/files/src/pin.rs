//! Files that a run reads where they lie, and that must not change under it.

use std::ffi::OsString;
use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use serde::{Deserialize, Serialize};

use crate::about;
use crate::moves::Moves;
use crate::uses::Uses;

const OUTPUT: &str = "output";
/// The numbers of tmpfs, ramfs and hugetlbfs.
const IN_MEMORY: [u32; 3] = [0x0102_1994, 0x8584_58f6, 0x9584_58f6];
const COARSEST_TICK: Duration = Duration::from_secs(2);
const VERDICT_PATIENCE: Duration = Duration::from_secs(20);

/// A file as it was when a run began.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pin {
    path: OsString,
    /// For a process with another working folder.
    absolute: OsString,
    kind: Kind,
    stat: Stat,
    /// The symbolic links on the way to an input. One that is turned and turned back is a new link.
    links: Vec<(OsString, Stat)>,
    /// The folders on the way.
    folders: Moves,
    /// For an input in memory, whose times no write through a mapping moves.
    hash: Option<[u8; 32]>,
    /// For a file that the program may write instead of reading it: where [`Pin::settle`] says which.
    verdict: Option<OsString>,
    /// For a [`Pin::copy_or_output`], in the process that made it.
    #[serde(skip)]
    uses: Option<Arc<Uses>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Kind {
    Input,
    Copy,
    Program,
    CopyOrOutput,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Stat {
    inode: u64,
    bytes: u64,
    modified: (i64, i64),
    changed: (i64, i64),
}

impl Pin {
    /// Pins a file that nodes may read at any time.
    pub fn input(path: &Path) -> io::Result<Self> {
        let pin = Self::new(path, Kind::Input)?;
        // A write through a mapping moves the file's times only if its page is clean. Not every file system can sync.
        _ = File::open(path).and_then(|file| file.sync_data());
        let (mut links, mut folders) = (Vec::new(), Vec::new());
        note_way(pin.absolute.as_ref(), &mut links, &mut folders).map_err(about(path))?;
        let folders = Moves::watch(folders);
        let is_in_memory = rustix::fs::statfs(path).is_ok_and(|it| IN_MEMORY.contains(&(it.f_type as u32)));
        let hash = is_in_memory.then(|| hash_of(path)).transpose().map_err(about(path))?;
        Ok(Self { links, folders, hash, ..pin })
    }

    /// Pins a file that is an input unless it proves to be an output. Whoever watches it says so in the file `verdict`.
    pub fn input_or_output(path: &Path, verdict: &Path) -> io::Result<Self> {
        let _ = fs::remove_file(verdict);
        // Hashing it would look like a read.
        Ok(Self { verdict: Some(std::path::absolute(verdict)?.into()), hash: None, ..Self::input(path)? })
    }

    /// Whether it is a [`Pin::input_or_output`].
    pub fn may_be_output(&self) -> bool {
        self.verdict.is_some()
    }

    /// Tells every process that has this pin whether the file is an output. Without a verdict it counts as an input.
    pub fn settle(&self, is_output: bool) {
        let target = if is_output { OUTPUT } else { "input" };
        // A link appears whole, and only the first one does.
        let _ = self.verdict.as_ref().map(|verdict| std::os::unix::fs::symlink(target, verdict));
    }

    /// Whether the file has proved to be an output.
    pub fn is_output(&self) -> bool {
        self.verdict.as_ref().is_some_and(|verdict| fs::read_link(verdict).is_ok_and(|it| it.as_os_str() == OUTPUT))
    }

    /// The watcher hears of a write a moment after it is made.
    fn await_verdict(&self) {
        let began = Instant::now();
        while self.verdict.as_ref().is_some_and(|it| fs::read_link(it).is_err()) && began.elapsed() < VERDICT_PATIENCE {
            std::thread::sleep(Duration::from_millis(5));
        }
    }

    /// Pins this machine's own copy of an input.
    pub fn copy(path: &Path) -> io::Result<Self> {
        Self::new(path, Kind::Copy)
    }

    /// Pins such a copy that the program may write instead. It always passes [`Pin::check`].
    pub fn copy_or_output(path: &Path) -> io::Result<Self> {
        // However coarse the file system's clock is, a write must move the time.
        let file = File::open(path).map_err(about(path))?;
        file.set_modified(SystemTime::now() - COARSEST_TICK).map_err(about(path))?;
        Ok(Self { uses: Some(Uses::watch(path).into()), ..Self::new(path, Kind::CopyOrOutput)? })
    }

    /// Whether it is a [`Pin::copy_or_output`] that nothing has opened, or that the program has written or replaced. Rot
    /// moves neither its time nor its inode. Nobody else may open such a file, as that would count.
    pub fn is_no_input(&self) -> bool {
        let Some(uses) = &self.uses else { return false };
        !uses.was_opened()
            || match fs::metadata(&self.absolute).map(|now| Stat::of(&now, self.kind)) {
                Ok(now) => (now.inode, now.modified) != (self.stat.inode, self.stat.modified),
                Err(_) => uses.was_written(),
            }
    }

    /// Pins a file that a node reads only as it starts, so that rebuilding it harms no running node.
    pub fn program(path: &Path) -> io::Result<Self> {
        Self::new(path, Kind::Program)
    }

    fn new(path: &Path, kind: Kind) -> io::Result<Self> {
        let metadata = fs::metadata(path).map_err(about(path))?;
        if !metadata.is_file() {
            return Err(about(path)(io::Error::other("not a regular file")));
        }
        let absolute = std::path::absolute(path)?.into();
        Ok(Self {
            path: path.into(),
            absolute,
            kind,
            stat: Stat::of(&metadata, kind),
            links: Vec::new(),
            folders: Moves::default(),
            hash: None,
            verdict: None,
            uses: None,
        })
    }

    /// The file, as it was named.
    pub fn path(&self) -> &Path {
        self.path.as_ref()
    }

    /// The file, from any working folder.
    pub fn absolute(&self) -> &Path {
        self.absolute.as_ref()
    }

    /// Whether it is a [`Pin::program`].
    pub fn is_program(&self) -> bool {
        self.kind == Kind::Program
    }

    /// Whether it is a [`Pin::copy`].
    pub fn is_copy(&self) -> bool {
        self.kind == Kind::Copy
    }

    /// Whether it is a machine's own copy and is gone, so that the node should move and the run need not fail.
    pub fn is_lost_copy(&self) -> bool {
        matches!(self.kind, Kind::Copy | Kind::CopyOrOutput) && !self.absolute().exists() && !self.is_no_input()
    }

    /// Says what is wrong if the file is no longer the one that was pinned.
    pub fn check(&self) -> Result<(), String> {
        if self.kind == Kind::CopyOrOutput {
            return Ok(());
        }
        let is_same_link = |(link, then): &(OsString, Stat)| {
            fs::symlink_metadata(link).is_ok_and(|now| Stat::of(&now, self.kind) == *then)
        };
        // A network file system may answer from its cache, unless the file is opened. A watcher would take that for a read.
        // A copy is hashed anyway, and must not pass for damaged because its agent is short of descriptors.
        let open = || File::open(&self.absolute).and_then(|file| file.metadata());
        let what = match if self.may_be_output() || self.is_copy() { fs::metadata(&self.absolute) } else { open() } {
            Ok(now) if Stat::of(&now, self.kind) == self.stat && self.links.iter().all(is_same_link) => {
                match self.folders.moved() {
                    Some(folder) => format!("changed its place, with the folder {},", folder.display()),
                    None => return Ok(()),
                }
            }
            Ok(_) => "changed".into(),
            Err(error) => format!("became unreadable ({error})"),
        };
        self.await_verdict();
        if self.is_output() {
            return Ok(());
        }
        Err(self.complaint(&what))
    }

    /// Whether it needs [`Pin::check_bytes`].
    pub fn is_in_memory(&self) -> bool {
        self.hash.is_some()
    }

    /// Like [`Pin::check`], but it also reads a file in memory through.
    pub fn check_bytes(&self) -> Result<(), String> {
        let is_same = self.hash.is_none_or(|then| hash_of(self.absolute()).is_ok_and(|now| now == then));
        self.check().and_then(|()| if is_same { Ok(()) } else { Err(self.complaint("changed")) })
    }

    fn complaint(&self, what: &str) -> String {
        format!(
            "{} {what} while the run was using it, so the result could mix old and new contents. \
             Leave it alone during a run, and run again",
            self.path.display()
        )
    }
}

fn hash_of(path: &Path) -> io::Result<[u8; 32]> {
    Ok(blake3::Hasher::new().update_reader(File::open(path)?)?.finalize().into())
}

/// Adds the links and folders that opening `path` passes, and those that the links' targets pass.
fn note_way(path: &Path, links: &mut Vec<(OsString, Stat)>, folders: &mut Vec<PathBuf>) -> io::Result<()> {
    let mut reached = PathBuf::new();
    for step in path.components() {
        reached.push(step);
        let metadata = fs::symlink_metadata(&reached)?;
        let stat = Stat::of(&metadata, Kind::Input);
        if metadata.is_dir() {
            folders.push(reached.clone());
        } else if metadata.is_symlink() && !links.iter().any(|(_, seen)| *seen == stat) {
            links.push((reached.clone().into(), stat));
            note_way(&reached.with_file_name(fs::read_link(&reached)?), links, folders)?;
        }
    }
    Ok(())
}

impl Stat {
    fn of(metadata: &Metadata, kind: Kind) -> Self {
        Self {
            inode: metadata.ino(),
            bytes: metadata.size(),
            modified: (metadata.mtime(), metadata.mtime_nsec()),
            // A new hard link moves this time too, and build tools and backups make those. A copy is hashed instead.
            changed: if kind == Kind::Input { (metadata.ctime(), metadata.ctime_nsec()) } else { (0, 0) },
        }
    }
}
