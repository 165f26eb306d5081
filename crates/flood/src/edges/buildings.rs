//! Small bites of nodata out of the raster's border.
//!
//! One that water would run past, on its way to a lower part of the outline, is in that water's way, as a hole is. One
//! that the ground drains into is a way out.

use ledgerline::Result;
use ledgerline_flood_io::{Cell, Edge, Scenario};
use serde::{Deserialize, Serialize};

use super::outline::Outline;
use super::profile::{border_cell, extents};
use super::ring::{Tracer, beyond};
use super::walk::Walk;
use super::{ALL, Area, LEVEL_M};

/// No building is longer or wider.
const LONGEST_M: f64 = 200.0;

/// A bite that is in the water's way.
#[derive(Serialize, Deserialize)]
pub struct Building {
    /// The number of the edge that it is on.
    pub side: usize,
    /// Its cells.
    pub(super) area: Area,
}

/// All of a terrain's.
pub fn of(scenario: &Scenario, outline: &Outline<'_>) -> Result<Vec<Building>> {
    let (grid, mut beds, mut buildings) = (scenario.terrain.grid(), Tracer::new(&scenario.terrain), Vec::new());
    for side in ALL {
        let is_whole = |place: usize| outline.is_foot_of(side, border_cell(grid, side, place));
        for place in (1..extents(grid, side).0).filter(|&place| is_whole(place - 1) && !is_whole(place)) {
            if let Some((area, lowest)) = bite(scenario, &mut beds, side, border_cell(grid, side, place))?
                && runs_on(outline, &mut beds, lowest)?
            {
                buildings.push(Building { side: side as usize, area });
            }
        }
    }
    Ok(buildings)
}

/// The nodata that joins a cell of the border, and the lowest cell beside it, if it is small and on that side alone.
fn bite(scenario: &Scenario, beds: &mut Tracer<'_>, side: Edge, first: Cell) -> Result<Option<(Area, Cell)>> {
    let most_cells = LONGEST_M / scenario.terrain.grid().cell_m();
    let (mut walk, mut area, mut rim) = (Walk::from(first, 0.0), Area::of(first), Walk::default());
    while let Some((cell, _)) = walk.take() {
        area.add(cell);
        for facing in ALL {
            match beyond(&scenario.terrain, cell, facing) {
                _ if area.longest() as f64 > most_cells => return Ok(None),
                None if facing != side => return Ok(None),
                None => {}
                Some(next) if beds.bed(next)?.is_nan() => walk.offer(next, 0.0),
                Some(next) => rim.offer(next, beds.bed(next)?),
            }
        }
    }
    Ok(rim.take().map(|(lowest, _)| (area, lowest)))
}

/// Whether water runs from a cell to a lower part of the outline that is not closed, without ponding.
fn runs_on(outline: &Outline<'_>, beds: &mut Tracer<'_>, first: Cell) -> Result<bool> {
    let first_m = beds.bed(first)?;
    let mut walk = Walk::from(first, first_m);
    while let Some((cell, bed_m)) = walk.take().filter(|(_, bed_m)| *bed_m < first_m + LEVEL_M) {
        if bed_m < first_m && outline.may_leave(cell) {
            return Ok(true);
        }
        walk.offer_beds(beds, cell)?;
    }
    Ok(false)
}
