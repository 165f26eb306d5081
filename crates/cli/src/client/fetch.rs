//! `ledgerline fetch`: leaves a run's results, or else its report and the files that are ready, in an output folder.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use futures_util::{StreamExt, stream};
use ledgerline_api::client::Client;
use ledgerline_api::holders::{Failed, Holders};
use ledgerline_api::{Reply, Request, RunId, RunView};
use ledgerline_coordinator::Outcome;
use ledgerline_results::{Contents, Folder, Only, Provenance, Report, Start, TRACE_FILE};

use super::download::{DOWNLOADS_AT_ONCE, Download, RETRY};
use super::out::{Destination, Out};
use super::{early, run_view};
use crate::connect::Connect;
use crate::flood_files::place_of_input;
use crate::program::report_failure;
use crate::progress::summary;
use crate::text::{count, printable_lines, say};
use crate::{exit, fetched};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The run's number
    run: RunId,
    /// The folder for the results, where they replace an earlier run's. Or give s3://BUCKET/PREFIX
    #[arg(long, value_name = "DIR")]
    pub out: Destination,
    /// Get only the files that match, such as max_depth.tif or '*.csv', and what `verify` needs. May be repeated
    #[arg(long, value_name = "GLOB")]
    only: Vec<String>,
    /// Print the run as a JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connect: Connect,
}

pub(super) async fn run(args: Args) -> Result<()> {
    let only = (!args.only.is_empty()).then(|| Only::new(args.only.iter().map(String::as_str)));
    let only = only.transpose().map_err(exit::bad_input)?;
    if args.out.folder().is_none() && only.is_some() {
        return Err(exit::bad_input("a bucket gets all of a run's files: leave out --only, or fetch into a folder"));
    }
    let mut client = args.connect.client()?;
    let run = run_view(&mut client, Request::Run(args.run)).await?;
    if run.outcome.is_none() {
        let (id, state, out) = (run.id, run.state(), &args.out);
        let mut ready = String::new();
        if let Some(out) = out.folder().filter(|_| run.early_parts > 0) {
            let folder = begin(Folder::hold(&out)?, &run)?;
            ready = format!(", and {}", early::show_ready(&mut client, id, &folder, only.as_ref()).await);
        }
        bail!("run {id} is {state}{ready}. `ledgerline wait {id} --out {out}` fetches it when it ends");
    }
    // A mistyped pattern must leave the folder alone. If a part is out of reach for now, the download checks later.
    if let Some(only) = only.as_ref().filter(|_| run.outcome == Some(Outcome::Complete))
        && let Some(files) = file_names(&mut client, run.id).await
    {
        only.check_against(&files).map_err(exit::bad_input)?;
    }
    let _under_way = only.is_none().then(|| fetched::under_way(&args.connect, run.id));
    let mut download = match args.out.hold()?.begin(&run)? {
        Out::Folder(folder) => Download::new(*folder),
        Out::Bucket(bucket) => return bucket.conclude(&mut client, run, &args.connect, args.json).await,
    };
    download.only = only;
    conclude(&mut client, &run, Some(download), &args.connect, args.json).await
}

/// The files of a complete run, unless some holders don't answer.
async fn file_names(client: &mut Client, id: RunId) -> Option<Vec<String>> {
    let Reply::Results(_, parts) = client.call(&Request::Results(id)).await.ok()? else { return None };
    let Reply::EarlyParts(early) = client.call(&Request::EarlyParts(id)).await.ok()? else { return None };
    let (dialer, parts) = (client.dialer().clone(), parts.into_iter().chain(early).collect());
    let (holders, mut contents) = (&Holders { dialer, parts, failed: Failed::default() }, Contents::default());
    let tables = stream::iter(holders.parts.keys().copied()).map(|part| holders.table(part));
    let mut tables = tables.buffer_unordered(DOWNLOADS_AT_ONCE);
    while let Some(table) = tables.next().await {
        contents.add((), &table.ok()?).ok()?;
    }
    let names = contents.files(true).map(|(name, _)| name).chain(contents.has_trace.then_some(TRACE_FILE));
    Some(names.map(String::from).collect())
}

/// Does what `ledgerline fetch RUN --out OUT` does.
pub(crate) async fn fetch(connect: &Connect, id: RunId, out: PathBuf) -> Result<()> {
    run(Args { run: id, out: Destination::Folder(out), only: Vec::new(), json: false, connect: connect.clone() }).await
}

/// Leaves a complete run's results in `out`, which does not count as the command's fetching them.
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
pub(crate) fn begin_with(folder: Folder, provenance: Provenance) -> Result<Folder> {
    let inputs = provenance.inputs.iter().map(|input| place_of_input(&input.path).into()).collect();
    folder.begin(Start { provenance, inputs, ..Start::default() })?;
    Ok(folder)
}

/// The run, once machines that have its results are back, or `patience` has run out.
pub(super) async fn once_in_reach(client: &mut Client, mut run: RunView, patience: Duration) -> Result<RunView> {
    let deadline = Instant::now() + patience;
    if run.results_may_return {
        eprintln!("waiting for the machines that hold run {}'s results", run.id);
    }
    while run.results_may_return && Instant::now() < deadline {
        tokio::time::sleep(RETRY).await;
        run = run_view(client, Request::Run(run.id)).await?;
    }
    Ok(run)
}

fn is_for_room(error: &anyhow::Error) -> bool {
    let mut causes = error.chain().filter_map(|cause| match cause.downcast_ref() {
        Some(ledgerline_results::Error::Io { cause, .. }) => Some(cause),
        _ => cause.downcast_ref::<io::Error>(),
    });
    causes.any(|cause| matches!(cause.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded))
}

/// Leaves an ended run's results or its report in the download's folder, if there is one, and gives its outcome as the command's.
pub(super) async fn conclude(
    client: &mut Client,
    run: &RunView,
    download: Option<Download>,
    connect: &Connect,
    json: bool,
) -> Result<()> {
    let run = &once_in_reach(client, run.clone(), connect.patience).await?;
    let (outcome, mut report) = run.outcome.as_ref().zip(run.report()).context("the run has not ended")?;
    let mut ready = String::new();
    if let Some(download) = download.as_ref().filter(|_| *outcome != Outcome::Complete && run.early_parts > 0) {
        ready =
            format!("\nnote: {}", early::show_ready(client, run.id, &download.folder, download.only.as_ref()).await);
    }
    match (download, outcome) {
        (Some(mut download), Outcome::Complete) => {
            let finished = download.finish(client, run.id, &mut report, connect.patience).await;
            if finished.as_ref().is_err_and(is_for_room)
                && crate::cluster::slurm::spares::give_up(connect, download.folder.staging())
            {
                download.folder.clear_staging()?;
                let (only, mut again) = (download.only, Download::new(download.folder));
                again.only = only;
                return Box::pin(conclude(client, run, Some(again), connect, json)).await;
            } else if let Some(lost) = finished? {
                return Box::pin(conclude(client, &lost, Some(download), connect, json)).await;
            }
            if download.only.is_none() {
                fetched::note(connect, run.id);
            }
        }
        (Some(download), Outcome::Cancelled) => {
            download.folder.fail(&Report { error: Some("the run was cancelled".into()), ..report.clone() })?;
        }
        (Some(download), Outcome::Failed { .. }) => report_failure(&download.folder, &report, outcome.exit_code())?,
        (None, Outcome::Complete) => crate::cluster::slurm::spares::secure(connect, run).await,
        (None, _) => {}
    }
    if json {
        say(run.to_json())?;
    }
    let why = match outcome {
        Outcome::Complete => {
            eprintln!("{}", summary(&report));
            let Some(error) = report.error.as_deref().or(run.failed_part()) else { return Ok(()) };
            format!("failed in part: {}", printable_lines(error))
        }
        Outcome::Cancelled => "was cancelled".into(),
        Outcome::Failed { error, .. } => format!("failed: {}", printable_lines(error)),
    };
    fetched::note_failure(connect, run);
    let (id, saved) = (run.id, count(run.view.tasks_saved, "task"));
    let note = format!(
        "\nnote: `ledgerline resume {id}` goes on from {saved} saved, and `ledgerline rm {id}` frees the disks"
    );
    let note = if run.resumable && run.view.tasks_saved > 0 { &note } else { "" };
    Err(exit::with_code(outcome.exit_code().max(exit::FAILED), format!("run {id} {why}{ready}{note}")))
}
