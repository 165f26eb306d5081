//! Restores and copies of the committed save that take long. None of them waits for one machine if another would do.
//!
//! ```text
//! 2 s without all copies -> the links are timed, and a disk that keeps them waiting is spared
//!                        -> backups go round such a machine, and the nodes that wait for it leave it
//!                        -> a node that restores from one goes back to the folder that it has left
//!                        -> nodes on machines that drain move, though other nodes' copies are still lacking
//! ```
//!
//! A copy that is only large is never begun again, since that could lose a race with a notice which it would have won.

use std::collections::BTreeSet;
use std::time::Duration;

use ledgerline_core::NodeId;

use crate::nodes::Phase;
use crate::run::{Destination, Run};
use crate::saves::Saves;
use crate::{Ailment, MachineId, Time, reach};

/// How long restores and copies may take before they are looked into, as a part of `Config::patience`.
const DEADLINE: f64 = 0.4;
/// How often the nodes are then gone through in `Config::patience`.
const LOOKS: u32 = 10;

#[derive(Default)]
pub(crate) struct Lags {
    /// Since when the save has been waiting for a restore or a copy, with all nodes up.
    since: Option<Time>,
    look_at: Time,
    /// The machines that nodes have left ahead of their turn since the last commit. One that comes back needs its folder there.
    left: BTreeSet<(NodeId, MachineId)>,
}

impl Lags {
    pub fn save_committed(&mut self) {
        self.left.clear();
    }
}

impl Run {
    /// Since when restores or copies have been under way, if they are past their deadline.
    pub fn lags_since(&self) -> Option<Time> {
        self.lags.since.filter(|&since| self.now() >= since + self.lag_deadline())
    }

    pub fn lag_deadline(&self) -> Duration {
        self.config.patience.mul_f64(DEADLINE)
    }

    /// The processes that are known to have a node's whole part of the save, and could hand it over now.
    fn sources_of(&self, owner: NodeId) -> impl Iterator<Item = NodeId> {
        let (state, part) = (&self.nodes[owner], self.assignment(owner));
        let is_running = state.phase == Phase::Running;
        let has_it = move |&disk: &NodeId| {
            let is_proved = is_running && !state.short_of_copies && part.copies_to().any(|it| it == disk);
            let had_it = |machine| part.saved_on.contains(&machine) && Some(machine) != part.machine;
            self.has_node(disk)
                && self.nodes[disk].phase >= Phase::Up
                && (is_proved || self.machine_of(disk).is_some_and(had_it))
        };
        part.holders.iter().copied().filter(has_it).chain((is_running && part.stand_in.is_none()).then_some(owner))
    }

    /// Whether each part that this node's folder may have can be had from another process.
    pub fn can_do_without(&self, node: NodeId) -> bool {
        let may_have = |&owner: &NodeId| owner == node || self.assignment(owner).holders.contains(&node);
        let parts = self.nodes.ids().filter(may_have).filter(|&it| self.has_part(it) && !self.nodes[it].lacks_part);
        { parts }.all(|owner| self.sources_of(owner).any(|source| source != node))
    }

    /// Moves a node without waiting for any restore or copy, its own included, if that takes no part out of reach. Says
    /// whether it moves. While other nodes restart, it leaves each machine only once, so that a search of the folders ends.
    pub fn move_ahead(&mut self, node: NodeId, to: Destination) -> bool {
        let Some(machine) = self.machine_of(node) else { return false };
        let moves = self.has_elsewhere(node)
            && self.can_do_without(node)
            && (self.nodes.all_running() || self.lags.left.insert((node, machine)));
        if moves {
            self.restart(node, to);
        }
        moves
    }

    /// Whether the process is on a machine that is known to send slowly.
    pub fn is_behind_poor_link(&self, node: NodeId) -> bool {
        self.machine_of(node).is_some_and(|machine| self.hosts[machine].has_poor_link())
    }
}

/// It acts only on what is known, and so not while the links are being timed.
pub(crate) fn poll(run: &mut Run, saves: &Saves, is_timing: bool) {
    let waits = run.record.save.is_some() && !run.copies_are_made() && !run.all_computed();
    run.lags.since = run.lags.since.or(run.nodes.all_up().then_some(run.now())).filter(|_| waits);
    let lags = run.lags.since.is_some_and(|since| run.clock.due(since + run.lag_deadline()));
    leave_sick_machines(run, saves, lags);
    if lags && !is_timing && run.clock.due(run.lags.look_at) {
        run.lags.look_at = run.now() + run.config.patience / LOOKS;
        run.clock.wake_at(run.lags.look_at);
        run.nodes.ids().for_each(|node| go_back(run, node));
        clear_the_way(run);
        leave_draining_machines(run);
    }
}

/// Has the nodes leave a machine that is known to have a slow disk or link, once a restore, a copy or a save waits for it.
/// Keepers have nothing to stay for.
fn leave_sick_machines(run: &mut Run, saves: &Saves, lags: bool) {
    for (machine, ailment) in Vec::from_iter(run.hosts.sick()) {
        let host = &run.hosts[machine];
        if !matches!(ailment, Ailment::Disk | Ailment::Link)
            || !host.is_shunned
            || host.evacuating
            || host.nodes.is_empty()
        {
            continue;
        }
        let is_awaited = lags && host.nodes.iter().any(|&node| run.nodes[node].short_of_copies)
            || saves.held_up_by(run, machine).is_some_and(|held| held >= run.config.patience);
        let has_only_keepers = host.nodes.first().is_some_and(|&node| !run.is_in_layout(node));
        if is_awaited && run.config.balance || has_only_keepers {
            run.leave_sick(machine, ailment, "the run waits for it");
        }
    }
}

/// Sends a node that can restore only over a poor link back to a folder that has its part. From there it is copied round that link.
fn go_back(run: &mut Run, node: NodeId) {
    if run.nodes[node].phase != Phase::Restoring || !has_only_slow_sources(run, node) {
        return;
    }
    let has_part = |&machine: &MachineId| {
        let host = &run.hosts[machine];
        run.record.left_folders.contains(&(node, machine))
            && Some(machine) != run.machine_of(node)
            && host.connected
            && host.ailment.is_none()
    };
    let folder = run.hosts.folders_of(node).filter(|it| run.assignment(node).saved_on.contains(it)).find(has_part);
    let name = run.describe(node);
    if folder.is_some_and(|machine| run.move_ahead(node, Destination::At(machine))) {
        run.log(format!("moving {name} back to its folder, since its backup has a poor link"));
    }
}

fn has_only_slow_sources(run: &Run, node: NodeId) -> bool {
    let mut sources = run.sources_of(node).filter(|&source| source != node).peekable();
    sources.peek().is_some() && sources.all(|source| run.is_behind_poor_link(source))
}

/// While machines drain, no node restores to a slow machine, even if the copies need its zone. They need a backup sooner.
fn clear_the_way(run: &mut Run) {
    if !run.hosts.connected().any(|(_, host)| host.draining && !host.nodes.is_empty()) {
        return;
    }
    let slow = run.hosts.connected().filter(|(_, host)| host.is_slow_to_copy());
    for node in Vec::from_iter(slow.flat_map(|(_, host)| &host.nodes).copied()) {
        let name = run.describe(node);
        if run.nodes[node].phase == Phase::Restoring && run.move_ahead(node, Destination::Elsewhere) {
            run.log(format!("moving {name}, whose restore holds up the emptying of other machines"));
        }
    }
}

/// Moves the nodes that have their copies, and have nothing more to wait for where they are.
fn leave_draining_machines(run: &mut Run) {
    let draining = run.hosts.connected().filter(|(_, host)| host.draining);
    for (node, until) in
        Vec::from_iter(draining.flat_map(|(_, it)| it.nodes.iter().map(|&node| (node, it.saves_until))))
    {
        let has_copies = run.nodes[node].phase == Phase::Running && !run.nodes[node].short_of_copies;
        let is_due = has_copies
            && run.halt.is_none()
            && !run.is_reserve(node)
            && !has_only_slow_sources(run, node)
            && (run.repairs || run.is_in_layout(node) && !run.has_unsaved_work(node) || run.clock.due(until));
        let name = run.describe(node);
        if is_due && reach::is_known(run) && run.move_ahead(node, Destination::Elsewhere) {
            run.log(format!("moving {name} to empty that machine"));
        }
    }
}
