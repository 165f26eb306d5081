//! Small files that must survive a power loss, and folders that one process holds.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::path::Path;
use std::time::Duration;

use ledgerline_files::{Envelope, Trailer, about, create_private, if_present, sync_parent};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep};

/// A file of [`store`]. Its first line names its format.
const PLAIN: Envelope = Envelope { magic: b"ledgerline state 1\n", trailer: Trailer::Blake3 };
/// A file of [`store_by_name`].
const NAMED: Envelope = Envelope { magic: b"ledgerline state 2\n", ..PLAIN };

/// Replaces the file at `path` with `value`, atomically and durably.
pub fn store(path: &Path, value: &impl Serialize) -> io::Result<()> {
    replace(path, &PLAIN.seal(&postcard::to_stdvec(value).map_err(io::Error::other)?))
}

/// Like [`store`], for a value whose type may gain fields.
pub fn store_by_name(path: &Path, value: &impl Serialize) -> io::Result<()> {
    replace(path, &NAMED.seal(&serde_json::to_vec(value)?))
}

/// Like [`store`], for bytes that have a format of their own.
pub fn replace(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let draft = path.with_extension("new");
    let write = || {
        let mut file = File::create(&draft)?;
        file.write_all(bytes)?;
        file.sync_all()?;
        fs::rename(&draft, path)?;
        sync_parent(path)
    };
    write().map_err(about(path))
}

/// Reads a file of [`store`], if there is one.
pub fn load<T: DeserializeOwned>(path: &Path) -> io::Result<Option<T>> {
    read(path, |file| postcard::from_bytes(PLAIN.open(file)?).ok())
}

/// Reads a file of [`store_by_name`], or one in which [`store`] put an `Old`, whose fields `T` still has.
pub fn load_by_name<T: DeserializeOwned, Old: DeserializeOwned + Serialize>(path: &Path) -> io::Result<Option<T>> {
    read(path, |file| match PLAIN.open(file) {
        Some(old) => serde_json::from_value(serde_json::to_value(postcard::from_bytes::<Old>(old).ok()?).ok()?).ok(),
        None => serde_json::from_slice(NAMED.open(file)?).ok(),
    })
}

fn read<T>(path: &Path, decode: impl FnOnce(&[u8]) -> Option<T>) -> io::Result<Option<T>> {
    let Some(bytes) = if_present(fs::read(path)).map_err(about(path))? else { return Ok(None) };
    let damaged = || io::Error::new(ErrorKind::InvalidData, "it is damaged, or from another release of Ledgerline");
    decode(&bytes).map(Some).ok_or_else(damaged).map_err(about(path))
}

/// Makes `dir`, or makes it private, and locks it. `None` means that another process still held it after `patience`.
pub async fn lock(dir: &Path, patience: Duration) -> io::Result<Option<File>> {
    let deadline = Instant::now() + patience;
    loop {
        let folder = create_private(dir).and_then(|()| File::open(dir)).map_err(about(dir))?;
        match folder.try_lock() {
            Ok(()) => return Ok(Some(folder)),
            Err(TryLockError::Error(error)) => return Err(about(dir)(error)),
            Err(TryLockError::WouldBlock) if Instant::now() < deadline => sleep(Duration::from_millis(2)).await,
            Err(TryLockError::WouldBlock) => return Ok(None),
        }
    }
}

/// The numbers of the entries of `dir` that are named `prefix` and a number, ascending.
pub fn numbered<N: std::str::FromStr + Ord>(dir: &Path, prefix: &str) -> Vec<N> {
    let names = fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.file_name());
    let mut numbers: Vec<N> = names.filter_map(|name| name.to_str()?.strip_prefix(prefix)?.parse().ok()).collect();
    numbers.sort_unstable();
    numbers
}

/// Runs file work off the threads that relay messages.
pub async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await {
        Ok(value) => value,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down, and is about to drop this future.
        Err(_) => std::future::pending().await,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stored_value_comes_back_and_any_damage_is_noticed() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("record");
        assert_eq!(load::<u64>(&path).unwrap(), None);
        store(&path, &7_u64).unwrap();
        assert_eq!(load::<u64>(&path).unwrap(), Some(7));
        let whole = fs::read(&path).unwrap();
        for index in 0..whole.len() {
            let mut damaged = whole.clone();
            damaged[index] ^= 1;
            fs::write(&path, damaged).unwrap();
            assert_eq!(load::<u64>(&path).unwrap_err().kind(), ErrorKind::InvalidData);
        }
    }
}
