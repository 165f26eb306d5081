//! A member's durable state: its vote, log and snapshot. All of it is in memory, and each change goes to one file.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::io;
use std::ops::RangeBounds;
use std::path::Path;
use std::sync::{Arc, mpsc};

use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{EntryPayload, LogState, RaftLogReader};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use crate::bookmark::Bookmark;
use crate::encoding::upgrade;
use crate::records::{self, Job, Placement, Writer};
use crate::survey::{Standing, Trust};
use crate::{Entry, LogId, Machine, Membership, Snapshot, SnapshotBytes, SnapshotMeta, Types, Vote};

#[derive(Serialize, Deserialize)]
pub(crate) enum Change {
    Vote(Vote),
    Append(Vec<Entry>),
    TruncateAfter(Option<LogId>),
    Purge(LogId),
    Snapshot(SnapshotMeta, SnapshotBytes),
    /// Records that the member has caught up.
    Trust,
}

impl Change {
    fn replaces_file(&self) -> bool {
        match self {
            // The first record always has the newest membership. Otherwise a file cut short by damage could make its
            // member believe in an earlier one, such as the founder's, in which it needs nobody's vote.
            Self::Append(entries) => entries.iter().any(|entry| matches!(entry.payload, EntryPayload::Membership(_))),
            Self::Vote(_) | Self::TruncateAfter(_) => false,
            Self::Purge(_) | Self::Snapshot(..) | Self::Trust => true,
        }
    }
}

/// The file holds one of these, and then the changes made since.
#[derive(Default, Serialize, Deserialize)]
struct State {
    /// A random number from the group's founding. Two groups' logs have the same ids, so they must never meet.
    group: Option<u64>,
    vote: Option<Vote>,
    purged: Option<LogId>,
    entries: BTreeMap<u64, Entry>,
    snapshot: Option<(SnapshotMeta, SnapshotBytes)>,
    #[serde(skip)]
    trust: Trust,
    /// Whether this process has written the file, so that it may append to it.
    #[serde(skip)]
    written: bool,
}

impl State {
    fn parse(bytes: &[u8]) -> postcard::Result<Self> {
        if bytes.is_empty() {
            return Ok(Self::default());
        }
        let (mut state, mut rest): (Self, _) = postcard::take_from_bytes(bytes)?;
        while !rest.is_empty() {
            let (change, after) = postcard::take_from_bytes(rest)?;
            state.apply(change);
            rest = after;
        }
        Ok(state)
    }

    fn upgrade<M: Machine>(&mut self) -> io::Result<()> {
        for entry in self.entries.values_mut() {
            if let EntryPayload::Normal(command) = &mut entry.payload {
                command.0 = upgrade::<M::OldCommand, M::Command>(&command.0)?;
            }
        }
        if let Some((_, bytes)) = &mut self.snapshot {
            *bytes = upgrade::<M::OldState, M>(bytes)?.into();
        }
        Ok(())
    }

    fn apply(&mut self, change: Change) {
        match change {
            Change::Vote(vote) => self.vote = Some(vote),
            Change::Append(entries) => {
                self.entries.extend(entries.into_iter().map(|entry| (entry.log_id.index, entry)))
            }
            Change::TruncateAfter(last) => drop(self.entries.split_off(&last.map_or(0, |id| id.index + 1))),
            Change::Purge(last) => {
                self.entries = self.entries.split_off(&(last.index + 1));
                self.purged = self.purged.max(Some(last));
            }
            Change::Snapshot(meta, bytes) => {
                // A snapshot built here can finish after a newer one has arrived from the leader.
                if self.snapshot.as_ref().is_none_or(|(held, _)| held.last_log_id <= meta.last_log_id) {
                    self.snapshot = Some((meta, bytes));
                }
            }
            Change::Trust => self.trust = Trust::Proven,
        }
    }

    fn last_log_id(&self) -> Option<LogId> {
        self.entries.last_key_value().map(|(_, entry)| entry.log_id).or(self.purged)
    }

    fn membership(&self) -> Option<Membership> {
        let logged = self.entries.values().rev().find_map(|entry| match &entry.payload {
            EntryPayload::Membership(membership) => Some(Membership::new(Some(entry.log_id), membership.clone())),
            _ => None,
        });
        let snapshotted = self.snapshot.as_ref().map(|(meta, _)| meta.last_membership.clone());
        logged.into_iter().chain(snapshotted).max_by_key(|membership| *membership.log_id())
    }
}

/// A handle to the state. It meets openraft's storage contract: writes are in order, and readable at once.
#[derive(Clone)]
pub(crate) struct Disk {
    state: Arc<Mutex<State>>,
    writer: mpsc::Sender<Job>,
}

impl Disk {
    /// Reads the file in `dir`. With `vouched`, one that shows no sign of being old is taken not to be.
    pub fn open<M: Machine>(dir: &Path, bookmark: Bookmark, vouched: bool) -> io::Result<Self> {
        let load = || {
            let loaded = records::load(dir, &bookmark)?;
            let mut state = State::parse(&loaded.bytes).map_err(io::Error::other)?;
            if loaded.format < records::FORMAT {
                state.upgrade::<M>()?;
            }
            state.trust = if vouched && loaded.trust == Trust::Plausible { Trust::Proven } else { loaded.trust };
            // With no entry the founding or joining was cut short. Any vote is recovered by the survey.
            io::Result::Ok((if state.membership().is_some() { state } else { State::default() }, loaded.mark))
        };
        let (state, mark) =
            load().map_err(|error| io::Error::new(error.kind(), format!("{}: {error}", dir.display())))?;
        let writer = records::spawn_writer(Writer::new(dir.to_owned(), mark, bookmark))?;
        Ok(Self { state: Arc::new(Mutex::new(state)), writer })
    }

    pub fn standing(&self, id: u64) -> Standing {
        let state = self.state.lock();
        let last = state.last_log_id().max(state.snapshot.as_ref().and_then(|(meta, _)| meta.last_log_id));
        Standing { id, group: state.group, vote: state.vote, last, membership: state.membership(), trust: state.trust }
    }

    /// Joins `group` unless the disk already belongs to one, and says whether it now belongs to `group`.
    pub fn join(&self, group: u64) -> bool {
        *self.state.lock().group.get_or_insert(group) == group
    }

    pub fn group(&self) -> Option<u64> {
        self.state.lock().group
    }

    pub fn snapshot(&self) -> Option<Snapshot> {
        self.state.lock().snapshot.clone().map(|(meta, snapshot)| Snapshot { meta, snapshot })
    }

    /// Makes a change, and waits until it is durable.
    pub async fn commit(&self, change: Change) -> io::Result<()> {
        let (sender, durable) = oneshot::channel();
        self.start(change, Box::new(|result| drop(sender.send(result))))?;
        durable.await.map_err(io::Error::other)?
    }

    /// Makes durable what was read at the start. The last process may have died before its sync, or seen it fail,
    /// and openraft acknowledges the entries that it finds without writing them again.
    pub async fn rewrite(&self) -> io::Result<()> {
        let is_empty = self.state.lock().membership().is_none();
        if is_empty { Ok(()) } else { self.commit(Change::Append(Vec::new())).await }
    }

    /// Waits for the writes that have been started, whether or not they succeed.
    pub async fn settle(&self) {
        let (sender, settled) = oneshot::channel();
        let job =
            Job { bytes: Vec::new(), placement: Placement::Append, done: Box::new(|result| drop(sender.send(result))) };
        if self.writer.send(job).is_ok() {
            drop(settled.await);
        }
    }

    fn start(&self, change: Change, done: Box<dyn FnOnce(io::Result<()>) + Send>) -> io::Result<()> {
        // The lock is held until the job is queued, so that the file has the changes in memory's order.
        let mut state = self.state.lock();
        let replace = !state.written || change.replaces_file();
        let appended = (!replace).then(|| postcard::to_stdvec(&change));
        state.apply(change);
        state.written = true;
        let (bytes, placement) = match appended {
            Some(bytes) => (bytes, Placement::Append),
            None => (postcard::to_stdvec(&*state), Placement::Replace(state.trust)),
        };
        let job = Job { bytes: bytes.map_err(io::Error::other)?, placement, done };
        self.writer.send(job).map_err(|_| io::Error::other("the thread that writes the registry's file has died"))
    }
}

impl RaftLogReader<Types> for Disk {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<Entry>> {
        // `BTreeMap::range` panics on a backward range, so only the start is given to it.
        let state = self.state.lock();
        let from_start = state.entries.range((range.start_bound(), std::ops::Bound::Unbounded));
        Ok(from_start.take_while(|(index, _)| range.contains(index)).map(|(_, entry)| entry.clone()).collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.state.lock().vote)
    }
}

impl RaftLogStorage<Types> for Disk {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let state = self.state.lock();
        Ok(LogState { last_purged_log_id: state.purged, last_log_id: state.last_log_id() })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.commit(Change::Vote(*vote)).await
    }

    async fn append<I: IntoIterator<Item = Entry> + Send>(
        &mut self,
        entries: I,
        flushed: IOFlushed<Types>,
    ) -> io::Result<()> {
        self.start(Change::Append(entries.into_iter().collect()), Box::new(|result| flushed.io_completed(result)))
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        self.commit(Change::TruncateAfter(last)).await
    }

    async fn purge(&mut self, last: LogId) -> io::Result<()> {
        // Nothing waits for a purge, and if it fails the next write says so.
        self.start(Change::Purge(last), Box::new(drop))
    }
}
