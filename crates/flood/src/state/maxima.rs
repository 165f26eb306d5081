//! Whether a continued run can have the records that it asks for.

use ledgerline::{Flow, Result};
use ledgerline_flood_io::{KeptState, MapKind, Scenario};

use super::record_map;
use crate::Model;
use crate::kernel::records::{Line, Lines};

/// The time from which a state's records count. It has no such file if that is 0.
const FILE: &str = "maxima_from.bin";

/// Keeps that time, and gives the names of the state's files that only some choices of maps have.
pub fn keep(flow: &mut Flow, model: &Model) -> Result<Vec<String>> {
    let mut files = Vec::new();
    if let Some(from_s) = model.scenario.maxima_from_s.filter(|&from_s| from_s > 0.0) {
        flow.write_file(&model.own(&KeptState::result_name(FILE)), postcard::to_stdvec(&from_s)?);
        files.push(FILE.to_owned());
    }
    if !model.scenario.maps.contains(&MapKind::MaxLevel) && model.scenario.subgrid.is_none() {
        files.push(KeptState::MAX_LEVEL.to_owned());
    }
    Ok(files)
}

fn has(state: &KeptState, line: Line) -> bool {
    state.has(&format!("end/{}", record_map(line).0))
}

/// Whether a scenario goes on with the maxima of a state that doesn't have some record.
pub fn lacks(scenario: &Scenario, line: Line) -> bool {
    let goes_on = |state: &KeptState| scenario.maxima_from_s.is_none_or(|from_s| from_s < state.time_s());
    scenario.continue_from.as_ref().is_some_and(|state| goes_on(state) && !has(state, line))
}

/// The time from which a scenario's records count, if it continues a state that ended at `end_s`. If they count from
/// before then, the state must have them all, from that very time.
pub fn from_s(state: &KeptState, scenario: &Scenario, end_s: f64) -> Result<f64> {
    let kept_s = match state.has(FILE) {
        true => postcard::from_bytes(&state.bytes(FILE)?).map_err(|_| state.damaged(FILE))?,
        false => 0.0,
    };
    let from_s = scenario.maxima_from_s.unwrap_or(kept_s);
    if from_s >= end_s {
        return Ok(from_s);
    }
    let afresh = format!("or start the maxima afresh with `maxima_from_s = {end_s}` or later");
    if from_s != kept_s {
        return Err(state
            .error(format_args!("its maxima count from {kept_s} s. Delete `maxima_from_s`, {afresh}"))
            .into());
    }
    let lacking = Lines::of(scenario).iter().filter(|&line| !has(state, line));
    let lacking = Vec::from_iter(lacking.filter_map(Line::map).map(MapKind::name));
    if lacking.is_empty() {
        return Ok(from_s);
    }
    let others = Vec::from_iter(scenario.maps.iter().map(|map| map.name()).filter(|name| !lacking.contains(name)));
    Err(state
        .error(format_args!("its run's `maps` did not have {lacking:?}. Write `maps = {others:?}`, {afresh}"))
        .into())
}
