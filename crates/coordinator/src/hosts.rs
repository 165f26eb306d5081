//! Machines coming, going and draining.

use std::collections::BTreeSet;
use std::time::Duration;

use ledgerline_core::NodeId;

use crate::nodes::Phase;
use crate::recovery::Destination;
use crate::{Action, Coordinator, Machine, MachineId, Time};

/// How long a machine that gave trouble is the last choice for nodes.
const SHUNNED_FOR: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(crate) struct Host {
    pub name: String,
    pub share: u32,
    pub room: Option<u32>,
    pub spare_workers: u32,
    pub connected: bool,
    /// Whether it has ever connected to this leader.
    met: bool,
    pub draining: bool,
    pub shunned_until: Time,
    /// The nodes whose seats are here.
    pub nodes: BTreeSet<NodeId>,
}

impl Host {
    /// Whether it is a good place for a node.
    pub fn welcomes(&self, now: Time) -> bool {
        self.connected && !self.draining && self.shunned_until <= now
    }
}

impl Coordinator {
    /// Expects the processes that the record names, until their agents say otherwise.
    pub(crate) fn inherit_nodes(&mut self) {
        for node in self.nodes.ids() {
            let Some(machine) = self.seat(node).machine else { continue };
            self.hosts.entry(machine).or_default().nodes.insert(node);
            self.history[usize::from(node)].folders.insert(machine);
            self.recovery.unheard.insert(machine);
            self.recovery.placed = true;
            let counters = self.seat(node).counters;
            self.nodes.edit(node, |life| {
                (life.phase, life.inherited, life.status.counters) = (Phase::Launching, true, counters);
            });
        }
        self.recovery.unheard_until = self.now + self.config.patience * 2;
    }

    /// Gives a machine's name ahead of its [`Event::MachineUp`](crate::Event::MachineUp), which may never come.
    pub fn name_machine(&mut self, machine: MachineId, name: &str) {
        self.hosts.entry(machine).or_default().name = name.into();
    }

    pub(crate) fn machine_up(&mut self, machine: Machine) {
        let host = self.hosts.entry(machine.id).or_default();
        let returned = !std::mem::replace(&mut host.connected, true);
        (host.name, host.share, host.spare_workers) = (machine.name, machine.share, machine.spare_workers);
        let first_meeting = !std::mem::replace(&mut host.met, true);
        host.draining = false;
        let mut absent = host.nodes.clone();
        self.recovery.unheard.remove(&machine.id);
        self.recovery.hosts_changed = true;
        self.recovery.repeat_orders = true;
        // It may have missed a probe.
        self.saves.interrupt();
        self.deadlock.disturb();
        self.counting = false;
        for node in machine.folders.into_iter().filter(|&node| node < self.config.nodes) {
            self.history[usize::from(node)].folders.insert(machine.id);
            self.survey.folder_seen(node, machine.id);
        }
        if returned {
            self.retry_stall_now();
        }
        for (process, sticky) in machine.processes {
            let instance = process.instance;
            // This leader has spawned nothing here, so it has given out an incarnation that was already taken.
            if first_meeting && self.is_current(instance) && !self.nodes[instance.node].inherited {
                self.record_is_stale();
            }
            self.spawned(machine.id, process);
            if self.is_current(instance) {
                absent.remove(&instance.node);
                // Its order to start may have been lost.
                self.nodes.edit(instance.node, |life| {
                    if life.phase == Phase::Restoring {
                        (life.phase, life.inherited) = (Phase::Up, true);
                    }
                });
                sticky.0.into_iter().for_each(|report| self.report(instance, report));
            }
        }
        for node in absent {
            if self.nodes[node].phase != Phase::Unplaced {
                self.restart(node, Destination::Here);
            }
        }
    }

    pub(crate) fn machine_lost(&mut self, machine: MachineId) {
        self.recovery.unheard.remove(&machine);
        let Some(host) = self.hosts.get_mut(&machine) else { return };
        host.connected = false;
        let nodes: Vec<NodeId> = host.nodes.iter().copied().collect();
        if nodes.iter().any(|&node| self.nodes[node].phase != Phase::Unplaced) {
            self.log(format!("machine {} is lost, with {} of the run's nodes", self.name_of(machine), nodes.len()));
        }
        for node in nodes {
            self.restart(node, Destination::Here);
        }
    }

    pub(crate) fn machine_draining(&mut self, machine: MachineId) {
        self.hosts.entry(machine).or_default().draining = true;
        self.recovery.hosts_changed = true;
    }

    pub(crate) fn give_up_on_unheard_hosts(&mut self) {
        if !self.recovery.unheard.is_empty() && self.due(self.recovery.unheard_until) {
            for machine in std::mem::take(&mut self.recovery.unheard) {
                self.machine_lost(machine);
            }
        }
    }

    /// Empties draining machines, and spreads a run that a loss has squeezed on to too few.
    /// A move loses a disk for a while, so it waits until every save has all of its copies.
    pub(crate) fn tend_hosts(&mut self) {
        let steady = self.nodes.all_running() && self.nodes.tally.short_of_copies == 0 && !self.nodes.all_computed();
        if !steady || !std::mem::take(&mut self.recovery.hosts_changed) {
            return;
        }
        let in_use: Vec<&Host> = self.hosts.values().filter(|host| !host.nodes.is_empty()).collect();
        let draining = in_use.iter().filter(|host| host.draining);
        let mut leaving: Vec<NodeId> = draining.flat_map(|host| &host.nodes).copied().collect();
        if leaving.is_empty() && in_use.len() < self.machines_needed() {
            // A run that began this narrow was given no more. One that was squeezed may take any machine.
            let squeezed = self.record.seats.iter().any(|seat| seat.incarnation > 0);
            let vacant = self.hosts.values().filter(|host| host.nodes.is_empty() && (squeezed || host.share > 0));
            let vacant: Vec<&Host> = vacant.filter(|host| host.connected && !host.draining).collect();
            if vacant.iter().any(|host| host.welcomes(self.now)) {
                let fullest = in_use.iter().max_by_key(|host| host.nodes.len());
                leaving.extend(fullest.iter().flat_map(|host| host.nodes.iter().skip(1).step_by(2)));
            } else if let Some(time) = vacant.iter().map(|host| host.shunned_until).min() {
                self.recovery.hosts_changed = true;
                self.wake_at(time);
            }
        }
        self.move_some(leaving);
    }

    /// How many machines the run must span for each save's copies to be on different ones.
    pub(crate) fn machines_needed(&self) -> usize {
        usize::from(self.config.copies.max(2)).min(self.config.nodes.into())
    }

    /// Moves as many of `nodes` as it can without taking two copies of one save out of reach.
    pub(crate) fn move_some(&mut self, nodes: impl IntoIterator<Item = NodeId>) {
        let (mut moved, mut stay) = (BTreeSet::new(), BTreeSet::new());
        for node in nodes {
            let backups = &self.seat(node).backups;
            let alone = self.record.save.is_none()
                || !stay.contains(&node) && !backups.iter().any(|backup| moved.contains(backup));
            if alone && self.has_elsewhere(node) {
                moved.insert(node);
                stay.extend(backups.iter().copied());
                self.restart(node, Destination::Elsewhere);
            }
        }
    }

    pub(crate) fn move_on_request(&mut self, node: NodeId) {
        if self.has_elsewhere(node) {
            self.log(format!("moving {}", self.describe(node)));
            self.restart(node, Destination::Elsewhere);
        } else {
            self.log(format!(
                "{} stays: it has no other machine to go to, or no backup to restore from",
                self.describe(node)
            ));
        }
    }

    /// Whether a good machine other than the node's own could take it. Without a backup, its save would stay behind.
    pub(crate) fn has_elsewhere(&self, node: NodeId) -> bool {
        (self.record.save.is_none() || self.config.nodes > 1)
            && self.hosts.iter().any(|(&id, host)| Some(id) != self.seat(node).machine && host.welcomes(self.now))
    }

    /// Makes the node's machine the last choice for a while.
    pub(crate) fn shun_host_of(&mut self, node: NodeId) {
        if let Some(host) = self.seat(node).machine.and_then(|machine| self.hosts.get_mut(&machine)) {
            host.shunned_until = self.now + SHUNNED_FOR;
        }
    }

    pub(crate) fn is_connected(&self, machine: MachineId) -> bool {
        self.hosts.get(&machine).is_some_and(|host| host.connected)
    }

    /// Deletes the folders that moved nodes have left behind. A new commit has made them useless.
    pub(crate) fn discard_old_folders(&mut self) {
        for node in self.nodes.ids() {
            let home = self.seat(node).machine;
            self.history[usize::from(node)].folders.retain(|&machine| {
                let discard = Some(machine) != home && self.hosts[&machine].connected;
                if discard {
                    self.outbox.push(Action::Discard(machine, node));
                }
                !discard
            });
        }
    }

    pub(crate) fn name_of(&self, machine: MachineId) -> String {
        match self.hosts.get(&machine) {
            Some(host) if !host.name.is_empty() => host.name.clone(),
            _ => format!("{machine:x}"),
        }
    }

    /// `node 3 on m1`.
    pub(crate) fn describe(&self, node: NodeId) -> String {
        match self.seat(node).machine {
            Some(machine) => format!("node {node} on {}", self.name_of(machine)),
            None => format!("node {node}"),
        }
    }
}
