//! The node, which passes each input to the part that it concerns.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_core::control::{Order, Pace, Peer, Report, Start, Variable};
use ledgerline_core::engine::{self, Ticket, Work};
use ledgerline_core::job::Outputs;
use ledgerline_core::manifest::Cut;
use ledgerline_core::{Incarnation, NodeId, SaveId, TileId};
use ledgerline_saves::{Caller, Store};

use crate::hold::Hold;
use crate::lead::Lead;
use crate::links::Links;
use crate::names::Names;
use crate::outbox::Outbox;
use crate::phases::Phase;
use crate::program::Program;
use crate::saves::Saves;
use crate::status::Reporting;
use crate::{Action, ChannelId, Config, DiskDone, DiskJob, Engine, Gauges, Input, Named, Outcome, Timer, faults};

/// One start of one node. `K` is a kernel, which the node only stores and hands back.
pub struct Node<K> {
    pub(crate) config: Config,
    /// Until the save is restored, it is an empty one that takes no cuts.
    pub(crate) engine: Engine<K>,
    pub(crate) links: Links,
    pub(crate) saves: Saves,
    pub(crate) phase: Phase,
    pub(crate) start: Option<Start>,
    /// Whether [`Order::Go`] has come.
    pub(crate) go: bool,
    /// Whether [`Order::Pause`] is in force. It may come before the engine that it is for.
    pub(crate) is_paused: bool,
    pub(crate) program: Program,
    pub(crate) hold: Hold,
    pub(crate) lead: Lead,
    pub(crate) names: Names,
    /// What is known of the program's variables, from this start and from the save that it began with.
    pub(crate) variables: Arc<BTreeMap<String, Variable>>,
    workers: u32,
    /// Pieces of work that have started and not finished.
    pub(crate) running: u32,
    pub(crate) reporting: Reporting,
    pub(crate) out: Outbox,
}

impl<K: Named> Node<K> {
    /// A node on this disk. It reports [`Report::Up`], and its walker waits for [`Order::Start`].
    ///
    /// The node itself calls only those of the store's methods that do no I/O. The others run in [`DiskJob`]s.
    pub fn new(config: Config, store: Arc<Store>, gauges: Arc<Gauges>) -> Self {
        let mut out = Outbox::default();
        let remains = store.remains();
        if !remains.is_empty() {
            out.report(Report::Remains(remains));
        }
        out.report(Report::Up(store.acks()));
        Self {
            engine: Engine::new(config.engine.clone(), u64::MAX),
            links: Links::new(&config.engine),
            saves: Saves::new(&config, store),
            phase: Phase::Unstarted,
            start: None,
            go: false,
            is_paused: false,
            program: Program::new(),
            hold: Hold::default(),
            lead: Lead::new(config.engine.window),
            names: Names::default(),
            variables: Arc::default(),
            workers: config.workers + config.borrowed_workers,
            running: 0,
            reporting: Reporting::new(gauges, &mut out),
            out,
            config,
        }
    }

    /// Takes in something that has happened.
    pub fn handle(&mut self, input: Input<K>) {
        match input {
            Input::Order(order) => self.obey(order),
            Input::Timer(Timer::Status) => self.look_at_status(),
            Input::Timer(Timer::Link(peer, time_out)) => self.links.forgive(peer, time_out),
            Input::Timer(Timer::Restore) => self.restore(),
            Input::Timer(Timer::Copy(job)) => self.saves.copy_is_due(job),
            Input::Timer(Timer::Room(wait)) => self.saves.stop_waiting_for_room(wait, &mut self.out),
            Input::Disk(done) => self.disk_done(done),
            Input::Conversed(channel, outcome) => {
                self.saves.channels.close(channel);
                self.conversed(outcome);
            }
            Input::Offered(session, save) => self.saves.offered(session, save, &mut self.out),
            Input::SessionEnded(session) => self.saves.channels.close(session),
            Input::KernelFailed(report) => self.out.exit_with(report),
        }
        self.saves.advance(&mut self.out);
    }

    /// The next thing for the driver to do. Call it after every other call, until it returns nothing.
    #[inline]
    pub fn poll(&mut self) -> Option<Action> {
        while let Some(action) = self.engine.poll_action() {
            self.serve_engine(action);
        }
        self.wake_walker_if_due();
        self.out.pop()
    }

    /// How many tasks may run at once. It falls when the borrowed workers are due back.
    #[inline]
    pub fn workers(&self) -> u32 {
        self.workers
    }

    /// Starts a worker's next piece of work, if any can start. Even when none can, actions and messages may be due.
    #[inline]
    pub fn next_work(&mut self) -> Option<Work<K>> {
        let work = self.engine.next_work();
        self.running += u32::from(work.is_some());
        work
    }

    /// Takes the outputs of finished work, and the time that its kernel took.
    #[inline]
    pub fn finish(&mut self, ticket: Ticket, outputs: Outputs, kernel_time: Duration) {
        self.running -= 1;
        self.reporting.kernel_time += kernel_time;
        self.engine.finish(ticket, outputs);
    }

    /// Adds time that a worker has spent on a part of another's task.
    pub fn note_kernel_time(&mut self, time: Duration) {
        self.reporting.kernel_time += time;
    }

    /// Adds a sample of how fast kernels run.
    pub fn note_pace(&mut self, sample: Pace) {
        self.reporting.pace += sample;
    }

    /// Adds a part of kernels that are still running. Leave its time out when they [finish](Node::finish).
    pub fn note_open_kernels(&mut self, part: Pace) {
        self.reporting.pace += part;
        self.reporting.kernel_time += Duration::from_nanos(part.nanos);
    }

    /// Sets `bytes` of the memory bound aside for an audit, if they are free.
    pub fn borrow_memory(&mut self, bytes: u64) -> bool {
        self.engine.borrow(bytes)
    }

    /// Returns what [`Node::borrow_memory`] set aside.
    pub fn return_memory(&mut self, bytes: u64) {
        self.engine.give_back(bytes);
    }

    /// The engine, for a driver to see how much work there is.
    #[inline]
    pub fn engine(&self) -> &Engine<K> {
        &self.engine
    }

    /// The name of one of this node's tiles.
    pub fn name_of(&self, tile: TileId) -> Option<&str> {
        self.names.of(tile)
    }

    /// A peer of this epoch has connected to ask about saves. The store answers its requests.
    pub fn open_session(&mut self, peer: NodeId, incarnation: Incarnation) -> ChannelId {
        self.saves.channels.open_session(peer, incarnation)
    }

    /// Who the store is to take that peer for. An understudy counts as one of another epoch, which may read, but neither writes
    /// nor fences anyone off.
    pub fn caller(&self, node: NodeId, incarnation: Incarnation) -> Caller {
        let epoch = self.config.me.epoch;
        Caller {
            epoch: if self.links.knows_as_understudy(node, incarnation) { !epoch } else { epoch },
            node,
            incarnation,
        }
    }

    /// Where a conversation is to dial `peer`, unless it is not to. From now on, it is hung up if that peer moves.
    pub fn route(&mut self, conversation: ChannelId, peer: NodeId) -> Option<Peer> {
        self.saves.channels.route(conversation, peer)
    }

    fn obey(&mut self, order: Order) {
        match order {
            Order::Peers(peers) => {
                self.saves.learn(&peers, &mut self.out);
                peers.into_iter().for_each(|peer| self.learn(peer));
            }
            Order::Understudies(cast) => self.learn_of_understudies(&cast),
            Order::Start(start) => self.begin(start),
            Order::Go => {
                (self.go, self.is_paused) = (true, false);
                self.engine.unpause();
            }
            Order::Pause => {
                self.is_paused = true;
                self.engine.pause();
            }
            Order::Backups { backups, spares_own_disk, ticket } => {
                self.saves.duties.backups(backups, spares_own_disk, ticket)
            }
            Order::Save(number) if matches!(self.phase, Phase::Resharding(_)) => self.reshard_as(number),
            Order::Save(number) => self.engine.cut(number),
            Order::Abandoned { after, before } => self.saves.abandoned(after, before),
            Order::Settled(needed) => self.saves.settled(needed),
            Order::Committed(save) => self.committed(save),
            Order::Name(tiles) => {
                let names = tiles.into_iter().filter_map(|tile| Some((tile, self.name_of(tile)?.to_owned())));
                self.out.report(Report::Names(names.collect()));
            }
            // The driver writes the early parts, and holds a seal back for them and for the agent's word. It also asks for choices.
            Order::Kept(..) | Order::Seal(_) | Order::Chosen(_) => {}
            Order::Vouch(round) => self.out.report(Report::Vouched(round)),
            Order::Probe(number) => self.answer_probe(number),
            Order::CheckUp(round) => self.out.push(Action::CheckUp(round)),
            Order::Hold => self.hold(),
            Order::Release(layout) => self.release(layout),
        }
    }

    fn committed(&mut self, save: SaveId) {
        self.saves.committed(save);
        if save.epoch == self.config.me.epoch {
            self.engine.committed(save.number);
            self.names.committed(save.number);
        }
        if self
            .start
            .as_ref()
            .is_some_and(|start| start.save != Some(save) && self.engine.prefix() >= start.lost_prefix)
        {
            self.workers = self.config.workers;
        }
    }

    #[cold]
    fn serve_engine(&mut self, action: engine::Action<K, Arc<ledgerline_saves::Spilled>>) {
        match action {
            engine::Action::Spill(pin, buffer) => self.out.push(Action::Disk(DiskJob::Spill(pin, buffer))),
            engine::Action::Load(pin, place) => self.out.push(Action::Disk(DiskJob::Unspill(pin, place))),
            // The run has gone on without it, and two processes must not both write a node's part of one save.
            engine::Action::Save { .. } if self.links.is_understudy() => self.out.push(Action::Exit),
            engine::Action::Save { number, cut, whole_to, items } => {
                if self.config.engine.me == 0 {
                    self.out.report(Report::Cut(whole_to));
                }
                self.out.report(self.names.list(Some(number), items.iter().map(|(item, _)| (item.name, item.bytes))));
                let (layout, variables) = (Some(self.started().layout.clone()), self.variables.clone());
                self.saves.write(number, Cut { layout, variables, ..cut }, items);
                self.saves.advance(&mut self.out);
            }
            engine::Action::Gone { owner, name } => self.out.report(Report::Gone { owner, tile: name.tile }),
            engine::Action::Fault(fault) => self.out.report(faults::explain(fault, &self.config.engine)),
        }
    }

    fn disk_done(&mut self, done: DiskDone<K>) {
        match done {
            DiskDone::Spilled(pin, place) => self.engine.spilled(pin, place),
            DiskDone::Unspilled(pin, buffer) => self.engine.loaded(pin, buffer),
            DiskDone::SpillFailed(pin, error) => {
                if !pin.is_some_and(|pin| self.engine.spill_failed(pin)) {
                    self.out.exit_with(self.config.disk_failure("use the spill file", error));
                }
            }
            DiskDone::Loaded(manifest, engine) => self.loaded(&manifest, engine),
            DiskDone::Written(writing, pins) => {
                pins.into_iter().for_each(|pin| self.engine.release(pin));
                self.saves.written(writing, &mut self.out);
            }
            DiskDone::Sealed(save, outcome) => self.saves.sealed(save, outcome),
            DiskDone::Staged(save, outcome) => self.saves.duties.written(save.number, outcome),
            DiskDone::Deleted => self.saves.deleted(),
        }
    }

    fn conversed(&mut self, outcome: Outcome) {
        let reshards = matches!(self.phase, Phase::Resharding(_));
        match outcome {
            Outcome::Copied(job, outcome) => self.saves.duties.copied(job, outcome),
            Outcome::Repaired => self.saves.repaired(),
            Outcome::Restored(outcome) => self.restored(outcome),
            Outcome::Gathered(number, outcome) => self.gathered(number, outcome),
            Outcome::Borrowed(manifests) if reshards => self.borrowed_for_reshard(manifests),
            Outcome::Fetched(bytes) if reshards => self.fetched_for_reshard(bytes),
            Outcome::Borrowed(manifests) => self.borrowed(manifests),
            Outcome::Fetched(bytes) => self.fetched(bytes),
        }
    }
}
