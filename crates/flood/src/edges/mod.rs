//! What happens at the terrain's outline. `docs/flood.md` has the rules.
//!
//! [`Edges`] is what has to be known of the whole outline: it is found once, by one task. Each block then judges its
//! own faces, in [`faces`].

mod closing;
pub mod faces;
mod inlets;
pub mod nodata;
pub mod notes;
mod profile;

use std::ops::Range;

use ledgerline::{Flow, Read, Result, bad_input};
use ledgerline_flood_io::{Cell, Edge, Scenario, Window};
use serde::{Deserialize, Serialize};

use crate::settings::MOST_READ_BYTES;
use closing::{Outlet, Outline, River, Sea};
pub use inlets::{Inlet, Spread};

/// The four edges, in the order of their numbers.
pub const ALL: [Edge; 4] = [Edge::North, Edge::South, Edge::West, Edge::East];
/// A bed that falls or rises by less than this is flat.
const FLAT_SLOPE: f64 = 1e-5;

/// Where a scenario's water comes in, and the stretches of free edge that are closed because of it.
#[derive(Default, Serialize, Deserialize)]
pub struct Edges {
    /// Each inflow's cells, without nodata.
    pub inflows: Vec<Vec<Inlet>>,
    /// The rows and columns of the cells that each level boundary holds.
    pub levels: Vec<Vec<(usize, usize)>>,
    rivers: Vec<River>,
    outlets: Vec<Outlet>,
    seas: Vec<Sea>,
    /// The edge of an outlet that the initial level closes, if there is no other way out.
    sealed: Option<usize>,
}

impl Edges {
    /// Has one task read the terrain along the edges and lines, and waits for what it finds.
    pub fn find(flow: &mut Flow, scenario: &Scenario, fingerprint: u64) -> Result<Self> {
        let inflow_cells = scenario.inflows.iter().map(|inflow| inlets::most(scenario, inflow));
        let level_cells = scenario.levels.iter().map(|level| level.cells.cells());
        // No cell takes more than 32 bytes, and no source has more than four stretches closed, nor the outline more outlets.
        let outlets = (scenario.edges == ledgerline_flood_io::Edges::Free).then_some(0);
        let most_bytes: usize = inflow_cells.chain(level_cells).chain(outlets).map(|cells| 32 * cells + 96).sum();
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
            for (output, bytes) in outputs.into_iter().zip(bytes.chunks(MOST_READ_BYTES)) {
                output[..bytes.len()].copy_from_slice(bytes);
            }
            Ok(())
        });
        let bytes = parts.into_iter().map(|part| flow.read(part)).collect::<Result<Vec<_>>>()?.concat();
        postcard::from_bytes::<Self>(&bytes)?.refuse_sources_on_nodata()?.refuse_a_sealed_outlet()
    }

    fn of(scenario: &Scenario) -> Result<Self> {
        let inflows = scenario.inflows.iter().map(|inflow| inlets::of(scenario, inflow));
        let mut edges = Self { inflows: inflows.collect::<Result<_>>()?, ..Self::default() };
        for level in &scenario.levels {
            let feet = profile::feet(&scenario.terrain, level.edge, along(level.edge, level.cells))?;
            edges.levels.push(feet.iter().flatten().map(|foot| (foot.cell.row, foot.cell.col)).collect());
            edges.seas.extend(Sea::of(level, &feet, scenario));
        }
        if scenario.edges == ledgerline_flood_io::Edges::Free {
            let outline = Outline::of(scenario)?;
            (edges.rivers, edges.outlets) = (outline.rivers(&edges.inflows), outline.outlets());
            edges.sealed = outline.sealed_outlet(scenario, &edges).map(|edge| edge as usize);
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

    fn refuse_a_sealed_outlet(self) -> Result<Self> {
        let Some(edge) = self.sealed.map(|edge| notes::name(ALL[edge])) else { return Ok(self) };
        Err(bad_input(format!(
            "the inflows and rain have no way out: an edge is a wall where its ground is under initial_level_m, and \
             that closes the outlet. For a lake that fills, write edges = \"closed\". For a sea, add a [[level]]. \
             For a river, open its outlet:\n\n[[boundary]]\nedge = \"{edge}\"\nkind = \"free\""
        )))
    }

    /// Every cell that an inflow or a level gives water to.
    pub fn source_cells(&self) -> impl Iterator<Item = Cell> {
        let levels = self.levels.iter().flatten().map(|&(row, col)| Cell { row, col });
        self.inflows.iter().flatten().map(Inlet::cell).chain(levels)
    }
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
fn is_row(edge: Edge) -> bool {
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

/// The standard error of that slope.
fn slope_error(beds: &[f64], slope: f64, cell_m: f64) -> f64 {
    let count = beds.len() as f64;
    let rests = || beds.iter().enumerate().map(|(index, bed)| bed - beds[0] - slope * cell_m * index as f64);
    let mean = rests().sum::<f64>() / count;
    let variance = rests().map(|rest| (rest - mean) * (rest - mean)).sum::<f64>() / (count - 2.0).max(1.0);
    (12.0 * variance / (count * (count * count - 1.0))).sqrt() / cell_m
}
