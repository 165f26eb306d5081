//! Inflows and level boundaries. A task applies the ones in its halo too, but counts only its own.

use std::collections::BTreeMap;

use super::sheet::Sheet;
use super::{DEPTH, Work, sections};
use crate::Model;
use crate::ground;
use crate::inlets::Spread;
use crate::passed::{self, Depths};
use crate::tally::Tally;

/// One task's sources. Rows and columns are the tile's, and steps are the batch's.
pub struct Sources<'a> {
    model: &'a Model,
    work: &'a Work<'a>,
    /// How each inflow that reaches the tile is spread during the batch.
    spreads: BTreeMap<usize, Spread>,
}

impl<'a> Sources<'a> {
    /// Prepares them.
    pub fn new(model: &'a Model, work: &'a Work<'a>) -> Self {
        let mut spreads = BTreeMap::new();
        for (_, source) in work.boundary.inflows.all() {
            spreads.entry(source.inflow).or_insert_with(|| {
                let m3_s = model.scenario.inflows[source.inflow].m3_s.max(work.batch.start_s, work.batch.end_s);
                Spread::new(&model.edges.inflows[source.inflow], m3_s)
            });
        }
        Self { model, work, spreads }
    }

    /// Adds a step's inflows to the depths that a row gains.
    pub fn pour(&self, step: usize, row: usize, added: &mut [f32], tally: &mut Tally) {
        let Work { block, boundary, batch, .. } = self.work;
        for source in boundary.inflows.row(row) {
            let all_m3 =
                self.model.scenario.inflows[source.inflow].m3_s.integral(batch.time_s(step), batch.time_s(step + 1));
            let m3 = all_m3 * self.spreads[&source.inflow].share(&source.inlet);
            added[source.col] += (m3 / self.model.cell_m2()) as f32;
            if ground::owns(block, row, source.col) {
                tally.inflow_m3 += m3;
            }
        }
    }

    /// Gives a row's cells on a level boundary their depth at the step's end, and a gain that cancels their fluxes and
    /// the `rain` of a column.
    pub fn hold(
        &self,
        step: usize,
        row: usize,
        (bed, rain): (&[f32], impl Fn(usize) -> f32),
        (sheet, added): (&mut Sheet<'_>, &mut [f32]),
        (tally, passed, readings): (&mut Tally, &mut [Depths], &mut [i64]),
    ) {
        let Work { boundary, batch, .. } = self.work;
        for held in boundary.levels.row(row) {
            let (level, col) = (&self.model.scenario.levels[held.level], held.col);
            let imposed = (level.level_m.at(batch.time_s(step + 1)) - f64::from(bed[col])).max(0.0) as f32;
            let gain = sheet.net_flux(row, col) + rain(col);
            let unheld = f64::from(sheet.depth(row, col)) + f64::from(gain) + f64::from(added[col]);
            let at = sheet.at(DEPTH, row, col);
            (sheet.water[at], added[col]) = (imposed, -gain);
            let added_m3 = (f64::from(imposed) - unheld) * self.model.cell_m2();
            for &(place, sign) in &held.counted {
                sections::add_one(self.model, self.work, step, place, sign * added_m3 / batch.dt_s(), readings);
            }
            if let Some(place) = held.passed {
                passed::count(&mut passed[place], unheld - f64::from(imposed));
                tally.inflow_m3 += added_m3.max(0.0);
                tally.outflow_m3[held.side as usize] -= added_m3.min(0.0);
            }
        }
    }
}
