//! One node's disk: who may write to it, and what may be deleted from it.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use ledgerline_core::manifest::{Ack, Entry, Manifest};
use ledgerline_core::{Buffer, Incarnation, NodeId, Rule, Rules, SaveId};
use parking_lot::Mutex;

use crate::fs::Metered;
use crate::record::{self, stored_keys};
use crate::shelf::{Kept, Shelf};
use crate::{Caller, Draft, Fs, Key, Meter, StoreError};

/// What the coordinator has said about this epoch's saves.
#[derive(Default)]
struct Verdicts {
    /// The newest committed save's number, or 0.
    committed: u64,
    /// The saves strictly between these numbers will never commit.
    abandoned: (u64, u64),
    /// The saves of other epochs that the run still needs, once it has said which.
    needed: Option<Vec<SaveId>>,
}

/// A node's own saves, and those of the nodes that it backs up. Threads may share it.
pub struct Store {
    fs: Arc<dyn Fs>,
    meter: Arc<Meter>,
    pub(crate) me: Caller,
    pub(crate) rules: Rules,
    shelves: Mutex<BTreeMap<NodeId, Arc<Shelf>>>,
    incarnations: Mutex<BTreeMap<NodeId, Incarnation>>,
    verdicts: Mutex<Verdicts>,
    /// Deleted manifests that a power loss could bring back. They keep their room until the folder has been synced.
    half_deleted: Mutex<Vec<Arc<Kept>>>,
}

impl Store {
    /// Reads the manifests on a disk, for the node `me`. It writes nothing.
    pub fn open(fs: Arc<dyn Fs>, me: Caller, rules: Rules) -> io::Result<Self> {
        let mut names = fs.list()?;
        names.sort();
        let mut manifests = BTreeMap::<NodeId, Vec<String>>::new();
        for name in names {
            if let Some((owner, is_manifest)) = record::parse_name(&name) {
                manifests.entry(owner).or_default().extend(is_manifest.then_some(name));
            }
        }
        let (shelves, incarnations, verdicts, half_deleted) = Default::default();
        let meter = Arc::<Meter>::default();
        let fs = Arc::new(Metered { fs, meter: meter.clone() });
        let store = Self { fs, meter, me, rules, shelves, incarnations, verdicts, half_deleted };
        manifests.into_iter().try_for_each(|(owner, files)| store.shelf(owner).adopt(files))?;
        Ok(store)
    }

    /// How much the disk is used.
    pub fn meter(&self) -> &Arc<Meter> {
        &self.meter
    }

    /// The manifests on the disk, of every owner and epoch. Their bytes are checked only when they are used.
    pub fn acks(&self) -> Vec<Ack> {
        self.list(true)
    }

    /// The manifests of which the disk has only some of the bytes.
    pub fn remains(&self) -> Vec<Ack> {
        self.list(false)
    }

    fn list(&self, whole: bool) -> Vec<Ack> {
        let all = self.shelves().into_iter().flat_map(|shelf| shelf.all());
        all.filter(|kept| (kept.blobs.len() == stored_keys(&kept.manifest).len()) == whole)
            .map(|kept| kept.manifest.ack())
            .collect()
    }

    /// The manifest of `owner`'s part of a save, if the disk has it.
    pub fn manifest(&self, owner: NodeId, save: SaveId) -> Option<Arc<Manifest>> {
        Some(self.shelf(owner).get(save)?.manifest.clone())
    }

    /// Reads and checks a version that one of `owner`'s saves on this disk holds.
    pub fn load_from(&self, owner: NodeId, entry: &Entry) -> io::Result<Buffer> {
        let absent = || io::Error::other(format!("tile {} is absent from the saved files", entry.name.tile));
        let key = Key::of(entry).ok_or_else(absent)?;
        if key.is_zeros() {
            return Ok(Buffer::zeros(key.bytes as usize, entry.stamp));
        }
        self.shelf(owner).likeliest(key).ok_or_else(absent)?.load(entry.stamp)
    }

    /// Reads and checks a version that one of the node's own saves holds.
    pub fn load(&self, entry: &Entry) -> io::Result<Buffer> {
        self.load_from(self.me.node, entry)
    }

    /// Begins one of the node's own saves.
    pub fn draft(&self) -> Draft {
        Draft::new(self.shelf(self.me.node), self.rules)
    }

    /// Makes one of the node's own saves durable.
    pub fn seal(&self, draft: Draft, manifest: Arc<Manifest>) -> Result<(), StoreError> {
        self.seal_for(self.me, draft, manifest)
    }

    /// Lets one of the node's own saves be copied to other disks, without waiting for this one. The disk doesn't hold it:
    /// no manifest is written, and it ends with the process. Such saves from before the `committed` one go.
    pub fn stage(&self, draft: Draft, manifest: Arc<Manifest>, committed: Option<SaveId>) -> Result<(), StoreError> {
        let shelf = draft.shelf.clone();
        shelf.unstage(|save| committed.is_some_and(|it| it.epoch == save.epoch && save.number < it.number));
        self.admit(self.me, manifest.save)?;
        shelf.stage(draft.finish_unsynced(manifest)?);
        Ok(())
    }

    /// Makes the node's own part of a save durable, if it has only been [staged](Self::stage).
    pub fn seal_staged(&self, save: SaveId) -> Result<(), StoreError> {
        let shelf = self.shelf(self.me.node);
        if shelf.get(save).is_some() {
            return Ok(());
        }
        // After a failed sync, only the other disks are sure to have the bytes.
        let staged = shelf.staged(save).ok_or(StoreError::Damaged)?;
        if !staged.kept.blobs.is_empty() {
            shelf.sync_tiles(staged.failed_syncs).map_err(|_| StoreError::Damaged)?;
        }
        shelf.file(Kept::clone(&staged.kept), || self.admit(self.me, save))
    }

    /// From now on, refuses writes from older incarnations of `node`.
    pub fn fence(&self, node: NodeId, incarnation: Incarnation) {
        let mut incarnations = self.incarnations.lock();
        let newest = incarnations.entry(node).or_default();
        *newest = incarnation.max(*newest);
    }

    /// Deletes what came before a committed save. A save of an earlier epoch deletes nothing: until this epoch
    /// commits its first, or is [settled](Self::settled), any of them may turn out to be the one to restart from.
    pub fn committed(&self, save: SaveId) {
        if save.epoch == self.me.epoch {
            self.judge(|verdicts| verdicts.committed = verdicts.committed.max(save.number));
        }
    }

    /// Deletes this epoch's saves with `after < number < before`, which will never commit. A disk can't tell that
    /// by itself: a save that it has acknowledged may have committed unheard.
    pub fn abandoned(&self, after: u64, before: u64) {
        self.judge(|verdicts| verdicts.abandoned = verdicts.abandoned.max((after, before)));
    }

    /// Deletes other epochs' saves but for those that are `needed`.
    pub fn settled(&self, needed: Vec<SaveId>) {
        self.judge(|verdicts| verdicts.needed = Some(needed));
    }

    pub(crate) fn shelf(&self, owner: NodeId) -> Arc<Shelf> {
        self.shelves.lock().entry(owner).or_insert_with(|| Arc::new(Shelf::new(self.fs.clone(), owner))).clone()
    }

    /// Whether the disk has two other saves of `owner`'s, of which a verdict in this epoch will delete one.
    pub fn would_be_third(&self, owner: NodeId, save: SaveId) -> bool {
        let saves: Vec<_> = self.shelf(owner).all().iter().map(|kept| kept.manifest.save).collect();
        let awaits_verdict = |other: &SaveId| other.epoch == self.me.epoch && other.number < save.number;
        saves.len() >= 2 && !saves.contains(&save) && saves.iter().any(awaits_verdict)
    }

    /// Whether `writer` may put its part of `save` on this disk.
    pub(crate) fn admit(&self, writer: Caller, save: SaveId) -> Result<(), StoreError> {
        let replaced = self.incarnations.lock().get(&writer.node).is_some_and(|newest| *newest > writer.incarnation);
        if self.rules.on(Rule::Fencing) && (replaced || writer.epoch != self.me.epoch) {
            return Err(StoreError::Fenced);
        }
        if self.is_obsolete(save) { Err(StoreError::Obsolete) } else { Ok(()) }
    }

    pub(crate) fn seal_for(&self, writer: Caller, draft: Draft, manifest: Arc<Manifest>) -> Result<(), StoreError> {
        let (shelf, save) = (draft.shelf.clone(), manifest.save);
        self.admit(writer, save)?;
        // The sync takes a while, so the writer is judged again after it.
        shelf.file(draft.finish(manifest)?, || self.admit(writer, save))
    }

    /// Files part of a save, unless the disk has that much already. [`Store::acks`] lists no such part.
    pub(crate) fn keep_for(&self, writer: Caller, draft: Draft, manifest: Arc<Manifest>) -> Result<(), StoreError> {
        let (shelf, save) = (draft.shelf.clone(), manifest.save);
        if draft.is_on_file(&manifest) {
            Ok(())
        } else {
            shelf.file(draft.sync(manifest)?, || self.admit(writer, save))
        }
    }

    pub(crate) fn sync_folder(&self) -> io::Result<()> {
        self.fs.sync_folder()
    }

    fn shelves(&self) -> Vec<Arc<Shelf>> {
        self.shelves.lock().values().cloned().collect()
    }

    fn is_obsolete(&self, save: SaveId) -> bool {
        let Verdicts { committed, abandoned: (after, before), ref needed } = *self.verdicts.lock();
        if save.epoch != self.me.epoch {
            return committed > 0 || needed.as_ref().is_some_and(|needed| !needed.contains(&save));
        }
        save.number < committed || (after < save.number && save.number < before && save.number != committed)
    }

    fn judge(&self, update: impl FnOnce(&mut Verdicts)) {
        let before = self.verdicts.lock().committed;
        update(&mut self.verdicts.lock());
        let committed = self.verdicts.lock().committed;
        let shelves = self.shelves();
        shelves.iter().for_each(|shelf| shelf.unstage(|save| self.is_obsolete(save)));
        let mut removed = std::mem::take(&mut *self.half_deleted.lock());
        removed.extend(shelves.iter().flat_map(|shelf| shelf.remove(|save| self.is_obsolete(save))));
        // A manifest that came back after a power loss, with its room reused, could pass for the newest save. One
        // from before the committed save can't, so the usual commit needs no sync.
        let could_pass = |save: SaveId| save.epoch != self.me.epoch || save.number > committed;
        if removed.iter().any(|kept| could_pass(kept.manifest.save)) && self.fs.sync_folder().is_err() {
            self.half_deleted.lock().append(&mut removed);
        }
        for kept in removed.into_iter().filter(|kept| kept.manifest.node != self.me.node) {
            let (save, shelf) = (kept.manifest.save, self.shelf(kept.manifest.node));
            if save.epoch == self.me.epoch && save.number > committed {
                shelf.leave(kept.blobs.clone(), shelf.failed_syncs());
            }
        }
        // A disk that has failed a write may be full.
        if self.meter.take_failure() || committed > before {
            shelves.iter().for_each(|shelf| drop(shelf.take_leftovers(0)));
        }
        shelves.iter().for_each(|shelf| shelf.tidy());
    }
}
