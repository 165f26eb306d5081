//! A time series in a text table, as people, agencies and spreadsheets save it. It is read only if its column, its
//! unit and its times are certain. Otherwise the refusal shows the keys that settle them.

mod choice;
mod dates;
mod headings;
mod numbers;
mod points;
mod reading;
mod sheet;
mod times;
mod zones;

use std::collections::BTreeMap;
use std::fmt::Display;
use std::path::Path;

pub(crate) use dates::Start;
pub(crate) use headings::{DISCHARGE, LEVEL, Quantity, RAIN};
pub(crate) use points::{Point, check_times, check_values};
use serde::Deserialize;
use sheet::Sheet;
pub(crate) use times::NO_START;
use toml::Value;

use crate::{Error, Result, text};

/// What a scenario says of a table: `{ file, column, unit, time_unit }` and the rarer keys.
#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Request {
    pub file: String,
    column: Option<Value>,
    unit: Option<String>,
    time_unit: Option<String>,
    time_column: Option<Value>,
    time_format: Option<String>,
    time_zone: Option<String>,
    #[serde(default)]
    rows: BTreeMap<String, Value>,
    totals: Option<Totals>,
    offset_m: Option<f64>,
}

/// The period of each amount of rain.
#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Totals {
    /// It ends at the row's time.
    Ending,
    /// It starts at the row's time.
    Starting,
    /// Each amount includes those before it.
    Running,
}

/// When a run begins, and how long it lasts.
#[derive(Clone, Copy)]
pub(crate) struct Run {
    pub start: Option<Start>,
    /// The time that an earlier run has reached, or 0.
    pub from_s: f64,
    pub duration_s: f64,
}

impl Run {
    /// Whether any part of the run lies between the first and the last of some times.
    fn meets(&self, times_s: &[f64]) -> bool {
        times_s.iter().any(|time_s| *time_s >= self.from_s) && times_s.iter().any(|time_s| *time_s < self.duration_s)
    }
}

/// What is wrong on a line.
pub(crate) struct Fault {
    line: usize,
    what: String,
    /// Keys in the scenario would settle it.
    is_doubt: bool,
    /// One of them is `time_zone`.
    needs_zone: bool,
}

impl Fault {
    fn new(line: usize, what: impl Display) -> Fault {
        Fault { line, what: what.to_string(), is_doubt: false, needs_zone: false }
    }

    fn doubt(line: usize, what: impl Display) -> Fault {
        Fault { is_doubt: true, ..Fault::new(line, what) }
    }

    fn of_zone(line: usize, what: impl Display) -> Fault {
        Fault { needs_zone: true, ..Fault::doubt(line, what) }
    }

    pub fn in_file(self, path: &Path) -> Error {
        Error::on_line(path, self.line, self.what)
    }
}

impl Request {
    pub fn of_file(file: &str) -> Request {
        Request { file: file.to_owned(), ..Request::default() }
    }
}

/// The points that a run needs, in seconds and the quantity's unit, and whether their times were dates.
pub(crate) fn read(path: &Path, request: &Request, quantity: &Quantity, run: &Run) -> Result<(Vec<Point>, bool)> {
    let text = text::read_lossy(path)?;
    if text.starts_with("PK\u{3}\u{4}") {
        return Err(Error::in_file(path, "it is a workbook or a ZIP archive. Save the sheet as CSV"));
    }
    let mut sheet = Sheet::read(&text).map_err(|fault| fault.in_file(path))?;
    choice::choose_rows(&mut sheet, request).map_err(|what| Error::on_line(path, sheet.line, what))?;
    reading::read(&sheet, request, quantity, run).map_err(|fault| fault.in_file(path))
}
