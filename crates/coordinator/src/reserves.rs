//! Lending a run the disks of machines that it has no process on.
//!
//! A save's copies lie with the run's processes. If those are on too few machines whose disks and links keep up, the run gets a
//! *reserve* on each further machine that its copies need: a keeper that lasts for as long as that is so. A reserve runs no
//! task, so a machine without cores will do.

use std::collections::BTreeSet;

use ledgerline_core::NodeId;
use ledgerline_core::stamp::scramble;

use crate::hosts::Host;
use crate::run::{Change, Destination, Run};
use crate::{MachineId, SaveEvery};

impl Run {
    pub fn is_reserve(&self, node: NodeId) -> bool {
        (self.own_keepers()..self.own_keepers() + self.reserves).contains(&node)
    }
}

/// Call it before any node is moved or spawned.
pub(crate) fn poll(run: &mut Run) {
    if run.reserves == 0 && has_enough_disks(run) || run.all_computed() {
        return;
    }
    let (first, mut machines) = (run.own_keepers(), wanted(run));
    // A process that starts holds all others' starts up.
    let may_start = run.nodes.all_running();
    if !may_start {
        machines.truncate(run.record.processes().saturating_sub(first + run.scouts).into());
    }
    let count = machines.len() as NodeId;
    if std::mem::replace(&mut run.reserves, count) != count {
        run.grow_to(run.keepers());
        run.note(Change::Resized);
    }
    let is_in_place = |node| machines.extract_if(.., |&mut it| run.machine_of(node) == Some(it)).next().is_some();
    let astray = Vec::from_iter((first..first + count).zip((first..).map(is_in_place)).filter(|it| !it.1));
    for ((node, _), machine) in astray.into_iter().zip(machines).filter(|_| may_start) {
        if run.can_do_without(node) {
            run.log(format!("{} keeps copies of the saves, for want of other disks", run.hosts.name_of(machine)));
            run.restart(node, Destination::At(machine));
        }
    }
}

/// Every poll asks this, and in most runs the first few machines settle it.
fn has_enough_disks(run: &Run) -> bool {
    let has_keeper = |host: &Host| host.nodes.first().is_some_and(|&node| node < run.own_keepers());
    let well = run.hosts.connected().filter(|(_, host)| has_keeper(host) && !host.draining && !host.is_slow_to_copy());
    run.spread_needed().is_met_by(well.map(|(id, _)| run.hosts.place(id)))
}

/// The machines that the copies need beside those of the run's own keepers.
fn wanted(run: &mut Run) -> Vec<MachineId> {
    let computes = !(0..run.layout().nodes()).any(|node| run.lacks_cores(node));
    let own = run.machines_of_keepers(|node| !run.is_reserve(node));
    if run.config.save_every == SaveEvery::Never || !run.has_begun() || !computes || own.is_empty() {
        return Vec::new();
    }
    let (now, extra) = (run.now(), run.own_keepers()..run.nodes.ids().end);
    let in_use = BTreeSet::from_iter(extra.filter_map(|node| run.machine_of(node)));
    // One on a machine that drains stays for a last save, unless there is another machine.
    let mut staying = in_use.clone();
    staying.retain(|&id| run.hosts[id].draining && !run.clock.due(run.hosts[id].saves_until));
    let others = run.hosts.connected().filter(|(id, _)| !own.contains(id));
    let mut others = Vec::from_iter(others.filter(|(id, host)| host.takes_copies(now) || staying.contains(id)));
    // Beside a slow machine, the nodes of one that drains need a place for their copies before they can move.
    let is_any_slow = own.iter().any(|&id| run.hosts[id].is_slow_to_copy());
    let is_well = |&&id: &&MachineId| !(is_any_slow && (run.hosts[id].is_slow_to_copy() || run.hosts[id].draining));
    let well = own.iter().filter(is_well).map(|&id| run.hosts.place(id));
    // A run that only lacks machines moves its own keepers to those with cores, and spreads them over zones.
    if !is_any_slow {
        let can_spread = others.iter().any(|(_, host)| host.accepts_nodes(now));
        others.retain(|(id, host)| {
            own.len() < run.machines_needed() && host.has_no_cores && (!can_spread || in_use.contains(id))
        });
    }
    others.sort_by_key(|&(id, host)| {
        (host.draining, !in_use.contains(&id), host.is_last_resort, scramble(run.record.epoch ^ id))
    });
    run.spread_needed().completed_by(well, &Vec::from_iter(others.into_iter().map(|(id, _)| run.hosts.place(id))))
}
