//! From a table's cells to points in seconds and the quantity's unit, or to the keys that would settle a doubt.

use toml::Value;

use super::choice::find;
use super::numbers::{self, Unreadable};
use super::points::{self, Point, check_times, check_values};
use super::sheet::{self, Sheet};
use super::times::{self, TimeColumn, Times};
use super::{Fault, Quantity, Request, Run, Totals, dates, headings};
use crate::markers::blank_markers;
use crate::units::{Dimension, Label, Unit};

/// The points that a run needs, and whether their times were dates.
pub(super) fn read(
    sheet: &Sheet,
    request: &Request,
    quantity: &Quantity,
    run: &Run,
) -> Result<(Vec<Point>, bool), Fault> {
    let mut reading = Reading { sheet, request, quantity, run, settled: Settled::default() };
    let points = reading.points().map_err(|mut fault| {
        if fault.is_doubt {
            fault.what += &format!(". In the scenario, fill in each ? of:\n  {}", reading.keys(fault.needs_zone));
        }
        fault
    })?;
    Ok((points, reading.settled.time_unit_s == Some(None)))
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
        let mut time_columns = time_columns.map_err(doubt)?;
        let has_clock = time_columns.iter().any(|&column| sheet.sample(column).contains(':'));
        let half = times::half_of_day(sheet).filter(|half| has_clock && !time_columns.contains(half));
        time_columns.extend(half);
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
        blank_markers(&mut points, quantity, unit);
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
