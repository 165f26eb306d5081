//! The run's early parts, which are kept beside the nodes' disks until the saves are deleted. Each has as many copies as
//! a save, in a folder for each.

use std::collections::{BTreeMap, HashSet};
use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use ledgerline_api::options::RunOptions;
use ledgerline_coordinator::{self as coordinator, Instance, MachineId, SaveEvery};
use ledgerline_core::SaveId;
use ledgerline_core::control::{EARLY_FOLDER, Order, Report, early_part};
use ledgerline_files::{about, create_durably, sync};
use ledgerline_host::Command;
use ledgerline_results::{self as results, Folder};
use tokio::task::{JoinHandle, JoinSet};

use crate::saves;

pub(super) struct EarlyParts {
    disks: PathBuf,
    /// Where the copies go.
    folders: Arc<[PathBuf]>,
    /// The parts that are being kept, and for each its node's machine and the answer.
    numbers: HashSet<u64>,
    answers: JoinSet<(u64, MachineId, Command)>,
    /// The last search for lost copies, and the save that set it off.
    mending: Option<(Option<SaveId>, JoinHandle<()>)>,
}

impl EarlyParts {
    pub fn new(disks: &Path, options: &RunOptions) -> Self {
        let copies = if options.save_every == SaveEvery::Never { 1 } else { options.nodes.min(options.copies.into()) };
        let further = (2..=copies).map(|copy| format!("{EARLY_FOLDER}-{copy}"));
        let folders = [EARLY_FOLDER.into()].into_iter().chain(further).map(|name| disks.join(name)).collect();
        Self { disks: disks.into(), folders, numbers: HashSet::new(), answers: JoinSet::new(), mending: None }
    }

    /// If the event is a node's request to keep a part, sets about that.
    pub fn note(&mut self, machine: MachineId, event: &coordinator::Event) {
        let &coordinator::Event::Report(instance @ Instance { node, .. }, Report::Exported(part)) = event else {
            return;
        };
        if !self.numbers.insert(part) {
            return;
        }
        let folder = ledgerline_host::node_dir(&saves::machine_dir(&self.disks, machine as u16), node);
        let (from, to, folders) = (early_part(&folder, part), early_part(&self.disks, part), self.folders.clone());
        self.answers.spawn_blocking(move || {
            let answer = keep(&from, &to, &folders).map_err(|error| error.to_string());
            (part, machine, Command::Order(instance, Order::Kept(part, answer)))
        });
    }

    /// The next answer for a node, with that node's machine, if any part is being kept.
    pub async fn next_answer(&mut self) -> Option<io::Result<(MachineId, Command)>> {
        let kept = self.answers.join_next().await?.map_err(io::Error::other);
        Some(kept.inspect(|(part, ..)| _ = self.numbers.remove(part)).map(|(_, machine, answer)| (machine, answer)))
    }

    /// Sets about making the copies that are gone or damaged, once for each save. What fails is tried again with the next.
    pub fn mend(&mut self, save: Option<SaveId>) {
        if self.mending.as_ref().is_none_or(|(last, task)| *last != save && task.is_finished()) {
            let (disks, folders) = (self.disks.clone(), self.folders.clone());
            let mend_all = move || all(&disks).iter().for_each(|copies| _ = mend(copies, &folders));
            self.mending = Some((save, tokio::task::spawn_blocking(mend_all)));
        }
    }

    /// Returns once nothing is being written.
    pub async fn settle(&mut self) {
        while self.next_answer().await.is_some() {}
        if let Some((_, task)) = self.mending.take() {
            let _ = task.await;
        }
    }

    /// The copies of each part, of this launcher and of earlier ones.
    pub fn all(&self) -> Vec<Vec<PathBuf>> {
        all(&self.disks)
    }
}

fn all(disks: &Path) -> Vec<Vec<PathBuf>> {
    let mut parts = BTreeMap::<_, Vec<_>>::new();
    let files = saves::entries(disks, EARLY_FOLDER).flat_map(|folder| saves::entries(&folder, ""));
    for copy in files.filter(|file| file.extension().is_none()) {
        parts.entry(copy.file_name().map(ToOwned::to_owned)).or_default().push(copy);
    }
    parts.into_values().collect()
}

/// Checks a node's part, copies it, and moves it `to` the first folder. A repeated request finds it there.
fn keep(from: &Path, to: &Path, folders: &[PathBuf]) -> io::Result<()> {
    if !from.exists() && to.exists() {
        return sync(&folders[0]);
    }
    results::check_part(from, drop)?;
    spread(from, &folders[1..], |to| !to.exists())?;
    create_durably(&folders[0])?;
    sync(from).and_then(|()| fs::rename(from, to)).map_err(about(from))?;
    sync(&folders[0])
}

/// Replaces the copies that are gone or can't be read through, from one that can.
fn mend(copies: &[PathBuf], folders: &[PathBuf]) -> io::Result<()> {
    let sound = Vec::from_iter(copies.iter().filter(|copy| results::check_part(copy, drop).is_ok()));
    sound.first().map_or(Ok(()), |part| spread(part, folders, |to| !sound.iter().any(|copy| *copy == to)))
}

/// Gives a synced copy of `part` to each of the folders whose own `is_wanted`.
fn spread(part: &Path, folders: &[PathBuf], is_wanted: impl Fn(&Path) -> bool) -> io::Result<()> {
    for folder in folders {
        let to = folder.join(part.file_name().unwrap_or_default());
        if is_wanted(&to) {
            // A part may be mended while it is still being kept.
            let draft = to.with_extension(format!("draft-{:?}", std::thread::current().id()));
            let copy = create_durably(folder).and_then(|()| fs::copy(part, &draft)).and_then(|_| sync(&draft));
            let placed = copy.and_then(|()| fs::rename(&draft, &to)).and_then(|()| sync(folder));
            placed.inspect_err(|_| _ = fs::remove_file(&draft)).map_err(about(&to))?;
        }
    }
    Ok(())
}

/// Leaves the files that are ready of a run that is not complete, and says what became of them.
pub(super) fn show_ready(parts: &[Vec<PathBuf>], out: &Folder) -> String {
    let show = || -> results::Result<_> {
        out.clear_staging()?;
        let intake = out.intake();
        // A part that can't be read or written costs only the files that have pieces in it.
        let trouble = parts.chunks(16).filter_map(|some| intake.read_early_files(some).unwrap_or_else(Some)).last();
        Ok((out.show_ready(&intake)?, trouble))
    };
    out.describe_ready(show())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_damaged_copy_is_mended_and_never_copied() {
        let disks = tempfile::tempdir().unwrap();
        let folders = ["early", "early-2", "early-3"].map(|name| disks.path().join(name));
        let [damaged, sound, _] = folders.each_ref().map(|folder| folder.join("1"));
        folders.iter().for_each(|folder| fs::create_dir(folder).unwrap());
        let writer = results::PartWriter::create(&sound, 0, None).unwrap();
        writer.piece("frame", 0, &[7; 1000]).and_then(|()| writer.finish()).unwrap();
        let (right, mut wrong) = (fs::read(&sound).unwrap(), fs::read(&sound).unwrap());
        wrong[500] ^= 1;
        fs::write(&damaged, wrong).unwrap();
        mend(&[damaged, sound], &folders).unwrap();
        assert!(folders.iter().all(|folder| fs::read(folder.join("1")).unwrap() == right));
    }
}
