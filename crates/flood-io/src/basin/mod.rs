//! Generated terrain of any size: a river valley from west to east, between hills that drain into it.
//!
//! A cell's height depends on the seed, the grid's size and its own position, never on the window that is read.

mod hills;
mod noise;
mod valley;

use std::sync::{Arc, LazyLock};

use hills::Hills;
use noise::{Noise, ease};
use valley::Valley;

use crate::{Grid, Raster, Window};

impl Raster {
    /// A generated basin, with its south-west corner at (0, 0). The river enters at the middle of the west edge.
    pub fn basin(seed: u64, rows: usize, cols: usize, cell_m: f64) -> Raster {
        let basin = LazyLock::new(move || {
            let noise = Noise::new(seed);
            let valley = Valley::new(noise.other(1), rows, cols, cell_m);
            let hills = Hills::new(noise.other(2), &valley, rows, cols, cell_m);
            Basin { noise: noise.other(3), valley, hills }
        });
        Raster::new(Grid::new(rows, cols, cell_m), Arc::default(), move |window| Ok(basin.read(window)))
    }
}

struct Basin {
    noise: Noise,
    valley: Valley,
    hills: Hills,
}

impl Basin {
    fn read(&self, window: Window) -> Vec<f64> {
        let in_spacings = |cells: f64| cells / self.hills.spacing;
        let centres = window.col_range().map(|col| col as f64 + 0.5);
        let columns: Vec<_> =
            centres.map(|x| (in_spacings(x), x / self.valley.reach, self.valley.section(x))).collect();
        let mut heights = Vec::with_capacity(window.cells());
        for y in window.row_range().map(|row| row as f64 + 0.5) {
            let v = in_spacings(y);
            let [mut bend_u, mut bend_v] = [1, 2].map(|which| self.bend(which, v));
            let mut swell = self.noise.other(3).along(2.5 * y / self.valley.reach);
            let mut ripple = self.noise.other(4).along(9.0 * y / self.valley.reach);
            heights.extend(columns.iter().map(|&(u, along, ref section)| {
                let mut height_m = self.hills.height_m(u + bend_u(u), v + bend_v(u));
                let offset = section.offset(y);
                if offset < 1.2 {
                    let floor = ease((1.2 - offset) * 3.0);
                    height_m += floor * (0.55 * swell(1.8 * along) + 0.15 * ripple(7.0 * along));
                }
                // Single precision, so that the same terrain can be kept as a GeoTIFF.
                f64::from(section.cut(y, height_m) as f32)
            }));
        }
        heights
    }

    /// A smooth shift of the lattice, which hides its straight lines. It is too gentle to fold, so streams still drain.
    fn bend(&self, which: u64, v: f64) -> impl FnMut(f64) -> f64 {
        let noise = self.noise.other(which);
        let (mut wide, mut narrow) = (noise.along(v * 0.11), noise.other(0).along(v * 0.37));
        move |u| 1.7 * wide(u * 0.11) + 0.4 * narrow(u * 0.37)
    }
}
