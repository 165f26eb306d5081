//! Writing a run's state into its results.

use std::sync::Arc;

use ledgerline::grid::Block;
use ledgerline::{Flow, Result};
use ledgerline_flood_io::{KeptState, Map, Readings, write_maps};

use super::culverts::{self, Transit};
use super::pumps::{self, KeptPumps};
use super::sewer::{self, KeptSewer};
use super::{ACCOUNTS, Account, MOMENTS, SUMMARY, Summary, WATER, forcing, passed};
use crate::basin::Basin;
use crate::clock::{Clock, Memory};
use crate::kernel::records::Lines;
use crate::{Model, SCHEME, recorder};

const ACCOUNTS_A_TASK: usize = 1024;

/// Keeps the fork and the end.
pub struct StateWriter {
    model: Arc<Model>,
    /// The clock at each moment that has been kept.
    clocks: Vec<Memory>,
    transit: Vec<Vec<Transit>>,
    files: Vec<String>,
}

impl StateWriter {
    /// A keeper, which does nothing unless the scenario has `keep_state`.
    pub fn new(model: &Arc<Model>) -> Self {
        Self { model: Arc::clone(model), clocks: Vec::new(), transit: Vec::new(), files: Vec::new() }
    }

    /// Whether the clock has come to the fork.
    pub fn is_due(&self, clock: &Clock) -> bool {
        self.model.scenario.keep_state && self.clocks.is_empty() && clock.may_feel_the_end()
    }

    /// Keeps the fork if it is due, in which case all the batches have been found sound.
    pub fn record(&mut self, flow: &mut Flow, basin: &Basin, clock: &Clock) -> Result<()> {
        if self.is_due(clock) { self.keep(flow, basin, clock) } else { Ok(()) }
    }

    /// Keeps the end, with the run's tables of readings.
    pub fn finish(
        mut self,
        flow: &mut Flow,
        basin: &Basin,
        clock: &Clock,
        tables: Vec<(String, Readings)>,
    ) -> Result<()> {
        if !self.model.scenario.keep_state {
            return Ok(());
        }
        self.keep(flow, basin, clock)?;
        let (file, Model { scenario, fingerprint, .. }) = (self.name(SUMMARY.to_owned()), &*self.model);
        let clocks = [0, 1].map(|moment| self.clocks[moment].clone());
        let forcing = forcing::hash(scenario, clocks[0].now_s..clocks[1].now_s)?;
        let summary = Summary {
            fingerprint: *fingerprint,
            arrival_depth_m: scenario.arrival_depth_m,
            forcing,
            clocks,
            transit: [0, 1].map(|moment| self.transit[moment].clone()),
            tables,
        };
        flow.write_file(&self.model.own(&file), postcard::to_stdvec(&(SCHEME, summary))?);
        self.files.extend(super::past::keep(flow, &self.model, basin)?);
        self.files.extend(self.model.past.winds.keep(flow, &self.model)?);
        self.files.extend(super::maxima::keep(flow, &self.model)?);
        self.files.extend(basin.deepest.keep(flow, &self.model)?);
        self.files.extend(super::first_water::keep(flow, &self.model)?);
        self.files.extend(crate::ground::drowned::keep(flow, &self.model)?);
        self.files.extend(super::starts::keep(flow, &self.model)?);
        self.files.extend(super::notches::keep(flow, &self.model)?);
        let (file, index) = KeptState::index(scenario, self.files);
        flow.write_file(&self.model.own(&file), index);
        Ok(())
    }

    fn keep(&mut self, flow: &mut Flow, basin: &Basin, clock: &Clock) -> Result<()> {
        let (model, moment, time_s) = (Arc::clone(&self.model), MOMENTS[self.clocks.len()], clock.memory().now_s);
        self.clocks.push(clock.memory().clone());
        let (transit, bytes) =
            culverts::keep(&model.scenario.culverts, &model.chains, &basin.culverts.gather(flow, moment)?)?;
        if !transit.is_empty() {
            flow.write_file(&model.own(&self.name(format!("{moment}/{}", culverts::FILE))), bytes);
        }
        self.transit.push(transit);
        let ends = basin.pumps.gather(flow, moment)?;
        if !ends.is_empty() {
            let file = self.name(format!("{moment}/{}", pumps::FILE));
            flow.write_file(&model.own(&file), postcard::to_stdvec(&KeptPumps::of(&model, &ends))?);
        }
        if let Some(bytes) = KeptSewer::bytes(&model.sewerage, &basin.pipes.water(flow, moment)?, time_s)? {
            flow.write_file(&model.own(&self.name(format!("{moment}/{}", sewer::FILE))), bytes);
        }
        let totals = model.totals(&basin.passed(flow, &format!("{moment} passed"))?);
        flow.write_file(&model.own(&self.name(format!("{moment}/{}", passed::FILE))), postcard::to_stdvec(&totals)?);
        let mut maps = Vec::new();
        for (file, unit, layer) in WATER {
            maps.push(Map {
                unit,
                ..recorder::water_map(&model, basin, self.name(format!("{moment}/{file}")), layer, time_s)
            });
        }
        for line in Lines::of(&model.scenario).iter() {
            let (file, unit) = super::record_map(line);
            maps.push(Map {
                unit,
                ..recorder::record_map(&model, basin, self.name(format!("{moment}/{file}")), line, time_s)
            });
        }
        if let Some((file, layer)) = super::soil_map(&model.scenario) {
            maps.push(recorder::water_map(&model, basin, self.name(format!("{moment}/{file}")), layer, time_s));
        }
        write_maps(flow, &model.scenario.terrain, &maps)?;

        let file = model.own(&self.name(format!("{moment}/{ACCOUNTS}")));
        for (index, part) in basin.tallies().chunks(ACCOUNTS_A_TASK).enumerate() {
            let (blocks, tallies): (Vec<_>, Vec<_>) = part.iter().map(|(block, tally)| (*block, tally.read())).unzip();
            let tile = flow.tile::<Account>(&format!("{file} {index}"), part.len(), 0);
            flow.task("keep accounts", (tallies, tile.fill()), move |(tallies, accounts)| {
                for ((account, tally), &Block { row, col, rows, cols, .. }) in
                    accounts.iter_mut().zip(tallies).zip(&blocks)
                {
                    let (mut tally, cells) = (tally[0], [row, col, rows, cols].map(|cells| cells as u64));
                    *account = Account { cells, load: tally.load, ledger: tally.ledger().map(|m3| *m3) };
                }
            });
            flow.export(tile, &file, (index * ACCOUNTS_A_TASK * size_of::<Account>()) as u64);
        }
        Ok(())
    }

    /// Lists a file, and gives its name in the results.
    fn name(&mut self, file: String) -> String {
        let name = KeptState::result_name(&file);
        self.files.push(file);
        name
    }
}
