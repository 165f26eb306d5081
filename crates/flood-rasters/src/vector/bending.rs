//! A polygon's side is straight in its own coordinate system, and so bends in the terrain's.

use super::polygons::{Bounds, bounds};
use super::{Layer, Point};
use crate::Grid;
use crate::raster::Conversion;

/// Over the terrain, a side may be off by this share of a cell.
const OFF_MAX: f64 = 0.1;
/// A shorter side bends by under a centimetre.
const STRAIGHT_M: f64 = 200.0;
/// A longer one may bend both ways, so that its middle shows nothing.
const LONG_M: f64 = 50_000.0;
/// So many halvings make a straight piece of the equator.
const HALVINGS_MAX: u32 = 18;

/// A point in the layer's system, and in the terrain's.
type Both = [Point; 2];

impl Layer {
    /// Its polygons in the terrain's system, with points added where their sides bend.
    pub(super) fn bent(&self, conversion: &Conversion, grid: &Grid) -> Result<Layer, String> {
        let (mut corners, mut bent) = (self.points.clone(), Layer { shapes: self.shapes.clone(), ..Layer::default() });
        conversion.apply(&mut corners)?;
        let both = |at: usize| [self.points[at], corners[at]];
        for ring in self.shapes.iter().flat_map(|shape| self.parts(shape)) {
            for at in ring.clone() {
                bent.points.push(corners[at]);
                if at + 1 < ring.end {
                    add_between([both(at), both(at + 1)], (conversion, grid), HALVINGS_MAX, &mut bent.points);
                }
            }
            bent.end_part();
        }
        Ok(bent)
    }
}

/// The points are the same in either direction, so two polygons that share a side still do.
fn add_between([from, to]: [Both; 2], onto: (&Conversion, &Grid), halvings: u32, points: &mut Vec<Point>) {
    let (conversion, grid) = onto;
    let (east, north) = (to[1][0] - from[1][0], to[1][1] - from[1][1]);
    let length = (east * east + north * north).sqrt();
    let [own, straight] = [0, 1].map(|system| [0, 1].map(|axis| 0.5 * (from[system][axis] + to[system][axis])));
    let mut middle = [own];
    // Far from the terrain, a point may have no place in its system.
    if halvings == 0 || length * grid.unit_m < STRAIGHT_M || conversion.apply(&mut middle).is_err() {
        return;
    }
    let [middle] = middle;
    // A side across the 180th meridian is meant to go the short way.
    if (middle[0] - straight[0]).abs().max((middle[1] - straight[1]).abs()) > length {
        return;
    }
    let off = ((middle[0] - straight[0]) * north - (middle[1] - straight[1]) * east).abs() / length;
    let allowed = (OFF_MAX * grid.cell_width).max(0.25 * distance(bounds(&[from[1], middle, to[1]]), grid));
    if off > allowed || length * grid.unit_m > LONG_M {
        add_between([from, [own, middle]], onto, halvings - 1, points);
        points.push(middle);
        add_between([[own, middle], to], onto, halvings - 1, points);
    }
}

/// How far a box is from a grid, at least.
fn distance([west, south, east, north]: Bounds, grid: &Grid) -> f64 {
    [grid.west - east, west - grid.east(), grid.south() - north, south - grid.north].into_iter().fold(0.0, f64::max)
}
