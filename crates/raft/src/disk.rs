//! A member's durable state: its identity and its log. All of it is in memory, and each change goes to one file.

use std::fmt::Debug;
use std::io;
use std::net::SocketAddr;
use std::ops::RangeBounds;
use std::path::Path;
use std::sync::{Arc, mpsc};

use ledgerline_files::about;
use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{EntryPayload, LogState, RaftLogReader};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use crate::bookmark::Bookmark;
use crate::encoding::decode;
use crate::evidence::Evidence;
use crate::file::{self, Job, Loaded, Writer};
use crate::lineage::Lineage;
use crate::log::{Change, Log, last_work_among};
use crate::{Encoded, Entry, LogId, Machine, Membership, RaftId, Snapshot, Types, Vote};

/// What is known about whether a disk has forgotten anything that its Raft id has promised.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Trust {
    /// It is damaged, a copy, behind its bookmark, or has branched off.
    #[default]
    Unsound,
    /// It looks sound, as an old image would too. Its machine has rebooted, so there is no bookmark.
    InDoubt,
    /// It is in doubt or a copy, but the admin says that it is no image.
    Vouched,
    /// It has reached its bookmark, has recovered since it was opened, or has a new Raft id.
    Proven,
}

/// What a member tells others of its disk.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Summary {
    pub machine: u64,
    pub id: RaftId,
    pub former_id: Option<RaftId>,
    pub trust: Trust,
    pub group: Option<u64>,
    pub vote: Option<Vote>,
    pub end: Option<LogId>,
    pub purged: Option<LogId>,
    pub membership: Option<Membership>,
    pub lineage: Lineage,
    pub bytes: u64,
    /// Where it has found members that are not at their stored addresses.
    pub moved: Vec<SocketAddr>,
    /// Its [hints](crate::Config::hints), which are all that a machine that has never voted can tell.
    pub hints: Vec<SocketAddr>,
    pub evidence: Evidence,
    /// Whether it has taken a lost disk's place on the admin's word, and has seen no leader since.
    pub stands_in: bool,
    /// See [`Config::trust_disk`](crate::Config::trust_disk).
    pub has_admins_word: bool,
}

pub(crate) fn random_id() -> io::Result<RaftId> {
    getrandom::u64().map_err(|error| io::Error::other(error.to_string()))
}

/// The file holds `machine`, the ids and `log`, and then the changes made since.
struct State {
    machine: u64,
    id: RaftId,
    /// The id that this disk gave up when it recovered, if it did.
    former_id: Option<RaftId>,
    log: Log,
    trust: Trust,
    /// Whether this process has written the file, so that it may append to it.
    written: bool,
    /// The last entry that may have [confirmed](Machine::confirms) something.
    work: Option<LogId>,
}

impl State {
    fn read<M: Machine>(loaded: &Loaded, machine: u64) -> io::Result<Self> {
        let (owner, id, former_id, log) = if loaded.bytes.is_empty() {
            (machine, 0, None, Log::default())
        } else if loaded.format < file::FIRST_NAMED_FORMAT {
            (machine, machine, None, Log::parse_old::<M>(&loaded.bytes)?)
        } else {
            let ((owner, id, former_id), rest) = postcard::take_from_bytes(&loaded.bytes).map_err(io::Error::other)?;
            (owner, id, former_id, Log::parse(rest)?)
        };
        // With no membership, the founding or joining was cut short.
        let (id, log, trust) = match log.membership() {
            None => (random_id()?, Log::default(), Trust::Proven),
            // The disk has been cloned, or its machine renamed.
            Some(_) if owner != machine => (random_id()?, log, Trust::Proven),
            Some(_) => (id, log, loaded.trust),
        };
        Ok(Self { work: log.last_work(Encoded::confirms::<M>), machine, id, former_id, log, trust, written: false })
    }
}

/// Reads the state of a file of this format, and applies all its commands. The fuzzer enters here, behind the checksums.
#[doc(hidden)]
pub fn replay<M: Machine>(format: u8, bytes: &[u8]) -> io::Result<M> {
    let State { log, .. } = State::read::<M>(&Loaded { format, bytes: bytes.to_vec(), ..Loaded::default() }, 0)?;
    let mut machine = log.snapshot.map_or_else(|| Ok(M::default()), |(_, state)| decode(&state))?;
    for entry in log.entries.values() {
        if let EntryPayload::Normal(command) = &entry.payload
            && !command.0.is_empty()
        {
            machine.apply(decode(&command.0)?);
        }
    }
    Ok(machine)
}

fn replaces_file(change: &Change) -> bool {
    match change {
        // The first frame always has the newest membership, so a file cut short by damage still says whom to ask.
        Change::Append(entries) => entries.iter().any(|entry| matches!(entry.payload, EntryPayload::Membership(_))),
        Change::Vote(_) | Change::TruncateAfter(_) => false,
        Change::Purge(_) | Change::Snapshot(..) => true,
    }
}

/// A handle to the state. It meets openraft's storage contract: writes are in order, and readable at once.
///
/// Nothing is written until the disk is proven.
#[derive(Clone)]
pub(crate) struct Disk {
    state: Arc<Mutex<State>>,
    writer: mpsc::Sender<Job>,
    confirms: fn(&Encoded) -> bool,
}

impl Disk {
    /// Reads the file in `dir`. With `vouched`, one that shows no sign of being old is taken not to be.
    pub fn open<M: Machine>(dir: &Path, machine: u64, bookmark: Bookmark, vouched: bool) -> io::Result<Self> {
        let loaded = file::load(dir, &bookmark).map_err(about(dir))?;
        let mut state = State::read::<M>(&loaded, machine).map_err(about(dir))?;
        let is_sole_voter = state.log.membership().is_some_and(|membership| membership.voter_ids().eq([state.id]));
        if let Some(error) = loaded.unreadable.filter(|_| is_sole_voter) {
            // Nobody else has the rest, and the disk may yet give it.
            return Err(about(dir)(error));
        }
        if vouched && loaded.is_whole && state.trust != Trust::Proven {
            state.trust = Trust::Vouched;
        }
        // Until the first write is in place, the bookmark admits the old file too, but only if that was proven.
        let mark = (loaded.trust == Trust::Proven).then_some(loaded.mark);
        let writer = file::spawn_writer(Writer::new(dir.to_owned(), mark, bookmark))?;
        Ok(Self { state: Arc::new(Mutex::new(state)), writer, confirms: Encoded::confirms::<M> })
    }

    pub fn summary(&self) -> Summary {
        let State { machine, id, former_id, trust, work, ref log, .. } = *self.state.lock();
        let Log { group, vote, purged, .. } = *log;
        Summary {
            machine,
            id,
            former_id,
            trust,
            group,
            vote,
            end: log.end(),
            purged,
            membership: log.membership(),
            lineage: Lineage::of(log, machine, work),
            bytes: log.bytes(),
            ..Summary::default()
        }
    }

    pub fn lineage(&self) -> Lineage {
        let state = self.state.lock();
        Lineage::of(&state.log, state.machine, state.work)
    }

    /// Takes note that the disk has turned out to be old.
    pub fn distrust(&self) {
        self.state.lock().trust = Trust::Unsound;
    }

    pub fn id(&self) -> RaftId {
        self.state.lock().id
    }

    pub fn command_bytes(&self, from: u64) -> u64 {
        self.state.lock().log.command_bytes(from)
    }

    /// Whether the entry with this index, or an earlier one, is still held.
    pub fn holds_up_to(&self, index: u64) -> bool {
        self.state.lock().log.entries.range(..=index).next().is_some()
    }

    pub fn log(&self) -> Log {
        self.state.lock().log.clone()
    }

    /// Joins `group` unless the disk already belongs to one, and says whether it now belongs to `group`.
    pub fn join(&self, group: u64) -> bool {
        *self.state.lock().log.group.get_or_insert(group) == group
    }

    pub fn group(&self) -> Option<u64> {
        self.state.lock().log.group
    }

    pub fn snapshot(&self) -> Option<Snapshot> {
        self.state.lock().log.snapshot.clone().map(|(meta, snapshot)| Snapshot { meta, snapshot })
    }

    /// Makes a change, and waits until it is durable.
    pub async fn commit(&self, change: Change) -> io::Result<()> {
        let (sender, durable) = oneshot::channel();
        self.start(change, Box::new(|result| drop(sender.send(result))))?;
        durable.await.map_err(io::Error::other)?
    }

    /// Replaces all that the disk holds, in one step, with what is known to lack nothing that `id` has promised.
    pub async fn restore(&self, id: RaftId, log: Log) -> io::Result<()> {
        {
            let mut state = self.state.lock();
            let former_id = if id == state.id { state.former_id } else { Some(state.id) };
            *state = State {
                work: log.last_work(self.confirms),
                machine: state.machine,
                id,
                former_id,
                log,
                trust: Trust::Proven,
                written: false,
            };
        }
        self.rewrite().await
    }

    /// Makes durable what was read at the start. The last process may have died before its sync, or seen it fail,
    /// and openraft acknowledges the entries that it finds without writing them again.
    pub async fn rewrite(&self) -> io::Result<()> {
        let is_empty = self.state.lock().log.membership().is_none();
        if is_empty { Ok(()) } else { self.commit(Change::Append(Vec::new())).await }
    }

    /// Waits for the writes that have been started, whether or not they succeed.
    pub async fn settle(&self) {
        let (sender, settled) = oneshot::channel();
        let job = Job { bytes: Vec::new(), replaces: false, done: Box::new(|result| drop(sender.send(result))) };
        if self.writer.send(job).is_ok() {
            drop(settled.await);
        }
    }

    fn start(&self, change: Change, done: Box<dyn FnOnce(io::Result<()>) + Send>) -> io::Result<()> {
        // The work that the change adds, unless the whole log must be searched.
        let added = match &change {
            Change::Append(entries) => Some(last_work_among(entries.iter(), self.confirms)),
            Change::Purge(last) => Some(Some(*last)),
            Change::Vote(_) => Some(None),
            Change::TruncateAfter(_) | Change::Snapshot(..) => None,
        };
        // The lock is held until the job is queued, so that the file has the changes in memory's order.
        let mut state = self.state.lock();
        let replaces = !std::mem::replace(&mut state.written, true) || replaces_file(&change);
        let appended = (!replaces).then(|| postcard::to_stdvec(&change));
        state.log.apply(change);
        state.work = added.map_or_else(|| state.log.last_work(self.confirms), |added| added.max(state.work));
        let bytes =
            appended.unwrap_or_else(|| postcard::to_stdvec(&(state.machine, state.id, state.former_id, &state.log)));
        let job = Job { bytes: bytes.map_err(io::Error::other)?, replaces, done };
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
        let from_start = state.log.entries.range((range.start_bound(), std::ops::Bound::Unbounded));
        Ok(from_start.take_while(|(index, _)| range.contains(index)).map(|(_, entry)| entry.clone()).collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.state.lock().log.vote)
    }
}

impl RaftLogStorage<Types> for Disk {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let state = self.state.lock();
        Ok(LogState { last_purged_log_id: state.log.purged, last_log_id: state.log.last_entry() })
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
