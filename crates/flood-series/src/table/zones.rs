//! The zone of a table's dates.
//!
//! It comes from the date, a column of zones, the scenario, or a heading that is understood whole.

use std::cell::LazyCell;
use std::collections::HashMap;

use jiff::SignedDuration;
use jiff::civil::DateTime;
use jiff::tz::{AmbiguousOffset, Offset, TimeZone, TimeZoneDatabase};

use super::dates::{self, Start, Written};
use super::headings::{DATE_WORDS, TIME_WORDS, names_a_measure};
use super::sheet::{Row, Sheet};
use super::times::TimeColumn;
use super::{Fault, Run, gaps};
use crate::units;
use crate::words::{is_among, words};

const GIVE_A_ZONE: &str = r#"Give a `time_zone` such as "UTC", "-05:00" or "Europe/London""#;
/// The last words of zones' names, as in `Sydney time` and `US Eastern`.
const ZONE_ENDS: &str = "time eastern central mountain pacific atlantic western";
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
            let word = part.to_lowercase();
            (is_abbreviation && part.ends_with('T'))
                || word.ends_with("offset")
                || is_among(&word, "local daylight summer gmtoff utcoff")
        }
    })
}

/// Whether some text that has no date in it has a number with a sign.
fn has_an_offset(text: &str) -> bool {
    text.as_bytes().array_windows().any(|[sign, digit]| b"+-".contains(sign) && digit.is_ascii_digit())
}

/// Whether the text after a date may name its zone: it begins with brackets that hold more than UTC or a unit, or with
/// a comma and a clause that is not about the values, or any of its clauses ends as a zone's name does.
pub(super) fn may_follow(rest: &str) -> bool {
    let mut last_words = rest.split([',', ';', '(', ')', '[', ']']).filter_map(|clause| words(clause).pop());
    if last_words.any(|word| is_among(&word, ZONE_ENDS)) {
        return true;
    }
    if let Some(clauses) = rest.strip_prefix(',') {
        return clauses.split(',').any(|clause| !words(clause).is_empty() && !names_a_measure(clause));
    }
    let parts = rest.split([')', ']']).map(|part| part.trim_start_matches([' ', '"']));
    let mut held = parts.take_while(|part| part.is_empty() || part.starts_with(['(', '['])).flat_map(words);
    held.any(|word| !is_among(&word, "utc gmt") && units::time_s(&word).is_none())
}

impl TimeColumn<'_> {
    /// Seconds from the start to each row's date.
    pub(super) fn seconds_from(&self, start: Start, dates: &[Written]) -> Result<Vec<f64>, Fault> {
        let sheet = self.sheet;
        let zones = sheet.columns().find(|&column| is_zones(sheet, column));
        let needs_zone = zones.is_none() && dates.iter().any(|date| date.offset.is_none());
        let given = self.request.time_zone.as_deref();
        let headed = self.headed_zone();
        if let Some(name) = given.filter(|name| dates::zone(name).is_none()) {
            return Err(self.doubt_of_zone(format_args!("{name:.40?} is not a time zone")));
        }
        if needs_zone && given.is_none() {
            self.check_zone(start, &headed)?;
        }
        let headed = Some(&*headed).filter(|name| dates::zone(name).is_some());
        let given = given.map(|name| (name, meanings(name, true, None)));
        // Only `time_zone` or the offset of `start` can speak for an abbreviation's rarer meaning.
        let rarer = |name: &str| dates::rarer_offset(name).filter(|it| given.is_some() || start.offset == Some(*it));
        let mut known: HashMap<String, Vec<TimeZone>> = HashMap::new();
        let moments = |(row, date): (&Row, &Written)| {
            let fault = |what: String| Fault::new(row.line, what);
            let in_row = match (date.offset, zones.map(|column| (row.cell(column), &*sheet.headings[column]))) {
                (Some(_), _) => abbreviation(&self.text(row)),
                // Elsewhere than at the USGS, this may be China's.
                (None, Some(("CST", "tz_cd"))) => Some("-06:00".to_owned()),
                (None, cell) => cell.map(|(name, _)| name.to_owned()),
            };
            let mut look_up = |name: &str, is_of_all| {
                let zones = known.entry(name.to_owned()).or_insert_with(|| meanings(name, is_of_all, rarer(name)));
                Some((name.to_owned(), offsets_at(zones, date.clock))).filter(|(_, offsets)| !offsets.is_empty())
            };
            let stated = in_row.and_then(|name| look_up(&name, false));
            if date.offset.is_some() && stated.is_none() {
                return start.seconds_to(date).map(|seconds| [seconds; 2]).map_err(fault);
            }
            let is_in_row = stated.is_some();
            let stated = stated.or_else(|| look_up(headed?, true));
            let given = given.as_ref().map(|(name, zones)| ((*name).to_owned(), offsets_at(zones, date.clock)));
            let (name, choices) = match (stated, given) {
                (Some((name, mut choices)), Some((_, allowed))) => {
                    choices.retain(|choice| allowed.iter().any(|other| allows(*other, *choice)));
                    if choices.is_empty() {
                        let whose = if is_in_row { "row" } else { "heading" };
                        return Err(fault(format!(
                            "`time_zone` is not the {whose}'s {name}. Correct or delete one of them"
                        )));
                    }
                    (name, choices)
                }
                (Some(only), None) | (None, Some(only)) => only,
                (None, None) if zones.is_some() => {
                    return Err(fault(format!("the time zone is not known. {GIVE_A_ZONE}")));
                }
                (None, None) => return start.seconds_to(date).map(|seconds| [seconds; 2]).map_err(fault),
            };
            let offsets = match choices[..] {
                [AmbiguousOffset::Unambiguous { offset }] => [offset; 2],
                [AmbiguousOffset::Fold { before, after }] => [before, after],
                [AmbiguousOffset::Gap { .. }] => {
                    let fix = "If the record keeps one offset all year, give that as its `time_zone`";
                    return Err(fault(format!("the clocks change at {}, and skip it. {fix}", date.clock)));
                }
                _ => return Err(self.doubt_of_zone(format_args!("{name} has two meanings at {}", date.clock))),
            };
            let [first, second] =
                offsets.map(|offset| start.seconds_to(&Written { offset: Some(offset), ..*date }).map_err(fault));
            Ok([first?, second?])
        };
        let moments = sheet.rows.iter().zip(dates).map(moments).collect::<Result<Vec<_>, _>>()?;
        if needs_zone
            && given.is_none()
            && headed.is_none()
            && let Some(clock) = change_of_clocks(dates, &moments, self.run)
        {
            let what = format!("its rows skip or repeat an hour at {clock}, when some places change their clocks");
            return Err(self.doubt_of_zone(what));
        }
        in_order(&moments, self.run).map_err(|row| {
            let fix = "The rows don't pass through that hour twice, so write its offset after it, as in +01:00";
            Fault::new(
                sheet.rows[row].line,
                format_args!("the clocks change, and {} comes twice. {fix}", dates[row].clock),
            )
        })
    }

    /// The offset of a date with none that times count from, unless it is on the clock of the start.
    /// `rest` is the text after it.
    pub(super) fn offset_of_origin(&self, start: Start, clock: DateTime, rest: &str) -> Result<Option<Offset>, Fault> {
        let mut texts = self.sheet.headings.iter().map(String::as_str).chain(self.remarks.iter().copied());
        // As with dates, any other comment may name a zone.
        let is_its_own =
            |note: &String| ["since", "zone"].map(|word| note.to_lowercase().contains(word)) == [true, false];
        let is_plain = self.sheet.notes.iter().all(is_its_own)
            && !has_an_offset(rest)
            && !may_follow(rest)
            && !texts.any(|text| may_name_another(text, &TimeZone::UTC));
        let given = self.request.time_zone.as_deref().map(|name| offsets_at(&meanings(name, true, None), clock));
        match (given.as_deref(), start.offset) {
            (Some(&[AmbiguousOffset::Unambiguous { offset }]), _) => Ok(Some(offset)),
            (None, None | Some(Offset::UTC)) if is_plain => Ok(None),
            _ => Err(self.doubt_of_zone(format_args!("its times count from {clock}, whose zone is not certain"))),
        }
    }

    fn doubt_of_zone(&self, what: impl std::fmt::Display) -> Fault {
        Fault::asking("time_zone", self.sheet.line, format_args!("{what}. {GIVE_A_ZONE}"))
    }

    /// What the times' headings have besides words for a date.
    fn headed_zone(&self) -> String {
        let mut rests =
            Vec::from_iter(self.columns.iter().map(|&column| beyond_the_date(&self.sheet.headings[column])));
        rests.retain(|rest| !rest.is_empty());
        rests.dedup();
        rests.join(" ")
    }

    /// Refuses dates with no offset and no `time_zone`, unless they are surely in the heading's zone or on the clock of
    /// the start.
    fn check_zone(&self, start: Start, headed: &str) -> Result<(), Fault> {
        let sheet = self.sheet;
        let says = |text: &str| {
            self.doubt_of_zone(format_args!("the dates' zone is not certain, as the file says `{text:.80}`"))
        };
        let zone = match (dates::zone(headed), start.offset) {
            (Some(zone), _) => zone,
            (None, None) => return Ok(()),
            (None, _) if !headed.is_empty() => return Err(says(&sheet.list(self.columns.iter().copied()))),
            (None, _) if let Some(note) = sheet.notes.first() => return Err(says(note)),
            (None, Some(Offset::UTC)) => TimeZone::UTC,
            // Agencies often give UTC without saying so, and people their own time.
            (None, _) => {
                return Err(self.doubt_of_zone("its dates have no zone, and may be in UTC or in that of `start`"));
            }
        };
        let spelt = self.request.time_format.as_deref().map(dates::spelt_in).unwrap_or_default();
        if may_name_another(&spelt, &zone) || has_an_offset(&spelt) {
            return Err(says(&self.text(&sheet.rows[0])));
        }
        let headings = sheet.columns_but(self.columns).map(|column| &*sheet.headings[column]);
        let other = headings.chain(self.remarks.iter().copied()).find(|text| may_name_another(text, &zone));
        other.map_or(Ok(()), |text| Err(says(text)))
    }
}

/// The letters that end a date with a zone, unless they can only mean UTC.
fn abbreviation(date: &str) -> Option<String> {
    let name = date[date.trim_end_matches(|c: char| c.is_ascii_alphabetic()).len()..].to_uppercase();
    dates::offset(&name).filter(|offset| *offset != Offset::UTC).map(|_| name)
}

/// The zones that a name may stand for. For a whole record, `CET` is both an offset and a zone that has summer time.
fn meanings(name: &str, is_of_all_rows: bool, rarer: Option<Offset>) -> Vec<TimeZone> {
    let ruled = TimeZoneDatabase::bundled().get(name).ok().filter(|_| is_of_all_rows);
    dates::zone(name).into_iter().chain(ruled).chain(rarer.map(TimeZone::fixed)).collect()
}

/// The different offsets that some zones have at a time on their clocks.
fn offsets_at(zones: &[TimeZone], clock: DateTime) -> Vec<AmbiguousOffset> {
    let mut offsets = Vec::from_iter(zones.iter().map(|zone| zone.to_ambiguous_timestamp(clock).offset()));
    offsets.dedup();
    offsets
}

/// Whether an offset that a file states is one that the scenario's zone has at that time.
fn allows(given: AmbiguousOffset, stated: AmbiguousOffset) -> bool {
    match (given, stated) {
        (AmbiguousOffset::Fold { before, after }, AmbiguousOffset::Unambiguous { offset }) => {
            [before, after].contains(&offset)
        }
        _ => given == stated,
    }
}

/// A time in the run at which the rows' step is an hour longer or shorter than usual, just as in some zone's record.
fn change_of_clocks(dates: &[Written], moments: &[[f64; 2]], run: &Run) -> Option<DateTime> {
    let mut rows = Vec::from_iter(moments.iter().map(|moment| moment[0]).zip(dates.iter().map(|date| date.clock)));
    if rows[0].0 > rows[rows.len() - 1].0 {
        rows.reverse();
    }
    let usual_s = gaps::median(rows.array_windows().map(|[a, b]| b.0 - a.0));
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
