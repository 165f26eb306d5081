//! Laying a line on the faces between the cells whose centres it parts.

use std::mem::take;

use crate::plane::{Point, ahead, direction, distance};
use crate::{Cell, Grid};

/// A line that ends on a cell's centre is lengthened by this share of a cell, so that it takes in that cell.
const OVERHANG: f64 = 1e-5;
/// Every line is moved east and south by these shares of a cell, so that a centre on it is on one side of it, whichever
/// way it is drawn.
const NUDGE: Point = [1e-6, 0.618_034e-6];
/// A line that follows the outline for more faces than this runs along it, and not away from it.
pub const SLANT_FACES_MAX: usize = 3;

/// A face between two cells whose centres a line parts.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Face {
    /// The row of the cell west or north of it. It is -1 for a face on the north edge.
    pub row: isize,
    /// That cell's column, likewise.
    pub col: isize,
    /// Whether it is that cell's south face, and not its east one.
    pub is_south: bool,
    /// Whether water that passes it eastward or southward crosses the line from left to right.
    pub is_rightward: bool,
    /// The length of line that it stands for: the side of a cell, or less where the line is at an angle to it.
    pub length_m: f64,
}

impl Face {
    /// A cell of the grid that has this face.
    pub fn cell(&self) -> Cell {
        Cell { row: self.row.max(0) as usize, col: self.col.max(0) as usize }
    }

    /// Its middle, in cells from the grid's corner.
    pub fn middle(&self) -> Point {
        let [before, after] = self.between();
        [0, 1].map(|axis| 0.5 * (before[axis] + after[axis] + 1) as f64)
    }

    /// The step in columns and rows that its line takes along it.
    pub fn onward(&self) -> [isize; 2] {
        let step = if self.is_rightward { 1 } else { -1 };
        if self.is_south { [step, 0] } else { [0, -step] }
    }

    /// The column and the row of the cell before it, and of the cell after it. They tell it from every other face.
    pub fn between(&self) -> [[isize; 2]; 2] {
        [[self.col, self.row], [self.col + isize::from(!self.is_south), self.row + isize::from(self.is_south)]]
    }
}

/// A face, with how its line passes it.
#[derive(Clone, Copy)]
pub struct Pass {
    /// The face.
    pub face: Face,
    /// Where the line goes between the two centres.
    pub at: Point,
    /// The line's direction there.
    pub heading: Point,
    /// The lengths of all the line's faces before it.
    pub start_m: f64,
    /// The stretch of line that the face stands for, as distances from the line's start, in cells.
    pub span: [f64; 2],
    /// The greatest height of the crest there, if the line is a weir.
    pub crest_m: f64,
}

impl Pass {
    /// The share of the face that comes before a distance along its line. It is rounded, so that the nudge leaves no
    /// sliver.
    pub fn share_before(&self, along: f64) -> f64 {
        let [start, end] = self.span;
        if along < end { ((along - start) / (end - start) * 1e4).round().max(0.0) / 1e4 } else { 1.0 }
    }
}

impl Grid {
    /// The faces that stand for a line of points on the grid, in its order. Each starts at the corner where the last
    /// one ends, so no water can pass between them.
    pub fn faces_along(&self, line: &[[f64; 2]]) -> Vec<Face> {
        let mut line = self.laid(line);
        if line.first() != line.last() {
            (0..2).for_each(|end| overhang(&mut line, end));
        }
        self.passes(&line).iter().map(|pass| pass.face).collect()
    }

    /// How many cells east and south of the north-west corner a point of the map is.
    pub fn in_cells(&self, [x, y]: [f64; 2]) -> Point {
        [(x - self.west) / self.cell_width, (self.north - y) / self.cell_height]
    }

    /// The cell of such a point, which is on the grid or on its edge.
    pub fn cell_holding(&self, [east, south]: Point) -> Cell {
        Cell { row: (south as usize).min(self.rows - 1), col: (east as usize).min(self.cols - 1) }
    }

    /// Such a point on the map, for messages.
    pub fn place(&self, [east, south]: Point) -> String {
        format!("x = {:.1}, y = {:.1}", self.west + east * self.cell_width, self.north - south * self.cell_height)
    }

    /// A line of the map, in cells, with no point twice in a row.
    pub fn laid(&self, line: &[[f64; 2]]) -> Vec<Point> {
        let nudged = |&point: &[f64; 2]| [0, 1].map(|axis| self.in_cells(point)[axis] + NUDGE[axis]);
        let mut line: Vec<Point> = line.iter().map(nudged).collect();
        line.dedup();
        line
    }

    /// Whether a face has cells of the grid on both sides.
    pub fn surrounds(&self, face: &Face) -> bool {
        let [[col, row], [last_col, last_row]] = face.between();
        col >= 0 && row >= 0 && last_col < self.cols as isize && last_row < self.rows as isize
    }

    /// The faces of a line that is in cells.
    pub fn passes(&self, line: &[Point]) -> Vec<Pass> {
        let (mut passes, mut gone) = (Vec::<Pass>::new(), 0.0);
        for &[from, to] in line.array_windows() {
            let [mut corner, last] = [from, to].map(|point| point.map(|at| (at + 0.5).floor() as isize));
            let (heading, step) = (direction(from, to), [0, 1].map(|axis| (last[axis] - corner[axis]).signum()));
            while corner != last {
                // How far along the line it passes the next column of centres, and the next row.
                let along = [0, 1].map(|axis| match corner[axis] == last[axis] {
                    true => f64::INFINITY,
                    false => (corner[axis] as f64 + 0.5 * step[axis] as f64 - from[axis]) / heading[axis],
                });
                let axis = usize::from(along[1] < along[0]);
                let mut before = corner.map(|at| at - 1);
                before[axis] = corner[axis].min(corner[axis] + step[axis]);
                let face = Face {
                    row: before[1],
                    col: before[0],
                    is_south: axis == 0,
                    is_rightward: (step[axis] > 0) == (axis == 0),
                    length_m: heading[axis].abs() * self.cell_m(),
                };
                let at = [0, 1].map(|other| from[other] + along[axis] * heading[other]);
                let beside = |corner: [isize; 2]| gone + ahead(from, corner.map(|at| at as f64), heading);
                let start = passes.last().map_or(beside(corner), |last| last.span[1]);
                corner[axis] += step[axis];
                let span = [start, beside(corner).max(start)];
                passes.push(Pass { face, at, heading, start_m: 0.0, span, crest_m: f64::NAN });
            }
            gone += distance(from, to);
        }
        for _ in 0..2 {
            self.move_end_inside(&mut passes);
            passes.reverse();
        }
        let mut end_m = 0.0;
        for pass in &mut passes {
            (pass.start_m, end_m) = (end_m, end_m + pass.face.length_m);
        }
        passes
    }

    /// A line that leaves the grid's edge at a slant starts with faces of the outline, which no weir's water passes.
    /// The first face inside stands for their lengths too.
    fn move_end_inside(&self, passes: &mut [Pass]) {
        if let Some(first) = passes.iter().take(SLANT_FACES_MAX + 1).position(|pass| self.surrounds(&pass.face)) {
            let outside_m: f64 = passes[..first].iter_mut().map(|pass| take(&mut pass.face.length_m)).sum();
            passes[first].face.length_m += outside_m;
        }
    }
}

/// Lengthens a line at its first end, 0, or at its last, 1.
pub fn overhang(line: &mut [Point], end: usize) {
    let (end, inner) = [(0, 1), (line.len() - 1, line.len() - 2)][end];
    let beyond = direction(line[inner], line[end]);
    line[end] = [0, 1].map(|axis| line[end][axis] + OVERHANG * beyond[axis]);
}
