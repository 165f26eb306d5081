//! The packing lists in an agent's folder, and reading that folder without an agent.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use ledgerline_api::packing::PackingList;
use ledgerline_api::{RunId, unix_seconds};
use ledgerline_blobs::{Blob, Store};
use ledgerline_files::{about, create_durably, if_present, sync};
use ledgerline_host::disk::{self, blocking};
use ledgerline_registry::session::Answer;

use super::folder::STORE;

/// Among a run's logs, which stay until it is removed. The list of an earlier run of its number gets an extension.
const LIST: &str = "packing-list";

/// Keeps a sealed list, synced, in the folder of its run's `logs`.
pub(crate) async fn keep(logs: PathBuf, list: Vec<u8>) -> io::Result<Answer> {
    // The same list may be asked for twice at once, and has one draft.
    static WRITING: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());
    let _writing = WRITING.lock().await;
    blocking(move || {
        create_durably(&logs)?;
        let path = logs.join(LIST);
        let (old, end) = (fs::read(&path).unwrap_or_default(), |list| PackingList::open(list).ok().map(|it| it.ended));
        if let Some(earlier) = end(&old).filter(|&ended| Some(ended) != end(&list)) {
            fs::rename(&path, logs.join(format!("{LIST}.{}", unix_seconds(earlier))))?;
        }
        let kept = if old == list { sync(&logs) } else { disk::replace(&path, &list) };
        kept.map(|()| Answer::Held)
    })
    .await
}

/// The lists among a run's `logs`, the latest last, each with its file. It blocks.
pub(crate) fn lists_in(logs: &Path) -> impl Iterator<Item = (PathBuf, io::Result<PackingList>)> {
    let is_earlier =
        |name: &str| name.split_once('.').is_some_and(|(it, end)| it == LIST && end.parse::<f64>().is_ok());
    let names = fs::read_dir(logs).into_iter().flatten().flatten().flat_map(|it| it.file_name().into_string());
    let read = |path: PathBuf| {
        let list = if_present(fs::read(&path).and_then(|file| PackingList::open(&file))).map_err(about(&path));
        Some((path, list.transpose()?))
    };
    names.filter(move |name| is_earlier(name)).chain([LIST.into()]).filter_map(move |name| read(logs.join(name)))
}

/// Deletes the logs of a run whose number has been given out again. It blocks.
pub(crate) fn remove_all_but_lists(logs: &Path) {
    let files = fs::read_dir(logs).into_iter().flatten().flatten();
    files
        .filter(|it| !it.file_name().to_string_lossy().starts_with(LIST))
        .for_each(|it| _ = fs::remove_file(it.path()));
}

/// An agent's `--dir`, or a copy of its `logs` and `files`. Its methods block.
pub struct Remains(PathBuf);

impl Remains {
    /// Refuses a folder that can't be read, or is no agent's.
    pub fn open(dir: &Path) -> io::Result<Self> {
        fs::read_dir(dir.join(STORE)).map_err(about(&dir.join(STORE)))?;
        if_present(fs::read_dir(dir.join("logs"))).map_err(about(&dir.join("logs")))?;
        Ok(Self(dir.into()))
    }

    /// Moves all that is needed to salvage its runs into another folder of the same file system.
    pub fn move_to(self, folder: &Path) -> io::Result<()> {
        ["logs", STORE].into_iter().try_for_each(|name| fs::rename(self.0.join(name), folder.join(name)))
    }

    /// The runs of which it has saves, logs or a list.
    pub fn runs(&self) -> Vec<RunId> {
        ["runs", "logs"].map(|kind| disk::numbered(&self.0.join(kind), "")).concat()
    }

    /// Its lists of the runs that have had this number.
    pub fn lists(&self, run: RunId) -> Vec<io::Result<PackingList>> {
        lists_in(&self.0.join(format!("logs/{run}"))).map(|(_, list)| list).collect()
    }

    /// The run's latest list, if the damaged copies in two of `all` have it between them.
    pub fn mend_list(all: &[Self], run: RunId) -> Option<PackingList> {
        let copies = Vec::from_iter(all.iter().flat_map(|it| fs::read(it.0.join(format!("logs/{run}/{LIST}")))));
        let pairs = copies.iter().zip(copies.iter().cycle().skip(1)).map(|(a, b)| [a.clone(), b.clone()]);
        pairs.flat_map(ledgerline_blobs::splices).find_map(|file| PackingList::open(&file).ok())
    }

    /// Writes a part to a file, if the damaged copies in two of `all` have it between them.
    pub fn mend(all: &[Self], part: Blob, to: PathBuf) -> io::Result<Option<PathBuf>> {
        let stores = Vec::from_iter(all.iter().map(|it| it.0.join(STORE)));
        let is_whole = Store::mend_in(&stores, part, &to).map_err(about(&to))?;
        Ok(is_whole.then_some(to))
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
