//! Saves and spill on a node's disk, and the copies of saves on other nodes' disks.
//!
//! The decisions are made without threads, sockets or clocks, over the small [`Fs`] trait, so that the simulator
//! drives the same code as a real node:
//!
//! - a [`Store`] is one node's disk. It holds the node's own saves and those of the nodes that it backs up;
//! - [`Writing`] puts a save on the own disk, in a [`Draft`], and [`Store::handle`] answers other nodes' [`Request`]s;
//! - [`Copying`], [`Restoring`] and [`Borrowing`] are the conversations that a node has with other disks;
//! - [`Spill`] holds versions that don't fit in memory.
//!
//! `ledgerline-node` decides when each of those runs. The crate's README describes the files.

mod borrowing;
mod copying;
mod draft;
mod error;
mod exchange;
mod file_chunk;
mod fs;
mod gathering;
mod heap;
mod packing;
mod record;
mod restoring;
mod session;
mod shelf;
mod space;
mod spill;
mod store;
mod writer;
mod writing;

pub use borrowing::{BorrowedLog, Borrowing, Fetching};
pub use copying::Copying;
pub use draft::{Draft, Item};
pub use error::{RestoreError, StoreError};
pub use exchange::{Caller, Exchange, Piece, Request, Response, Step, chunk_len};
pub use file_chunk::FileChunk;
pub use fs::{Fs, MemFs, Meter, RealFs, Waiting};
pub use gathering::Gathering;
pub use heap::Key;
pub use record::saves_on;
pub use restoring::Restoring;
pub use session::Session;
pub use spill::{Spill, Spilled};
pub use store::Store;
pub use writing::Writing;
