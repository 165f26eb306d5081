//! `ledgerline status`: where a run stands.

use std::path::PathBuf;

use anyhow::Result;
use ledgerline_coordinator::{NodeView, State, View};

use crate::progress::{headline, state_name};
use crate::text::{count, printable, say, table};

/// Beyond this many nodes, the table lists only those that need attention.
const TABLE_ROWS: usize = 32;
const NAMES_SHOWN: usize = 10;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The --state folder of a `ledgerline run`, or its --out if it has none
    #[arg(long, value_name = "DIR")]
    state: PathBuf,
    /// Print one JSON object, with every node
    #[arg(long)]
    json: bool,
}

pub(crate) fn run(args: Args) -> Result<()> {
    let view = ledgerline_local::status(&args.state)?;
    say(if args.json { serde_json::to_string(&view)? } else { describe(&view) }).map(drop)
}

/// A run's state, for people.
pub fn describe(view: &View) -> String {
    let mut lines = vec![headline(view)];
    lines.extend(view.error.clone());
    if !view.missing_tiles.is_empty() {
        let shown = &view.missing_tiles[..view.missing_tiles.len().min(NAMES_SHOWN)];
        let more = if shown.len() < view.missing_tiles.len() { " and more: see --json" } else { "" };
        lines.push(format!("missing: {shown:?}{more}"));
    }
    if let Some(node) = view.straggler.and_then(|node| view.nodes.get(usize::from(node))) {
        lines.push(format!("{} waiting for node {}", count(node.waited_for_by.into(), "node"), node.node));
    }
    if !view.readout.figures.is_empty() {
        let rows = view.readout.figures.iter().map(|(label, value)| vec![printable(label), printable(value)]);
        lines.push(table(&["figure", "now"], rows));
    }
    let notable = |node: &&NodeView| {
        view.nodes.len() <= TABLE_ROWS
            || view.straggler == Some(node.node)
            || !matches!(node.state, State::Running | State::Complete)
    };
    let rows: Vec<_> = view.nodes.iter().filter(notable).take(TABLE_ROWS).map(row).collect();
    let not_shown = view.nodes.len() - rows.len();
    if !rows.is_empty() {
        lines.push(table(&["node", "state", "machine", "pid", "tasks", "backups"], rows));
    }
    if not_shown > 0 {
        lines.push(format!("{} not shown: see --json", count(not_shown as u64, "node")));
    }
    lines.join("\n")
}

fn row(node: &NodeView) -> Vec<String> {
    vec![
        node.node.to_string(),
        state_name(node.state),
        node.machine.clone().unwrap_or("-".into()),
        node.pid.map_or("-".into(), |pid| pid.to_string()),
        node.counters.tasks_done.to_string(),
        format!("{:?}", node.backups),
    ]
}
