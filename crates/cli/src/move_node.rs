//! `ledgerline move`: restarts one node on another machine.

use anyhow::{Result, bail};
use ledgerline_api::client::Client;
use ledgerline_api::{Reply, Request, RunId};
use ledgerline_coordinator::View;
use ledgerline_core::NodeId;

use crate::connect::{Connect, call, unexpected};
use crate::exit::bad_input;

#[derive(clap::Args)]
pub struct Args {
    /// The run's number
    run: RunId,
    /// The node [default: the one that most others wait for]
    node: Option<NodeId>,
    #[command(flatten)]
    connect: Connect,
}

pub fn run(args: Args) -> Result<()> {
    crate::signals::block_on(async {
        let mut client = args.connect.client()?;
        let view = look(&mut client, args.run).await?;
        let node = args.node.or(view.straggler).ok_or_else(|| bad_input("no node is being waited for: name one"))?;
        let before = view.nodes.get(usize::from(node)).cloned().unwrap_or_default();
        let deadline = tokio::time::Instant::now() + args.connect.patience;
        while tokio::time::Instant::now() < deadline {
            // A leader that is lost may take the request with it. It names the incarnation, so a repeat is harmless.
            call(&mut client, &Request::Move(args.run, node, before.incarnation)).await?;
            tokio::time::sleep(crate::cluster::POLL * 5).await;
            let view = look(&mut client, args.run).await?;
            let now = view.nodes.get(usize::from(node)).filter(|now| now.incarnation != before.incarnation);
            if let Some(machine) = now.and_then(|now| now.machine.as_ref()) {
                eprintln!("node {node} now runs on {machine}");
                return Ok(());
            }
        }
        bail!("node {node} has not moved: `ledgerline logs {}` may say why", args.run)
    })
}

async fn look(client: &mut Client, run: RunId) -> Result<View> {
    match call(client, &Request::Run(run)).await? {
        Reply::Run(view) if view.is_under_way() => Ok(view.view),
        Reply::Run(view) => Err(bad_input(format!("run {run} is {}, so it has no node to move", view.state()))),
        other => Err(unexpected(&other)),
    }
}
