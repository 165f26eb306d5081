//! `ledgerline verify`: compares a run's results with what its program gives on one thread.

use std::ffi::OsString;
use std::fmt::Display;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use anyhow::{Context, Result, bail};
use ledgerline_results::{Report, Status, TILES_FILE, TileLine, published_files, read_tiles};

use crate::job::{self, Job};
use crate::scratch::Scratch;
use crate::text::say;

/// How many differences are spelt out.
const SHOWN_MAX: usize = 10;

/// The arguments of `verify`.
#[derive(clap::Args)]
pub struct Args {
    /// Also run the kernels sequentially, and compare every tile's digest and every result file.
    #[arg(long)]
    recompute: bool,
    /// The run's output folder.
    dir: PathBuf,
    #[arg(help = job::HELP, value_name = "WHAT", required = true, trailing_var_arg = true)]
    words: Vec<OsString>,
}

/// Verifies the run.
pub fn run(args: Args) -> Result<()> {
    let dir = &args.dir;
    let scratch = Scratch::new()?;
    let job = job::prepare(&args.words, scratch.path())?;
    let found = Results::read(dir)?;
    let reference = scratch.path().join("out");
    run_reference(&job, &reference, (!args.recompute).then_some(dir))?;
    let right = Results::read(&reference).context("the program left no results. Is it built on Ledgerline?")?;

    let mut differences = Differences::default();
    differences.lists(&found.report, &right.report);
    differences.note("the number of tiles", found.tiles.len(), right.tiles.len());
    for (found, right) in found.tiles.iter().zip(&right.tiles) {
        differences.tiles(found, right, args.recompute);
    }
    if args.recompute {
        published_files(&reference)?.iter().try_for_each(|name| differences.files(name, dir, &reference))?;
    }
    if differences.count > 0 {
        let (count, shown) = (differences.count, differences.shown.join("\n  "));
        bail!("{} is not this program's result. Differences: {count}\n  {shown}", dir.display());
    }
    let checked = match args.recompute {
        true => "the list hash, versions, stamps, digests and files are those of a sequential run",
        false => "the list hash, versions and stamps are right. --recompute checks the bytes too",
    };
    say(format_args!("verified {} tiles after {} tasks: {checked}", found.tiles.len(), found.report.tasks))?;
    Ok(())
}

/// Runs the job alone. With `dry`, it runs no kernel, and takes the values that it reads from that folder.
fn run_reference(job: &Job, out: &Path, dry: Option<&PathBuf>) -> Result<()> {
    let mut command = job.command();
    command.env(ledgerline::OUT_ENV, out).env(ledgerline::AUDIT_ENV, "0");
    command.env_remove(ledgerline::DUMP_ENV).env_remove(ledgerline::DRY_ENV);
    if let Some(dir) = dry {
        command.env(ledgerline::DRY_ENV, std::path::absolute(dir)?);
    }
    job.run_alone(command.stdout(Stdio::null()), "nothing is verified")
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
struct Differences {
    count: usize,
    shown: Vec<String>,
}

impl Differences {
    fn lists(&mut self, found: &Report, right: &Report) {
        let what = "the list hash, which covers tiles, kernels, arguments and accesses,";
        self.note(what, Hex(found.list_hash), Hex(right.list_hash));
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
        let right = hash_of(&right.join(name))?;
        match hash_of(&found.join(name)) {
            Ok(found) if found == right => {}
            Ok(_) => self.add(|| format!("{name} has other bytes")),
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

fn hash_of(path: &Path) -> io::Result<blake3::Hash> {
    Ok(blake3::Hasher::new().update_reader(File::open(path)?)?.finalize())
}

#[derive(PartialEq)]
struct Hex(u64);

impl Display for Hex {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}
