//! Compacting the log by its size. openraft counts only entries, and a few thousand large ones could fill a disk.

use std::time::Duration;

use crate::Machine;
use crate::disk::Disk;
use crate::member::Raft;

/// The log is compacted once it is larger than both this and the snapshot, so each byte is rewritten about once.
pub(crate) const LOG_BYTES: u64 = 2 << 20;
const CHECK_EVERY: Duration = Duration::from_millis(250);

/// A trigger fails only once the member has stopped, which it reports by itself.
pub(crate) async fn keep_short<M: Machine>(raft: &Raft<M>, disk: &Disk) -> ! {
    loop {
        tokio::time::sleep(CHECK_EVERY).await;
        let snapshot = disk.snapshot();
        let bound = snapshot.as_ref().map_or(0, |it| it.snapshot.len() as u64).max(LOG_BYTES);
        let covered = snapshot.and_then(|it| it.meta.last_log_id).map(|last| last.index);
        if disk.command_bytes(covered.map_or(0, |last| last + 1)) > bound {
            let _ = raft.trigger().snapshot().await;
        } else if let Some(covered) = covered.filter(|_| disk.command_bytes(0) > bound) {
            let _ = raft.trigger().purge_log(covered).await;
        }
    }
}
