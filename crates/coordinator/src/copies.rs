//! The rule for a save's copies: each part is on [`Config::machines`](crate::Config::machines) different machines,
//! in as many zones as the run can use.
//!
//! A commit deletes the save before it, so the rule is tested before the commit, and not only before a save is called
//! safe.

use std::collections::BTreeSet;

use ledgerline_core::NodeId;

use crate::hosts::Host;
use crate::nodes::Phase;
use crate::run::Run;
use crate::{MachineId, Place, SaveEvery, Spread};

/// All that decides whether the copies are far enough apart. Every poll asks that, and there is a poll for nearly every
/// status of every node. So the nodes are gone through only when the question has changed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Question {
    needed: Spread,
    nodes: NodeId,
    edits: u64,
    arrivals_and_losses: u64,
}

impl Run {
    /// How many machines the run must span.
    pub fn machines_needed(&self) -> usize {
        let machines = usize::from(self.config.machines);
        if self.config.save_every == SaveEvery::Never { machines.min(self.layout().nodes().into()) } else { machines }
    }

    /// What each part of a save needs. The zones count that hold a keeper which may stay, or that would take one.
    pub fn spread_needed(&self) -> Spread {
        self.spread_among(|host| self.keeps_copies(host) || host.accepts_nodes(self.now()))
    }

    fn spread_among(&self, counts: impl Fn(&Host) -> bool) -> Spread {
        let usable = self.hosts.connected().filter(|(_, host)| counts(host));
        Spread::among(self.machines_needed(), usable.map(|(id, _)| self.hosts.place(id)))
    }

    fn keeps_copies(&self, host: &Host) -> bool {
        !host.is_closed() && host.nodes.range(..self.keepers()).next().is_some()
    }

    /// Whether other machines, whose disks keep up, would do for all the copies.
    pub fn can_spread_without(&self, machine: MachineId) -> bool {
        let is_fit = |host: &Host| host.accepts_nodes(self.now()) && !host.is_disk_spared;
        let others = self.hosts.iter().filter(|&(id, host)| id != machine && is_fit(host));
        self.spread_needed().is_met_by(others.map(|(id, _)| self.hosts.place(id)))
    }

    /// How many more zones the run would need, if it had only these machines.
    pub fn zones_lacking<'a>(&self, machines: impl IntoIterator<Item = &'a MachineId>) -> usize {
        self.spread_needed().zones_lacking(machines.into_iter().map(|&machine| self.hosts.place(machine)))
    }

    /// Whether the keepers would span enough machines and zones after these moves.
    pub fn would_span_after(&self, moves: &[(NodeId, MachineId)]) -> bool {
        let mut machines = self.machines_of_keepers(|node| moves.iter().all(|&(moved, _)| moved != node));
        machines.extend(moves.iter().map(|&(_, machine)| machine));
        self.spread_needed().is_met_by(machines.iter().map(|&machine| self.hosts.place(machine)))
    }

    pub fn place_of(&self, node: NodeId) -> Option<Place> {
        self.machine_of(node).map(|machine| self.hosts.place(machine))
    }

    /// How many processes back each other up: the run's own keepers, then any reserves, and then any scouts.
    pub fn keepers(&self) -> NodeId {
        self.own_keepers() + self.reserves + self.scouts
    }

    /// The layout's nodes, and at least one process for each machine that is needed.
    pub fn own_keepers(&self) -> NodeId {
        self.layout().nodes().max(self.machines_needed() as NodeId)
    }

    /// The machines of these keepers. A process beyond them ends at the next commit, and keeps no copy.
    pub fn machines_of_keepers(&self, counts: impl Fn(NodeId) -> bool) -> BTreeSet<MachineId> {
        let machines = (0..self.keepers()).filter(|&node| counts(node)).filter_map(|node| self.machine_of(node));
        machines.filter(|&machine| self.hosts.is_connected(machine)).collect()
    }

    /// Whether the layout's nodes would span enough machines in these homes.
    pub fn would_span_enough(&self, homes: &[MachineId]) -> bool {
        BTreeSet::from_iter(homes).len() >= self.machines_needed().min(homes.len())
    }

    /// A node, or its stand-in, and its backups.
    pub fn disks_of(&self, node: NodeId) -> impl Iterator<Item = NodeId> + Clone {
        let assignment = self.assignment(node);
        [assignment.stand_in.unwrap_or(node)].into_iter().chain(assignment.backups.iter().copied())
    }

    /// Whether those of a node's disks that are within reach are far enough apart.
    fn is_apart(&self, node: NodeId, needed: Spread) -> bool {
        let places = self.disks_of(node).filter_map(|disk| self.place_of(disk));
        needed.is_met_by(places.filter(|place| self.hosts.is_connected(place.machine)))
    }

    /// Whether a save that is written now would have each part on enough machines, and in enough zones.
    pub fn is_spread(&self) -> bool {
        self.are_all_apart(self.spread_needed())
    }

    /// The same, but for zones that the run has yet to reach. This is enough for the last save before a move, which is
    /// not called saved until its copies have got there.
    pub fn is_spread_where_it_is(&self) -> bool {
        // A process beyond the keepers may hold the last save in a zone that the next would then lack.
        let has_copies =
            |host: &Host| self.keeps_copies(host) || !host.nodes.is_empty() && host.accepts_nodes(self.now());
        self.are_all_apart(self.spread_among(has_copies))
    }

    /// Whether a save may be announced or commit, if it `is_last` or not.
    pub fn may_save(&self, is_last: bool) -> bool {
        if is_last { self.is_spread_where_it_is() } else { self.is_spread() }
    }

    fn are_all_apart(&self, needed: Spread) -> bool {
        let nodes = self.layout().nodes();
        let question =
            Question { needed, nodes, edits: self.assignment_edits, arrivals_and_losses: self.hosts.changes() };
        let look = || (0..nodes).all(|node| self.is_apart(node, needed));
        let known = self.last_spread.get().filter(|(asked, _)| *asked == question);
        let answer = known.map_or_else(look, |(_, answer)| answer);
        debug_assert_eq!(answer, look(), "the copies have changed places unnoticed");
        self.last_spread.set(Some((question, answer)));
        answer
    }

    /// How many parts of the record's save are not known to be on enough machines.
    pub fn parts_short(&self) -> usize {
        let is_running = |disk: NodeId| self.has_node(disk) && self.nodes[disk].phase == Phase::Running;
        let needed = self.spread_needed();
        let is_safe = |node| {
            !self.nodes[node].short_of_copies && self.disks_of(node).all(is_running) && self.is_apart(node, needed)
        };
        self.nodes.ids().filter(|&node| self.has_part(node) && !is_safe(node)).count()
    }

    /// Whether each part that `machine` may have is whole on a machine that stays.
    pub fn has_handed_on(&self, machine: MachineId) -> bool {
        let stays = |disk: NodeId| {
            self.machine_of(disk).is_some_and(|it| self.hosts.is_connected(it) && !self.hosts[it].draining)
        };
        let is_safe = |node: NodeId| {
            let (state, saved_on) = (&self.nodes[node], &self.assignment(node).saved_on);
            match state.phase {
                Phase::Running => stays(node) || !state.short_of_copies && self.disks_of(node).any(stays),
                _ => !saved_on.is_empty() && !saved_on.contains(&machine),
            }
        };
        self.nodes.ids().filter(|&node| self.has_part(node)).all(is_safe)
    }

    /// The machines out of reach that may hold a save which the record doesn't know of.
    pub fn awaited_machines(&self) -> impl Iterator<Item = MachineId> {
        let only = self.record.first_save_on.as_ref();
        self.hosts.absent().filter(move |it| only.is_none_or(|only| only.contains(it) && !self.hosts[*it].draining))
    }

    /// Whether a search of the disks would find the record's save. That needs even the parts that have no task.
    pub fn has_all_parts(&self) -> bool {
        !self.nodes.ids().any(|node| self.nodes[node].lacks_part)
    }

    /// Whether every copy that the run's present machines allow has been made.
    pub fn copies_are_made(&self) -> bool {
        self.nodes.all_running() && self.nodes.tally.short_of_copies == 0
    }

    /// Why no save can be made, if the run has too few machines and there is no other to go to.
    pub fn lack_of_machines(&self) -> Option<String> {
        if self.config.save_every == SaveEvery::Never && !self.is_resharding() || self.is_spread() {
            return None;
        }
        let mut usable = self.machines_of_keepers(|_| true);
        usable.extend(self.hosts.iter().filter(|(_, host)| host.accepts_nodes(self.now())).map(|(id, _)| id));
        let (has, needs) = (usable.len(), self.machines_needed());
        (1..needs).contains(&has).then(|| {
            format!(
                "a save needs {needs} machines, and the run can use only {has}. Bring a machine back, or free some \
                 space on its disk"
            )
        })
    }
}
