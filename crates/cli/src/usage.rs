//! Parsing the command line, and the rules that hold for every subcommand.

use std::ffi::OsString;
use std::path::PathBuf;

use anyhow::Result;
use clap::error::{ContextKind, ContextValue, ErrorKind};
use clap::{ArgMatches, Command, Parser};
use ledgerline_files::{about, refuse_url};

use crate::exit::bad_input;

/// The argument in which a subcommand takes a program, and all that follows it.
const PROGRAM: &str = "words";

/// Parses `arguments`. It exits for help, and for whatever clap itself refuses.
pub fn parse<Cli: Parser>(arguments: &[OsString]) -> Result<Cli> {
    let root = Cli::command();
    let all = root.clone().try_get_matches_from(arguments).unwrap_or_else(|error| with_tip(error, arguments).exit());
    let (mut command, mut given) = (&root, &all);
    while let Some((name, its_own)) = given.subcommand() {
        (command, given) = (command.find_subcommand(name).expect("it has just been parsed"), its_own);
        refuse_urls(given)?;
    }
    refuse_late_options(command, given, arguments)?;
    Ok(Cli::from_arg_matches(&all).unwrap_or_else(|error| error.exit()))
}

/// An `--out` after the program is the program's own, which "--out is required" doesn't explain.
fn with_tip(mut error: clap::Error, arguments: &[OsString]) -> clap::Error {
    let is_out = |word: &OsString| word.as_encoded_bytes().starts_with(b"--out");
    let lacks_out = error.get(ContextKind::InvalidArg).is_some_and(|names| names.to_string().contains("--out"));
    if error.kind() == ErrorKind::MissingRequiredArgument && lacks_out && arguments.iter().any(is_out) {
        let tip = "put options before the program: all that follows it is the program's own";
        error.insert(ContextKind::Suggested, ContextValue::StyledStrs(vec![tip.into()]));
    }
    error
}

/// An option of the type `PathBuf` takes a local path. One that takes URLs too has a type of its own.
fn refuse_urls(given: &ArgMatches) -> Result<()> {
    let mut paths = given.ids().filter_map(|id| given.try_get_many::<PathBuf>(id.as_str()).ok()?).flatten();
    paths.try_for_each(|path| refuse_url(path).map_err(about(path))).map_err(bad_input)
}

/// Refuses an option of `command` that follows the program, unless `--` has ended the command's options.
fn refuse_late_options(command: &Command, given: &ArgMatches, arguments: &[OsString]) -> Result<()> {
    let Ok(Some(words)) = given.try_get_many::<OsString>(PROGRAM) else { return Ok(()) };
    if arguments[..arguments.len() - words.len()].iter().any(|word| word == "--") {
        return Ok(());
    }
    let mut names =
        words.filter_map(|word| word.as_encoded_bytes().strip_prefix(b"--")?.split(|&it| it == b'=').next());
    let ours = |name: &[u8]| command.get_arguments().filter_map(|it| it.get_long()).find(|it| it.as_bytes() == name);
    match names.find_map(ours) {
        None => Ok(()),
        Some(name) => Err(bad_input(format!(
            "--{name} goes before the program's name, since all that follows that is the program's own. \
             If the program does take --{name}, put -- before its name"
        ))),
    }
}
