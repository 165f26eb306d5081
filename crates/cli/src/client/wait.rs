//! `ledgerline wait`: follows a run to its end.

use std::path::PathBuf;

use anyhow::{Context, Result};
use ledgerline_api::client::Client;
use ledgerline_api::{Line, Request, RunId, RunView};
use ledgerline_results::Folder;

use super::download::Download;
use super::logs::Tail;
use super::{fetch, run_view};
use crate::connect::Connect;
use crate::progress::Progress;
use crate::text::{printable, printable_entry};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The run's number
    run: RunId,
    /// Then fetch the results into this folder. An earlier run's results in it are replaced if this run is complete
    #[arg(long, value_name = "DIR")]
    pub out: Option<PathBuf>,
    /// Print the run as a JSON object when it has ended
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
    /// Wait, and fetch the results into this folder. An earlier run's results in it are replaced if this run is complete
    #[arg(long, value_name = "DIR")]
    pub out: Option<PathBuf>,
}

impl Then {
    pub fn waits(&self) -> bool {
        self.wait || self.out.is_some()
    }
}

pub(super) async fn run(args: Args) -> Result<()> {
    let mut client = args.connect.client()?;
    let run = run_view(&mut client, Request::Run(args.run)).await?;
    let folder = args.out.as_deref().map(|out| fetch::begin(Folder::hold(out)?, &run)).transpose()?;
    finish(&mut client, args.run, folder, &args.connect, args.json).await
}

/// Shows the run until it ends, fetches it if there is a folder, and gives its outcome as the command's.
pub(super) async fn finish(
    client: &mut Client,
    id: RunId,
    folder: Option<Folder>,
    connect: &Connect,
    json: bool,
) -> Result<()> {
    let mut download = folder.map(Download::new);
    let run = follow(client, id, download.as_mut()).await;
    let run = run.with_context(|| format!("can't follow run {id}, which may still be going"))?;
    fetch::conclude(client, &run, download, connect, json).await
}

async fn follow(client: &mut Client, id: RunId, mut download: Option<&mut Download>) -> Result<RunView> {
    let (mut progress, mut tail, mut waiting) = (Progress::default(), Tail::new(id), None);
    let mut lost = None;
    loop {
        let run = run_view(client, Request::Wait(id)).await?;
        // A failure is told in full at the end.
        let is_news = |line: &&Line| line.printed || !line.text.starts_with(Line::FAILURE);
        tail.next(client).await?.iter().filter(is_news).for_each(|line| progress.log(&printable_entry(&line.text)));
        if std::mem::replace(&mut lost, run.inputs_lost.clone()) != lost {
            lost.iter().for_each(|lost| progress.log(&printable(lost)));
        }
        if run.outcome.is_some() {
            return Ok(run);
        } else if run.started.is_some() {
            progress.view(&run.view);
            if let Some(download) = &mut download {
                download.begin(client, &run).await;
            }
        } else if let Some(why) = run.waiting.filter(|why| waiting.as_ref() != Some(why)) {
            progress.log(&format!("queued: {}", printable(&why)));
            waiting = Some(why);
        }
    }
}
