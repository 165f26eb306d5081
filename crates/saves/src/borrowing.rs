//! Borrowing from other nodes' own saves: their manifests, and bytes that those name.
//!
//! A node without its save gets the log of `flow.read` values this way, since that is the same on every node.

use std::io::Read;
use std::ops::Range;
use std::sync::Arc;

use ledgerline_core::manifest::Manifest;
use ledgerline_core::{Digest, NodeId, SaveId};

use crate::exchange::{Chunks, read_chunk};
use crate::{Exchange, Key, Request, Response, Step, Store, packing};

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
    /// The log in this manifest.
    pub fn of(manifest: Arc<Manifest>) -> Self {
        let mut end = 0;
        let segments = manifest.log_segments().filter_map(Key::of).map(|key| {
            end += key.bytes as usize;
            (end, key)
        });
        Self { segments: segments.collect(), manifest, fetched: None }
    }

    /// The node whose log it is.
    pub fn lender(&self) -> NodeId {
        self.manifest.node
    }

    fn start_of(&self, segment: usize) -> usize {
        segment.checked_sub(1).map_or(0, |before| self.segments[before].0)
    }

    /// The segment with this offset, or the number after the last if it is in the tail or beyond.
    fn segment_at(&self, offset: usize) -> usize {
        self.segments.partition_point(|&(end, _)| end <= offset)
    }

    /// The bytes at `place`, if they are in the tail or in the segment that was fetched last.
    pub fn get(&self, place: Range<usize>) -> Option<&[u8]> {
        let index = self.segment_at(place.start);
        let within = place.start - self.start_of(index)..place.end - self.start_of(index);
        match &self.fetched {
            _ if index == self.segments.len() => self.manifest.cut.log_tail.get(within),
            Some((fetched, bytes)) if *fetched == index => bytes.get(within),
            _ => None,
        }
    }

    /// How to get the segment with this offset, if the log has one that is not at hand.
    pub fn fetch(&self, offset: usize) -> Option<Fetching> {
        let index = self.segment_at(offset);
        let is_at_hand = self.fetched.as_ref().is_some_and(|(fetched, _)| *fetched == index);
        self.segments.get(index).filter(|_| !is_at_hand).map(|&(_, key)| Fetching::new(self.manifest.node, key))
    }

    /// Takes the segment with this offset, in place of the last one.
    pub fn keep(&mut self, offset: usize, segment: Vec<u8>) {
        self.fetched = Some((self.segment_at(offset), segment));
    }
}

/// Fetches and checks the bytes of one entry of another node's own save.
pub struct Fetching {
    from: NodeId,
    key: Key,
    chunks: Chunks,
    asked: bool,
    bytes: Vec<u8>,
}

impl Fetching {
    /// Asks `from` for the bytes of `key`.
    pub fn new(from: NodeId, key: Key) -> Self {
        Self { from, key, chunks: Chunks::new(vec![key]), asked: false, bytes: Vec::new() }
    }

    fn unpacked(&self) -> Option<Vec<u8>> {
        let mut bytes = vec![0; self.key.bytes as usize];
        packing::unpack(self.bytes.len(), |start, into| (&self.bytes[start..]).read_exact(into), &mut bytes).ok()?;
        (Digest::of(&bytes) == self.key.digest).then_some(bytes)
    }
}

impl Exchange for Fetching {
    type Outcome = Option<Vec<u8>>;

    fn poll(&mut self, store: &Store) -> Step<Self::Outcome> {
        if self.from == store.me.node {
            for mut pieces in &mut self.chunks {
                self.bytes.extend(read_chunk(&store.shelf(self.from), &mut pieces).unwrap_or_default());
            }
        }
        if std::mem::replace(&mut self.asked, true) {
            return Step::Wait(self.from);
        }
        match self.chunks.next() {
            Some(pieces) => Step::Send(self.from, Request::OwnRead(pieces)),
            None => Step::Done(self.unpacked()),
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

/// Asks some nodes in turn for their own manifests of a save, and ends with those that they have lent.
pub struct Borrowing {
    save: SaveId,
    to_ask: Vec<NodeId>,
    asked: bool,
    silences: usize,
    lent: Vec<Arc<Manifest>>,
}

impl Borrowing {
    /// Asks a few of `others` that are spread over the run, since neighbours are lost together.
    pub fn new(save: SaveId, mut others: Vec<NodeId>) -> Self {
        others.sort_unstable();
        let to_ask = others.iter().copied().step_by(others.len().div_ceil(ASKED).max(1)).collect();
        Self { save, to_ask, asked: false, silences: 0, lent: Vec::new() }
    }

    /// Asks every one of `nodes`, which may include the node itself.
    pub fn from_all(save: SaveId, nodes: Vec<NodeId>) -> Self {
        Self { to_ask: nodes, ..Self::new(save, Vec::new()) }
    }

    fn has_enough(&self) -> bool {
        let has_log =
            |manifest: &Arc<Manifest>| !manifest.cut.log_tail.is_empty() || manifest.log_segments().count() > 0;
        self.silences >= SILENCES && self.lent.iter().any(has_log)
    }
}

impl Exchange for Borrowing {
    type Outcome = Vec<Arc<Manifest>>;

    fn poll(&mut self, store: &Store) -> Step<Self::Outcome> {
        if let Some(me) = self.to_ask.pop_if(|node| *node == store.me.node) {
            self.lent.extend(store.manifest(me, self.save));
        }
        match self.to_ask.last().filter(|_| !self.has_enough()) {
            Some(&node) if std::mem::replace(&mut self.asked, true) => Step::Wait(node),
            Some(&node) => Step::Send(node, Request::OwnManifest(self.save)),
            None => Step::Done(std::mem::take(&mut self.lent)),
        }
    }

    fn answer(&mut self, _: &Store, response: Option<Response>) {
        match response {
            Some(Response::Manifest(manifest)) => self.lent.extend(manifest),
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
        let log = loop {
            match borrowing.poll(&store) {
                Step::Send(node, _) => asked.push(node),
                Step::Wait(node) => {
                    borrowing.answer(&store, (node == 2).then(|| Response::Manifest(Some(lent.clone()))))
                }
                Step::Done(lent) => break BorrowedLog::of(lent[0].clone()),
            }
        };
        assert_eq!((asked, log.get(0..1)), (vec![6, 5, 4, 3, 2], Some(&[7][..])));
    }
}
