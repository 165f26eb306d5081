//! A rating in a text table: a column of levels, and one of discharges.

use std::path::Path;

use super::headings::{DISCHARGE, LEVEL, Quantity};
use super::sheet::Sheet;
use super::{Fault, datum, numbers};
use crate::datums::VerticalDatum;
use crate::{Error, Result, text};

/// Its rows, of a level in metres and m³/s, and the datum that it names. `offset_m` is the height of its levels' zero.
pub fn read(path: &Path, offset_m: Option<f64>) -> Result<(Vec<[f64; 2]>, Option<VerticalDatum>)> {
    let sheet = Sheet::read(&text::read_lossy(path)?, None).map_err(|fault| fault.in_file(path))?;
    let [levels, discharges] = [&LEVEL, &DISCHARGE].map(|it| column(&sheet, it).map_err(|fault| fault.in_file(path)));
    let ((of_levels, levels_m), (of_discharges, m3_s)) = (levels?, discharges?);
    let taken = [of_levels, of_discharges];
    let datum =
        if offset_m.is_none() { datum::read(&sheet, &taken, of_levels, &sheet.remarks(&taken)) } else { Ok(None) };
    let refuse = |what| {
        Error::on_line(
            path,
            sheet.line,
            format_args!("{what}, as in rating = {{ file = \"rating.csv\", offset_m = 0 }}"),
        )
    };
    let rows = levels_m.into_iter().zip(m3_s).map(|(level_m, m3_s)| [level_m + offset_m.unwrap_or(0.0), m3_s]);
    Ok((rows.collect(), datum.map_err(refuse)?))
}

/// The only column whose heading has a unit of a quantity, and its values in the solver's unit.
fn column(sheet: &Sheet, quantity: &Quantity) -> Result<(usize, Vec<f64>), Fault> {
    let unit = |column: usize| {
        let label = quantity.label(&sheet.headings[column]);
        Some((column, label.unit().filter(|unit| quantity.takes(*unit) && quantity.understands(&label))?))
    };
    let [(column, unit)] = Vec::from_iter(sheet.columns().filter_map(unit))[..] else {
        return Err(Fault::new(sheet.line, "a rating has two columns. Head them `level_m,m3_s`"));
    };
    let values = numbers::read(&Vec::from_iter(sheet.cells(column)), None, || false).map_err(|unreadable| {
        let what = if unreadable.is_doubt {
            "a number has a comma. Write decimals with a point".to_owned()
        } else {
            unreadable.what
        };
        Fault::new(sheet.rows[unreadable.index].line, what)
    })?;
    Ok((column, values.into_iter().map(|value| value * unit.size / quantity.unit.size).collect()))
}
