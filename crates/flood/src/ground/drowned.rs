//! Finding out, as a quick breach begins, whether its bank has deep water on both sides. Its ground then falls slowly.
//!
//! Every node reads the same two depths, once all steps up to that time have been found sound. No earlier task depends on
//! the answer, and no later one is added before it is known.

use ledgerline::{Flow, Result};
use ledgerline_flood_io::{Breach, Cell, KeptState, Scenario};

use crate::Model;
use crate::basin::Basin;
use crate::kernel::DEPTH;

/// A state's list of the breaches that were slowed. Most states have none.
const FILE: &str = "slowed.bin";

/// What tells a breach from others in a later run, which may have changed its width: its start and its weir.
fn key(breach: &Breach) -> (f64, usize) {
    (breach.during_s.start, breach.stretches.first().map_or(0, |(weir, _)| *weir))
}

/// Readies a scenario for a run: breaches that began in the run that it continues keep their pace, and the rest are open.
pub fn recall(scenario: &mut Scenario) -> Result<()> {
    let (mut until_s, mut slowed) = (0.0, Vec::new());
    if let Some(state) = &scenario.continue_from {
        until_s = state.time_s();
        if state.has(FILE) {
            slowed = postcard::from_bytes(&state.bytes(FILE)?).map_err(|_| state.damaged(FILE))?;
        }
    }
    for breach in scenario.weirs.iter_mut().flat_map(|weir| &mut weir.breach) {
        let verdict = (breach.during_s.start < until_s).then(|| slowed.contains(&key(breach)));
        breach.drowning.iter_mut().for_each(|drowning| drowning.reset(verdict));
    }
    Ok(())
}

/// The quick breaches that begin at a time, and whose pace is not known yet, with their places among all breaches.
fn open_at(scenario: &Scenario, time_s: f64) -> impl Iterator<Item = (usize, &Breach)> {
    let is_open = |breach: &Breach| breach.drowning.as_ref().is_some_and(|it| it.verdict().is_none());
    let begins = move |breach: &Breach| breach.during_s.start == time_s && time_s < scenario.duration_s;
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
        drowning.judge([depths_m[0].into(), depths_m[1].into()]);
    }
    Ok(!open.is_empty())
}

fn slowed(scenario: &Scenario) -> impl Iterator<Item = &Breach> {
    scenario.breaches().filter(|breach| breach.fall_s().end > breach.during_s.end)
}

/// Writes the list into the state if it has any breach, and returns its name there.
pub fn keep(flow: &mut Flow, model: &Model) -> Result<Option<String>> {
    let keys = Vec::from_iter(slowed(&model.scenario).map(key));
    if !keys.is_empty() {
        flow.write_file(&model.own(&KeptState::result_name(FILE)), postcard::to_stdvec(&keys)?);
    }
    Ok((!keys.is_empty()).then(|| FILE.to_owned()))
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
    slowed(scenario).map(note).collect()
}
