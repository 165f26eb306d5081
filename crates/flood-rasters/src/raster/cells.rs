//! A raster as the solver sees it: a grid, and a way to read its windows.

use std::sync::Arc;

use ledgerline::Arg;

use super::crs::Crs;
use super::{Coarse, Margins};
use crate::{Cell, Grid, Result, Window};

/// Gives the values of a window that lies inside the grid.
type ReadCells = dyn Fn(Window) -> Result<Vec<f64>> + Send + Sync;

/// A grid of numbers. Cheap to clone, and safe to read from many threads.
#[derive(Clone)]
pub struct Raster {
    pub(super) grid: Grid,
    pub(super) crs: Arc<Crs>,
    read: Arc<ReadCells>,
    coarse: Option<Arc<Coarse>>,
    /// Where it is known to be nodata.
    pub margins: Margins,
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
        Raster::new(grid, Arc::default(), move |window| Ok(window.each_cell().map(&value).collect()))
    }

    /// A raster whose windows `read` gives.
    pub fn new(grid: Grid, crs: Arc<Crs>, read: impl Fn(Window) -> Result<Vec<f64>> + Send + Sync + 'static) -> Raster {
        Raster { grid, crs, read: Arc::new(read), coarse: None, margins: Margins::default() }
    }

    /// Its own pixels, if they are much larger than its cells.
    pub fn coarse(&self) -> Option<&Coarse> {
        self.coarse.as_deref()
    }

    pub(crate) fn made_of(self, coarse: Coarse) -> Raster {
        Raster { coarse: Some(coarse.into()), ..self }
    }

    /// Where its cells are.
    pub fn grid(&self) -> &Grid {
        &self.grid
    }

    /// Its coordinate system.
    pub fn crs(&self) -> &Crs {
        &self.crs
    }

    /// A window's values, row by row. Nodata cells, and cells off the grid, are NaN.
    pub fn read(&self, window: Window) -> Result<Vec<f64>> {
        let part = window.overlap(self.grid.window());
        if part == Some(window) {
            return (self.read)(window);
        }
        let mut values = vec![f64::NAN; window.cells()];
        if let Some(part) = part {
            for (row, span) in (self.read)(part)?.chunks(part.cols).zip(window.spans(part, window.cols)) {
                values[span].copy_from_slice(row);
            }
        }
        Ok(values)
    }

    /// One cell's value.
    pub fn at(&self, cell: Cell) -> Result<f64> {
        Ok(self.read(Window::new(cell.row, cell.col, 1, 1))?[0])
    }

    /// A hash of its values, or of about a million of them that are spread over the grid. Releases up to 0.4.0 kept
    /// it of each raster of rain.
    pub fn sample_hash(&self) -> Result<u64> {
        let mut hash = 0;
        self.any(1 << 20, |value| {
            hash = Some(value).filter(|value| !value.is_nan()).unwrap_or(f64::INFINITY).fold(hash);
            false
        })?;
        Ok(hash)
    }

    /// Windows that are spread over the grid, and have up to about `cells_max` cells in all.
    pub fn parts(&self, cells_max: usize) -> impl Iterator<Item = Window> {
        parts_of(self.grid.window(), cells_max)
    }

    /// Whether any cell of [`Self::parts`] passes a test.
    pub fn any(&self, cells_max: usize, mut test: impl FnMut(f64) -> bool) -> Result<bool> {
        for part in self.parts(cells_max) {
            if self.read(part)?.into_iter().any(&mut test) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// A raster on the same grid, whose windows are worked out with this one at hand.
    pub fn derived(&self, read: impl Fn(&Raster, Window) -> Result<Vec<f64>> + Send + Sync + 'static) -> Raster {
        let this = self.clone();
        Raster::new(self.grid, Arc::clone(&self.crs), move |window| read(&this, window))
    }

    /// The same raster, with every window that is read passed through a step that may change or refuse its values.
    pub fn then(self, step: impl Fn(Window, &mut [f64]) -> Result<()> + Send + Sync + 'static) -> Raster {
        Raster::new(self.grid, self.crs, move |window| {
            let mut values = (self.read)(window)?;
            step(window, &mut values)?;
            Ok(values)
        })
    }
}

/// Windows that are spread over another, and have up to about `cells_max` cells in all.
pub fn parts_of(whole: Window, cells_max: usize) -> impl Iterator<Item = Window> {
    const PART: (usize, usize) = (64, 4096);
    let (down, across) = (whole.rows.div_ceil(PART.0), whole.cols.div_ceil(PART.1));
    let parts = down * across;
    // Starts in the middle, as nodata is mostly around the outside.
    (0..parts).step_by(whole.cells().div_ceil(cells_max)).map(move |part| {
        let part = (part + parts / 2) % parts;
        let (row, col) = (whole.row as usize + part / across * PART.0, whole.col as usize + part % across * PART.1);
        Window::new(row, col, PART.0, PART.1).overlap(whole).expect("a part is in the whole")
    })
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
