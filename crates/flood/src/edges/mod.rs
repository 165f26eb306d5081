//! What happens at the terrain's outline. The crate's README has the rules.
//!
//! [`Edges`] is what has to be known of the whole outline: it is found once, by one task. Each block then judges its
//! own faces, in [`faces`].

mod banks;
mod basins;
mod buildings;
pub mod faces;
pub mod gaps;
mod inlets;
mod mouths;
pub mod nodata;
pub mod notes;
mod outlets;
mod outline;
mod polders;
mod pools;
mod profile;
mod ring;
mod seas;
mod shores;
mod valley;
mod walk;

use std::ops::Range;

use ledgerline::{Flow, Read, Result, bad_input};
use ledgerline_flood_io::{Cell, Edge, Initial, Scenario, Series, Window};
use serde::{Deserialize, Serialize};

use crate::settings::MOST_READ_BYTES;
pub use inlets::{Inlet, Spread};
use mouths::Walls;
use outlets::Outlet;
use outline::Outline;
use seas::Seas;

/// The four edges, in the order of their numbers.
pub const ALL: [Edge; 4] = [Edge::North, Edge::South, Edge::West, Edge::East];
/// How many cells inward the bed's slope is fitted over. Two would take a sill or noise for the slope.
const SLOPE_CELLS: usize = 16;
/// A bed that falls or rises by less than this is flat.
const FLAT_SLOPE: f64 = 1e-5;
/// At the terrain's outlet, a bed must fall by this many standard errors of its fit for its own slope to count.
const SURE_ERRORS: f64 = 3.0;
/// Places on the outline that differ by less than this are equally low.
const LEVEL_M: f64 = 0.5;
/// No river stands higher over its bed than this.
const REACH_M: f64 = 30.0;

/// Where a scenario's water comes in, and the stretches of free edge that are closed because of it.
#[derive(Default, Serialize, Deserialize)]
pub struct Edges {
    /// Each inflow's cells, without nodata.
    pub inflows: Vec<Vec<Inlet>>,
    /// The rows and columns of the cells that each level boundary holds.
    pub levels: Vec<Vec<(usize, usize)>>,
    walls: Walls,
    gaps: Vec<gaps::Gap>,
    outlets: Vec<Outlet>,
    seas: Seas,
    buildings: Vec<buildings::Building>,
    pools: Vec<pools::Body>,
    /// What the scenario has yet to say about its edges.
    refusal: Option<String>,
}

impl Edges {
    /// Has one task read the terrain along the edges and lines, and waits for what it finds.
    pub fn find(flow: &mut Flow, scenario: &Scenario, fingerprint: u64) -> Result<Self> {
        let inflow_cells = scenario.inflows.iter().map(|inflow| inlets::most(scenario, inflow));
        // A level also has room for its refusal.
        let level_cells = scenario.levels.iter().map(|level| level.cells.cells() + 24);
        // No source's cell takes more than 32 bytes. Walls, outlets and pools each have that for half of the border.
        let grid = scenario.terrain.grid();
        let kinds = 1 + usize::from(!scenario.inflows.is_empty()) + usize::from(starts_wet(scenario));
        let outline = has_free(scenario).then_some(kinds * (grid.rows + grid.cols) + 32);
        let most_bytes: usize = inflow_cells.chain(level_cells).chain(outline).map(|cells| 32 * cells + 96).sum();
        if most_bytes == 0 {
            return Ok(Self::default());
        }
        let parts: Vec<_> = (0..most_bytes)
            .step_by(MOST_READ_BYTES)
            .map(|first| flow.tile::<u8>(&format!("edges {first}"), MOST_READ_BYTES.min(most_bytes - first), 0))
            .collect();
        let (scenario, outputs) = (scenario.clone(), parts.iter().map(|part| part.write()).collect::<Vec<_>>());
        flow.task_with("find edges", fingerprint, (None::<Read<u8>>, outputs), move |_, (_, outputs)| -> Result<()> {
            let bytes = postcard::to_stdvec(&Self::of(&scenario)?)?;
            if bytes.len() > most_bytes {
                let fix = "Write edges = \"closed\", and open the outlet with a [[boundary]]";
                return Err(bad_input(format!("the outline is too ragged for its free edges to be judged. {fix}")));
            }
            for (output, bytes) in outputs.into_iter().zip(bytes.chunks(MOST_READ_BYTES)) {
                output[..bytes.len()].copy_from_slice(bytes);
            }
            Ok(())
        });
        let bytes = parts.into_iter().map(|part| flow.read(part)).collect::<Result<Vec<_>>>()?.concat();
        let mut edges = postcard::from_bytes::<Self>(&bytes)?.refuse_sources_on_nodata()?;
        edges.refusal.take().map_or(Ok(edges), |refusal| Err(bad_input(refusal)))
    }

    fn of(scenario: &Scenario) -> Result<Self> {
        let inflows = scenario.inflows.iter().map(|inflow| inlets::of(scenario, inflow));
        let mut edges = Self { inflows: inflows.collect::<Result<_>>()?, ..Self::default() };
        if scenario.levels.is_empty() && !has_free(scenario) {
            return Ok(edges);
        }
        let outline = Outline::of(scenario)?;
        for (index, level) in scenario.levels.iter().enumerate() {
            let lowest_m = Some(outline.floor_m(index)).filter(|bed_m| bed_m.is_finite());
            edges.refusal = edges.refusal.or_else(|| doubt_of_datum(index + 1, &level.level_m, lowest_m?));
            edges.refusal = edges.refusal.or(shores::refusal(scenario, &outline, index)?);
            edges.levels.push(outline.shore(index).iter().map(|post| (post.cell.row, post.cell.col)).collect());
        }
        if edges.refusal.is_some() || !has_free(scenario) {
            return Ok(edges);
        }
        edges.buildings = buildings::of(scenario, &outline)?;
        edges.outlets = outlets::of(scenario, &outline, &edges.buildings)?;
        if scenario.edges == ledgerline_flood_io::Edges::Free {
            let (walls, doubts);
            (walls, edges.gaps, doubts) = mouths::walls(scenario)?;
            edges.gaps.retain(|gap| gap.is_a_valley(&edges.outlets));
            (edges.refusal, edges.walls) = (outline.refusal(&walls, &doubts), walls);
            edges.seas = Seas::of(scenario, &outline, &edges.levels)?;
            edges.gaps.extend(edges.seas.gaps(scenario, &edges.outlets));
            edges
                .gaps
                .extend(Vec::from_iter(edges.buildings.iter().filter_map(|it| it.gap(scenario, &outline, &edges))));
        }
        if edges.refusal.is_none() && starts_wet(scenario) {
            (edges.pools, edges.refusal) = pools::of(scenario, &edges, &outline)?;
        }
        Ok(edges)
    }

    fn refuse_sources_on_nodata(self) -> Result<Self> {
        let inflow = self.inflows.iter().position(Vec::is_empty).map(|index| ("inflow", index));
        match inflow.or(self.levels.iter().position(Vec::is_empty).map(|index| ("level", index))) {
            None => Ok(self),
            Some((table, index)) => Err(bad_input(format!(
                "[[{table}]] number {} has only nodata cells of the terrain. Move it onto cells with a height",
                index + 1
            ))),
        }
    }

    /// Every cell that an inflow or a level gives water to.
    pub fn source_cells(&self) -> impl Iterator<Item = Cell> {
        let levels = self.levels.iter().flatten().map(|&(row, col)| Cell { row, col });
        self.inflows.iter().flatten().map(Inlet::cell).chain(levels)
    }
}

/// The rows and columns that some cells span.
#[derive(Clone, Serialize, Deserialize)]
pub struct Area([Range<usize>; 2]);

impl Area {
    fn of(cell: Cell) -> Self {
        Self([cell.row..cell.row + 1, cell.col..cell.col + 1])
    }

    fn add(&mut self, cell: Cell) {
        for (span, at) in self.0.iter_mut().zip([cell.row, cell.col]) {
            *span = span.start.min(at)..span.end.max(at + 1);
        }
    }

    fn join(&mut self, other: &Self) {
        for (span, other) in self.0.iter_mut().zip(&other.0) {
            *span = span.start.min(other.start)..span.end.max(other.end);
        }
    }

    fn has(&self, cell: Cell) -> bool {
        self.0[0].contains(&cell.row) && self.0[1].contains(&cell.col)
    }

    /// The cells along its longer side.
    fn longest(&self) -> usize {
        self.0[0].len().max(self.0[1].len())
    }
}

fn starts_wet(scenario: &Scenario) -> bool {
    !matches!(scenario.initial, Initial::Dry)
}

/// The refusal of a level that changes, and yet is too low to matter. One that is constant may be meant as a free fall.
fn doubt_of_datum(number: usize, level_m: &Series, lowest_m: f64) -> Option<String> {
    let (peak_m, changes) = (level_m.peak(), level_m.points().array_windows().any(|[a, b]| a.1 != b.1));
    (changes && peak_m < lowest_m - REACH_M).then(|| {
        format!(
            "[[level]] number {number} rises to {peak_m:.2} m, and the lowest ground along it is at {lowest_m:.2} m. \
             If it is a stage over a gauge's zero, give that zero's height as `offset_m`"
        )
    })
}

/// Whether any of a scenario's outline is free.
pub fn has_free(scenario: &Scenario) -> bool {
    let stretches = scenario.boundaries.iter().map(|stretch| stretch.kind);
    stretches.chain([scenario.edges]).any(|kind| kind == ledgerline_flood_io::Edges::Free)
}

/// What a `[[boundary]]` makes of a cell on a side of the terrain.
fn stated(scenario: &Scenario, side: Edge, cell: Cell) -> Option<ledgerline_flood_io::Edges> {
    let mut stretches = scenario.boundaries.iter().filter(|stretch| stretch.edge == side);
    stretches.find(|stretch| along(side, stretch.cells).contains(&place(side, cell))).map(|stretch| stretch.kind)
}

/// Whether a cell on a side of the terrain is in the stretch of a `[[level]]`.
fn is_held(scenario: &Scenario, side: Edge, cell: Cell) -> bool {
    scenario.levels.iter().any(|level| level.edge == side && along(side, level.cells).contains(&place(side, cell)))
}

fn opposite(edge: Edge) -> Edge {
    ALL[edge as usize ^ 1]
}

/// The step in rows and columns that leads out through an edge.
pub fn outward(edge: Edge) -> (isize, isize) {
    match edge {
        Edge::North => (-1, 0),
        Edge::South => (1, 0),
        Edge::West => (0, -1),
        Edge::East => (0, 1),
    }
}

/// Whether an edge runs along a row.
pub fn is_row(edge: Edge) -> bool {
    outward(edge).1 == 0
}

/// A cell's place along an edge: its column or its row.
fn place(edge: Edge, cell: Cell) -> usize {
    if is_row(edge) { cell.col } else { cell.row }
}

/// The places along an edge that some cells have.
fn along(edge: Edge, cells: Window) -> Range<usize> {
    let places = if is_row(edge) { cells.col_range() } else { cells.row_range() };
    places.start as usize..places.end as usize
}

/// The least-squares slope of beds that are `cell_m` apart, positive if the later ones are higher.
fn fitted_slope(beds: &[f64], cell_m: f64) -> f64 {
    let offsets = || (0..beds.len()).map(|index| index as f64 - (beds.len() - 1) as f64 / 2.0);
    let moment: f64 = offsets().zip(beds).map(|(offset, bed)| offset * (bed - beds[0])).sum();
    if beds.len() < 2 { 0.0 } else { moment / offsets().map(|offset| offset * offset).sum::<f64>() / cell_m }
}

/// That slope, unless the beds rise outward or are too uneven to show it.
fn sure_slope(beds: &[f64], cell_m: f64) -> Option<f64> {
    let slope = fitted_slope(beds, cell_m);
    (slope >= SURE_ERRORS * slope_error(beds, slope, cell_m) - FLAT_SLOPE).then_some(slope)
}

/// The standard error of that slope.
fn slope_error(beds: &[f64], slope: f64, cell_m: f64) -> f64 {
    let count = beds.len() as f64;
    let rests = || beds.iter().enumerate().map(|(index, bed)| bed - beds[0] - slope * cell_m * index as f64);
    let mean = rests().sum::<f64>() / count;
    let variance = rests().map(|rest| (rest - mean) * (rest - mean)).sum::<f64>() / (count - 2.0).max(1.0);
    (12.0 * variance / (count * (count * count - 1.0))).sqrt() / cell_m
}
