//! The machines that the run may use, and which nodes and folders each one has.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Index;
use std::time::Duration;

use ledgerline_core::NodeId;

use crate::{Ailment, Machine, MachineId, Place, Time};

/// How long a machine that gave trouble is the last choice for nodes.
const AVOIDED_FOR: Duration = Duration::from_secs(600);
/// How soon it is tried again by a run that has too few machines or zones for its copies. It doubles each time.
const FIRST_RETRY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Host {
    name: String,
    zone: Option<u64>,
    pub share: u32,
    room: Option<u32>,
    pub spare_workers: u32,
    pub connected: bool,
    pub has_no_cores: bool,
    /// Whether it has none, though a repair may use it. It may be unable to start the program, which hands copies back.
    pub is_last_resort: bool,
    /// Whether it has ever connected to this leader.
    met: bool,
    /// Whether the driver has named it, as opposed to only the record.
    is_member: bool,
    pub draining: bool,
    /// If it drains: until when its nodes may wait for a last save.
    pub saves_until: Time,
    /// Whether the coordinator itself is emptying it. Unlike draining, this outlasts a reconnection.
    pub evacuating: bool,
    /// Whether [it can't reach](crate::reach) the run's machines.
    pub is_cut_off: bool,
    /// Whether saves [go round](crate::slow_disks) its disk.
    pub is_disk_spared: bool,
    /// Whether it [is back](crate::returns) from a silence, and has yet to show its speed.
    is_on_trial: bool,
    /// What is wrong with it, if it has been found [sick](crate::sick).
    pub ailment: Option<Ailment>,
    /// Whether it is sick, and the copies can do without it.
    pub is_shunned: bool,
    avoided_until: Time,
    /// Whether it is avoided because a save did not fit there.
    lacked_room: bool,
    /// When it is tried again, if the run's copies need it.
    pub retry_at: Time,
    retries: u32,
    /// The nodes that are assigned to it.
    pub nodes: BTreeSet<NodeId>,
}

impl Host {
    /// Whether it is a good place for a node.
    pub fn accepts_nodes(&self, now: Time) -> bool {
        self.connected && !self.is_closed() && !self.is_avoided(now) && !self.is_shunned
    }

    /// Whether it is a good place for a process that only keeps copies.
    pub fn takes_copies(&self, now: Time) -> bool {
        self.connected && !self.draining && !self.is_avoided(now) && !self.is_shunned && !self.is_slow_to_copy()
    }

    pub fn has_poor_link(&self) -> bool {
        self.ailment == Some(Ailment::Link)
    }

    /// Whether copies go round it where they can.
    pub fn is_slow_to_copy(&self) -> bool {
        self.is_disk_spared || self.has_poor_link()
    }

    pub fn is_avoided(&self, now: Time) -> bool {
        self.is_cut_off || now < self.avoided_until
    }

    /// Whether its disk is full, or at least too full for this run.
    pub fn is_full(&self, now: Time) -> bool {
        self.ailment == Some(Ailment::FullDisk) || self.lacked_room && now < self.avoided_until
    }

    /// Whether its admin wants no nodes on it.
    pub fn is_closed(&self) -> bool {
        self.draining || self.has_no_cores
    }

    /// How many nodes it has cores for. Unless that is known, it is those that it has.
    pub fn capacity(&self) -> usize {
        self.room.map_or(self.nodes.len(), |room| room as usize)
    }

    pub fn is_crowded(&self) -> bool {
        self.nodes.len() > self.capacity()
    }

    /// How many more nodes it has than it has room for.
    pub fn overload(&self) -> i64 {
        self.nodes.len() as i64 - i64::from(self.room.unwrap_or(self.share))
    }
}

/// What was known of a machine before it connected.
pub(crate) struct Arrival {
    pub was_away: bool,
    pub first_meeting: bool,
}

#[derive(Default)]
pub(crate) struct Hosts {
    hosts: BTreeMap<MachineId, Host>,
    /// For each node, the machines that have a folder of it.
    folders: BTreeMap<NodeId, BTreeSet<MachineId>>,
    /// The machines that the record names and that this leader has yet to hear of.
    unheard: BTreeSet<MachineId>,
    /// The connected machines that have missed a heartbeat.
    pub late: BTreeSet<MachineId>,
    /// The sick machines, and when each is taken to be well again.
    sick_until: BTreeMap<MachineId, Time>,
    changes: u64,
}

impl Hosts {
    fn entry(&mut self, machine: MachineId) -> &mut Host {
        self.hosts.entry(machine).or_default()
    }

    /// How often a machine has connected or been disconnected.
    pub fn changes(&self) -> u64 {
        self.changes
    }

    pub fn iter(&self) -> impl Iterator<Item = (MachineId, &Host)> + Clone {
        self.hosts.iter().map(|(&id, host)| (id, host))
    }

    pub fn connected(&self) -> impl Iterator<Item = (MachineId, &Host)> + Clone {
        self.iter().filter(|(_, host)| host.connected)
    }

    /// The connected machines that can run a node.
    pub fn with_cores(&self) -> impl Iterator<Item = (MachineId, &Host)> + Clone {
        self.connected().filter(|(_, host)| !host.has_no_cores)
    }

    /// The cluster's machines that are out of reach.
    pub fn absent(&self) -> impl Iterator<Item = MachineId> {
        self.iter().filter(|(_, host)| host.is_member && !host.connected).map(|(id, _)| id)
    }

    /// Whether one of them has never connected to this leader, and would take nodes.
    pub fn expects_any(&self) -> bool {
        self.absent().any(|machine| !self[machine].met && !self[machine].draining)
    }

    pub fn is_connected(&self, machine: MachineId) -> bool {
        self.hosts.get(&machine).is_some_and(|host| host.connected)
    }

    pub fn name_of(&self, machine: MachineId) -> String {
        match self.hosts.get(&machine) {
            Some(host) if !host.name.is_empty() => host.name.clone(),
            _ => format!("{machine:x}"),
        }
    }

    pub fn set_name(&mut self, machine: MachineId, name: &str) {
        let host = self.entry(machine);
        (host.name, host.is_member) = (name.into(), true);
    }

    pub fn keep_members(&mut self, is_member: impl Fn(MachineId) -> bool) {
        self.hosts.iter_mut().for_each(|(&id, host)| host.is_member &= host.connected || is_member(id));
    }

    pub fn set_room(&mut self, machine: MachineId, nodes: u32) {
        self.entry(machine).room = Some(nodes);
    }

    pub fn place(&self, machine: MachineId) -> Place {
        Place::new(machine, self.hosts.get(&machine).and_then(|host| host.zone))
    }

    pub fn drain(&mut self, machine: MachineId, saves_until: Time) {
        let host = self.entry(machine);
        host.saves_until = if host.draining { host.saves_until.min(saves_until) } else { saves_until };
        host.draining = true;
    }

    /// Makes a machine the last choice for a while.
    pub fn avoid(&mut self, machine: MachineId, now: Time) {
        let host = self.entry(machine);
        // Each try costs the work since the last save, so the pauses must grow until the run can end in one.
        host.retry_at = now + FIRST_RETRY * (1 << host.retries.min(20));
        (host.avoided_until, host.lacked_room) = (host.retry_at.max(now + AVOIDED_FOR), false);
    }

    /// Says that a machine has just been avoided for want of room.
    pub fn note_lack_of_room(&mut self, machine: MachineId) {
        self.entry(machine).lacked_room = true;
    }

    /// The cluster calls a machine well. If it was avoided for want of room, that is over.
    pub fn has_room_again(&mut self, machine: MachineId) {
        let host = self.entry(machine);
        if host.ailment == Some(Ailment::FullDisk) {
            host.avoided_until = Time::ZERO;
        }
    }

    /// Says what is wrong with a machine and until when, or that it is well.
    pub fn diagnose(&mut self, machine: MachineId, sickness: Option<(Ailment, Time)>) {
        self.entry(machine).ailment = sickness.map(|(ailment, _)| ailment);
        if let Some((_, until)) = sickness {
            self.sick_until.insert(machine, until);
        } else {
            self.sick_until.remove(&machine);
            self.shun(machine, false);
        }
    }

    /// Says whether that is a change. Nodes don't leave a machine that is no longer shunned.
    pub fn shun(&mut self, machine: MachineId, is_shunned: bool) -> bool {
        let host = self.entry(machine);
        host.evacuating &= is_shunned || !host.is_shunned;
        std::mem::replace(&mut host.is_shunned, is_shunned) != is_shunned
    }

    pub fn set_evacuating(&mut self, machine: MachineId) {
        self.entry(machine).evacuating = true;
    }

    pub fn sick_until(&self) -> &BTreeMap<MachineId, Time> {
        &self.sick_until
    }

    /// The machines that are known to be sick.
    pub fn sick(&self) -> impl Iterator<Item = (MachineId, Ailment)> {
        self.sick_until.keys().filter_map(|&id| Some((id, self[id].ailment?)))
    }

    pub fn set_cut_off(&mut self, machine: MachineId, is_cut_off: bool) {
        self.entry(machine).is_cut_off = is_cut_off;
    }

    pub fn set_on_trial(&mut self, machine: MachineId, is_on_trial: bool) {
        self.entry(machine).is_on_trial = is_on_trial;
    }

    pub fn set_disk_spared(&mut self, machine: MachineId, is_spared: bool) {
        self.entry(machine).is_disk_spared = is_spared;
    }

    /// When a machine next stops being avoided.
    pub fn next_pardon(&self, now: Time) -> Option<Time> {
        self.hosts.values().map(|host| host.avoided_until).filter(|&until| until > now).min()
    }

    /// Stops avoiding a machine.
    pub fn retry(&mut self, machine: MachineId) {
        let host = self.entry(machine);
        (host.avoided_until, host.retries) = (Time::ZERO, host.retries + 1);
    }

    pub fn connect(&mut self, machine: &Machine, repairs: bool) -> Arrival {
        self.changes += 1;
        self.unheard.remove(&machine.id);
        self.set_name(machine.id, &machine.name);
        let host = self.entry(machine.id);
        let arrival = Arrival { was_away: !host.connected, first_meeting: !host.met };
        (host.connected, host.met, host.draining) = (true, true, false);
        // A repair doesn't start the run's program.
        (host.has_no_cores, host.is_last_resort) = (machine.has_no_cores && !repairs, machine.has_no_cores);
        (host.zone, host.share, host.spare_workers) = (machine.zone, machine.share, machine.spare_workers);
        arrival
    }

    /// Returns the nodes that are assigned to the machine.
    pub fn disconnect(&mut self, machine: MachineId) -> Vec<NodeId> {
        self.changes += 1;
        self.unheard.remove(&machine);
        let Some(host) = self.hosts.get_mut(&machine) else { return Vec::new() };
        host.connected = false;
        host.nodes.iter().copied().collect()
    }

    pub fn undo_disconnect(&mut self, machine: MachineId) {
        self.changes += 1;
        self.entry(machine).connected = true;
    }

    /// An earlier leader had the node on this machine.
    pub fn inherit(&mut self, node: NodeId, machine: MachineId) {
        self.assign(node, None, machine);
        self.unheard.insert(machine);
    }

    pub fn unheard(&self) -> &BTreeSet<MachineId> {
        &self.unheard
    }

    pub fn assign(&mut self, node: NodeId, from: Option<MachineId>, to: MachineId) {
        // A restart in place doesn't end the emptying of its machine.
        self.unassign(node, from.filter(|&from| from != to));
        self.entry(to).nodes.insert(node);
        self.add_folder(node, to);
    }

    pub fn unassign(&mut self, node: NodeId, from: Option<MachineId>) {
        if let Some(host) = from.map(|from| self.entry(from)) {
            host.nodes.remove(&node);
            host.evacuating &= !host.nodes.is_empty();
        }
    }

    /// The machines to place nodes on, with their shares, zone by zone. Those that are avoided count only if there are no others.
    pub fn shares(&self, now: Time) -> Option<Vec<(MachineId, u32)>> {
        let shares = |accepting: bool| -> Vec<(MachineId, u32)> {
            let usable = self.with_cores().filter(|(_, host)| host.accepts_nodes(now) == accepting);
            let mut shares = Vec::from_iter(usable.map(|(id, host)| (id, host.share)));
            shares.sort_by_cached_key(|&(id, _)| self.place(id));
            shares
        };
        [shares(true), shares(false)].into_iter().find(|shares| !shares.is_empty())
    }

    /// Each machine that takes nodes, once for every node that it has free cores for.
    pub fn free_places(&self, now: Time) -> impl Iterator<Item = MachineId> {
        let is_fit = move |host: &Host| host.accepts_nodes(now) && !host.is_on_trial && !host.is_disk_spared;
        let vacant = self.iter().filter(move |(_, host)| is_fit(host));
        vacant.flat_map(|(machine, host)| (host.nodes.len()..host.capacity()).map(move |_| machine))
    }

    pub fn add_folder(&mut self, node: NodeId, machine: MachineId) {
        self.folders.entry(node).or_default().insert(machine);
    }

    /// The machines that have a folder of this node.
    pub fn folders_of(&self, node: NodeId) -> impl Iterator<Item = MachineId> + Clone {
        self.folders.get(&node).into_iter().flatten().copied()
    }

    /// The machines that have a folder of any node.
    pub fn with_folders(&self) -> impl Iterator<Item = MachineId> {
        self.folders.values().flatten().copied()
    }

    /// Forgets, and returns, the folders within reach whose nodes are not assigned to their machines.
    pub fn take_unused_folders(&mut self) -> Vec<(MachineId, NodeId)> {
        let mut unused = Vec::new();
        for (&node, machines) in &mut self.folders {
            let is_unused = |machine: &MachineId| {
                let host = &self.hosts[machine];
                host.connected && !host.nodes.contains(&node)
            };
            unused.extend(machines.extract_if(.., is_unused).map(|machine| (machine, node)));
        }
        unused
    }
}

impl Index<MachineId> for Hosts {
    type Output = Host;

    fn index(&self, machine: MachineId) -> &Host {
        &self.hosts[&machine]
    }
}
