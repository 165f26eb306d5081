//! The faces that are no plain walls, each with its law, as plain data.

use std::collections::{HashMap, HashSet};

use ledgerline::Result;
use ledgerline_flood_io::{self as io, Beyond, Cell, Edge, Scenario, Stretch, Window};
use serde::{Deserialize, Serialize};

use super::claims::Owner;
use super::compass::{ALL, across, dot, heading, step};
use super::laws::Law;
use super::rating::Rating;
use super::rules;
use super::site::Site;
use super::slopes::{FITTED_CELLS, FLAT, fitted};
use super::words::{self, refusal};
use crate::inlets::Inlet;

/// A river's slope holds for the faces of its valley, up to this height over the lowest.
const VALLEY_M: f64 = 5.0;
/// So many valleys of one stretch have their slopes measured.
const MOST_VALLEYS: usize = 8;
/// A river's slope does not hold for a face that the river runs along, by a cosine of less than this from square.
const GRAZING: f64 = 0.1;
/// So many faces before one, and so many after it, give the direction of an outlet's staircase.
const STAIRS: isize = 12;

/// One face.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Face {
    /// Its cell.
    pub cell: Cell,
    /// Which of that cell's faces it is.
    pub facing: Edge,
    /// The side of the terrain that its water counts for.
    pub side: Edge,
    /// The stretch that it counts for.
    pub owner: Owner,
    /// What happens there.
    pub law: Law,
}

/// Where a scenario's water comes in and leaves.
#[derive(Default, Serialize, Deserialize)]
pub struct Edges {
    /// Each inflow's cells, without nodata.
    pub inflows: Vec<Vec<Inlet>>,
    /// Those of the outline are clockwise.
    pub faces: Vec<Face>,
    /// The ratings that [`Law::Rated`] refers to.
    pub ratings: Vec<Rating>,
    /// What the user should know, such as the slopes that were measured.
    pub notes: Vec<String>,
    /// The places in `faces`, by row, column and owner.
    by_cell: Vec<u32>,
}

impl Edges {
    /// Reads the terrain along the outline, and refuses a scenario that doesn't say enough.
    pub fn of(scenario: &Scenario) -> Result<Self> {
        let (site, mut edges) = (Site::of(scenario)?, Self::default());
        rules::check(&site)?;
        edges.add_outline(&site)?;
        edges.add_inlets(&site)?;
        edges.by_cell = (0..edges.faces.len() as u32).collect();
        let key = |face: &Face| (face.cell.row, face.cell.col, face.owner);
        edges.by_cell.sort_by_key(|&at| key(&edges.faces[at as usize]));
        Ok(Self { inflows: site.inflows, ..edges })
    }

    /// The faces of a window's cells, by row and column. Of two levels that hold a cell, the first comes first.
    pub fn within(&self, window: Window) -> impl Iterator<Item = &Face> {
        let face = |&at: &u32| &self.faces[at as usize];
        let before = move |row: isize, col: isize| {
            self.by_cell.partition_point(|at| (face(at).cell.row as isize, face(at).cell.col as isize) < (row, col))
        };
        let cols = window.col_range();
        let in_row = move |row| self.by_cell[before(row, cols.start)..before(row, cols.end)].iter().map(face);
        window.row_range().flat_map(in_row)
    }

    /// Every cell that an inflow or a level gives water to.
    pub fn source_cells(&self) -> impl Iterator<Item = Cell> {
        let held = self.faces.iter().filter(|face| face.law == Law::Held).map(|face| face.cell);
        self.inflows.iter().flatten().map(Inlet::cell).chain(held)
    }

    fn add_outline(&mut self, site: &Site<'_>) -> Result<()> {
        let (scenario, outline) = (site.scenario, &site.outline);
        let mut laws = if site.has_sources() { self.river_laws(site)? } else { HashMap::new() };
        laws.extend(self.rated_laws(site)?);
        let held = outline.all().filter(|&at| matches!(site.owners[at], Owner::Level(_))).map(|at| outline[at].cell);
        let sources: HashSet<Cell> = site.inflows.iter().flatten().map(Inlet::cell).chain(held).collect();
        for (index, (post, &owner)) in outline.posts.iter().zip(&site.owners).enumerate() {
            let lake_m = if site.has_lake() { site.first_depth_m(post.cell)? } else { 0.0 };
            let law = match owner.beyond(scenario) {
                None => Some(Law::Held),
                Some(Beyond::Closed) => None,
                _ if sources.contains(&post.cell) => None,
                Some(&Beyond::Slope(slope)) => Some(uniform_law(site, index, slope)),
                Some(Beyond::Free) if lake_m > 0.0 => Some(Law::Lake(lake_m as f32)),
                _ if laws.contains_key(&index) => laws.remove(&index),
                _ => local_law(site, index)?,
            };
            let side = if let Some(&Stretch::Edge { edge, .. }) = owner.stretch(scenario) { edge } else { post.side };
            self.faces.extend(law.map(|law| Face { cell: post.cell, facing: post.facing, side, owner, law }));
        }
        Ok(())
    }

    /// The laws of the lowest valleys of each free stretch, by their faces' indices. One slope holds for all of a valley,
    /// so that the depth of a river doesn't depend on where its bed happens to be cut.
    fn river_laws(&mut self, site: &Site<'_>) -> Result<HashMap<usize, Law>> {
        let (outline, mut laws) = (&site.outline, HashMap::new());
        // All sides of the rest are one stretch.
        let stretch = |index: usize| if site.is_rest(index) { Owner::Rest(0) } else { site.owners[index] };
        for owner in site.free_tables().chain((site.scenario.edges == io::Edges::Free).then_some(Owner::Rest(0))) {
            let is_own = |index: usize| stretch(index) == owner;
            for (rank, (foot, valley)) in site.valleys(VALLEY_M, is_own).take(MOST_VALLEYS).enumerate() {
                let reach = site.reach(foot, is_own)?;
                if reach.slope <= FLAT || rank > 0 && reach.doubt.is_some() || site.is_flank(&valley, reach.slope) {
                    continue;
                }
                for index in valley {
                    // Only this share of the river's speed crosses the face.
                    let share = dot(reach.downstream, heading(outline[index].facing));
                    let law = Law::Falling((reach.slope * share * share) as f32, site.pool_m(index)? as f32);
                    laws.extend((share > GRAZING).then_some((index, law)));
                }
                self.notes.extend((rank == 0).then(|| {
                    let (place, slope) = (site.place(foot), words::slope(reach.slope));
                    format!("the outlet at {place} has no `slope`, so it took its bed's: {slope}")
                }));
            }
        }
        Ok(laws)
    }

    fn rated_laws(&mut self, site: &Site<'_>) -> Result<Vec<(usize, Law)>> {
        let mut laws = Vec::new();
        for (owner, boundary) in (0..).map(Owner::Boundary).zip(&site.scenario.boundaries) {
            let Beyond::Rating(table) = &boundary.kind else { continue };
            let (faces, rating) = (site.outline.runs(site.faces(owner)).concat(), self.ratings.len());
            let beds_m = Vec::from_iter(faces.iter().map(|&at| site.outline[at].bed_m));
            let Some(floor_m) = beds_m.iter().copied().reduce(f64::min) else { continue };
            let shared = Rating::new(table, &beds_m, site.grid().cell_m());
            self.ratings.push(shared.map_err(|what| refusal(format!("{owner}: {what}")))?);
            laws.extend(
                faces.iter().zip(beds_m).map(|(&at, m)| (at, Law::Rated { rating, bed_m: (m - floor_m) as f32 })),
            );
        }
        Ok(laws)
    }

    /// The faces between an inflow's cells and nodata or the border, where the bed falls away from them.
    fn add_inlets(&mut self, site: &Site<'_>) -> Result<()> {
        let mut taken: HashSet<Cell> = self.faces.iter().filter(|it| it.law == Law::Held).map(|it| it.cell).collect();
        for cell in site.inflows.iter().flatten().map(Inlet::cell).filter(|&cell| taken.insert(cell)) {
            for facing in ALL {
                if site.bed_m(step(cell, facing, 1))?.is_nan() {
                    let slope = -fitted(&site.beds_inward(cell, facing, FITTED_CELLS)?) / site.grid().cell_m();
                    let (owner, law) = (Owner::Rest(facing as usize), Law::Inlet(slope as f32));
                    self.faces.extend((slope > FLAT).then_some(Face { cell, facing, side: facing, owner, law }));
                }
            }
        }
        Ok(())
    }
}

/// The law of a face with a `slope`. On a staircase, the faces of its own stretch around it give the outline's direction.
fn uniform_law(site: &Site<'_>, index: usize, slope: f64) -> Law {
    let (post, near) = (site.outline[index], (-STAIRS..=STAIRS).map(|by| site.outline.moved(index, by)));
    let near = Vec::from_iter(near.filter(|&other| site.owners[other] == site.owners[index]));
    let (own, way) = (heading(post.facing), if post.is_on_border { post.normal } else { site.outline.normal(&near) });
    Law::Uniform { slope: slope as f32, normal: [own, across(own)].map(|axis| dot(way, axis) as f32) }
}

/// The law of a free face, from the beds inward of it. A face with terrain only one cell deep is a wall.
fn local_law(site: &Site<'_>, index: usize) -> Result<Option<Law>> {
    let beds_m = site.beds_inward(site.outline[index].cell, site.outline[index].facing, 2 * FITTED_CELLS)?;
    let (near_m, far_m) = beds_m.split_at(FITTED_CELLS.min(beds_m.len()));
    let (&[own_m, inner_m, ..], slope) = (near_m, fitted(near_m) / site.grid().cell_m()) else { return Ok(None) };
    // Ground that rises to the outline is taken to rise as much again beyond it, unless a table opens it. A pool
    // before an outlet is no such rise: the ground beyond the pool is higher.
    let rise_m = far_m.iter().map(|bed_m| own_m - bed_m).reduce(f64::min).unwrap_or(0.0);
    let sill_m = if site.is_rest(index) && slope < -FLAT { rise_m.max(0.0) as f32 } else { 0.0 };
    let flat = Law::Flat { fall_m: inner_m as f32 - own_m as f32, sill_m };
    Ok(Some(if slope > FLAT { Law::Falling(slope as f32, site.pool_m(index)? as f32) } else { flat }))
}
