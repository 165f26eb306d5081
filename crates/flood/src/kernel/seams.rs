//! What two bands of a [shared](super::sharing) task tell each other at every step.
//!
//! Each band has a *ghost* of the other's nearest row of patches, which it never computes. Only the line of cells along the
//! seam is kept up to date. One note goes back and forth: north once the lower band has a step's depths, and south once
//! the upper band has used those for its flows.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::{Mutex, MutexGuard, PoisonError};

use super::Constants;
use super::cols::Cols;
use super::hooks::Across;
use super::schedule::Asked;
use super::sheet::Field::{self, Depth, East, EastFlux, Gain, Lead, South, SouthFlux};
use super::sheet::{Extra, Rows};
use super::vector::{Cells, Line, SIDE};

/// What faces read of the row below them, and can change during a task.
const NORTHWARD: [Field; 7] = [East, EastFlux, South, SouthFlux, Depth, Gain, Lead];
/// What depths and faces read of the row above them, likewise.
const SOUTHWARD: [Field; 5] = [East, EastFlux, South, SouthFlux, Depth];

/// The extras that go with [`NORTHWARD`] in a flood.
fn northward_extras(constants: &Constants) -> impl Iterator<Item = Extra> + Clone {
    let all = [
        (Extra::Head, true),
        (Extra::Held, constants.has_levels),
        (Extra::Volume, constants.has_tables),
        (Extra::Narrowness, constants.has_tables),
    ];
    all.into_iter().filter_map(|(extra, is_used)| is_used.then_some(extra))
}

/// The border of two bands.
#[derive(Default)]
pub struct Seam {
    /// How often the note has been passed.
    passes: Apart<AtomicUsize>,
    note: Apart<Mutex<Note>>,
}

/// A band that waits reads one of those over and over, which must not slow the band that writes the other.
#[derive(Default)]
#[repr(align(128))]
struct Apart<T>(T);

/// What a band says of its row at the seam.
#[derive(Default)]
pub struct Note {
    /// The patches that are due. Their neighbours must be loaded.
    pub due: Cols,
    /// What it asks of the row across the seam, if it has just been judged.
    pub asked: Asked,
    /// The patches whose lines it has.
    pub cols: Cols,
    lines: Vec<Line>,
    /// What its hooks add.
    pub hooks: Across,
}

impl Seam {
    /// Whether the note has been passed so many times. The lower band has it first.
    pub fn has_passed(&self, passes: usize) -> bool {
        self.passes.0.load(Acquire) == passes
    }

    /// The note, if it has.
    pub fn note(&self, passes: usize) -> Option<MutexGuard<'_, Note>> {
        self.has_passed(passes).then(|| self.note.0.lock().unwrap_or_else(PoisonError::into_inner))
    }

    /// Hands it to the other band.
    pub fn pass(&self, note: MutexGuard<'_, Note>, passes: usize) {
        drop(note);
        self.passes.0.store(passes + 1, Release);
    }
}

#[inline(always)]
fn line(cells: &mut Cells, line: usize) -> &mut Line {
    &mut cells.0.as_chunks_mut().0[line]
}

/// Visits the first line of all that goes north, in some patches of a row.
#[inline(always)]
fn northward(constants: &Constants, rows: Rows<'_>, cols: Cols, mut visit: impl FnMut(&mut Line)) {
    for col in cols {
        NORTHWARD.into_iter().for_each(|field| visit(line(&mut rows.here[col][field], 0)));
    }
    for extra in northward_extras(constants) {
        cols.for_each(|col| visit(line(&mut rows.extras[col][extra], 0)));
    }
}

/// Likewise the last line of all that goes south.
#[inline(always)]
fn southward(rows: Rows<'_>, cols: Cols, mut visit: impl FnMut(&mut Line)) {
    for col in cols {
        SOUTHWARD.into_iter().for_each(|field| visit(line(&mut rows.here[col][field], SIDE - 1)));
    }
}

impl Note {
    /// Takes the lines of some patches in the lower band's first row.
    pub fn put_northward(&mut self, constants: &Constants, rows: Rows<'_>, cols: Cols) {
        let mut room = self.room(cols, NORTHWARD.len() + northward_extras(constants).count());
        northward(constants, rows, cols, |line| *room.next().expect("there is room") = *line);
    }

    /// Gives them to the ghost of that row, in which those patches are loaded.
    pub fn take_northward(&self, constants: &Constants, rows: Rows<'_>) {
        let mut lines = self.lines.iter();
        northward(constants, rows, self.cols, |line| *line = *lines.next().expect("it was put in"));
    }

    /// The same for the upper band's last row.
    pub fn put_southward(&mut self, rows: Rows<'_>, cols: Cols) {
        let mut room = self.room(cols, SOUTHWARD.len());
        southward(rows, cols, |line| *room.next().expect("there is room") = *line);
    }

    /// Likewise.
    pub fn take_southward(&self, rows: Rows<'_>) {
        let mut lines = self.lines.iter();
        southward(rows, self.cols, |line| *line = *lines.next().expect("it was put in"));
    }

    fn room(&mut self, cols: Cols, each: usize) -> std::slice::IterMut<'_, Line> {
        self.cols = cols;
        self.lines.resize(self.lines.len().max(cols.number() * each), Line::default());
        self.lines.iter_mut()
    }
}
