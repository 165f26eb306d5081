//! Putting a raster of any resolution on the terrain's grid.

use std::sync::Arc;

use super::cells::Raster;
use super::source::Source;
use crate::{Cell, Grid, Result, Window};

impl Raster {
    /// This raster on the terrain's grid: each cell takes the value under its centre. `ground` is the terrain's file.
    pub fn on_grid_of(self, source: &Source, terrain: &Raster, ground: Option<&Source>) -> Result<Raster> {
        let target = terrain.grid;
        self.check_system(source, terrain, ground)?;
        let corners = [Cell { row: 0, col: 0 }, Cell { row: target.rows - 1, col: target.cols - 1 }];
        if corners.iter().map(|&corner| target.centre(corner)).any(|(x, y)| self.grid.cell_at(x, y).is_none()) {
            let (ours, theirs) = (self.grid.extent(), target.extent());
            return Err(source.error(format_args!("it spans {ours}, and must cover the terrain's {theirs}")));
        }
        if self.grid == target {
            return Ok(self);
        }
        Ok(Raster::new(target, Arc::clone(&terrain.crs), move |window| self.sample(&target, window)))
    }

    /// The same for one that may cover only a part of the terrain, and is nodata elsewhere.
    pub fn over(self, source: &Source, terrain: &Raster, ground: Option<&Source>) -> Result<Raster> {
        let (target, (x, y)) = (terrain.grid, self.grid.middle());
        self.check_system(source, terrain, ground)?;
        let rows =
            (0..target.rows).filter(|&row| self.grid.cell_at(x, target.centre(Cell { row, col: 0 }).1).is_some());
        let cols =
            (0..target.cols).filter(|&col| self.grid.cell_at(target.centre(Cell { row: 0, col }).0, y).is_some());
        let (rows, cols) = (Vec::from_iter(rows), Vec::from_iter(cols));
        let Some((&row, &col)) = rows.first().zip(cols.first()) else {
            let (ours, theirs) = (self.grid.extent(), target.extent());
            return Err(source.error(format_args!("it spans {ours}, which is off the terrain's {theirs}")));
        };
        let covered = Window::new(row, col, rows.len(), cols.len());
        Ok(Raster::new(target, Arc::clone(&terrain.crs), move |window| {
            let mut values = vec![f64::NAN; window.cells()];
            if let Some(part) = window.overlap(covered) {
                let sampled = self.sample(&target, part)?;
                let rows = window.spans(part, window.cols).zip(sampled.chunks(part.cols));
                rows.for_each(|(span, row)| values[span].copy_from_slice(row));
            }
            Ok(values)
        }))
    }

    fn check_system(&self, source: &Source, terrain: &Raster, ground: Option<&Source>) -> Result<()> {
        let target = terrain.grid;
        if let Some(ground) = ground.filter(|_| self.crs.differs_from(&terrain.crs, &target)) {
            let Grid { rows, cols, west, north, .. } = target;
            let place = format!("-te {west} {} {} {north} -ts {cols} {rows}", target.south(), target.east());
            let system = ground.system();
            let what = "its coordinate system is not the terrain's";
            return Err(source.warp(what, format_args!("-t_srs {system} {place} -r near")));
        }
        if !terrain.crs.is_stated() && self.crs.unit_m != target.unit_m {
            let what = "its x and y are not in metres, and the terrain names no coordinate system. Give both the same";
            return Err(source.error(what));
        }
        Ok(())
    }

    fn sample(&self, target: &Grid, window: Window) -> Result<Vec<f64>> {
        let under =
            |row: isize, col: isize| self.grid.cell_under(target, Cell { row: row as usize, col: col as usize });
        let rows = Vec::from_iter(window.row_range().map(|row| under(row, window.col).row as isize));
        self.pick(&rows, &Vec::from_iter(window.col_range().map(|col| under(window.row, col).col as isize)))
    }

    /// The values where some rows and some columns cross. Neither list ever falls. It reads one row at a time, as the
    /// window of a much finer raster could be too large to hold.
    pub(super) fn pick(&self, rows: &[isize], cols: &[isize]) -> Result<Vec<f64>> {
        let (mut values, span) = (Vec::with_capacity(rows.len() * cols.len()), cols[cols.len() - 1] - cols[0] + 1);
        for repeats in rows.chunk_by(|a, b| a == b) {
            let source = self.read(Window { row: repeats[0], col: cols[0], rows: 1, cols: span as usize })?;
            for _ in repeats {
                values.extend(cols.iter().map(|col| source[(col - cols[0]) as usize]));
            }
        }
        Ok(values)
    }
}
