//! All that can refuse a command. Nothing here changes the output folder's results, or any saves.

use std::io;
use std::path::{Path, PathBuf};

use anyhow::Result;
use bytesize::ByteSize;
use ledgerline_api::options::{RunOptions, Size};
use ledgerline_api::sizing::{local_flood_nodes, local_nodes};
use ledgerline_chunks::{Access, Commit, Origin};
use ledgerline_core::names::MAX_NODES;
use ledgerline_files::{Pin, in_parallel, is_object};
use ledgerline_flood::io::Scenario;
use ledgerline_results::{Folder, Start};
use rustix::process::{Resource, getrlimit};

use super::Args;
use crate::exit::bad_input;
use crate::inputs::{Hashed, hash_of, not_an_input};
use crate::job::{self, Job};

/// A job whose files have been checked, pinned and hashed.
pub(super) struct Checked {
    pub job: Job,
    pub options: RunOptions,
    /// How many stand-in machines it has.
    pub machines: u16,
    pub pins: Vec<Pin>,
    /// The inputs, and last the program.
    pub hashed: Vec<Hashed>,
    pub start: Start,
}

/// Checks the command's input. It blocks, for as long as it takes to read the files.
pub(super) fn check(args: &Args, folder: &Folder, scratch: &Path) -> Result<Checked> {
    let gpu = args.options.gpu(&args.words)?;
    let gpus = gpu.map(|kind| kind.count()).transpose();
    let gpus = gpus.map_err(|why| bad_input(format!("--gpu needs an NVIDIA card, and {why}. Run it without --gpu")))?;
    let mut job = job::prepare_with(&args.words, scratch, |scenario| {
        check_room(scenario, args, scratch)?;
        scenario.check().map_err(bad_input)
    })?;
    job.gpu = gpu;
    job.check_syntax()?;
    let own = Vec::from_iter([args.out.clone()].into_iter().chain(args.state.clone()));
    job.declare(&args.declared, &own)?;
    job.refuse_streams(!args.sequential)?;
    let paths = Vec::from_iter(job.inputs.iter().chain([&job.program]));
    let commit = job.reads_by_chunk().then(Commit::default);
    let hash_input = |path: &Path| match &commit {
        Some(commit) => commit.add(path).map(|contents| contents.hash),
        None => hash_of(path),
    };
    let (pins, hashed): (Vec<_>, Vec<_>) =
        in_parallel(&paths, |path| pin(&job, path, &hash_input))?.into_iter().unzip();
    let pins = Vec::from_iter(pins.into_iter().flatten());
    if let Some((commit, (files, _))) = commit.zip(job.flood.as_ref()) {
        let [catalog, _] = commit.write(scratch, &files.extracts)?;
        job.access = Some(Access { catalog: catalog.contents, origin: Origin::InPlace(std::path::absolute(scratch)?) });
    }
    let mut start = job.start(&args.words, &hashed)?;
    folder.admits(&start).map_err(bad_input)?;
    crate::requirements::build_environment(&mut job)?;

    let (cores, copies) = (Size::of_this_machine().cores, args.options.copies.into());
    let (nodes, machines) = match args.options.nodes {
        Some(nodes) => (nodes, args.machines.min(nodes)),
        // A keeper needs a machine of its own.
        None if job.flood.is_some() => {
            match gpus.map_or(local_flood_nodes(cores, args.machines), |gpus| on_gpus(&job, gpus).max(args.machines)) {
                nodes if nodes < copies => (nodes, copies),
                nodes => (nodes, args.machines),
            }
        }
        None => (local_nodes(cores, job.is_single_threaded(), args.machines.max(copies)), args.machines),
    };
    match args.sequential {
        true => start.pinned = Vec::from_iter(pins.iter().filter(|pin| !pin.is_program()).cloned()),
        false => ledgerline_local::reserve_descriptors(nodes, job.built_in.is_none()).map_err(bad_input)?,
    }
    Ok(Checked { job, options: RunOptions { nodes, ..args.options.resolved() }, machines, pins, hashed, start })
}

/// A flood has one node, and an ensemble one for each card.
fn on_gpus(job: &Job, gpus: u32) -> u16 {
    job.flood.as_ref().map_or(1, |(_, effort)| effort.floods.min(gpus as usize).min(MAX_NODES) as u16)
}

/// Refuses a flood that surely can't fit, before its cells are read. Nodes keep on the disk what their memory can't hold.
fn check_room(scenario: &Scenario, args: &Args, scratch: &Path) -> Result<()> {
    let memory = Size::of_this_machine().memory / 3 * 4;
    let (room, of) = match args.sequential {
        true => (memory.min(getrlimit(Resource::As).current.unwrap_or(u64::MAX)), "memory"),
        false => {
            let disk =
                rustix::fs::statvfs(scratch).map_or(u64::MAX, |disk| disk.f_blocks.saturating_mul(disk.f_frsize));
            (memory.saturating_add(disk), "memory and disk")
        }
    };
    let Some(bytes) = scenario.bytes_beyond(room).map_err(bad_input)? else { return Ok(()) };
    let (grid, bytes, room) = (scenario.terrain.grid(), ByteSize(bytes), ByteSize(room));
    Err(bad_input(format!(
        "rain on {} by {} cells needs over {bytes}, and there are {room} of {of} here. \
         Give the terrain a larger `cell_m`, or submit the flood to a cluster",
        grid.cols, grid.rows
    )))
}

fn pin(
    job: &Job,
    path: &PathBuf,
    hash_input: &(impl Fn(&Path) -> io::Result<[u8; 32]> + Sync),
) -> Result<(Option<Pin>, Hashed)> {
    let tree = job.list(path)?;
    if job.reads_by_chunk() && is_object(path) {
        let hash = job.hash_in_bucket(path, hash_input).map_err(bad_input)?;
        return Ok((None, Hashed { path: path.clone(), hash, tree }));
    }
    let pin = match &tree {
        Some(tree) if job.set(path).is_some() => Pin::checked_files(tree, hash_input).map_err(bad_input)?,
        Some(tree) => Pin::folder(tree, hash_input).map_err(|error| not_an_input(path, &error))?,
        None if *path == job.program => Pin::program(path, hash_of).map_err(bad_input)?,
        None => Pin::input(path, hash_input).map_err(bad_input)?,
    };
    let hash = pin.hash().expect("each of these pins has one");
    Ok((Some(pin), Hashed { path: path.clone(), hash, tree }))
}
