//! `ledgerline resume`: goes on with a failed or cancelled run from its last save.

use anyhow::Result;
use ledgerline_api::{Request, RunId};
use ledgerline_core::NodeId;
use ledgerline_results::Folder;
use serde_json::json;

use super::{fetch, run_view, wait};
use crate::connect::Connect;
use crate::options::node_count;
use crate::text::{printable, say};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The run's number, which it keeps
    run: RunId,
    /// Go on with this many nodes, 1 to 1000, each as large as before [default: as many as it had, or
    /// as fit the machines that are up if the cluster chose the count]
    #[arg(long, value_name = "N", value_parser = node_count())]
    nodes: Option<NodeId>,
    #[command(flatten)]
    pub then: wait::Then,
    /// Print JSON objects
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connect: Connect,
}

pub(super) async fn run(args: Args) -> Result<()> {
    let mut client = args.connect.client()?;
    let folder = args.then.out.as_deref().map(Folder::hold).transpose()?;
    let run = run_view(&mut client, Request::Resume(args.run, args.nodes)).await?;
    let (id, state) = (run.id, run.state());
    say(if args.json { json!({ "run": id, "state": state }).to_string() } else { format!("run {id}: {state}") })?;
    if !args.then.waits() {
        run.waiting.iter().for_each(|why| eprintln!("{}", printable(why)));
        return Ok(());
    }
    let folder = folder.map(|folder| fetch::begin(folder, &run)).transpose()?;
    wait::finish(&mut client, id, folder, &args.connect, args.json).await
}
