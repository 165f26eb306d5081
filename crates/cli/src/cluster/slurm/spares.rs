//! Copies of the results that the command leaves on the cluster, made while the job still has time for them.
//!
//! This is the launcher's side of [`ledgerline_client::spares`]. A copy goes when the command fetches or removes its run. Those that are left
//! when the cluster is wound up become the job's results.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::time::{Duration, Instant};

use ledgerline_api::{RunId, RunView};
use ledgerline_client::spares::{NO_ROOM, all, at_risk, copy, delete, folder, folder_note};
use ledgerline_files::{SPARE, remove_tree};
use tokio::sync::oneshot;

use super::unfetched;
use super::winding_up::{own_folder, runs};
use crate::connect::Connect;
use crate::fetched;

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
    let at_risk = at_risk(connect, runs).into_iter().filter(|run| !fetched::is_under_way(connect, run.id));
    let at = |id| due.get(&id).copied().unwrap_or(Instant::now() + LOOK_EVERY);
    *due = at_risk.map(|run| (run.id, at(run.id))).collect();
    let Some(run) = runs.iter().find(|run| due.get(&run.id).is_some_and(|&at| at <= Instant::now())) else { return };
    // If it fails to the last, the winding up says why.
    let _ = copy(connect, run, &folder.join(run.id.to_string())).await;
    due.insert(run.id, Instant::now() + RETRY);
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

/// Deletes the copies of runs that the command has fetched, or has removed from these `runs`.
pub fn delete_needless(connect: &Connect, runs: &[RunView]) {
    let listed = BTreeSet::from_iter(runs.iter().map(|run| run.id));
    for (_, spare) in all(connect).into_iter().filter(|&(id, _)| fetched::has(connect, id) || !listed.contains(&id)) {
        delete(&spare);
    }
}

/// Deletes what a launcher that was killed had begun to copy.
pub fn tidy(connect: &Connect) {
    let paths = folder(connect).into_iter().flat_map(fs::read_dir).flatten().flatten().map(|entry| entry.path());
    paths.filter(|path| path.extension().is_some_and(|it| it == "partial")).for_each(|path| _ = remove_tree(&path));
}
