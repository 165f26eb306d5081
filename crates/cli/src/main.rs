//! The `ledgerline` binary.

use std::process::ExitCode;

fn main() -> ExitCode {
    ledgerline_cli::main(std::env::args_os()).into()
}
