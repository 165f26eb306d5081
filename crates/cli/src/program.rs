//! `ledgerline program`: the built-in programs, which the command runs as it would a user's own.

use std::path::PathBuf;
use std::process::ExitCode;

use crate::exit;

/// The arguments of `program`.
#[derive(clap::Args)]
pub struct Args {
    program: Program,
    /// A compiled task list, or a scenario.
    input: PathBuf,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Program {
    Tasks,
    Flood,
}

/// Runs the program, as a node or as the sequential reference.
pub fn run(Args { program, input }: Args) -> anyhow::Result<()> {
    let code = ledgerline::main(|flow| match program {
        Program::Tasks => ledgerline_tasks::program(flow, &input),
        Program::Flood => ledgerline_flood::program(flow, &input),
    });
    // The library has printed the error already.
    match code {
        ExitCode::SUCCESS => Ok(()),
        code if code == exit::BAD_INPUT.into() => Err(exit::bad_input("")),
        _ => Err(exit::with_code(exit::FAILED, "")),
    }
}
