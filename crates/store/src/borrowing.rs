//! Borrowing the log of `flow.read` values, which is the same on every node, from other nodes' saves.

use ledgerline_core::{NodeId, SaveId};

use crate::{Exchange, Request, Response, Step, Store};

/// Logs in one save differ only by the last few reads, so a few nodes are enough to ask.
const ASKED: usize = 8;
/// Once there is a log, a slightly longer one is not worth one time-out after another.
const SILENCES: usize = 2;

/// Asks nodes that are spread over the run, since neighbours are lost together, and ends with the longest log.
pub(crate) struct Borrowing {
    save: SaveId,
    to_ask: Vec<NodeId>,
    asked: bool,
    silences: usize,
    longest: Vec<u8>,
}

impl Borrowing {
    pub fn new(save: SaveId, mut others: Vec<NodeId>) -> Self {
        others.sort_unstable();
        let to_ask = others.iter().copied().step_by(others.len().div_ceil(ASKED).max(1)).collect();
        Self { save, to_ask, asked: false, silences: 0, longest: Vec::new() }
    }
}

impl Exchange for Borrowing {
    type Outcome = Vec<u8>;

    fn poll(&mut self, _: &Store) -> Step<Vec<u8>> {
        match self.to_ask.last().filter(|_| self.silences < SILENCES || self.longest.is_empty()) {
            Some(&node) if std::mem::replace(&mut self.asked, true) => Step::Wait(node),
            Some(&node) => Step::Send(node, Request::OwnManifest(self.save)),
            None => Step::Done(std::mem::take(&mut self.longest)),
        }
    }

    fn answer(&mut self, _: &Store, response: Option<Response>) {
        match response {
            Some(Response::Manifest(Some(manifest))) if manifest.cut.reads.len() > self.longest.len() => {
                self.longest.clone_from(&manifest.cut.reads);
            }
            Some(_) => {}
            None => self.silences += 1,
        }
        self.to_ask.pop();
        self.asked = false;
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use ledgerline_core::Rules;
    use ledgerline_core::manifest::{Cut, Manifest};

    use super::*;
    use crate::{Caller, MemFs};

    #[test]
    fn silent_nodes_are_passed_over_until_one_has_lent_its_log() {
        let (save, me) = (SaveId { epoch: 1, number: 1 }, Caller { epoch: 1, node: 0, incarnation: 0 });
        let store = Store::open(Arc::new(MemFs::new()), me, Rules::ALL).unwrap();
        let cut = Cut { reads: vec![7], ..Cut::default() };
        let lent = Arc::new(Manifest { save, node: 2, disks: Vec::new(), cut, entries: Vec::new() });
        let (mut borrowing, mut asked) = (Borrowing::new(save, (1..=6).collect()), Vec::new());
        let log = loop {
            match borrowing.poll(&store) {
                Step::Send(node, _) => asked.push(node),
                Step::Wait(node) => {
                    borrowing.answer(&store, (node == 2).then(|| Response::Manifest(Some(lent.clone()))))
                }
                Step::Done(log) => break log,
            }
        };
        assert_eq!((asked, log), (vec![6, 5, 4, 3, 2], vec![7]));
    }
}
