//! How well a run's readings fit what was observed.

use super::tables::{Readings, Rows};
use crate::Series;

/// The headings of `fit.csv` after the name. Errors are the run's less what was observed.
const HEADINGS: [&str; 6] = ["observations", "peak_error", "peak_time_error_s", "mean_error", "rmse", "nse"];

/// What was observed at a gauge or a section.
#[derive(Clone)]
pub struct Observed {
    /// The table that has its readings.
    pub file: &'static str,
    /// Their column's heading.
    pub name: String,
    /// It may have gaps.
    pub series: Series,
    /// It is only the greatest value, with no time, as a flood mark is.
    pub is_a_peak: bool,
}

impl Observed {
    /// The rows of `fit.csv`, given the run's tables.
    pub fn fit(all: &[Observed], tables: &[(String, Readings)]) -> Rows {
        let row = |Observed { file, name, series, is_a_peak }: &Observed| {
            let (_, table) = tables.iter().find(|(own, _)| own == file).expect("its table has been made");
            let column = table.names.iter().position(|own| own == name).expect("it has a column");
            let values = table.values[column * table.times_s.len()..].iter().map(|&value| f64::from(value));
            let read = table.times_s.iter().copied().zip(values).filter(|(_, value)| !value.is_nan());
            let figures = match is_a_peak {
                true => {
                    let error = read.fold(f64::NAN, |most, (_, value)| most.max(value)) - series.at(0.0);
                    [1.0, error, f64::NAN, f64::NAN, f64::NAN, f64::NAN]
                }
                false => figures(&Vec::from_iter(read), series.points()),
            };
            (name.clone(), figures.map(|it| it as f32).to_vec())
        };
        Rows { headings: &HEADINGS, rows: all.iter().map(row).collect() }
    }
}

/// Compares the observations that lie among the readings with those, which are linear in between.
fn figures(read: &[(f64, f64)], observed: &[(f64, f64)]) -> [f64; HEADINGS.len()] {
    let within = |all: &[(f64, f64)], span: &[(f64, f64)]| {
        let is_within =
            |it: &&(f64, f64)| span.first().zip(span.last()).is_some_and(|(a, b)| (a.0..=b.0).contains(&it.0));
        Vec::from_iter(all.iter().filter(is_within).copied())
    };
    let observed = within(observed, read);
    if observed.is_empty() {
        return [0.0, f64::NAN, f64::NAN, f64::NAN, f64::NAN, f64::NAN];
    }
    let (count, series) = (observed.len() as f64, Series::new(read.to_vec()));
    let errors = || observed.iter().map(|&(time_s, value)| series.at(time_s) - value);
    let (squares, mean) =
        (errors().map(|it| it * it).sum::<f64>(), observed.iter().map(|it| it.1).sum::<f64>() / count);
    let spread: f64 = observed.iter().map(|it| (it.1 - mean) * (it.1 - mean)).sum();
    let peak = |points: &[(f64, f64)]| points.iter().fold(points[0], |most, &it| if it.1 > most.1 { it } else { most });
    let [first, last] = [0, observed.len() - 1].map(|at| (observed[at].0, series.at(observed[at].0)));
    let (ours, theirs) = (peak(&[vec![first], within(read, &observed), vec![last]].concat()), peak(&observed));
    let varies = observed.iter().any(|it| it.1 != observed[0].1);
    let efficiency = if varies { 1.0 - squares / spread } else { f64::NAN };
    [count, ours.1 - theirs.1, ours.0 - theirs.0, errors().sum::<f64>() / count, (squares / count).sqrt(), efficiency]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_time_that_both_cover_counts() {
        let read = [(0.0, 9.0), (10.0, 1.0), (20.0, 4.0), (30.0, 2.0)];
        let observed = [(10.0, 1.0), (15.0, 3.0), (25.0, 5.0), (99.0, 50.0)];
        assert_eq!(figures(&read, &observed), [3.0, -1.0, -5.0, -2.5 / 3.0, (4.25_f64 / 3.0).sqrt(), 1.0 - 4.25 / 8.0]);
        assert_eq!(figures(&read, &observed[3..])[0], 0.0);
        assert!(figures(&read, &observed[..1])[5].is_nan());
    }
}
