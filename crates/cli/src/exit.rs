//! Exit codes. A subcommand returns an [`anyhow::Result`], and marks the errors that don't mean 1.

use std::fmt;

/// Any failure without a code of its own.
pub const FAILED: u8 = 1;
/// Bad input or usage.
pub const BAD_INPUT: u8 = 2;
/// Tiles are missing.
pub const MISSING_TILES: u8 = 3;

pub(crate) const HELP: &str = "Exit codes: 0 complete, 2 bad input or usage, 3 tiles are missing, 1 any other failure.";

/// An error that sets the exit code.
#[derive(Debug)]
struct Coded {
    code: u8,
    message: String,
}

impl fmt::Display for Coded {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.message)
    }
}

impl std::error::Error for Coded {}

/// An error that ends the command with `code`. With an empty message nothing is printed.
pub fn with_code(code: u8, message: impl fmt::Display) -> anyhow::Error {
    Coded { code, message: format!("{message:#}") }.into()
}

/// An error in the user's input or usage: `.map_err(exit::bad_input)?`.
pub fn bad_input(message: impl fmt::Display) -> anyhow::Error {
    with_code(BAD_INPUT, message)
}

/// The exit code that `error` stands for.
pub fn code_of(error: &anyhow::Error) -> u8 {
    error.downcast_ref::<Coded>().map_or(FAILED, |coded| coded.code)
}

/// Prints the error, if any, and gives the exit code.
pub(crate) fn code(result: anyhow::Result<()>) -> u8 {
    let Err(error) = result else { return 0 };
    let message = format!("{error:#}");
    if !message.is_empty() {
        eprintln!("error: {message}");
    }
    code_of(&error)
}
