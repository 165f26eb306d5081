//! Moving live nodes to other machines: off one that is being emptied, to spread a run that spans too few, or to
//! their places under another node count.

use std::collections::BTreeSet;

use ledgerline_core::NodeId;
use ledgerline_core::control::DiskFailure;

use crate::run::{Destination, Run};
use crate::trouble::Trouble;
use crate::{Time, placement};

#[derive(Default)]
pub(crate) struct Relocation {
    /// Whether machines or assignments have changed since the last look.
    changed: bool,
    /// The nodes that have been sent to their places under a new node count, and when the last ones were.
    sent: BTreeSet<NodeId>,
    sent_at: Option<Time>,
    /// Since when all nodes have run, and a look has waited for their copies.
    waits_since: Option<Time>,
    /// Copies of the committed save that keep failing.
    trouble: Option<Trouble>,
}

impl Relocation {
    pub fn look_again(&mut self) {
        self.changed = true;
    }

    /// Before the first save with another node count, spreads the new layout's nodes over the machines as a new run's
    /// would be. Says whether the save may go ahead.
    pub fn prepare_reshard(&mut self, run: &mut Run) -> bool {
        if run.record.saved_layout.nodes() == run.layout().nodes() {
            (self.sent, self.sent_at) = (BTreeSet::new(), None);
            return true;
        }
        let Some(shares) = run.hosts.shares(run.now()).filter(|_| run.nodes.all_running()) else { return false };
        let is_due = |&(node, home): &(NodeId, _)| {
            run.machine_of(node) != Some(home) && !self.sent.contains(&node) && run.has_elsewhere(node)
        };
        let homes = placement::blocks(run.layout().nodes(), &shares);
        // Some of the allotted machines are lost, so `poll` finds others.
        if !run.would_span_enough(&homes) {
            return true;
        }
        let moves: Vec<_> = (0..).zip(homes).filter(is_due).collect();
        // Copies that can't be made must not hold the run up for ever.
        let limit = *self.sent_at.get_or_insert(run.now()) + run.config.stall_timeout;
        if moves.is_empty() || run.clock.due(limit) {
            return true;
        }
        if run.copies_are_made() {
            self.sent.extend(move_some(run, moves.into_iter().map(|(node, home)| (node, Destination::At(home)))));
            self.sent_at = Some(run.now());
        }
        false
    }

    /// Empties the machines that are to be left, and then spreads a run that spans too few. A move takes a disk out of
    /// reach for a while, so it waits until all copies are made.
    pub fn poll(&mut self, run: &mut Run) {
        if run.copies_are_made() {
            self.trouble = None;
        } else if !self.has_waited_in_vain(run) {
            return;
        }
        self.waits_since = None;
        if run.all_computed() || !std::mem::take(&mut self.changed) {
            return;
        }
        let emptied = run.hosts.iter().filter(|(_, host)| host.is_closed() || host.evacuating);
        let leaving = emptied.flat_map(|(_, host)| &host.nodes).copied();
        let mut leaving = Vec::from_iter(leaving.filter(|&node| run.has_elsewhere(node)));
        let in_use = run.machines_of_keepers(|_| true);
        if leaving.is_empty() && in_use.len() < run.machines_needed() {
            let vacant = run.hosts.connected().filter(|(id, host)| !in_use.contains(id) && !host.is_closed());
            if vacant.clone().any(|(_, host)| host.accepts_nodes(run.now())) {
                let keepers = in_use.iter().map(|&machine| run.hosts[machine].nodes.range(..run.keepers()));
                let fullest = keepers.max_by_key(|nodes| nodes.clone().count());
                leaving.extend(fullest.into_iter().flatten().skip(1).step_by(2));
            } else if let Some((time, machine)) = vacant.map(|(id, host)| (host.retry_at, id)).min() {
                // The run can't save, which is worse than more trouble with an avoided machine.
                self.changed = true;
                if run.clock.due(time) {
                    run.hosts.retry(machine);
                    return self.poll(run);
                }
            }
        }
        move_some(run, leaving.into_iter().map(|node| (node, Destination::Elsewhere)));
    }

    /// A copy whose source has rotted is mended only by the next save, which may need the move.
    fn has_waited_in_vain(&mut self, run: &mut Run) -> bool {
        let waits = self.changed && run.nodes.all_running() && !run.repairs;
        self.waits_since = waits.then(|| self.waits_since.unwrap_or(run.now()));
        self.waits_since.is_some_and(|since| run.clock.due(since + run.config.stall_timeout))
    }

    /// An `owner` has failed to copy the committed save to a backup. It mends its own disk by itself.
    pub fn copy_failed(&mut self, run: &mut Run, owner: NodeId, failure: &DiskFailure) {
        let is_owed = run.nodes[owner].short_of_copies && run.assignment(owner).backups.contains(&failure.disk);
        if is_owed && run.nodes.all_running() && !run.all_computed() {
            let trouble = self.trouble.get_or_insert_with(|| Trouble::new(run, failure));
            trouble.note(run, owner, failure);
            trouble.copy_failed(run, failure);
        }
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
