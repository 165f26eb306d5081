//! `ledgerline plan`: what each node would have to do, before anything runs on a cluster.

use std::ffi::OsString;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::value_parser;
use indicatif::{HumanBytes, HumanCount};
use ledgerline::plan::{End, FORMAT, Limits, Load, PLAN_ENV, Plan, Request};
use ledgerline_api::options::Size;
use ledgerline_core::NodeId;
use ledgerline_core::names::MAX_NODES;
use ledgerline_flood::io::Scenario;

use crate::job::{self, Job};
use crate::scratch::Scratch;
use crate::text::{count, say, table};
use crate::{exit, options};

/// How long a program that needs values to go on is rehearsed, unless the command says.
const REHEARSAL: Duration = Duration::from_secs(5);

/// The arguments of `plan`.
#[derive(clap::Args)]
pub struct Args {
    /// Node counts to compare, such as 8,16,32.
    #[arg(long, value_name = "N", required = true, value_delimiter = ',', value_parser = value_parser!(NodeId).range(1..=MAX_NODES as i64))]
    nodes: Vec<NodeId>,
    /// Run and time the kernels on this machine for at most this long [default: 5 if the program reads tiles'
    /// values, and otherwise no kernel runs]
    #[arg(long, value_name = "SECONDS", value_parser = options::seconds)]
    rehearse: Option<Duration>,
    /// Also list every node.
    #[arg(long)]
    each: bool,
    /// Print an array with one plan for each node count.
    #[arg(long)]
    json: bool,
    #[arg(help = job::HELP, value_name = "WHAT", required = true, trailing_var_arg = true)]
    words: Vec<OsString>,
}

/// Plans the job for each node count.
pub fn run(args: Args) -> Result<()> {
    let scratch = Scratch::new()?;
    let job = job::prepare(&args.words, scratch.path())?;
    if let Some(scenario) = job.args.last().filter(|_| job.flood.is_some()) {
        Scenario::open(scenario.as_ref()).and_then(|it| it.check_the_rest()).map_err(exit::bad_input)?;
    }
    let (mut rehearse, mut plans) = (args.rehearse, Vec::new());
    for &nodes in &args.nodes {
        let mut plan = ask(&job, nodes, rehearse, scratch.path())?;
        if plan.end == End::Read {
            rehearse = Some(REHEARSAL);
            plan = ask(&job, nodes, rehearse, scratch.path())?;
        }
        plans.push(plan);
    }
    if args.json {
        say(serde_json::to_string_pretty(&plans)?)?;
    } else {
        say(plans.iter().map(|plan| describe(plan, args.each)).collect::<Vec<_>>().join("\n\n"))?;
    }
    Ok(())
}

fn ask(job: &Job, nodes: NodeId, rehearse: Option<Duration>, scratch: &Path) -> Result<Plan> {
    let file = scratch.join("plan.json");
    _ = std::fs::remove_file(&file);
    let rehearsal = rehearse.map(|time| Limits { seconds: time.as_secs_f64(), bytes: Size::of_this_machine().memory });
    let request = serde_json::to_string(&Request { nodes, file: file.clone(), rehearsal })?;
    crate::alone::run_alone(job, job.command().env(PLAN_ENV, request), "nothing is planned")?;
    let text = std::fs::read(&file).context("the program left no plan. Is it built on Ledgerline?")?;
    let plan: Plan = serde_json::from_slice(&text)?;
    ensure!(plan.format == FORMAT, "the program was built with another version of Ledgerline. Build it again");
    if plan.end == End::Memory && plan.nodes.iter().all(|load| load.tasks == 0) {
        return Err(exit::bad_input(
            "the tiles don't fit in this machine's memory, so plan a smaller case and scale it",
        ));
    }
    Ok(plan)
}

type Column = (&'static str, fn(&Load) -> f64, fn(f64) -> String);

const COLUMNS: [Column; 6] = [
    ("tasks", |load| load.tasks as f64, |tasks| HumanCount(tasks.round() as u64).to_string()),
    ("kernel time", |load| load.seconds, time),
    ("own tiles", |load| load.own_bytes as f64, size),
    ("copies", |load| load.copy_bytes as f64, size),
    ("sent", |load| load.sent_bytes as f64, size),
    ("received", |load| load.received_bytes as f64, size),
];

fn time(seconds: f64) -> String {
    format!("{:.3?}", Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX))
}

fn size(bytes: f64) -> String {
    HumanBytes(bytes as u64).to_string()
}

fn describe(plan: &Plan, each: bool) -> String {
    let all = |value: fn(&Load) -> f64| plan.nodes.iter().map(value).sum::<f64>();
    let most = |value: fn(&Load) -> f64| plan.nodes.iter().map(value).fold(0.0, f64::max);
    let row = |label: String, pick: &dyn Fn(fn(&Load) -> f64) -> f64| {
        [label].into_iter().chain(COLUMNS.map(|(_, value, show)| show(pick(value)))).collect::<Vec<_>>()
    };
    let nodes = count(plan.nodes.len() as u64, "node");
    let header = Vec::from_iter([nodes.as_str()].into_iter().chain(COLUMNS.map(|(name, ..)| name)));
    let mut rows = vec![
        row("all".into(), &all),
        row("mean".into(), &|value| all(value) / plan.nodes.len() as f64),
        row("most".into(), &most),
    ];
    let listed = plan.nodes.iter().enumerate().filter(|_| each);
    rows.extend(listed.map(|(node, load)| row(format!("node {node}"), &|value| value(load))));

    let (path, busiest) = (plan.critical_path, most(|load| load.seconds));
    let (least, bound) = match path.seconds > busiest {
        true => (path.seconds, "the critical path"),
        false => (busiest, "the busiest node"),
    };
    let times =
        if plan.measured { "Times were measured here." } else { "Times are modelled; --rehearse measures them." };
    let share = plan.progress.map_or(String::new(), |share| format!(", at {:.1}% of the run", share * 100.0));
    let extent = match plan.end {
        End::List | End::Read => String::new(),
        End::Time => format!(" The plan ends where the rehearsal's time ran out{share}."),
        End::Memory => format!(" The plan ends where the tiles outgrew this machine's memory{share}."),
    };
    format!(
        "{}\ncritical path: {} over {}, changing node {}\nat least {} with one worker a node, set by {bound}\n{times}{extent}",
        table(&header, rows),
        time(path.seconds),
        count(path.tasks, "task"),
        count(path.hops, "time"),
        time(least),
    )
}
