//! Numbers as spreadsheets write them. A file has one decimal mark, so its numbers are read together.

use super::Mark;
use super::sheet::Sheet;
use crate::units::Label;

/// A cell that is no number, or could be two.
pub(super) struct Unreadable {
    pub index: usize,
    pub what: String,
    /// The decimal mark would settle it.
    pub is_doubt: bool,
}

/// Reads all cells with the `given` mark, or else with the only one that fits them all. If both fit and disagree, it
/// refuses, unless nothing suggests commas: neither a cell nor, as `hints_at_commas` says, the rest of the file.
pub(super) fn read(
    cells: &[&str],
    given: Option<Mark>,
    hints_at_commas: impl Fn() -> bool,
) -> Result<Vec<f64>, Unreadable> {
    let all = |decimal, group| -> Result<Vec<f64>, usize> {
        cells.iter().enumerate().map(|(index, cell)| number(cell, decimal, group).ok_or(index)).collect()
    };
    let readings = match given {
        Some(Mark::Point) => (all('.', ','), Err(0)),
        Some(Mark::Comma) => (Err(0), all(',', '.')),
        None => (all('.', ','), all(',', '.')),
    };
    match readings {
        (Ok(points), Ok(commas)) => match points.iter().zip(&commas).position(|(a, b)| a != b) {
            Some(index) if cells.iter().any(|cell| cell.contains(',')) || hints_at_commas() => {
                let (cell, a, b) = (cells[index], points[index], commas[index]);
                let what = format!("`{cell}` could be {a} or {b}. Give the `decimal` mark, \".\" or \",\"");
                Err(Unreadable { index, what, is_doubt: true })
            }
            _ => Ok(points),
        },
        (Ok(numbers), Err(_)) | (Err(_), Ok(numbers)) => Ok(numbers),
        (Err(a), Err(b)) => {
            let index = a.max(b);
            let what = match cells[index] {
                "" => "the cell is empty. Fill it in, or delete the row".to_owned(),
                cell if is_number(cell) && given.is_some() => format!("`{cell}` has another mark than `decimal`"),
                cell if is_number(cell) => {
                    format!("`{cell}` has another decimal mark than the numbers above it. Use one throughout")
                }
                cell => format!("`{cell:.40}` is not a number. Write digits alone"),
            };
            Err(Unreadable { index, what, is_doubt: false })
        }
    }
}

/// Words of the languages in whose numbers a point marks thousands.
const COMMA_LANGUAGES: &str = "zeit datum abfluss durchfluss wasserstand niederschlag temps débit tiempo fecha caudal";

/// Whether anything in the file suggests that the point in a `1.250` marks thousands. The first column may have dates.
pub(super) fn hints_at_commas(sheet: &Sheet, [first, second]: [usize; 2]) -> bool {
    // A writer of three decimals gives them to every number of a column, and one of thousands only to the large ones.
    let is_mixed = |column| {
        let marks = || sheet.cells(column).filter(|cell| is_number(cell)).map(|cell| cell.contains('.'));
        marks().any(|has_mark| has_mark) && marks().any(|has_mark| !has_mark)
    };
    let day = sheet.sample(first).split([' ', 'T']).next().unwrap_or_default();
    let is_continental = day.matches('.').count() == 2
        || sheet.headings.iter().chain(&sheet.notes).any(|text| Label::read(text).has(COMMA_LANGUAGES))
        || sheet.notes.iter().flat_map(|note| note.split_whitespace()).any(needs_a_comma);
    sheet.separator == ';'
        || sheet.columns().any(|other| sheet.cells(other).any(needs_a_comma))
        || (sheet.separator != ',' && (is_continental || is_mixed(second) || is_mixed(first)))
}

/// Whether a cell is a number, with either decimal mark.
pub(super) fn is_number(cell: &str) -> bool {
    either(cell).is_some()
}

/// A cell's number with a decimal point, or else with a comma. It is for comparing columns, and not for their values.
pub(super) fn either(cell: &str) -> Option<f64> {
    number(cell, '.', ',').or_else(|| number(cell, ',', '.'))
}

/// Whether a cell is a number only with a decimal comma.
pub(super) fn needs_a_comma(cell: &str) -> bool {
    number(cell, '.', ',').is_none() && is_number(cell)
}

fn number(cell: &str, decimal: char, group: char) -> Option<f64> {
    if let Some(plain) = cell.parse::<f64>().ok().filter(|_| decimal == '.' || !cell.contains('.')) {
        return Some(plain).filter(|number| number.is_finite());
    }
    let cell = cell.replace('−', "-");
    let (whole, fraction) = cell.split_once(decimal).unwrap_or((&cell, ""));
    if cell.ends_with(decimal) {
        return None;
    }
    let groups: Vec<&str> = whole.split([group, ' ', '\u{a0}', '\u{202f}', '\'', '’']).collect();
    if let [first, rest @ ..] = &groups[..]
        && !rest.is_empty()
    {
        let first = first.trim_start_matches(['-', '+']);
        let is_three_digits = |group: &&str| group.len() == 3 && group.bytes().all(|byte| byte.is_ascii_digit());
        if !(1..=3).contains(&first.len()) || first.starts_with('0') || !rest.iter().all(is_three_digits) {
            return None;
        }
    }
    let point = if fraction.is_empty() { "" } else { "." };
    format!("{}{point}{fraction}", groups.concat()).parse().ok().filter(|number: &f64| number.is_finite())
}
