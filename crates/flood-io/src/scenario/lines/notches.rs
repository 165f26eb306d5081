//! How the ground falls where breaches cut through banks of the terrain.
//!
//! A bank is planed down with its weir's crest, in short stairs. So the ground follows from the time, and from whether
//! the bank was [drowned](super::drowned). No run has to send or save it, and it is the terrain's until the breach begins.

use std::ops::Range;

use super::{Breach, Cutter};
use crate::scenario::Scenario;
use crate::{Cell, Raster, Window};

/// A gradual breach has at most so many stairs.
const STAIRS_MAX: f64 = 200.0;
/// They begin on multiples of this, so that none is a hair away from a snapshot or another breach's.
const STAIR_S: f64 = 0.25;

/// A cell of a notch.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Cut {
    /// Its row and column.
    pub cell: [isize; 2],
    /// The height from which the notch's floor starts to fall, which is not under the cell's.
    pub from_m: f64,
    /// The height that it falls to.
    pub to_m: f64,
}

impl Breach {
    /// When its crest starts to fall, when the ground takes each later stair, and when it has fallen.
    pub fn stairs_s(&self) -> Vec<f64> {
        let Range { start: start_s, end: end_s } = self.fall_s();
        let first_s = (start_s / STAIR_S).round() * STAIR_S;
        let stair_s = ((end_s - start_s) / STAIRS_MAX / STAIR_S).ceil().max(1.0) * STAIR_S;
        let inner = (1..).map(|stair| first_s + f64::from(stair) * stair_s);
        let inner = inner.take_while(|&time_s| !self.bank.is_empty() && time_s < end_s - 0.5 * STAIR_S);
        [start_s].into_iter().chain(inner).chain([end_s]).collect()
    }

    /// The share of its fall that the ground has yet to make in the moments before a time. `None` if it has not begun.
    fn standing(&self, time_s: f64) -> Option<f64> {
        let Range { start: start_s, end: end_s } = self.fall_s();
        if time_s > end_s || end_s == 0.0 {
            return Some(0.0);
        }
        let stairs_s = (time_s > start_s).then(|| self.stairs_s())?;
        let next = stairs_s.partition_point(|&stair_s| stair_s < time_s);
        Some((end_s - 0.5 * (stairs_s[next - 1] + stairs_s[next])) / (end_s - start_s))
    }

    /// The cells of its notch that are in a window, each with its place there.
    fn cuts_in(&self, window: Window) -> impl Iterator<Item = (usize, &Cut)> {
        let first = |row: isize| self.bank.partition_point(|cut| cut.cell[0] < row);
        let cuts = self.bank[first(window.row)..first(window.row_range().end)].iter();
        let place =
            move |[row, col]: [isize; 2]| ((row - window.row) * window.cols as isize + col - window.col) as usize;
        cuts.filter(move |cut| window.col_range().contains(&cut.cell[1])).map(move |cut| (place(cut.cell), cut))
    }

    /// The places in a window that it has cut by a time, each with the greatest height that is left there.
    fn floors(&self, window: Window, time_s: f64) -> impl Iterator<Item = (usize, f64)> {
        let standing = self.cuts_in(window).next().and_then(|_| self.standing(time_s));
        let floor = move |(at, cut): (usize, &Cut)| Some((at, cut.to_m + standing? * (cut.from_m - cut.to_m)));
        self.cuts_in(window).map_while(floor)
    }
}

impl Scenario {
    /// The breaches of all weirs.
    pub fn breaches(&self) -> impl Iterator<Item = &Breach> {
        self.weirs.iter().flat_map(|weir| &weir.breach)
    }

    /// A copy with the notches that an earlier release would have cut in the state that it continues, if those are not its own.
    pub fn as_cut_by(&self, cutter: Cutter) -> Option<Scenario> {
        let mut breaches = self.former_breaches.iter().filter(|it| it.0 == cutter).peekable();
        let mut former = breaches.peek().map(|_| self.clone())?;
        breaches.for_each(|(_, weir, breach)| former.weirs[*weir].breach = Some(breach.clone()));
        former.terrain = former.terrain_at(0.0);
        Some(former)
    }

    /// The places in a window that breaches have cut in the moments before a time, each with a height that the ground
    /// there does not pass. A place comes once for each breach.
    pub fn notch_floors(&self, window: Window, time_s: f64) -> impl Iterator<Item = (usize, f64)> {
        self.breaches().flat_map(move |breach| breach.floors(window, time_s))
    }

    /// The ground in the moments before a time. At time 0 it has the openings that are whole from the start.
    pub fn terrain_at(&self, time_s: f64) -> Raster {
        self.notched(&self.terrain, 1, time_s)
    }

    /// The same of some `ground` that has `side` pixels along each cell.
    pub(in crate::scenario) fn notched(&self, ground: &Raster, side: usize, time_s: f64) -> Raster {
        let breaches = Vec::from_iter(self.breaches().filter(|breach| !breach.bank.is_empty()).cloned());
        if breaches.is_empty() {
            return ground.clone();
        }
        ground.clone().then(move |pixels, heights| {
            let cells = Window::around(pixels.blocks_touched(side, side).map(|(row, col)| Cell { row, col }));
            for (at, floor_m) in breaches.iter().flat_map(|breach| breach.floors(cells, time_s)) {
                let cell =
                    Window::new(cells.row as usize + at / cells.cols, cells.col as usize + at % cells.cols, 1, 1);
                let own = cell.refined(side).overlap(pixels).expect("the cell has some of the pixels");
                pixels
                    .spans(own, pixels.cols)
                    .flatten()
                    .for_each(|at| heights[at] = heights[at].clamp(f64::MIN, floor_m));
            }
            Ok(())
        })
    }
}
