//! `ledgerline run`: one run on this machine.

mod admit;
mod resume;

use std::ffi::OsString;
use std::panic::AssertUnwindSafe;
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail};
use bytesize::ByteSize;
use futures_util::FutureExt;
use ledgerline_api::options::Size;
use ledgerline_chunks::Origin;
use ledgerline_coordinator::{Cause, Outcome, SaveEvery};
use ledgerline_files::{Pin, resolved};
use ledgerline_host::drive::until;
use ledgerline_host::{Exec, Machine, Supervised};
use ledgerline_local::{Notice, Request, State};
use ledgerline_results::{Folder, Report, START_ENV, Start};

use self::admit::Checked;
use self::resume::Chosen;
use crate::inputs::Declared;
use crate::options::{self, Options};
use crate::program::report_failure;
use crate::progress::{self, Progress};
use crate::signals::{NOTICE, NOTICE_SIGNAL, Stop};
use crate::text::{count, printable_lines};
use crate::{environment, exit, job};

#[derive(clap::Args)]
#[command(after_help = this_machine())]
pub struct Args {
    /// The folder for the results. An earlier run's results in it are replaced once this run is complete
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// No cluster: one thread runs the tasks in order. This is the reference
    #[arg(long)]
    sequential: bool,
    /// Spread the nodes over this many stand-in machines. An owner and its backup never share one
    #[arg(long, value_name = "M", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=1000))]
    machines: u16,
    /// Where nodes keep their disks, from which an interrupted run is resumed [default: a folder inside --out, removed
    /// once a run is complete]
    #[arg(long, value_name = "DIR")]
    state: Option<PathBuf>,
    /// Delete the saves of an interrupted run, and start from the beginning
    #[arg(long)]
    fresh: bool,
    /// Let your own program go on from its saves, if it has any. It is refused if a variable has changed, or a file
    /// that it has opened or looked for
    #[arg(long, conflicts_with = "fresh")]
    resume: bool,
    /// Don't watch which files your program opens, so that it can use `sudo`. With --resume, you vouch for those files
    #[arg(long)]
    unwatched: bool,
    #[command(flatten)]
    declared: Declared,
    /// An environment variable that your program reads. Saves are used only under the value that they were made with
    #[arg(long, value_name = "NAME", value_delimiter = ',', value_parser = environment::name)]
    env: Vec<String>,
    /// A variable whose value makes no difference to your program's results, so that it may change before a resume
    #[arg(long, value_name = "NAME", value_delimiter = ',', value_parser = environment::name)]
    no_env: Vec<String>,
    /// How long a node may stay paused before it is replaced
    #[arg(long, value_name = "SECONDS", default_value = "5", value_parser = options::seconds)]
    silence: Duration,
    #[command(flatten)]
    options: Options,
    #[arg(value_name = "PROGRAM", required = true, trailing_var_arg = true, help = job::HELP)]
    words: Vec<OsString>,
}

fn this_machine() -> String {
    let Size { cores, memory, .. } = Size::of_this_machine();
    format!("On this machine the nodes share {cores} cores and {} by default.\n{}", ByteSize(memory), exit::HELP)
}

/// A run that has been admitted, and what must be reported or tidied however it ends.
struct Launch {
    args: Arc<Args>,
    checked: Checked,
    began: Instant,
    stop: Stop,
    state: State,
    /// A sequential run has none.
    saves: Option<Chosen>,
    folder: Arc<Folder>,
    report: Report,
}

pub fn run(args: Args) -> Result<()> {
    let (began, out) = (Instant::now(), args.out.clone());
    let result = crate::signals::block_on(async {
        let mut launch = Launch::admit(args.into(), began).await?;
        let result = AssertUnwindSafe(launch.attempt()).catch_unwind().await;
        let result = result.unwrap_or_else(|_| Err(anyhow!("the launcher crashed, which is a bug in Ledgerline")));
        launch.finish(result)
    });
    result.map_err(|error| progress::with_place_of_earlier_results(error, &out))
}

impl Launch {
    /// If this fails, the folders are as they were. Otherwise the run has started.
    async fn admit(args: Arc<Args>, began: Instant) -> Result<Self> {
        let mut stop = Stop::new()?;
        let folder = Arc::new(Folder::hold(&args.out)?);
        let named = args.state.as_ref().filter(|_| !args.sequential);
        let state = State::open(named.unwrap_or(&args.out), named.is_some()).await.map_err(exit::bad_input)?;
        folder.put_back().map_err(exit::bad_input)?;
        let check = (args.clone(), folder.clone(), state.scratch());
        let checked = tokio::select! {
            checked = tokio::task::spawn_blocking(move || admit::check(&check.0, &check.1, &check.2)) => checked??,
            signal = stop.heard() => {
                // The abandoned check keeps the folder from being dropped.
                folder.let_go();
                bail!("stopped by {signal}, before the run started")
            }
        };
        let saves = (!args.sequential).then(|| resume::choose_saves(&args, &state, &checked)).transpose()?;
        folder.begin(checked.start.clone())?;
        let report =
            Report { nodes: if args.sequential { 1 } else { checked.options.nodes.into() }, ..Report::default() };
        Ok(Self { args, checked, began, stop, state, saves, folder, report })
    }

    async fn attempt(&mut self) -> Result<()> {
        if let others @ 1.. = self.state.other_runs(self.saves.as_ref().map(|chosen| &chosen.saves)) {
            let (others, dir) = (count(others as u64, "other command"), self.state.dir().display());
            Progress::default().log(&format!("the saves of {others} stay in {dir}, until you delete that folder"));
        }
        match self.saves.clone() {
            Some(chosen) => self.on_nodes(chosen).await,
            None => self.sequentially().await,
        }
    }

    async fn on_nodes(&mut self, Chosen { saves, identity, watch }: Chosen) -> Result<()> {
        let Checked { job, options, machines, pins, .. } = &self.checked;
        let log = |line: &str| Progress::default().log(line);
        let (is_resumed, mut command) = (saves.exist(), job.command());
        if is_resumed {
            log("going on from the saves of an interrupted run. --fresh would start anew");
        }
        self.state.begin(&identity)?;
        // A flood keeps the list that it began with.
        match (is_resumed, saves.mark_of_a_gpu().exists(), job.gpu) {
            (false, _, Some(_)) => std::fs::write(saves.mark_of_a_gpu(), "")?,
            (false, true, None) => std::fs::remove_file(saves.mark_of_a_gpu())?,
            (true, true, None) => _ = command.env(ledgerline_gpu::ENV, ledgerline_gpu::ABSENT),
            (true, false, Some(_)) => _ = command.env(ledgerline_gpu::ENV, ""),
            _ => {}
        }
        if options.nodes.max(*machines) == 1 && options.save_every != SaveEvery::Never {
            log("one node has no backup: it saves to its own disk only");
        }
        let request = Request {
            watch,
            exec: Exec::of(&command),
            pins: pins.clone(),
            check_inputs: ledgerline_chunks::objects::check_unchanged,
            reads_by_chunk: job.reads_by_chunk(),
            machines: *machines,
            options: options.clone(),
            silence: self.args.silence,
            began: self.began,
        };
        // Printing has its own thread, so that a slow reader can't hold up a recovery.
        let (notices, to_show) = mpsc::channel();
        let inputs = job.access.as_ref().map(|access| access.origin.clone());
        let printer = std::thread::spawn(move || show(to_show, inputs.as_ref()));
        let notify = Box::new(move |notice| drop(notices.send(notice)));
        let folder = self.folder.clone();
        let (mut signal, notice) = (NOTICE_SIGNAL, tokio::sync::Notify::new());
        let stop = async {
            signal = self.stop.heard().await;
            if signal == NOTICE_SIGNAL {
                notice.notify_one();
                signal = tokio::time::timeout(NOTICE, self.stop.heard_urgently(|| {})).await.unwrap_or(signal);
            }
        };
        let (outcome, report) =
            ledgerline_local::run(request, &self.state, folder, notify, notice.notified(), stop).await;
        let _ = printer.join();
        self.report = report;
        let error = match &outcome {
            Outcome::Complete => return Ok(()),
            Outcome::Cancelled => &format!("stopped by {signal}"),
            Outcome::Failed { error, .. } => error,
        };
        let note = match outcome {
            _ if !saves.exist() => "",
            Outcome::Failed { cause: Cause::MissingExports, .. } => {
                "\nnote: --resume gives all the run's other results, and --fresh starts it anew"
            }
            // The same command would fail in the same way.
            Outcome::Failed { cause: Cause::BadInput | Cause::NotDeterministic, .. } => {
                "\nnote: the saves are kept, and --fresh starts the run anew"
            }
            _ if job.built_in.is_none() => {
                "\nnote: the same command resumes the run if it has --resume, and --fresh starts it anew"
            }
            _ => "\nnote: the same command resumes the run, and --fresh starts it anew",
        };
        Err(exit::with_code(outcome.exit_code(), format!("{error}{note}")))
    }

    /// The run is complete if nothing has stopped it, every flow has ended well, and the program has exited with 0.
    async fn sequentially(&mut self) -> Result<()> {
        let (job, start) = (&self.checked.job, self.state.scratch().join("start"));
        // A command that was killed has left its flows' marks.
        ledgerline::forget_flows(&start)?;
        Start { held: Some(self.folder.out().into()), ..self.checked.start.clone() }.write(&start)?;
        let (out, options) = (&self.args.out, &self.args.options);
        let mut command = job.command();
        command.env(ledgerline::OUT_ENV, std::path::absolute(out)?).env(START_ENV, &start);
        command.env(ledgerline::AUDIT_ENV, options.audit.to_string());
        command.env(ledgerline::ELAPSED_ENV, self.began.elapsed().as_secs_f64().to_string());
        command.envs(options.dump.then_some((ledgerline::DUMP_ENV, "1")));
        let (machine, name) = (Machine::on_loopback()?, job.program.display());
        let child = Supervised::start(&machine, Exec::of(&command)).await;
        let mut child = child.with_context(|| format!("can't start {name}"))?;
        let signal = tokio::select! {
            _ = child.wait() => None,
            signal = self.stop.heard() => Some(signal),
            () = until(options.time_limit.map(|limit| tokio::time::Instant::now() + limit)) => Some("its --time-limit"),
        };
        child.kill();
        let status = child.wait().await?;
        if let Some(signal) = signal {
            bail!("stopped by {signal}");
        }
        let unfinished = ledgerline::unfinished_flow(&start, status.success())?;
        if let Some(report) = Report::read(out).ok().filter(|report| unfinished.is_some() && report.error.is_some()) {
            // The program has printed its own error.
            self.report = report;
            return Err(exit::like_program(status, ""));
        }
        match (unfinished, status.success()) {
            (None, true) => {}
            (None, false) => return Err(exit::like_program(status, format!("{name} ended with {status}"))),
            (Some(why), true) => bail!("{why}"),
            (Some(why), false) => bail!("{name} ended with {status}: {why}"),
        }
        // Each flow has checked the inputs as it ended. Since then, results may have replaced those in this folder.
        let is_outside = |pin: &&Pin| !pin.is_program() && !resolved(pin.absolute()).starts_with(self.folder.out());
        self.checked.pins.iter().filter(is_outside).try_for_each(Pin::check_fully).map_err(|why| anyhow!(why))?;
        ledgerline_host::disk::blocking(ledgerline_chunks::objects::check_unchanged).await?;
        let no_results = || exit::bad_input(format!("{name} ended without results: is it a Ledgerline program?"));
        self.report = self.folder.complete_pending()?.ok_or_else(no_results)?;
        Ok(())
    }

    fn finish(mut self, result: Result<()>) -> Result<()> {
        // A terminal that has closed must not stop the tidying, so nothing here panics if it can't print.
        let log = |line: String| Progress::default().log(&line);
        let logs = self.state.close(result.is_ok());
        let Err(error) = result else {
            log(format!("{}\nresults: {}", progress::summary(&self.report), self.args.out.display()));
            return self.report.error.map_or(Ok(()), |error| Err(anyhow!(printable_lines(&error))));
        };
        self.report.error = Some(format!("{error:#}")).filter(|error| !error.is_empty()).or(self.report.error);
        self.report.total_seconds = self.began.elapsed().as_secs_f64();
        if let Err(error) = report_failure(&self.folder, &self.report, exit::code_of(&error)) {
            log(format!("could not write the report: {error}"));
        }
        logs.into_iter().for_each(|logs| log(format!("the nodes' logs are in {}", logs.display())));
        Err(error)
    }
}

fn show(notices: mpsc::Receiver<Notice>, inputs: Option<&Origin>) {
    let mut progress = Progress::default();
    for notice in notices {
        inputs.and_then(Origin::take_note).inspect(|note| progress.log(note));
        match notice {
            Notice::View(view) => progress.view(&view),
            Notice::Log(line) => progress.log(&line),
            Notice::Output(line) => progress.output(line.bytes()),
        }
    }
}
