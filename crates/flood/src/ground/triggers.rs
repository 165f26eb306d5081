//! Starting the breaches that wait for a level.
//!
//! While any waits, batches are of the usual length, and each is found sound before the next is added. Every node then reads
//! the same levels. A breach starts at the end of the batch that brings its water there, so no earlier task depends on it.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline::grid::Block;
use ledgerline::{Flow, Result, Tile};
use ledgerline_flood_io::{Breach, Scenario, Trigger, Watched};

use super::Ground;
use crate::Model;
use crate::basin::Basin;
use crate::kernel::DEPTH;

fn triggers(scenario: &Scenario) -> impl Iterator<Item = &Trigger> {
    scenario.breaches().flat_map(|breach| &breach.trigger)
}

fn breaches_mut(scenario: &mut Scenario) -> impl Iterator<Item = &mut Breach> {
    scenario.weirs.iter_mut().flat_map(|weir| &mut weir.breach)
}

/// What starts each of a scenario's breaches by level.
pub fn all_mut(scenario: &mut Scenario) -> impl Iterator<Item = &mut Trigger> {
    breaches_mut(scenario).flat_map(|breach| &mut breach.trigger)
}

/// Those of a block's own cells that are watched, each with its trigger's place, and its own in the block's tile.
///
/// The block's tile of readings ends with the greatest depth that each has had in the last batch.
pub fn watched<'a>(
    scenario: &'a Scenario,
    block: &Block,
) -> impl Iterator<Item = (usize, &'a Watched, usize)> + use<'a> {
    let (own, tile) = (super::own_window(block), super::window(block));
    let all = triggers(scenario).enumerate().flat_map(|(place, it)| it.watched.iter().map(move |it| (place, it)));
    all.filter_map(move |(place, it)| own.index_of(it.cell).and(Some((place, it, tile.index_of(it.cell)?))))
}

/// Whether any breach is waiting.
pub fn any_waits(scenario: &Scenario) -> bool {
    triggers(scenario).any(|trigger| trigger.start_s().is_none())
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
    /// For each block, 1 for each trigger whose level the water there has reached.
    parts: BTreeMap<usize, Tile<u8>>,
    /// The same of all blocks.
    all: Option<Tile<u8>>,
}

impl Gauges {
    /// Starts the breaches whose water has got to their levels in the last batch. Returns whether there were any.
    pub fn settle(&mut self, flow: &mut Flow, model: &Arc<Model>, basin: &Basin, time_s: f64) -> Result<bool> {
        // At time 0 a breach would be a part of the terrain, which has been read.
        if !any_waits(&model.scenario) || time_s == 0.0 {
            return Ok(false);
        }
        let (count, waiting) = (triggers(&model.scenario).count(), triggers(&model.scenario));
        let cells = waiting.filter(|it| it.start_s().is_none()).flat_map(|it| it.watched.iter());
        let blocks = cells.map(|it| model.settings.layout.holding(it.cell.row, it.cell.col));
        let mut reads = Vec::new();
        for (index, block) in BTreeMap::from_iter(blocks.map(|block| (block.index, block))) {
            // A block that is asleep is dry.
            let (Some((water, group)), Some(ground), Some(readings)) =
                (basin.water(&block), basin.ground(&block), basin.readings(&block))
            else {
                continue;
            };
            let name = || model.own(&format!("levels at breaches in {index}"));
            let (part, model) =
                (*self.parts.entry(index).or_insert_with(|| flow.tile(&name(), count, group)), Arc::clone(model));
            let accesses = ((ground.read(), water.read(), readings.read()), part.fill());
            flow.task_with("gauge breaches", time_s, accesses, move |time_s, ((ground, water, readings), part)| {
                let (scenario, cells) = (&model.scenario, Vec::from_iter(watched(&model.scenario, &block)));
                let beds_m = Ground::of(&block, ground).bed_at(scenario, &block, time_s);
                part.fill(0);
                for (&(place, cell, at), peak_m) in cells.iter().zip(&readings[readings.len() - cells.len()..]) {
                    // No batch comes before a continued run's first look.
                    let depth_m = water[at / block.stride * block.pitch() + DEPTH * block.stride + at % block.stride];
                    part[place] |= u8::from(cell.has_reached(beds_m[at].into(), peak_m.max(depth_m).into()));
                }
            });
            reads.push(part.read());
        }
        if reads.is_empty() {
            return Ok(false);
        }
        let all = *self.all.get_or_insert_with(|| flow.tile(&model.own("levels at breaches"), count, 0));
        flow.task("gather breaches", (reads, all.fill()), move |(parts, all)| {
            all.fill(0);
            parts.into_iter().for_each(|part| all.iter_mut().zip(part).for_each(|(all, part)| *all |= part));
        });
        let reached = triggers(&model.scenario).zip(flow.read(all)?);
        let due =
            Vec::from_iter(reached.filter(|(trigger, has_reached)| *has_reached == 1 && trigger.start_s().is_none()));
        due.iter().for_each(|(trigger, _)| trigger.start(time_s));
        Ok(!due.is_empty())
    }
}

/// What the results say of them.
pub fn notes(scenario: &Scenario) -> Vec<String> {
    let note = |it: &Trigger| {
        Some(format!("{} started at {:.0} s, when the water reached {} m", it.what, it.start_s()?, it.reached_m))
    };
    triggers(scenario).filter_map(note).collect()
}
