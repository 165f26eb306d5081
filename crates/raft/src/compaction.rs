//! Compacting the log by its size. openraft counts only entries, and a few thousand large ones could fill a disk.
//!
//! It is also compacted past each command that erases something, which takes the erased data out of the file.

use std::path::Path;
use std::time::Duration;

use tokio::sync::watch;

use crate::Machine;
use crate::disk::Disk;
use crate::member::Raft;

/// The log is compacted once it is larger than both this and the snapshot, so each byte is rewritten about once.
pub(crate) const LOG_BYTES: u64 = 2 << 20;
const CHECK_EVERY: Duration = Duration::from_millis(250);
const WHILE_ERASING: Duration = Duration::from_millis(25);

/// A trigger fails only once the member has stopped, which it reports by itself.
pub(crate) async fn keep_short<M: Machine>(
    raft: &Raft<M>,
    disk: &Disk,
    dir: &Path,
    mut erased: watch::Receiver<Option<u64>>,
) -> ! {
    let mut lingering = None;
    loop {
        match lingering {
            Some(_) => tokio::time::sleep(WHILE_ERASING).await,
            None => drop(tokio::time::timeout(CHECK_EVERY, erased.changed()).await),
        }
        lingering = erased.borrow_and_update().filter(|&index| disk.holds_up_to(index));
        let snapshot = disk.snapshot();
        let bound = snapshot.as_ref().map_or(0, |it| it.snapshot.len() as u64).max(LOG_BYTES);
        let covered = snapshot.and_then(|it| it.meta.last_log_id).map(|last| last.index);
        // Purging first means that a stream of erasures can't put it off for ever.
        let is_purged = covered.is_none_or(|last| !disk.holds_up_to(last));
        if lingering > covered && is_purged || disk.command_bytes(covered.map_or(0, |last| last + 1)) > bound {
            let _ = raft.trigger().snapshot().await;
        } else if let Some(covered) = covered.filter(|_| lingering.is_some() || disk.command_bytes(0) > bound) {
            let dir = dir.to_owned();
            tokio::task::spawn_blocking(move || crate::file::discard_damaged(&dir));
            let _ = raft.trigger().purge_log(covered).await;
        }
    }
}
