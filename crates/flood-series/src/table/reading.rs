//! From a table's cells to points in seconds and the quantity's unit, or to the keys that would settle a doubt.

use std::collections::HashMap;
use std::ops::Range;

use toml::Value;

use super::choice::find;
use super::gaps::Values;
use super::numbers::{self, Unreadable};
use super::points::{self, Point, check_times, check_values};
use super::sheet::{self, Sheet};
use super::times::{TimeColumn, Times};
use super::{Fault, Mark, PERIODS_S, Quantity, Record, Request, Run, Table, Totals};
use super::{datum, flags, gaps, headings, origins, time_columns, value_column};
use crate::markers::blank_markers;
use crate::units::{Dimension, Label, Unit};

pub(super) fn read(sheet: &Sheet, request: &Request, quantity: &Quantity, run: &Run) -> Result<Table, Fault> {
    let mut reading = Reading { sheet, request, quantity, run, settled: Settled::default(), flagged: HashMap::new() };
    reading.table().map_err(|mut fault| {
        if fault.is_doubt {
            fault.what += &format!(". In the scenario, fill in each ? of:\n  {}", reading.keys(fault.asks));
        }
        fault
    })
}

/// What is certain so far, for a refusal to show.
#[derive(Default)]
struct Settled {
    column: Option<usize>,
    unit: Option<Unit>,
    /// Seconds in the unit of time, or none if no key should give it.
    time_unit_s: Option<Option<f64>>,
}

struct Reading<'a> {
    sheet: &'a Sheet,
    request: &'a Request,
    quantity: &'a Quantity,
    run: &'a Run,
    settled: Settled,
    /// The lines whose value another column disowns, with that column.
    flagged: HashMap<usize, usize>,
}

impl Reading<'_> {
    fn table(&mut self) -> Result<Table, Fault> {
        let Reading { sheet, request, quantity, run, .. } = *self;
        let doubt = |what: String| Fault::doubt(sheet.line, what);
        let time_columns = match &request.time_column {
            Some(Value::Array(parts)) if !parts.is_empty() => parts.iter().map(|part| find(sheet, part)).collect(),
            Some(wanted) => find(sheet, wanted).map(|column| vec![column]),
            None => time_columns::choose(sheet, request, run),
        };
        let mut time_columns = time_columns.map_err(|what| Fault::asking("time_column", sheet.line, what))?;
        let has_clock = time_columns.iter().any(|&column| sheet.sample(column).contains(':'));
        let half = time_columns::half_of_day(sheet).filter(|half| has_clock && !time_columns.contains(half));
        time_columns.extend(half);
        // The key also says that the times count from the start, so no refusal offers it before that is known.
        let headed_s = headings::elapsed(&sheet.headings[time_columns[0]]).flatten();
        let may_have_an_origin =
            run.start.is_some_and(|start| sheet.notes.iter().any(|note| origins::may_give_an_origin(note, start)));
        self.settled.time_unit_s = match request.time_unit {
            Some(_) => headed_s.map(Some),
            None => (headed_s.is_some() || may_have_an_origin).then_some(None),
        };
        let (column, repeats) = match &request.column {
            Some(wanted) => (find(sheet, wanted).map_err(doubt)?, Vec::new()),
            None => value_column::choose(quantity, sheet, &time_columns, request).map_err(|(what, likely)| {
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
        let stated = quantity.unit_of(sheet, column, &remarks, request);
        self.settled.unit = stated.clone().ok().flatten();
        let time = TimeColumn { sheet, columns: &time_columns, request, run, remarks: &remarks, other_text };
        let (times, values) = self.cells(&time, column)?;
        self.settled.time_unit_s = Some(times.unit_s);
        let unit = match stated.map_err(doubt)? {
            Some(unit) => unit,
            // Percentages would be out of a share's range.
            None if quantity.unit == Unit::SHARE => Unit::SHARE,
            None if quantity.unit == super::BEARING.unit => quantity.unit,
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
        if let Some(what) = repeats.iter().find_map(|other| other.check(sheet, quantity, column, &points).err()) {
            self.settled = Settled { column: None, unit: None, ..self.settled };
            return Err(doubt(what));
        }
        let needs_datum = quantity.unit == Unit::M && request.offset_m.is_none();
        let datum = if needs_datum { datum::read(sheet, &taken, column, &remarks) } else { Ok(None) };
        let datum = datum.map_err(|what| {
            self.settled = Settled::default();
            Fault::asking("offset_m", sheet.line, what)
        })?;
        flags::check_turns(sheet, &taken, request, &points)?;
        self.flagged = flags::blank(sheet, &taken, quantity, &mut points);
        let is_dated = times.unit_s.is_none();
        // Agencies may list the newest reading first.
        if is_dated && points.is_sorted_by(|a, b| a.time_s > b.time_s) {
            points.reverse();
        }
        let values = match unit.dimension == quantity.unit.dimension {
            true if quantity.unit == Unit::M => Values::Levels,
            true => Values::Rates,
            false => Values::Totals,
        };
        if values == Values::Rates {
            let is_noise =
                |point: &&mut Point| quantity.without_noise(point.value * unit.size / quantity.unit.size) == 0.0;
            points.iter_mut().filter(is_noise).for_each(|point| point.value = 0.0);
        }
        let is_headed_so =
            time_columns.iter().any(|&column| Label::read(&sheet.headings[column]).has("end ending ends"));
        let is_ending = request.totals.map_or(is_headed_so, |totals| matches!(totals, Totals::Ending));
        let mut end = None;
        if quantity.is_rain() && values == Values::Rates && is_ending {
            check_times(&points, quantity.key, run)?;
            end = Some(points::move_to_starts(&mut points, request.period_s, is_dated)?);
            // Its own end says nothing of the weather after a dated record, so the checks don't get it.
            points.extend(end.take_if(|_| !is_dated));
        }
        // Most totals tell of the time before their row.
        let looks_back = values == Values::Totals && !matches!(request.totals, Some(Totals::Starting));
        let is_over = looks_back && points[points.len() - 1].time_s <= run.from_s;
        if is_dated
            && points.is_sorted_by_key(|point| point.time_s)
            && (is_over
                || !(gaps::meets(&points, run.from_s, run)
                    || quantity.is_rain() && gaps::is_in_last_period(&points, run)
                    || values == Values::Totals
                        && matches!(request.totals, Some(Totals::Ending))
                        && gaps::ends_in_first_period(&points, run)))
        {
            let [first, last] = [0, points.len() - 1].map(|row| time.text(&sheet.rows[row]));
            let fix = match (0.0..=run.from_s).contains(&points[points.len() - 1].time_s) && run.from_s > 0.0 {
                true => "It continues one that ended later. Give newer values, or leave the series out if it is over",
                false => "Check `start`, or give the dates' layout as `time_format`",
            };
            let what = format!("its times go from {first:.40} to {last:.40}, and miss the run. {fix}");
            return Err(Fault::new(sheet.rows[0].line, what));
        }
        check_times(&points, quantity.key, run)?;
        points::check_is_one(&points)?;
        let max_gap_s = request.max_gap_s.unwrap_or(0.0);
        // The last level or flow would hold to the run's end, and rain would stop at its last total. Its rates have their own rule.
        let is_a_rate_of_rain = quantity.is_rain() && values == Values::Rates;
        let must_cover = is_dated || (!is_a_rate_of_rain && time.since_a_date(&[], times.unit_s)?.is_some());
        let record = Record {
            is_dated: must_cover,
            is_typed: false,
            is_rain: quantity.is_rain(),
            values,
            looks_back,
            max_gap_s,
        };
        let mut amounts = points.clone();
        // A running total that has stopped rising ends dry.
        if let (Some(Totals::Running), [.., last]) = (self.totals(column), &points[..]) {
            let level = points.iter().rev().take_while(|point| point.value == last.value).count();
            amounts.iter_mut().rev().take(level.saturating_sub(1)).for_each(|point| point.value = 0.0);
        }
        match request.period_s {
            None if quantity.is_observed() => {}
            None => record.check(&amounts, run)?,
            Some(period_s) if quantity.is_rain() && PERIODS_S.contains(&period_s) => {}
            Some(_) => return Err(Fault::new(sheet.line, "only rain takes a `period_s`, which is above 0")),
        }
        points.extend(end);
        let (points, unknown_s) = self.convert(points, column, unit, is_dated)?;
        Ok(Table { points, times: crate::Times { are_dated: is_dated, unknown_s }, datum })
    }

    /// The times, and the values with NaN for each that is no number. A file's numbers share one decimal mark.
    fn cells(&self, time: &TimeColumn, column: usize) -> Result<(Times, Vec<f64>), Fault> {
        let rows = &self.sheet.rows;
        let values = self.sheet.cells(column).map(|cell| if numbers::is_number(cell) { cell } else { "0" });
        let mut cells: Vec<&str> = values.collect();
        if time.is_numeric() {
            cells.extend(self.sheet.cells(time.columns[0]));
        }
        let read = numbers::read(&cells, self.request.decimal, || {
            numbers::hints_at_commas(self.sheet, [time.columns[0], column])
        });
        let mut values = read.map_err(|Unreadable { index, what, is_doubt }| {
            let line = rows[index % rows.len()].line;
            let what = format!("{}: {what}", [self.quantity.key, "the time"][index / rows.len()]);
            if is_doubt { Fault::asking("decimal", line, what) } else { Fault::new(line, what) }
        })?;
        let times = values.split_off(rows.len());
        let missing = values.iter_mut().zip(self.sheet.cells(column)).filter(|(_, cell)| !numbers::is_number(cell));
        missing.for_each(|(value, _)| *value = f64::NAN);
        let is_steady = values.iter().all(|value| *value == values[0]);
        Ok((if time.is_numeric() { time.of_numbers(&times, is_steady) } else { time.of_text() }?, values))
    }

    /// What the scenario, or else a column's heading, says of its amounts.
    fn totals(&self, column: usize) -> Option<Totals> {
        let is_running = Label::read(&self.sheet.headings[column]).has(headings::RUNNING);
        self.request.totals.or(is_running.then_some(Totals::Running))
    }

    /// Brings the points that the run needs to the quantity's unit, and refuses any that is missing. Also gives the
    /// periods of its past that are unknown.
    fn convert(
        &self,
        mut points: Vec<Point>,
        column: usize,
        unit: Unit,
        is_dated: bool,
    ) -> Result<(Vec<Point>, Vec<Range<f64>>), Fault> {
        let Reading { sheet, request, quantity, run, .. } = *self;
        match &request.missing {
            Some(markers) => {
                points.iter_mut().filter(|it| markers.contains(&it.value)).for_each(|it| it.value = f64::NAN)
            }
            None => blank_markers(&mut points, quantity, unit, is_dated),
        }
        if quantity.is_observed() && points.iter().any(|point| !point.value.is_nan()) {
            // A number with a mark, such as `1.5*`, may well be the peak, so it is refused below.
            let rows = sheet.rows.iter().map(|row| (row.line, row.cell(column)));
            let marked = rows.filter(|(_, cell)| !numbers::is_number(cell) && cell.contains(char::is_numeric));
            let marked = std::collections::HashSet::<_>::from_iter(marked.map(|(line, _)| line));
            points.retain(|point| !point.value.is_nan() || marked.contains(&point.line));
        }
        let is_totals = unit.dimension != quantity.unit.dimension;
        match self.totals(column) {
            Some(totals) if is_totals => points = points::rates(&points, (totals, request.period_s), is_dated, run)?,
            None if is_totals => {
                let what = r#"these are totals: say whether each is for the period "ending" or "starting" at its time, or is a "running" one"#;
                return Err(Fault::doubt(sheet.line, what));
            }
            Some(totals) if !quantity.is_rain() || matches!(totals, Totals::Running) => {
                return Err(Fault::new(sheet.line, r#"only rain has totals, and their unit is one such as "mm""#));
            }
            _ => points = request.period_s.map(|period_s| points::ended(&points, period_s)).unwrap_or(points),
        }
        if request.offset_m.is_some() && quantity.unit.dimension != Dimension::Length {
            return Err(Fault::new(sheet.line, "only a level takes an `offset_m`"));
        }
        let (factor, offset) = (unit.size / quantity.unit.size, request.offset_m.unwrap_or(0.0));
        let convert = |point: &Point| Point { value: quantity.without_noise(point.value * factor + offset), ..*point };
        let (needed, later) = points::needed(&points, run);
        let mut points: Vec<Point> = needed.iter().map(convert).collect();
        let unknown_s = points::drop_missing_past(&mut points, run);
        if let Some(missing) = points.iter().find(|point| point.value.is_nan()) {
            let row = sheet.rows.iter().find(|row| row.line == missing.line);
            let what = match row.map_or("", |row| row.cell(column)) {
                "" => "the cell is empty".to_owned(),
                cell if let Some((row, &flags)) = row.zip(self.flagged.get(&missing.line)) => {
                    format!(
                        "`{cell:.40}` has the flag `{:.40}` in the column {}, as if it is missing",
                        row.cell(flags),
                        sheet.list([flags])
                    )
                }
                cell if numbers::is_number(cell) && request.missing.is_none() => {
                    let what =
                        format!("{}: `{cell}` marks a missing value. Fill it in, or delete the row", quantity.key);
                    let fix = "If it is a true value, list the file's own markers, or none";
                    return Err(Fault::new(
                        missing.line,
                        format_args!("{what}. {fix}:\n  {}", self.keys(Some("missing"))),
                    ));
                }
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
        Ok((points.into_iter().chain(later).collect(), unknown_s))
    }

    /// The scenario's line that would settle a doubt. It guesses nothing.
    fn keys(&self, asks: Option<&str>) -> String {
        let Reading { sheet, request, quantity, settled, .. } = self;
        let quoted = |text: &str| Value::from(text).to_string();
        let spelled = |unit: Unit| {
            let usual =
                ["m3/s", "ft3/s", "l/s", "Ml/d", "m", "cm", "mm", "ft", "in", "mm/h", "in/h", "mm/day", "share", "%"];
            request.unit.as_deref().into_iter().chain(usual).find(|text| Unit::given(text) == Some(unit))
        };
        // These doubts say nothing against the scenario's other keys.
        let keeps_others = matches!(asks, Some("time_column" | "offset_m"));
        let time_units = [(1.0, "s"), (60.0, "min"), (3600.0, "h"), (86_400.0, "d")];
        let time_unit = match settled.time_unit_s {
            Some(unit_s) => time_units.into_iter().find(|known| Some(known.0) == unit_s).map(|known| known.1),
            None if keeps_others => None,
            None => (!sheet.columns().any(|column| sheet.is_date(sheet.sample(column)))).then_some("?"),
        };
        let is_totals = settled.unit.is_some_and(|unit| unit.dimension != quantity.unit.dimension);
        let rows = (!request.rows.is_empty()).then(|| Value::Table(request.rows.clone().into_iter().collect()));
        let totals = request.totals.map(|totals| ["ending", "starting", "running"][totals as usize]);
        let open = |given: Option<String>| if keeps_others { given } else { Some(quoted("?")) };
        let keys = [
            ("file", Some(quoted(&request.file))),
            (
                "column",
                settled
                    .column
                    .map(|column| sheet.name(column))
                    .or_else(|| open(request.column.as_ref().map(Value::to_string))),
            ),
            ("unit", settled.unit.and_then(spelled).map(quoted).or_else(|| open(request.unit.as_deref().map(quoted)))),
            ("time_unit", time_unit.or(request.time_unit.as_deref()).map(quoted)),
            ("totals", totals.or(is_totals.then_some("?")).map(quoted)),
            ("time_column", request.time_column.as_ref().map(Value::to_string)),
            ("time_format", request.time_format.as_deref().map(quoted)),
            ("time_zone", request.time_zone.as_deref().map(quoted)),
            ("rows", rows.as_ref().map(Value::to_string)),
            ("offset_m", request.offset_m.map(|offset_m| Value::from(offset_m).to_string())),
            ("decimal", request.decimal.map(|mark| quoted(if matches!(mark, Mark::Point) { "." } else { "," }))),
            ("max_gap_s", request.max_gap_s.map(|gap_s| gap_s.to_string())),
            ("period_s", request.period_s.map(|period_s| period_s.to_string())),
            ("missing", request.missing.as_ref().map(|markers| format!("{markers:?}"))),
        ];
        let line = |(key, value): (&str, Option<String>)| match key {
            "missing" if asks == Some(key) => Some(format!("{key} = []")),
            "max_gap_s" | "period_s" | "offset_m" if asks == Some(key) => Some(format!("{key} = ?")),
            _ => Some(format!("{key} = {}", if asks == Some(key) { quoted("?") } else { value? })),
        };
        let keys: Vec<String> = keys.into_iter().filter_map(line).collect();
        format!("{} = {{ {} }}", quantity.key, keys.join(", "))
    }
}
