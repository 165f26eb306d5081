//! Reading a run's laid-out files through again, since a disk can spoil them without a change to their times.
//!
//! They are read as nodes read them, through the page cache, so the bytes that are hashed are those that nodes got.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use futures_util::FutureExt;
use ledgerline_api::package::Package;
use ledgerline_blobs::Blob;
use ledgerline_host::disk::blocking;
use ledgerline_host::{Reread, Unready};
use tokio::sync::Mutex;

/// Checks those of `used` that are copies of the package's files under `root`. It blocks.
pub fn reread<'a>(package: &Package, root: &Path, used: impl Iterator<Item = &'a Path>, machine: &str) -> Reread {
    let used = HashSet::<_>::from_iter(used);
    let places = package.files.iter().map(|file| (Package::mirror(root, &file.path), file.blob));
    let copies = Arc::new(Vec::from_iter(places.filter(|(place, _)| used.contains(&**place) && !place.is_symlink())));
    let (machine, passed) = (Arc::<str>::from(machine), Arc::new(Mutex::new(None)));
    Arc::new(move || {
        let (asked, copies, machine, passed) = (Instant::now(), copies.clone(), machine.clone(), passed.clone());
        let check = async move {
            // One pass serves all the nodes that asked before it began.
            let mut passed = passed.lock().await;
            if passed.is_none_or(|began| began <= asked) {
                let began = Instant::now();
                blocking(move || copies.iter().try_for_each(|copy| check(copy, &machine))).await?;
                *passed = Some(began);
            }
            Ok(())
        };
        check.boxed()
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
