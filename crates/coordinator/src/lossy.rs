//! A machine whose link loses packets. Its nodes aren't busy, so a smaller share wouldn't help: they all move off it.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_core::NodeId;

use crate::clock::doubled;
use crate::run::Run;
use crate::{Ailment, MachineId, Time};

/// For how many times `Config::patience` a run with no commit since a restart is taken to be recovering.
const RECOVERY_PATIENCES: u32 = 6;

#[derive(Default)]
pub(crate) struct LossyLinks {
    /// The nodes that have to resend much to some peer.
    senders: BTreeSet<NodeId>,
    /// When the lossy links are next checked, if there have been some ever since the last check.
    look_at: Option<Time>,
    /// The machine that the last look blamed.
    suspect: Option<MachineId>,
    /// How many machines have been given up. Each doubles the patience.
    given_up: u32,
    /// When a node last restarted, if no save has committed since.
    restarted_at: Option<Time>,
}

impl LossyLinks {
    pub fn note(&mut self, node: NodeId, is_lossy: bool) {
        if is_lossy {
            self.senders.insert(node);
        } else if self.senders.remove(&node) && self.senders.is_empty() {
            (self.look_at, self.suspect) = (None, None);
        }
    }

    pub fn node_restarted(&mut self, node: NodeId, now: Time) {
        self.note(node, false);
        (self.suspect, self.restarted_at) = (None, Some(now));
    }

    pub fn save_committed(&mut self) {
        self.restarted_at = None;
    }

    /// Has a machine emptied, once two checks in a row have found it at fault. Loss does no harm to a run that
    /// `is_busy`.
    pub fn poll(&mut self, run: &mut Run, is_busy: bool) {
        if let Some(machine) = self.culprit(run, is_busy)
            && run.leave_sick(machine, Ailment::Link, "it loses packets")
        {
            (self.suspect, self.given_up) = (None, self.given_up + 1);
        }
    }

    fn culprit(&mut self, run: &mut Run, is_busy: bool) -> Option<MachineId> {
        if !run.config.may_rebalance() || self.senders.is_empty() || !run.nodes.all_running() {
            return None;
        }
        let next = run.now() + doubled(run.config.patience / 2, self.given_up);
        if !run.clock.due(*self.look_at.get_or_insert(next)) {
            return None;
        }
        self.look_at = Some(next);
        run.clock.wake_at(next);
        // During a replay the others are idle in any case, and bursts of catching up lose packets on good links.
        let recovers = self.restarted_at.is_some_and(|at| run.now() < at + run.config.patience * RECOVERY_PATIENCES);
        let blamed = self.blame(run).filter(|_| !is_busy && !recovers);
        std::mem::replace(&mut self.suspect, blamed).filter(|&before| Some(before) == blamed)
    }

    /// The machine that is an end of nearly all lossy links. Loss all over the network blames none,
    /// and nor does loss between only two machines, since either could be the cause.
    fn blame(&self, run: &Run) -> Option<MachineId> {
        let peers = |&node: &NodeId| run.nodes[node].status.lossy.iter().map(move |&peer| (node, peer));
        let links =
            self.senders.iter().flat_map(peers).filter_map(|(from, to)| run.machine_of(from).zip(run.machine_of(to)));
        let links: BTreeSet<(MachineId, MachineId)> = links.filter(|(from, to)| from != to).collect();
        let mut ends = BTreeMap::<MachineId, (usize, usize)>::new();
        for &(from, to) in &links {
            ends.entry(to).or_default().0 += 1;
            let (all, sending) = ends.entry(from).or_default();
            (*all, *sending) = (*all + 1, *sending + 1);
        }
        let (machine, (count, _)) = ends.into_iter().max_by_key(|&(_, counts)| counts)?;
        let involved: BTreeSet<_> =
            links.iter().map(|&(from, to)| [from, to]).filter(|ends| ends.contains(&machine)).flatten().collect();
        (count * 4 >= links.len() * 3 && involved.len() > 2).then_some(machine)
    }
}
