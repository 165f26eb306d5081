//! Writing one of a node's own saves to its own disk, an item at a time.

use std::fmt;
use std::sync::Arc;

use ledgerline_core::SaveId;
use ledgerline_core::manifest::Manifest;

use crate::{Draft, Item, Store, StoreError};

/// A save on its way to the own disk. Each step is told whether the save is still wanted.
pub struct Writing {
    manifest: Manifest,
    /// A save that has failed gives up its room at once, before the next one takes any.
    draft: Result<Draft, StoreError>,
}

impl Writing {
    /// Begins a save whose manifest has no entries yet.
    pub fn new(store: &Store, manifest: Manifest) -> Self {
        Self { manifest, draft: Ok(store.draft()) }
    }

    /// Which save it is.
    pub fn save(&self) -> SaveId {
        self.manifest.save
    }

    /// Writes an item, unless the save has failed. Either way the item is dropped, and its pin may be released.
    pub fn put(&mut self, item: Item, wanted: bool) {
        let Ok(draft) = &mut self.draft else { return };
        match if wanted { draft.put(item) } else { Err(StoreError::Obsolete) } {
            Ok(entry) => self.manifest.entries.push(entry),
            Err(error) => self.draft = Err(error),
        }
    }

    /// Whether its manifest names only other disks, so that it is to be staged and not sealed.
    pub fn spares_own_disk(&self) -> bool {
        !self.manifest.disks.contains(&self.manifest.node)
    }

    /// See [`Store::stage`].
    pub fn stage(self, store: &Store, wanted: bool, committed: Option<SaveId>) -> Result<Arc<Manifest>, StoreError> {
        let (draft, manifest) = (self.draft?, Arc::new(self.manifest));
        if wanted {
            store.stage(draft, manifest.clone(), committed).map(|()| manifest)
        } else {
            Err(StoreError::Obsolete)
        }
    }

    /// Makes the save durable.
    pub fn seal(self, store: &Store, wanted: bool) -> Result<Arc<Manifest>, StoreError> {
        let (draft, manifest) = (self.draft?, Arc::new(self.manifest));
        if wanted { store.seal(draft, manifest.clone()).map(|()| manifest) } else { Err(StoreError::Obsolete) }
    }
}

impl fmt::Debug for Writing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Writing({:?})", self.save())
    }
}
