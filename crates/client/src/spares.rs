//! Spare copies of results, for a cluster that goes with its batch job. Other clusters have no folder for them.
//!
//! A client that waits for a run or shows it makes its copy before it says `complete`, and the launcher makes those of the others.
//! A copy is in `RUN.partial` until it is whole.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, anyhow};
use ledgerline_api::{RunId, RunView};
use ledgerline_coordinator::Outcome;
use ledgerline_files::{SPARE, remove_tree, sync_parent};

use crate::connect::Connect;
use crate::fetch::copy_results;
use crate::{Cluster, fetched};

/// The note that no more copies are to be made.
pub const NO_ROOM: &str = "no-room";
const POLL: Duration = Duration::from_millis(100);

impl Cluster {
    /// If the run is complete, this returns once its results would outlast a job that is killed, or it has warned that they won't.
    pub(crate) async fn secure(&self, run: &RunView) {
        let connect = &self.connect;
        let Some(folder) = folder(connect).filter(|_| run.store.is_none()) else { return };
        while !at_risk(connect, std::slice::from_ref(run)).is_empty() {
            let copied = match folder_note(connect, NO_ROOM).exists() {
                true => Err(anyhow!("{} has no room", folder.display())),
                false if fetched::is_under_way(connect, run.id) => Ok(()),
                false => copy(connect, run, &folder.join(run.id.to_string())).await,
            };
            if let Err(error) = copied {
                return self.note(format!(
                    "warning: run {}'s results are only on the job's machines, so fetch them: {error:#}",
                    run.id
                ));
            } else if !all(connect).contains_key(&run.id) {
                tokio::time::sleep(POLL).await;
            }
        }
    }
}

/// Whether the run has results that the command has not fetched.
pub fn is_left(connect: &Connect, run: &RunView) -> bool {
    run.outcome == Some(Outcome::Complete) && !fetched::has(connect, run.id)
}

/// Those of `runs` whose results are on the cluster alone.
pub fn at_risk<'a>(connect: &Connect, runs: &'a [RunView]) -> Vec<&'a RunView> {
    let spares = all(connect);
    let is_safe = |run: &RunView| spares.contains_key(&run.id) || run.store.as_ref().is_some_and(|it| it.has_results);
    runs.iter().filter(|run| is_left(connect, run) && !is_safe(run)).collect()
}

/// Makes a run's copy. It leaves that to another process that is making it, or that fetches the run.
pub async fn copy(connect: &Connect, run: &RunView, to: &Path) -> Result<()> {
    let turn = fs::File::create(folder_note(connect, &format!("copying-{}", run.id)))?;
    if turn.try_lock().is_err() || to.is_dir() {
        return Ok(());
    }
    let draft = to.with_extension("partial");
    // The command's own fetch may need the room.
    let is_overtaken = async {
        while is_left(connect, run) && !fetched::is_under_way(connect, run.id) {
            tokio::time::sleep(POLL).await;
        }
    };
    let copied = tokio::select! {
        copied = copy_results(connect, run, &draft) => {
            copied.and_then(|()| Ok(fs::rename(&draft, to).and_then(|()| sync_parent(to))?))
        }
        () = is_overtaken => Ok(()),
    };
    remove_tree(&draft)?;
    copied
}

/// A link beside the credentials, which names a folder for whoever winds up next.
pub fn folder_note(connect: &Connect, kind: &str) -> PathBuf {
    connect.credentials.as_ref().expect("the launcher has made them").with_extension(kind)
}

/// The copies' folder, if the cluster has one.
pub fn folder(connect: &Connect) -> Option<PathBuf> {
    fs::read_link(folder_note(connect, SPARE)).ok()
}

/// The whole copies.
pub fn all(connect: &Connect) -> BTreeMap<RunId, PathBuf> {
    let entries = folder(connect).into_iter().flat_map(fs::read_dir).flatten().flatten();
    entries.filter_map(|entry| Some((entry.file_name().to_str()?.parse().ok()?, entry.path()))).collect()
}

/// Deletes all copies if they take the room that a fetch into `full` lacks, and says whether there were any.
pub(crate) fn give_up(connect: &Connect, full: &Path) -> bool {
    let device = |path: &Path| fs::metadata(path).ok().map(|it| it.dev());
    let mut spares = all(connect);
    spares.retain(|_, spare| device(spare) == device(full));
    let gives_up = !spares.is_empty() && fs::File::create_new(folder_note(connect, NO_ROOM)).is_ok();
    spares.values().filter(|_| gives_up).for_each(|spare| delete(spare));
    gives_up
}

/// Deletes one copy.
pub fn delete(spare: &Path) {
    let draft = spare.with_extension("partial");
    let _ = fs::rename(spare, &draft).and_then(|()| remove_tree(&draft));
}
