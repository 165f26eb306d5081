//! The faces between the terrain and what is outside it: which are walls, and what flows through the others.

use ledgerline::Result;
use ledgerline_flood_io::{Cell, Edge, Edges, Initial, Window};

use super::nodata::Search;
use super::notes::Reason;
use super::{ALL, FLAT_SLOPE, along, fitted_slope, is_row, outward, place, slope_error};
use crate::kernel::{U, V};
use crate::{GRAVITY, Model};

/// How many cells inward the bed's slope is fitted over. Two would take a sill or noise for the slope.
const SLOPE_CELLS: usize = 16;
/// At the terrain's outlet, a bed must fall by this many standard errors of that fit for its own slope to count.
const SURE_ERRORS: f64 = 3.0;
/// How far around a cell the nodata decides which side of the terrain it is on.
const SIDE_CELLS: isize = 4;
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

    /// The cell beyond a face, if it is on the raster.
    fn beyond(&self, cell: Cell, facing: Edge) -> Option<Cell> {
        let (down, right) = outward(facing);
        let beyond = Cell { row: cell.row.checked_add_signed(down)?, col: cell.col.checked_add_signed(right)? };
        self.model.scenario.terrain.grid().window().index_of(beyond).map(|_| beyond)
    }

    /// The side of the terrain that a face is on. The steps of a slanting outline count with the side as a whole.
    pub fn side(&self, cell: Cell, facing: Edge) -> Edge {
        if self.beyond(cell, facing).is_none() {
            return facing;
        }
        let around =
            (-SIDE_CELLS..=SIDE_CELLS).flat_map(|down| (-SIDE_CELLS..=SIDE_CELLS).map(move |right| (down, right)));
        // The raster's border is no part of this outline, so the cells past it repeat the last ones.
        let grid = self.model.scenario.terrain.grid();
        let within = |step: isize, at: usize, len: usize| step.clamp(-(at as isize), (len - 1 - at) as isize);
        let on_grid = |(down, right)| (within(down, cell.row, grid.rows), within(right, cell.col, grid.cols));
        let outside = around.filter(|&step| self.bed(cell, on_grid(step)).is_nan());
        let (down, right) = outside.fold((0, 0), |sum, step| (sum.0 + step.0, sum.1 + step.1));
        let weight = |edge: Edge| (outward(edge).0 * down + outward(edge).1 * right, edge == facing);
        ALL.into_iter().max_by_key(|&edge| weight(edge)).unwrap_or(facing)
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
        let mut stretches = scenario.boundaries.iter().filter(|stretch| stretch.edge == side);
        let given = stretches.find(|stretch| along(side, stretch.cells).contains(&place(side, cell)));
        if given.map_or(scenario.edges, |stretch| stretch.kind) == Edges::Closed || beds.len() < 2 {
            return Ok(Face::Wall(None));
        }
        if let Some(beyond) = self.beyond(cell, facing)
            && !self.search.joins_border(beyond)?
        {
            return Ok(Face::Wall(Some(Reason::Hole)));
        }
        let is_in_doubt = slope < SURE_ERRORS * slope_error(&beds, slope, self.model.cell_m()) - FLAT_SLOPE;
        let outlet = self.model.edges.outlets.iter().find(|outlet| is_in_doubt && outlet.valley.has(side, cell));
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
        if edges.rivers.iter().any(|river| river.has(side, cell)) {
            Some(Reason::River)
        } else if edges.seas.iter().any(|sea| sea.closes(side, bed_m)) {
            Some(Reason::Sea)
        } else if matches!(scenario.initial, Initial::Level(level_m) if bed_m < level_m) {
            Some(Reason::Lake)
        } else {
            (slope < -FLAT_SLOPE).then_some(Reason::Rise)
        }
    }
}
