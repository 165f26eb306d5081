//! The rows and the columns that a scenario picks from a table.

use toml::Value;

use super::sheet::Sheet;
use super::{Request, numbers};
use crate::units::{Label, Unit};
use crate::words::{is_among, words};

/// Headings of columns that tell one series from another, in a table of several.
const SERIES_NAMES: &str = "station stationid stationname stationreference stn site siteno siteid sitename gauge gaugeid \
                            gage location locationid monitoringlocationid measure parameter parametercode variable \
                            member scenario name river reach sensor unit units unitname uom";

/// Keeps the rows that the scenario chooses, and refuses a table that still holds several series.
pub(super) fn choose_rows(sheet: &mut Sheet, request: &Request) -> Result<(), String> {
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
