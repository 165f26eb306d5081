//! Sections and weirs: lines that are laid on the faces between cells.

use std::mem::take;
use std::ops::Range;
use std::sync::Arc;

use toml::Spanned;

use super::document::{BreachKeys, Document, Headings, Keys, Line, WeirKeys};
use super::edges::{outside, points};
use super::{Requirement, Scenario};
use crate::table::LEVEL;
use crate::{Cell, Error, Grid, Result, Window};

/// A line that ends on a cell's centre is lengthened by this share of a cell, so that it takes in that cell.
const OVERHANG: f64 = 1e-5;
/// Every line is moved east and south by these shares of a cell, so that a centre on it is on one side of it, whichever
/// way it is drawn.
const NUDGE: [f64; 2] = [1e-6, 0.618_034e-6];
/// A line that follows the outline for more faces than this runs along it, and not away from it.
const SLANT_FACES_MAX: usize = 3;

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

/// A line through which the discharge is recorded.
#[derive(Debug, Clone)]
pub struct Section {
    /// Its column's heading, which is unique.
    pub name: String,
    /// See [`Grid::faces_along`].
    pub faces: Vec<Face>,
}

/// A levee or weir that is thinner than a cell.
#[derive(Debug, Clone)]
pub struct Weir {
    /// See [`Grid::faces_along`].
    pub faces: Vec<Face>,
    /// The height of its crest, on the terrain's datum.
    pub crest_m: f64,
    /// Where and when it fails.
    pub breach: Option<Breach>,
}

/// A stretch of a weir whose crest falls.
#[derive(Debug, Clone)]
pub struct Breach {
    /// Where it is, by the lengths of the weir's faces.
    pub along_m: Range<f64>,
    /// When the crest starts to fall, and when it has fallen.
    pub during_s: Range<f64>,
    /// The height that it falls to, or `None` for the ground.
    pub crest_m: Option<f64>,
}

impl Face {
    /// A cell of the grid that has this face.
    pub fn cell(&self) -> Cell {
        Cell { row: self.row.max(0) as usize, col: self.col.max(0) as usize }
    }
}

impl Grid {
    /// How many cells east and south of the north-west corner a point of the map is.
    pub(super) fn in_cells(&self, [x, y]: [f64; 2]) -> [f64; 2] {
        [(x - self.west) / self.cell_width, (self.north - y) / self.cell_height]
    }

    /// A line of the map, in cells, as it parts their centres.
    pub(super) fn laid(&self, line: &[[f64; 2]]) -> Vec<[f64; 2]> {
        let nudged = |&point: &[f64; 2]| [0, 1].map(|axis| self.in_cells(point)[axis] + NUDGE[axis]);
        let mut line: Vec<[f64; 2]> = line.iter().map(nudged).collect();
        line.dedup();
        if let Some(last) = line.len().checked_sub(1).filter(|&last| line[0] != line[last]) {
            for (end, inner) in [(0, 1), (last, last - 1)] {
                let beyond = direction(line[inner], line[end]);
                line[end] = [0, 1].map(|axis| line[end][axis] + OVERHANG * beyond[axis]);
            }
        }
        line
    }

    /// The faces that stand for a line of points on the grid, in its order. Each starts at the corner where the last
    /// one ends, so no water can pass between them.
    pub fn faces_along(&self, line: &[[f64; 2]]) -> Vec<Face> {
        let mut faces = Vec::new();
        for &[from, to] in self.laid(line).array_windows() {
            let [mut corner, last] = [from, to].map(|point| point.map(|at| (at + 0.5).floor() as isize));
            let (heading, step) = (direction(from, to), [0, 1].map(|axis| (last[axis] - corner[axis]).signum()));
            while corner != last {
                // How far along the line it passes the next column of centres, or the next row.
                let passes = |axis: usize| match corner[axis] == last[axis] {
                    true => f64::INFINITY,
                    false => (corner[axis] as f64 + 0.5 * step[axis] as f64 - from[axis]) / heading[axis],
                };
                let axis = usize::from(passes(1) < passes(0));
                let mut before = corner.map(|at| at - 1);
                before[axis] = corner[axis].min(corner[axis] + step[axis]);
                faces.push(Face {
                    row: before[1],
                    col: before[0],
                    is_south: axis == 0,
                    is_rightward: (step[axis] > 0) == (axis == 0),
                    length_m: heading[axis].abs() * self.cell_m(),
                });
                corner[axis] += step[axis];
            }
        }
        for _ in 0..2 {
            self.move_end_inside(&mut faces);
            faces.reverse();
        }
        faces
    }

    /// A line that leaves the grid's edge at a slant starts with faces of the outline, which no weir's water passes.
    /// The first face inside stands for their lengths too.
    fn move_end_inside(&self, faces: &mut [Face]) {
        let is_inside = |face: &Face| match face.is_south {
            true => (0..self.rows as isize - 1).contains(&face.row),
            false => (0..self.cols as isize - 1).contains(&face.col),
        };
        if let Some(first) = faces.iter().take(SLANT_FACES_MAX + 1).position(is_inside) {
            faces[first].length_m += faces[..first].iter_mut().map(|face| take(&mut face.length_m)).sum::<f64>();
        }
    }
}

pub(super) fn direction(from: [f64; 2], to: [f64; 2]) -> [f64; 2] {
    [0, 1].map(|axis| (to[axis] - from[axis]) / distance(from, to))
}

pub(super) fn distance([x0, y0]: [f64; 2], [x1, y1]: [f64; 2]) -> f64 {
    ((x1 - x0) * (x1 - x0) + (y1 - y0) * (y1 - y0)).sqrt()
}

impl Scenario {
    pub(super) fn read_lines(&mut self, document: &Document, keys: &Keys) -> Result<()> {
        let mut headings = Headings::default();
        for section in &keys.section {
            let name = headings.take(document, "section", &section.name)?;
            let (_, faces) = self.lay(document, &format!("section {name:?}"), &section.line)?;
            self.sections.push(Section { name, faces });
        }
        for (number, WeirKeys { name, line, crest_m, breach }) in (1..).zip(&keys.weir) {
            let what = name.as_ref().map_or(format!("weir {number}"), |name| format!("weir {name:?}"));
            let (points, faces) = self.lay(document, &what, line)?;
            let crest_m = document.within(crest_m, "crest_m", *crest_m.get_ref(), LEVEL.range[0]..=LEVEL.range[1])?;
            let mut weir = Weir { faces, crest_m, breach: None };
            let read = |keys| weir.read_breach(document, self.terrain.grid(), &what, &points, keys);
            weir.breach = breach.as_ref().map(read).transpose()?;
            let fix = "`crest_m` is a height on the terrain's datum, not a height above the ground";
            let error =
                document.error(line, format_args!("{what} is nowhere above the ground on both its sides. {fix}"));
            self.require_along(&weir.faces, move |beds| beds.iter().all(|&bed_m| bed_m < crest_m), error);
            self.sides.add(self.terrain.grid(), &what, &points);
            self.weirs.push(weir);
        }
        Ok(())
    }

    /// A line's points and its faces.
    fn lay(&mut self, document: &Document, what: &str, line: &Line) -> Result<(Vec<[f64; 2]>, Vec<Face>)> {
        let grid = self.terrain.grid();
        let points = points(document, grid, what, line)?;
        let faces = grid.faces_along(&points);
        if faces.is_empty() {
            let fix = format!("Give two points or more, at least {} apart", grid.cell_width);
            return Err(document.error(line, format_args!("{what} has a `line` too short to part two cells. {fix}")));
        }
        let fix = "Move it onto cells with a height";
        let error = document.error(line, format_args!("{what} has only nodata cells of the terrain. {fix}"));
        self.require_along(&faces, |beds| beds.iter().any(|bed_m| !bed_m.is_nan()), error);
        Ok((points, faces))
    }

    /// Has [`Scenario::check`] look for a face whose two cells' heights pass a test.
    fn require_along(&mut self, faces: &[Face], test: impl Fn(&[f64]) -> bool + Send + Sync + 'static, error: Error) {
        let (terrain, faces) = (self.terrain.clone(), faces.to_vec());
        let is_met = move || {
            for &Face { row, col, is_south, .. } in &faces {
                let both = Window { row, col, rows: 1 + usize::from(is_south), cols: 2 - usize::from(is_south) };
                if test(&terrain.read(both)?) {
                    return Ok(true);
                }
            }
            Ok(false)
        };
        self.requirements.push(Requirement { is_met: Arc::new(is_met), error });
    }
}

impl Weir {
    fn read_breach(
        &self,
        document: &Document,
        grid: &Grid,
        what: &str,
        line: &[[f64; 2]],
        table: &Spanned<BreachKeys>,
    ) -> Result<Breach> {
        let (keys, what) = (table.get_ref(), format!("the breach of {what}"));
        let whole_m: f64 = self.faces.iter().map(|face| face.length_m).sum();
        let along_m = match (keys.x, keys.y, keys.width_m) {
            (None, None, None) => 0.0..whole_m,
            (Some(x), Some(y), Some(width_m)) => {
                let width_m = document.within(table, "width_m", width_m, 0.01..=1e6)?;
                grid.cell_at(x, y).ok_or_else(|| document.error(table, outside(grid, &what, x, y)))?;
                let (share, apart) = nearest(line, [x, y]);
                if apart > 2.0 * grid.cell_width {
                    let place = format!("{what}, at x = {x}, y = {y}, is {:.0} m from its line", apart * grid.unit_m);
                    return Err(document.error(table, place + ". Move it onto the line"));
                }
                let start_m = (share * whole_m - 0.5 * width_m).min(whole_m - width_m).max(0.0);
                start_m..start_m + width_m
            }
            _ => {
                let fix = "Give `x`, `y` and `width_m`, or none of them for the whole weir";
                return Err(document.error(table, format_args!("{what} has only part of its place. {fix}")));
            }
        };
        let time_s = document.within(table, "time_s", keys.time_s, 0.0..=1e9)?;
        let lasts_s = document.within(table, "duration_s", keys.duration_s, 0.0..=1e9)?;
        let crest_m = keys.crest_m.map(|m| document.within(table, "crest_m", m, LEVEL.range[0]..=self.crest_m));
        Ok(Breach { along_m, during_s: time_s..time_s + lasts_s, crest_m: crest_m.transpose()? })
    }
}

/// The share of a line's length at which it is nearest to a point, and how near that is.
pub(super) fn nearest(line: &[[f64; 2]], point: [f64; 2]) -> (f64, f64) {
    let (mut length, mut best) = (0.0, (0.0, f64::INFINITY));
    for &[from, to] in line.array_windows().filter(|[from, to]| from != to) {
        let ([dx, dy], part) = (direction(from, to), distance(from, to));
        let along = ((point[0] - from[0]) * dx + (point[1] - from[1]) * dy).clamp(0.0, part);
        let apart = distance([from[0] + along * dx, from[1] + along * dy], point);
        best = if apart < best.1 { (length + along, apart) } else { best };
        length += part;
    }
    (best.0 / length, best.1)
}
