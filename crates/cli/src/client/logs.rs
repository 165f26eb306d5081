//! `ledgerline logs`: what a run has printed, and what has happened to it.

use std::time::Duration;

use anyhow::Result;
use ledgerline_api::client::Client;
use ledgerline_api::{Line, Reply, Request, RunId, unix_seconds};
use ledgerline_core::NodeId;
use serde_json::json;

use crate::connect::{Connect, call, unexpected};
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
    /// Print a JSON object a line
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connect: Connect,
}

pub(super) async fn run(args: Args) -> Result<()> {
    let mut client = args.connect.client()?;
    if let Some(node) = args.node {
        return show_node(&mut client, args.run, node, args.json).await;
    }
    let mut tail = Tail::new(args.run);
    loop {
        for line in tail.next(&mut client).await? {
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

async fn show_node(client: &mut Client, id: RunId, node: NodeId, json: bool) -> Result<()> {
    let logs = match call(client, &Request::NodeLog(id, node)).await? {
        Reply::NodeLog(logs) => logs,
        other => return Err(unexpected(&other)),
    };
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

/// A reader's place in a run's log.
pub(super) struct Tail {
    run: RunId,
    next: u64,
    ended: bool,
}

impl Tail {
    pub fn new(run: RunId) -> Self {
        Self { run, next: 0, ended: false }
    }

    /// The lines that are new since the last call.
    pub async fn next(&mut self, client: &mut Client) -> Result<Vec<Line>> {
        match call(client, &Request::Log(self.run, self.next)).await? {
            Reply::Log { first, lines, ended } => {
                if first > self.next {
                    eprintln!("({} older lines are no longer kept)", first - self.next);
                }
                (self.next, self.ended) = (first + lines.len() as u64, ended);
                Ok(lines)
            }
            other => Err(unexpected(&other)),
        }
    }
}
