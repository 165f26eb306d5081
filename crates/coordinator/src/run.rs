//! What every policy looks at and acts on: the run's machines, its nodes and its durable record.

use std::cell::{Cell, OnceCell};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledgerline_core::control::RunLayout;
use ledgerline_core::control::{Counters, Order, Status, TileList};
use ledgerline_core::manifest::Ack;
use ledgerline_core::stamp::scramble;
use ledgerline_core::{Edition, NodeId, Position, Rule, SaveId};

use crate::clock::Clock;
use crate::copies::Question;
use crate::hosts::{Host, Hosts};
use crate::lags::Lags;
use crate::leavers::Leavers;
use crate::losses::Losses;
use crate::missing::each_once;
use crate::nodes::{Node, Nodes, Phase};
use crate::outbox::Outbox;
use crate::pause::{Halt, Pause};
use crate::reach::Reach;
use crate::record::{Assignment, add_counters};
use crate::roster::{Roster, Tiles};
use crate::walks::{Walks, fraction};
use crate::{Action, Cause, Config, Instance, MachineId, Outcome, Record, Time, Voters};

/// Where a node is to restart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Destination {
    /// In its folder, unless its machine is lost.
    Here,
    /// On another machine, if there is one.
    Elsewhere,
    At(MachineId),
}

/// Something that one policy has done, and that others must know of. The coordinator passes it on.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Change {
    /// The first tasks may start.
    Began,
    /// The node's incarnation has been fenced off. If it `loses_work`, that is lost up to `prefix`.
    Restarted {
        node: NodeId,
        loses_work: bool,
        prefix: Position,
    },
    /// A node has been assigned to another machine.
    Moved,
    /// The nodes are to leave a sick machine.
    Sickened,
    /// A machine is shunned for its sickness, or no longer is.
    Reviewed,
    /// A probe has said which machines are cut off.
    Probed,
    /// A node is about to be spawned on this machine.
    Spawning(NodeId, MachineId),
    /// Replay can't work, so all nodes must restart.
    MustRollBack,
    /// What nodes have reported since the save may have come of a damaged input.
    Unvouched,
    /// All nodes that had run have been restarted.
    RolledBack,
    /// A node has been given its first order under this epoch.
    Started,
    /// A node must be told its backups again.
    NeedsBackups(NodeId),
    /// A node has been told its backups.
    BackupsOrdered,
    /// Saves are to go round a machine's disk, or no longer.
    DiskSpared,
    /// Nodes have been told their peers' addresses.
    Introduced,
    SaveAnnounced,
    /// The record names another save to restart from.
    SaveChosen,
    SaveCommitted,
    /// The run has gained or lost processes.
    Resized,
    NewLayout,
    /// The shares change after this position.
    Shifted(Position),
    /// A reshard to new shares keeps failing.
    ReshardFailed,
    /// A node knows of something that the record doesn't.
    RecordIsStale,
    /// The record was stale, and the disks now decide where the run goes on.
    RecordSetAside,
}

pub(crate) struct Run {
    pub config: Config,
    /// Whether the run is stopped, and its nodes only copy its save.
    pub repairs: bool,
    pub clock: Clock,
    pub record: Record,
    pub outbox: Outbox,
    pub hosts: Hosts,
    pub voters: Voters,
    pub reach: Reach,
    pub nodes: Nodes,
    pub lags: Lags,
    pub leavers: Leavers,
    pub losses: Losses,
    /// The failure that it ends with, [unless an input is damaged](crate::blame).
    pub blame: Option<Outcome>,
    pub walks: Walks,
    pub readout: ledgerline_core::control::Readout,
    /// The nodes to spawn, with where and the earliest time.
    pub to_spawn: BTreeMap<NodeId, (Destination, Time)>,
    /// The nodes that are to be moved or stopped after a last save.
    pub to_pause: BTreeSet<NodeId>,
    pub halt: Option<Halt>,
    /// If it must stop although its tasks have all finished: until when it may try to save them.
    pub saves_finished_until: Option<Time>,
    /// The keepers that only lend their disks to a last save, so that nodes can move to their machines.
    pub scouts: NodeId,
    /// The keepers that lend it the disks of [further machines](crate::reserves).
    pub reserves: NodeId,
    /// The parked nodes that are to move to free cores.
    pub returning: Vec<(NodeId, MachineId)>,
    /// When this coordinator took the run on, and how long it then took to begin, if it had not.
    pub taken_on: Time,
    pub start_took: Duration,
    /// How often any node's assignment may have changed.
    pub assignment_edits: u64,
    /// Whether the copies were far enough apart when that was last asked.
    pub last_spread: Cell<Option<(Question, bool)>>,
    /// The record's roster, once it has been needed.
    tiles: OnceCell<Tiles>,
    /// How many nodes have yet to answer the newest probe.
    unprobed: u64,
    changes: Vec<Change>,
    outcome: Option<Outcome>,
}

impl Run {
    pub fn new(config: Config, record: Record, now: Time) -> Self {
        let mut run = Self {
            repairs: false,
            clock: Clock::new(now),
            outbox: Outbox::default(),
            hosts: Hosts::default(),
            voters: Voters::default(),
            reach: Reach::default(),
            nodes: Nodes::new(record.nodes.len(), config.replay_budget),
            lags: Lags::default(),
            leavers: Leavers::new(&record),
            losses: Losses::default(),
            blame: None,
            walks: Walks::default(),
            readout: Default::default(),
            to_spawn: BTreeMap::new(),
            to_pause: BTreeSet::new(),
            halt: None,
            saves_finished_until: None,
            scouts: 0,
            reserves: 0,
            returning: Vec::new(),
            taken_on: now,
            start_took: Duration::ZERO,
            assignment_edits: 0,
            last_spread: Cell::new(None),
            tiles: OnceCell::new(),
            unprobed: 0,
            changes: Vec::new(),
            outcome: None,
            record,
            config,
        };
        run.outbox.tasks_saved = run.record.tasks_saved();
        // The processes that the record names are expected, until their agents say otherwise. Their copies count only
        // once they have reported them to this coordinator.
        for node in run.nodes.ids() {
            let &Assignment { machine: Some(machine), counters, .. } = run.assignment(node) else { continue };
            run.hosts.inherit(node, machine);
            let has_part = run.has_part(node);
            run.nodes.edit(node, |state| {
                (state.phase, state.inherited, state.status.counters) = (Phase::Launching, true, counters);
                state.short_of_copies = has_part;
            });
        }
        run
    }

    pub fn now(&self) -> Time {
        self.clock.now()
    }

    pub fn note(&mut self, change: Change) {
        self.changes.push(change);
    }

    pub fn take_changes(&mut self) -> Vec<Change> {
        std::mem::take(&mut self.changes)
    }

    /// Fresh random bits.
    pub fn draw(&mut self) -> u64 {
        self.config.seed = scramble(self.config.seed);
        self.config.seed
    }

    pub fn has_begun(&self) -> bool {
        self.record.ran_for.is_some()
    }

    /// Whether its nodes run no task for now, since they reshard its save or carry it to other machines.
    pub fn is_rearranging(&self) -> bool {
        self.is_resharding() || self.record.is_moving
    }

    /// How far the program says that it has got. It reports the progress of its walk, which is ahead of its tasks.
    /// A node that is still preparing, as each does after a restart, has no say.
    pub fn progress(&self) -> Option<f64> {
        let of = |status: &Status| {
            Some(
                f64::from(status.progress.filter(|&done| done > 0)?) / 1e6 * (status.prefix + 1) as f64
                    / (status.walked + 1) as f64,
            )
        };
        self.nodes.ids().filter_map(|node| of(&self.nodes[node].status)).min_by(f64::total_cmp)
    }

    /// How far the run has got, from 0 to 1, if that is known.
    pub fn fraction_done(&self) -> Option<f64> {
        fraction(self.walks.end(), self.nodes.tally.tasks_done, self.progress())
    }

    /// How long the whole run will have taken at its mean pace so far. With no better knowledge, it is half done.
    pub fn expected_length(&self) -> Duration {
        let done = self.fraction_done().filter(|&done| done > 0.0).unwrap_or(0.5);
        self.record.ran_for.unwrap_or_default().div_f64(done.clamp(1e-6, 1.0))
    }

    /// Lets the first tasks start, and starts the run's clock.
    pub fn begin(&mut self) {
        if !self.has_begun() {
            self.record.ran_for = Some(Duration::ZERO);
            self.record.voters_at_start = self.voters.clone();
            self.start_took = self.now() - self.taken_on;
            self.outbox.record_changed();
            self.note(Change::Began);
        }
    }

    pub fn edition(&self) -> Edition {
        self.record.edition.unwrap_or(self.config.edition)
    }

    pub fn layout(&self) -> &RunLayout {
        &self.record.layout
    }

    /// Call it only before any node is started under the epoch.
    pub fn set_layout(&mut self, layout: RunLayout) {
        self.grow_to(layout.nodes());
        self.record.layout = layout;
        self.outbox.record_changed();
        self.note(Change::NewLayout);
    }

    /// Whether the save must be rewritten in the run's layout before any task can run.
    pub fn is_resharding(&self) -> bool {
        self.record.save.is_some() && self.record.saved_layout != self.record.layout
    }

    /// Whether the node is one of the layout's. Any other only keeps copies, or serves its folder.
    pub fn is_in_layout(&self, node: NodeId) -> bool {
        node < self.layout().nodes()
    }

    /// Whether the node has the least share there is, for want of cores.
    pub fn is_parked(&self, node: NodeId) -> bool {
        self.layout().share(node) <= RunLayout::LEAST_SHARE
    }

    /// Whether the node has a part in the save.
    pub fn has_part(&self, node: NodeId) -> bool {
        self.record.save.is_some() && node < self.record.saved_layout.nodes()
    }

    /// Whether `count` is all of the layout's nodes.
    pub fn is_all(&self, count: u64) -> bool {
        count == self.layout().nodes().into()
    }

    pub fn all_computed(&self) -> bool {
        self.is_all(self.nodes.tally.computed)
    }

    pub fn all_delivered(&self) -> bool {
        self.is_all(self.nodes.tally.delivered)
    }

    /// Adds processes until there are this many. Says whether it added any.
    pub fn grow_to(&mut self, count: NodeId) -> bool {
        let grows = usize::from(count) > self.record.nodes.len();
        if grows {
            self.resize(count);
        }
        grows
    }

    /// Ends the processes beyond the keepers.
    pub fn shrink(&mut self) {
        let count = self.keepers();
        for node in count..self.nodes.ids().end {
            self.restart(node, Destination::Here);
            self.to_spawn.remove(&node);
            self.hosts.unassign(node, self.machine_of(node));
            self.record.first_incarnation = self.record.first_incarnation.max(self.assignment(node).incarnation);
        }
        if self.has_node(count) {
            self.resize(count);
        }
    }

    fn resize(&mut self, count: NodeId) {
        let new = Assignment { incarnation: self.record.first_incarnation, ..Assignment::default() };
        self.record.nodes.resize(count.into(), new);
        self.assignment_edits += 1;
        self.nodes.resize(count.into());
        self.outbox.record_changed();
        self.note(Change::Resized);
    }

    pub fn assignment(&self, node: NodeId) -> &Assignment {
        &self.record.nodes[usize::from(node)]
    }

    pub fn assignment_mut(&mut self, node: NodeId) -> &mut Assignment {
        self.assignment_edits += 1;
        self.outbox.record_changed();
        &mut self.record.nodes[usize::from(node)]
    }

    pub fn machine_of(&self, node: NodeId) -> Option<MachineId> {
        self.record.machine(node)
    }

    pub fn instance(&self, node: NodeId) -> Instance {
        Instance { epoch: self.record.epoch, node, incarnation: self.assignment(node).incarnation }
    }

    pub fn has_node(&self, node: NodeId) -> bool {
        usize::from(node) < self.record.nodes.len()
    }

    pub fn is_current(&self, instance: Instance) -> bool {
        self.has_node(instance.node) && instance == self.instance(instance.node)
    }

    /// `node 3 on m1`.
    pub fn describe(&self, node: NodeId) -> String {
        match self.machine_of(node) {
            Some(machine) => format!("node {node} on {}", self.hosts.name_of(machine)),
            None => format!("node {node}"),
        }
    }

    /// Whether a good machine other than the node's own could take it. Without a backup, its save would stay behind,
    /// so it then leaves only a machine on which it can run no task.
    pub fn has_elsewhere(&self, node: NodeId) -> bool {
        let is_better = |host: &Host| host.accepts_nodes(self.now()) || self.lacks_cores(node);
        (self.record.save.is_none() || self.keepers() > 1 || self.lacks_cores(node))
            && self.hosts.with_cores().any(|(id, host)| Some(id) != self.machine_of(node) && is_better(host))
    }

    /// Whether the node is on a machine that runs no tasks.
    pub fn lacks_cores(&self, node: NodeId) -> bool {
        self.machine_of(node).is_some_and(|machine| self.hosts[machine].has_no_cores)
    }

    /// Makes the node's machine the last choice for a while.
    pub fn avoid_machine_of(&mut self, node: NodeId) {
        if let Some(machine) = self.machine_of(node) {
            self.hosts.avoid(machine, self.now());
        }
    }

    pub fn order(&mut self, node: NodeId, order: Order) {
        if let Some(machine) = self.machine_of(node) {
            self.outbox.push(Action::Order(machine, self.instance(node), order));
        }
    }

    pub fn broadcast(&mut self, order: Order) {
        self.outbox.push(Action::Broadcast(self.record.epoch, order));
    }

    /// Asks every node for its status. An answer also shows that the node has obeyed all earlier orders.
    pub fn probe(&mut self) {
        self.record.probe += 1;
        self.unprobed = self.nodes.count();
        self.outbox.record_changed();
        self.broadcast(Order::Probe(self.record.probe));
    }

    /// Whether every node has answered the newest probe.
    pub fn is_probed(&self) -> bool {
        self.unprobed == 0
    }

    pub fn set_status(&mut self, node: NodeId, status: Status) {
        if self.nodes[node].status.probe < status.probe && status.probe == self.record.probe {
            self.unprobed = self.unprobed.saturating_sub(1);
        }
        // Counters are stored with the next record, and are not worth one of their own.
        self.record.nodes[usize::from(node)].counters = status.counters;
        self.nodes.edit(node, |state| state.status = status);
    }

    /// Fences off the node's incarnation, and queues the next one.
    pub fn restart(&mut self, node: NodeId, to: Destination) {
        if self.nodes[node].computed && !self.config.rules.on(Rule::FinishedNodesServe) {
            return;
        }
        let now = self.now();
        let queued = self.to_spawn.entry(node).or_insert((to, now));
        if to != Destination::Here {
            queued.0 = to;
        }
        if self.nodes[node].phase == Phase::Unplaced {
            return;
        }
        let had_run = self.may_have_computed(node);
        if let Some(machine) = self.machine_of(node) {
            self.outbox.push(Action::Kill(machine, self.instance(node)));
        }
        self.await_word_of(node);
        let dir = self.nodes[node].dir.clone();
        let lost_prefix = self.nodes[node].furthest_prefix();
        let mut next = Node { dir, lost_prefix, short_of_copies: self.has_part(node), ..Node::default() };
        next.status.counters.tasks_done = self.assignment(node).tasks;
        let old = self.nodes.edit(node, |state| std::mem::replace(state, next));
        add_counters(&mut self.record.retired, &old.status.counters);
        let assignment = self.assignment_mut(node);
        assignment.incarnation = assignment.next_incarnation();
        assignment.counters = Counters::default();
        let loses_work = had_run && old.pause != Pause::Saved;
        self.note(Change::Restarted { node, prefix: old.status.prefix, loses_work });
        self.clock.wake_at(now);
    }

    fn may_have_computed(&self, node: NodeId) -> bool {
        self.nodes[node].may_have_run() && self.is_in_layout(node) && !self.is_rearranging()
    }

    /// The node's process is about to be killed. It is a [leaver](crate::leavers) if it may have used its machine's inputs.
    pub fn await_word_of(&mut self, node: NodeId) {
        let is_leaver = self.config.copies_inputs && self.may_have_computed(node);
        if let Some(machine) = self.machine_of(node).filter(|_| is_leaver) {
            let has_process = self.nodes[node].process.is_some() && self.hosts.is_connected(machine);
            self.leavers.add(self.instance(node), has_process.then_some(machine), self.now());
        }
    }

    /// Restarts all nodes by choice, which counts as no recovery.
    pub fn restart_all(&mut self) {
        self.nodes.ids().for_each(|node| self.restart(node, Destination::Here));
        self.note(Change::RolledBack);
    }

    /// Makes `save`, with each node's acknowledgement in order, the one to restart from.
    pub fn use_save(&mut self, save: SaveId, layout: RunLayout, acks: &[&Ack]) {
        if self.record.tasks_in_save() == self.record.floor() {
            self.record.fallback = self.record.save;
        }
        if let Some(roster) = self.record.roster.committed.take_if(|roster| roster.save == Some(save)) {
            (self.record.roster, self.tiles) = (*roster, OnceCell::new());
        }
        self.forget_save();
        (self.record.save, self.record.saved_layout) = (Some(save), layout);
        // Every node that uses this save gets a new probe number, by which a record from before the save is found to be
        // stale.
        self.probe();
        self.note(Change::SaveChosen);
        for ack in acks {
            let holders = ack.disks.iter().copied().filter(|&disk| disk != ack.node && self.has_node(disk)).collect();
            let assignment = self.assignment_mut(ack.node);
            (assignment.holders, assignment.walked, assignment.tasks) = (holders, ack.walked, ack.tasks);
            self.note_copies(ack.node, &ack.disks);
        }
    }

    /// These disks have the node's part of the save.
    pub fn note_copies(&mut self, node: NodeId, disks: &[NodeId]) {
        let machines = BTreeSet::from_iter(disks.iter().filter_map(|&disk| self.machine_of(disk)));
        if self.has_part(node) && !machines.is_subset(&self.assignment(node).saved_on) {
            self.assignment_mut(node).saved_on.extend(machines);
        }
    }

    /// Puts the nodes' lists of tiles in the record. Call it just before the run begins, or before it uses a new `save`.
    pub fn record_tiles(&mut self, save: Option<SaveId>) {
        if self.is_resharding() {
            self.record.roster = Roster::default();
        }
        let nodes = 0..self.layout().nodes();
        let lacks_roster = save.is_some() && self.record.roster.save != self.record.save && !self.is_resharding();
        let lists = nodes.clone().map(|node| self.nodes.edit(node, |state| std::mem::take(&mut state.tiles))).collect();
        self.update_roster(save, lists);
        self.record.roster.committed = None;
        // A node may save again before its walk is back where it had declared the last tiles of a save that was only found.
        for node in nodes.filter(|_| lacks_roster) {
            match self.nodes.edit(node, |state| state.restored_tiles.take()) {
                Some(tiles) => self.record.roster.add_late(node, tiles),
                None if self.assignment(node).tasks > 0 => _ = self.record.roster.unlisted.insert(node),
                None => {}
            }
        }
    }

    /// Gives a save that was only found on the disks its roster, once all nodes have listed their parts.
    pub fn tiles_restored(&mut self, node: NodeId, save: SaveId, tiles: TileList) {
        if self.record.roster.unlisted.contains(&node) && self.record.roster.save == self.record.save {
            self.record.roster.add_late(node, tiles);
            self.tiles.take();
            return self.outbox.record_changed();
        }
        if self.record.save != Some(save) || self.record.roster.save == Some(save) || self.is_resharding() {
            return;
        }
        self.nodes.edit(node, |state| state.restored_tiles = Some(tiles));
        let nodes = 0..self.layout().nodes();
        if nodes.clone().all(|node| self.nodes[node].restored_tiles.is_some()) {
            let lists = nodes.flat_map(|node| self.nodes.edit(node, |state| state.restored_tiles.take())).collect();
            let committed = self.record.roster.committed.take().unwrap_or_else(|| self.record.roster.clone().into());
            self.update_roster(Some(save), lists);
            (self.record.roster.unlisted, self.record.roster.committed) = (BTreeSet::new(), Some(committed));
            self.outbox.record_changed();
        }
    }

    fn update_roster(&mut self, save: Option<SaveId>, lists: Vec<TileList>) {
        self.record.roster.update(save, lists);
        self.tiles.take();
        self.record.first_reads.clear();
        self.record.nodes.iter_mut().for_each(|assignment| assignment.late_tiles.clear());
    }

    pub fn tiles(&self) -> &Tiles {
        self.tiles.get_or_init(|| self.record.roster.unpack())
    }

    pub fn tiles_of(&self, nodes: impl IntoIterator<Item = NodeId>) -> Vec<String> {
        each_once(nodes.into_iter().flat_map(|node| self.tiles().of(node)).collect())
    }

    pub fn forget_save(&mut self) {
        self.record.save = None;
        for assignment in &mut self.record.nodes {
            (assignment.holders, assignment.walked, assignment.tasks) = (Vec::new(), 0, 0);
            assignment.saved_on.clear();
        }
    }

    /// Has the driver mark what node 0 has printed since the save. Call it before that node is restarted for this.
    pub fn withdraw_lines(&mut self) {
        let mut sound_from = self.instance(0);
        sound_from.incarnation += u32::from(self.nodes[0].may_have_run());
        self.outbox.push_now(Action::Withdraw { since: self.record.save, sound_from });
    }

    pub fn log(&mut self, line: String) {
        if self.outcome.is_none() {
            self.outbox.push_now(Action::Log(line));
        }
    }

    pub fn outcome(&self) -> Option<&Outcome> {
        self.outcome.as_ref()
    }

    pub fn fail(&mut self, error: String) {
        self.end(Outcome::Failed { error, cause: Cause::Other, missing_tiles: Vec::new() });
    }

    pub fn fail_for_tiles(&mut self, error: String, missing_tiles: Vec<String>) {
        self.end(Outcome::Failed { error, cause: Cause::MissingTiles, missing_tiles });
    }

    pub fn end(&mut self, outcome: Outcome) {
        if self.outcome.is_none() {
            self.outbox.push_now(Action::End(outcome.clone()));
            self.outcome = Some(outcome);
        }
    }
}
