//! Input files that exist only in this process's memory, for a caller that has arrays and no files.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::RwLock;

static FILES: RwLock<BTreeMap<PathBuf, Arc<Vec<u8>>>> = RwLock::new(BTreeMap::new());

/// While this exists, every reader of inputs finds its bytes at its path.
pub struct MemoryFile(PathBuf);

impl MemoryFile {
    /// A file with these bytes.
    pub fn new(bytes: Vec<u8>) -> Self {
        let bytes = Arc::new(bytes);
        let path = PathBuf::from(format!("<memory {:p}>", Arc::as_ptr(&bytes)));
        FILES.write().insert(path.clone(), bytes);
        Self(path)
    }

    /// Its name, which differs from call to call. It has no folder, so a scenario's paths count from the working folder.
    pub fn path(&self) -> &Path {
        &self.0
    }
}

impl Drop for MemoryFile {
    fn drop(&mut self) {
        FILES.write().remove(&self.0);
    }
}

/// The bytes of the [`MemoryFile`] at a path.
pub fn find(path: &Path) -> Option<Arc<Vec<u8>>> {
    FILES.read().get(path).cloned()
}
