//! When the breaches that wait for a level have started, and which of a later scenario's breaches each one is.

use std::collections::{BTreeMap, HashSet};

use ledgerline::{Flow, Result, bad_input};
use ledgerline_flood_io::{Breach, Cell, KeptState, Scenario, Trigger};
use serde::{Deserialize, Serialize};

use super::forcing;
use super::past::Past;
use crate::Model;
use crate::ground::triggers::all_mut;

/// A state's list of them, after its version. It has none unless one has started.
const FILE: &str = "starts.bin";
const VERSION: u32 = 1;
/// Scheme 10 kept only one start for each hash of a breach's cells.
const FILE_OF_SCHEME_10: &str = "breaches.bin";

/// Such a breach, as a state has it.
#[derive(Serialize, Deserialize)]
struct Kept {
    start: Option<Start>,
    level_m: f64,
    crest_m: Option<f64>,
    cells: Vec<Cell>,
}

/// When one started, and the level that had been reached, if that is known.
type Start = (f64, Option<f64>);

/// What a state says of a scenario's breaches by level.
#[derive(Default)]
struct Found {
    /// For each one that is known to be the state's, by its place among them, its start if it has any.
    known: BTreeMap<usize, Option<Start>>,
    /// The times of the starts that none has got.
    left_s: Vec<f64>,
}

fn by_level(scenario: &Scenario) -> impl Iterator<Item = (&Breach, &Trigger)> {
    scenario.breaches().filter_map(|breach| Some((breach, breach.trigger.as_ref()?)))
}

impl Found {
    /// Pairs breaches that have cells in common, each at most once. Those that overlap most come first, and among
    /// several at one place, those that have changed least.
    fn by_place(state: &KeptState, scenario: &Scenario) -> Result<Self> {
        let is_sound = |(version, all): &(u32, Vec<Kept>)| {
            *version == VERSION && all.iter().flat_map(|it| it.start).all(|(start_s, _)| is_past(state, start_s))
        };
        let (_, kept) =
            postcard::from_bytes(&state.bytes(FILE)?).ok().filter(is_sound).ok_or_else(|| state.damaged(FILE))?;
        let mut pairs = Vec::new();
        for (new, (breach, trigger)) in by_level(scenario).enumerate() {
            let cells = HashSet::<&Cell>::from_iter(trigger.cells.iter());
            for (old, kept) in kept.iter().enumerate() {
                let shared = kept.cells.iter().filter(|cell| cells.contains(cell)).count();
                let apart = [
                    -(shared as f64) / cells.len().min(kept.cells.len()) as f64,
                    (trigger.level_m - kept.level_m).abs(),
                    f64::from(breach.crest_m != kept.crest_m),
                    cells.len().abs_diff(kept.cells.len()) as f64,
                ];
                pairs.extend((shared > 0).then_some((apart, new, old)));
            }
        }
        pairs.sort_by(|a, b| a.partial_cmp(b).unwrap_or(std::cmp::Ordering::Equal));
        let mut left = BTreeMap::from_iter(kept.iter().map(|it| it.start).enumerate());
        let mut known = BTreeMap::new();
        for (_, new, old) in pairs {
            if !known.contains_key(&new) {
                known.extend(left.remove(&old).map(|start| (new, start)));
            }
        }
        Ok(Self { known, left_s: left.into_values().flatten().map(|start| start.0).collect() })
    }

    /// Those of scheme 10. Its list of all breaches' times, in their order, tells apart those that have the same cells.
    fn by_hash(state: &KeptState, scenario: &Scenario) -> Result<Self> {
        let is_sound = |kept: &BTreeMap<u64, f64>| kept.values().all(|&start_s| is_past(state, start_s));
        let kept = postcard::from_bytes(&state.bytes(FILE_OF_SCHEME_10)?).ok().filter(is_sound);
        let (kept, times_s) = (kept.ok_or_else(|| state.damaged(FILE_OF_SCHEME_10))?, Past::breaches_s(state)?);
        let is_in_order = times_s.len() == scenario.breaches().count();
        let mut alike = BTreeMap::<u64, Vec<(usize, Option<f64>)>>::new();
        let all = scenario.breaches().enumerate().filter_map(|(at, breach)| Some((at, breach.trigger.as_ref()?)));
        for (new, (at, trigger)) in all.enumerate() {
            let start_s = is_in_order.then(|| times_s[at]).filter(|&start_s| is_past(state, start_s));
            alike.entry(forcing::text(&trigger.cells)).or_default().push((new, start_s));
        }
        let mut found = Self::default();
        for (hash, start_s) in kept {
            match alike.get(&hash).map_or(&[][..], Vec::as_slice) {
                [(new, _)] => found.known.extend([(*new, Some((start_s, None)))]),
                all if all.iter().any(|it| it.1 == Some(start_s)) => {
                    found.known.extend(all.iter().map(|&(new, own_s)| (new, own_s.map(|own_s| (own_s, None)))));
                }
                _ => found.left_s.push(start_s),
            }
        }
        Ok(found)
    }
}

fn is_past(state: &KeptState, start_s: f64) -> bool {
    start_s > 0.0 && start_s <= state.time_s()
}

/// Readies a scenario for a run: breaches that started in the run that it continues keep their times, and the rest wait.
///
/// One that is gone has been closed. But if another is new, that may be the same one, so the scenario is refused.
pub fn recall(scenario: &mut Scenario) -> Result<()> {
    let Found { known, left_s } = match &scenario.continue_from {
        Some(state) if state.has(FILE) => Found::by_place(state, scenario)?,
        Some(state) if state.has(FILE_OF_SCHEME_10) => Found::by_hash(state, scenario)?,
        _ => Found::default(),
    };
    let gone_s = left_s.into_iter().find(|&start_s| scenario.breaches().all(|it| it.during_s.start != start_s));
    let new = by_level(scenario).enumerate().filter(|(place, _)| !known.contains_key(place));
    let new = Vec::from_iter(new.map(|(_, (_, trigger))| trigger.what.as_str()));
    if let Some(start_s) = gone_s.filter(|_| !new.is_empty()) {
        return Err(bad_input(format!(
            "`continue_from`: a breach started at its level at {start_s:.0} s, and it is not clear which one that is \
             now. If it is {}, give that `time_s = {start_s}` in place of its `level_m`. If its gap has been closed, \
             run once with no other breach by level, and add those to the next run",
            new.join(" or ")
        )));
    }
    for (place, trigger) in all_mut(scenario).enumerate() {
        let start = known.get(&place).copied().flatten();
        trigger.reset(start.map(|start| start.0));
        trigger.reached_m = start.and_then(|start| start.1).unwrap_or(trigger.level_m);
    }
    Ok(())
}

/// Writes the list into the state if any has started, and returns its name there.
pub fn keep(flow: &mut Flow, model: &Model) -> Result<Option<String>> {
    let all = Vec::from_iter(by_level(&model.scenario).map(|(breach, trigger)| Kept {
        start: trigger.start_s().map(|start_s| (start_s, Some(trigger.reached_m))),
        level_m: trigger.level_m,
        crest_m: breach.crest_m,
        cells: trigger.cells.to_vec(),
    }));
    if all.iter().all(|kept| kept.start.is_none()) {
        return Ok(None);
    }
    flow.write_file(&model.own(&KeptState::result_name(FILE)), postcard::to_stdvec(&(VERSION, all))?);
    Ok(Some(FILE.to_owned()))
}
