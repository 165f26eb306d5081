//! Getting the parts of one upload into the store, each from the quickest machine that holds it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use ledgerline_blobs::Blob;
use ledgerline_coordinator::{MachineId, Record};
use ledgerline_core::{NodeId, SaveId};
use ledgerline_registry::session::Answer;
use ledgerline_registry::store::{Errand, Part};
use ledgerline_stores::{Error, File, Result};
use tokio::sync::{Notify, OwnedMutexGuard};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::race::{Pace, first_of};
use super::{Errands, LOOK_EVERY};
use crate::files::rank;
use crate::sessions::Session;
use crate::{Leader, Live};

/// The longest that a commit waits for the save before it to be set aside. A copy that is then overtaken fails its checks.
const LONGEST_PIN: Duration = Duration::from_secs(60);
/// No copy to a dock lags sooner than a save that goes round a slow disk.
const LEAST_TO_COPY: Duration = Duration::from_secs(2);
/// The same for a write to the store, where a second try may only take the first one's bandwidth. It leaves two thirds of the
/// usual notice.
const LEAST_TO_WRITE: Duration = Duration::from_secs(8);

/// The errands of one upload.
pub struct Shipping<'a> {
    leader: &'a Leader,
    pub errands: Errands<'a>,
    /// Cancelled when the upload had better begin anew, with the run's next save.
    pub outdated: CancellationToken,
    copies: Pace,
    parts: Pace,
    files: Pace,
}

impl<'a> Shipping<'a> {
    pub fn new(leader: &'a Leader, errands: Errands<'a>) -> Self {
        let [copies, parts, files] = [LEAST_TO_COPY, LEAST_TO_WRITE, LEAST_TO_WRITE].map(Pace::new);
        Self { leader, errands, outdated: CancellationToken::new(), copies, parts, files }
    }

    pub fn is_hurried(&self) -> bool {
        let id = self.errands.run;
        self.leader.with(|live, registry| registry.runs.get(&id).is_some_and(|run| live.is_hurried(id, run)))
    }

    /// Stores a part of the results.
    pub async fn put_file(&self, blob: Blob) -> Result<File> {
        let mut holders = Vec::from_iter(self.leader.live.lock().files.holders(blob).map(|machine| (machine, ())));
        holders.sort_by_key(|&(machine, ())| rank(blob, machine));
        let put = async |(machine, ()): (Arc<Session>, ()), lags: Arc<Notify>| {
            self.files.time(machine.id, &lags, self.errands.ask(&machine, Errand::PutFile(blob))).await
        };
        self.race(holders, "one of the run's exports", put).await?;
        Ok(File { generation: self.errands.generation, blob })
    }

    /// Stores each node's part of the record's save. Until all are in docks it stays `pinned`: no later save commits, which
    /// would free its room, unless a machine on notice needs that one.
    pub async fn put_save(&self, record: &Record, pinned: OwnedMutexGuard<()>) -> Result<Vec<Part>> {
        let save = record.save().ok_or_else(|| Error::Failed("no machine is known to have its save".into()))?;
        let docked = Vec::from_iter((0..record.saved_layout().nodes()).map(|_| CancellationToken::new()));
        let id = self.errands.run;
        let is_on_notice =
            |live: &Live| live.under_way(id).is_some_and(|run| live.on_notice().any(|it| run.uses(it.id)));
        let unpin = async {
            let on_notice = async {
                while !is_on_notice(&self.leader.live.lock()) {
                    sleep(LOOK_EVERY).await;
                }
            };
            tokio::select! {
                _ = timeout(LONGEST_PIN, on_notice) => {}
                _ = join_all(docked.iter().map(CancellationToken::cancelled)) => {}
            }
            drop(pinned);
            std::future::pending().await
        };
        let parts = (0..).zip(&docked).map(|(owner, docked)| self.put_part(record, save, owner, docked));
        tokio::select! {
            parts = join_all(parts) => parts.into_iter().collect(),
            never = unpin => never,
        }
    }

    async fn put_part(&self, record: &Record, save: SaveId, owner: NodeId, docked: &CancellationToken) -> Result<Part> {
        let _needs_no_pin_after = docked.drop_guard_ref();
        let mut disks = [&[owner], record.holders(owner)].concat();
        disks.sort_by_key(|&disk| record.stand_in(disk).is_some());
        let holders = Vec::from_iter(disks.into_iter().filter_map(|disk| Some((record.machine(disk)?, disk))));
        let writer = parking_lot::Mutex::new(None);
        let put = async |(machine, disk): (Arc<Session>, NodeId), lags: Arc<Notify>| {
            let copy = self.errands.ask(&machine, Errand::SetAside { save, owner, disk });
            self.copies
                .time(machine.id, &lags, copy)
                .await
                .inspect_err(|_| self.copy_failed(machine.id, save, *writer.lock()))?;
            *writer.lock() = Some(machine.id);
            docked.cancel();
            match self.parts.time(machine.id, &lags, self.errands.ask(&machine, Errand::PutPart(owner))).await? {
                Answer::Uploaded(part) => Ok(part),
                _ => Err(Error::Failed(format!("{} has named no files", machine.profile.name))),
            }
        };
        self.race(holders, &format!("node {owner}'s save"), put).await
    }

    /// If the run has moved on from `save`, its part can come only from the `writer` that has it in its dock, if any. That one
    /// lags or has failed. It is given up once, if others are known to be quicker, or if a notice wants the later save anyway.
    fn copy_failed(&self, machine: MachineId, save: SaveId, writer: Option<MachineId>) {
        let id = self.errands.run;
        let gives_up = |writer| {
            (self.parts.of_others(writer).is_some() || self.is_hurried())
                && self.leader.live.lock().keeper(id).shunned.insert(writer)
        };
        if self.leader.look(id, |run| run.record()?.save()).is_ok_and(|latest| latest != save) {
            // That is no fault of the machine that has tried to copy it.
            self.errands.failed.lock().remove(&machine);
            if writer.is_none_or(gives_up) {
                self.outdated.cancel();
            }
        }
    }

    /// Has the `holders` of `what` try in their order, but the sick and the shunned ones last.
    async fn race<C, T, F: Future<Output = Result<T>>>(
        &self,
        mut holders: Vec<(MachineId, C)>,
        what: &str,
        try_on: impl Fn((Arc<Session>, C), Arc<Notify>) -> F,
    ) -> Result<T> {
        let id = self.errands.run;
        let candidates: VecDeque<_> = {
            let live = &mut *self.leader.live.lock();
            holders.sort_by_key(|(it, _)| (live.keeper(id).shunned.contains(it), live.sick.machines.contains_key(it)));
            holders.into_iter().filter_map(|(id, how)| Some((id, (live.session(id)?.clone(), how)))).collect()
        };
        let judge = |winner, overtaken: &[MachineId]| {
            let mut live = self.leader.live.lock();
            let shunned = &mut live.keeper(id).shunned;
            shunned.remove(&winner);
            shunned.extend(overtaken);
        };
        first_of(candidates, Error::Failed(format!("no machine that is up has {what}")), try_on, judge).await
    }
}
