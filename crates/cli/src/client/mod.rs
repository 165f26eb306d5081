//! The commands with which modelers use a standing cluster.

mod end;
mod fetch;
mod logs;
mod pack;
mod ps;
mod submit;
mod wait;
mod web;

use std::io::Write;

use anyhow::Result;
use ledgerline_cluster::client::Client;
use ledgerline_cluster::protocol::{Reply, Request, RunView};

use crate::connect::{call, unexpected};
use crate::signals::block_on;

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
    /// Remove runs that have ended, with their results and logs.
    Rm(end::Args),
}

pub(crate) fn run(command: Command) -> Result<()> {
    block_on(async {
        match command {
            Command::Submit(args) => submit::run(*args).await,
            Command::Ps(args) => ps::run(args).await,
            Command::Logs(args) => logs::run(args).await,
            Command::Web(args) => web::run(args).await,
            Command::Wait(args) => wait::run(args).await,
            Command::Fetch(args) => fetch::run(args).await,
            Command::Cancel(args) => end::cancel(args).await,
            Command::Rm(args) => end::remove(args).await,
        }
    })
}

/// Makes a request that is answered with one run.
async fn run_view(client: &mut Client, request: Request) -> Result<RunView> {
    match call(client, &request).await? {
        Reply::Run(run) => Ok(*run),
        other => Err(unexpected(&other)),
    }
}

/// Prints a line, and says whether anyone still reads: `head` may have left.
fn say(line: impl std::fmt::Display) -> bool {
    writeln!(std::io::stdout(), "{line}").is_ok()
}

/// Escapes control characters, so that another user's text can't steer the reader's terminal or forge a line.
fn printable(text: &str) -> String {
    let mut safe = String::with_capacity(text.len());
    for character in text.chars() {
        if character.is_control() && character != '\t' {
            safe.extend(character.escape_default());
        } else {
            safe.push(character);
        }
    }
    safe
}

/// Like [`printable`], but keeps line ends.
fn printable_lines(text: &str) -> String {
    text.lines().map(printable).collect::<Vec<_>>().join("\n")
}

/// Like [`printable_lines`], but indents all lines after the first, so that none passes for a new entry of a log.
fn printable_entry(text: &str) -> String {
    printable_lines(text).replace('\n', "\n    ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn control_characters_are_shown_and_other_text_is_kept() {
        assert_eq!(printable("Ærø \"1\"\ta\\b"), "Ærø \"1\"\ta\\b");
        assert_eq!(printable("a\x1b[2J\r\n\u{9b}"), r"a\u{1b}[2J\r\n\u{9b}");
        assert_eq!(printable_entry("ended:\na\x1b\nb"), "ended:\n    a\\u{1b}\n    b");
    }
}
