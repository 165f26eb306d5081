//! Which runs have been fetched from a cluster that will soon be gone.
//!
//! Its launcher makes a folder beside the cluster's credentials, and each client that has fetched a run notes it there.

use std::fs::{self, File};
use std::io;
use std::path::PathBuf;

use ledgerline_api::RunId;

use crate::connect::Connect;

fn folder(connect: &Connect) -> Option<PathBuf> {
    Some(connect.credentials.as_ref()?.with_extension("fetched"))
}

/// Has this cluster's clients take notes from now on.
pub(crate) fn begin(connect: &Connect) -> io::Result<()> {
    folder(connect).map_or(Ok(()), fs::create_dir)
}

/// Other clusters have no folder. A note that is missing only has the run fetched twice.
pub(crate) fn note(connect: &Connect, run: RunId) {
    let _ = folder(connect).map(|folder| File::create(folder.join(run.to_string())));
}

pub(crate) fn has(connect: &Connect, run: RunId) -> bool {
    folder(connect).is_some_and(|folder| folder.join(run.to_string()).exists())
}
