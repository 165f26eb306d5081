//! A time series in a CSV file, as people and spreadsheets save it.

use std::path::Path;

use super::numbers::{self, Unreadable};
use crate::{Error, Result, text};

/// What a series measures, and how its column may be headed.
pub(super) struct Quantity {
    /// The key in the scenario, which is also the best heading.
    pub key: &'static str,
    /// Headings that say what it is but not its unit.
    pub names: &'static [&'static str],
    /// Spellings of its unit, in lower case and without punctuation.
    pub units: &'static [&'static str],
    pub may_be_negative: bool,
}

/// One (time, value) of a series, with the line that it came from.
pub(super) struct Point {
    pub line: usize,
    pub time_s: f64,
    pub value: f64,
}

struct Row {
    line: usize,
    /// Trimmed, and without empty ones at the end.
    cells: Vec<String>,
}

/// Which cells of a row to read.
struct Columns {
    time: usize,
    value: usize,
    time_unit_s: f64,
    count: usize,
}

pub(super) fn read(path: &Path, quantity: &Quantity) -> Result<Vec<Point>> {
    let text = text::read_lossy(path)?;
    if text.starts_with("PK\u{3}\u{4}") {
        return Err(Error::in_file(path, "it is a workbook or a ZIP archive. Save the sheet as CSV"));
    }
    let separator = separator(&text);
    let rows = rows(&text, separator).map_err(|error| Error::in_file(path, error))?;
    let (columns, data) = layout(&rows, quantity).map_err(|(line, what)| Error::on_line(path, line, what))?;
    if let Some(row) = data.iter().find(|row| row.cells.len() > columns.count) {
        let what = format!("{} cells where {} are expected", row.cells.len(), columns.count);
        return Err(Error::on_line(path, row.line, what + ". Head every column, and write decimals with a point"));
    }
    let cells: Vec<&str> = data.iter().flat_map(|row| [row.cell(columns.time), row.cell(columns.value)]).collect();
    let numbers = numbers::read(&cells, separator == b';').map_err(|Unreadable { index, what }| {
        Error::on_line(path, data[index / 2].line, format_args!("{}: {what}", ["the time", quantity.key][index % 2]))
    })?;
    let point =
        |(row, &[time, value]): (&Row, &[f64; 2])| Point { line: row.line, time_s: time * columns.time_unit_s, value };
    Ok(data.iter().zip(numbers.as_chunks::<2>().0).map(point).collect())
}

/// The separator on most lines with numbers. A comma comes last, as beside another it is a decimal mark.
fn separator(text: &str) -> u8 {
    let lines: Vec<&str> = text.lines().filter(|line| line.contains(|c: char| c.is_ascii_digit())).collect();
    let on_most =
        |separator: &u8| 2 * lines.iter().filter(|line| line.contains(*separator as char)).count() >= lines.len();
    [b'\t', b';', b'|', b','].into_iter().find(on_most).unwrap_or(b' ')
}

fn rows(text: &str, separator: u8) -> csv::Result<Vec<Row>> {
    let mut builder = csv::ReaderBuilder::new();
    builder.has_headers(false).flexible(true).delimiter(separator);
    let mut rows = Vec::new();
    for record in builder.from_reader(text.as_bytes()).records() {
        let record = record?;
        let cells = record.iter().map(|cell| cell.trim().trim_matches('"').to_owned());
        let mut cells: Vec<String> = cells.filter(|cell| separator != b' ' || !cell.is_empty()).collect();
        while cells.pop_if(|cell| cell.is_empty()).is_some() {}
        // The reader's position is where it began to look, which is before any empty lines.
        let at = record.position().expect("a record that was read has a position");
        let line = at.line() as usize + text.bytes().skip(at.byte() as usize).take_while(|byte| *byte == b'\n').count();
        if cells.first().is_some_and(|cell| !cell.starts_with("```")) {
            rows.push(Row { line, cells });
        }
    }
    rows.retain(|row| !row.is_comment());
    Ok(rows)
}

impl Row {
    fn cell(&self, column: usize) -> &str {
        self.cells.get(column).map_or("", String::as_str)
    }

    /// NumPy puts a comment sign before the heading too, and a spreadsheet's errors, such as #N/A, start with one.
    fn is_comment(&self) -> bool {
        let Some(rest) = self.cell(0).strip_prefix('#') else { return false };
        let is_error = self.numbers() > 0 && rest.starts_with(|c: char| c.is_ascii_uppercase() || c == '#');
        !is_error && time_unit_s(rest).is_none()
    }

    fn numbers(&self) -> usize {
        let is_numeric = |cell: &&String| cell.trim_start_matches(['-', '+', '.', ',']).starts_with(char::is_numeric);
        self.cells.iter().filter(is_numeric).count()
    }
}

/// Finds the columns and the rows of data, below any titles, the heading and a row of units.
fn layout<'a>(rows: &'a [Row], quantity: &Quantity) -> Result<(Columns, &'a [Row]), (usize, String)> {
    let expected = format!("Head the columns `time_s` and `{}`, with values in those units", quantity.key);
    let above = &rows[..rows.iter().position(|row| row.numbers() >= 2).unwrap_or(rows.len())];
    let names_time = |row: &Row| row.cells.iter().any(|cell| time_unit_s(cell).is_some());
    let heading = |at: usize| {
        let units = above.get(at + 1).filter(|row| row.numbers() == 0);
        let headings = headings(&above[at], units);
        let time = only(&above[at].cells, |name| name == ["time", "s"])
            .or_else(|| only(&above[at].cells, |name| time_unit_s(&name.join(" ")).is_some()))?;
        let columns = Columns {
            time,
            value: quantity.column(&headings)?,
            time_unit_s: time_unit_s(&headings[time])?,
            count: headings.len(),
        };
        Some((columns, &rows[at + 1 + usize::from(units.is_some())..]))
    };
    let (columns, data) = match (0..above.len()).find_map(heading) {
        Some(found) => found,
        None => {
            let titles = rows.iter().take_while(|row| row.numbers() == 0).count();
            let unknown = above.iter().rfind(|row| names_time(row) && row.cells.len() > 1);
            if let Some(row) = unknown.or(rows[..titles].iter().rfind(|row| row.cells.len() > 1)) {
                let what = format!("can't tell the columns or their units from `{:.80}`", row.cells.join(", "));
                return Err((row.line, format!("{what}. {expected}")));
            }
            (Columns { time: 0, value: 1, time_unit_s: 1.0, count: 2 }, &rows[titles..])
        }
    };
    match data {
        [] => Err((rows.last().map_or(1, |row| row.line), format!("no rows of numbers. {expected}"))),
        _ => Ok((columns, data)),
    }
}

/// Each column's heading, followed by its unit if a row of units adds one.
fn headings(names: &Row, units: Option<&Row>) -> Vec<String> {
    let heading = |(column, name): (usize, &String)| match units.map_or("", |units| units.cell(column)) {
        unit if words(name).ends_with(&words(unit)) => name.clone(),
        unit => format!("{name} {unit}"),
    };
    names.cells.iter().enumerate().map(heading).collect()
}

fn words(heading: &str) -> Vec<String> {
    // A superscript 3 from a Windows code page has become the replacement character.
    let heading = heading.to_lowercase().replace(['³', char::REPLACEMENT_CHARACTER], "3");
    heading.split(|c: char| !c.is_alphanumeric()).filter(|word| !word.is_empty()).map(str::to_owned).collect()
}

/// The column whose heading's words fit, if there is exactly one.
fn only(headings: &[String], fits: impl Fn(&[String]) -> bool) -> Option<usize> {
    let mut found = (0..headings.len()).filter(|&column| fits(&words(&headings[column])));
    found.next().filter(|_| found.next().is_none())
}

/// Seconds in the unit of a time column with this heading.
fn time_unit_s(heading: &str) -> Option<f64> {
    let words = words(heading);
    let unit: String =
        words.iter().map(String::as_str).filter(|w| !["time", "t", "elapsed", "in"].contains(w)).collect();
    match unit.as_str() {
        "" if !words.is_empty() => Some(1.0),
        "s" | "sec" | "secs" | "second" | "seconds" | "times" => Some(1.0),
        "min" | "mins" | "minute" | "minutes" => Some(60.0),
        "h" | "hr" | "hrs" | "hour" | "hours" => Some(3600.0),
        "d" | "day" | "days" => Some(86_400.0),
        _ => None,
    }
}

impl Quantity {
    /// The one column whose heading is the key, or failing that a name of the quantity, or ends in its unit.
    fn column(&self, headings: &[String]) -> Option<usize> {
        let in_unit = |words: &[String]| (0..words.len()).any(|from| self.units.contains(&&*words[from..].concat()));
        only(headings, |heading| heading == words(self.key))
            .or_else(|| only(headings, |heading| in_unit(heading) || self.names.contains(&&*heading.concat())))
    }
}
