//! Reading a raster one cell at a time, along the outline.

use std::collections::HashMap;
use std::rc::Rc;

use ledgerline::Result;
use ledgerline_flood_io::{Cell, Edge, Raster, Window};

use super::compass::{opposite, step};

/// The side of the squares in which a raster is read.
const SQUARE: usize = 64;
/// So many squares with values are kept, which take 64 MB.
const MOST_KEPT: usize = 2048;

/// The values of a square, or `None` if it is all nodata.
type Square = Option<Rc<[f64]>>;

/// Reads a raster where it is asked about, and keeps some of what it has read.
pub struct Cells<'a> {
    raster: &'a Raster,
    squares: HashMap<(usize, usize), Square>,
    kept: usize,
    last: Option<((usize, usize), Square)>,
}

impl<'a> Cells<'a> {
    /// Reads nothing yet.
    pub fn new(raster: &'a Raster) -> Self {
        Self { raster, squares: HashMap::new(), kept: 0, last: None }
    }

    /// A cell's value. It is NaN for nodata, and off the grid.
    pub fn at(&mut self, cell: Cell) -> Result<f64> {
        if cell.row >= self.raster.grid().rows || cell.col >= self.raster.grid().cols {
            return Ok(f64::NAN);
        }
        Ok(self.square(cell)?.map_or(f64::NAN, |values| values[cell.row % SQUARE * SQUARE + cell.col % SQUARE]))
    }

    /// The first cell with a value, from one on eastward.
    pub fn first_from(&mut self, mut cell: Cell) -> Result<Option<Cell>> {
        while cell.col < self.raster.grid().cols {
            if !self.at(cell)?.is_nan() {
                return Ok(Some(cell));
            }
            cell.col = if self.square(cell)?.is_some() { cell.col + 1 } else { (cell.col / SQUARE + 1) * SQUARE };
        }
        Ok(None)
    }

    /// The values of at most so many cells from a face inward, up to any nodata.
    pub fn inward(&mut self, cell: Cell, facing: Edge, most: usize) -> Result<Vec<f64>> {
        let values = (0..most as isize).map(|steps| self.at(step(cell, opposite(facing), steps)));
        values.take_while(|value| !value.as_ref().is_ok_and(|value| value.is_nan())).collect()
    }

    fn square(&mut self, cell: Cell) -> Result<Option<&[f64]>> {
        let key = (cell.row / SQUARE, cell.col / SQUARE);
        if self.last.as_ref().is_none_or(|(last, _)| *last != key) {
            if !self.squares.contains_key(&key) {
                self.read(key)?;
            }
            self.last = Some((key, self.squares[&key].clone()));
        }
        Ok(self.last.as_ref().and_then(|(_, values)| values.as_deref()))
    }

    fn read(&mut self, (row, col): (usize, usize)) -> Result<()> {
        if self.kept == MOST_KEPT {
            self.squares.retain(|_, values| values.is_none());
            self.kept = 0;
        }
        let values = self.raster.read(Window::new(row * SQUARE, col * SQUARE, SQUARE, SQUARE))?;
        let has_values = values.iter().any(|value| !value.is_nan());
        self.kept += usize::from(has_values);
        self.squares.insert((row, col), has_values.then(|| values.into()));
        Ok(())
    }
}
