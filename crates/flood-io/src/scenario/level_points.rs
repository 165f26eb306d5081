//! A `[[level]]` that varies along its stretch.

use serde::Deserialize;
use toml::{Spanned, Value};

use super::LevelBoundary;
use super::inputs::Inputs;
use super::lines::plane::{distance, foot};
use crate::table::LEVEL;
use crate::{Cell, Grid, Result, Series};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct PointKeys {
    x: f64,
    y: f64,
    level_m: Spanned<Value>,
}

/// A place whose level is given.
#[derive(Debug, Clone)]
pub struct LevelPoint {
    /// In cells east and south of the grid's north-west corner. It may be off the grid.
    pub place: [f64; 2],
    /// The water's height there.
    pub level_m: Series,
}

impl LevelBoundary {
    /// The series of the point at a place, or else the only one.
    pub fn series(&self, place: usize) -> &Series {
        self.points.get(place).map_or(&self.level_m, |point| &point.level_m)
    }

    /// The places of the two series that a cell lies between, and the second one's share. That goes by the nearest place
    /// on the line through the points.
    pub fn between(&self, cell: Cell) -> ([usize; 2], f64) {
        let centre = [cell.col as f64 + 0.5, cell.row as f64 + 0.5];
        let on_each = self.points.array_windows().enumerate().map(|(first, [from, to])| {
            let foot = foot([from.place, to.place], centre);
            (distance(foot, centre), ([first, first + 1], distance(from.place, foot) / distance(from.place, to.place)))
        });
        on_each.min_by(|a, b| a.0.total_cmp(&b.0)).map_or(([0; 2], 0.0), |(_, between)| between)
    }
}

/// The points of a table, and the highest of their levels at each of their times.
pub(super) fn read(
    inputs: &mut Inputs,
    grid: &Grid,
    keys: &Spanned<Vec<PointKeys>>,
) -> Result<(Vec<LevelPoint>, Series)> {
    let document = inputs.document;
    let point = |it: &PointKeys| {
        Ok(LevelPoint { place: grid.in_cells([it.x, it.y]), level_m: inputs.series(&it.level_m, &LEVEL)? })
    };
    let points: Vec<LevelPoint> = keys.get_ref().iter().map(point).collect::<Result<_>>()?;
    if points.len() < 2 || !points.array_windows().all(|[a, b]| distance(a.place, b.place) >= 1.0) {
        return Err(
            document.error(keys, "`points` takes two or more, in order along the shore and at least a cell apart")
        );
    }
    let (middle, across) = ([grid.cols as f64 / 2.0, grid.rows as f64 / 2.0], (grid.rows + grid.cols) as f64);
    if !points.array_windows().any(|[a, b]| distance(foot([a.place, b.place], middle), middle) <= 10.0 * across) {
        let what = format_args!(
            "the `points` are far from the terrain, which spans {}. Give them in its coordinates",
            grid.extent()
        );
        return Err(document.error(keys, what));
    }
    let mut times_s = Vec::from_iter(points.iter().flat_map(|point| point.level_m.points()).map(|it| it.0));
    times_s.sort_by(f64::total_cmp);
    times_s.dedup();
    let highest = |time_s: f64| (time_s, points.iter().map(|it| it.level_m.at(time_s)).fold(f64::MIN, f64::max));
    let highest = Series::new(times_s.into_iter().map(highest).collect());
    Ok((points, highest))
}
