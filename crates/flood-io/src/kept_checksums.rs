//! Checks the states that a flood continues against the checksums of the run that kept them.

use std::path::Path;

use ledgerline::{Result, bad_input};
use ledgerline_chunks::objects::Object;
use ledgerline_files::{is_object, normalized};
use ledgerline_results::{Checksum, REPORT_FILE, Report, Status, latest_aside};

use crate::{KeptState, MemoryFile, Scenario, read_input};

impl Scenario {
    /// Refuses a state unless a complete run vouches for each file. A damaged number would otherwise pass for water.
    pub fn check_kept_states(&self) -> Result<()> {
        let members = self.members.iter().map(|member| &member.scenario);
        let mut states = Vec::from_iter(members.chain([self]).filter_map(|it| it.continue_from.as_ref()));
        // What a caller holds in memory has not been on a disk since it was checked.
        states.retain(|state| !state.results().ancestors().any(MemoryFile::is_at));
        states.sort_by_key(|state| state.results());
        states.dedup_by_key(|state| state.results());
        states.into_iter().try_for_each(check_state)
    }
}

fn check_state(state: &KeptState) -> Result<()> {
    let is_in_bucket = is_object(state.results());
    let results = if is_in_bucket { normalized(state.results()) } else { state.results().canonicalize() }?;
    let refusal = |why: String| Err(bad_input(format!("`continue_from`: {why}")));
    // A member's report is the ensemble's. While a run continues in place, the report that has the state is aside.
    let read = |path: &Path| Report::parse(path, &read_input(path).ok()?).ok();
    let complete = |dir: &Path| read(&dir.join(REPORT_FILE)).filter(|report| report.status == Status::Complete);
    let report_of = |out: &Path| complete(out).or_else(|| complete(&latest_aside(out)));
    let Some((out, report)) = results.ancestors().take(2).find_map(|out| Some((out, report_of(out)?))) else {
        return refusal(format!(
            "{} has no readable {REPORT_FILE} of a complete run, so its state can't be checked. Copy or fetch that too",
            results.display()
        ));
    };
    let own = results.strip_prefix(out)?;
    let names = state.result_names().chain(state.has_max_level().then(|| KeptState::MAX_LEVEL.to_owned()));
    let names = Vec::from_iter(names.map(|name| own.join(name).to_string_lossy().into_owned()));
    let names = Vec::from_iter(names.iter().map(String::as_str));
    let found = match is_in_bucket {
        true => names.iter().map(|name| checksum_of_object(&out.join(name))).collect(),
        false => Checksum::of_files(out, &names),
    };
    for (name, found) in names.iter().zip(found) {
        let why = match (report.checksums.get(*name), found) {
            (Some(kept), Ok(found)) if found == *kept => continue,
            (Some(_), Ok(_)) => "is not as its run wrote it. Fetch or make that run's results again".into(),
            (Some(_), Err(error)) => format!("can't be read: {error}"),
            (None, _) => {
                "is an earlier run's: the last run there kept no such state. Make it again with `keep_state`".into()
            }
        };
        return refusal(format!("{} {why}", out.join(name).display()));
    }
    Ok(())
}

fn checksum_of_object(path: &Path) -> std::io::Result<Checksum> {
    let stretches = Object::open(path)?.map_stretches(|bytes, _| Checksum::of(bytes))?;
    Ok(stretches.into_iter().fold(Checksum::default(), Checksum::followed_by))
}
