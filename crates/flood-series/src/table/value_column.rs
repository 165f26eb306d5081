//! Which column holds the values. The headings alone decide, so a gauge that has no numbers keeps its column.

use super::headings::{self, RUNNING};
use super::sheet::Sheet;
use super::{Point, Quantity, Request, choice, flags, numbers};
use crate::units::{Label, Unit};
use crate::words::is_among;

/// The share by which two columns of one quantity may differ, beyond their last digits.
const ROUNDING: f64 = 0.05;

/// A column that gives the chosen one's values in another unit, and must agree with it.
pub(super) struct Repeat {
    column: usize,
    unit: Unit,
}

/// The one column that can be meant, among those that are not `times`. Otherwise, why there is none, and the column to
/// propose.
pub(super) fn choose(
    quantity: &Quantity,
    sheet: &Sheet,
    times: &[usize],
    request: &Request,
) -> Result<(usize, Vec<Repeat>), (String, Option<usize>)> {
    let others: Vec<usize> = sheet.columns_but(times).collect();
    let has_numbers = |column: usize| sheet.cells(column).any(numbers::is_number);
    let first_numbers = others.iter().copied().find(|&column| has_numbers(column));
    // With no heading, text is a remark if it comes before the times or after the numbers.
    let is_remark = |column: usize| match &*sheet.headings[column] {
        "" => !has_numbers(column) && (column < times[0] || first_numbers.is_some_and(|at| at < column)),
        // A column headed `gauge` may hold the readings themselves.
        heading if Label::read(heading).words.iter().all(|word| is_among(word, "gauge gage sensor")) => false,
        heading => {
            flags::is_about_values(heading) || (choice::parts_series(heading) && !sheet.sample(column).is_empty())
        }
    };
    let is_listed = |&&column: &&usize| {
        !is_remark(column) || quantity.understands(&Label::read(&sheet.headings[column])) && has_numbers(column)
    };
    let listed = Vec::from_iter(others.iter().filter(is_listed).map(|&at| (at, quantity.label(&sheet.headings[at]))));

    let is_key = |column: usize| sheet.headings[column].eq_ignore_ascii_case(quantity.key);
    let has_key = listed.iter().any(|(column, _)| is_key(*column));
    let may_be_it = |label: &Label| {
        let has_its_unit = label.units.iter().any(|unit| quantity.takes(*unit));
        quantity.understands(label)
            || (label.has(quantity.names) && (has_its_unit || label.units.is_empty()))
            || (has_its_unit && !has_key)
    };
    let rivals = Vec::from_iter(listed.iter().filter(|(_, label)| listed.len() == 1 || may_be_it(label)));
    // A file may give the same thing in several units, or rain both as a rate and as totals.
    let repeats = |(column, label): &(usize, Label), of: &Label| {
        let is_same = label.words == of.words || (quantity.understands(label) && quantity.understands(of));
        let unit = label.unit().filter(|unit| *unit != quantity.unit && quantity.takes(*unit));
        Some(Repeat { column: *column, unit: unit.filter(|_| is_same && of.unit() == Some(quantity.unit))? })
    };
    let stands_out = rivals.iter().find_map(|(column, label)| {
        let rest = rivals.iter().filter(|(other, _)| other != column);
        Some((*column, label, rest.map(|other| repeats(other, label)).collect::<Option<Vec<_>>>()?))
    });
    match stands_out {
        Some((column, label, repeats)) if quantity.understands(label) => Ok((column, repeats)),
        Some((column, ..)) if listed.len() == 1 => {
            // A `unit` can only be that of a file's one column, but it says nothing of a level's datum.
            let is_level = quantity.unit == Unit::M;
            if request.unit.is_some() && !is_level && !headings::names_another(&sheet.headings[column], quantity) {
                return Ok((column, Vec::new()));
            }
            let datum = ". For heights over another datum than the terrain's, add that datum's height as `offset_m`";
            let (name, datum) = (sheet.list([column]), if is_level { datum } else { "" });
            Err((
                format!("the heading {name} has words that may change what `{}` is{datum}", quantity.key),
                Some(column),
            ))
        }
        _ => Err((format!("can't tell which column holds `{}`, of {}", quantity.key, sheet.list(others)), None)),
    }
    .and_then(|chosen| contradiction(quantity, sheet).map_or(Ok(chosen), |what| Err((what, None))))
}

/// What in a file speaks against any column that its headings point to.
fn contradiction(quantity: &Quantity, sheet: &Sheet) -> Option<String> {
    if let Some(line) = sheet.loose_headings() {
        return Some(format!("`{line:.80}` may head more columns than the rows have"));
    }
    let parameters = sheet.columns().filter(|&column| Label::read(&sheet.headings[column]).has("parameter variable"));
    let other = parameters.map(|column| sheet.sample(column)).find(|cell| headings::names_another(cell, quantity))?;
    Some(format!("its rows are of `{other:.60}`, which may not be `{}`", quantity.key))
}

impl Repeat {
    /// Refuses a column that contradicts the chosen one. `points` are that one's, in the order of the rows.
    pub fn check(&self, sheet: &Sheet, quantity: &Quantity, chosen: usize, points: &[Point]) -> Result<(), String> {
        let cells = || sheet.cells(self.column).map(numbers::either);
        let factor = self.unit.size / quantity.unit.size;
        let agrees = if self.unit.dimension == quantity.unit.dimension {
            let last_digit =
                |cell: &str| 0.1f64.powi(cell.rfind(['.', ',']).map_or(0, |at| cell.len() - at - 1) as i32);
            // Levels on two datums are a small share apart.
            let share = if quantity.unit == Unit::M { 1e-5 } else { ROUNDING };
            sheet.rows.iter().zip(points).zip(cells()).all(|((row, point), theirs)| {
                let digits = last_digit(row.cell(chosen)) + last_digit(row.cell(self.column)) * factor;
                let most = 0.5 * digits + share * point.value.abs();
                point.value.is_nan() || theirs.is_none_or(|theirs| (theirs * factor - point.value).abs() <= most)
            })
        } else {
            let amounts = cells().flatten();
            let is_running = Label::read(&sheet.headings[self.column]).has(RUNNING);
            let total = factor * if is_running { amounts.fold(0.0, f64::max) } else { amounts.sum() };
            let held: f64 = points.array_windows().map(|[a, b]| a.value * (b.time_s - a.time_s).abs()).sum();
            (held - total).abs() <= ROUNDING * total
        };
        let what = || {
            format!("the columns {} differ, and either may hold `{}`", sheet.list([chosen, self.column]), quantity.key)
        };
        agrees.then_some(()).ok_or_else(what)
    }
}
