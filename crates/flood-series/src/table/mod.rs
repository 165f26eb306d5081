//! A time series in a text table, as people, agencies and spreadsheets save it. It is read only if its column, its
//! unit and its times are certain. Otherwise the refusal shows the keys that settle them.

mod choice;
mod dates;
mod datum;
mod flags;
mod gaps;
mod headings;
mod listed;
mod numbers;
mod origins;
mod points;
pub mod rating;
mod reading;
mod sheet;
mod time_columns;
mod times;
mod value_column;
mod zones;

use std::collections::BTreeMap;
use std::fmt::Display;
use std::path::Path;

pub use dates::Start;
pub use datum::GIVE_AN_OFFSET;
pub use gaps::{Record, Values, ask_period, is_short_hole, meets, must_be_wet_after};
pub use headings::{
    BEARING, DISCHARGE, LEVEL, OBSERVED_DISCHARGE, OBSERVED_LEVEL, OPENING, Quantity, RAIN, SEWER_INFLOW, SEWER_STAGE,
    WIND_SPEED,
};
pub use listed::check_listed;
pub use points::{Point, check_times, check_values};
use serde::Deserialize;
use sheet::Sheet;
pub use times::NO_START;
use toml::Value;

use crate::datums::VerticalDatum;
use crate::{Error, Result, text};

/// What `period_s` may be.
pub const PERIODS_S: std::ops::RangeInclusive<f64> = 0.001..=1e9;

/// What a scenario says of a table: `{ file, column, unit, time_unit }` and the rarer keys.
#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Request {
    /// The file's name in the scenario.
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
    decimal: Option<Mark>,
    max_gap_s: Option<f64>,
    period_s: Option<f64>,
    missing: Option<Vec<f64>>,
}

/// The decimal mark.
#[derive(Clone, Copy, Deserialize)]
enum Mark {
    #[serde(rename = ".")]
    Point,
    #[serde(rename = ",")]
    Comma,
}

/// What a run needs of a table.
pub struct Table {
    /// In seconds and the quantity's unit.
    pub points: Vec<Point>,
    /// What is known of its times.
    pub times: crate::Times,
    /// The datum that its levels are said to be on.
    pub datum: Option<VerticalDatum>,
}

/// The period of each amount of rain.
#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Totals {
    /// It ends at the row's time.
    Ending,
    /// It starts at the row's time.
    Starting,
    /// Each amount includes those before it.
    Running,
}

impl Totals {
    /// The part of the time between two rows that a row is for, if none is for longer than `period_s`.
    pub fn cut(self, [from_s, to_s]: [f64; 2], period_s: Option<f64>) -> [f64; 2] {
        match (self, period_s) {
            (_, None) => [from_s, to_s],
            (Totals::Starting, Some(period_s)) => [from_s, to_s.min(from_s + period_s)],
            (Totals::Ending | Totals::Running, Some(period_s)) => [from_s.max(to_s - period_s), to_s],
        }
    }
}

/// When a run begins, and how long it lasts.
#[derive(Clone, Copy)]
pub struct Run {
    /// When it begins, if the scenario says.
    pub start: Option<Start>,
    /// The time that an earlier run has reached, or 0.
    pub from_s: f64,
    /// How long it lasts.
    pub duration_s: f64,
}

/// What is wrong on a line.
pub struct Fault {
    line: usize,
    what: String,
    /// Keys in the scenario would settle it.
    is_doubt: bool,
    /// The one of them that is seldom needed.
    asks: Option<&'static str>,
}

impl Fault {
    fn new(line: usize, what: impl Display) -> Fault {
        Fault { line, what: what.to_string(), is_doubt: false, asks: None }
    }

    fn doubt(line: usize, what: impl Display) -> Fault {
        Fault { is_doubt: true, ..Fault::new(line, what) }
    }

    fn asking(key: &'static str, line: usize, what: impl Display) -> Fault {
        Fault { asks: Some(key), ..Fault::doubt(line, what) }
    }

    /// The same, for the value of a key.
    pub fn of_key(self, key: &str) -> Fault {
        Fault { what: format!("`{key}`: {}", self.what), ..self }
    }

    /// The error of the file that has this fault.
    pub fn in_file(self, path: &Path) -> Error {
        Error::on_line(path, self.line, self.what)
    }
}

impl Request {
    /// One that says nothing but the file's name.
    pub fn of_file(file: &str) -> Request {
        Request { file: file.to_owned(), ..Request::default() }
    }
}

/// Reads a quantity from a table in a file.
pub fn read(path: &Path, request: &Request, quantity: &Quantity, run: &Run) -> Result<Table> {
    let text = text::read_lossy(path)?;
    if text.starts_with("PK\u{3}\u{4}") {
        return Err(Error::in_file(path, "it is a workbook or a ZIP archive. Save the sheet as CSV"));
    }
    let mut sheet = Sheet::read(&text, request.time_format.as_deref()).map_err(|fault| fault.in_file(path))?;
    choice::choose_rows(&mut sheet, request).map_err(|what| Error::on_line(path, sheet.line, what))?;
    reading::read(&sheet, request, quantity, run).map_err(|fault| fault.in_file(path))
}
