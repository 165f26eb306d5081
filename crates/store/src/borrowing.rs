//! Borrowing the log of `flow.read` values, which is the same on every node, from other nodes' saves.

use ledgerline_core::{NodeId, SaveId};

use crate::{Exchange, Request, Response, Step, Store};

/// Logs in one save differ only by the last few reads, so a few nodes are enough to ask.
const ASKED: usize = 8;
/// A node that is cut off must not wait out one time-out after another.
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
        match self.to_ask.last().filter(|_| self.silences < SILENCES) {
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
