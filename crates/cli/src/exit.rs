//! How the command ends.

use std::io::Write;

pub use ledgerline_client::exit::*;

pub(crate) const HELP: &str = "Exit codes: 0 complete, 2 bad input or usage, 3 tiles are missing, 1 any other failure.";

/// Prints the error, if any, and gives the exit code.
pub(crate) fn code(result: anyhow::Result<()>) -> u8 {
    let Err(error) = result else { return 0 };
    // It may quote what another user has written, such as a run's arguments.
    let message = crate::text::printable_lines(&format!("{error:#}"));
    if !message.is_empty() {
        // The terminal may have closed, and `eprintln!` would then panic.
        let _ = writeln!(std::io::stderr(), "error: {message}");
    }
    code_of(&error)
}
