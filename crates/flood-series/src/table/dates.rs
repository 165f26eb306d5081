//! Dates and times of day, and the `start` that turns them into seconds.

use jiff::civil::{Date, DateTime, Time};
use jiff::fmt::strtime::BrokenDownTime;
use jiff::fmt::temporal::DateTimeParser;
use jiff::tz::{Offset, TimeZone};
use jiff::{SignedDuration, Timestamp};

/// The ways to write a day, once its parts are joined by dashes.
pub(super) const DAY_FORMATS: [&str; 13] = [
    "%Y-%m-%d",
    "%d-%m-%Y",
    "%m-%d-%Y",
    "%d-%m-%y",
    "%m-%d-%y",
    SHORT_YEAR_FIRST,
    "%d-%b-%Y",
    "%d-%b-%y",
    "%d-%B-%Y",
    "%b-%d-%Y",
    "%B-%d-%Y",
    "%d%b%Y",
    "%Y-%b-%d",
];

/// The one of them that is seldom meant where another fits.
pub(super) const SHORT_YEAR_FIRST: &str = "%y-%m-%d";
const COMPACT_FORMATS: [&str; 4] = ["%Y%m%d", "%Y%m%d%H", "%Y%m%d%H%M", "%Y%m%d%H%M%S"];

/// The moment at which a run's time is 0.
#[derive(Clone, Copy)]
pub struct Start {
    clock: DateTime,
    /// Its offset from UTC, if it has one.
    pub offset: Option<Offset>,
}

/// A date as it is written.
pub(super) struct Written {
    pub clock: DateTime,
    pub offset: Option<Offset>,
}

impl Start {
    /// Reads `2024-05-01T00:00:00Z`. The time of day and the offset may be left out.
    pub fn read(text: &str) -> Option<Start> {
        Written::read(text, DAY_FORMATS[0]).map(|Written { clock, offset }| Start { clock, offset })
    }

    /// Seconds from this moment to another that is written in the same way.
    pub fn seconds_to_text(&self, text: &str) -> Result<f64, String> {
        self.seconds_to(&Written::read(text, DAY_FORMATS[0]).ok_or(format!("{text} is not a date"))?)
    }

    /// A date with no offset is on the same clock as the start.
    pub(super) fn seconds_to(&self, date: &Written) -> Result<f64, String> {
        let shift_s = match (date.offset, self.offset) {
            (None, _) => 0,
            (Some(theirs), Some(ours)) => ours.seconds() - theirs.seconds(),
            (Some(_), None) => return Err(NO_OFFSET.to_owned()),
        };
        Ok(date.clock.duration_since(self.clock).as_secs_f64() + f64::from(shift_s))
    }

    /// The moment so many seconds later, in ISO 8601 and to the millisecond. It has the start's offset, if that has one.
    pub fn text_after(&self, seconds: f64) -> String {
        let clock = self.clock.saturating_add(SignedDuration::from_millis((seconds * 1e3).round() as i64));
        match self.offset.map(|offset| offset.seconds() / 60) {
            None => clock.to_string(),
            Some(0) => format!("{clock}Z"),
            Some(minutes) => {
                format!(
                    "{clock}{}{:02}:{:02}",
                    if minutes < 0 { '-' } else { '+' },
                    minutes.abs() / 60,
                    minutes.abs() % 60
                )
            }
        }
    }

    /// Whether it is so many seconds after midnight.
    pub(super) fn is_at(&self, clock_s: f64) -> bool {
        self.clock.time().duration_since(Time::midnight()).as_secs_f64() == clock_s
    }

    /// Seconds from 1970 to this moment.
    pub fn unix_s(&self) -> Result<f64, String> {
        let epoch = Written { clock: Offset::UTC.to_datetime(Timestamp::UNIX_EPOCH), offset: Some(Offset::UTC) };
        self.seconds_to(&epoch).map(|seconds| -seconds)
    }
}

const NO_OFFSET: &str = "these times have a zone, and `start` has none. End it with Z or an offset such as +01:00";

impl Written {
    /// A day in one of the [`DAY_FORMATS`], then perhaps a time of day, then perhaps a zone.
    pub fn read(text: &str, day_format: &str) -> Option<Written> {
        if let Some(usual) = of_hec(text) {
            return Written::read(&usual, day_format);
        }
        let hour =
            text.find(':').map_or(text.len(), |at| text[..at].trim_end_matches(|c: char| c.is_ascii_digit()).len());
        let (day, rest) = text.split_at(hour);
        let parts: Vec<&str> =
            day.trim_end_matches('T').split(['-', '/', '.', ',', ' ']).filter(|part| !part.is_empty()).collect();
        let date = Date::strptime(day_format, parts.join("-")).ok().filter(|date| date.year() >= 1000)?;
        // The month comes first only in countries that write no dots.
        if day_format.starts_with("%m") && day.contains('.') {
            return None;
        }
        let (time, zone) =
            rest.split_at(rest.find(|c: char| !c.is_ascii_digit() && !":.".contains(c)).unwrap_or(rest.len()));
        let mut time_s = if rest.is_empty() { 0.0 } else { clock_s(time).filter(|time_s| *time_s <= 86_400.0)? };
        let zone = zone.trim().to_uppercase();
        let zone = match zone.split_at_checked(2) {
            Some((half @ ("AM" | "PM"), zone)) if (3600.0..46_800.0).contains(&time_s) => {
                time_s = time_s % 43_200.0 + if half == "PM" { 43_200.0 } else { 0.0 };
                zone.trim()
            }
            _ => &zone,
        };
        let clock = DateTime::from(date).checked_add(SignedDuration::from_secs_f64(time_s)).ok()?;
        Some(Written { clock, offset: if zone.is_empty() { None } else { Some(offset(zone)?) } })
    }

    /// Digits alone, from the year down to the day, the hour, the minute or the second.
    pub fn read_compact(text: &str) -> Option<Written> {
        let format = COMPACT_FORMATS.iter().find(|format| format.len() + 2 == text.len())?;
        Written::read_as(text, format)
    }

    /// A whole date and time, in the notation of `strftime`. That may end with `%Z` or a zone's abbreviation.
    pub fn read_as(text: &str, format: &str) -> Option<Written> {
        // The library knows no hour 24. So this finds the one that is a midnight when it is written as 00.
        let ending_a_day = |(at, _)| {
            let [day, hour] =
                ["00", "01"].map(|hour| Written::read_exactly(&[&text[..at], hour, &text[at + 2..]].concat(), format));
            let day =
                day.filter(|it| it.clock.time() == Time::midnight() && hour.is_some_and(|it| it.clock.hour() == 1))?;
            Some(Written { clock: day.clock.tomorrow().ok()?, ..day })
        };
        Written::read_exactly(text, format).or_else(|| text.match_indices("24").find_map(ending_a_day))
    }

    fn read_exactly(text: &str, format: &str) -> Option<Written> {
        let letters = format.trim_end_matches(|c: char| c.is_ascii_alphabetic());
        let (stem, name) = format.split_at((letters.len() + usize::from(letters.ends_with('%'))).min(format.len()));
        let stem = format.strip_suffix("%Z").or(offset(name).map(|_| stem));
        let (parts, end) = BrokenDownTime::parse_prefix(stem.unwrap_or(format), text).ok()?;
        let named = match (stem, text.get(end..)?.trim()) {
            (Some(_), name) => Some(offset(name)?),
            (None, rest) => rest.is_empty().then_some(None)?,
        };
        Some(Written { clock: parts.to_datetime().ok()?, offset: parts.offset().or(named) })
    }
}

/// A time of day as four digits, such as `0630` or `2400`, with its colon.
pub(super) fn with_colon(clock: &str) -> Option<String> {
    let is_digits = clock.len() == 4 && clock.bytes().all(|byte| byte.is_ascii_digit());
    is_digits
        .then(|| format!("{}:{}", &clock[..2], &clock[2..]))
        .filter(|it| clock_s(it).is_some_and(|s| s <= 86_400.0))
}

/// The usual spelling of `01JAN2000 2400` or `01Jan2000:06:30`, as the US Army Corps of Engineers' programs write them.
fn of_hec(text: &str) -> Option<String> {
    let (day, rest) = text.split_at(text.find([' ', ',', ':'])?);
    let clock = rest.trim_start_matches([' ', ',', ':']);
    let clock =
        with_colon(clock).or_else(|| (rest.starts_with(':') && clock.contains(':')).then(|| clock.to_owned()))?;
    Date::strptime("%d%b%Y", day).is_ok().then(|| format!("{day} {clock}"))
}

/// What a format spells out, with a space for each of its fields.
pub(super) fn spelt_in(format: &str) -> String {
    let mut parts = format.split('%');
    let first = parts.next().unwrap_or_default();
    let rests = parts.map(|part| part.split_once(|c: char| c.is_ascii_alphabetic()).map_or("", |(_, rest)| rest));
    Vec::from_iter([first].into_iter().chain(rests)).join(" ")
}

pub(super) fn is_date(text: &str) -> bool {
    (6..60).contains(&text.len()) && DAY_FORMATS.iter().any(|format| Written::read(text, format).is_some())
}

/// A date without the midnight that spreadsheets and databases add to it. Nothing, if it has any other time of day.
pub(super) fn day_alone(text: &str) -> Option<&str> {
    let Some(colon) = text.find(':') else { return Some(text) };
    let (day, clock) = text.split_at(text[..colon].trim_end_matches(|c: char| c.is_ascii_digit()).len());
    (clock_s(clock) == Some(0.0) || clock.strip_suffix(" AM").and_then(clock_s) == Some(43_200.0))
        .then(|| day.trim_end_matches([' ', 'T']))
}

/// Seconds in `h:mm` or `h:mm:ss`, with any number of hours.
pub(super) fn clock_s(text: &str) -> Option<f64> {
    let (hours, rest) = text.split_once(':')?;
    let (minutes, seconds) = rest.split_once(':').unwrap_or((rest, "0"));
    let minutes = minutes.parse::<u8>().ok().filter(|minutes| *minutes < 60)?;
    let seconds = seconds.parse::<f64>().ok().filter(|seconds| (0.0..60.0).contains(seconds))?;
    Some(f64::from(hours.parse::<u32>().ok()?) * 3600.0 + f64::from(minutes) * 60.0 + seconds)
}

/// An offset such as `+01:00` or `UTC-5`, or the usual meaning of a zone's abbreviation.
pub(super) fn offset(text: &str) -> Option<Offset> {
    let hours = match &*text.to_uppercase() {
        "Z" | "UTC" | "GMT" | "UT" => 0,
        "BST" | "CET" | "MEZ" => 1,
        "CEST" | "MESZ" | "EET" => 2,
        "EEST" => 3,
        "JST" => 9,
        "AEST" => 10,
        "AEDT" => 11,
        "NZST" => 12,
        "NZDT" => 13,
        "EDT" => -4,
        "EST" | "CDT" => -5,
        "MDT" => -6,
        "MST" | "PDT" => -7,
        "PST" | "AKDT" => -8,
        "AKST" => -9,
        "HST" => -10,
        other => {
            let shift = other.strip_prefix("UTC").or(other.strip_prefix("GMT")).unwrap_or(other).trim();
            return match shift.parse::<i8>() {
                Ok(hours) if shift.len() <= 3 && shift.starts_with(['+', '-']) => Offset::from_hours(hours).ok(),
                _ => DateTimeParser::new().parse_time_zone(shift).ok()?.to_fixed_offset().ok(),
            };
        }
    };
    Offset::from_hours(hours).ok()
}

/// An offset, or a name such as `Europe/London`. The rules are built in, so every machine has the same.
pub(super) fn zone(text: &str) -> Option<TimeZone> {
    offset(text).map(TimeZone::fixed).or_else(|| jiff::tz::TimeZoneDatabase::bundled().get(text).ok())
}

/// What an abbreviation means in the Philippines, Bangladesh, Australia, Cuba or Malaysia.
pub(super) fn rarer_offset(text: &str) -> Option<Offset> {
    let rarer = [("PST", 8), ("BST", 6), ("EST", 10), ("CDT", -4), ("MST", 8)];
    Offset::from_hours(rarer.into_iter().find(|(name, _)| name.eq_ignore_ascii_case(text))?.1).ok()
}
