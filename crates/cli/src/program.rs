//! `ledgerline program`: the built-in programs, which the command runs as it would a user's own.

use std::path::PathBuf;
use std::process::ExitCode;

pub use ledgerline_client::program::{BuiltIn, report_failure};

use crate::exit;

/// The arguments of `program`.
#[derive(clap::Args)]
pub struct Args {
    program: BuiltIn,
    /// A compiled task list, or a scenario.
    input: PathBuf,
}

/// Runs the program, as a node or as the sequential reference.
pub fn run(Args { program, input }: Args) -> anyhow::Result<()> {
    outcome(ledgerline::main(|flow| match program {
        BuiltIn::Tasks => ledgerline_tasks::program(flow, &input),
        BuiltIn::Flood => ledgerline_flood::program(flow, &input),
    }))
}

/// Runs as a node that only copies a run's save. It has no list, so it can't name tiles that are missing.
pub fn copy_saves() -> anyhow::Result<()> {
    outcome(ledgerline::main(|_| Ok(())))
}

fn outcome(code: ExitCode) -> anyhow::Result<()> {
    // The library has printed the error already.
    match code {
        ExitCode::SUCCESS => Ok(()),
        code if code == exit::BAD_INPUT.into() => Err(exit::bad_input("")),
        _ => Err(exit::with_code(exit::FAILED, "")),
    }
}
