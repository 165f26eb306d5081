//! `ledgerline run`: one run on this machine.

use std::ffi::OsString;
use std::panic::AssertUnwindSafe;
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail};
use bytesize::ByteSize;
use futures_util::FutureExt;
use ledgerline_cluster::host::{Exec, Machine, Supervised};
use ledgerline_cluster::local::{self, Notice, Request, State};
use ledgerline_cluster::plan::Size;
use ledgerline_coordinator::{Outcome, SaveEvery};
use ledgerline_results::{Folder, Report, TILES_FILE};

use crate::exit;
use crate::job::{self, Job};
use crate::options::{self, Options};
use crate::progress::{self, Progress};
use crate::signals::Stop;

#[derive(clap::Args)]
#[command(after_help = this_machine())]
pub struct Args {
    /// The folder for the results. An earlier run's results in it are removed
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// No cluster: one thread runs the tasks in order. This is the reference
    #[arg(long)]
    sequential: bool,
    /// Spread the nodes over this many stand-in machines. An owner and its backup never share one
    #[arg(long, value_name = "M", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=1000))]
    machines: u16,
    /// Where nodes keep their disks. The same command with the same DIR resumes an interrupted run [default: a
    /// folder inside --out, removed at the end]
    #[arg(long, value_name = "DIR")]
    state: Option<PathBuf>,
    /// A file that your program reads, other than those among its arguments. It must not change during the run
    #[arg(long, value_name = "FILE")]
    input: Vec<PathBuf>,
    /// How long a node may stay paused before it is replaced
    #[arg(long, value_name = "SECONDS", default_value = "5", value_parser = options::seconds)]
    silence: Duration,
    #[command(flatten)]
    options: Options,
    #[arg(value_name = "PROGRAM", required = true, trailing_var_arg = true, help = job::HELP)]
    words: Vec<OsString>,
}

fn this_machine() -> String {
    let Size { cores, memory } = Size::of_this_machine();
    format!("On this machine the nodes share {cores} cores and {} by default.\n{}", ByteSize(memory), exit::HELP)
}

/// One invocation, and what must be reported or tidied however it ends.
struct Launch {
    args: Args,
    began: Instant,
    stop: Stop,
    folder: Option<Arc<Folder>>,
    state: Option<State>,
    report: Report,
}

pub fn run(args: Args) -> Result<()> {
    let began = Instant::now();
    crate::signals::block_on(async {
        let stop = Stop::new()?;
        let folder = Some(Arc::new(ledgerline_results::prepare(&args.out)?));
        let nodes = if args.sequential { 1 } else { args.options.plan().nodes.into() };
        let mut launch =
            Launch { args, began, stop, folder, state: None, report: Report { nodes, ..Report::default() } };
        let result = AssertUnwindSafe(launch.attempt()).catch_unwind().await;
        let result = result.unwrap_or_else(|_| Err(anyhow!("the launcher crashed, which is a bug in Ledgerline")));
        launch.finish(result)
    })
}

impl Launch {
    async fn attempt(&mut self) -> Result<()> {
        let named = self.args.state.clone().filter(|_| !self.args.sequential);
        // The output folder is known to be on a real disk, and the next run there removes what a killed one left.
        let dir = named.clone().unwrap_or_else(|| self.args.out.clone());
        let state = self.state.insert(State::open(&dir, named.is_some()).await.map_err(exit::bad_input)?);
        let (words, scratch) = (self.args.words.clone(), state.scratch());
        let mut job = tokio::select! {
            job = tokio::task::spawn_blocking(move || job::prepare(&words, &scratch)) => job??,
            signal = self.stop.heard() => bail!("stopped by {signal}"),
        };
        job.inputs.extend(self.args.input.iter().cloned());
        if self.args.sequential { self.sequentially(&job).await } else { self.on_nodes(job).await }
    }

    async fn on_nodes(&mut self, job: Job) -> Result<()> {
        let plan = self.args.options.plan();
        if plan.nodes == 1 && plan.save_every != SaveEvery::Never {
            eprintln!("one node has no backup: it saves to its own disk only");
        }
        let request = Request {
            exec: Exec::of(&job.command()),
            program: job.program,
            inputs: job.inputs,
            machines: self.args.machines.min(plan.nodes),
            plan,
            silence: self.args.silence,
            began: self.began,
        };
        // Printing has its own thread, so that a slow reader can't hold up a recovery.
        let (notices, to_show) = mpsc::channel();
        let printer = std::thread::spawn(move || show(to_show));
        let notify = Box::new(move |notice| drop(notices.send(notice)));
        let (state, folder) = self.state.as_ref().zip(self.folder.clone()).expect("both are open by now");
        let mut signal = "";
        let (outcome, report) =
            local::run(request, state, folder, notify, async { signal = self.stop.heard().await }).await;
        let _ = printer.join();
        self.report = report;
        match &outcome {
            Outcome::Complete => Ok(()),
            Outcome::Cancelled if self.args.state.is_some() => {
                bail!("stopped by {signal}. The same command resumes the run")
            }
            Outcome::Cancelled => bail!("stopped by {signal}. A run with --state DIR could be resumed"),
            Outcome::Failed { error, missing_tiles, .. } if self.args.state.is_some() && !missing_tiles.is_empty() => {
                let note = "once they are back, the same command resumes the run. A new --state starts it afresh";
                Err(exit::with_code(outcome.exit_code(), format!("{error}\nnote: {note}")))
            }
            Outcome::Failed { error, .. } => Err(exit::with_code(outcome.exit_code(), error)),
        }
    }

    async fn sequentially(&mut self, job: &Job) -> Result<()> {
        let (out, options) = (&self.args.out, &self.args.options);
        let mut command = job.command();
        command.env(ledgerline::OUT_ENV, std::path::absolute(out)?);
        command.env(ledgerline::AUDIT_ENV, options.audit.to_string());
        command.env(ledgerline::ELAPSED_ENV, self.began.elapsed().as_secs_f64().to_string());
        command.envs(options.dump.then_some((ledgerline::DUMP_ENV, "1")));
        // The program takes the output folder's lock itself.
        self.folder = None;
        let machine = Machine::on_loopback()?;
        let name = job.program.display();
        let child = Supervised::start(&machine, Exec::of(&command)).await;
        let mut child = child.with_context(|| format!("can't start {name}"))?;
        let signal = tokio::select! {
            _ = child.wait() => None,
            signal = self.stop.heard() => Some(signal),
        };
        child.kill();
        let status = child.wait().await?;
        if out.join(TILES_FILE).exists() {
            self.report = Report::read(out)?;
            return Ok(());
        }
        match (signal, Report::read(out)) {
            (Some(signal), _) => bail!("stopped by {signal}"),
            // The program has printed its own error.
            (_, Ok(report)) => {
                self.report = report;
                Err(exit::like_program(status, ""))
            }
            _ if status.success() => {
                Err(exit::bad_input(format!("{name} ended without results: is it a Ledgerline program?")))
            }
            _ => Err(exit::like_program(status, format!("{name} ended with {status}"))),
        }
    }

    fn finish(mut self, result: Result<()>) -> Result<()> {
        let logs = self.state.take().and_then(|state| state.close(result.is_ok()));
        let Err(error) = result else {
            Progress::default().log(&format!(
                "{}\nresults: {}",
                progress::summary(&self.report),
                self.args.out.display()
            ));
            return Ok(());
        };
        if let Err(error) = self.report_failure(&error) {
            eprintln!("could not write the report: {error:#}");
        }
        if let Some(logs) = logs {
            eprintln!("the nodes' logs are in {}", logs.display());
        }
        Err(error)
    }

    fn report_failure(&mut self, error: &anyhow::Error) -> Result<()> {
        self.report.error = Some(format!("{error:#}")).filter(|error| !error.is_empty()).or(self.report.error.take());
        self.report.total_seconds = self.began.elapsed().as_secs_f64();
        let folder =
            self.folder.take().map_or_else(|| ledgerline_results::prepare(&self.args.out).map(Arc::new), Ok)?;
        folder.fail(&self.report).map_err(|error| anyhow!(error))
    }
}

fn show(notices: mpsc::Receiver<Notice>) {
    let mut progress = Progress::default();
    for notice in notices {
        match notice {
            Notice::View(view) => progress.view(&view),
            Notice::Log(line) => progress.log(&line),
            Notice::Output(line) => progress.output(line.bytes()),
        }
    }
}
