//! `ledgerline cancel` and `ledgerline rm`. The cluster decides who may do either.

use anyhow::Result;
use ledgerline_api::{Reply, Request, RunId};
use ledgerline_client::store::ensure_stored;
use serde_json::json;

use super::terminal::cluster;
use crate::connect::{Connect, unexpected};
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

#[derive(clap::Args)]
pub(crate) struct RemoveArgs {
    /// Don't wait for a run's last save or its results to reach its --store, and remove it even if they can't
    #[arg(long)]
    force: bool,
    /// For the admin: remove only what machines keep of a run that a restored registry has lost. A later run that has got
    /// the same number stays
    #[arg(long, conflicts_with = "force")]
    lost: bool,
    #[command(flatten)]
    args: Args,
}

pub(super) async fn cancel(args: Args) -> Result<()> {
    for_each(args, Request::Cancel).await
}

pub(super) async fn remove(RemoveArgs { force, lost, args }: RemoveArgs) -> Result<()> {
    let request = match (lost, force) {
        (true, _) => Request::RemoveLost,
        (_, true) => Request::Discard,
        _ => Request::Remove,
    };
    for_each(args, request).await
}

/// One run's refusal doesn't spare the runs after it, and nor does a wait for its store.
async fn for_each(args: Args, request: fn(RunId) -> Request) -> Result<()> {
    let (mut cluster, mut result, mut stopped) = (cluster(&args.connect, args.json)?, Ok(()), Vec::new());
    for id in args.runs {
        let state = match cluster.call(&request(id)).await {
            Ok(Reply::Run(run)) => {
                stopped.push(run.clone());
                run.state()
            }
            Ok(Reply::Done) if matches!(request(id), Request::RemoveLost(_)) => {
                "any lost run of this number is removed".into()
            }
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
    for run in stopped {
        if let Some(Err(error)) = cluster.after_last_upload(&run).await?.map(|store| ensure_stored(&store, &run)) {
            eprintln!("error: {error:#}");
            result = result.and(Err(exit::with_code(exit::FAILED, "")));
        }
    }
    result
}
