//! Which side of each weir a point is on.
//!
//! A cell is wholly on the side of its centre, so the cell that holds a point near a weir may be on the other side.

use super::Scenario;
use super::lines::plane::{Point, Segments, between, crossing, distance, foot, nearest};
use crate::{Cell, Grid};

/// How many cells from its own a point may be moved.
pub(super) const REACH: usize = 2;
/// A point within this share of a cell of a line is on it.
const ON_LINE: f64 = 1e-4;

/// The weirs' lines, in cells.
#[derive(Clone, Default)]
pub(super) struct Sides {
    /// Each weir, as messages name it.
    pub names: Vec<String>,
    /// The two ends of each, before they were tied to any bank.
    pub ends: Vec<[Point; 2]>,
    pub segments: Segments,
}

impl Sides {
    pub fn add(&mut self, grid: &Grid, what: &str, line: &[Point]) {
        self.segments.add(self.names.len(), line);
        // An end that is past the outermost centres leaves no face open, so there is no way round it.
        for end in [line[0], line[line.len() - 1]].into_iter().filter(|_| line[0] != line[line.len() - 1]) {
            for (axis, cells) in [grid.cols as f64, grid.rows as f64].into_iter().enumerate() {
                if !(0.5..cells - 0.5).contains(&end[axis]) {
                    let mut beyond = end;
                    beyond[axis] = if end[axis] < 0.5 { -1.0 } else { cells + 1.0 };
                    self.segments.add(self.names.len(), &[end, beyond]);
                }
            }
        }
        self.names.push(what.to_owned());
    }

    /// See [`Scenario::cell_for`]. The point is in cells, and a `preferred` cell counts if no weir hides it.
    fn cell_for(&self, grid: &Grid, point: Point, preferred: Option<Cell>) -> Result<Cell, String> {
        let (own, near) = (grid.cell_holding(point), self.segments.near(point));
        if let Some(under) = near.iter().find(|segment| distance(foot(segment.ends, point), point) < ON_LINE) {
            return Err(format!("is on the line of {}. Move it to the side that you mean", self.names[under.line]));
        }
        let centre = |cell: Cell| [cell.col as f64 + 0.5, cell.row as f64 + 0.5];
        let hider = |cell| near.iter().find(|segment| crossing([point, centre(cell)], segment.ends).is_some());
        if let Some(cell) = preferred.filter(|&cell| hider(cell).is_none()) {
            return Ok(cell);
        }
        let Some(weir) = hider(own).map(|segment| &self.names[segment.line]) else { return Ok(own) };
        let around = |at: usize, count: usize| at.saturating_sub(REACH)..count.min(at + REACH + 1);
        let cells =
            around(own.row, grid.rows).flat_map(|row| around(own.col, grid.cols).map(move |col| Cell { row, col }));
        let seen = cells.filter(|&cell| hider(cell).is_none()).map(|cell| (centre(cell), cell));
        let cell = nearest(seen, point).map(|(_, cell)| cell);
        cell.ok_or_else(|| format!("has no cell near it on its own side of {weir}. Move it, or use smaller cells"))
    }
}

/// A part of a line that is in one cell, and that no weir crosses.
#[derive(Clone, Copy)]
pub(super) struct Part {
    pub middle: [f64; 2],
    pub length_m: f64,
}

impl Scenario {
    /// Whether a weir of the scenario's file crosses the straight way between two points, which are in cells from the
    /// grid's north-west corner.
    pub fn has_weir_between(&self, path @ [from, to]: [[f64; 2]; 2]) -> bool {
        let steps = distance(from, to).ceil().max(1.0);
        let near = |step: usize| self.sides.segments.near(between(from, to, step as f64 / steps));
        (0..steps as usize).flat_map(near).any(|segment| crossing(path, segment.ends).is_some())
    }

    /// The cell for a point of the map, on the point's own side of every weir that the scenario's file has: the cell that
    /// holds it or, if a weir parts it from that cell's centre, the nearest whose centre no weir hides.
    ///
    /// The error is the rest of a sentence that starts by naming the point, such as "is outside the terrain".
    pub fn cell_for(&self, [x, y]: [f64; 2]) -> Result<Cell, String> {
        let grid = self.terrain.grid();
        grid.cell_at(x, y).ok_or("is outside the terrain")?;
        let behind = self.subgrid.as_ref().map(|subgrid| subgrid.cell_behind_bank([x, y])).transpose();
        let behind = behind.map_err(|error| format!("is on ground that can't be read: {error}"))?;
        self.sides.cell_for(grid, grid.in_cells([x, y]), behind.flatten())
    }

    /// The same on the grid of the maps, for a point that is in its `pixels`. It has none if its side is in doubt.
    pub(super) fn pixel_for(&self, pixels: &Grid, point: Point) -> Option<Cell> {
        let (own, side) = (pixels.cell_holding(point), self.subgrid.as_ref().map_or(1, |subgrid| subgrid.side));
        if self.sides.names.is_empty() {
            return Some(own);
        }
        let cell = self.sides.cell_for(self.terrain.grid(), point.map(|at| at / side as f64), None).ok()?;
        let nearest = |pixel: usize, cell: usize| pixel.clamp(cell * side, cell * side + side - 1);
        Some(Cell { row: nearest(own.row, cell.row), col: nearest(own.col, cell.col) })
    }

    /// The cells for a line of the map, in its order, each with a part of the line that it stands for. An end that
    /// is less than a cell beyond a weir is left off. The error is as for [`Scenario::cell_for`].
    pub(super) fn cells_for(&self, line: &[[f64; 2]]) -> Result<Vec<(Cell, Part)>, String> {
        let (grid, side) = (self.terrain.grid(), self.subgrid.as_ref().map_or(1.0, |subgrid| subgrid.side as f64));
        // The stretches between weirs, each with the weir that it starts at and where.
        let mut stretches = vec![(Vec::new(), None)];
        for &[from, to] in line.array_windows() {
            let path = [from, to].map(|end| grid.in_cells(end));
            let cuts = (0..2).flat_map(|axis| cuts(side * path[0][axis], side * path[1][axis]));
            let mut marks: Vec<(f64, Option<usize>)> = cuts.chain([0.0, 1.0]).map(|share| (share, None)).collect();
            for mark in 0..marks.len() {
                let near = self.sides.segments.near(between(path[0], path[1], marks[mark].0));
                marks.extend(near.iter().filter_map(|weir| Some((crossing(path, weir.ends)?, Some(weir.line)))));
            }
            marks.sort_by(|a, b| a.0.total_cmp(&b.0));
            for &[(start, weir), (end, _)] in marks.array_windows() {
                stretches.extend(weir.map(|weir| (Vec::new(), Some((weir, between(path[0], path[1], start))))));
                let length_m = (end - start) * (distance(from, to) * grid.unit_m);
                // A line through a corner, or up to a weir, leaves slivers.
                if length_m > 10.0 * ON_LINE * grid.cell_m() {
                    let last = stretches.len() - 1;
                    stretches[last].0.push(Part { middle: between(from, to, 0.5 * (start + end)), length_m });
                }
            }
        }
        stretches.retain(|(parts, _)| !parts.is_empty());
        let length_m = |(parts, _): &(Vec<Part>, _)| parts.iter().map(|part| part.length_m).sum::<f64>();
        let stub_m = stretches.iter().map(length_m).fold(0.0, f64::max).min(grid.cell_m());
        for _ in 0..2 {
            stretches.pop_if(|stretch| length_m(stretch) < stub_m);
            stretches.reverse();
        }
        if let Some(&(_, Some((weir, at)))) = stretches.get(1) {
            let fix = "End it there. For water on both sides, give each side an inflow of its own";
            return Err(format!("crosses {} at {}. {fix}", self.sides.names[weir], grid.place(at)));
        }
        let (parts, _) = stretches.first().ok_or("has a `line` of no length. Give two points or more")?;
        parts.iter().map(|part| Ok((self.cell_for(part.middle)?, *part))).collect()
    }
}

/// How far along the way from one number to another each whole number between them is.
fn cuts(from: f64, to: f64) -> impl Iterator<Item = f64> {
    (from.min(to).floor() as i64 + 1..from.max(to).ceil() as i64).map(move |cut| (cut as f64 - from) / (to - from))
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
                scenario.sides.add(&grid, "the ring", &grid.laid(&ring));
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
