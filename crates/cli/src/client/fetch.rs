//! `ledgerline fetch`: streams a run's parts from the machines that hold them into the output folder's files.

use std::io::Read;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, stream};
use ledgerline_api::client::Client;
use ledgerline_api::{Reply, Request, RunId, RunView};
use ledgerline_blobs::Disk;
use ledgerline_coordinator::Outcome;
use ledgerline_results::{Folder, Intake, Part, Report, Start};

use super::run_view;
use crate::connect::{Connect, call, unexpected};
use crate::exit;
use crate::progress::summary;
use crate::text::{count, printable_lines, say};

/// One stream is often slower than the client's link, and neighbouring parts are on different machines.
const DOWNLOADS_AT_ONCE: usize = 16;
const RETRY: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The run's number
    run: RunId,
    /// The folder for the results. An earlier run's results in it are replaced if this run is complete
    #[arg(long, value_name = "DIR")]
    pub out: PathBuf,
    /// Print the run as a JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connect: Connect,
}

pub(super) async fn run(args: Args) -> Result<()> {
    let mut client = args.connect.client()?;
    let run = run_view(&mut client, Request::Run(args.run)).await?;
    if run.outcome.is_none() {
        let (id, state, out) = (run.id, run.state(), args.out.display());
        bail!("run {id} is {state}. `ledgerline wait {id} --out {out}` fetches it when it ends");
    }
    let folder = begin(Folder::hold(&args.out)?, &run)?;
    conclude(&mut client, &run, Some(folder), args.connect.patience, args.json).await
}

/// Makes `folder` the run's. Its inputs there stay in place, since it may read them on shared storage.
pub(super) fn begin(folder: Folder, run: &RunView) -> Result<Folder> {
    let provenance = run.provenance.as_deref().cloned().unwrap_or_default();
    let inputs = provenance.inputs.iter().map(|input| input.path.clone().into()).collect();
    folder.begin(Start { provenance, inputs, ..Start::default() })?;
    Ok(folder)
}

/// Leaves an ended run's results or its report in `folder`, if there is one, and gives its outcome as the command's.
pub(super) async fn conclude(
    client: &mut Client,
    run: &RunView,
    folder: Option<Folder>,
    patience: Duration,
    json: bool,
) -> Result<()> {
    let (outcome, report) = run.outcome.as_ref().zip(run.report()).context("the run has not ended")?;
    match (folder, outcome) {
        (Some(folder), Outcome::Complete) => {
            let intake = Arc::new(folder.intake());
            match download(client, run, &folder, &intake, patience).await? {
                Ok(parts) => drop(tokio::task::block_in_place(|| folder.complete(&intake, parts, &report))?),
                Err(lost) => return Box::pin(conclude(client, &lost, Some(folder), patience, json)).await,
            }
        }
        (Some(folder), Outcome::Cancelled) => {
            folder.fail(&Report { error: Some("the run was cancelled".into()), ..report.clone() })?;
        }
        (Some(folder), Outcome::Failed { .. }) => folder.fail(&report)?,
        (None, _) => {}
    }
    if json {
        say(run.to_json())?;
    }
    let why = match outcome {
        Outcome::Complete => {
            eprintln!("{}", summary(&report));
            return Ok(());
        }
        Outcome::Cancelled => "was cancelled".into(),
        Outcome::Failed { error, .. } => format!("failed: {}", printable_lines(error)),
    };
    let (id, saved) = (run.id, count(run.view.tasks_saved, "task"));
    let note = format!(
        "\nnote: `ledgerline resume {id}` goes on from {saved} saved, and `ledgerline rm {id}` frees the disks"
    );
    let note = if run.resumable && run.view.tasks_saved > 0 { &note } else { "" };
    Err(exit::with_code(outcome.exit_code(), format!("run {id} {why}{note}")))
}

/// Gets each node's part, asking afresh who holds it after a failure, until no part has arrived for `patience`.
/// If a part turns out to be lost, it returns the run as it then is.
async fn download(
    client: &mut Client,
    run: &RunView,
    folder: &Folder,
    intake: &Arc<Intake>,
    patience: Duration,
) -> Result<Result<Vec<Part>, Box<RunView>>> {
    let (id, nodes) = (run.id, usize::from(run.nodes));
    let (mut missing, mut parts, mut last_success) = (Vec::from_iter(0..nodes), Vec::new(), Instant::now());
    let free = Disk::of(folder.staging())?.free;
    loop {
        let held = match call(client, &Request::Results(id)).await? {
            Reply::Results(_, held) if held.len() == nodes => held,
            Reply::Run(run) if run.results_lost => return Ok(Err(run)),
            other => return Err(unexpected(&other)),
        };
        let bytes: u64 = held.iter().map(|(blob, _)| blob.bytes).sum();
        ensure!(bytes <= free, "can't write the results: no room for {bytes} bytes: {free} are free");
        let (dialer, held) = (client.dialer(), &held);
        let gets = std::mem::take(&mut missing).into_iter().map(|node| async move {
            let (intake, name) = (intake.clone(), PathBuf::from(format!("node {node}'s part of the results")));
            let take_in = move |bytes: &mut dyn Read| intake.read(&name, bytes);
            (node, ledgerline_blobs::read(dialer, &held[node].1, held[node].0, take_in).await)
        });
        let (mut gets, mut trouble) = (stream::iter(gets).buffer_unordered(DOWNLOADS_AT_ONCE), None);
        while let Some((node, result)) = gets.next().await {
            match result {
                Ok(part) => {
                    parts.push(part.context("can't write the results")?);
                    last_success = Instant::now();
                }
                Err(error) => {
                    missing.push(node);
                    trouble = Some(error);
                }
            }
        }
        let Some(trouble) = trouble else { return Ok(Ok(parts)) };
        if last_success.elapsed() > patience {
            missing.sort_unstable();
            bail!(
                "no good copy of run {id}'s results from nodes {missing:?} is in reach: {trouble}. \
                 Fetch it again when the machines are back, or submit it again"
            );
        }
        tokio::time::sleep(RETRY).await;
    }
}
