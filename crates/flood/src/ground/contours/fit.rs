//! Fitting a line or an arc to the middles of a contour's faces.

use std::cell::LazyCell;
use std::ops::Range;

use super::{Contour, MOST_FACES, Side, Xy};

/// A line may pass so many cells from the middle of each face. The centres of the cells are at 0.5.
const SLACK: f64 = 0.62;
/// An arc is fitted to one of these numbers of faces on each side.
const ARCS: [usize; 5] = [MOST_FACES, 24, 18, 13, 9];
/// It fits its far faces less well than a line does, and may pass so many cells from them.
const ARC_SLACK: f64 = 0.72;
/// Half of its curvature counts if it sags by so many cells. The stairs of a straight wall can look like less.
const SAG: f64 = 0.35;
/// One with a radius of fewer cells is a corner.
const LEAST_RADIUS: f64 = 8.0;

/// A straight line near a corner. In a bend it is a tangent.
#[derive(Clone, Copy, PartialEq)]
pub struct Line {
    /// A point on it, in cells from that corner.
    point: [f64; 2],
    normal: [f64; 2],
}

/// What fitting lines to the pieces of a contour needs.
struct Middles {
    /// Those of its faces, in cells from its corner.
    points: [[f64; 2]; 2 * MOST_FACES],
    /// Their sums of x, y, x², xy and y² before each face. These are exact.
    sums: [[f64; 5]; 2 * MOST_FACES + 1],
    /// For each way, a bit for each face that goes that way.
    ways: [u64; 4],
}

impl Middles {
    fn of(contour: &Contour) -> Self {
        let (mut own, corner) =
            (Self { points: [[0.0; 2]; _], sums: [[0.0; 5]; _], ways: [0; 4] }, contour.sides[MOST_FACES].0);
        for at in contour.all.clone() {
            let side @ Side(from, way) = contour.sides[at];
            let middle = |axis: usize| f64::from(from[axis] - corner[axis]) + 0.5 * f64::from(way[axis]);
            let (x, y, [a, b, c, d, e]) = (middle(0), middle(1), own.sums[at]);
            (own.points[at], own.sums[at + 1]) = ([x, y], [a + x, b + y, c + x * x, d + x * y, e + y * y]);
            own.ways[side.bit().trailing_zeros() as usize] |= 1 << at;
        }
        own
    }

    /// The line of least squares through a piece, if it is straight.
    fn fit(&self, piece: Range<usize>) -> Option<Line> {
        let has = |way: usize| self.ways[way] & bits(&piece) != 0;
        if has(0) && has(1) || has(2) && has(3) {
            return None;
        }
        let [x, y, xx, xy, yy] = std::array::from_fn(|k| self.sums[piece.end][k] - self.sums[piece.start][k]);
        let count = piece.len() as f64;
        let (point, [xx, xy, yy]) =
            ([x / count, y / count], [xx * count - x * x, xy * count - x * y, yy * count - y * y]);
        let greater = 0.5 * (xx + yy) + (0.25 * (xx - yy) * (xx - yy) + xy * xy).sqrt();
        let normal = if xx >= yy { [-xy, greater - yy] } else { [greater - xx, -xy] };
        let most = SLACK * normal[0].abs().max(normal[1].abs());
        let is_near = |[x, y]: &[f64; 2]| ((x - point[0]) * normal[0] + (y - point[1]) * normal[1]).abs() <= most;
        self.points[piece].iter().all(is_near).then_some(Line { point, normal })
    }

    /// A straight piece, grown from the corner within `all`. It first grows both ways alike, unless one `leads`.
    fn grown(&self, all: &Range<usize>, leads: [bool; 2]) -> Range<usize> {
        let (start, end, fits) = (MOST_FACES - 1, MOST_FACES + 1, |piece: Range<usize>| self.fit(piece).is_some());
        let [back, forth] = [start - all.start, all.end - end];
        let (start, end) = match leads {
            [true, _] => (start - most(back, |by| fits(start - by..end)), end),
            [_, true] => (start, end + most(forth, |by| fits(start..end + by))),
            _ => {
                let by = most(back.min(forth), |by| fits(start - by..end + by));
                (start - by, end + by)
            }
        };
        let start = start - if leads[0] { 0 } else { most(start - all.start, |by| fits(start - by..end)) };
        start..end + if leads[1] { 0 } else { most(all.end - end, |by| fits(start..end + by)) }
    }

    /// A piece without a riser at either end, which may be the start of another wall.
    fn trimmed(&self, piece: Range<usize>) -> Range<usize> {
        let [east, west, south, north] = self.ways.map(|faces| (faces & bits(&piece)).count_ones());
        let risers = if east + west < south + north { &self.ways[..2] } else { &self.ways[2..] };
        let is_riser = |at: usize| ((risers[0] | risers[1]) >> at & 1) as usize;
        piece.start + is_riser(piece.start)..piece.end - is_riser(piece.end - 1)
    }

    /// The longest straight piece round the corner, within `all`.
    fn straight(&self, all: &Range<usize>) -> Option<Range<usize>> {
        let whole = self.fit(all.clone()).map(|_| all.clone());
        let leads = [[false, false], [true, false], [false, true]].into_iter().filter(|_| whole.is_none());
        let pieces = whole.clone().into_iter().chain(leads.map(|leads| self.grown(all, leads)));
        let around = pieces.map(|piece| self.trimmed(piece));
        let around = around.filter(|piece| piece.start < MOST_FACES && MOST_FACES < piece.end);
        around.reduce(|best, piece| if piece.len() > best.len() { piece } else { best })
    }

    /// The tangent at the corner of the circle of least squares through so many faces on each side, if they are an arc.
    ///
    /// Far faces count for less. So the circles of one corner and the next hardly differ, and make a smooth wall.
    fn tangent(&self, faces: usize) -> Option<Line> {
        let points = &self.points[MOST_FACES - faces..MOST_FACES + faces];
        let chord = [0, 1].map(|axis| points[2 * faces - 1][axis] - points[0][axis]);
        let chord2 = chord[0] * chord[0] + chord[1] * chord[1];
        let [cos, sin] = chord.map(|part| part / chord2.sqrt());
        // The way across the chord is a sum of these terms, on any circle or line.
        let terms = |&[x, y]: &[f64; 2]| [1.0, x * cos + y * sin, x * x + y * y, y * cos - x * sin];
        let mut sums = [[0.0; 4]; 3];
        for (terms, at) in points.iter().map(terms).zip(0..) {
            let far = (f64::from(at) + 0.5) / faces as f64 - 1.0;
            let weight = 1.0 - far * far;
            for (row, own) in sums.iter_mut().zip(terms) {
                *row = std::array::from_fn(|k| row[k] + weight * own * terms[k]);
            }
        }
        let [aside, slope, bend] = solved(sums);
        let normal = |[x, y]: [f64; 2]| [slope * cos + sin + 2.0 * bend * x, slope * sin - cos + 2.0 * bend * y];
        let is_near = |point: &[f64; 2]| {
            let ([_, along, far2, across], [x, y]) = (terms(point), normal(*point));
            (aside + slope * along + bend * far2 - across).abs() <= ARC_SLACK * x.abs().max(y.abs())
        };
        if !(bend.abs() * 2.0 * LEAST_RADIUS < 1.0 && points.iter().all(is_near)) {
            return None;
        }
        // A choice between line and arc would make a step in the wall wherever it changed.
        let sag = 0.25 * bend * chord2 / SAG;
        let sure = (sag * sag) * (sag * sag);
        let [aside, slope, _] = solved([sums[0], sums[1], [0.0, 0.0, 1.0, bend * sure / (1.0 + sure)]]);
        let normal = [slope * cos + sin, slope * sin - cos];
        Some(Line { point: normal.map(|part| -aside * part / (1.0 + slope * slope)), normal })
    }
}

/// A bit for each face of a piece.
fn bits(piece: &Range<usize>) -> u64 {
    (1 << piece.end) - (1 << piece.start)
}

/// The greatest number up to a `limit` that `holds`, by bisection. 0 does.
fn most(limit: usize, holds: impl Fn(usize) -> bool) -> usize {
    let (mut good, mut bad) = (0, limit + 1);
    while bad - good > 1 {
        let middle = good.midpoint(bad);
        (good, bad) = if holds(middle) { (middle, bad) } else { (good, middle) };
    }
    good
}

/// The solution of three normal equations.
fn solved(mut rows: [[f64; 4]; 3]) -> [f64; 3] {
    for (at, other) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
        let (pivot, share) = (rows[at], rows[other][at] / rows[at][at]);
        rows[other] = std::array::from_fn(|k| rows[other][k] - share * pivot[k]);
    }
    std::array::from_fn(|at| rows[at][3] / rows[at][at])
}

impl Contour {
    /// The line of its longest straight piece round its corner, if that has enough faces, or the tangent of a longer arc.
    /// A true corner has none.
    pub fn line(&self, least_faces: usize) -> Option<Line> {
        let room = (MOST_FACES - self.all.start).min(self.all.end - MOST_FACES);
        if self.onward.len() < least_faces && room < ARCS[ARCS.len() - 1] {
            return None;
        }
        let middles = Middles::of(self);
        let straight = LazyCell::new(|| middles.straight(&self.onward).unwrap_or_default());
        let is_longer =
            |faces: usize| faces == MOST_FACES || 2 * faces > self.onward.len() || 2 * faces > straight.len();
        let mut arcs = ARCS.into_iter().filter(|&faces| faces <= room).take_while(|&faces| is_longer(faces));
        let arc = arcs.find_map(|faces| middles.tangent(faces));
        arc.or_else(|| (straight.len() >= least_faces).then(|| middles.fit(straight.clone()))?)
    }
}

impl Line {
    /// Whether it is at a slant to the grid.
    pub fn slants(&self) -> bool {
        self.normal[0] != 0.0 && self.normal[1] != 0.0
    }

    /// Its normal of length 1, to the side that a way leads to.
    pub fn normal(&self, way: Xy) -> [f64; 2] {
        let [x, y] = self.normal;
        let length = (x * x + y * y).sqrt().copysign(x * f64::from(way[0]) + y * f64::from(way[1]));
        [x / length, y / length]
    }

    /// How far a place is from it along such a `normal`. The place is in cells from its corner.
    pub fn distance(&self, place: Xy, normal: [f64; 2]) -> f64 {
        (f64::from(place[0]) - self.point[0]) * normal[0] + (f64::from(place[1]) - self.point[1]) * normal[1]
    }

    /// By how many cells the face that goes some way from its corner has to be lengthened, so as to end on it.
    pub fn beyond(&self, way: Xy) -> f64 {
        let along = |[x, y]: [f64; 2]| x * self.normal[0] + y * self.normal[1];
        if self.slants() { -along(self.point) / along(way.map(f64::from)) } else { 0.0 }
    }
}
