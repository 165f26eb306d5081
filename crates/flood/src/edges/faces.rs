//! The faces between the terrain and what is outside it: which are walls, and what flows through the others.

use ledgerline::Result;
use ledgerline_flood_io::{Cell, Edge, Edges, Initial, Scenario};

use super::buildings::Building;
use super::nodata::{Search, Verdicts};
use super::notes::Reason;
use super::walk::Land;
use super::{
    ALL, FLAT_SLOPE, SLOPE_CELLS, banks, fitted_slope, gaps, is_row, outward, place, ring, stated, sure_slope,
};
use crate::GRAVITY;
use crate::kernel::{FILM_M, U, V};

/// Water that arrives more slowly than this is no current, and draws nothing after it.
const STILL_M_S: f32 = 1e-3;
/// The greatest Froude number of water that leaves with no current behind it. No step can then empty a corner's cell.
const UNCARRIED: f32 = 0.25;
/// Water whose levels differ by no more than this has no slope that shows in a few cells.
const AT_REST_M: f64 = 2e-3;

/// Water leaves a flat bed at least this many times as fast as it arrives. At 1 it would pond without limit.
const FLAT_GAIN: f32 = 1.1;

/// What a face is.
pub enum Face {
    /// A wall, with the reason if the scenario has it free.
    Wall(Option<Reason>),
    /// A wall on ground that falls outward, in the [gap](gaps) that has this bit.
    Gap(Reason, u64),
    /// Not a plain wall. It has a gap's bit if it would be in one as a sea's wall, which a breach may make it.
    Open(Law, Option<u64>),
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
    /// The time from which it may be a river's, which a current draws down. Until then it is a lake.
    gives_way_s: f64,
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
    /// The share of Manning's speed that it has, which is less than all just over the film.
    pub freed: f32,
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
    /// When a breach makes it part of a sea's wall, or infinity.
    pub until_s: f64,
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

    /// The face's velocity and its discharge per unit width in a batch that starts at a time, with the signs of the water tile's.
    ///
    /// The next row reads the velocity, where a halo's last row knows nothing of the one before it. So the velocity goes
    /// by the water in line with the face alone.
    pub fn flow(&self, water: Beside, time_s: f64) -> (f32, f32) {
        let sign = if outward(self.facing) < (0, 0) { -1.0 } else { 1.0 };
        // Water that clings to the film follows the same law, with all its speeds less by one share.
        let (inner_velocity, passing_m_s) =
            (sign * water.inner_velocity / water.freed, water.passing_m_s / water.freed);
        let (water, sign) = (Beside { inner_velocity, passing_m_s, ..water }, sign * water.freed);
        let in_line = self.leaving_m_s(Beside { passing_m_s: f32::INFINITY, piped_m2_s: 0.0, ..water }, time_s);
        let passes = !matches!(self.law, Law::Inlet(_));
        // A shut face has a velocity of +0.
        (sign * in_line + 0.0, if passes { sign * self.leaving_m_s(water, time_s) * water.depth } else { 0.0 })
    }

    /// The speed outward, given an inner velocity that is positive outward too.
    fn leaving_m_s(&self, water: Beside, time_s: f64) -> f32 {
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
                // A film that has only just begun to move is not still, and may be about to run past.
                let is_still = water.passing_m_s < STILL_M_S && water.depth >= 2.0 * FILM_M;
                (uniform(slope).min(critical), is_head_on || is_ditch || is_still)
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
            Some(pool) if time_s >= pool.gives_way_s => carried.max(least.min(pool.takes_m_s(depth))),
            Some(pool) => carried.max(least).min(pool.takes_m_s(depth)),
        }
    }
}

/// Judges faces.
pub struct Judge<'a> {
    scenario: &'a Scenario,
    edges: &'a super::Edges,
    land: Land<'a>,
    search: Search<'a>,
}

impl<'a> Judge<'a> {
    /// Reads nothing yet.
    pub fn new(scenario: &'a Scenario, edges: &'a super::Edges, verdicts: &'a Verdicts) -> Self {
        Self {
            scenario,
            edges,
            land: Land::new(scenario, &scenario.terrain),
            search: Search::new(&scenario.terrain, verdicts),
        }
    }

    /// The pool at an open face, unless its first water slopes towards it or away.
    pub fn pool(&mut self, cell: Cell, facing: Edge) -> Result<Option<Pool>> {
        let (depth_m, level_m) = (self.land.depth_m(cell)?, self.land.surface_m(cell)?);
        if let Some(body) =
            self.edges.pools.iter().find(|body| body.has(cell, level_m) && body.covers(depth_m, level_m))
        {
            // A depth that was rounded down would be a notch in the lake outside.
            let depth_m = (depth_m + (body.level_m - level_m).max(0.0)) as f32;
            return Ok(Some(Pool { depth_m, gives_way_s: body.fed_s }));
        }
        // A river that is level on its way inward may run along the edge, and has nothing to leave by until it runs.
        let mut is_level = depth_m > 0.0;
        for inner in self.land.beds.inward(cell, facing, SLOPE_CELLS)? {
            if self.land.depth_m(inner)? == 0.0 {
                break;
            }
            is_level &= (self.land.surface_m(inner)? - level_m).abs() <= AT_REST_M;
        }
        Ok(is_level.then_some(Pool { depth_m: depth_m as f32, gives_way_s: 0.0 }))
    }

    /// That of an [`Opening`] on a side.
    pub fn until_s(&mut self, cell: Cell, side: Edge) -> Result<f64> {
        let cover_s = self.edges.seas.cover_s(side, cell, self.land.beds.bed(cell)?);
        Ok(if cover_s > 0.0 && stated(self.scenario, side, cell).is_none() { cover_s } else { f64::INFINITY })
    }

    /// The side of the terrain that a face is on.
    pub fn side(&mut self, cell: Cell, facing: Edge) -> Result<Edge> {
        ring::side(&self.scenario.terrain, cell, facing, |cell| self.land.beds.bed(cell))
    }

    /// The building that a face is on, and its cell beyond that face.
    fn building(&self, cell: Cell, facing: Edge) -> Option<(&'a Building, Cell)> {
        let beyond = ring::beyond(&self.scenario.terrain, cell, facing)?;
        Some((self.edges.buildings.iter().find(|it| it.area.has(beyond))?, beyond))
    }

    /// The bit of the bite that has a face on its flank, if that bite is in doubt.
    pub fn bite(&self, cell: Cell, facing: Edge) -> Option<u64> {
        let (side, beyond) = self.building(cell, facing).map(|(it, beyond)| (ALL[it.side], beyond))?;
        let is_in_doubt = is_row(facing) != is_row(side) && stated(self.scenario, side, beyond).is_none();
        gaps::bit_at(&self.edges.gaps, Reason::Hole, side, beyond).filter(|_| is_in_doubt)
    }

    /// What a face on a side is. `is_fed` says that its cell has an inflow.
    pub fn face(&mut self, cell: Cell, facing: Edge, side: Edge, is_fed: bool) -> Result<Face> {
        let (scenario, edges, cell_m) = (self.scenario, self.edges, self.scenario.terrain.grid().cell_m());
        let beds = self.land.beds.beds_inward(cell, facing, SLOPE_CELLS)?;
        let slope = fitted_slope(&beds, cell_m);
        if is_fed {
            let inlet = Face::Open(Law::Inlet(-slope as f32), None);
            return Ok(if slope < -FLAT_SLOPE { inlet } else { Face::Wall(None) });
        }
        // All of a building's faces are stated with the edge that it stands on.
        let (beyond, building) = (ring::beyond(&scenario.terrain, cell, facing), self.building(cell, facing));
        let (own_side, abreast) = building.map_or((side, cell), |(it, beyond)| (ALL[it.side], beyond));
        let (given, is_sure) = (stated(scenario, own_side, abreast), building.is_some_and(|(it, _)| it.is_sure));
        // Until then, one that is in doubt is like the rest of the outline.
        let (own_side, abreast) = if is_sure || given.is_some() { (own_side, abreast) } else { (side, cell) };
        let given = stated(scenario, own_side, abreast);
        if given.unwrap_or(scenario.edges) == Edges::Closed || beds.len() < 2 {
            return Ok(Face::Wall(None));
        }
        let mut outlets = edges.outlets.iter().filter(|outlet| outlet.edge == own_side as usize);
        let outlet = outlets.find(|outlet| facing == own_side && outlet.places.contains(&place(own_side, cell)));
        if is_sure && given.is_none() && outlet.is_none()
            || !beyond.map_or(Ok(true), |beyond| self.search.joins_border(beyond))?
        {
            return Ok(Face::Wall(Some(Reason::Hole)));
        }
        let beds = if slope < -FLAT_SLOPE { banks::up_to_a_ridge(&beds) } else { &beds };
        let is_banked = banks::falls_past_one(&mut self.land.beds, cell, facing)?;
        let sure = sure_slope(beds, cell_m).filter(|_| !is_banked);
        let fitted = if is_banked { f64::NEG_INFINITY } else { fitted_slope(beds, cell_m) };
        let slope = outlet.map_or(fitted, |outlet| outlet.slope(sure));
        let falls = sure.is_some_and(|sure| sure > FLAT_SLOPE) || outlet.is_some_and(|it| it.brim_m.is_some());
        // On a clipped terrain, a face of the river's own valley may be abreast of a gap.
        let is_own = |reason| reason == Reason::River && !edges.walls[&(cell.row, cell.col, side as usize)];
        let gap = |reason| gaps::bit_at(&edges.gaps, reason, side, cell).filter(|_| falls && !is_own(reason));
        let law = match given.map_or_else(|| self.reason_to_close(cell, beds[0], side, slope), |_| None) {
            Some(reason) => return Ok(gap(reason).map_or(Face::Wall(Some(reason)), |bit| Face::Gap(reason, bit))),
            None if slope > FLAT_SLOPE => Law::Outlet(slope as f32),
            None => Law::FlatOutlet { fall_m: beds[1] as f32 - beds[0] as f32, cell_m: cell_m as f32 },
        };
        Ok(Face::Open(law, gap(Reason::Sea)))
    }

    fn reason_to_close(&self, cell: Cell, bed_m: f64, side: Edge, slope: f64) -> Option<Reason> {
        if self.edges.walls.contains_key(&(cell.row, cell.col, side as usize)) {
            Some(Reason::River)
        } else if self.edges.seas.cover_s(side, cell, bed_m) == 0.0 {
            Some(Reason::Sea)
        } else if matches!(self.scenario.initial, Initial::Level(level_m) if bed_m < level_m) {
            Some(Reason::Lake)
        } else {
            (slope < -FLAT_SLOPE).then_some(Reason::Rise)
        }
    }
}
