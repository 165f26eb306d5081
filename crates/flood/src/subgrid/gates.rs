//! Gaps in straight, sheer walls that are thinner than a cell.
//!
//! Each cell is on the side of such a wall that has its lowest pixel, so the wall is a staircase of faces. A gap joins both sides
//! of its own cells, and several faces could then pass it once each. So each face of the staircase stands for the part of the wall's
//! line that is abreast of it, and is as wide as that is open. Together they have the gap's true width, at any angle.

use std::collections::BTreeSet;

use ledgerline::Result;
use ledgerline_flood_io::{Raster, Window};

/// A wall is followed for so many pixels from a face's ends.
pub const FOLLOWED: usize = 16;
/// It is straight if it is so many times as long as the band that holds it is wide.
const SLENDER: f64 = 4.0;

/// A pixel's column and row.
pub type Pixel = [isize; 2];

/// The heights around some cells. Pixels count from those cells' corner.
pub struct Surroundings {
    window: Window,
    heights: Vec<f64>,
}

/// A straight piece of wall.
pub struct Wall {
    middle: [f64; 2],
    /// Its direction.
    way: [f64; 2],
    /// Where along it each of its pixels is, in order. Those beyond a gap count too.
    places: Vec<f64>,
}

fn centre(pixel: Pixel) -> [f64; 2] {
    pixel.map(|at| at as f64 + 0.5)
}

impl Surroundings {
    /// Reads them, given the cells' own pixels.
    pub fn read(pixels: &Raster, own: Window) -> Result<Self> {
        let heights = pixels.read(own.grown(FOLLOWED))?;
        Ok(Self { window: Window { row: 0, col: 0, ..own }.grown(FOLLOWED), heights })
    }

    fn height(&self, [col, row]: Pixel) -> f64 {
        self.heights[(row - self.window.row) as usize * self.window.cols + (col - self.window.col) as usize]
    }

    /// The wall beside a face, given that face's `ends`, if all that is over a height in some pixels `near` it is one, and `thin`ner than that.
    pub fn wall(&self, ends: [Pixel; 2], near: Window, over_m: f64, thin: usize) -> Option<Wall> {
        let range = |axis: usize| ends[0][axis] - FOLLOWED as isize..ends[1][axis] + FOLLOWED as isize;
        let is_high = |&pixel: &Pixel| (0..2).all(|it| range(it).contains(&pixel[it])) && self.height(pixel) > over_m;
        let all = near.row_range().flat_map(|row| near.col_range().map(move |col| [col, row]));
        let mut open = Vec::from_iter(all.filter(is_high));
        let mut joined = BTreeSet::from_iter(open.iter().copied());
        while let Some([col, row]) = open.pop() {
            // Most high ground is no thin wall, and this soon shows it.
            let is_inside = |at: usize| is_high(&[col + (at % thin) as isize, row + (at / thin) as isize]);
            if (0..thin * thin).all(is_inside) {
                return None;
            }
            let around = (0..9).map(|at| [col + at % 3 - 1, row + at / 3 - 1]);
            open.extend(around.filter(|pixel| is_high(pixel) && joined.insert(*pixel)));
        }
        let mut wall = Wall::through(&Vec::from_iter(joined.into_iter().map(centre)), thin)?;
        let all = range(1).flat_map(|row| range(0).map(move |col| [col, row])).filter(is_high).map(centre);
        let in_line = all.filter(|&point| wall.aside(point).abs() < 0.5 * thin as f64);
        wall.places = in_line.map(|point| wall.along(point)).collect();
        wall.places.sort_by(f64::total_cmp);
        Some(wall)
    }
}

impl Wall {
    /// The line that fits some points best, if they are straight and thin. It has no places yet.
    fn through(points: &[[f64; 2]], thin: usize) -> Option<Self> {
        let middle = [0, 1].map(|axis| points.iter().map(|point| point[axis]).sum::<f64>() / points.len() as f64);
        let moment =
            |a: usize, b: usize| points.iter().map(|it| (it[a] - middle[a]) * (it[b] - middle[b])).sum::<f64>();
        let (sin, cos) = libm::sincos(0.5 * libm::atan2(2.0 * moment(0, 1), moment(0, 0) - moment(1, 1)));
        let wall = Self { middle, way: [cos, sin], places: Vec::new() };
        let extent = |of: fn(&Self, [f64; 2]) -> f64| {
            let each = points.iter().map(|&point| of(&wall, point));
            Some(each.clone().reduce(f64::max)? - each.reduce(f64::min)? + 1.0)
        };
        let (long, wide) = (extent(Self::along)?, extent(Self::aside)?);
        (wide <= thin as f64 && long >= (SLENDER * wide).max(thin as f64)).then_some(wall)
    }

    fn along(&self, [x, y]: [f64; 2]) -> f64 {
        (x - self.middle[0]) * self.way[0] + (y - self.middle[1]) * self.way[1]
    }

    fn aside(&self, [x, y]: [f64; 2]) -> f64 {
        (x - self.middle[0]) * self.way[1] - (y - self.middle[1]) * self.way[0]
    }

    /// Which side a pixel is on. One on the line is on the same as the pixels to its west or north.
    pub fn side(&self, pixel: Pixel) -> bool {
        let [x, y] = centre(pixel);
        self.aside([x - 0.01, y - 0.003]) > 0.0
    }

    /// The open width that a face has, which goes from one corner of pixels to another with a `side` on its left. At each end it
    /// also takes in some `more` of the line.
    pub fn open(&self, ends: [Pixel; 2], side: bool, more: [f64; 2]) -> f64 {
        let [from, to] = ends.map(|end| self.along(end.map(|at| at as f64)));
        let [from, to] = if side { [from - more[0], to + more[1]] } else { [to - more[1], from + more[0]] };
        // A wall has a pixel for each of its rows or columns, though those may be staggered.
        let [one, other] = self.way.map(f64::abs);
        let half = 0.5 / one.max(other);
        let (mut open, mut at) = (0.0, from);
        let mut last = f64::NEG_INFINITY;
        for &place in self.places.iter().chain([&f64::INFINITY]) {
            if place - last > one + other + 0.01 {
                open += ((place - half).min(to) - at).max(0.0);
            }
            (at, last) = (at.max(place + half), place);
        }
        open
    }
}
