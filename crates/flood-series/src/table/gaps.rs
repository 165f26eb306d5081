//! The parts of a run of which a record says nothing.

use super::{Fault, Point, Run};

/// How many steps on each side of a long one show what is usual there.
const NEAR: usize = 10;
/// Three missing rows make a step of four.
const STEPS_MAX: f64 = 4.5;
/// A logger drops at most so many rows for each that it writes.
const DROPPED_MAX: f64 = 0.1;
/// No record says more of the time between two dates that are further apart.
const DATED_STEP_MAX_S: f64 = 32.0 * 86_400.0;
/// Loggers run late, and spreadsheets round.
const JITTER: f64 = 0.25;
/// By so much at most, at a record's ends.
const LATE_MAX_S: f64 = 60.0;
/// A record that goes on for longer after its last water is a log of the weather, and ends only because it is old.
const STORMS_TAIL_MAX_S: f64 = 6.0 * 3600.0;

/// What a record is, as far as its gaps go.
#[derive(Clone, Copy)]
pub struct Record {
    /// It was measured or forecast. One in elapsed times may be designed, with a lone row far out at either end.
    pub is_dated: bool,
    /// It is pairs in the scenario, of which a raster's value is NaN. Numbers in elapsed times are then a design and
    /// no record, and a 0 says that nothing comes until the next pair.
    pub is_typed: bool,
    /// Each value holds until the next time.
    pub is_rain: bool,
    /// What its values are.
    pub values: Values,
    /// Each row tells of the time before it.
    pub looks_back: bool,
    /// The longest step that the scenario vouches for. No rate of rain holds for so long on its word alone.
    pub max_gap_s: f64,
}

/// What a record's values are, as far as the time with no rows goes.
#[derive(Clone, Copy, PartialEq)]
pub enum Values {
    /// Water levels.
    Levels,
    /// Amounts for each unit of time.
    Rates,
    /// Amounts for each row's period.
    Totals,
}

/// The median of some steps, or 0 for none.
pub(super) fn median(steps: impl IntoIterator<Item = f64>) -> f64 {
    let mut steps = Vec::from_iter(steps);
    steps.sort_by(f64::total_cmp);
    steps.get(steps.len() / 2).copied().unwrap_or_default()
}

/// The usual step, and how many of some steps are about that long.
fn rhythm(steps: &[[Point; 2]]) -> (f64, usize) {
    let lengths = || steps.iter().map(|[a, b]| b.time_s - a.time_s);
    let usual = median(lengths());
    (usual, lengths().filter(|step| (step - usual).abs() <= JITTER * usual).count())
}

fn is_regular(steps: &[[Point; 2]]) -> bool {
    steps.len() >= NEAR && 10 * rhythm(steps).1 >= 8 * steps.len()
}

/// The two things that a long time between rows of rain may mean, and the `period_s` that says each.
pub fn ask_period(usual_s: f64, gap_s: f64) -> String {
    let dry = if usual_s > 0.0 { format!("{usual_s}") } else { "the seconds that a row is for".to_owned() };
    format!("If the time with no rows was dry, `period_s` is {dry}. If it rained evenly all that time, it is {gap_s}")
}

/// Whether most of a record is from before the run. Such a one says nothing of the weather after its last row, even if
/// that is dry. A storm that began with the first run does, so a continued run judges from time 0, as one longer run would.
fn is_stale(first_s: f64, last_s: f64) -> bool {
    -first_s > last_s
}

/// If most of a record is from before a continued run: the time after which it must have water, to pass for a storm.
pub fn must_be_wet_after(first_s: f64, last_s: f64, run: &Run) -> Option<f64> {
    is_stale(first_s - run.from_s, last_s - run.from_s)
        .then(|| run.from_s.min(last_s - STORMS_TAIL_MAX_S))
        .filter(|time_s| *time_s >= first_s)
}

/// Unpacking leaves such as 1.7e-18 for 0.
fn is_nothing(point: &Point) -> bool {
    point.value.abs() < 1e-12
}

/// Refuses a regular record of rain that stops in the run while it rains. Its last rate would hold to the run's end,
/// though it may be meant for one period like the others.
fn check_rain_ends(points: &[Point], run: &Run) -> Result<(), Fault> {
    let [_, .., before, last] = points else { return Ok(()) };
    let period_s = last.time_s - before.time_s;
    let is_regular = points.array_windows().all(|[a, b]| (b.time_s - a.time_s - period_s).abs() < 0.01 * period_s);
    let end_s = last.time_s + period_s;
    if is_regular && !is_nothing(last) && end_s < run.duration_s {
        let what = format!("the record ends at {} s while it rains, and the run at {} s", last.time_s, run.duration_s);
        let fix = format!("Add a row with 0 at {end_s} s, or one with the same rate at the run's end");
        return Err(Fault::new(last.line, format_args!("{what}. {fix}")));
    }
    Ok(())
}

/// Whether any part of the time from `from_s` to the run's end lies among some points, which are in order.
pub fn meets(points: &[Point], from_s: f64, run: &Run) -> bool {
    let (first, last) = (points[0].time_s, points[points.len() - 1].time_s);
    // A record that ends just as the run begins serves only a run that is shorter than its step.
    let serves = |[.., before, _]: &[Point; 2]| run.duration_s - from_s <= last - before.time_s;
    first < run.duration_s && (last > from_s || (last == from_s && points.last_chunk().is_none_or(serves)))
}

/// Whether a continued run lies within the period of a last row of rain, which is wet and began in the first run.
pub(super) fn is_in_last_period(points: &[Point], run: &Run) -> bool {
    let usual_s = median(points.array_windows().rev().take(NEAR).map(|[a, b]| b.time_s - a.time_s));
    let began_before = |last: &Point| (0.0..=run.from_s).contains(&last.time_s);
    points.last().is_some_and(|last| !is_nothing(last) && began_before(last) && run.duration_s - last.time_s <= usual_s)
}

/// Whether a run ends within the period of a first total, which is of the time before its row.
pub(super) fn ends_in_first_period(points: &[Point], run: &Run) -> bool {
    matches!(points, [first, second, ..] if (0.0..second.time_s - first.time_s).contains(&(first.time_s - run.duration_s)))
}

/// Whether no more than three frames are missing between a period and the next, which begins at `next_s`.
pub fn is_short_hole([from_s, to_s]: [f64; 2], next_s: f64) -> bool {
    next_s - from_s <= STEPS_MAX * (to_s - from_s)
}

impl Record {
    /// Whether a row is a rate of rain, which would go on falling through a gap after it.
    fn would_rain_on(self, from: &Point) -> bool {
        self.is_rain && self.values == Values::Rates && !from.value.is_nan() && !is_nothing(from)
    }

    /// The longest step from a row that the scenario vouches for.
    fn vouched_s(self, from: &Point) -> f64 {
        if self.would_rain_on(from) { 0.0 } else { self.max_gap_s }
    }

    /// The refusal of a time with no rows. `row` is the one that would be for all that time, if any would.
    fn gap(self, usual_s: f64, from_s: f64, to: &Point, row: Option<&Point>) -> Fault {
        let rows = if usual_s > 0.0 { format!("the rows are {usual_s} s apart") } else { "it has one row".to_owned() };
        let what = format!("{rows}, but there is none from {from_s} s to {} s", to.time_s);
        let what = what + ". Fill in the gap, or check `start` and `duration_s`";
        let (key, fix) = match row.filter(|row| self.is_rain && !is_nothing(row)) {
            _ if self.is_typed => return Fault::new(to.line, what),
            Some(_) => ("period_s", ask_period(usual_s, to.time_s - from_s)),
            None if self.is_rain => {
                ("max_gap_s", "If it was dry, give its length in seconds as `max_gap_s`".to_owned())
            }
            None => {
                let fix = "give its length in seconds as `max_gap_s`. Values are linear between rows, and constant beyond them";
                ("max_gap_s", format!("If it is meant, {fix}"))
            }
        };
        Fault::asking(key, to.line, format_args!("{what}. {fix}"))
    }

    /// The same between two rows.
    fn gap_between(self, usual_s: f64, [from, to]: &[Point; 2]) -> Fault {
        self.gap(usual_s, from.time_s, to, Some(if self.looks_back { to } else { from }))
    }

    /// Refuses a record that leaves out a part of the run. It is the one rule for tables, pairs and frames of rain.
    pub fn check(self, points: &[Point], run: &Run) -> Result<(), Fault> {
        let is_measured =
            |point: &Point| !self.is_typed || point.value.is_nan() || (self.is_dated && !is_nothing(point));
        if let Some((step, usual_s)) = self.holes(points, run).find(|([from, _], _)| is_measured(from)) {
            return Err(self.gap_between(usual_s, &step));
        }
        let Some(last) = points.last() else { return Ok(()) };
        if self.is_dated {
            self.check_cover(points, run)?;
        }
        if self.is_rain && self.values == Values::Rates && is_measured(last) {
            check_rain_ends(points, run)?;
        }
        Ok(())
    }

    /// The same for frames that each have a period, so that nothing may hold beyond the first and the last. A refusal says
    /// whether `max_gap_s` could settle it. Returns the frames at the ends that must be dry, each with what is wrong if not.
    pub fn check_periods(
        self,
        periods: &[[f64; 2]],
        are_stated: bool,
        run: &Run,
    ) -> Result<Vec<(usize, String)>, (String, bool)> {
        let (first_s, last_s) = (periods[0][0], periods[periods.len() - 1][1]);
        let spans = format!("its frames go from {first_s} s to {last_s} s");
        if last_s <= run.from_s || first_s >= run.duration_s {
            return Err((
                format!(
                    "{spans}, and miss the run, which goes from {} s to {} s. Check `start`",
                    run.from_s, run.duration_s
                ),
                false,
            ));
        }
        let is_left_out = |[[from_s, to_s], [next_s, _]]: &&[[f64; 2]; 2]| {
            *next_s > run.from_s
                && *to_s < run.duration_s
                && !is_short_hole([*from_s, *to_s], *next_s)
                && next_s - to_s > self.max_gap_s
        };
        let stated = periods.array_windows().find(is_left_out).map(|[period, next]| [period[1], next[0]]);
        // A period that a file states is no hole, however long. One that reaches to the next frame's time may be.
        let mut holes = self.frames_over_holes(periods, run).map(|(frame, _)| periods[frame]);
        let hole = holes.find(|[from_s, to_s]| to_s - from_s > self.max_gap_s && !are_stated);
        if let Some([from_s, to_s]) = stated.or(hole) {
            return Err((format!("it has no frame from {from_s} s to {to_s} s"), true));
        }
        let lacks = |from_s: f64, to_s: f64| {
            (to_s - from_s > self.max_gap_s)
                .then(|| format!("{spans}, so it says nothing of the run from {from_s} s to {to_s} s"))
        };
        match [lacks(run.from_s, first_s), lacks(last_s, run.duration_s)] {
            [_, Some(what)] if is_stale(first_s, last_s) => Err((what, true)),
            [early, late] => {
                Ok(early.map(|what| (0, what)).into_iter().chain(late.map(|what| (periods.len() - 1, what))).collect())
            }
        }
    }

    /// The frames whose periods reach over a hole, whether or not that is vouched for, each with the usual step there.
    pub fn frames_over_holes(self, periods: &[[f64; 2]], run: &Run) -> impl Iterator<Item = (usize, f64)> + use<> {
        let times_s = periods.iter().map(|period| period[0]).chain([periods[periods.len() - 1][1]]);
        let points = Vec::from_iter(times_s.enumerate().map(|(line, time_s)| Point { line, time_s, value: f64::NAN }));
        let holes = Record { max_gap_s: 0.0, ..self }.holes(&points, run);
        Vec::from_iter(holes.map(|([from, _], usual_s)| (from.line, usual_s))).into_iter()
    }

    /// The holes in the run: steps that are far longer than the regular ones on either side, each with their length.
    fn holes(self, points: &[Point], run: &Run) -> impl Iterator<Item = ([Point; 2], f64)> {
        let steps = Vec::from_iter(points.array_windows().copied().filter(|[a, b]| b.time_s > a.time_s));
        let shortest_s = steps.iter().map(|[a, b]| b.time_s - a.time_s).fold(f64::INFINITY, f64::min);
        // A designed series leaves out the time between its storms. A logger writes its rows then too.
        let rest = if self.is_rain { 0.0 } else { points.iter().map(|it| it.value).fold(f64::INFINITY, f64::min) };
        let rests = move |[a, b]: &[Point; 2]| a.value == rest && b.value == rest;
        let lists_rests = steps.array_windows::<3>().any(|steps| steps.iter().all(rests));
        let may_pause = !self.is_dated && self.values != Values::Levels && !lists_rests;
        // Likewise, a designed flow gives a plateau by its two ends.
        let is_flat = |[a, b]: &[Point; 2]| a.value == b.value;
        let may_plateau =
            may_pause && !self.is_rain && !steps.array_windows::<3>().any(|steps| steps.iter().all(is_flat));
        // Some rain gauges list only their wet periods, however few of those follow each other.
        let is_in_step = |[a, b]: &[Point; 2]| ((b.time_s - a.time_s) / shortest_s).fract() == 0.0;
        let lists_only_rain =
            self.is_rain && !self.is_typed && steps.iter().all(is_in_step) && points.iter().all(|it| it.value > 0.0);
        let periods = |[a, b]: &[Point; 2]| (b.time_s - a.time_s) / shortest_s;
        // A forecast's steps grow, and stay so. Those of a designed storm may begin long too, and a record's somewhat.
        let showers = match Vec::from_iter((0..steps.len()).filter(|&at| periods(&steps[at]) == 1.0))[..] {
            [first, .., last] if lists_only_rain => first..last,
            _ => 0..0,
        };
        // A logger drops a row now and then. So many are the dry periods of such a gauge.
        let missing: f64 = steps[showers.clone()].iter().map(|step| periods(step) - 1.0).sum();
        let is_sparse = missing > STEPS_MAX - 1.0 && missing > DROPPED_MAX * points.len() as f64;
        (0..steps.len()).filter_map(move |at| {
            let [from, to] = steps[at];
            let step_s = to.time_s - from.time_s;
            let is_between_showers = showers.contains(&at) || (self.is_dated && at < showers.start);
            let steps_max = if is_sparse && showers.contains(&at) { 1.0 } else { STEPS_MAX };
            if to.time_s <= run.from_s
                || from.time_s >= run.duration_s
                || step_s <= self.vouched_s(&from).max(steps_max * shortest_s)
            {
                return None;
            }
            let holds_none = self.is_rain && self.values == Values::Rates && from.value == 0.0;
            if (may_pause && (holds_none || rests(&steps[at]))) || (may_plateau && is_flat(&steps[at])) {
                return None;
            }
            let (before, after) = (&steps[at.saturating_sub(NEAR)..at], &steps[at + 1..steps.len().min(at + 1 + NEAR)]);
            let holds_rain = self.is_rain && from.value != 0.0 && from.value != to.value;
            let is_a_lone_end = (before.is_empty() || after.is_empty()) && !self.is_dated && !holds_rain;
            let ((early_s, early), (late_s, late)) = (rhythm(before), rhythm(after));
            let is_alike = |[a, b]: &[Point; 2]| (b.time_s - a.time_s - step_s).abs() <= 0.01 * step_s;
            if after.is_empty() && before.last_chunk::<2>().is_some_and(|steps| steps.iter().all(is_alike)) {
                return None;
            }
            // One or two other steps at a dated record's end may be holes themselves.
            let is_pace = |side: &[[Point; 2]]| !self.is_dated || side.len() > 2 || side.iter().all(is_alike);
            let pace_s = |side, side_s: f64| if is_pace(side) { side_s } else { 0.0 };
            let (usual_s, near) = (pace_s(before, early_s).max(pace_s(after, late_s)), before.len() + after.len());
            let is_regular = near >= if self.is_dated { 5 } else { 9 } && 10 * (early + late) >= 7 * near;
            match is_regular && !is_a_lone_end && step_s > STEPS_MAX * usual_s {
                true => Some((steps[at], usual_s)),
                false => is_between_showers.then_some((steps[at], shortest_s)),
            }
        })
    }

    /// Refuses a part of the run before or after a dated record, or between dates that are months apart.
    fn check_cover(self, points: &[Point], run: &Run) -> Result<(), Fault> {
        let steps = Vec::from_iter(points.array_windows().copied().filter(|[a, b]| b.time_s > a.time_s));
        let (usual_s, _) = rhythm(&steps);
        let is_too_long = |[a, b]: &&[Point; 2]| {
            b.time_s > run.from_s
                && a.time_s < run.duration_s
                && b.time_s - a.time_s > DATED_STEP_MAX_S.max(self.vouched_s(a))
        };
        if let Some(step) = steps.iter().find(is_too_long) {
            return Err(self.gap_between(usual_s, step));
        }
        if steps.is_empty() && self.is_typed {
            return Ok(());
        }
        // A row reaches one step beyond the record, at its pace at that end. One of rain does so only on its period's side.
        let (early, late) = (&steps[..steps.len().min(NEAR)], &steps[steps.len().saturating_sub(NEAR)..]);
        let reach_s = |side, outer: Option<&[[Point; 2]; 2]>, has_period: bool| {
            // Two equal steps are a new pace, as when a forecast goes from hourly to 3-hourly.
            let pace = outer.map(|steps| rhythm(steps)).filter(|(_, alike)| *alike == 2);
            let step_s = rhythm(side).0.max(pace.map_or(0.0, |(pace_s, _)| pace_s));
            let slack_s = (JITTER * step_s).min(LATE_MAX_S);
            if has_period || !self.is_rain { step_s + slack_s } else { slack_s }
        };
        let is_dry = |end: &Point| is_nothing(end) && self.values != Values::Levels;
        let (first, last) = (points[0], points[points.len() - 1]);
        // A few rows of rain that end with 0, or are typed numbers, are a storm. It is dry before them.
        let is_a_storm = self.is_rain
            && !is_regular(&steps)
            && !is_regular(early)
            && (is_dry(&last) || (self.is_typed && !first.value.is_nan()));
        let is_dry_after =
            |time_s| steps.iter().all(|[a, b]| b.time_s <= time_s || (is_dry(b) && (self.looks_back || is_dry(a))));
        let is_stale = (is_regular(&steps) || is_regular(late))
            && (is_stale(first.time_s, last.time_s.max(4.0 * usual_s))
                || must_be_wet_after(first.time_s, last.time_s, run).is_some_and(is_dry_after));
        if first.time_s - run.from_s > reach_s(early, steps.first_chunk(), self.looks_back).max(self.max_gap_s)
            && !is_dry(&first)
            && !is_a_storm
        {
            return Err(self.gap(usual_s, run.from_s, &first, None));
        }
        if run.duration_s - last.time_s > reach_s(late, steps.last_chunk(), !self.looks_back).max(self.vouched_s(&last))
            && (!is_dry(&last) || is_stale)
        {
            let held = Some(&last).filter(|last| self.would_rain_on(last));
            let mut fault = self.gap(usual_s, last.time_s, &Point { time_s: run.duration_s, ..last }, held);
            fault.what += if is_dry(&last) && run.from_s > 0.0 { ". Leave the series out if it is over" } else { "" };
            return Err(fault);
        }
        Ok(())
    }
}
