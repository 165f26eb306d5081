//! Leaving a run's results, or else its report and the files that are ready, in an output folder.

use std::io::{self, ErrorKind};
use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result, bail};
use ledgerline_api::{Request, RunId, RunView};
use ledgerline_coordinator::Outcome;
use ledgerline_results::{Folder, Only, Provenance, Report, Start, TRACE_FILE};

use crate::connect::Connect;
use crate::download::{Download, RETRY};
use crate::out::{Destination, Out};
use crate::program::{place_of_input, report_failure};
use crate::text::{count, printable_lines};
use crate::{Cluster, Files, early, exit, fetched, spares};

impl Cluster {
    /// Copies a run's files to `out`: all, or those that match a pattern of `only`. Its outcome is the call's.
    pub async fn fetch(&mut self, id: RunId, out: &Destination, only: &[String]) -> Result<()> {
        let only = (!only.is_empty()).then(|| Only::new(only.iter().map(String::as_str)));
        let only = only.transpose().map_err(exit::bad_input)?;
        if out.folder().is_none() && only.is_some() {
            return Err(exit::bad_input(
                "a bucket gets all of a run's files: leave out --only, or fetch into a folder",
            ));
        }
        let run = self.view(Request::Run(id)).await?;
        if run.outcome.is_none() {
            let (state, mut ready) = (run.state(), String::new());
            if let Some(out) = out.folder().filter(|_| run.early_parts > 0) {
                let folder = begin(Folder::hold(&out)?, &run)?;
                ready = format!(", and {}", early::show_ready(&mut self.client, id, &folder, only.as_ref()).await);
            }
            bail!("run {id} is {state}{ready}. `ledgerline wait {id} --out {out}` fetches it when it ends");
        }
        // A mistyped pattern must leave the folder alone. If a part is out of reach for now, the download checks later.
        if let Some(only) = only.as_ref().filter(|_| run.outcome == Some(Outcome::Complete))
            && let Some(files) = self.file_names(id).await
        {
            only.check_against(&files).map_err(exit::bad_input)?;
        }
        let _under_way = only.is_none().then(|| fetched::under_way(&self.connect, id));
        let mut download = match out.hold()?.begin(&run)? {
            Out::Folder(folder) => Download::new(*folder),
            Out::Bucket(bucket) => return bucket.conclude(self, run).await,
        };
        download.only = only;
        self.conclude(&run, Some(download)).await
    }

    /// The files of a complete run, unless some holders don't answer.
    async fn file_names(&mut self, id: RunId) -> Option<Vec<String>> {
        let files = Files::list(id, &self.holders(id).await.ok()??).await.ok()?;
        Some(files.names().chain(files.contents.has_trace.then_some(TRACE_FILE)).map(String::from).collect())
    }

    /// The run, once machines that have its results are back, or patience has run out.
    pub(crate) async fn once_in_reach(&mut self, mut run: RunView) -> Result<RunView> {
        let deadline = Instant::now() + self.connect.patience;
        if run.results_may_return {
            self.note(format!("waiting for the machines that hold run {}'s results", run.id));
        }
        while run.results_may_return && Instant::now() < deadline {
            tokio::time::sleep(RETRY).await;
            run = self.view(Request::Run(run.id)).await?;
        }
        Ok(run)
    }

    /// Leaves an ended run's results or its report in the download's folder, if there is one, and gives its outcome as the call's.
    pub(crate) async fn conclude(&mut self, run: &RunView, download: Option<Download>) -> Result<()> {
        let run = &self.once_in_reach(run.clone()).await?;
        let (outcome, mut report) = run.outcome.as_ref().zip(run.report()).context("the run has not ended")?;
        let mut ready = String::new();
        if let Some(download) = download.as_ref().filter(|_| *outcome != Outcome::Complete && run.early_parts > 0) {
            ready = format!(
                "\nnote: {}",
                early::show_ready(&mut self.client, run.id, &download.folder, download.only.as_ref()).await
            );
        }
        match (download, outcome) {
            (Some(mut download), Outcome::Complete) => {
                let finished = download.finish(&mut self.client, run.id, &mut report, self.connect.patience).await;
                if finished.as_ref().is_err_and(is_for_room)
                    && spares::give_up(&self.connect, download.folder.staging())
                {
                    download.folder.clear_staging()?;
                    let (only, mut again) = (download.only, Download::new(download.folder));
                    again.only = only;
                    return Box::pin(self.conclude(run, Some(again))).await;
                } else if let Some(lost) = finished? {
                    return Box::pin(self.conclude(&lost, Some(download))).await;
                }
                download
                    .release
                    .and_then(|it| crate::store::other_release(run, &it))
                    .into_iter()
                    .for_each(|it| self.note(it));
                if download.only.is_none() {
                    fetched::note(&self.connect, run.id);
                }
            }
            (Some(download), Outcome::Cancelled) => {
                download.folder.fail(&Report { error: Some("the run was cancelled".into()), ..report.clone() })?;
            }
            (Some(download), Outcome::Failed { .. }) => report_failure(&download.folder, &report, outcome.exit_code())?,
            (None, Outcome::Complete) => self.secure(run).await,
            (None, _) => {}
        }
        self.listener.concluded(run, &report)?;
        let why = match outcome {
            Outcome::Complete => {
                let Some(error) = report.error.as_deref().or(run.failed_part()) else { return Ok(()) };
                format!("failed in part: {}", printable_lines(error))
            }
            Outcome::Cancelled => "was cancelled".into(),
            Outcome::Failed { error, .. } => format!("failed: {}", printable_lines(error)),
        };
        fetched::note_failure(&self.connect, run);
        let (id, saved) = (run.id, count(run.view.tasks_saved, "task"));
        let note = format!(
            "\nnote: `ledgerline resume {id}` goes on from {saved} saved, and `ledgerline rm {id}` frees the disks"
        );
        let note = if run.resumable && run.view.tasks_saved > 0 { &note } else { "" };
        Err(exit::with_code(outcome.exit_code().max(exit::FAILED), format!("run {id} {why}{ready}{note}")))
    }
}

/// Leaves a complete run's results in `out`, which does not count as the user's fetching them.
pub(crate) async fn copy_results(connect: &Connect, run: &RunView, out: &Path) -> Result<()> {
    let mut report = run.report().context("the run has not ended")?;
    let mut download = Download::new(begin(Folder::hold(out)?, run)?);
    match download.finish(&mut connect.client()?, run.id, &mut report, connect.patience).await? {
        Some(_) => bail!("the results of run {} are lost", run.id),
        None => Ok(()),
    }
}

/// Makes `folder` the run's.
pub(super) fn begin(folder: Folder, run: &RunView) -> Result<Folder> {
    begin_with(folder, run.provenance.as_deref().cloned().unwrap_or_default())
}

/// The same for a run of this provenance. Its inputs there stay in place, since it may read them on shared storage.
pub fn begin_with(folder: Folder, provenance: Provenance) -> Result<Folder> {
    let inputs = provenance.inputs.iter().map(|input| place_of_input(&input.path).into()).collect();
    folder.begin(Start { provenance, inputs, ..Start::default() })?;
    Ok(folder)
}

fn is_for_room(error: &anyhow::Error) -> bool {
    let mut causes = error.chain().filter_map(|cause| match cause.downcast_ref() {
        Some(ledgerline_results::Error::Io { cause, .. }) => Some(cause),
        _ => cause.downcast_ref::<io::Error>(),
    });
    causes.any(|cause| matches!(cause.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded))
}
