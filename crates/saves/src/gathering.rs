//! Writing a node's part of a resharded save, from the parts of the old save on other nodes' disks.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_core::NodeId;
use ledgerline_core::manifest::Manifest;

use crate::exchange::{Chunks, WINDOW};
use crate::{Draft, Exchange, Key, Request, Response, Step, Store, StoreError};

type Outcome = Result<Arc<Manifest>, (NodeId, StoreError)>;

/// Fetches what the own disk lacks, one old owner after another, and seals it. A failure names the disk at fault.
pub struct Gathering {
    manifest: Arc<Manifest>,
    draft: Draft,
    /// What is still to come from each old owner. The last is being asked.
    wanted: Vec<(NodeId, Vec<Key>)>,
    chunks: Option<Chunks>,
    open_requests: usize,
    failure: Option<(NodeId, StoreError)>,
}

impl Gathering {
    /// Checks what the own disk has of `manifest`. `sources` has the old owner of each of its entries.
    pub fn new(store: &Store, manifest: Manifest, sources: &[NodeId]) -> Self {
        let mut draft = store.draft().trusting_cache();
        let keys = manifest.entries.iter().zip(sources).filter_map(|(entry, &source)| Some((Key::of(entry)?, source)));
        let mut by_source = BTreeMap::<NodeId, Vec<Key>>::new();
        for (key, source) in keys.collect::<BTreeMap<_, _>>() {
            if !draft.holds(key) {
                by_source.entry(source).or_default().push(key);
            }
        }
        // Each node begins with another owner, so that they don't all ask the same one at once.
        let me = store.me.node;
        let mut wanted = Vec::from_iter(by_source);
        wanted.sort_by_key(|&(source, _)| source.wrapping_sub(me));
        let failure = wanted.iter().any(|&(source, _)| source == me).then_some((me, StoreError::Damaged));
        Self { manifest: Arc::new(manifest), draft, wanted, chunks: None, open_requests: 0, failure }
    }
}

impl Exchange for Gathering {
    type Outcome = Outcome;

    fn poll(&mut self, store: &Store) -> Step<Outcome> {
        while let Some((source, keys)) = self.wanted.last().filter(|_| self.failure.is_none()) {
            let chunks = self.chunks.get_or_insert_with(|| Chunks::new(keys.clone()));
            if let Some(pieces) = (self.open_requests < WINDOW).then(|| chunks.next()).flatten() {
                self.open_requests += 1;
                return Step::Send(*source, Request::OwnRead(pieces));
            }
            if self.open_requests > 0 {
                return Step::Wait(*source);
            }
            if !keys.iter().all(|&key| self.draft.holds(key)) {
                self.failure = Some(StoreError::Damaged.on(*source));
            }
            self.wanted.pop();
            self.chunks = None;
        }
        let draft = std::mem::replace(&mut self.draft, store.draft());
        let seal = || store.seal(draft, self.manifest.clone()).map_err(|error| error.on(store.me.node));
        Step::Done(self.failure.take().map_or_else(seal, Err).map(|()| self.manifest.clone()))
    }

    fn answer(&mut self, store: &Store, response: Option<Response>) {
        self.open_requests = self.open_requests.saturating_sub(1);
        let source = self.wanted.last().map_or(store.me.node, |&(source, _)| source);
        let outcome = match response {
            Some(Response::Data(pieces, data)) => {
                self.draft.receive(&pieces, &data).map_err(|error| error.on(store.me.node))
            }
            Some(_) => Err(StoreError::OutOfPlace.on(source)),
            None => Err(StoreError::Unreachable.on(source)),
        };
        self.failure = self.failure.take().or(outcome.err());
    }
}
