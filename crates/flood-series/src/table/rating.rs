//! A rating in a text table: a column of levels, and one of discharges.

use std::path::Path;

use super::headings::{DISCHARGE, LEVEL, Quantity};
use super::sheet::Sheet;
use super::{Fault, Request, datum, numbers};
use crate::datums::VerticalDatum;
use crate::units::Label;
use crate::{Error, Result, text};

/// Its rows, of a level in metres and m³/s, and the datum that it names. `offset_m` is the height of its levels' zero.
pub fn read(path: &Path, offset_m: Option<f64>) -> Result<(Vec<[f64; 2]>, Option<VerticalDatum>)> {
    let sheet = Sheet::read(&text::read_lossy(path)?, None).map_err(|fault| fault.in_file(path))?;
    let [levels, discharges] = [&LEVEL, &DISCHARGE].map(|it| column(&sheet, it).map_err(|fault| fault.in_file(path)));
    let [(of_levels, in_m), (of_discharges, in_m3_s)] = [levels?, discharges?];
    let taken = [of_levels, of_discharges];
    let [levels, discharges] = values(&sheet, taken).map_err(|fault| fault.in_file(path))?;
    for (quantity, column) in [&LEVEL, &DISCHARGE].into_iter().zip(taken) {
        let contradicts = |remark: &&str| {
            quantity.unit_of(&sheet, column, &[&without_measures(remark)], &Request::default()).is_err()
        };
        if let Some(remark) = sheet.remarks(&taken).into_iter().find(contradicts) {
            let what = format!("`{remark:.80}` gives the column {} another unit or a factor", sheet.list([column]));
            let fix = "Write the numbers in the heading's unit, and delete that text";
            return Err(Error::on_line(path, sheet.line, format_args!("{what}. {fix}")));
        }
    }
    let datum =
        if offset_m.is_none() { datum::read(&sheet, &taken, of_levels, &sheet.remarks(&taken)) } else { Ok(None) };
    let refuse = |what| {
        Error::on_line(
            path,
            sheet.line,
            format_args!("{what}, as in rating = {{ file = \"rating.csv\", offset_m = 0 }}"),
        )
    };
    let rows =
        levels.iter().zip(discharges).map(|(level, flow)| [level * in_m + offset_m.unwrap_or(0.0), flow * in_m3_s]);
    Ok((rows.collect(), datum.map_err(refuse)?))
}

/// The only column whose heading has a unit of a quantity, and the size of that unit.
fn column(sheet: &Sheet, quantity: &Quantity) -> Result<(usize, f64), Fault> {
    let unit = |column: usize| {
        let label = quantity.label(&sheet.headings[column]);
        Some((column, label.unit().filter(|unit| quantity.takes(*unit) && quantity.understands(&label))?))
    };
    let [(column, unit)] = Vec::from_iter(sheet.columns().filter_map(unit))[..] else {
        return Err(Fault::new(sheet.line, "a rating has two columns. Head them `level_m,m3_s`"));
    };
    Ok((column, unit.size / quantity.unit.size))
}

/// The numbers of two columns, which share one decimal mark.
fn values(sheet: &Sheet, columns: [usize; 2]) -> Result<[Vec<f64>; 2], Fault> {
    let cells = Vec::from_iter(columns.into_iter().flat_map(|column| sheet.cells(column)));
    let mut first = numbers::read(&cells, None, || numbers::hints_at_commas(sheet, columns)).map_err(|unreadable| {
        let doubt = "its decimal mark is in doubt. Write decimals with a point, thousands with no mark, and commas between cells";
        let what = if unreadable.is_doubt { doubt.to_owned() } else { unreadable.what };
        Fault::new(sheet.rows[unreadable.index % sheet.rows.len()].line, what)
    })?;
    let second = first.split_off(sheet.rows.len());
    Ok([first, second])
}

/// A remark without such as the `600 mm` of a pipe. A power of ten stays, as in `1000 m3/s`, since it may be a factor.
fn without_measures(remark: &str) -> String {
    let is_an_amount = |word: &str| numbers::is_number(word) && word.trim_matches(['0', '.', ',']) != "1";
    let words = Vec::from_iter(remark.split(' '));
    let is_its_unit = |at: usize| at > 0 && is_an_amount(words[at - 1]) && Label::read(words[at]).words.is_empty();
    Vec::from_iter((0..words.len()).filter(|&at| !is_its_unit(at)).map(|at| words[at])).join(" ")
}
