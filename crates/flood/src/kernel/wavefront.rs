//! The order in which a task's rows and steps are computed.
//!
//! All the steps move down the block together, a band of rows at a time, and update the water in place. So a row is
//! fetched from memory once for the whole task, however large the block is. Within a step, the depths lead, the faces are
//! one row behind, and the cells are judged one row behind those. Rows and columns here are the tile's.

use std::ops::Range;

use fearless_simd::prelude::*;

use super::culverts::Barrels;
use super::faces::{self, Stages, Waiting};
use super::gauges::Traces;
use super::mass::{self, Balance};
use super::pace::{Judge, is_turn};
use super::prefetch::Coming;
use super::schedule::{self, Agenda, Beat, LEVELS, Schedule};
use super::sheet::{Sheet, TIMER};
use super::sources::Sources;
use super::vector::{CHUNK, Lanes, apart, load, vectors};
use super::{Constants, DEPTH, LAYERS, Tiles, U, V, Work, effort, openings, sections};
use crate::{GRAVITY, Model, ground, passed};

/// A step computes this many rows before the next one takes its turn.
const BAND: usize = 8;
/// How many rows each step is behind the one before it.
const LAG: usize = 3;

/// What a step has left of its last band for the next.
struct Stage<S: Simd> {
    beat: Beat,
    /// The vectors that have not been judged, and those whose faces have not been computed.
    agenda: Agenda,
    waiting: Waiting<S>,
}

/// One task on its way down the block. Stage 0 takes up the tile's velocities, and each later stage is a step.
pub struct Wavefront<'a, 't, 'w, S: Simd> {
    simd: S,
    model: &'a Model,
    work: &'a Work<'a>,
    sheet: Sheet<'a>,
    tiles: &'a mut Tiles<'t>,
    traces: &'a mut Traces<'w>,
    constants: Constants,
    schedule: Schedule,
    sources: Sources<'a>,
    barrels: Option<Barrels<'a>>,
    /// The depth that sources add to each cell of the current band.
    poured: Vec<f32>,
    stages: Stages<S>,
    /// The current band's.
    waiting: Waiting<S>,
    soaked_m: [f64; CHUNK],
    /// The bits of the fastest signal, by which a NaN is above every speed.
    signal: u32,
    /// Likewise the greatest depth, if the task ends its batch.
    deepest: u32,
    effort: effort::Count,
}

impl<'a, 't, 'w, S: Simd> Wavefront<'a, 't, 'w, S> {
    /// Prepares the work.
    pub fn new(
        simd: S,
        model: &'a Model,
        work: &'a Work<'a>,
        sheet: Sheet<'a>,
        (tiles, traces): (&'a mut Tiles<'t>, &'a mut Traces<'w>),
    ) -> Self {
        Self {
            simd,
            model,
            work,
            sheet,
            barrels: Barrels::new(model, work, &tiles.culverts),
            tiles,
            traces,
            constants: Constants::new(model, work),
            schedule: Schedule::new(&work.block),
            sources: Sources::new(model, work),
            poured: Vec::new(),
            stages: Stages::new(simd),
            waiting: Waiting::new(),
            soaked_m: [0.0; CHUNK],
            signal: 0,
            deepest: 0,
            effort: effort::Count::default(),
        }
    }

    /// Takes the steps, and brings the tally up to date.
    pub fn run(mut self) {
        let Work { block, batch, steps, .. } = self.work;
        let (last, all_rows) = (steps.len(), 0..ground::window(block).rows);
        let stage = |stage| Stage {
            beat: Beat::new(batch, steps.start + stage),
            agenda: Agenda::new((BAND + 2) * block.stride / S::f32s::LEN),
            waiting: Waiting::new(),
        };
        let mut stages = Vec::from_iter((0..=last).map(stage));
        for front in (0..all_rows.end + LAG * (last + 1)).step_by(BAND) {
            let behind = |rows: usize, within: &Range<usize>| {
                let clamp = |row: usize| row.saturating_sub(rows).clamp(within.start, within.end);
                clamp(front)..clamp(front + BAND)
            };
            self.scan(behind(0, &all_rows));
            self.stages.coming = Coming::new(block, front + BAND..all_rows.end.min(front + 2 * BAND));
            for (taken, stage) in stages.iter_mut().enumerate() {
                let needed = grown(ground::own_rows(block), last - taken);
                let depths = behind(LAG * taken + 1, &(needed.start..needed.end + usize::from(taken > 0)));
                if !depths.is_empty() {
                    self.update_depths(taken, stage, depths);
                }
                if let Some(barrels) = self.barrels.as_mut().filter(|_| taken > 0) {
                    let readings = self.tiles.discharges.as_deref_mut().unwrap_or_default();
                    for row in behind(LAG * taken + 2, &(needed.start - 1..needed.end)) {
                        let water = (&self.sheet, self.tiles.ground.bed);
                        barrels.step(steps.start + taken - 1, row, row >= needed.start, water, readings);
                    }
                }
                let (faces, judged) = (behind(LAG * taken + 2, &needed), behind(LAG * taken + 3, &needed));
                if !stage.agenda.faces.items().is_empty() || !stage.waiting.is_empty() {
                    self.update_flows(taken, stage, faces, judged.end);
                }
                if !judged.is_empty() && !stage.agenda.cells.items().is_empty() {
                    self.judge(taken, stage, judged.start.max(needed.start + 1)..judged.end, judged);
                }
            }
            for row in behind(LAG * (last + 1), &all_rows) {
                self.leave(row);
            }
        }
        self.barrels.iter().for_each(|barrels| barrels.finish(&mut self.tiles.culverts));
        let tally = &mut *self.tiles.tally;
        self.effort.report(block, last, tally);
        tally.infiltration_m3 += self.soaked_m.iter().sum::<f64>() * self.model.cell_m2();
        let [signal_m_s, deepest_m] =
            [self.signal, self.deepest].map(|bits| f64::from(f32::from_bits(bits.min(f32::MAX.to_bits()))));
        // No later step of the batch judges the last one's depths.
        tally.signal_m_s = tally.signal_m_s.max(signal_m_s).max((2.0 * GRAVITY * deepest_m).sqrt());
        tally.deepest_m = deepest_m;
    }

    /// Finds the cells of some rows that are awake, and clears their fluxes.
    fn scan(&mut self, rows: Range<usize>) {
        let (simd, block, pace) = (self.simd, &self.work.block, self.constants.pace);
        apart!(simd, {
            let (stride, pace) = (block.stride, pace);
            for row in rows.clone() {
                let first = self.sheet.at(0, row, 0);
                let line = |layer: usize| self.sheet.water[first + layer * stride..][..stride].chunks_exact(CHUNK);
                let beds = self.tiles.ground.bed[row * stride..][..stride].chunks_exact(CHUNK);
                let chunks = line(U).zip(line(V)).zip(line(DEPTH).zip(beds));
                for (awake, ((east, south), (depth, bed))) in self.schedule.awake_mut(row).iter_mut().zip(chunks) {
                    for lane in vectors::<S>(CHUNK) {
                        let moving = load(simd, east, lane).to_bits() | load(simd, south, lane).to_bits();
                        let lanes = pace.awake::<S>(load(simd, bed, lane), load(simd, depth, lane), moving);
                        *awake |= (lanes.to_bitmask() as Lanes) << lane;
                    }
                }
                self.sheet.flux[first..][..LAYERS * stride].fill(0.0);
            }
        });
        self.pin(rows);
    }

    /// Makes the cells of some rows that have sources due at every step.
    fn pin(&mut self, rows: Range<usize>) {
        for row in rows.clone().filter(|_| self.work.boundary.fed.any_in(&rows)) {
            for &(col, _) in self.work.boundary.fed.row(row) {
                let at = self.sheet.at(TIMER, row, col);
                schedule::pin(&mut self.sheet.flux[at]);
                self.schedule.pin(row, col);
            }
        }
    }

    fn update_depths(&mut self, taken: usize, stage: &mut Stage<S>, rows: Range<usize>) {
        let (Work { block, boundary, batch, steps, .. }, known) = (self.work, stage.agenda.cells.items().len());
        let cols = grown(ground::own_cols(block), steps.len() - taken + 1);
        let cols = cols.start / CHUNK * CHUNK..cols.end.next_multiple_of(CHUNK);
        self.schedule.pick(self.simd, stage.beat.level, [&rows, &cols], &mut stage.agenda);
        if taken == 0 {
            return;
        }
        let (spots, step) = (&stage.agenda.cells.items()[known..], steps.start + taken - 1);
        if taken == steps.len() {
            self.effort.end_with(block, spots);
        }
        let is_fed = boundary.fed.any_in(&rows);
        if is_fed {
            self.pour(step, rows.clone());
        }
        let balance = Balance {
            sheet: &mut self.sheet,
            ground: self.tiles.ground,
            soil: self.model.scenario.soil.as_ref().map(|soil| soil.law),
            rain: self.tiles.rain,
            poured: is_fed.then_some((rows.start * block.stride, &self.poured)),
            records: self.tiles.records,
            soaked_m: &mut self.soaked_m,
            taken: taken as u32,
            time_s: batch.time_s(step + 1),
            is_turn: step + 1 == batch.steps && is_turn(self.model, batch.end_s),
        };
        self.effort.cells += balance.update(self.simd, &self.constants, spots);
        if boundary.gauges.any_in(&rows) || boundary.sections.any_in(&rows) || boundary.openings.any_in(&rows) {
            self.meter(taken, stage.beat, rows);
        }
    }

    /// Finds what the sources of some rows add in a step.
    fn pour(&mut self, step: usize, rows: Range<usize>) {
        let (stride, Tiles { ground, rain, tally, discharges, passed, .. }) =
            (self.work.block.stride, &mut *self.tiles);
        self.poured.clear();
        self.poured.resize(rows.len() * stride, 0.0);
        for (row, added) in rows.zip(self.poured.chunks_mut(stride)) {
            self.sources.pour(step, row, added, tally);
            self.barrels.iter_mut().for_each(|barrels| barrels.pour(row, added));
            let rain = |col| rain.map_or(self.constants.rain, |rates| rates[row * stride + col] * self.constants.dt);
            let counts = (&mut **tally, &mut **passed, discharges.as_deref_mut().unwrap_or_default());
            self.sources.hold(step, row, (&ground.bed[row * stride..], rain), (&mut self.sheet, added), counts);
        }
    }

    /// Reads a step's gauges, sections and outflows in some rows.
    fn meter(&mut self, taken: usize, beat: Beat, rows: Range<usize>) {
        let (Work { block, boundary, steps, .. }, sheet) = (self.work, &self.sheet);
        for row in rows.filter(|row| ground::own_rows(block).contains(row)) {
            for gauge in boundary.gauges.row(row) {
                if beat.level == LEVELS - 1 || schedule::has_taken(sheet.flux[sheet.at(TIMER, row, gauge.col)], taken) {
                    self.traces.note(gauge.place, taken, sheet.depth(row, gauge.col));
                }
            }
            if let Some(readings) = self.tiles.discharges.as_mut().filter(|_| !boundary.sections.row(row).is_empty()) {
                sections::add(self.model, self.work, steps.start + taken - 1, row, sheet, readings);
            }
            for (opening, place) in boundary.openings.row(row).iter().filter_map(|face| Some((face, face.passed?))) {
                let left_m = openings::leaving_m(sheet, opening, row);
                self.tiles.tally.outflow_m3[opening.side as usize] += left_m * self.model.cell_m2();
                passed::count(&mut self.tiles.passed[place], left_m);
            }
        }
    }

    /// Computes the faces of some rows, and commits those above a row.
    fn update_flows(&mut self, taken: usize, stage: &mut Stage<S>, rows: Range<usize>, above: usize) {
        let (Work { boundary, batch, steps, .. }, end) = (self.work, self.sheet.at(0, rows.end, 0));
        let count = stage.agenda.faces.items().partition_point(|place| (place.water as usize) < end);
        let places = &stage.agenda.faces.items()[..count];
        if taken == 0 {
            faces::resume(self.simd, self.constants.spread, &mut self.sheet, self.tiles.ground.bed, places);
        } else {
            let (sheet, ground, time_s) = (&self.sheet, self.tiles.ground, batch.time_s(steps.start + taken));
            let step = faces::Step { sheet, ground, boundary, beat: stage.beat, time_s };
            self.stages.step(self.simd, &self.constants, step, places, &mut self.waiting);
            self.waiting.commit(self.simd, &mut self.sheet, above, &mut stage.waiting);
        }
        stage.agenda.faces.drop_first(count);
    }

    /// Opens the edges of some rows, and judges those of them whose north faces are known.
    fn judge(&mut self, taken: usize, stage: &mut Stage<S>, known: Range<usize>, rows: Range<usize>) {
        let above = |row| {
            stage.agenda.cells.items().partition_point(|spot| (spot.place.water as usize) < self.sheet.at(0, row, 0))
        };
        let (first, end) = (if known.start > rows.start { above(known.start) } else { 0 }, above(rows.end));
        if taken < self.work.steps.len() {
            if self.work.boundary.openings.any_in(&rows) {
                self.open(stage.beat, rows);
            }
            let (sheet, ground, schedule) = (&mut self.sheet, self.tiles.ground, &mut self.schedule);
            let (soil, rain) = (self.model.scenario.soil.as_ref().map(|soil| soil.law), self.tiles.rain);
            let judge = Judge { sheet, ground, soil, rain, records: self.tiles.records, schedule };
            self.signal = self.signal.max(judge.judge(
                self.simd,
                &self.constants,
                stage.beat,
                &stage.agenda.cells.items()[first..end],
            ));
            self.pin(known);
        }
        stage.agenda.cells.drop_first(end);
    }

    /// Sets the flows through those open faces of some rows that are due.
    fn open(&mut self, beat: Beat, rows: Range<usize>) {
        for row in rows {
            for opening in self.work.boundary.openings.row(row) {
                if self.schedule.has(beat.level, row, opening.col) {
                    let piped_m3_s = self.barrels.as_ref().map_or(0.0, |barrels| barrels.given_m3_s(row, opening.col));
                    openings::open(self.model, &mut self.sheet, opening, row, self.constants.spread, piped_m3_s);
                }
            }
        }
    }

    /// Ends the work on a row. What the steps have left in the halo depends on the vectors' width, so it is erased.
    fn leave(&mut self, row: usize) {
        let (Work { block, batch, steps, .. }, first) = (self.work, self.sheet.at(0, row, 0));
        let is_own = ground::own_rows(block).contains(&row);
        if is_own && steps.end == batch.steps {
            let (water, records) = ((&mut self.sheet, &self.schedule), (row, &mut *self.tiles.records));
            let (simd, constants) = (self.simd, self.constants);
            let deepest = apart!(simd, mass::settle(simd, constants, water, records, batch.end_s as f32));
            self.deepest = self.deepest.max(deepest);
        }
        let own = if is_own { ground::own_cols(block) } else { 0..0 };
        for line in self.sheet.water[first..][..block.pitch()].chunks_exact_mut(block.stride) {
            line[..own.start].fill(0.0);
            line[own.end..].fill(0.0);
        }
    }
}

fn grown(range: Range<usize>, by: usize) -> Range<usize> {
    range.start - by..range.end + by
}
