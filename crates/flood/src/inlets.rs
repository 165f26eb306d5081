//! The cells of an inflow, and how its water is shared among them.

use ledgerline::Result;
use ledgerline_flood_io::{Cell, Face, Inflow, Scenario, Window};
use serde::{Deserialize, Serialize};

use crate::{GRAVITY, MOST_DEPTH_M};

/// How many cells of a line one read of the terrain covers.
const CELLS_A_READ: usize = 256;
/// The most rings of cells around a point that share its inflow.
const MOST_RINGS: usize = 4;
/// Ground that is above the point's by more than this share of a cell's side takes none of it.
const BANK: f64 = 0.1;

/// One cell of an inflow.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Inlet {
    row: usize,
    col: usize,
    /// The length of the line in it.
    width_m: f64,
    /// Its bed.
    pub bed_m: f64,
    /// The root of its river's slope over its Manning's n, or 0 if no river falls away from it.
    pub conveyance: f64,
    /// For each layer, whether its river comes in by a face of the outline.
    pub enters: [bool; 2],
    /// If its river meets a straight edge at a slant: the layer of its face with the next inlet along that edge, and that
    /// face's velocity for each m/s across it.
    pub slant: Option<(usize, f32)>,
}

impl Inlet {
    fn new(Cell { row, col }: Cell, width_m: f64, bed_m: f64) -> Self {
        Self { row, col, width_m, bed_m, conveyance: 0.0, enters: [false; 2], slant: None }
    }

    /// Where it is.
    pub fn cell(&self) -> Cell {
        Cell { row: self.row, col: self.col }
    }

    /// What it would carry with the water at a level: in uniform flow, or at a Froude number of about 0.3 if that is more.
    fn carries_m3_s(&self, level_m: f64) -> f64 {
        let depth_m = (level_m - self.bed_m).max(0.0);
        let uniform_m_s = if self.conveyance > 0.0 { self.conveyance * libm::cbrt(depth_m * depth_m) } else { 0.0 };
        self.width_m * depth_m * depth_m.sqrt().max(uniform_m_s)
    }
}

/// How many rings of cells around a point share its inflow. In one cell, a large river would pile up higher than the
/// cell is wide, which is no shallow water, and that cell alone would set the time step.
fn rings(scenario: &Scenario, inflow: &Inflow) -> usize {
    let ([_], cell_m) = (&inflow.cells[..], scenario.terrain.grid().cell_m()) else { return 0 };
    let peak_m3_s = inflow.m3_s.points().iter().map(|point| point.1).fold(0.0, f64::max);
    let critical_head_m = |rings: usize| {
        let m2_s = peak_m3_s / (4.0 * (2 * rings + 1) as f64 * cell_m);
        1.5 * libm::cbrt(m2_s * m2_s / GRAVITY)
    };
    // A discharge that no flood could have stays in its cell, which the run's error will name.
    if critical_head_m(MOST_RINGS) > MOST_DEPTH_M {
        return 0;
    }
    (0..MOST_RINGS).find(|&rings| critical_head_m(rings) <= cell_m).unwrap_or(MOST_RINGS)
}

/// The cells within some rings of a point that water reaches from it without climbing a bank or a weir.
fn around(scenario: &Scenario, point: Cell, rings: usize) -> Result<Vec<Inlet>> {
    let (window, width_m) = (Window::around([point]).grown(rings), scenario.terrain.grid().cell_m());
    let mut beds = scenario.terrain.read(window)?;
    let bank_m = beds[beds.len() / 2] + BANK * width_m;
    let is_near = |face: &&Face| window.index_of(face.cell()).is_some();
    let weirs = Vec::from_iter(scenario.weirs.iter().flat_map(|weir| &weir.faces).filter(is_near).map(Face::between));
    let (mut inlets, mut reached) = (Vec::new(), vec![point]);
    while let Some(cell @ Cell { row, col }) = reached.pop() {
        let Some(at) = window.index_of(cell).filter(|&at| beds[at] <= bank_m) else { continue };
        inlets.push(Inlet::new(cell, width_m, std::mem::replace(&mut beds[at], f64::NAN)));
        for (down, right) in [(-1, 0), (1, 0), (0, -1), (0, 1)] {
            let (here, there) = ([col as isize, row as isize], [col as isize + right, row as isize + down]);
            let Some((row, col)) = row.checked_add_signed(down).zip(col.checked_add_signed(right)) else { continue };
            let sill_m = scenario.subgrid.as_ref().map_or(Ok(bank_m), |it| it.sill_m([cell, Cell { row, col }]))?;
            let is_open = sill_m <= bank_m && !weirs.contains(&[here.min(there), here.max(there)]);
            reached.extend(is_open.then_some(Cell { row, col }));
        }
    }
    Ok(inlets)
}

/// The cells that have terrain, of the inflow at a place in the scenario. On sub-grid terrain, a line's are as high as the
/// pixels under it.
pub fn of(scenario: &Scenario, place: usize) -> Result<Vec<Inlet>> {
    let inflow = &scenario.inflows[place];
    if let rings @ 1.. = rings(scenario, inflow) {
        return around(scenario, inflow.cells[0].0, rings);
    }
    let mut pixels_m = scenario.subgrid.iter().filter_map(|subgrid| subgrid.inflows_m.get(place)).flatten();
    let mut inlets = Vec::new();
    for part in inflow.cells.chunks(CELLS_A_READ) {
        let window = Window::around(part.iter().map(|(cell, _)| *cell));
        let beds = scenario.terrain.read(window)?;
        inlets.extend(part.iter().filter_map(|&(cell, width_m)| {
            let bed_m = *pixels_m.next().unwrap_or(&beds[window.index_of(cell)?]);
            (!bed_m.is_nan()).then(|| Inlet::new(cell, width_m, bed_m))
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
