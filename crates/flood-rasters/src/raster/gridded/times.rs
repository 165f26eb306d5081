//! The times of a variable's frames, by sections 4.4 and 7.1 of the conventions.

use std::ops::Range;

use jiff::civil::Date;

use super::Calendar;
use super::dataset::{Dataset, Variable};
use crate::units::time_s;
use crate::words::is_among;
use crate::{Error, Result};

/// Satellites' files count from the epoch of Unix or of GPS, in UTC, and call the standard calendar `julian`.
const EPOCHS_S: [f64; 2] = [0.0, 315_964_800.0];

/// When a frame is, in seconds from 1970 in UTC, or from the run's start if its file has no dates.
#[derive(Clone, Copy)]
pub struct Stamp {
    /// The moment.
    pub time_s: f64,
    /// The period that it is of, if its file says.
    pub bounds_s: Option<[f64; 2]>,
}

/// The variable that tells a variable's times. It is a single time, or lies along one dimension that is not across the map.
///
/// A forecast may give only its time of issue and its lead times. Then the second result is the one of those to add to the first.
pub(super) fn find<'a>(
    dataset: &'a Dataset,
    variable: &Variable,
    map: [usize; 2],
) -> Option<(&'a Variable, Option<&'a Variable>)> {
    let is_usable = |it: &&Variable| {
        let place = |name| variable.dimensions.iter().position(|own| own == name).filter(|at| !map.contains(at));
        let fits = |(name, size): (_, &usize)| place(name).is_some_and(|at| variable.shape[at] == *size);
        it.number.is_some()
            && it.dimensions.iter().zip(&it.shape).all(fits)
            && it.shape.iter().filter(|size| **size > 1).count() <= 1
    };
    let usable = || dataset.variables.iter().filter(is_usable);
    // Whatever its name, a date that stays the same while the lead time changes is the time of issue.
    let is_of_issue = |it: &Variable| {
        let is_named = is_among(&it.name, "reftime reference_time forecast_reference_time init_time");
        let outlasts = |lead: &Variable| is_elapsed(lead) && lead.shape[0] > 1 && !it.dimensions.contains(&lead.name);
        is_dated(it) && (is_named || it.text("standard_name") == "forecast_reference_time" || usable().any(outlasts))
    };
    let rank = |it: &&Variable| {
        let is_standard = it.text("standard_name") == "time";
        let is_named = is_among(&it.name.to_lowercase(), "time valid_time");
        let frames: usize = it.shape.iter().product();
        (is_of_issue(it), !is_dated(it), frames == 1, !is_standard, !is_named, it.dimensions != [it.name.clone()])
    };
    let times = usable().filter(|it| is_dated(it) || is_elapsed(it)).min_by_key(rank)?;
    let completes = |it: &&Variable| if is_dated(times) { is_of_issue(times) && is_a_lead(it) } else { is_dated(it) };
    Some((times, usable().filter(completes).min_by_key(rank)))
}

/// The refusal of a variable whose times are dates spelled as numbers, as CDO writes them.
pub(super) fn absolute(dataset: &Dataset, variable: &Variable) -> Option<Error> {
    let units = Some(variable.text("units")).filter(|units| units.contains(" as %"))?;
    let command = format!("cdo -r copy {} fixed.nc", crate::raster::quoted(&dataset.path));
    let what = format!("`{:.40}` has the unit `{units:.60}`, which the CF conventions lack", variable.name);
    Some(dataset.error(format_args!("{what}. Give a copy relative times with:\n  {command}")))
}

fn is_a_span(variable: &Variable) -> bool {
    unit_s(variable.text("units")).is_some()
}

fn is_elapsed(variable: &Variable) -> bool {
    variable.dimensions == [variable.name.clone()] && is_a_span(variable)
}

fn is_a_lead(variable: &Variable) -> bool {
    let is_named = is_among(&variable.name, "step lead_time leadtime prediction_timedelta");
    is_a_span(variable) && (is_named || variable.text("standard_name") == "forecast_period")
}

pub(super) fn is_dated(times: &Variable) -> bool {
    times.text("units").to_lowercase().contains(" since ")
}

/// `addend` is the second result of [`find`], with the part of it that goes with these frames. `calendar`
/// overrules the file's.
pub(super) fn read(
    dataset: &Dataset,
    times: &Variable,
    addend: Option<(&Variable, Vec<Range<usize>>)>,
    calendar: Option<Calendar>,
) -> Result<Vec<Stamp>> {
    let seconds = |variable, ranges: &[_], labelled| seconds(dataset, variable, ranges, labelled, calendar);
    let added_s = addend.map_or(Ok(vec![0.0]), |(it, ranges)| seconds(it, &ranges, it))?;
    let of_frame = |values: &[f64], frame: usize| values[frame % values.len()];
    let own_s = seconds(times, &times.all(), times)?;
    let times_s = Vec::from_iter(own_s.iter().enumerate().map(|(frame, own_s)| own_s + of_frame(&added_s, frame)));
    check_others(dataset, times, &own_s, calendar)?;
    // A forecast's periods may be stated only for its lead times.
    let is_its_lead = |it: &&Variable| {
        (is_a_lead(it) || is_elapsed(it)) && it.dimensions.iter().all(|name| times.dimensions.contains(name))
    };
    let mut bounded = [times].into_iter().chain(dataset.variables.iter().filter(is_its_lead));
    let Some((bounded, bounds)) = bounded.find_map(|it| Some((it, bounds_of(dataset, it)?))) else {
        return Ok(times_s.into_iter().map(|time_s| Stamp { time_s, bounds_s: None }).collect());
    };
    let bounded_s = seconds(bounded, &bounded.all(), bounded)?;
    // Bounds have their variable's unit. xarray may have written them in another, and then says so.
    let has_unit = is_dated(bounds) || (is_a_span(bounds) && !is_dated(bounded));
    let ends_s = seconds(bounds, &bounds.all(), if has_unit { bounds } else { bounded })?;
    if bounds.shape.last() != Some(&2) || ends_s.len() != 2 * bounded_s.len() {
        return Err(dataset.error(format_args!("`{:.40}` must have two bounds for each time", bounds.name)));
    }
    // The bounds of lead times may be dates already.
    let are_final = is_dated(bounds) && !is_dated(bounded);
    let stamp = |(frame, time_s): (usize, f64)| {
        let shift_s = if are_final { 0.0 } else { time_s - of_frame(&bounded_s, frame) };
        let [a, b] = [0, 1].map(|end| of_frame(&ends_s, 2 * frame + end) + shift_s);
        Stamp { time_s, bounds_s: Some([a.min(b), a.max(b)]) }
    };
    Ok(times_s.into_iter().enumerate().map(stamp).collect())
}

/// Refuses a variable that also tells the frames' dates, and tells others. Beside lead times, it may be the time of issue.
fn check_others(dataset: &Dataset, times: &Variable, own_s: &[f64], calendar: Option<Calendar>) -> Result<()> {
    let is_the_time = |it: &Variable| match it.text("standard_name") {
        "" => is_among(&it.name.to_lowercase(), "time valid_time"),
        standard => standard == "time",
    };
    let is_a_rival =
        |it: &&Variable| it.name != times.name && it.dimensions == times.dimensions && is_dated(it) && is_the_time(it);
    let leads = || dataset.variables.iter().filter(|it| is_a_lead(it));
    for other in dataset.variables.iter().filter(is_a_rival).filter(|_| is_dated(times) && is_the_time(times)) {
        let theirs_s = seconds(dataset, other, &other.all(), other, calendar)?;
        let is_apart_by = |leads_s: &[f64]| {
            own_s
                .iter()
                .zip(&theirs_s)
                .zip(leads_s.iter().cycle())
                .all(|((own_s, theirs_s), lead_s)| own_s - theirs_s == *lead_s)
        };
        let explains =
            |lead: &Variable| seconds(dataset, lead, &lead.all(), lead, None).is_ok_and(|it| is_apart_by(&it));
        if !is_apart_by(&[0.0]) && !leads().any(explains) {
            let what = format!("`{:.40}` and `{:.40}` give its frames different times", times.name, other.name);
            return Err(dataset.error(format_args!("{what}. Drop whichever is wrong, as with xarray's `drop_vars`")));
        }
    }
    Ok(())
}

fn bounds_of<'a>(dataset: &'a Dataset, times: &Variable) -> Option<&'a Variable> {
    // Programs drop the attribute more often than the variable.
    let names = [times.text("bounds").to_owned(), format!("{}_bnds", times.name), format!("{}_bounds", times.name)];
    names.iter().find_map(|name| dataset.find(name))
}

/// Some of a variable's values as whole seconds, by the unit and the calendar of `labelled`.
fn seconds(
    dataset: &Dataset,
    variable: &Variable,
    ranges: &[Range<usize>],
    labelled: &Variable,
    given: Option<Calendar>,
) -> Result<Vec<f64>> {
    let (units, name) = (labelled.text("units").to_lowercase(), labelled.text("calendar").to_lowercase());
    let refuse = |what: String| dataset.error(format_args!("`{:.40}` {what}", variable.name));
    let (unit, origin) = units.split_once(" since ").unwrap_or((&units, "1970-1-1"));
    let is_of_a_satellite = ["utc", "z"].iter().any(|zone| origin.trim().ends_with(zone))
        && origin_s(origin, Calendar::Standard).is_some_and(|origin_s| EPOCHS_S.contains(&origin_s));
    let calendar = match (given, Calendar::named(&name)) {
        _ if !is_dated(labelled) => Calendar::Standard,
        (_, None) => {
            let command = format!("cdo setcalendar,standard {} fixed.nc", crate::raster::quoted(&dataset.path));
            return Err(refuse(format!(
                "has the calendar `{name:.40}`, whose dates are not real ones. Relabel a copy with:\n  {command}"
            )));
        }
        (None, Some(Calendar::Julian)) if is_of_a_satellite => Calendar::Standard,
        (None, Some(Calendar::Julian)) => {
            let doubt = "has the calendar `julian`, which is 13 days behind ours. Some files give that name to ours";
            let fix = r#"Beside `file`, add calendar = "julian" if it is meant, or else calendar = "standard""#;
            return Err(refuse(format!("{doubt}. {fix}")));
        }
        (Some(calendar), _) | (None, Some(calendar)) => calendar,
    };
    let origin_s = origin_s(origin, calendar);
    let Some((unit_s, origin_s)) = unit_s(unit).zip(origin_s) else {
        return Err(refuse(format!(
            "has the unit `{units:.60}`. It must be one such as `hours since 2024-05-01 06:00:00`"
        )));
    };
    // A fraction of an hour or a day is seldom exact.
    let values = Vec::from_iter(
        dataset.read(variable, ranges)?.into_iter().map(|it| calendar.unix_s(origin_s, it * unit_s).round()),
    );
    match values.iter().position(|value| value.is_nan() || value.abs() > 1e13) {
        Some(at) => Err(refuse(format!("has no time at place {at} (from 0). Fill it in, or leave that frame out"))),
        None => Ok(values),
    }
}

fn unit_s(word: &str) -> Option<f64> {
    match &*word.trim().to_lowercase() {
        "ms" | "millisecond" | "milliseconds" => Some(1e-3),
        "us" | "microsecond" | "microseconds" => Some(1e-6),
        "ns" | "nanosecond" | "nanoseconds" => Some(1e-9),
        word => time_s(word),
    }
}

/// Seconds from 1970 to a moment such as `1992-10-8 15:15:42.5 -6:00`. With no zone it is in UTC.
fn origin_s(text: &str, calendar: Calendar) -> Option<f64> {
    let text = text.trim();
    let (day, rest) = text.split_at(text.find(|c: char| !c.is_ascii_digit() && c != '-').unwrap_or(text.len()));
    let [year, month, day] =
        <[i16; 3]>::try_from(day.split('-').map(|it| it.parse().ok()).collect::<Option<Vec<_>>>()?).ok()?;
    let date = Date::new(year, month.try_into().ok()?, day.try_into().ok()?).ok()?;
    let rest = rest.trim_start_matches(['t', ' ', '_']);
    let (clock, zone) =
        rest.split_at(rest.find(|c: char| !c.is_ascii_digit() && !":.".contains(c)).unwrap_or(rest.len()));
    let zone = zone.trim().trim_start_matches("utc").trim_start_matches("gmt").trim_start_matches('z');
    let ahead_s = clock_s(zone.trim_start_matches(['+', '-']))?;
    Some(calendar.midnight_s(date) + clock_s(clock)? - if zone.starts_with('-') { -ahead_s } else { ahead_s })
}

/// The seconds in a time of day or a zone's offset, such as `6`, `6:30:15.5`, `630` or `063015`.
fn clock_s(text: &str) -> Option<f64> {
    let parts = match text.bytes().take_while(u8::is_ascii_digit).count() {
        0..=2 => text.split(':').filter(|part| !part.is_empty()).collect(),
        digits @ (3 | 4) => vec![&text[..digits - 2], &text[digits - 2..]],
        6 => vec![&text[..2], &text[2..4], &text[4..]],
        _ => return None,
    };
    let part_s = |(part, (most, size_s)): (&str, (f64, f64))| {
        Some(part.parse::<f64>().ok().filter(|it| (0.0..=most).contains(it))? * size_s)
    };
    parts.into_iter().zip([(24.0, 3600.0), (59.0, 60.0), (60.0, 1.0)]).map(part_s).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn origins_are_read_as_udunits_reads_them() {
        let noon_s = 1_714_564_800.0;
        for text in [
            "2024-5-1 12",
            "2024-05-01t1200z",
            "2024-05-01 133000 +0130",
            "2024-05-01t12:00:00z",
            "2024-05-01 12:00:0.0 utc",
            "2024-5-1 6:00 -6:00",
            "2024-05-01t17:30:00+0530",
            "2024-05-01 12:00:00 0:00",
        ] {
            assert_eq!(origin_s(text, Calendar::Standard), Some(noon_s), "{text}");
        }
        // The first day of 1948 is hour 17,067,072 in the files of NCEP's reanalysis.
        assert_eq!(
            origin_s("1-1-1 00:00:0.0", Calendar::Standard).map(|it| it + 17_067_072.0 * 3600.0),
            origin_s("1948-01-01", Calendar::Standard)
        );
        for text in ["2024", "2024-13-01", "2024-05-01 12:00 cet", "the start", "2024-05-01 36:00"] {
            assert_eq!(origin_s(text, Calendar::Standard), None, "{text}");
        }
    }
}
