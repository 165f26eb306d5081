//! The zone of a table's dates.
//!
//! It comes from the date, a column of zones, the scenario, or a heading that is understood whole.

use std::cell::LazyCell;

use jiff::SignedDuration;
use jiff::civil::DateTime;
use jiff::tz::{AmbiguousOffset, Offset, TimeZone, TimeZoneDatabase};

use super::dates::{self, Start, Written};
use super::headings::{DATE_WORDS, TIME_WORDS};
use super::points::usual_step_s;
use super::sheet::{Row, Sheet};
use super::times::TimeColumn;
use super::{Fault, Run};
use crate::words::{is_among, words};

const GIVE_A_ZONE: &str = r#"Give a `time_zone` such as "UTC", "-05:00" or "Europe/London""#;
/// The other words that a heading of dates may have.
const DATE_PARTS: &str = "per and of in when valid iso am pm ampm year month day hour minute second uhrzeit heure hora";

pub(super) fn is_zones(sheet: &Sheet, column: usize) -> bool {
    is_among(&words(&sheet.headings[column]).concat(), "tz tzcd timezone zone")
}

/// What is left of a heading without the words for a date and its layout, such as `hh:mm`. That can only be a zone.
fn beyond_the_date(heading: &str) -> String {
    let is_layout = |word: &str| "ymdhs".chars().any(|letter| word.chars().all(|c| c == letter));
    let is_known =
        |word: &String| [TIME_WORDS, DATE_WORDS, DATE_PARTS].iter().any(|list| is_among(word, list)) || is_layout(word);
    let is_date = |part: &str| words(part).iter().all(is_known) && !part.ends_with(['+', '-', '−', '–']);
    let parts = heading.split(|c: char| !c.is_alphanumeric() && !"+-−–:/_.".contains(c)).filter(|part| !is_date(part));
    // An underscore parts words, unless it is in a name such as America/New_York.
    let parts = parts.flat_map(|part| if dates::zone(part).is_some() { vec![part] } else { part.split('_').collect() });
    let rest = parts.filter(|part| !is_date(part)).collect::<String>().replace(['−', '–'], "-");
    // A dash is a sign only before a digit.
    rest.strip_prefix('-').filter(|name| !name.starts_with(|c: char| c.is_ascii_digit())).unwrap_or(&rest).to_owned()
}

/// Whether some text may speak of another zone than `zone`.
fn may_name_another(text: &str, zone: &TimeZone) -> bool {
    let text = text.replace('−', "-").replace(" +", "+").replace(" -", "-");
    let mut parts =
        text.split(|c: char| !c.is_alphanumeric() && !"+-:/".contains(c)).map(|part| part.trim_end_matches(':'));
    parts.any(|part| match dates::zone(part).filter(|_| part.len() > 2 && part.starts_with(char::is_alphabetic)) {
        Some(named) => named != *zone,
        None => {
            let is_abbreviation = (3..=5).contains(&part.len()) && part.chars().all(|c| c.is_ascii_uppercase());
            (is_abbreviation && part.ends_with('T')) || is_among(&part.to_lowercase(), "local offset daylight summer")
        }
    })
}

impl TimeColumn<'_> {
    /// Seconds from the start to each row's date.
    pub(super) fn seconds_from(&self, start: Start, dates: &[Written]) -> Result<Vec<f64>, Fault> {
        let sheet = self.sheet;
        let zones = sheet.columns().find(|&column| is_zones(sheet, column));
        let needs_zone = zones.is_none() && dates.iter().any(|date| date.offset.is_none());
        let common = if needs_zone || self.request.time_zone.is_some() { self.zone(start)? } else { None };
        let moments = |(row, date): (&Row, &Written)| {
            let zone = match zones.map(|column| (row.cell(column), &*sheet.headings[column])) {
                // Elsewhere than at the USGS, this may be China's.
                Some(("CST", "tz_cd")) => dates::zone("-6"),
                Some((name, _)) => dates::zone(name).or(common.clone()),
                None => common.clone(),
            };
            let fault = |what: String| Fault::new(row.line, what);
            let offsets = match (date.offset, zone.map(|zone| zone.to_ambiguous_timestamp(date.clock).offset())) {
                (None, None) if zones.is_some() => {
                    return Err(fault(format!("the time zone is not known. {GIVE_A_ZONE}")));
                }
                (None, Some(AmbiguousOffset::Unambiguous { offset })) => [Some(offset); 2],
                (None, Some(AmbiguousOffset::Fold { before, after })) => [Some(before), Some(after)],
                (None, Some(AmbiguousOffset::Gap { .. })) => {
                    let fix = "If the record keeps one offset all year, give that as its `time_zone`";
                    return Err(fault(format!("the clocks change at {}, and skip it. {fix}", date.clock)));
                }
                (offset, _) => [offset; 2],
            };
            let [first, second] = offsets.map(|offset| start.seconds_to(&Written { offset, ..*date }).map_err(fault));
            Ok([first?, second?])
        };
        let moments = sheet.rows.iter().zip(dates).map(moments).collect::<Result<Vec<_>, _>>()?;
        if needs_zone
            && common.is_none()
            && let Some(clock) = change_of_clocks(dates, &moments, self.run)
        {
            let what = format!("its rows skip or repeat an hour at {clock}, when some places change their clocks");
            return Err(Fault::of_zone(sheet.line, format_args!("{what}. {GIVE_A_ZONE}")));
        }
        in_order(&moments, self.run).map_err(|row| {
            let fix = "The rows don't pass through that hour twice, so write its offset after it, as in +01:00";
            Fault::new(
                sheet.rows[row].line,
                format_args!("the clocks change, and {} comes twice. {fix}", dates[row].clock),
            )
        })
    }

    /// The zone of the dates that have no offset. With none, they are on the same clock as the start.
    fn zone(&self, start: Start) -> Result<Option<TimeZone>, Fault> {
        let sheet = self.sheet;
        let doubt = |what: String| Fault::of_zone(sheet.line, format_args!("{what}. {GIVE_A_ZONE}"));
        let mut rests = Vec::from_iter(self.columns.iter().map(|&column| beyond_the_date(&sheet.headings[column])));
        rests.retain(|rest| !rest.is_empty());
        rests.dedup();
        let headed = dates::zone(&rests.join(" "));
        if let Some(name) = &self.request.time_zone {
            return match dates::zone(name) {
                None => Err(doubt(format!("{name:.40?} is not a time zone"))),
                Some(given) if headed.is_some_and(|headed| is_another_offset(&headed, &given)) => {
                    Err(doubt(format!("`time_zone` is not the heading's {}", rests[0])))
                }
                given => Ok(given),
            };
        }
        let says = |text: &str| doubt(format!("the dates' zone is not certain, as the file says `{text:.80}`"));
        let zone = match (&headed, start.offset) {
            (Some(zone), _) => zone,
            (None, None) => return Ok(None),
            (None, _) if !rests.is_empty() => return Err(says(&sheet.list(self.columns.iter().copied()))),
            (None, _) if let Some(note) = sheet.notes.first() => return Err(says(note)),
            (None, Some(Offset::UTC)) => &TimeZone::UTC,
            // Agencies often give UTC without saying so, and people their own time.
            (None, _) => {
                return Err(doubt("its dates have no zone, and may be in UTC or in that of `start`".to_owned()));
            }
        };
        let headings = sheet.columns_but(self.columns).map(|column| &*sheet.headings[column]);
        match headings.chain(self.remarks.iter().copied()).find(|text| may_name_another(text, zone)) {
            Some(text) => Err(says(text)),
            None => Ok(headed),
        }
    }
}

/// A time in the run at which the rows' step is an hour longer or shorter than usual, just as in some zone's record.
fn change_of_clocks(dates: &[Written], moments: &[[f64; 2]], run: &Run) -> Option<DateTime> {
    let mut rows = Vec::from_iter(moments.iter().map(|moment| moment[0]).zip(dates.iter().map(|date| date.clock)));
    if rows[0].0 > rows[rows.len() - 1].0 {
        rows.reverse();
    }
    let usual_s = usual_step_s(rows.iter().map(|row| row.0));
    let zones = LazyCell::new(|| {
        let all = TimeZoneDatabase::bundled();
        Vec::from_iter(all.available().filter_map(|name| all.get(name.as_str()).ok()))
    });
    rows.array_windows().find_map(|&[(from_s, from), (to_s, to)]| {
        let (clock, is_skipped) = match to_s - from_s - usual_s {
            _ if to_s <= 0.0 || from_s >= run.duration_s || !(0.0..=3600.0).contains(&usual_s) => return None,
            3600.0 => (from.checked_add(SignedDuration::from_secs_f64(usual_s)).ok()?, true),
            -3600.0 => (to, false),
            _ => return None,
        };
        let changes = |zone: &TimeZone| match zone.to_ambiguous_timestamp(clock).offset() {
            AmbiguousOffset::Gap { .. } => is_skipped,
            AmbiguousOffset::Fold { .. } => !is_skipped,
            AmbiguousOffset::Unambiguous { .. } => false,
        };
        zones.iter().any(changes).then_some(clock)
    })
}

fn is_another_offset(one: &TimeZone, other: &TimeZone) -> bool {
    one.to_fixed_offset().is_ok_and(|one| other.to_fixed_offset().is_ok_and(|other| one != other))
}

/// Chooses between each row's two moments, which differ in the hour that comes twice: the rows' clock goes back once
/// in it. Returns a row for which it doesn't, unless that can't matter to the run.
fn in_order(moments: &[[f64; 2]], run: &Run) -> Result<Vec<f64>, usize> {
    let mut rows = Vec::from_iter(0..moments.len());
    if moments[0][0] > moments[moments.len() - 1][1] {
        rows.reverse();
    }
    let mut seconds = Vec::from_iter(moments.iter().map(|moment| moment[0]));
    let is_twice = |row: usize| moments[row][0] != moments[row][1];
    let mut passed = 0;
    for hour in rows.chunk_by(|&a, &b| is_twice(a) && is_twice(b) && (moments[a][0] - moments[b][0]).abs() < 86_400.0) {
        let (before, after) = (rows[..passed].last(), rows.get(passed + hour.len()));
        passed += hour.len();
        if !is_twice(hour[0]) {
            continue;
        }
        let is_outside = after.is_some_and(|&row| moments[row][1] <= 0.0)
            || before.is_some_and(|&row| moments[row][0] >= run.duration_s);
        match Vec::from_iter((1..hour.len()).filter(|&at| moments[hour[at]][0] <= moments[hour[at - 1]][0]))[..] {
            [back] => hour[back..].iter().for_each(|&row| seconds[row] = moments[row][1]),
            [] if is_outside => {}
            _ => return Err(hour[0]),
        }
    }
    Ok(seconds)
}
