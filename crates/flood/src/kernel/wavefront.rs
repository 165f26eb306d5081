//! The order in which a task's rows of patches and its steps are computed.
//!
//! All the steps move down the block together, each one row behind the last, and update the water in place. So a row is
//! fetched from memory once for the whole task, however large the block is. Within a step, the depths catch up, and the
//! faces of the row above then get the flows that they will keep until they are next due.

use std::ops::Range;

use fearless_simd::prelude::*;

use super::bits::{self, Bits};
use super::coming::Coming;
use super::copy::{self, Stored};
use super::depths::{Depths, job};
use super::faces::{self, Due, Faces};
use super::gauges::Traces;
use super::hooks::Hooks;
use super::schedule::{PHASE, Schedule};
use super::sheet::{self, Room, Sheet};
use super::vector::{SIDE, apart};
use super::{Constants, Tiles, Work, effort};
use crate::{GRAVITY, Model, ground};

/// One task on its way down the block. Rows and columns are those of patches.
pub struct Wavefront<'a, 't, 'w, S: Simd> {
    simd: S,
    work: &'a Work<'a>,
    constants: Constants,
    cell_m2: f64,
    tiles: &'a mut Tiles<'t>,
    sheet: Sheet<'a>,
    schedule: Schedule,
    hooks: Hooks<'a, 'w>,
    faces: Faces<S>,
    /// The rows and columns of the tile.
    size: (usize, usize),
    /// Those that are the block's own.
    own: [Range<usize>; 2],
    /// The patches that may change by themselves, or have been due.
    awake: Bits,
    /// Those that have water to flow, a velocity or rain.
    stirring: Bits,
    /// Each step's last row, with the patches that were due there, as bits and as a list.
    above: Bits,
    cols_above: Vec<Vec<u32>>,
    /// When each step starts, and when the last one ends.
    times_s: Vec<f64>,
    coming: Coming,
    /// For each step, whether any were due in the row before that.
    was_busy: Vec<bool>,
    /// Room for a row, as bits and as a list.
    bits: Vec<u64>,
    cols: Vec<u32>,
    /// The bits of the fastest signal, by which a NaN is above every speed.
    signal: u32,
    stored: Stored,
    effort: effort::Count,
}

impl<'a, 't, 'w, S: Simd> Wavefront<'a, 't, 'w, S> {
    /// Prepares the work.
    pub fn new(
        simd: S,
        model: &'a Model,
        work: &'a Work<'a>,
        room: &'a mut Room,
        (tiles, traces): (&'a mut Tiles<'t>, &'a mut Traces<'w>),
    ) -> Self {
        let (block, steps, constants) = (&work.block, work.steps.len(), Constants::new(model, work, tiles));
        let size @ (down, across) = sheet::patches(block);
        Self {
            simd,
            work,
            constants,
            cell_m2: model.cell_m2(),
            hooks: Hooks::new(model, work, constants, (tiles, traces)),
            tiles,
            sheet: Sheet::new(block, S::f32s::LEN, room),
            schedule: Schedule::new(size, steps, constants.pace.slowest),
            faces: Faces::new(simd, across),
            size,
            own: [ground::own_rows(block), ground::own_cols(block)].map(|it| it.start / SIDE..it.end.div_ceil(SIDE)),
            awake: Bits::new(down, across),
            stirring: Bits::new(down, across),
            cols_above: vec![Vec::new(); steps],
            times_s: (work.steps.start..=work.steps.end).map(|step| work.batch.time_s(step)).collect(),
            coming: Coming::default(),
            above: Bits::new(steps, across),
            was_busy: vec![false; steps],
            bits: vec![0; across.div_ceil(64)],
            cols: Vec::with_capacity(across),
            signal: 0,
            stored: Stored::default(),
            effort: effort::Count::default(),
        }
    }

    /// Takes the steps, and brings the tally up to date.
    pub fn run(mut self) {
        let (simd, steps) = (self.simd, self.work.steps.len());
        let needed =
            Vec::from_iter((0..steps).map(|step| self.around((steps.next_multiple_of(PHASE) - step).div_ceil(PHASE))));
        apart!(simd, {
            for front in 0..self.own[0].end + steps + 2 {
                self.start(front);
                self.coming = Coming::new(front + 2, front.saturating_sub(steps));
                for (step, [rows, cols]) in needed.iter().enumerate().take(front) {
                    let row = front - 1 - step;
                    if (rows.start..=rows.end).contains(&row) {
                        self.step(step, row, (row < rows.end).then_some(cols), row > rows.start);
                    }
                }
                if let Some(row) = front.checked_sub(steps + 1) {
                    self.end(row);
                }
            }
        });
        self.hooks.finish(self.tiles);
        let tally = &mut *self.tiles.tally;
        self.effort.report(&self.work.block, steps, tally);
        tally.infiltration_m3 += self.stored.soaked_m.iter().sum::<f64>() * self.cell_m2;
        let [signal_m_s, deepest_m] =
            [self.signal, self.stored.deepest].map(|bits| f64::from(f32::from_bits(bits.min(f32::MAX.to_bits()))));
        tally.signal_m_s = tally.signal_m_s.max(signal_m_s).max((2.0 * GRAVITY * deepest_m).sqrt());
        tally.deepest_m = deepest_m;
    }

    /// The block's own rows and columns, with some rings of patches around them. The tile's outermost are only read.
    fn around(&self, rings: usize) -> [Range<usize>; 2] {
        let grown = |own: &Range<usize>, len: usize| (own.start - rings).max(1)..(own.end + rings).min(len - 1);
        [grown(&self.own[0], self.size.0), grown(&self.own[1], self.size.1)]
    }

    /// Loads the patches of a row that are awake, gives them their fluxes, and judges them.
    #[inline(always)]
    fn start(&mut self, row: usize) {
        let (simd, block, across) = (self.simd, &self.work.block, self.size.1);
        // The first step's patches hear from their neighbours, which need the fluxes through their west and north faces.
        let [rows, cols] = self.around(self.work.steps.len().div_ceil(PHASE) + 1);
        if !(rows.start - 1..rows.end).contains(&row) {
            return;
        }
        copy::scan(simd, &self.constants, (block, self.tiles), row, self.stirring.row_mut(row));
        // A patch's velocities also change the depths to its east and south.
        let (stirring, above) = (self.stirring.row(row), self.stirring.row(row.saturating_sub(1)));
        for (word, awake) in self.awake.row_mut(row).iter_mut().enumerate() {
            *awake = stirring[word] | bits::eastward(stirring, word) | above[word];
        }
        let is_hooked = self.hooks.any_in(row);
        if is_hooked {
            self.hooks.fed(row).filter(|&col| col < across).for_each(|col| self.awake.add(row, col));
        }
        for (word, (bits, awake)) in self.bits.iter_mut().zip(self.awake.row(row)).enumerate() {
            *bits = awake & bits::within(&(cols.start - 1..cols.end), word);
        }
        if self.bits.iter().all(|&bits| bits == 0) {
            return;
        }
        self.load_around(row);
        list(&self.bits, &mut self.cols);
        faces::resume(simd, self.constants.spread, &mut self.sheet, row, &self.cols);
        if row < rows.start {
            return;
        }
        if is_hooked {
            self.hooks.start(row, &mut self.sheet, |col| cols.contains(&col) && self.awake.has(row, col));
            self.hooks.fed(row).filter(|col| cols.contains(col)).for_each(|col| self.schedule.pin(row * across + col));
        }
        let judged = &self.cols[usize::from((self.cols[0] as usize) < cols.start)..];
        let mut depths = Depths { sheet: &mut self.sheet, row, step: 0, time_s: 0.0, poured: &[] };
        depths.update::<S, { job::JUDGE }>(simd, &self.constants, &mut self.schedule, judged, 0..0);
    }

    /// Loads those that are missing of the patches that [`Self::bits`] has in a row, and of their eight neighbours.
    #[inline(always)]
    fn load_around(&mut self, row: usize) {
        let (tiles, across) = ((&self.work.block, &*self.tiles), self.size.1);
        for word in 0..self.bits.len() {
            let needed = bits::widened(&self.bits, word) & bits::within(&(0..across), word);
            for row in row.saturating_sub(1)..row + 2 {
                let loaded = &mut self.sheet.loaded.row_mut(row)[word];
                let missing = needed & !*loaded;
                if missing != 0 {
                    *loaded |= missing;
                    let into = (&mut self.sheet, &mut self.effort);
                    copy::load_patches(self.simd, &self.constants, tiles, into, (row, word, missing));
                }
            }
        }
    }

    /// Brings the depths that are due in some `cols` of a row up to a step, and then finds the flows of the row above.
    #[inline(always)]
    fn step(&mut self, step: usize, row: usize, cols: Option<&Range<usize>>, has_above: bool) {
        self.bits.fill(0);
        if let Some(cols) = cols {
            if step > 0 && step.is_multiple_of(PHASE) {
                self.schedule.enter(row, step);
            }
            self.schedule.due(self.simd, step, (row, cols), &mut self.bits);
        }
        let [is_busy, is_busy_above] = [&self.bits, self.above.row(step)].map(|row| row.iter().any(|&bits| bits != 0));
        list(&self.bits, &mut self.cols);
        if is_busy {
            self.load_around(row);
            self.awake.row_mut(row).iter_mut().zip(&self.bits).for_each(|(awake, due)| *awake |= due);
        }
        if cols.is_some() && (is_busy || is_busy_above || self.hooks.always_in(row)) {
            self.update_depths(step, row);
        }
        if has_above && (is_busy_above || self.was_busy[step] || self.hooks.always_in(row - 1)) {
            self.update_flows(step, row - 1);
        }
        self.above.row_mut(step).copy_from_slice(&self.bits);
        std::mem::swap(&mut self.cols_above[step], &mut self.cols);
        self.was_busy[step] = is_busy_above;
    }

    #[inline(always)]
    fn update_depths(&mut self, step: usize, row: usize) {
        let (simd, is_hooked, own) = (self.simd, self.hooks.any_in(row), self.own_in(row));
        if is_hooked && step > 0 {
            self.hooks.pour(row, step, &mut self.sheet, self.tiles);
        }
        let (constants, schedule, cols) = (&self.constants, &mut self.schedule, &self.cols);
        let time_s = self.times_s[step];
        let mut depths = Depths { sheet: &mut self.sheet, row, step, time_s, poured: &self.hooks.poured };
        const TAKE: u8 = job::CATCH_UP | job::FORESEE;
        self.signal = self.signal.max(match step {
            _ if cols.is_empty() => 0,
            0 => depths.update::<S, { job::FORESEE }>(simd, constants, schedule, cols, own),
            _ if step.is_multiple_of(PHASE) => {
                depths.update::<S, { TAKE | job::JUDGE }>(simd, constants, schedule, cols, own)
            }
            _ => depths.update::<S, TAKE>(simd, constants, schedule, cols, own),
        });
        if step > 0 {
            depths.touch(simd, constants, [&self.bits, self.above.row(step)]);
        }
        if is_hooked {
            self.hooks.read_depths(row, step, &mut self.sheet);
        }
    }

    #[inline(always)]
    fn update_flows(&mut self, step: usize, row: usize) {
        let (is_hooked, own) = (self.hooks.any_in(row), self.own_in(row));
        if is_hooked && step > 0 {
            self.hooks.meter(row, step, &self.sheet, self.tiles);
        }
        let cols = &self.cols_above[step];
        if !cols.is_empty() {
            let hooks = (is_hooked && self.hooks.limits(row)).then_some(&self.hooks);
            let (water, due) = ((&mut self.sheet, &mut self.schedule), Due { row, step, cols });
            let ask = || self.coming.ask(&self.work.block, self.tiles, &self.awake);
            self.faces.update(self.simd, &self.constants, water, due, hooks, ask);
            if !own.is_empty() {
                self.effort.add(row, self.above.row(step), &self.own[1]);
            }
        }
        if is_hooked && (!cols.is_empty() || self.was_busy[step]) {
            self.hooks.open(row, step, &mut self.sheet, &self.schedule);
        }
    }

    /// Brings a row's own patches up to the task's end, and stores them.
    #[inline(always)]
    fn end(&mut self, row: usize) {
        let (simd, Work { block, batch, steps, .. }, own) = (self.simd, self.work, self.own_in(row));
        let (step, time_s) = (steps.len(), batch.time_s(steps.end));
        // A section's face may be the north one of the block's first row.
        if (self.own[0].start..=self.own[0].end).contains(&row) && self.hooks.any_in(row - 1) {
            self.hooks.meter(row - 1, step, &self.sheet, self.tiles);
        }
        if own.is_empty() {
            return;
        }
        let (awake, above) = (self.awake.row(row), self.awake.row(row - 1));
        for (word, bits) in self.bits.iter_mut().enumerate() {
            *bits = (awake[word] | bits::eastward(awake, word) | above[word]) & bits::within(&self.own[1], word);
        }
        let is_hooked = self.hooks.any_in(row);
        if is_hooked {
            self.hooks.pour(row, step, &mut self.sheet, self.tiles);
        }
        list(&self.bits, &mut self.cols);
        if let (Some(&first), Some(&last)) = (self.cols.first(), self.cols.last()) {
            self.effort.end_with(block, row, first as usize..last as usize + 1, self.cols.len());
            let mut depths = Depths { sheet: &mut self.sheet, row, step, time_s, poured: &self.hooks.poured };
            let signal =
                depths.update::<S, { job::CATCH_UP }>(simd, &self.constants, &mut self.schedule, &self.cols, own);
            self.signal = self.signal.max(signal);
            let from = (&self.sheet, &mut self.stored);
            copy::store_patches(simd, &self.constants, (block, self.tiles), from, (row, &self.cols, time_s as f32));
        }
        if is_hooked {
            self.hooks.read_depths(row, step, &mut self.sheet);
        }
    }

    /// The columns of a row that are the block's own.
    #[inline(always)]
    fn own_in(&self, row: usize) -> Range<u32> {
        if self.own[0].contains(&row) { self.own[1].start as u32..self.own[1].end as u32 } else { 0..0 }
    }
}

/// Lists the columns that a row of bits has.
#[inline(always)]
fn list(row: &[u64], cols: &mut Vec<u32>) {
    cols.clear();
    row.iter().enumerate().for_each(|(word, &bits)| cols.extend(bits::cols(word, bits)));
}
