//! What only a whole raster shows: a marker that no other value leads up to, and levels that are given as depths.

use std::sync::OnceLock;

use crate::markers::is_like_a_marker;
use crate::raster::Source;
use crate::{Raster, Result, Window};

/// How many cells show what values a raster has.
const SURVEYED_CELLS_MAX: usize = 4 << 20;
/// From this height on, depths are seldom as great as the ground's height.
const HIGH_GROUND_M: f64 = 10.0;
/// Water that is shallower than this is at a shore.
const SHORE_M: f64 = 0.5;
/// No river's surface is steeper.
const SURFACE_SLOPE_MAX: f64 = 0.02;

/// Tells the markers of missing cells that a layer has not declared from its values.
pub(super) struct Markers {
    raster: Raster,
    source: Source,
    /// The greatest stored number that is like no marker. It is looked for once a cell is like one.
    most: OnceLock<f64>,
}

impl Markers {
    pub fn new(raster: &Raster, source: &Source) -> Markers {
        Markers { raster: raster.clone(), source: source.clone(), most: OnceLock::new() }
    }

    /// Whether a value is stored as a usual marker, and far above all else. That is the same in any unit.
    pub fn is_one(&self, value: f64) -> bool {
        let stored = self.source.stored(value);
        let most = || {
            let mut most = 0f64;
            // A cell that can't be read is refused where it is needed.
            _ = self.raster.any(SURVEYED_CELLS_MAX, |value| {
                let stored = self.source.stored(value);
                most = if self.is_like_one(stored) { most } else { most.max(stored) };
                false
            });
            most
        };
        self.source.is_last_byte(stored) || (self.is_like_one(stored) && stored > 1.5 * *self.most.get_or_init(most))
    }

    fn is_like_one(&self, stored: f64) -> bool {
        stored > 99.5 && (is_like_a_marker(stored) || self.source.may_be_a_gap_of_255(stored))
    }
}

/// A window and one more cell on each side.
fn with_rim(part: Window) -> Window {
    Window { row: part.row - 1, col: part.col - 1, rows: part.rows + 2, cols: part.cols + 2 }
}

/// Where a window's own cells are among those of [`with_rim`].
fn inside_rim(part: Window) -> impl Iterator<Item = usize> {
    (1..=part.rows).flat_map(move |row| (1..=part.cols).map(move |col| row * (part.cols + 2) + col))
}

/// Whether, as depths, they give water with a smooth surface that dry banks hold in.
fn is_held_as_depths(depths: &Raster, terrain: &Raster) -> Result<bool> {
    let (step_max_m, mut has_bank) = (SURFACE_SLOPE_MAX * terrain.grid().cell_m(), false);
    for part in depths.parts(usize::MAX) {
        let (values, heights) = (depths.read(with_rim(part))?, terrain.read(with_rim(part))?);
        for at in inside_rim(part).filter(|&at| values[at] > 0.0 && !heights[at].is_nan()) {
            let beside = [1, part.cols + 2].into_iter().flat_map(|step| [at - step, at + step]);
            for other in beside.filter(|&other| !heights[other].is_nan()) {
                let above_m = values[at] + heights[at] - (values[other] + heights[other]);
                let is_bank = values[other] == 0.0;
                if above_m > if is_bank { 0.1 } else { step_max_m } {
                    return Ok(false);
                }
                has_bank |= is_bank;
            }
        }
    }
    Ok(has_bank)
}

/// Whether `depths` make sense only as levels. All their water is about as deep as its ground is high, or deeper, and
/// as levels they would give both a shore and some water. On low ground, where a test bed may be like that, they are
/// also nowhere shallow, and end just where the ground rises above them. True depths show otherwise at their first shore.
pub(super) fn are_levels(depths: &Raster, terrain: &Raster) -> Result<bool> {
    let (mut has_shore, mut has_water, mut is_low) = (false, false, false);
    let (mut least_wet_m, mut lowest_dry_m) = (f64::INFINITY, f64::INFINITY);
    // The terrain is slow to read, and mostly the first water settles the question.
    let mut dry = Vec::new();
    for part in depths.parts(usize::MAX) {
        let values = depths.read(part)?;
        if values.iter().all(|&value| value == 0.0) {
            dry.push(part);
            continue;
        }
        for (value, height) in values.into_iter().zip(terrain.read(part)?).filter(|(_, height)| !height.is_nan()) {
            // Some programs write the ground's height as the level of a dry cell.
            if value == 0.0 || (value - height).abs() < 1e-3 {
                lowest_dry_m = lowest_dry_m.min(height);
                has_shore |= value > 0.0;
                continue;
            }
            if value < 0.9 * height || value <= SHORE_M {
                return Ok(false);
            }
            least_wet_m = least_wet_m.min(value);
            has_shore |= (value - height).abs() <= SHORE_M;
            has_water |= value - height > SHORE_M;
            is_low |= height < HIGH_GROUND_M;
        }
    }
    for part in dry.into_iter().filter(|_| has_shore && has_water && is_low) {
        lowest_dry_m = terrain.read(part)?.into_iter().fold(lowest_dry_m, f64::min);
    }
    let is_held_by_the_ground = lowest_dry_m.is_finite() && lowest_dry_m >= least_wet_m - 0.1;
    Ok(has_shore && has_water && (!is_low || is_held_by_the_ground) && !is_held_as_depths(depths, terrain)?)
}
