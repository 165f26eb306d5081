//! Measuring the bed's slope: beside one face, and along the valley that leads to an outlet.

use ledgerline::Result;
use ledgerline_flood_io::Cell;

use super::cells::Cells;
use super::compass::{Point, cell_at, centre};

/// How many cells inward the slope beside a face is fitted over. Two would take a sill or noise for the slope.
pub const FITTED_CELLS: usize = 16;
/// A bed that falls or rises by less than this is flat.
pub const FLAT: f64 = 1e-5;
/// From this slope on, a river leaves at about its critical depth, so the exact slope no longer matters.
const STEEP: f64 = 0.005;
/// From this one on, it does so even if bumps have doubled the slope that was measured.
const TORRENT: f64 = 2.0 * STEEP;
/// A floor is even if it [strays](stray) by no more than this.
const EVEN_M: f64 = 0.1;
/// Slopes agree if one is at most this many times the other. Their normal depths then differ by up to a quarter.
const AGREES: f64 = 2.0;
/// A valley is followed for so many cells, or until its floor has risen by [`MOST_RISE_M`].
const MOST_SECTIONS: usize = 256;
const MOST_RISE_M: f64 = 20.0;
/// A floor is ruled if so many sections next to the outlet are within [`RULED`] of their fall from a straight line.
const RULED_SECTIONS: usize = 24;
const RULED: f64 = 0.002;
/// So many sections give a valley's direction at its outlet.
const AIMING_SECTIONS: usize = 48;
/// So many give its mean width and its mean floor there.
const MEAN_SECTIONS: usize = 96;
/// Each section is filled this deep to measure it, for at most [`MOST_ASIDE`] cells to each side of its floor.
pub const FILLED_M: f64 = 1.0;
const MOST_ASIDE: isize = 512;
/// The next section's floor is sought under that water, and so many cells beside it.
const MOST_SHIFT: isize = 3;

/// The least-squares rise from each value to the next.
pub fn fitted(values: &[f64]) -> f64 {
    let offsets = || (0..values.len()).map(|index| index as f64 - (values.len() - 1) as f64 / 2.0);
    let moment: f64 = offsets().zip(values).map(|(offset, value)| offset * (value - values[0])).sum();
    if values.len() < 2 { 0.0 } else { moment / offsets().map(|offset| offset * offset).sum::<f64>() }
}

pub fn mean(values: &[f64]) -> f64 {
    values.iter().sum::<f64>() / values.len() as f64
}

/// How far each value is above the fitted line.
fn residuals(values: &[f64]) -> Vec<f64> {
    let (mean, rise, middle) = (mean(values), fitted(values), (values.len() - 1) as f64 / 2.0);
    values.iter().enumerate().map(|(at, value)| value - mean - rise * (at as f64 - middle)).collect()
}

/// The median of the rises between all pairs of values, which a sill, a pit or an embankment does not move.
pub fn median_rise(values: &[f64]) -> f64 {
    let pairs = (0..values.len()).flat_map(|to| (0..to).map(move |from| (from, to)));
    let mut rises = Vec::from_iter(pairs.map(|(from, to)| (values[to] - values[from]) / (to - from) as f64));
    rises.sort_by(f64::total_cmp);
    rises.get(rises.len() / 2).copied().unwrap_or(0.0)
}

/// How far three quarters of some values stray at most from their median line. An embankment or a scour hole is among the rest.
fn stray(values: &[f64]) -> f64 {
    let ranked = |mut values: Vec<f64>, quarters: usize| {
        let rank = values.len() * quarters / 4;
        *values.select_nth_unstable_by(rank, f64::total_cmp).1
    };
    let rise = median_rise(values);
    let levelled = Vec::from_iter(values.iter().enumerate().map(|(at, value)| value - rise * at as f64));
    let middle = ranked(levelled.clone(), 2);
    ranked(levelled.iter().map(|value| (value - middle).abs()).collect(), 3)
}

/// How a valley runs to its outlet.
pub struct Reach {
    /// The fall of its floor for each metre along it.
    pub slope: f64,
    /// Whether that of the half that is nearer the outlet agrees.
    pub is_steady: bool,
    /// Whether its floor is an even ramp, or so steep that its exact slope can't matter.
    pub is_plain: bool,
    /// The way that it runs there.
    pub downstream: Point,
    /// How far it was followed.
    pub length_m: f64,
    /// The width in cells of a rectangle that holds as much as it does, up to [`FILLED_M`] over its floor.
    pub width: f64,
    /// How far its floor ends above its mean floor, as on the crest of a dune.
    pub crest_m: f64,
}

impl Reach {
    /// Follows the valley inward from its lowest cell on the outline, which faces `outward` there.
    pub fn measure(beds: &Cells<'_>, cell_m: f64, foot: Cell, outward: Point) -> Result<Self> {
        let [floors_m, middles, widths, _] = sections(beds, foot, outward, MOST_SECTIONS)?;
        let first = |values: &[f64], count: usize| values[..count.min(values.len())].to_vec();
        let shift = median_rise(&first(&middles, AIMING_SECTIONS));
        let downstream = (outward - shift * outward.perp()).normalize();
        let slope_of = |rise_m: f64| rise_m / cell_m * downstream.dot(outward);
        let [all, half] = [1, 2].map(|part| slope_of(median_rise(&first(&floors_m, floors_m.len().div_ceil(part)))));
        let ratio = all.clamp(-STEEP, STEEP) / half.clamp(-STEEP, STEEP);
        let agree = all.abs().max(half.abs()) <= FLAT || (1.0 / AGREES..=AGREES).contains(&ratio);
        let last_m = first(&floors_m, RULED_SECTIONS);
        let (rise_m, rough_m) = (fitted(&last_m), residuals(&last_m).into_iter().map(f64::abs).fold(0.0, f64::max));
        let ruled_m = RULED * rise_m.abs() * last_m.len() as f64 + 2.0 * f64::from(f32::EPSILON) * last_m[0].abs();
        // A flat end may be one step of a terrain whose heights are rounded.
        let is_ruled = rough_m <= ruled_m && (slope_of(rise_m) > FLAT || all <= FLAT);
        let (slope, is_steady) = (if is_ruled { slope_of(rise_m) } else { all }, is_ruled || agree);
        let is_plain = is_ruled || agree && stray(&floors_m) <= EVEN_M || all.min(half) >= TORRENT;
        let width = mean(&first(&widths, MEAN_SECTIONS)) * downstream.dot(outward);
        // A change of slope further up makes no crest: that is no higher than the floor is rough near the outlet.
        let crest_m = residuals(&first(&floors_m, MEAN_SECTIONS))[0].clamp(-rough_m, rough_m);
        Ok(Self { slope, is_steady, is_plain, downstream, length_m: floors_m.len() as f64 * cell_m, width, crest_m })
    }
}

/// How a valley runs away from an inflow.
#[derive(Clone, Copy)]
pub struct Entry {
    /// The fall of its floor for each metre along it.
    pub slope: f64,
    /// The way that it runs.
    pub downstream: Point,
}

impl Entry {
    /// Follows it from its lowest cell, in about the way `onward`. There is none if the ground falls to a side of the grid.
    pub fn measure(beds: &Cells<'_>, cell_m: f64, foot: Cell, onward: Point) -> Result<Option<Self>> {
        let [floors_m, middles, _, banked] = sections(beds, foot, -onward, AIMING_SECTIONS)?;
        let downstream = (onward - median_rise(&middles) * onward.perp()).normalize();
        // A pool is no torrent, whatever lies beyond it.
        let rise_m = median_rise(&floors_m).max(median_rise(&floors_m[..FITTED_CELLS.min(floors_m.len())]));
        let slope = -rise_m / cell_m * downstream.dot(onward);
        Ok((mean(&banked) > 0.5).then_some(Self { slope, downstream }))
    }
}

/// The lowest bed of each cross-section, a cell apart, how many cells aside the middle of its water is, and its width.
/// Last comes 1 if that water ends at a bank or at nodata on both sides, and else 0.
fn sections(beds: &Cells<'_>, foot: Cell, outward: Point, most: usize) -> Result<[Vec<f64>; 4]> {
    let (mut floors_m, mut middles, mut widths, mut wet) = (Vec::new(), Vec::new(), Vec::new(), [0, 0]);
    let mut banked = Vec::new();
    while floors_m.len() < most {
        // Each section is sampled a little aside of the last, or all would miscount a diagonal channel alike.
        let inward = floors_m.len() as f64;
        let origin = centre(foot) - outward * inward + outward.perp() * ((0.618 * inward + 0.5).fract() - 0.5);
        let cell = |aside: isize| cell_at(origin + outward.perp() * aside as f64);
        let (mut floor_m, mut lowest) = (f64::INFINITY, 0);
        for aside in wet[0] - MOST_SHIFT..=wet[1] + MOST_SHIFT {
            let bed_m = beds.at(cell(aside))?;
            (floor_m, lowest) = if bed_m < floor_m { (bed_m, aside) } else { (floor_m, lowest) };
        }
        if floor_m.is_infinite() || floors_m.len() >= FITTED_CELLS && floor_m > floors_m[0] + MOST_RISE_M {
            break;
        }
        let (mut area, mut moment) = (FILLED_M, FILLED_M * (centre(cell(lowest)) - centre(foot)));
        wet = [lowest; 2];
        for (end, way) in wet.iter_mut().zip([-1, 1]) {
            while (*end - lowest).abs() < MOST_ASIDE
                && let depth_m = floor_m + FILLED_M - beds.at(cell(*end + way))?
                && depth_m > 0.0
            {
                *end += way;
                (area, moment) = (area + depth_m, moment + depth_m * (centre(cell(*end)) - centre(foot)));
            }
        }
        floors_m.push(floor_m);
        middles.push(outward.perp_dot(moment) / area);
        widths.push(area / FILLED_M);
        let is_bank = |aside: isize| (aside - lowest).abs() <= MOST_ASIDE && beds.is_on_grid(cell(aside));
        banked.push(f64::from(is_bank(wet[0] - 1) && is_bank(wet[1] + 1)));
    }
    Ok([floors_m, middles, widths, banked])
}
