//! The threads and connections that carry out a real node's saves.
//!
//! Nothing here polls, and no thread exists until there is work for it.

mod file_chunk;
mod lane;
mod link;

use std::collections::{HashMap, HashSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use ledgerline_core::control::{Launch, Peer, Report, Start};
use ledgerline_core::manifest::{Cut, Entry, Manifest};
use ledgerline_core::{Buffer, NodeId, Rules, SaveId};
use ledgerline_wire::node::{Hello, Identity, Stream};
use parking_lot::{Condvar, Mutex};

use crate::borrowing::{BorrowedLog, Borrowing};
use crate::{Action, Caller, Copying, Duties, Exchange, Item, Job, RealFs, RestoreError, Restoring, Store, Writing};
use lane::{Lane, spawn};
use link::Links;

/// Within a node's folder, the folder of saves.
const FOLDER: &str = "saves";
/// The longest that a save waits for an older one to be deleted. Tasks may be waiting too, and they must go on even if
/// the coordinator is out of reach.
const ROOM_WAIT: Duration = Duration::from_secs(2);

/// A node's saves. Only [`Keeper::restore`] and [`Keeper::load`] block, and only [`Keeper::open`] calls back on the
/// caller's thread.
#[derive(Clone)]
pub struct Keeper(Arc<Shared>);

struct Shared {
    store: Store,
    links: Links,
    report: Box<dyn Fn(Report) + Send + Sync>,
    state: Mutex<State>,
    /// Signalled when a peer moves, a job is cancelled or a deletion ends.
    changed: Condvar,
    /// Writes pinned items. It never waits for another node.
    writer: Lane,
    /// Seals and deletes.
    syncer: Lane,
    reporter: Lane,
    repairing: Mutex<()>,
}

struct State {
    duties: Duties,
    peers: HashMap<NodeId, Peer>,
    jobs: HashSet<u64>,
    /// How many deletions have been ordered and are not done.
    deleting: usize,
}

impl Keeper {
    /// Reads the manifests on the node's disk, and reports [`Report::Up`].
    pub fn open(launch: &Launch, report: impl Fn(Report) + Send + Sync + 'static) -> io::Result<Self> {
        let me = Caller { epoch: launch.epoch, node: launch.node, incarnation: launch.incarnation };
        let store = Store::open(Arc::new(RealFs::new(launch.dir.join(FOLDER))), me, Rules::ALL)?;
        report(Report::Up(store.acks()));
        Ok(Self(Arc::new(Shared {
            store,
            links: Links::new(Identity::from(launch)),
            report: Box::new(report),
            state: Mutex::new(State {
                duties: Duties::new(me),
                peers: HashMap::new(),
                jobs: HashSet::new(),
                deleting: 0,
            }),
            changed: Condvar::new(),
            writer: Lane::new("save-write"),
            syncer: Lane::new("save-sync"),
            reporter: Lane::new("save-report"),
            repairing: Mutex::new(()),
        })))
    }

    /// These nodes are new or have moved. Their older incarnations are cut off.
    pub fn peers(&self, peers: &[Peer]) {
        let mut state = self.0.state.lock();
        for peer in peers {
            if state.peers.get(&peer.node).is_none_or(|known| known.incarnation <= peer.incarnation) {
                state.peers.insert(peer.node, *peer);
                self.0.store.fence(peer.node, peer.incarnation);
                self.0.links.close(|link| link.node == peer.node && link.incarnation < peer.incarnation);
            }
        }
        self.0.changed.notify_all();
    }

    /// Answers the requests on an accepted connection, on a thread of its own.
    pub fn serve(&self, hello: Hello, stream: Stream) {
        let keeper = self.clone();
        // However the connection ends, it is for the caller to notice and to try again.
        spawn("save-serve", move || {
            _ = keeper.0.links.serve(&keeper.0.store, hello, stream, |save| keeper.wait_for_room(hello.node, save));
        });
    }

    /// Makes the save of `start`, if it has one, whole on the own disk, in one round of tries.
    pub fn restore(&self, start: &Start) -> Result<Option<Arc<Manifest>>, RestoreError> {
        let Some(save) = start.save else { return Ok(None) };
        let outcome = self.fetch(save, &start.holders);
        self.decide(|duties| duties.restored(start, outcome))
    }

    /// Reads and checks a version of the restored save. If it has been damaged since, it comes from another disk.
    pub fn load(&self, entry: &Entry) -> io::Result<Buffer> {
        self.0.store.load(entry).or_else(|error| {
            let _repairing = self.0.repairing.lock();
            let (save, holders) = self.0.state.lock().duties.other_copies().ok_or(error)?;
            // Whether it helped shows in the second try.
            let _ = self.fetch(save, &holders);
            self.0.store.load(entry)
        })
    }

    /// Later saves go to these nodes' disks, and the committed one is copied to them now.
    pub fn backups(&self, backups: Vec<NodeId>, ticket: u64) {
        self.decide(|duties| duties.backups(backups, ticket));
    }

    /// This save has committed, so earlier ones are deleted.
    pub fn committed(&self, save: SaveId) {
        self.decide(|duties| duties.committed(save));
        self.delete(move |store| store.committed(save));
    }

    /// This epoch's saves with `after < number < before` will never commit, so they are deleted.
    pub fn abandoned(&self, after: u64, before: u64) {
        self.decide(|duties| duties.abandoned(after, before));
        self.delete(move |store| store.abandoned(after, before));
    }

    fn delete(&self, deletion: impl FnOnce(&Store) + Send + 'static) {
        self.0.state.lock().deleting += 1;
        self.on(&self.0.syncer, move |keeper| {
            deletion(&keeper.0.store);
            keeper.0.state.lock().deleting -= 1;
            keeper.0.changed.notify_all();
        });
    }

    /// Waits until `save` would not be a third one of `owner`'s on the disk. A peer's word of a save can overtake the
    /// coordinator's verdict on the one before, but that verdict has been sent.
    fn wait_for_room(&self, owner: NodeId, save: SaveId) {
        let crowded = |state: &mut State| state.deleting > 0 || self.0.store.would_be_third(owner, save);
        self.0.changed.wait_while_for(&mut self.0.state.lock(), crowded, ROOM_WAIT);
    }

    /// The tile bytes that this node has sent to other disks.
    pub fn backup_bytes(&self) -> u64 {
        self.0.links.sent.load(Ordering::Relaxed)
    }

    /// Writes a save to the own disk and then to the backups', and reports how that went, unless a later save
    /// supersedes it. Each item's pin goes to `release`, in order, once the item has been dropped.
    pub fn save<P: Send + 'static>(
        &self,
        number: u64,
        cut: Cut,
        items: Vec<(Item, P)>,
        release: impl FnMut(P) + Send + 'static,
    ) {
        let manifest = self.decide(|duties| duties.begin(number, cut));
        self.on(&self.0.writer, move |keeper| keeper.write(manifest, items, release));
    }

    fn write<P>(&self, manifest: Manifest, items: Vec<(Item, P)>, mut release: impl FnMut(P)) {
        let number = manifest.save.number;
        self.wait_for_room(manifest.node, manifest.save);
        let mut writing = Writing::new(&self.0.store, manifest);
        for (item, pin) in items {
            writing.put(item, self.is_wanted(number));
            release(pin);
        }
        self.on(&self.0.syncer, move |keeper| {
            let sealed = writing.seal(&keeper.0.store, keeper.is_wanted(number));
            keeper.decide(|duties| duties.written(number, sealed));
        });
    }

    fn is_wanted(&self, number: u64) -> bool {
        self.0.state.lock().duties.is_writing(number)
    }

    /// The values that `flow.read` had returned by `save`, as far as some other nodes know them.
    pub fn borrow_reads(&self, save: SaveId) -> Option<BorrowedLog> {
        let others = self.0.state.lock().peers.keys().copied().filter(|&node| node != self.0.store.me.node).collect();
        self.ask(Borrowing::new(save, others))
    }

    /// The bytes at `place` in another node's log, if they can be had.
    pub fn borrowed_value(&self, log: &mut BorrowedLog, place: std::ops::Range<usize>) -> Option<Vec<u8>> {
        log.get(place, |fetching| self.ask(fetching)).map(<[u8]>::to_vec)
    }

    fn fetch(&self, save: SaveId, holders: &[NodeId]) -> Result<Arc<Manifest>, RestoreError> {
        self.ask(Restoring::new(&self.0.store, save, holders))
    }

    fn ask<E: Exchange>(&self, exchange: E) -> E::Outcome {
        self.0.links.converse(&self.0.store, exchange, None, |node| self.0.state.lock().peers.get(&node).copied())
    }

    fn copy(&self, job: Job) {
        let start = Instant::now() + job.delay();
        let outcome = self.0.links.converse(&self.0.store, Copying::new(job.save, job.to), Some(job.id), |node| {
            let (mut state, changed) = (self.0.state.lock(), &self.0.changed);
            changed.wait_while_until(&mut state, |state| state.jobs.contains(&job.id), start);
            // A backup may be named before its address is known.
            changed.wait_while(&mut state, |state| state.jobs.contains(&job.id) && !state.peers.contains_key(&node));
            state.peers.get(&node).copied().filter(|_| state.jobs.contains(&job.id))
        });
        self.0.state.lock().jobs.remove(&job.id);
        self.decide(|duties| duties.copied(job, outcome));
    }

    /// Tells the duties of an event, and sets going whatever follows from it.
    fn decide<T>(&self, event: impl FnOnce(&mut Duties) -> T) -> T {
        let mut state = self.0.state.lock();
        let result = event(&mut state.duties);
        for action in state.duties.poll() {
            let keeper = self.clone();
            match action {
                Action::Copy(job) => {
                    state.jobs.insert(job.id);
                    spawn("save-copy", move || keeper.copy(job));
                }
                Action::Cancel(job) => {
                    state.jobs.remove(&job.id);
                    self.0.links.close(|link| link.job == Some(job.id));
                    self.0.changed.notify_all();
                }
                Action::Repair(save, holders) => spawn("save-repair", move || {
                    // One at a time is enough: if the damage remains, the next save finds it again.
                    if let Some(_repairing) = keeper.0.repairing.try_lock() {
                        let _ = keeper.fetch(save, &holders);
                    }
                }),
                Action::Report(report) => self.on(&self.0.reporter, move |keeper| (keeper.0.report)(report)),
            }
        }
        result
    }

    fn on(&self, lane: &Lane, work: impl FnOnce(&Keeper) + Send + 'static) {
        let keeper = self.clone();
        lane.push(move || work(&keeper));
    }
}
