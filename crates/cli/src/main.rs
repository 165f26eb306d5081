//! The `ledgerline` binary.

use std::process::ExitCode;

fn main() -> ExitCode {
    if std::env::args_os().next().is_some_and(|name| name == ledgerline_host::SUPERVISOR) {
        return ledgerline_host::supervise().unwrap_or(1).into();
    }
    ledgerline_cli::main(std::env::args_os()).into()
}
