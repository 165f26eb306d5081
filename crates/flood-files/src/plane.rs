//! Points and segments in the plane, and finding the segments near a point.

use std::collections::{BTreeSet, HashMap};

use crate::Window;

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

/// The shares of the way at which a path enters and leaves a box, by the method of Liang and Barsky. If it misses the box,
/// the first is the greater.
pub fn within([from, to]: [Point; 2], corners: [Point; 2]) -> [f64; 2] {
    let (mut enters, mut leaves) = (0.0_f64, 1.0_f64);
    for axis in 0..2 {
        let [one, other] = corners.map(|corner| (corner[axis] - from[axis]) / (to[axis] - from[axis]));
        if !one.is_nan() && !other.is_nan() {
            (enters, leaves) = (enters.max(one.min(other)), leaves.min(one.max(other)));
        }
    }
    [enters, leaves]
}

/// Places along a line that is in cells: its own points, and the middle of its way through each cell. Those outside a
/// window are left out, and the others don't depend on it.
pub fn samples(line: &[Point], window: Window) -> impl Iterator<Item = Point> {
    let (cols, rows) = (window.col_range(), window.row_range());
    let [low, high] = [[cols.start, rows.start], [cols.end, rows.end]].map(|corner| corner.map(|at| at as f64));
    let middles = move |&[from, to]: &[Point; 2]| {
        let [enters, leaves] = within([from, to], [low, high]);
        let mut marks = vec![enters, leaves];
        for axis in 0..2 {
            let [first, last] = [from[axis].min(to[axis]).max(low[axis]), from[axis].max(to[axis]).min(high[axis])];
            let sides = first.floor() as i64 + 1..last.ceil() as i64;
            marks.extend(sides.map(|side| (side as f64 - from[axis]) / (to[axis] - from[axis])));
        }
        marks.retain(|share| (enters..=leaves).contains(share));
        marks.sort_by(f64::total_cmp);
        marks.dedup();
        Vec::from_iter(marks.array_windows().map(|[start, end]| between(from, to, start.midpoint(*end))))
    };
    let is_inside = move |point: &Point| (0..2).all(|axis| (low[axis]..=high[axis]).contains(&point[axis]));
    line.iter().copied().chain(line.array_windows().flat_map(middles)).filter(is_inside)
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
