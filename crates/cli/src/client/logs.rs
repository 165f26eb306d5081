//! `ledgerline logs`: what a run has printed, and what has happened to it.

use std::time::Duration;

use anyhow::Result;
use ledgerline_api::{Line, RunId, unix_seconds};
use ledgerline_client::{Cluster, Tail};
use ledgerline_core::NodeId;
use serde_json::json;

use super::terminal::cluster;
use crate::connect::Connect;
use crate::text::{printable, printable_entry, printable_lines, say};

const POLL: Duration = Duration::from_millis(300);

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The run's number
    run: RunId,
    /// Keep printing new lines until the run ends
    #[arg(long, short)]
    follow: bool,
    /// Show the end of this one node's output instead
    #[arg(long, value_name = "N", conflicts_with = "follow")]
    node: Option<NodeId>,
    /// Print the end of its timeline instead, for Perfetto. The run must have --trace, and not be complete
    #[arg(long, conflicts_with_all = ["follow", "node"])]
    trace: bool,
    /// Print a JSON object a line
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connect: Connect,
}

pub(super) async fn run(args: Args) -> Result<()> {
    let mut cluster = cluster(&args.connect, args.json)?;
    if args.trace {
        return say(printable_lines(&cluster.timeline(args.run).await?)).map(drop);
    } else if let Some(node) = args.node {
        return show_node(&mut cluster, args.run, node, args.json).await;
    }
    let mut tail = Tail::new(args.run);
    loop {
        for line in tail.next(&mut cluster).await? {
            if !say(describe(&line, args.json))? {
                return Ok(());
            }
        }
        if tail.ended || !args.follow {
            return Ok(());
        }
        tokio::time::sleep(POLL).await;
    }
}

fn describe(line @ Line { at, printed, text, withdrawn }: &Line, json: bool) -> String {
    if json {
        return json!({ "at": unix_seconds(*at), "printed": printed, "text": text, "withdrawn": withdrawn })
            .to_string();
    }
    let mark = if *printed { '|' } else { '*' };
    format!("{} {mark} {}", humantime::format_rfc3339_seconds(*at), printable_entry(&line.marked_text()))
}

async fn show_node(cluster: &mut Cluster, id: RunId, node: NodeId, json: bool) -> Result<()> {
    let logs = cluster.node_log(id, node).await?;
    if logs.is_empty() {
        eprintln!("no machine that is up has output of node {node}");
    }
    for (machine, text) in logs {
        say(match json {
            true => json!({ "machine": machine, "text": text }).to_string(),
            false => format!("--- node {node} on {}\n{}", printable(&machine), printable_lines(&text)),
        })?;
    }
    Ok(())
}
