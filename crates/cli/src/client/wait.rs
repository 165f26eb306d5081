//! `ledgerline wait`: follows runs to their ends.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use ledgerline_api::client::{Client, Error};
use ledgerline_api::{Line, Request, RunId, RunView};
use ledgerline_coordinator::Outcome;

use super::download::Download;
use super::logs::Tail;
use super::out::{Destination, Out};
use super::{fetch, run_view};
use crate::connect::Connect;
use crate::exit;
use crate::progress::Progress;
use crate::text::{printable, printable_entry};

/// On a busy cluster the reason for a wait changes all the time. It is shown at most this often.
const REASON_EVERY: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The runs' numbers. With several, the exit code is that of the first that is not complete
    #[arg(required = true, value_name = "RUN")]
    runs: Vec<RunId>,
    /// Then fetch the results into this folder, or with several runs into DIR/RUN. An earlier run's results there are
    /// replaced if the run is complete
    #[arg(long, value_name = "DIR")]
    pub out: Option<Destination>,
    /// Print each run as a JSON object when it has ended
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connect: Connect,
}

/// What a command does after it has started a run.
#[derive(clap::Args)]
pub(crate) struct Then {
    /// Wait until the run ends, and exit with its exit code
    #[arg(long)]
    wait: bool,
    /// Wait, and fetch the results into this folder, where they replace an earlier run's. Or give s3://BUCKET/PREFIX
    #[arg(long, value_name = "DIR")]
    pub out: Option<Destination>,
}

impl Then {
    pub fn waits(&self) -> bool {
        self.wait || self.out.is_some()
    }
}

pub(super) async fn run(args: Args) -> Result<()> {
    let mut client = args.connect.client()?;
    // A wrong number is refused before any time is spent on the other runs.
    let mut runs = Vec::<RunView>::new();
    for &id in &args.runs {
        if runs.iter().all(|run| run.id != id) {
            runs.push(run_view(&mut client, Request::Run(id)).await?);
        }
    }
    let (is_one, mut failed) = (args.runs.len() == 1, Vec::new());
    for run in &runs {
        let out = args.out.as_ref().map(|out| if is_one { Ok(out.clone()) } else { out.of_run(run.id) });
        let out = out.map(|out| out?.hold()?.begin(run)).transpose()?;
        if is_one {
            return finish(&mut client, run.id, out, &args.connect, args.json).await;
        }
        eprintln!("run {}: {}", run.id, printable(&run.name));
        match finish(&mut client, run.id, out, &args.connect, args.json).await {
            Err(error) if matches!(error.downcast_ref(), Some(Error::Unanswered { .. })) => return Err(error),
            Err(error) => failed.push((run.id.to_string(), exit::code(Err(error)))),
            Ok(()) => {}
        }
    }
    let Some(&(_, code)) = failed.first() else { return Ok(()) };
    let ids = Vec::from_iter(failed.into_iter().map(|(id, _)| id));
    Err(exit::with_code(code, format!("{} of {} runs did not end well: {}", ids.len(), runs.len(), ids.join(", "))))
}

/// Shows the run until it ends, fetches it if there is a place for that, and gives its outcome as the command's.
pub(super) async fn finish(
    client: &mut Client,
    id: RunId,
    out: Option<Out>,
    connect: &Connect,
    json: bool,
) -> Result<()> {
    let _under_way = out.as_ref().map(|_| crate::fetched::under_way(connect, id));
    let (mut download, bucket) = match out {
        Some(Out::Folder(folder)) => (Some(Download::new(*folder)), None),
        Some(Out::Bucket(bucket)) => (None, Some(bucket)),
        None => (None, None),
    };
    let run = follow(client, id, download.as_mut()).await;
    let run = run.with_context(|| format!("can't follow run {id}, which may still be going"))?;
    let fetches = bucket.is_some() || download.is_some();
    let concluded = match bucket {
        Some(bucket) => bucket.conclude(client, run.clone(), connect, json).await,
        None => fetch::conclude(client, &run, download, connect, json).await,
    };
    let Some(store) = super::store::after_last_upload(client, &run).await?.filter(|store| !store.has_results) else {
        return concluded;
    };
    let may_go_on = run.resumable || run.outcome == Some(Outcome::Complete);
    let then = if store.tasks > 0 && may_go_on { ". The same `submit` goes on from there" } else { "" };
    eprintln!("note: {}{then}", super::store::describe(&store));
    concluded.and_then(|()| super::store::ensure_stored(&store, &run))?;
    // The store is another run's, so these results will never get there.
    anyhow::ensure!(fetches, "{}. Get the results with `ledgerline fetch {id} --out DIR`", printable(&store.lack(id)));
    Ok(())
}

async fn follow(client: &mut Client, id: RunId, mut download: Option<&mut Download>) -> Result<RunView> {
    let (mut progress, mut tail, mut waiting) = (Progress::default(), Tail::new(id), None);
    let mut lost = None;
    loop {
        let run = run_view(client, Request::Wait(id)).await?;
        // A failure is told in full at the end.
        let is_news = |line: &&Line| line.printed || !line.text.starts_with(Line::FAILURE);
        tail.next(client)
            .await?
            .iter()
            .filter(is_news)
            .for_each(|line| progress.log(&printable_entry(&line.marked_text())));
        if std::mem::replace(&mut lost, run.inputs_lost.clone()) != lost {
            lost.iter().for_each(|lost| progress.log(&printable(lost)));
        }
        if run.outcome.is_some() {
            return Ok(run);
        } else if run.waiting.is_none() {
            progress.view(&run.view);
            if let Some(download) = &mut download {
                download.begin(client, &run).await;
            }
        } else if let Some(why) = run.waiting
            && waiting
                .as_ref()
                .is_none_or(|(shown, at): &(String, Instant)| *shown != why && at.elapsed() >= REASON_EVERY)
        {
            progress.log(&format!("queued: {}", printable(&why)));
            waiting = Some((why, Instant::now()));
        }
    }
}
