//! Putting a raster of any resolution on the terrain's grid.

use std::path::Path;
use std::sync::Arc;

use super::Raster;
use crate::{Cell, Error, Grid, Result, Window};

impl Raster {
    /// This raster, read from `path`, on the terrain's grid: each cell takes the value under its centre.
    pub(crate) fn on_grid_of(self, terrain: &Raster, path: &Path) -> Result<Raster> {
        let target = terrain.grid;
        if self.crs.differs_from(&terrain.crs) {
            let system = terrain.crs.epsg.map_or("TERRAIN_CRS".to_owned(), |code| format!("EPSG:{code}"));
            let what = "its coordinate system is not the terrain's";
            return Err(Error::with_command(path, what, format_args!("gdalwarp -t_srs {system}")));
        }
        let corners = [Cell { row: 0, col: 0 }, Cell { row: target.rows - 1, col: target.cols - 1 }];
        if corners.iter().map(|&corner| target.centre(corner)).any(|(x, y)| self.grid.cell_at(x, y).is_none()) {
            let (ours, theirs) = (self.grid.extent(), target.extent());
            return Err(Error::in_file(path, format_args!("it spans {ours}, and must cover the terrain's {theirs}")));
        }
        if self.grid == target {
            return Ok(self);
        }
        Ok(Raster::new(target, Arc::clone(&terrain.crs), move |window| self.sample(&target, window)))
    }

    /// Reads one row at a time, as the window of a much finer raster could be too large to hold.
    fn sample(&self, target: &Grid, window: Window) -> Result<Vec<f64>> {
        let under = |row: isize, col: isize| {
            let (x, y) = target.centre(Cell { row: row as usize, col: col as usize });
            self.grid.cell_at(x, y).expect("the raster covers the terrain")
        };
        let cols: Vec<usize> = window.col_range().map(|col| under(window.row, col).col).collect();
        let rows: Vec<usize> = window.row_range().map(|row| under(row, window.col).row).collect();
        let mut values = Vec::with_capacity(window.cells());
        for repeats in rows.chunk_by(|a, b| a == b) {
            let source = self.read(Window::new(repeats[0], cols[0], 1, cols[cols.len() - 1] - cols[0] + 1))?;
            for _ in repeats {
                values.extend(cols.iter().map(|col| source[col - cols[0]]));
            }
        }
        Ok(values)
    }
}
