//! Numbers that stand for missing ones.

use crate::table::{Point, Quantity};
use crate::units::Unit;

/// No water level rises or falls further.
const SWING_MAX_M: f64 = 500.0;
/// Nor does it fall further between two readings, and rise again.
const DROP_MAX_M: f64 = 15.0;
/// What gauges write for a faulty reading, besides nines.
#[rustfmt::skip]
const GAUGE_MARKERS: [f32; 30] = [
    -77.0, -77.7, -77.77, -77.777, -88.0, -88.8, -88.88, -88.888, -777.0, -888.0, -999.25, -6999.0, -7777.0, -7999.0,
    -8888.0, -9998.0, 888.88, 6999.0, 7777.0, 7999.0, 8888.0, 8888.8, 9998.0, 99_999.99,
    999_999.9, 327.67, 655.35, 3276.7, 6553.5, -3276.8,
];
/// How many readings on each side of a value show how fast the record changes there.
const NEAR: usize = 12;
/// More rows than these are a record.
const CORNERS_MAX: usize = 8;

/// Whether a number is of the kind that stands for a missing one: all nines, or the end of an integer type's range.
pub fn is_like_a_marker(value: f64) -> bool {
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

/// Whether a number stands for a missing one, if there is no other to compare it with.
pub fn is_marker_by_itself(value: f64) -> bool {
    (is_like_a_marker(value) || GAUGE_MARKERS.contains(&(value as f32))) && (value > 99.9 || value <= -99.0)
}

/// Makes 0 of a value that is below it by less than `noise`. Packing, differencing and interpolating leave such values
/// where a quantity is 0.
pub fn without_noise(value: f64, noise: f64) -> f64 {
    if -noise < value && value < 0.0 { 0.0 } else { value }
}

/// Makes NaN of the numbers that stand for missing ones: those that look like it, and stand out from the rest. Both
/// are judged on the numbers as the file has them, since a marker is the same in any unit.
pub(crate) fn blank_markers(points: &mut [Point], quantity: &Quantity, unit: Unit, is_dated: bool) {
    let is_level = quantity.unit == Unit::M;
    // A designed flow has a few corners, at uneven times or between zeros. Its peak leaps as a marker would.
    let steps = || points.array_windows().map(|[a, b]| b.time_s - a.time_s);
    let is_uneven = steps().zip(steps().skip(1)).any(|(a, b)| (a - b).abs() > 0.25 * a.min(b));
    let is_lone_peak = matches!(points, [a, _, b] if a.value == 0.0 && b.value == 0.0);
    let is_designed =
        !is_dated && !is_level && !quantity.is_rain() && points.len() <= CORNERS_MAX && (is_uneven || is_lone_peak);
    // A designed storm may have 99 mm, but not 99 inches.
    let is_in_inches = ["in", "in/h"].into_iter().any(|inches| Unit::given(inches) == Some(unit));
    let is_marker = |value: f64| is_like_a_marker(value) || GAUGE_MARKERS.contains(&(value as f32));
    let is_suspect = |value: f64| is_marker(value) || (is_level && value == 0.0);
    let plain =
        Vec::from_iter(points.iter().map(|point| point.value).filter(|value| !value.is_nan() && !is_marker(*value)));
    let most = plain.iter().copied().reduce(f64::max);
    // Flows that may run either way pass through -77 or -99 as through any number.
    let least = plain.iter().copied().fold(0.0, f64::min).max(quantity.range[0]);
    let mut sorted = plain.clone();
    sorted.sort_by(f64::total_cmp);
    let median = sorted.get(sorted.len() / 2).filter(|_| is_level);

    let mut passed = 0;
    for run in points.chunk_by_mut(|a, b| a.value == b.value) {
        let value = run[0].value;
        let own = if is_marker(value) || value.is_nan() { 0 } else { run.len() };
        let around = Around {
            before: &plain[passed.max(NEAR) - NEAR..passed],
            after: &plain[passed + own..plain.len().min(passed + own + NEAR)],
        };
        passed += own;
        let is_missing = is_suspect(value)
            && !(is_designed && value == 999.0)
            && match most {
                None => is_marker_by_itself(value),
                // Loggers also write 0. A level may start from there, or end there, but doesn't drop to it and come back.
                _ if value == 0.0 => around.has_dropped_out(unit, quantity.is_observed()),
                // Many a river stands at 99 m.
                _ if is_level => around.leaps_to(value, if value == 99.0 { 0.5 } else { 0.02 }),
                _ if value < 0.0 => value < 2.0 * least || around.leaps_to(value, 0.02),
                Some(most) if value > 99.9 => value > 2.0 * most || around.leaps_to(value, 0.5),
                Some(most) => (value.fract() != 0.0 || is_in_inches) && value > 10.0 * most,
            };
        if is_missing || median.is_some_and(|median| (value - median).abs() * unit.size > SWING_MAX_M) {
            run.iter_mut().for_each(|point| point.value = f64::NAN);
        }
    }
}

/// The readings on either side of a value.
struct Around<'a> {
    before: &'a [f64],
    after: &'a [f64],
}

impl Around<'_> {
    fn neighbours(&self) -> impl Iterator<Item = f64> {
        self.before.last().into_iter().chain(self.after.first()).copied()
    }

    fn greatest_step(&self) -> f64 {
        let steps = [self.before, self.after].into_iter().flat_map(|side| side.array_windows());
        steps.map(|[a, b]| (a - b).abs()).fold(0.0, f64::max)
    }

    /// Whether a value is beyond both its neighbours by over a share of itself, and by twice any step near it.
    fn leaps_to(&self, value: f64, share: f64) -> bool {
        let least = (2.0 * self.greatest_step()).max(share * value.abs());
        [1.0, -1.0].into_iter().any(|sign| self.neighbours().all(|other| sign * (value - other) > least))
    }

    /// Whether a level of 0 between these is a logger's. What was observed doesn't start or end far below the rest either.
    fn has_dropped_out(&self, unit: Unit, is_observed: bool) -> bool {
        let is_measured = self.before.len() + self.after.len() >= 8 && self.greatest_step() > 0.0;
        let is_far = self.neighbours().all(|other| other * unit.size > DROP_MAX_M);
        match self.neighbours().count() {
            2 => is_far || (is_measured && self.leaps_to(0.0, 0.0)),
            count => count == 1 && is_far && is_observed,
        }
    }
}
