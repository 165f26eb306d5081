//! How far a level's water reaches. The outline is a wall there, since that water stands outside it too.

use std::collections::HashSet;
use std::ops::Range;

use ledgerline::Result;
use ledgerline_flood_io::{Cell, Edge, Scenario};
use serde::{Deserialize, Serialize};

use super::gaps::Gap;
use super::outlets::Outlet;
use super::outline::Outline;
use super::ring::Tracer;
use super::walk::{Way, Works};
use super::{ALL, Area, place};

/// The walls of a scenario's levels.
#[derive(Default, Serialize, Deserialize)]
pub struct Seas {
    /// For each side, the height under which a level's water would run out by it.
    tops_m: [Option<f64>; 4],
    inland: Vec<Inland>,
}

/// A stretch under that which it can't get to.
#[derive(Serialize, Deserialize)]
struct Inland {
    side: usize,
    places: Range<usize>,
    /// The low ground behind it.
    area: Area,
    /// When a breach lets it in, or infinity.
    until_s: f64,
}

impl Seas {
    /// Given the rows and columns of the cells that each level holds.
    pub fn of(scenario: &Scenario, outline: &Outline<'_>, held: &[Vec<(usize, usize)>]) -> Result<Self> {
        let mut seas = Self::default();
        for (index, level) in scenario.levels.iter().enumerate() {
            let (is_sea, top_m) = (outline.is_sea(index), level.level_m.peak());
            for side in ALL.into_iter().filter(|&side| is_sea || side == level.edge) {
                let sea_m = &mut seas.tops_m[side as usize];
                *sea_m = Some(sea_m.map_or(top_m, |other_m| other_m.max(top_m)));
            }
        }
        let Some(&(row, col)) = held.iter().find_map(|cells| cells.get(cells.len() / 2)) else { return Ok(seas) };
        let mut times_s = Vec::from_iter(scenario.breaches().map(|breach| breach.during_s.start));
        times_s.push(f64::INFINITY);
        times_s.sort_by(f64::total_cmp);
        times_s.dedup();
        for until_s in times_s.into_iter().filter(|&time_s| time_s > 0.0) {
            let works = Works::of(scenario, |breach| breach.during_s.start < until_s);
            let found = seas.inland_of(outline, &works, held, Cell { row, col }, until_s)?;
            if found.is_empty() {
                break;
            }
            seas.inland.retain(|old| !found.iter().any(|new| (new.side, &new.places) == (old.side, &old.places)));
            seas.inland.extend(found);
        }
        Ok(seas)
    }

    /// The stretches that some works keep them from. `middle` is one of the `held` cells.
    fn inland_of(
        &self,
        outline: &Outline<'_>,
        works: &Works,
        held: &[Vec<(usize, usize)>],
        middle: Cell,
        until_s: f64,
    ) -> Result<Vec<Inland>> {
        let (mut beds, mut found) = (Tracer::new(&works.terrain), Vec::new());
        for side in ALL {
            let Some(top_m) = self.tops_m[side as usize] else { continue };
            let mut sea: HashSet<_> = held.iter().flatten().copied().collect();
            let low = |at: usize| outline.feet(side).get(at).copied().flatten().filter(|foot| foot.bed_m < top_m);
            let mut at = 0;
            while at < outline.feet(side).len() {
                let first = at;
                at += 1;
                let Some(foot) = low(first) else { continue };
                let Way { walk, area, met } =
                    works.spread(&mut beds, (foot.cell, top_m), middle, |it| sea.contains(it))?;
                if met.is_some() || walk.is_too_long() {
                    sea.extend(walk.cells());
                } else {
                    at += (at..).map_while(low).take_while(|foot| walk.has_taken(foot.cell)).count();
                    found.push(Inland { side: side as usize, places: first..at, area, until_s });
                }
            }
        }
        Ok(found)
    }

    /// The time from which they cover a cell on a side, given its bed, or infinity.
    pub fn cover_s(&self, side: Edge, cell: Cell, bed_m: f64) -> f64 {
        if self.tops_m[side as usize].is_none_or(|top_m| bed_m >= top_m) {
            return f64::INFINITY;
        }
        let has =
            |it: &&Inland| it.side == side as usize && it.places.contains(&place(side, cell)) && it.area.has(cell);
        self.inland.iter().filter(has).map(|it| it.until_s).fold(0.0, f64::max)
    }

    /// The outlets that only a high tide gets to. Other water may gather in them, and the sea may not be outside.
    pub fn gaps(&self, scenario: &Scenario, outlets: &[Outlet]) -> Vec<Gap> {
        let levels_m = scenario.levels.iter().flat_map(|level| level.level_m.points()).map(|point| point.1);
        let (low_m, is_fed) =
            (levels_m.fold(f64::INFINITY, f64::min), scenario.has_rain() || !scenario.inflows.is_empty());
        let is_in_doubt =
            |it: &&Outlet| is_fed && self.tops_m[it.edge].is_some() && it.brim_m.is_some_and(|m| m > low_m);
        outlets.iter().filter(is_in_doubt).map(|it| Gap::of_sea(it.edge, it.places.clone())).collect()
    }
}
