//! What becomes of a job's runs, before their cluster goes.

use std::fs;
use std::path::PathBuf;

use anyhow::{Result, anyhow, bail};
use ledgerline_api::{Reply, Request, RunId, RunView};
use ledgerline_client::spares::{all, folder_note, is_left};
use ledgerline_coordinator::Outcome;
use ledgerline_files::sync_parent;

use super::{spares, unfetched};
use crate::connect::Connect;
use crate::text::printable_lines;
use crate::{client, fetched};

/// Lists the runs, and [marks](unfetched::mark) what is at risk.
pub async fn runs(connect: &Connect) -> Result<Vec<RunView>> {
    match connect.client()?.call(&Request::Runs).await? {
        Reply::Runs(runs) => {
            unfetched::mark(connect, &runs);
            Ok(runs)
        }
        _ => bail!("the cluster lists no runs"),
    }
}

/// [Winds up](wind_up) a cluster whose agents have notice. A run that has done its last task may still complete.
pub async fn wind_up_on_notice(connect: &Connect, job: &str) -> Result<()> {
    let mut latest = runs(connect).await?;
    // What fails is tried again.
    let _ = fetch_left(connect, &latest, job).await;
    while latest.iter().any(|run| run.outcome.is_none() && run.waiting.is_none()) {
        tokio::time::sleep(crate::cluster::POLL).await;
        latest = runs(connect).await?;
    }
    wind_up(connect, &latest, job).await
}

fn place_for(connect: &Connect, job: &str, id: RunId) -> PathBuf {
    let out = own_folder(connect, "results", &format!("ledgerline-{job}-results")).join(id.to_string());
    eprintln!("the command has not fetched run {id}, so its results go to {}", out.display());
    out
}

/// Makes the [`spares`] the job's results, and returns their runs. It needs no cluster.
pub fn keep_spares(connect: &Connect, job: &str) -> Vec<RunId> {
    let keep = |(id, spare): (RunId, PathBuf)| {
        let out = place_for(connect, job, id);
        let moved = fs::rename(&spare, &out).and_then(|()| sync_parent(&out));
        moved
            .map_err(|error| eprintln!("error: can't move run {id}'s results from {}: {error}", spare.display()))
            .ok()?;
        fetched::note(connect, id);
        Some(id)
    };
    let kept = all(connect).into_iter().filter_map(keep).collect();
    spares::tidy(connect);
    kept
}

/// Fetches the results that the command has neither fetched nor removed.
async fn fetch_left(connect: &Connect, runs: &[RunView], job: &str) -> Result<()> {
    let (mut left, mut failure) = (None, None);
    spares::delete_needless(connect, runs);
    for id in keep_spares(connect, job) {
        if let Some(error) =
            runs.iter().find(|run| run.id == id && !run.results_lost).and_then(|run| run.report()?.error)
        {
            failure = Some(anyhow!("run {id} failed in part: {}", printable_lines(&error)));
        }
    }
    for &RunView { id, .. } in runs.iter().filter(|run| is_left(connect, run)) {
        match client::fetch(connect, id, place_for(connect, job, id)).await {
            // It has failed in part.
            Err(error) if fetched::has(connect, id) => failure = Some(error),
            Err(error) => {
                eprintln!("error: can't fetch run {id}: {error:#}");
                left.get_or_insert(id);
            }
            Ok(()) => {}
        }
    }
    unfetched::mark(connect, runs);
    if let Some(id) = left {
        let marker = unfetched::marker(connect).filter(|marker| unfetched::is_marked(marker));
        let advice = marker.map(|marker| format!(": see {}", marker.display())).unwrap_or_default();
        bail!("the results of run {id} are not copied out{advice}");
    }
    failure.map_or(Ok(()), Err)
}

/// Keeps the results. A command has not succeeded if it leaves a run unfinished, or has not heard that one failed.
pub async fn wind_up(connect: &Connect, runs: &[RunView], job: &str) -> Result<()> {
    fetch_left(connect, runs, job).await?;
    for run @ RunView { id, .. } in runs {
        match &run.outcome {
            None if run.store.is_some() => {
                bail!("the command ended before run {id}. The same `submit` goes on from its store")
            }
            None => bail!(
                "the command ended before run {id}, which is lost with the cluster: use `submit --out DIR` or \
                 `wait --out DIR`, or `submit --store FOLDER` to go on in the next job"
            ),
            // Results that are lost show as a failure, which is none if they have been fetched.
            Some(Outcome::Failed { error, .. })
                if !fetched::has_failure(connect, run) && !fetched::has(connect, *id) =>
            {
                bail!("the command did not wait for run {id}, which failed: {}", printable_lines(error))
            }
            Some(_) => {}
        }
    }
    Ok(())
}

/// This cluster's folder of this kind, which gets this `name` if that is free.
pub fn own_folder(connect: &Connect, kind: &str, name: &str) -> PathBuf {
    let note = folder_note(connect, kind);
    fs::read_link(&note).unwrap_or_else(|_| {
        // The command's clients read the note too, and may be in any folder.
        let folder = std::env::current_dir().unwrap_or_default().join(new_folder(name));
        let _ = std::os::unix::fs::symlink(&folder, note);
        folder
    })
}

/// The first of `name`, `name-2` and so on that no other cluster has filled, since each numbers its runs from 1. If it
/// can't be made, the fetch says why.
fn new_folder(name: &str) -> PathBuf {
    let (mut folder, mut number) = (PathBuf::from(name), 1);
    while std::fs::create_dir(&folder).is_err() && folder.is_dir() {
        number += 1;
        folder = format!("{name}-{number}").into();
    }
    folder
}
