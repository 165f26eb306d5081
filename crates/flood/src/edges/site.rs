//! A scenario laid onto its terrain's outline: what the rules, the advice and the faces' laws all go by.

use std::borrow::Cow;
use std::collections::{BTreeSet, HashSet};

use ledgerline::Result;
use ledgerline_flood_io::{Beyond, Cell, Edge, Edges, Field, Fills, Grid, Initial, Region, Scenario, Subgrid, Window};

use super::cells::Cells;
use super::claims::{self, Owner};
use super::compass::{ALL, Point, centre, step};
use super::outline::Outline;
use super::slopes::{Reach, fitted, mean};
use super::{levees, words};
use crate::inlets::{self, Inlet};
use crate::supplies::Supply;

/// Places on the outline that differ by less than this are equally low.
pub const LEVEL_M: f64 = 0.5;
/// A river's slope holds for the faces of its valley, up to this height over the lowest.
pub const VALLEY_M: f64 = 5.0;
/// No river stands higher over its bed than this.
pub const HIGHEST_RIVER_M: f64 = 30.0;
/// A source touches the faces that have at most so many cells between them and it.
const TOUCHING_CELLS: isize = 3;
/// First water from a raster is a puddle up to this depth.
const PUDDLE_M: f64 = 0.1;
/// Its surface is followed for so many cells inward, over which any rounding of its depths evens out.
const STILL_CELLS: usize = 256;

pub struct Site<'a> {
    pub scenario: &'a Scenario,
    pub outline: Outline,
    /// Each face's.
    pub owners: Vec<Owner>,
    /// Each inflow's cells.
    pub inflows: Vec<Vec<Inlet>>,
    pub beds: Cells<'a>,
    /// The cells under a first level that it does not fill.
    pub left_dry: Region,
    depths: Option<Cells<'a>>,
}

impl<'a> Site<'a> {
    /// Reads the terrain along its outline and under the inflows.
    pub fn of(scenario: &'a Scenario) -> Result<Self> {
        let beds = Cells::new(&scenario.terrain);
        let inflows =
            (0..scenario.inflows.len()).map(|inflow| inlets::of(scenario, inflow)).collect::<Result<Vec<_>>>()?;
        if let Some((number, _)) = (1..).zip(&inflows).find(|(_, inlets)| inlets.is_empty()) {
            return Err(claims::on_nodata(format_args!("[[inflow]] number {number}")));
        }
        beds.read_border()?;
        let outline = Outline::trace(scenario.terrain.grid(), &beds)?;
        let mut owners = claims::owners(scenario, &outline, &beds)?;
        levees::keep_to_sides(scenario, &outline, &mut owners)?;
        let depths = scenario.first_depths().map(Cow::Owned).map(Cells::of);
        let mut site = Self { scenario, outline, owners, inflows, beds, left_dry: Region::default(), depths };
        if let (&Initial::Level(level_m), Some(Fills::Joined)) = (&scenario.initial, scenario.initial_fills) {
            site.left_dry = scenario.cut_off(level_m, &site.held())?;
        }
        Ok(site)
    }

    /// The cells that levels hold.
    pub fn held(&self) -> Vec<Cell> {
        let faces = self.outline.all().filter(|&at| matches!(self.owners[at], Owner::Level(_)));
        faces.map(|at| self.outline[at].cell).collect()
    }

    pub fn grid(&self) -> &Grid {
        self.scenario.terrain.grid()
    }

    /// A cell's roughness.
    pub fn manning(&self, cell: Cell) -> Result<f64> {
        match &self.scenario.manning {
            Field::Uniform(manning) => Ok(*manning),
            Field::Raster(raster) => Ok(raster.at(cell)?),
        }
    }

    /// Whether water comes from anything but rain and what is piped.
    pub fn has_sources(&self) -> bool {
        Supply::all_of(self.scenario).any(|it| matches!(it, Supply::Inflow | Supply::Level | Supply::FirstWater))
    }

    /// Whether its first water is stated to be level, and nothing but rain can feed it.
    pub fn has_lake(&self) -> bool {
        self.inflows.is_empty() && self.scenario.levels.is_empty() && matches!(self.scenario.initial, Initial::Level(_))
    }

    /// Where a face's cell is, for a message.
    pub fn place(&self, index: usize) -> String {
        words::point(self.grid(), centre(self.outline[index].cell))
    }

    /// The faces that a table names.
    pub fn faces(&self, owner: Owner) -> impl Iterator<Item = usize> + Clone {
        self.outline.all().filter(move |&index| self.owners[index] == owner)
    }

    /// The free `[[boundary]]` tables that have no `slope`.
    pub fn free_tables(&self) -> impl Iterator<Item = Owner> {
        let tables = (0..self.scenario.boundaries.len()).map(Owner::Boundary);
        tables.filter(|owner| owner.beyond(self.scenario) == Some(&Beyond::Free))
    }

    /// Those, and the rest of the outline if that is free.
    pub fn free_stretches(&self) -> impl Iterator<Item = Owner> {
        self.free_tables().chain((self.scenario.edges == Edges::Free).then_some(Owner::Rest(0)))
    }

    /// A face's owner, but one for all sides of the rest.
    pub fn stretch_of(&self, index: usize) -> Owner {
        if self.is_rest(index) { Owner::Rest(0) } else { self.owners[index] }
    }

    /// Whether no table names a face.
    pub fn is_rest(&self, index: usize) -> bool {
        matches!(self.owners[index], Owner::Rest(_))
    }

    /// The lowest bed by which the scenario lets water out, of the faces that pass a test.
    pub fn lowest_open_m(&self, counts: impl Fn(usize) -> bool) -> f64 {
        let open = self.outline.all().filter(|&at| self.owners[at].beyond(self.scenario) != Some(&Beyond::Closed));
        self.outline.floor_m(open.filter(|&at| counts(at)))
    }

    /// The faces that some cells touch.
    pub fn touched_by(&self, cells: impl Iterator<Item = Cell>) -> Vec<usize> {
        let steps = || -TOUCHING_CELLS..=TOUCHING_CELLS;
        let row = |cell: Cell| steps().map(move |by| step(cell, Edge::East, by));
        let near: HashSet<Cell> =
            cells.flat_map(|cell| steps().map(move |by| step(cell, Edge::South, by))).flat_map(row).collect();
        let faces = near.into_iter().flat_map(|cell| ALL.map(|facing| self.outline.find(cell, facing))).flatten();
        Vec::from_iter(BTreeSet::from_iter(faces))
    }

    /// The depth of a cell's first water.
    pub fn first_depth_m(&self, cell: Cell) -> Result<f64> {
        Ok(match (&self.scenario.initial, &self.depths) {
            _ if self.left_dry.has(cell) => 0.0,
            (Initial::Level(level_m), _) => (level_m - self.beds.at(cell)?).max(0.0),
            (_, Some(depths)) => depths.at(cell)?.max(0.0),
            (_, None) => 0.0,
        })
    }

    /// Those of some faces that first water stands against.
    pub fn wet(&self, faces: impl Iterator<Item = usize>) -> Result<Vec<usize>> {
        let least_m = if self.depths.is_some() { PUDDLE_M } else { 0.0 };
        let wet = faces.map(|index| Ok((self.first_depth_m(self.outline[index].cell)? > least_m).then_some(index)));
        wet.filter_map(Result::transpose).collect()
    }

    /// The depth of the first water at a face if it is still, and else 0. Its surface then tilts by no more than a puddle's
    /// depth, and varies under half as much as its bed.
    pub fn pool_m(&self, index: usize) -> Result<f64> {
        let (post, mut beds_m, mut levels_m) = (self.outline[index], Vec::new(), Vec::new());
        let own_m @ f64::MIN_POSITIVE.. = self.first_depth_m(post.cell)? else { return Ok(0.0) };
        for (steps, bed_m) in (0..).zip(self.beds.inward(post.cell, post.side, STILL_CELLS)?) {
            let depth_m = self.first_depth_m(step(post.cell, post.side, -steps))?;
            if depth_m < PUDDLE_M.min(own_m / 2.0) {
                break;
            }
            beds_m.push(bed_m);
            levels_m.push(bed_m + depth_m);
        }
        let is_level = fitted(&levels_m).abs() * levels_m.len() as f64 <= PUDDLE_M;
        Ok(if is_level && scatter(&levels_m) <= 0.5 * scatter(&beds_m) + 1e-3 { own_m } else { 0.0 })
    }

    /// The faces around a valley's lowest that pass a test, up to a height over it.
    pub fn valley(&self, foot: usize, height_m: f64, passes: impl Fn(usize) -> bool) -> Vec<usize> {
        let is_in = |index: usize| passes(index) && self.outline[index].bed_m < self.outline[foot].bed_m + height_m;
        Vec::from_iter(self.outline.run_around(foot, is_in).into_iter().filter(|&index| is_in(index)))
    }

    /// Each such valley among the faces that pass a test, the lowest first: its lowest face, and those that are in no
    /// earlier one.
    pub fn valleys(&self, height_m: f64, passes: impl Fn(usize) -> bool) -> impl Iterator<Item = (usize, Vec<usize>)> {
        let (outline, mut taken) = (&self.outline, HashSet::new());
        let is_under = |index: usize, other: usize| !passes(other) || outline[index].bed_m <= outline[other].bed_m;
        let is_foot = |&at: &usize| passes(at) && [-1, 1].into_iter().all(|by| is_under(at, outline.moved(at, by)));
        let mut feet = Vec::from_iter(outline.all().filter(is_foot));
        feet.sort_by(|&a, &b| outline[a].bed_m.total_cmp(&outline[b].bed_m));
        feet.into_iter().filter_map(move |foot| {
            let is_free = |at: usize| passes(at) && !taken.contains(&at);
            let valley = is_free(foot).then(|| self.valley(foot, height_m, is_free))?;
            taken.extend(valley.iter().copied());
            Some((foot, valley))
        })
    }

    /// Whether the faces of a valley only fall from one end to the other, and faster than the ground falls towards them.
    /// A river would then run along them, and not through.
    pub fn is_flank(&self, valley: &[usize], slope: f64) -> bool {
        let (bed_m, last) = (|at: usize| self.outline[valley[at]].bed_m, valley.len() - 1);
        let floor_m = (0..=last).map(bed_m).fold(f64::INFINITY, f64::min);
        let [low, quarter, high] = [0, last / 4, last].map(|at| if bed_m(0) < bed_m(last) { at } else { last - at });
        let has_one_bank = 4.0 * (bed_m(low) - floor_m) < bed_m(high) - floor_m;
        has_one_bank && bed_m(quarter) - bed_m(low) > slope * self.grid().cell_m() * (last / 4) as f64
    }

    /// How a valley runs to the outline.
    pub fn reach(&self, foot: usize, passes: impl Fn(usize) -> bool) -> Result<Reach> {
        let outward = self.outline.normal(&self.valley(foot, 4.0 * LEVEL_M, passes));
        Reach::measure(&self.beds, self.grid().cell_m(), self.outline[foot].cell, outward)
    }

    /// Its [width](Reach::width) as the pixels of sub-grid terrain have it. Its cells are as low as their lowest.
    pub fn width_in_pixels(&self, foot: usize, downstream: Point) -> Result<Option<f64>> {
        let Some(Subgrid { side, pixels, .. }) = &self.scenario.subgrid else { return Ok(None) };
        let own = Window::around([self.outline[foot].cell]).refined(*side);
        let heights = pixels.read(own)?.into_iter().enumerate().filter(|(_, m)| !m.is_nan());
        let Some((at, _)) = heights.min_by(|one, other| one.1.total_cmp(&other.1)) else { return Ok(None) };
        let lowest = Cell { row: own.row as usize + at / side, col: own.col as usize + at % side };
        Ok(Some(Reach::measure(&Cells::new(pixels), pixels.grid().cell_m(), lowest, downstream)?.width / *side as f64))
    }
}

/// The standard deviation.
fn scatter(values: &[f64]) -> f64 {
    let middle = mean(values);
    mean(&Vec::from_iter(values.iter().map(|value| (value - middle) * (value - middle)))).sqrt()
}
