//! Which of a node's saves must be copied where, and what to report when a copy ends.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use ledgerline_core::control::{Report, Start};
use ledgerline_core::manifest::{Ack, Cut, Manifest};
use ledgerline_core::{NodeId, SaveId};
use ledgerline_saves::{Caller, RestoreError, StoreError};

/// How often a copy of the committed save may fail before the coordinator is told. A backup's restart takes a few tries.
const QUIET_FAILURES: u32 = 3;

/// One run of a [`ledgerline_saves::Copying`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CopyJob {
    /// Tells it from other jobs.
    pub id: u64,
    /// What to copy.
    pub save: SaveId,
    /// Where to. It is the node itself if the save was only staged.
    pub to: NodeId,
    /// How many times in a row this copy has failed.
    pub failures: u32,
}

impl CopyJob {
    /// How long to wait before starting. It doubles with each failure, from 100 ms to 3.2 s.
    pub fn delay(&self) -> Duration {
        self.failures.checked_sub(1).map_or(Duration::ZERO, |before| Duration::from_millis(100 << before.min(5)))
    }
}

/// What [`Duties`] wants done.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(clippy::large_enum_variant, reason = "only a few exist at a time")]
pub(crate) enum Duty {
    /// Run this, and pass its outcome to [`Duties::copied`].
    Copy(CopyJob),
    /// Stop this job. Its outcome no longer matters.
    Cancel(CopyJob),
    /// The own disk is damaged: run a [`ledgerline_saves::Restoring`] of this save from these holders, and ignore its outcome.
    Repair(SaveId, Vec<NodeId>),
    /// Tell the coordinator.
    Report(Report),
}

/// The newest save that this incarnation has begun, until it is reported.
struct Begun {
    save: SaveId,
    /// Set once it is sealed on the own disk.
    ack: Option<Ack>,
    lacking: BTreeSet<NodeId>,
}

/// A node's obligations to its backups. Each backup is sent one save at a time, so that nothing is sent twice.
pub(crate) struct Duties {
    me: Caller,
    backups: Vec<NodeId>,
    /// Whether saves go round the own disk, and whether any has.
    pub spares_own_disk: bool,
    has_spared_own_disk: bool,
    ticket: u64,
    /// The newest committed save that the own disk holds, or has staged.
    committed: Option<SaveId>,
    /// Whether the node has done without its part of the save that it was started from.
    did_without: bool,
    /// Where that save was restored from.
    holders: Vec<NodeId>,
    first_begun: Option<u64>,
    writing: Option<Begun>,
    /// From [`Duties::backups`] until it is answered: the backups not known to hold the committed save, with how
    /// often each has failed.
    owed: Option<BTreeMap<NodeId, u32>>,
    /// The first save begun since [`Duties::backups`]. From it on, a commit shows that they hold it.
    first_to_backups: Option<u64>,
    running: BTreeMap<NodeId, CopyJob>,
    jobs_made: u64,
    due: Vec<Duty>,
}

impl Duties {
    /// A node that has no backups yet.
    pub fn new(me: Caller) -> Self {
        Self {
            me,
            backups: Vec::new(),
            spares_own_disk: false,
            has_spared_own_disk: false,
            ticket: 0,
            committed: None,
            did_without: false,
            holders: Vec::new(),
            first_begun: None,
            writing: None,
            owed: None,
            first_to_backups: None,
            running: BTreeMap::new(),
            jobs_made: 0,
            due: Vec::new(),
        }
    }

    /// How restoring the save of `start` ended. Returns the manifest to start from, or none if it is missing and held
    /// no task: the node then makes its tiles again, as at the start of the list.
    pub fn restored(
        &mut self,
        start: &Start,
        outcome: Result<Arc<Manifest>, RestoreError>,
    ) -> Result<Option<Arc<Manifest>>, RestoreError> {
        if start.tasks == 0 && matches!(outcome, Err(RestoreError::Missing { .. })) {
            self.did_without = true;
            return Ok(None);
        }
        let manifest = outcome?;
        (self.committed, self.holders) = (Some(manifest.save), start.holders.clone());
        Ok(Some(manifest))
    }

    /// Later saves go to these disks, and the committed one must be copied to them, whatever they held before.
    pub fn backups(&mut self, backups: Vec<NodeId>, spares_own_disk: bool, ticket: u64) {
        (self.backups, self.spares_own_disk, self.ticket) = (backups, spares_own_disk, ticket);
        self.backups.retain(|backup| *backup != self.me.node);
        self.first_to_backups = None;
        self.cancel(self.committed);
        self.owe_all();
        if self.did_without && self.committed.is_none() {
            self.due.push(Duty::Report(Report::NothingToCopy(ticket)));
        }
    }

    /// A save is about to be written, and supersedes any other. Returns its manifest, with no entries yet.
    pub fn begin(&mut self, number: u64, cut: Cut) -> Manifest {
        self.stop_writing();
        self.first_begun.get_or_insert(number);
        self.first_to_backups.get_or_insert(number);
        let save = SaveId { epoch: self.me.epoch, number };
        self.writing = Some(Begun { save, ack: None, lacking: self.backups.iter().copied().collect() });
        self.has_spared_own_disk |= self.spares_own_disk;
        let own = (!self.spares_own_disk).then_some(self.me.node);
        let disks = own.into_iter().chain(self.backups.iter().copied()).collect();
        Manifest { save, node: self.me.node, disks, cut, entries: Vec::new() }
    }

    pub fn committed_save(&self) -> Option<SaveId> {
        self.committed
    }

    /// The number of the save that is being written or copied.
    pub fn in_hand(&self) -> Option<u64> {
        self.writing.as_ref().map(|writing| writing.save.number)
    }

    /// Whether a save that was begun is still worth writing.
    pub fn is_writing(&self, number: u64) -> bool {
        self.in_hand() == Some(number)
    }

    /// How writing a save to the own disk ended.
    pub fn written(&mut self, number: u64, outcome: Result<Arc<Manifest>, StoreError>) {
        match (self.writing.as_mut().filter(|writing| writing.save.number == number), outcome) {
            (None, _) => {}
            (Some(writing), Ok(manifest)) => writing.ack = Some(manifest.ack()),
            (Some(_), Err(error)) => {
                self.notice(self.me.node, &error);
                self.fail(self.me.node, &error);
            }
        }
    }

    /// The same for a resharded save, whose bytes came from other disks.
    pub fn gathered(&mut self, number: u64, outcome: Result<Arc<Manifest>, (NodeId, StoreError)>) {
        match outcome {
            Err((disk, error)) if disk != self.me.node && self.is_writing(number) => self.fail(disk, &error),
            outcome => self.written(number, outcome.map_err(|(_, error)| error)),
        }
    }

    /// How a job ended.
    pub fn copied(&mut self, job: CopyJob, outcome: Result<(), (NodeId, StoreError)>) {
        if self.running.get(&job.to) != Some(&job) {
            return;
        }
        self.running.remove(&job.to);
        if let Err((disk, error)) = &outcome {
            self.notice(*disk, error);
        }
        match (self.writing.as_mut().filter(|writing| writing.save == job.save), &mut self.owed, outcome) {
            (Some(writing), _, Ok(())) => _ = writing.lacking.remove(&job.to),
            (Some(_), _, Err((disk, error))) => self.fail(disk, &error),
            (None, Some(owed), Ok(())) => _ = owed.remove(&job.to),
            (None, Some(owed), Err((disk, error))) => {
                owed.insert(job.to, job.failures + 1);
                let keeps_failing = job.failures >= QUIET_FAILURES;
                self.due.extend(keeps_failing.then(|| Duty::Report(Report::CopyFailed(error.failure_of(disk)))));
            }
            (None, None, _) => {}
        }
    }

    /// A save has committed.
    pub fn committed(&mut self, save: SaveId) {
        let from = |first: Option<u64>| save.epoch == self.me.epoch && first.is_some_and(|first| save.number >= first);
        let (mine, on_backups) = (from(self.first_begun), from(self.first_to_backups));
        if !mine || self.committed.is_some_and(|old| old.epoch == save.epoch && old.number >= save.number) {
            return;
        }
        self.cancel(self.committed);
        self.committed = Some(save);
        match &mut self.owed {
            Some(owed) if on_backups => owed.clear(),
            // Backups that were chosen after this save began have not been sent it.
            _ if !on_backups => self.owe_all(),
            _ => {}
        }
    }

    /// This epoch's saves with `after < number < before` will never commit.
    pub fn abandoned(&mut self, after: u64, before: u64) {
        if self.writing.as_ref().is_some_and(|writing| after < writing.save.number && writing.save.number < before) {
            self.stop_writing();
        }
    }

    /// The committed save, and the other disks that may hold it.
    fn other_copies(&self) -> Option<(SaveId, Vec<NodeId>)> {
        let others: BTreeSet<_> = self.backups.iter().chain(&self.holders).copied().collect();
        Some((self.committed?, others.into_iter().collect()))
    }

    /// What to do now. Call it after each of the other methods.
    pub fn poll(&mut self) -> Vec<Duty> {
        if let Some(done) = self.writing.take_if(|writing| writing.ack.is_some() && writing.lacking.is_empty()) {
            self.due.extend(done.ack.map(|ack| Duty::Report(Report::Saved(ack))));
        }
        if let Some(save) = self.committed
            && self.owed.take_if(|owed| owed.is_empty()).is_some()
        {
            self.due.push(Duty::Report(Report::Copied { save, ticket: self.ticket }));
        }
        // The committed save goes first, being the one at risk, but one that keeps failing holds up no newer save.
        let owed = self.committed.iter().zip(&self.owed);
        let (first_tries, retries): (Vec<_>, Vec<_>) = owed
            .flat_map(|(save, owed)| owed.iter().map(|(to, failures)| (*save, *to, *failures)))
            .partition(|(.., failures)| *failures == 0);
        let sealed = self.writing.iter().filter(|writing| writing.ack.is_some());
        let newest: Vec<_> =
            sealed.flat_map(|writing| writing.lacking.iter().map(|to| (writing.save, *to, 0))).collect();
        for (save, to, failures) in first_tries.into_iter().chain(newest).chain(retries) {
            if !self.running.contains_key(&to) {
                self.jobs_made += 1;
                let job = CopyJob { id: self.jobs_made, save, to, failures };
                self.running.insert(to, job);
                self.due.push(Duty::Copy(job));
            }
        }
        std::mem::take(&mut self.due)
    }

    fn owe_all(&mut self) {
        let own = (self.has_spared_own_disk && !self.spares_own_disk).then_some(&self.me.node);
        self.owed = Some(self.backups.iter().chain(own).map(|disk| (*disk, 0)).collect());
    }

    fn notice(&mut self, disk: NodeId, error: &StoreError) {
        if disk == self.me.node && *error == StoreError::Damaged {
            self.due.extend(self.other_copies().map(|(save, holders)| Duty::Repair(save, holders)));
        }
    }

    fn fail(&mut self, disk: NodeId, error: &StoreError) {
        if let Some(save) = self.stop_writing() {
            self.due.push(Duty::Report(Report::SaveFailed(save.number, error.failure_of(disk))));
        }
    }

    fn stop_writing(&mut self) -> Option<SaveId> {
        let save = self.writing.take().map(|writing| writing.save);
        self.cancel(save);
        save
    }

    fn cancel(&mut self, save: Option<SaveId>) {
        let cancelled = self.running.extract_if(.., |_, job| Some(job.save) == save);
        self.due.extend(cancelled.map(|(_, job)| Duty::Cancel(job)));
    }
}
