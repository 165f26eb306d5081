//! A deterministic simulator around the real walk, engine, store logic and coordinator.
//!
//! A seed gives a program, a cluster, a schedule and a list of faults. Every fault ends by itself, and the run must
//! then complete. `docs/simulator.md` lists the faults and the checks.
//!
//! ```
//! use ledgerline_core::Rules;
//!
//! let first = ledgerline_sim::simulate(7, Rules::ALL, false).unwrap();
//! assert_eq!(Ok(first), ledgerline_sim::simulate(7, Rules::ALL, false));
//! ```

mod agent;
mod checks;
mod clock;
mod dice;
mod faults;
mod net;
mod node;
mod plan;
mod program;
mod registry;
mod tally;
mod world;

use std::ops::Range;
use std::panic::catch_unwind;

use ledgerline_core::{Rule, Rules};
use rayon::prelude::*;
pub use tally::Tally;

/// The rules that can be switched off, in the order of their numbers.
pub const RULES: [Rule; 13] = [
    Rule::WindowCountsOnlyOpenWork,
    Rule::KeepOverwrittenStamp,
    Rule::ReadsAreOwed,
    Rule::RepeatProgress,
    Rule::LeaveRoom,
    Rule::FinishedNodesServe,
    Rule::CutBeforeProgress,
    Rule::CutStartedTasks,
    Rule::CutIncludesRestored,
    Rule::DiskHoldsAll,
    Rule::CommitTest,
    Rule::DisksAreTheTruth,
    Rule::Fencing,
];

/// Runs one seed, and says what happened in it or what went wrong. With `trace`, it prints every event.
pub fn simulate(seed: u64, rules: Rules, trace: bool) -> Result<Tally, String> {
    catch_unwind(|| world::World::new(seed, rules, trace).run()).unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        Err(format!("panic: {}", text.unwrap_or_default()))
    })
}

/// Runs seeds in parallel. Returns what happened in those that passed, and the others with their failures.
pub fn simulate_all(seeds: Range<u64>, rules: Rules) -> (Tally, Vec<(u64, String)>) {
    let one = |seed| match simulate(seed, rules, false) {
        Ok(tally) => (tally, Vec::new()),
        Err(failure) => (Tally::default(), vec![(seed, failure)]),
    };
    seeds.into_par_iter().map(one).reduce(Default::default, |(mut tally, mut failures), (more, others)| {
        tally.merge(&more);
        failures.extend(others);
        (tally, failures)
    })
}
