//! Stands in for the next release of the command, in the tests of upgrades. Don't copy it.
//!
//! It has the command's crates, so it costs no second build. But it has another release number, a newer protocol that the
//! command refuses, and a solver that gives other floods. `checker/next-release.sh` makes a build that differs in its sources.

use std::process::ExitCode;

use ledgerline_core::protocol::{Build, Protocol, Protocols};
use ledgerline_flood::Model;
use ledgerline_flood::io::Scenario;

fn main() -> ExitCode {
    let newest = Build::COMPILED.protocols.newest;
    Build { release: "99.0.0", protocols: Protocols { oldest: newest, newest: Protocol(newest.0 + 1) } }.claim();
    let words = Vec::from_iter(std::env::args());
    match Vec::from_iter(words.iter().map(String::as_str))[..] {
        [name, ..] if name == ledgerline_host::SUPERVISOR => ledgerline_host::supervise().unwrap_or(1).into(),
        [_, "program", "flood", "--", scenario] => ledgerline::main(|flow| {
            let mut scenario = Scenario::open_in(flow, scenario.as_ref())?;
            scenario.infiltration_m_s += 1e-6;
            ledgerline_flood::solve(flow, Model::new(scenario)?)
        }),
        _ => ledgerline_cli::main(std::env::args_os()).into(),
    }
}
