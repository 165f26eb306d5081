//! A text table parted into its notes, its headings and its rows of data.

use std::collections::BTreeSet;

use super::dates::{self, Written};
use super::headings::{DATE_WORDS, TIME_WORDS, names_a_measure, names_time};
use super::{Fault, numbers};
use crate::units::Label;
use crate::words::words;

/// A heading may be followed by rows of units or of formats.
const UNIT_ROWS_MAX: usize = 3;
const COLUMNS_MAX: usize = 10_000;

pub(super) struct Row {
    pub line: usize,
    /// Trimmed, and without empty ones at the end.
    cells: Vec<String>,
    /// How many cells it had with those.
    width: usize,
    is_comment: bool,
}

pub(super) struct Sheet {
    /// Titles and comments, trimmed.
    pub notes: Vec<String>,
    /// One for each column, followed by what the rows of units add. All are empty if the file has none.
    pub headings: Vec<String>,
    /// The headings as the file has them.
    pub names: Vec<String>,
    /// The line of the headings, or else of the first row.
    pub line: usize,
    /// At least one.
    pub rows: Vec<Row>,
    pub separator: char,
    /// The scenario's layout of dates.
    time_format: Option<String>,
}

impl Sheet {
    pub fn read(text: &str, time_format: Option<&str>) -> Result<Sheet, Fault> {
        let lines: Vec<&str> = text.lines().collect();
        let separator = separator(&lines);
        let is_value = |cell: &str| is_value(cell, time_format);
        let mut rows = rows(&lines, separator, &is_value)?;
        let Some((heading, first)) = layout(&rows, &lines, separator, &is_value) else {
            let fix = "Put any units in the headings. If it has dates in an unusual layout, give that as `time_format`";
            return Err(Fault::new(lines.len().max(1), format_args!("it has no rows of numbers. {fix}")));
        };
        let (comments, data): (Vec<Row>, Vec<Row>) = rows.split_off(first).into_iter().partition(|row| row.is_comment);
        let width = data[0].cells.len().max(2);
        let cells = |row: &Row| row.regrouped(&lines, separator, width).unwrap_or_default();
        let (titles, line, names, units) = match heading {
            Some(at) => (&rows[..at], rows[at].line, cells(&rows[at]), &rows[at + 1..]),
            None => (&rows[..], data[0].line, vec![String::new(); width], &[][..]),
        };
        let is_units = |row: &&Row| row.is_comment == rows[heading.unwrap_or(0)].is_comment && !cells(row).is_empty();
        let (units, asides): (Vec<&Row>, Vec<&Row>) = units.iter().filter(|row| !row.is_formats()).partition(is_units);
        let mut headings = names.clone();
        for units in units {
            for (heading, unit) in headings.iter_mut().zip(cells(units)) {
                if !words(heading).ends_with(&words(&unit)) {
                    *heading = format!("{heading} {unit}");
                }
            }
        }
        if let Some(row) = data.iter().find(|row| row.cells.len() > headings.len()) {
            let what = format!("{} cells where {} are expected", row.cells.len(), headings.len());
            return Err(Fault::new(row.line, what + ". Head every column, and write decimals with a point"));
        }
        // A comma in a number moves the cells after it, which goes unseen if the last of them is empty.
        let usual_width = data.iter().map(|row| row.width).min().max(heading.map(|at| rows[at].width));
        let is_moved =
            |row: &&Row| Some(row.width) > usual_width && row.cells.len() > 2 && row.may_have_a_split_number();
        if let Some(row) = data.iter().filter(|_| separator == ',').find(is_moved) {
            let what = "it has more commas than other rows. Write numbers with no commas in them";
            return Err(Fault::new(row.line, what));
        }
        // Nothing shows which cell is blank, unless only columns of text are lacking.
        let has_values = |column: &usize| data.iter().any(|row| is_value(row.cell(*column)));
        if separator == ' '
            && let Some(last) = (0..headings.len()).rfind(has_values)
            && let Some(row) =
                data.iter().find(|row| last >= 2 && row.cells.len() < headings.len() && !is_value(row.cell(last)))
        {
            let what = format!("{} cells where {} are expected", row.cells.len(), headings.len());
            return Err(Fault::new(row.line, what + ". Spaces can't show which is missing, so write it as NaN"));
        }
        let notes = titles.iter().chain(asides).chain(&comments).map(|row| lines[row.line - 1].trim());
        // Spreadsheets name their separator, and Markdown fences a table.
        let is_text =
            |note: &&str| note.contains(char::is_alphanumeric) && !note.starts_with("sep=") && !note.starts_with("```");
        let notes = notes.filter(is_text).map(str::to_owned).collect();
        let time_format = time_format.map(str::to_owned);
        let sheet = Sheet { notes, headings, names, line, rows: data, separator, time_format };
        match sheet.columns().skip(1).find(|&column| sheet.is_misheaded(column)) {
            Some(column) => {
                let what = format!("the headings don't line up with the cells, as at `{:.40}`", sheet.sample(column));
                Err(Fault::new(line, what + ". Give each column one heading, and put one separator between two"))
            }
            None => Ok(sheet),
        }
    }

    /// Whether a column shows that the headings have slipped: two tabs for one leave numbers with no heading, and one
    /// heading for a date and its time of day leaves that under the next.
    fn is_misheaded(&self, column: usize) -> bool {
        let (heading, cell) = (&self.headings[column], self.sample(column));
        if heading.is_empty() {
            let mut later = (column..self.headings.len()).filter(|&later| !self.headings[later].is_empty());
            return numbers::is_number(cell)
                && later.any(|later| self.separator == '\t' || self.sample(later).is_empty());
        }
        let label = Label::read(heading);
        let is_timed =
            [TIME_WORDS, DATE_WORDS, "hh hour uhrzeit heure hora utc gmt"].iter().any(|words| label.has(words));
        let follows_a_day = dates::clock_s(cell).is_some() && self.is_date(self.sample(column - 1));
        follows_a_day && !is_timed && (self.separator == ' ' || names_a_measure(heading))
    }

    /// The line above rows with no headings, if it reads like headings, though it doesn't fit the rows.
    pub fn loose_headings(&self) -> Option<&str> {
        let is_loose = |line: &&String| names_time(line, self.sample(0)) && names_a_measure(line);
        self.notes.iter().filter(|_| self.names.iter().all(String::is_empty)).find(is_loose).map(String::as_str)
    }

    pub fn is_date(&self, cell: &str) -> bool {
        dates::is_date(cell) || fits(cell, self.time_format.as_deref())
    }

    pub fn columns(&self) -> std::ops::Range<usize> {
        0..self.headings.len()
    }

    /// The columns but some, and but the rows' numbers, which pandas and R write first with no heading.
    pub fn columns_but(&self, taken: &[usize]) -> impl Iterator<Item = usize> {
        let has_index = self.headings.len() > 2 && self.headings[0].is_empty() && !self.headings[1].is_empty();
        self.columns().skip(has_index.into()).filter(|column| !taken.contains(column))
    }

    /// The notes, and the different cells of the columns of text.
    pub fn remarks(&self, taken: &[usize]) -> Vec<&str> {
        let texts =
            self.columns_but(taken).filter(|&column| !is_value(self.sample(column), self.time_format.as_deref()));
        let cells = BTreeSet::from_iter(texts.flat_map(|column| self.cells(column)).filter(|cell| !cell.is_empty()));
        self.notes.iter().map(String::as_str).chain(cells).collect()
    }

    pub fn cells(&self, column: usize) -> impl Iterator<Item = &str> {
        self.rows.iter().map(move |row| row.cell(column))
    }

    /// A column's first cell that is not empty.
    pub fn sample(&self, column: usize) -> &str {
        self.cells(column).find(|cell| !cell.is_empty()).unwrap_or_default()
    }

    /// How a scenario names a column: by its heading in quotes, or else by its number.
    pub fn name(&self, column: usize) -> String {
        match &self.names[column] {
            name if name.is_empty() || self.names.iter().filter(|other| *other == name).count() > 1 => {
                (column + 1).to_string()
            }
            name => toml::Value::from(name.as_str()).to_string(),
        }
    }

    /// Some columns' names, for a message.
    pub fn list(&self, columns: impl IntoIterator<Item = usize>) -> String {
        columns.into_iter().take(12).map(|column| format!("{:.60}", self.name(column))).collect::<Vec<_>>().join(", ")
    }
}

impl Row {
    fn new<'a>(line: usize, cells: impl Iterator<Item = &'a str>, separator: char, is_comment: bool) -> Row {
        // A quote that only ends a cell may stand for inches.
        let unquoted = |cell: &str| if cell.starts_with('"') { cell.trim_matches('"') } else { cell }.to_owned();
        let cells = cells.map(str::trim).map(unquoted);
        let mut cells: Vec<String> = cells.filter(|cell| separator != ' ' || !cell.is_empty()).collect();
        let width = cells.len();
        while cells.pop_if(|cell| cell.is_empty()).is_some() {}
        Row { line, cells, width, is_comment }
    }

    pub fn cell(&self, column: usize) -> &str {
        self.cells.get(column).map_or("", String::as_str)
    }

    /// Whether a whole number is followed by a cell of digits.
    fn may_have_a_split_number(&self) -> bool {
        self.cells[1..]
            .array_windows()
            .any(|[a, b]| a.parse::<i16>().is_ok() && b.starts_with(|c: char| c.is_ascii_digit()))
    }

    /// The USGS puts a row such as `5s 20d 14n` below the headings.
    fn is_formats(&self) -> bool {
        self.cells
            .iter()
            .all(|cell| cell.strip_suffix(['s', 'd', 'n']).is_some_and(|width| width.parse::<u8>().is_ok()))
    }

    /// The row as headings for data of `width` columns. Headings may hold spaces, or be parted unlike the data.
    fn regrouped(&self, lines: &[&str], separator: char, width: usize) -> Option<Vec<String>> {
        if self.cells.len() == width || (separator != ' ' && self.cells.len() > 1) {
            return Some(self.cells.clone());
        }
        let text = lines[self.line - 1];
        let text = comment(text).unwrap_or(text).replace('\t', "  ");
        let parts =
            |by: &str| text.split(by).map(str::trim).filter(|part| !part.is_empty()).map(str::to_owned).collect();
        let mut with_brackets: Vec<String> = Vec::new();
        for word in text.split_whitespace() {
            match with_brackets.last_mut() {
                Some(last)
                    if word.starts_with(['(', '['])
                        || word.eq_ignore_ascii_case("series")
                        || last.rfind(['(', '[']) > last.rfind([')', ']']) =>
                {
                    *last += &format!(" {word}");
                }
                _ => with_brackets.push(word.to_owned()),
            }
        }
        [parts(","), parts("  "), with_brackets].into_iter().find(|cells: &Vec<String>| cells.len() == width)
    }
}

/// Tells the cells of data from those of headings and titles.
type IsValue<'a> = &'a dyn Fn(&str) -> bool;

fn is_value(cell: &str, time_format: Option<&str>) -> bool {
    numbers::is_number(cell) || dates::is_date(cell) || dates::clock_s(cell).is_some() || fits(cell, time_format)
}

fn fits(cell: &str, time_format: Option<&str>) -> bool {
    time_format.is_some_and(|format| Written::read_as(cell, format).is_some())
}

/// What follows a comment's sign. A spreadsheet's errors, such as #N/A, start with one too, and are data.
fn comment(line: &str) -> Option<&str> {
    let line = line.trim_start();
    let rest = ["#", "%", "!", "//", "```"].iter().find_map(|sign| line.strip_prefix(sign))?;
    let is_error = rest.split_once([',', ';', '\t']).is_some_and(|(code, others)| {
        let is_code = !code.is_empty() && code.chars().all(|c| c.is_uppercase() || "/0!?#".contains(c));
        line.starts_with('#') && is_code && others.contains(|c: char| c.is_ascii_digit())
    });
    (!is_error).then_some(rest)
}

/// The separator on most lines with numbers. A comma comes last, as beside another it is a decimal mark.
fn separator(lines: &[&str]) -> char {
    let has_numbers = |line: &&&str| line.contains(|c: char| c.is_ascii_digit()) && comment(line).is_none();
    let lines: Vec<_> = lines.iter().filter(has_numbers).collect();
    // A tab that follows another separator only aligns the cells.
    let is_padded = |line: &str| {
        line.rsplit('\t').skip(1).all(|cell| cell.trim().is_empty() || cell.trim_end().ends_with([',', ';', '|']))
    };
    let has = |line: &str, separator: char| {
        line.contains(separator) && !(separator == '\t' && line.contains([',', ';', '|']) && is_padded(line))
    };
    let on_most = |separator: &char| 2 * lines.iter().filter(|line| has(line, *separator)).count() >= lines.len();
    ['\t', ';', '|', ','].into_iter().find(on_most).unwrap_or(' ')
}

/// The rows that are not empty, comments included.
fn rows(lines: &[&str], separator: char, is_value: IsValue) -> Result<Vec<Row>, Fault> {
    let (mut rows, mut text) = (Vec::new(), String::new());
    for (number, line) in (1..).zip(lines) {
        match comment(line) {
            Some(rest) => rows.push(Row::new(number, rest.split(separator).take(COLUMNS_MAX), separator, true)),
            None => text += line,
        }
        text.push('\n');
    }
    let mut builder = csv::ReaderBuilder::new();
    builder.has_headers(false).flexible(true).delimiter(separator as u8);
    for record in builder.from_reader(text.as_bytes()).records() {
        let record = record.map_err(|error| Fault::new(1, error))?;
        // The reader's position is where it began to look, which is before any empty lines.
        let at = record.position().expect("a record that was read has a position");
        let empty = text.as_bytes()[at.byte() as usize..].iter().take_while(|byte| **byte == b'\n').count();
        let line = (at.line() as usize + empty).min(lines.len());
        if record.len() > COLUMNS_MAX {
            return Err(Fault::new(line, format_args!("it has over {COLUMNS_MAX} columns. Put each time in a row")));
        }
        // A quote that is never closed would hide the rows below it.
        let is_a_row = |line: &str| line.split(separator).any(|cell| is_value(cell.trim().trim_matches('"')));
        if record.iter().any(|cell| cell.lines().skip(1).any(is_a_row)) {
            return Err(Fault::new(line, "a quote here is not closed"));
        }
        rows.push(Row::new(line, record.iter(), separator, false));
    }
    // Markdown rules off a table's headings with dashes.
    rows.retain(|row| row.cells.iter().any(|cell| !cell.trim_matches(['-', '=', ':']).is_empty()));
    rows.sort_by_key(|row| row.line);
    Ok(rows)
}

/// Where the headings are, if there are any, and the first row of data.
fn layout(rows: &[Row], lines: &[&str], separator: char, is_value: IsValue) -> Option<(Option<usize>, usize)> {
    let values = |row: &Row| row.cells.iter().filter(|cell| is_value(cell)).count();
    let is_plain_data =
        |row: &Row| !row.is_comment && row.cells.len() >= 2 && row.cells.iter().all(|cell| is_value(cell));
    let above = rows.iter().position(is_plain_data).unwrap_or(rows.len());
    let heads_data = |at: usize| {
        let below = (at + 1..rows.len()).take(UNIT_ROWS_MAX + 1);
        let first = below.clone().find(|&below| !rows[below].is_comment && values(&rows[below]) > 0)?;
        let cells = rows[at].regrouped(lines, separator, rows[first].cells.len().max(2))?;
        let time = (0..cells.len()).find(|&column| names_time(&cells[column], rows[first].cell(column)))?;
        let is_heading = |row: &Row| row.cells.iter().any(|cell| words(cell).iter().any(|word| word == "time"));
        // A first row whose time can't be read is still a row.
        let is_timed = |at: usize| rows.get(at).is_some_and(|row| is_value(row.cell(time)));
        let is_timed = is_timed(first) || (is_timed(first + 1) && cells.iter().any(|cell| names_a_measure(cell)));
        let fits = is_timed && !cells.iter().any(|cell| dates::is_date(cell));
        (fits && !rows[at + 1..first].iter().any(is_heading)).then_some((Some(at), first))
    };
    // NumPy and MATLAB put a comment sign before the headings.
    let named = |is_comment| (0..above).filter(|&at| rows[at].is_comment == is_comment).find_map(heads_data);
    named(false).or_else(|| {
        let is_data = |row: &Row| !row.is_comment && (values(row) >= 2 || is_value(row.cell(0)));
        let first = rows.iter().position(is_data)?;
        let width = rows[first].cells.len().max(2);
        let is_heading =
            |row: &Row| !row.is_comment && row.cells.len() > 1 && row.regrouped(lines, separator, width).is_some();
        let unnamed = rows[..first].iter().rposition(is_heading);
        Some(unnamed.map(|at| (Some(at), first)).or_else(|| named(true)).unwrap_or((None, first)))
    })
}
