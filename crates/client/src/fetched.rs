//! Which runs have been fetched from a cluster that will soon be gone, and which failures a client has told of.
//!
//! Its launcher makes a folder beside the cluster's credentials, and each client takes its notes there.

use std::fs::{self, File};
use std::io;
use std::path::PathBuf;
use std::time::UNIX_EPOCH;

use ledgerline_api::{RunId, RunView};

use crate::connect::Connect;

fn folder(connect: &Connect) -> Option<PathBuf> {
    Some(connect.credentials.as_ref()?.with_extension("fetched"))
}

/// Has this cluster's clients take notes from now on.
pub fn begin(connect: &Connect) -> io::Result<()> {
    folder(connect).map_or(Ok(()), fs::create_dir)
}

/// Notes that the run is fetched. Other clusters have no folder. A note that is missing only has the run fetched twice.
pub fn note(connect: &Connect, run: RunId) {
    let _ = folder(connect).map(|folder| File::create(folder.join(run.to_string())));
}

/// Whether a client has fetched the run.
pub fn has(connect: &Connect, run: RunId) -> bool {
    folder(connect).is_some_and(|folder| folder.join(run.to_string()).exists())
}

fn lock_file(connect: &Connect, run: RunId) -> Option<File> {
    let path = folder(connect)?.join(format!("{run}-under-way"));
    File::options().read(true).append(true).create(true).open(path).ok()
}

/// Says that a client is fetching the run, until this is dropped or the client dies.
pub(crate) fn under_way(connect: &Connect, run: RunId) -> Option<File> {
    lock_file(connect, run).filter(|file| file.lock_shared().is_ok())
}

/// Whether a client is fetching it.
pub fn is_under_way(connect: &Connect, run: RunId) -> bool {
    lock_file(connect, run).is_some_and(|file| matches!(file.try_lock(), Err(fs::TryLockError::WouldBlock)))
}

/// A resumed run can fail again, so the note names the try.
fn failure(connect: &Connect, run: &RunView) -> Option<PathBuf> {
    let submitted = run.submitted.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos();
    Some(folder(connect)?.join(format!("{}-failed-{submitted}", run.id)))
}

/// Notes that a client gives this run's failure as its own exit code.
pub(crate) fn note_failure(connect: &Connect, run: &RunView) {
    let _ = failure(connect, run).map(File::create);
}

/// Whether a client has told of its failure.
pub fn has_failure(connect: &Connect, run: &RunView) -> bool {
    failure(connect, run).is_some_and(|note| note.exists())
}
