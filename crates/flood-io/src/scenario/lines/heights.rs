//! Heights of a line's points that mean "none". A GIS gives 0 to a point that is added, and a survey gives a marker.

use super::banks::{BANK_M, Survey};
use super::plane::{Point, between, distance};
use crate::Result;
use crate::markers::is_like_a_marker;

/// A crest that changes by no more than this from one point to the next leads up to that one.
pub const STEP_M: f64 = 1.0;
/// One that changes by more than this has not come by chance to a number such as 999.
pub const LEAP_M: f64 = 20.0;

/// The first point whose height is none, by its place. A point has a place in cells and a height, and the `ground` has
/// `side` pixels along a cell.
///
/// That is a height that stands apart from those beside it, and that is 0, or a marker, or under all the ground up to them.
pub fn first_missing(points: &[(Point, f64)], ground: &mut Survey, side: usize) -> Result<Option<usize>> {
    let mut start = 0;
    for alike in points.chunk_by(|a, b| a.1 == b.1) {
        let (height_m, end) = (alike[0].1, start + alike.len());
        let stretch = &points[start.saturating_sub(1)..points.len().min(end + 1)];
        let beside = || stretch.iter().map(|point| point.1 - height_m).filter(|&rise_m| rise_m != 0.0);
        let is_missing = height_m == 0.0 && beside().all(|rise_m| rise_m.abs() > STEP_M)
            || is_like_a_marker(height_m) && beside().any(|rise_m| rise_m.abs() > LEAP_M)
            || beside().any(|rise_m| rise_m > STEP_M) && lowest_m(stretch, ground, side)? > height_m + BANK_M;
        if is_missing {
            return Ok(Some(start));
        }
        start = end;
    }
    Ok(None)
}

/// The lowest ground under a line, or NaN if it has none.
pub fn lowest_m(line: &[(Point, f64)], ground: &mut Survey, side: usize) -> Result<f64> {
    let mut lowest_m = f64::NAN;
    for &[(from, _), (to, _)] in line.array_windows() {
        let steps = (distance(from, to) * side as f64).ceil().max(1.0);
        for point in (0..=steps as usize).map(|step| between(from, to, step as f64 / steps)) {
            lowest_m = lowest_m.min(ground.height(point.map(|cells| (cells * side as f64).floor() as isize))?);
        }
    }
    Ok(lowest_m)
}
