//! Starting the breaches that wait for a level.
//!
//! While any waits, batches are of the usual length, and each is found sound before the next is added. Every node then reads
//! the same levels. A breach starts at the end of the batch that brings its water there, so no earlier task depends on it.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline::{Flow, Result, Tile};
use ledgerline_flood_io::{Breach, Cell, KeptState, Scenario, Trigger};

use super::Ground;
use crate::Model;
use crate::basin::Basin;
use crate::kernel::DEPTH;
use crate::state::forcing;

/// A state's list of the starts, each with a hash of its breach's cells. It has none unless such a breach has started.
const FILE: &str = "breaches.bin";

fn triggers(scenario: &Scenario) -> impl Iterator<Item = &Trigger> {
    scenario.breaches().flat_map(|breach| &breach.trigger)
}

fn breaches_mut(scenario: &mut Scenario) -> impl Iterator<Item = &mut Breach> {
    scenario.weirs.iter_mut().flat_map(|weir| &mut weir.breach)
}

/// Whether any breach is waiting.
pub fn any_waits(scenario: &Scenario) -> bool {
    triggers(scenario).any(|trigger| trigger.start_s().is_none())
}

/// Readies a scenario for a run: breaches that started in the run that it continues keep their times, and the rest wait.
pub fn recall(scenario: &mut Scenario) -> Result<()> {
    let kept: BTreeMap<u64, f64> = match scenario.continue_from.as_ref().filter(|state| state.has(FILE)) {
        Some(state) => {
            let is_sound =
                |kept: &BTreeMap<u64, f64>| kept.values().all(|&start_s| start_s > 0.0 && start_s <= state.time_s());
            postcard::from_bytes(&state.bytes(FILE)?).ok().filter(is_sound).ok_or_else(|| state.damaged(FILE))?
        }
        None => BTreeMap::new(),
    };
    for trigger in breaches_mut(scenario).flat_map(|breach| &mut breach.trigger) {
        trigger.reset(kept.get(&forcing::text(&trigger.cells)).copied());
    }
    Ok(())
}

/// Has those wait again that started after the moment from which a model goes on.
pub fn rewind(model: &mut Model) {
    let start_s = model.start_s();
    for Breach { trigger, drowning, .. } in breaches_mut(&mut model.scenario) {
        if let Some(trigger) = trigger.as_mut().filter(|trigger| trigger.start_s().is_some_and(|own_s| own_s > start_s))
        {
            trigger.reset(None);
            drowning.iter_mut().for_each(|drowning| drowning.reset(None));
        }
    }
}

/// The tiles through which the levels are read.
#[derive(Default)]
pub struct Gauges {
    /// For each trigger and block, 1 if the water there has reached the level.
    parts: BTreeMap<(usize, usize), Tile<u8>>,
    /// The same for each trigger.
    all: Option<Tile<u8>>,
}

impl Gauges {
    /// Starts the breaches whose water is at their levels at the basin's time. Returns whether there were any.
    pub fn settle(&mut self, flow: &mut Flow, model: &Model, basin: &Basin, time_s: f64) -> Result<bool> {
        // At time 0 a breach would be a part of the terrain, which has been read.
        if !any_waits(&model.scenario) || time_s == 0.0 || time_s >= model.scenario.duration_s {
            return Ok(false);
        }
        let (layout, mut reads, mut places) = (model.settings.layout, Vec::new(), Vec::new());
        for (place, trigger) in triggers(&model.scenario).enumerate().filter(|(_, it)| it.start_s().is_none()) {
            let blocks = BTreeMap::from_iter(
                trigger.cells.iter().map(|it| layout.holding(it.row, it.col)).map(|it| (it.index, it)),
            );
            for (index, block) in blocks {
                // A block that is asleep is dry.
                let Some(((water, group), ground)) = basin.water(&block).zip(basin.ground(&block)) else { continue };
                let name = || model.own(&format!("level at breach {place} in {index}"));
                let part = *self.parts.entry((place, index)).or_insert_with(|| flow.tile(&name(), 1, group));
                let (cells, level_m) = (Arc::clone(&trigger.cells), trigger.level_m);
                flow.task(
                    "gauge a breach",
                    (ground.read(), water.read(), part.fill()),
                    move |(ground, water, part)| {
                        let has_reached = |&cell: &Cell| {
                            let at = super::window(&block).index_of(cell).expect("it is the block's");
                            let depth_m =
                                water[at / block.stride * block.pitch() + DEPTH * block.stride + at % block.stride];
                            let needed_m = level_m - f64::from(Ground::of(&block, ground).bed[at]);
                            needed_m >= Trigger::LEAST_DEPTH_M && f64::from(depth_m) >= needed_m
                        };
                        let mut own = cells.iter().filter(|&&cell| super::own_window(&block).index_of(cell).is_some());
                        part[0] = own.any(has_reached).into();
                    },
                );
                reads.push(part.read());
                places.push(place);
            }
        }
        if reads.is_empty() {
            return Ok(false);
        }
        let count = triggers(&model.scenario).count();
        let all = *self.all.get_or_insert_with(|| flow.tile(&model.own("levels at breaches"), count, 0));
        flow.task("gauge breaches", (reads, all.fill()), move |(parts, all)| {
            all.fill(0);
            parts.into_iter().zip(&places).for_each(|(part, &place)| all[place] |= part[0]);
        });
        let reached = flow.read(all)?;
        triggers(&model.scenario)
            .zip(&reached)
            .filter(|(_, it)| **it == 1)
            .for_each(|(trigger, _)| trigger.start(time_s));
        Ok(reached.contains(&1))
    }
}

/// Writes the list into the state if any has started, and returns its name there.
pub fn keep(flow: &mut Flow, model: &Model) -> Result<Option<String>> {
    let starts = triggers(&model.scenario).filter_map(|it| Some((forcing::text(&it.cells), it.start_s()?)));
    let Some(starts) = Some(BTreeMap::from_iter(starts)).filter(|starts| !starts.is_empty()) else { return Ok(None) };
    flow.write_file(&model.own(&KeptState::result_name(FILE)), postcard::to_stdvec(&starts)?);
    Ok(Some(FILE.to_owned()))
}

/// What the results say of them.
pub fn notes(scenario: &Scenario) -> Vec<String> {
    let note = |it: &Trigger| {
        Some(format!("{} started at {:.0} s, when the water reached {} m", it.what, it.start_s()?, it.level_m))
    };
    triggers(scenario).filter_map(note).collect()
}
