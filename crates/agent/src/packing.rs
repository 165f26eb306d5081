//! The packing lists in an agent's folder, and reading that folder without an agent.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use ledgerline_api::RunId;
use ledgerline_api::packing::PackingList;
use ledgerline_blobs::{Blob, Store};
use ledgerline_files::{about, create_durably, if_present, sync};
use ledgerline_host::disk::{self, blocking};
use ledgerline_registry::session::Answer;

use super::folder::STORE;

/// Among a run's logs, which stay until it is removed.
const LIST: &str = "packing-list";

/// Keeps a sealed list, synced, in the folder of its run's `logs`.
pub(crate) async fn keep(logs: PathBuf, list: Vec<u8>) -> io::Result<Answer> {
    // The same list may be asked for twice at once, and has one draft.
    static WRITING: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());
    let _writing = WRITING.lock().await;
    blocking(move || {
        create_durably(&logs)?;
        let path = logs.join(LIST);
        let kept = if fs::read(&path).is_ok_and(|old| old == list) { sync(&logs) } else { disk::replace(&path, &list) };
        kept.map(|()| Answer::Held)
    })
    .await
}

/// An agent's `--dir`, or a copy of its `logs` and `files`. It is only read, and its methods block.
pub struct Remains(PathBuf);

impl Remains {
    /// Refuses a folder that can't be read, or is no agent's.
    pub fn open(dir: &Path) -> io::Result<Self> {
        fs::read_dir(dir.join(STORE)).map_err(about(&dir.join(STORE)))?;
        if_present(fs::read_dir(dir.join("logs"))).map_err(about(&dir.join("logs")))?;
        Ok(Self(dir.into()))
    }

    /// The runs of which it has saves, logs or a list.
    pub fn runs(&self) -> Vec<RunId> {
        ["runs", "logs"].map(|kind| disk::numbered(&self.0.join(kind), "")).concat()
    }

    /// A run's list, if it has one.
    pub fn list(&self, run: RunId) -> io::Result<Option<PackingList>> {
        let path = self.0.join(format!("logs/{run}/{LIST}"));
        if_present(fs::read(&path).and_then(|file| PackingList::open(&file))).map_err(about(&path))
    }

    /// Its copy of a part, if it has one. That is read through, and is an error unless it has the part's hash.
    pub fn part(&self, part: Blob) -> io::Result<Option<PathBuf>> {
        let path = Store::path_in(&self.0.join(STORE), part);
        match if_present(Blob::of_file(&path))? {
            Some(found) if found != part => Err(about(&path)(io::Error::other("it is damaged"))),
            found => Ok(found.map(|_| path)),
        }
    }
}
