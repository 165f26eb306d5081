//! The coordinator's state, and the order in which it takes its decisions.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_core::NodeId;
use ledgerline_core::control::Order;
use ledgerline_core::stamp::scramble;

use crate::deadlock::Deadlock;
use crate::hosts::Host;
use crate::names::Names;
use crate::nodes::{History, Nodes};
use crate::outbox::Outbox;
use crate::partition::Partition;
use crate::record::Seat;
use crate::recovery::Recovery;
use crate::saves::Saves;
use crate::stall::Stall;
use crate::survey::Survey;
use crate::walks::Walks;
use crate::{Action, Cause, Config, Event, Instance, MachineId, Outcome, Record, Time};

/// One run's state machine. See the [crate's documentation](crate).
pub struct Coordinator {
    pub(crate) config: Config,
    pub(crate) now: Time,
    pub(crate) record: Record,
    pub(crate) outbox: Outbox,
    pub(crate) hosts: BTreeMap<MachineId, Host>,
    pub(crate) nodes: Nodes,
    pub(crate) history: Vec<History>,
    /// How the node that ended last did so, and its last line of output, if it had any.
    pub(crate) last_words: Option<(String, String)>,
    pub(crate) recovery: Recovery,
    pub(crate) survey: Survey,
    pub(crate) saves: Saves,
    pub(crate) stall: Stall,
    pub(crate) partition: Partition,
    pub(crate) deadlock: Deadlock,
    pub(crate) walks: Walks,
    pub(crate) names: Names,
    /// How many nodes have yet to answer the newest probe.
    pub(crate) unprobed: u64,
    /// The time up to which `Record::ran_for` counts.
    timed_until: Time,
    /// When the last task ended, unless work has been lost since.
    pub(crate) computed_at: Option<Time>,
    /// Whether the nodes have been asked for their final counters, and then for their parts.
    pub(crate) counting: bool,
    pub(crate) collecting: bool,
    pub(crate) outcome: Option<Outcome>,
    deadline: Option<Time>,
}

impl Coordinator {
    /// Starts a run, or takes one over. Without a record, the nodes' disks say which save to begin from, if any.
    ///
    /// Send [`Event::MachineUp`] for the machines at hand before the first [`poll`](Self::poll), which places the nodes.
    pub fn new(config: Config, record: Option<Record>, now: Time) -> Self {
        let record = record.filter(|record| record.seats.len() == usize::from(config.nodes));
        let resumed = record.is_some();
        let mut run = Self {
            now,
            record: record
                .unwrap_or_else(|| Record { seats: vec![Seat::default(); config.nodes.into()], ..Record::default() }),
            outbox: Outbox::default(),
            hosts: BTreeMap::new(),
            nodes: Nodes::new(config.nodes, config.replay_budget),
            history: (0..config.nodes).map(|_| History::default()).collect(),
            last_words: None,
            recovery: Recovery::default(),
            survey: Survey::default(),
            saves: Saves::new(now),
            stall: Stall::default(),
            partition: Partition::default(),
            deadlock: Deadlock::default(),
            walks: Walks::default(),
            names: Names::default(),
            unprobed: 0,
            timed_until: now,
            computed_at: None,
            counting: false,
            collecting: false,
            outcome: None,
            deadline: Some(now),
            config,
        };
        run.outbox.tasks_saved = run.record.tasks_saved();
        if resumed {
            (run.survey.inherited, run.survey.unchecked) = (run.record.announced, true);
            let random = run.draw();
            run.saves.leap(random);
            run.inherit_nodes();
        } else {
            run.draw_epoch();
        }
        run
    }

    /// Takes note of an event. Its work does not grow with the number of nodes.
    pub fn handle(&mut self, now: Time, event: Event) {
        if self.outcome.is_some() {
            return;
        }
        self.now = now;
        match event {
            Event::MachineUp(machine) => self.machine_up(machine),
            Event::MachineLost(machine) => self.machine_lost(machine),
            Event::MachineDraining(machine) => self.machine_draining(machine),
            Event::Room(machine, nodes) => self.hosts.entry(machine).or_default().room = Some(nodes),
            Event::Spawned(machine, process) => self.spawned(machine, process),
            Event::Exited { instance, signalled, how, crash } => self.exited(instance, signalled, &how, crash),
            Event::Report(instance, report) => self.report(instance, report),
            Event::Persisted => self.outbox.persisted(),
            Event::Collected => self.end(Outcome::Complete),
            Event::CollectFailed(instance, error) if self.is_current(instance) => self.broken(instance.node, &error),
            Event::Move(node) if node < self.config.nodes => self.move_on_request(node),
            Event::CollectFailed(..) | Event::Move(_) => {}
            Event::Cancel => self.end(Outcome::Cancelled),
        }
    }

    /// Decides what follows from the events so far and from the time, and returns what to do.
    pub fn poll(&mut self, now: Time) -> Vec<Action> {
        self.now = now;
        self.deadline = None;
        self.give_up_on_unheard_hosts();
        // Any of their nodes may show that the record is old, which a newer record would hide.
        if !self.recovery.unheard.is_empty() && self.outcome.is_none() {
            return self.outbox.drain_ready();
        }
        let steps: [fn(&mut Self); 10] = [
            Self::tend_partition,
            Self::tend_stall,
            Self::tend_deadlock,
            Self::tend_hosts,
            Self::recover,
            Self::start_nodes,
            Self::go,
            Self::confirm_save,
            Self::tend_saves,
            Self::collect,
        ];
        for step in steps {
            if self.outcome.is_none() {
                step(self);
            }
        }
        self.record.ran_for = self.ran_for(now);
        self.timed_until = now;
        if self.outcome.is_some() {
            self.outbox.close();
        }
        self.outbox.drain(|| self.record.clone())
    }

    /// When [`poll`](Self::poll) is next due if no event comes first. Polling more often is harmless.
    pub fn deadline(&self) -> Option<Time> {
        self.deadline.filter(|_| self.outcome.is_none())
    }

    /// Whether `time` has come. If not, a poll is due then.
    pub(crate) fn due(&mut self, time: Time) -> bool {
        if time > self.now {
            self.wake_at(time);
        }
        time <= self.now
    }

    pub(crate) fn wake_at(&mut self, time: Time) {
        self.deadline = Some(self.deadline.map_or(time, |deadline| deadline.min(time)));
    }

    pub(crate) fn ran_for(&self, now: Time) -> Option<Duration> {
        let until = self.computed_at.unwrap_or(if self.outcome.is_some() { self.now } else { now });
        Some(self.record.ran_for? + until.saturating_sub(self.timed_until))
    }

    /// Lets the first tasks start, and starts the run's clock.
    pub(crate) fn begin(&mut self) {
        if self.record.ran_for.is_none() {
            self.record.ran_for = Some(Duration::ZERO);
            self.timed_until = self.now;
            self.saves.begin(self.now);
            self.outbox.record_changed();
        }
    }

    fn go(&mut self) {
        if self.record.ran_for.is_none() && self.nodes.tally.ready == self.nodes.count() {
            self.begin();
            // A new leader that missed this would only say it again, so the run need not wait for the record.
            self.outbox.push_now(Action::Broadcast(self.record.epoch, Order::Go));
        }
    }

    fn collect(&mut self) {
        if self.collecting || !self.nodes.all_computed() {
            return;
        }
        // A node goes on sending after its own last task, so its counters are final only once all have finished.
        if !std::mem::replace(&mut self.counting, true) {
            self.probe();
        }
        if self.unprobed == 0 && self.nodes.tally.delivered == self.nodes.count() {
            self.collecting = true;
            let parts = self.nodes.ids().filter_map(|node| Some((self.seat(node).machine?, self.instance(node))));
            self.outbox.push(Action::Collect(parts.collect()));
        }
    }

    /// Fresh random bits.
    pub(crate) fn draw(&mut self) -> u64 {
        self.config.seed = scramble(self.config.seed);
        self.config.seed
    }

    pub(crate) fn draw_epoch(&mut self) {
        self.record.epoch = self.draw();
        self.record.announced = 0;
        (self.survey.epoch_unused, self.survey.inherited, self.survey.unchecked) = (true, 0, false);
        self.outbox.record_changed();
    }

    pub(crate) fn seat(&self, node: NodeId) -> &Seat {
        &self.record.seats[usize::from(node)]
    }

    pub(crate) fn seat_mut(&mut self, node: NodeId) -> &mut Seat {
        self.outbox.record_changed();
        &mut self.record.seats[usize::from(node)]
    }

    pub(crate) fn instance(&self, node: NodeId) -> Instance {
        Instance { epoch: self.record.epoch, node, incarnation: self.seat(node).incarnation }
    }

    pub(crate) fn is_current(&self, instance: Instance) -> bool {
        instance.node < self.config.nodes && instance == self.instance(instance.node)
    }

    pub(crate) fn order(&mut self, node: NodeId, order: Order) {
        if let Some(machine) = self.seat(node).machine {
            self.outbox.push(Action::Order(machine, self.instance(node), order));
        }
    }

    pub(crate) fn broadcast(&mut self, order: Order) {
        self.outbox.push(Action::Broadcast(self.record.epoch, order));
    }

    /// Asks every node for its status. An answer also shows that the node has obeyed all earlier orders.
    pub(crate) fn probe(&mut self) {
        self.record.probe += 1;
        self.unprobed = self.nodes.count();
        self.outbox.record_changed();
        self.broadcast(Order::Probe(self.record.probe));
    }

    pub(crate) fn log(&mut self, line: String) {
        if self.outcome.is_none() {
            self.outbox.push_now(Action::Log(line));
        }
    }

    pub(crate) fn fail(&mut self, error: String) {
        self.end(Outcome::Failed { error, cause: Cause::Other, missing_tiles: Vec::new() });
    }

    pub(crate) fn end(&mut self, outcome: Outcome) {
        if self.outcome.is_none() {
            self.outbox.push_now(Action::End(outcome.clone()));
            self.outcome = Some(outcome);
        }
    }
}

/// `base` doubled `times` times, short of overflow.
pub(crate) fn doubled(base: Duration, times: u32) -> Duration {
    base * (1 << times.min(10))
}

/// The first few of `items`, for a message.
pub(crate) fn some_of<T: ToString>(items: impl IntoIterator<Item = T>) -> String {
    const SHOWN: usize = 8;
    let mut items = items.into_iter();
    let shown: Vec<String> = items.by_ref().take(SHOWN).map(|item| item.to_string()).collect();
    match items.count() {
        0 => shown.join(", "),
        more => format!("{} and {more} more", shown.join(", ")),
    }
}
