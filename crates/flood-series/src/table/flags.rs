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
/// What a flag says of a true 0.
const DRY: &str = "dry zero noflow zeroflow zfl trocken";
/// The same of a pump or a gate. An instrument that is off measures nothing.
const IDLE: &str = "off closed shut stopped idle standby aus zu";
const INSTRUMENTS: &str = "sensor logger gauge gage station meter flowmeter instrument probe device telemetry";
/// The rows of a table of tides take turns too.
const TIDES: &str = "h l hh ll hw lw high low hightide lowtide highwater lowwater";

/// Whether a heading is that of flags or notes, and not of values.
pub(super) fn is_about_values(heading: &str) -> bool {
    let label = Label::read(heading);
    label.units.is_empty() && (label.has(FLAGS) || label.has(NOTES))
}

/// Whether a column has readings, and not flags, notes or a station's number.
fn has_readings(sheet: &Sheet, column: usize) -> bool {
    let heading = &sheet.headings[column];
    !is_about_values(heading)
        && !choice::parts_series(heading)
        && (headings::names_a_measure(heading)
            || sheet.cells(column).any(numbers::is_number)
            || sheet.cells(column).all(str::is_empty))
}

/// Whether a column of flags or notes belongs to one of the `others`, and not to `ours`. Its heading names that one,
/// or else each column of readings is followed by flags of this heading.
fn is_of_another(sheet: &Sheet, flags: usize, ours: usize, others: &[usize]) -> bool {
    let shared = |a: usize, b: usize| {
        let theirs = words(&sheet.headings[b]);
        words(&sheet.headings[a]).iter().filter(|word| theirs.contains(word)).count()
    };
    // `Logger status` is not just of `Logger voltage`, unless ours has flags that are named for it.
    let has_own = sheet.columns().any(|it| it != flags && is_about_values(&sheet.headings[it]) && shared(ours, it) > 0);
    let known = [flags, ours].map(|column| words(&sheet.headings[column])).concat();
    let is_named = |&other: &usize| {
        shared(other, flags) > shared(ours, flags)
            && (has_own || Label::read(&sheet.headings[other]).words.iter().all(|word| known.contains(word)))
    };
    // Some programs number the headings that they repeat.
    let name = |column: usize| sheet.headings[column].trim_end_matches(|c: char| !c.is_alphabetic());
    let follows = |column: usize| {
        let after = sheet.columns().skip(column + 1).take_while(|next| *next != ours && !others.contains(next));
        Vec::from_iter(after.filter(|&next| name(next) == name(flags)))
    };
    let is_repeated = !follows(ours).is_empty() && others.iter().all(|&other| !follows(other).is_empty());
    if is_repeated { others.iter().any(|&other| follows(other).contains(&flags)) } else { others.iter().any(is_named) }
}

/// Makes NaN of the values that their flags disown. `taken` are the columns of times, and last that of the values.
/// `points` are in the order of the rows. Returns the flag's column for each such line.
pub(super) fn blank(
    sheet: &Sheet,
    taken: &[usize],
    quantity: &Quantity,
    points: &mut [Point],
) -> HashMap<usize, usize> {
    let mut flagged = HashMap::new();
    let readings = Vec::from_iter(sheet.columns_but(taken).filter(|&column| has_readings(sheet, column)));
    // Whole numbers may as well be the codes of good rows.
    let may_be_codes = |column| sheet.cells(column).all(|cell| !numbers::is_number(cell) || !cell.contains(['.', ',']));
    for column in sheet.columns_but(taken).filter(|&column| !readings.contains(&column) || may_be_codes(column)) {
        let others = Vec::from_iter(readings.iter().copied().filter(|&other| other != column));
        let heading = &sheet.headings[column];
        let label = Label::read(heading);
        let is_flags = is_about_values(heading) && label.has(FLAGS);
        if headings::names_another(heading, quantity)
            || (!is_flags && headings::names_a_measure(heading))
            || is_of_another(sheet, column, taken[taken.len() - 1], &others)
        {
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
        let says_zero = |text: &str| is_among(text, DRY) || is_among(text, IDLE) && !label.has(INSTRUMENTS);
        for (row, (cell, point)) in sheet.cells(column).zip(&mut *points).enumerate() {
            let is_filler = is_flags && !quantity.is_rain() && midst.contains(&row) && !of_readings.contains(cell);
            if void.contains(cell) || (is_filler && !says_zero(&words(cell).concat())) {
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
