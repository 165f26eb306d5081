//! Adapts a [`Machine`] to openraft. After a restart it is rebuilt from the snapshot and the log.

use std::io;
use std::sync::Arc;

use futures_util::{Stream, TryStreamExt};
use ledgerline_wire::confirmation::Confirmation;
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::{EntryPayload, RaftSnapshotBuilder};
use parking_lot::RwLock;
use tokio::sync::watch;
use tokio::task::{block_in_place, spawn_blocking};

use crate::disk::Disk;
use crate::encoding::{decode, decode_both, encode, encode_both};
use crate::evidence::place;
use crate::log::Change;
use crate::reigns::Reigns;
use crate::{Encoded, Entry, LogId, Machine, Membership, Snapshot, SnapshotBytes, SnapshotMeta, Types};

/// A machine, and how much of the log it has seen.
#[derive(Default)]
struct Applied<M> {
    machine: M,
    meta: SnapshotMeta,
    reigns: Reigns,
    /// The last entry since the snapshot that [confirmed](Machine::confirms) something.
    work: Option<LogId>,
}

pub(crate) struct Replica<M> {
    applied: Arc<RwLock<Applied<M>>>,
    disk: Disk,
    /// The last entry that may have [erased](Machine::erases) something.
    erased: watch::Sender<Option<u64>>,
}

impl<M> Clone for Replica<M> {
    fn clone(&self) -> Self {
        Self { applied: self.applied.clone(), disk: self.disk.clone(), erased: self.erased.clone() }
    }
}

impl<M: Machine> Replica<M> {
    pub fn new(disk: Disk) -> Self {
        Self { applied: Arc::default(), disk, erased: watch::Sender::new(None) }
    }

    pub fn erased(&self) -> watch::Receiver<Option<u64>> {
        self.erased.subscribe()
    }

    pub fn peek<T>(&self, look: impl FnOnce(&M) -> T) -> T {
        look(&self.applied.read().machine)
    }

    /// It holds only on a leader that has applied an entry of its own.
    pub fn confirmation(&self) -> Option<Confirmation> {
        let (group, applied) = (self.disk.group()?, self.applied.read());
        Some(Confirmation { group, entry: place(applied.work?), by: place(applied.meta.last_log_id?).0 })
    }

    /// Whether the entry is not among those that it has applied.
    pub fn has_lost(&self, Confirmation { group, entry: (writer, index), .. }: Confirmation) -> bool {
        let (is_ours, applied) = (self.disk.group() == Some(group), self.applied.read());
        let is_past_the_end = applied.meta.last_log_id.is_none_or(|end| end.index < index);
        is_ours && (is_past_the_end || applied.reigns.writer_of(index).is_some_and(|it| it != writer))
    }

    pub fn shares_the_era_of(&self, Confirmation { entry: (writer, _), .. }: Confirmation) -> bool {
        self.applied.read().reigns.share_the_era_of(writer)
    }

    fn apply_entry(&self, entry: Entry) -> io::Result<Encoded> {
        // A reader may take long, and heartbeats must go on meanwhile.
        let mut applied = self.applied.try_write().unwrap_or_else(|| block_in_place(|| self.applied.write()));
        let mut reply = Encoded::default();
        match entry.payload {
            EntryPayload::Blank => {}
            EntryPayload::Normal(command) if command.0.is_empty() => {
                applied.machine.note_lost_work();
                applied.work = Some(entry.log_id);
            }
            EntryPayload::Normal(command) => {
                let command = decode(&command.0)?;
                if M::confirms(&command) {
                    applied.work = Some(entry.log_id);
                }
                if M::erases(&command) {
                    self.erased.send_replace(Some(entry.log_id.index));
                }
                reply.0 = encode(&applied.machine.apply(command))?;
            }
            EntryPayload::Membership(new) => applied.meta.last_membership = Membership::new(Some(entry.log_id), new),
        }
        applied.meta.last_log_id = Some(entry.log_id);
        applied.reigns.note(entry.log_id);
        Ok(reply)
    }
}

impl<M: Machine> RaftSnapshotBuilder<Types> for Replica<M> {
    type SnapshotData = SnapshotBytes;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let applied = self.applied.clone();
        let build = move || {
            let applied = applied.read();
            encode_both(&applied.machine, &applied.reigns).map(|bytes| (applied.meta.clone(), Arc::new(bytes)))
        };
        let (meta, snapshot) = spawn_blocking(build).await??;
        self.disk.commit(Change::Snapshot(meta.clone(), snapshot.clone())).await?;
        Ok(Snapshot { meta, snapshot })
    }
}

impl<M: Machine> RaftStateMachine<Types> for Replica<M> {
    type SnapshotData = SnapshotBytes;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, Membership)> {
        let meta = self.applied.read().meta.clone();
        Ok((meta.last_log_id, meta.last_membership))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            let reply = self.apply_entry(entry)?;
            if let Some(responder) = responder {
                responder.send(reply);
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, snapshot: SnapshotBytes) -> io::Result<()> {
        let (machine, mut reigns): (M, Reigns) = decode_both(&snapshot)?;
        meta.last_log_id.into_iter().for_each(|last| reigns.note(last));
        self.disk.commit(Change::Snapshot(meta.clone(), snapshot)).await?;
        *self.applied.write() = Applied { machine, meta: meta.clone(), reigns, work: None };
        // The last process may have ended between this snapshot and its purge.
        self.erased.send_replace(meta.last_log_id.map(|last| last.index));
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(self.disk.snapshot())
    }
}

#[cfg(test)]
mod tests {
    use openraft::StorageError;
    use openraft::testing::log::{StoreBuilder, Suite};
    use tempfile::TempDir;

    use super::*;
    use crate::Member;

    impl Machine for () {
        type Command = ();
        type Reply = ();
        type OldState = ();
        type OldCommand = ();

        fn apply(&mut self, (): ()) {}
    }

    impl Default for Member {
        fn default() -> Self {
            Self { id: 0, address: ([127, 0, 0, 1], 0).into() }
        }
    }

    struct Fresh;

    impl StoreBuilder<Types, Disk, Replica<()>, TempDir> for Fresh {
        async fn build(&self) -> Result<(TempDir, Disk, Replica<()>), StorageError<Types>> {
            let dir = tempfile::tempdir().unwrap();
            let disk = Disk::open::<()>(
                dir.path(),
                0,
                crate::bookmark::Bookmark::new(dir.path(), 0, dir.path()).unwrap(),
                false,
            )
            .unwrap();
            Ok((dir, disk.clone(), Replica::new(disk)))
        }
    }

    #[tokio::test]
    async fn the_storage_passes_openrafts_own_suite() {
        Suite::test_all(Fresh).await.unwrap();
    }
}
