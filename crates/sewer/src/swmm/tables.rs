//! Curves, time series and patterns. Each is read when something uses it, since the others may be of rain or pollutants.

use std::collections::HashMap;

use super::text::{Names, Row};
use super::{Reader, Result};
use crate::curve::Curve;
use crate::network::{Cycle, Pattern, Series};

/// The rows of each name in a section.
#[derive(Default)]
struct Groups<'a> {
    names: Names,
    rows: Vec<Vec<&'a Row<'a>>>,
    /// The places in the network of those that have been read.
    places: HashMap<usize, usize>,
}

pub struct Tables<'a> {
    curves: Groups<'a>,
    series: Groups<'a>,
    patterns: Groups<'a>,
}

impl<'a> Tables<'a> {
    /// From the rows of the curves, the series and the patterns.
    pub fn new(sections: [&'a [Row<'a>]; 3]) -> Self {
        let [curves, series, patterns] = sections.map(|rows| {
            let mut groups = Groups::default();
            for row in rows {
                let number = groups.names.number(row);
                groups.rows.resize(groups.rows.len().max(number + 1), Vec::new());
                groups.rows[number].push(row);
            }
            groups
        });
        Self { curves, series, patterns }
    }
}

fn push(points: &mut Vec<(f64, f64)>, point: (f64, f64), row: &Row<'_>) -> Result<()> {
    if points.last().is_some_and(|last| point.0 < last.0) {
        return row.fault("goes backwards here. Put its points in order");
    }
    points.push(point);
    Ok(())
}

impl Reader<'_> {
    /// The curve that a row names, in the file's units, and the place of its kind among those that suit.
    pub(super) fn curve(&self, user: &Row<'_>, at: usize, kinds: &[&str]) -> Result<(Curve, usize)> {
        let (rows, mut points) =
            (&self.tables.curves.rows[self.tables.curves.names.find(user, at, "curve")?], Vec::new());
        let kind = rows[0].word(1, "kind")?;
        let Some(place) = kinds.iter().position(|it| it.eq_ignore_ascii_case(kind)) else {
            return user.fault(format_args!(
                "needs a curve of the kind {}, and {:?} is `{kind}`",
                kinds.join(" or "),
                rows[0].name()
            ));
        };
        for row in rows {
            let first = 1 + usize::from(row.given(1).is_some_and(|word| word.eq_ignore_ascii_case(kind)));
            for at in (first..row.words.len()).step_by(2) {
                let y = row.number(at + 1, "second value")?;
                if kinds == ["TIDAL"] {
                    row.height_m(at + 1, "level", self.options.m)?;
                } else {
                    row.amount(at + 1, "second value", 0.0)?;
                }
                push(&mut points, (row.number(at, "first value")?, y), row)?;
            }
        }
        if points.is_empty() { rows[0].fault("has no points") } else { Ok((Curve(points), place)) }
    }

    /// The place in the network of the series that a row names.
    pub(super) fn series(&mut self, user: &Row<'_>, at: usize) -> Result<usize> {
        let (groups, all) = (&mut self.tables.series, &mut self.network.series);
        let number = groups.names.find(user, at, "time series")?;
        if let Some(&place) = groups.places.get(&number) {
            return Ok(place);
        }
        let (rows, mut points, mut day_s) = (&groups.rows[number], Vec::new(), 0.0);
        let (mut lines, mut is_dated) = (Vec::new(), false);
        for row in rows {
            if row.word(1, "time")?.eq_ignore_ascii_case("FILE") {
                return row.lacking("its points in another file", "Put them in [TIMESERIES]");
            }
            let mut at = 1;
            while at < row.words.len() {
                if row.words[at].matches(['/', '-']).count() == 2 {
                    day_s = jiff::civil::DateTime::from(row.date(at)?).duration_since(self.options.start).as_secs_f64();
                    (at, is_dated) = (at + 1, true);
                }
                push(&mut points, (day_s + row.seconds(at)?, row.number(at + 1, "value")?), row)?;
                lines.push(row.line);
                at += 2;
            }
        }
        if points.len() > 1 && points[points.len() - 1].0 <= 0.0 {
            return rows[0]
                .fault(format_args!("ends before the file's START_DATE and START_TIME, {}", self.options.start));
        }
        groups.places.insert(number, all.len());
        let name = rows[0].name().to_owned();
        all.push(Series { name, lines, is_dated, stage_m: None, inflow_m3_s: None, curve: Curve(points) });
        Ok(all.len() - 1)
    }

    /// Likewise of a pattern.
    pub(super) fn pattern(&mut self, user: &Row<'_>, at: usize) -> Result<usize> {
        let (groups, all) = (&mut self.tables.patterns, &mut self.network.patterns);
        let number = groups.names.find(user, at, "pattern")?;
        if let Some(&place) = groups.places.get(&number) {
            return Ok(place);
        }
        let cycles = [
            ("MONTHLY", (Cycle::Monthly, 12)),
            ("DAILY", (Cycle::Daily, 7)),
            ("HOURLY", (Cycle::Hourly, 24)),
            ("WEEKEND", (Cycle::Weekend, 24)),
        ];
        let (rows, mut factors) = (&groups.rows[number], Vec::new());
        let (cycle, count) = rows[0].choice(1, "kind", &cycles)?;
        for (place, row) in rows.iter().enumerate() {
            for at in if place == 0 { 2 } else { 1 }..row.words.len() {
                factors.push(row.number(at, "factor").and(row.within(at, "factor", 1.0, -1e6..=1e6))?);
            }
        }
        if factors.len() > count {
            return rows[0].fault(format_args!("has {} factors, and its kind takes {count}", factors.len()));
        }
        factors.resize(count, 1.0);
        groups.places.insert(number, all.len());
        all.push(Pattern { cycle, factors });
        Ok(all.len() - 1)
    }
}
