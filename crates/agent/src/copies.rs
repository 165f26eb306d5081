//! Reading a run's laid-out files through again, since a disk can spoil them without a change to their times.
//!
//! They are read as nodes read them, through the page cache, so the bytes that are hashed are those that nodes got.

use std::collections::HashSet;
use std::path::{Path, PathBuf};

use ledgerline_api::package::{Input, Package};
use ledgerline_blobs::Blob;
use ledgerline_files::Pin;
use ledgerline_host::{Reread, Unready};

/// Checks the `pins`, and those of them and `program` that are copies of the package's files under `root`. It blocks.
pub fn reread(package: &Package, root: &Path, pins: &[Pin], program: &Path, machine: &str) -> Reread {
    let used = HashSet::<_>::from_iter(pins.iter().map(Pin::path).chain([program]));
    let copy = |file: &Input| {
        let place = Package::mirror(root, &file.path);
        (used.contains(&*place) && !place.is_symlink()).then_some((place, file.blob))
    };
    let (copies, machine) = (Vec::from_iter(package.unchecked_files().iter().filter_map(copy)), machine.to_owned());
    ledgerline_host::reread(pins, move || copies.iter().try_for_each(|copy| check(copy, &machine)))
}

/// Wrong bytes fail the run, since what was computed from them may have reached any of its nodes.
fn check((place, blob): &(PathBuf, Blob), machine: &str) -> Result<(), Unready> {
    if Blob::of_file(place)? == *blob {
        return Ok(());
    }
    Err(Unready::Run(format!(
        "{} has changed or been damaged on the disk of {machine}, so all work since the last save is dropped. \
         Check that disk, and resume the run",
        place.display()
    )))
}
