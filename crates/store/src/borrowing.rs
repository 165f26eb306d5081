//! Borrowing the log of `flow.read` values, which is the same on every node, from other nodes' saves.

use std::ops::Range;
use std::sync::Arc;

use ledgerline_core::manifest::Manifest;
use ledgerline_core::{Digest, NodeId, SaveId};

use crate::exchange::Chunks;
use crate::{Exchange, Key, Request, Response, Step, Store};

/// Logs in one save differ only by the last few reads, so a few nodes are enough to ask.
const ASKED: usize = 8;
/// Once there is a log, a slightly longer one is not worth one time-out after another.
const SILENCES: usize = 2;

/// Another node's log of reads, of which one segment at a time is fetched.
pub struct BorrowedLog {
    manifest: Arc<Manifest>,
    /// Where each segment ends in the log, and its key.
    segments: Vec<(usize, Key)>,
    /// The segment that was fetched last, with its number.
    fetched: Option<(usize, Vec<u8>)>,
}

impl BorrowedLog {
    fn of(manifest: Arc<Manifest>) -> Self {
        let mut end = 0;
        let segments = manifest.log_segments().filter_map(Key::of).map(|key| {
            end += key.bytes as usize;
            (end, key)
        });
        Self { segments: segments.collect(), manifest, fetched: None }
    }

    fn len(&self) -> usize {
        self.start_of(self.segments.len()) + self.manifest.cut.log_tail.len()
    }

    fn start_of(&self, segment: usize) -> usize {
        segment.checked_sub(1).map_or(0, |before| self.segments[before].0)
    }

    /// The bytes at `place`, if the log has them and `fetch` can get their segment.
    pub(crate) fn get(
        &mut self,
        place: Range<usize>,
        fetch: impl FnOnce(Fetching) -> Option<Vec<u8>>,
    ) -> Option<&[u8]> {
        let index = self.segments.partition_point(|&(end, _)| end <= place.start);
        let within = place.start - self.start_of(index)..place.end - self.start_of(index);
        let Some(&(_, key)) = self.segments.get(index) else { return self.manifest.cut.log_tail.get(within) };
        if self.fetched.as_ref().is_none_or(|(fetched, _)| *fetched != index) {
            let chunks = Chunks::new(vec![key]);
            self.fetched = Some((
                index,
                fetch(Fetching { from: self.manifest.node, key, chunks, asked: false, bytes: Vec::new() })?,
            ));
        }
        self.fetched.as_ref()?.1.get(within)
    }
}

/// Fetches and checks one segment from the node whose log it is.
pub(crate) struct Fetching {
    from: NodeId,
    key: Key,
    chunks: Chunks,
    asked: bool,
    bytes: Vec<u8>,
}

impl Exchange for Fetching {
    type Outcome = Option<Vec<u8>>;

    fn poll(&mut self, _: &Store) -> Step<Self::Outcome> {
        if std::mem::replace(&mut self.asked, true) {
            return Step::Wait(self.from);
        }
        match self.chunks.next() {
            Some(pieces) => Step::Send(self.from, Request::OwnRead(pieces)),
            None => {
                Step::Done(Some(std::mem::take(&mut self.bytes)).filter(|bytes| Digest::of(bytes) == self.key.digest))
            }
        }
    }

    fn answer(&mut self, _: &Store, response: Option<Response>) {
        match response {
            Some(Response::Data(_, data)) => self.bytes.extend(data),
            _ => self.chunks = Chunks::default(),
        }
        self.asked = false;
    }
}

/// Asks nodes that are spread over the run, since neighbours are lost together, and ends with the longest log.
pub(crate) struct Borrowing {
    save: SaveId,
    to_ask: Vec<NodeId>,
    asked: bool,
    silences: usize,
    longest: Option<BorrowedLog>,
}

impl Borrowing {
    pub fn new(save: SaveId, mut others: Vec<NodeId>) -> Self {
        others.sort_unstable();
        let to_ask = others.iter().copied().step_by(others.len().div_ceil(ASKED).max(1)).collect();
        Self { save, to_ask, asked: false, silences: 0, longest: None }
    }
}

impl Exchange for Borrowing {
    type Outcome = Option<BorrowedLog>;

    fn poll(&mut self, _: &Store) -> Step<Self::Outcome> {
        match self.to_ask.last().filter(|_| self.silences < SILENCES || self.longest.is_none()) {
            Some(&node) if std::mem::replace(&mut self.asked, true) => Step::Wait(node),
            Some(&node) => Step::Send(node, Request::OwnManifest(self.save)),
            None => Step::Done(self.longest.take()),
        }
    }

    fn answer(&mut self, _: &Store, response: Option<Response>) {
        match response {
            Some(Response::Manifest(Some(manifest))) => {
                let log = BorrowedLog::of(manifest);
                if log.len() > self.longest.as_ref().map_or(0, BorrowedLog::len) {
                    self.longest = Some(log);
                }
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
    use ledgerline_core::Rules;
    use ledgerline_core::manifest::Cut;

    use super::*;
    use crate::{Caller, MemFs};

    #[test]
    fn silent_nodes_are_passed_over_until_one_has_lent_its_log() {
        let (save, me) = (SaveId { epoch: 1, number: 1 }, Caller { epoch: 1, node: 0, incarnation: 0 });
        let store = Store::open(Arc::new(MemFs::new()), me, Rules::ALL).unwrap();
        let cut = Cut { log_tail: vec![7], ..Cut::default() };
        let lent = Arc::new(Manifest { save, node: 2, disks: Vec::new(), cut, entries: Vec::new() });
        let (mut borrowing, mut asked) = (Borrowing::new(save, (1..=6).collect()), Vec::new());
        let mut log = loop {
            match borrowing.poll(&store) {
                Step::Send(node, _) => asked.push(node),
                Step::Wait(node) => {
                    borrowing.answer(&store, (node == 2).then(|| Response::Manifest(Some(lent.clone()))))
                }
                Step::Done(log) => break log.unwrap(),
            }
        };
        assert_eq!((asked, log.get(0..1, |_| None)), (vec![6, 5, 4, 3, 2], Some(&[7][..])));
    }
}
