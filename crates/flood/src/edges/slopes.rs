//! Measuring the bed's slope: beside one face, and along the valley that leads to an outlet.

use ledgerline::Result;
use ledgerline_flood_io::Cell;

use super::cells::Cells;
use super::compass::{Point, across, along, cell_at, centre, direction, dot};

/// How many cells inward the slope beside a face is fitted over. Two would take a sill or noise for the slope.
pub const FITTED_CELLS: usize = 16;
/// A bed that falls or rises by less than this is flat.
pub const FLAT: f64 = 1e-5;
/// From this slope on, a river leaves at about its critical depth, so the exact slope no longer matters.
const STEEP: f64 = 0.005;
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
/// Each section is filled this deep to find its middle, for at most [`MOST_ASIDE`] cells to each side of its floor.
const FILLED_M: f64 = 1.0;
const MOST_ASIDE: isize = 512;
/// The next section's floor is sought under that water, and so many cells beside it.
const MOST_SHIFT: isize = 3;

/// The least-squares rise from each value to the next.
pub fn fitted(values: &[f64]) -> f64 {
    let offsets = || (0..values.len()).map(|index| index as f64 - (values.len() - 1) as f64 / 2.0);
    let moment: f64 = offsets().zip(values).map(|(offset, value)| offset * (value - values[0])).sum();
    if values.len() < 2 { 0.0 } else { moment / offsets().map(|offset| offset * offset).sum::<f64>() }
}

/// The median of the rises between all pairs of values, which a sill, a pit or an embankment does not move.
fn median_rise(values: &[f64]) -> f64 {
    let pairs = (0..values.len()).flat_map(|to| (0..to).map(move |from| (from, to)));
    let mut rises = Vec::from_iter(pairs.map(|(from, to)| (values[to] - values[from]) / (to - from) as f64));
    rises.sort_by(f64::total_cmp);
    rises.get(rises.len() / 2).copied().unwrap_or(0.0)
}

/// How a valley runs to its outlet.
pub struct Reach {
    /// The fall of its floor for each metre along it.
    pub slope: f64,
    /// That of the half that is nearer the outlet, if it disagrees. The slope is then in doubt.
    pub doubt: Option<f64>,
    /// The way that it runs there.
    pub downstream: Point,
    /// How far it was followed.
    pub length_m: f64,
}

impl Reach {
    /// Follows the valley inward from its lowest cell on the outline, which faces `outward` there.
    pub fn measure(beds: &mut Cells<'_>, cell_m: f64, foot: Cell, outward: Point) -> Result<Self> {
        let (floors_m, middles) = sections(beds, foot, outward)?;
        let first = |values: &[f64], count: usize| values[..count.min(values.len())].to_vec();
        let shift = median_rise(&first(&middles, AIMING_SECTIONS));
        let downstream = direction([along(outward, across(outward), -shift)]).unwrap_or(outward);
        let slope_of = |rise_m: f64| rise_m / cell_m * dot(downstream, outward);
        let [all, half] = [1, 2].map(|part| slope_of(median_rise(&first(&floors_m, floors_m.len().div_ceil(part)))));
        let ratio = all.clamp(-STEEP, STEEP) / half.clamp(-STEEP, STEEP);
        let agree = all.abs().max(half.abs()) <= FLAT || (1.0 / AGREES..=AGREES).contains(&ratio);
        let (slope, doubt) = match ruled(&first(&floors_m, RULED_SECTIONS)).map(slope_of) {
            // A flat end may be one step of a terrain whose heights are rounded.
            Some(ruled) if ruled > FLAT || all <= FLAT => (ruled, None),
            _ => (all, (!agree).then_some(half)),
        };
        Ok(Self { slope, doubt, downstream, length_m: floors_m.len() as f64 * cell_m })
    }
}

/// The rise of some heights, if they lie on a straight line.
fn ruled(floors_m: &[f64]) -> Option<f64> {
    let (rise_m, rounding_m) = (fitted(floors_m), 2.0 * f64::from(f32::EPSILON) * floors_m[0].abs());
    let most_m = RULED * rise_m.abs() * floors_m.len() as f64 + rounding_m;
    let is_on_it = |(at, floor_m): (usize, &f64)| (floor_m - floors_m[0] - rise_m * at as f64).abs() <= most_m;
    floors_m.iter().enumerate().all(is_on_it).then_some(rise_m)
}

/// The lowest bed of each cross-section, a cell apart, and how many cells aside the middle of its water is.
fn sections(beds: &mut Cells<'_>, foot: Cell, outward: Point) -> Result<(Vec<f64>, Vec<f64>)> {
    let (mut floors_m, mut middles, mut wet) = (Vec::new(), Vec::new(), [0, 0]);
    while floors_m.len() < MOST_SECTIONS {
        let origin = along(centre(foot), outward, -(floors_m.len() as f64));
        let mut bed = |aside: isize| beds.at(cell_at(along(origin, across(outward), aside as f64)));
        let (mut floor_m, mut lowest) = (f64::INFINITY, 0);
        for aside in wet[0] - MOST_SHIFT..=wet[1] + MOST_SHIFT {
            let bed_m = bed(aside)?;
            (floor_m, lowest) = if bed_m < floor_m { (bed_m, aside) } else { (floor_m, lowest) };
        }
        if floor_m.is_infinite() || floors_m.len() >= FITTED_CELLS && floor_m > floors_m[0] + MOST_RISE_M {
            break;
        }
        let (mut area, mut moment) = (FILLED_M, FILLED_M * lowest as f64);
        wet = [lowest; 2];
        for (end, way) in wet.iter_mut().zip([-1, 1]) {
            while (*end - lowest).abs() < MOST_ASIDE
                && let depth_m = floor_m + FILLED_M - bed(*end + way)?
                && depth_m > 0.0
            {
                *end += way;
                (area, moment) = (area + depth_m, moment + depth_m * *end as f64);
            }
        }
        floors_m.push(floor_m);
        middles.push(moment / area);
    }
    Ok((floors_m, middles))
}
