//! What the fuzz targets share.

use std::path::{Path, PathBuf};
use std::sync::LazyLock;

/// A path in a folder that lasts as long as the process, for the parsers that take files.
pub fn scratch(name: &str) -> PathBuf {
    static FOLDER: LazyLock<tempfile::TempDir> = LazyLock::new(|| tempfile::tempdir().unwrap());
    FOLDER.path().join(name)
}

/// Writes `bytes` to a scratch file.
pub fn file_of(name: &str, bytes: &[u8]) -> impl AsRef<Path> + Sync + use<> {
    let path = scratch(name);
    std::fs::write(&path, bytes).unwrap();
    path
}
