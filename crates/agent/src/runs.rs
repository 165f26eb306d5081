//! The runs that have nodes or folders on this machine.

mod footprints;
mod undeclared;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures_util::future::{BoxFuture, Shared, join_all};
use futures_util::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use ledgerline_api::options::Size;
use ledgerline_api::package::{Provided, SEND_AGAIN};
use ledgerline_api::{Reply, Request, RunId};
use ledgerline_blobs::{Blob, Disk, Offer};
use ledgerline_coordinator::{Instance, LatestReports, Process};
use ledgerline_core::NodeId;
use ledgerline_core::control::{Cores, PART_FILE, Report, SAVES_FOLDER, early_part};
use ledgerline_files::{about, create_durably, remove_tree};
use ledgerline_host::disk::{self, blocking};
use ledgerline_host::{Command, Event, Exec, HostedNodes, Machine, Ports, Preparing, Setup, Unready};
use ledgerline_registry::Spec;
use ledgerline_registry::session::{Answer, Ask, Keep, Listing, Opening, Presence, Sources, Up};
use ledgerline_registry::store::Errand;
use ledgerline_saves::{RealFs, saves_on};
use ledgerline_wire::node::Switchboard;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::dock::Dock;
use super::output::{self, Output};
use super::room::{self, Workplace};
use super::stopwatch::Stopwatch;
use super::supply::{News, ROUTE_PATIENCE, Supply, cut_off_after};
use super::tenants::{self, claim};
use super::thin::Thinner;
use super::turns::Turns;
use super::{Agent, copies, executable, log, packing, parts, python};

/// The pause before asking where a file is again.
const REFETCH: Duration = Duration::from_millis(500);
/// Most of a small file's time goes on round trips and syncs.
const FETCHES_AT_ONCE: usize = 8;

pub struct Runs {
    agent: Arc<Agent>,
    machine: Arc<Machine>,
    hosting: Handle,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    hosted: HashMap<RunId, Hosted>,
    /// A late order for a run that has ended must not bring it back. That holds for one session, since a registry
    /// that is put back may give the number to another run.
    closed: HashSet<RunId>,
    /// The tidying after a run, which must be over before its number is laid out again.
    stopping: HashMap<RunId, Shared<BoxFuture<'static, ()>>>,
    /// What the processes of each run took when they were last measured.
    memory: HashMap<RunId, u64>,
    uplink: Option<mpsc::UnboundedSender<Up>>,
    /// When its last session ended, if one has.
    alone_since: Option<Instant>,
    /// Whether the one timer that releases held reports is set. There must be only one, or each would keep restarting
    /// itself.
    releasing: bool,
}

impl State {
    fn tell(&self, run: RunId, events: Vec<Event>) {
        if let Some(uplink) = self.uplink.as_ref().filter(|_| !events.is_empty()) {
            let _ = uplink.send(Up::Events(run, events));
        }
    }
}

/// What a run's nodes execute.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Work {
    Program,
    /// The copier, for a run that is not under way.
    Repair,
    /// The copier, on a machine without cores where the program does not start. Nodes there only hand their copies back.
    StandIn,
}

struct Hosted {
    nodes: HostedNodes,
    spec: Arc<Spec>,
    work: Work,
    /// Whether any node has come up.
    has_started: bool,
    /// The processes that have yet to come up.
    starting: HashSet<Instance>,
    processes: HashMap<NodeId, (Process, LatestReports)>,
    last_starts: HashMap<NodeId, Instance>,
    newest_start: Option<Instance>,
    turns: Turns,
    workplace: Option<Workplace>,
    output: Output,
    /// Whether the timer that releases held output is set.
    releasing_output: bool,
    thinner: Thinner,
    stopwatch: Stopwatch,
    /// The parts that can be read, and have yet to be adopted.
    offers: HashMap<Blob, Offer>,
}

impl Runs {
    pub fn new(agent: Arc<Agent>, hosting: Handle, switchboard: Switchboard) -> io::Result<Arc<Self>> {
        let _hosting = hosting.enter();
        let config = &agent.config;
        let ports = config.node_ports.clone().map(|range| Ports { range, agent: config.advertise.port(), switchboard });
        let machine = Arc::new(Machine::new(config.listen.ip(), config.advertise.ip(), ports)?);
        Ok(Arc::new(Self { agent, machine, hosting: hosting.clone(), state: Mutex::default() }))
    }

    fn dir(&self, run: RunId) -> PathBuf {
        self.agent.config.dir.join("runs").join(run.to_string())
    }

    fn logs(&self, run: RunId) -> PathBuf {
        self.agent.config.dir.join("logs").join(run.to_string())
    }

    /// Sends the inventory to `uplink`, and from then on every event.
    pub async fn connect(self: &Arc<Self>, uplink: mpsc::UnboundedSender<Up>, files: Listing) {
        let runs = self.clone();
        let mut inventory: BTreeMap<RunId, Presence> = blocking(move || {
            let found = ["runs", "logs"].map(|kind| disk::numbered(&runs.agent.config.dir.join(kind), "")).concat();
            let presence = |run| Presence { receipts: parts::receipts(&runs.dir(run)), ..folders_in(&runs.dir(run)) };
            found.into_iter().map(|run| (run, presence(run))).collect()
        })
        .await;
        parts::claims(&self.agent.store).for_each(|it| inventory.entry(it.1.run).or_default().claims.push(it));
        let mut state = self.state.lock();
        for (&run, hosted) in &state.hosted {
            let presence = inventory.entry(run).or_default();
            presence.processes = hosted.processes.values().cloned().collect();
            presence.clock = Some(hosted.stopwatch.read());
            presence.last_starts = hosted.last_starts.values().copied().collect();
            presence.output = hosted.output.latest();
        }
        let _ = uplink.send(Up::Inventory(inventory.into_iter().collect(), files));
        state.uplink = Some(uplink);
        state.closed.clear();
    }

    pub fn disconnect(&self) {
        let state = &mut *self.state.lock();
        state.alone_since = state.uplink.take().map(|_| Instant::now()).or(state.alone_since);
    }

    pub fn open(self: &Arc<Self>, run: RunId, Opening { spec, repairs, sources, hold, age }: Opening) {
        // This machine was cut off while the run was stopped or resumed.
        let differs = |Hosted { spec: old, work, .. }: &Hosted| {
            (&old.options, &old.settings, old.secret, *work == Work::Repair)
                != (&spec.options, &spec.settings, spec.secret, repairs)
        };
        if self.state.lock().hosted.get(&run).is_some_and(differs) {
            self.close(run, Keep::Saves);
        }
        let state = &mut *self.state.lock();
        state.hosted.entry(run).and_modify(|hosted| hosted.stopwatch.set(age));
        if state.closed.contains(&run) || state.hosted.contains_key(&run) {
            return;
        }
        let runs = Arc::downgrade(self);
        let sink = Arc::new(move |event| {
            if let Some(runs) = runs.upgrade() {
                runs.note(run, event);
            }
        });
        let (turns, work) = (Turns::default(), if repairs { Work::Repair } else { Work::Program });
        let prepare = self.prepare(run, spec.clone(), work, sources, turns.clone());
        // It stays listed: if the run is closed before that tidying is over, the next opening must wait for it too.
        let prepare = join_all(state.stopping.get(&run).cloned()).then(|_| prepare).boxed().shared();
        let nodes = HostedNodes::new(self.machine.clone(), spec.package.protocol(), prepare, self.dir(run), sink);
        let (processes, output) = (HashMap::new(), Output::new(Instant::now().into_std()));
        let thinner = Thinner::new(hold, spec.options.config(&spec.settings).replay_budget);
        state.hosted.insert(
            run,
            Hosted {
                nodes,
                spec,
                work,
                has_started: false,
                starting: HashSet::new(),
                processes,
                last_starts: HashMap::new(),
                newest_start: None,
                turns,
                workplace: None,
                output,
                releasing_output: false,
                thinner,
                stopwatch: Stopwatch::new(age),
                offers: HashMap::new(),
            },
        );
    }

    pub fn obey(self: &Arc<Self>, run: RunId, command: &Command) {
        let _hosting = self.hosting.enter();
        match (self.state.lock().hosted.get_mut(&run), command) {
            (Some(hosted), _) => {
                if let &Command::Spawn { instance, .. } = command {
                    hosted.last_starts.insert(instance.node, instance);
                    hosted.newest_start = Some(instance);
                    hosted.nodes.prepare_again_if_failed(|| {
                        self.prepare(run, hosted.spec.clone(), hosted.work, Sources::default(), hosted.turns.clone())
                    });
                }
                hosted.nodes.obey(command);
            }
            (None, &Command::Discard(node)) => {
                // It is renamed first, as the run may come back here before a large folder is gone.
                let (dir, bin) =
                    (ledgerline_host::node_dir(&self.dir(run), node), self.dir(run).join(format!("discarded-{node}")));
                if std::fs::rename(dir, &bin).is_ok() {
                    self.hosting.spawn_blocking(|| std::fs::remove_dir_all(bin));
                }
            }
            (None, _) => {}
        }
    }

    fn note(self: Arc<Self>, run: RunId, event: Event) {
        let event = crate::abridged::abridged(event);
        let state = &mut *self.state.lock();
        let Some(hosted) = state.hosted.get_mut(&run) else { return };
        hosted.has_started |= matches!(event, Event::Report(_, Report::Up(_)));
        let hands_back = hosted.work != Work::Repair && self.agent.config.size.cores == 0;
        match &event {
            Event::Spawned(process) if hands_back => {
                hosted.starting.insert(process.instance);
                // The other half is left for the copier, since the run may be stalled for these copies already.
                let limit = hosted.spec.options.stall_timeout / 2;
                self.hosting.spawn(Self::limit_start(Arc::downgrade(&self), run, process.instance, limit));
            }
            Event::Report(instance, Report::Up(_)) | Event::Exited { instance, .. } => {
                hosted.starting.remove(instance);
            }
            _ => {}
        }
        let can_not_start = match &event {
            Event::Report(instance, Report::Broken(_)) => !hosted.has_started || hosted.starting.contains(instance),
            Event::Exited { .. } => !hosted.has_started,
            _ => false,
        };
        if can_not_start && hands_back && hosted.work == Work::Program {
            hosted.work = Work::StandIn;
            hosted.nodes.change_setup(self.prepare(
                run,
                hosted.spec.clone(),
                hosted.work,
                Sources::default(),
                hosted.turns.clone(),
            ));
        }
        let events = hosted.note(event);
        if hosted.output.is_holding() && !std::mem::replace(&mut hosted.releasing_output, true) {
            self.hosting.spawn(self.clone().release_output(run));
        }
        if let Some(hold) = hosted.thinner.hold.filter(|_| !state.releasing && !hosted.thinner.is_empty()) {
            state.releasing = true;
            self.hosting.spawn(self.clone().release_after(hold));
        }
        state.tell(run, events);
    }

    /// On a machine without cores, a program that hangs at its start counts as one that fails there.
    async fn limit_start(runs: Weak<Self>, run: RunId, instance: Instance, limit: Duration) {
        sleep(limit).await;
        let Some(runs) = runs.upgrade() else { return };
        if runs.state.lock().hosted.get(&run).is_some_and(|hosted| hosted.starting.contains(&instance)) {
            let why = format!("it has not started in {} s, on a machine without cores", limit.as_secs_f64());
            runs.note(run, Event::Report(instance, Report::Broken(why)));
        }
    }

    async fn release_output(self: Arc<Self>, run: RunId) {
        loop {
            sleep(output::RETRY).await;
            let state = &mut *self.state.lock();
            let Some(hosted) = state.hosted.get_mut(&run) else { return };
            let lines = hosted.output.release(Instant::now().into_std());
            hosted.releasing_output = hosted.output.is_holding();
            if !hosted.releasing_output {
                return state.tell(run, lines);
            }
        }
    }

    async fn release_after(self: Arc<Self>, hold: Duration) {
        sleep(hold).await;
        let state = &mut *self.state.lock();
        state.releasing = false;
        let held: Vec<_> = state.hosted.iter_mut().map(|(&run, hosted)| (run, hosted.thinner.release())).collect();
        held.into_iter().for_each(|(run, events)| state.tell(run, events));
    }

    pub fn close(&self, run: RunId, keep: Keep) {
        let mut state = self.state.lock();
        let (dead, turns) = state.hosted.remove(&run).map(|hosted| (hosted.nodes.dismiss(), hosted.turns)).unzip();
        let (earlier, dir, logs) = (state.stopping.remove(&run), self.dir(run), self.logs(run));
        let store = self.agent.store.clone();
        // What can't be removed now is in the next inventory, and is closed again.
        let tidy = move || {
            turns.iter().for_each(Turns::close);
            let _ = match keep {
                Keep::Saves => {
                    let part = |node| ledgerline_host::node_dir(&dir, node).join(PART_FILE);
                    ledgerline_host::folders(&dir).into_iter().for_each(|node| _ = std::fs::remove_file(part(node)));
                    remove_tree(&dir.join("files"))
                }
                Keep::Logs(secret) => tenants::set_others_aside(&dir, &logs, &secret).and_then(|()| remove_tree(&dir)),
                Keep::Others(removed) => tenants::remove(&dir, &logs, &removed, || parts::claims(&store).collect()),
                Keep::Nothing => remove_tree(&dir).and(remove_tree(&logs)),
            };
        };
        let closing = futures_util::future::join(join_all(earlier), join_all(dead)).then(|_| blocking(tidy));
        let closing = self.hosting.spawn(closing).map(drop).boxed().shared();
        state.stopping.retain(|_, tidying| tidying.clone().now_or_never().is_none());
        state.stopping.insert(run, closing);
        state.closed.extend((keep != Keep::Saves).then_some(run));
    }

    /// Tells the leader which of a stopped run's nodes have a folder here. None has a process.
    pub async fn recall(&self, run: RunId) {
        let dir = self.dir(run);
        let presence = blocking(move || folders_in(&dir)).await;
        if let Some(uplink) = &self.state.lock().uplink {
            let _ = uplink.send(Up::Present(run, presence));
        }
    }

    /// Fails any run whose program fills the disk, which frees the room for the others.
    pub async fn guard_disk(self: &Arc<Self>) -> ! {
        loop {
            sleep(room::CHECK_EVERY).await;
            if !self.agent.disk().await.is_ok_and(Disk::is_full) {
                continue;
            }
            let workplaces = Vec::from_iter(self.state.lock().hosted.values().filter_map(|it| it.workplace.clone()));
            let machine = self.agent.config.name.clone();
            let Some((run, error)) = blocking(move || room::culprit(&workplaces, &machine)).await else { continue };
            let any_node = |hosted: &Hosted| hosted.processes.values().next().map(|(process, _)| process.instance);
            let source = self.state.lock().hosted.get(&run).and_then(any_node);
            if let Some(source) = source {
                self.clone().note(run, Event::Report(source, Report::Failed { error, bad_input: false }));
            }
        }
    }

    /// Whether the machine runs no node, and has had no session for this long, or ever.
    pub fn is_idle_and_alone_for(&self, span: Duration) -> bool {
        let state = self.state.lock();
        let is_alone = state.uplink.is_none() && state.alone_since.is_none_or(|since| since.elapsed() >= span);
        is_alone && state.hosted.values().all(|hosted| hosted.processes.is_empty())
    }

    /// Kills all nodes, and waits for their deaths. Their folders stay.
    pub async fn dismiss_all(&self) {
        let dead: Vec<_> = self.state.lock().hosted.drain().map(|(_, hosted)| hosted.nodes.dismiss()).collect();
        join_all(dead).await;
    }

    pub fn answer(self: &Arc<Self>, ask: Ask, uplink: mpsc::UnboundedSender<Up>, number: u64) {
        let runs = self.clone();
        self.hosting.spawn(async move {
            let answer = runs.work_out(ask).await.map_err(|error| error.to_string());
            let _ = uplink.send(Up::Answer(number, answer));
        });
    }

    async fn work_out(&self, ask: Ask) -> io::Result<Answer> {
        let (store, folder) = (&self.agent.store, |run, node| ledgerline_host::node_dir(&self.dir(run), node));
        match ask {
            Ask::Hold(blob, claims, sources) => {
                let labels = claims.iter().map(parts::label).collect();
                store.with_labels(blob, labels, executable::fetch(store, blob, &sources)).await.map(|()| Answer::Held)
            }
            Ask::Scrub(blob) => store
                .scrub(blob)
                .await?
                .then_some(Answer::Held)
                .ok_or_else(|| io::Error::other("it is damaged or gone")),
            Ask::Offer(run, node) => self.offer(run, folder(run, node).join(PART_FILE)).await,
            Ask::OfferEarly(run, node, part) => self.offer(run, early_part(&folder(run, node), part)).await,
            Ask::Adopt(claim, blob, wanted) => {
                let offer = self.state.lock().hosted.get_mut(&claim.run).and_then(|hosted| hosted.offers.remove(&blob));
                parts::adopt(store, offer.ok_or_else(|| io::Error::other("its part is no longer here"))?, claim, wanted)
                    .await
            }
            Ask::TimeLink(agents, bytes) => {
                Ok(Answer::LinkTimed(crate::probe::time(&self.agent.dialer, &agents, bytes).await))
            }
            Ask::Probe(agents) => Ok(Answer::Reached(crate::probe::reach(&self.agent.dialer, &agents).await)),
            Ask::TimeProcessor => Ok(crate::checkup::processor().await),
            Ask::TimeDisk => crate::checkup::disk(self.agent.config.dir.clone()).await,
            Ask::Survey(blob) => parts::survey(store, blob).await,
            Ask::KeepReceipt(run, receipt) => parts::keep_receipt(&self.dir(run), receipt).await,
            Ask::KeepPackingList(run, list) => packing::keep(self.logs(run), list).await,
            Ask::PackingLists(run) => {
                let logs = self.logs(run);
                let read = move || packing::lists_in(&logs).flat_map(|(_, list)| list).map(|it| it.seal()).collect();
                Ok(Answer::PackingLists(blocking(read).await))
            }
            Ask::Store(run, place, generation, errand) => {
                if let Errand::Install(_, secret) = errand {
                    self.close(run, Keep::Saves);
                    let (dir, logs) = (self.dir(run), self.logs(run));
                    blocking(move || claim(&dir, &logs, &secret)).await?;
                }
                Dock { run_dir: self.dir(run), place, generation }.run(errand, store).await
            }
            Ask::SeeProbe(place, probe) => match probe.is_seen_in(&place).await.map_err(io::Error::other)? {
                true => Ok(Answer::Held),
                false => Ok(Answer::Torn("it is not there".into())),
            },
            Ask::LastEvents(run) => {
                let logs = self.logs(run);
                Ok(Answer::Log(blocking(move || ledgerline_host::log::last_events(&logs)).await))
            }
            Ask::Log(run, node) => {
                let logs = self.logs(run);
                blocking(move || ledgerline_host::log::read(&logs, node)).await.map(Answer::Log)
            }
        }
    }

    async fn offer(&self, run: RunId, part: PathBuf) -> io::Result<Answer> {
        let offer = self.agent.store.offer(part).await?;
        let blob = offer.blob();
        self.state.lock().hosted.entry(run).and_modify(|hosted| drop(hosted.offers.insert(blob, offer)));
        Ok(Answer::Offered(blob))
    }

    fn tell(&self, news: Up) {
        if let Some(uplink) = &self.state.lock().uplink {
            let _ = uplink.send(news);
        }
    }

    fn hear_supply(self: &Arc<Self>, run: RunId, news: &News) {
        let (asker, report) = match news {
            News::Fetched(blob) => return self.tell(Up::Fetched(*blob)),
            News::StoreAway(url, why) => return self.tell(Up::StoreAway(run, url.clone(), why.clone())),
            News::Report(asker, report) => (*asker, &**report),
        };
        let of = |hosted: &Hosted| Some(hosted.processes.values().find(|(it, _)| Some(it.pid) == asker)?.0.instance);
        let node = self.state.lock().hosted.get(&run).and_then(of);
        node.into_iter().for_each(|node| self.clone().note(run, Event::Report(node, report.clone())));
    }

    /// Adds a line to the run's log, in the name of the node that was last told to start here.
    fn say(self: Arc<Self>, run: RunId, line: String) {
        let newest = self.state.lock().hosted.get(&run).and_then(|hosted| hosted.newest_start);
        newest.into_iter().for_each(|node| self.clone().note(run, Event::Report(node, Report::Note(line.clone()))));
    }

    /// Tells why the nodes that wait for the run's files here can't start.
    fn report_cut_off(self: Arc<Self>, run: RunId, why: &str) {
        let nodes = self.state.lock().hosted.get(&run).map(|hosted| hosted.last_starts.clone()).unwrap_or_default();
        nodes.into_values().for_each(|node| self.clone().note(run, Event::Report(node, Report::CutOff(why.into()))));
    }

    /// Fetches the run's files and lays them out, once a node waits for that.
    fn prepare(self: &Arc<Self>, run: RunId, spec: Arc<Spec>, work: Work, sources: Sources, turns: Turns) -> Preparing {
        let (agent, dir, logs) = (self.agent.clone(), self.dir(run), self.logs(run));
        let (runs, machine) = (Arc::downgrade(self), self.machine.clone());
        let has_cores = agent.config.size.cores > 0;
        let prepare = async move {
            let (mut origin, mut services) = (None, JoinSet::new());
            if work == Work::Program && spec.package.chunk_files.is_some() {
                let runs = runs.clone();
                let tell = move |news| runs.upgrade().into_iter().for_each(|runs| runs.hear_supply(run, &news));
                let supply = Supply::new(agent.clone(), &spec.package, &sources, spec.options.stall_timeout, tell);
                (origin, services) = supply.serve().map(|(origin, services)| (Some(origin), services))?;
            }
            let its_spec = spec.clone();
            let (is_agents_own, earlier) = blocking(move || {
                let package = &its_spec.package;
                (package.runs_on_agents(executable::is), package.pythons.as_ref().and_then(python::Earlier::among))
            })
            .await;
            let needs_copies = work == Work::Program && !(origin.is_some() && is_agents_own);
            let shipped = spec.package.unchecked_files().iter().filter(|file| !file.shared && needs_copies);
            let (relay, Sources { holders, route }) = (agent.store.relay(), sources);
            let fetches =
                shipped.zip(holders.into_iter().chain(std::iter::repeat(Vec::new()))).map(|(file, holders)| {
                    let (agent, runs, relay, route, blob) = (&agent, &runs, &relay, &route, file.blob);
                    let cut_off = move |why: &str| {
                        let why = format!("{}: {why}", file.path.display());
                        runs.upgrade().into_iter().for_each(|runs| runs.report_cut_off(run, &why));
                    };
                    let from_holders = fetch(agent, blob, holders, spec.options.stall_timeout, cut_off);
                    async move {
                        if blocking(move || executable::is(blob)).await
                            || !relay.fetch(blob, route, ROUTE_PATIENCE).await
                        {
                            from_holders.await.map_err(|unready| unready.about(&file.path))?;
                        }
                        runs.upgrade().inspect(|runs| runs.tell(Up::Fetched(blob)));
                        Ok::<_, Unready>(())
                    }
                });
            stream::iter(Vec::from_iter(fetches)).buffered(FETCHES_AT_ONCE).try_collect::<()>().await?;
            let for_python = (agent.clone(), runs.clone(), spec.clone(), dir.join("files"), earlier.clone());
            let lay_out = move || {
                create_durably(&dir).map_err(about(&dir))?;
                claim(&dir, &logs, &spec.secret).map_err(about(&dir))?;
                let files = dir.join("files");
                // Inputs that don't fit must not keep the room that they did get.
                let laid_out = if work == Work::Program {
                    let python = earlier.as_ref().map(|it| &*it.python);
                    spec.package.lay_out(&files, &agent.store, Provided { origin, is_agents_own, python })
                } else {
                    Ok((copier(), Vec::new()))
                };
                let (mut exec, pins) = laid_out.inspect_err(|_| drop(remove_tree(&files)))?;
                // A node that has to go on where there is no GPU does the same tasks on the CPU.
                exec.env.retain(|(name, _)| name != ledgerline_gpu::ENV);
                let gpu = if agent.config.size.gpus > 0 { agent.config.gpu.name() } else { ledgerline_gpu::ABSENT };
                match spec.options.gpu {
                    true => exec.env.push((ledgerline_gpu::ENV.into(), gpu.into())),
                    false => exec.unset.push(ledgerline_gpu::ENV.into()),
                }
                let watch = undeclared::watch(&spec.package, &exec, &pins, &agent.config.dir);
                let reread =
                    Some(copies::reread(&spec.package, &files, &pins, exec.program.as_ref(), &agent.config.name));
                let workplace = Workplace::new(run, files, &dir)?;
                if let Some(runs) = runs.upgrade() {
                    runs.state.lock().hosted.entry(run).and_modify(|hosted| hosted.workplace = Some(workplace));
                }
                // If --cores differs from the machine's count, other work probably shares the cores.
                let has_machine = agent.config.size.cores == Size::of_this_machine().cores;
                let cores = if has_machine { Cores::Spare } else { Cores::Shared };
                let (secret, nodes, settings) = (spec.secret, spec.options.nodes, spec.settings.clone());
                let silence = agent.config.policy.silence;
                let (staging, unshown) = Default::default();
                Ok(Setup {
                    exec,
                    keeper: Some(copier()),
                    pins,
                    reread,
                    watch,
                    services,
                    logs,
                    staging,
                    secret,
                    nodes,
                    cores,
                    settings,
                    silence,
                    unshown,
                })
            };
            let mut setup = blocking(move || turns.while_open(lay_out))
                .await
                .unwrap_or(Err(Unready::Machine("the run has stopped".into())))?;
            if work == Work::Program && has_cores {
                let (agent, runs, spec, files, earlier) = for_python;
                let tell = |line: String| runs.upgrade().into_iter().for_each(|runs| runs.say(run, line.clone()));
                setup = python::equip(setup, (&spec.package, &files), earlier, (&agent, &machine), tell).await?;
            }
            Ok(Arc::new(setup))
        };
        // A machine that runs no tasks need not have what the program needs.
        let blame = move |unready| match unready {
            Unready::Run(why) if !has_cores => Unready::Machine(why),
            unready => unready,
        };
        prepare.map_err(blame).boxed().shared()
    }
}

/// The nodes' folders in a run's, and their saves. It blocks.
fn folders_in(dir: &Path) -> Presence {
    let folders = ledgerline_host::folders(dir);
    let saves_of = |&node: &NodeId| {
        let disk = RealFs::new(ledgerline_host::node_dir(dir, node).join(SAVES_FOLDER));
        saves_on(&disk).into_iter().flatten().map(move |save| (node, save))
    };
    Presence { saves: folders.iter().flat_map(saves_of).collect(), folders, ..Presence::default() }
}

/// What copies a stopped run's save, and what a keeper runs: this agent's own executable. So a repair needs nothing of the run's program,
/// which may be the very thing that no longer starts.
fn copier() -> Exec {
    Exec::of(std::process::Command::new(format!("/proc/{}/exe", std::process::id())).arg("copy-saves"))
}

/// Gets a run's file, asking the leader where it is whenever `sources` fail.
async fn fetch(
    agent: &Agent,
    blob: Blob,
    mut sources: Vec<SocketAddr>,
    patience: Duration,
    cut_off: impl Fn(&str),
) -> Result<(), Unready> {
    let (began, mut client, mut is_held) = (Instant::now(), None, true);
    loop {
        let Err(error) = executable::fetch(&agent.store, blob, &sources).await else { return Ok(()) };
        // These two are all that sources can cause. Any other error is this machine's own.
        if !matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::Other) {
            return Err(error.into());
        }
        if client.is_some() {
            let machine = &agent.config.name;
            let why = format!("{machine} can't reach the machines that hold it ({error})");
            if is_held && began.elapsed() > cut_off_after(patience) {
                cut_off(&why);
            }
            if began.elapsed() > patience && is_held {
                return Err(Unready::Machine(why));
            } else if began.elapsed() > patience {
                return Err(Unready::Run(format!("{machine} could get no copy of it ({error}): {SEND_AGAIN}")));
            }
            sleep(REFETCH).await;
        } else if !sources.is_empty() {
            log(format_args!("can't fetch a file yet: {error}"));
        }
        let client = client.get_or_insert_with(|| agent.client(REFETCH * 10));
        if let Ok(Reply::Located(mut found)) = client.call(&Request::Locate(vec![blob])).await {
            if found.iter().any(|location| location.gone) {
                return Err(Unready::Run(format!("no machine has a copy of it any more: {SEND_AGAIN}")));
            }
            is_held = found.iter().any(|location| !location.holders.is_empty());
            sources = found.pop().map(|location| location.put_on).unwrap_or_default();
        }
    }
}

impl Hosted {
    /// Keeps what a new leader will need to know, and returns what to tell the present one.
    fn note(&mut self, event: Event) -> Vec<Event> {
        self.stopwatch.note(&event);
        let current = |processes: &HashMap<NodeId, (Process, LatestReports)>, instance: &Instance| {
            processes.get(&instance.node).is_some_and(|(process, _)| process.instance == *instance)
        };
        match &event {
            Event::Spawned(process) => {
                drop(self.processes.insert(process.instance.node, (process.clone(), LatestReports::default())))
            }
            Event::Report(instance, report) if current(&self.processes, instance) => {
                self.processes.entry(instance.node).and_modify(|(_, latest)| latest.note(report));
            }
            Event::Exited { instance, .. } if current(&self.processes, instance) => {
                drop(self.processes.remove(&instance.node))
            }
            Event::Report(..) | Event::Exited { .. } | Event::Output(..) => {}
        }
        let is_ending = |report: &_| {
            matches!(report, Report::Computed | Report::Delivered | Report::Failed { .. } | Report::Spoilt(_))
        };
        let other = match event {
            Event::Output(source, line) => {
                self.output.push(source, line);
                None
            }
            other => Some(other),
        };
        if matches!(other, Some(Event::Exited { .. })) || matches!(&other, Some(Event::Report(_, it)) if is_ending(it))
        {
            self.output.make_room();
        }
        let events = self.output.release(Instant::now().into_std()).into_iter().chain(other);
        events.flat_map(|event| self.thinner.pass(event, self.processes.len())).collect()
    }
}
