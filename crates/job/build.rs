//! Names the flood solver by its sources, so that its saves outlast a rebuild and never meet another solver.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::Path;
use std::{fs, io};

/// All that decides a flood's list and its tiles' bytes.
const SOURCES: [&str; 8] = [
    "../flood/src",
    "../flood-files/src",
    "../flood-io/src",
    "../flood-rasters/src",
    "../flood-series/src",
    "../ledgerline/src",
    "../core/src",
    "../../Cargo.lock",
];

fn main() -> io::Result<()> {
    let mut hasher = DefaultHasher::new();
    for source in SOURCES {
        println!("cargo::rerun-if-changed={source}");
        add(source.as_ref(), &mut hasher)?;
    }
    println!("cargo::rustc-env=FLOOD_SOLVER={:016x}", hasher.finish());
    Ok(())
}

fn add(path: &Path, hasher: &mut DefaultHasher) -> io::Result<()> {
    if !path.is_dir() {
        return fs::read(path).map(|bytes| (path, bytes).hash(hasher));
    }
    let mut entries = fs::read_dir(path)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    entries.sort();
    entries.iter().try_for_each(|entry| add(entry, hasher))
}
