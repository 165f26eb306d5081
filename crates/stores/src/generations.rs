//! Uploads to a store, and what they may delete from it. The crate's documentation has the rules.

use std::collections::BTreeSet;

use object_store::PutMode;

use crate::format::seal;
use crate::listing::{Listing, Name, Object};
use crate::{Claim, Error, File, Generation, Manifest, Outside, Result};

/// What a new manifest takes the place of.
#[derive(Clone, Copy)]
pub enum Replaces {
    /// The saves that have fewer tasks, but for the one of this generation, which stays in case of damage. Results have all
    /// tasks, and so stay too.
    SavesBut(Option<Generation>),
    /// All else, as it has the results.
    All,
}

/// The manifests that a store has got since a claim's start.
#[derive(Default)]
pub(crate) struct Work {
    /// Those that its run may go on from, the one with the most tasks first.
    pub manifests: Vec<Manifest>,
    /// The others. One that seems damaged may only have been read badly.
    pub unknown: BTreeSet<Generation>,
}

/// A generation that has its claim, and no manifest yet.
pub struct Upload {
    store: Outside,
    claim: Claim,
    listing: Listing,
    /// Its number.
    pub generation: Generation,
}

impl Outside {
    /// Begins the next generation of the run that has this claim.
    pub async fn begin(&self, claim: &Claim) -> Result<Upload> {
        self.begin_after(self.list().await?, claim).await
    }

    /// The listing may be out of date: an upload that this one replaces may still have its claim on the way. So it tries twice.
    pub(crate) async fn begin_after(&self, listing: Listing, claim: &Claim) -> Result<Upload> {
        match self.claim_next(listing, claim).await? {
            Some(upload) => Ok(upload),
            None => self.claim_next(self.list().await?, claim).await?.ok_or_else(overtaken),
        }
    }

    /// Every change to stored work starts here. `None` means that another writer was faster.
    pub(crate) async fn claim_next(&self, listing: Listing, claim: &Claim) -> Result<Option<Upload>> {
        if self.latest_claim(&listing).await?.is_some_and(|last| !claim.may_follow(&last)) {
            return Err(Error::TakenOver);
        } else if claim.finding.is_none() {
            self.check_audit(&listing, claim).await?;
        }
        let (generation, claim) = (listing.latest().max(claim.start) + 1, claim.clone());
        if !self.put(Object::Claim.of(generation), seal(&claim), PutMode::Create).await? {
            return Ok(None);
        }
        // The name may have been free only because a later generation has deleted it.
        let listing = self.list().await?;
        Ok((listing.latest() == generation).then(|| Upload { store: self.clone(), claim, listing, generation }))
    }

    /// The manifests that the run with this claim may go on from, the one with the most tasks first.
    pub async fn manifests(&self, claim: &Claim) -> Result<Vec<Manifest>> {
        let listing = self.list().await?;
        self.check_audit(&listing, claim).await?;
        Ok(self.work_in(&listing, claim).await?.manifests)
    }

    pub(crate) async fn work_in(&self, listing: &Listing, claim: &Claim) -> Result<Work> {
        let mut work = Work::default();
        for name in Vec::from_iter(listing.manifests().filter(|name| name.generation > claim.start)) {
            let is_ours = |it: &Manifest| {
                (it.generation, it.claim.start, it.claim.identity) == (name.generation, claim.start, claim.identity)
            };
            match self.read(listing, name).await?.filter(is_ours) {
                Some(manifest) => work.manifests.push(manifest),
                None => _ = work.unknown.insert(name.generation),
            }
        }
        work.manifests.sort_by_key(|manifest| std::cmp::Reverse((manifest.tasks, manifest.generation)));
        Ok(work)
    }
}

pub(crate) fn overtaken() -> Error {
    Error::Failed("another writer is at work there".into())
}

impl Upload {
    /// The manifests that the run had when this upload began.
    pub async fn manifests(&self) -> Result<Vec<Manifest>> {
        Ok(self.store.work_in(&self.listing, &self.claim).await?.manifests)
    }

    /// Whether the store then had all of this file.
    pub fn finds(&self, file: File) -> bool {
        self.listing.has(file)
    }

    /// Deletes what earlier uploads have left unfinished.
    pub async fn make_room(&self) -> Result<()> {
        self.sweep(&self.listing, &self.store.work_in(&self.listing, &self.claim).await?, &[]).await
    }

    /// Gives back the room of an upload that has failed, since a full store would not even take the next claim.
    pub async fn abandon(self) -> Result<()> {
        let listing = self.store.list().await?;
        let own =
            Vec::from_iter(listing.names().filter(|it| it.generation == self.generation && it.object != Object::Claim));
        // Another run may be going on from a manifest that this one does not count.
        if own.iter().any(|name| name.object == Object::Manifest) { Ok(()) } else { self.store.delete(own).await }
    }

    /// Writes the manifest. If this succeeds the manifest counts, and those that it replaces are deleted.
    /// If they can't be, it returns why. The next upload tries again.
    pub async fn finish(
        &self,
        tasks: u64,
        files: Vec<File>,
        contents: serde_json::Value,
        replaces: Replaces,
    ) -> Result<Option<Error>> {
        let (store, generation) = (&self.store, self.generation);
        let manifest = Manifest { generation, claim: self.claim.clone(), tasks, files, contents };
        store.put_and_check(Object::Manifest.of(generation), seal(&manifest)).await?;
        let listing = store.list().await?;
        if listing.latest() != generation {
            return Err(overtaken());
        } else if let Some(file) = manifest.files.iter().find(|&&file| !listing.has(file)) {
            store.delete(vec![Object::Manifest.of(generation)]).await?;
            return Err(Error::Failed(format!("it has lost the file {}", file.blob)));
        }
        let mut kept = Work::default();
        if let Replaces::SavesBut(spare) = replaces {
            let Ok(work) = store.work_in(&listing, &self.claim).await else { return Ok(None) };
            kept = work;
            kept.manifests.retain(|other| other.tasks >= tasks || Some(other.generation) == spare);
        }
        Ok(self.sweep(&listing, &kept, &manifest.files).await.err())
    }

    /// Deletes all of the earlier generations, but for this `work` with the files that it may name, and the files `wanted`.
    async fn sweep(&self, listing: &Listing, work: &Work, wanted: &[File]) -> Result<()> {
        let files = work.manifests.iter().flat_map(|manifest| &manifest.files).chain(wanted);
        let mut kept = BTreeSet::from_iter(files.flat_map(|file| file.pieces()).map(|(name, _)| name));
        let generations = work.manifests.iter().map(|manifest| &manifest.generation).chain(&work.unknown);
        kept.extend(generations.map(|&generation| Object::Manifest.of(generation)));
        let may_be_named =
            |name: &Name| matches!(name.object, Object::Piece(..)) && Some(&name.generation) <= work.unknown.last();
        kept.extend(listing.names().filter(may_be_named));
        let stands = |name: &Name| matches!(name.object, Object::Finding(_)) && name.generation >= self.claim.start;
        kept.extend(listing.names().filter(stands));
        let unused = listing.names().filter(|name| name.generation < self.generation && !kept.contains(name));
        // Manifests go first, so that none names a file that is gone.
        let (first, rest) = unused.partition(|name| name.object == Object::Manifest);
        self.store.delete(first).await?;
        self.store.delete(rest).await?;
        self.store.delete_drafts_before(self.generation).await
    }
}
