//! `ledgerline cancel` and `ledgerline rm`. The cluster decides who may do either.

use anyhow::Result;
use ledgerline_api::{Reply, Request, RunId};
use serde_json::json;

use crate::connect::{Connect, call, unexpected};
use crate::exit;
use crate::text::say;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The runs' numbers
    #[arg(value_name = "RUN", required = true)]
    runs: Vec<RunId>,
    /// Print a JSON object for each run
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connect: Connect,
}

pub(super) async fn cancel(args: Args) -> Result<()> {
    for_each(args, Request::Cancel).await
}

pub(super) async fn remove(args: Args) -> Result<()> {
    for_each(args, Request::Remove).await
}

/// One run's refusal doesn't spare the runs after it.
async fn for_each(args: Args, request: fn(RunId) -> Request) -> Result<()> {
    let (mut client, mut result) = (args.connect.client()?, Ok(()));
    for id in args.runs {
        let state = match call(&mut client, &request(id)).await {
            Ok(Reply::Run(run)) => run.state(),
            Ok(Reply::Done) => "removed".into(),
            Ok(other) => return Err(unexpected(&other)),
            Err(refusal) if exit::code_of(&refusal) == exit::BAD_INPUT => {
                eprintln!("error: {refusal:#}");
                result = Err(exit::bad_input(""));
                continue;
            }
            Err(error) => return Err(error),
        };
        say(if args.json { json!({ "run": id, "state": state }).to_string() } else { format!("run {id}: {state}") })?;
    }
    result
}
