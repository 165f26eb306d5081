//! The points of a series, checked for what can't be meant.

use std::ops::Range;

use super::{Fault, Quantity, Run, Totals};

/// A series that begins this long after the start, and after the end too, counts its times from something else.
const LATEST_BEGINNING_S: f64 = 7.0 * 86_400.0;

/// One (time, value) of a series, with the line that it came from. A missing value is NaN.
#[derive(Clone, Copy)]
pub struct Point {
    /// Where the file has it.
    pub line: usize,
    /// Its time in the run.
    pub time_s: f64,
    /// Its value.
    pub value: f64,
}

/// Refuses times that go backwards, or that all lie far beyond the run.
pub fn check_times(points: &[Point], key: &str, run: &Run) -> Result<(), Fault> {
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
pub fn check_values(points: &[Point], quantity: &Quantity) -> Result<(), Fault> {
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

/// Drops the missing values of which only an earlier run had need, and gives the periods that they leave unknown.
pub(super) fn drop_missing_past(points: &mut Vec<Point>, run: &Run) -> Vec<Range<f64>> {
    let past = points.partition_point(|point| point.time_s <= run.from_s).saturating_sub(1);
    let known = Vec::from_iter((0..past).filter(|&at| !points[at].value.is_nan()).chain([past]));
    let holes = known.array_windows().filter(|[from, to]| from + 1 < *to);
    let unknown_s = holes.map(|&[from, to]| points[from].time_s..points[to].time_s).collect();
    *points = known.into_iter().chain(past + 1..points.len()).map(|at| points[at]).collect();
    unknown_s
}

/// Moves rates that are for the period before their time to its start. Returns the point at which the last one stops.
/// The periods are those of [`rates`].
pub(super) fn move_to_starts(points: &mut [Point], longest_s: Option<f64>, is_dated: bool) -> Result<Point, Fault> {
    let ([first, second, ..], [.., last]) = (&*points, &*points) else {
        return Err(Fault::new(points[0].line, "one rate has no period. Add a row at the period's other end"));
    };
    let (mut from_s, end) = (before_the_first([first, second], is_dated), Point { value: 0.0, ..*last });
    for point in points {
        let to_s = point.time_s;
        [point.time_s, _] = Totals::Ending.cut([std::mem::replace(&mut from_s, to_s), to_s], longest_s);
    }
    Ok(end)
}

/// When the period begins that ends at the first point.
fn before_the_first([first, second]: [&Point; 2], is_dated: bool) -> f64 {
    let earlier_s = 2.0 * first.time_s - second.time_s;
    if !is_dated && first.time_s > 0.0 { earlier_s.max(0.0) } else { earlier_s }
}

/// Turns amounts into amounts a second, each of which holds until the next time. The last is 0.
///
/// The period at an open end is as long as the one beside it. But elapsed times that begin after 0 tell of nothing before.
/// No period is longer than `longest_s`.
pub(super) fn rates(
    points: &[Point],
    (totals, longest_s): (Totals, Option<f64>),
    is_dated: bool,
    run: &Run,
) -> Result<Vec<Point>, Fault> {
    let ([first, second, ..], [.., before, last]) = (points, points) else {
        return Err(Fault::new(points[0].line, "one total has no period. Add a row at the period's other end"));
    };
    if matches!(totals, Totals::Running) && first.value > 0.0 && first.time_s > run.from_s {
        let what = format!("the running total is already {} at {} s, in its first row", first.value, first.time_s);
        return Err(Fault::new(
            first.line,
            what + ". Add a row above it, with the total when the run or the rain begins",
        ));
    }
    let (earlier, later) = (before_the_first([first, second], is_dated), 2.0 * last.time_s - before.time_s);
    let period_s = second.time_s - first.time_s;
    let is_uneven =
        points.get(2).is_some_and(|third| (third.time_s - second.time_s - period_s).abs() > 0.25 * period_s);
    let may_be_cut = earlier < run.from_s && run.from_s < first.time_s && first.value > 0.0;
    if matches!(totals, Totals::Ending)
        && is_uneven
        && may_be_cut
        && longest_s.is_none_or(|longest_s| longest_s > period_s)
    {
        let what = "the periods are uneven, so the first may have begun before the run";
        return Err(Fault::new(
            first.line,
            format_args!("{what}. Add a row above it, with 0 at the time when it began"),
        ));
    }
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
        let [from_s, to_s] = totals.cut([from.time_s, to.time_s], longest_s);
        let dry = |time_s| Point { line, time_s, value: 0.0 };
        match to_s - from_s {
            0.0 => Err(Fault::new(to.line, "two totals have one time")),
            period_s => Ok([
                (from.time_s < from_s).then(|| dry(from.time_s)),
                Some(Point { line, time_s: from_s, value: amount / period_s }),
                (to_s < to.time_s).then(|| dry(to_s)),
            ]),
        }
    };
    let rates: Vec<_> = bounds.array_windows().map(rate).collect::<Result<_, _>>()?;
    Ok(rates.into_iter().flatten().flatten().chain([Point { value: 0.0, ..bounds[bounds.len() - 1] }]).collect())
}

/// Ends each rate of rain after `period_s`, unless the next comes sooner.
pub(super) fn ended(rates: &[Point], period_s: f64) -> Vec<Point> {
    let with_end = |(at, rate): (usize, &Point)| {
        let next_s = rates.get(at + 1).map(|next| next.time_s);
        let end_s = rate.time_s + period_s;
        [
            Some(*rate),
            next_s.is_none_or(|next_s| end_s < next_s).then_some(Point { time_s: end_s, value: 0.0, ..*rate }),
        ]
    };
    rates.iter().enumerate().flat_map(with_end).flatten().collect()
}
