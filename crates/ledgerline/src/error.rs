//! Errors.

pub use anyhow::{Error, Result};

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct BadInput(String);

/// An error that blames the program's input or arguments. It ends the run with exit code 2.
pub fn bad_input(message: impl std::fmt::Display) -> Error {
    BadInput(format!("{message:#}")).into()
}

pub(crate) fn is_bad_input(error: &Error) -> bool {
    error.is::<BadInput>()
}

/// The exit code for a program whose flow has closed with `outcome`. An error is printed.
pub fn exit_code(outcome: Result<()>) -> u8 {
    let Err(error) = outcome else { return 0 };
    eprintln!("error: {error:#}");
    if is_bad_input(&error) { 2 } else { 1 }
}
