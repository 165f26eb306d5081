//! A time series in a text table, as people, agencies and spreadsheets save it. It is read only if its column, its
//! unit and its times are certain. Otherwise the refusal shows the keys that settle them.

mod dates;
mod headings;
mod numbers;
mod points;
mod sheet;
mod times;
mod zones;

use std::collections::BTreeMap;
use std::fmt::Display;
use std::path::Path;

pub(crate) use dates::Start;
pub(crate) use headings::{DISCHARGE, LEVEL, Quantity, RAIN};
use numbers::Unreadable;
pub(crate) use points::{Point, check_times, check_values};
use serde::Deserialize;
use sheet::Sheet;
pub(crate) use times::NO_START;
use times::{TimeColumn, Times};
use toml::Value;

use crate::units::{Dimension, Label, Unit, is_among, words};
use crate::{Error, Result, text};

/// Headings of columns that tell one series from another, in a table of several.
const SERIES_NAMES: &str = "station stationid stationname stationreference stn site siteno siteid sitename gauge gaugeid \
                            gage location locationid monitoringlocationid measure parameter parametercode variable \
                            member scenario name river reach sensor unit units unitname uom";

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
    choose_rows(&mut sheet, request).map_err(|what| Error::on_line(path, sheet.line, what))?;
    let mut reading = Reading { sheet: &sheet, request, quantity, run, settled: Settled::default() };
    let points = reading.points().map_err(|mut fault| {
        if fault.is_doubt {
            fault.what += &format!(". In the scenario, fill in each ? of:\n  {}", reading.keys(fault.needs_zone));
        }
        fault.in_file(path)
    })?;
    Ok((points, reading.settled.time_unit_s == Some(None)))
}

/// Keeps the rows that the scenario chooses, and refuses a table that still holds several series.
fn choose_rows(sheet: &mut Sheet, request: &Request) -> Result<(), String> {
    for (heading, wanted) in &request.rows {
        let column = find(sheet, &Value::from(heading.as_str()))?;
        let wanted = wanted.as_str().map_or(wanted.to_string(), str::to_owned);
        sheet.rows.retain(|row| row.cell(column) == wanted);
        if sheet.rows.is_empty() {
            return Err(format!("no row has {wanted:.60?} in the column {}", sheet.list([column])));
        }
    }
    let parts_series = |&column: &usize| {
        is_among(&words(&sheet.headings[column]).concat(), SERIES_NAMES)
            || sheet.cells(column).all(|cell| cell.is_empty() || Unit::given(cell).is_some())
    };
    for column in sheet.columns().filter(parts_series) {
        let first = sheet.sample(column);
        // A column headed `gauge` may hold the readings themselves.
        let is_reading =
            |cell: &str| numbers::is_number(cell) && (cell.contains(['.', ',']) || sheet.headings.len() == 2);
        if let Some(other) = sheet.cells(column).find(|cell| !cell.is_empty() && *cell != first)
            && !sheet.cells(column).any(is_reading)
        {
            let choice = format!("rows = {{ {} = {} }}", sheet.name(column), Value::from(first));
            return Err(format!(
                "it has rows for `{first:.60}` and for `{other:.60}`. Choose one series, as in:\n  {{ file = {}, {choice} }}",
                Value::from(request.file.as_str())
            ));
        }
    }
    Ok(())
}

/// The column that a scenario names by its heading, or by its number from 1.
fn find(sheet: &Sheet, wanted: &Value) -> Result<usize, String> {
    let only = |fits: &dyn Fn(usize) -> bool| {
        let mut found = sheet.columns().filter(|&column| fits(column));
        found.next().filter(|_| found.next().is_none())
    };
    let found = match wanted {
        Value::Integer(number) => {
            let found = only(&|column| column as i64 + 1 == *number);
            let headed = only(&|column| sheet.names[column] == number.to_string());
            if let Some((found, _)) = found.zip(headed).filter(|(found, headed)| found != headed) {
                let counted = sheet.list([found]);
                return Err(format!(
                    "{number} may be the heading \"{number}\" or count to {counted}. Give a heading in quotes"
                ));
            }
            found
        }
        // The unit may be left off, as `Flow` for `Flow (cfs)`.
        Value::String(name) if !words(name).is_empty() => only(&|column| sheet.names[column] == *name)
            .or_else(|| only(&|column| words(&sheet.names[column]) == words(name)))
            .or_else(|| only(&|column| Label::read(&sheet.headings[column]).words == words(name))),
        _ => None,
    };
    found.ok_or_else(|| format!("{:.60} names no one column of {}", wanted.to_string(), sheet.list(sheet.columns())))
}

/// What is certain so far, for a refusal to show.
#[derive(Default)]
struct Settled {
    column: Option<usize>,
    unit: Option<Unit>,
    /// Seconds in the unit of time, or none for dates.
    time_unit_s: Option<Option<f64>>,
}

struct Reading<'a> {
    sheet: &'a Sheet,
    request: &'a Request,
    quantity: &'a Quantity,
    run: &'a Run,
    settled: Settled,
}

impl Reading<'_> {
    fn points(&mut self) -> Result<Vec<Point>, Fault> {
        let Reading { sheet, request, quantity, run, .. } = *self;
        let doubt = |what: String| Fault::doubt(sheet.line, what);
        let time_columns = match &request.time_column {
            Some(Value::Array(parts)) if !parts.is_empty() => parts.iter().map(|part| find(sheet, part)).collect(),
            Some(wanted) => find(sheet, wanted).map(|column| vec![column]),
            None => times::columns(sheet, request, run),
        };
        let time_columns = time_columns.map_err(doubt)?;
        self.settled.time_unit_s = headings::elapsed(&sheet.headings[time_columns[0]]).flatten().map(Some);
        let column = match &request.column {
            Some(wanted) => find(sheet, wanted).map_err(doubt)?,
            None => quantity.column(sheet, &time_columns, request).map_err(|(what, likely)| {
                self.settled.column = likely;
                doubt(what)
            })?,
        };
        if time_columns.contains(&column) {
            return Err(doubt("the times and the values are one column. Name the first as `time_column`".to_owned()));
        }
        self.settled.column = Some(column);
        let taken = [&time_columns[..], &[column]].concat();
        let remarks = sheet.remarks(&taken);
        let headings = sheet.columns_but(&taken).map(|other| &*sheet.headings[other]).filter(|text| !text.is_empty());
        let other_text = remarks.iter().copied().chain(headings).next();
        quantity.check_datum(&remarks, request).map_err(|what| Fault::new(sheet.line, what))?;
        let stated = quantity.unit_of(sheet, column, &remarks, request);
        self.settled.unit = stated.clone().ok().flatten();
        let time = TimeColumn { sheet, columns: &time_columns, request, run, remarks: &remarks, other_text };
        let (times, values) = self.cells(&time, column)?;
        self.settled.time_unit_s = Some(times.unit_s);
        let unit = match stated.map_err(doubt)? {
            Some(unit) => unit,
            // Agencies' records have dates, and come in all units.
            None if times.unit_s.is_none() => {
                return Err(doubt(format!(
                    "the column {} names no unit. Give one such as {}",
                    sheet.list([column]),
                    quantity.units
                )));
            }
            None => quantity
                .doubt_of_unit(sheet, column, other_text, &times.seconds)
                .map_or(Ok(quantity.unit), |why| Err(doubt(why)))?,
        };
        let point = |((row, &time_s), value): ((&sheet::Row, &f64), f64)| Point { line: row.line, time_s, value };
        let mut points: Vec<Point> = sheet.rows.iter().zip(&times.seconds).zip(values).map(point).collect();
        if times.unit_s.is_none() {
            self.order_dates(&mut points, &times, time_columns[0])?;
        }
        check_times(&points, quantity.key, run)?;
        points::check_is_one(&points)?;
        if times.unit_s.is_none() {
            points::check_rows_are_whole(&points, quantity, run)?;
        }
        self.convert(points, column, unit)
    }

    /// The times, and the values with NaN for each that is no number. A file's numbers share one decimal mark.
    fn cells(&self, time: &TimeColumn, column: usize) -> Result<(Times, Vec<f64>), Fault> {
        let rows = &self.sheet.rows;
        let values = self.sheet.cells(column).map(|cell| if numbers::is_number(cell) { cell } else { "0" });
        let mut cells: Vec<&str> = values.collect();
        // Beside 850, a 1.250 may be in the thousands.
        let has_hundreds = cells.iter().any(|cell| cell.len() == 3 && cell.bytes().all(|byte| byte.is_ascii_digit()));
        if time.is_numeric() {
            cells.extend(self.sheet.cells(time.columns[0]));
        }
        let commas_likely = self.sheet.separator == ';' || (has_hundreds && self.sheet.separator != ',');
        let mut values = numbers::read(&cells, commas_likely).map_err(|Unreadable { index, what }| {
            Fault::new(
                rows[index % rows.len()].line,
                format_args!("{}: {what}", [self.quantity.key, "the time"][index / rows.len()]),
            )
        })?;
        let times = values.split_off(rows.len());
        let missing = values.iter_mut().zip(self.sheet.cells(column)).filter(|(_, cell)| !numbers::is_number(cell));
        missing.for_each(|(value, _)| *value = f64::NAN);
        let is_steady = values.iter().all(|value| *value == values[0]);
        Ok((if time.is_numeric() { time.of_numbers(&times, is_steady) } else { time.of_text() }?, values))
    }

    /// Agencies may list the newest reading first. A record must meet the run.
    fn order_dates(&self, points: &mut [Point], times: &Times, column: usize) -> Result<(), Fault> {
        if points.is_sorted_by(|a, b| a.time_s > b.time_s) {
            points.reverse();
        }
        if self.run.meets(&times.seconds) {
            return Ok(());
        }
        let [first, last] = [0, points.len() - 1].map(|row| self.sheet.rows[row].cell(column));
        let what = format!("its times go from {first:.40} to {last:.40}, and miss the run. Check `start`");
        Err(Fault::new(self.sheet.rows[0].line, what))
    }

    /// Brings the points that the run needs to the quantity's unit, and refuses any that is missing.
    fn convert(&self, mut points: Vec<Point>, column: usize, unit: Unit) -> Result<Vec<Point>, Fault> {
        let Reading { sheet, request, quantity, run, .. } = *self;
        points::blank_markers(&mut points, quantity, unit);
        let is_totals = unit.dimension != quantity.unit.dimension;
        let is_running = Label::read(&sheet.headings[column]).has(headings::RUNNING);
        match request.totals.or(is_running.then_some(Totals::Running)) {
            Some(totals) if is_totals => points = points::rates(&points, totals)?,
            None if is_totals => {
                let what = r#"these are totals: say whether each is for the period "ending" or "starting" at its time, or is a "running" one"#;
                return Err(Fault::doubt(sheet.line, what));
            }
            Some(_) => {
                return Err(Fault::new(sheet.line, r#"only rain has totals, and their unit is one such as "mm""#));
            }
            None if quantity.is_rain() => points::check_rain_ends(&points, run)?,
            None => {}
        }
        if request.offset_m.is_some() && quantity.unit.dimension != Dimension::Length {
            return Err(Fault::new(sheet.line, "only a level takes an `offset_m`"));
        }
        let (factor, offset) = (unit.size / quantity.unit.size, request.offset_m.unwrap_or(0.0));
        let convert = |point: &Point| Point { value: point.value * factor + offset, ..*point };
        let (needed, later) = points::needed(&points, run);
        let points: Vec<Point> = needed.iter().map(convert).collect();
        if let Some(missing) = points.iter().find(|point| point.value.is_nan()) {
            let what = match sheet.rows.iter().find(|row| row.line == missing.line).map_or("", |row| row.cell(column)) {
                "" => "the cell is empty".to_owned(),
                cell if numbers::is_number(cell) => format!("`{cell}` marks a missing value"),
                cell => format!("`{cell:.40}` is not a number"),
            };
            return Err(Fault::new(
                missing.line,
                format_args!("{}: {what}. Fill it in, or delete the row", quantity.key),
            ));
        }
        check_values(&points, quantity)?;
        // Later values count towards the series' peak, but a fault among them does no harm.
        let is_valid = |point: &Point| (quantity.range[0]..=quantity.range[1]).contains(&point.value);
        let later = later.iter().map(convert).filter(|point| !quantity.is_rain() && is_valid(point));
        Ok(points.into_iter().chain(later).collect())
    }

    /// The scenario's line that would settle a doubt. It guesses nothing.
    fn keys(&self, needs_zone: bool) -> String {
        let Reading { sheet, request, quantity, settled, .. } = self;
        let quoted = |text: &str| Value::from(text).to_string();
        let spelled = |unit: Unit| {
            let usual = ["m3/s", "ft3/s", "l/s", "Ml/d", "m", "cm", "mm", "ft", "in", "mm/h", "in/h", "mm/day"];
            request.unit.as_deref().into_iter().chain(usual).find(|text| Unit::given(text) == Some(unit))
        };
        let time_units = [(1.0, "s"), (60.0, "min"), (3600.0, "h"), (86_400.0, "d")];
        let time_unit = match settled.time_unit_s {
            Some(unit_s) => time_units.into_iter().find(|known| Some(known.0) == unit_s).map(|known| known.1),
            None => (!sheet.columns().any(|column| dates::is_date(sheet.sample(column)))).then_some("?"),
        };
        let is_totals = settled.unit.is_some_and(|unit| unit.dimension != quantity.unit.dimension);
        let rows = (!request.rows.is_empty()).then(|| Value::Table(request.rows.clone().into_iter().collect()));
        let keys = [
            ("file", Some(quoted(&request.file))),
            ("column", Some(settled.column.map_or(quoted("?"), |column| sheet.name(column)))),
            ("unit", Some(quoted(settled.unit.and_then(spelled).unwrap_or("?")))),
            ("time_unit", time_unit.map(quoted)),
            ("totals", is_totals.then(|| quoted("?"))),
            ("time_column", request.time_column.as_ref().map(Value::to_string)),
            ("time_format", request.time_format.as_deref().map(quoted)),
            ("time_zone", needs_zone.then_some("?").or(request.time_zone.as_deref()).map(quoted)),
            ("rows", rows.as_ref().map(Value::to_string)),
            ("offset_m", request.offset_m.map(|offset_m| Value::from(offset_m).to_string())),
        ];
        let keys: Vec<String> =
            keys.into_iter().filter_map(|(key, value)| Some(format!("{key} = {}", value?))).collect();
        format!("{} = {{ {} }}", quantity.key, keys.join(", "))
    }
}
