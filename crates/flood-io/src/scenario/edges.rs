//! Stretches of the grid's edges, and lines across its cells.

use serde::Deserialize;
use toml::{Spanned, Value};

use super::Scenario;
use super::document::{Document, Keys, Line};
use super::inputs::Inputs;
use crate::table::LEVEL;
use crate::{Cell, Edge, Grid, Result, Series, Window};

/// What water does at the edges of the grid and of nodata.
#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Edges {
    /// It flows out.
    Free,
    /// It meets a wall.
    Closed,
}

/// A stretch of the grid's edge that is free or closed, whatever the rest is.
#[derive(Debug, Clone)]
pub struct Boundary {
    /// The side of the grid.
    pub edge: Edge,
    /// The grid's outermost cells along the stretch: one row or one column.
    pub cells: Window,
    /// What water does there.
    pub kind: Edges,
}

/// A stretch of the grid's edge beyond which the water stands at a given level.
#[derive(Debug, Clone)]
pub struct LevelBoundary {
    /// The side of the grid.
    pub edge: Edge,
    /// The grid's outermost cells along the stretch: one row or one column.
    pub cells: Window,
    /// The water's height, on the terrain's datum.
    pub level_m: Series,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct BoundaryKeys {
    pub edge: Spanned<Edge>,
    pub from: Option<f64>,
    pub to: Option<f64>,
    pub kind: Edges,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct LevelKeys {
    pub edge: Spanned<Edge>,
    pub from: Option<f64>,
    pub to: Option<f64>,
    pub level_m: Spanned<Value>,
}

impl Scenario {
    pub(super) fn read_edges(&mut self, document: &Document, keys: &mut Keys, inputs: &mut Inputs) -> Result<()> {
        (self.edges, self.edges_are_stated) = (keys.edges.unwrap_or(self.edges), keys.edges.is_some());
        self.read_levels(document, &keys.level, inputs)?;
        self.read_boundaries(document, &keys.boundary)
    }

    fn read_levels(&mut self, document: &Document, levels: &[LevelKeys], inputs: &mut Inputs) -> Result<()> {
        let grid = self.terrain.grid();
        for level in levels {
            let (edge, earlier) = (*level.edge.get_ref(), self.levels.iter().map(|other| (other.edge, other.cells)));
            let cells = stretch(document, grid, &level.edge, [level.from, level.to], earlier)?;
            self.levels.push(LevelBoundary { edge, cells, level_m: inputs.series(&level.level_m, &LEVEL)? });
        }
        Ok(())
    }

    fn read_boundaries(&mut self, document: &Document, boundaries: &[BoundaryKeys]) -> Result<()> {
        for keys in boundaries {
            let earlier = self.boundaries.iter().map(|other| (other.edge, other.cells));
            let cells = stretch(document, self.terrain.grid(), &keys.edge, [keys.from, keys.to], earlier)?;
            self.boundaries.push(Boundary { edge: *keys.edge.get_ref(), cells, kind: keys.kind });
        }
        Ok(())
    }
}

/// An edge's outermost cells whose centres lie between `from` and `to`. They must not be in an `earlier` stretch.
pub(super) fn stretch(
    document: &Document,
    grid: &Grid,
    edge: &Spanned<Edge>,
    [from, to]: [Option<f64>; 2],
    mut earlier: impl Iterator<Item = (Edge, Window)>,
) -> Result<Window> {
    let (from, to) = (from.unwrap_or(f64::NEG_INFINITY), to.unwrap_or(f64::INFINITY));
    let inside = |at: f64| (from..=to).contains(&at) || (to..=from).contains(&at);
    let rows = || (0..grid.rows).filter(|&row| inside(grid.centre(Cell { row, col: 0 }).1));
    let cols = || (0..grid.cols).filter(|&col| inside(grid.centre(Cell { row: 0, col }).0));
    let cells = match edge.get_ref() {
        Edge::North => cols().next().map(|col| Window::new(0, col, 1, cols().count())),
        Edge::South => cols().next().map(|col| Window::new(grid.rows - 1, col, 1, cols().count())),
        Edge::West => rows().next().map(|row| Window::new(row, 0, rows().count(), 1)),
        Edge::East => rows().next().map(|row| Window::new(row, grid.cols - 1, rows().count(), 1)),
    };
    let Some(cells) = cells else {
        let along = "`from` and `to` are x on the north and south edges, and y on the others";
        let what = format!("this stretch has no cell. {along}. The terrain spans {}", grid.extent());
        return Err(document.error(edge, what));
    };
    if earlier.any(|(side, other)| side == *edge.get_ref() && other.overlap(cells).is_some()) {
        return Err(document.error(edge, "this stretch overlaps an earlier one. Part them with `from` and `to`"));
    }
    Ok(cells)
}

/// A line's points, which must be on the grid.
pub(super) fn points(document: &Document, grid: &Grid, what: &str, line: &Line) -> Result<Vec<[f64; 2]>> {
    let points: Vec<Vec<f64>> = line.get_ref().clone().try_into().map_err(|_| {
        document.error(
            line,
            format_args!("{what} needs a `line` of points, such as [[5, 20], [5, 100]], or a GeoJSON's path"),
        )
    })?;
    let points = points.iter().map(|point| match point[..] {
        [x, y] if grid.cell_at(x, y).is_some() => Ok([x, y]),
        [x, y] => Err(document.error(line, outside(grid, what, x, y))),
        _ => Err(document.error(line, format_args!("{what} has the point {point:?}. Write each as [x, y]"))),
    });
    points.collect()
}

/// The message for a point that is off the grid.
pub(super) fn outside(grid: &Grid, what: &str, x: f64, y: f64) -> String {
    let fix = if grid.cell_at(y, x).is_some() { "Swap x and y" } else { "Use its coordinate system" };
    format!("{what}, at x = {x}, y = {y}, is outside the terrain, which spans {}. {fix}", grid.extent())
}
