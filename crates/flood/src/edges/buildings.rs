//! Small bites of nodata out of the terrain's outline.
//!
//! One in the raster's border that water would run past, on its way to a lower part of the outline, is in that water's
//! way, as a hole is. Any other may be a building or a ragged edge, so the run stops if water gathers on its flanks.

use ledgerline::Result;
use ledgerline_flood_io::{Cell, Edge, Edges, Scenario};
use serde::{Deserialize, Serialize};

use super::gaps::Gap;
use super::outline::Outline;
use super::profile::{Foot, cell_at, inward};
use super::ring::{Tracer, beyond};
use super::walk::Walk;
use super::{ALL, Area, LEVEL_M, is_row};

/// No building is longer or wider.
const LONGEST_M: f64 = 200.0;
/// A bite that reaches fewer cells or metres inward is in no doubt. Ragged outlines have many.
const LEAST_DEPTH: (usize, f64) = (4, 5.0);

/// A bite that is in the water's way, or may be.
#[derive(Serialize, Deserialize)]
pub struct Building {
    /// The number of the edge that it is on.
    pub side: usize,
    /// Its cells.
    pub(super) area: Area,
    /// Whether water would run past it.
    pub is_sure: bool,
}

impl Building {
    /// Whether it reaches further inward than the notches of a ragged outline.
    fn stands_out(&self, scenario: &Scenario) -> bool {
        let cells = self.area.0[usize::from(!is_row(ALL[self.side]))].len();
        cells >= LEAST_DEPTH.0 && cells as f64 * scenario.terrain.grid().cell_m() >= LEAST_DEPTH.1
    }

    /// Its stretch of its side, if water may leave by it. In an outlet, it may even by one that is sure. In a river's
    /// wall or a sea's, it may not.
    pub fn gap(&self, scenario: &Scenario, outline: &Outline<'_>, edges: &super::Edges) -> Option<Gap> {
        let side = ALL[self.side];
        let places = self.area.0[usize::from(is_row(side))].clone();
        let is_walled = outline.feet(side)[places.clone()].iter().flatten().any(|&Foot { cell, bed_m, .. }| {
            edges.walls.contains_key(&(cell.row, cell.col, self.side)) || edges.seas.cover_s(side, cell, bed_m) == 0.0
        });
        let is_open = !self.is_sure || edges.outlets.iter().any(|outlet| outlet.overlaps(self.side, &places));
        (is_open && !is_walled && self.stands_out(scenario)).then(|| Gap::of_bite(self.side, places))
    }
}

/// All of a terrain's. Those that are not sure matter only in edges that are free.
pub fn of(scenario: &Scenario, outline: &Outline<'_>) -> Result<Vec<Building>> {
    let (grid, mut beds) = (scenario.terrain.grid(), Tracer::new(&scenario.terrain));
    let (most_cells, mut buildings) = ((LONGEST_M / grid.cell_m()) as usize, Vec::<Building>::new());
    for side in ALL {
        let margins = outline.feet(side).iter().map(|foot| foot.map_or(usize::MAX, |it| inward(grid, side, it.cell)));
        let margins = Vec::from_iter(margins);
        let least = |margins: &mut dyn Iterator<Item = &usize>| margins.take(most_cells).copied().min();
        for place in (1..margins.len()).filter(|&place| margins[place] > margins[place - 1]) {
            // A line along the side cuts it off, if the terrain reaches that far both before it and after it.
            let line = least(&mut margins[..place].iter().rev()).zip(least(&mut margins[place + 1..].iter()));
            let line = line.map(|(before, after)| before.max(after));
            let Some(line) = line.filter(|line| (margins[place - 1]..margins[place]).contains(line)) else { continue };
            if let Some((area, lowest)) = bite(scenario, &mut beds, side, cell_at(grid, side, place, line))? {
                let is_sure = line == 0 && runs_on(outline, &mut beds, lowest)?;
                let building = Building { side: side as usize, area, is_sure };
                if is_sure || scenario.edges == Edges::Free && building.stands_out(scenario) {
                    buildings.push(building);
                }
            }
        }
    }
    Ok(buildings)
}

/// The nodata that joins a cell and is no nearer to a side, and the lowest cell beside it, if it is small and meets no
/// other side.
fn bite(scenario: &Scenario, beds: &mut Tracer<'_>, side: Edge, first: Cell) -> Result<Option<(Area, Cell)>> {
    let grid = scenario.terrain.grid();
    let (most_cells, line) = (LONGEST_M / grid.cell_m(), inward(grid, side, first));
    let (mut walk, mut area, mut rim) = (Walk::from(first, 0.0), Area::of(first), Walk::default());
    while let Some((cell, _)) = walk.take() {
        area.add(cell);
        for facing in ALL {
            match beyond(&scenario.terrain, cell, facing) {
                _ if area.longest() as f64 > most_cells => return Ok(None),
                _ if facing == side && inward(grid, side, cell) == line => {}
                None => return Ok(None),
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
