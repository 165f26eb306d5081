//! One start of one node, from its folder's lock to its death.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Stdio};
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use ledgerline_coordinator::{Instance, Process};
use ledgerline_core::NodeId;
use ledgerline_core::control::{CRASH_FILE, Launch, PART_FILE, Report};
use ledgerline_files::about;
use ledgerline_wire::frame;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::UnixStream;
use tokio::net::unix::{ReadHalf, WriteHalf};
use tokio::process::{Child, ChildStdout};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use super::process::{Inherited, Machine, kill_group};
use super::silence::Pulse;
use super::{Event, Frame, Setup, Sink, is_disk_trouble};
use crate::disk;

/// A report can name every tile of a node.
const REPORT_BYTES: usize = 1 << 30;
/// A longer line of output is passed on in pieces.
const LINE_BYTES: u64 = 64 << 10;
/// How much of a dead node's log is quoted.
const TAIL_BYTES: u64 = 2000;
/// How long a killed process may take to let go of its folder or its descriptors.
const DEATH: Duration = Duration::from_secs(10);

pub(super) struct Node {
    pub machine: Arc<Machine>,
    pub setup: Arc<Setup>,
    pub instance: Instance,
    pub borrowed_workers: u32,
    pub dir: PathBuf,
    pub sink: Sink,
}

/// A started process.
struct Started {
    child: Child,
    pid: u32,
    control: UnixStream,
    /// The standard output of the node that speaks for all, and the log that it also goes to.
    output: Option<(ChildStdout, File)>,
    /// Where its log stood when it began.
    log_start: u64,
}

impl Node {
    /// Runs the node until it dies, or until `killed` ends.
    pub async fn live(self, orders: mpsc::UnboundedReceiver<Frame>, killed: impl Future) {
        if !self.pins_hold(true) {
            return;
        }
        let (signalled, how) = match self.start().await {
            Ok(started) => self.watch(started, orders, killed).await,
            Err(error) if is_disk_trouble(&error) => {
                return (self.sink)(Event::Report(self.instance, Report::Broken(error.to_string())));
            }
            Err(error) => (false, format!("could not be started: {error}")),
        };
        // What it has sent to its peers outlives it.
        self.pins_hold(false);
        let crash = fs::read_to_string(self.dir.join(CRASH_FILE)).ok().map(|line| line.trim_end().to_owned());
        let crash = crash.filter(|line| !line.is_empty());
        (self.sink)(Event::Exited { instance: self.instance, signalled, how, crash });
    }

    async fn start(&self) -> io::Result<Started> {
        // The node inherits the lock, so that its successor waits for its death even under another agent.
        let lock = disk::lock(&self.dir, DEATH).await?;
        let lock = lock.ok_or_else(|| about(&self.dir)(io::Error::other("an older process still uses this folder")))?;
        // An earlier part may be linked into the machine's store of files, and must not be written over.
        let _ = [CRASH_FILE, PART_FILE].map(|name| fs::remove_file(self.dir.join(name)));
        let log = open_log(&self.log_path()).map_err(about(&self.log_path()))?;
        let log_start = log.metadata()?.len();
        let (listener, address) = self.machine.bind()?;
        let (control, theirs) = std::os::unix::net::UnixStream::pair()?;
        control.set_nonblocking(true)?;
        let control = UnixStream::from_std(control)?;
        // Every node runs the same program and prints the same things, so one speaks for all.
        let stdout = if self.instance.node == 0 { Stdio::piped() } else { log.try_clone()?.into() };
        let inherited = Inherited { control: theirs.into(), listener, lock, stdout, stderr: log.try_clone()? };
        let exec = &self.setup.exec;
        let mut child = self.machine.spawn_node(exec, inherited).await.map_err(about(&exec.program))?;
        let pid = child.id().expect("a child that nobody has waited for has a pid");
        (self.sink)(Event::Spawned(Process { instance: self.instance, address, pid, dir: self.dir.clone() }));
        let output = child.stdout.take().map(|stdout| (stdout, log));
        Ok(Started { child, pid, control, output, log_start })
    }

    fn log_path(&self) -> PathBuf {
        log_path(&self.setup.logs, self.instance.node)
    }

    /// Relays messages until the process is dead. Says whether a signal ended it, and how it ended.
    async fn watch(
        &self,
        started: Started,
        orders: mpsc::UnboundedReceiver<Frame>,
        killed: impl Future,
    ) -> (bool, String) {
        let Started { mut child, pid, mut control, output, log_start } = started;
        let (reader, writer) = control.split();
        let pulse = Pulse::default();
        let listen = async { tokio::join!(self.relay_reports(reader, &pulse), self.relay_output(output)) }.shared();
        let verdict = tokio::select! {
            _ = child.wait() => None,
            _ = killed => None,
            _ = self.relay_orders(writer, orders, &pulse).then(|_| std::future::pending::<()>()) => None,
            () = listen.clone().then(|_| sleep(DEATH)) => Some("closed its socket to its agent, and was killed"),
            verdict = pulse.lost(pid, self.setup.silence) => Some(verdict),
        };
        kill_group(pid);
        let status = child.wait().await;
        // A node's last words say why it died, so they go first.
        let _ = timeout(DEATH, listen).await;
        let signalled = status.as_ref().is_ok_and(|status| status.signal().is_some());
        let mut how = match (verdict, status) {
            (Some(verdict), _) => verdict.into(),
            (None, Ok(status)) => describe(status),
            (None, Err(error)) => format!("was lost: {error}"),
        };
        let said = read_tail(&self.log_path(), log_start, TAIL_BYTES).unwrap_or_default();
        if !said.trim().is_empty() {
            how += &format!(". Its last output:\n{}", said.trim_end());
        }
        (signalled, how)
    }

    async fn relay_orders(
        &self,
        mut to: WriteHalf<'_>,
        mut orders: mpsc::UnboundedReceiver<Frame>,
        pulse: &Pulse,
    ) -> io::Result<()> {
        frame::write_async(&mut to, &self.launch()).await?;
        loop {
            let mut batch = Vec::new();
            tokio::select! {
                count = orders.recv_many(&mut batch, usize::MAX) => match count {
                    0 => return Ok(()),
                    _ => to.write_all(&batch.concat()).await?,
                },
                question = pulse.question() => frame::write_async(&mut to, &question).await?,
            }
        }
    }

    fn launch(&self) -> Launch {
        let (setup, Instance { epoch, node, incarnation }) = (&self.setup, self.instance);
        Launch {
            secret: setup.secret,
            epoch,
            node,
            nodes: setup.nodes,
            incarnation,
            dir: self.dir.clone(),
            staging: setup.staging.clone(),
            cores: setup.cores,
            borrowed_workers: self.borrowed_workers,
            settings: setup.settings.clone(),
        }
    }

    async fn relay_reports(&self, from: ReadHalf<'_>, pulse: &Pulse) {
        let mut from = BufReader::with_capacity(1024, from);
        loop {
            let report = match frame::read_async(&mut from, REPORT_BYTES).await {
                Ok(report) => report,
                Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                    return self.fail(format!("the program's report makes no sense: {error}"));
                }
                Err(_) => return,
            };
            // Work that is about to be kept must have come from the pinned bytes alone.
            let trusted = match report {
                Report::Up(_) => self.pins_hold(true),
                Report::Saved(_) | Report::Computed | Report::Delivered => self.pins_hold(false),
                _ => true,
            };
            if pulse.hear(&report) && trusted {
                (self.sink)(Event::Report(self.instance, report));
            }
        }
    }

    /// Checks the pinned inputs, and the program if asked. A change fails the run.
    fn pins_hold(&self, program_too: bool) -> bool {
        let mut pins = self.setup.pins.iter().filter(|pin| program_too || !pin.is_program());
        let Some((pin, error)) = pins.find_map(|pin| Some((pin, pin.check().err()?))) else { return true };
        if pin.is_lost_copy() {
            let error = format!("{} is gone from its machine", pin.path().display());
            (self.sink)(Event::Report(self.instance, Report::Broken(error)));
        } else {
            self.fail(error);
        }
        false
    }

    fn fail(&self, error: String) {
        (self.sink)(Event::Report(self.instance, Report::Failed { error, bad_input: false }));
    }

    async fn relay_output(&self, output: Option<(ChildStdout, File)>) {
        let Some((stdout, mut log)) = output else { return };
        let mut stdout = BufReader::new(stdout);
        let mut line = Vec::new();
        while (&mut stdout).take(LINE_BYTES).read_until(b'\n', &mut line).await.is_ok_and(|bytes| bytes > 0) {
            // A full disk must not stop the program's output from being shown.
            let _ = log.write_all(&line);
            (self.sink)(Event::Output(self.instance, std::mem::take(&mut line)));
        }
    }
}

/// The file in `logs` that holds all that a node has printed.
pub fn log_path(logs: &Path, node: NodeId) -> PathBuf {
    logs.join(format!("node-{node}.log"))
}

fn open_log(path: &Path) -> io::Result<File> {
    path.parent().map_or(Ok(()), fs::create_dir_all)?;
    File::options().create(true).append(true).open(path)
}

/// The last `bytes` bytes of a file, from `start` on.
pub fn read_tail(path: &Path, start: u64, bytes: u64) -> io::Result<String> {
    let mut file = File::open(path)?;
    file.seek(SeekFrom::Start(start.max(file.metadata()?.len().saturating_sub(bytes))))?;
    let mut tail = Vec::new();
    file.take(bytes).read_to_end(&mut tail)?;
    Ok(String::from_utf8_lossy(&tail).into())
}

fn describe(status: ExitStatus) -> String {
    match (status.code(), status.signal()) {
        (Some(code), _) => format!("exited with code {code}"),
        (_, Some(_)) => format!("was killed by {}", status.to_string().replace("signal:", "signal")),
        _ => status.to_string(),
    }
}
