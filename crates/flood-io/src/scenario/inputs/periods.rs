//! The period that each frame of gridded rain is of.

use crate::raster::gridded::Stamp;
use crate::table::{Totals, is_short_hole};

const DAY_S: f64 = 86_400.0;

/// A time during which the rain is steady.
#[derive(Clone, Copy)]
pub(super) struct Period {
    pub during_s: [f64; 2],
    /// A frame's place in time order, and the factor that makes metres a second of its values.
    pub frame: (usize, f64),
    /// The same for an earlier frame that it includes, as a forecast's totals since its start do.
    pub less: Option<(usize, f64)>,
}

impl Period {
    pub fn length_s(&self) -> f64 {
        self.during_s[1] - self.during_s[0]
    }

    pub fn frames(&self) -> impl Iterator<Item = usize> {
        [self.frame].into_iter().chain(self.less).map(|(frame, _)| frame)
    }
}

/// The periods of some frames, which are in order, in seconds after `zero_s`. `size` is that of their unit. In a refusal,
/// `KEYS` stands for the scenario's keys with `totals`. Running totals may start again each day, `restart_s` after midnight in UTC.
pub(super) fn periods(
    stamps: &[Stamp],
    zero_s: f64,
    (totals, restart_s): (Option<Totals>, Option<f64>),
    (max_gap_s, period_s): (f64, Option<f64>),
    (size, is_amount): (f64, bool),
) -> Result<Vec<Period>, String> {
    let bounds = match (totals, stated(stamps)) {
        (None, Some(_)) if let Some(frame) = stamps.iter().position(is_beyond_its_bounds) => {
            let what =
                format!("the time of frame {frame} (from 0) is outside its bounds, as if only one of them was shifted");
            return Err(format!("{what}. Make them agree, or overrule the bounds with KEYS"));
        }
        (None, Some(bounds)) => bounds,
        (None, None)
            if let Some(frame) = stamps.iter().position(|it| it.bounds_s.is_none())
                && stamps.iter().any(has_a_period) =>
        {
            let what =
                format!("some frames have bounds, and frame {frame} (from 0) has none. Give it some, or leave it out");
            return Err(format!(
                r#"{what}, or say whether each is for the period "ending" or "starting" at its time: KEYS"#
            ));
        }
        (None, None) if is_amount => {
            let what = r#"these are totals with no bounds. Say whether each is for the period "ending" or "starting" at its time, or is a "running" one"#;
            return Err(format!("{what}: KEYS"));
        }
        (Some(Totals::Running), _) if !is_amount => {
            return Err(r#"only totals are "running", and their unit is one such as "mm""#.to_owned());
        }
        (Some(Totals::Running), _) if let Some(restart_s) = restart_s => since_restarts(stamps, restart_s)?,
        // As in a table, a rate holds until the next time.
        (totals, _) => {
            let totals = totals.unwrap_or(Totals::Starting);
            let own = |bounds| totals.cut(bounds, period_s);
            between(stamps, totals, max_gap_s)?.into_iter().map(own).collect()
        }
    };
    let mut periods = Vec::<Period>::new();
    for (frame, &[from_s, to_s]) in bounds.iter().enumerate().filter(|(_, [from_s, to_s])| from_s < to_s) {
        let amount = |[from_s, to_s]: [f64; 2]| if is_amount { size } else { size * (to_s - from_s) };
        // A total of no time is 0, unless it is the first of running ones, which may have begun earlier.
        let is_within =
            |&before: &usize| bounds[before][0] == from_s && (from_s < bounds[before][1] || totals.is_some());
        let before = frame.checked_sub(1).filter(is_within);
        let from_s = before.map_or(from_s, |before| bounds[before][1]);
        let during_s = [from_s - zero_s, to_s - zero_s];
        if from_s >= to_s || periods.last().is_some_and(|last| last.during_s[1] > during_s[0]) {
            let what =
                format!("the period of the frame that ends at {} s overlaps that of the frame before it", during_s[1]);
            return Err(format!("{what}. Keep only frames that follow each other, or overrule their bounds with KEYS"));
        }
        let factor = if is_amount || before.is_some() { amount(bounds[frame]) / (to_s - from_s) } else { size };
        let less = before.map(|before| (before, amount(bounds[before]) / (to_s - from_s)));
        periods.push(Period { during_s, frame: (frame, factor), less });
    }
    if periods.is_empty() { Err("its frames all have one time".to_owned()) } else { Ok(periods) }
}

/// A period may be written to end a second or a minute before the next begins.
fn is_beyond_its_bounds(stamp: &Stamp) -> bool {
    stamp.bounds_s.is_some_and(|[from_s, to_s]| !(from_s - 60.0..=to_s + 60.0).contains(&stamp.time_s))
}

/// The bounds that the files give all their frames. Those of mere moments say nothing.
pub(super) fn stated(stamps: &[Stamp]) -> Option<Vec<[f64; 2]>> {
    let bounds = stamps.iter().map(|stamp| stamp.bounds_s).collect::<Option<Vec<_>>>();
    bounds.filter(|_| stamps.iter().any(has_a_period))
}

fn has_a_period(stamp: &Stamp) -> bool {
    stamp.bounds_s.is_some_and(|[from_s, to_s]| from_s < to_s)
}

/// The bounds of totals that start again each day. The frame at that moment has the whole day before it.
fn since_restarts(stamps: &[Stamp], restart_s: f64) -> Result<Vec<[f64; 2]>, String> {
    let before = |time_s: f64| restart_s + DAY_S * (((time_s - restart_s) / DAY_S).ceil() - 1.0);
    let bounds = Vec::from_iter(stamps.iter().map(|stamp| [before(stamp.time_s), stamp.time_s]));
    match bounds.array_windows().position(|[[_, to_s], [from_s, _]]| to_s < from_s) {
        Some(frame) => Err(format!(
            "no frame ends the day of frame {frame} (from 0), so its last rain is not known. Add that frame, or check `restart_utc_h`"
        )),
        None => Ok(bounds),
    }
}

/// Bounds from the frames' own times. The period at an open end is as long as the one beside it, unless that is a hole.
fn between(stamps: &[Stamp], totals: Totals, max_gap_s: f64) -> Result<Vec<[f64; 2]>, String> {
    let times_s = Vec::from_iter(stamps.iter().map(|stamp| stamp.time_s));
    let ([first_s, second_s, ..], [.., before_s, last_s]) = (&times_s[..], &times_s[..]) else {
        return Err(
            r#"one frame with no bounds has no period. Give it in pairs, as in [[0, "rain.nc"], [3600, 0]]"#.to_owned()
        );
    };
    let steps_s = || times_s.array_windows().map(|[from_s, to_s]| to_s - from_s);
    let period_s = |step_s: f64, next_s: Option<f64>| {
        next_s.filter(|next_s| step_s > max_gap_s && !is_short_hole([0.0, *next_s], step_s)).unwrap_or(step_s)
    };
    let ends_s = match totals {
        Totals::Ending => [&[first_s - period_s(second_s - first_s, steps_s().nth(1))], &times_s[..]].concat(),
        Totals::Starting => [&times_s[..], &[last_s + period_s(last_s - before_s, steps_s().nth_back(1))]].concat(),
        Totals::Running => return Ok(times_s.iter().map(|&time_s| [*first_s, time_s]).collect()),
    };
    Ok(ends_s.array_windows().copied().collect())
}
