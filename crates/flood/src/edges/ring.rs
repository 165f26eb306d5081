//! The terrain's outline as a ring, followed face by face from a place on it.

use std::collections::HashMap;

use ledgerline::Result;
use ledgerline_flood_io::{Cell, Edge, Raster, Window};

use super::{ALL, outward};

/// How far around a cell the nodata decides which side of the terrain it is on.
const SIDE_CELLS: usize = 4;
/// The side of the squares in which the terrain is read.
const SQUARE: usize = 64;

/// A face of the outline.
#[derive(Clone, Copy)]
pub struct Post {
    /// Its cell.
    pub cell: Cell,
    /// Which of that cell's faces it is.
    pub facing: Edge,
    /// The side of the terrain that it is on.
    pub side: Edge,
    /// Its cell's bed.
    pub bed_m: f64,
}

/// The cell beyond a face, if it is on the raster.
pub fn beyond(terrain: &Raster, cell: Cell, facing: Edge) -> Option<Cell> {
    let (down, right) = outward(facing);
    let beyond = Cell { row: cell.row.checked_add_signed(down)?, col: cell.col.checked_add_signed(right)? };
    terrain.grid().window().index_of(beyond).map(|_| beyond)
}

/// The side of the terrain that a face is on. The steps of a slanting outline count with the side as a whole.
pub fn side(terrain: &Raster, cell: Cell, facing: Edge, mut bed: impl FnMut(Cell) -> Result<f64>) -> Result<Edge> {
    if beyond(terrain, cell, facing).is_none() {
        return Ok(facing);
    }
    let (steps, grid, mut pull) = (-(SIDE_CELLS as isize)..=SIDE_CELLS as isize, terrain.grid(), (0, 0));
    // The raster's border is no part of this outline, so the cells past it repeat the last ones.
    let within = |at: usize, step: isize, len: usize| at.saturating_add_signed(step).min(len - 1);
    for down in steps.clone() {
        for right in steps.clone() {
            if bed(Cell { row: within(cell.row, down, grid.rows), col: within(cell.col, right, grid.cols) })?.is_nan() {
                pull = (pull.0 + down, pull.1 + right);
            }
        }
    }
    let weight = |edge: Edge| (outward(edge).0 * pull.0 + outward(edge).1 * pull.1, edge == facing);
    Ok(ALL.into_iter().max_by_key(|&edge| weight(edge)).unwrap_or(facing))
}

/// Reads a raster where it is asked about, and keeps what it has read.
pub struct Tracer<'a> {
    terrain: &'a Raster,
    squares: HashMap<(usize, usize), Vec<f64>>,
}

impl<'a> Tracer<'a> {
    /// Reads nothing yet.
    pub fn new(terrain: &'a Raster) -> Self {
        Self { terrain, squares: HashMap::new() }
    }

    /// A cell's bed, or NaN for nodata.
    pub fn bed(&mut self, cell: Cell) -> Result<f64> {
        let square = (cell.row / SQUARE, cell.col / SQUARE);
        if !self.squares.contains_key(&square) {
            let window = Window::new(square.0 * SQUARE, square.1 * SQUARE, SQUARE, SQUARE);
            self.squares.insert(square, self.terrain.read(window)?);
        }
        Ok(self.squares[&square][cell.row % SQUARE * SQUARE + cell.col % SQUARE])
    }

    /// The cell beyond a face, if it has terrain.
    pub fn next(&mut self, cell: Cell, facing: Edge) -> Result<Option<Cell>> {
        let Some(next) = beyond(self.terrain, cell, facing) else { return Ok(None) };
        Ok((!self.bed(next)?.is_nan()).then_some(next))
    }

    /// At most so many cells from a face inward.
    pub fn inward(&mut self, cell: Cell, facing: Edge, most: usize) -> Result<Vec<Cell>> {
        let (mut cells, mut next) = (Vec::new(), Some(cell));
        while let Some(cell) = next.filter(|_| cells.len() < most) {
            cells.push(cell);
            next = self.next(cell, super::opposite(facing))?;
        }
        Ok(cells)
    }

    /// Their beds.
    pub fn beds_inward(&mut self, cell: Cell, facing: Edge, most: usize) -> Result<Vec<f64>> {
        self.inward(cell, facing, most)?.into_iter().map(|cell| self.bed(cell)).collect()
    }

    /// The faces of the outline that a face is on, clockwise from it.
    pub fn ring(&mut self, first: (Cell, Edge)) -> Result<Vec<Post>> {
        let (mut ring, (mut cell, mut facing)) = (Vec::new(), first);
        loop {
            let side = side(self.terrain, cell, facing, |cell| self.bed(cell))?;
            ring.push(Post { cell, facing, side, bed_m: self.bed(cell)? });
            let ahead = clockwise(facing);
            (cell, facing) = match self.next(cell, ahead)? {
                None => (cell, ahead),
                Some(next) => self.next(next, facing)?.map_or((next, facing), |round| (round, super::opposite(ahead))),
            };
            if (cell, facing) == first {
                return Ok(ring);
            }
        }
    }
}

fn clockwise(edge: Edge) -> Edge {
    match edge {
        Edge::North => Edge::East,
        Edge::East => Edge::South,
        Edge::South => Edge::West,
        Edge::West => Edge::North,
    }
}
