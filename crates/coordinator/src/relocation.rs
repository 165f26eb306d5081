//! Moving live nodes to other machines: off one that drains, or to spread a run that spans too few.

use std::collections::BTreeSet;

use ledgerline_core::NodeId;

use crate::hosts::Host;
use crate::run::{Destination, Run};

#[derive(Default)]
pub(crate) struct Relocation {
    /// Whether machines or assignments have changed since the last look.
    changed: bool,
}

impl Relocation {
    pub fn look_again(&mut self) {
        self.changed = true;
    }

    /// A move takes a disk out of reach for a while, so it waits until every save has all of its copies.
    pub fn poll(&mut self, run: &mut Run) {
        let steady = run.nodes.all_running() && run.nodes.tally.short_of_copies == 0 && !run.nodes.all_computed();
        if !steady || !std::mem::take(&mut self.changed) {
            return;
        }
        let hosts = || run.hosts.iter().map(|(_, host)| host);
        let in_use: Vec<&Host> = hosts().filter(|host| !host.nodes.is_empty()).collect();
        let draining = in_use.iter().filter(|host| host.draining);
        let mut leaving: Vec<NodeId> = draining.flat_map(|host| &host.nodes).copied().collect();
        if leaving.is_empty() && in_use.len() < run.machines_needed() {
            // A run that began this narrow was given no more. One that a loss has narrowed may take any machine.
            let narrowed = run.record.nodes.iter().any(|assignment| assignment.incarnation > 0);
            let vacant = hosts().filter(|host| host.nodes.is_empty() && (narrowed || host.share > 0));
            let vacant: Vec<&Host> = vacant.filter(|host| host.connected && !host.draining).collect();
            if vacant.iter().any(|host| host.accepts_nodes(run.now())) {
                let fullest = in_use.iter().max_by_key(|host| host.nodes.len());
                leaving.extend(fullest.iter().flat_map(|host| host.nodes.iter().skip(1).step_by(2)));
            } else if let Some(time) = vacant.iter().map(|host| host.avoided_until).min() {
                self.changed = true;
                run.clock.wake_at(time);
            }
        }
        move_some(run, leaving.into_iter().map(|node| (node, Destination::Elsewhere)));
    }
}

/// Makes as many of these moves as it can without taking two copies of one save out of reach.
pub(crate) fn move_some(run: &mut Run, moves: impl IntoIterator<Item = (NodeId, Destination)>) {
    let (mut moved, mut stay) = (BTreeSet::new(), BTreeSet::new());
    for (node, to) in moves {
        let backups = &run.assignment(node).backups;
        let is_safe =
            run.record.save.is_none() || !stay.contains(&node) && !backups.iter().any(|backup| moved.contains(backup));
        if is_safe && run.has_elsewhere(node) {
            moved.insert(node);
            stay.extend(backups.iter().copied());
            run.restart(node, to);
        }
    }
}

pub(crate) fn move_on_request(run: &mut Run, node: NodeId) {
    let name = run.describe(node);
    if run.has_elsewhere(node) {
        run.log(format!("moving {name}"));
        run.restart(node, Destination::Elsewhere);
    } else {
        run.log(format!("{name} stays: it has no other machine to go to, or no backup to restore from"));
    }
}
