//! `ledgerline submit`: ships a run to the cluster, exactly once.

use anyhow::{Result, anyhow, bail};
use ledgerline_client::{Destination, Out};
use ledgerline_job::Order;
use serde_json::json;

use super::terminal::cluster;
use super::wait;
use crate::connect::Connect;
use crate::exit;
use crate::scratch::Scratch;
use crate::signals::Stop;
use crate::text::say;

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    order: Order,
    #[command(flatten)]
    pub then: wait::Then,
    /// Print a JSON object instead of the bare number
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connect: Connect,
}

pub(super) async fn run(args: Args) -> Result<()> {
    let mut cluster = cluster(&args.connect, args.json)?;
    // Signals are caught so that the compiled list, which may be large, is removed.
    let mut stop = Stop::new()?;
    let scratch = Scratch::new()?;
    let (folder, out) = (scratch.path().to_owned(), args.then.out.as_ref().and_then(Destination::folder));
    let packed = tokio::select! {
        packed = tokio::task::spawn_blocking(move || args.order.pack(None, out, &folder)) => packed??,
        signal = stop.heard() => bail!("stopped by {signal}. Nothing was submitted"),
    };
    let out = args.then.out.as_ref().map(Destination::hold).transpose()?;
    if let Some(out) = &out {
        tokio::select! {
            admitted = out.admits(&mut cluster, &packed.start) => admitted?,
            signal = stop.heard() => bail!("stopped by {signal}. Nothing was submitted"),
        }
    }
    let token = &packed.submission.token;
    let doubt =
        || format!("the run may be queued. To submit it at most once, repeat this command with --token {token}");
    let id = tokio::select! {
        id = cluster.submit(&packed) => id.map_err(|error| match exit::code_of(&error) {
            exit::BAD_INPUT => error,
            _ => anyhow!("{error:#}\nnote: {}", doubt()),
        })?,
        signal = stop.heard() => bail!("stopped by {signal}: {}", doubt()),
    };
    drop(scratch);
    say(if args.json { json!({ "run": id, "token": token }).to_string() } else { id.to_string() })?;
    if !args.then.waits() {
        return Ok(());
    }
    if let Some(Out::Folder(folder)) = &out {
        folder.begin(packed.start.clone())?;
    }
    tokio::select! {
        ended = cluster.wait(id, out) => ended,
        signal = stop.heard() => bail!("stopped by {signal}. Run {id} stays on the cluster: see `ledgerline ps`"),
    }
}
