//! `ledgerline ps`: the cluster's runs.

use std::time::{Duration, SystemTime};

use anyhow::Result;
use bytesize::ByteSize;
use indicatif::FormattedDuration;
use ledgerline_api::{RunId, RunView};
use ledgerline_client::store;
use serde_json::Value;

use super::terminal::cluster;
use crate::connect::Connect;
use crate::status;
use crate::text::{self, printable, printable_lines, say};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Show this run, with its nodes
    run: Option<RunId>,
    /// List only this modeler's runs
    #[arg(long, value_name = "NAME", conflicts_with = "run")]
    owner: Option<String>,
    /// Print JSON: an array of runs, or one object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connect: Connect,
}

pub(super) async fn run(args: Args) -> Result<()> {
    let mut cluster = cluster(&args.connect, args.json)?;
    if let Some(id) = args.run {
        let run = cluster.status(id).await?;
        say(if args.json { run.to_json().to_string() } else { describe(run) })?;
        return Ok(());
    }
    let runs = cluster.runs(args.owner.as_deref()).await?;
    say(if args.json { Value::from_iter(runs.iter().map(RunView::to_json)).to_string() } else { table(&runs) })?;
    Ok(())
}

fn describe(run: RunView) -> String {
    let details = run.started.filter(|_| run.waiting.is_none());
    let details = details.map(|_| format!("\n\n{}", printable_lines(&status::describe(&run.view))));
    // A run that was resumed or has given way has saves while it is in the queue.
    let saved = (run.view.tasks_saved > 0).then(|| format!("\n\n{} saved", text::count(run.view.tasks_saved, "task")));
    let store = run.store.as_ref().map(|store| format!("\n\n{}", store::describe(store)));
    let takes = takes(&run);
    table(&[run]) + &details.or(saved).unwrap_or_default() + &store.unwrap_or_default() + &takes
}

fn takes(RunView { footprint, kept_for, .. }: &RunView) -> String {
    let memory = (footprint.memory > 0).then(|| format!(" and {} of memory", ByteSize(footprint.memory)));
    let about = |left: Duration| indicatif::HumanDuration(left).to_string();
    let kept = kept_for.map(|left| format!(", and is removed in about {}", about(left)));
    format!("\n\nit takes {} of the disks{}", ByteSize(footprint.disk), memory.or(kept).unwrap_or_default())
}

fn table(runs: &[RunView]) -> String {
    let rows = runs.iter().map(|run| {
        let done = run.view.fraction().map_or("-".into(), |done| format!("{:.0}%", (done * 100.0).floor()));
        // A run that has yet to start shows how long it has waited, and any other the time since its start.
        let time = run.ended.unwrap_or_else(SystemTime::now).duration_since(run.started.unwrap_or(run.submitted));
        let time = FormattedDuration(time.unwrap_or_default()).to_string();
        let note = run.inputs_lost.as_ref().or(run.waiting.as_ref());
        let note = note.or(run.view.error.as_ref().filter(|_| run.results_lost));
        let note = note.map(String::as_str).or(run.failed_part().map(|_| "failed in part"));
        let name = printable(&note.map_or(run.name.clone(), |note| format!("{} ({note})", run.name)));
        vec![
            run.id.to_string(),
            run.owner.clone(),
            format!("{:?}", run.priority).to_lowercase(),
            run.state(),
            run.nodes.to_string(),
            done,
            time,
            name,
        ]
    });
    text::table(&["run", "owner", "priority", "state", "nodes", "done", "time", "name"], rows)
}
