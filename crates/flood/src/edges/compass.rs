//! Directions on the grid, and what a scenario calls them.

use ledgerline_flood_io::{Cell, Edge};

/// The four edges, in the order of their numbers.
pub const ALL: [Edge; 4] = [Edge::North, Edge::South, Edge::West, Edge::East];

/// Cells east and south of the grid's north-west corner, or a step of so many.
pub type Point = glam::DVec2;

/// The step in rows and columns that leads out through an edge.
pub fn outward(edge: Edge) -> (isize, isize) {
    [(-1, 0), (1, 0), (0, -1), (0, 1)][edge as usize]
}

/// That step as a [`Point`].
pub fn heading(edge: Edge) -> Point {
    let (down, right) = outward(edge);
    Point::new(right as f64, down as f64)
}

/// Whether an edge runs along a row.
pub fn is_row(edge: Edge) -> bool {
    outward(edge).1 == 0
}

pub fn opposite(edge: Edge) -> Edge {
    ALL[edge as usize ^ 1]
}

pub fn clockwise(edge: Edge) -> Edge {
    [Edge::East, Edge::West, Edge::North, Edge::South][edge as usize]
}

/// An edge as a scenario names it.
pub fn name(edge: Edge) -> &'static str {
    ["north", "south", "west", "east"][edge as usize]
}

/// A cell's place along an edge: its column or its row.
pub fn place(edge: Edge, cell: Cell) -> usize {
    if is_row(edge) { cell.col } else { cell.row }
}

/// The cell some steps from another towards an edge. Past the north or the west edge it wraps, and is on no grid.
pub fn step(cell: Cell, edge: Edge, steps: isize) -> Cell {
    let (down, right) = outward(edge);
    Cell { row: cell.row.wrapping_add_signed(down * steps), col: cell.col.wrapping_add_signed(right * steps) }
}

pub fn centre(cell: Cell) -> Point {
    Point::new(cell.col as f64, cell.row as f64) + 0.5
}

/// The cell that has a point. Likewise, it may be on no grid.
pub fn cell_at(point: Point) -> Cell {
    Cell { row: point.y.floor() as isize as usize, col: point.x.floor() as isize as usize }
}

/// The middle of one of a cell's faces.
pub fn middle(cell: Cell, facing: Edge) -> Point {
    centre(cell) + heading(facing) / 2.0
}

/// Its ends, clockwise.
pub fn ends(cell: Cell, facing: Edge) -> [Point; 2] {
    [-0.5, 0.5].map(|half| middle(cell, facing) + half * heading(facing).perp())
}
