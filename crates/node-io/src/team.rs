//! The threads that run one another's [pieces](crate::pieces): a node's workers, or a team that a program has made.

use std::cell::RefCell;
use std::sync::Arc;

use ledgerline_core::control::Cores;

use crate::pieces::{Pieces, this_worker};
use crate::process::Process;

thread_local!(static TEAM: RefCell<Option<Arc<Team>>> = const { RefCell::new(None) });

/// Threads that are no node's workers. One that is idle runs the others' pieces while it [stands by](crate::stand_by).
pub struct Team {
    pieces: Pieces,
    wake: Box<dyn Fn() + Send + Sync>,
}

impl Team {
    /// One of so many threads. `wake` wakes those that sleep.
    pub fn new(threads: u32, wake: impl Fn() + Send + Sync + 'static) -> Arc<Self> {
        Arc::new(Self { pieces: Pieces::new(threads), wake: Box::new(wake) })
    }

    /// Has this thread do some work as a member.
    pub fn join<T>(self: &Arc<Self>, work: impl FnOnce() -> T) -> T {
        struct Leaving(Option<Arc<Team>>);
        impl Drop for Leaving {
            fn drop(&mut self) {
                TEAM.set(self.0.take());
            }
        }
        let _leaving = Leaving(TEAM.replace(Some(self.clone())));
        work()
    }
}

/// Those of one thread.
pub(crate) enum Mates {
    Node(&'static Process),
    Team(Arc<Team>),
}

impl Mates {
    pub fn of_this_thread() -> Option<Self> {
        TEAM.with_borrow(Clone::clone).map(Self::Team).or_else(|| Some(Self::Node(this_worker()?.0)))
    }

    pub fn pieces(&self) -> &Pieces {
        match self {
            Self::Node(process) => &process.pieces,
            Self::Team(team) => &team.pieces,
        }
    }

    /// Calls them to the pieces that have just been offered.
    pub fn call(&self) {
        match self {
            Self::Node(process) => process.call_to_pieces(),
            Self::Team(team) => (team.wake)(),
        }
    }

    /// Whether each has a core, as far as anyone knows.
    pub fn have_cores(&self) -> bool {
        !matches!(self, Self::Node(process) if process.launch.cores == Cores::Shared)
    }
}
