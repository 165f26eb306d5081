//! Moving live nodes to other machines: off one that is being emptied, to spread a run that spans too few, or to
//! their places under another node count.

use std::collections::BTreeSet;

use ledgerline_core::NodeId;

use crate::hosts::Host;
use crate::run::{Destination, Run};
use crate::{Time, placement};

#[derive(Default)]
pub(crate) struct Relocation {
    /// Whether machines or assignments have changed since the last look.
    changed: bool,
    /// The nodes that have been sent to their places under a new node count, and when the last ones were.
    sent: BTreeSet<NodeId>,
    sent_at: Option<Time>,
}

impl Relocation {
    pub fn look_again(&mut self) {
        self.changed = true;
    }

    /// Before the first save with another node count, spreads the new layout's nodes over the machines as a new run's
    /// would be, so that its copies are on different machines. Says whether the save may go ahead.
    pub fn prepare_reshard(&mut self, run: &mut Run) -> bool {
        if run.record.saved_layout.nodes() == run.layout().nodes() {
            (self.sent, self.sent_at) = (BTreeSet::new(), None);
            return true;
        }
        let Some(shares) = run.hosts.shares(run.now()).filter(|_| run.nodes.all_running()) else { return false };
        let is_due = |&(node, home): &(NodeId, _)| {
            run.machine_of(node) != Some(home) && !self.sent.contains(&node) && run.has_elsewhere(node)
        };
        let moves: Vec<_> = (0..).zip(placement::blocks(run.layout().nodes(), &shares)).filter(is_due).collect();
        // Copies that can't be made must not hold the run up for ever.
        let limit = *self.sent_at.get_or_insert(run.now()) + run.config.stall_timeout;
        if moves.is_empty() || run.clock.due(limit) {
            return true;
        }
        if !run.nodes.ids().any(|node| run.nodes[node].short_of_copies && run.assignment(node).tasks > 0) {
            self.sent.extend(move_some(run, moves.into_iter().map(|(node, home)| (node, Destination::At(home)))));
            self.sent_at = Some(run.now());
        }
        false
    }

    /// A move takes a disk out of reach for a while, so it waits until every save has all of its copies.
    pub fn poll(&mut self, run: &mut Run) {
        let steady = run.nodes.all_running() && run.nodes.tally.short_of_copies == 0 && !run.all_computed();
        if !steady || !std::mem::take(&mut self.changed) {
            return;
        }
        let hosts = || run.hosts.iter().map(|(_, host)| host);
        let in_use: Vec<&Host> = hosts().filter(|host| !host.nodes.is_empty()).collect();
        let draining = in_use.iter().filter(|host| host.draining || host.evacuating);
        let mut leaving: Vec<NodeId> = draining.flat_map(|host| &host.nodes).copied().collect();
        if leaving.is_empty() && in_use.len() < run.machines_needed() {
            // A run that started on few machines keeps to those that it was allotted. One that has lost a machine may
            // take any.
            let narrowed = run.record.nodes.iter().any(|assignment| assignment.incarnation > 0);
            let is_vacant = |host: &Host| host.nodes.is_empty() && !host.draining && (narrowed || host.share > 0);
            let vacant = Vec::from_iter(run.hosts.connected().filter(|(_, host)| is_vacant(host)));
            if vacant.iter().any(|(_, host)| host.accepts_nodes(run.now())) {
                let fullest = in_use.iter().max_by_key(|host| host.nodes.len());
                leaving.extend(fullest.iter().flat_map(|host| host.nodes.iter().skip(1).step_by(2)));
            } else if let Some((time, machine)) = vacant.iter().map(|&(id, host)| (host.retry_at, id)).min() {
                // One machine's loss could now end the run, which is worse than more trouble with an avoided one.
                self.changed = true;
                if run.clock.due(time) {
                    run.hosts.retry(machine);
                    return self.poll(run);
                }
            }
        }
        move_some(run, leaving.into_iter().map(|node| (node, Destination::Elsewhere)));
    }
}

/// Makes as many of these moves as it can without taking two copies of one save out of reach, and returns those.
pub(crate) fn move_some(run: &mut Run, moves: impl IntoIterator<Item = (NodeId, Destination)>) -> BTreeSet<NodeId> {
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
    moved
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
