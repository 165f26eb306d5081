//! Grids of numbers that are read a window at a time, from a file or from a formula.

use std::sync::Arc;

use crate::{Cell, Grid, Result, Window};

/// A grid of numbers. Cheap to clone, and safe to read from many threads.
#[derive(Clone)]
pub struct Raster {
    grid: Grid,
    value: Arc<dyn Fn(Cell) -> f64 + Send + Sync>,
}

/// A quantity with a value in every cell of the terrain.
#[derive(Clone)]
pub enum Field {
    /// The same everywhere.
    Uniform(f64),
    /// On the terrain's grid. It has a valid value wherever the terrain has one, and may be NaN elsewhere.
    Raster(Raster),
}

impl Raster {
    /// A raster whose cells come from a formula. NaN is nodata.
    pub fn from_fn(grid: Grid, value: impl Fn(Cell) -> f64 + Send + Sync + 'static) -> Raster {
        Raster { grid, value: Arc::new(value) }
    }

    /// Where its cells are.
    pub fn grid(&self) -> &Grid {
        &self.grid
    }

    /// A window's values, row by row. Nodata cells, and cells off the grid, are NaN.
    pub fn read(&self, window: Window) -> Result<Vec<f64>> {
        let mut values = vec![f64::NAN; window.cells()];
        if let Some(part) = window.overlap(self.grid.window()) {
            for (row, span) in part.row_range().zip(window.spans(part, window.cols)) {
                for (col, value) in part.col_range().zip(&mut values[span]) {
                    *value = (self.value)(Cell { row: row as usize, col: col as usize });
                }
            }
        }
        Ok(values)
    }
}

impl Field {
    /// A window's values, row by row.
    pub fn read(&self, window: Window) -> Result<Vec<f64>> {
        match self {
            Field::Uniform(value) => Ok(vec![*value; window.cells()]),
            Field::Raster(raster) => raster.read(window),
        }
    }
}
