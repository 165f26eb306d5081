//! Finding where sub-grid cells would dam a river or a sea, and the pixels would not.
//!
//! A cell has the water of its lowest pixel's side. So a channel between thin walls is shut wherever the lower land behind
//! those has all of its cells.

use std::cmp::Reverse;
use std::collections::hash_map::Entry;
use std::collections::{BinaryHeap, HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;

use super::places::AWAY;
use super::{Pixels, Subgrid};
use crate::scenario::pools::{self, Pools};
use crate::scenario::{Requirement, Scenario};
use crate::{Cell, Error, Grid, Result, Window};

/// The cells dam a river if it has to rise so much higher in them than on the pixels.
const DAM_M: f64 = 1.0;
/// In large cells it takes this share of their side, since they show any gorge only so well.
const DAM_SHARE: f64 = 0.05;
/// Rivers are followed through so many cells in all, their pools included. As many pixels are searched for a way out of a pool.
const MOST_SEARCHED: usize = 1 << 16;
/// Cells are read in squares of this side.
const SQUARE: isize = 16;

/// The row and the column of a cell, or of a pixel.
type Place = [isize; 2];

/// The ground along some rivers.
struct Course<'a> {
    subgrid: &'a Subgrid,
    /// The heights and the passes of each square, with one more row and column.
    squares: HashMap<Place, [Pixels; 2]>,
    /// The cells from which the way on is known.
    followed: HashSet<Place>,
    /// What is left of those that may be searched.
    cells: Range<usize>,
}

/// The places next to some water, of which the lowest comes first.
struct Shore {
    next: BinaryHeap<(Reverse<i64>, Place)>,
    wet: HashSet<Place>,
}

impl Subgrid {
    /// Water is dammed if it misses over so many cells' worth of pixels.
    pub const DAMMED_CELLS: usize = 4;

    /// How deep it would cover those at least, in cells of a size.
    pub fn dam_m(cell_m: f64) -> f64 {
        (0.5 * DAM_M).max(DAM_SHARE * cell_m)
    }

    /// That the cells of a `grid` leave the way down from each of some open. Each comes with the start of its refusal.
    pub(in crate::scenario) fn open_courses(self, grid: Grid, starts: Vec<(Cell, Error)>) -> Option<Requirement> {
        let error = starts.first()?.1.clone();
        let is_met = move || {
            let (squares, followed) = Default::default();
            let mut course = Course { subgrid: &self, squares, followed, cells: 0..MOST_SEARCHED };
            for (from, error) in &starts {
                let Some((x, y)) = course.false_dam(*from)?.map(|cell| grid.centre(cell)) else { continue };
                return Err(error.clone().and(format_args!(
                    "near x = {x:.1}, y = {y:.1}, where its channel is too narrow to have cells of its own. Give the \
                     terrain a smaller `cell_m`"
                )));
            }
            Ok(true)
        };
        Some(Requirement { is_met: Arc::new(is_met), error })
    }
}

impl Scenario {
    /// The first pixel of much ground that a level would cover well from the `held` cells, and that no water in sub-grid
    /// cells would come near. Ground behind a weir doesn't count.
    pub fn missed_by(&self, level_m: f64, held: &[Cell]) -> Result<Option<Cell>> {
        let (Some(subgrid), grid) = (&self.subgrid, self.terrain.grid()) else { return Ok(None) };
        let (Subgrid { pixels, side, .. }, under_m) = (subgrid, level_m - Subgrid::dam_m(grid.cell_m()));
        let reached = Pools::find(grid, level_m, held.iter().copied(), |cells| subgrid.sills(cells))?.joined_to(held);
        let pixel = |cell: Cell, place: usize| Cell {
            row: cell.row * side + place / side,
            col: cell.col * side + place % side,
        };
        let lowest = |&cell: &Cell| Ok(pixel(cell, Pixels::read(pixels, *side, Window::around([cell]))?.lowest(0)));
        let lowest = held.iter().map(lowest).collect::<Result<Vec<_>>>()?;
        let shut = Vec::from_iter(self.shut_faces(under_m, 0.0).into_iter().flat_map(|(cell, is_south)| {
            let place = move |along| if is_south { (side - 1) * side + along } else { along * side + side - 1 };
            (0..*side).map(move |along| (pixel(cell, place(along)), is_south))
        }));
        let sills = |window| Ok(pools::shutting(&shut, window, pools::sills_of(pixels, window)?));
        let covered = Pools::find(pixels.grid(), under_m, lowest.iter().copied(), sills)?.joined_to(&lowest);
        let mut missed = covered.cells().filter(|pixel| {
            let cell = Cell { row: pixel.row / side, col: pixel.col / side };
            !reached.has(cell) && !pools::around(grid, cell).any(|cell| reached.has(cell))
        });
        Ok(missed.next().filter(|_| missed.nth(Subgrid::DAMMED_CELLS * side * side).is_some()))
    }
}

impl Course<'_> {
    /// The first cell in which the cells would dam the water that runs down from one.
    fn false_dam(&mut self, from: Cell) -> Result<Option<Cell>> {
        let dam_m = DAM_M.max(DAM_SHARE * self.subgrid.pixels.grid().cell_m() * self.subgrid.side as f64) as f32;
        let mut bottom = [from.row as isize, from.col as isize];
        while self.followed.insert(bottom) {
            // The pool that forms there rises until it gets to a lower cell.
            let (pixel, bed_m) = self.lowest(bottom)?;
            let (mut shore, mut level_m, mut lower) = (Shore::at(bottom, bed_m), bed_m, None);
            while let Some((cell, sill_m)) = self.cells.next().and_then(|_| shore.flood()) {
                level_m = level_m.max(sill_m);
                if self.lowest(cell)?.1 < bed_m {
                    lower = Some(cell);
                    break;
                }
                for next in beside(cell) {
                    shore.add(next, self.sill(cell, next)?);
                }
            }
            if level_m > bed_m + dam_m && self.drains(pixel, level_m - dam_m)? {
                return Ok(Some(Cell { row: bottom[0] as usize, col: bottom[1] as usize }));
            }
            let Some(lower) = lower else { return Ok(None) };
            bottom = lower;
        }
        Ok(None)
    }

    /// The heights and the passes of a cell's square, and its place in those.
    fn square(&mut self, cell: Place) -> Result<(&[Pixels; 2], usize)> {
        let ([row, col], side) = (cell.map(|at| at - at.rem_euclid(SQUARE)), SQUARE as usize + 1);
        let (Subgrid { pixels, .. }, cells) = (self.subgrid, Window { row, col, rows: side, cols: side });
        let square = match self.squares.entry([row, col]) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => {
                new.insert([Pixels::read(pixels, self.subgrid.side, cells)?, self.subgrid.passes(cells)?])
            }
        };
        Ok((square, (cell[0] - row) as usize * side + (cell[1] - col) as usize))
    }

    /// A cell's lowest pixel, and its height.
    fn lowest(&mut self, cell: Place) -> Result<(Place, f32)> {
        let side = self.subgrid.side as isize;
        let ([heights, _], at) = self.square(cell)?;
        let place = heights.lowest(at);
        Ok(([cell[0] * side + place as isize / side, cell[1] * side + place as isize % side], heights.of(at)[place]))
    }

    fn sill(&mut self, one: Place, other: Place) -> Result<f32> {
        let ([_, passes], at) = self.square(one.min(other))?;
        Ok(passes.sill(at, one[1] == other[1]))
    }

    fn height(&mut self, pixel: Place) -> Result<f32> {
        let side = self.subgrid.side as isize;
        let ([heights, _], at) = self.square(pixel.map(|at| at.div_euclid(side)))?;
        Ok(heights.of(at)[(pixel[0].rem_euclid(side) * side + pixel[1].rem_euclid(side)) as usize])
    }

    /// Whether water under a level gets from a pixel to a lower one that is far away.
    fn drains(&mut self, from: Place, level_m: f32) -> Result<bool> {
        let (bed_m, away) = (self.height(from)?, AWAY * self.subgrid.side);
        let mut shore = Shore::at(from, bed_m);
        while let Some((pixel, _)) = shore.flood().filter(|it| it.1 < level_m && shore.wet.len() < MOST_SEARCHED) {
            if self.height(pixel)? < bed_m && pixel[0].abs_diff(from[0]).max(pixel[1].abs_diff(from[1])) >= away {
                return Ok(true);
            }
            for next in beside(pixel) {
                shore.add(next, self.height(next)?);
            }
        }
        Ok(false)
    }
}

impl Shore {
    /// Heights are ordered in these steps.
    const STEP_M: f64 = 1e-6;

    fn at(place: Place, height_m: f32) -> Self {
        let mut shore = Self { next: BinaryHeap::new(), wet: HashSet::new() };
        shore.add(place, height_m);
        shore
    }

    /// Adds a place that water gets to from a height, unless that is nodata's.
    fn add(&mut self, place: Place, height_m: f32) {
        if height_m < Pixels::NODATA && !self.wet.contains(&place) {
            self.next.push((Reverse((f64::from(height_m) / Self::STEP_M).round() as i64), place));
        }
    }

    /// Wets the lowest place, and returns it with that height.
    fn flood(&mut self) -> Option<(Place, f32)> {
        let (Reverse(steps), place) =
            std::iter::from_fn(|| self.next.pop()).find(|(_, place)| self.wet.insert(*place))?;
        Some((place, (steps as f64 * Self::STEP_M) as f32))
    }
}

fn beside([row, col]: Place) -> [Place; 4] {
    [[row - 1, col], [row + 1, col], [row, col - 1], [row, col + 1]]
}
