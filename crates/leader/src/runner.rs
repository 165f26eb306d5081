//! Driving one run's coordinator. Each run has its own task, so one that is slow or broken holds up no other.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::mem::replace;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;

use futures_util::future::{BoxFuture, OptionFuture, Shared};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use ledgerline_api::{Line, RunId, Standing};
use ledgerline_blobs::{Blob, Disk};
use ledgerline_coordinator::{
    self as coordinator, Ailment, Cause, Coordinator, Event, Instance, MachineId, Outcome, Record, View,
};
use ledgerline_core::control::{Order, Report};
use ledgerline_core::{Incarnation, NodeId, SaveId, TileId};
use ledgerline_host::Command;
use ledgerline_host::drive::{self, Step};
use ledgerline_queue::{Allotment, Demand};
use ledgerline_registry::session::{Down, Opening, Presence, Sources, hold_among};
use ledgerline_registry::store::StoreEdit;
use ledgerline_registry::{Contents, Edit, Ending, Log, Registry, Spec, machine_id};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, MissedTickBehavior};
use tokio_util::task::AbortOnDropHandle;

use super::collection::{Collected, Collection};
use super::early::EarlyParts;
use super::files::{Pinned, attainable, machines_with_cores, required_among};
use super::gate::Gate;
use super::printed::Printed;
use super::sessions::Session;
use super::stints::Stint;
use super::{Leader, Live, TICK, resume, schedule};

/// New lines of a run's log are committed once a second.
const TICKS_A_SECOND: u32 = 4;
/// While the registry's disks are full, the runs share [`Log::BYTES`] of output. Then each commits this much at a time.
const OUTPUT_ON_FULL_DISKS: usize = 1 << 10;
/// Tiles of up to a node's memory divided by this fit in the memory that an agent doesn't offer to runs.
pub const SLIGHT_MEMORY: u64 = 16;

/// The leader's handle on a run under way.
pub struct Active {
    pub demand: Demand,
    /// Where its nodes are, or are going.
    pub placed: Allotment,
    pub view: View,
    pub stint: Stint,
    /// Whether the run is stopped or queued, and its nodes only copy its save.
    pub repairs: bool,
    /// Whether its nodes have finished and hold next to no memory, so that other runs may have their room.
    pub made_way: bool,
    /// Its nodes' parts, once they can all be read on their own machines, until one must be made again.
    pub delivered: Option<Vec<(Blob, MachineId)>>,
    inputs: mpsc::UnboundedSender<Input>,
}

pub enum Input {
    Up(Arc<Session>, Presence),
    Late(MachineId),
    Heard(MachineId),
    Lost(MachineId),
    Draining(MachineId),
    Sick(MachineId, Option<Ailment>),
    /// The machine goes at this time, or earlier if the run has left it.
    Notice(MachineId, Instant),
    Events(MachineId, Vec<ledgerline_host::Event>),
    Move(NodeId, Incarnation),
    Names(Vec<(NodeId, TileId)>, oneshot::Sender<Vec<(TileId, String)>>),
    Cancel,
    /// Save, stop and join the queue again. The text is for the run's log.
    GiveWay(String),
    /// Stop without the save that [`Input::GiveWay`] waits for.
    GiveWayUnsaved,
    /// See [`Event::StopIsOverdue`].
    StopIsOverdue,
    /// Stop at once, and join the queue again. The text is for the run's log.
    Requeue(String),
    /// Stop at once, and fail with this error. The saves stay.
    Fail(String),
}

impl Active {
    pub fn tell(&self, input: Input) {
        let _ = self.inputs.send(input);
    }

    pub fn introduce(&self, session: &Arc<Session>, presence: Presence, registry: &Registry) {
        self.tell(Input::Up(session.clone(), presence));
        if let Some(notice) = session.notice.get() {
            self.tell(Input::Notice(session.id, notice.ends));
        } else if !registry.is_active(session.id) {
            self.tell(Input::Draining(session.id));
        }
    }

    pub fn uses(&self, machine: MachineId) -> bool {
        self.placed.contains_key(&machine) || self.view.machines.contains(&machine)
    }
}

/// Starts to drive a run. It goes on until the run ends, the handle is dropped, or this leader steps down.
///
/// A run that is not under way is driven only to repair its save. Its nodes may then go to any machine in `allotment`.
pub fn launch(
    leader: &Arc<Leader>,
    registry: &Registry,
    id: RunId,
    allotment: &Allotment,
    record: Option<&Record>,
) -> Active {
    let run = &registry.runs[&id];
    let (inputs, queue) = mpsc::unbounded_channel();
    let (spec, now) = (run.spec.clone(), leader.began.elapsed());
    let mut config = spec.options.config(&spec.settings);
    // A new leader must not give up on a machine sooner than an old one would.
    config.patience = config.patience.max(leader.policy.silence);
    let repairs = !run.is_under_way();
    config.edition = run.edition();
    config.machines = machines_needed(registry, run.copies(), repairs);
    (config.copies_inputs, config.has_inputs) = (!repairs, spec.package.has_inputs());
    config.may_write_files = !["tasks", "flood"].into_iter().any(|it| spec.package.is_built_in(it));
    let mut coordinator = match record.cloned().map(|it| it.with_outputs(&spec.package.folders.written)) {
        Some(record) if repairs => Coordinator::repairing(config, record, now),
        record => Coordinator::new(config, record, now),
    };
    if run.may_have_lost_record {
        coordinator.doubt_record();
    }
    registry.members().for_each(|(id, machine)| coordinator.name_machine(id, &machine.profile.name));
    let idle = registry.members().filter(|&(id, _)| !registry.is_active(id));
    idle.for_each(|(id, _)| coordinator.handle(now, Event::MachineDraining(id)));
    let view = coordinator.view(now);
    let (printed, log) = Printed::after(&run.log);
    let changes_count = record.is_some_and(|record| resume::changes_count(record, &spec.options));
    let is_moving = changes_count || record.is_some_and(Record::is_moving);
    let places_nodes = record.is_none() || is_moving || repairs;
    let collection = Arc::new(Collection::new(leader.clone(), id, run));
    let mut runner = Runner {
        leader: leader.clone(),
        id,
        early: EarlyParts::new(leader.clone(), id, collection.clone()),
        gate: Gate::new(leader.clone(), id),
        collection,
        spec,
        coordinator,
        allotment: allotment.clone(),
        repairs,
        is_moving,
        gives_way: false,
        is_cancelled: false,
        failure: None,
        has_store: run.store.is_some(),
        must_probe: !repairs && run.store.as_ref().is_some_and(|store| store.must_probe),
        before_fetch: None,
        awaited: if places_nodes { allotment.keys().copied().collect() } else { HashSet::new() },
        sessions: HashMap::new(),
        opened: HashSet::new(),
        with_processes: HashSet::new(),
        probes: FuturesUnordered::new(),
        persisting: None,
        collecting: None,
        has_met_gap: false,
        logging: None,
        parts: Vec::new(),
        superfluous: BTreeSet::new(),
        log,
        logged_on_full_disks: 0,
        printed,
    };
    let must_fetch = !repairs && run.store.as_ref().is_some_and(|store| store.must_fetch);
    leader.spawn(async move {
        if must_fetch {
            return runner.leader.fetch_first(id, &runner.allotment, queue).await;
        }
        let outcome = AssertUnwindSafe(runner.drive(queue)).catch_unwind().await.unwrap_or_else(|_| {
            let error = "the run's coordinator crashed, which is a bug in Ledgerline: see the leader's log".into();
            Some(Outcome::Failed { error, cause: Cause::Other, missing_tiles: Vec::new() })
        });
        OptionFuture::from(outcome.map(|outcome| runner.end(outcome))).await;
    });
    Active {
        demand: schedule::demand(id, run),
        placed: allotment.clone(),
        view,
        stint: Stint::new(record, changes_count),
        repairs,
        made_way: repairs,
        delivered: None,
        inputs,
    }
}

/// On how many machines a run's saves must be. A repair commits no save, so it makes the copies that the active ones can hold.
pub fn machines_needed(registry: &Registry, copies: usize, repairs: bool) -> u8 {
    let machines = if repairs {
        attainable(registry, copies)
    } else {
        required_among(machines_with_cores(registry), registry, copies)
    };
    machines.min(copies) as u8
}

struct Runner {
    leader: Arc<Leader>,
    id: RunId,
    spec: Arc<Spec>,
    coordinator: Coordinator,
    allotment: Allotment,
    repairs: bool,
    /// Whether its nodes may still be on their way to the machines that were allotted when it went on from a save.
    is_moving: bool,
    /// Whether it joins the queue again once it has stopped, unless its user has cancelled it.
    gives_way: bool,
    is_cancelled: bool,
    /// Why the leader has stopped it for good, if it has.
    failure: Option<String>,
    has_store: bool,
    must_probe: bool,
    /// What to commit, if it gives way so as to fetch from its store.
    before_fetch: Option<StoreEdit>,
    /// The allotted machines not yet known to be up or lost. The nodes are placed once there are none.
    awaited: HashSet<MachineId>,
    /// The session in which the coordinator last heard each machine's inventory.
    sessions: HashMap<MachineId, Arc<Session>>,
    /// The machines that have been sent the run's spec in that session.
    opened: HashSet<MachineId>,
    /// The machines that may have one of the run's processes, to which broadcasts go.
    with_processes: HashSet<MachineId>,
    probes: FuturesUnordered<BoxFuture<'static, Event>>,
    persisting: Option<BoxFuture<'static, ()>>,
    collecting: Option<AbortOnDropHandle<Collected>>,
    /// Whether the run has gone back to its save for exports that no part has. If they still lack, that save has their tasks.
    has_met_gap: bool,
    logging: Option<Shared<BoxFuture<'static, ()>>>,
    collection: Arc<Collection>,
    early: EarlyParts,
    gate: Gate,
    parts: Vec<(Pinned, Contents)>,
    /// The lost early parts that the collected results can do without.
    superfluous: BTreeSet<Blob>,
    /// The lines that have yet to be committed.
    log: Log,
    /// The bytes of log that have been committed since the registry's disks last had room.
    logged_on_full_disks: usize,
    printed: Printed,
}

impl Runner {
    /// Returns the outcome, or `None` if the run has been ended from outside.
    async fn drive(&mut self, mut inputs: mpsc::UnboundedReceiver<Input>) -> Option<Outcome> {
        // A node may have to start outside the allotment, in another zone. This also waits until the launch has introduced
        // all machines.
        self.measure_room();
        let mut ticker = tokio::time::interval(TICK);
        ticker.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut batch, mut ticks) = (Vec::new(), 0_u32);
        loop {
            let deadline = self.coordinator.deadline().filter(|_| self.awaited.is_empty());
            self.gate.begin_check(|| self.early.given_up());
            tokio::select! {
                count = inputs.recv_many(&mut batch, usize::MAX) => {
                    (count > 0).then_some(())?;
                    let machines_change = batch.iter().any(|input| matches!(input, Input::Up(..) | Input::Lost(_)));
                    if batch.iter().any(|input| matches!(input, Input::Up(..))) {
                        self.count_machines();
                    }
                    batch.drain(..).for_each(|input| self.take(input));
                    if machines_change {
                        self.redo_lost_exports();
                    }
                }
                Some(()) = OptionFuture::from(self.persisting.as_mut()) => {
                    self.persisting = None;
                    self.handle(Event::Persisted);
                    self.early.follow_nodes();
                }
                Some(probed) = self.probes.next() => self.handle(probed),
                Some(acks) = self.gate.passed() => acks.into_iter().for_each(|ack| self.handle(ack)),
                Some(collected) = OptionFuture::from(self.collecting.as_mut()) => {
                    self.collecting = None;
                    let collected = collected.expect("a collection neither panics nor is aborted while it is awaited");
                    if let Some(failure) = self.collected(collected) {
                        return Some(failure);
                    }
                }
                Some(()) = OptionFuture::from(self.logging.as_mut()) => self.logging = None,
                () = drive::until(deadline.map(|deadline| self.leader.began + deadline)) => {}
                _ = ticker.tick() => {
                    ticks = ticks.wrapping_add(1);
                    self.redo_lost_exports();
                    self.publish(ticks.is_multiple_of(TICKS_A_SECOND));
                }
            }
            if let Some(outcome) = self.act() {
                return Some(outcome);
            }
        }
    }

    fn handle(&mut self, event: Event) {
        self.coordinator.handle(self.leader.began.elapsed(), event);
    }

    fn view(&self) -> View {
        self.coordinator.view(self.leader.began.elapsed())
    }

    fn take(&mut self, input: Input) {
        match input {
            Input::Up(session, presence) => self.machine_up(session, presence),
            Input::Late(machine) => self.handle(Event::MachineLate(machine)),
            Input::Heard(machine) => self.handle(Event::MachineHeard(machine)),
            Input::Lost(machine) => {
                self.awaited.remove(&machine);
                self.sessions.remove(&machine);
                self.measure_room();
                self.handle(Event::MachineLost(machine));
            }
            Input::Sick(machine, ailment) => self.handle(Event::MachineSick(machine, ailment)),
            Input::Draining(machine) => self.handle(Event::MachineDraining(machine)),
            Input::Notice(machine, ends) => self.handle(Event::MachineOnNotice(machine, ends - Instant::now())),
            Input::Events(machine, events) => {
                for event in events {
                    match event.for_coordinator(machine) {
                        Ok(Event::Spawned(_, process)) if self.must_probe => {
                            self.stop_to_fetch(StoreEdit::Probed(process.software))
                        }
                        Ok(Event::Report(node, Report::Cut(whole_to))) => self.printed.cut(node, whole_to),
                        Ok(Event::Report(_, Report::Sealing(_))) if self.coordinator.has_ended() => {}
                        Ok(Event::Report(node, Report::Sealing(save))) => self.seal(machine, node, save),
                        Ok(event) => self.gate.pass(event).into_iter().for_each(|event| self.handle(event)),
                        Err((source, line)) => self.printed.take(source, line, &mut self.log),
                    }
                }
            }
            Input::Move(node, incarnation) => {
                if self.view().nodes.get(usize::from(node)).is_some_and(|node| node.incarnation == incarnation) {
                    self.handle(Event::Move(node));
                }
            }
            Input::Names(tiles, answer) => _ = answer.send(self.coordinator.tile_names(&tiles)),
            Input::Cancel => {
                self.is_cancelled = true;
                self.awaited.clear();
                self.handle(Event::Cancel);
            }
            Input::GiveWay(_) if self.gives_way => {}
            Input::GiveWay(why) => {
                self.gives_way = true;
                self.note(why);
                self.handle(Event::SaveAndStop);
            }
            Input::Requeue(why) => {
                self.gives_way = true;
                self.note(why);
                self.handle(Event::Cancel);
            }
            Input::Fail(error) => {
                self.failure.get_or_insert(error);
                self.handle(Event::Cancel);
            }
            Input::StopIsOverdue => {
                self.awaited.clear();
                self.handle(Event::StopIsOverdue);
            }
            Input::GiveWayUnsaved => {
                self.note("its save is taking too long, so it will go on from the one before".into());
                self.awaited.clear();
                self.handle(Event::Cancel);
            }
        }
    }

    fn stop_to_fetch(&mut self, edit: StoreEdit) {
        (self.gives_way, self.before_fetch) = (true, Some(edit));
        self.handle(Event::Cancel);
    }

    fn machine_up(
        &mut self,
        session: Arc<Session>,
        Presence { folders, saves, last_starts, processes, output, clock, .. }: Presence,
    ) {
        let (id, name) = (session.id, session.profile.name.clone());
        if let Some((process, _)) = processes.first().filter(|_| self.must_probe) {
            self.stop_to_fetch(StoreEdit::Probed(process.software.clone()));
        }
        if !processes.is_empty() {
            self.with_processes.insert(id);
        }
        output.into_iter().for_each(|(source, line)| self.printed.take(source, line, &mut self.log));
        // The run's other nodes here soon wait for one that replays, so it may borrow their cores.
        let share = self.allotment.get(&id).copied().unwrap_or(0);
        let spare_workers = share.saturating_sub(1) * self.spec.settings.workers;
        self.awaited.remove(&id);
        self.opened.remove(&id);
        let (zone, has_no_cores) = (session.profile.zone_id(), session.profile.size.cores == 0);
        self.sessions.insert(id, session);
        let machine = coordinator::Machine {
            id,
            name,
            zone,
            share,
            has_no_cores,
            spare_workers,
            folders,
            saves,
            last_starts,
            processes,
        };
        clock.into_iter().for_each(|reading| self.handle(Event::Clock(reading)));
        self.handle(Event::MachineUp(machine));
    }

    fn count_machines(&mut self) {
        let is_member = |it: &Registry, id| it.machines.get(&id).is_some_and(|it| it.standing != Standing::Left);
        self.leader.group.peek(|registry| self.coordinator.keep_members(|id| is_member(registry, id)));
        if !self.repairs {
            self.handle(Event::Voters(self.leader.voters_now()));
            let copies = self.spec.options.copies.into();
            self.handle(Event::MachinesNeeded(self.leader.group.peek(|it| machines_needed(it, copies, false))));
        }
    }

    fn measure_room(&mut self) {
        let room = self.leader.live.lock().room_for(self.id);
        room.into_iter().for_each(|(machine, nodes)| self.handle(Event::Room(machine, nodes)));
    }

    /// Commits the lines so far, after those that are on their way.
    fn commit_log(&mut self) {
        let has_news = !self.log.lines.is_empty() || !self.log.verdicts.is_empty();
        if has_news && !self.repairs {
            let (earlier, lines) = (OptionFuture::from(self.logging.take()), self.take_log());
            let commit = self.commit(Edit::Log(self.id, lines));
            self.logging = Some(earlier.then(|_| commit).boxed().shared());
        }
    }

    /// Saved tasks never print again, so node 0 may seal a save only once its lines are committed.
    fn seal(&mut self, machine: MachineId, node: Instance, save: u64) {
        self.printed.seal(node, save, &mut self.log);
        self.commit_log();
        let (logged, session) = (OptionFuture::from(self.logging.clone()), self.sessions.get(&machine).cloned());
        let order = Down::Command(self.id, Command::Order(node, Order::Seal(save)));
        self.leader.spawn(logged.map(|_| _ = session.map(|session| session.send(order))));
    }

    fn note(&mut self, text: String) {
        self.log.push(Line::event(text));
    }

    fn act(&mut self) -> Option<Outcome> {
        if !self.awaited.is_empty() {
            return None;
        }
        for action in self.coordinator.poll(self.leader.began.elapsed()) {
            match action.into() {
                Step::To(machine, command) => self.command(machine, command),
                Step::ToAll(command) => {
                    if let Command::Broadcast(epoch, Order::Save(number)) = command {
                        self.printed.announce(SaveId { epoch, number });
                    }
                    let sessions = self.with_processes.iter().filter_map(|machine| self.sessions.get(machine));
                    sessions.for_each(|session| session.send(Down::Command(self.id, command.clone())));
                }
                Step::Persist(record) if self.repairs => {
                    self.persisting = Some(self.commit(Edit::Repair(self.id, record)));
                }
                Step::Persist(record) => {
                    self.is_moving = resume::changes_count(&record, &self.spec.options) || record.is_moving();
                    let redone = OptionFuture::from(self.early.redone_by(&record).map(|edit| self.commit(edit)));
                    let persist = self.commit(Edit::Record(self.id, record));
                    self.persisting = Some(redone.then(|_| persist).boxed());
                }
                Step::Keep(machine, instance, part) => self.early.keep(machine, instance, part),
                Step::Collect(parts) => {
                    let peak = self.view().counters.peak_memory_bytes;
                    self.make_way(peak <= self.spec.settings.memory / SLIGHT_MEMORY);
                    let to_store = self.has_store.then(|| self.view());
                    let collect = self.collection.clone().collect(parts, self.early.given_up(), to_store);
                    self.collecting = Some(AbortOnDropHandle::new(tokio::spawn(collect)));
                }
                Step::TimeLink(round, machine, partners, bytes) => {
                    let timing = super::reach::time_link(&self.sessions, machine, &partners, bytes);
                    self.probes.push(timing.map(move |speed| Event::LinkTimed(round, machine, speed)).boxed());
                }
                Step::TimeProcessor(machine) => {
                    let timing = super::sick::time_processor(self.sessions.get(&machine).cloned());
                    self.probes.push(timing.map(move |pace| Event::ProcessorTimed(machine, pace)).boxed());
                }
                Step::Probe(round, machine, targets) => {
                    let probe = super::reach::probe(&self.sessions, machine, targets);
                    self.probes.push(probe.map(move |reached| Event::Probed(round, machine, reached)).boxed());
                }
                Step::Withdraw(since, sound_from) => {
                    self.printed.withdraw(since, sound_from, &mut self.log);
                    self.commit_log();
                }
                Step::Sick(machine, ailment) => self.leader.diagnose(machine, ailment),
                Step::Log(text) => self.note(text),
                Step::End(outcome) => return Some(outcome),
            }
        }
        None
    }

    /// Lets the next runs start while this one's results are copied, or takes its room back for a restarted node.
    fn make_way(&self, made_way: bool) {
        self.leader.live.lock().update(self.id, |active| replace(&mut active.made_way, made_way) != made_way);
        if made_way {
            self.leader.requeue.notify_one();
        }
    }

    fn commit(&self, edit: Edit) -> BoxFuture<'static, ()> {
        let leader = self.leader.clone();
        async move { leader.commit(edit).await }.boxed()
    }

    fn command(&mut self, machine: MachineId, command: Command) {
        if matches!(command, Command::Spawn { .. }) && !self.repairs {
            self.make_way(false);
            self.collection.announce(None);
        }
        let Some(session) = self.sessions.get(&machine) else { return };
        if matches!(command, Command::Spawn { .. }) && self.opened.insert(machine) {
            self.with_processes.insert(machine);
            let live = self.leader.live.lock();
            let holders = self.spec.package.shipped().map(|blob| live.sources(blob)).collect();
            let sources = Sources { holders, route: live.route(self.id, machine) };
            let hold = hold_among(live.sessions().map(|it| it.profile.size.cores).fold(0, u32::saturating_add));
            let (spec, age) = (self.spec.clone(), self.coordinator.age(self.leader.began.elapsed()));
            // A keeper on a machine without cores needs neither the program nor its inputs.
            let is_keeper = matches!(command, Command::Spawn { instance, .. } if instance.node >= spec.options.nodes);
            let repairs = self.repairs || is_keeper && session.profile.size.cores == 0;
            session.send(Down::Open(self.id, Opening { spec, repairs, sources, hold, age }));
        }
        session.send(Down::Command(self.id, command));
    }

    /// Says whether the run now goes back to its save. Call it just before a poll, so that no save commits in between.
    fn redo_lost_exports(&mut self) -> bool {
        let saves = || self.coordinator.view(self.leader.began.elapsed()).saves;
        let goes_back = !self.repairs && self.early.needs_redo(saves);
        if goes_back {
            // A collection that is under way would complete the run without them.
            self.collecting = None;
            self.gate.clear();
            self.handle(Event::ExportsLost);
        }
        goes_back
    }

    /// Returns the outcome, if the run can't be completed.
    fn collected(&mut self, collected: Collected) -> Option<Outcome> {
        match collected {
            Collected::Failed(instance, error) => self.handle(Event::CollectFailed(instance, error)),
            _ if self.redo_lost_exports() => {}
            Collected::Whole(parts, superfluous) => {
                (self.parts, self.superfluous) = (parts, superfluous);
                self.handle(Event::Collected);
            }
            Collected::Uncopied(why) => {
                let error = format!("an early export is short of a copy: {why}. Free some space, then resume the run");
                return Some(Outcome::Failed { error, cause: Cause::Other, missing_tiles: Vec::new() });
            }
            Collected::Short(gap) if gap.unread.is_empty() && !replace(&mut self.has_met_gap, true) => {
                self.handle(Event::ExportsLost);
            }
            Collected::Short(gap) => return Some(self.leader.with(|live, registry| live.failure_for(registry, &gap))),
        }
        None
    }

    /// Shows clients and the queue where the run stands.
    fn publish(&mut self, each_second: bool) {
        let view = self.view();
        if self.has_store && !self.repairs && self.leader.with(|live, it| live.can_fetch_again(it, self.id, &view)) {
            self.note("its machines have lost its save, so it is fetched from its store again".into());
            self.stop_to_fetch(StoreEdit::MustFetch(true));
        }
        let mut placed = Some(Allotment::new());
        for node in view.nodes.iter().take(self.spec.options.nodes.into()) {
            placed = placed.zip(node.machine.as_deref()).map(|(mut placed, name)| {
                *placed.entry(machine_id(name)).or_default() += 1;
                placed
            });
        }
        if let Some(placed) = placed.as_mut().filter(|_| self.is_moving) {
            for (&machine, &nodes) in &self.allotment {
                placed.entry(machine).and_modify(|here| *here = nodes.max(*here)).or_insert(nodes);
            }
        }
        self.leader.with(|live, _| {
            self.note_copies(live, &view);
            live.update(self.id, |active| {
                active.stint.note(&view);
                active.view = view;
                placed.is_some_and(|placed| replace(&mut active.placed, placed) != active.placed)
            });
        });
        if each_second {
            self.count_machines();
            self.measure_room();
        }
        if each_second && self.logging.is_none() {
            self.commit_log();
        }
    }

    fn note_copies(&self, live: &mut Live, view: &View) {
        live.note_copies(self.id, view, |machine| Some(self.sessions.get(&machine)?.profile.boot));
    }

    /// The lines to commit. Output must not use up the registry's reserve, which `cancel` and `rm` depend on.
    fn take_log(&mut self) -> Log {
        let (log, voters) = (std::mem::take(&mut self.log), self.leader.voters());
        let runs = self.leader.group.peek(|it| it.runs.values().filter(|run| run.is_under_way()).count());
        let files = &self.leader.live.lock().files;
        let with_room = voters.iter().filter(|voter| !files.disk(voter.id).is_some_and(Disk::is_full)).count();
        if 2 * with_room > voters.len() {
            self.logged_on_full_disks = 0;
            return log;
        }
        let share = (Log::BYTES / runs.max(1)).saturating_sub(self.logged_on_full_disks);
        let log = log.thinned(share.max(OUTPUT_ON_FULL_DISKS));
        self.logged_on_full_disks += log.bytes();
        log
    }

    async fn end(mut self, mut outcome: Outcome) {
        // After a crash, the view may be what crashed.
        let view = std::panic::catch_unwind(AssertUnwindSafe(|| self.view())).unwrap_or_default();
        self.note_copies(&mut self.leader.live.lock(), &view);
        if self.repairs {
            return self.leader.repair_ended(self.id, &outcome);
        }
        if let Some(error) = self.failure.take().filter(|_| outcome == Outcome::Cancelled && !self.is_cancelled) {
            (outcome, self.gives_way) =
                (Outcome::Failed { error, cause: Cause::Other, missing_tiles: Vec::new() }, false);
        }
        OptionFuture::from(self.logging.take()).await;
        let fetches = matches!(self.before_fetch, Some(StoreEdit::MustFetch(_)));
        if let Some(edit) = self.before_fetch.take() {
            self.leader.commit(Edit::Store(self.id, edit)).await;
        }
        if let Some(redone) = self.early.redone().filter(|_| outcome == Outcome::Complete) {
            self.leader.commit(redone).await;
        }
        if outcome == Outcome::Complete && !self.superfluous.is_empty() {
            self.leader.commit(Edit::Superfluous(self.id, std::mem::take(&mut self.superfluous))).await;
        }
        self.printed.finish(outcome != Outcome::Complete && (self.is_cancelled || !self.gives_way), &mut self.log);
        if let Outcome::Failed { error, cause, .. } = &mut outcome {
            let stored = self.leader.group.peek(|it| it.runs.get(&self.id)?.stored());
            if let Some(stored) = stored.filter(|_| *cause == Cause::MissingTiles) {
                *error +=
                    &format!(". If you repeat its `submit`, it goes on from the {} tasks in its store", stored.tasks);
            }
            self.note(format!("{}: {error}", Line::FAILURE));
        }
        let (pinned, contents): (Vec<_>, _) = std::mem::take(&mut self.parts).into_iter().unzip();
        let (requeues, log) = (outcome == Outcome::Cancelled && self.gives_way && !self.is_cancelled, self.take_log());
        let ending = Ending { contents, ..Ending::new(outcome, view, pinned.iter().map(|part| part.blob).collect()) };
        self.leader
            .commit(if requeues && fetches {
                Edit::Log(self.id, log)
            } else if requeues {
                Edit::Requeue(self.id, ending.view.into(), log)
            } else {
                Edit::End(self.id, ending.into(), log)
            })
            .await;
        drop(pinned);
        if let Some(collecting) = self.collecting.take() {
            collecting.abort();
            let _ = collecting.await;
        }
        self.early.tasks.shutdown().await;
        self.collection.delete_leftovers();
        self.leader.live.lock().files.touch();
        if requeues && fetches { self.leader.relaunch(self.id, &self.allotment) } else { self.leader.retire(self.id) }
    }
}
