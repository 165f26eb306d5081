//! Which column holds the time. Every other column that may hold it must say the same, or the scenario must choose.

use super::dates::{self, Written};
use super::headings::{self, elapsed, names_time};
use super::sheet::Sheet;
use super::zones::is_zones;
use super::{Request, Run, choice, numbers};
use crate::units::Label;
use crate::words::{is_among, words};

/// Headings of the parts of a day's date.
const DAY_PARTS: &str = "year years yr yyyy yy month months mon mo dd doy jday julian julianday dayofyear dayofmonth \
                         jahr monat tag année annee mois jour año ano mes día dia";
/// Words in the headings of other numbers that may tell a row's time.
const OTHER_TIMES: &str = "time zeit lead elapsed hour hh hhmm hhmmss hrmn clock minute uhrzeit stunde heure hora";

/// The column of times, or a date's parts. Otherwise, why they are not certain.
pub(super) fn choose(sheet: &Sheet, request: &Request, run: &Run) -> Result<Vec<usize>, String> {
    let those = |fits: &dyn Fn(usize) -> bool| Vec::from_iter(sheet.columns().filter(|&column| fits(column)));
    let heading = |column: usize| &*sheet.headings[column];
    let dated = those(&|column| sheet.is_date(sheet.sample(column)) || is_compact_date(sheet, column));
    let is_in_digits = |column| {
        let is_headed = is_among(&words(heading(column)).concat(), "time hhmm");
        is_headed && dated.len() == 1 && sheet.cells(column).all(|cell| dates::with_colon(cell).is_some())
    };
    let clocks = those(&|column| !dated.contains(&column) && (is_clock(sheet.sample(column)) || is_in_digits(column)));
    let is_other = |column| !dated.contains(&column) && !clocks.contains(&column) && !is_zones(sheet, column);
    let mut counted = those(&|column| is_other(column) && names_time(heading(column), sheet.sample(column)));
    // Beside a column that surely tells the time, `H` is a level, `T` a temperature and `min` a least value.
    let is_terse = |column: usize| is_among(&words(heading(column)).concat(), "h d s t min");
    let repeats = |column| sheet.cells(column).zip(sheet.cells(column).skip(1)).any(|(a, b)| a == b);
    let is_told = !clocks.is_empty()
        || counted.iter().any(|&column| !is_terse(column) && !repeats(column))
        || dated.iter().any(|&column| sheet.sample(column).contains(':'));
    counted.retain(|&column| !is_told || !is_terse(column));
    // `y` is more often a coordinate or a value.
    let is_headed = |column, list| is_among(&words(heading(column)).concat(), list);
    let has_year = |column| is_headed(column, "y") && sheet.columns().any(|other| is_headed(other, "m d day"));
    // A whole date leaves nothing for a year or a month to add.
    let rivals = those(&|column| {
        let label = Label::read(heading(column));
        let is_part = dated.is_empty() && (is_headed(column, DAY_PARTS) || has_year(column));
        let is_time = label.has(OTHER_TIMES) && label.units.is_empty() && !label.has("series zone step");
        let is_time = is_time && sheet.sample(column).starts_with(|c: char| c.is_ascii_digit());
        is_other(column) && !counted.contains(&column) && (is_part || is_time)
    });
    let chosen = match (&dated[..], &clocks[..], &counted[..]) {
        ([], [], []) => return first(sheet, request, &rivals),
        _ if !rivals.is_empty() => None,
        ([], [clock], []) => Some(vec![*clock]),
        ([day], [clock], []) if sheet.cells(*day).all(|cell| dates::day_alone(cell).is_some()) => {
            Some(vec![*day, *clock])
        }
        (_, _, []) => fullest(sheet, &[&dated[..], &clocks].concat()).map(|column| vec![column]),
        ([], [], _) => finest(sheet, &counted).map(|column| vec![column]),
        // With no `start`, a scenario counts in elapsed times.
        _ if run.start.is_none() && !counted.iter().any(|&column| headings::may_be_part_of_a_date(heading(column))) => {
            finest(sheet, &counted).map(|column| vec![column])
        }
        _ => None,
    };
    chosen.ok_or_else(|| {
        in_doubt(sheet, those(&|column| [&dated, &clocks, &counted, &rivals].iter().any(|kind| kind.contains(&column))))
    })
}

fn in_doubt(sheet: &Sheet, columns: Vec<usize>) -> String {
    format!(
        "can't tell which column holds the time, of {}. Name it as `time_column`, or list a date's parts there and give \
         their `time_format`, as in time_column = [\"Year\", \"Month\", \"Day\"], time_format = \"%Y %m %d\"",
        sheet.list(columns)
    )
}

/// The first column, where no heading names the time and no other column could hold it.
fn first(sheet: &Sheet, request: &Request, rivals: &[usize]) -> Result<Vec<usize>, String> {
    let values = request.column.as_ref().and_then(|wanted| choice::find(sheet, wanted).ok());
    let rises = |column: usize| {
        let times: Option<Vec<f64>> = sheet.cells(column).map(numbers::either).collect();
        times.is_some_and(|times| times.is_sorted() && times[0] < times[times.len() - 1])
    };
    let is_rival = |&column: &usize| {
        let may_be_values = sheet.headings.len() == 2 || values == Some(column);
        rivals.contains(&column)
            || (!may_be_values && !headings::names_a_measure(&sheet.headings[column]) && rises(column))
    };
    if headings::names_a_measure(&sheet.headings[0]) || sheet.columns().skip(1).any(|column| is_rival(&column)) {
        return Err(in_doubt(sheet, sheet.columns().collect()));
    }
    match sheet.headings.iter().all(String::is_empty) || request.time_unit.is_some() {
        true => Ok(vec![0]),
        false => Err("no column is headed as a time. Name it as `time_column`, and give its `time_unit`".to_owned()),
    }
}

/// The column of which all the others repeat a part.
fn fullest(sheet: &Sheet, columns: &[usize]) -> Option<usize> {
    let has_all = |&column: &usize| {
        sheet.rows.iter().all(|row| columns.iter().all(|&other| row.cell(column).contains(row.cell(other))))
    };
    columns.iter().copied().find(has_all)
}

/// The column in the smallest unit, if the others give the same times to a tenth of their own.
fn finest(sheet: &Sheet, columns: &[usize]) -> Option<usize> {
    if let [column] = columns {
        return Some(*column);
    }
    let with_unit = |&column: &usize| Some((column, elapsed(&sheet.headings[column])??));
    let units: Vec<(usize, f64)> = columns.iter().map(with_unit).collect::<Option<_>>()?;
    let (column, unit_s) = units.iter().copied().min_by(|a, b| a.1.total_cmp(&b.1))?;
    let agrees = |&(other, its_unit_s): &(usize, f64)| {
        sheet.cells(column).zip(sheet.cells(other)).all(|(ours, theirs)| {
            let times = numbers::either(ours).zip(numbers::either(theirs));
            times.is_some_and(|(ours, theirs)| (ours * unit_s / its_unit_s - theirs).abs() < 0.1)
        })
    };
    units.iter().all(agrees).then_some(column)
}

fn is_clock(cell: &str) -> bool {
    dates::clock_s(cell.trim_end_matches([' ', 'A', 'P', 'M', 'a', 'p', 'm', 'Z'])).is_some()
}

/// Whether a column is headed as dates, and has such as `20240501`.
pub(super) fn is_compact_date(sheet: &Sheet, column: usize) -> bool {
    Label::read(&sheet.headings[column]).has(headings::DAY_WORDS)
        && Written::read_compact(sheet.sample(column)).is_some()
}

/// The column that says AM or PM, if one does.
pub(super) fn half_of_day(sheet: &Sheet) -> Option<usize> {
    sheet.columns().find(|&column| is_among(&words(sheet.sample(column)).concat(), "am pm"))
}
