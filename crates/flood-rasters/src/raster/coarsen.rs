//! Cells that are larger than a raster's pixels, each with the mean of those.

use std::ops::Range;
use std::sync::Arc;

use super::Raster;
use crate::{Grid, Result, Window};

/// About how many pixels are held at once.
const BAND_PIXELS: usize = 1 << 19;

impl Raster {
    /// This raster in square cells with a side in map units, from its north-west corner. Each is the mean of the valid
    /// pixels in it, by area, if those fill at least half of it. There are none if the raster is under half a cell wide.
    pub fn coarsened(self, side: f64) -> Option<Raster> {
        let (down, across) = (Pixels::new(side / self.grid.cell_height), Pixels::new(side / self.grid.cell_width));
        if (down.0, across.0) == (1.0, 1.0) {
            return Some(self);
        }
        let (rows, cols) = (down.cells(self.grid.rows), across.cells(self.grid.cols));
        let grid = Grid { rows, cols, cell_width: side, cell_height: side, ..self.grid };
        (rows * cols > 0)
            .then(|| Raster::new(grid, Arc::clone(&self.crs), move |window| self.means(window, down, across)))
    }

    /// A cell's sum runs over its rows in order, and along each, so it has the same bits in any window.
    fn means(&self, window: Window, down: Pixels, across: Pixels) -> Result<Vec<f64>> {
        let (rows, cols) = (down.under(window.row_range()), across.under(window.col_range()));
        let shares = |col| {
            let pixels = across.under(col..col + 1);
            ((pixels.start - cols.start) as usize, Vec::from_iter(pixels.map(|pixel| across.share(col, pixel))))
        };
        let shares = Vec::from_iter(window.col_range().map(shares));
        let (mut sums, band_rows) = (vec![[0.0; 2]; window.cells()], (BAND_PIXELS / cols.len()).max(1));
        for first in rows.clone().step_by(band_rows) {
            let count = band_rows.min((rows.end - first) as usize);
            let band = self.read(Window { row: first, col: cols.start, rows: count, cols: cols.len() })?;
            for (pixel_row, values) in (first..).zip(band.chunks(cols.len())) {
                let nearest = (pixel_row as f64 / down.0) as isize;
                for row in (nearest - 1..=nearest + 1).filter(|row| window.row_range().contains(row)) {
                    if down.under(row..row + 1).contains(&pixel_row) {
                        let sums = &mut sums[(row - window.row) as usize * window.cols..];
                        add_row(sums, values, &shares, down.share(row, pixel_row));
                    }
                }
            }
        }
        let half = 0.5 * down.0 * across.0 * (1.0 - 1e-9);
        Ok(sums.into_iter().map(|[sum, area]| if area >= half { sum / area } else { f64::NAN }).collect())
    }
}

/// Adds a row of pixels to a row of cells' sums and valid areas. `shares` has each cell's first pixel and its pixels' widths.
fn add_row(sums: &mut [[f64; 2]], values: &[f64], shares: &[(usize, Vec<f64>)], height: f64) {
    for ([sum, area], (first, widths)) in sums.iter_mut().zip(shares) {
        let valid = values[*first..].iter().zip(widths).filter(|(value, _)| !value.is_nan());
        let (row_sum, width) = valid.fold((0.0, 0.0), |(sum, all), (value, width)| (sum + value * width, all + width));
        (*sum, *area) = (*sum + height * row_sum, *area + height * width);
    }
}

/// How many pixels a cell's side has. It is at least 1, and need not be whole.
#[derive(Clone, Copy)]
struct Pixels(f64);

impl Pixels {
    fn new(count: f64) -> Pixels {
        Pixels(if (count / count.round() - 1.0).abs() < 1e-7 { count.round() } else { count.max(1.0) })
    }

    /// How many cells are at least half filled by so many pixels.
    fn cells(self, pixels: usize) -> usize {
        (pixels as f64 / self.0).round() as usize
    }

    /// The pixels that some cells touch.
    fn under(self, cells: Range<isize>) -> Range<isize> {
        (cells.start as f64 * self.0).floor() as isize..(cells.end as f64 * self.0).ceil() as isize
    }

    /// How much of a pixel lies in a cell.
    fn share(self, cell: isize, pixel: isize) -> f64 {
        ((cell + 1) as f64 * self.0).min((pixel + 1) as f64) - (cell as f64 * self.0).max(pixel as f64)
    }
}
