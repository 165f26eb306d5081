//! Reading a raster one cell at a time, along the outline.

use std::borrow::Cow;
use std::cell::RefCell;
use std::collections::{HashMap, HashSet};

use ledgerline::Result;
use ledgerline_flood_io::{Cell, Edge, Raster, Window};

use super::compass::step;

/// The side of the squares in which a raster is read.
const SQUARE: usize = 64;
/// So many squares with values are kept, which take 64 MB.
const MOST_KEPT: usize = 2048;
/// One worker reads so many of the border's in turn, since neighbours share the chunks of a file.
const SQUARES_A_PIECE: usize = 16;

/// Reads a raster where it is asked about, and keeps some of what it has read.
pub struct Cells<'a> {
    raster: Cow<'a, Raster>,
    /// Squares with values, by their first cells.
    kept: RefCell<HashMap<Cell, Vec<f64>>>,
    /// Those that are all nodata.
    empty: RefCell<HashSet<Cell>>,
}

impl<'a> Cells<'a> {
    pub fn new(raster: &'a Raster) -> Self {
        Self::of(Cow::Borrowed(raster))
    }

    pub fn of(raster: Cow<'a, Raster>) -> Self {
        Self { raster, kept: RefCell::default(), empty: RefCell::default() }
    }

    /// Whether a cell is within the raster's border.
    pub fn is_on_grid(&self, cell: Cell) -> bool {
        cell.row < self.raster.grid().rows && cell.col < self.raster.grid().cols
    }

    /// Has the node's idle workers read the raster's border, if its corners suggest that the outline runs along it.
    pub fn read_border(&self) -> Result<()> {
        let raster = &*self.raster;
        let (last_row, last_col) = (raster.grid().rows - 1, raster.grid().cols - 1);
        let corners = self.at(Cell { row: 0, col: 0 })? + self.at(Cell { row: last_row, col: last_col })?;
        let (last_row, last_col) = (last_row / SQUARE * SQUARE, last_col / SQUARE * SQUARE);
        let in_row = |row| {
            let apart = if row == 0 || row == last_row { SQUARE } else { last_col.max(SQUARE) };
            (0..=last_col).step_by(apart).map(move |col| Cell { row, col })
        };
        let firsts = Vec::from_iter((0..=last_row).step_by(SQUARE).flat_map(in_row));
        if corners.is_nan() || firsts.len() >= MOST_KEPT {
            return Ok(());
        }
        let runs = Vec::from_iter(firsts.chunks(SQUARES_A_PIECE));
        let read = |&first: &Cell| Ok((first, raster.read(Window::new(first.row, first.col, SQUARE, SQUARE))?));
        for run in ledgerline::in_pieces(runs.len(), |run| runs[run].iter().map(read).collect::<Result<Vec<_>>>()) {
            self.kept.borrow_mut().extend(run?);
        }
        Ok(())
    }

    /// A cell's value. It is NaN for nodata, and off the grid.
    pub fn at(&self, cell: Cell) -> Result<f64> {
        Ok(self.look_east(cell, |values| Some(values[0]))?.unwrap_or(f64::NAN))
    }

    /// The first cell with a value, from one on eastward.
    pub fn first_from(&self, mut cell: Cell) -> Result<Option<Cell>> {
        while cell.col < self.raster.grid().cols {
            if let Some(steps) = self.look_east(cell, |values| values.iter().position(|value| !value.is_nan()))? {
                return Ok(Some(step(cell, Edge::East, steps as isize)));
            }
            cell.col = (cell.col + 1).next_multiple_of(SQUARE).max(self.raster.margins.skip(cell));
        }
        Ok(None)
    }

    /// The values of at most so many cells from a face inward, up to any nodata.
    pub fn inward(&self, cell: Cell, facing: Edge, most: usize) -> Result<Vec<f64>> {
        let values = (0..most as isize).map(|steps| self.at(step(cell, facing, -steps)));
        values.take_while(|value| !value.as_ref().is_ok_and(|value| value.is_nan())).collect()
    }

    /// Looks at the values from a cell to the east side of its square, unless it is off the grid or that square is empty.
    fn look_east<T>(&self, cell: Cell, look: impl Fn(&[f64]) -> Option<T>) -> Result<Option<T>> {
        let (grid, mut kept, mut empty) = (self.raster.grid(), self.kept.borrow_mut(), self.empty.borrow_mut());
        let first = Cell { row: cell.row / SQUARE * SQUARE, col: cell.col / SQUARE * SQUARE };
        if cell.row >= grid.rows || cell.col >= grid.cols || empty.contains(&first) {
            return Ok(None);
        }
        if !kept.contains_key(&first) {
            let values = self.raster.read(Window::new(first.row, first.col, SQUARE, SQUARE))?;
            if values.iter().all(|value| value.is_nan()) {
                empty.insert(first);
                return Ok(None);
            } else if kept.len() == MOST_KEPT {
                kept.clear();
            }
            kept.insert(first, values);
        }
        Ok(look(&kept[&first][cell.row % SQUARE * SQUARE..][cell.col % SQUARE..SQUARE]))
    }
}
