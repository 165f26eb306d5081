//! The order in which a task's rows and steps are computed.
//!
//! All the steps move down the block together, each two rows behind the one before it, and update the depths in place.
//! So a row is fetched from memory once for the whole task, however large the block is. Rows and columns here are the
//! tile's.

use std::ops::Range;

use fearless_simd::prelude::*;
use ledgerline::grid::Block;

use super::culverts::Barrels;
use super::flows::Ring;
use super::mass::{self, Recording};
use super::momentum::{self, Around, FedFace, Special};
use super::sources::Sources;
use super::spans::overlap;
use super::vector::{Line, prefetch};
use super::{Constants, DEPTH, LAYERS, Tiles, U, V, records, sections, soil, weirs};
use crate::Model;
use crate::boundary::Boundary;
use crate::clock::Batch;
use crate::ground::{self, Ground};

/// A step computes this many rows before the next one takes its turn, so that most of them are still in the L1 cache.
const BAND: usize = 8;
/// How many rows each step is behind the one before it.
const LAG: usize = 2;

/// What a task is to do.
pub struct Work<'a> {
    /// The block.
    pub block: Block,
    /// Its sources, gauges and open faces.
    pub boundary: &'a Boundary,
    /// The part of each row to compute.
    pub spans: &'a [Range<usize>],
    /// The batch.
    pub batch: Batch,
    /// Which of its steps.
    pub steps: Range<usize>,
    /// The rate of rain, unless it comes from rasters.
    pub uniform_rain_m_s: f64,
}

/// One task on its way down the block. Stage 0 reads the tile's velocities, and each later stage is a step.
pub struct Wavefront<'a, 't, S: Simd> {
    simd: S,
    model: &'a Model,
    work: &'a Work<'a>,
    tiles: &'a mut Tiles<'t>,
    constants: Constants,
    sources: Sources<'a>,
    barrels: Option<Barrels<'a>>,
    ring: Ring,
    special: Special,
    uniform_n2: Line,
    /// The depth of a step's rain, if it is uniform.
    uniform_rain: Line,
    /// The depth that a step adds to the current row, if it has more than that.
    added: Line,
    /// Stands in for a layer that the soil doesn't have.
    unused: Line,
    /// See [`Recording`] for these three.
    own: Line,
    soaked: Line,
    signal: Line,
    /// What has soaked away in each column.
    soaked_m: Vec<f64>,
}

impl<'a, 't, S: Simd> Wavefront<'a, 't, S> {
    /// Prepares the work.
    #[inline(always)]
    pub fn new(simd: S, model: &'a Model, work: &'a Work<'a>, tiles: &'a mut Tiles<'t>) -> Self {
        let (block, stages) = (work.block, work.steps.len() + 1);
        let line = |value| Line::new(block.stride, value);
        let mut own = line(0.0);
        own.part_mut(&ground::own_cols(&block)).fill(1.0);
        Self {
            simd,
            model,
            work,
            barrels: Barrels::new(model, work, &tiles.culverts),
            tiles,
            constants: Constants::new(model, work.batch.dt_s()),
            sources: Sources::new(model, work),
            ring: Ring::new(block.stride, stages, BAND + LAG * stages),
            special: Special::new(block.stride),
            uniform_n2: line(model.uniform_n2()),
            uniform_rain: line((work.uniform_rain_m_s * work.batch.dt_s()) as f32),
            added: line(0.0),
            unused: Line::new(if model.scenario.soil.is_some() { block.stride } else { 0 }, 0.0),
            own,
            soaked: line(0.0),
            signal: line(0.0),
            soaked_m: vec![0.0; block.stride],
        }
    }

    /// Takes the steps, and brings the tally up to date. After each, `watch` gets the step's place among them, a row
    /// of the block's own, and that row's depths.
    #[inline(always)]
    pub fn run(mut self, mut watch: impl FnMut(usize, usize, &[f32])) {
        let (block, last) = (self.work.block, self.work.steps.len());
        let own_rows = ground::own_rows(&block);
        for band in (0..self.work.spans.len() + LAG * last).step_by(BAND) {
            for stage in 0..=last {
                let needed = own_rows.start - (last - stage)..own_rows.end + (last - stage);
                let turn = band.saturating_sub(LAG * stage)..(band + BAND).saturating_sub(LAG * stage);
                for row in overlap(&turn, &(needed.start - 1..needed.end)) {
                    self.prefetch(row + LAG * stage + BAND + 1, stage);
                    // A row's south faces need the new depths of the row below.
                    if stage > 0 && !self.work.spans[row + 1].is_empty() {
                        self.update_depths(stage, row + 1);
                        if own_rows.contains(&(row + 1)) {
                            watch(stage - 1, row + 1, &self.tiles.water[line(&block, DEPTH, row + 1)..]);
                        }
                    }
                    if let Some(barrels) = self.barrels.as_mut().filter(|_| stage > 0) {
                        barrels.step(self.work.steps.start + stage - 1, row, row >= needed.start, self.tiles);
                    }
                    if row >= needed.start {
                        self.update_flows(stage, row);
                        self.open(stage, row, row == needed.start);
                    }
                    if row >= needed.start && stage == last {
                        self.keep_velocities(row);
                    }
                }
            }
        }
        if self.work.steps.end == self.work.batch.steps {
            for row in own_rows {
                self.settle(row);
            }
        }
        self.ring.spare();
        self.barrels.iter().for_each(|barrels| barrels.finish(&mut self.tiles.culverts));
        let (tally, own) = (&mut *self.tiles.tally, ground::own_cols(&block));
        tally.infiltration_m3 += self.soaked_m[own.clone()].iter().sum::<f64>() * self.model.cell_m2();
        // As bits, a NaN is above every speed.
        let signal = self.signal.part(&own).iter().map(|signal| signal.to_bits()).max().unwrap_or(0);
        tally.signal_m_s = tally.signal_m_s.max(f32::from_bits(signal.min(f32::MAX.to_bits())).into());
    }

    /// Asks for one line of a row that the first stage will soon need from memory. Each stage asks for another line,
    /// which spreads the fetching over the whole task.
    #[inline(always)]
    fn prefetch(&self, row: usize, which: usize) {
        let (block, Some(span)) = (&self.work.block, self.work.spans.get(row).cloned()) else { return };
        match which.checked_sub(LAYERS) {
            None => prefetch(&self.tiles.water[line(block, which, row)..][span]),
            Some(0) => prefetch(&self.tiles.ground.bed[row * block.stride..][span]),
            Some(record @ 1..=4) if ground::own_rows(block).contains(&row) => {
                prefetch(&self.tiles.records[records::at(block, record - 1, row, 0)..][span]);
            }
            Some(_) => {}
        }
    }

    #[inline(always)]
    fn update_depths(&mut self, stage: usize, row: usize) {
        let (block, span, step) = (&self.work.block, &self.work.spans[row], self.work.steps.start + stage - 1);
        let Tiles { ground, rain, water, records, discharges, tally, .. } = self.tiles;
        let flows = [self.ring.row(stage - 1, row - 1), self.ring.row(stage - 1, row)];
        let (bed, depth) = (&ground.bed[row * block.stride..], &mut water[line(block, DEPTH, row)..]);

        let mut added = &self.uniform_rain;
        let soil = self.model.scenario.soil.as_ref();
        if rain.is_some() || soil.is_some() || !self.work.boundary.fed.row(row).is_empty() {
            let to = self.added.part_mut(span);
            match rain {
                None => to.copy_from_slice(self.uniform_rain.part(span)),
                Some(rain) => {
                    let rates = &rain[row * block.stride..][span.clone()];
                    to.iter_mut().zip(rates).for_each(|(depth, rate)| *depth = rate * self.constants.dt);
                }
            }
            self.sources.pour(step, row, &mut self.added, tally);
            self.barrels.iter_mut().for_each(|barrels| barrels.pour(row, &mut self.added));
            self.sources.hold(step, row, (flows, bed), (depth, &mut self.added), tally);
            if let Some(soil) = soil {
                let (depth, rest) = depth.split_at_mut(block.stride);
                let soaked = if block.layers > LAYERS { &mut rest[span.clone()] } else { self.unused.part_mut(span) };
                let (parameters, depth) = (ground.soil(row * block.stride + span.start), &depth[span.clone()]);
                let (added, taken) = (self.added.part_mut(span), self.soaked.part_mut(span));
                soil::soak(
                    soil.law,
                    self.constants.dt,
                    soil::Cells { flows, parameters, depth, soaked, added, taken },
                    span,
                );
            }
            added = &self.added;
        }

        let (bed, depth) = (&bed[span.start..][..span.len()], &mut depth[span.start..][..span.len()]);
        let cells = mass::Cells { flows, bed, added: added.part(span), depth };
        if !ground::own_rows(block).contains(&row) {
            return mass::update(self.simd, self.constants, cells, None, span);
        }
        let recording = Recording {
            time_s: self.work.batch.time_s(step + 1) as f32,
            records: records::row(block, records, row, span),
            own: self.own.part(span),
            soaked: self.soaked.part_mut(span),
            signal: self.signal.part_mut(span),
        };
        mass::update(self.simd, self.constants, cells, Some(recording), span);
        if self.constants.soak > 0.0 || soil.is_some() {
            let sums = &mut self.soaked_m[span.clone()];
            sums.iter_mut().zip(self.soaked.part(span)).for_each(|(sum, &depth)| *sum += f64::from(depth));
        }
        if let Some(discharges) = discharges.as_mut().filter(|_| !self.work.boundary.sections.row(row).is_empty()) {
            sections::add(self.model, self.work, step, row, flows, discharges);
        }
        for opening in self.work.boundary.openings.row(row).iter().filter(|face| self.own[face.col] > 0.0) {
            let (its_row, col) = opening.face(row);
            let flux = flows[its_row + 1 - row].faces[opening.layer()].flux[col];
            tally.outflow_m3[opening.edge as usize] += f64::from(flux.abs()) * self.model.cell_m2();
        }
    }

    #[inline(always)]
    fn update_flows(&mut self, stage: usize, row: usize) {
        let (simd, constants, block, span) = (self.simd, self.constants, &self.work.block, &self.work.spans[row]);
        let (new, old) = self.ring.step(stage, row);
        new.reuse(span);
        if span.is_empty() {
            return;
        }
        let (water, ground, uniform_n2) = (&*self.tiles.water, self.tiles.ground, self.uniform_n2.part(span));
        let boundary = self.work.boundary;
        if stage > 0 && boundary.weirs.row(row).is_empty() && (row..row + 2).all(|row| boundary.fed.row(row).is_empty())
        {
            // Apart, so that the compiler sees which of each one's slices are the same line.
            let (around, cells) = (Around::east(old, span), beside(block, (ground, uniform_n2), water, U, row, span));
            momentum::step(momentum::Row { simd, constants, around, cells }, &mut new.faces[U], span);
            let (around, cells) = (Around::south(old, span), beside(block, (ground, uniform_n2), water, V, row, span));
            return momentum::step(momentum::Row { simd, constants, around, cells }, &mut new.faces[V], span);
        }
        for layer in [U, V] {
            let cells = beside(block, (ground, uniform_n2), water, layer, row, span);
            if stage == 0 {
                let velocities = &water[line(block, layer, row) + span.start..][..span.len()];
                momentum::resume(simd, constants, cells, velocities, &mut new.faces[layer], span);
            } else {
                let around = if layer == U { Around::east(old, span) } else { Around::south(old, span) };
                let fed = fed_faces(self.work.boundary, layer, row);
                let time_s = self.work.batch.time_s(self.work.steps.start + stage);
                let step = weirs::Step { block, water, flows: old, time_s, spread: constants.spread };
                let limits = weirs::limits(self.work.boundary.weirs.row(row), layer, row, step);
                let faces = momentum::Row { simd, constants, around, cells };
                self.special.step(faces, (fed, limits), &mut new.faces[layer], span);
            }
        }
    }

    /// Sets the flows through the open faces of a row's cells. Nothing needs the north faces of a stage's first row.
    #[inline(always)]
    fn open(&mut self, stage: usize, row: usize, is_first: bool) {
        let block = &self.work.block;
        for opening in self.work.boundary.openings.row(row) {
            let (face, inner_face, inner) = (opening.face(row), opening.inner_face(row), opening.inner(row));
            let depth = |(row, col): (usize, usize)| self.tiles.water[line(block, DEPTH, row) + col];
            if depth((row, opening.col)) <= super::FILM_M || is_first && face.0.min(inner_face.0) < row {
                continue;
            }
            let inner_velocity = self.ring.row(stage, inner_face.0).faces[opening.layer()].velocity[inner_face.1];
            let (velocity, discharge) = opening.flow(depth((row, opening.col)), depth(inner), inner_velocity);
            let faces = &mut self.ring.row_mut(stage, face.0).faces[opening.layer()];
            (faces.velocity[face.1], faces.flux[face.1]) = (velocity, discharge * self.constants.spread);
        }
    }

    #[inline(always)]
    fn keep_velocities(&mut self, row: usize) {
        let (flows, span) = (self.ring.row(self.work.steps.len(), row), &self.work.spans[row]);
        for layer in [U, V] {
            let to = &mut self.tiles.water[line(&self.work.block, layer, row)..][span.clone()];
            to.copy_from_slice(flows.faces[layer].velocity.part(span));
        }
    }

    #[inline(always)]
    fn settle(&mut self, row: usize) {
        let (block, span) = (&self.work.block, &self.work.spans[row]);
        let depth = &mut self.tiles.water[line(block, DEPTH, row)..][span.clone()];
        let records = records::row(block, self.tiles.records, row, span);
        mass::settle(self.simd, self.constants, depth, records, self.own.part(span), self.work.batch.end_s as f32);
    }
}

/// Where a layer's line of a row starts in the water tile.
#[inline(always)]
fn line(block: &Block, layer: usize, row: usize) -> usize {
    row * block.pitch() + layer * block.stride
}

/// Those of a row's east or south faces that have a source on one side.
#[inline(always)]
fn fed_faces(boundary: &Boundary, layer: usize, row: usize) -> impl Iterator<Item = FedFace> + Clone {
    let before = boundary.fed.row(row).iter().map(|&(col, is_held)| FedFace { col, forward: true, is_held });
    let after = boundary.fed.row(row + usize::from(layer == V)).iter().map(move |&(col, is_held)| FedFace {
        col: col.wrapping_sub(usize::from(layer == U)),
        forward: false,
        is_held,
    });
    before.chain(after)
}

/// The cells on both sides of some of a row's east or south faces.
#[inline(always)]
fn beside<'a>(
    block: &Block,
    (ground, uniform_n2): (Ground<'a>, &'a [f32]),
    water: &'a [f32],
    layer: usize,
    row: usize,
    cols: &Range<usize>,
) -> momentum::Cells<'a> {
    let pair = |values: &'a [f32], first: usize, pitch: usize| {
        let apart = if layer == U { 1 } else { pitch };
        [&values[first + cols.start..][..cols.len()], &values[first + apart + cols.start..][..cols.len()]]
    };
    momentum::Cells {
        bed: pair(ground.bed, row * block.stride, block.stride),
        depth: pair(water, line(block, DEPTH, row), block.pitch()),
        n2: if ground.n2.is_empty() { [uniform_n2; 2] } else { pair(ground.n2, row * block.stride, block.stride) },
    }
}
