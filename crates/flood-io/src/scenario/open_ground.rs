//! The level of the nearest open ground to each cell of a window, by ways that cross no weir.

use super::Scenario;
use crate::Window;

/// The faces of a flood's weirs, on the grid of its maps.
pub struct Walls {
    /// The row and the column of the cell before each, and whether it is that one's south face, in order.
    faces: Vec<(isize, isize, bool)>,
}

impl Walls {
    /// Those of a scenario. A breach makes no difference, as its water is then on both sides.
    pub fn of(scenario: &Scenario) -> Self {
        let side = scenario.subgrid.as_ref().map_or(1, |subgrid| subgrid.side as isize);
        let mut faces = Vec::new();
        for face in scenario.weirs.iter().flat_map(|weir| &weir.faces) {
            let [row, col] = [face.row, face.col].map(|at| at * side + side - 1);
            let of_pixel = |back| if face.is_south { (row, col - back, true) } else { (row - back, col, false) };
            faces.extend((0..side).map(of_pixel));
        }
        faces.sort_unstable();
        Self { faces }
    }

    /// Whether each cell of a window has one to its east, and to its south.
    fn within(&self, window: Window) -> Vec<[bool; 2]> {
        let first = |row: isize, col: isize| self.faces.partition_point(|face| *face < (row, col, false));
        let mut walls = vec![[false; 2]; window.cells()];
        for (row, walls) in window.row_range().zip(walls.chunks_mut(window.cols)) {
            for &(_, col, is_south) in &self.faces[first(row, window.col)..first(row, window.col_range().end)] {
                walls[(col - window.col) as usize][usize::from(is_south)] = true;
            }
        }
        walls
    }
}

/// Cells are named by their places in a window.
pub(super) struct OpenGround {
    cols: usize,
    walls: Vec<[bool; 2]>,
    is_open: Vec<bool>,
    levels: Vec<f32>,
}

impl OpenGround {
    /// `levels` are NaN where the ground is not open. Each such cell gets the greatest level of the open ground that is
    /// fewest steps away, if any is within `reach`.
    pub fn new(window: Window, levels: Vec<f32>, walls: &Walls, reach: usize) -> Self {
        let is_open = Vec::from_iter(levels.iter().map(|level| !level.is_nan()));
        let mut ground = Self { cols: window.cols, walls: walls.within(window), is_open, levels };
        let mut next = Vec::from_iter((0..window.cells()).filter(|&at| !ground.is_open[at]));
        for _ in 0..reach {
            let best = |at: usize| (at, ground.beside(at).map(|other| ground.levels[other]).fold(f32::NAN, f32::max));
            let found = Vec::from_iter(next.into_iter().map(best).filter(|(_, level)| !level.is_nan()));
            found.iter().for_each(|&(at, level)| ground.levels[at] = level);
            next =
                found.iter().flat_map(|&(at, _)| ground.beside(at)).filter(|&at| ground.levels[at].is_nan()).collect();
            next.sort_unstable();
            next.dedup();
        }
        ground
    }

    /// A cell's level, or NaN if it has no open ground within reach.
    pub fn level(&self, at: usize) -> f32 {
        self.levels[at]
    }

    /// The greatest of that and of the open ground beside it.
    pub fn level_around(&self, at: usize) -> f32 {
        self.beside(at).filter(|&other| self.is_open[other]).map(|it| self.levels[it]).fold(self.levels[at], f32::max)
    }

    /// The cell one step east or south, along axis 0 or 1, or else one step back, unless a wall is in the way.
    fn step(&self, at: usize, (axis, is_onward): (usize, bool)) -> Option<usize> {
        let stride = [1, self.cols][axis];
        let before = if is_onward { at } else { at.checked_sub(stride)? };
        let is_inside = before + stride < self.levels.len() && (axis == 1 || (before + 1) % self.cols != 0);
        (is_inside && !self.walls[before][axis]).then_some(if is_onward { before + stride } else { before })
    }

    /// Those of the eight cells around one that water gets to through one face, or through two.
    fn beside(&self, at: usize) -> impl Iterator<Item = usize> {
        let [west, east, north, south] = [(0, false), (0, true), (1, false), (1, true)];
        let turn = move |first, second| self.step(self.step(at, first)?, second);
        let corners = [(west, north), (west, south), (east, north), (east, south)];
        let corners = corners.map(|(one, other)| turn(one, other).or_else(|| turn(other, one)));
        [west, east, north, south].map(|way| self.step(at, way)).into_iter().chain(corners).flatten()
    }
}
