//! `ledgerline status`: where a run stands.

use std::fmt::Write as _;
use std::io::Write as _;
use std::path::PathBuf;

use anyhow::Result;
use ledgerline_coordinator::{NodeView, State, View};

use crate::progress::{count, headline, state_name};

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
    let view = ledgerline_cluster::local::status(&args.state)?;
    let text = if args.json { serde_json::to_string(&view)? + "\n" } else { describe(&view) };
    // A reader such as `head` may leave early.
    let _ = std::io::stdout().write_all(text.as_bytes());
    Ok(())
}

/// A run's state, for people.
pub fn describe(view: &View) -> String {
    let mut text = headline(view) + "\n";
    if let Some(error) = &view.error {
        let _ = writeln!(text, "{error}");
    }
    if !view.missing_tiles.is_empty() {
        let shown = &view.missing_tiles[..view.missing_tiles.len().min(NAMES_SHOWN)];
        let more = if shown.len() < view.missing_tiles.len() { " and more: see --json" } else { "" };
        let _ = writeln!(text, "missing: {shown:?}{more}");
    }
    if let Some(node) = view.straggler.and_then(|node| view.nodes.get(usize::from(node))) {
        let _ = writeln!(text, "{} waiting for node {}", count(node.waited_for_by.into(), "node"), node.node);
    }
    let notable = |node: &&NodeView| {
        view.nodes.len() <= TABLE_ROWS
            || view.straggler == Some(node.node)
            || !matches!(node.state, State::Running | State::Complete)
    };
    let rows: Vec<_> = view.nodes.iter().filter(notable).take(TABLE_ROWS).collect();
    if !rows.is_empty() {
        let _ =
            writeln!(text, "{:>4}  {:<10}  {:<16}  {:>8}  {:>12}  backups", "node", "state", "machine", "pid", "tasks");
    }
    for node in &rows {
        let (machine, pid) =
            (node.machine.as_deref().unwrap_or("-"), node.pid.map_or("-".into(), |pid| pid.to_string()));
        let (state, tasks) = (state_name(node.state), node.counters.tasks_done);
        let _ =
            writeln!(text, "{:>4}  {state:<10}  {machine:<16}  {pid:>8}  {tasks:>12}  {:?}", node.node, node.backups);
    }
    if rows.len() < view.nodes.len() {
        let _ = writeln!(text, "{} not shown: see --json", count((view.nodes.len() - rows.len()) as u64, "node"));
    }
    text
}
