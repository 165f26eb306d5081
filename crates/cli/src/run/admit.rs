//! All that can refuse a run. Nothing here changes the output folder's results, or any saves that are still wanted.

use std::path::{Path, PathBuf};

use anyhow::Result;
use ledgerline_api::options::{RunOptions, Size};
use ledgerline_api::sizing::local_nodes;
use ledgerline_blobs::Blob;
use ledgerline_files::{Pin, in_parallel};
use ledgerline_host::Exec;
use ledgerline_local::{Identity, Saves, State};
use ledgerline_results::{Folder, Start};

use super::{Args, notes};
use crate::exit::bad_input;
use crate::job::{self, Job};
use crate::program::BuiltIn;

/// A job whose files have been checked, pinned and hashed.
pub(super) struct Checked {
    pub job: Job,
    /// The files among its arguments that its own stopped run has made.
    pub outputs: Vec<PathBuf>,
    pub options: RunOptions,
    pub pins: Vec<Pin>,
    pub identity: Identity,
    pub start: Start,
}

/// Checks the command's input. It blocks, for as long as it takes to read the files.
pub(super) fn check(args: &Args, folder: &Folder, scratch: &Path) -> Result<Checked> {
    let mut job = job::prepare(&args.words, scratch)?;
    job.check_syntax()?;
    job.check_options::<Args>()?;
    let earlier_notes = State::all_reads(args.state.as_ref().unwrap_or(&args.out), args.state.is_some());
    let outputs = notes::outputs_among_arguments(&earlier_notes, &job, folder.out(), args.resume);
    job.inputs.retain(|input| !outputs.contains(input));
    job.inputs.extend(args.input.iter().cloned());
    job.variables.clone_from(&args.env);
    let inputs = job.inputs.iter().filter(|input| **input != job.program).map(|input| Pin::input(input));
    let verdict = |number| scratch.join(format!("option-{number}"));
    let options = job.option_files.iter().zip(0..).map(|(file, number)| Pin::input_or_output(file, &verdict(number)));
    let pins: Vec<Pin> =
        inputs.chain(options).chain([Pin::program(&job.program)]).collect::<Result<_, _>>().map_err(bad_input)?;
    let hashes = in_parallel(&pins, |pin| Blob::of_pinned(pin).map(|blob| (pin.path().to_owned(), blob.hash)))
        .map_err(bad_input)?;
    let mut start = job.start(&args.words, &hashes)?;
    folder.admits(&start).map_err(bad_input)?;

    let fewest = args.machines.max(args.options.copies.into());
    let by_default = || local_nodes(Size::of_this_machine().cores, job.is_single_threaded(), fewest);
    let nodes = args.options.nodes.unwrap_or_else(by_default);
    let ((_, program), inputs) = hashes.split_last().expect("the program is pinned");
    start.pinned =
        Vec::from_iter(pins.iter().filter(|it| !it.is_program() && (args.sequential || it.may_be_output())).cloned());
    if !args.sequential {
        ledgerline_local::reserve_descriptors(nodes).map_err(bad_input)?;
    }
    // An option's file may be an output, which is no part of the run's identity. The notes have it if it is read.
    let inputs = &inputs[..inputs.len() - job.option_files.len()];
    let solver = blake3::hash(env!("FLOOD_SOLVER").as_bytes()).into();
    let program = if job.built_in == Some(BuiltIn::Flood) { solver } else { *program };
    let identity = Identity::of(nodes, &Exec::of(&job.command()), program, inputs);
    Ok(Checked { job, outputs, options: RunOptions { nodes, ..args.options.resolved() }, pins, identity, start })
}

/// Settles whether the run goes on from saves, starts anew, or is refused so as to keep saves that it can't use.
pub(super) fn choose_saves(
    args: &Args,
    state: &State,
    out: &Path,
    Checked { job, identity, .. }: &Checked,
) -> Result<Saves> {
    let saves = state.saves(identity);
    let conflict = saves.conflict(identity);
    let doubt = if args.resume || job.built_in.is_some() { None } else { notes::doubt(&saves.reads(), job, out) };
    let place = args.state.as_ref().unwrap_or(&args.out).display();
    match (conflict, doubt) {
        _ if args.fresh => saves.forget(),
        (Some(what), _) if saves.exist() || args.state.is_some() && saves.has_disks() => {
            let option = if args.state.is_some() { "--state" } else { "--out" };
            let or = format!("or choose another {option}, or give --fresh to delete it and start anew");
            return Err(bad_input(format!("{place} holds {what}, {or}")));
        }
        (_, Some(what)) if saves.exist() => {
            return Err(bad_input(format!(
                "{place} holds this command's saves, but {what}. \
                 Give --fresh to start anew, or --resume if the result does not depend on it"
            )));
        }
        (None, None) if saves.exist() => {}
        // With no save the run starts from the top, and must not inherit an earlier try's early exports.
        _ => saves.forget(),
    }
    Ok(saves)
}
