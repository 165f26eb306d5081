//! Copying one of a node's saves from its own disk to another.

use std::sync::Arc;

use ledgerline_core::{NodeId, Rule, SaveId};

use crate::exchange::{Chunks, WINDOW};
use crate::shelf::Kept;
use crate::{Exchange, Key, Request, Response, Step, Store, StoreError};

type Outcome = Result<(), (NodeId, StoreError)>;

enum Phase {
    Begin,
    Offered,
    Sending(Chunks),
    Sealing,
    Done(Outcome),
}

/// Offers the manifest, sends what that disk lacks, and has it sealed. A failure names the node whose disk is at fault.
pub struct Copying {
    save: SaveId,
    to: NodeId,
    /// Keeps the bytes in place while they are read, even if the save is deleted.
    kept: Option<Arc<Kept>>,
    phase: Phase,
    /// The request that ends it.
    last: Request,
    open_requests: usize,
}

impl Copying {
    /// A copy of the node's own part of `save` to the disk of `to`.
    pub fn new(save: SaveId, to: NodeId) -> Self {
        Self { save, to, kept: None, phase: Phase::Begin, last: Request::Seal, open_requests: 0 }
    }

    /// A copy of as much as the node has of a save that is not whole.
    pub(crate) fn of_remains(save: SaveId, to: NodeId) -> Self {
        Self { last: Request::Keep, ..Self::new(save, to) }
    }

    fn next_request(&mut self, store: &Store) -> Result<Option<Request>, StoreError> {
        let shelf = store.shelf(store.me.node);
        match &mut self.phase {
            Phase::Begin => {
                let kept = shelf.get(self.save).or_else(|| Some(shelf.staged(self.save)?.kept));
                let kept = self.kept.insert(kept.ok_or(StoreError::Obsolete)?);
                self.phase = Phase::Offered;
                Ok(Some(Request::Offer(kept.manifest.clone())))
            }
            Phase::Sending(chunks) if self.open_requests < WINDOW => {
                let Some(pieces) = chunks.next() else {
                    self.phase = Phase::Sealing;
                    return Ok(Some(self.last.clone()));
                };
                Ok(Some(Request::Put(pieces, Vec::new())))
            }
            _ => Ok(None),
        }
    }

    fn chunks(&self, store: &Store, mut lacking: Vec<Key>) -> Chunks {
        if let Some(kept) = self.kept.as_ref().filter(|_| !store.rules.on(Rule::DiskHoldsAll)) {
            lacking.retain(|key| kept.fresh.contains(key));
        }
        let shelf = store.shelf(store.me.node);
        Chunks::stored_in(lacking, |key| shelf.likeliest(key).map_or(key.bytes, |blob| blob.stored()))
    }

    /// Bytes that arrive damaged were most likely damaged here.
    fn blame(&self, store: &Store, error: StoreError) -> (NodeId, StoreError) {
        let (shelf, mut scratch) = (store.shelf(store.me.node), Vec::new());
        let mut blobs = self.kept.iter().flat_map(|kept| &kept.blobs);
        let mine = error == StoreError::Damaged
            && blobs.any(|(key, blob)| shelf.verified(*key, &mut scratch).is_none() && !blob.verify(&mut scratch));
        error.on(if mine { store.me.node } else { self.to })
    }
}

impl Exchange for Copying {
    type Outcome = Outcome;

    fn poll(&mut self, store: &Store) -> Step<Outcome> {
        match (self.next_request(store), &self.phase) {
            (Err(error), _) => Step::Done(Err(error.on(store.me.node))),
            (_, Phase::Done(outcome)) => Step::Done(outcome.clone()),
            (Ok(None), _) => Step::Wait(self.to),
            (Ok(Some(request)), _) => {
                self.open_requests += 1;
                Step::Send(self.to, request)
            }
        }
    }

    fn answer(&mut self, store: &Store, response: Option<Response>) {
        self.open_requests = self.open_requests.saturating_sub(1);
        self.phase = match (&self.phase, response) {
            (Phase::Done(_), _) => return,
            (Phase::Offered, Some(Response::Lacking(keys))) => Phase::Sending(self.chunks(store, keys)),
            (Phase::Sealing, Some(Response::Done)) if self.open_requests == 0 => Phase::Done(Ok(())),
            (Phase::Sending(_) | Phase::Sealing, Some(Response::Done)) => return,
            (_, Some(Response::Refused(error))) => Phase::Done(Err(self.blame(store, error))),
            (_, Some(_)) => Phase::Done(Err(StoreError::OutOfPlace.on(self.to))),
            (_, None) => Phase::Done(Err(StoreError::Unreachable.on(self.to))),
        };
    }
}
