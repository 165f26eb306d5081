//! Tables as the page has them: JSON, column by column.

use std::path::Path;

use anyhow::{Context, Result};
use serde_json::{Value, json};

/// So many are read at a time.
pub const AT_ONCE: usize = 64;

pub struct Table {
    pub packed: Vec<u8>,
    /// What the list of members shows of it: the houses with water over their floors, or the greatest of the readings.
    pub figure: Option<f64>,
}

pub fn read(path: &Path) -> Result<Table> {
    let bytes = std::fs::read(path).with_context(|| format!("can't read {}", path.display()))?;
    if path.extension().is_some_and(|ending| ending == "geojson") {
        return Ok(Table { packed: crate::pack(&bytes), figure: None });
    }
    let mut csv = csv::Reader::from_reader(&bytes[..]);
    let headings = csv.byte_headers()?.iter().map(|it| name(&String::from_utf8_lossy(it))).collect::<Vec<_>>();
    let mut columns = vec![Vec::new(); headings.len()];
    let has_names = headings.first().is_some_and(|first| first == "name");
    // A CSV that the user has put among the results is no reason to fail.
    for row in csv.records().map_while(Result::ok).take_while(|_| has_names || headings[0] == "time_s") {
        for (at, (column, cell)) in columns.iter_mut().zip(&row).enumerate() {
            column.push(if at == 0 && has_names { name(cell).into() } else { number(cell) });
        }
    }
    let figure = match headings.iter().position(|it| it == "over_floor_m").filter(|_| has_names) {
        Some(at) => Some(columns[at].iter().filter(|it| it.as_f64() > Some(0.0)).count() as f64),
        None => columns.iter().skip(1).flatten().filter_map(Value::as_f64).map(f64::abs).reduce(f64::max),
    };
    Ok(Table {
        packed: crate::pack(json!({ "headings": headings, "columns": columns }).to_string().as_bytes()),
        figure,
    })
}

/// In a table, a name that starts like a spreadsheet's formula has an apostrophe before it.
fn name(cell: &str) -> String {
    cell.strip_prefix('\'')
        .filter(|rest| rest.trim_start().starts_with(['=', '+', '-', '@']))
        .unwrap_or(cell)
        .to_owned()
}

/// To a thousandth, or null if it is none.
fn number(cell: &str) -> Value {
    cell.parse::<f64>().map_or(Value::Null, |value| ((value * 1e3).round() / 1e3).into())
}
