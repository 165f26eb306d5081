//! A rating in a text table: a column of levels, and one of discharges.

use std::path::Path;

use super::headings::{DISCHARGE, LEVEL, Quantity};
use super::sheet::Sheet;
use super::{Fault, numbers};
use crate::{Result, text};

/// Its rows: a level in metres, and m³/s.
pub(crate) fn read(path: &Path) -> Result<Vec<[f64; 2]>> {
    let sheet = Sheet::read(&text::read_lossy(path)?, None).map_err(|fault| fault.in_file(path))?;
    let [levels_m, m3_s] = [&LEVEL, &DISCHARGE].map(|it| column(&sheet, it).map_err(|fault| fault.in_file(path)));
    Ok(levels_m?.into_iter().zip(m3_s?).map(Into::into).collect())
}

/// The only column whose heading has a unit of a quantity, in the solver's unit.
fn column(sheet: &Sheet, quantity: &Quantity) -> Result<Vec<f64>, Fault> {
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
    Ok(values.into_iter().map(|value| value * unit.size / quantity.unit.size).collect())
}
