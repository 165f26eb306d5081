//! The faces between the terrain and what is outside it: which are walls, and what flows through the others.

use ledgerline::Result;
use ledgerline_flood_io::{Cell, Edge, Edges, Initial, Window};

use super::nodata::Search;
use super::notes::Reason;
use super::{FLAT_SLOPE, fitted_slope, gaps, is_row, outward, place, ring, stated, sure_slope};
use crate::kernel::{FILM_M, U, V};
use crate::{GRAVITY, Model};

/// How many cells inward the bed's slope is fitted over. Two would take a sill or noise for the slope.
const SLOPE_CELLS: usize = 16;
/// Water that arrives more slowly than this is no current, and draws nothing after it.
const STILL_M_S: f32 = 1e-3;
/// The greatest Froude number of water that leaves with no current behind it. No step can then empty a corner's cell.
const UNCARRIED: f32 = 0.25;
/// Water whose levels differ by no more than this is at rest. A raster of depths is rounded.
const AT_REST_M: f64 = 2e-3;

/// Water leaves a flat bed at least this many times as fast as it arrives. At 1 it would pond without limit.
const FLAT_GAIN: f32 = 1.1;

/// What a face is.
pub enum Face {
    /// A wall, with the reason if the scenario has it free.
    Wall(Option<Reason>),
    /// A river's wall on a bed that falls outward, in the [gap](gaps) that has this bit.
    Gap(u64),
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

/// Water that is at rest against an open face at time 0, and so stands outside it too.
#[derive(Clone, Copy)]
pub struct Pool {
    depth_m: f32,
    /// Whether it may be a river's, which a current then draws down. Otherwise it is a lake.
    gives_way: bool,
}

impl Pool {
    /// The speed at which water of some depth can enter it: that behind a bore.
    fn takes_m_s(self, depth: f32) -> f32 {
        let outside = self.depth_m + FILM_M;
        (depth - outside).max(0.0) * (0.5 * GRAVITY as f32 * (1.0 / depth + 1.0 / outside)).sqrt()
    }
}

/// The water beside an open face.
#[derive(Clone, Copy)]
pub struct Beside {
    /// The depth of its cell.
    pub depth: f32,
    /// That of the next cell inward.
    pub inner_depth: f32,
    /// The velocity between those two, with the sign of the water tile's.
    pub inner_velocity: f32,
    /// The speed of the current along the edge.
    pub passing_m_s: f32,
    /// What culverts bring into the cell, for each metre of its side.
    pub piped_m2_s: f32,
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
    /// What stands outside it.
    pub pool: Option<Pool>,
    /// Whether the terrain has the cell before its own along the edge, and the one after.
    pub has_flanks: [bool; 2],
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

    /// The layers, rows and columns of the cell's faces on each side of this one, but for those on the outline.
    #[inline(always)]
    pub fn flanks(&self, row: usize) -> impl Iterator<Item = (usize, usize, usize)> {
        let col = self.col;
        let faces =
            if is_row(self.facing) { [(U, row, col - 1), (U, row, col)] } else { [(V, row - 1, col), (V, row, col)] };
        faces.into_iter().zip(self.has_flanks).filter_map(|(face, is_there)| is_there.then_some(face))
    }

    /// The face's velocity and its discharge per unit width, with the signs of the water tile's.
    ///
    /// The next row reads the velocity, where a halo's last row knows nothing of the one before it. So the velocity goes
    /// by the water in line with the face alone.
    pub fn flow(&self, water: Beside) -> (f32, f32) {
        let sign = if outward(self.facing) < (0, 0) { -1.0 } else { 1.0 };
        let water = Beside { inner_velocity: sign * water.inner_velocity, ..water };
        let in_line = self.leaving_m_s(Beside { passing_m_s: f32::INFINITY, piped_m2_s: 0.0, ..water });
        let passes = !matches!(self.law, Law::Inlet(_));
        // A shut face has a velocity of +0.
        (sign * in_line + 0.0, if passes { sign * self.leaving_m_s(water) * water.depth } else { 0.0 })
    }

    /// The speed outward, given an inner velocity that is positive outward too.
    fn leaving_m_s(&self, water: Beside) -> f32 {
        let (depth, arriving) = (water.depth, water.inner_velocity);
        let uniform = |slope: f32| libm::cbrtf(depth * depth) * slope.max(0.0).sqrt() / self.manning;
        let (critical, fed) = ((GRAVITY as f32 * depth).sqrt(), arriving + water.piped_m2_s / depth);
        let is_head_on = fed > water.passing_m_s;
        // Behind a shut face, water arrives only as fast as one cell fills. So some must leave without a current, unless
        // it is only running past.
        let (free, is_due) = match self.law {
            Law::Inlet(slope) => return -uniform(slope).min(-arriving).max(0.0),
            // Supercritical flow knows nothing of what lies ahead.
            _ if arriving >= critical => (arriving, false),
            Law::Outlet(slope) => {
                // Nothing can arrive in a ditch behind a bank or a weir.
                let is_ditch = arriving == 0.0 && (water.inner_depth - depth).abs() > FILM_M;
                (uniform(slope).min(critical), is_head_on || is_ditch || water.passing_m_s < STILL_M_S)
            }
            Law::FlatOutlet { fall_m, cell_m } => {
                let sloping = uniform((fall_m + (water.inner_depth - depth)) / cell_m);
                let free = if fed < STILL_M_S { fed } else { sloping.max(FLAT_GAIN * fed).min(critical) };
                (free, is_head_on)
            }
        };
        let carried = if fed < STILL_M_S { 0.0 } else { free.min(2.0 * fed) };
        let least = if is_due { free.min(UNCARRIED * critical) } else { 0.0 };
        match self.pool {
            None => carried.max(least),
            Some(pool) if pool.gives_way => carried.max(least.min(pool.takes_m_s(depth))),
            Some(pool) => carried.max(least).min(pool.takes_m_s(depth)),
        }
    }
}

/// Judges the faces of the cells in a window.
pub struct Judge<'a> {
    model: &'a Model,
    /// The window, and as much around it as the rules look at.
    window: Window,
    beds: Vec<f64>,
    /// The depths at time 0, likewise. Empty if it starts dry.
    depths: Vec<f64>,
    search: Search<'a>,
}

impl<'a> Judge<'a> {
    /// Reads the terrain.
    pub fn new(model: &'a Model, cells: Window) -> Result<Self> {
        let (window, terrain) = (cells.grown(SLOPE_CELLS), &model.scenario.terrain);
        let beds = terrain.read(window)?;
        let depths = match &model.scenario.initial {
            Initial::Dry => Vec::new(),
            Initial::Level(level_m) => beds.iter().map(|&bed| level_m - f64::from(bed as f32)).collect(),
            // They are rounded as a kept state has them.
            Initial::Depth(raster) => raster.read(window)?.into_iter().map(|depth| f64::from(depth as f32)).collect(),
        };
        Ok(Self { model, window, beds, depths, search: Search::new(terrain, &model.verdicts) })
    }

    /// The place in the window that is some rows and columns from a cell.
    fn at(&self, cell: Cell, (down, right): (isize, isize)) -> usize {
        let (row, col) = (cell.row as isize + down - self.window.row, cell.col as isize + right - self.window.col);
        row as usize * self.window.cols + col as usize
    }

    /// The bed there, or NaN outside the terrain.
    fn bed(&self, cell: Cell, away: (isize, isize)) -> f64 {
        self.beds[self.at(cell, away)]
    }

    /// The pool at a face, if the water that starts there is level on its way inward.
    pub fn pool(&self, cell: Cell, facing: Edge) -> Option<Pool> {
        let (scenario, (down, right)) = (&self.model.scenario, outward(facing));
        let depth_m = |at: usize| self.depths.get(at).copied().filter(|&m| m > 0.0 && !self.beds[at].is_nan());
        let inward = (0..SLOPE_CELLS as isize).map(|cells| self.at(cell, (-cells * down, -cells * right)));
        let levels_m = inward.map_while(|at| Some(self.beds[at] + depth_m(at)?));
        let spread_m = levels_m.clone().reduce(f64::max)? - levels_m.reduce(f64::min)?;
        let gives_way = !scenario.inflows.is_empty() || !scenario.levels.is_empty();
        (spread_m <= AT_REST_M).then_some(Pool { depth_m: depth_m(self.at(cell, (0, 0)))? as f32, gives_way })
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
        let mut outlets = self.model.edges.outlets.iter().filter(|outlet| outlet.edge == side as usize);
        let outlet = outlets.find(|outlet| facing == side && outlet.places.contains(&place(side, cell)));
        let sure = sure_slope(&beds, self.model.cell_m());
        let (slope, falls) =
            (outlet.map_or(slope, |outlet| outlet.slope(sure)), sure.is_some_and(|sure| sure > FLAT_SLOPE));
        Ok(match given.map_or_else(|| self.reason_to_close(cell, side, slope), |_| None) {
            Some(Reason::River) if falls && let Some(bit) = gaps::bit_at(&self.model.edges.gaps, side, cell) => {
                Face::Gap(bit)
            }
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
