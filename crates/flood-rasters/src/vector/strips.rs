//! The ground that shapes cover, where a line has a width.

use std::f64::consts::{SQRT_2, TAU};

use super::{Kind, Layer, Point, Points};
use crate::Grid;

/// The round end of a strip is a polygon with so many corners.
const CORNERS: u32 = 32;

impl Layer {
    /// Adds a polygon with some rings, which has a value.
    pub fn add_area<'a>(&mut self, rings: impl IntoIterator<Item = &'a Points>, value: Option<u32>) {
        for ring in rings {
            self.points.extend(ring.iter().map(|&[x, y, _]| [x, y]));
            self.end_part();
        }
        self.end_area(value);
    }

    /// Adds polygons that cover all within half of `width_m` of a line, and the centre of each pixel that it passes through.
    /// So a narrow bank has no gap, and a narrow ditch no dam.
    pub fn add_strip(&mut self, line: &Points, width_m: f64, grid: &Grid, value: Option<u32>) {
        let half = width_m / grid.unit_m / 2.0;
        for &[x, y, _] in line.iter().filter(|_| half > 0.0) {
            let corner = |at: u32| libm::sincos(f64::from(at) * TAU / f64::from(CORNERS));
            self.add_outline(value, (0..CORNERS).map(corner).map(|(sin, cos)| [x + half * cos, y + half * sin]));
        }
        for &[[x0, y0, _], [x1, y1, _]] in line.array_windows().filter(|[from, to]| from[..2] != to[..2]) {
            let length = libm::hypot(x1 - x0, y1 - y0);
            let [dx, dy] = [half * (y0 - y1) / length, half * (x1 - x0) / length];
            self.add_outline(value, [[x0 + dx, y0 + dy], [x1 + dx, y1 + dy], [x1 - dx, y1 - dy], [x0 - dx, y0 - dy]]);
            if 2.0 * half < SQRT_2 * grid.cell_width.max(grid.cell_height) {
                // What a pixel sweeps as it slides along. These are half of its sides, toward the far end.
                let [dx, dy] = [(grid.cell_width / 2.0).copysign(x1 - x0), (grid.cell_height / 2.0).copysign(y1 - y0)];
                let start = [[x0 - dx, y0 + dy], [x0 - dx, y0 - dy], [x0 + dx, y0 - dy]];
                self.add_outline(value, [start, [[x1 + dx, y1 - dy], [x1 + dx, y1 + dy], [x1 - dx, y1 + dy]]].concat());
            }
        }
    }

    fn add_outline(&mut self, value: Option<u32>, corners: impl IntoIterator<Item = Point>) {
        self.points.extend(corners);
        self.end_part();
        self.end_area(value);
    }

    fn end_area(&mut self, value: Option<u32>) {
        let first = self.shapes.len();
        self.end_shape(Kind::Polygon);
        self.shapes[first..].iter_mut().for_each(|shape| shape.value = value);
    }
}
