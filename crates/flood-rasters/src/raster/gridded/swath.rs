//! A grid that is known only by the longitude and latitude of each pixel, as that of many weather models is.

use super::dataset::{Dataset, Variable};
use crate::Result;

/// Newton's method takes a few steps on any smooth grid.
const STEPS_MAX: usize = 50;

pub(super) struct Swath {
    /// Longitudes and latitudes, row by row.
    places: [Vec<f64>; 2],
    rows: usize,
    cols: usize,
    /// Where every search begins, so that none depends on the one before: the pixel nearest to the terrain's middle.
    start: (f64, f64),
}

impl Swath {
    /// Its columns run along the variables' last dimension. Any before the last two is time, in which they don't change.
    pub fn read(dataset: &Dataset, variables: [&Variable; 2], middle: (f64, f64)) -> Result<Swath> {
        let mut ranges = variables[0].all();
        let leading = ranges.len() - 2;
        ranges[..leading].fill(0..1);
        let (rows, cols) = (ranges[leading].len(), ranges[leading + 1].len());
        if rows.min(cols) < 2 {
            return Err(dataset.error("its grid is under two pixels wide, so it doesn't say where they end"));
        }
        let [mut lons, lats] = [dataset.read(variables[0], &ranges)?, dataset.read(variables[1], &ranges)?];
        lons.iter_mut().for_each(|lon| *lon -= 360.0 * ((*lon - middle.0) / 360.0).round());
        let squeeze = middle.1.to_radians().cos();
        let distance = |at: usize| ((lons[at] - middle.0) * squeeze).powi(2) + (lats[at] - middle.1).powi(2);
        let distances = (0..rows * cols).map(|at| (at, distance(at))).filter(|(_, distance)| !distance.is_nan());
        let nearest = distances.min_by(|a, b| a.1.total_cmp(&b.1)).map_or(0, |(at, _)| at);
        Ok(Swath { places: [lons, lats], rows, cols, start: ((nearest % cols) as f64, (nearest / cols) as f64) })
    }

    /// The column and the row at a place, with fractions. They are NaN if the grid has no such place.
    pub fn locate(&self, place: (f64, f64)) -> (f64, f64) {
        let (mut x, mut y) = self.start;
        for _ in 0..STEPS_MAX {
            let (col, row) = ((x as usize).min(self.cols - 2), (y as usize).min(self.rows - 2));
            let (at, s, t) = (row * self.cols + col, x - col as f64, y - row as f64);
            // Between four pixels' centres, each coordinate is bilinear: its value, and its slopes along x and y.
            let [[lon, lon_x, lon_y], [lat, lat_x, lat_y]] = self.places.each_ref().map(|values| {
                let [a, b, c, d] = [at, at + 1, at + self.cols, at + self.cols + 1].map(|at| values[at]);
                let twist = a - b - c + d;
                [a + (b - a) * s + (c - a) * t + twist * s * t, b - a + twist * t, c - a + twist * s]
            });
            let (east, north, area) = (place.0 - lon, place.1 - lat, lon_x * lat_y - lon_y * lat_x);
            let (dx, dy) = ((east * lat_y - north * lon_y) / area, (north * lon_x - east * lat_x) / area);
            (x, y) = (x + dx, y + dy);
            if dx.abs().max(dy.abs()) < 1e-4 {
                return (x, y);
            }
        }
        (f64::NAN, f64::NAN)
    }
}
