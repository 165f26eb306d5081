//! The log of `flow.read`'s values, and the tree along which each value reaches every node.
//!
//! The owner owes a value only to its children in the tree. Every other node gets it from its parent's log, which is
//! never dropped, so the owner needs neither its want nor its progress.

use std::ops::Range;
use std::sync::Arc;

use super::records::Kind;
use super::{Engine, Message};
use crate::walk::Use;
use crate::{Buffer, Name, NodeId, Position, Rule};

/// In the log, each value follows its stamp and its size.
const HEADER: usize = 12;

/// Adds a value to a log of reads.
pub fn log_read(log: &mut Vec<u8>, value: &Buffer) {
    log.extend(value.stamp().to_le_bytes());
    log.extend((value.bytes().len() as u32).to_le_bytes());
    log.extend(value.bytes());
}

/// Where a value of `bytes` lies, if it is added to a log that is `length` long.
pub(crate) fn place_in_log(length: usize, bytes: usize) -> Range<usize> {
    length + HEADER..length + HEADER + bytes
}

fn logged(log: &[u8], offset: u64) -> Option<Buffer> {
    let (stamp, rest) = log.get(offset as usize..)?.split_first_chunk()?;
    let (bytes, rest) = rest.split_first_chunk()?;
    Some(Buffer::copy_of(rest.get(..u32::from_le_bytes(*bytes) as usize)?, u64::from_le_bytes(*stamp)))
}

#[derive(Default)]
pub(super) struct Reads {
    pub log: Vec<u8>,
    /// How long the log is once all walked reads are in it.
    walked: usize,
    /// How far the node had walked in a save that held none of its tasks, if it starts without that save. Owners may
    /// have let go of the values that it had read, so it gets those from their logs.
    pub forgotten: Position,
    /// Children's wants of values that are not in the log yet, each with its offset.
    pub wanted: Vec<(Name, NodeId, u64)>,
}

impl Reads {
    pub fn new(log: Vec<u8>) -> Self {
        Self { log, ..Self::default() }
    }
}

impl<K: Clone, S: Clone> Engine<K, S> {
    /// The log of the values that `flow.read` has returned so far. [`Walk::read`](crate::walk::Walk::read) says
    /// where each is.
    pub fn reads(&self) -> &[u8] {
        &self.reads.log
    }

    /// Takes in a read, which is `logged` if the restored save includes it.
    pub(super) fn read(&mut self, position: Position, input: Use, logged: bool) {
        let offset = self.reads.walked as u64;
        self.reads.walked = place_in_log(self.reads.walked, input.bytes as usize).end;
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
                copy.in_log_of = Some((at((rank - 1) / fanout), offset));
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
        log_read(&mut self.reads.log, value);
        for (name, child, offset) in std::mem::take(&mut self.reads.wanted) {
            self.wanted_from_log(name, child, offset);
        }
    }

    pub(super) fn wanted_from_log(&mut self, name: Name, child: NodeId, offset: u64) {
        match logged(&self.reads.log, offset) {
            Some(value) => self.transfers.say(child, Message::Have(name, Arc::new(value))),
            None => self.reads.wanted.push((name, child, offset)),
        }
    }
}
