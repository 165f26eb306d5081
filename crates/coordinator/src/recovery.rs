//! Restarting nodes: one at a time for replay, or all of them for a roll-back.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use ledgerline_core::control::{Counters, Order, Peer, Start};
use ledgerline_core::{NodeId, Rule};

use crate::hosts::Host;
use crate::nodes::{Life, Phase};
use crate::{Action, Coordinator, MachineId, Time, placement};

/// Where a node is to restart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Destination {
    /// In its folder, unless its machine is lost.
    Here,
    /// On another machine, if there is one.
    Elsewhere,
    At(MachineId),
}

#[derive(Default)]
pub(crate) struct Recovery {
    /// Whether the nodes have been given their first machines.
    pub placed: bool,
    /// The nodes to spawn, with where and the earliest time.
    pub waiting: BTreeMap<NodeId, (Destination, Time)>,
    /// Whether a node that had run has been lost since the last poll.
    work_lost: bool,
    /// Whether replay is known not to work.
    pub must_roll_back: bool,
    /// The running nodes that must be told their backups, which makes them copy the committed save.
    pub to_copy: BTreeSet<NodeId>,
    /// Whether an agent has reconnected, so that its nodes may have missed broadcasts.
    pub repeat_orders: bool,
    /// Whether a node has moved since backups were last checked.
    moved: bool,
    pub hosts_changed: bool,
    /// The machines that the record names and that this leader has yet to hear of.
    pub unheard: BTreeSet<MachineId>,
    pub unheard_until: Time,
    /// Rises whenever a task gets further than ever before.
    pub advances: u64,
}

/// Adds one incarnation's counters to a run's.
pub(crate) fn add_counters(total: &mut Counters, part: &Counters) {
    total.tasks_executed += part.tasks_executed;
    total.transfers += part.transfers;
    total.transfer_bytes += part.transfer_bytes;
    total.backup_bytes += part.backup_bytes;
    total.busy_micros += part.busy_micros;
    total.peak_receive_bytes = total.peak_receive_bytes.max(part.peak_receive_bytes);
    total.peak_memory_bytes = total.peak_memory_bytes.max(part.peak_memory_bytes);
}

impl Coordinator {
    /// Fences off the node's incarnation, and queues the next one.
    pub(crate) fn restart(&mut self, node: NodeId, to: Destination) {
        if self.nodes[node].computed && !self.config.rules.on(Rule::FinishedNodesServe) {
            return;
        }
        let entry = self.recovery.waiting.entry(node).or_insert((to, self.now));
        if to != Destination::Here {
            entry.0 = to;
        }
        if self.nodes[node].phase == Phase::Unplaced {
            return;
        }
        if let Some(machine) = self.seat(node).machine {
            self.outbox.push(Action::Kill(machine, self.instance(node)));
        }
        let mut next = Life { short_of_copies: self.record.save.is_some(), ..Life::default() };
        next.status.counters.tasks_done = self.seat(node).tasks;
        let old = self.nodes.edit(node, |life| std::mem::replace(life, next));
        self.recovery.work_lost |= old.may_have_run();
        add_counters(&mut self.record.retired, &old.status.counters);
        let seat = self.seat_mut(node);
        seat.incarnation += 1;
        seat.counters = Counters::default();
        (self.computed_at, self.counting, self.collecting) = (None, false, false);
        self.saves.interrupt();
        self.partition.forget(node);
        self.deadlock.disturb();
        self.wake_at(self.now);
    }

    /// Restarts all nodes under a new epoch, so that nothing said under the old one counts.
    pub(crate) fn renew_epoch(&mut self) {
        for node in self.nodes.ids() {
            self.restart(node, Destination::Here);
        }
        self.draw_epoch();
    }

    /// Chooses between replay and roll-back, and spawns the nodes that wait.
    pub(crate) fn recover(&mut self) {
        let can_replay = self.config.replay_budget > 0 && !self.config.force_roll_back;
        let lost = take(&mut self.recovery.work_lost);
        let roll_back =
            take(&mut self.recovery.must_roll_back) || lost && (!can_replay || self.nodes.tally.replay_broken > 0);
        if (lost || roll_back) && self.record.ran_for.is_some() {
            self.record.recoveries += u64::from(lost);
            self.record.roll_backs += u64::from(roll_back);
            let who =
                if roll_back { "all nodes".into() } else { format!("{} of the nodes", self.recovery.waiting.len()) };
            self.log(format!("restarting {who} from the last save, of {} tasks", self.record.tasks_in_save()));
        }
        if roll_back {
            for node in self.nodes.ids() {
                if self.nodes[node].may_have_run() {
                    self.restart(node, Destination::Here);
                }
            }
            self.recovery.work_lost = false;
            self.saves.rolled_back();
        }
        if !self.recovery.placed {
            self.place_all();
        }
        if !self.recovery.waiting.is_empty() {
            self.spawn_waiting();
        }
    }

    fn place_all(&mut self) {
        let shares = |welcoming: bool| -> Vec<(MachineId, u32)> {
            let usable = self.hosts.iter().filter(|(_, host)| host.connected && host.welcomes(self.now) == welcoming);
            usable.map(|(&id, host)| (id, host.share)).collect()
        };
        let Some(shares) = [shares(true), shares(false)].into_iter().find(|shares| !shares.is_empty()) else { return };
        let mut homes = placement::blocks(self.config.nodes, &shares);
        for (home, history) in homes.iter_mut().zip(&self.history) {
            if !history.folders.contains(home) {
                *home = history.folders.iter().copied().find(|&machine| self.is_connected(machine)).unwrap_or(*home);
            }
        }
        let backups = placement::first_backups(&homes, self.config.copies.max(2).into());
        for ((node, home), backups) in self.nodes.ids().zip(homes).zip(backups) {
            self.seat_mut(node).backups = backups;
            self.recovery.waiting.insert(node, (Destination::At(home), self.now));
        }
        self.recovery.placed = true;
    }

    fn spawn_waiting(&mut self) {
        let mut batch: BTreeMap<MachineId, Vec<NodeId>> = BTreeMap::new();
        for (node, (to, not_before)) in take(&mut self.recovery.waiting) {
            match self.due(not_before).then(|| self.choose_machine(node, to, &batch)).flatten() {
                Some(machine) => {
                    self.assign(node, machine);
                    batch.entry(machine).or_default().push(node);
                }
                None => drop(self.recovery.waiting.insert(node, (to, not_before))),
            }
        }
        if self.recovery.waiting.is_empty() {
            self.repair_backups();
        }
        // The survivors remember this probe's number, which shows up any later leader whose record is older.
        if !batch.is_empty() && self.nodes.tally.of(Phase::Unplaced) < self.nodes.count() {
            self.probe();
        }
        // Only a replay leaves cores idle: the survivors soon wait for the nodes that catch up.
        let replay = self.nodes.tally.of(Phase::Running) > 0;
        for (machine, nodes) in batch {
            let spare = if replay { self.hosts[&machine].spare_workers } else { 0 };
            for &node in &nodes {
                self.nodes.edit(node, |life| life.phase = Phase::Launching);
                let borrowed_workers = spare / nodes.len() as u32;
                self.outbox.push(Action::Spawn { machine, instance: self.instance(node), borrowed_workers });
            }
        }
    }

    /// Spreads the nodes of one `batch` over as many machines as it can.
    fn choose_machine(
        &self,
        node: NodeId,
        to: Destination,
        batch: &BTreeMap<MachineId, Vec<NodeId>>,
    ) -> Option<MachineId> {
        let home = self.seat(node).machine;
        let wish = match to {
            Destination::Here => home,
            Destination::At(machine) => Some(machine),
            Destination::Elsewhere => None,
        };
        if wish.is_some_and(|machine| self.is_connected(machine)) {
            return wish;
        }
        let backups = &self.seat(node).backups;
        let partners =
            self.nodes.ids().filter(|&other| backups.contains(&other) || self.seat(other).backups.contains(&node));
        let partners: BTreeSet<MachineId> = partners.filter_map(|other| self.seat(other).machine).collect();
        let usable = self.hosts.iter().filter(|(_, host)| host.connected);
        // Safety comes before room: if the run spans too few machines, some save has two copies on one.
        let is_shared = |host: &Host| host.nodes.iter().any(|&other| other != node);
        let too_narrow = usable.clone().filter(|(_, host)| is_shared(host)).count() < self.machines_needed();
        let best = usable.min_by_key(|&(id, host)| {
            let overload = host.nodes.len() as i64 - i64::from(host.room.unwrap_or(host.share));
            (
                !host.welcomes(self.now),
                Some(*id) == home,
                too_narrow && is_shared(host),
                overload >= 0,
                batch.get(id).map_or(0, Vec::len),
                overload,
                partners.contains(id),
            )
        });
        best.map(|(&id, _)| id)
    }

    fn assign(&mut self, node: NodeId, machine: MachineId) {
        let old = self.seat_mut(node).machine.replace(machine);
        if let Some(host) = old.and_then(|old| self.hosts.get_mut(&old)) {
            host.nodes.remove(&node);
        }
        self.hosts.entry(machine).or_default().nodes.insert(node);
        self.history[usize::from(node)].folders.insert(machine);
        if old != Some(machine) {
            (self.recovery.moved, self.recovery.hosts_changed) = (true, true);
        }
    }

    /// Starts the nodes that are up, once every node is, so that each finds its save's holders and its peers.
    pub(crate) fn start_nodes(&mut self) {
        if !self.nodes.all_up() {
            return;
        }
        if self.nodes.tally.of(Phase::Up) == self.nodes.count() && !self.choose_save() {
            return;
        }
        let repeat = take(&mut self.recovery.repeat_orders);
        if self.nodes.tally.of(Phase::Up) > 0 || repeat {
            // The last leader may have been lost between a move and its repair.
            self.recovery.moved |= repeat;
            self.repair_backups();
            let new: Vec<NodeId> = self.nodes.ids().filter(|&node| self.nodes[node].phase == Phase::Up).collect();
            self.introduce(&new, repeat);
            if repeat && self.record.save.is_some() {
                self.broadcast(Order::Probe(self.record.probe));
            }
            new.iter().for_each(|&node| self.start(node));
            for node in self.nodes.ids() {
                if self.seat(node).backups.iter().any(|backup| new.binary_search(backup).is_ok()) {
                    self.recovery.to_copy.insert(node);
                }
            }
            if repeat && self.record.ran_for.is_some() {
                self.broadcast(Order::Go);
            }
            self.partition.restart_clocks(self.now);
        }
        for node in take(&mut self.recovery.to_copy) {
            self.order_copies(node);
        }
    }

    /// Tells the new nodes where all are, and all where the new ones are.
    fn introduce(&mut self, new: &[NodeId], to_all: bool) {
        let peer = |node: NodeId| {
            let process = self.nodes[node].process.as_ref()?;
            Some(Peer { node, incarnation: process.instance.incarnation, address: process.address })
        };
        let all: Vec<Peer> = self.nodes.ids().filter_map(peer).collect();
        if to_all || new.len() * 8 >= all.len() {
            return self.broadcast(Order::Peers(all));
        }
        self.broadcast(Order::Peers(new.iter().copied().filter_map(peer).collect()));
        new.iter().for_each(|&node| self.order(node, Order::Peers(all.clone())));
    }

    fn start(&mut self, node: NodeId) {
        self.survey.epoch_unused = false;
        if self.record.save.is_some() {
            self.begin();
        }
        let seat = self.seat(node);
        let start = Start {
            save: self.record.save,
            holders: seat.holders.clone(),
            walked: seat.walked,
            tasks: seat.tasks,
            announced: self.record.announced,
            wait_for_go: self.record.ran_for.is_none(),
        };
        let holders = start.holders.iter().map(|&holder| self.instance(holder)).collect();
        self.order(node, Order::Start(start));
        self.nodes.edit(node, |life| (life.phase, life.holders) = (Phase::Restoring, holders));
    }

    fn order_copies(&mut self, node: NodeId) {
        if self.nodes[node].phase != Phase::Running {
            return;
        }
        let backups = self.seat(node).backups.clone();
        if let Some(save) = self.record.save {
            self.nodes.edit(node, |life| life.short_of_copies = true);
            for &backup in &backups {
                if !self.seat(node).holders.contains(&backup) {
                    self.seat_mut(node).holders.push(backup);
                }
            }
            // A save that was only found on the disks may lack a copy, so older ones stay until the next commit.
            if save.epoch == self.record.epoch {
                self.order(node, Order::Committed(save));
            }
        }
        // Tickets are random, so that an answer to an earlier leader fits none.
        let ticket = self.draw();
        self.nodes.edit(node, |life| life.ticket = Some(ticket));
        self.order(node, Order::Backups { backups, ticket });
        self.saves.interrupt();
    }

    /// A run may be resumed with another number of copies than its record has.
    fn resize_backups(&mut self, homes: &[MachineId]) {
        let copies = self.machines_needed();
        if self.record.seats.iter().all(|seat| seat.backups.len() + 1 == copies) {
            return;
        }
        for (node, fresh) in self.nodes.ids().zip(placement::first_backups(homes, copies)) {
            let backups = &mut self.seat_mut(node).backups;
            let others: Vec<NodeId> = fresh.into_iter().filter(|other| !backups.contains(other)).collect();
            backups.extend(others);
            backups.truncate(copies - 1);
            self.recovery.to_copy.insert(node);
        }
    }

    fn repair_backups(&mut self) {
        let homes: Option<Vec<MachineId>> = self.record.seats.iter().map(|seat| seat.machine).collect();
        let Some(homes) = homes.filter(|_| take(&mut self.recovery.moved)) else { return };
        self.resize_backups(&homes);
        let backups: Vec<&[NodeId]> = self.record.seats.iter().map(|seat| &seat.backups[..]).collect();
        for (node, backups) in placement::repair(&homes, &backups) {
            self.seat_mut(node).backups = backups;
            self.recovery.to_copy.insert(node);
        }
    }
}
