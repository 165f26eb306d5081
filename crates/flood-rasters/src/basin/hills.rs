//! The hills of a generated basin: a coarse lattice of heights in which every point drains to the main valley.
//!
//! Streams cut until their slope falls with the area that they drain. Routing the water and then setting each
//! point's height from its stream's slope, a few times over, gives the branching valleys of a real catchment.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::f64::consts::SQRT_2;

use super::noise::{Noise, ease};
use super::valley::Valley;

/// Lattice points along the side of a square basin. Every node builds the lattice, so it doesn't grow with the grid.
const POINTS_ACROSS: f64 = 240.0;
/// Lattice points beyond each edge, which the bending of the lattice may bring into view.
const MARGIN: f64 = 4.0;
const ROUNDS: usize = 7;
/// The slope of a hillside that drains nothing but itself.
const STEEPEST: f64 = 0.42;
/// A hillside's usual length. A lattice point that stands for more ground than this drains more, and is less steep.
const HILLSIDE_M: f64 = 100.0;
/// The steepest slope between two lattice points.
const CLIFF: f64 = 0.6;
/// The rows and columns from a point to its neighbours.
const STEPS: [(isize, isize); 8] = [(-1, 0), (0, -1), (0, 1), (1, 0), (-1, -1), (-1, 1), (1, -1), (1, 1)];

pub(super) struct Hills {
    /// Cells between lattice points.
    pub spacing: f64,
    cols: usize,
    heights_m: Vec<f64>,
    /// Whether a point is on the valley floor, where its height is given.
    outlet: Vec<bool>,
    /// A point's slope if it drained nothing else.
    steepness: Vec<f64>,
}

impl Hills {
    pub fn new(noise: Noise, valley: &Valley, rows: usize, cols: usize, cell_m: f64) -> Hills {
        let (rows, cols) = (rows as f64, cols as f64);
        let spacing = ((rows * cols).sqrt() / POINTS_ACROSS).max(rows.max(cols) / 8192.0).max(3.0);
        let [rows, cols] = [rows, cols].map(|cells| (cells / spacing + 2.0 * MARGIN) as usize + 2);
        let mut hills = Hills { spacing, cols, heights_m: Vec::new(), outlet: Vec::new(), steepness: Vec::new() };
        let sections: Vec<_> = (0..cols).map(|col| valley.section((col as f64 - MARGIN) * spacing)).collect();
        for row in 0..rows {
            let y = (row as f64 - MARGIN) * spacing;
            let mut waves =
                [4.0, 11.0, 29.0, 53.0].map(|size| (size, noise.other(size as u64).along(row as f64 / size)));
            for (col, section) in sections.iter().enumerate() {
                let [small, medium, large, rock] = waves.each_mut().map(|(size, wave)| wave(col as f64 / *size));
                let offset = section.offset(y);
                let outlet = offset < 1.0 || section.offset(y - spacing).min(section.offset(y + spacing)) > offset;
                let rough = noise.corner(col as u64, row as u64);
                // Outside the valley these heights only guide the first routing.
                let guide = 1000.0 + 1.2 * offset + 0.7 * rough + 0.8 * small + 1.0 * medium + 1.4 * large;
                hills.heights_m.push(section.floor_m(y) + if outlet { 0.0 } else { guide });
                hills.outlet.push(outlet);
                let foothills = 0.3 + 0.7 * ease((offset - 1.0) / 2.5);
                hills.steepness.push(STEEPEST * foothills * (1.0 + 0.35 * rock + 0.2 * medium + 0.15 * rough));
            }
        }
        let mut downstream = hills.flood_from_valley();
        for _ in 0..ROUNDS {
            hills.cut(&downstream, spacing * cell_m);
            downstream = hills.steepest_descent();
        }
        hills.cut(&downstream, spacing * cell_m);
        hills.slump(spacing * cell_m);
        hills
    }

    /// The heights at positions in lattice spacings from the grid's north-west corner.
    ///
    /// Each square is two flat triangles, folded along its lower diagonal. That is the way that a stream crosses it,
    /// so no stream meets a rise between two points.
    pub fn heights_m(&self, places: &[[f64; 2]], heights_m: &mut [f64]) {
        // Neighbouring cells are mostly in one square.
        let (mut corner, mut square) = ([f64::NAN; 2], [0.0; 4]);
        for (height_m, place) in heights_m.iter_mut().zip(places) {
            let [x, y] = place.map(|spacings| spacings + MARGIN);
            let (mut east, mut south) = (x - corner[0], y - corner[1]);
            if !((0.0..1.0).contains(&east) && (0.0..1.0).contains(&south)) {
                let (col, row) = (x as u32, y as u32);
                let at = row as usize * self.cols + col as usize;
                let [nw, ne, sw, se] = [0, 1, self.cols, self.cols + 1].map(|corner| self.heights_m[at + corner]);
                (corner, square) = ([col.into(), row.into()], [nw, ne - nw, sw - nw, nw + se - ne - sw]);
                (east, south) = (x - corner[0], y - corner[1]);
            }
            let ([nw, rise_east, rise_south, twist], past) = (square, east + south - 1.0);
            // Unlike `min` and `max`, these need no test for NaN.
            let (least, past) = (if east < south { east } else { south }, if past > 0.0 { past } else { 0.0 });
            *height_m = nw + rise_east * east + rise_south * south + twist * if twist < 0.0 { least } else { past };
        }
    }

    /// A point's neighbours, each with its distance in lattice spacings.
    fn neighbours(&self, point: usize) -> impl Iterator<Item = (usize, f64)> + use<> {
        let (cols, points, col) = (self.cols, self.heights_m.len(), point % self.cols);
        STEPS.into_iter().filter_map(move |(down, right)| {
            let other = point.wrapping_add_signed(down * cols as isize + right);
            (col.wrapping_add_signed(right) < cols && other < points).then_some((other, distance(down, right)))
        })
    }

    /// Where each point's water goes, and how far, if water rose from the valley: a routing that has no pit.
    fn flood_from_valley(&self) -> Vec<(usize, f64)> {
        let points = 0..self.outlet.len();
        let mut downstream: Vec<_> = points.clone().map(|point| (point, 0.0)).collect();
        let mut reached = self.outlet.clone();
        // Positive floats are in the order of their bits.
        let entry = |point: usize| Reverse((self.heights_m[point].to_bits(), point));
        let mut shore: BinaryHeap<_> = points.filter(|&point| reached[point]).map(entry).collect();
        while let Some(Reverse((_, point))) = shore.pop() {
            for (other, distance) in self.neighbours(point) {
                if !std::mem::replace(&mut reached[other], true) {
                    downstream[other] = (point, distance);
                    shore.push(entry(other));
                }
            }
        }
        downstream
    }

    fn steepest_descent(&self) -> Vec<(usize, f64)> {
        // A row at a time for each direction, which needs no branch. Beyond the lattice is infinitely high.
        let rows = Vec::from_iter(
            self.heights_m.chunks(self.cols).map(|row| [&[f64::INFINITY], row, &[f64::INFINITY]].concat()),
        );
        let mut downstream = Vec::with_capacity(self.outlet.len());
        for (row, heights_m) in self.heights_m.chunks(self.cols).enumerate() {
            let (mut slopes, mut steps) = (vec![0.0; self.cols], vec![STEPS.len(); self.cols]);
            for (step, &(down, right)) in STEPS.iter().enumerate() {
                let Some(others) = rows.get(row.wrapping_add_signed(down)) else { continue };
                let (falls, distance) = (heights_m.iter().zip(&others[(1 + right) as usize..]), distance(down, right));
                for ((steepest, best), (here, other)) in slopes.iter_mut().zip(&mut steps).zip(falls) {
                    let slope = (here - other) / distance;
                    (*steepest, *best) = if slope > *steepest { (slope, step) } else { (*steepest, *best) };
                }
            }
            downstream.extend(steps.into_iter().zip(row * self.cols..).map(|(step, point)| {
                match STEPS.get(step).filter(|_| !self.outlet[point]) {
                    Some(&(down, right)) => {
                        (point.wrapping_add_signed(down * self.cols as isize + right), distance(down, right))
                    }
                    None => (point, 0.0),
                }
            }));
        }
        downstream
    }

    /// Lowers the cliffs that are left where a long, high catchment borders a short one. A point that is lowered is
    /// still above the neighbour that it fell towards, so this makes no pit.
    fn slump(&mut self, spacing_m: f64) {
        let (points, step_m) = (0..self.heights_m.len(), CLIFF * gentleness(1.0, spacing_m) * spacing_m);
        for point in points.clone().chain(points.rev()) {
            let limits = self.neighbours(point).map(|(other, distance)| self.heights_m[other] + distance * step_m);
            self.heights_m[point] = limits.fold(self.heights_m[point], f64::min);
        }
    }

    /// Sets every height from the one downstream, by the slope that suits the area drained.
    fn cut(&mut self, downstream: &[(usize, f64)], spacing_m: f64) {
        let mut feeders = vec![0u8; downstream.len()];
        downstream.iter().for_each(|&(below, _)| feeders[below] += 1);
        // An outlet feeds itself, so it never joins the order, which goes from the ridges down.
        let mut order: Vec<usize> = (0..downstream.len()).filter(|&point| feeders[point] == 0).collect();
        let mut area = vec![1.0f64; downstream.len()];
        let mut next = 0;
        while let Some(&point) = order.get(next) {
            let below = downstream[point].0;
            area[below] += area[point];
            feeders[below] -= 1;
            if feeders[below] == 0 {
                order.push(below);
            }
            next += 1;
        }
        for &point in order.iter().rev() {
            let (below, distance) = downstream[point];
            let slope = self.steepness[point] * gentleness(area[point], spacing_m);
            self.heights_m[point] = self.heights_m[below] + slope * distance * spacing_m;
        }
    }
}

fn distance(down: isize, right: isize) -> f64 {
    if down * right == 0 { 1.0 } else { SQRT_2 }
}

/// A stream's slope as a share of a hillside's, by how many lattice points it drains.
fn gentleness(points: f64, spacing_m: f64) -> f64 {
    let across = (spacing_m / HILLSIDE_M).max(1.0);
    1.0 / (0.85 + 0.15 * points * across * across).sqrt()
}
