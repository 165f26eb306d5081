//! Making one of a node's saves whole on its own disk, from whatever is there and on other disks.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use ledgerline_core::manifest::{Entry, Manifest};
use ledgerline_core::{NodeId, SaveId};

use crate::exchange::{Chunks, WINDOW};
use crate::record::is_plausible;
use crate::{Copying, Draft, Exchange, Key, Request, Response, RestoreError, Step, Store, StoreError};

type Outcome = Result<Arc<Manifest>, RestoreError>;

/// One round of tries: the own disk, then each holder in turn for the manifest, and again for what is still lacking.
///
/// A round that fails leaves what it found on the own disk and on every holder's. So the remains of a save add up as
/// the coordinator moves these nodes, one by one, through the folders that they have left behind.
pub struct Restoring {
    save: SaveId,
    holders: Vec<NodeId>,
    /// The holders still to ask for the thing now sought. The first is being asked.
    to_ask: VecDeque<NodeId>,
    silent: BTreeSet<NodeId>,
    manifest: Option<Arc<Manifest>>,
    draft: Draft,
    lacking: Vec<Key>,
    /// What has yet to be asked of the first of `to_ask`.
    chunks: Chunks,
    open_requests: usize,
    failure: Option<StoreError>,
    /// Once the search has failed: the copies of its finds that are still to be made. The last is under way.
    sharing: Option<Vec<Copying>>,
}

impl Restoring {
    /// Checks what the own disk has of the node's part of `save`. The rest is to come from `holders`.
    pub fn new(store: &Store, save: SaveId, holders: &[NodeId]) -> Self {
        let holders: Vec<_> = holders.iter().copied().filter(|holder| *holder != store.me.node).collect();
        let mut restoring = Self {
            save,
            to_ask: holders.iter().copied().collect(),
            holders,
            silent: BTreeSet::new(),
            manifest: None,
            draft: store.draft().trusting_cache(),
            lacking: Vec::new(),
            chunks: Chunks::default(),
            open_requests: 0,
            failure: None,
            sharing: None,
        };
        if let Some(manifest) = store.manifest(store.me.node, save) {
            restoring.seek_bytes(manifest);
        }
        restoring
    }

    fn seek_bytes(&mut self, manifest: Arc<Manifest>) {
        self.lacking = self.draft.lacking(&manifest);
        self.manifest = Some(manifest);
        self.chunks = Chunks::new(self.lacking.clone());
        // A holder without the manifest may still have the same bytes, in another save.
        self.to_ask.extend(self.holders.iter().filter(|holder| !self.to_ask.contains(holder)).collect::<Vec<_>>());
        self.to_ask.retain(|holder| !self.silent.contains(holder) && !self.lacking.is_empty());
    }

    fn next_holder(&mut self) {
        self.to_ask.pop_front();
        self.open_requests = 0;
        if self.manifest.is_some() {
            self.lacking.retain(|key| !self.draft.holds(*key));
            self.chunks = Chunks::new(self.lacking.clone());
            self.to_ask.retain(|_| !self.lacking.is_empty());
        }
    }

    /// Files the finds of a search that has failed, and returns the copies to make of them.
    fn keep_remains(&mut self, store: &Store) -> Vec<Copying> {
        let failed = !self.lacking.is_empty() && self.failure.is_none();
        let Some(manifest) = self.manifest.clone().filter(|_| failed) else { return Vec::new() };
        // If they can't be filed or copied, the save is missing all the same, and the next round tries again.
        let _ = store.keep_for(store.me, std::mem::replace(&mut self.draft, store.draft()), manifest);
        let answering = self.holders.iter().filter(|holder| !self.silent.contains(holder));
        answering.map(|&holder| Copying::of_remains(self.save, holder)).collect()
    }

    fn finish(&mut self, store: &Store) -> Outcome {
        self.failure.take().map_or(Ok(()), Err)?;
        let all_answered = self.silent.is_empty();
        let manifest = self.manifest.take().ok_or(RestoreError::Missing { tiles: None, all_answered })?;
        if !self.lacking.is_empty() {
            let lacking: BTreeSet<_> = self.lacking.iter().collect();
            let is_lost = |entry: &&Entry| Key::of(entry).is_some_and(|key| lacking.contains(&key));
            let tiles: BTreeSet<_> = manifest.versions().filter(is_lost).map(|entry| entry.name.tile).collect();
            // Without its log of reads the node can't walk, so all its tiles are out of reach.
            let tiles = (!manifest.log_segments().any(|entry| is_lost(&entry))).then(|| tiles.into_iter().collect());
            return Err(RestoreError::Missing { tiles, all_answered });
        }
        if self.draft.is_on_file(&manifest) {
            // The process that filed it may have died just before this last step.
            store.sync_folder().map_err(RestoreError::Disk)?;
        } else {
            store.seal(std::mem::replace(&mut self.draft, store.draft()), manifest.clone())?;
        }
        Ok(manifest)
    }
}

impl Exchange for Restoring {
    type Outcome = Outcome;

    fn poll(&mut self, store: &Store) -> Step<Outcome> {
        while let Some(&holder) = self.to_ask.front().filter(|_| self.failure.is_none()) {
            let request = match self.manifest {
                None if self.open_requests == 0 => Some(Request::Manifest(self.save)),
                Some(_) if self.open_requests < WINDOW => self.chunks.next().map(Request::Read),
                _ => None,
            };
            match request {
                Some(request) => {
                    self.open_requests += 1;
                    return Step::Send(holder, request);
                }
                None if self.open_requests > 0 => return Step::Wait(holder),
                None => self.next_holder(),
            }
        }
        let mut copies = self.sharing.take().unwrap_or_else(|| self.keep_remains(store));
        let step = loop {
            match copies.last_mut().map(|copying| copying.poll(store)) {
                Some(Step::Send(holder, request)) => break Step::Send(holder, request),
                Some(Step::Wait(holder)) => break Step::Wait(holder),
                Some(Step::Done(_)) => drop(copies.pop()),
                None => break Step::Done(self.finish(store)),
            }
        };
        self.sharing = Some(copies);
        step
    }

    fn answer(&mut self, store: &Store, response: Option<Response>) {
        if let Some(copying) = self.sharing.iter_mut().flatten().next_back() {
            return copying.answer(store, response);
        }
        self.open_requests = self.open_requests.saturating_sub(1);
        let sought =
            |found: &Arc<Manifest>| found.save == self.save && found.node == store.me.node && is_plausible(found);
        match (response, &self.manifest) {
            (Some(Response::Data(pieces, data)), Some(_)) => {
                self.failure = self.failure.take().or(self.draft.receive(&pieces, &data).err());
            }
            (Some(Response::Manifest(found)), None) => match found.filter(sought) {
                Some(manifest) => self.seek_bytes(manifest),
                None => self.next_holder(),
            },
            _ => {
                self.silent.extend(self.to_ask.front());
                self.next_holder();
            }
        }
    }
}
