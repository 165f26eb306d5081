//! The agent's own executable, which is also the program of every flood and task list that its build submits.
//!
//! So that file is never shipped. The agent copies it into its store when it is first wanted, and keeps it there.
//! After an upgrade the copy is a file like any other, and the runs that were submitted with it go on under it.

use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::OnceLock;

use ledgerline_blobs::{Blob, Store};
use ledgerline_host::disk::blocking;
use tokio::sync::Mutex;

const PATH: &str = "/proc/self/exe";

/// Whether `blob` is this process's executable. It may block.
pub fn is(blob: Blob) -> bool {
    static OWN: OnceLock<Option<Blob>> = OnceLock::new();
    std::fs::metadata(PATH).is_ok_and(|file| file.len() == blob.bytes)
        && *OWN.get_or_init(|| Blob::of_file(Path::new(PATH)).ok()) == Some(blob)
}

/// Like [`Store::fetch`], but the executable needs no source.
pub async fn fetch(store: &Store, blob: Blob, sources: &[SocketAddr]) -> io::Result<()> {
    static COPYING: Mutex<()> = Mutex::const_new(());
    if blocking(move || is(blob)).await {
        let _copying = COPYING.lock().await;
        if store.verify(blob).await? || store.import(PATH).await? == blob {
            return Ok(());
        }
    }
    store.fetch(blob, sources).await
}
