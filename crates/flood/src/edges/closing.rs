//! The stretches of a free edge that no modeler means to be free: where a river enters, and the sides of a sea.
//! And the one that must be free whatever its bed does: the terrain's outlet.

use std::ops::Range;

use ledgerline::Result;
use ledgerline_flood_io::{Cell, Edge, Grid, Initial, LevelBoundary, Scenario};
use serde::{Deserialize, Serialize};

use super::profile::{self, Foot, extents, inward};
use super::{ALL, Edges, FLAT_SLOPE, Inlet, along, outward, place};

/// Ground that falls inward from an edge by more than this, on average, is a river's way in.
const RIVER_SLOPE: f64 = 1e-4;
/// An inflow enters by an edge only from within this many cells or this many metres, and a quarter of the grid.
const NEAR: (usize, f64) = (32, 1000.0);
/// Floors that differ by less than this are equally low.
const LEVEL_M: f64 = 0.02;
/// Cells this near to an edge belong to its corner, and are no other way out.
const CORNER_CELLS: usize = 16;
/// Ground this much higher than a river's floor parts it from an outlet on the same edge.
const RIDGE_M: f64 = 0.5;

/// The ground under a level boundary's highest level.
#[derive(Serialize, Deserialize)]
pub struct Sea {
    edge: usize,
    top_m: f64,
    /// The lowest bed that the boundary holds.
    floor_m: f64,
    /// Whether the bed falls inward, as it does where the level feeds a river.
    feeds: bool,
    /// Whether the run starts with water.
    is_filled: bool,
}

impl Sea {
    /// From a boundary and its cells, if it ever covers one.
    pub fn of(level: &LevelBoundary, feet: &[Option<Foot>], scenario: &Scenario) -> Option<Self> {
        let top_m = level.level_m.peak();
        let under: Vec<&Foot> = feet.iter().flatten().filter(|foot| foot.bed_m < top_m).collect();
        let floor_m = under.iter().map(|foot| foot.bed_m).reduce(f64::min)?;
        let (feeds, is_filled) = (falls_inward(under.into_iter()), !matches!(scenario.initial, Initial::Dry));
        Some(Self { edge: level.edge as usize, top_m, floor_m, feeds, is_filled })
    }

    /// Whether it closes a cell on a side of the terrain. Water that a level sends downhill keeps its way out.
    pub fn closes(&self, side: Edge, bed_m: f64) -> bool {
        let (rows, cols) = outward(ALL[self.edge]);
        let is_uphill = bed_m > self.floor_m + LEVEL_M;
        bed_m < self.top_m
            && match outward(side) {
                same if same == (rows, cols) => true,
                opposite if opposite == (-rows, -cols) => {
                    !self.feeds && (is_uphill || self.is_filled && bed_m > self.floor_m - LEVEL_M)
                }
                _ => is_uphill || !self.feeds,
            }
    }
}

fn falls_inward<'a>(feet: impl Iterator<Item = &'a Foot>) -> bool {
    feet.map(|foot| foot.slope + RIVER_SLOPE).sum::<f64>() < 0.0
}

/// The width of a river's valley, along the edge by which it enters or leaves.
#[derive(Serialize, Deserialize)]
pub struct River {
    edge: usize,
    /// The places along the edge.
    pub places: Range<usize>,
}

impl River {
    /// The edge.
    pub fn edge(&self) -> Edge {
        ALL[self.edge]
    }

    /// Whether it has a cell on a side of the terrain.
    pub fn has(&self, side: Edge, cell: Cell) -> bool {
        side == self.edge() && self.places.contains(&place(side, cell))
    }
}

/// Where the terrain drains. A bed that rises there is a sill or the end of a pool, and no hillside.
#[derive(Serialize, Deserialize)]
pub struct Outlet {
    /// Its stretch of the edge.
    pub valley: River,
    /// The fall to it from the lowest place on the opposite edge, over their distance.
    pub slope: f64,
}

/// The terrain as it is seen from all four edges.
pub struct Outline<'a> {
    grid: &'a Grid,
    feet: Vec<Vec<Option<Foot>>>,
    stage_m: f64,
}

impl<'a> Outline<'a> {
    /// Reads the terrain.
    pub fn of(scenario: &'a Scenario) -> Result<Self> {
        let grid = scenario.terrain.grid();
        let feet = ALL.iter().map(|&edge| profile::feet(&scenario.terrain, edge, 0..extents(grid, edge).0));
        // No river stands higher over its bed than this. One flow is often given as many inflows, so all count.
        let m3_s: f64 = scenario.inflows.iter().map(|inflow| inflow.m3_s.peak()).sum();
        Ok(Self { grid, feet: feet.collect::<Result<_>>()?, stage_m: 2.0 + 0.5 * libm::pow(m3_s, 0.4) })
    }

    /// The valleys by which the inflows enter.
    pub fn rivers(&self, inflows: &[Vec<Inlet>]) -> Vec<River> {
        let mut rivers = Vec::<River>::new();
        for edge in ALL {
            for inlets in inflows {
                let Some((start, bed_m)) = self.entry(edge, inlets) else { continue };
                if !rivers.iter().any(|river| river.edge() == edge && river.places.contains(&start)) {
                    rivers.extend(self.valley(edge, start, bed_m).map(|places| River { edge: edge as usize, places }));
                }
            }
        }
        rivers
    }

    /// The outline's lowest valleys, if the terrain as a whole falls towards them.
    pub fn outlets(&self) -> Vec<Outlet> {
        let crest_m = |foot: &Foot| foot.bed_m.max(foot.floor_m);
        let lowest =
            |edge: Edge| self.feet[edge as usize].iter().flatten().min_by(|a, b| crest_m(a).total_cmp(&crest_m(b)));
        let least_m = ALL.into_iter().filter_map(lowest).map(crest_m).fold(f64::INFINITY, f64::min);
        let outlet = |edge: Edge| {
            let (rows, cols) = outward(edge);
            let (foot, across) = (lowest(edge)?, lowest(ALL.into_iter().find(|&it| outward(it) == (-rows, -cols))?)?);
            let apart = |of: fn(Cell) -> usize| of(foot.cell).abs_diff(of(across.cell)) as f64;
            let length_m = libm::hypot(apart(|cell| cell.row), apart(|cell| cell.col)).max(1.0) * self.grid.cell_m();
            (crest_m(foot) < least_m + RIDGE_M && crest_m(foot) < across.floor_m - LEVEL_M).then(|| Outlet {
                valley: River { edge: edge as usize, places: self.reach(edge, place(edge, foot.cell), foot.floor_m) },
                slope: (across.floor_m - foot.floor_m) / length_m,
            })
        };
        ALL.into_iter().filter_map(outlet).collect()
    }

    /// The edge by which inflows and rain would leave, if the wall under the initial level leaves them no way out.
    pub fn sealed_outlet(&self, scenario: &Scenario, edges: &Edges) -> Option<Edge> {
        let Initial::Level(level_m) = scenario.initial else { return None };
        let is_fed = scenario.inflows.iter().any(|inflow| inflow.m3_s.peak() > 0.0) || scenario.has_rain();
        let is_opened = scenario.boundaries.iter().any(|stretch| stretch.kind == ledgerline_flood_io::Edges::Free);
        if !is_fed || is_opened || !scenario.levels.is_empty() {
            return None;
        }
        let mut under = Vec::new();
        for edge in ALL {
            let is_open = |foot: &&Foot| {
                let mut closed = scenario.boundaries.iter().filter(|stretch| stretch.edge == edge);
                let is_outlet = edges.outlets.iter().any(|outlet| outlet.valley.has(edge, foot.cell));
                (foot.slope >= -FLAT_SLOPE || is_outlet)
                    && !edges.rivers.iter().any(|river| river.has(edge, foot.cell))
                    && !closed.any(|stretch| along(edge, stretch.cells).contains(&place(edge, foot.cell)))
            };
            let beds = self.feet[edge as usize].iter().flatten().filter(is_open).map(|foot| foot.bed_m);
            let beds: Vec<f64> = beds.filter(|&bed_m| bed_m < level_m + self.stage_m).collect();
            if beds.iter().any(|&bed_m| bed_m >= level_m) {
                return None;
            }
            under.extend((!beds.is_empty()).then(|| (edge, beds.iter().sum::<f64>() / beds.len() as f64)));
        }
        under.into_iter().min_by(|a, b| a.1.total_cmp(&b.1)).map(|(edge, _)| edge)
    }

    fn floor_m(&self, edge: Edge, place: usize) -> f64 {
        self.feet[edge as usize][place].map_or(f64::INFINITY, |foot| foot.floor_m)
    }

    fn lowest(&self, edge: Edge, places: impl Iterator<Item = usize>) -> Option<usize> {
        places.min_by(|&a, &b| self.floor_m(edge, a).total_cmp(&self.floor_m(edge, b)))
    }

    /// If an inflow is near an edge, the lowest place there that is beside it, and the inflow's own lowest bed.
    fn entry(&self, edge: Edge, inlets: &[Inlet]) -> Option<(usize, f64)> {
        let (len, across) = extents(self.grid, edge);
        let near = NEAR.0.max((NEAR.1 / self.grid.cell_m()) as usize).min(across / 4);
        let distance = |inlet: &Inlet| {
            let foot = self.feet[edge as usize][place(edge, inlet.cell())]?;
            Some(inward(self.grid, edge, inlet.cell()) - inward(self.grid, edge, foot.cell))
        };
        let distance = inlets.iter().filter_map(distance).max().filter(|&distance| distance <= near)?;
        let lowest = inlets.iter().min_by(|a, b| a.bed_m.total_cmp(&b.bed_m))?;
        let at = place(edge, lowest.cell());
        let start = self.lowest(edge, at.saturating_sub(distance)..len.min(at + distance + 1))?;
        // Ground that falls well away from the inflow to the edge is where its water is meant to go.
        let runs_there = distance > 2 && self.floor_m(edge, start) < lowest.bed_m - 0.5 * self.stage_m;
        (!runs_there).then_some((start, lowest.bed_m.max(self.floor_m(edge, start))))
    }

    /// The places around `start` that a river on a bed can reach.
    fn reach(&self, edge: Edge, start: usize, bed_m: f64) -> Range<usize> {
        let is_bank = |&place: &usize| self.floor_m(edge, place) > bed_m + self.stage_m;
        let len = extents(self.grid, edge).0;
        (0..start).rfind(is_bank).map_or(0, |bank| bank + 1)..(start..len).find(is_bank).unwrap_or(len)
    }

    /// The same, without the terrain's outlet.
    fn valley(&self, edge: Edge, start: usize, bed_m: f64) -> Option<Range<usize>> {
        let places = self.reach(edge, start, bed_m);
        let lowest = self.lowest(edge, places.clone())?;
        if self.has_other_outlet(edge, &places, self.floor_m(edge, lowest)) {
            return Some(places);
        }
        let between = start.min(lowest)..start.max(lowest);
        let ridge = between.max_by(|&a, &b| self.floor_m(edge, a).total_cmp(&self.floor_m(edge, b)));
        match ridge.filter(|&ridge| self.floor_m(edge, ridge) > bed_m + RIDGE_M) {
            Some(ridge) if start < lowest => Some(places.start..ridge),
            Some(ridge) => Some(ridge..places.end),
            None => {
                // A closed basin's lowest edge is its way in.
                let feet = &self.feet[edge as usize][places.clone()];
                (self.floor_m(edge, lowest) > bed_m - RIDGE_M && falls_inward(feet.iter().flatten())).then_some(places)
            }
        }
    }

    /// Whether the outline is lower than a floor away from some places, or as low on the terrain's far side.
    fn has_other_outlet(&self, edge: Edge, places: &Range<usize>, floor_m: f64) -> bool {
        let own = self.feet[edge as usize][places.clone()].iter().flatten();
        let depth = own.map(|foot| inward(self.grid, edge, foot.cell)).min().unwrap_or(0);
        let far = depth + (extents(self.grid, edge).1 - depth) / 2;
        ALL.into_iter().any(|side| {
            self.feet[side as usize].iter().flatten().any(|foot| {
                let from_edge = inward(self.grid, edge, foot.cell);
                let is_apart = side == edge || from_edge >= depth + CORNER_CELLS;
                is_apart && foot.floor_m < floor_m - LEVEL_M
                    || side != edge && from_edge >= far && foot.floor_m < floor_m + LEVEL_M
            })
        })
    }
}
