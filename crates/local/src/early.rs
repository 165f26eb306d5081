//! The run's early parts, which are kept beside the nodes' disks until the saves are deleted. Each has as many copies as
//! a save, in a folder for each.

use std::collections::{BTreeMap, HashSet};
use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use ledgerline_api::options::RunOptions;
use ledgerline_coordinator::{Instance, MachineId, Record, SaveEvery};
use ledgerline_core::SaveId;
use ledgerline_core::control::{EARLY_FOLDER, Order, early_part};
use ledgerline_files::{about, create_durably, sync};
use ledgerline_host::Command;
use ledgerline_results::{self as results, Folder};
use tokio::task::{JoinHandle, JoinSet};

use crate::saves;

/// About how many bytes of the parts are read through again at each save.
const REREAD_BYTES: u64 = 256 << 20;

pub(super) struct EarlyParts {
    disks: PathBuf,
    /// Where the copies go.
    folders: Arc<[PathBuf]>,
    /// The parts that are being kept, and for each its node's machine and the answer.
    numbers: HashSet<u64>,
    answers: JoinSet<(u64, MachineId, Command)>,
    /// The last search for lost copies, and the save that set it off.
    mending: Option<(Option<SaveId>, JoinHandle<()>)>,
    /// The number of the part, among all of them, that is the next to be read through.
    turn: Arc<AtomicUsize>,
}

impl EarlyParts {
    pub fn new(disks: &Path, options: &RunOptions) -> Self {
        let copies = if options.save_every == SaveEvery::Never { 1 } else { options.nodes.min(options.copies.into()) };
        let further = (2..=copies).map(|copy| format!("{EARLY_FOLDER}-{copy}"));
        let folders = [EARLY_FOLDER.into()].into_iter().chain(further).map(|name| disks.join(name)).collect();
        let (numbers, answers, mending, turn) = Default::default();
        Self { disks: disks.into(), folders, numbers, answers, mending, turn }
    }

    /// Sets about keeping a node's part, unless that is under way.
    pub fn keep(&mut self, machine: MachineId, instance @ Instance { node, .. }: Instance, part: u64) {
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
            let (disks, folders, turn) = (self.disks.clone(), self.folders.clone(), self.turn.clone());
            let mend = move || mend_some(&all(&disks), &folders, &turn, REREAD_BYTES);
            self.mending = Some((save, tokio::task::spawn_blocking(mend)));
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

    /// Those of the parts that may be shown before the run is complete.
    pub fn confirmed(&self, record: &Record) -> Vec<Vec<PathBuf>> {
        let number = |copy: &PathBuf| u64::from_str_radix(copy.file_name()?.to_str()?, 16).ok();
        self.all().into_iter().filter(|copies| !number(&copies[0]).is_some_and(|it| record.withholds(it))).collect()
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

/// Mends the parts that lack a copy or whose copies differ in length, and about `bytes` of the others in `turn`.
/// Reading all of them at each save would grow with the square of a run's length.
fn mend_some(parts: &[Vec<PathBuf>], folders: &[PathBuf], turn: &AtomicUsize, mut bytes: u64) {
    let numbered = parts.iter().enumerate().cycle();
    for (number, copies) in numbered.skip(turn.load(Ordering::Relaxed)).take(parts.len()) {
        let lengths = Vec::from_iter(copies.iter().filter_map(|copy| Some(copy.metadata().ok()?.len())));
        let has_turn = bytes > 0;
        if has_turn {
            bytes = bytes.saturating_sub(lengths.iter().sum());
            turn.store(number + 1, Ordering::Relaxed);
        }
        if has_turn || lengths.len() < folders.len() || lengths.iter().any(|&length| length != lengths[0]) {
            _ = mend(copies, folders);
        }
    }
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

    #[test]
    fn lost_copies_are_made_at_once_and_the_others_are_reread_in_turn() {
        let disks = tempfile::tempdir().unwrap();
        let folders = ["early", "early-2"].map(|name| disks.path().join(name));
        folders.iter().for_each(|folder| fs::create_dir(folder).unwrap());
        let names = ["1", "2", "3", "4", "5"];
        for name in names {
            let writer = results::PartWriter::create(&folders[0].join(name), 0, None).unwrap();
            writer.piece("frame", 0, &[7; 1000]).and_then(|()| writer.finish()).unwrap();
            let mut wrong = fs::read(folders[0].join(name)).unwrap();
            wrong[500] ^= 1;
            fs::write(folders[1].join(name), wrong).unwrap();
        }
        fs::remove_file(folders[1].join("4")).unwrap();
        fs::write(folders[1].join("5"), "short").unwrap();
        let turn = AtomicUsize::new(0);
        let sound_after_a_save = || {
            mend_some(&all(disks.path()), &folders, &turn, 1);
            names.into_iter().filter(|name| results::check_part(&folders[1].join(name), drop).is_ok()).collect()
        };
        assert_eq!([(); 3].map(|()| -> String { sound_after_a_save() }), ["145", "1245", "12345"]);
    }
}
