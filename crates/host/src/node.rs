//! One start of one node, from its folder's lock to its death.

use std::fs;
use std::io;
use std::os::unix::process::ExitStatusExt;
use std::path::PathBuf;
use std::process::ExitStatus;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::OptionFuture;
use ledgerline_coordinator::{Instance, Process};
use ledgerline_core::control::{CRASH_FILE, Launch, NODE_ENV, Order, PART_FILE, Report, SPILL_FILE};
use ledgerline_core::edition::{EDITION_ENV, Edition};
use ledgerline_files::{Pin, about};
use ledgerline_wire::frame;
use ledgerline_wire::node::{Identity, Line};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::UnixStream;
use tokio::net::unix::{ReadHalf, WriteHalf, pipe};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout};

use super::log::{self, NodeLog};
use super::printout::Printout;
use super::process::Machine;
use super::questions::{is_question, vouch};
use super::silence::Liveness;
use super::software::{self, Software};
use super::supervisor::{Descriptors, Supervised};
use super::watch::Watch;
use super::{Event, Frame, Setup, Sink, Unready, is_disk_trouble};
use crate::disk;

/// A report can name every tile of a node.
const REPORT_BYTES: usize = 1 << 30;
/// How long a killed process may take to let go of its folder or its descriptors.
const DEATH: Duration = Duration::from_secs(10);

pub(super) struct Node {
    pub machine: Arc<Machine>,
    pub setup: Arc<Setup>,
    pub has_lost_copy: Arc<AtomicBool>,
    /// Whether it has reported undeclared files.
    pub has_read: AtomicBool,
    pub software: Arc<Software>,
    pub instance: Instance,
    pub borrowed_workers: u32,
    pub edition: Edition,
    pub only_keeps: bool,
    pub protocol: frame::Protocol,
    pub dir: PathBuf,
    pub sink: Sink,
}

/// A started process.
struct Started {
    process: Supervised,
    control: UnixStream,
    line: Option<Arc<Line>>,
    /// Its standard error, and its standard output unless that is `shown`.
    output: pipe::Receiver,
    /// Node 0's standard output, which is shown as the run's.
    shown: Option<pipe::Receiver>,
    /// Its software, unless its folder names that already.
    new_software: Option<Vec<String>>,
}

impl Node {
    /// Runs the node until it dies, or until `killed` ends.
    pub async fn live(self, orders: mpsc::UnboundedReceiver<Frame>, killed: oneshot::Receiver<()>) {
        if !self.pins_hold(true) {
            return;
        }
        let log = NodeLog::new(&self.setup.logs, self.instance.node, self.setup.nodes);
        match self.start().await {
            Ok(started) => log.write_until(self.watch(started, orders, killed, &log)).await,
            Err(error)
                if is_disk_trouble(&error)
                    || matches!(error.kind(), io::ErrorKind::ResourceBusy | io::ErrorKind::AddrInUse) =>
            {
                (self.sink)(Event::Report(self.instance, Report::Broken(error.to_string())));
            }
            Err(error) => self.exited(false, format!("could not be started: {error}")),
        }
    }

    fn exited(&self, signalled: bool, how: String) {
        // What it has sent to its peers outlives it.
        self.pins_hold(false);
        let crash = fs::read_to_string(self.dir.join(CRASH_FILE)).ok().map(|line| line.trim_end().to_owned());
        let crash = crash.filter(|line| !line.is_empty());
        (self.sink)(Event::Exited { instance: self.instance, signalled, how, crash });
    }

    async fn start(&self) -> io::Result<Started> {
        let began = Instant::now();
        let _turn = self.machine.starting.acquire().await;
        // The supervisor holds the lock, so that a successor waits for the node's death even under another agent.
        let busy = || about(&self.dir)(io::Error::new(io::ErrorKind::ResourceBusy, "an older process still uses it"));
        let lock = disk::lock(&self.dir, DEATH).await?.ok_or_else(busy)?;
        // An earlier part may be linked into the machine's store of files, and must not be written over.
        let _ = [CRASH_FILE, PART_FILE].map(|name| fs::remove_file(self.dir.join(name)));
        let (listener, address, line) = self.machine.bind(Identity::from(&self.launch(None)))?;
        let (control, theirs) = std::os::unix::net::UnixStream::pair()?;
        control.set_nonblocking(true)?;
        let control = UnixStream::from_std(control)?;
        let (output, stderr) = output_pipe()?;
        // Every node runs the same program and prints the same things, so only node 0's output is shown.
        let (shown, stdout) = (self.instance.node == 0).then(output_pipe).transpose()?.unzip();
        let stdio = [stdout.map_or_else(|| stderr.try_clone(), Ok)?.into(), stderr.into()];
        let keeper = self.setup.keeper.as_ref().filter(|_| self.only_keeps);
        let watch = self.setup.watch.as_ref().filter(|_| keeper.is_none()).map(Watch::socket).transpose()?.flatten();
        let descriptors = Descriptors { control: theirs.into(), listener, lock: lock.into(), watch };
        let mut exec = keeper.unwrap_or(&self.setup.exec).clone();
        exec.env.extend([(NODE_ENV.into(), "1".into()), (EDITION_ENV.into(), self.edition.0.to_string().into())]);
        let process = Supervised::start_with(&self.machine, exec, stdio, Some(descriptors)).await;
        let process = process.map_err(about(self.setup.exec.program.as_ref()))?;
        // The program imports its packages meanwhile, and runs no task before it has its launch.
        let software = self.software.describe(&self.machine, &self.setup, began).await?;
        let (instance, pid, dir) = (self.instance, process.pid, self.dir.clone());
        let software_of_folder = if software.is_empty() { Vec::new() } else { software::of_folder(&dir).await };
        let new_software = Some(software.clone()).filter(|software| *software != software_of_folder);
        (self.sink)(Event::Spawned(Process { instance, address, pid, dir, software, software_of_folder }));
        Ok(Started { process, control, line, output, shown, new_software })
    }

    /// Relays messages and output until the process is dead, and says how it ended.
    async fn watch(
        &self,
        started: Started,
        orders: mpsc::UnboundedReceiver<Frame>,
        killed: oneshot::Receiver<()>,
        log: &NodeLog,
    ) {
        let Started { mut process, mut control, line: _line, output, shown, new_software } = started;
        let (reader, writer) = control.split();
        let (liveness, dead, pid) = (Liveness::default(), AtomicBool::new(false), process.pid);
        let pipe = shown.as_ref().and_then(|pipe| rustix::fs::fstat(pipe).ok());
        let launch = self.launch(pipe.map(|pipe| (pipe.st_dev, pipe.st_ino)));
        let (answer, answers) = mpsc::unbounded_channel();
        let (ask, questions) = mpsc::unbounded_channel();
        let show = |piece| (self.sink)(Event::Output(self.instance, piece));
        let shown = shown.map(|pipe| Printout::new(pipe, self.instance, log, &show));
        let reports = self.relay_reports(reader, ask, &liveness, shown.as_ref(), new_software).shared();
        let pass = |question| match question {
            // Once the node has printed, the run's driver answers, when those lines are safe.
            // So it does once the node has read files, which it may find to have changed.
            Report::Sealing(save)
                if !shown.as_ref().is_some_and(Printout::has_lines) && !self.has_read.load(Ordering::Relaxed) =>
            {
                _ = answer.send(Order::Seal(save))
            }
            question => (self.sink)(Event::Report(self.instance, question)),
        };
        let relay = OptionFuture::from(shown.as_ref().map(|shown| shown.relay(&self.setup.unshown, &dead)));
        let printed = async { tokio::join!(record(output, log), relay) }.shared();
        let verdict = tokio::select! {
            _ = process.wait() => None,
            _ = killed => None,
            _ = self.relay_orders(writer, launch, orders, answers, &liveness).then(|_| std::future::pending::<()>()) => None,
            () = vouch(questions, || self.may_outlive(), pass).then(|_| std::future::pending()) => None,
            () = printed.clone().then(|_| std::future::pending()) => None,
            () = reports.clone().then(|_| sleep(DEATH)) => Some("closed its socket to its agent, and was killed"),
            verdict = liveness.lost(pid, self.setup.silence) => Some(verdict),
        };
        process.kill();
        let status = process.wait().await;
        dead.store(true, Ordering::Relaxed);
        // A node's last reports say why it ended, so they are relayed before its exit.
        let _ = timeout(DEATH, async { tokio::join!(reports.clone(), printed.clone()) }).await;
        shown.iter().for_each(Printout::finish);
        let signal = status.as_ref().ok().and_then(|status| status.signal());
        if signal == Some(nix::libc::SIGTERM) {
            (self.sink)(Event::Report(self.instance, Report::Terminated));
        }
        if status.as_ref().is_ok_and(|status| status.code() == Some(ledgerline_files::CHANGED_INPUT_EXIT)) {
            self.fail(
                log.last_lines().lines().last().unwrap_or("an input has changed").trim_start_matches("error: ").into(),
            );
        }
        let signalled = signal.is_some();
        let mut how = match (verdict, status) {
            (Some(verdict), _) => verdict.into(),
            (None, Ok(status)) => describe(status),
            (None, Err(error)) => format!("was lost: {error}"),
        };
        let said = log.last_lines();
        if !said.is_empty() {
            how += &format!(". Its last output:\n{said}");
        }
        if self.setup.reread.is_some() && !self.inputs_hold().await {
            (self.sink)(Event::Report(self.instance, Report::Unchecked));
        }
        self.exited(signalled, how);
        // These may be what has filled the disk, and the node may restart elsewhere or never.
        let is_part_useless = reports.peek() == Some(&false);
        let useless = [Some(SPILL_FILE), is_part_useless.then_some(PART_FILE)].map(|name| Some(self.dir.join(name?)));
        disk::blocking(move || useless.into_iter().flatten().for_each(|path| drop(fs::remove_file(path)))).await;
    }

    async fn relay_orders(
        &self,
        mut to: WriteHalf<'_>,
        launch: Launch,
        mut orders: mpsc::UnboundedReceiver<Frame>,
        mut answers: mpsc::UnboundedReceiver<Order>,
        liveness: &Liveness,
    ) -> io::Result<()> {
        frame::write_in(self.protocol, &mut to, &launch).await?;
        loop {
            let mut batch = Vec::new();
            tokio::select! {
                count = orders.recv_many(&mut batch, usize::MAX) => match count {
                    0 => return Ok(()),
                    _ => to.write_all(&batch.concat()).await?,
                },
                Some(answer) = answers.recv() => frame::write_in(self.protocol, &mut to, &answer).await?,
                question = liveness.ping() => frame::write_in(self.protocol, &mut to, &question).await?,
            }
        }
    }

    fn launch(&self, shown_pipe: Option<(u64, u64)>) -> Launch {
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
            shown_pipe,
            last_events: setup.settings.trace.then(|| log::events_file(&setup.logs, node)),
            settings: setup.settings.clone(),
        }
    }

    /// Returns whether the node has delivered its part of the results.
    async fn relay_reports(
        &self,
        from: ReadHalf<'_>,
        ask: mpsc::UnboundedSender<Report>,
        liveness: &Liveness,
        shown: Option<&Printout<'_>>,
        mut new_software: Option<Vec<String>>,
    ) -> bool {
        let (mut from, mut delivered) = (BufReader::with_capacity(1024, from), false);
        loop {
            let report = match frame::read_async(&mut from, REPORT_BYTES).await {
                Ok(report) => report,
                Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                    self.fail(format!("the program's report makes no sense: {error}"));
                    return delivered;
                }
                Err(_) => return delivered,
            };
            shown.inspect(|shown| shown.catch_up_with(&report));
            delivered |= report == Report::Delivered;
            if !liveness.hear(&report) || matches!(report, Report::Up(_)) && !self.pins_hold(true) {
                continue;
            }
            if is_question(&report) {
                _ = ask.send(report);
                continue;
            }
            if vouches_for_inputs(&report) && !liveness.excuse(self.may_outlive()).await {
                continue;
            }
            // The coordinator has let it start, and asks for no save before it has this report.
            if let Some(software) = new_software.take_if(|_| report == Report::Restored)
                && let Err(error) = software::mark_folder(&self.dir, software).await
            {
                (self.sink)(Event::Report(self.instance, Report::Broken(error.to_string())));
                continue;
            }
            (self.sink)(Event::Report(self.instance, report));
        }
    }

    /// Whether the node's work so far may outlive it. What that may have come from is first stored, or told to its coordinator.
    async fn may_outlive(&self) -> bool {
        let watch = self.setup.watch.clone();
        match OptionFuture::from(watch.map(|watch| disk::blocking(move || watch.settle()))).await {
            Some(Ok(files)) if !files.is_empty() => {
                self.has_read.store(true, Ordering::Relaxed);
                (self.sink)(Event::Report(self.instance, Report::Read(files)));
            }
            Some(Err(error)) => {
                self.fail(error.to_string());
                return false;
            }
            _ => {}
        }
        self.inputs_hold().await
    }

    async fn inputs_hold(&self) -> bool {
        self.pins_hold(false) && self.copies_hold().await
    }

    /// Checks the pinned inputs, and the program if asked. A change fails the run.
    fn pins_hold(&self, program_too: bool) -> bool {
        self.setup.pins.iter().filter(|pin| program_too || !pin.is_program()).all(|pin| self.pin_holds(pin))
    }

    fn pin_holds(&self, pin: &Pin) -> bool {
        match pin.check() {
            _ if pin.is_lost_copy() => {
                self.has_lost_copy.store(true, Ordering::Relaxed);
                let error = format!("{} is gone from its machine", pin.path().display());
                (self.sink)(Event::Report(self.instance, Report::Broken(error)));
            }
            Ok(()) => return true,
            Err(error) if pin.is_copy() => (self.sink)(Event::Report(self.instance, Report::Spoilt(error))),
            Err(error) => self.fail(error),
        }
        false
    }

    /// Checks the bytes of the machine's own copies, which the pins can't vouch for.
    async fn copies_hold(&self) -> bool {
        let Some(reread) = &self.setup.reread else { return true };
        let report = match reread().await {
            Ok(()) => return true,
            Err(Unready::Run(error)) => Report::Spoilt(error),
            Err(unready) => unready.into_report(),
        };
        (self.sink)(Event::Report(self.instance, report));
        false
    }

    fn fail(&self, error: String) {
        (self.sink)(Event::Report(self.instance, Report::Failed { error, bad_input: false }));
    }
}

/// Whether a report lets something outlive the node's process. Nothing may, unless the inputs are still unchanged.
fn vouches_for_inputs(report: &Report) -> bool {
    match report {
        Report::Sealing(_) | Report::Exported(..) | Report::Vouched(_) | Report::Computed | Report::Delivered => true,
        // Its save was vouched for before its seal.
        Report::Saved(_) | Report::Copied { .. } | Report::SaveFailed { .. } => false,
        Report::Remains(_) | Report::Up(_) | Report::Restored | Report::Missing { .. } | Report::Found => false,
        Report::Ready | Report::Status(_) | Report::Readout(_) | Report::Names(_) | Report::Gone { .. } => false,
        Report::Marks(_) | Report::Walked(_) | Report::Values(_) | Report::CheckedUp(..) => false,
        Report::CopyFailed(_) | Report::NothingToCopy(_) | Report::Tiles(_) | Report::RestoredTiles(..) => false,
        Report::Panicked { .. } | Report::Broken(_) | Report::Failed { .. } | Report::NotDeterministic(_) => false,
        Report::Spoilt(_) | Report::Unchecked | Report::Terminated | Report::Proposed(_) => false,
        Report::LacksInput(_) | Report::CutOff(_) | Report::Note(_) | Report::Read(_) | Report::Cut(_) => false,
    }
}

fn output_pipe() -> io::Result<(pipe::Receiver, io::PipeWriter)> {
    let (reader, writer) = io::pipe()?;
    Ok((pipe::Receiver::from_owned_fd(reader.into())?, writer))
}

async fn record(output: pipe::Receiver, log: &NodeLog) {
    let mut output = BufReader::new(output);
    while let Ok(bytes @ [_, ..]) = output.fill_buf().await {
        log.push(bytes);
        let count = bytes.len();
        output.consume(count);
    }
}

fn describe(status: ExitStatus) -> String {
    match (status.code(), status.signal()) {
        (Some(code), _) => format!("exited with code {code}"),
        (_, Some(_)) => format!("was killed by {}", status.to_string().replace("signal:", "signal")),
        _ => status.to_string(),
    }
}
