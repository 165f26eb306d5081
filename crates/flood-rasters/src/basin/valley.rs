//! The main valley of a generated basin, and the river in it. Positions are in cells from the north-west corner.

use std::ops::Range;

use super::noise::{Noise, ease};

/// The fall of the valley floor from west to east.
const FLOOR_SLOPE: f64 = 0.002;
/// The floor's height at the east edge.
const OUTLET_M: f64 = 100.0;
/// How much higher the floor is at its sides than by the river.
const BANK_RISE_M: f64 = 3.0;
const CHANNEL_DEPTH_M: f64 = 3.0;

pub(super) struct Valley {
    noise: Noise,
    rows: f64,
    cols: f64,
    cell_m: f64,
    /// The floor's usual half-width, which is the scale of everything else.
    pub reach: f64,
}

/// The valley where one column crosses it.
pub(super) struct Section {
    middle: f64,
    half_width: f64,
    floor_m: f64,
    river: f64,
    /// The river's half-width along the column, which is more than its true one where it runs aslant.
    river_half_width: f64,
}

impl Valley {
    pub fn new(noise: Noise, rows: usize, cols: usize, cell_m: f64) -> Valley {
        Valley { noise, rows: rows as f64, cols: cols as f64, cell_m, reach: 0.06 * rows.min(4 * cols) as f64 }
    }

    pub fn section(&self, x: f64) -> Section {
        let (middle, half_width, river) = self.course(x);
        let slant = self.course(x + 1.0).2 - river;
        Section {
            middle,
            half_width,
            floor_m: OUTLET_M + FLOOR_SLOPE * (self.cols - x) * self.cell_m,
            river,
            river_half_width: (0.11 * self.reach).max(1.5) * (1.0 + slant * slant).sqrt(),
        }
    }

    /// The floor's middle and half-width, and the river's middle.
    fn course(&self, x: f64) -> (f64, f64, f64) {
        let along = x.max(0.0) / self.reach;
        let wander = |which: u64, length: f64| self.noise.other(which).at(along / length, 0.0);
        // The bends fade out to the west, so that the river enters at the middle of that edge for every seed.
        let middle = 0.5 * self.rows + ease(along / 4.0) * self.reach * (2.2 * wander(1, 6.5) + 0.3 * wander(2, 2.3));
        let half_width = self.reach * (1.0 + 0.35 * wander(3, 2.3));
        let meander = libm::sin(2.6 * along + 1.2 * wander(4, 2.1)) * (0.38 + 0.12 * wander(5, 1.1));
        (middle, half_width, middle + ease(along - 0.2) * half_width * meander)
    }
}

impl Section {
    /// How far a row is from the middle: under 1 on the floor.
    pub fn offset(&self, y: f64) -> f64 {
        (y - self.middle).abs() / self.half_width
    }

    /// Rows that include all those within an offset, and all that the river cuts.
    pub fn rows(&self, offset: f64) -> Range<f64> {
        let (floor, channel) = (offset * self.half_width + 1.0, 1.2 * self.river_half_width + 1.0);
        (self.middle - floor).min(self.river - channel)..(self.middle + floor).max(self.river + channel)
    }

    /// The floor's height at a row, without the river.
    pub fn floor_m(&self, y: f64) -> f64 {
        self.floor_m + BANK_RISE_M * self.offset(y)
    }

    /// A height with the river's channel cut into it. The channel's bed falls evenly, so it never ponds.
    pub fn cut(&self, y: f64, height_m: f64) -> f64 {
        let inside = ease(2.0 - (y - self.river).abs() / (0.6 * self.river_half_width));
        height_m + (self.floor_m - CHANNEL_DEPTH_M - height_m) * inside
    }
}
