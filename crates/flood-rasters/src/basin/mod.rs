//! Generated terrain of any size: a river valley from west to east, between hills that drain into it.
//!
//! A cell's height depends on the seed, the grid's size and its own position, never on the window that is read.

mod hills;
mod noise;
mod valley;

use std::sync::{Arc, LazyLock};

use hills::Hills;
use noise::{Noise, Rows, ease};
use valley::{Section, Valley};

use crate::{Grid, Raster, Window};

/// The offset from the valley's middle at which the floor's unevenness has faded out.
const FLOOR_FADED: f64 = 1.2;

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
        let centres = || window.col_range().map(|col| col as f64 + 0.5);
        let us = Vec::from_iter(centres().map(|x| x / self.hills.spacing));
        let sections = Vec::from_iter(centres().map(|x| (x / self.valley.reach, self.valley.section(x))));
        let valley = sections.iter().map(|(_, section)| section.rows(FLOOR_FADED));
        let valley = valley.reduce(|all, one| all.start.min(one.start)..all.end.max(one.end)).unwrap_or_default();
        let [mut bend_u, mut bend_v] = [1, 2].map(|which| Bend::new(self.noise.other(which), &us));
        let (mut heights, mut places) = (vec![0.0; window.cells()], vec![[0.0; 2]; window.cols]);
        for (row, heights) in window.row_range().zip(heights.chunks_mut(window.cols.max(1))) {
            let y = row as f64 + 0.5;
            let v = y / self.hills.spacing;
            for ((place, u), (east, south)) in places.iter_mut().zip(&us).zip(bend_u.at(v).zip(bend_v.at(v))) {
                *place = [u + east, v + south];
            }
            self.hills.heights_m(&places, heights);
            if valley.contains(&y) {
                self.carve(y, &sections, heights);
            }
            // Single precision, so that the same terrain can be kept as a GeoTIFF.
            heights.iter_mut().for_each(|height_m| *height_m = f64::from(*height_m as f32));
        }
        heights
    }

    /// Gives a row the valley floor's unevenness and the river. Each section comes with its place along the valley.
    fn carve(&self, y: f64, sections: &[(f64, Section)], heights: &mut [f64]) {
        let mut swell = self.noise.other(3).along(2.5 * y / self.valley.reach);
        let mut ripple = self.noise.other(4).along(9.0 * y / self.valley.reach);
        for (height_m, (along, section)) in heights.iter_mut().zip(sections) {
            let offset = section.offset(y);
            if offset < FLOOR_FADED {
                let floor = ease((FLOOR_FADED - offset) * 3.0);
                *height_m += floor * (0.55 * swell(1.8 * along) + 0.15 * ripple(7.0 * along));
            }
            *height_m = section.cut(y, *height_m);
        }
    }
}

/// A smooth shift of the lattice, which hides its straight lines. It is too gentle to fold, so streams still drain.
struct Bend {
    wide: Rows,
    narrow: Rows,
}

impl Bend {
    fn new(noise: Noise, us: &[f64]) -> Bend {
        let rows = |noise, scale: f64| Rows::new(noise, us.iter().map(|u| u * scale));
        Bend { wide: rows(noise, 0.11), narrow: rows(noise.other(0), 0.37) }
    }

    fn at(&mut self, v: f64) -> impl Iterator<Item = f64> {
        self.wide.at(v * 0.11).iter().zip(self.narrow.at(v * 0.37)).map(|(wide, narrow)| 1.7 * wide + 0.4 * narrow)
    }
}
