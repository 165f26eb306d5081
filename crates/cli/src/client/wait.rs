//! `ledgerline wait`: follows runs to their ends.

use anyhow::Result;
use ledgerline_api::client::Error;
use ledgerline_api::{Request, RunId, RunView};
use ledgerline_client::Destination;

use super::terminal::cluster;
use crate::connect::Connect;
use crate::exit;
use crate::text::printable;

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
    let mut cluster = cluster(&args.connect, args.json)?;
    // A wrong number is refused before any time is spent on the other runs.
    let mut runs = Vec::<RunView>::new();
    for &id in &args.runs {
        if runs.iter().all(|run| run.id != id) {
            runs.push(cluster.view(Request::Run(id)).await?);
        }
    }
    let (is_one, mut failed) = (args.runs.len() == 1, Vec::new());
    for run in &runs {
        let out = args.out.as_ref().map(|out| if is_one { Ok(out.clone()) } else { out.of_run(run.id) });
        let out = out.map(|out| out?.hold()?.begin(run)).transpose()?;
        if is_one {
            return cluster.wait(run.id, out).await;
        }
        eprintln!("run {}: {}", run.id, printable(&run.name));
        match cluster.wait(run.id, out).await {
            Err(error) if matches!(error.downcast_ref(), Some(Error::Unanswered { .. })) => return Err(error),
            Err(error) => failed.push((run.id.to_string(), exit::code(Err(error)))),
            Ok(()) => {}
        }
    }
    let Some(&(_, code)) = failed.first() else { return Ok(()) };
    let ids = Vec::from_iter(failed.into_iter().map(|(id, _)| id));
    Err(exit::with_code(code, format!("{} of {} runs did not end well: {}", ids.len(), runs.len(), ids.join(", "))))
}
