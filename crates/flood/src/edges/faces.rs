//! The faces that are no plain walls, each with its law, as plain data.

use std::collections::{BTreeSet, HashMap, HashSet};

use ledgerline::Result;
use ledgerline_flood_io::{self as io, Beyond, Cell, Edge, Region, Scenario, Stretch, Window};
use serde::{Deserialize, Serialize};

use super::claims::Owner;
use super::compass::heading;
use super::laws::Law;
use super::rating::Rating;
use super::site::{Site, VALLEY_M};
use super::slopes::{FILLED_M, FITTED_CELLS, FLAT, Reach, fitted};
use super::words::refusal;
use super::{advice, entries, rises, rules};
use crate::inlets::Inlet;
use crate::subgrid::outlets;

/// So many valleys of one stretch have their slopes measured.
const MOST_VALLEYS: usize = 8;
/// A river's slope does not hold for a face that the river runs along, by a cosine of less than this from square.
pub const GRAZING: f64 = 0.1;
/// So many faces before one, and so many after it, give the direction of an outlet's staircase.
const STAIRS: isize = 12;
/// A river is at a slant to the grid if the sine of its angle to each axis is over this.
pub const SLANT: f64 = 0.005;
/// The outline then shows its width only to within so many cells.
const WIDTH_DOUBT: f64 = 1.5;

/// Some faces' laws, by the faces' indices on the outline.
type Laws = HashMap<usize, Law>;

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
    /// The cells under a first level that it does not fill.
    pub left_dry: Region,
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
        let (mut site, mut edges) = (Site::of(scenario)?, Self::default());
        edges.notes = rules::check(&site)?;
        edges.add_outline(&site)?;
        edges.faces.extend(entries::settle(&mut site)?);
        edges.by_cell = (0..edges.faces.len() as u32).collect();
        let key = |face: &Face| (face.cell.row, face.cell.col, face.owner);
        edges.by_cell.sort_by_key(|&at| key(&edges.faces[at as usize]));
        Ok(Self { inflows: site.inflows, left_dry: site.left_dry, ..edges })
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
        let mut laws = if site.has_sources() { self.river_laws(site)? } else { Laws::new() };
        for (owner, boundary) in (0..).map(Owner::Boundary).zip(&scenario.boundaries) {
            match boundary.kind {
                Beyond::Slope(slope) => laws.extend(uniform_laws(site, owner, slope)?),
                Beyond::Rating(ref table) => laws.extend(self.rated_laws(site, owner, table)?),
                Beyond::Free | Beyond::Closed => (),
            }
        }
        let walls = if scenario.edges == io::Edges::Free { rises::walls(site)? } else { Vec::new() };
        let sources: HashSet<Cell> = site.inflows.iter().flatten().map(Inlet::cell).chain(site.held()).collect();
        for (index, (post, &owner)) in outline.posts.iter().zip(&site.owners).enumerate() {
            let lake_m = if site.has_lake() { site.first_depth_m(post.cell)? } else { 0.0 };
            let law = match owner.beyond(scenario) {
                None => Some(Law::Held),
                Some(Beyond::Closed) => None,
                _ if sources.contains(&post.cell) => None,
                Some(Beyond::Free) if lake_m > 0.0 => Some(Law::Lake(lake_m as f32)),
                _ if laws.contains_key(&index) => laws.remove(&index),
                _ if site.is_rest(index) && walls[index] => None,
                _ => local_law(site, index)?,
            };
            let side = if let Some(&Stretch::Edge { edge, .. }) = owner.stretch(scenario) { edge } else { post.side };
            self.faces.extend(law.map(|law| Face { cell: post.cell, facing: post.facing, side, owner, law }));
        }
        Ok(())
    }

    /// The laws of the lowest valleys of each free stretch. One slope holds for all of a valley,
    /// so that the depth of a river doesn't depend on where its bed happens to be cut.
    fn river_laws(&mut self, site: &Site<'_>) -> Result<Laws> {
        let (outline, mut laws) = (&site.outline, Laws::new());
        for owner in site.free_stretches() {
            let is_own = |index: usize| site.stretch_of(index) == owner;
            for (rank, (foot, valley)) in site.valleys(VALLEY_M, is_own).take(MOST_VALLEYS).enumerate() {
                let reach = site.reach(foot, is_own)?;
                if reach.slope <= FLAT || rank > 0 && !reach.is_steady || site.is_flank(&valley, reach.slope) {
                    continue;
                }
                for &index in &valley {
                    // Only this share of the river's speed crosses the face.
                    let share = reach.downstream.dot(heading(outline[index].facing));
                    let law = Law::Falling((reach.slope * share * share) as f32, site.pool_m(index)? as f32);
                    laws.extend((share > GRAZING).then_some((index, law)));
                }
                if rank == 0 {
                    self.notes.push(advice::assumed_slope(site, foot, &valley, &reach)?);
                }
            }
        }
        Ok(laws)
    }

    fn rated_laws(&mut self, site: &Site<'_>, owner: Owner, table: &[[f64; 2]]) -> Result<Laws> {
        let (outline, rating) = (&site.outline, self.ratings.len());
        let Some(floor_m) = outline.lowest(site.faces(owner)).map(|at| outline[at].bed_m) else { return Ok([].into()) };
        let stage_m = |index: usize| outline[index].bed_m - floor_m;
        let new = Rating::new(table, floor_m, &Vec::from_iter(site.faces(owner).map(stage_m)), site.grid().cell_m());
        let faces = site.faces(owner).zip(self.rated_faces()..);
        self.ratings.push(new.map_err(|what| refusal(format!("{owner}: {what}")))?);
        Ok(faces.map(|(at, face)| (at, Law::Rated { rating, face, bed_m: stage_m(at) as f32 })).collect())
    }

    /// How many faces all the ratings have.
    pub fn rated_faces(&self) -> usize {
        self.ratings.iter().map(|rating| rating.faces).sum()
    }
}

/// The laws of the faces with a `slope`. A flat floor between walls carries what its mean cross-section would, so that
/// its depth doesn't depend on where the outline happens to cut its bed and its walls.
fn uniform_laws(site: &Site<'_>, owner: Owner, slope: f64) -> Result<Laws> {
    let (outline, is_own) = (&site.outline, |index: usize| site.owners[index] == owner);
    let law = |index: usize, share: Option<f64>, crest_m: f32| {
        let near = Vec::from_iter((-STAIRS..=STAIRS).map(|by| outline.moved(index, by)).filter(|&at| is_own(at)));
        let own = heading(outline[index].facing);
        let way = if outline[index].is_on_border { own } else { outline.normal(&near) };
        let normal = share.is_none().then_some([own.dot(way) as f32, own.perp_dot(way) as f32]);
        (index, Law::Uniform { slope: share.map_or(slope, |it| slope * it * it) as f32, normal, crest_m })
    };
    let mut laws = Laws::from_iter(site.faces(owner).map(|index| law(index, None, 0.0)));
    if let Some((foot, floor)) = site.valleys(FILLED_M, is_own).next()
        && let filled = (|at: usize| 1.0 - (outline[at].bed_m - outline[foot].bed_m) / FILLED_M)
        && floor.iter().all(|&at| filled(at) > 0.75)
    {
        let Reach { downstream, width, crest_m, .. } = site.reach(foot, is_own)?;
        let crossing = |at: usize| heading(outline[at].facing).dot(downstream).max(0.0);
        let mut cut = 0.0;
        for &at in &floor {
            cut += filled_share(site, owner, at, filled(at))? * crossing(at);
        }
        let width = site.width_in_pixels(foot, downstream)?.unwrap_or(width);
        let is_channel = downstream.abs().min_element() > SLANT && (width - cut).abs() < WIDTH_DOUBT.min(cut);
        laws.extend(
            floor.into_iter().map(|at| law(at, is_channel.then(|| crossing(at) * width / cut), crest_m as f32)),
        );
    }
    Ok(laws)
}

/// The share of a face that is under water, which stands some share of [`FILLED_M`] over its cell's bed.
fn filled_share(site: &Site<'_>, owner: Owner, index: usize, filled: f64) -> Result<f64> {
    let Some(subgrid) = &site.scenario.subgrid else { return Ok(filled) };
    let face = |at: usize| (site.outline[at].cell, site.outline[at].facing);
    let near = (-STAIRS..=STAIRS).map(|by| site.outline.moved(index, by)).filter(|&at| site.owners[at] == owner);
    let open = Vec::from_iter(BTreeSet::from_iter(near).into_iter().map(face));
    let heights_m = outlets::strips((site.scenario, subgrid), &open, face(index))?;
    Ok(heights_m.into_iter().map(|m| (filled - f64::from(m) / FILLED_M).max(0.0)).sum::<f64>() / subgrid.side as f64)
}

/// The law of a free face, from the beds inward of it. It is a wall if the terrain is only one cell deep.
fn local_law(site: &Site<'_>, index: usize) -> Result<Option<Law>> {
    let beds_m = site.beds.inward(site.outline[index].cell, site.outline[index].facing, FITTED_CELLS)?;
    let (&[own_m, inner_m, ..], slope) = (&beds_m[..], fitted(&beds_m) / site.grid().cell_m()) else { return Ok(None) };
    Ok(Some(if slope > FLAT {
        Law::Falling(slope as f32, site.pool_m(index)? as f32)
    } else {
        Law::Flat(inner_m as f32 - own_m as f32)
    }))
}
