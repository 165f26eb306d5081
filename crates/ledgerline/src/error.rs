//! Errors.

pub use anyhow::{Error, Result};

use crate::kernel::{BadInput, Failure};

/// An error that blames the program's input or arguments. It ends the run with exit code 2, also from
/// a task's kernel or a tile's first value.
pub fn bad_input(message: impl std::fmt::Display) -> Error {
    BadInput(format!("{message:#}")).into()
}

pub(crate) fn is_bad_input(error: &Error) -> bool {
    error.is::<BadInput>() || matches!(error.downcast_ref(), Some(Failure::BadInput(_)))
}

/// The exit code for a program whose flow has closed with `outcome`. An error is printed.
pub fn exit_code(outcome: Result<()>) -> u8 {
    let Err(error) = outcome else { return 0 };
    eprintln!("error: {error:#}");
    if is_bad_input(&error) { 2 } else { 1 }
}
