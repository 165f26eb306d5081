//! Where a node leaves its early parts: the exports that it has made while the run goes on.

use std::path::{Path, PathBuf};

/// In a node's folder: its early parts, each until it has been told that the run keeps it.
pub const EARLY_FOLDER: &str = "early";

/// The early part with this number, in a node's folder `dir`.
pub fn early_part(dir: &Path, number: u64) -> PathBuf {
    dir.join(EARLY_FOLDER).join(format!("{number:016x}"))
}
