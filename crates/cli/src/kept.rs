//! Checks the states that a flood continues against the checksums of the run that kept them.

use anyhow::Result;
use ledgerline_flood::io::{KeptState, Scenario};
use ledgerline_results::{Checksum, Report};

use crate::exit::bad_input;

/// Refuses a state with a file that has changed. A damaged number would otherwise pass for water.
pub fn check(scenario: &Scenario) -> Result<()> {
    let members = scenario.members.iter().map(|member| &member.scenario);
    let mut states = Vec::from_iter(members.chain([scenario]).filter_map(|it| it.continue_from.as_ref()));
    states.sort_by_key(|state| state.results());
    states.dedup_by_key(|state| state.results());
    states.into_iter().try_for_each(check_state)
}

fn check_state(state: &KeptState) -> Result<()> {
    let results = state.results().canonicalize()?;
    // A member's report is the ensemble's. A state that was copied without one can't be checked.
    let Some((out, report)) = results.ancestors().take(2).find_map(|out| Some((out, Report::read(out).ok()?))) else {
        return Ok(());
    };
    let own = results.strip_prefix(out)?;
    let names = state.result_names().map(|name| own.join(name).to_string_lossy().into_owned());
    let known = Vec::from_iter(names.filter_map(|name| report.checksums.get_key_value(&name)));
    let found = Checksum::of_files(out, &Vec::from_iter(known.iter().map(|(name, _)| name.as_str())));
    match known.iter().zip(found).find(|((_, kept), found)| found.as_ref().is_ok_and(|found| found != *kept)) {
        None => Ok(()),
        Some(((name, _), _)) => Err(bad_input(format!(
            "`continue_from`: {} is not as its run wrote it. Fetch or make that run's results again",
            out.join(name).display()
        ))),
    }
}
