//! The faces between the terrain and what is outside it: which are walls, and what flows through the others.

use ledgerline::Result;
use ledgerline_flood_io::{Cell, Edge, Edges, Initial, Window};

use super::nodata::Search;
use super::notes::Reason;
use super::{FLAT_SLOPE, fitted_slope, is_row, outward, place, ring, slope_error, stated};
use crate::kernel::{U, V};
use crate::{GRAVITY, Model};

/// How many cells inward the bed's slope is fitted over. Two would take a sill or noise for the slope.
const SLOPE_CELLS: usize = 16;
/// At the terrain's outlet, a bed must fall by this many standard errors of that fit for its own slope to count.
const SURE_ERRORS: f64 = 3.0;
/// No water leaves while that behind it is slower than this.
const STILL_M_S: f32 = 1e-3;

/// Water leaves a flat bed at least this many times as fast as it arrives. At 1 it would pond without limit.
const FLAT_GAIN: f32 = 1.1;

/// What a face is.
pub enum Face {
    /// A wall, with the reason if the scenario has it free.
    Wall(Option<Reason>),
    /// Not a plain wall.
    Open(Law),
}

/// How the flow at an open face follows from the water beside it.
#[derive(Clone, Copy)]
pub enum Law {
    /// Uniform flow down a bed with this slope.
    Outlet(f32),
    /// Flow down the water's own slope, and a little faster than it arrives. From the inner cell to the edge's, the bed falls by `fall_m` in `cell_m`.
    FlatOutlet {
        /// See above.
        fall_m: f32,
        /// See above.
        cell_m: f32,
    },
    /// Nothing passes, but an inflow's water comes with the speed of uniform flow down this slope, not from rest.
    Inlet(f32),
}

/// An open face of a cell in one of a tile's rows.
pub struct Opening {
    /// The cell's column in the tile.
    pub col: usize,
    /// Which of the cell's faces it is.
    pub facing: Edge,
    /// The side of the terrain that it is on.
    pub edge: Edge,
    /// The cell's roughness.
    pub manning: f32,
    /// What flows.
    pub law: Law,
}

impl Opening {
    /// The layer of the face's velocity.
    #[inline(always)]
    pub fn layer(&self) -> usize {
        if is_row(self.facing) { V } else { U }
    }

    /// The row and column of the cell that holds the face, given its own cell's row.
    #[inline(always)]
    pub fn face(&self, row: usize) -> (usize, usize) {
        let (down, right) = outward(self.facing);
        (row.wrapping_add_signed(down.min(0)), self.col.wrapping_add_signed(right.min(0)))
    }

    /// The next cell inward.
    #[inline(always)]
    pub fn inner(&self, row: usize) -> (usize, usize) {
        let (down, right) = outward(self.facing);
        (row.wrapping_add_signed(-down), self.col.wrapping_add_signed(-right))
    }

    /// The cell that holds the face between those two.
    #[inline(always)]
    pub fn inner_face(&self, row: usize) -> (usize, usize) {
        self.inner(row).min((row, self.col))
    }

    /// The face's velocity and its discharge per unit width, with the signs of the water tile's.
    pub fn flow(&self, depth: f32, inner_depth: f32, inner_velocity: f32) -> (f32, f32) {
        let sign = if outward(self.facing) < (0, 0) { -1.0 } else { 1.0 };
        let arriving = sign * inner_velocity;
        let uniform = |slope: f32| libm::cbrtf(depth * depth) * slope.max(0.0).sqrt() / self.manning;
        let critical = (GRAVITY as f32 * depth).sqrt();
        let leaving = match self.law {
            Law::Inlet(slope) if arriving < 0.0 => return (-sign * uniform(slope).min(-arriving), 0.0),
            Law::Inlet(_) => return (0.0, 0.0),
            _ if arriving < STILL_M_S => return (0.0, 0.0),
            // Supercritical flow knows nothing of what lies ahead.
            _ if arriving >= critical => arriving,
            Law::Outlet(slope) => uniform(slope),
            Law::FlatOutlet { fall_m, cell_m } => {
                uniform((fall_m + (inner_depth - depth)) / cell_m).max(FLAT_GAIN * arriving)
            }
        };
        let leaving = leaving.min(2.0 * arriving).min(arriving.max(critical));
        (sign * leaving, sign * leaving * depth)
    }
}

/// Judges the faces of the cells in a window.
pub struct Judge<'a> {
    model: &'a Model,
    /// The window, and as much around it as the rules look at.
    window: Window,
    beds: Vec<f64>,
    search: Search<'a>,
}

impl<'a> Judge<'a> {
    /// Reads the terrain.
    pub fn new(model: &'a Model, cells: Window) -> Result<Self> {
        let (window, terrain) = (cells.grown(SLOPE_CELLS), &model.scenario.terrain);
        Ok(Self { model, window, beds: terrain.read(window)?, search: Search::new(terrain, &model.verdicts) })
    }

    /// The bed some rows and columns from a cell, or NaN outside the terrain.
    fn bed(&self, cell: Cell, (down, right): (isize, isize)) -> f64 {
        let (row, col) = (cell.row as isize + down - self.window.row, cell.col as isize + right - self.window.col);
        self.beds[row as usize * self.window.cols + col as usize]
    }

    /// The side of the terrain that a face is on.
    pub fn side(&self, cell: Cell, facing: Edge) -> Result<Edge> {
        ring::side(&self.model.scenario.terrain, cell, facing, |cell| Ok(self.bed(cell, (0, 0))))
    }

    /// What a face on a side is. `is_fed` says that its cell has an inflow.
    pub fn face(&mut self, cell: Cell, facing: Edge, side: Edge, is_fed: bool) -> Result<Face> {
        let (scenario, (down, right)) = (&self.model.scenario, outward(facing));
        let beds = (0..SLOPE_CELLS as isize).map(|cells| self.bed(cell, (-cells * down, -cells * right)));
        let beds: Vec<f64> = beds.take_while(|bed| !bed.is_nan()).collect();
        let slope = fitted_slope(&beds, self.model.cell_m());
        if is_fed {
            return Ok(if slope < -FLAT_SLOPE { Face::Open(Law::Inlet(-slope as f32)) } else { Face::Wall(None) });
        }
        let given = stated(scenario, side, cell);
        if given.unwrap_or(scenario.edges) == Edges::Closed || beds.len() < 2 {
            return Ok(Face::Wall(None));
        }
        if let Some(beyond) = ring::beyond(&scenario.terrain, cell, facing)
            && !self.search.joins_border(beyond)?
        {
            return Ok(Face::Wall(Some(Reason::Hole)));
        }
        let is_in_doubt = slope < SURE_ERRORS * slope_error(&beds, slope, self.model.cell_m()) - FLAT_SLOPE;
        let mut outlets = self.model.edges.outlets.iter().filter(|outlet| outlet.edge == side as usize);
        let outlet = outlets.find(|outlet| is_in_doubt && outlet.places.contains(&place(side, cell)));
        let slope = outlet.filter(|_| facing == side).map_or(slope, |outlet| outlet.slope);
        Ok(match given.map_or_else(|| self.reason_to_close(cell, side, slope), |_| None) {
            Some(reason) => Face::Wall(Some(reason)),
            None if slope > FLAT_SLOPE => Face::Open(Law::Outlet(slope as f32)),
            None => Face::Open(Law::FlatOutlet {
                fall_m: beds[1] as f32 - beds[0] as f32,
                cell_m: self.model.cell_m() as f32,
            }),
        })
    }

    fn reason_to_close(&self, cell: Cell, side: Edge, slope: f64) -> Option<Reason> {
        let (Model { scenario, edges, .. }, bed_m) = (self.model, self.bed(cell, (0, 0)));
        if edges.walls.contains(&(cell.row, cell.col, side as usize)) {
            Some(Reason::River)
        } else if edges.seas_m[side as usize].is_some_and(|sea_m| bed_m < sea_m) {
            Some(Reason::Sea)
        } else if matches!(scenario.initial, Initial::Level(level_m) if bed_m < level_m) {
            Some(Reason::Lake)
        } else {
            (slope < -FLAT_SLOPE).then_some(Reason::Rise)
        }
    }
}
