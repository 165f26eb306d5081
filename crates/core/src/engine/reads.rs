//! The tree along which the value of each `flow.read` reaches every node.
//!
//! The owner owes a value only to its children in the tree. Every other node gets it from its parent's log, which is
//! never dropped, so the owner needs neither its want nor its progress.

use super::read_log::{ReadLog, place_in_log};
use super::records::Kind;
use super::witness::VOUCHED;
use super::{Engine, Message};
use crate::walk::Use;
use crate::{Buffer, Name, NodeId, Position, Rule};

pub(super) struct Reads<S> {
    pub log: ReadLog<S>,
    /// How far the node had walked in a save that held none of its tasks, if it starts without that save. Owners may
    /// have let go of the values that it had read, so it gets those from their logs.
    pub forgotten: Position,
    /// Children's wants of values that are not logged yet, or not in memory, each with its offset.
    pub wanted: Vec<(Name, NodeId, u64)>,
    /// If the read that the walk waits at is of another node's proposal: that node, and the position of its task.
    pub proposal: Option<(NodeId, Position)>,
}

impl<S> Default for Reads<S> {
    fn default() -> Self {
        Self { log: ReadLog::default(), forgotten: 0, wanted: Vec::new(), proposal: None }
    }
}

impl<K: Clone, S: Clone> Engine<K, S> {
    /// Takes in a read, which is `logged` if the restored save includes it.
    pub(super) fn read(&mut self, position: Position, input: Use, logged: bool) {
        self.reads.proposal.take_if(|_| logged);
        let offset = self.reads.log.walked.end;
        self.reads.log.walked = offset..place_in_log(offset, input.bytes as usize).end;
        self.load_from_log(offset);
        // The tree is a heap over the nodes, numbered on from the owner.
        let (nodes, fanout, owner) =
            (usize::from(self.config.nodes), self.config.read_fanout, usize::from(input.owner));
        let at = |rank: usize| ((owner + rank) % nodes) as NodeId;
        let rank = (usize::from(self.config.me) + nodes - owner) % nodes;
        if rank == 0 && self.config.rules.on(Rule::ReadsAreOwed) {
            (1..nodes.min(fanout + 1)).for_each(|child| self.owe(input.name, at(child), position));
        }
        let from_log = rank > fanout || (rank > 0 && position <= self.reads.forgotten);
        let debt = from_log.then(|| {
            let key = self.copy_of(&input);
            let copy = &mut self.versions[key];
            if copy.needs == 0 && !logged {
                copy.in_log_of = Some((at((rank - 1) / fanout), offset as u64));
            }
            (key, copy.owed_until)
        });
        self.take_in(position, (!logged).then_some(Kind::Read), &[input]);
        if let Some((key, owed_until)) = debt.filter(|_| rank > fanout) {
            self.versions[key].owed_until = owed_until;
        }
    }

    /// Adds a read's value to the log, and passes it on.
    pub(super) fn finish_read(&mut self, value: &Buffer) {
        // The task might write another value after a resume, so a save that has this read must have that too.
        if let Some((owner, position)) = self.reads.proposal.take() {
            self.rely_on(owner, position);
        }
        self.append_to_log(value);
        self.answer_wants_from_log();
    }

    pub(super) fn answer_wants_from_log(&mut self) {
        for (name, child, offset) in std::mem::take(&mut self.reads.wanted) {
            self.wanted_from_log(name, child, offset);
        }
    }

    pub(super) fn wanted_from_log(&mut self, name: Name, child: NodeId, offset: u64) {
        match self.reads.log.pass_on(offset as usize) {
            Some(value) => self.transfers.say(child, Message::Have(name, value, self.testimony(VOUCHED))),
            None => {
                self.reads.wanted.push((name, child, offset));
                self.load_from_log(offset as usize);
            }
        }
    }
}
