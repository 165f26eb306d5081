//! `ledgerline cluster salvage`: gets complete runs' results from agents' folders or from a store, with no registry to ask.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use ledgerline_agent::Remains;
use ledgerline_api::packing::PackingList;
use ledgerline_api::store::Place;
use ledgerline_api::{RunId, unix_seconds};
use ledgerline_blobs::Blob;
use ledgerline_client::begin_with;
use ledgerline_leader::StoredResults;
use ledgerline_results::{Folder, Provenance, Report};
use tokio::task::block_in_place;

use crate::exit;
use crate::scratch::Scratch;
use crate::text::{count, printable, printable_lines, say};

/// As for a run whose tiles are missing.
const INCOMPLETE: u8 = 3;

#[derive(clap::Args)]
pub struct Args {
    /// The --dir of each agent that is left, or a copy of its `logs` and `files`. They are only read
    #[arg(required_unless_present = "store", value_name = "FOLDER")]
    folders: Vec<PathBuf>,
    /// Read a run's --store instead, and leave its results in --out itself
    #[arg(long, value_name = "FOLDER|URL", conflicts_with_all = ["folders", "run"])]
    store: Option<Place>,
    /// Each run's results go to the folder in here that has its number
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Only this run
    #[arg(long, value_name = "RUN")]
    run: Option<RunId>,
}

pub async fn run(args: Args) -> Result<()> {
    match &args.store {
        Some(place) => from_store(place, &args.out).await,
        None => block_in_place(|| from_disks(&args)),
    }
}

async fn from_store(place: &Place, out: &Path) -> Result<()> {
    let (scratch, folder) = (Scratch::new()?, Folder::hold(out)?);
    let StoredResults { report, parts, early_parts, warning } =
        StoredResults::get(place, scratch.path()).await.map_err(|error| {
            exit::with_code(INCOMPLETE, printable(&format!("nothing is salvaged from {place}: {error}")))
        })?;
    let (folder, early) = (begin_with(folder, Provenance::default())?, early_parts.into_iter().map(|it| vec![it]));
    let written = block_in_place(|| folder.assemble_with(&Vec::from_iter(early), &parts, &report));
    let Report { provenance, error, .. } = written.context("can't write the results")?;
    warning.iter().for_each(|line| eprintln!("warning: {}", printable(line)));
    say(format!("the results that release {} computed are in {}", printable(&provenance.release), out.display()))?;
    error.or(report.error).map_or(Ok(()), |why| bail!("the run failed in part: {}", printable_lines(&why)))
}

fn from_disks(args: &Args) -> Result<()> {
    let disks = args.folders.iter().map(|dir| Remains::open(dir)).collect::<io::Result<Vec<_>>>();
    let disks = disks.map_err(|error| exit::bad_input(format!("{error}. Name folders that were agents' --dir")))?;
    let runs: BTreeSet<_> = args.run.map_or_else(|| disks.iter().flat_map(Remains::runs).collect(), |run| [run].into());
    let (mut salvaged, mut failures, mut failed_parts) = (0, Vec::new(), Vec::new());
    for id in runs {
        let (lists, are_damaged) = lists_of(&disks, id);
        if lists.is_empty() && are_damaged {
            eprintln!("run {id} is not salvaged: no copy of its packing list can be read");
            failures.push(INCOMPLETE);
        } else if lists.is_empty() {
            eprintln!("run {id} has no packing list here: it was not complete, or its results are on other disks");
        }
        for list in &lists {
            let which = if lists.len() > 1 { format!("-ended-{}", unix_seconds(list.ended)) } else { String::new() };
            let out = args.out.join(format!("{id}{which}"));
            let run = printable(&format!("run {id} ({}, of {})", list.name, list.owner));
            match salvage(&disks, list, &out) {
                Ok(report) => {
                    salvaged += say(format!("{run} is in {}", out.display())).map(|_| 1)?;
                    failed_parts
                        .extend(report.error.map(|why| format!("{run} failed in part: {}", printable_lines(&why))));
                }
                Err(error) => {
                    eprintln!("{run} is not salvaged: {error:#}");
                    failures.push(exit::code_of(&error));
                }
            }
        }
    }
    failed_parts.iter().for_each(|line| eprintln!("{line}"));
    match failures.iter().min() {
        Some(&code) => {
            Err(exit::with_code(code, format!("{} could not be salvaged", count(failures.len() as u64, "run"))))
        }
        None if salvaged == 0 => Err(exit::with_code(INCOMPLETE, "there is nothing to salvage in these folders")),
        None if !failed_parts.is_empty() => Err(exit::with_code(exit::FAILED, "")),
        None => Ok(()),
    }
}

/// One list for each run that has had this number, and whether any other could not be read.
fn lists_of(disks: &[Remains], id: RunId) -> (Vec<PackingList>, bool) {
    let (mut lists, mut are_damaged) = (BTreeMap::new(), false);
    for list in disks.iter().flat_map(|disk| disk.lists(id)) {
        match list.inspect_err(pass_over) {
            Ok(list) => lists.extend((list.run == id).then_some((list.ended, list))),
            Err(_) => are_damaged = true,
        }
    }
    if are_damaged && lists.is_empty() {
        lists.extend(Remains::mend_list(disks, id).filter(|list| list.run == id).map(|list| (list.ended, list)));
    }
    (lists.into_values().collect(), are_damaged)
}

/// Leaves `out` alone unless every part is there.
fn salvage(disks: &[Remains], list: &PackingList, out: &Path) -> Result<Report> {
    let scratch = std::cell::LazyCell::new(Scratch::new);
    let mend = |part: Blob| {
        let to = scratch.as_ref().inspect_err(|error| pass_over(error)).ok()?.path().join(part.to_string());
        Remains::mend(disks, part, to).inspect_err(pass_over).ok()?
    };
    let copies = |part: Blob| {
        let mut sound = disks.iter().filter_map(move |disk| disk.part(part).inspect_err(pass_over).ok().flatten());
        sound.next().or_else(|| mend(part)).into_iter().chain(sound)
    };
    let parts = Vec::from_iter(list.parts.iter().map(|&part| copies(part).next()));
    // An agent that still runs may delete a spare copy before it is read.
    let early = Vec::from_iter(list.early_parts.iter().map(|&part| Vec::from_iter(copies(part))));
    let nodes = (0..parts.len()).filter(|&node| parts[node].is_none());
    let mut missing = Vec::from_iter(nodes.map(|node| format!("node {node}'s part ({})", list.parts[node])));
    let exports = early.iter().filter(|copies| copies.is_empty()).count() as u64;
    missing.extend((exports > 0).then(|| count(exports, "early part")));
    if !missing.is_empty() {
        return Err(exit::with_code(INCOMPLETE, format!("no folder has a sound copy of {}", missing.join(", "))));
    }
    let parts = Vec::from_iter(parts.into_iter().flatten());
    let folder = begin_with(Folder::hold(out)?, list.report.provenance.clone())?;
    folder.assemble_with(&early, &parts, &list.report).context("can't write the results")
}

fn pass_over(error: &io::Error) {
    eprintln!("passing over {error}");
}
