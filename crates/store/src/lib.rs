//! Saves and spill on a node's disk, and the copies of saves on other nodes' disks.
//!
//! The decisions are made without threads, sockets or clocks, over the small [`Fs`] trait, so that the simulator
//! drives the same code as a real node:
//!
//! - a [`Store`] is one node's disk. It holds the node's own saves and those of the nodes that it backs up;
//! - [`Writing`] puts a save on the own disk, in a [`Draft`], and [`Store::handle`] answers other nodes' [`Request`]s;
//! - [`Copying`] and [`Restoring`] are the two conversations that a node has with other disks;
//! - [`Duties`] says which copies to run, and what to report when they end.
//!
//! The [`Keeper`] adds threads and connections to those, and [`Spill`] holds versions that don't fit in memory.
//! `docs/storage.md` describes the files.

mod borrowing;
mod copying;
mod draft;
mod duties;
mod error;
mod exchange;
mod fs;
mod heap;
mod keeper;
mod record;
mod restoring;
mod session;
mod shelf;
mod space;
mod spill;
mod store;
mod writer;
mod writing;

pub use borrowing::BorrowedLog;
pub use copying::Copying;
pub use draft::{Draft, Item};
pub use duties::{Action, Duties, Job};
pub use error::{RestoreError, StoreError};
pub use exchange::{Caller, Exchange, Piece, Request, Response, Step};
pub use fs::{Fs, MemFs, RealFs};
pub use heap::Key;
pub use keeper::Keeper;
pub use restoring::Restoring;
pub use session::Session;
pub use spill::{Spill, Spilled};
pub use store::Store;
pub use writing::Writing;
