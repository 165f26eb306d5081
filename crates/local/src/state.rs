//! The folder in which a run on one machine keeps its saves and its logs, and answers `status`.
//!
//! A folder that the user names holds one run. The default one is inside the output folder, whose lock keeps two
//! commands apart. There each run has a folder of its own, so that a mistaken command doesn't cost another's saves.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail};
use ledgerline_coordinator::View;
use ledgerline_files::{Lock, Made, about, create_private};
use ledgerline_host::log::is_events;
use ledgerline_results::TRACE_FILE;
use tokio::net::UnixListener;
use tokio::time::{Instant, sleep};

use super::Identity;
use super::saves::{Saves, can_be_listed, entries};

/// All of the state is in a folder of its own, so that the user may name one that holds other things.
pub(crate) const NAMED: &str = "ledgerline-state";
const DEFAULT: &str = ".ledgerline-state";
const RUN_PREFIX: &str = "run-";
const LOGS: &str = "logs";
const SCRATCH: &str = "scratch";
const SOCKET: &str = "status.sock";
const LAST_STATUS: &str = "status.json";
/// A launcher that was just killed may have a child, not yet dead, that shares its lock.
const PATIENCE: Duration = Duration::from_millis(500);

/// A state folder that this process holds. Dropped before [`State::begin`], it leaves the folder as it was.
pub struct State {
    dir: PathBuf,
    opened: File,
    _lock: Lock,
    named: bool,
    /// The run's saves, and the folder of its disks.
    run: Option<(Saves, PathBuf)>,
    _made: Made,
}

impl State {
    /// Takes the state inside `parent`: a folder that the user has `named` for it, or else the output folder.
    pub async fn open(parent: &Path, named: bool) -> anyhow::Result<Self> {
        let dir = &parent.join(if named { NAMED } else { DEFAULT });
        let made = Made::durably(dir).map_err(about(dir))?;
        let Some(_lock) = lock(dir).await? else {
            made.keep();
            bail!("another run is using {}: wait for it, or choose another --state", parent.display());
        };
        ledgerline_host::end_strays(dir).await.map_err(about(dir))?;
        let opened = File::open(dir).map_err(about(dir))?;
        let state = Self { dir: dir.canonicalize().map_err(about(dir))?, opened, _lock, named, run: None, _made: made };
        fs::create_dir_all(state.scratch()).map_err(about(dir))?;
        Ok(state)
    }

    /// Where this run's saves are, or would be.
    pub fn saves(&self, identity: &Identity) -> Saves {
        Saves(if self.named { self.dir.clone() } else { self.dir.join(RUN_PREFIX.to_owned() + &identity.run_name()) })
    }

    /// How many runs other than that of `own` have saves here. Only their own commands delete those.
    pub fn other_runs(&self, own: Option<&Saves>) -> usize {
        self.runs().filter(|run| own.is_none_or(|own| own.0 != run.0) && run.exist()).count()
    }

    fn runs(&self) -> impl Iterator<Item = Saves> {
        entries(&self.dir, RUN_PREFIX).map(Saves)
    }

    /// The folder that has the state of every run.
    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// Starts the run, which has no conflict with its [saves](Self::saves).
    pub fn begin(&mut self, identity: &Identity) -> io::Result<()> {
        let _ = fs::remove_file(self.dir.join(LAST_STATUS));
        entries(&self.logs(), "").filter(|file| is_events(file)).for_each(|file| _ = fs::remove_file(file));
        let saves = self.saves(identity);
        if !self.named {
            // The first release kept disks here that nothing could resume from.
            Saves(self.dir.clone()).delete();
            let _ = fs::remove_dir_all(self.logs());
        }
        self.run = Some(saves.bind(identity).map(|disks| (saves, disks))?);
        Ok(())
    }

    /// A folder for what the launcher derives from the input, such as a compiled task list.
    pub fn scratch(&self) -> PathBuf {
        self.dir.join(SCRATCH)
    }

    /// The folder of the nodes' logs.
    pub fn logs(&self) -> PathBuf {
        self.dir.join(LOGS)
    }

    /// The file of the coordinator's record, and the folder of the disks.
    pub(super) fn record_and_disks(&self) -> (PathBuf, PathBuf) {
        let (saves, disks) = self.run.as_ref().expect("the run has begun");
        (saves.record(), disks.clone())
    }

    pub(super) fn edition(&self) -> ledgerline_core::Edition {
        self.run.as_ref().expect("the run has begun").0.edition()
    }

    pub(super) fn listen(&self) -> io::Result<UnixListener> {
        let _ = fs::remove_file(self.dir.join(SOCKET));
        UnixListener::bind(socket_path(&self.opened)).map_err(about(&self.dir.join(SOCKET)))
    }

    /// Leaves the run's last status for [`status`].
    pub(super) fn leave_status(&self, view: &View) -> io::Result<()> {
        let draft = self.scratch().join(LAST_STATUS);
        fs::write(&draft, serde_json::to_vec(view)?)?;
        fs::rename(draft, self.dir.join(LAST_STATUS))
    }

    /// Removes what nobody can use again. Returns the folder of logs, if a node has printed anything worth keeping.
    /// A run that is not complete leaves the end of its timeline there.
    pub fn close(self, complete: bool) -> Option<PathBuf> {
        let _ = fs::remove_file(self.dir.join(SOCKET));
        if let Some((saves, _)) = self.run.as_ref().filter(|_| complete) {
            saves.delete();
        }
        self.runs().filter(Saves::are_spent).for_each(|it| remove(&it));
        let events = ledgerline_host::log::last_events(&self.logs());
        let _ = match complete || events.is_empty() {
            true => fs::remove_file(self.logs().join(TRACE_FILE)),
            false => fs::write(self.logs().join(TRACE_FILE), ledgerline_host::log::timeline(&events)),
        };
        let has_printed = entries(&self.logs(), "").any(|log| log.metadata().is_ok_and(|log| log.len() > 0));
        let keep = (self.named || !complete) && has_printed;
        if !keep {
            let is_wanted = self.named || !can_be_listed(&self.dir) || self.runs().next().is_some();
            let _ = fs::remove_dir_all(if is_wanted { self.logs() } else { self.dir.clone() });
        }
        keep.then(|| self.logs())
    }
}

impl Drop for State {
    fn drop(&mut self) {
        let _ = fs::remove_dir_all(self.scratch());
    }
}

/// Makes `dir` private, and locks it. `None` means that another run holds it.
async fn lock(dir: &Path) -> io::Result<Option<Lock>> {
    create_private(dir).map_err(about(dir))?;
    let deadline = Instant::now() + PATIENCE;
    loop {
        match Lock::try_take(dir).map_err(about(dir))? {
            None if Instant::now() < deadline => sleep(Duration::from_millis(2)).await,
            lock => return Ok(lock),
        }
    }
}

fn remove(saves: &Saves) {
    saves.delete();
    let _ = fs::remove_dir_all(&saves.0);
}

/// A socket's path may have only 107 bytes, so it is reached through the open folder.
fn socket_path(dir: &File) -> String {
    format!("/proc/self/fd/{}/{SOCKET}", dir.as_raw_fd())
}

/// The status of the run whose state is inside `parent`, or the last one if it has ended.
pub fn status(parent: &Path) -> anyhow::Result<View> {
    let dir = &parent.join(if parent.join(NAMED).exists() { NAMED } else { DEFAULT });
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

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn another_runs_saves_stay_while_they_can_not_be_listed() {
        let out = tempfile::tempdir().unwrap();
        let state = State::open(out.path(), false).await.unwrap();
        let saves = state.dir().join("run-other");
        std::os::unix::fs::symlink(out.path().join("unmounted"), &saves).unwrap();
        state.close(true);
        assert!(saves.is_symlink());
    }
}
