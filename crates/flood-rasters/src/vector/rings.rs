//! Sorting the rings of a shapefile's feature into polygons. The file has them in one list, and doesn't say whose hole a ring is.
//!
//! A ring is a hole of the smallest outline around it, unless both run clockwise. Any other ring is an outline. Direction alone
//! won't do: the specification has outlines run clockwise and holes the other way, but some scripts write the reverse, and
//! GDAL 3.6 turns a part round if it begins inside another.

use std::cell::OnceCell;

use static_aabb2d_index::StaticAABB2DIndex;

use super::Point;
use super::polygons::{Bounds, bounds, index};

/// A hole that touches its outline may stick out of that one's box by rounding. This share of its own size is allowed.
const SLACK: f64 = 0.01;

struct Ring<'a> {
    points: &'a [Point],
    bounds: Bounds,
    /// Twice its area, which is positive if it runs clockwise.
    area: f64,
    sides: OnceCell<StaticAABB2DIndex<f64>>,
}

impl<'a> Ring<'a> {
    fn new(points: &'a [Point]) -> Self {
        let ring = Ring { points, bounds: bounds(points), area: 0.0, sides: OnceCell::new() };
        let under = |[[x0, y0], [x1, y1]]: [Point; 2]| (x1 - x0) * (y0 + y1 - 2.0 * ring.bounds[1]);
        Ring { area: (0..points.len()).map(|at| under(ring.side(at))).sum(), ..ring }
    }

    fn side(&self, at: usize) -> [Point; 2] {
        [self.points[at], self.points[(at + 1) % self.points.len()]]
    }

    /// The x at which one of its sides crosses the line at `y`, if it does.
    fn crossing(&self, side: usize, y: f64) -> Option<f64> {
        let [[x0, y0], [x1, y1]] = self.side(side);
        ((y0 <= y) != (y1 <= y)).then(|| x0 + (y - y0) * (x1 - x0) / (y1 - y0))
    }

    /// A point that is inside it, and not on a side that it may share with another ring.
    fn inner_point(&self) -> Option<Point> {
        let y = self.bounds[1].midpoint(self.bounds[3]);
        let mut crossings = Vec::from_iter((0..self.points.len()).filter_map(|side| self.crossing(side, y)));
        crossings.sort_by(f64::total_cmp);
        let [from, to] = crossings.as_chunks().0.iter().max_by(|[a, b], [c, d]| (b - a).total_cmp(&(d - c)))?;
        Some([from.midpoint(*to), y])
    }

    fn holds(&self, [x, y]: Point) -> bool {
        let sides = self.sides.get_or_init(|| index((0..self.points.len()).map(|at| bounds(&self.side(at)))));
        let crossings = sides.query_iter(x, y, f64::MAX, y).filter_map(|side| self.crossing(side, y));
        crossings.filter(|&at| at > x).count() % 2 == 1
    }

    fn is_in_box_of(&self, other: &Ring) -> bool {
        (0..2).all(|axis| {
            let [least, most] = [self.bounds[axis], self.bounds[axis + 2]];
            (other.bounds[axis] - least).max(most - other.bounds[axis + 2]) <= SLACK * (most - least)
        })
    }
}

/// A point inside the first of some rings that lies within another, larger polygon. Each of `polygons` is its rings.
pub(super) fn first_within<'a>(rings: impl Iterator<Item = &'a [Point]>, polygons: &[Vec<&[Point]>]) -> Option<Point> {
    let polygons = Vec::from_iter(polygons.iter().map(|rings| Vec::from_iter(rings.iter().map(|it| Ring::new(it)))));
    let boxes = index(polygons.iter().map(|rings| bounds(rings.iter().flat_map(|ring| ring.points))));
    rings.map(Ring::new).find_map(|ring| {
        let [x, y] = ring.inner_point()?;
        let is_around = |other: &&Ring| {
            ring.area.abs() < (1.0 - SLACK) * other.area.abs() && ring.is_in_box_of(other) && other.holds([x, y])
        };
        let holds = |other: usize| polygons[other].iter().filter(is_around).count() % 2 == 1;
        boxes.query_iter(x, y, x, y).any(holds).then_some([x, y])
    })
}

/// The numbers of each polygon's rings, with its outline first. All points are finite.
pub(super) fn into_polygons(rings: &[&[Point]]) -> Vec<Vec<usize>> {
    let rings = Vec::from_iter(rings.iter().map(|points| Ring::new(points)));
    let (boxes, size) = (index(rings.iter().map(|ring| ring.bounds)), |number: &usize| rings[*number].area.abs());
    let (mut largest_first, mut polygons) = (Vec::from_iter(0..rings.len()), vec![Vec::new(); rings.len()]);
    largest_first.sort_by(|one, other| size(other).total_cmp(&size(one)));
    for number in largest_first {
        let ring = &rings[number];
        let outline = ring.inner_point().and_then(|[x, y]| {
            let is_around =
                |other: &Ring| (ring.area < 0.0 || other.area < 0.0) && ring.is_in_box_of(other) && other.holds([x, y]);
            let outlines = boxes.query_iter(x, y, x, y).filter(|&other| !polygons[other].is_empty());
            outlines.filter(|&other| is_around(&rings[other])).min_by(|one, other| size(one).total_cmp(&size(other)))
        });
        polygons[outline.unwrap_or(number)].push(number);
    }
    polygons.retain(|rings| !rings.is_empty());
    polygons
}
