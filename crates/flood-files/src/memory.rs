//! Input files that exist only in this process's memory, for a caller that has arrays and no files.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::RwLock;

static FILES: RwLock<BTreeMap<PathBuf, Arc<Vec<u8>>>> = RwLock::new(BTreeMap::new());

/// While this exists, every reader of inputs finds its bytes at its path.
pub struct MemoryFile(PathBuf, Arc<Vec<u8>>);

impl MemoryFile {
    /// A file with these bytes. If it is a scenario, its paths count from the working folder.
    pub fn new(bytes: Vec<u8>) -> Self {
        Self::in_folder(Path::new(""), bytes)
    }

    /// One that a scenario in any folder can name.
    pub fn for_any_folder(bytes: Vec<u8>) -> Self {
        Self::in_folder(Path::new("/"), bytes)
    }

    /// One that seems to lie in a folder.
    pub fn in_folder(folder: &Path, bytes: Vec<u8>) -> Self {
        let bytes = Arc::new(bytes);
        Self::at(folder.join(format!("<memory {:p}>", Arc::as_ptr(&bytes))), bytes)
    }

    /// A file of this name, for which this one stands as the folder. It must not outlast this one.
    pub fn inside(&self, name: &str, bytes: Vec<u8>) -> Self {
        Self::at(self.0.join(name), bytes.into())
    }

    fn at(path: PathBuf, bytes: Arc<Vec<u8>>) -> Self {
        FILES.write().insert(path.clone(), bytes.clone());
        Self(path, bytes)
    }

    /// Whether a path is one's.
    pub fn is_at(path: &Path) -> bool {
        find(path).is_some()
    }

    /// What it holds.
    pub fn bytes(&self) -> &[u8] {
        &self.1
    }

    /// Its name, which differs from call to call.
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
