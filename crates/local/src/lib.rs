//! One run on this machine: its coordinator and the hosts of its stand-in machines, all in this process.

mod early;
mod identity;
mod printed;
mod saves;
mod state;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::join_all;
use ledgerline_coordinator::{
    self as coordinator, Cause, Coordinator, Event, Instance, MachineId, Outcome, Record, View,
};
use ledgerline_core::NodeId;
use ledgerline_core::control::{self, Cores, Order, PART_FILE};
use ledgerline_core::protocol::Build;
use ledgerline_files::{about, create_durably};
use ledgerline_results::{self as results, Folder, Report};
use tokio::io::AsyncWriteExt;
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::mpsc;
use tokio::time::{Instant, MissedTickBehavior};

use self::early::EarlyParts;
pub use self::identity::Identity;
pub use self::printed::Printed;
pub use self::saves::Saves;
pub use self::state::{State, status};
use ledgerline_api::options::{RunOptions, Size, random};
use ledgerline_files::Pin;
use ledgerline_host::disk::{self, blocking};
use ledgerline_host::drive::{self, Step};
use ledgerline_host::once::{Once, Piece};
use ledgerline_host::watch::Watch;
use ledgerline_host::{Command, Exec, HostedNodes, Machine, Setup};

/// How often the caller is shown the run's state.
const GLIMPSE: Duration = Duration::from_millis(200);
/// Beside the saves, once the user has been told of lost early exports. The next command completes the run without them.
const TOLD_OF_LOSS: &str = "lost-exports";
/// The launcher holds two sockets, a pipe and a process handle for each node, a listener if it is watched, and more for those that it is starting.
const DESCRIPTORS_PER_NODE: u64 = 4;

/// What to run.
pub struct Request {
    /// The program.
    pub exec: Exec,
    /// The program's file, and those that it reads.
    pub pins: Vec<Pin>,
    /// Checks the inputs that are no files, before the results are published. It may block.
    pub check_inputs: fn() -> std::io::Result<()>,
    /// Whether the program checks each chunk of its inputs as it reads it.
    pub reads_by_chunk: bool,
    /// What notes the other things that it reads, if it is a user's.
    pub watch: Option<Watch>,
    /// How to run it.
    pub options: RunOptions,
    /// How many stand-in machines to spread the nodes over.
    pub machines: u16,
    /// How long a node may stay stopped before it is replaced.
    pub silence: Duration,
    /// When the command began.
    pub began: std::time::Instant,
}

/// Something for the user to see.
pub enum Notice {
    /// Where the run stands.
    View(Box<View>),
    /// Something that happened to it.
    Log(String),
    /// A line of the program's own output.
    Output(Printed),
}

/// Takes notices. It must not block.
pub type Notify = Box<dyn Fn(Notice) + Send + Sync>;

/// Runs `request` until it ends or `stop` does. After `notice` it saves and stops by itself. The results of a complete run are in `out` on return, and no node
/// is alive. Writing the report of a failed run is left to the caller.
pub async fn run(
    request: Request,
    state: &State,
    out: Arc<Folder>,
    notify: Notify,
    notice: impl Future,
    stop: impl Future,
) -> (Outcome, Report) {
    let nodes = request.options.nodes.into();
    match Launcher::new(request, state, out, notify) {
        Ok(launcher) => launcher.run(state, std::pin::pin!(notice), std::pin::pin!(stop)).await,
        Err(Ended(outcome)) => (outcome.clone(), drive::report(&View::default(), nodes, &outcome)),
    }
}

/// Carries an outcome out through `?`.
struct Ended(Outcome);

impl Ended {
    fn failed(error: impl ToString) -> Self {
        Self(Outcome::Failed { error: error.to_string(), cause: Cause::Other, missing_tiles: Vec::new() })
    }
}

impl From<std::io::Error> for Ended {
    fn from(error: std::io::Error) -> Self {
        Self::failed(error)
    }
}

struct Launcher {
    coordinator: Coordinator,
    /// By machine.
    hosts: Vec<HostedNodes>,
    events: mpsc::UnboundedReceiver<(MachineId, ledgerline_host::Event)>,
    persisting: Option<tokio::task::JoinHandle<std::io::Result<()>>>,
    record: PathBuf,
    disks: PathBuf,
    early: EarlyParts,
    /// Whether the run has gone back to its save for a lost export. If one is still lost, that save has its task.
    has_redone_exports: bool,
    check_inputs: fn() -> std::io::Result<()>,
    out: Arc<Folder>,
    /// The report as published, once the results are.
    published: Option<Report>,
    nodes: u32,
    once: Once,
    unshown: Arc<AtomicUsize>,
    notify: Notify,
    began: Instant,
}

impl Launcher {
    fn new(request: Request, state: &State, out: Arc<Folder>, notify: Notify) -> Result<Self, Ended> {
        let (options, size) = (&request.options, Size::of_this_machine());
        let nodes = u32::from(options.nodes);
        let (record, disks) = state.record_and_disks();
        let settings = options.settings(Size::new(size.cores / nodes, size.memory / u64::from(nodes)));
        let resumed = load_record(&record, &notify).map(Record::resumed);
        let began = Instant::from_std(request.began);
        let machines = request.machines.min(options.copies.into()) as u8;
        let config = coordinator::Config { machines, edition: state.edition(), ..options.config(&settings) };
        let mut coordinator = Coordinator::new(config, resumed, began.elapsed());
        let spare_workers = (size.cores / u32::from(request.machines)).saturating_sub(settings.workers).min(8);
        let unshown = Arc::<AtomicUsize>::default();
        let setup = Setup {
            keeper: None,
            reread: Some(ledgerline_host::reread(&request.pins, || Ok(()))),
            watch: request.watch,
            services: Default::default(),
            exec: request.exec,
            // No wrong byte can reach such a program, so the one pass that all nodes share is enough for its inputs.
            pins: request.pins.into_iter().filter(|pin| pin.is_program() || !request.reads_by_chunk).collect(),
            logs: state.logs(),
            staging: Some(out.staging().into()),
            secret: random(),
            nodes: options.nodes,
            cores: Cores::of(size.cores, nodes, settings.workers),
            settings,
            silence: request.silence,
            unshown: unshown.clone(),
        };
        let setup = std::future::ready(Ok(Arc::new(setup))).boxed().shared();
        let (sender, events) = mpsc::unbounded_channel();
        // An earlier launcher may have had more machines, whose disks are still needed.
        let machines = saves::machines(&disks).last().map_or(0, |last| last + 1).max(request.machines);
        let mut hosts = Vec::new();
        for index in 0..machines {
            let (id, dir, sender) = (index.into(), saves::machine_dir(&disks, index), sender.clone());
            create_durably(&dir).map_err(about(&dir))?;
            let (name, share) = (saves::machine_name(index), u32::from(index < request.machines));
            let folders = ledgerline_host::folders(&dir);
            let machine = coordinator::Machine { id, name, share, spare_workers, folders, ..Default::default() };
            coordinator.handle(began.elapsed(), Event::MachineUp(machine));
            let machine = Machine::on_loopback()?;
            let sink = Arc::new(move |event| drop(sender.send((id, event))));
            hosts.push(HostedNodes::new(Arc::new(machine), Build::this().protocols.newest, setup.clone(), dir, sink));
        }
        Ok(Self {
            coordinator,
            hosts,
            events,
            persisting: None,
            record,
            early: EarlyParts::new(&disks, options),
            has_redone_exports: false,
            check_inputs: request.check_inputs,
            disks,
            out,
            published: None,
            nodes,
            once: Once::default(),
            unshown,
            notify,
            began,
        })
    }

    async fn run(mut self, state: &State, notice: impl Future + Unpin, stop: impl Future + Unpin) -> (Outcome, Report) {
        let listener = state.listen().inspect_err(|error| self.log(format!("`status` won't work: {error}"))).ok();
        let Err(Ended(outcome)) = self.drive(listener.as_ref(), notice, stop).await;
        let view = drive::last_view(self.coordinator.view(self.began.elapsed()), &outcome);
        let report = self.published.take().unwrap_or_else(|| drive::report(&view, self.nodes, &outcome));
        // The status is a convenience, and a full disk must not hide the outcome.
        let _ = state.leave_status(&view);
        drop(listener);
        join_all(std::mem::take(&mut self.hosts).into_iter().map(HostedNodes::dismiss)).await;
        if let Some(persisting) = self.persisting.take() {
            let _ = persisting.await;
        }
        while let Ok((_, event)) = self.events.try_recv() {
            if let ledgerline_host::Event::Output(source, line) = event {
                self.show(source, line);
            }
        }
        for (source, piece) in self.once.rest(outcome != Outcome::Complete) {
            self.show(source, piece);
        }
        self.early.settle().await;
        let (parts, out) = (self.early.confirmed(self.coordinator.record()), self.out.clone());
        if outcome != Outcome::Complete && !parts.is_empty() {
            let ready = blocking(move || early::show_ready(&parts, &out)).await;
            self.log(ready);
        }
        (outcome, report)
    }

    async fn drive(
        &mut self,
        listener: Option<&UnixListener>,
        notice: impl Future + Unpin,
        stop: impl Future + Unpin,
    ) -> Result<std::convert::Infallible, Ended> {
        let (mut notice, mut stop) = (notice.fuse(), stop.fuse());
        let mut glimpses = tokio::time::interval_at(Instant::now() + GLIMPSE, GLIMPSE);
        glimpses.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut batch = Vec::new();
        loop {
            self.act().await?;
            let deadline = self.coordinator.deadline().map(|deadline| self.began + deadline);
            tokio::select! {
                _ = self.events.recv_many(&mut batch, usize::MAX) => {
                    for (machine, event) in batch.drain(..) {
                        match event.for_coordinator(machine) {
                            Ok(Event::Report(node, control::Report::Sealing(save))) => {
                                self.hosts[machine as usize].obey(&Command::Order(node, Order::Seal(save)));
                            }
                            Ok(event) => self.handle(event),
                            Err((source, line)) => self.show(source, line),
                        }
                    }
                }
                Some(stored) = async { Some(self.persisting.as_mut()?.await) } => {
                    self.persisting = None;
                    stored.map_err(std::io::Error::other)??;
                    self.handle(Event::Persisted);
                }
                Some(kept) = self.early.next_answer() => {
                    let (machine, answer) = kept?;
                    self.hosts[machine as usize].obey(&answer);
                }
                () = drive::until(deadline) => {}
                Some((asker, _)) = async { listener?.accept().await.ok() } => self.answer(asker),
                _ = glimpses.tick() => (self.notify)(Notice::View(self.coordinator.view(self.began.elapsed()).into())),
                _ = &mut notice => self.handle(Event::SaveAndStop),
                _ = &mut stop => self.handle(Event::Cancel),
            }
        }
    }

    fn handle(&mut self, event: Event) {
        self.coordinator.handle(self.began.elapsed(), event);
    }

    /// Carries out the coordinator's actions until it has no more.
    async fn act(&mut self) -> Result<(), Ended> {
        loop {
            let actions = self.coordinator.poll(self.began.elapsed());
            if actions.is_empty() {
                return Ok(());
            }
            for action in actions {
                match action.into() {
                    // The record may name a machine whose folder has gone, and which has no process to kill.
                    Step::To(machine, command) => {
                        self.hosts.get_mut(machine as usize).into_iter().for_each(|host| host.obey(&command));
                    }
                    Step::ToAll(command) => self.hosts.iter_mut().for_each(|host| host.obey(&command)),
                    Step::Persist(record) => {
                        self.early.mend(record.save());
                        let path = self.record.clone();
                        self.persisting =
                            Some(tokio::task::spawn_blocking(move || disk::store_by_name(&path, &record)));
                    }
                    Step::Keep(machine, instance, part) => self.early.keep(machine, instance, part),
                    Step::Collect(parts) => self.collect(&parts).await?,
                    // All of its machines are this one.
                    Step::TimeLink(round, machine, ..) => {
                        self.coordinator.handle(self.began.elapsed(), Event::LinkTimed(round, machine, None))
                    }
                    Step::TimeProcessor(machine) => {
                        self.coordinator.handle(self.began.elapsed(), Event::ProcessorTimed(machine, None))
                    }
                    Step::Probe(round, machine, targets) => {
                        self.coordinator.handle(self.began.elapsed(), Event::Probed(round, machine, targets))
                    }
                    // A terminal takes nothing back, and the line that follows says so.
                    Step::Withdraw(..) => {}
                    // No other run will use its machines.
                    Step::Sick(..) => {}
                    Step::Log(line) => self.log(line),
                    Step::End(outcome) => return Err(Ended(outcome)),
                }
            }
        }
    }

    /// Publishes the results, or has a lost part made again. Nothing else is done meanwhile, so that no restarted
    /// node writes into a file that is being published.
    async fn collect(&mut self, parts: &[(MachineId, Instance)]) -> Result<(), Ended> {
        let path = |&(machine, instance): &(MachineId, Instance)| {
            ledgerline_host::node_dir(&saves::machine_dir(&self.disks, machine as u16), instance.node).join(PART_FILE)
        };
        let paths: Arc<[PathBuf]> = parts.iter().map(path).collect();
        let mut report = drive::report(&self.coordinator.view(self.began.elapsed()), self.nodes, &Outcome::Complete);
        report.total_seconds += self.began.elapsed().as_secs_f64();
        blocking(self.check_inputs).await.map_err(Ended::failed)?;
        let told_of_loss = self.disks.join(TOLD_OF_LOSS);
        if self.has_redone_exports && told_of_loss.exists() {
            report.error = Some("early exports are lost".into());
        }
        let (out, early, shared) = (self.out.clone(), self.early.all(), paths.clone());
        let error = match blocking(move || out.assemble_with(&early, &shared, &report)).await {
            Ok(report) => {
                self.published = Some(report);
                return Err(Ended(Outcome::Complete));
            }
            Err(error) => error,
        };
        if let results::Error::Lost(_) = error {
            if std::mem::replace(&mut self.has_redone_exports, true) {
                std::fs::write(&told_of_loss, "").map_err(about(&told_of_loss)).map_err(Ended::failed)?;
                let (error, cause) = (error.to_string(), Cause::MissingExports);
                return Err(Ended(Outcome::Failed { error, cause, missing_tiles: Vec::new() }));
            }
            self.handle(Event::ExportsLost);
            return Ok(());
        }
        let culprit = paths.iter().position(|part| error.is_about(part)).ok_or_else(|| Ended::failed(&error))?;
        self.handle(Event::CollectFailed(parts[culprit].1, error.to_string()));
        Ok(())
    }

    fn answer(&self, mut asker: UnixStream) {
        let view = self.coordinator.view(self.began.elapsed());
        tokio::spawn(async move { asker.write_all(&serde_json::to_vec(&view)?).await });
    }

    fn show(&mut self, source: Instance, line: Piece) {
        for line in self.once.pass(source, line) {
            (self.notify)(Notice::Output(Printed::new(line.text, self.unshown.clone())));
        }
    }

    fn log(&self, line: String) {
        (self.notify)(Notice::Log(line));
    }
}

/// Raises the limit on open files for a run of this many nodes, or says that it is too low.
pub fn reserve_descriptors(nodes: NodeId, is_watched: bool) -> std::io::Result<()> {
    let each = DESCRIPTORS_PER_NODE + u64::from(is_watched);
    let (limit, needed) = (ledgerline_host::raise_descriptor_limit()?, u64::from(nodes) * each + 320);
    if limit < needed {
        let error = format!(
            "{nodes} nodes need {needed} open files, and the hard limit is {limit}: raise it (ulimit -Hn), or use fewer nodes"
        );
        return Err(std::io::Error::other(error));
    }
    Ok(())
}

/// The saves can be found on the disks, so a damaged record only costs a search.
fn load_record(path: &Path, notify: &Notify) -> Option<Record> {
    saves::load_record(path)
        .inspect_err(|error| notify(Notice::Log(format!("{error}. The nodes' disks will decide"))))
        .ok()?
}
