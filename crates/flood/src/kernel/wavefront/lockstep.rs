//! The order of the work in a band that has [seams](crate::kernel::seams) with others.
//!
//! It goes through *stages*: the task's start, each step, and its end. In each it takes the note from the north, finds its
//! first row's depths and answers. Then it goes down its rows, so the notes have that long to travel. Last it takes the note
//! from the south, finds its last row's flows and answers. Every patch sees just what it would in one wavefront.

use std::ops::Range;
use std::time::Instant;

use fearless_simd::prelude::*;
use ledgerline::Advance;

use super::Wavefront;
use crate::kernel::cols::Cols;
use crate::kernel::schedule::PHASE;
use crate::kernel::seams::{Note, Seam};
use crate::kernel::vector::apart;

/// A band's seams, and how far it has come.
#[derive(Default)]
pub struct Place<'a> {
    /// Without one, it has the block's halo there.
    pub north: Option<&'a Seam>,
    /// Likewise.
    pub south: Option<&'a Seam>,
    /// The stages that it has ended.
    stage: usize,
    /// Whether all that is left of the next needs the note from the south.
    has_begun: bool,
    /// The patches that were last due in its first row, and in the row above.
    first_due: [Cols; 2],
}

/// See the module.
#[derive(Clone, Copy)]
enum Stage {
    Start,
    Step(usize),
    End,
}

impl Stage {
    /// The phase whose levels a row asks of its neighbours in it, if any.
    fn asks_for(self) -> Option<usize> {
        match self {
            Self::Start => Some(0),
            Self::Step(step) if step > 0 && step.is_multiple_of(PHASE) => Some(step / PHASE + 1),
            _ => None,
        }
    }
}

impl<'a> Place<'a> {
    /// Before the first stage.
    pub fn between(north: Option<&'a Seam>, south: Option<&'a Seam>) -> Self {
        Self { north, south, ..Self::default() }
    }
}

impl<S: Simd> Wavefront<'_, '_, '_, S> {
    /// Goes on until it needs a note that has not come.
    pub fn go_on(&mut self) -> Advance {
        let (seam, passes) = (if self.place.has_begun { self.place.south } else { self.place.north }, self.passes());
        if seam.is_some_and(|seam| !seam.has_passed(passes)) {
            return Advance::Stuck;
        }
        let began = Instant::now();
        let advance = self.take_stages();
        self.busy += began.elapsed();
        advance
    }

    /// How often the note that it needs next has been passed by then.
    fn passes(&self) -> usize {
        2 * self.place.stage + usize::from(self.place.has_begun)
    }

    fn take_stages(&mut self) -> Advance {
        loop {
            let (stage, passes) = (self.stage(self.place.stage), self.passes());
            if !self.place.has_begun {
                let mut rows = self.rows_of(stage);
                // Other cores' caches are likely to have the tiles, and a band may have no more rows than these.
                match stage {
                    Stage::Start => (rows.start.max(1)..rows.start + 3).for_each(|row| self.expect_loading(row)),
                    Stage::End => (rows.start..rows.start + 2).for_each(|row| self.expect_storing(row)),
                    Stage::Step(_) => {}
                }
                if self.place.south.is_some() {
                    // The last row's south faces have to be known before it is stored.
                    rows.end = self.bands.own.end - usize::from(matches!(stage, Stage::End));
                }
                if let Some(seam) = self.place.north {
                    let Some(mut note) = seam.note(passes) else { return Advance::Moved };
                    self.answer_north(stage, &mut note);
                    seam.pass(note, passes);
                    rows.start = self.bands.own.start + usize::from(!matches!(stage, Stage::End));
                }
                self.take_rows(stage, rows);
                self.place.has_begun = true;
                continue;
            }
            if let Some(seam) = self.place.south {
                let Some(mut note) = seam.note(passes) else { return Advance::Moved };
                self.answer_south(stage, &mut note);
                seam.pass(note, passes);
            }
            if matches!(stage, Stage::End) {
                return Advance::Done;
            }
            (self.place.stage, self.place.has_begun) = (self.place.stage + 1, false);
        }
    }

    fn stage(&self, number: usize) -> Stage {
        match number.checked_sub(1) {
            None => Stage::Start,
            Some(step) if step < self.steps.len() => Stage::Step(step),
            Some(_) => Stage::End,
        }
    }

    /// The rows that a stage visits. A row's flows are found, and its sections read, on the visit to the next.
    fn rows_of(&self, stage: Stage) -> Range<usize> {
        match stage {
            Stage::Start => self.judged().0.start - 1..self.judged().0.end,
            Stage::Step(step) => self.needed(step).0.start..self.needed(step).0.end + 1,
            Stage::End => self.bands.own.start..self.bands.own.end + 1,
        }
    }

    /// Takes some rows through a stage.
    fn take_rows(&mut self, stage: Stage, rows: Range<usize>) {
        apart!(
            self.simd,
            match stage {
                Stage::Start => {
                    let judged = self.judged();
                    for row in rows {
                        self.expect_loading(row + 3);
                        self.start(row, &judged);
                    }
                }
                Stage::Step(step) => {
                    let (needed, cols) = self.needed(step);
                    for row in rows {
                        if self.is_near_water(row) {
                            self.step(step, row, (row < needed.end).then_some(cols), row > needed.start);
                        }
                    }
                }
                Stage::End => {
                    for row in rows {
                        self.expect_storing(row + 2);
                        self.end(row);
                    }
                }
            }
        );
    }

    /// Fetches the last row that was expected, and expects another.
    fn expect_loading(&mut self, row: usize) {
        let (loaded, none) = ((row, self.work.boundary.row_costs.likely(row)), (usize::MAX, Cols::default()));
        self.coming.expect((self.work, self.constants), (&self.bands, self.tiles), loaded, none);
    }

    /// Likewise.
    fn expect_storing(&mut self, row: usize) {
        let none = (usize::MAX, Cols::default());
        let stored = if self.bands.own.contains(&row) { (row, self.changed(row)) } else { none };
        self.coming.expect((self.work, self.constants), (&self.bands, self.tiles), none, stored);
    }

    /// Reads the note from the north, finds the first row's depths, and writes the answer.
    fn answer_north(&mut self, stage: Stage, note: &mut Note) {
        let (first, ghost) = (self.bands.own.start, self.bands.own.start - 1);
        let (mut due, mut above) = (Cols::default(), Cols::default());
        if let Some(last) = self.place.stage.checked_sub(1).map(|number| self.stage(number)) {
            above = note.due;
            self.load_beside(ghost, note);
            self.awake[ghost] |= above;
            note.take_southward(self.sheet.rows(ghost));
            last.asks_for().into_iter().for_each(|phase| self.schedule.ask(first, phase, &note.asked));
            if let Stage::Step(step) = last {
                self.hooks.take_southward(first, &self.sheet, &note.hooks);
                self.open(step, first, self.place.first_due);
            }
        }
        match stage {
            Stage::Start => {
                // It finds the ghost's first fluxes itself, and so need not wait.
                self.stirring = self.scan(ghost - 1).stirring;
                self.take_rows(stage, ghost..first + 1);
                due = self.awake[first] & self.resumable();
            }
            Stage::Step(step) => {
                self.steps[step].due[0] = above;
                self.take_rows(stage, first..first + 1);
                self.place.first_due = self.steps[step].due;
                due = self.steps[step].due[0];
            }
            Stage::End => {}
        }
        note.due = due;
        let read = above.widened() & self.sheet.loaded[first];
        note.put_northward(self.constants, self.sheet.rows(first), read);
        stage.asks_for().into_iter().for_each(|phase| note.asked = self.schedule.asked(ghost, phase));
        self.hooks.put_northward(first, &self.sheet, &mut note.hooks);
    }

    /// Reads the note from the south, finds the last row's flows, and writes the answer.
    fn answer_south(&mut self, stage: Stage, note: &mut Note) {
        let (last, ghost) = (self.bands.own.end - 1, self.bands.own.end);
        self.load_beside(ghost, note);
        note.take_northward(self.constants, self.sheet.rows(ghost));
        stage.asks_for().into_iter().for_each(|phase| self.schedule.ask(last, phase, &note.asked));
        self.hooks.take_northward(ghost, &mut self.sheet, &note.hooks);
        let changed = match stage {
            Stage::Start if self.hooks.any_in(last) => self.awake[last].widened(),
            Stage::Start => Cols::default(),
            Stage::Step(step) => {
                let [due, above] = self.steps[step].due;
                self.hooks.put_southward((ghost, step), &mut note.hooks);
                self.take_rows(stage, ghost..ghost + 1);
                // Without hooks, no face changes but those that were due. The row below looks at depths only for an opening.
                if self.hooks.any_in(last) || self.hooks.any_in(ghost) { due.widened() | above } else { due }
            }
            Stage::End => return self.take_rows(stage, last..ghost + 1),
        };
        let next = self.place.stage;
        note.due = Cols::default();
        if next < self.steps.len() {
            note.due = apart!(self.simd, self.schedule.due(self.simd, last, next)) & self.needed(next).1;
        }
        let changed = changed & self.sheet.loaded[last];
        note.put_southward(self.sheet.rows(last), changed);
        stage.asks_for().into_iter().for_each(|phase| note.asked = self.schedule.asked(ghost, phase));
    }

    /// Loads what a note about a ghost needs.
    fn load_beside(&mut self, ghost: usize, note: &Note) {
        apart!(self.simd, {
            self.load_around(ghost, note.due);
            self.load(ghost, note.cols);
        });
    }
}
