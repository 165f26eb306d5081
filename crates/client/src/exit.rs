//! Exit codes. A call returns an [`anyhow::Result`], and marks the errors that don't mean 1.

use std::fmt;
use std::process::ExitStatus;

/// Any failure without a code of its own.
pub const FAILED: u8 = 1;
/// Bad input or usage.
pub const BAD_INPUT: u8 = 2;

/// An error that sets the exit code.
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
struct Coded {
    code: u8,
    message: String,
}

/// An error that ends the command with `code`. With an empty message nothing is printed.
pub fn with_code(code: u8, message: impl fmt::Display) -> anyhow::Error {
    Coded { code, message: format!("{message:#}") }.into()
}

/// An error in the user's input or usage: `.map_err(exit::bad_input)?`.
pub fn bad_input(message: impl fmt::Display) -> anyhow::Error {
    with_code(BAD_INPUT, message)
}

/// The error for a program that has ended with `status`. If it blames its input, so does the command.
pub fn like_program(status: ExitStatus, message: impl fmt::Display) -> anyhow::Error {
    with_code(if status.code() == Some(BAD_INPUT.into()) { BAD_INPUT } else { FAILED }, message)
}

/// The exit code that `error` stands for.
pub fn code_of(error: &anyhow::Error) -> u8 {
    match (error.downcast_ref::<Coded>(), error.downcast_ref()) {
        (Some(coded), _) => coded.code,
        // Naming an output folder that another run holds is bad usage.
        (_, Some(ledgerline_results::Error::Busy(_))) => BAD_INPUT,
        _ => FAILED,
    }
}
