//! The order in which a task's rows and steps are computed.
//!
//! All the steps move down the block together, each two rows behind the one before it, and update the water in place.
//! So a row is fetched from memory once for the whole task, however large the block is. Rows and columns here are the
//! tile's.

use std::mem::replace;
use std::ops::Range;

use fearless_simd::prelude::*;
use ledgerline::grid::Block;

use super::boundary::Boundary;
use super::limiter::{self, Before, Drafted, Patch};
use super::momentum::{self, Around, Roughness};
use super::rows::{self, Cells, Constants, Faces, Recording};
use super::spans::overlap;
use super::{CARRY, CHUNK, DEPTH, LAYERS, QX, QY, Tiles, records};
use crate::Model;
use crate::clock::{Batch, GRAVITY};

/// A step computes this many rows before the next one takes its turn, so that most of them are still in the L1 cache.
const BAND: usize = 8;
/// The scheme is stable up to a Courant number of √(θ/2). A face's flow depth is capped at this share of that.
const COURANT_SHARE: f64 = 0.94;

#[repr(C, align(64))]
#[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
struct Chunk([f32; CHUNK]);

/// A row of working values, aligned like a tile's, with a spare chunk at each end.
#[derive(Clone)]
struct Line(Vec<Chunk>);

impl Line {
    fn new(block: &Block, value: f32) -> Self {
        Self(vec![Chunk([value; CHUNK]); block.stride / CHUNK + 2])
    }

    /// The values from a column on. With `early`, from the one before it.
    #[inline(always)]
    fn from(&self, col: usize, early: bool) -> &[f32] {
        &bytemuck::cast_slice(&self.0)[CHUNK + col - usize::from(early)..]
    }

    #[inline(always)]
    fn part(&mut self, cols: Range<usize>) -> &mut [f32] {
        &mut bytemuck::cast_slice_mut(&mut self.0)[CHUNK..][cols]
    }

    /// Some columns, and the one before them.
    #[inline(always)]
    fn wide(&mut self, cols: Range<usize>) -> &mut [f32] {
        &mut bytemuck::cast_slice_mut(&mut self.0)[CHUNK + cols.start - 1..CHUNK + cols.end]
    }
}

/// A row's new discharges, which are zero outside `span`.
#[derive(Clone)]
struct Draft {
    qx: Line,
    qy: Line,
    span: Range<usize>,
}

impl Draft {
    /// The faces of its cells from a column on, given their north faces.
    #[inline(always)]
    fn faces<'a>(&'a self, north: &'a [f32], col: usize) -> Faces<'a> {
        Faces { qx_wide: self.qx.from(col, true), north, south: self.qy.from(col, false) }
    }
}

/// One step on its way down the block.
struct Step {
    start_s: f64,
    end_s: f64,
    /// The rows whose depths it computes.
    rows: Range<usize>,
    /// The drafts of its latest even row and odd row.
    drafts: [Draft; 2],
}

/// One task's work.
pub struct Wavefront<'a, 't, S: Simd> {
    simd: S,
    model: &'a Model,
    block: Block,
    tiles: &'a mut Tiles<'t>,
    boundary: &'a Boundary<'a>,
    spans: &'a [Range<usize>],
    batch: Batch,
    constants: Constants,
    uniform_rain: Line,
    /// See [`Before::entry2`]. Between rows it is all zeros.
    entry2: Line,
    /// What soaked away in the current row.
    soaked: Line,
    /// What has soaked away in each of the block's own columns.
    soaked_m: Vec<f64>,
    /// The greatest depth and squared speed in each lane.
    top: [S::f32s; 2],
}

impl<'a, 't, S: Simd> Wavefront<'a, 't, S> {
    /// Prepares to compute the part of each row that `spans` gives.
    #[inline(always)]
    #[allow(clippy::too_many_arguments, reason = "they are the struct's fields")]
    pub fn new(
        simd: S,
        model: &'a Model,
        block: &Block,
        tiles: &'a mut Tiles<'t>,
        boundary: &'a Boundary<'a>,
        spans: &'a [Range<usize>],
        batch: Batch,
        uniform_rain_m_s: f32,
    ) -> Self {
        let (dt_s, cell_m, theta) = (batch.dt_s(), model.cell_m(), model.settings.theta);
        let stable_m_s = COURANT_SHARE * (theta / 2.0).sqrt() * cell_m / dt_s;
        let slow_m_s = limiter::slow_m_s(cell_m);
        let constants = Constants {
            gravity: (GRAVITY * dt_s / cell_m) as f32,
            friction: (GRAVITY * dt_s) as f32,
            spread: (dt_s / cell_m) as f32,
            harmless_m_s: slow_m_s.min(0.99 * cell_m / dt_s) as f32,
            slow2: (slow_m_s * slow_m_s) as f32,
            theta: theta as f32,
            depth_cap: (stable_m_s * stable_m_s / GRAVITY).min(crate::MOST_DEPTH_M) as f32,
            dt: dt_s as f32,
            soak: (model.scenario.infiltration_m_s * dt_s) as f32,
            arrival_depth: model.scenario.arrival_depth_m as f32,
        };
        Self {
            simd,
            model,
            block: *block,
            tiles,
            boundary,
            spans,
            batch,
            constants,
            uniform_rain: Line::new(block, uniform_rain_m_s),
            entry2: Line::new(block, 0.0),
            soaked: Line::new(block, 0.0),
            soaked_m: vec![0.0; records::stride(block)],
            top: [S::f32s::splat(simd, 0.0); 2],
        }
    }

    /// Takes these steps of the batch, and brings the tally up to date.
    #[inline(always)]
    pub fn run(mut self, numbers: Range<usize>) {
        let (block, line) = (self.block, Line::new(&self.block, 0.0));
        let draft = Draft { qx: line.clone(), qy: line, span: 0..0 };
        let step = |number: usize| {
            let needed_later = 2 * (numbers.end - 1 - number);
            Step {
                start_s: self.batch.time_s(number),
                end_s: self.batch.time_s(number + 1),
                rows: block.halo - needed_later..block.halo + block.rows + needed_later,
                drafts: [draft.clone(), draft.clone()],
            }
        };
        let mut steps: Vec<Step> = numbers.clone().map(step).collect();
        for band in (0..self.spans.len() + 2 * steps.len()).step_by(BAND) {
            for (behind, step) in (0..).step_by(2).zip(&mut steps) {
                let rows = band.saturating_sub(behind)..(band + BAND).saturating_sub(behind);
                for row in overlap(&rows, &(step.rows.start - 2..step.rows.end + 1)) {
                    self.prefetch(row + behind + BAND + 2, behind / 2);
                    self.visit(step, row);
                }
            }
        }
        let tally = &mut *self.tiles.tally;
        tally.infiltration_m3 += self.soaked_m.iter().sum::<f64>() * self.model.cell_m2();
        tally.deepest_m = tally.deepest_m.max(self.top[0].reduce_max().into());
        tally.fastest_m_s = tally.fastest_m_s.max(f64::from(self.top[1].reduce_max()).sqrt());
    }

    /// Asks for one line of a row that the first step will soon need from memory. Each step asks for another line, which
    /// spreads the fetching over the whole task.
    #[inline(always)]
    fn prefetch(&mut self, row: usize, line: usize) {
        let (block, Some(span)) = (&self.block, self.spans.get(row).cloned()) else { return };
        match line.checked_sub(LAYERS) {
            None => prefetch(&self.tiles.water[row * block.pitch() + line * block.stride..][span]),
            Some(0) => prefetch(&self.tiles.ground.bed[row * block.stride..][span]),
            Some(record @ (1 | 2)) if self.owns(row, block.halo) => {
                let own = overlap(&span, &(block.halo..block.halo + records::stride(block)));
                if !own.is_empty() {
                    let cols = own.start - block.halo..own.end - block.halo;
                    let peaks = records::row(block, self.tiles.records, row - block.halo, cols);
                    prefetch(if record == 1 { peaks.depth } else { peaks.speed2 });
                }
            }
            Some(_) => {}
        }
    }

    /// Drafts a row's discharges, which is the last thing that the row above it needs to be finished.
    #[inline(always)]
    fn visit(&mut self, step: &mut Step, row: usize) {
        let [even, odd] = &mut step.drafts;
        let (draft, above) = if row.is_multiple_of(2) { (even, odd) } else { (odd, even) };
        self.set_openings(row, row + 2 == step.rows.start);
        self.draft(row, draft, above);
        let row = row - 1;
        if row + 1 >= step.rows.start && !self.spans[row].is_empty() {
            if row >= step.rows.start {
                self.finish(row, above, step.start_s..step.end_s);
            } else {
                // The first row of cells needs its north faces.
                let line = &mut self.tiles.water[row * self.block.pitch() + QY * self.block.stride..];
                line[above.span.clone()].copy_from_slice(above.qy.part(above.span.clone()));
            }
        }
    }

    /// Sets the discharges of the openings that drafting `row` reads, from the depths before the step. A north edge
    /// depends on the row below its own, which the step before has only just finished.
    #[inline(always)]
    fn set_openings(&mut self, row: usize, is_first: bool) {
        let here = self.boundary.openings.row(row).filter(|opening| is_first || opening.is_north());
        for opening in here.chain(self.boundary.openings.row(row + 1).filter(|opening| !opening.is_north())) {
            opening.open(self.model.cell_m() as f32, self.tiles.water);
        }
    }

    #[inline(always)]
    fn draft(&mut self, row: usize, draft: &mut Draft, above: &mut Draft) {
        let span = self.spans[row].clone();
        if draft.span != span {
            let stale = replace(&mut draft.span, span.clone());
            draft.qx.part(stale.clone()).fill(0.0);
            draft.qy.part(stale).fill(0.0);
        }
        if span.is_empty() {
            return;
        }
        let (water, ground, stride) = (&*self.tiles.water, self.tiles.ground, self.block.stride);
        let at = |layer: usize, row: usize| row * self.block.pitch() + layer * stride + span.start;
        let (here, south) = (row * stride + span.start, (row + 1) * stride + span.start);
        let around = Around {
            bed: [&ground.bed[here..], &ground.bed[south..]],
            depth: [&water[at(DEPTH, row)..], &water[at(DEPTH, row + 1)..]],
            qx: [&water[at(QX, row) - 1..], &water[at(QX, row + 1) - 1..]],
            qy: [&water[at(QY, row - 1)..], &water[at(QY, row)..], &water[at(QY, row + 1)..]],
            roughness: match ground.n2 {
                [] => Roughness::Uniform(self.model.uniform_n2()),
                n2 => Roughness::Cells(&n2[here..], &n2[south..]),
            },
        };
        momentum::discharges(
            self.simd,
            self.constants,
            around,
            draft.qx.part(span.clone()),
            draft.qy.part(span.clone()),
        );

        for outlet in self.boundary.outlets(row) {
            let (line, col) = match (outlet.layer, outlet.backward) {
                (QX, backward) => (&mut draft.qx, outlet.col - usize::from(backward)),
                (_, true) => (&mut above.qy, outlet.col),
                (_, false) => (&mut draft.qy, outlet.col),
            };
            line.part(col..col + 1)[0] = water[outlet.face];
        }
        self.limit(row, draft, above);
    }

    /// Makes the outflows of a drafted row's cells final.
    #[inline(always)]
    fn limit(&mut self, row: usize, draft: &mut Draft, above: &mut Draft) {
        let (water, span) = (&*self.tiles.water, draft.span.clone());
        let (pitch, stride) = (self.block.pitch(), self.block.stride);
        for inlet in self.boundary.inlets(row) {
            self.entry2.part(inlet.col..inlet.col + 1)[0] += inlet.entry_speed2(water);
        }
        let layer = |layer: usize| Patch { tile: water, first: row * pitch + layer * stride + span.start, pitch };
        let before = Before {
            bed: Patch { tile: self.tiles.ground.bed, first: row * stride + span.start, pitch: stride },
            depth: layer(DEPTH),
            qx: layer(QX),
            qy: layer(QY),
            entry2: self.entry2.from(span.start, false),
        };
        let qx_wide = draft.qx.wide(span.clone());
        let drafted = Drafted { qx_wide, north: above.qy.part(span.clone()), south: draft.qy.part(span) };
        limiter::limit(self.simd, self.constants, &before, drafted);
        for inlet in self.boundary.inlets(row) {
            self.entry2.part(inlet.col..inlet.col + 1)[0] = 0.0;
        }
    }

    /// Brings a row up to date from its final discharges and its sources.
    #[inline(always)]
    fn finish(&mut self, row: usize, draft: &Draft, time_s: Range<f64>) {
        let (span, block) = (&draft.span, self.block);
        self.pour_inflows(row, &time_s);
        self.impose_levels(row, draft, time_s.end);
        let own = overlap(span, &(block.halo..block.halo + records::stride(&block)));
        if own.is_empty() || !self.owns(row, block.halo) {
            return self.update(row, draft, span.clone(), None);
        }
        self.update(row, draft, own.clone(), Some(time_s.end as f32));
        for halo in [span.start..own.start, own.end..span.end] {
            self.update(row, draft, halo, None);
        }
        if self.constants.soak > 0.0 {
            let sums = &mut self.soaked_m[own.start - block.halo..own.end - block.halo];
            sums.iter_mut().zip(self.soaked.from(own.start, false)).for_each(|(sum, &depth)| *sum += f64::from(depth));
        }
        for outlet in self.boundary.outlets(row) {
            if self.owns(row, outlet.col) {
                let depth_m = f64::from(self.tiles.water[outlet.face].abs()) * f64::from(self.constants.spread);
                self.tiles.tally.outflow_m3 += depth_m * self.model.cell_m2();
            }
        }
    }

    /// Updates some of a row's cells. If they are the block's own, it records them at `time_s`.
    #[inline(always)]
    fn update(&mut self, row: usize, draft: &Draft, cols: Range<usize>, time_s: Option<f32>) {
        let (block, first) = (&self.block, row * self.block.stride + cols.start);
        let (north, [qx, qy, depth, carry]) = split(block, self.tiles.water, row);
        let cells = Cells {
            faces: draft.faces(&north[cols.start..], cols.start),
            bed: &self.tiles.ground.bed[first..],
            rain: self.tiles.rain.map_or(self.uniform_rain.from(cols.start, false), |rain| &rain[first..]),
            water: [&mut qx[cols.start..], &mut qy[cols.start..], &mut depth[cols.clone()], &mut carry[cols.start..]],
            soaked: self.soaked.part(cols.clone()),
        };
        let Some(time_s) = time_s else { return rows::update(self.simd, self.constants, cells, None) };
        let peaks =
            records::row(block, self.tiles.records, row - block.halo, cols.start - block.halo..cols.end - block.halo);
        rows::update(self.simd, self.constants, cells, Some(Recording { time_s, peaks, top: &mut self.top }));
    }

    /// Adds a row's inflows to its carries.
    #[inline(always)]
    fn pour_inflows(&mut self, row: usize, time_s: &Range<f64>) {
        for inflow in self.boundary.inflows.row(row) {
            let m3 = inflow.series.integral(time_s.start, time_s.end);
            split(&self.block, self.tiles.water, row).1[CARRY][inflow.col] += (m3 / self.model.cell_m2()) as f32;
            if self.owns(row, inflow.col) {
                self.tiles.tally.inflow_m3 += m3;
            }
        }
    }

    /// Gives a row's cells on a level boundary their depth at `time_s`, with a carry that cancels the step's change.
    #[inline(always)]
    fn impose_levels(&mut self, row: usize, draft: &Draft, time_s: f64) {
        for level in self.boundary.levels.row(row) {
            let (col, at) = (level.col, row * self.block.stride + level.col);
            let (north, [_, _, depth, carry]) = split(&self.block, self.tiles.water, row);
            let Faces { qx_wide, north, south } = draft.faces(&north[col..], col);
            let rain = self.tiles.rain.map_or(self.uniform_rain.from(col, false)[0], |rain| rain[at]);
            let change =
                ((qx_wide[0] - qx_wide[1]) + (north[0] - south[0])) * self.constants.spread + rain * self.constants.dt;
            let imposed = (level.series.at(time_s) - f64::from(self.tiles.ground.bed[at])).max(0.0) as f32;
            let held = f64::from(replace(&mut depth[col], imposed)) + f64::from(replace(&mut carry[col], -change));
            if self.owns(row, col) {
                let added_m3 = (f64::from(imposed) - f64::from(change) - held) * self.model.cell_m2();
                self.tiles.tally.inflow_m3 += added_m3.max(0.0);
                self.tiles.tally.outflow_m3 -= added_m3.min(0.0);
            }
        }
    }

    fn owns(&self, row: usize, col: usize) -> bool {
        let Block { rows, cols, halo, .. } = self.block;
        (halo..halo + rows).contains(&row) && (halo..halo + cols).contains(&col)
    }
}

/// The southward discharges of the row above a row of a water tile, and the row's own four layers.
#[inline(always)]
fn split<'a>(block: &Block, water: &'a mut [f32], row: usize) -> (&'a [f32], [&'a mut [f32]; LAYERS]) {
    const { assert!(QX == 0 && QY == 1 && DEPTH == 2 && CARRY == 3) };
    let (above, rest) = water[(row - 1) * block.pitch()..].split_at_mut(block.pitch());
    let (qx, rest) = rest.split_at_mut(block.stride);
    let (qy, rest) = rest.split_at_mut(block.stride);
    let (depth, carry) = rest.split_at_mut(block.stride);
    (&above[QY * block.stride..], [qx, qy, depth, carry])
}

/// Starts to bring cells into the L2 cache, on the CPUs where that has been found to pay.
#[inline(always)]
#[allow(unused_variables)]
fn prefetch(cells: &[f32]) {
    #[cfg(target_arch = "x86_64")]
    for chunk in cells.chunks(CHUNK) {
        use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
        // SAFETY: every x86-64 CPU has the instruction, and it changes nothing.
        unsafe { _mm_prefetch::<_MM_HINT_T1>(chunk.as_ptr().cast()) };
    }
}
