//! The time of each row of a table, in seconds from the start.

use jiff::Timestamp;
use jiff::tz::Offset;

use super::dates::{self, DAY_FORMATS, SHORT_YEAR_FIRST, Start, Written};
use super::headings::{self, DAY_WORDS, elapsed};
use super::sheet::{Row, Sheet};
use super::{Fault, Request, Run, gaps, time_columns};
use crate::units::{self, Label};

pub(super) const TIME_UNITS: &str = r#""s", "min", "h" or "d""#;
/// From 1973 on, Unix times are greater than this.
const UNIX_MIN_S: f64 = 1e8;
/// From this length on, a run's series are seldom given more finely than by the minute.
const LONG_RUN_S: f64 = 1800.0;
/// From a spreadsheet's day 0 to 1970.
const SPREADSHEET_EPOCH_DAYS: f64 = 25_569.0;
/// A layout of dates is not meant if it makes a step this many times as long as another layout's longest. A month of
/// days is too few, as there are monthly records.
const LEAP: f64 = 40.0;
const GIVE_A_FORMAT: &str = r#"a `time_format` such as "%d/%m/%Y %H:%M""#;
/// The advice for dates in a scenario that has no start.
pub const NO_START: &str =
    "Add the moment at which the run begins above the scenario's first [table], as in start = 2024-05-01T00:00:00Z";

pub(super) struct Times {
    pub seconds: Vec<f64>,
    /// Seconds in the column's unit. Dates have none.
    pub unit_s: Option<f64>,
}

/// Numbers as a spreadsheet's days, if all could be.
fn spreadsheet_dates(numbers: &[f64]) -> Option<Vec<Written>> {
    let date = |days: &f64| {
        let moment = Timestamp::from_second(((days - SPREADSHEET_EPOCH_DAYS) * 86_400.0).round() as i64).ok()?;
        (10_000.0..100_000.0).contains(days).then(|| Written { clock: Offset::UTC.to_datetime(moment), offset: None })
    };
    numbers.iter().map(date).collect()
}

/// A column of times, and what is known of it.
pub(super) struct TimeColumn<'a> {
    pub sheet: &'a Sheet,
    pub columns: &'a [usize],
    pub request: &'a Request,
    pub run: &'a Run,
    /// See [`Sheet::remarks`].
    pub remarks: &'a [&'a str],
    /// Any text but the headings of the times and the values.
    pub other_text: Option<&'a str>,
}

impl TimeColumn<'_> {
    pub(super) fn heading(&self) -> &str {
        &self.sheet.headings[self.columns[0]]
    }

    pub(super) fn doubt(&self, what: impl std::fmt::Display) -> Fault {
        Fault::doubt(self.sheet.line, what)
    }

    /// Whether its cells are plain numbers, for [`Self::of_numbers`], and not text, for [`Self::of_text`].
    pub fn is_numeric(&self) -> bool {
        let sample = self.sheet.sample(self.columns[0]);
        let is_dated = dates::is_date(sample) || time_columns::is_compact_date(self.sheet, self.columns[0]);
        self.request.time_format.is_none() && self.columns.len() == 1 && !is_dated && dates::clock_s(sample).is_none()
    }

    /// The unit that the heading or the scenario gives.
    fn unit_s(&self) -> Result<Option<f64>, Fault> {
        let stated = elapsed(self.heading()).flatten();
        let Some(text) = &self.request.time_unit else { return Ok(stated) };
        match units::time_s(&text.to_lowercase()) {
            None => Err(self.doubt(format_args!("`time_unit` is {text:.40?}, and must be {TIME_UNITS}"))),
            given if stated.is_some() && stated != given => Err(self.doubt(format_args!(
                "`time_unit` is not the unit in the heading `{}`. Correct one of them",
                self.heading()
            ))),
            given => Ok(given),
        }
    }

    /// Elapsed times, Unix times, or a spreadsheet's days. `is_steady` says that all the values are the same.
    pub fn of_numbers(&self, numbers: &[f64], is_steady: bool) -> Result<Times, Fault> {
        let unit_s = self.unit_s()?;
        if let Some(times) = self.since_a_date(numbers, unit_s)? {
            return Ok(times);
        }
        let least = numbers.iter().copied().fold(f64::INFINITY, f64::min);
        if least >= UNIX_MIN_S && unit_s.is_none_or(|unit_s| unit_s == 1.0) {
            let start_s = self.start("Unix times")?.unix_s().map_err(|what| Fault::new(self.sheet.line, what))?;
            let per_second = if least >= 1000.0 * UNIX_MIN_S { 1000.0 } else { 1.0 };
            return Ok(Times {
                seconds: numbers.iter().map(|time| time / per_second - start_s).collect(),
                unit_s: None,
            });
        }
        if let Some(dates) = spreadsheet_dates(numbers) {
            let has_start = self.run.start.is_some();
            // No series of a flood has rows that are under a second apart.
            let is_fine = numbers.len() > 1 && gaps::median(numbers.array_windows().map(|[a, b]| (b - a).abs())) < 1.0;
            let are_days = match unit_s {
                Some(unit_s) => unit_s == 86_400.0 && has_start,
                None => Label::read(self.heading()).has(DAY_WORDS) || (has_start && is_fine),
            };
            if are_days {
                return Ok(Times { seconds: self.seconds(&dates)?, unit_s: None });
            }
            if unit_s.is_none() && has_start {
                let fix = r#"Give the time_unit "s" or "d""#;
                return Err(self.doubt(format_args!("`{}` may be seconds, or a spreadsheet's date. {fix}", numbers[0])));
            }
        }
        let is_clock = |cell: &&str| cell.len() == 4 && cell.starts_with('0') && cell.parse::<u16>().is_ok();
        let clock = self.sheet.cells(self.columns[0]).find(is_clock);
        if let Some(cell) = clock.filter(|_| unit_s.is_none_or(|unit_s| unit_s == 3600.0)) {
            let fix = "Write hours and minutes from the start as in 1:30, or a number with no zeros before it";
            return Err(Fault::new(self.sheet.line, format_args!("`{cell}` may be a time of day. {fix}")));
        }
        if self.request.time_unit.is_none() && self.may_be_of_the_calendar(numbers, unit_s) {
            let what = format!("the numbers under `{:.60}` may be those of a clock or a calendar", self.heading());
            let fix = "If so, write dates. If they count from the run's start, give their `time_unit`";
            return Err(Fault::asking("time_unit", self.sheet.line, format_args!("{what}. {fix}")));
        }
        if unit_s.is_none()
            && let Some(why) = self.doubt_of_seconds(numbers, is_steady)
        {
            return Err(self.doubt(format_args!("the times name no unit, and {why}. Give one of {TIME_UNITS}")));
        }
        let unit_s = unit_s.unwrap_or(1.0);
        Ok(Times { seconds: numbers.iter().map(|time| time * unit_s).collect(), unit_s: Some(unit_s) })
    }

    /// Whether times may count from midnight or from the first of a month, and would then be other times of the run.
    fn may_be_of_the_calendar(&self, numbers: &[f64], unit_s: Option<f64>) -> bool {
        let (first, last) = (numbers[0], numbers[numbers.len() - 1]);
        let is_hours = unit_s == Some(3600.0) && first >= 0.0 && last <= 24.0;
        let starts_by_day = self.run.start.is_some_and(|start| !start.is_at(0.0));
        // Totals are listed from the end of their first period.
        let begins_late = numbers.get(1).is_some_and(|second| first > 1.01 * (second - first));
        if headings::may_be_part_of_a_date(self.heading()) {
            return first.fract() == 0.0
                && if is_hours { begins_late || starts_by_day } else { first > 0.0 && unit_s != Some(3600.0) };
        }
        let says_elapsed = Label::read(self.heading()).has("elapsed since from");
        is_hours && begins_late && !says_elapsed && (starts_by_day || first * 3600.0 >= self.run.duration_s)
    }

    /// Why times with no unit can't be taken for seconds, if there is a reason.
    fn doubt_of_seconds(&self, numbers: &[f64], is_steady: bool) -> Option<String> {
        let (first, span) = (numbers[0], numbers[numbers.len() - 1] - numbers[0]);
        let duration_s = self.run.duration_s;
        let left_s = duration_s - first.clamp(0.0, self.run.from_s);
        let fits_minutes_better = 60.0 * span * span < left_s * left_s;
        let is_coarse = span >= 200.0 * (numbers.len() - 1) as f64 && span * 60.0 != duration_s;
        // A long record in minutes or hours, of which the run needs only a part, passes for a short one in seconds.
        let is_fine = span < 60.0 * (numbers.len() - 1) as f64 && duration_s >= LONG_RUN_S && span != duration_s;
        if !self.heading().is_empty() && elapsed(self.heading()).is_none() {
            Some(format!("their heading is `{:.60}`", self.heading()))
        } else if is_steady && first == 0.0 {
            None
        } else if let Some(text) = self.other_text {
            Some(format!("the file says `{text:.80}`"))
        } else if first > duration_s || (span >= 0.0 && fits_minutes_better && !is_coarse) {
            Some(format!("as seconds they would span {first} to {} of the run's {duration_s}", first + span))
        } else if span > 0.0 && is_fine {
            Some("as seconds the rows would be under a minute apart".to_owned())
        } else {
            None
        }
    }

    /// Dates, or elapsed times such as `1:30`.
    pub fn of_text(&self) -> Result<Times, Fault> {
        let cells: Vec<String> = self.sheet.rows.iter().map(|row| self.text(row)).collect();
        if self.request.time_format.is_none() && dates::clock_s(&cells[0]).is_some() {
            let is_elapsed = self.request.time_unit.is_some() || dates::clock_s(&cells[0]) == Some(0.0);
            if self.unit_s()? != Some(3600.0) || !is_elapsed {
                let what = "may be a time of day. If it is hours and minutes from the start, give the time_unit \"h\"";
                return Err(Fault::asking("time_unit", self.sheet.line, format_args!("`{}` {what}", cells[0])));
            }
            let seconds = cells.iter().enumerate().map(|(row, cell)| dates::clock_s(cell).ok_or(self.not_a_date(row)));
            let seconds: Vec<f64> = seconds.collect::<Result<_, _>>()?;
            let hours = Vec::from_iter(seconds.iter().map(|time_s| time_s / 3600.0));
            let shifted = self.since_a_date(&hours, Some(3600.0))?.filter(|times| times.unit_s.is_none());
            return Ok(shifted.unwrap_or(Times { seconds, unit_s: Some(3600.0) }));
        }
        let dates = match &self.request.time_format {
            Some(format) => {
                read_all(&cells, |cell| Written::read_as(cell, format)).map_err(|row| self.not_a_date(row))?
            }
            None => self.in_the_only_layout(&cells)?,
        };
        Ok(Times { seconds: self.seconds(&dates)?, unit_s: None })
    }

    /// A row's time, with its parts joined.
    pub(super) fn text(&self, row: &Row) -> String {
        let mut parts = Vec::from_iter(self.columns.iter().map(|&column| row.cell(column)));
        let clock = parts.get(1).and_then(|clock| dates::with_colon(clock));
        if let ([day, _, ..], None) = (&parts[..], &self.request.time_format) {
            let day = dates::day_alone(day).unwrap_or(day);
            parts[1] = clock.as_deref().unwrap_or(parts[1]);
            if let Some(compact) = Written::read_compact(day).filter(|_| day.len() == 8) {
                return format!("{} {}", compact.clock.date(), parts[1..].join(" "));
            }
            parts[0] = day;
        }
        parts.join(" ")
    }

    /// The dates, if the rows themselves leave one way to read them. The run has no say: it would make a record of
    /// other days fit.
    fn in_the_only_layout(&self, cells: &[String]) -> Result<Vec<Written>, Fault> {
        let tries = DAY_FORMATS.iter().map(|format| (*format, read_all(cells, |cell| Written::read(cell, format))));
        let (mut readings, mut unread) = (Vec::new(), 0);
        for (format, dates) in tries.chain([("", read_all(cells, Written::read_compact))]) {
            match dates {
                Ok(dates) => readings.push((format, longest_step_s(&dates), dates)),
                Err(row) => unread = unread.max(row),
            }
        }
        let least_s = readings.iter().map(|(_, step_s, _)| *step_s).fold(f64::INFINITY, f64::min);
        readings.retain(|(_, step_s, _)| *step_s <= LEAP * least_s);
        if readings.len() > 1 && !cells[0].get(..3).is_some_and(|start| start.ends_with('-')) {
            readings.retain(|(format, ..)| *format != SHORT_YEAR_FIRST);
        }
        let (.., dates) = readings.pop().ok_or_else(|| self.not_a_date(unread))?;
        let other = |(.., others): &(_, _, Vec<Written>)| {
            let row = dates.iter().zip(others).position(|(ours, theirs)| ours.clock != theirs.clock)?;
            Some((row, others[row].clock))
        };
        match readings.iter().find_map(other) {
            None => Ok(dates),
            Some((row, other)) => {
                let [a, b] = [other, dates[row].clock].map(|clock| clock.strftime("%-d %B %Y"));
                let what = format!("`{:.40}` may be on {a} or on {b}. Give {GIVE_A_FORMAT}", cells[row]);
                Err(Fault::asking("time_format", self.sheet.rows[row].line, what))
            }
        }
    }

    fn not_a_date(&self, row: usize) -> Fault {
        let row = &self.sheet.rows[row];
        Fault::new(
            row.line,
            format_args!("can't read the time `{:.40}`. Write all alike, or give {GIVE_A_FORMAT}", self.text(row)),
        )
    }

    fn start(&self, what: &str) -> Result<Start, Fault> {
        self.run.start.ok_or_else(|| Fault::new(self.sheet.rows[0].line, format_args!("it has {what}. {NO_START}")))
    }

    fn seconds(&self, dates: &[Written]) -> Result<Vec<f64>, Fault> {
        self.seconds_from(self.start("dates")?, dates)
    }
}

/// Every cell's date, or else the first row that has none.
fn read_all(cells: &[String], read: impl Fn(&str) -> Option<Written>) -> Result<Vec<Written>, usize> {
    cells.iter().enumerate().map(|(row, cell)| read(cell).ok_or(row)).collect()
}

/// The longest time between two rows. It is infinite if their days are in no order.
fn longest_step_s(dates: &[Written]) -> f64 {
    let days = || dates.iter().map(|date| date.clock.date());
    let steps = dates.array_windows().map(|[a, b]| b.clock.duration_since(a.clock).as_secs_f64().abs());
    if days().is_sorted() || days().rev().is_sorted() { steps.fold(0.0, f64::max) } else { f64::INFINITY }
}
