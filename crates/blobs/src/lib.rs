//! Files named by their contents: programs, inputs and results, on their way between agents and clients.
//!
//! A file is streamed in bounded memory, hashed by its receiver, and synced before it gets its name.
//! A part of one can be asked for too, if the asker knows the hashes of its chunks.
//! This crate knows nothing of runs, or of which machines ought to hold what.

mod client;
mod excerpt;
mod labels;
mod mend;
mod protocol;
mod relay;
mod spans;
mod splices;
mod store;
mod stream;

use std::fmt;
use std::fs::File;
use std::io;
use std::path::Path;

use ledgerline_chunks::Contents;
use ledgerline_files::{Hashes, about};
use serde::{Deserialize, Serialize};

pub use client::{put, put_stored, read};
pub use excerpt::{Excerpter, Original, read_excerpt};
pub use protocol::Way;
pub use relay::{Relay, route};
use spans::Spans;
pub use splices::splices;
pub use store::{Offer, Store};
pub use stream::Disk;

/// The name of a file's contents.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Blob {
    /// Their BLAKE3 hash.
    pub hash: [u8; 32],
    /// Their length.
    pub bytes: u64,
}

impl Blob {
    /// Reads a file through, on all cores if it is large. It blocks.
    pub fn of_file(path: &Path) -> io::Result<Self> {
        Self::of_path(path).map_err(about(path))
    }

    /// The same, with the error as the system gave it.
    fn of_path(path: &Path) -> io::Result<Self> {
        Ok(Contents::from(&Hashes::of(&File::open(path)?)?).into())
    }

    fn hashed(hasher: &blake3::Hasher) -> Self {
        Self { hash: hasher.finalize().into(), bytes: hasher.count() }
    }
}

impl From<Contents> for Blob {
    fn from(Contents { hash, bytes }: Contents) -> Self {
        Self { hash, bytes }
    }
}

impl From<Blob> for Contents {
    fn from(Blob { hash, bytes }: Blob) -> Self {
        Self { hash, bytes }
    }
}

/// The hash, as `b3sum` prints it.
impl fmt::Display for Blob {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        blake3::Hash::from(self.hash).fmt(f)
    }
}

async fn blocking<T: Send + 'static>(work: impl FnOnce() -> io::Result<T> + Send + 'static) -> io::Result<T> {
    tokio::task::spawn_blocking(work).await?
}
