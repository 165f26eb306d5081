//! What other columns say of a value: that it is missing, or that it is of another series than the one above it.

use std::collections::{HashMap, HashSet};

use super::sheet::Sheet;
use super::{Fault, Point, Quantity, Request, choice, headings, numbers};
use crate::units::Label;
use crate::words::{is_among, words};

const FLAGS: &str = "flag flags quality qual qualifier qualifiers qualität qc qa qcode code cd grade status symbol valid \
                     validity missing completeness approval";
const NOTES: &str = "note notes comment comments remark remarks bemerkung source method origin";
/// What a flag says of a number that only fills a gap.
const VOID: &str = "missing miss nodata novalue gap void bad invalid notvalid faulty fault error fail failed failure \
                    rejected outage offline eqp ausfall fehlt fehlwert lücke manquant";
/// The rows of a table of tides take turns too.
const TIDES: &str = "h l hh ll hw lw high low hightide lowtide highwater lowwater";

/// Whether a heading is that of flags or notes, and not of values.
pub(super) fn is_about_values(heading: &str) -> bool {
    let label = Label::read(heading);
    label.units.is_empty() && (label.has(FLAGS) || label.has(NOTES))
}

/// Makes NaN of the values that another column disowns. `points` are in the order of the rows. Returns that column
/// for each such line.
pub(super) fn blank(
    sheet: &Sheet,
    taken: &[usize],
    quantity: &Quantity,
    points: &mut [Point],
) -> HashMap<usize, usize> {
    let mut flagged = HashMap::new();
    for column in sheet.columns_but(taken) {
        let heading = &sheet.headings[column];
        let label = Label::read(heading);
        let is_flags = is_about_values(heading) && label.has(FLAGS);
        let is_of_another =
            headings::names_another(heading, quantity) || (!is_flags && headings::names_a_measure(heading));
        if is_of_another {
            continue;
        }
        let is_void = |cell: &&str| match &*words(cell).concat() {
            "m" => is_flags,
            "1" | "true" | "yes" | "y" => label.has("missing"),
            "0" | "false" | "no" | "n" => label.has("valid"),
            text => is_among(text, VOID) || Label::read(cell).has("missing"),
        };
        let void: HashSet<&str> = HashSet::<&str>::from_iter(sheet.cells(column)).into_iter().filter(is_void).collect();
        // A code's meaning is its agency's. One that only zeros have, in the midst of a record, marks them as fillers.
        let is_read = |point: &Point| point.value != 0.0;
        let of_readings: HashSet<&str> =
            sheet.cells(column).zip(&*points).filter(|(_, point)| is_read(point)).map(|(cell, _)| cell).collect();
        let midst = points.iter().position(is_read).unwrap_or(0)..points.iter().rposition(is_read).unwrap_or(0);
        for (row, (cell, point)) in sheet.cells(column).zip(&mut *points).enumerate() {
            let is_filler = is_flags && !quantity.is_rain() && midst.contains(&row) && !of_readings.contains(cell);
            if void.contains(cell) || is_filler {
                flagged.insert(point.line, column);
            }
        }
    }
    points.iter_mut().filter(|point| flagged.contains_key(&point.line)).for_each(|point| point.value = f64::NAN);
    flagged
}

/// Refuses rows that take turns under some column's labels, if each label's values are far smoother than the whole.
pub(super) fn check_turns(sheet: &Sheet, taken: &[usize], request: &Request, points: &[Point]) -> Result<(), Fault> {
    let change = |a: f64, b: f64| Some((a - b).abs()).filter(|change| !change.is_nan()).unwrap_or(0.0);
    let whole: f64 = points.array_windows().map(|[a, b]| change(a.value, b.value)).sum();
    for column in sheet.columns_but(taken) {
        let (heading, first) = (&sheet.headings[column], sheet.sample(column));
        // Whole numbers are labels only if most come round again after one turn of each.
        let cycles = || {
            let labels = std::collections::HashSet::<_>::from_iter(sheet.cells(column)).len();
            let again = sheet.cells(column).zip(sheet.cells(column).skip(labels)).filter(|(a, b)| a == b).count();
            2 * again + labels >= points.len()
        };
        let is_reading = numbers::is_number(first) && (first.contains(['.', ',']) || !cycles());
        if is_about_values(heading)
            || headings::names_a_measure(heading)
            || is_reading
            || is_among(&words(first).concat(), TIDES)
        {
            continue;
        }
        let mut latest = HashMap::new();
        let step =
            |(label, point): (_, &Point)| latest.insert(label, point.value).map_or(0.0, |it| change(it, point.value));
        let apart: f64 = sheet.cells(column).zip(points).map(step).sum();
        let turns = sheet.cells(column).zip(sheet.cells(column).skip(1)).filter(|(a, b)| a != b).count();
        if 2 * latest.len() <= points.len() && 3 * turns >= 2 * points.len() && apart < 0.5 * whole {
            return Err(Fault::new(sheet.line, choice::several_series(sheet, column, request)));
        }
    }
    Ok(())
}
