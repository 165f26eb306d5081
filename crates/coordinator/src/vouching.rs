//! Rounds in which every machine checks its copies of the inputs, before an early part or the results are kept.
//!
//! What a node exports may have come of any machine's copy, and a part that has been kept is never taken back. So a round
//! begins after the work that it is for, and asks every node that may have run. One that is replaced meanwhile is a
//! [leaver](crate::leavers).

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use ledgerline_core::NodeId;
use ledgerline_core::control::Order;

use crate::run::Run;
use crate::{Action, Time, reach};

/// The number of an early part for each of some nodes. A node hands in one at a time.
type Parts = BTreeMap<NodeId, u64>;

#[derive(Default)]
pub(crate) struct Vouching {
    waiting: Parts,
    round: Option<Round>,
    /// Those that a round has passed. A node asks again until its part has its copies.
    sound: Parts,
    /// Whether a round has passed that began after the last task.
    has_passed_end: bool,
    /// Each node's latest part, and when it first asked for that to be kept.
    asked: BTreeMap<NodeId, (u64, Time)>,
}

struct Round {
    /// It is drawn, so that an answer to an earlier leader does not count.
    number: u64,
    silent: BTreeSet<NodeId>,
    parts: Parts,
    is_for_end: bool,
}

impl Vouching {
    pub fn exported(&mut self, run: &mut Run, node: NodeId, part: u64) {
        match self.asked.get(&node).filter(|&&(asked, _)| asked == part) {
            Some(&(_, since)) if run.now() >= since + run.config.patience => reach::copy_is_stuck(run),
            Some(_) => {}
            None => _ = self.asked.insert(node, (part, run.now())),
        }
        if !run.config.copies_inputs || self.sound.get(&node) == Some(&part) {
            keep(run, node, part);
        } else if self.round.as_ref().is_none_or(|round| round.parts.get(&node) != Some(&part)) {
            self.waiting.insert(node, part);
        }
    }

    pub fn vouched(&mut self, node: NodeId, number: u64) {
        self.round.iter_mut().filter(|round| round.number == number).for_each(|round| _ = round.silent.remove(&node));
    }

    /// Its next process exports again whatever no save has.
    pub fn node_restarted(&mut self, node: NodeId) {
        self.waiting.remove(&node);
        self.sound.remove(&node);
        self.has_passed_end = false;
        if let Some(round) = &mut self.round {
            round.silent.remove(&node);
            round.parts.remove(&node);
            round.is_for_end = false;
        }
    }

    /// A machine may have missed the order, or its answers may be lost.
    pub fn ask_again(&mut self) {
        for (node, part) in self.round.take().into_iter().flat_map(|round| round.parts) {
            self.waiting.entry(node).or_insert(part);
        }
    }

    pub fn allows_collection(&self, run: &Run) -> bool {
        !run.config.copies_inputs || self.has_passed_end
    }

    /// Call it after any roll-back that is due.
    pub fn poll(&mut self, run: &mut Run) {
        if let Some(round) = self.round.take_if(|round| round.silent.is_empty() && run.leavers.is_empty()) {
            round.parts.iter().for_each(|(&node, &part)| keep(run, node, part));
            self.sound.extend(round.parts);
            self.has_passed_end |= round.is_for_end;
        }
        let is_for_end = run.all_computed() && !self.allows_collection(run);
        if self.round.is_none() && (is_for_end || !self.waiting.is_empty()) {
            let (number, nodes) = (run.draw(), 0..run.layout().nodes());
            let silent = BTreeSet::from_iter(nodes.filter(|&node| run.nodes[node].may_have_run()));
            run.broadcast(Order::Vouch(number));
            self.round = Some(Round { number, silent, parts: take(&mut self.waiting), is_for_end });
        }
    }
}

fn keep(run: &mut Run, node: NodeId, part: u64) {
    if let Some(machine) = run.machine_of(node) {
        let keep = Action::Keep(machine, run.instance(node), part);
        // Whoever finds the part must also find that it is withheld.
        if run.record.withholds(part) { run.outbox.push(keep) } else { run.outbox.push_now(keep) }
    }
}
