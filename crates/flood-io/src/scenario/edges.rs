//! Stretches of the grid's edges, and lines across its cells.

use toml::Spanned;

use super::document::{BoundaryKeys, Document, Line};
use super::{Boundary, Scenario};
use crate::{Cell, Edge, Grid, Result, Window};

impl Scenario {
    pub(super) fn read_boundaries(&mut self, document: &Document, boundaries: &[BoundaryKeys]) -> Result<()> {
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
