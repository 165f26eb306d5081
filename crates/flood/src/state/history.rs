//! The series that a flood has had, and whether a scenario that continues it agrees with them.

use std::collections::{HashMap, VecDeque};
use std::ops::Range;

use ledgerline::{Result, bad_input};
use ledgerline_flood_io::{Scenario, Series, Times};
use serde::{Deserialize, Serialize};

use super::forcing;

/// The name of the rain among what has changed.
pub const RAIN: &str = "`rain_mm_h`";

type Points = Vec<(f64, f64)>;

/// The series as they were solved, through all the runs that led to a state.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct History {
    /// Each with a hash of its place.
    inflows: Vec<(u64, Points)>,
    levels: Vec<(u64, Points)>,
    /// Its spells as steps.
    rain: Points,
    /// The [`forcing::controls`]. They come last in the file, from version 4 of the state on.
    #[serde(skip)]
    pub controls: Vec<(u64, Points)>,
}

impl History {
    /// A scenario's own. `rain` has a number for each spell, which is the same for the same rates.
    pub fn of(scenario: &Scenario, rain: &[f64]) -> Self {
        let placed = |place: u64, series: &Series| (place, series.points().to_vec());
        let mut steps = Points::new();
        for (spell, &value) in scenario.rain.iter().zip(rain) {
            steps.extend(steps.last().map(|before| (spell.from_s, before.1)));
            steps.push((spell.from_s, value));
        }
        Self {
            inflows: scenario.inflows.iter().map(|inflow| placed(forcing::text(&inflow.cells), &inflow.m3_s)).collect(),
            levels: scenario
                .levels
                .iter()
                .map(|level| placed(forcing::place(&level.stretch), &level.level_m))
                .collect(),
            rain: steps,
            controls: forcing::controls(scenario).map(|(_, place, series)| placed(place, series)).collect(),
        }
    }

    /// Whether each series has times in order, as one that was read from a file may not.
    pub fn is_sound(&self) -> bool {
        let is_series =
            |points: &Points| points.is_sorted_by(|a, b| a.0 <= b.0) && points.iter().all(|it| it.0.is_finite());
        let mut placed = self.inflows.iter().chain(&self.levels).chain(&self.controls);
        is_series(&self.rain) && placed.all(|(_, points)| !points.is_empty() && is_series(points))
    }

    /// Takes another's rain from a time on, or from its first spell. It must have one.
    pub fn take_rain(&mut self, other: &Self, from_s: f64) {
        self.rain = spliced(&self.rain, &other.rain, from_s.max(other.rain[0].0));
    }

    /// Goes on from `end_s` with a new scenario's series, and gives that scenario's inflows and levels their past.
    /// Returns the names of those that tell another past, or refuses one whose times may count from another moment.
    pub fn continue_with(&self, mut new: Self, scenario: &mut Scenario, end_s: f64) -> Result<(Self, Vec<String>)> {
        let mut changed = Vec::new();
        let mut join = |name: String, times: &Times, own: Option<&Points>, all: &[&Points], new: &mut Points| {
            let is_dated = times.are_dated && new[new.len() - 1].0 > end_s;
            let repeats = |kept: &&Points| agrees(kept, new, &times.unknown_s, known_until(kept, new, end_s));
            if new[0].0 < end_s && !is_dated && !is_constant(new) && !all.iter().any(repeats) {
                return Err(bad_input(format!(
                    "`continue_from`: {name} has other values before {end_s} s than the first run had, and that time \
                     is past. Times count from the first run's start: if these count from its end, add {end_s} s to \
                     each. If they are right, begin the series at {end_s} s"
                )));
            }
            if own.is_none_or(|kept| !agrees(kept, new, &times.unknown_s, end_s)) {
                changed.push(name);
            }
            if let Some(kept) = own {
                *new = spliced(kept, new, end_s);
            }
            Ok(())
        };
        // An inflow that is new had no water. A level that is new has no past.
        let inflows = Vec::from_iter(scenario.inflows.iter().map(|inflow| inflow.m3_s.times()));
        let levels = Vec::from_iter(scenario.levels.iter().map(|level| level.level_m.times()));
        for (table, times, kept, new, absent) in [
            ("inflow", inflows, &self.inflows, &mut new.inflows, Some(vec![(0.0, 0.0)])),
            ("level", levels, &self.levels, &mut new.levels, None),
        ] {
            let all = Vec::from_iter(kept.iter().map(|(_, points)| points).chain(&absent));
            let mut left = Vec::from_iter(kept);
            for (number, (place, points)) in (1..).zip(new) {
                let own = left.iter().position(|kept| kept.0 == *place).map(|at| &left.remove(at).1);
                // The highest of a level's points is no record. Those are compared below.
                if table == "level" && !scenario.levels[number - 1].points.is_empty() {
                    *points = own.map_or(points.clone(), |kept| spliced(kept, points, end_s));
                    continue;
                }
                join(format!("[[{table}]] number {number}"), times[number - 1], own.or(absent.as_ref()), &all, points)?;
            }
        }
        let mut controls = HashMap::<u64, VecDeque<&Points>>::new();
        self.controls.iter().for_each(|(place, points)| controls.entry(*place).or_default().push_back(points));
        for ((name, _, series), (place, points)) in forcing::controls(scenario).zip(&mut new.controls) {
            let there = controls.entry(*place).or_default();
            let same = there.iter().position(|kept| agrees(kept, points, &series.times().unknown_s, end_s));
            // A structure that is new has no past to contradict.
            let (own, told) = (there.remove(same.unwrap_or(0)), points.clone());
            join(name, series.times(), own, &[own.unwrap_or(&told)], points)?;
        }
        let (kept, rain) = (dry_from(0.0, &self.rain), &mut new.rain);
        if rain.first().is_none_or(|first| first.0 > end_s) {
            *rain = dry_from(end_s, rain);
        }
        join(RAIN.to_owned(), &scenario.rain_times, Some(&kept), &[&kept], rain)?;
        if controls.values().any(|left| !left.is_empty()) {
            changed.push("a series that is gone, such as a gate's or a pump's".to_owned());
        }

        let series = scenario.inflows.iter_mut().map(|inflow| &mut inflow.m3_s);
        let series = series.chain(scenario.levels.iter_mut().map(|level| &mut level.level_m));
        for (series, (_, points)) in series.zip(new.inflows.iter().chain(&new.levels)) {
            *series = Series::new(points.clone());
        }
        Ok((new, changed))
    }
}

/// Steps of rain, with none from a time until the first.
fn dry_from(time_s: f64, rain: &Points) -> Points {
    let first_s = rain.first().map_or(time_s, |first| first.0);
    let dry = [time_s.min(first_s), first_s].into_iter();
    dry.map(|time_s| (time_s, 0.0)).chain(rain.iter().copied()).collect()
}

pub fn is_constant(points: &[(f64, f64)]) -> bool {
    points[0].0 <= 0.0 && points.iter().all(|point| point.1 == points[0].1)
}

/// The time up to which a new series has to repeat a kept one. That was only held after its last point, so a record
/// that has grown may be on its way to a later one.
fn known_until(kept: &Points, new: &Points, end_s: f64) -> f64 {
    let last @ (last_s, _) = kept[kept.len() - 1];
    let has_grown = last_s > 0.0 && new.contains(&last) && !new.iter().any(|point| last_s < point.0 && point.0 < end_s);
    if has_grown { last_s.min(end_s) } else { end_s }
}

/// Whether a new series has the kept one's values from its first time up to `to_s`, wherever its own are known.
fn agrees(kept: &Points, new: &Points, unknown_s: &[Range<f64>], to_s: f64) -> bool {
    let from_s = new[0].0.max(0.0);
    let inside = kept.iter().chain(new).map(|point| point.0).filter(|time_s| (from_s..to_s).contains(time_s));
    let mut times = Vec::from_iter(inside.chain([from_s.min(to_s), to_s]));
    times.sort_by(f64::total_cmp);
    times.dedup();
    let (kept, new) = (Series::new(kept.clone()), Series::new(new.clone()));
    // Both are straight between two of the times.
    let samples = times.array_windows().flat_map(|[a, b]| [0.25, 0.75].map(|share| a + share * (b - a)));
    let is_known = |time_s: &f64| {
        unknown_s.get(unknown_s.partition_point(|hole| hole.end <= *time_s)).is_none_or(|hole| !hole.contains(time_s))
    };
    // A row between two holes is known at its own time alone.
    let rims = unknown_s.iter().map(|hole| hole.start).filter(|time_s| (from_s..to_s).contains(time_s));
    let mut samples = samples.filter(is_known).chain(rims);
    samples.all(|time_s| (kept.at(time_s) - new.at(time_s)).abs() <= 1e-9 * kept.at(time_s).abs())
}

/// The kept series up to `end_s`, and the new one from then on. It adds no point where they meet on one line.
fn spliced(kept: &Points, new: &Points, end_s: f64) -> Points {
    let (old, next) = (Series::new(kept.clone()), Series::new(new.clone()));
    let before = kept.iter().copied().filter(|point| point.0 < end_s);
    let after = new.iter().copied().filter(|point| point.0 > end_s);
    let joint = |series: &Series| {
        let at = series.points().partition_point(|point| point.0 < end_s);
        (at.checked_sub(1).map(|at| series.points()[at]), series.points().get(at).copied())
    };
    if joint(&old) == joint(&next) {
        return before.chain(new.iter().copied().filter(|point| point.0 >= end_s)).collect();
    }
    let reached = kept.iter().find(|point| point.0 == end_s).map_or(old.at(end_s), |point| point.1);
    let mut points = Vec::from_iter(before.chain([(end_s, reached), (end_s, next.at(end_s))]).chain(after));
    points.dedup();
    points
}
