//! Copies of the results that the command leaves on the cluster, made while the job still has time for them.
//!
//! A client that waits for a run or shows it makes its copy before it says `complete`, and the launcher makes those of the others.
//!
//! A copy is in `RUN.partial` until it is whole. It goes when the command fetches or removes its run. Those that are left
//! when the cluster is wound up become the job's results.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use ledgerline_api::{RunId, RunView};
use ledgerline_files::{SPARE, remove_tree, sync_parent};
use tokio::sync::oneshot;

use super::unfetched;
use super::winding_up::{folder_note, is_left, own_folder, runs};
use crate::connect::Connect;
use crate::{client, fetched};

/// The note that no more copies are to be made.
const NO_ROOM: &str = "no-room";
/// A run is copied at the second look, so that a command which fetches it at once causes no copy.
const LOOK_EVERY: Duration = Duration::from_secs(2);
const RETRY: Duration = Duration::from_secs(60);

/// Makes the copies, on a thread of its own, since a notice must be heard while a disk is slow.
pub struct Copier {
    stop: oneshot::Sender<()>,
    stopped: oneshot::Receiver<()>,
}

impl Copier {
    pub fn start(connect: Connect) -> Self {
        let ((stop, mut is_to_stop), (has_stopped, stopped)) = (oneshot::channel(), oneshot::channel());
        let runtime = tokio::runtime::Handle::current();
        std::thread::spawn(move || {
            let (_has_stopped, mut due) = (has_stopped, BTreeMap::new());
            runtime.block_on(async {
                loop {
                    let look = async {
                        if due.values().all(|&at| at > Instant::now()) {
                            tokio::time::sleep(LOOK_EVERY).await;
                        }
                        runs(&connect).await
                    };
                    tokio::select! {
                        biased;
                        _ = &mut is_to_stop => break,
                        runs = look => match runs {
                            Ok(runs) => copy_next(&connect, &runs, &mut due).await,
                            Err(_) => due.clear(),
                        }
                    }
                }
            });
        });
        Self { stop, stopped }
    }

    /// Lets the copy that is under way end.
    pub async fn finish(self) {
        drop(self.stop);
        let _ = self.stopped.await;
    }
}

async fn copy_next(connect: &Connect, runs: &[RunView], due: &mut BTreeMap<RunId, Instant>) {
    delete_needless(connect, runs);
    let Some(folder) = folder(connect).filter(|_| !folder_note(connect, NO_ROOM).exists()) else { return due.clear() };
    let at_risk = unfetched::among(connect, runs).into_iter().filter(|run| !fetched::is_under_way(connect, run.id));
    let at = |id| due.get(&id).copied().unwrap_or(Instant::now() + LOOK_EVERY);
    *due = at_risk.map(|run| (run.id, at(run.id))).collect();
    let Some(run) = runs.iter().find(|run| due.get(&run.id).is_some_and(|&at| at <= Instant::now())) else { return };
    // If it fails to the last, the winding up says why.
    let _ = copy(connect, run, &folder.join(run.id.to_string())).await;
    due.insert(run.id, Instant::now() + RETRY);
}

/// If the run is complete, this returns once its results would outlast a job that is killed, or it has warned that they won't.
pub async fn secure(connect: &Connect, run: &RunView) {
    let Some(folder) = folder(connect).filter(|_| run.store.is_none()) else { return };
    while !unfetched::among(connect, std::slice::from_ref(run)).is_empty() {
        let copied = match folder_note(connect, NO_ROOM).exists() {
            true => Err(anyhow!("{} has no room", folder.display())),
            false if fetched::is_under_way(connect, run.id) => Ok(()),
            false => copy(connect, run, &folder.join(run.id.to_string())).await,
        };
        if let Err(error) = copied {
            return eprintln!(
                "warning: run {}'s results are only on the job's machines, so fetch them: {error:#}",
                run.id
            );
        } else if !all(connect).contains_key(&run.id) {
            tokio::time::sleep(crate::cluster::POLL).await;
        }
    }
}

/// It leaves the copy to another process that is making it, or that fetches the run.
async fn copy(connect: &Connect, run: &RunView, to: &Path) -> Result<()> {
    let turn = fs::File::create(folder_note(connect, &format!("copying-{}", run.id)))?;
    if turn.try_lock().is_err() || to.is_dir() {
        return Ok(());
    }
    let draft = to.with_extension("partial");
    // The command's own fetch may need the room.
    let is_overtaken = async {
        while is_left(connect, run) && !fetched::is_under_way(connect, run.id) {
            tokio::time::sleep(crate::cluster::POLL).await;
        }
    };
    let copied = tokio::select! {
        copied = client::copy_results(connect, run, &draft) => {
            copied.and_then(|()| Ok(fs::rename(&draft, to).and_then(|()| sync_parent(to))?))
        }
        () = is_overtaken => Ok(()),
    };
    remove_tree(&draft)?;
    copied
}

/// Makes their folder. It is there all along, since the job's folder may be a run's input. It is hidden, so that no
/// loop of the command's takes it for one of the user's.
pub fn begin(connect: &Connect, job: &str) {
    own_folder(connect, SPARE, &format!(".ledgerline-{job}-{SPARE}"));
    unfetched::begin(connect);
}

/// Removes it, if it is empty.
pub fn end(connect: &Connect) {
    unfetched::end(connect);
    let _ = folder(connect).map(fs::remove_dir);
}

pub(super) fn folder(connect: &Connect) -> Option<PathBuf> {
    fs::read_link(folder_note(connect, SPARE)).ok()
}

/// The whole copies.
pub fn all(connect: &Connect) -> BTreeMap<RunId, PathBuf> {
    let entries = folder(connect).into_iter().flat_map(fs::read_dir).flatten().flatten();
    entries.filter_map(|entry| Some((entry.file_name().to_str()?.parse().ok()?, entry.path()))).collect()
}

/// Deletes the copies of runs that the command has fetched, or has removed from these `runs`.
pub fn delete_needless(connect: &Connect, runs: &[RunView]) {
    let listed = BTreeSet::from_iter(runs.iter().map(|run| run.id));
    for (_, spare) in all(connect).into_iter().filter(|&(id, _)| fetched::has(connect, id) || !listed.contains(&id)) {
        delete(&spare);
    }
}

/// Deletes all copies if they take the room that a fetch into `full` lacks, and says whether there were any.
pub fn give_up(connect: &Connect, full: &Path) -> bool {
    let device = |path: &Path| fs::metadata(path).ok().map(|it| it.dev());
    let mut spares = all(connect);
    spares.retain(|_, spare| device(spare) == device(full));
    let gives_up = !spares.is_empty() && fs::File::create_new(folder_note(connect, NO_ROOM)).is_ok();
    spares.values().filter(|_| gives_up).for_each(|spare| delete(spare));
    gives_up
}

fn delete(spare: &Path) {
    let draft = spare.with_extension("partial");
    let _ = fs::rename(spare, &draft).and_then(|()| remove_tree(&draft));
}

/// Deletes what a launcher that was killed had begun to copy.
pub fn tidy(connect: &Connect) {
    let paths = folder(connect).into_iter().flat_map(fs::read_dir).flatten().flatten().map(|entry| entry.path());
    paths.filter(|path| path.extension().is_some_and(|it| it == "partial")).for_each(|path| _ = remove_tree(&path));
}
