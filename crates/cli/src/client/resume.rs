//! `ledgerline resume`: goes on with a failed or cancelled run from its last save.

use anyhow::Result;
use ledgerline_api::RunId;
use ledgerline_client::Destination;
use ledgerline_core::NodeId;
use ledgerline_job::find_again;
use serde_json::json;

use super::terminal::cluster;
use super::wait;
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
    /// Go on although this undeclared file, or one in this folder, has changed since the program read it
    #[arg(long, value_name = "PATH")]
    output: Vec<std::path::PathBuf>,
    #[command(flatten)]
    pub then: wait::Then,
    /// Print JSON objects
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connect: Connect,
}

pub(super) async fn run(args: Args) -> Result<()> {
    let mut cluster = cluster(&args.connect, args.json)?;
    let out = args.then.out.as_ref().map(Destination::hold).transpose()?;
    let find = |package: &_, lost: &_, scratch: &_| find_again(None, package, lost, scratch);
    let run = cluster.resume(args.run, args.nodes, &args.output, find).await?;
    let (id, state) = (run.id, run.state());
    say(if args.json { json!({ "run": id, "state": state }).to_string() } else { format!("run {id}: {state}") })?;
    if !args.then.waits() {
        run.waiting.iter().for_each(|why| eprintln!("{}", printable(why)));
        return Ok(());
    }
    let out = out.map(|out| out.begin(&run)).transpose()?;
    cluster.wait(id, out).await
}
