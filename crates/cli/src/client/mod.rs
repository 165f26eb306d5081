//! The commands with which modelers use a standing cluster. [`ledgerline_client`] does their work.

mod end;
mod fetch;
mod logs;
mod ps;
mod resume;
mod submit;
mod terminal;
mod wait;
mod web;

use anyhow::Result;

use crate::progress::with_place_of_earlier_results;
use crate::signals::block_on;

pub(crate) use fetch::fetch;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Send a program and its inputs to a cluster, and print the run's number.
    Submit(Box<submit::Args>),
    /// List a cluster's runs, or show one.
    Ps(ps::Args),
    /// Show what a run has printed, and what has happened to it.
    Logs(logs::Args),
    /// Print an address at which a browser on this machine shows the cluster and its runs.
    Web(web::Args),
    /// Wait until a run ends, and exit with its exit code.
    Wait(wait::Args),
    /// Copy a run's results to this machine.
    Fetch(fetch::Args),
    /// Stop runs.
    Cancel(end::Args),
    /// Go on with a failed or cancelled run from its last save.
    Resume(resume::Args),
    /// Remove runs that have ended, with their results, saves and logs.
    Rm(end::RemoveArgs),
}

pub(crate) fn run(command: Command) -> Result<()> {
    let out = match &command {
        Command::Submit(args) => args.then.out.clone(),
        Command::Wait(args) => args.out.clone(),
        Command::Resume(args) => args.then.out.clone(),
        Command::Fetch(args) => Some(args.out.clone()),
        _ => None,
    };
    let out = out.and_then(|out| out.folder());
    let result = block_on(async {
        match command {
            Command::Submit(args) => submit::run(*args).await,
            Command::Ps(args) => ps::run(args).await,
            Command::Logs(args) => logs::run(args).await,
            Command::Web(args) => web::run(args).await,
            Command::Wait(args) => wait::run(args).await,
            Command::Fetch(args) => fetch::run(args).await,
            Command::Cancel(args) => end::cancel(args).await,
            Command::Resume(args) => resume::run(args).await,
            Command::Rm(args) => end::remove(args).await,
        }
    });
    result.map_err(|error| out.iter().fold(error, |error, out| with_place_of_earlier_results(error, out)))
}
