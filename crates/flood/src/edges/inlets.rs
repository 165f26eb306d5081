//! The cells of an inflow, and how its water is shared among them.

use ledgerline::Result;
use ledgerline_flood_io::{Cell, Inflow, Raster, Window};
use serde::{Deserialize, Serialize};

/// How many cells of a line one read of the terrain covers.
const CELLS_A_READ: usize = 256;

/// One cell of an inflow.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Inlet {
    row: usize,
    col: usize,
    /// The length of the line in it.
    width_m: f64,
    /// Its bed.
    pub bed_m: f64,
}

impl Inlet {
    /// Where it is.
    pub fn cell(&self) -> Cell {
        Cell { row: self.row, col: self.col }
    }

    /// What it would carry with the water at a level, at a Froude number of about 0.3.
    fn carries_m3_s(&self, level_m: f64) -> f64 {
        let depth_m = (level_m - self.bed_m).max(0.0);
        self.width_m * depth_m * depth_m.sqrt()
    }
}

/// An inflow's cells that have terrain.
pub fn of(terrain: &Raster, inflow: &Inflow) -> Result<Vec<Inlet>> {
    let mut inlets = Vec::new();
    for part in inflow.cells.chunks(CELLS_A_READ) {
        let window = Window::around(part.iter().map(|(cell, _)| *cell));
        let beds = terrain.read(window)?;
        inlets.extend(part.iter().filter_map(|&(cell, width_m)| {
            let bed_m = beds[window.index_of(cell)?];
            (!bed_m.is_nan()).then_some(Inlet { row: cell.row, col: cell.col, width_m, bed_m })
        }));
    }
    Ok(inlets)
}

/// The sharing of one discharge. A line is a river's cross-section: it fills from its lowest cell up to the level at
/// which it would carry the discharge, so that no water is poured onto the banks.
pub struct Spread {
    level_m: f64,
    carried_m3_s: f64,
}

impl Spread {
    /// For an inflow's cells, of which there is at least one.
    pub fn new(inlets: &[Inlet], m3_s: f64) -> Self {
        let carried = |level_m: f64| inlets.iter().map(|inlet| inlet.carries_m3_s(level_m)).sum::<f64>();
        let lowest_m = inlets.iter().map(|inlet| inlet.bed_m).fold(f64::INFINITY, f64::min);
        let mut depth_m = 0.01;
        if inlets.len() > 1 {
            while carried(lowest_m + depth_m) < m3_s {
                depth_m *= 2.0;
            }
            let mut less_m = depth_m;
            for _ in 0..10 {
                less_m /= 2.0;
                depth_m -= if carried(lowest_m + depth_m - less_m) >= m3_s { less_m } else { 0.0 };
            }
        }
        Self { level_m: lowest_m + depth_m, carried_m3_s: carried(lowest_m + depth_m) }
    }

    /// One cell's share.
    pub fn share(&self, inlet: &Inlet) -> f64 {
        inlet.carries_m3_s(self.level_m) / self.carried_m3_s
    }
}
