//! The little that the store needs of a file system: one flat folder.

mod memory;
mod metered;
mod real;

use std::fs::File;
use std::io;
use std::sync::Arc;

pub use memory::MemFs;
pub(crate) use metered::Metered;
pub use metered::{Meter, Waiting};
pub use real::RealFs;

/// A multiple of any usual disk's block size.
pub(crate) const BLOCK: usize = 4096;

/// A folder of files. A file's bytes survive a power loss only after [`Fs::sync`], and a name that was made, changed
/// or removed only after [`Fs::sync_folder`].
pub trait Fs: Send + Sync {
    /// The files' names, in any order.
    fn list(&self) -> io::Result<Vec<String>>;

    /// A whole file.
    fn read(&self, name: &str) -> io::Result<Vec<u8>>;

    /// Fills `into`, or fails.
    fn read_at(&self, name: &str, offset: u64, into: &mut [u8]) -> io::Result<()>;

    /// Makes the next read of these bytes come from the disk and not from the page cache, if they have been synced.
    fn uncache(&self, _name: &str, _offset: u64, _len: u64) {}

    /// The open file behind a name, if there is a real one, for the kernel to send from.
    fn descriptor(&self, _name: &str) -> Option<Arc<File>> {
        None
    }

    /// Writes all of `bytes`, making the file if need be. After a failure, any part of them may have been written.
    fn write_at(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// Like [`Fs::write_at`], for bytes that will not be read soon. It saves work only if their address in memory
    /// and `offset` differ by a multiple of 4,096.
    fn write_past_cache(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_at(name, offset, bytes)
    }

    /// Starts to write a file's new bytes to the disk, so that a later [`Fs::sync`] has less to wait for.
    fn begin_sync(&self, _name: &str) {}

    /// Makes a file's bytes durable. After a failure the writes since the last success may be lost, even if they can
    /// still be read and a later call succeeds.
    fn sync(&self, name: &str) -> io::Result<()>;

    /// Makes the names durable.
    fn sync_folder(&self) -> io::Result<()>;

    /// Renames a file atomically, replacing `to`.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;

    /// Removes a file, if it exists.
    fn remove(&self, name: &str) -> io::Result<()>;

    /// Gives back the room from `offset`, for `len` bytes or else to the end. It is only a hint: those bytes are
    /// then unspecified.
    fn discard(&self, name: &str, offset: u64, len: Option<u64>);
}
