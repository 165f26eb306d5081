//! The course of a valley that meets an edge at a slant.
//!
//! A row that crosses such a valley falls down one bank and climbs the other, so its slope is not the river's. But
//! the level at which a cross-section holds a given area is the same however the section is shifted.

use ledgerline::Result;
use ledgerline_flood_io::{Cell, Edge, Raster, Window};
use serde::{Deserialize, Serialize};

use super::{fitted_slope, is_row, outward, sure_slope};

/// How many cross-sections inward a course is fitted over, and the fewest that will do.
const SECTIONS: [usize; 2] = [48, 12];
/// The first is filled this deep.
const FILLED_M: f64 = 1.0;
/// No section's bed is sought further than this many cells from the last one's water.
const MOST_SHIFT: usize = 3;
/// Nor do the sections reach further to each side.
const MOST_ASIDE: usize = 1024;
/// A valley that shifts by less in each cell inward is square to its edge.
const SQUARE: f64 = 0.01;

/// Where a valley runs.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Course {
    /// Its fall for each metre towards the edge, unless it is too uneven to show one.
    pub fall: Option<f64>,
    /// The cosine of its angle from square.
    pub cos: f64,
}

/// The water in one line of beds.
struct Section {
    /// The first and last of its places.
    ends: [usize; 2],
    /// Its area over the side of a cell.
    area_m: f64,
    /// The place of that area's middle.
    middle: f64,
}

impl Section {
    /// That which stands around a place up to a level.
    fn at(beds: &[f64], place: usize, level_m: f64) -> Self {
        let is_wet = |at: &usize| beds[*at] < level_m;
        let first = (0..place).rev().take_while(is_wet).last().unwrap_or(place);
        let last = (place + 1..beds.len()).take_while(is_wet).last().unwrap_or(place);
        let area_m: f64 = (first..=last).map(|at| level_m - beds[at]).sum();
        let moment: f64 = (first..=last).map(|at| at as f64 * (level_m - beds[at])).sum();
        Self { ends: [first, last], area_m, middle: moment / area_m }
    }

    /// The level at which it has an area.
    fn level_m(beds: &[f64], place: usize, area_m: f64) -> f64 {
        let (mut low_m, mut high_m) = (beds[place], beds[place] + area_m);
        for _ in 0..40 {
            let level_m = low_m.midpoint(high_m);
            *if Self::at(beds, place, level_m).area_m < area_m { &mut low_m } else { &mut high_m } = level_m;
        }
        high_m
    }

    /// Whether it has a bank on each side, and not the end of the terrain.
    fn is_whole(&self, beds: &[f64]) -> bool {
        [self.ends[0].wrapping_sub(1), self.ends[1] + 1].iter().all(|&at| beds.get(at).is_some_and(|bed| !bed.is_nan()))
    }
}

/// The course of the valley whose lowest cell on an edge is `foot`, unless it is square to that edge or has no banks.
pub fn course(terrain: &Raster, edge: Edge, foot: Cell) -> Result<Option<Course>> {
    // A corner or a margin of nodata may cut the first sections short.
    let ((down, right), lines, width) = (outward(edge), 2 * SECTIONS[0], 2 * MOST_ASIDE + 1);
    let first = |index: usize, outward: isize| match outward {
        0 => index as isize - MOST_ASIDE as isize,
        _ => index as isize - outward.max(0) * (lines as isize - 1),
    };
    let (rows, cols) = if is_row(edge) { (lines, width) } else { (width, lines) };
    let all = terrain.read(Window { row: first(foot.row, down), col: first(foot.col, right), rows, cols })?;
    let (mut near, mut first_m, mut levels_m, mut middles) = ([MOST_ASIDE; 2], None, Vec::new(), Vec::new());
    for inward in 0..lines {
        let line = if down + right < 0 { inward } else { lines - 1 - inward };
        let beds =
            Vec::from_iter((0..width).map(|at| all[if is_row(edge) { line * cols + at } else { at * cols + line }]));
        let places = near[0].saturating_sub(MOST_SHIFT)..beds.len().min(near[1] + 1 + MOST_SHIFT);
        let lowest = places.filter(|&at| !beds[at].is_nan()).min_by(|&a, &b| beds[a].total_cmp(&beds[b]));
        let Some(lowest) = lowest else { break };
        let level_m = first_m.map_or(beds[lowest] + FILLED_M, |area_m| Section::level_m(&beds, lowest, area_m));
        let section = Section::at(&beds, lowest, level_m);
        near = section.ends;
        if section.is_whole(&beds) && levels_m.len() < SECTIONS[0] {
            first_m = first_m.or(Some(section.area_m));
            levels_m.push(level_m);
            middles.push(section.middle);
        } else if first_m.is_some() {
            break;
        }
    }
    let shift = fitted_slope(&middles, 1.0);
    let course = || Course { fall: sure_slope(&levels_m, terrain.grid().cell_m()), cos: 1.0 / libm::hypot(1.0, shift) };
    Ok((middles.len() >= SECTIONS[1] && shift.abs() > SQUARE).then(course))
}
