//! The conversations that a node has with other nodes' disks, as one type for drivers to carry.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_core::manifest::Manifest;
use ledgerline_core::{NodeId, SaveId};
use ledgerline_saves::{
    Borrowing, Copying, Exchange, Fetching, Gathering, Response, RestoreError, Restoring, Step, Store, StoreError,
};

use crate::saves::CopyJob;

/// How long a holder may leave a request unanswered before the next one is asked.
const ANSWER_LIMIT: Duration = Duration::from_secs(5);

/// One of the store's [`Exchange`]s. Its steps block on the node's own disk.
pub struct Conversation(Box<Kind>);

enum Kind {
    Copy(CopyJob, Copying),
    /// A copy to the own disk, of a save that was only staged there.
    Keep(CopyJob),
    /// A restore begins by reading the own disk, so that is left to its first step.
    Unbegun {
        save: SaveId,
        holders: Vec<NodeId>,
        is_repair: bool,
    },
    Restore {
        restoring: Box<Restoring>,
        is_repair: bool,
    },
    Borrow(Borrowing),
    Fetch(Fetching),
    /// So does gathering. It has the old owner of each entry.
    ToGather(Manifest, Vec<NodeId>),
    Gather(u64, Box<Gathering>),
}

/// How a [`Conversation`] ended.
#[derive(Debug)]
pub enum Outcome {
    /// A copy to a backup is whole, or has failed through the fault of the node named.
    Copied(CopyJob, Result<(), (NodeId, StoreError)>),
    /// One round of tries to restore the save is over.
    Restored(Result<Arc<Manifest>, RestoreError>),
    /// The same for a damaged save under a running node. Whether it helped shows at the next save.
    Repaired,
    /// Other nodes have lent their own parts of a save.
    Borrowed(Vec<Arc<Manifest>>),
    /// Bytes of another node's own save have come, or can't be had.
    Fetched(Option<Vec<u8>>),
    /// The resharded save with this number is sealed on the own disk, or has failed through the fault of the node named.
    Gathered(u64, Result<Arc<Manifest>, (NodeId, StoreError)>),
}

impl Conversation {
    pub(crate) fn copy(job: CopyJob) -> Self {
        Self(Box::new(Kind::Copy(job, Copying::new(job.save, job.to))))
    }

    pub(crate) fn keep(job: CopyJob) -> Self {
        Self(Box::new(Kind::Keep(job)))
    }

    pub(crate) fn restore(save: SaveId, holders: Vec<NodeId>) -> Self {
        Self(Box::new(Kind::Unbegun { save, holders, is_repair: false }))
    }

    pub(crate) fn repair(save: SaveId, holders: Vec<NodeId>) -> Self {
        Self(Box::new(Kind::Unbegun { save, holders, is_repair: true }))
    }

    pub(crate) fn borrow(borrowing: Borrowing) -> Self {
        Self(Box::new(Kind::Borrow(borrowing)))
    }

    pub(crate) fn gather(manifest: Manifest, sources: Vec<NodeId>) -> Self {
        Self(Box::new(Kind::ToGather(manifest, sources)))
    }

    pub(crate) fn fetch(fetching: Fetching) -> Self {
        Self(Box::new(Kind::Fetch(fetching)))
    }

    /// How long to wait for each answer. A copy waits for as long as the other disk takes, since the
    /// coordinator ends it by moving the node or by announcing the next save.
    pub fn time_limit(&self) -> Option<Duration> {
        (!matches!(*self.0, Kind::Copy(..) | Kind::Keep(_))).then_some(ANSWER_LIMIT)
    }
}

impl Exchange for Conversation {
    type Outcome = Outcome;

    fn poll(&mut self, store: &Store) -> Step<Outcome> {
        match &mut *self.0 {
            Kind::Copy(job, copying) => copying.poll(store).map(|outcome| Outcome::Copied(*job, outcome)),
            Kind::Keep(job) => {
                Step::Done(Outcome::Copied(*job, store.seal_staged(job.save).map_err(|error| (job.to, error))))
            }
            Kind::Unbegun { save, holders, is_repair } => {
                let restoring = Box::new(Restoring::new(store, *save, holders));
                *self.0 = Kind::Restore { restoring, is_repair: *is_repair };
                self.poll(store)
            }
            Kind::Restore { restoring, is_repair: true } => restoring.poll(store).map(|_| Outcome::Repaired),
            Kind::Restore { restoring, is_repair: false } => restoring.poll(store).map(Outcome::Restored),
            Kind::Borrow(borrowing) => borrowing.poll(store).map(Outcome::Borrowed),
            Kind::Fetch(fetching) => fetching.poll(store).map(Outcome::Fetched),
            Kind::ToGather(manifest, sources) => {
                *self.0 =
                    Kind::Gather(manifest.save.number, Box::new(Gathering::new(store, manifest.clone(), sources)));
                self.poll(store)
            }
            Kind::Gather(number, gathering) => gathering.poll(store).map(|outcome| Outcome::Gathered(*number, outcome)),
        }
    }

    fn answer(&mut self, store: &Store, response: Option<Response>) {
        match &mut *self.0 {
            Kind::Copy(_, copying) => copying.answer(store, response),
            Kind::Keep(_) | Kind::Unbegun { .. } | Kind::ToGather(..) => {}
            Kind::Gather(_, gathering) => gathering.answer(store, response),
            Kind::Restore { restoring, .. } => restoring.answer(store, response),
            Kind::Borrow(borrowing) => borrowing.answer(store, response),
            Kind::Fetch(fetching) => fetching.answer(store, response),
        }
    }
}

impl fmt::Debug for Conversation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &*self.0 {
            Kind::Copy(job, _) | Kind::Keep(job) => job.fmt(f),
            Kind::Unbegun { .. } | Kind::Restore { .. } => f.write_str("Restore"),
            Kind::Borrow(_) => f.write_str("Borrow"),
            Kind::Fetch(_) => f.write_str("Fetch"),
            Kind::ToGather(..) | Kind::Gather(..) => f.write_str("Gather"),
        }
    }
}
