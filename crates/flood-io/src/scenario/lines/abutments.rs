//! Where a bridge's line meets a wall of the terrain, and how well the raster shows that.
//!
//! A raster says only that the wall passes between the centres of its low cells and its high ones. Many straight lines do
//! that. They all lie close together if the wall is long and at a slant, and up to a cell apart if it is short.

use std::collections::HashSet;

use super::banks::Survey;
use super::plane::{Point, ahead};
use crate::Result;

/// A wall is a step in the ground of this height, and of so many times those just before and after it.
const LEAST_M: f64 = 0.5;
const SHEER: f64 = 3.0;
/// It is followed for so many faces each way.
const FOLLOWED: usize = 24;
/// So many faces beyond a corner may still fit the wall before it.
const PAST_A_CORNER: usize = 2;
/// One that has no stair in so many faces runs along the grid.
const LONG: usize = 32;
/// So does a line, if the sine of its angle to the grid is under this.
const ALIGNED: f64 = 0.01;
/// A pocket has fewer cells than this.
const POCKET: usize = 5;
/// Each eighth of a turn has so many directions that a wall may face.
const DIRECTIONS: i32 = 256;
/// The cosine of the greatest skew of a line to its wall.
const MOST_SKEW: f64 = 0.35;

/// A column and a row, or a step in them.
pub type Xy = [isize; 2];

/// A face of a wall: the cell at its foot, and the step from that into the wall.
#[derive(Clone, Copy)]
pub struct Foot {
    pub cell: Xy,
    pub up: Xy,
}

/// Where a line may meet a wall, in cells along it.
pub struct Meeting {
    /// The mean for all walls that give this raster.
    pub at: f64,
    /// Half of their range.
    pub doubt: f64,
}

/// The ground that is up to a soffit, and nodata.
pub struct Walls {
    pub survey: Survey,
    pub soffit_m: f64,
}

fn moved(from: Xy, way: Xy, steps: isize) -> Xy {
    [0, 1].map(|axis| from[axis] + steps * way[axis])
}

impl Walls {
    fn is_shut(&mut self, cell: Xy) -> Result<bool> {
        self.survey.height(cell).map(|bed_m| bed_m >= self.soffit_m || bed_m.is_nan())
    }

    /// Whether a wall stands there.
    pub fn rises(&mut self, Foot { cell, up }: Foot) -> Result<bool> {
        let [before, foot, top, after] = [-1, 0, 1, 2].map(|steps| self.survey.height(moved(cell, up, steps)));
        let (foot, top) = (foot?, top?);
        Ok(top.is_nan() || top >= self.soffit_m && top - foot > LEAST_M.max(SHEER * (foot - before?).max(after? - top)))
    }

    /// Whether it is over some height. Nodata is.
    pub fn is_higher(&mut self, Foot { cell, up }: Foot, height_m: f64) -> Result<bool> {
        let rise_m = self.survey.height(moved(cell, up, 1))? - self.survey.height(cell)?;
        Ok(rise_m > height_m || rise_m.is_nan())
    }

    /// Where a line meets the wall that has a face, given a point of the line and its heading.
    pub fn meeting(&mut self, own: Foot, (from, heading): (Point, Point)) -> Result<Meeting> {
        let sides = [self.follow(own, -1)?, self.follow(own, 1)?];
        let all = Lines::across((from, heading)).parting(own);
        // The straight piece grows both ways in turn, or first one way.
        let pieces = [[1, 1], [FOLLOWED, 1], [1, FOLLOWED]].map(|paces| all.clone().grown(&sides, paces));
        let mut pieces = pieces.map(|counts| {
            let sure = counts.map(|count| if count < FOLLOWED { count.saturating_sub(PAST_A_CORNER) } else { count });
            Vec::from_iter(sides[0][..sure[0]].iter().chain(&sides[1][..sure[1]]).copied())
        });
        pieces.sort_by_key(Vec::len);
        let piece = &pieces[2];
        let (stairs, up) = (piece.iter().filter(|foot| foot.up != own.up).count(), own.up.map(|it| it as f64));
        let is_square = ahead([0.0; 2], up, heading).abs() > 0.5 && heading.iter().any(|part| part.abs() < ALIGNED);
        let middle = [0, 1].map(|axis| own.cell[axis] as f64 + 0.5 + 0.5 * up[axis]);
        if is_square && stairs <= 1 || stairs == 0 && piece.len() >= LONG {
            // Such a wall was drawn on the grid, and is where the raster has it.
            let cos = ahead([0.0; 2], up, heading);
            return Ok(Meeting { at: ahead(from, middle, up) / cos.abs().max(MOST_SKEW).copysign(cos), doubt: 0.0 });
        }
        let meeting = |piece: &Vec<Foot>| piece.iter().copied().fold(all.clone(), Lines::parting).meeting();
        let (Meeting { at, doubt }, near) = (meeting(piece), ahead(from, middle, heading));
        // A wall with a kink has several long pieces.
        let others = pieces.iter().filter(|other| 2 * other.len() >= piece.len());
        let doubt = others.map(|other| (meeting(other).at - at).abs()).fold(doubt, f64::max);
        Ok(Meeting { at: at.clamp(near - 1.0, near + 1.0), doubt: doubt.min(1.0) })
    }

    /// Whether walls and some faces, each [between](super::Face::between) two cells, shut a cell into a small pocket.
    pub fn is_pocket(&mut self, cell: Xy, faces: &HashSet<[Xy; 2]>) -> Result<bool> {
        let mut cells = vec![cell];
        for place in 0..POCKET {
            let Some(&cell) = cells.get(place) else { return Ok(true) };
            for next in [[1, 0], [0, 1], [-1, 0], [0, -1]].map(|way| moved(cell, way, 1)) {
                if !cells.contains(&next)
                    && !faces.contains(&[cell.min(next), cell.max(next)])
                    && !self.is_shut(next)?
                {
                    cells.push(next);
                }
            }
        }
        Ok(false)
    }

    /// The next faces of a wall, to one `hand`.
    fn follow(&mut self, mut foot: Foot, hand: isize) -> Result<Vec<Foot>> {
        let next = |_| {
            let way = [-hand * foot.up[1], hand * foot.up[0]];
            let beside = moved(foot.cell, way, 1);
            foot = match (self.is_shut(beside)?, self.is_shut(moved(beside, foot.up, 1))?) {
                (true, _) => Foot { up: way, ..foot },
                (false, true) => Foot { cell: beside, ..foot },
                (false, false) => Foot { cell: moved(beside, foot.up, 1), up: way.map(|part| -part) },
            };
            Ok(foot)
        };
        (0..FOLLOWED).map(next).collect()
    }
}

/// The straight lines that a wall may stand on.
#[derive(Clone)]
struct Lines {
    from: Point,
    heading: Point,
    /// Each normal, with the least and the greatest distance along that from the point.
    all: Vec<(Point, [f64; 2])>,
}

impl Lines {
    /// All that cross a line.
    fn across((from, heading): (Point, Point)) -> Self {
        let leans = (-DIRECTIONS..DIRECTIONS).map(|lean| f64::from(lean) / f64::from(DIRECTIONS));
        let normals = leans.flat_map(|lean| {
            [[1.0, lean], [-lean, 1.0], [-1.0, -lean], [lean, -1.0]]
                .map(|it| it.map(|part| part / (1.0 + lean * lean).sqrt()))
        });
        let crossing = normals.filter(|&normal| ahead([0.0; 2], normal, heading).abs() > MOST_SKEW);
        Self { from, heading, all: crossing.map(|normal| (normal, [f64::NEG_INFINITY, f64::INFINITY])).collect() }
    }

    /// Those that pass between a face's cells.
    fn parting(mut self, Foot { cell, up }: Foot) -> Self {
        let [low, high] = [cell, moved(cell, up, 1)].map(|cell| cell.map(|at| at as f64 + 0.5));
        self.all.retain_mut(|(normal, [least, most])| {
            (*least, *most) = (least.max(ahead(self.from, low, *normal)), most.min(ahead(self.from, high, *normal)));
            *most - *least > 1e-9
        });
        self
    }

    /// How many of the faces on each side fit a straight wall, if the sides take turns of so many.
    fn grown(mut self, sides: &[Vec<Foot>; 2], paces: [usize; 2]) -> [usize; 2] {
        let (mut counts, mut grows) = ([0; 2], [true; 2]);
        let first = usize::from(paces[1] > paces[0]);
        while grows != [false; 2] {
            for side in [first, 1 - first].into_iter().flat_map(|side| std::iter::repeat_n(side, paces[side])) {
                let next = sides[side].get(counts[side]).filter(|_| grows[side]);
                match next.map(|&foot| self.clone().parting(foot)).filter(|left| !left.all.is_empty()) {
                    Some(left) => (self, counts[side]) = (left, counts[side] + 1),
                    None => grows[side] = false,
                }
            }
        }
        counts
    }

    fn meeting(&self) -> Meeting {
        let (mut sum, mut weight, mut first, mut last) = (0.0, 0.0, f64::INFINITY, f64::NEG_INFINITY);
        for &(normal, [least, most]) in &self.all {
            let [one, other] = [least, most].map(|it| it / ahead([0.0; 2], normal, self.heading));
            (sum, weight) = (sum + (most - least) * one.midpoint(other), weight + (most - least));
            (first, last) = (first.min(one).min(other), last.max(one).max(other));
        }
        Meeting { at: sum / weight, doubt: 0.5 * (last - first) }
    }
}
