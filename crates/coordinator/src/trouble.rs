//! Disks that take no save, or no copy of the committed one: which node to move, and when to give up.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledgerline_core::NodeId;
use ledgerline_core::control::{DiskFailure, Obstacle};

use crate::hosts::Host;
use crate::relocation::move_some;
use crate::run::{Change, Destination, Run};
use crate::text::out_of_reach;
use crate::{MachineId, Time, reach};

/// For how many stall timeouts a run may try other machines. What fits none must not fill one after another.
const MOVING_LIMITS: u32 = 4;

/// Moves away from broken links are tried for one stall timeout, and at least for this many times the run's patience.
const CUT_OFF_PATIENCE: u32 = 8;

/// Writes that keep failing.
pub(crate) struct Trouble {
    since: Time,
    /// When they began to fail at each machine. Full disks take turns to be the first to fail.
    machines: BTreeMap<Option<MachineId>, Time>,
    /// For each machine, those that it has failed to reach or to be reached by.
    cut_off_from: BTreeMap<Option<MachineId>, BTreeSet<Option<MachineId>>>,
    /// The nodes that have reported a failure.
    writers: BTreeSet<NodeId>,
    /// Those that have been restarted in place.
    restarted: BTreeSet<NodeId>,
    pub failures: u32,
    pub error: String,
}

pub(crate) fn give_up_new_shares(run: &mut Run) {
    run.log("the new shares can't be saved, so the run goes on with the old ones".into());
    run.note(Change::ReshardFailed);
}

fn describe(run: &Run, failure: &DiskFailure) -> String {
    format!("saves can't be written to the disk of {}: {}", run.describe(failure.disk), failure.error)
}

fn limit(run: &Run) -> Duration {
    run.config.stall_timeout.max(run.config.patience * 2)
}

impl Trouble {
    pub fn new(run: &mut Run, failure: &DiskFailure) -> Self {
        let error = describe(run, failure);
        run.log(error.clone());
        let (machines, cut_off_from, writers, restarted) = Default::default();
        Self { since: run.now(), machines, cut_off_from, writers, restarted, failures: 0, error }
    }

    /// Leaves out a span in which no write could be tried.
    pub fn skip(&mut self, span: Duration) {
        self.machines.values_mut().chain([&mut self.since]).for_each(|since| *since += span);
    }

    pub fn note(&mut self, run: &Run, writer: NodeId, failure: &DiskFailure) {
        let (from, to) = (run.machine_of(writer), run.machine_of(failure.disk));
        self.writers.insert(writer);
        self.machines.entry(to).or_insert(run.now());
        if failure.obstacle == Obstacle::Unreachable {
            self.machines.entry(from).or_insert(run.now());
            self.cut_off_from.entry(from).or_default().insert(to);
            self.cut_off_from.entry(to).or_default().insert(from);
        }
    }

    /// Whether writes have failed at this node's machine for long enough to act.
    fn is_overdue(&self, run: &Run, node: NodeId) -> bool {
        self.machines.get(&run.machine_of(node)).is_some_and(|&since| run.now() >= since + run.config.patience)
    }

    fn may_move(&self, run: &Run, node: NodeId, failure: &DiskFailure) -> bool {
        // From one full disk to the next, a node would only leave its save behind.
        let has_room = |(id, host): (MachineId, &Host)| Some(id) != run.machine_of(node) && !host.is_full(run.now());
        let may_help = failure.obstacle != Obstacle::Full || run.hosts.with_cores().any(has_room);
        run.now() < self.since + limit(run) * MOVING_LIMITS && run.has_elsewhere(node) && may_help
    }

    fn leave_machine_of(&mut self, run: &mut Run, node: NodeId) {
        self.machines.insert(run.machine_of(node), run.now());
        run.avoid_machine_of(node);
    }

    fn move_off_disk(&mut self, run: &mut Run, failure: &DiskFailure) {
        let node = failure.disk;
        run.log(format!("moving {}, whose disk takes no saves", run.describe(node)));
        self.leave_machine_of(run, node);
        if let Some(machine) = run.machine_of(node).filter(|_| failure.obstacle == Obstacle::Full) {
            run.hosts.note_lack_of_room(machine);
        }
        run.restart(node, Destination::Elsewhere);
    }

    /// A round has failed. Moves or restarts the node at fault, and in the end stops a run that can't be kept safe.
    pub fn save_failed(&mut self, run: &mut Run, writer: NodeId, failure: &DiskFailure) {
        let (now, disk, is_cut_off) = (run.now(), failure.disk, failure.obstacle == Obstacle::Unreachable);
        (self.error, self.failures) = (describe(run, failure), self.failures + 1);
        if is_cut_off {
            // The verdict is there before the first move is due.
            reach::is_known(run);
        }
        // Either end of a broken link may be at fault. It is the one that a probe has found cut off, or else the one
        // whose saves have failed with more machines.
        let breaks = |node| {
            let machine = run.machine_of(node);
            let failed_with = self.cut_off_from.get(&machine).map_or(0, BTreeSet::len);
            (machine.is_some_and(|machine| run.hosts[machine].is_cut_off), failed_with)
        };
        let suspect = if is_cut_off && breaks(writer) > breaks(disk) { writer } else { disk };
        let (is_overdue, deadline) = (self.is_overdue(run, suspect), self.since + limit(run));
        let has_moved_enough = is_cut_off && now >= deadline.max(self.since + run.config.patience * CUT_OFF_PATIENCE);
        let moves = is_overdue && self.may_move(run, suspect, failure) && !has_moved_enough;
        if moves && is_cut_off {
            run.log(format!("moving {} and any others there, which saves can't reach or leave", run.describe(suspect)));
            self.leave_machine_of(run, suspect);
            let there = run.nodes.ids().filter(|&node| run.machine_of(node) == run.machine_of(suspect));
            let moves = Vec::from_iter([suspect].into_iter().chain(there).map(|node| (node, Destination::Elsewhere)));
            move_some(run, moves);
        } else if moves {
            self.move_off_disk(run, failure);
        } else if now >= self.since + run.config.patience
            && run.is_resharding()
            && run.record.saved_layout.nodes() == run.config.nodes
        {
            give_up_new_shares(run);
        } else if now < deadline && run.is_resharding() && self.failures.is_multiple_of(4) {
            // Its part of the old save may have been damaged since it was restored, and a restart repairs that.
            run.restart(disk, Destination::Here);
        } else if is_overdue && failure.obstacle == Obstacle::Other && self.restarted.insert(disk) {
            // That makes a lost folder again, and whatever has rotted in its spill file.
            run.log(format!("restarting {}, whose disk takes no saves", run.describe(disk)));
            run.restart(disk, Destination::Here);
        } else if now >= deadline && is_cut_off {
            let tiles = run.tiles_of([writer]);
            let error = format!(
                "{}{} can't reach {}, so no save has succeeded for {} s. Mend the network between them, then resume the run",
                out_of_reach(&tiles),
                run.describe(writer),
                run.describe(disk),
                (now - self.since).as_secs()
            );
            run.fail_for_tiles(error, tiles);
        } else if now >= deadline && is_overdue {
            run.fail(format!(
                "{}. No save has succeeded for {} s. Free some space or mend the disk, then resume the run",
                self.error,
                (now - self.since).as_secs()
            ));
        }
    }

    /// A copy of the committed save has failed. Moves the backup, or else ends a repair.
    pub fn copy_failed(&mut self, run: &mut Run, failure: &DiskFailure) {
        let disk = failure.disk;
        // The backup's own part may be only on the disk that it would leave.
        let is_copying = run.nodes[disk].short_of_copies && !self.writers.contains(&disk);
        if !self.is_overdue(run, disk) || is_copying {
            return;
        }
        if self.may_move(run, disk, failure) {
            self.move_off_disk(run, failure);
        } else if run.repairs {
            run.fail(describe(run, failure));
        }
    }
}
