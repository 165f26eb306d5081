//! A run's *store*: a folder or a part of an S3 bucket that outlasts the cluster.
//!
//! Each upload is a *generation* with a number of its own, and no later one writes to its names:
//!
//! | object in `ledgerline-store/` | written by | holds |
//! | --- | --- | --- |
//! | `GENERATION.claim` | the leader, first, and only if it does not exist | a [`Claim`]: which run is writing |
//! | `GENERATION.HASH.N` | the machine that has the file | piece N of the file with this BLAKE3 hash |
//! | `GENERATION.manifest` | the leader, last | a [`Manifest`]: the files of one save, or of the results |
//! | `START.HASH.finding` | the leader, after a failed audit | why no run may go on from the work that began in this generation |
//!
//! A manifest may name files of earlier generations. Three rules keep any number of writers apart, with no lock:
//!
//! 1. The store belongs to the run that has the latest claim. Only a run that was [admitted](Outside::admit) to
//!    [follow](Claim::follows) that one takes it over, and only once it is in its cluster's registry. An empty store is
//!    claimed before that.
//! 2. A manifest counts once it and its new pieces have been read back, and a listing shows all of its pieces and no later claim.
//! 3. A writer deletes nothing in a generation after its own, and never a file that a manifest names or, if it can't be read, may
//!    name. It deletes a manifest only for one of its own that counts and [replaces](Replaces) it, or if a submission has
//!    [started afresh](Start::Fresh).
//!
//! A writer claims before it lists. So of two writers, either the later one sees the other's manifest and spares its
//! files, or the earlier one sees the other's claim and does not count its manifest.
//!
//! An [`Outlet`] is something else: a place in a bucket for the finished files that people open. So is a cluster's [`Anchor`].

mod anchor;
mod calls;
mod files;
mod findings;
mod format;
mod generations;
mod inputs;
mod listing;
mod objects;
mod outlet;
mod ownership;
mod place;
mod probe;
#[cfg(test)]
mod tests;
mod threads;

pub use anchor::{Anchor, Point};
pub use calls::{Call, Caller, Said};
pub use files::File;
pub use format::{Claim, Identity, Manifest};
pub use generations::{Replaces, Upload};
pub use inputs::S3Inputs;
pub use objects::Outside;
pub use outlet::{Mark, Outlet, Step};
pub use ownership::{Admission, Applicant, Start};
pub use place::Place;
pub use probe::Probe;

/// The number of one upload to a store, from 1.
pub type Generation = u64;

/// Why something could not be done with a store.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, serde::Serialize, serde::Deserialize)]
pub enum Error {
    /// It may work later, as when the store is full or out of reach.
    #[error("{0}")]
    Failed(String),
    /// It won't work until somebody does what the text says.
    #[error("{0}")]
    Refused(String),
    /// A manifest names a file that is missing, or has other bytes.
    #[error("{0}")]
    Damaged(String),
    /// The store answers, but does not give out a file that a manifest names.
    #[error("{0}")]
    Unreadable(String),
    /// Another run has the latest claim.
    #[error("a later submission has taken the store over")]
    TakenOver,
    /// An audit has found this in a run that shares the work.
    #[error("an audit has ruled its work out, so submit the run with --fresh. It found: {0}")]
    RuledOut(String),
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Self {
        Self::Failed(error.to_string())
    }
}

/// What an operation on a store gives.
pub type Result<T> = std::result::Result<T, Error>;
