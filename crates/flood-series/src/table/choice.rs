//! The rows and the columns that a scenario picks from a table.

use toml::Value;

use super::sheet::Sheet;
use super::{Request, headings, numbers};
use crate::units::{self, Label, Unit};
use crate::words::{is_among, words};

/// Headings of columns that tell one series from another, in a table of several.
const SERIES_NAMES: &str = "station stationid stationname stationreference stn site siteno siteid sitename gauge gaugeid \
                            gage location locationid monitoringlocationid measure parameter parametercode variable \
                            member scenario name river reach sensor unit units unitname uom";

/// Keeps the rows that the scenario chooses, and refuses a table that still holds several series.
pub(super) fn choose_rows(sheet: &mut Sheet, request: &Request) -> Result<(), String> {
    for (heading, wanted) in &request.rows {
        // A key is always text, and a column with no heading goes by its number.
        let by_number = |what| heading.parse().map_or(Err(what), |number| find(sheet, &Value::Integer(number)));
        let column = find(sheet, &Value::from(heading.as_str())).or_else(by_number)?;
        let wanted = wanted.as_str().map_or(wanted.to_string(), str::to_owned);
        sheet.rows.retain(|row| row.cell(column) == wanted);
        if sheet.rows.is_empty() {
            return Err(format!("no row has {wanted:.60?} in the column {}", sheet.list([column])));
        }
    }
    // Under the name of a measure, `1.25 m` is a reading, and no unit with a factor.
    let is_unit = |column: usize, cell: &str| {
        Unit::given(cell).is_some()
            && !(units::split_factor(cell).is_some() && headings::names_a_measure(&sheet.headings[column]))
    };
    let is_labels = |&column: &usize| {
        parts_series(&sheet.headings[column])
            || sheet.cells(column).all(|cell| cell.is_empty() || is_unit(column, cell))
    };
    for column in sheet.columns().filter(is_labels) {
        let first = sheet.sample(column);
        // A column headed `gauge` may hold the readings themselves.
        let is_reading =
            |cell: &str| numbers::is_number(cell) && (cell.contains(['.', ',']) || sheet.headings.len() == 2);
        if sheet.cells(column).any(|cell| !cell.is_empty() && cell != first) && !sheet.cells(column).any(is_reading) {
            return Err(several_series(sheet, column, request));
        }
    }
    Ok(())
}

/// Whether a heading is that of labels which tell one series from another.
pub(super) fn parts_series(heading: &str) -> bool {
    is_among(&words(heading).concat(), SERIES_NAMES)
}

/// The refusal of a table whose series a column tells apart.
pub(super) fn several_series(sheet: &Sheet, column: usize, request: &Request) -> String {
    let first = sheet.sample(column);
    let other = sheet.cells(column).find(|cell| !cell.is_empty() && *cell != first).unwrap_or_default();
    let choice = format!("rows = {{ {} = {} }}", sheet.name(column), Value::from(first));
    format!(
        "it has rows for `{first:.60}` and for `{other:.60}`. Choose one series, as in:\n  {{ file = {}, {choice} }}",
        Value::from(request.file.as_str())
    )
}

/// The column that a scenario names by its heading, or by its number from 1.
pub(super) fn find(sheet: &Sheet, wanted: &Value) -> Result<usize, String> {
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
