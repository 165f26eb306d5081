//! What nodes ask of each other's disks.
//!
//! Every [`Request`] gets one [`Response`], in order. A few may be on their way at once.

use std::collections::VecDeque;
use std::sync::Arc;

use ledgerline_core::manifest::Manifest;
use ledgerline_core::names::MAX_TILE_BYTES;
use ledgerline_core::{Incarnation, NodeId, SaveId};
use serde::{Deserialize, Serialize};

use crate::heap::CHUNK;
use crate::shelf::Shelf;
use crate::{Key, Store, StoreError};

/// How many chunks may be on their way at once: 4 MiB, which fills a 10 Gbit/s link with a 3 ms round trip.
pub(crate) const WINDOW: usize = 16;
/// The most pieces in a chunk. A whole window of [`Request::Read`]s then fits in a socket's buffers, so that a
/// blocking asker is never stuck writing while the answerer is.
const MAX_PIECES: usize = 128;

/// One start of one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Caller {
    /// The run's epoch.
    pub epoch: u64,
    /// The node.
    pub node: NodeId,
    /// Its incarnation.
    pub incarnation: Incarnation,
}

/// Part of a version's stored bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    /// The whole.
    pub key: Key,
    /// The whole's stored length. Whoever asks for a version can't know that, and gives its full length.
    pub stored: u32,
    /// Where the part starts.
    pub start: u32,
    /// Its length.
    pub len: u32,
}

impl Piece {
    /// Whether it lies within its whole, and that could be a tile.
    pub(crate) fn is_sound(&self) -> bool {
        self.key.bytes as usize <= MAX_TILE_BYTES
            && self.stored <= self.key.bytes
            && u64::from(self.start) + u64::from(self.len) <= self.stored.into()
    }

    /// The same share of a whole that is stored in another length.
    fn within(self, stored: u32) -> Self {
        let scale = |at: u32| (u64::from(at) * u64::from(stored) / u64::from(self.stored.max(1))) as u32;
        Self { stored, start: scale(self.start), len: scale(self.start + self.len) - scale(self.start), ..self }
    }
}

/// A question, mostly about the caller's saves. The bytes of a tile are not serialised, but follow the message as they are.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// Begin to take this save. The answer is [`Response::Lacking`].
    Offer(Arc<Manifest>),
    /// Write these pieces of it. The answer is [`Response::Done`].
    Put(Vec<Piece>, #[serde(skip)] Vec<u8>),
    /// Make it durable, if it is whole. The answer is [`Response::Done`].
    Seal,
    /// The answer is [`Response::Manifest`].
    Manifest(SaveId),
    /// The answer is [`Response::Data`].
    Read(Vec<Piece>),
    /// The answering node's own part of this save. The answer is [`Response::Manifest`].
    OwnManifest(SaveId),
    /// In place of `Seal`: make durable whatever it has of the save, whole or not. The answer is [`Response::Done`].
    Keep,
    /// Like `Read`, from the answering node's own saves.
    OwnRead(Vec<Piece>),
}

impl Request {
    /// The save that it offers, which may have to wait for room on the disk.
    pub fn offered_save(&self) -> Option<SaveId> {
        if let Request::Offer(manifest) = self { Some(manifest.save) } else { None }
    }
}

/// The answer to a [`Request`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Response {
    /// What the disk does not have, or has damaged.
    Lacking(Vec<Key>),
    /// It is done.
    Done,
    /// The manifest, if the disk has it.
    Manifest(Option<Arc<Manifest>>),
    /// Those of the pieces that the disk could read, and their bytes end to end.
    Data(Vec<Piece>, #[serde(skip)] Vec<u8>),
    /// It was not done.
    Refused(StoreError),
}

/// What an [`Exchange`] needs next.
#[derive(Debug)]
pub enum Step<T> {
    /// Send this to that node, and poll again. A [`Request::Put`] comes without its bytes, so that they can go
    /// straight from the file; [`Store::fill`] reads them otherwise.
    Send(NodeId, Request),
    /// Pass that node's next response to [`Exchange::answer`].
    Wait(NodeId),
    /// It is over. Close its connection, since responses may still be on their way.
    Done(T),
}

impl<T> Step<T> {
    /// The same step, with the outcome changed by `wrap` if it is the last.
    pub fn map<U>(self, wrap: impl FnOnce(T) -> U) -> Step<U> {
        match self {
            Step::Send(node, request) => Step::Send(node, request),
            Step::Wait(node) => Step::Wait(node),
            Step::Done(outcome) => Step::Done(wrap(outcome)),
        }
    }
}

/// A conversation with other disks, one node at a time, on a connection of its own.
pub trait Exchange {
    /// How it ends.
    type Outcome;

    /// The next thing to do. It may read and write the node's own disk.
    fn poll(&mut self, store: &Store) -> Step<Self::Outcome>;

    /// Takes the oldest open request's response, or `None` if the connection broke, timed out or could not be made.
    /// After `None`, nothing more from that connection may be passed in.
    fn answer(&mut self, store: &Store, response: Option<Response>);
}

/// Cuts a list of keys into chunks of pieces.
#[derive(Default)]
pub(crate) struct Chunks {
    /// Each with its stored length.
    keys: VecDeque<(Key, u32)>,
    /// How much of the first key has gone into earlier chunks.
    start: u32,
}

impl Chunks {
    /// Chunks to ask for.
    pub fn new(keys: Vec<Key>) -> Self {
        Self::stored_in(keys, |key| key.bytes)
    }

    /// Chunks of versions whose stored lengths are known.
    pub fn stored_in(keys: Vec<Key>, stored: impl Fn(Key) -> u32) -> Self {
        Self { keys: keys.into_iter().map(|key| (key, stored(key))).collect(), start: 0 }
    }
}

impl Iterator for Chunks {
    type Item = Vec<Piece>;

    fn next(&mut self) -> Option<Vec<Piece>> {
        let (mut pieces, mut room) = (Vec::new(), CHUNK as u32);
        while let Some(&(key, stored)) = self.keys.front().filter(|_| room > 0 && pieces.len() < MAX_PIECES) {
            let len = room.min(stored - self.start);
            pieces.push(Piece { key, stored, start: self.start, len });
            room -= len;
            self.start += len;
            if self.start == stored {
                self.keys.pop_front();
                self.start = 0;
            }
        }
        (!pieces.is_empty()).then_some(pieces)
    }
}

/// The length of a chunk's bytes, or `None` if it breaks the limits.
pub fn chunk_len(pieces: &[Piece]) -> Option<usize> {
    let len = pieces.iter().map(|piece| piece.len as usize).sum();
    (len <= CHUNK && pieces.iter().all(Piece::is_sound)).then_some(len)
}

impl Store {
    /// Reads the bytes of the node's own [`Request::Put`]. Other requests have none.
    pub fn fill(&self, request: &mut Request) {
        if let Request::Put(pieces, data) = request {
            *data = read_chunk(&self.shelf(self.me.node), pieces).expect("the node's own chunks keep to the limits");
        }
    }
}

/// Reads a chunk as it is stored. It fits the pieces to that, and removes those that can't be read. Whoever receives the
/// bytes checks them.
pub(crate) fn read_chunk(shelf: &Shelf, pieces: &mut Vec<Piece>) -> Result<Vec<u8>, StoreError> {
    let mut data = vec![0; chunk_len(pieces).ok_or(StoreError::OutOfPlace)?];
    let mut filled = 0;
    pieces.retain_mut(|piece| {
        let Some(blob) = shelf.likeliest(piece.key) else { return false };
        *piece = piece.within(blob.stored());
        let into = data[filled..].get_mut(..piece.len as usize).filter(|into| !into.is_empty());
        let read = into.is_some_and(|into| blob.read(piece.start as usize, into).is_ok());
        filled += if read { piece.len as usize } else { 0 };
        read
    });
    data.truncate(filled);
    Ok(data)
}
