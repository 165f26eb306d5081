//! A first depth means a level over the ground that it came with. These functions take that level to another ground.
//!
//! None of them makes water: a cell or a pixel gets no more than it was given, unless its own ground was lowered.

use std::ops::Range;
use std::sync::Arc;

use crate::{Grid, Raster, Result, Window};

/// Lines of two grids that are within this share of the smaller pixel are one.
const MISS_MAX: f64 = 0.01;
/// A change of the ground is first followed so many cells beyond a window.
const FIRST_REACH: usize = 32;
/// About how many pixels are held at once.
const BAND_PIXELS: usize = 1 << 19;
/// A pixel of depths is levelled over all its cells at once, so it may cover only so many.
pub(super) const CELLS_A_PIXEL_MAX: f64 = (1 << 20) as f64;

/// How the rows or the columns of one grid lie on those of another.
#[derive(Clone, Copy)]
struct Axis {
    origin: f64,
    step: f64,
}

impl Axis {
    /// From the rows of `own` to those of `other`, and likewise for the columns.
    fn both(own: &Grid, other: &Grid) -> [Axis; 2] {
        let axis = |ahead: f64, own: f64, other: f64| Axis { origin: ahead / other, step: own / other };
        [
            axis(other.north - own.north, own.cell_height, other.cell_height),
            axis(own.west - other.west, own.cell_width, other.cell_width),
        ]
    }

    fn line(self, own: isize) -> f64 {
        let at = self.origin + self.step * own as f64;
        if (at - at.round()).abs() <= MISS_MAX * self.step.min(1.0) { at.round() } else { at }
    }

    /// The other's rows that some touch.
    fn under(self, own: Range<isize>) -> Range<isize> {
        self.line(own.start).floor() as isize..self.line(own.end).ceil() as isize
    }

    /// Those that one touches, each with the share of it that is covered.
    fn shares(self, own: isize) -> impl Iterator<Item = (isize, f64)> + Clone {
        let (from, to) = (self.line(own), self.line(own + 1));
        self.under(own..own + 1).map(move |other| (other, to.min((other + 1) as f64) - from.max(other as f64)))
    }
}

/// The other grid's cells that a window touches.
fn under([down, across]: [Axis; 2], window: Window) -> Window {
    let (rows, cols) = (down.under(window.row_range()), across.under(window.col_range()));
    Window { row: rows.start, col: cols.start, rows: rows.len(), cols: cols.len() }
}

/// The places in `within` of the other grid's cells that one cell touches, each with the share of it that is covered.
fn parts([down, across]: [Axis; 2], [row, col]: [isize; 2], within: Window) -> impl Iterator<Item = (usize, f64)> {
    let place = move |row: isize, col: isize| (row - within.row) as usize * within.cols + (col - within.col) as usize;
    down.shares(row)
        .flat_map(move |(row, high)| across.shares(col).map(move |(col, wide)| (place(row, col), high * wide)))
}

fn each_cell(window: Window) -> impl Iterator<Item = [isize; 2]> {
    window.row_range().flat_map(move |row| window.col_range().map(move |col| [row, col]))
}

/// A window in bands of rows, none of which touches very many of the other grid's cells.
fn bands(axes: [Axis; 2], window: Window) -> impl Iterator<Item = Window> {
    let rows = (BAND_PIXELS / under(axes, Window { rows: 1, ..window }).cells()).max(1);
    let band =
        move |first: usize| Window { row: window.row + first as isize, rows: rows.min(window.rows - first), ..window };
    (0..window.rows).step_by(rows).map(band)
}

fn has_water(depths: &[f64]) -> bool {
    depths.iter().any(|&depth| depth > 0.0)
}

/// Whether each cell of a grid is a pixel of another.
pub(super) fn are_pixels(cells: &Grid, pixels: &Grid) -> bool {
    let fits =
        |(axis, count): (Axis, usize)| axis.under(0..count as isize).len() == count && axis.line(0).fract() == 0.0;
    let is_as_large = |axis: Axis| (axis.step - 1.0).abs() < MISS_MAX;
    let axes = Axis::both(cells, pixels);
    axes.into_iter().all(is_as_large) && axes.into_iter().zip([cells.rows, cells.cols]).all(fits)
}

/// The ground that the pixels of a grid came with: the mean height of each, by area.
pub(super) fn ground_of(grid: Grid, heights: &Raster) -> Raster {
    let (axes, heights) = (Axis::both(&grid, heights.grid()), heights.clone());
    Raster::new(grid, Arc::new(heights.crs().clone()), move |window| {
        let mut means = Vec::with_capacity(window.cells());
        for band in bands(axes, window) {
            let within = under(axes, band);
            let values = heights.read(within)?;
            means.extend(each_cell(band).map(|cell| {
                let valid = parts(axes, cell, within).filter(|(at, _)| !values[*at].is_nan());
                let (sum, area) =
                    valid.fold((0.0, 0.0), |(sum, area), (at, share)| (sum + share * values[at], area + share));
                sum / area
            }));
        }
        Ok(means)
    })
}

/// Depths over the `ground` of their own pixels, as depths over the `beds` of another grid.
pub(super) fn regridded(depths: Raster, ground: Raster, beds: &Raster) -> Raster {
    let [down, across] = Axis::both(beds.grid(), depths.grid());
    if down.step * across.step > 1.0 + MISS_MAX {
        beds.derived(move |beds, window| joined(&depths, &ground, beds, window))
    } else {
        beds.derived(move |beds, window| spread(&depths, beds, window))
    }
}

/// In cells that are larger than the pixels, the water has the mean level of the wet ones, as far as it suffices.
fn joined(depths: &Raster, ground: &Raster, beds: &Raster, window: Window) -> Result<Vec<f64>> {
    let (axes, mut joined) = (Axis::both(beds.grid(), depths.grid()), Vec::with_capacity(window.cells()));
    for band in bands(axes, window) {
        let within = under(axes, band);
        let depths = depths.read(within)?;
        if !has_water(&depths) {
            joined.resize(joined.len() + band.cells(), 0.0);
            continue;
        }
        let heights = ground.read(within)?;
        joined.extend(each_cell(band).zip(beds.read(band)?).map(|(cell, bed)| {
            let [mut area, mut wet, mut volume, mut over_bed] = [0.0; 4];
            for (at, share) in parts(axes, cell, within).filter(|(at, _)| !heights[*at].is_nan()) {
                area += share;
                if depths[at] > 0.0 {
                    wet += share;
                    volume += share * depths[at];
                    over_bed += share * (heights[at] - bed + depths[at]);
                }
            }
            if over_bed > 0.0 { (over_bed / wet).min(volume / area) } else { 0.0 }
        }));
    }
    Ok(joined)
}

/// In cells that are no larger than the pixels, the water of each pixel comes to one level over its cells.
fn spread(depths: &Raster, beds: &Raster, window: Window) -> Result<Vec<f64>> {
    let (pixels, axes) =
        (under(Axis::both(beds.grid(), depths.grid()), window), Axis::both(depths.grid(), beds.grid()));
    let (mut spread, mut lowest_first) = (vec![0.0; window.cells()], Vec::new());
    for band in bands(axes, pixels) {
        let depths = depths.read(band)?;
        if !has_water(&depths) {
            continue;
        }
        let within = under(axes, band);
        let heights = beds.read(within)?;
        for (pixel, depth) in each_cell(band).zip(depths).filter(|(_, depth)| *depth > 0.0) {
            lowest_first.clear();
            lowest_first.extend(parts(axes, pixel, within).filter(|(at, _)| !heights[*at].is_nan()));
            lowest_first.sort_by(|(a, _), (b, _)| heights[*a].total_cmp(&heights[*b]));
            let (mut sum, mut area) = (depth * lowest_first.iter().map(|(_, share)| share).sum::<f64>(), 0.0);
            // Spread over any other number of the lowest cells, the water would stand higher.
            let level = lowest_first.iter().fold(f64::INFINITY, |level, &(at, share)| {
                (sum, area) = (sum + share * heights[at], area + share);
                level.min(sum / area)
            });
            for &(at, share) in &lowest_first {
                let (row, col) = (within.row + (at / within.cols) as isize, within.col + (at % within.cols) as isize);
                if window.row_range().contains(&row) && window.col_range().contains(&col) {
                    spread[(row - window.row) as usize * window.cols + (col - window.col) as usize] +=
                        share * (level - heights[at]).max(0.0);
                }
            }
        }
    }
    Ok(spread)
}

/// Depths over the ground `after` a change, such as edits and buildings make.
///
/// They came with the ground `before` it, unless they lie more level over the changed one, as those of an earlier run do.
/// The water at the two ends of each changed run of a row tells which.
pub(super) fn regraded(depths: Raster, before: Raster, after: Raster) -> Raster {
    depths.derived(move |depths, window| {
        let own = depths.read(window)?;
        if !has_water(&own) {
            return Ok(own);
        }
        let mut reach = FIRST_REACH;
        loop {
            let wide = Window { col: window.col - reach as isize, cols: window.cols + 2 * reach, ..window };
            let (mut depths, before, after) = (depths.read(wide)?, before.read(wide)?, after.read(wide)?);
            let rows = depths.chunks_mut(wide.cols).zip(before.chunks(wide.cols).zip(after.chunks(wide.cols)));
            if rows.into_iter().all(|(depths, grounds)| regrade_row(depths, grounds, reach..reach + window.cols)) {
                return Ok(wide.spans(window, wide.cols).flatten().map(|at| depths[at]).collect());
            }
            reach *= 2;
        }
    })
}

/// Fails if a wet run among the `wanted` cells goes on beyond the row.
fn regrade_row(depths: &mut [f64], (before, after): (&[f64], &[f64]), wanted: Range<usize>) -> bool {
    let is_changed = |at: usize| (after[at] - before[at]).abs() > 0.0;
    let mut next = wanted.start;
    while let Some(wet) = (next..wanted.end).find(|&at| is_changed(at) && depths[at] > 0.0) {
        let (Some(west), Some(east)) =
            ((0..wet).rfind(|&at| !is_changed(at)), (wet..depths.len()).find(|&at| !is_changed(at)))
        else {
            return false;
        };
        let is_wet = |at: &usize| depths[*at] > 0.0 && !after[*at].is_nan();
        let ends = || [[west + 1, west], [east - 1, east]].into_iter().filter(|end| end.iter().all(is_wet));
        // A slope of the water's surface gives the two steps opposite signs.
        let step = |ground: &[f64]| {
            ends()
                .map(|[inner, outer]| ground[inner] + depths[inner] - ground[outer] - depths[outer])
                .sum::<f64>()
                .abs()
        };
        if step(before) <= step(after) {
            for at in west + 1..east {
                depths[at] = if depths[at] > 0.0 { (depths[at] + before[at] - after[at]).max(0.0) } else { 0.0 };
            }
        }
        next = east;
    }
    true
}
