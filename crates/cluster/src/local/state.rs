//! The folder in which a run on one machine keeps its nodes' disks, its record and its logs.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail};
use ledgerline_coordinator::View;
use ledgerline_core::NodeId;
use ledgerline_files::{about, create_durably};
use serde::{Deserialize, Serialize};
use tokio::net::UnixListener;

use crate::disk;
use crate::host::{Exec, Pin};

/// All of the state is in a folder of its own, so that the user may name one that holds other things.
const LASTING: &str = "ledgerline-state";
const PASSING: &str = ".ledgerline-state";
const IDENTITY: &str = "identity";
const RECORD: &str = "record";
const LOGS: &str = "logs";
const SCRATCH: &str = "scratch";
const SOCKET: &str = "status.sock";
const LAST_STATUS: &str = "status.json";
/// Followed by the hash of the run's identity, so that disks are never mistaken for another run's, even if every
/// other file is lost.
const DISKS_PREFIX: &str = "disks-";
const MACHINE_PREFIX: &str = "machine-";
/// A launcher that was just killed may have a child, not yet dead, that shares its lock.
const PATIENCE: Duration = Duration::from_millis(500);

/// A state folder that this process holds.
pub struct State {
    dir: PathBuf,
    lock: File,
    /// Whether the user named it, and so may resume from it.
    lasting: bool,
}

/// All that decides a run's result and its placement.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Identity {
    nodes: NodeId,
    program: [u8; 32],
    args: Vec<Vec<u8>>,
    inputs: Vec<[u8; 32]>,
}

impl Identity {
    /// An argument that names an input counts by the input's place, so a file may be renamed but not changed.
    pub fn of(nodes: NodeId, exec: &Exec, program: &Pin, inputs: &[Pin]) -> io::Result<Self> {
        let argument = |arg: &OsStr| match inputs.iter().position(|input| input.path() == arg) {
            Some(index) => format!("\0{index}").into_bytes(),
            None => arg.as_bytes().to_vec(),
        };
        Ok(Self {
            nodes,
            program: program.hash()?,
            args: exec.args.iter().map(|arg| argument(arg)).collect(),
            inputs: ledgerline_files::in_parallel(inputs, Pin::hash)?,
        })
    }

    /// What `earlier` is, if it is another run. A task list's result is fixed by the list, whichever build runs it.
    fn difference(&self, earlier: &Self) -> Option<String> {
        let is_task_list = self.args == ["program", "tasks", "--", "\u{0}0"].map(str::as_bytes);
        Some(if self.program != earlier.program && !is_task_list {
            "a run of another program, or another build of it".into()
        } else if self.args != earlier.args {
            "a run with other arguments".into()
        } else if self.inputs != earlier.inputs {
            "a run with another input".into()
        } else if self.nodes != earlier.nodes {
            format!("a run on {} nodes, not {}", earlier.nodes, self.nodes)
        } else {
            return None;
        })
    }
}

impl State {
    /// Takes the state inside `parent`, which a later run may resume from if it is `lasting`.
    pub async fn open(parent: &Path, lasting: bool) -> anyhow::Result<Self> {
        let dir = &parent.join(if lasting { LASTING } else { PASSING });
        if lasting {
            create_durably(dir).map_err(about(dir))?;
        }
        let Some(lock) = disk::lock(dir, PATIENCE).await? else {
            bail!("another run is using {}: wait for it, or choose another --state", parent.display());
        };
        let state = Self { dir: dir.canonicalize().map_err(about(dir))?, lock, lasting };
        let _ = fs::remove_file(state.dir.join(LAST_STATUS));
        if !lasting {
            state.remove_disks();
            let _ = fs::remove_dir_all(state.logs());
        }
        fs::create_dir_all(state.scratch()).map_err(about(dir))?;
        Ok(state)
    }

    /// A folder for what the launcher derives from the input, such as a compiled task list.
    pub fn scratch(&self) -> PathBuf {
        self.dir.join(SCRATCH)
    }

    /// The folder of the nodes' logs.
    pub fn logs(&self) -> PathBuf {
        self.dir.join(LOGS)
    }

    pub(super) fn is_lasting(&self) -> bool {
        self.lasting
    }

    /// The file of the coordinator's record. Without a way to resume, there is no need for one.
    pub(super) fn record(&self) -> Option<PathBuf> {
        self.lasting.then(|| self.dir.join(RECORD))
    }

    /// Binds the folder to one run, or says why it belongs to another. Returns the folder of the run's disks.
    pub(super) fn claim(&self, identity: Option<&Identity>) -> io::Result<Result<PathBuf, String>> {
        let earlier: Option<Identity> = disk::load(&self.dir.join(IDENTITY)).unwrap_or_default();
        let hash = blake3::hash(&postcard::to_stdvec(&earlier.as_ref().or(identity)).map_err(io::Error::other)?);
        let disks = self.dir.join(format!("{DISKS_PREFIX}{}", &hash.to_hex()[..16]));
        let Some(identity) = identity else { return Ok(Ok(disks)) };
        let other = match earlier.map(|earlier| identity.difference(&earlier)) {
            Some(Some(other)) => other,
            _ if self.disks().any(|found| found != disks) => "a run of another program, input or node count".into(),
            Some(None) => return Ok(Ok(disks)),
            None => return disk::store(&self.dir.join(IDENTITY), identity).map(|()| Ok(disks)),
        };
        let dir = self.dir.display();
        Ok(Err(format!(
            "{dir} holds the state of {other}. Repeat that command to resume it, or choose another --state, or delete {dir}"
        )))
    }

    fn disks(&self) -> impl Iterator<Item = PathBuf> {
        let entries = fs::read_dir(&self.dir).into_iter().flatten().flatten();
        entries.filter(|entry| entry.file_name().as_bytes().starts_with(DISKS_PREFIX.as_bytes())).map(|it| it.path())
    }

    /// The record goes first: one that names a save that is gone would stall the next run.
    fn remove_disks(&self) {
        if fs::remove_file(self.dir.join(RECORD)).is_ok() {
            let _ = self.lock.sync_all();
        }
        for disks in self.disks() {
            let machines = machines(&disks).into_iter().map(|machine| machine_dir(&disks, machine));
            let nodes: Vec<_> = machines.flat_map(fs::read_dir).flatten().flatten().map(|it| it.path()).collect();
            let _ = ledgerline_files::in_parallel(&nodes, |node| fs::remove_dir_all(node));
            let _ = fs::remove_dir_all(disks);
        }
    }

    pub(super) fn listen(&self) -> io::Result<UnixListener> {
        let _ = fs::remove_file(self.dir.join(SOCKET));
        UnixListener::bind(socket_path(&self.lock)).map_err(about(&self.dir.join(SOCKET)))
    }

    /// Leaves the run's last status for [`status`].
    pub(super) fn leave_status(&self, view: &View) -> io::Result<()> {
        let draft = self.scratch().join(LAST_STATUS);
        fs::write(&draft, serde_json::to_vec(view)?)?;
        fs::rename(draft, self.dir.join(LAST_STATUS))
    }

    /// Removes what nobody can use again. Returns the folder of logs, if a node has printed anything worth keeping.
    pub fn close(self, complete: bool) -> Option<PathBuf> {
        let _ = fs::remove_file(self.dir.join(SOCKET));
        let _ = fs::remove_dir_all(self.scratch());
        if complete || !self.lasting {
            self.remove_disks();
        }
        let mut logs = fs::read_dir(self.logs()).into_iter().flatten().flatten();
        let keep = (self.lasting || !complete) && logs.any(|log| log.metadata().is_ok_and(|log| log.len() > 0));
        if !keep {
            let _ = fs::remove_dir_all(if self.lasting { self.logs() } else { self.dir.clone() });
        }
        keep.then(|| self.logs())
    }
}

/// The stand-in machines that have a folder in `disks`.
pub(super) fn machines(disks: &Path) -> Vec<u16> {
    disk::numbered(disks, MACHINE_PREFIX)
}

pub(super) fn machine_name(machine: u16) -> String {
    format!("{MACHINE_PREFIX}{machine}")
}

pub(super) fn machine_dir(disks: &Path, machine: u16) -> PathBuf {
    disks.join(machine_name(machine))
}

/// A socket's path may have only 107 bytes, so it is reached through the open folder.
fn socket_path(dir: &File) -> String {
    format!("/proc/self/fd/{}/{SOCKET}", dir.as_raw_fd())
}

/// The status of the run whose state is inside `parent`, or the last one if it has ended.
pub fn status(parent: &Path) -> anyhow::Result<View> {
    let dir = &parent.join(if parent.join(LASTING).exists() { LASTING } else { PASSING });
    let ask = || -> io::Result<View> {
        let mut socket = UnixStream::connect(socket_path(&File::open(dir)?))?;
        socket.set_read_timeout(Some(Duration::from_secs(60)))?;
        let mut json = Vec::new();
        socket.read_to_end(&mut json)?;
        Ok(serde_json::from_slice(&json)?)
    };
    let error = match ask() {
        Ok(view) => return Ok(view),
        Err(error) => error,
    };
    let name = parent.display();
    match (fs::read(dir.join(LAST_STATUS)), error.kind()) {
        (Ok(json), _) => serde_json::from_slice(&json).with_context(|| format!("the last status in {name} is damaged")),
        (_, ErrorKind::NotFound) => bail!("no run is under way in {name}: give the --state of a `ledgerline run`"),
        (_, ErrorKind::ConnectionRefused) => bail!("the run in {name} was killed: repeat its command to resume it"),
        _ => Err(error).with_context(|| format!("the run in {name} does not answer")),
    }
}
