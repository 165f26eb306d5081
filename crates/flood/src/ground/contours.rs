//! The true line of a contour, from the staircase of faces that parts the cells under it from the rest.

use std::collections::HashSet;
use std::ops::Range;

use super::OUTSIDE;

/// A line is fitted to at most so many faces on each side of a corner.
pub const MOST_FACES: usize = 24;
/// It may pass so many cells from the middle of each. The centres of the cells are at 0.5.
const SLACK: f64 = 0.62;
/// The ways from a corner of cells to the next.
pub const WAYS: [Xy; 4] = [[1, 0], [0, 1], [-1, 0], [0, -1]];

/// A column and a row, or a step in them. A corner has those of the cell to its south-east.
pub type Xy = [i32; 2];

/// A face, as a corner and the way to the next. On a contour, its low side is [`left`] of that.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Side(pub Xy, pub Xy);

/// Some cells.
pub struct Beds {
    /// Row by row.
    pub values: Vec<f32>,
    /// How many a row has.
    pub cols: usize,
    /// The faces of the outline that are no walls, as cells and the ways out of them.
    pub open: HashSet<[Xy; 2]>,
}

/// The faces of a contour on both sides of a corner.
#[derive(PartialEq)]
pub struct Contour {
    /// The corner is between the two halves.
    sides: [Side; 2 * MOST_FACES],
    /// Those that it has.
    pub all: Range<usize>,
}

/// A straight line near a corner.
#[derive(Clone, Copy)]
pub struct Line {
    /// A point on it, in cells from that corner.
    point: [f64; 2],
    normal: [f64; 2],
}

/// A way, turned by a right angle.
pub fn left([x, y]: Xy) -> Xy {
    [-y, x]
}

/// A place some steps on.
pub fn moved(from: Xy, way: Xy, steps: i32) -> Xy {
    [from[0] + steps * way[0], from[1] + steps * way[1]]
}

/// The cells around a corner.
pub fn around(corner: Xy) -> [Xy; 4] {
    [[0, 0], [-1, 0], [0, -1], [-1, -1]].map(|step| moved(corner, step, 1))
}

impl Side {
    /// The way across it, from its left to its right.
    pub fn up(self) -> Xy {
        moved([0, 0], left(self.1), -1)
    }

    /// The cells to its left and its right.
    pub fn cells(self) -> [Xy; 2] {
        let (Self(corner, way), aside) = (self, left(self.1));
        let low = [corner[0] + ((way[0] + aside[0]) >> 1), corner[1] + ((way[1] + aside[1]) >> 1)];
        [low, moved(low, aside, -1)]
    }

    /// The same face, from its other end.
    pub fn reversed(self) -> Self {
        Self(moved(self.0, self.1, 1), moved([0, 0], self.1, -1))
    }

    /// A bit for its way.
    fn bit(self) -> u8 {
        1 << (2 * self.1[1].abs() + i32::from(self.1[0] + self.1[1] < 0))
    }
}

/// Whether some [bits](Side::bit) have two opposite ways.
fn turns_back(ways: u8) -> bool {
    ways & ways >> 1 & 0b101 != 0
}

impl Beds {
    /// That of a cell.
    pub fn at(&self, [col, row]: Xy) -> f32 {
        self.values[row as usize * self.cols + col as usize]
    }

    fn parts(&self, side: Side, height_m: f32) -> bool {
        let [low, high] = side.cells();
        let top_m = self.at(high);
        top_m >= height_m && self.at(low) < height_m && (top_m < OUTSIDE || !self.open.contains(&[low, side.up()]))
    }

    /// The next face of a contour, forwards or backwards. Where two touch at a corner, it keeps to the same low cell.
    fn next(&self, Side(corner, way): Side, steps: i32, height_m: f32) -> Option<Side> {
        let ways = [moved([0, 0], left(way), steps), way, moved([0, 0], left(way), -steps)];
        let side = |next| Side(if steps > 0 { moved(corner, way, 1) } else { moved(corner, next, -1) }, next);
        ways.into_iter().map(side).find(|&side| self.parts(side, height_m))
    }

    /// The contour through a corner, until it turns back or has a face that doesn't `count`.
    pub fn contour(&self, corner: Xy, height_m: f32, counts: impl Fn(Side) -> bool) -> Option<Contour> {
        let own = WAYS.into_iter().map(|way| Side(corner, way)).find(|&side| self.parts(side, height_m))?;
        let last = self.next(own, -1, height_m).filter(|&last| counts(own) && counts(last))?;
        let mut sides = [Side::default(); _];
        let [before, after] = [(last, -1), (own, 1)].map(|(mut side, steps)| {
            let (mut ways, mut count) = (own.bit() | last.bit(), 0);
            loop {
                sides[if steps > 0 { MOST_FACES + count } else { MOST_FACES - 1 - count }] = side;
                count += 1;
                match self.next(side, steps, height_m) {
                    Some(next) if count < MOST_FACES && !turns_back(ways | next.bit()) && counts(next) => {
                        (side, ways) = (next, ways | next.bit());
                    }
                    _ => return count,
                }
            }
        });
        Some(Contour { sides, all: MOST_FACES - before..MOST_FACES + after })
    }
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
            let [x, y] = [0, 1].map(|axis| f64::from(from[axis] - corner[axis]) + 0.5 * f64::from(way[axis]));
            let terms = [x, y, x * x, x * y, y * y];
            (own.points[at], own.sums[at + 1]) = ([x, y], std::array::from_fn(|k| own.sums[at][k] + terms[k]));
            own.ways[side.bit().trailing_zeros() as usize] |= 1 << at;
        }
        own
    }

    /// How many of a piece's faces go each way.
    fn counts(&self, piece: &Range<usize>) -> [u32; 4] {
        self.ways.map(|faces| (faces & ((1 << piece.end) - (1 << piece.start))).count_ones())
    }

    /// The line of least squares through a piece, if it is straight.
    fn fit(&self, piece: Range<usize>) -> Option<Line> {
        let [east, west, south, north] = self.counts(&piece).map(|count| count > 0);
        if east && west || south && north {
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

    /// A straight piece, grown from the corner within `all`. It grows both ways in turn, unless one `leads`.
    fn grown(&self, all: &Range<usize>, leads: [bool; 2]) -> Range<usize> {
        let (mut start, mut end, mut back, mut forth) = (MOST_FACES - 1, MOST_FACES + 1, true, true);
        while back || forth {
            if back && !(leads[1] && forth) {
                back = start > all.start && self.fit(start - 1..end).is_some();
                start -= usize::from(back);
            }
            if forth && !(leads[0] && back) {
                forth = end < all.end && self.fit(start..end + 1).is_some();
                end += usize::from(forth);
            }
        }
        start..end
    }

    /// A piece without a riser at either end, which may be the start of another wall.
    fn trimmed(&self, piece: Range<usize>) -> Range<usize> {
        let [east, west, south, north] = self.counts(&piece);
        let risers = if east + west < south + north { &self.ways[..2] } else { &self.ways[2..] };
        let is_riser = |at: usize| ((risers[0] | risers[1]) >> at & 1) as usize;
        piece.start + is_riser(piece.start)..piece.end - is_riser(piece.end - 1)
    }
}

impl Contour {
    /// The line of its longest straight piece round its corner, if that has enough faces. A true corner has none.
    pub fn line(&self, least_faces: usize) -> Option<Line> {
        if self.all.len() < least_faces {
            return None;
        }
        let middles = Middles::of(self);
        let whole = middles.fit(self.all.clone()).map(|_| self.all.clone());
        let leads = [[false, false], [true, false], [false, true]].into_iter().filter(|_| whole.is_none());
        let pieces = whole.clone().into_iter().chain(leads.map(|leads| middles.grown(&self.all, leads)));
        let pieces = pieces.map(|piece| middles.trimmed(piece));
        let around = pieces.filter(|piece| piece.start < MOST_FACES && MOST_FACES < piece.end);
        let longest = around.reduce(|best, piece| if piece.len() > best.len() { piece } else { best })?;
        (longest.len() >= least_faces).then(|| middles.fit(longest))?
    }
}

impl Line {
    /// Whether it is at a slant to the grid.
    pub fn slants(&self) -> bool {
        self.normal[0] != 0.0 && self.normal[1] != 0.0
    }

    /// By how many cells the face that goes some way from its corner has to be lengthened, so as to end on it.
    pub fn beyond(&self, way: Xy) -> f64 {
        let along = |[x, y]: [f64; 2]| x * self.normal[0] + y * self.normal[1];
        if self.slants() { -along(self.point) / along(way.map(f64::from)) } else { 0.0 }
    }
}
