//! `ledgerline fetch`: leaves a run's results, or else its report and the files that are ready, in an output folder.

use std::path::PathBuf;

use anyhow::Result;
use ledgerline_api::RunId;
use ledgerline_client::Destination;

use super::terminal::cluster;
use crate::connect::Connect;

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
    cluster(&args.connect, args.json)?.fetch(args.run, &args.out, &args.only).await
}

/// Does what `ledgerline fetch RUN --out OUT` does.
pub(crate) async fn fetch(connect: &Connect, id: RunId, out: PathBuf) -> Result<()> {
    cluster(connect, false)?.fetch(id, &Destination::Folder(out), &[]).await
}
