//! The `ledgerline` command. Each subcommand has one file, with its `Args` and a `run` function.

pub mod exit;
pub mod job;
pub mod options;
mod program;
pub mod progress;
mod run;
pub mod signals;
pub mod status;
mod verify;

use std::ffi::OsString;

use clap::{Parser, Subcommand};

/// Runs one sequential list of tasks across many machines.
#[derive(Parser)]
#[command(name = "ledgerline", version, after_help = exit::HELP)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start a cluster on this machine, run a program on it, and stop it.
    Run(run::Args),
    /// Show where a run stands.
    Status(status::Args),
    /// Check a finished run against its program.
    Verify(verify::Args),
    #[command(hide = true)]
    Program(program::Args),
}

/// Runs the command that `arguments` give, the program's name first, and returns its exit code.
pub fn main(arguments: impl IntoIterator<Item = OsString>) -> u8 {
    let result = match Cli::parse_from(arguments).command {
        Command::Run(args) => run::run(args),
        Command::Status(args) => status::run(args),
        Command::Verify(args) => verify::run(args),
        Command::Program(args) => program::run(args),
    };
    exit::code(result)
}
