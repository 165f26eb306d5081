//! The time of each row of a table, in seconds from the start.

use jiff::Timestamp;
use jiff::tz::Offset;

use super::dates::{self, DAY_FORMATS, Start, Written};
use super::headings::{DATE_WORDS, elapsed, names_time};
use super::sheet::Sheet;
use super::zones::is_zones;
use super::{Fault, Request, Run};
use crate::units::{self, Label};
use crate::words::{is_among, words};

const TIME_UNITS: &str = r#""s", "min", "h" or "d""#;
/// From 1973 on, Unix times are greater than this.
const UNIX_MIN_S: f64 = 1e8;
/// From this length on, a run's series are seldom given more finely than by the minute.
const LONG_RUN_S: f64 = 1800.0;
/// From a spreadsheet's day 0 to 1970.
const SPREADSHEET_EPOCH_DAYS: f64 = 25_569.0;
const COMPACT_FORMATS: [&str; 4] = ["%Y%m%d", "%Y%m%d%H", "%Y%m%d%H%M", "%Y%m%d%H%M%S"];
pub(crate) const NO_START: &str =
    "Add the moment at which the run begins above the scenario's first [table], as in start = 2024-05-01T00:00:00Z";

pub(super) struct Times {
    pub seconds: Vec<f64>,
    /// Seconds in the column's unit. Dates have none.
    pub unit_s: Option<f64>,
}

/// The column of times, or a date's parts. Otherwise, why they are not certain.
pub(super) fn columns(sheet: &Sheet, request: &Request, run: &Run) -> Result<Vec<usize>, String> {
    let those = |fits: &dyn Fn(usize) -> bool| sheet.columns().filter(|&column| fits(column)).collect::<Vec<_>>();
    let exact = those(&|column| words(&sheet.headings[column]) == ["time", "s"]);
    let dated = those(&|column| dates::is_date(sheet.sample(column)));
    let timed = those(&|column| dated.contains(&column) && sheet.cells(column).any(|cell| cell.contains(':')));
    let clocks = those(&|column| dates::clock_s(sheet.sample(column).trim_end_matches([' ', 'A', 'P', 'M'])).is_some());
    let named = those(&|column| !dated.contains(&column) && names_time(&sheet.headings[column], sheet.sample(column)));
    let counted = those(&|column| named.contains(&column) && !clocks.contains(&column) && !is_zones(sheet, column));
    let is_bare = sheet.headings.iter().all(String::is_empty);
    match (&exact[..], &dated[..], &timed[..], &clocks[..], &counted[..]) {
        ([column], ..) | (_, _, [column], _, []) | (_, [column], [], [], []) | (_, [], _, [column], []) => {
            Ok(vec![*column])
        }
        (_, [day], [], [clock], []) => Ok(vec![*day, *clock]),
        (.., [column]) if dated.is_empty() || run.start.is_none() => Ok(vec![*column]),
        (_, [], _, [], []) if is_bare || request.time_unit.is_some() => Ok(vec![0]),
        (_, [], _, [], []) => Err("no column is headed as a time. With a `time_unit`, the first is taken".to_owned()),
        _ => Err(format!(
            "can't tell which column holds the time, of {}. Name it as `time_column`, or list a date's parts there and \
             give their `time_format`",
            sheet.list(those(&|column| [&dated, &clocks, &counted].iter().any(|kind| kind.contains(&column))))
        )),
    }
}

/// The column that says AM or PM, if one does.
pub(super) fn half_of_day(sheet: &Sheet) -> Option<usize> {
    sheet.columns().find(|&column| is_among(&words(sheet.sample(column)).concat(), "am pm"))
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
    fn heading(&self) -> &str {
        &self.sheet.headings[self.columns[0]]
    }

    fn doubt(&self, what: impl std::fmt::Display) -> Fault {
        Fault::doubt(self.sheet.line, what)
    }

    /// Whether its cells are plain numbers, for [`Self::of_numbers`], and not text, for [`Self::of_text`].
    pub fn is_numeric(&self) -> bool {
        let sample = self.sheet.sample(self.columns[0]);
        let is_compact =
            sample.len() >= 8 && COMPACT_FORMATS.iter().any(|format| Written::read_as(sample, format).is_some());
        let is_dated = dates::is_date(sample) || (is_compact && Label::read(self.heading()).has("date datetime datum"));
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
        let least = numbers.iter().copied().fold(f64::INFINITY, f64::min);
        if least >= UNIX_MIN_S && unit_s.is_none_or(|unit_s| unit_s == 1.0) {
            let start_s = self.start("Unix times")?.unix_s().map_err(|what| Fault::new(self.sheet.line, what))?;
            let per_second = if least >= 1000.0 * UNIX_MIN_S { 1000.0 } else { 1.0 };
            return Ok(Times {
                seconds: numbers.iter().map(|time| time / per_second - start_s).collect(),
                unit_s: None,
            });
        }
        if let Some(dates) = spreadsheet_dates(numbers).filter(|_| unit_s.is_none_or(|unit_s| unit_s == 86_400.0)) {
            let seconds = self.seconds(&dates);
            if Label::read(self.heading()).has(DATE_WORDS)
                || seconds.as_ref().is_ok_and(|seconds| self.run.meets(seconds))
            {
                return Ok(Times { seconds: seconds?, unit_s: None });
            }
        }
        let is_clock = |cell: &&str| cell.len() == 4 && cell.starts_with('0') && cell.parse::<u16>().is_ok();
        let clock = self.sheet.cells(self.columns[0]).find(is_clock);
        if let Some(cell) = clock.filter(|_| unit_s.is_none_or(|unit_s| unit_s == 3600.0)) {
            let fix = "Write hours and minutes from the start as in 1:30, or a number with no zeros before it";
            return Err(Fault::new(self.sheet.line, format_args!("`{cell}` may be a time of day. {fix}")));
        }
        if unit_s.is_none()
            && let Some(why) = self.doubt_of_seconds(numbers, is_steady)
        {
            return Err(self.doubt(format_args!("the times name no unit, and {why}. Give one of {TIME_UNITS}")));
        }
        let unit_s = unit_s.unwrap_or(1.0);
        Ok(Times { seconds: numbers.iter().map(|time| time * unit_s).collect(), unit_s: Some(unit_s) })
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
        let text =
            |row: &super::sheet::Row| self.columns.iter().map(|&column| row.cell(column)).collect::<Vec<_>>().join(" ");
        let cells: Vec<String> = self.sheet.rows.iter().map(text).collect();
        if self.request.time_format.is_none() && dates::clock_s(&cells[0]).is_some() {
            let is_elapsed = self.request.time_unit.is_some() || dates::clock_s(&cells[0]) == Some(0.0);
            if self.unit_s()? != Some(3600.0) || !is_elapsed {
                let what = "may be a time of day. If it is hours and minutes from the start, give the time_unit \"h\"";
                return Err(self.doubt(format_args!("`{}` {what}", cells[0])));
            }
            let seconds = cells.iter().enumerate().map(|(row, cell)| dates::clock_s(cell).ok_or(self.not_a_date(row)));
            return Ok(Times { seconds: seconds.collect::<Result<_, _>>()?, unit_s: Some(3600.0) });
        }
        let (mut readings, mut unread) = (Vec::new(), 0);
        let mut read = |read: &dyn Fn(&str) -> Option<Written>| match cells
            .iter()
            .enumerate()
            .map(|(row, cell)| read(cell).ok_or(row))
            .collect::<Result<Vec<_>, _>>()
        {
            Ok(dates) => readings.push(dates),
            Err(row) => unread = unread.max(row),
        };
        match &self.request.time_format {
            Some(format) => read(&|cell| Written::read_as(cell, format)),
            None => {
                DAY_FORMATS.iter().for_each(|format| read(&|cell| Written::read(cell, format)));
                COMPACT_FORMATS.iter().for_each(|format| read(&|cell| Written::read_as(cell, format)));
            }
        }
        // `01/05/2024` is settled by the other rows, or else by which reading meets the run.
        let mut readings = readings.iter().map(|dates| self.seconds(dates)).collect::<Result<Vec<_>, _>>()?;
        if readings.iter().any(|seconds| self.run.meets(seconds)) {
            readings.retain(|seconds| self.run.meets(seconds));
        }
        match readings.pop() {
            None => Err(self.not_a_date(unread)),
            Some(seconds) if self.run.meets(&seconds) && readings.iter().any(|other| *other != seconds) => {
                let fix = r#"Give a `time_format` such as "%d/%m/%Y %H:%M""#;
                Err(Fault::new(self.sheet.rows[0].line, format_args!("the day or the month may come first. {fix}")))
            }
            Some(seconds) => Ok(Times { seconds, unit_s: None }),
        }
    }

    fn not_a_date(&self, row: usize) -> Fault {
        let row = &self.sheet.rows[row];
        let fix = r#"Write all alike, or give a `time_format` such as "%d/%m/%Y %H:%M""#;
        Fault::new(row.line, format_args!("can't read the time `{:.40}`. {fix}", row.cell(self.columns[0])))
    }

    fn start(&self, what: &str) -> Result<Start, Fault> {
        self.run.start.ok_or_else(|| Fault::new(self.sheet.rows[0].line, format_args!("it has {what}. {NO_START}")))
    }

    fn seconds(&self, dates: &[Written]) -> Result<Vec<f64>, Fault> {
        self.seconds_from(self.start("dates")?, dates)
    }
}
