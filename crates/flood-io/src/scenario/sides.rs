//! Which side of each weir a point is on.
//!
//! A cell is wholly on the side of its centre, so the cell that holds a point near a weir may be on the other side.

use std::collections::{BTreeSet, HashMap};

use super::Scenario;
use super::lines::{distance, nearest};
use crate::{Cell, Grid};

/// How many cells from its own a point may be moved.
const REACH: usize = 2;
/// The side, in cells, of the squares by which segments are found. It exceeds the reach by more than a cell.
const SQUARE: f64 = 4.0;
/// A point within this share of a cell of a line is on it.
const ON_LINE: f64 = 1e-4;

/// The weirs' lines, as [`Grid::laid`] gives them.
#[derive(Clone, Default)]
pub(super) struct Sides {
    /// Each weir, as messages name it.
    names: Vec<String>,
    /// Each with its weir's place among those.
    segments: Vec<([[f64; 2]; 2], usize)>,
    by_square: HashMap<[i64; 2], Vec<usize>>,
}

impl Sides {
    pub fn add(&mut self, grid: &Grid, what: &str, line: &[[f64; 2]]) {
        let line = grid.laid(line);
        let mut segments: Vec<_> = line.array_windows().copied().collect();
        // An end that is past the outermost centres leaves no face open, so there is no way round it.
        for end in [line[0], line[line.len() - 1]].into_iter().filter(|_| line[0] != line[line.len() - 1]) {
            for (axis, cells) in [grid.cols as f64, grid.rows as f64].into_iter().enumerate() {
                if !(0.5..cells - 0.5).contains(&end[axis]) {
                    let mut beyond = end;
                    beyond[axis] = if end[axis] < 0.5 { -1.0 } else { cells + 1.0 };
                    segments.push([end, beyond]);
                }
            }
        }
        for [from, to] in segments {
            let steps = distance(from, to).ceil();
            let squares = (0..=steps as usize).map(|step| square(between(from, to, step as f64 / steps)));
            for square in BTreeSet::from_iter(squares) {
                self.by_square.entry(square).or_default().push(self.segments.len());
            }
            self.segments.push(([from, to], self.names.len()));
        }
        self.names.push(what.to_owned());
    }

    /// At least those segments that come within the reach of a point, in their order, each with its weir's name.
    fn near(&self, point: [f64; 2]) -> Vec<([[f64; 2]; 2], &str)> {
        let [col, row] = square(point);
        let squares = (col - 1..=col + 1).flat_map(|col| (row - 1..=row + 1).map(move |row| [col, row]));
        let places = BTreeSet::from_iter(squares.filter_map(|square| self.by_square.get(&square)).flatten());
        places.into_iter().map(|&place| (self.segments[place].0, self.names[self.segments[place].1].as_str())).collect()
    }
}

impl Scenario {
    /// The cell for a point of the map, on the point's own side of every weir that the scenario's file has: the cell that
    /// holds it or, if a weir parts it from that cell's centre, the nearest whose centre no weir hides.
    ///
    /// The error is the rest of a sentence that starts by naming the point, such as "is outside the terrain".
    pub fn cell_for(&self, [x, y]: [f64; 2]) -> Result<Cell, String> {
        let grid = self.terrain.grid();
        let own = grid.cell_at(x, y).ok_or("is outside the terrain")?;
        let point = grid.in_cells([x, y]);
        let near = self.sides.near(point);
        if let Some((_, weir)) = near.iter().find(|(segment, _)| nearest(segment, point).1 < ON_LINE) {
            return Err(format!("is on the line of {weir}. Move it to the side that you mean"));
        }
        let centre = |cell: &Cell| [cell.col as f64 + 0.5, cell.row as f64 + 0.5];
        let hider = |cell: &Cell| near.iter().find(|(segment, _)| crossing([point, centre(cell)], *segment).is_some());
        let Some((_, weir)) = hider(&own) else { return Ok(own) };
        let around = |at: usize, count: usize| at.saturating_sub(REACH)..count.min(at + REACH + 1);
        around(own.row, grid.rows)
            .flat_map(|row| around(own.col, grid.cols).map(move |col| Cell { row, col }))
            .filter(|cell| hider(cell).is_none())
            .min_by(|a, b| distance(point, centre(a)).total_cmp(&distance(point, centre(b))))
            .ok_or_else(|| format!("has no cell near it on its own side of {weir}. Move it, or use smaller cells"))
    }
}

fn square(point: [f64; 2]) -> [i64; 2] {
    point.map(|at| (at / SQUARE).floor() as i64)
}

fn between(from: [f64; 2], to: [f64; 2], share: f64) -> [f64; 2] {
    [0, 1].map(|axis| from[axis] + share * (to[axis] - from[axis]))
}

/// The share of the way along a path at which a segment crosses or touches it.
fn crossing(path: [[f64; 2]; 2], segment: [[f64; 2]; 2]) -> Option<f64> {
    let aside = |[[x0, y0], [x1, y1]]: [[f64; 2]; 2], [x, y]: [f64; 2]| (x1 - x0) * (y - y0) - (y1 - y0) * (x - x0);
    let ([from, to], [first, last]) = (path.map(|end| aside(segment, end)), segment.map(|end| aside(path, end)));
    (from != to && from * to <= 0.0 && first * last <= 0.0).then(|| from / (from - to))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Raster;

    /// Whether an odd number of a ring's faces lie between a cell and the west edge.
    fn is_ringed(grid: &Grid, ring: &[[f64; 2]], cell: Cell) -> bool {
        let faces = grid.faces_along(ring).into_iter();
        faces.filter(|face| !face.is_south && face.row == cell.row as isize && face.col < cell.col as isize).count() % 2
            == 1
    }

    #[test]
    fn a_points_cell_is_inside_a_rings_faces_if_the_point_is_inside_the_ring() {
        let grid = Grid::new(20, 20, 10.0);
        // The first two pass through centres.
        for (along, across) in [(60.0, 0.0), (40.0, 40.0), (52.0, 17.0), (-23.0, 48.0)] {
            let place = |u: f64, v: f64| [105.0 + u * along - v * across, 105.0 + u * across + v * along];
            let mut ring = [place(-1.0, -1.0), place(1.0, -1.0), place(1.0, 1.0), place(-1.0, 1.0), place(-1.0, -1.0)];
            for _ in 0..2 {
                ring.reverse();
                let mut scenario = Scenario::new(Raster::from_fn(grid, |_| 0.0), 1.0);
                scenario.sides.add(&grid, "the ring", &ring);
                let steps = || (-37..=37).map(|step| f64::from(step) * 0.0301);
                for (u, v) in steps().flat_map(|u| steps().map(move |v| (u, v))) {
                    let cell = scenario.cell_for(place(u, v)).unwrap();
                    assert_eq!(is_ringed(&grid, &ring, cell), u.abs().max(v.abs()) < 1.0, "{:?}", place(u, v));
                }
                assert!(scenario.cell_for(place(1.0, 0.3)).unwrap_err().contains("on the line of the ring"));
            }
        }
    }
}
