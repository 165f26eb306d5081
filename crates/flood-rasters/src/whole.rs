//! Reading a whole map, for a caller that wants an array.

use std::path::Path;

use ledgerline_files::in_parallel;
use parking_lot::Mutex;

use crate::{Grid, Raster, Result, Window};

/// A whole number of a map's chunks.
const ROWS_AT_ONCE: usize = 512;

/// All the cells of a map, row by row, with NaN as nodata.
pub fn all_cells(path: &Path) -> Result<(Grid, Vec<f32>)> {
    let raster = Raster::open(path)?;
    let grid = *raster.grid();
    let mut cells = vec![0.0; grid.window().cells()];
    let bands = Vec::from_iter(cells.chunks_mut(ROWS_AT_ONCE * grid.cols).map(Mutex::new).enumerate());
    in_parallel(&bands, |(number, band)| {
        let mut band = band.lock();
        let values = raster.read(Window::new(number * ROWS_AT_ONCE, 0, band.len() / grid.cols, grid.cols));
        values.map(|values| band.iter_mut().zip(values).for_each(|(cell, value)| *cell = value as f32))
    })?;
    Ok((grid, cells))
}
