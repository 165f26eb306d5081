//! Points and segments in the plane, and finding the segments near a point.

use std::collections::{BTreeSet, HashMap};

/// The side of the squares by which segments are found.
const SQUARE: f64 = 4.0;

/// A place or a direction.
pub type Point = [f64; 2];

/// The unit vector from one point towards another.
pub fn direction(from: Point, to: Point) -> Point {
    [0, 1].map(|axis| (to[axis] - from[axis]) / distance(from, to))
}

/// How far apart two points are.
pub fn distance([x0, y0]: Point, [x1, y1]: Point) -> f64 {
    ((x1 - x0) * (x1 - x0) + (y1 - y0) * (y1 - y0)).sqrt()
}

/// The point at a share of the way.
pub fn between(from: Point, to: Point, share: f64) -> Point {
    [0, 1].map(|axis| from[axis] + share * (to[axis] - from[axis]))
}

/// How far it is from one point to another in a direction.
pub fn ahead(from: Point, to: Point, heading: Point) -> f64 {
    (to[0] - from[0]) * heading[0] + (to[1] - from[1]) * heading[1]
}

/// The point of a segment that is nearest to a point.
pub fn foot([from, to]: [Point; 2], point: Point) -> Point {
    between(from, to, (ahead(from, point, direction(from, to)) / distance(from, to)).clamp(0.0, 1.0))
}

/// The first of some points that is nearest to a point.
pub fn nearest<T>(points: impl Iterator<Item = (Point, T)>, point: Point) -> Option<(Point, T)> {
    points.min_by(|a, b| distance(a.0, point).total_cmp(&distance(b.0, point)))
}

/// The point that is abreast of a point on a line's nearest leg, or beyond that leg's end, and the leg's direction.
pub fn abreast(line: &[Point], point: Point) -> (Point, Point) {
    let legs = line.array_windows().map(|&[from, to]| (foot([from, to], point), direction(from, to)));
    let (foot, heading) = nearest(legs, point).expect("a line has two points");
    ([0, 1].map(|axis| foot[axis] + ahead(foot, point, heading) * heading[axis]), heading)
}

/// The share of the way along a path at which a segment crosses or touches it.
pub fn crossing(path: [Point; 2], segment: [Point; 2]) -> Option<f64> {
    let aside = |[[x0, y0], [x1, y1]]: [Point; 2], [x, y]: Point| (x1 - x0) * (y - y0) - (y1 - y0) * (x - x0);
    let ([from, to], [first, last]) = (path.map(|end| aside(segment, end)), segment.map(|end| aside(path, end)));
    (from != to && from * to <= 0.0 && first * last <= 0.0).then(|| from / (from - to))
}

/// A segment of one of several lines.
#[derive(Clone, Copy)]
pub struct Segment {
    /// Its first and last points.
    pub ends: [Point; 2],
    /// Its line's place among them.
    pub line: usize,
    /// Its place in its line.
    pub place: usize,
}

/// The segments of some lines, by where they are.
#[derive(Clone, Default)]
pub struct Segments {
    all: Vec<Segment>,
    by_square: HashMap<[i64; 2], Vec<usize>>,
}

impl Segments {
    /// Adds those of the line with this number.
    pub fn add(&mut self, line: usize, points: &[Point]) {
        for (place, &[from, to]) in points.array_windows().enumerate() {
            let steps = distance(from, to).ceil();
            let squares = (0..=steps as usize).map(|step| square(between(from, to, step as f64 / steps)));
            for square in BTreeSet::from_iter(squares) {
                self.by_square.entry(square).or_default().push(self.all.len());
            }
            self.all.push(Segment { ends: [from, to], line, place });
        }
    }

    /// At least those that come within 3.5 of a point, in their order.
    pub fn near(&self, point: Point) -> Vec<Segment> {
        let [col, row] = square(point);
        let squares = (col - 1..=col + 1).flat_map(|col| (row - 1..=row + 1).map(move |row| [col, row]));
        let places = BTreeSet::from_iter(squares.filter_map(|square| self.by_square.get(&square)).flatten());
        places.into_iter().map(|&place| self.all[place]).collect()
    }
}

fn square(point: Point) -> [i64; 2] {
    point.map(|at| (at / SQUARE).floor() as i64)
}
