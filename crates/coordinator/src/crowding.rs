//! Nodes that have had to move to a machine with no free cores.
//!
//! That machine would hold the whole run to its pace. So such a node is *parked*: it gets next to no share, and its work
//! goes to all the others. Once a machine has room again, the node moves there and has its share back.

use std::collections::BTreeSet;
use std::mem::take;

use ledgerline_core::NodeId;
use ledgerline_core::control::RunLayout;

use crate::MachineId;
use crate::hosts::Host;
use crate::nodes::Phase;
use crate::payback::{Outlook, Way};
use crate::run::Run;

#[derive(Default)]
pub(crate) struct Crowding {
    /// From before the last loss or move: the outlook, and the part of the time that the busiest node was in kernels.
    before: Option<(Outlook, f64)>,
    /// Whether a node has changed machines since the shares were last looked at.
    moved: bool,
    /// Whether a save has just committed, so that a node that moves now has little to redo.
    saved: bool,
    /// Whether a machine has been lost since the last commit.
    follows_loss: bool,
    /// The machines that parked nodes have been sent to.
    refilled: BTreeSet<MachineId>,
}

impl Crowding {
    /// Call it before nodes are restarted, while their last statuses stand. `save` is the seconds that a save takes.
    pub fn take_stock(&mut self, run: &Run, save: f64) {
        if run.nodes.tally.of(Phase::Running) > 0 && run.has_begun() && !self.moved {
            let busy = run.nodes.ids().map(|node| run.nodes[node].status.counters.busy_micros).max().unwrap_or(0);
            let capacity = run.record.ran_for.unwrap_or_default().as_micros() as f64 * f64::from(run.config.workers);
            self.before = Some((Outlook::of(run, save), (busy as f64 / capacity.max(1.0)).min(1.0)));
        }
    }

    /// A machine that is lost a second time is left alone for a while.
    pub fn machine_lost(&mut self, run: &mut Run, machine: MachineId) {
        self.follows_loss = true;
        if self.refilled.remove(&machine) {
            run.hosts.avoid(machine, run.now());
        }
    }

    /// Nodes are about to move with no last save.
    pub fn work_is_lost(&mut self) {
        self.follows_loss = true;
    }

    pub fn look_again(&mut self) {
        self.moved = true;
    }

    pub fn save_committed(&mut self) {
        (self.saved, self.follows_loss) = (true, false);
    }

    pub fn follows_loss(&self) -> bool {
        self.follows_loss
    }

    /// Returns the shares to change to, and how.
    pub fn poll(&mut self, run: &mut Run, save: f64) -> Option<(RunLayout, Way)> {
        let saved = take(&mut self.saved);
        if !run.config.may_rebalance() || !run.nodes.all_running() || run.is_rearranging() || run.all_computed() {
            return None;
        }
        if !take(&mut self.moved) {
            // Room may have changed since the last move, and an earlier leader may not have acted on that move.
            if !saved || run.record.nodes.iter().all(|assignment| assignment.incarnation == 0) {
                return None;
            }
            self.take_stock(run, save);
            if self.send_back(run) {
                return None;
            }
        }
        let ((outlook, load), shares) = (self.before?, due_shares(run));
        let gain = load * (time(run, run.layout()) - time(run, &shares)) * total(run.layout());
        // The nodes that have moved redo their unsaved work in either case, and the others wait for them.
        let (way, _) = outlook.choose(run, &shares, gain, 0.0, 0.0)?;
        // Until a save has committed, a restart searches the disks, and takes the shares of any save that it finds there.
        if way == Way::Reshard && run.record.save.is_none() {
            self.moved = true;
            return None;
        }
        run.log(if total(&shares) < total(run.layout()) {
            "no cores are free for the nodes that have moved, so their work is spread over all machines".into()
        } else {
            "the nodes that have found free cores get their shares back".into()
        });
        Some((shares, way))
    }

    /// Has parked nodes moved to machines with room, if the rest of the run repays that. Says whether any is to move.
    fn send_back(&mut self, run: &mut Run) -> bool {
        // A node that restarts from before its shift would redo its full share.
        let shifted_at = run.layout().shifts().next_back().unwrap_or(0);
        let is_crowded = |node| run.machine_of(node).is_some_and(|machine| run.hosts[machine].is_crowded());
        let is_parked =
            |&node: &NodeId| run.is_parked(node) && run.assignment(node).walked > shifted_at && is_crowded(node);
        let places = run.hosts.free_places(run.now());
        let moves: Vec<(NodeId, MachineId)> = (0..run.layout().nodes()).filter(is_parked).zip(places).collect();
        // A node may be parked where it is for the sake of the copies.
        let may_move = !moves.is_empty() && run.would_span_after(&moves);
        let Some((outlook, load)) = self.before.filter(|_| may_move) else { return false };
        let mut weights = run.layout().shares();
        moves.iter().for_each(|&(node, _)| weights[usize::from(node)] = 1.0);
        let shares = RunLayout::weighted(&weights);
        let gain = load * (1.0 - total(run.layout()) / total(&shares));
        if outlook.until_next_loss(run).choose(run, &shares, gain, 0.0, outlook.start + outlook.save * 2.0).is_none() {
            return false;
        }
        self.refilled.extend(moves.iter().map(|&(_, machine)| machine));
        run.returning = moves;
        true
    }
}

/// The present shares, with just those nodes parked that have no cores. They are the ones that came last.
/// A machine with no room at all still works for one.
fn due_shares(run: &Run) -> RunLayout {
    let mut weights = run.layout().shares();
    for (_, host) in run.hosts.iter() {
        let mut nodes: Vec<NodeId> = host.nodes.iter().copied().filter(|&node| run.is_in_layout(node)).collect();
        nodes.sort_by_key(|&node| (run.is_parked(node), run.assignment(node).incarnation));
        for (rank, node) in nodes.into_iter().enumerate() {
            if rank >= host.capacity().max(1) {
                weights[usize::from(node)] = 0.0;
            } else if run.is_parked(node) {
                weights[usize::from(node)] = 1.0;
            }
        }
    }
    RunLayout::weighted(&weights)
}

fn total(shares: &RunLayout) -> f64 {
    shares.shares().iter().sum()
}

/// The time that the fullest machine needs under `shares`, if one node alone would do all the work in 1.
fn time(run: &Run, shares: &RunLayout) -> f64 {
    let of = |host: &Host| {
        host.nodes.range(..shares.nodes()).map(|&node| shares.share(node)).sum::<f64>() / host.capacity().max(1) as f64
    };
    run.hosts.iter().map(|(_, host)| of(host)).fold(1.0, f64::max) / total(shares)
}
