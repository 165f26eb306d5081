//! The `ledgerline` binary.

use std::process::ExitCode;

use ledgerline_cluster::host;

fn main() -> ExitCode {
    if std::env::args_os().next().is_some_and(|name| name == host::SUPERVISOR) {
        return host::supervise().unwrap_or(1).into();
    }
    ledgerline_cli::main(std::env::args_os()).into()
}
