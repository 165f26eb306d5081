//! The tables of a block while breaches cut through its banks.
//!
//! A notch planes down all pixels of its cells. The ground tile never changes, so each process keeps a copy of the tables
//! as the latest stair has left them. That follows from the time alone, so it is never sent or saved either.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline::Result;
use ledgerline::grid::Block;
use ledgerline_flood_io::{Cell, Scenario, Window};
use parking_lot::Mutex;

use super::gates::FOLLOWED;
use super::tables::{self, Form, Tables};
use crate::Model;
use crate::ground::{self, Ground};
use crate::kernel::records::{Line, Lines};
use crate::kernel::{DEPTH, storage};

/// A block's tables at one stair.
pub struct Stair {
    /// The places in the tile that have been cut, with their floors.
    floors: BTreeMap<usize, f64>,
    /// Likewise in a wider window, which has all that the tables depend on.
    near: Vec<(usize, f64)>,
    values: Vec<f32>,
}

/// The last that were needed.
#[derive(Default)]
pub struct Notches(Mutex<Option<Arc<Stair>>>);

impl Notches {
    /// The stair of the moments before a time, if the terrain is sub-grid and any breach has cut the tile or near it by then.
    pub fn at(&self, model: &Model, block: &Block, ground: Ground<'_>, time_s: f64) -> Result<Option<Arc<Stair>>> {
        let Some(subgrid) = &model.scenario.subgrid else { return Ok(None) };
        // A notch beyond the tile can still change the wall that a gap in the tile goes by.
        let (scenario, tile, reach) = (&model.scenario, ground::window(block), 1 + FOLLOWED / subgrid.side);
        let near = Vec::from_iter(scenario.notch_floors(tile.grown(reach), time_s));
        if near.is_empty() {
            return Ok(None);
        }
        let mut last = self.0.lock();
        if last.as_ref().is_none_or(|last| last.near != near) {
            let (cols, mut floors) = (tile.grown(reach).cols, BTreeMap::new());
            for (at, floor_m) in scenario.notch_floors(tile, time_s) {
                floors.entry(at).and_modify(|other_m| *other_m = floor_m.min(*other_m)).or_insert(floor_m);
            }
            let cut = Window::around(near.iter().map(|(at, _)| Cell { row: at / cols, col: at % cols }));
            let cut = Window { row: cut.row - reach as isize, col: cut.col - reach as isize, ..cut };
            let (mut values, bed) = (ground.tables.copy(), ground.bed_at(scenario, block, time_s));
            tables::fill(model, (block, cut.grown(reach), time_s), &bed, &mut [], &mut values)?;
            *last = Some(Arc::new(Stair { near, floors, values }));
        }
        Ok(last.clone())
    }

    /// Goes from the stair of one time to that of another, which it returns. The water spreads over each floor that falls.
    pub fn step(
        &self,
        model: &Model,
        block: &Block,
        ground: Ground<'_>,
        [from_s, to_s]: [f64; 2],
        (water, records): (&mut [f32], &mut [f32]),
    ) -> Result<Option<Arc<Stair>>> {
        let (scenario, last) = (&model.scenario, self.at(model, block, ground, from_s)?);
        let Some(next) = self.at(model, block, ground, to_s)? else { return Ok(None) };
        let before = last.as_ref().map_or(ground.tables, |last| last.tables(scenario, block));
        let (after, lines) = (next.tables(scenario, block), Lines::of(scenario));
        let falls =
            |&(at, floor_m): &(&usize, &f64)| last.as_ref().and_then(|last| last.floors.get(at)) != Some(floor_m);
        for (row, col) in next.floors.iter().filter(falls).map(|(at, _)| (at / block.stride, at % block.stride)) {
            let depth = &mut water[row * block.pitch() + DEPTH * block.stride + col];
            let [volume, _] = storage::of_cell(&before, row, col, *depth);
            *depth = storage::depth_of_cell(&after, row, col, volume);
            if ground::owns(block, row, col) {
                lines.stir(block, records, row);
                records[lines.at(block, Line::Carry, row, col)] +=
                    volume - storage::of_cell(&after, row, col, *depth)[0];
            }
        }
        Ok(Some(next))
    }
}

impl Stair {
    /// Its tables.
    pub fn tables(&self, scenario: &Scenario, block: &Block) -> Tables<'_> {
        Tables::new(Form::of(scenario), block, &self.values)
    }
}
