//! A run's [store outside the cluster](ledgerline_stores), as a client asks for it and sees it.

use std::time::Duration;

pub use ledgerline_stores::{Anchor, Identity, Place, S3Inputs, Start};
use serde::{Deserialize, Serialize};

/// What `submit --store` asks for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Storing {
    /// Where the store is.
    pub place: Place,
    /// The time from one stored save to the next.
    pub every: Duration,
    /// What the run computes.
    pub identity: Identity,
    /// What to do with the work that the store holds.
    pub start: Start,
}

/// A run's store as people see it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoreView {
    /// Where it is.
    pub place: Place,
    /// How many tasks would outlast the cluster.
    pub tasks: u64,
    /// Whether it has the run's results.
    pub has_results: bool,
    /// Whether the run has ended with work that is still to be stored.
    pub backlog: Option<Backlog>,
    /// Why the last try to use it failed, if it did.
    pub error: Option<String>,
    /// Why the saves that the last upload replaced could not be deleted, if so.
    pub undeleted: Option<String>,
}

/// Whether to wait for an ended run's last upload. [`Wait`](crate::Request::Wait) and [`Cancel`](crate::Request::Cancel)
/// begin such a wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Backlog {
    /// This leader has begun no wait.
    Unawaited,
    /// Wait for it.
    Awaited,
    /// It has failed several times, or has taken the run's stall timeout.
    Overdue,
}

impl StoreView {
    /// What to say if it lacks the last work of this run.
    pub fn lack(&self, run: crate::RunId) -> String {
        let why = self.error.as_deref().unwrap_or("its upload is still under way");
        format!("the last work of run {run} is not in its store {}: {why}", self.place)
    }
}

/// What to say of a store that refuses to delete, after its name.
pub fn grows(why: &str) -> String {
    format!("grows with each save, since the older ones can't be deleted ({why}). Allow the agents to delete there")
}
