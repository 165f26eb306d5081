//! `ledgerline verify`: compares a run's results with what its program gives on one thread.

mod files;
mod inputs;
mod outputs;

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, anyhow, bail, ensure};
use ledgerline_blobs::Blob;
use ledgerline_core::edition::{EDITION_ENV, Edition};
use ledgerline_files::Pin;
use ledgerline_results::{RELEASE, Report, Status, TILES_FILE, TileLine, check_file_name, published_files, read_tiles};

use crate::exit::bad_input;
use crate::inputs::Declared;
use crate::job::{self, Job};
use crate::program::BuiltIn;
use crate::scratch::Scratch;
use crate::text::{count, say};

/// How many differences are spelt out.
const SHOWN_MAX: usize = 10;
const UPSHOT: &str = "nothing is verified";

/// The arguments of `verify`.
#[derive(clap::Args)]
pub struct Args {
    /// Also run the kernels sequentially, and compare every tile's digest and every result file.
    #[arg(long)]
    recompute: bool,
    /// A file or folder that the program writes. It is not compared with the run's inputs
    #[arg(long, value_name = "PATH")]
    output: Vec<PathBuf>,
    /// Let the program write to your real folders, if the system allows no private view of them
    #[arg(long)]
    in_place: bool,
    /// The requirements file or the folder of wheels that the run had
    #[arg(long, value_name = "FILE|FOLDER")]
    requirements: Option<PathBuf>,
    /// The run's output folder.
    dir: PathBuf,
    #[arg(help = job::HELP, value_name = "WHAT", required = true, trailing_var_arg = true)]
    words: Vec<OsString>,
}

impl Args {
    fn job(&self, scratch: &Path) -> Result<Job> {
        // The run has checked the cells of its rasters, and their hashes will show whether these are the same.
        let mut job = job::prepare_with(&self.words, scratch, |_| Ok(()))?;
        let (output, requirements) = (self.output.clone(), self.requirements.clone());
        job.declare(&Declared { input: Vec::new(), output, requirements }, std::slice::from_ref(&self.dir))?;
        crate::requirements::build_environment(&mut job)?;
        Ok(job)
    }
}

/// Verifies the run.
pub fn run(args: Args) -> Result<()> {
    let (dir, scratch) = (&args.dir, Scratch::new()?);
    let found = Results::read(dir);
    let had = found.as_ref().ok().and_then(|found| found.report.provenance.requirements.as_ref());
    if let Some(path) = had.filter(|_| args.requirements.is_none()) {
        let path = crate::text::printable(path);
        say(format!(
            "note: the run had --requirements {path}. Give that here too, unless this Python has those packages"
        ))?;
    }
    let is_flood = BuiltIn::named(&args.words[0]) == Some(BuiltIn::Flood);
    let is_old_flood = is_flood && found.as_ref().is_ok_and(|found| found.report.provenance.release != RELEASE);
    // The files are read while the program is checked and its list is walked.
    let (of_list, of_files) = std::thread::scope(|scope| {
        let of_files = scope.spawn(|| found.as_ref().ok().map(|found| files::check_results(dir, found)));
        let of_list = match &found {
            Ok(found) if is_old_flood => old_flood(&args, &found.report, scratch.path()),
            _ => match (args.job(scratch.path()), &found) {
                (Ok(job), Ok(found)) => check_job(&args, &job, found, &scratch.path().join("out")),
                (Err(error), Ok(found)) if is_flood && inputs::lie_in(dir, &found.report) => in_place(&args, &error),
                (job, _) => job.map(|_| Findings::default()),
            },
        };
        (of_list, of_files.join().expect("checking files does not panic"))
    });
    let mut findings = of_files.transpose()?.unwrap_or_default();
    match of_list {
        Ok(of_list) => findings.extend(of_list),
        // A damaged `reads.bin` can be why the program failed.
        Err(error) if findings.count > 0 => findings.add(|| format!("{error:#}")),
        Err(error) => return Err(error),
    }
    let Results { report, tiles } = found?;
    findings.note("the number of tiles", tiles.len(), report.tiles as usize);
    if findings.count > 0 {
        let (count, shown) = (findings.count, findings.shown.join("\n  "));
        let release = &report.provenance.release;
        let other = format!("\nnote: release {release} made it, and a program's list may differ under {RELEASE}");
        let note = if release == RELEASE || is_old_flood { "" } else { &other };
        bail!("{} is not this program's result. Differences: {count}\n  {shown}{note}", dir.display());
    }
    let files = match report.checksums.len() as u64 {
        0 => "its files are there".into(),
        files => format!("checksums match for {}", count(files, "file")),
    };
    let size = format!("{} tiles after {} tasks", tiles.len(), report.tasks);
    say(match (args.recompute, findings.is_partial) {
        (_, true) => format!("partly verified: the run is complete, with {size}, and {files}"),
        (true, _) => {
            format!("verified {size}: the list hash, versions, stamps, digests and files are those of a sequential run")
        }
        _ => format!(
            "verified {size}: the list hash, versions and stamps are right, and {files}. --recompute checks the kernels and the report's fields too"
        ),
    })?;
    if let Some(error) = &report.error {
        say(format!("the run failed in part: {}", crate::text::printable_lines(error)))?;
    }
    if !report.not_fetched.is_empty() {
        say(format!("this is a subset: `fetch --only` left out {}", count(report.not_fetched.len() as u64, "file")))?;
    }
    for what in findings.unchecked.iter().filter(|_| !args.recompute || findings.is_partial) {
        say(format!("not checked: {what}"))?;
    }
    ensure!(!findings.is_partial, "{} may or may not be this program's result", dir.display());
    Ok(())
}

/// A flood that went on from the state in its own folder has replaced that state, or the report that vouched for it.
fn in_place(args: &Args, error: &anyhow::Error) -> Result<Findings> {
    let why = format!("the run read earlier results in its own folder, and has replaced them ({error:#})");
    if args.recompute {
        return Err(bad_input(format!("{why}, so it can't be recomputed")));
    }
    let mut findings = Findings::default();
    findings.lacks(format!("its inputs, the list hash, versions and stamps: {why}"));
    Ok(findings)
}

/// A flood's list, and the layout of the values that it reads, are those of the solver that made it.
fn old_flood(args: &Args, report: &Report, scratch: &Path) -> Result<Findings> {
    let release = &report.provenance.release;
    let why = format!("release {release} made this flood, and {RELEASE} has another solver");
    if args.recompute {
        return Err(bad_input(format!("{why}, so it can't recompute it: verify it with {release}")));
    }
    // This release may refuse a scenario that the other one took.
    let mut findings = match args.job(scratch) {
        Ok(job) => inputs::check(&args.dir, report, &job)?,
        Err(error) => Findings { unchecked: vec![format!("its inputs: {error:#}")], ..Findings::default() },
    };
    findings.lacks_list(&why);
    Ok(findings)
}

/// Holds the results against the job's inputs, and against a sequential run of it into `reference`.
fn check_job(args: &Args, job: &Job, found: &Results, reference: &Path) -> Result<Findings> {
    let mut findings = inputs::check(&args.dir, &found.report, job)?;
    let Some(input) = findings.replaced_input.take() else {
        let pins = std::mem::take(&mut findings.pins);
        if args.recompute {
            // Inputs that were saved again in another form are as good as the run's, if they give its bytes.
            findings = Findings::default();
        }
        findings.extend(check_list(args, job, found, reference)?);
        pins.iter().try_for_each(Pin::check_fully).map_err(|why| anyhow!("{UPSHOT}: {why}"))?;
        return Ok(findings);
    };
    let why = format!("the run read {input}, and replaced it with its own result");
    if args.recompute {
        return Err(bad_input(format!("{why}, so it can't be recomputed")));
    }
    let is_otherwise_the_same = findings.count == 0 && findings.unchecked.is_empty();
    match check_list(args, job, found, reference) {
        Ok(of_list) if of_list.count == 0 || !is_otherwise_the_same => findings.extend(of_list),
        Err(error) if !is_otherwise_the_same => return Err(error),
        _ => findings.lacks_list(&why),
    }
    findings.lacks(format!("one input: {why}"));
    Ok(findings)
}

fn check_list(args: &Args, job: &Job, found: &Results, reference: &Path) -> Result<Findings> {
    let (dir, mut findings) = (&args.dir, Findings::default());
    let mut command = reference_command(job, found.report.edition(), reference, dir, args.recompute)?;
    if job.flood.is_some() {
        let had_gpu = found.tiles.first().is_some_and(|tile| tile.tile == ledgerline_gpu::FIRST_TILE);
        command.env(ledgerline_gpu::ENV, if had_gpu { ledgerline_gpu::ABSENT } else { "" });
    }
    let outputs = job.inputs.iter().filter(|path| inputs::is_listed_as_output(&found.report, path)).chain(&args.output);
    if args.in_place || job.built_in.is_some() {
        crate::alone::run_alone(job, &command, UPSHOT)?;
    } else if let Some(why) = outputs::run_aside(job, &command, outputs, reference.parent().unwrap_or(reference))? {
        findings.lacks_list(&why);
        return Ok(findings);
    }
    let right = Results::read(reference).context("the program left no results. Is it built on Ledgerline?")?;
    findings.lists(&found.report, &right.report);
    for (found, right) in found.tiles.iter().zip(&right.tiles) {
        findings.tiles(found, right, args.recompute);
    }
    if args.recompute {
        findings.fields(&found.report, &right.report);
        let files = BTreeSet::from_iter(published_files(reference)?);
        for name in &files {
            match found.report.not_fetched.get(name) {
                None => findings.files(name, dir, reference)?,
                recorded if recorded == right.report.checksums.get(name) => {}
                _ => findings.add(|| format!("{name}, which was not fetched, has another checksum than it should")),
            }
        }
        // The runtime's own files depend on the run's options.
        let all = published_files(dir)?.into_iter().chain(found.report.not_fetched.keys().cloned());
        for extra in all.filter(|name| !files.contains(name) && check_file_name(name).is_ok()) {
            findings.add(|| format!("{extra} is among its results, and a sequential run gives no such file"));
        }
    }
    Ok(findings)
}

/// What runs the job alone, with the hashes of an `edition`. It makes the choices of the run in `dir`. Unless it is to
/// `recompute`, it runs no kernel, and takes all the values that it reads from there.
fn reference_command(job: &Job, edition: Edition, out: &Path, dir: &Path, recompute: bool) -> Result<Command> {
    let mut command = job.command();
    command.env(ledgerline::OUT_ENV, out).env(ledgerline::AUDIT_ENV, "0");
    command.env_remove(ledgerline::DUMP_ENV).env_remove(ledgerline::DRY_ENV).env(EDITION_ENV, edition.0.to_string());
    command.env(if recompute { ledgerline::CHOICES_ENV } else { ledgerline::DRY_ENV }, std::path::absolute(dir)?);
    Ok(command)
}

struct Results {
    report: Report,
    tiles: Vec<TileLine>,
}

impl Results {
    fn read(dir: &Path) -> Result<Self> {
        let incomplete = || format!("{} holds no complete run", dir.display());
        let report = Report::read(dir).with_context(incomplete)?;
        if report.status != Status::Complete {
            bail!("{}: it failed with: {}", incomplete(), report.error.as_deref().unwrap_or("no message"));
        }
        let tiles = read_tiles(dir).with_context(|| format!("{}, or its {TILES_FILE} is lost", incomplete()))?;
        Ok(Self { report, tiles })
    }
}

#[derive(Default)]
struct Findings {
    /// How many differences there are, and the first few.
    count: usize,
    shown: Vec<String>,
    unchecked: Vec<String>,
    /// Whether the list, the command or an input is among what could not be checked.
    is_partial: bool,
    /// An input that is gone, as the run wrote a result of the same name.
    replaced_input: Option<String>,
    /// The inputs that were compared, which must stay as they are while the program runs.
    pins: Vec<Pin>,
}

impl Findings {
    fn extend(&mut self, other: Self) {
        self.count += other.count;
        self.shown.extend(other.shown);
        self.unchecked.extend(other.unchecked);
        self.is_partial |= other.is_partial;
    }

    fn lacks(&mut self, what: String) {
        self.is_partial = true;
        self.unchecked.push(what);
    }

    fn lacks_list(&mut self, why: &str) {
        self.lacks(format!("the list hash, versions and stamps: {why}"));
    }

    fn fields(&mut self, found: &Report, right: &Report) {
        let [found_error, right_error] = [found, right].map(|report| report.error.as_deref().unwrap_or("missing"));
        self.note("the report's error", found_error, right_error);
        for key in BTreeSet::from_iter(found.extra.keys().chain(right.extra.keys())) {
            let value = |report: &Report| report.extra.get(key).map_or("missing".into(), ToString::to_string);
            self.note(format_args!("the report's field {key:?}"), value(found), value(right));
        }
    }

    fn lists(&mut self, found: &Report, right: &Report) {
        let what = "the list hash, which covers tiles, kernels, arguments and accesses,";
        self.note(what, Hex(found.list_hash), Hex(right.list_hash));
        self.note("the number of tiles", found.tiles, right.tiles);
        self.note("the number of tasks", found.tasks, right.tasks);
    }

    fn tiles(&mut self, found: &TileLine, right: &TileLine, with_digest: bool) {
        let name = &right.tile;
        self.note(format_args!("tile {name:?}: the name"), &found.tile, name);
        self.note(format_args!("tile {name:?}: the version"), found.version, right.version);
        self.note(format_args!("tile {name:?}: the stamp"), Hex(found.stamp), Hex(right.stamp));
        if with_digest {
            self.note(format_args!("tile {name:?}: the digest"), &found.xxh3, &right.xxh3);
        }
    }

    fn files(&mut self, name: &str, found: &Path, right: &Path) -> Result<()> {
        let right = Blob::of_file(&right.join(name))?;
        match Blob::of_file(&found.join(name)) {
            Ok(found) if found == right => {}
            Ok(_) => self.add(|| format!("{name} has other bytes than a sequential run gives")),
            Err(error) => self.add(|| format!("{name} can't be read: {error}")),
        }
        Ok(())
    }

    fn note<T: PartialEq + Display>(&mut self, what: impl Display, found: T, right: T) {
        if found != right {
            self.add(|| format!("{what} is {found}, and should be {right}"));
        }
    }

    fn add(&mut self, describe: impl FnOnce() -> String) {
        self.count += 1;
        if self.shown.len() < SHOWN_MAX {
            self.shown.push(describe());
        }
    }
}

#[derive(PartialEq)]
struct Hex(u64);

impl Display for Hex {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}
