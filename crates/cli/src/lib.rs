//! The `ledgerline` command. Each subcommand has one file, with its `Args` and a `run` function.

// `println!` panics when its reader has left, so `text::say` is used instead.
#![warn(clippy::print_stdout)]

mod agent;
mod alone;
mod client;
mod cluster;
mod credentials;
mod exit;
mod move_node;
mod nested;
mod plan;
mod program;
mod progress;
mod report;
mod requirements;
mod run;
mod signals;
mod status;
mod text;
mod usage;
mod verify;

use std::ffi::OsString;

use clap::{Parser, Subcommand};
use ledgerline_client::{connect, fetched, scratch};
pub use ledgerline_job::options;
use ledgerline_job::{environment, inputs, job};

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
    /// Show each node's load, memory and traffic, and the critical path, before running.
    Plan(plan::Args),
    /// Show where a run stands.
    Status(status::Args),
    /// Check a finished run against its program.
    Verify(verify::Args),
    /// Make one web page of a flood's results.
    Report(report::Args),
    #[command(flatten)]
    Client(client::Command),
    /// Restart one of a run's nodes on another machine.
    Move(move_node::Args),
    /// Join this machine to a standing cluster.
    Agent(agent::Args),
    /// Start a cluster on this machine or under Slurm, or look after a cluster's machines.
    #[command(subcommand)]
    Cluster(cluster::Command),
    /// Make the files that let machines and modelers into a cluster, or shut a modeler out.
    Credentials(credentials::Args),
    #[command(hide = true)]
    Program(program::Args),
    /// What an agent runs in place of a run's program, to copy its save
    #[command(hide = true)]
    CopySaves,
    /// What the builder of a Python environment runs, to compare what it has compiled
    #[command(hide = true)]
    LoadedSections { file: std::path::PathBuf },
}

/// Runs the command that `arguments` give, the program's name first, and returns its exit code.
pub fn main(arguments: impl IntoIterator<Item = OsString>) -> u8 {
    let command = match usage::parse::<Cli>(&Vec::from_iter(arguments)) {
        Ok(cli) => cli.command,
        Err(error) => return exit::code(Err(error)),
    };
    if !matches!(command, Command::Program(_) | Command::CopySaves) {
        nested::forget_the_outer_run();
    }
    ledgerline_chunks::objects::use_buckets(ledgerline_api::store::S3Inputs::default());
    let result = match command {
        Command::Run(args) => run::run(args),
        Command::Plan(args) => plan::run(args),
        Command::Status(args) => status::run(args),
        Command::Verify(args) => verify::run(args),
        Command::Report(args) => report::run(args),
        Command::Client(command) => client::run(command),
        Command::Credentials(args) => credentials::run(args),
        Command::Move(args) => move_node::run(args),
        Command::Agent(args) => agent::run(args),
        Command::Cluster(command) => cluster::run(command),
        Command::Program(args) => program::run(args),
        Command::CopySaves => program::copy_saves(),
        Command::LoadedSections { file } => ledgerline_agent::python::print_loaded_sections(&file).map_err(Into::into),
    };
    exit::code(result)
}
