//! The points of a series, checked for what can't be meant.

use super::{Fault, Quantity, Run, Totals};
use crate::units::{Unit, is_like_a_marker};

/// A series that begins this long after the start, and after the end too, counts its times from something else.
const LATEST_BEGINNING_S: f64 = 7.0 * 86_400.0;

/// No water level rises or falls further.
const SWING_MAX_M: f64 = 500.0;
/// Nor does it fall further between two readings, and rise again.
const DROP_MAX_M: f64 = 15.0;

/// One (time, value) of a series, with the line that it came from. A missing value is NaN.
#[derive(Clone, Copy)]
pub(crate) struct Point {
    pub line: usize,
    pub time_s: f64,
    pub value: f64,
}

/// Refuses times that go backwards, or that all lie far beyond the run.
pub(crate) fn check_times(points: &[Point], key: &str, run: &Run) -> Result<(), Fault> {
    if let Some([before, point]) = points.array_windows().find(|[before, point]| before.time_s > point.time_s) {
        let what = format!("`{key}` has the time {} s after {} s", point.time_s, before.time_s);
        return Err(Fault::new(point.line, what + ". Put the times in rising order"));
    }
    if let Some(point) = points.iter().find(|point| point.time_s.abs() > 1e15) {
        return Err(Fault::new(
            point.line,
            format_args!("`{key}` has the time {:e} s, which no run reaches", point.time_s),
        ));
    }
    match points.first().filter(|first| first.time_s > run.duration_s.max(LATEST_BEGINNING_S)) {
        Some(first) => {
            let what = format!("`{key}` begins at {} s, long after the run has ended", first.time_s);
            Err(Fault::new(first.line, what + ". Count its times from the start, or write dates and give a `start`"))
        }
        None => Ok(()),
    }
}

/// Refuses a value that is out of its quantity's range.
pub(crate) fn check_values(points: &[Point], quantity: &Quantity) -> Result<(), Fault> {
    let Quantity { key, range: [min, max], .. } = *quantity;
    let Some(Point { line, time_s, value }) = points.iter().find(|point| !(min..=max).contains(&point.value)) else {
        return Ok(());
    };
    Err(Fault::new(*line, format_args!("`{key}` is {value} at {time_s} s, and must be from {min} to {max}")))
}

/// Refuses several series that are spliced into one. Two rows at one time are a jump, but not at every time.
pub(super) fn check_is_one(points: &[Point]) -> Result<(), Fault> {
    let groups: Vec<&[Point]> = points.chunk_by(|a, b| a.time_s == b.time_s).collect();
    let is_crowded = |group: &&&[Point]| group.chunk_by(|a, b| a.value.total_cmp(&b.value).is_eq()).count() > 2;
    let is_stairs = groups.array_windows().all(|[a, b]| a[a.len() - 1].value == b[0].value);
    let pairs = groups.iter().filter(|group| group[0].value != group[group.len() - 1].value).count();
    let doubled = groups.iter().filter(|group| group.len() > 1).count();
    let all_pairs = groups.first().filter(|_| pairs > 0 && doubled == groups.len() && !is_stairs);
    match groups.iter().find(is_crowded).or(all_pairs) {
        Some(group) => {
            let what = format!("{} rows have the time {} s, as if of several stations", group.len(), group[0].time_s);
            Err(Fault::new(
                group[group.len() - 1].line,
                what + r#". Keep one, or choose it as in rows = { station = "upper" }"#,
            ))
        }
        None => Ok(()),
    }
}

/// The points from the last before the run to the first after it, and then those that follow.
pub(super) fn needed<'a>(points: &'a [Point], run: &Run) -> (&'a [Point], &'a [Point]) {
    let first = points.partition_point(|point| point.time_s <= 0.0).saturating_sub(1);
    let last = points.partition_point(|point| point.time_s < run.duration_s).min(points.len() - 1);
    (&points[first..=last], &points[last + 1..])
}

/// What gauges write for a faulty reading, besides nines.
const GAUGE_MARKERS: [f32; 10] = [-77.0, -77.7, -77.77, -77.777, -88.0, -88.8, -88.88, -88.888, -777.0, -888.0];

/// Makes NaN of the numbers that stand for missing ones: those that look like it, and are far from the rest.
pub(super) fn blank_markers(points: &mut [Point], quantity: &Quantity, unit: Unit) {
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

/// The median time between rows, or 0 for one row.
pub(super) fn usual_step_s(times_s: impl Iterator<Item = f64>) -> f64 {
    let mut steps = Vec::from_iter(Vec::from_iter(times_s).array_windows().map(|[a, b]| b - a));
    steps.sort_by(f64::total_cmp);
    steps.get(steps.len() / 2).copied().unwrap_or_default()
}

/// Refuses a hole in a record that is otherwise regular: what happened in it is not known. So is a part of the run
/// before or after any record, unless no water comes there.
pub(super) fn check_rows_are_whole(points: &[Point], quantity: &Quantity, run: &Run) -> Result<(), Fault> {
    let steps = || points.array_windows().map(|[a, b]| b.time_s - a.time_s);
    let usual = usual_step_s(points.iter().map(|point| point.time_s));
    let is_regular = steps().len() >= 10 && 10 * steps().filter(|step| *step == usual).count() >= 8 * steps().len();
    let most_s = match steps().reduce(f64::max) {
        _ if is_regular && usual > 0.0 => 4.0 * usual,
        // A few rows of rain are a storm, with dry weather around it.
        Some(longest) if !quantity.is_rain() => longest,
        _ => return Ok(()),
    };
    let end =
        |point: &Point, time_s| (point.value != 0.0 || quantity.unit == Unit::M).then_some(Point { time_s, ..*point });
    let (first, last) = (end(&points[0], run.from_s), end(&points[points.len() - 1], run.duration_s));
    let bounds: Vec<Point> = first.into_iter().chain(needed(points, run).0.iter().copied()).chain(last).collect();
    match bounds.array_windows().find(|[a, b]| b.time_s - a.time_s > most_s) {
        Some([a, b]) => {
            let what = format!("the rows are {usual} s apart, but there is none from {} s to {} s", a.time_s, b.time_s);
            Err(Fault::new(b.line, what + ". Fill in the gap, or check `start` and `duration_s`"))
        }
        None => Ok(()),
    }
}

/// Refuses a regular record of rain that stops in the run while it rains. Its last rate would hold to the run's end,
/// though it may be meant for one period like the others.
pub(super) fn check_rain_ends(points: &[Point], run: &Run) -> Result<(), Fault> {
    let [_, .., before, last] = points else { return Ok(()) };
    let period_s = last.time_s - before.time_s;
    let is_regular = points.array_windows().all(|[a, b]| (b.time_s - a.time_s - period_s).abs() < 0.01 * period_s);
    let end_s = last.time_s + period_s;
    if is_regular && last.value > 0.0 && end_s < run.duration_s {
        let what = format!("the record ends at {} s while it rains, and the run at {} s", last.time_s, run.duration_s);
        let fix = format!("Add a row with 0 at {end_s} s, or one with the same rate at the run's end");
        return Err(Fault::new(last.line, format_args!("{what}. {fix}")));
    }
    Ok(())
}

/// Turns amounts into amounts a second, each of which holds until the next time. The last is 0.
pub(super) fn rates(points: &[Point], totals: Totals) -> Result<Vec<Point>, Fault> {
    let ([first, second, ..], [.., before, last]) = (points, points) else {
        return Err(Fault::new(points[0].line, "one total has no period. Add a row at the period's other end"));
    };
    let (earlier, later) = (2.0 * first.time_s - second.time_s, 2.0 * last.time_s - before.time_s);
    let bounds = match totals {
        Totals::Ending => [&[Point { time_s: earlier, ..*first }], points].concat(),
        Totals::Starting => [points, &[Point { time_s: later, ..*last }]].concat(),
        Totals::Running => points.to_vec(),
    };
    let rate = |[from, to]: &[Point; 2]| {
        let (line, amount) = match totals {
            Totals::Ending => (to.line, to.value),
            Totals::Starting => (from.line, from.value),
            Totals::Running => (if from.value.is_nan() { from.line } else { to.line }, to.value - from.value),
        };
        match to.time_s - from.time_s {
            0.0 => Err(Fault::new(to.line, "two totals have one time")),
            period_s => Ok(Point { line, time_s: from.time_s, value: amount / period_s }),
        }
    };
    bounds.array_windows().map(rate).chain([Ok(Point { value: 0.0, ..bounds[bounds.len() - 1] })]).collect()
}
