//! A deterministic simulator around the real node and coordinator.
//!
//! A seed gives a program, a cluster, a schedule and a list of faults. Every fault ends by itself, and the run must
//! then complete. The crate's README lists the faults and the checks.
//!
//! ```
//! use ledgerline_sim::{Setup, simulate};
//!
//! let first = simulate(7, Setup::default()).unwrap();
//! assert_eq!(Ok(first), simulate(7, Setup::default()));
//! ```

mod agent;
mod checks;
mod clock;
mod conditions;
mod dice;
mod driver;
mod faults;
mod hardship;
mod net;
mod notices;
mod program;
mod registry;
mod sickness;
mod strain;
mod tally;
mod world;

use std::ops::Range;
use std::panic::catch_unwind;

pub use faults::Focus;
use ledgerline_core::{Rule, Rules};
use rayon::prelude::*;
pub use tally::Tally;

/// The rules that can be switched off, in the order of their numbers.
pub const RULES: [Rule; 23] = [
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
    Rule::AskForHandover,
    Rule::CutBeforeHandover,
    Rule::RedoWhatWasHandedOver,
    Rule::OverwritesAreOwed,
    Rule::ProgressAfterHandover,
    Rule::LongestLog,
    Rule::SavesKeepTheirLayout,
    Rule::ShiftBeyondSavedCuts,
    Rule::CutIncludesKept,
    Rule::UnderstudiesOnlyTake,
];

/// What is not drawn from the seed.
#[derive(Clone, Copy, Default)]
pub struct Setup {
    /// The rules in force.
    pub rules: Rules,
    /// The faults to favour.
    pub focus: Option<Focus>,
    /// Whether the program is mostly sweeps.
    pub sweeps: bool,
    /// Whether to print every event.
    pub trace: bool,
}

/// Runs one seed, and says what happened in it or what went wrong.
pub fn simulate(seed: u64, setup: Setup) -> Result<Tally, String> {
    catch_unwind(|| world::World::new(seed, setup).run()).unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        Err(format!("panic: {}", text.unwrap_or_default()))
    })
}

/// Runs seeds in parallel. Returns what happened in those that passed, and the others with their failures.
pub fn simulate_all(seeds: Range<u64>, setup: Setup) -> (Tally, Vec<(u64, String)>) {
    let one = |seed| match simulate(seed, setup) {
        Ok(tally) => (tally, Vec::new()),
        Err(failure) => (Tally::default(), vec![(seed, failure)]),
    };
    seeds.into_par_iter().map(one).reduce(Default::default, |(mut tally, mut failures), (more, others)| {
        tally.merge(&more);
        failures.extend(others);
        (tally, failures)
    })
}
