//! Finding out, as a quick breach begins, whether its bank has deep water on both sides. Its ground then falls slowly.
//!
//! Every node reads the same two depths, once all steps up to that time have been found sound. No earlier task depends on
//! the answer, and no later one is added before it is known.

use ledgerline::{Flow, Result};
use ledgerline_flood_io::{Breach, Cell, KeptState, Scenario, Window};
use serde::{Deserialize, Serialize};

use crate::Model;
use crate::basin::Basin;
use crate::kernel::DEPTH;

/// A state's list of [`Pace`]s. It has none unless a breach was slowed.
const FILE: &str = "paces.bin";
/// Up to scheme 7, it listed the start of each slowed breach, and its weir's place in the scenario.
const FILE_OF_SCHEME_7: &str = "slowed.bin";

/// Whether a breach was slowed. A later run knows the breach by its start and its place, and may have changed all else.
#[derive(Serialize, Deserialize)]
struct Pace {
    start_s: f64,
    /// The mean row and column of its notch.
    place: [f64; 2],
    is_slowed: bool,
}

impl Pace {
    fn of(breach: &Breach, is_slowed: bool) -> Option<Self> {
        let mean =
            |axis: usize| breach.bank.iter().map(|cut| cut.cell[axis] as f64).sum::<f64>() / breach.bank.len() as f64;
        (!breach.bank.is_empty()).then(|| Self { start_s: breach.when_s().start, place: [0, 1].map(mean), is_slowed })
    }

    /// Those of the run that a scenario continues.
    fn kept(state: &KeptState, scenario: &Scenario) -> Result<Vec<Self>> {
        if state.has(FILE) {
            return Ok(postcard::from_bytes(&state.bytes(FILE)?).map_err(|_| state.damaged(FILE))?);
        } else if !state.has(FILE_OF_SCHEME_7) {
            return Ok(Vec::new());
        }
        let slowed: Vec<(f64, usize)> =
            postcard::from_bytes(&state.bytes(FILE_OF_SCHEME_7)?).map_err(|_| state.damaged(FILE_OF_SCHEME_7))?;
        let key = |breach: &Breach| (breach.when_s().start, breach.stretches.first().map_or(0, |(weir, _)| *weir));
        // If its weir has moved in the list, only the start is left to go by.
        let has_moved = |kept: &(f64, usize)| scenario.breaches().all(|breach| key(breach) != *kept);
        let is_slowed =
            |own: (f64, usize)| slowed.iter().any(|kept| *kept == own || kept.0 == own.0 && has_moved(kept));
        Ok(scenario.breaches().filter_map(|breach| Self::of(breach, is_slowed(key(breach)))).collect())
    }

    /// Whether the nearest of those `kept` that began with a breach was slowed.
    fn was_slowed(kept: &[Self], breach: &Breach) -> bool {
        let Some(Self { start_s, place, .. }) = Self::of(breach, false) else { return false };
        let apart = |other: &Self| (other.place[0] - place[0]).abs() + (other.place[1] - place[1]).abs();
        let together = kept.iter().filter(|other| other.start_s == start_s);
        together.min_by(|a, b| apart(a).total_cmp(&apart(b))).is_some_and(|nearest| nearest.is_slowed)
    }
}

/// Readies a scenario for a run: breaches that began in the run that it continues keep their pace, and the rest are open.
pub fn recall(scenario: &mut Scenario) -> Result<()> {
    let (until_s, kept) = match &scenario.continue_from {
        Some(state) => (state.time_s(), Pace::kept(state, scenario)?),
        None => (0.0, Vec::new()),
    };
    for breach in scenario.weirs.iter_mut().flat_map(|weir| &mut weir.breach) {
        let verdict = (breach.when_s().start < until_s).then(|| Pace::was_slowed(&kept, breach));
        breach.drowning.iter_mut().for_each(|drowning| drowning.reset(verdict));
    }
    Ok(())
}

/// The quick breaches that begin at a time, and whose pace is not known yet, with their places among all breaches.
fn open_at(scenario: &Scenario, time_s: f64) -> impl Iterator<Item = (usize, &Breach)> {
    let is_open = |breach: &Breach| breach.drowning.as_ref().is_some_and(|it| it.verdict().is_none());
    let begins = move |breach: &Breach| breach.when_s().start == time_s && time_s < scenario.duration_s;
    scenario.breaches().enumerate().filter(move |(_, breach)| begins(breach) && is_open(breach))
}

/// Whether the steps have to wait at a time for [`settle`].
pub fn is_due(scenario: &Scenario, time_s: f64) -> bool {
    open_at(scenario, time_s).next().is_some()
}

/// Settles the pace of the breaches that begin at the basin's time. Returns whether there were any.
pub fn settle(flow: &mut Flow, model: &Model, basin: &Basin, time_s: f64) -> Result<bool> {
    let open = Vec::from_iter(open_at(&model.scenario, time_s));
    for (place, breach) in &open {
        let drowning = breach.drowning.as_ref().expect("an open breach has one");
        let water = drowning.feet.map(|(Cell { row, col }, _)| {
            let block = model.settings.layout.holding(row, col);
            let [row, col] = [row - block.row, col - block.col].map(|own| own + block.halo);
            Some((basin.water(&block)?.0, row * block.pitch() + DEPTH * block.stride + col))
        });
        // A block that is asleep is dry.
        let [Some((one, one_at)), Some((other, other_at))] = water else {
            drowning.judge([0.0; 2]);
            continue;
        };
        let depths = flow.tile::<f32>(&model.own(&format!("feet of breach {place}")), 2, 0);
        for (side, (water, at)) in [(one, one_at), (other, other_at)].into_iter().enumerate() {
            flow.task("sound a breach", (water.read(), depths.update()), move |(water, depths)| {
                depths[side] = water[at]
            });
        }
        let depths_m = flow.read(depths)?;
        // An earlier breach may have lowered a foot.
        let (mut over_m, now) = ([0.0; 2], model.scenario.terrain_at(time_s));
        for (side, (cell, _)) in drowning.feet.into_iter().enumerate() {
            let is_cut = model.scenario.notch_floors(Window::around([cell]), time_s).next().is_some();
            let fallen_m = if is_cut { model.scenario.terrain.at(cell)? - now.at(cell)? } else { 0.0 };
            over_m[side] = f64::from(depths_m[side]) - fallen_m;
        }
        drowning.judge(over_m);
    }
    Ok(!open.is_empty())
}

fn is_slowed(breach: &Breach) -> bool {
    breach.fall_s().end > breach.when_s().end
}

/// Writes the list into the state if any breach was slowed, and returns its name there.
pub fn keep(flow: &mut Flow, model: &Model) -> Result<Option<String>> {
    if !model.scenario.breaches().any(is_slowed) {
        return Ok(None);
    }
    let paces = Vec::from_iter(model.scenario.breaches().filter_map(|breach| Pace::of(breach, is_slowed(breach))));
    flow.write_file(&model.own(&KeptState::result_name(FILE)), postcard::to_stdvec(&paces)?);
    Ok(Some(FILE.to_owned()))
}

/// What the results say of them.
pub fn notes(scenario: &Scenario) -> Vec<String> {
    let note = |breach: &Breach| {
        let fall_s = breach.fall_s();
        format!(
            "the bank that was breached at {} s had deep water on both sides, so it fell over {:.0} s. A quicker fall \
             would have left a hollow that splashes",
            fall_s.start,
            fall_s.end - fall_s.start
        )
    };
    scenario.breaches().filter(|breach| is_slowed(breach)).map(note).collect()
}
