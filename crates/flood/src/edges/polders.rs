//! Which of a level's cells may be no shore, but a polder or a river's flank that a clipped outline cuts through.

use std::ops::Range;

use ledgerline::Result;
use ledgerline_flood_io::{Edge, LevelBoundary, Scenario};

use super::basins::{self, Basin};
use super::outline::{Outline, crest_m};
use super::ring::{Post, beyond};
use super::walk::Works;
use super::{ALL, LEVEL_M, REACH_M, is_held, is_row, opposite, place, profile};

/// A shorter stretch that faces a level's edge may be a step in a ragged flank, and shorter low ground is a cove
/// or a pit.
pub const LEAST_SHORE: usize = 9;
/// Banks that a level will cover are looked for at this many heights, from its lowest up.
const COVERED_HEIGHTS: u8 = 4;

/// A stretch of the cells that a level holds. They are numbered along its edge.
#[derive(Clone, Copy)]
pub struct Shore<'a> {
    /// The scenario.
    pub scenario: &'a Scenario,
    /// Its outline.
    pub outline: &'a Outline<'a>,
    /// The level.
    pub level: &'a LevelBoundary,
    /// Its greatest height.
    pub peak_m: f64,
    /// The cells' faces.
    pub held: &'a [Post],
    /// How many of the level's come before them.
    pub first: usize,
    /// [Those](Self::find_basins) of the whole level.
    pub basins: &'a [Basin],
}

impl Shore<'_> {
    /// Reads the terrain for the basins of a whole level, unless none could be in doubt.
    pub fn find_basins(&self) -> Result<Vec<Basin>> {
        let (heights_m, _) = self.heights_m();
        if !self.numbers().any(|at| self.is_exposed(at, heights_m[0])) {
            return Ok(Vec::new());
        }
        basins::of(&Works::of(self.scenario, |_| false), self.held, &heights_m)
    }

    /// The heights at which banks are looked for, from the greatest down, and one that this run never well covers.
    fn heights_m(&self) -> (Vec<f64>, f64) {
        let low_m = self.level.level_m.points().iter().map(|point| point.1).fold(f64::INFINITY, f64::min);
        let run_m = self.level.level_m.max(0.0, self.scenario.duration_s);
        let dike_m = low_m.max(run_m - LEVEL_M);
        let covered_m = |at: u8| low_m + (dike_m - low_m) * f64::from(at) / f64::from(COVERED_HEIGHTS);
        let dikes_m = [self.peak_m + LEVEL_M, self.peak_m, run_m + LEVEL_M, run_m, dike_m];
        let mut heights_m = Vec::from_iter(dikes_m.into_iter().chain((0..COVERED_HEIGHTS).map(covered_m)));
        heights_m.sort_by(|a, b| b.total_cmp(a));
        heights_m.dedup();
        (heights_m, dike_m)
    }

    /// Whether each cell may be inland. That is never so of all.
    pub fn doubts(&self) -> Vec<bool> {
        let mut doubts = self.river_flanks();
        // A river's own channel joins such a flank, and would pass for a polder with it.
        if doubts.contains(&true) {
            for basin in self.basins(self.peak_m) {
                self.rest_of_a_polder(&basin, &doubts).into_iter().for_each(|at| doubts[at] = true);
            }
            return doubts;
        }
        let (heights_m, dike_m) = self.heights_m();
        for top_m in heights_m {
            for basin in self.basins(top_m).iter().filter(|it| self.may_be_inland(it, top_m >= dike_m)) {
                let mut more = doubts.clone();
                basin.held.iter().for_each(|&at| more[self.up_its_banks(at, top_m)].fill(true));
                if more.contains(&false) {
                    doubts = more;
                }
            }
        }
        doubts
    }

    /// Whether each cell is on a flank that a river may run along. The level would flood it if it feeds that river, and
    /// else drain it.
    fn river_flanks(&self) -> Vec<bool> {
        let Self { scenario, level, .. } = self;
        let is_shore = |at: usize| !self.has_nodata(at, level.edge) || self.is_in_a_facing_stretch(at);
        let mut doubts = Vec::from_iter(self.numbers().map(|at| !is_shore(at)));
        let floor_m = self.numbers().filter(|&at| !doubts[at]).map(|at| self.held[at].bed_m).reduce(f64::min);
        let Some(floor_m) = floor_m else { return vec![false; self.held.len()] };
        let feeds = self.outline.lowest(opposite(level.edge)).is_some_and(|far| crest_m(far) < floor_m - LEVEL_M);
        let is_fed = !scenario.inflows.is_empty() || scenario.levels.iter().any(|it| it.level_m.peak() > self.peak_m);
        let matters = |&at: &usize| {
            let is_reached =
                if self.is_low(at) { feeds } else { is_fed && self.held[at].bed_m < self.peak_m + REACH_M };
            is_reached && self.is_on_a_flank(at)
        };
        let mut end = 0;
        for run in doubts.chunk_by_mut(|a, b| a == b) {
            end += run.len();
            run.fill(run[0] && (end - run.len()..end).filter(matters).count() >= LEAST_SHORE);
        }
        doubts
    }

    /// The cells of a basin that run on from those in doubt, if it lies behind more of the shore than they make up.
    /// Such a flank is a polder's and no river's, and they lead to the end of its dike.
    fn rest_of_a_polder(&self, basin: &Basin, doubts: &[bool]) -> Vec<usize> {
        let runs = basin.held.chunk_by(|a, b| a + 1 == *b).filter(|run| run.iter().any(|&at| doubts[at]));
        let rest = Vec::from_iter(runs.flatten().copied().filter(|&at| !doubts[at]));
        let span = &basin.area.0[usize::from(is_row(self.level.edge))];
        let dike = self.numbers().filter(|&at| !doubts[at] && !self.is_low(at) && span.contains(&self.place(at)));
        let is_polder =
            dike.count() >= LEAST_SHORE.max(rest.len()) && rest.iter().all(|&at| self.has_nodata(at, self.level.edge));
        if is_polder { rest } else { Vec::new() }
    }

    /// The basins under a height, if any of them could be in doubt.
    fn basins(&self, top_m: f64) -> Vec<Basin> {
        if !self.numbers().any(|at| self.is_exposed(at, top_m)) {
            return Vec::new();
        }
        let own = |basin: &Basin| {
            let held = basin.held.iter().filter_map(|at| at.checked_sub(self.first).filter(|&at| at < self.held.len()));
            Some(Basin { top_m, area: basin.area.clone(), held: held.collect() }).filter(|it| !it.held.is_empty())
        };
        let mut basins = Vec::from_iter(self.basins.iter().filter(|basin| basin.top_m == top_m).filter_map(own));
        let lowest = self.numbers().min_by(|&a, &b| self.held[a].bed_m.total_cmp(&self.held[b].bed_m));
        let is_lowest = |basin: &Basin| lowest.is_some_and(|at| basin.held.contains(&at));
        // The lowest is the shore itself, if hardly any cells are outside it.
        basins.retain(|basin| !is_lowest(basin) || self.held.len() >= basin.held.len() + LEAST_SHORE);
        basins.sort_by_cached_key(|basin| (!is_lowest(basin), basin.held[0]));
        basins
    }

    /// Whether a basin may be land behind a bank, which `is_dike` if the level never well covers it.
    fn may_be_inland(&self, basin: &Basin, is_dike: bool) -> bool {
        let exposed = || basin.held.iter().filter(|&&at| self.is_exposed(at, basin.top_m));
        let Some(inward) = exposed().map(|&at| self.inward(at)).max().filter(|_| basin.area.longest() >= LEAST_SHORE)
        else {
            return false;
        };
        let has_flank = exposed().any(|&at| self.is_on_a_flank(at));
        let is_other = |at: &usize| basin.held.binary_search(at).is_err();
        let span = &basin.area.0[usize::from(is_row(self.level.edge))];
        let in_front =
            || self.numbers().filter(is_other).filter(|&at| span.contains(&self.place(at)) && self.inward(at) < inward);
        let is_behind_land = in_front().count() >= LEAST_SHORE;
        let is_behind_water =
            in_front().filter(|&at| self.held[at].bed_m < basin.top_m.min(self.peak_m)).count() >= LEAST_SHORE;
        let mut shore = self.numbers().filter(|&at| self.is_in_a_facing_stretch(at)).peekable();
        let is_off_the_shore = shore.peek().is_some() && shore.all(|at| is_other(&at));
        if is_dike {
            is_behind_water || has_flank && (is_behind_land || is_off_the_shore)
        } else {
            is_behind_water && has_flank
        }
    }

    /// Whether a cell is well under a height, and has only nodata in front and to one side, so that it is in no bay.
    /// It is not if it is on a flank that another level holds.
    fn is_exposed(&self, at: usize, top_m: f64) -> bool {
        let Post { cell, facing, side, bed_m } = self.held[at];
        bed_m <= top_m - LEVEL_M
            && self.is_low(at)
            && self.has_nodata(at, facing)
            && ALL.into_iter().any(|edge| is_row(edge) != is_row(facing) && self.has_nodata(at, edge))
            && (side == facing || !is_held(self.scenario, side, cell))
    }

    /// Whether nodata, and nothing else, lies between a cell and an edge.
    fn has_nodata(&self, at: usize, edge: Edge) -> bool {
        let cell = self.held[at].cell;
        beyond(&self.scenario.terrain, cell, edge).is_some() && self.outline.is_foot_of(edge, cell)
    }

    /// Whether a cell is on another side of the terrain, which no level holds there.
    fn is_on_a_flank(&self, at: usize) -> bool {
        let Post { cell, side, .. } = self.held[at];
        !self.faces_it(at) && self.outline.is_foot_of(side, cell) && !is_held(self.scenario, side, cell)
    }

    /// A cell, and those beside it that rise from a height on.
    fn up_its_banks(&self, at: usize, from_m: f64) -> Range<usize> {
        let rises = |from: usize, to: usize| {
            self.is_low(to) && self.held[to].bed_m >= from_m && self.held[to].bed_m > self.held[from].bed_m
        };
        (0..at).rfind(|&to| !rises(to + 1, to)).map_or(0, |end| end + 1)
            ..(at + 1..self.held.len()).find(|&to| !rises(to - 1, to)).unwrap_or(self.held.len())
    }

    fn is_in_a_facing_stretch(&self, at: usize) -> bool {
        let mut starts = at.saturating_sub(LEAST_SHORE - 1)..=at;
        starts.any(|start| (start..start + LEAST_SHORE).all(|at| at < self.held.len() && self.faces_it(at)))
    }

    /// How many of its cells are under the level's peak.
    pub fn low(&self) -> usize {
        self.numbers().filter(|&at| self.is_low(at)).count()
    }

    /// How many are where the outline faces the level's edge.
    pub fn facing(&self) -> usize {
        self.numbers().filter(|&at| self.faces_it(at)).count()
    }

    /// Its places along that edge. It must have a cell.
    pub fn places(&self) -> Range<usize> {
        self.place(0)..self.place(self.held.len() - 1) + 1
    }

    fn numbers(&self) -> Range<usize> {
        0..self.held.len()
    }

    fn faces_it(&self, at: usize) -> bool {
        self.held[at].side == self.level.edge
    }

    fn is_low(&self, at: usize) -> bool {
        self.held[at].bed_m < self.peak_m
    }

    fn place(&self, at: usize) -> usize {
        place(self.level.edge, self.held[at].cell)
    }

    fn inward(&self, at: usize) -> usize {
        profile::inward(self.scenario.terrain.grid(), self.level.edge, self.held[at].cell)
    }
}
