//! Reading a run's laid-out files through again, since a disk can spoil them without a change to their times.
//!
//! They are read as nodes read them, through the page cache, so the bytes that are hashed are those that nodes got.

use std::collections::HashMap;
use std::path::{Path, PathBuf};

use ledgerline_api::package::{Input, Package};
use ledgerline_blobs::Blob;
use ledgerline_files::Pin;
use ledgerline_host::{Reread, Unready};

/// Checks the `pins`, and those of them and `program` that are copies of the package's files under `root`. It blocks.
pub fn reread(package: &Package, root: &Path, pins: &[Pin], program: &Path, machine: &str) -> Reread {
    let used =
        HashMap::<_, _>::from_iter([(program, None)].into_iter().chain(pins.iter().map(|it| (it.path(), Some(it)))));
    let copy = |file: &Input| {
        let place = Package::mirror(root, &file.path);
        let pin = used.get(&*place).filter(|_| !place.is_symlink())?.cloned();
        Some(((place, file.blob), pin))
    };
    let (copies, machine) = (Vec::from_iter(package.files.iter().filter_map(copy)), machine.to_owned());
    ledgerline_host::reread(pins, move || {
        copies.iter().try_for_each(|(copy, pin)| {
            // The program may begin to write while the file is being read.
            let is_output = || pin.as_ref().is_some_and(Pin::is_no_input);
            if is_output() { Ok(()) } else { check(copy, &machine).or_else(|why| is_output().then_some(()).ok_or(why)) }
        })
    })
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
