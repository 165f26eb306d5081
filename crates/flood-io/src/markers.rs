//! Numbers that stand for missing ones.

use crate::table::{Point, Quantity};
use crate::units::Unit;

/// No water level rises or falls further.
const SWING_MAX_M: f64 = 500.0;
/// Nor does it fall further between two readings, and rise again.
const DROP_MAX_M: f64 = 15.0;
/// What gauges write for a faulty reading, besides nines.
const GAUGE_MARKERS: [f32; 10] = [-77.0, -77.7, -77.77, -77.777, -88.0, -88.8, -88.88, -88.888, -777.0, -888.0];

/// Whether a number is of the kind that stands for a missing one: all nines, or the end of an integer type's range.
pub(crate) fn is_like_a_marker(value: f64) -> bool {
    const NINES: [f64; 14] =
        [9.99, 9.999, 99.0, 99.9, 99.99, 99.999, 999.0, 999.9, 999.99, 999.999, 9999.0, 9999.9, 9999.99, 9999.999];
    const ENDS: [f64; 10] = [
        32_767.0,
        32_768.0,
        65_535.0,
        99_999.0,
        99_999.9,
        999_999.0,
        9_999_999.0,
        1e8,
        2_147_483_648.0,
        4_294_967_296.0,
    ];
    NINES.iter().chain(&ENDS).any(|marker| *marker as f32 == value.abs() as f32)
}

/// Makes NaN of the numbers that stand for missing ones: those that look like it, and are far from the rest.
pub(crate) fn blank_markers(points: &mut [Point], quantity: &Quantity, unit: Unit) {
    let is_marker = |value: f64| is_like_a_marker(value) || GAUGE_MARKERS.contains(&(value as f32));
    let plain = || points.iter().map(|point| point.value).filter(|value| !is_marker(*value));
    let (least, most) = (plain().fold(f64::INFINITY, f64::min), plain().fold(f64::NEG_INFINITY, f64::max));
    let is_far = |value: f64| match quantity.unit == Unit::M {
        true if least > most => value.abs() >= 9999.0 || value <= -99.0,
        true => (least - value).max(value - most) * unit.size > if value < 0.0 { 5.0 } else { 20.0 },
        false if value >= 999.0 => value > 2.0 * most && (most > 0.0 || value >= 9999.0 || unit != Unit::M3_S),
        // 99.99 is a usual one for rain in inches.
        false => value < 0.0 || (value.fract() != 0.0 && most > 0.0 && value > 10.0 * most),
    };
    let mut sorted: Vec<f64> = plain().filter(|value| !value.is_nan()).collect();
    sorted.sort_by(f64::total_cmp);
    let median = sorted.get(sorted.len() / 2).filter(|_| quantity.unit == Unit::M);
    let is_wild = |value: f64| median.is_some_and(|median| (value - median).abs() * unit.size > SWING_MAX_M);
    // Loggers also write 0. A level may start from there, or end there, but doesn't drop to it from afar and come back.
    let runs = Vec::from_iter(points.chunk_by(|a, b| a.value == b.value).map(|run| (run[0].value, run.len())));
    let mut first = 0;
    for [(before, count), (value, zeros), (after, _)] in runs.array_windows() {
        first += count;
        if quantity.unit == Unit::M && *value == 0.0 && before.min(*after) * unit.size > DROP_MAX_M {
            points[first..][..*zeros].iter_mut().for_each(|point| point.value = f64::NAN);
        }
    }
    for point in points {
        if is_wild(point.value) || (is_marker(point.value) && is_far(point.value)) {
            point.value = f64::NAN;
        }
    }
}
