//! The order in which a task's rows of patches and its steps are computed.
//!
//! All the steps move down the block together, each one row behind the last, and update the water in place. So a row is
//! fetched from memory once for the whole task, however large the block is. Within a step, the depths catch up, and the
//! faces of the row above then get the flows that they will keep until they are next due. A step that has nothing to do
//! needs no lead over the next, so slow water has only half as many rows on their way.
//!
//! A band of a [shared](super::sharing) task does the same things in [another order](lockstep).

mod lockstep;

use std::ops::Range;
use std::time::{Duration, Instant};

use fearless_simd::prelude::*;

use super::bands::Bands;
use super::cols::Cols;
use super::coming::Coming;
use super::copy::{self, Inputs};
use super::depths::{Depths, Moment, then};
use super::effort::{Count, LIGHT_IN_A_WHOLE};
use super::faces::{self, Due, Faces};
use super::hooks::Hooks;
use super::schedule::{CYCLE, PHASE, Schedule};
use super::sheet::{self, Sheet};
use super::vector::{SIDE, apart};
use super::wholes::Wholes;
use super::{Constants, Tiles, Work, records, resting, storage};
use crate::{Model, ground};
pub use lockstep::Place;

/// A step of a row costs as much as this many patches, beside its own.
const COST_OF_A_ROW: u32 = 3;

/// One task on its way down the block, or down a band of it. Rows and columns are those of patches.
pub struct Wavefront<'a, 't, 'w, S: Simd> {
    simd: S,
    work: &'a Work<'a>,
    constants: &'a Constants,
    model: &'a Model,
    /// The water and the records.
    bands: Bands<'a>,
    /// The other tiles.
    tiles: &'a mut Tiles<'t>,
    sheet: Sheet,
    schedule: Schedule,
    hooks: Hooks<'a, 'w>,
    depths: Depths<'a, S>,
    faces: Faces<'a>,
    /// The columns that are the block's own.
    own_cols: Range<usize>,
    place: Place<'a>,
    /// What each row has cost so far.
    costs: Vec<u32>,
    /// How long they have all taken.
    busy: Duration,
    /// For each row, the patches that may change by themselves, or have been due.
    awake: Vec<Cols>,
    /// For each row, those that only soak.
    soaking: Vec<Cols>,
    /// For each row, those that had no flow at the start, and whose faces have stayed shut.
    shut: Vec<Cols>,
    /// Likewise those whose depths nothing has changed.
    still: Vec<Cols>,
    /// Those of the last row started that have water to flow, a velocity or rain.
    stirring: Cols,
    steps: Vec<Step>,
    /// Room for the next list of patches that are due.
    spare: Vec<Due>,
    coming: Coming,
    effort: Count,
}

/// One step on its way.
struct Step {
    /// When it starts.
    time_s: f64,
    /// The patches that were due in its last row, and in the one before.
    due: [Cols; 2],
    /// The first of those, whose faces are next.
    listed: Vec<Due>,
}

impl<'a, 't, 'w, S: Simd> Wavefront<'a, 't, 'w, S> {
    /// Prepares the work. The `tiles` have given their water and records to the `bands`.
    pub fn new(
        simd: S,
        (model, work, constants): (&'a Model, &'a Work<'a>, &'a Constants),
        (bands, tiles): (Bands<'a>, &'a mut Tiles<'t>),
        hooks: Hooks<'a, 'w>,
        place: Place<'a>,
    ) -> Self {
        let (block, (down, across)) = (&work.block, sheet::patches(&work.block));
        let (tables, is_whole) = (tiles.ground.tables, place.north.is_none() && place.south.is_none());
        let wholes = Wholes::new(bands.all.clone(), work.steps.len(), constants.pace.is_raining);
        let step = |step| Step {
            time_s: work.batch.time_s(step),
            due: Default::default(),
            listed: Vec::with_capacity(across),
        };
        Self {
            simd,
            work,
            constants,
            model,
            hooks,
            sheet: if is_whole { Sheet::ring(block) } else { Sheet::of_band(block, bands.all.len()) },
            schedule: Schedule::new(bands.all.clone(), work.steps.len(), constants.pace.slowest),
            bands,
            tiles,
            depths: Depths::new(simd, constants, tables, work.walls, wholes),
            faces: Faces::new(constants, tables, work.walls),
            own_cols: block.halo / SIDE..ground::own_cols(block).end.div_ceil(SIDE),
            place,
            costs: vec![0; down],
            busy: Duration::ZERO,
            awake: vec![Cols::default(); down],
            soaking: vec![Cols::default(); down],
            shut: vec![Cols::default(); down],
            still: vec![Cols::default(); down],
            stirring: Cols::default(),
            steps: work.steps.clone().map(step).collect(),
            spare: Vec::with_capacity(across),
            coming: Coming::default(),
            effort: Count::default(),
        }
    }

    /// Takes the steps of a whole block.
    pub fn run(mut self) -> Count {
        let began = Instant::now();
        self.go_down();
        self.busy = began.elapsed();
        self.finish()
    }

    /// Hands in what it has counted.
    pub fn finish(mut self) -> Count {
        self.sheet.release();
        self.hooks.finish(self.tiles);
        let (Range { start, end }, costs) = (self.bands.own.clone(), &mut self.costs);
        // A ghost is a cost of its seam, which may be elsewhere in the next task.
        let ghosts = [(self.place.north, start - 1), (self.place.south, end)];
        let all = costs.iter().sum();
        ghosts.into_iter().filter(|(seam, _)| seam.is_some()).for_each(|(_, row)| costs[row] = 0);
        costs[start] += costs[..start].iter().sum::<u32>();
        costs[end - 1] += costs[end..].iter().sum::<u32>();
        let rows = (start..end).map(|row| (row, costs[row], self.awake[row]));
        self.work.boundary.row_costs.note(self.steps.len(), rows, self.busy / u32::max(all, 1));
        self.effort.signal_m_s = self.depths.fastest.signal_m_s(self.model.cell_m() / self.work.batch.dt_s());
        self.effort.slowed = self.depths.slowed;
        self.effort
    }

    fn go_down(&mut self) {
        let (simd, steps, judged) = (self.simd, self.steps.len(), self.judged());
        let needed = Vec::from_iter((0..steps).map(|step| self.needed(step)));
        // The next row of each step, and the next to end.
        let (mut next, mut ended) = ([0; CYCLE], 0);
        apart!(simd, {
            for front in 0.. {
                self.sheet.admit(front + 2);
                self.start(front, &judged);
                // The next row is likely to need the same columns as the last.
                let loaded = (front + 2, self.sheet.loaded.get(front + 1).copied().unwrap_or_default());
                let stored = (ended + 1, self.changed(ended + 1));
                self.coming.expect((self.work, self.constants), (&self.bands, self.tiles), loaded, stored);
                // All that comes earlier has been done to the rows before this.
                let mut passed = front + 1;
                for (step, ((rows, cols), row)) in needed.iter().zip(&mut next).enumerate() {
                    while *row < passed {
                        let cols = (*row < rows.end).then_some(*cols);
                        let is_needed = (rows.start..=rows.end).contains(row) && self.is_near_water(*row);
                        if step.is_multiple_of(PHASE)
                            || is_needed && !self.is_idle(step, *row, cols.unwrap_or_default())
                        {
                            if *row + 1 == passed {
                                break;
                            }
                            if is_needed {
                                self.step(step, *row, cols, *row > rows.start);
                            }
                        }
                        *row += 1;
                    }
                    passed = *row;
                }
                // The next row's last step may open a face of this one.
                while ended + 2 < passed {
                    self.end(ended);
                    if ended == self.bands.own.end {
                        return;
                    }
                    self.sheet.dismiss_before(ended);
                    ended += 1;
                }
            }
        });
    }

    /// Whether a step within a phase has nothing to do at a row. That is known once the row has begun the phase.
    #[inline(always)]
    fn is_idle(&mut self, step: usize, row: usize, cols: Cols) -> bool {
        let [above, earlier] = self.steps[step].due;
        !(above | earlier).are_some()
            && (!cols.are_some() || !(self.schedule.due(self.simd, row, step) & cols).are_some())
            && !self.hooks.always_in(row)
            && !self.hooks.always_in(row - 1)
    }

    /// Whether a step may have anything to do at a row. A patch is due only beside one that has been judged, and so is loaded.
    /// The row after the last of those ends the step's flows.
    #[inline(always)]
    fn is_near_water(&self, row: usize) -> bool {
        (self.sheet.loaded[row] | self.sheet.loaded[row - 1]).are_some()
            || self.hooks.any_in(row)
            || self.hooks.any_in(row - 1)
    }

    /// The rows and columns that a step computes.
    fn needed(&self, step: usize) -> (Range<usize>, Cols) {
        self.around(self.steps.len().div_ceil(PHASE) - step / PHASE)
    }

    /// Those that are judged at the start. The first step's patches hear from their neighbours.
    fn judged(&self) -> (Range<usize>, Cols) {
        self.around(self.steps.len().div_ceil(PHASE) + 1)
    }

    /// The columns that may get first fluxes. Patches that are judged need those through their west faces too.
    fn resumable(&self) -> Cols {
        let (_, cols) = self.judged();
        Cols(cols.0 | cols.0 >> 1)
    }

    /// Its own rows and columns, with some rings of patches in the halo. The tile's outermost are only read.
    fn around(&self, rings: usize) -> (Range<usize>, Cols) {
        let grown = |own: &Range<usize>, len: usize| (own.start - rings).max(1)..(own.end + rings).min(len - 1);
        let (own, rows) = (&self.bands.own, grown(&self.bands.own, self.awake.len()));
        let start = if self.place.north.is_some() { own.start } else { rows.start };
        let end = if self.place.south.is_some() { own.end } else { rows.end };
        (start..end, Cols::within(grown(&self.own_cols, self.sheet.across())))
    }

    /// Finds the patches of a row that may change by themselves.
    #[inline(always)]
    fn scan(&self, row: usize) -> resting::Found {
        let (inputs, bands) = (Inputs::of(&self.work.block, self.tiles, row), &self.bands);
        resting::scan(self.simd, self.constants, (&inputs, self.steps.len()), [bands.water(row), bands.records(row)])
    }

    /// Loads the patches of a row that are awake and gives them their fluxes. It judges those within some `rows` and `cols`.
    #[inline(always)]
    fn start(&mut self, row: usize, &(ref rows, cols): &(Range<usize>, Cols)) {
        // Those need the fluxes through their west and north faces too.
        if !(rows.start - 1..rows.end).contains(&row) {
            return;
        }
        let resting::Found { stirring, soaking } = self.scan(row);
        self.soaking[row] = soaking;

        self.costs[row] += COST_OF_A_ROW + (soaking.number() / 2) as u32;
        // A patch's velocities also change the depths to its east and south.
        let (is_hooked, above) = (self.hooks.any_in(row), std::mem::replace(&mut self.stirring, stirring));
        let fed = if is_hooked { self.hooks.fed(row) } else { Cols::default() };
        self.awake[row] = stirring | stirring.eastward() | above | fed;
        if !self.constants.has_tables {
            self.shut[row] = cols - stirring;
        }
        if self.constants.keeps_dry_ground() {
            self.still[row] = cols - stirring - fed;
        }
        let (judged, resumed) = (self.awake[row] & cols, self.awake[row] & Cols(cols.0 | cols.0 >> 1));
        if !resumed.are_some() {
            return;
        }
        self.load_around(row, resumed);
        self.faces.resume(self.simd, &mut self.sheet.rows(row), (row, resumed));
        if row < rows.start {
            return;
        }
        if is_hooked {
            self.hooks.start(row, &mut self.sheet, judged);
            let limited = self.hooks.limited(row);
            self.depths.wholes.bar(row, limited);
            // Their laws were made for the true waves' steps.
            self.depths.wholes.keep_waves(row, limited | self.hooks.opened(row));
            (fed & cols).for_each(|col| self.schedule.pin(row, col));
        }
        let now = Moment { row, step: 0, time_s: self.steps[0].time_s, poured: &[], own: self.own_in(row) };
        self.depths.start(&mut self.sheet.rows(row), judged, &now, &mut self.schedule);
    }

    /// Loads those that are missing of some patches in a row, and of their eight neighbours.
    #[inline(always)]
    fn load_around(&mut self, row: usize, cols: Cols) {
        for row in row.saturating_sub(1).max(self.bands.all.start)..self.bands.all.end.min(row + 2) {
            self.load(row, cols.widened());
        }
    }

    /// Loads those that are missing of some patches in a row.
    #[inline(always)]
    fn load(&mut self, row: usize, cols: Cols) {
        let (loaded, missing) = (self.sheet.loaded[row], cols - self.sheet.loaded[row]);
        if missing.are_some() {
            self.sheet.loaded[row] |= missing;
            let into = (self.sheet.rows(row), &mut self.effort);
            let from = (&self.work.block, &*self.tiles, self.bands.water(row));
            copy::load_patches(self.simd, self.constants, from, into, (row, [missing, loaded]));
            self.costs[row] += missing.number() as u32;
            if self.constants.has_trade {
                self.work.trade.load(&mut self.sheet, row, missing);
            }
            if self.tiles.ground.tables.are_some() {
                storage::start(self.simd, &self.tiles.ground.tables, self.sheet.rows(row), (row, missing));
            }
        }
    }

    /// Brings the depths that are due in some `cols` of a row up to a step, and then finds the flows of the row above.
    #[inline(always)]
    fn step(&mut self, step: usize, row: usize, cols: Option<Cols>, has_above: bool) {
        let ([above, earlier], mut due) = (self.steps[step].due, Cols::default());
        if let Some(cols) = cols {
            due = self.schedule.due(self.simd, row, step) & cols;
            if (due - self.awake[row]).are_some() {
                self.load_around(row, due);
                self.awake[row] |= due;
            }
            if (due | above).are_some() || self.hooks.always_in(row) {
                self.update_depths(step, row, [due, above]);
            }
        }
        // A ghost gets its heads in a note. The band that sends those can't tell which are needed.
        if row < self.bands.own.end || self.place.south.is_none() {
            let north = if self.follows_a_seam(row) { above } else { self.depths.wholes.with_heads(row - 1, above) };
            self.depths.find_heads(&mut self.sheet, row, [due, north], &self.schedule);
        }
        if has_above && ((above | earlier).are_some() || self.hooks.always_in(row - 1)) {
            self.update_flows(step, row - 1);
        }
        self.steps[step].due = [due, above];
        if due.are_some() {
            std::mem::swap(&mut self.steps[step].listed, &mut self.spare);
        }
    }

    #[inline(always)]
    fn update_depths(&mut self, step: usize, row: usize, [due, above]: [Cols; 2]) {
        let (is_hooked, own) = (self.hooks.any_in(row), self.own_in(row));
        if is_hooked && step > 0 {
            self.hooks.pour(row, step, &mut self.sheet, self.tiles);
        }
        let (depths, rows, schedule) = (&mut self.depths, &mut self.sheet.rows(row), &mut self.schedule);
        let now = Moment { row, step, time_s: self.steps[step].time_s, poured: &self.hooks.poured, own };
        let mut whole = due;
        if due.are_some() {
            whole = apart!(self.simd, depths.step(rows, (due, &mut self.still[row]), &now, schedule));
        }
        if step > 0 {
            depths.touch(rows, [due, above], &now);
        }
        self.spare.resize(self.spare.len().max(due.number()), Due::default());
        faces::list(rows.above, whole, &mut self.spare);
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
        let (&mut Step { due: [due, above], ref mut listed, .. }, mut waits) =
            (&mut self.steps[step], self.schedule.waits(row, step));
        if due.are_some() {
            let hooks = (is_hooked && self.hooks.limits(row)).then_some(&self.hooks);
            let (simd, lightly, tried) = (self.simd, self.depths.wholes.of(row), due & self.shut[row]);
            let mut whole = due - lightly.light;
            if tried.are_some() {
                let (rows, listed) = (&mut self.sheet.rows(row), &mut listed[..whole.number()]);
                let shut = apart!(simd, faces::shut::pass_over(simd, rows.even(), &mut waits, tried, listed));
                (whole, self.shut[row]) = (whole - shut, self.shut[row] - (tried - shut));
            }
            let (water, whole) = ((&mut self.sheet, &mut waits), &listed[..whole.number()]);
            self.faces.update(self.simd, water, (row, step, whole, lightly), hooks, || self.coming.take_turn());
            self.costs[row] += (whole.len() + lightly.light.number() / LIGHT_IN_A_WHOLE) as u32 + COST_OF_A_ROW;
            let own = Cols::within(own);
            self.effort.add(row, due & own);
            self.effort.light += (lightly.light & own).number();
        }
        // The first row after a seam has to wait for the flows of the row above.
        if is_hooked && !self.follows_a_seam(row) {
            self.open(step, row, [due, above]);
        }
    }

    /// Finds the flows through a row's open faces, given the patches that were `due` in it and in the row `above`.
    #[inline(always)]
    fn open(&mut self, step: usize, row: usize, [due, above]: [Cols; 2]) {
        if self.hooks.any_in(row) && (due | above).are_some() {
            let waits = self.schedule.waits(row, step);
            self.hooks.open((row, step), &mut self.sheet, [due, above], |col| waits.of(col));
        }
    }

    #[inline(always)]
    fn follows_a_seam(&self, row: usize) -> bool {
        row == self.bands.own.start && self.place.north.is_some()
    }

    /// Brings a row's own patches up to the task's end, and stores them.
    #[inline(always)]
    fn end(&mut self, row: usize) {
        let (Work { block, batch, steps, .. }, own) = (self.work, self.own_in(row));
        let (step, time_s) = (steps.len(), batch.time_s(steps.end));
        // A section's face may be the north one of the block's first row.
        if (self.bands.own.start..=self.bands.own.end).contains(&row)
            && self.hooks.any_in(row - 1)
            && !self.follows_a_seam(row)
        {
            self.hooks.meter(row - 1, step, &self.sheet, self.tiles);
        }
        if own.is_empty() {
            return;
        }
        let (is_hooked, cols) = (self.hooks.any_in(row), self.changed(row));
        if is_hooked {
            self.hooks.pour(row, step, &mut self.sheet, self.tiles);
        }
        let soaking = (self.soaking[row] & Cols::within(own.clone())) - cols;
        let mut resting = Cols::within(own.clone()) - cols;
        if (cols | soaking).are_some() {
            self.effort.end_with(block, row, [cols, soaking]);
        }
        if soaking.are_some() {
            let tiles =
                (&Inputs::of(block, self.tiles, row), self.bands.both_mut(row), &mut self.tiles.moved.soaked_m3);
            let (deepest, restless) = resting::soak(self.simd, self.constants, tiles, (soaking, step, time_s));
            (self.effort.deepest, resting) = (self.effort.deepest.max(deepest), resting - restless);
        }
        records::set_resting(self.bands.both_mut(row)[1], resting);
        if cols.are_some() {
            let (rows, now) =
                (&mut self.sheet.rows(row), Moment { row, step, time_s, poured: &self.hooks.poured, own });
            self.depths.catch_up::<{ then::END }>(rows, cols, &now, &mut self.schedule);
            if self.tiles.ground.tables.are_some() {
                let tiles = (block, &self.tiles.ground.tables, self.bands.records(row));
                storage::end(self.simd, self.constants, tiles, rows, (row, cols));
            }
            let to = (block, self.bands.both_mut(row), &mut *self.tiles.moved);
            let deepest = copy::store_patches(self.simd, self.constants, to, rows, (cols, time_s as f32));
            self.effort.deepest = self.effort.deepest.max(deepest);
        }
        if is_hooked {
            self.hooks.read_depths(row, step, &mut self.sheet);
        }
    }

    /// The block's own patches in a row whose water may have changed.
    #[inline(always)]
    fn changed(&self, row: usize) -> Cols {
        if !self.bands.own.contains(&row) {
            return Cols::default();
        }
        (self.awake[row] | self.awake[row].eastward() | self.awake[row - 1]) & Cols::within(self.own_cols.clone())
    }

    /// The columns of a row that are the block's own.
    #[inline(always)]
    fn own_in(&self, row: usize) -> Range<usize> {
        if self.bands.own.contains(&row) { self.own_cols.clone() } else { 0..0 }
    }
}
