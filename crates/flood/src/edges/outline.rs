//! The outline as a whole: what a sea covers, and what the scenario has to say itself.

use std::collections::HashSet;
use std::ops::Range;

use ledgerline::Result;
use ledgerline_flood_io::{Cell, Edge, Edges, Initial, LevelBoundary, Scenario};

use super::mouths::{Doubt, NEAR_CELLS, Walls};
use super::profile::{self, Foot, extents};
use super::ring::{Post, Tracer};
use super::{ALL, LEVEL_M, REACH_M, is_held, notes, opposite, place, shores, stated};

/// The terrain as it is seen from all four edges.
pub struct Outline<'a> {
    scenario: &'a Scenario,
    feet: Vec<Vec<Option<Foot>>>,
    /// The faces of the cells that each level holds.
    shores: Vec<Vec<Post>>,
}

/// What water has to pass over at a foot.
pub fn crest_m(foot: &Foot) -> f64 {
    foot.bed_m.max(foot.floor_m)
}

impl<'a> Outline<'a> {
    /// Reads the terrain.
    pub fn of(scenario: &'a Scenario) -> Result<Self> {
        let feet = ALL.map(|edge| profile::feet(&scenario.terrain, edge, 0..extents(scenario.terrain.grid(), edge).0));
        let feet: Vec<_> = feet.into_iter().collect::<Result<_>>()?;
        let shores = scenario.levels.iter().map(|level| shores::of(scenario, level, &feet[level.edge as usize]));
        Ok(Self { scenario, shores: shores.collect::<Result<_>>()?, feet })
    }

    /// The faces of the cells that a level holds, given its place in the scenario.
    pub fn shore(&self, level: usize) -> &[Post] {
        &self.shores[level]
    }

    /// What is seen from one edge, at each of its places.
    pub fn feet(&self, edge: Edge) -> &[Option<Foot>] {
        &self.feet[edge as usize]
    }

    /// Whether a cell is the first that is seen from an edge.
    pub fn is_foot_of(&self, edge: Edge, cell: Cell) -> bool {
        self.feet(edge)[place(edge, cell)].is_some_and(|foot| foot.cell == cell)
    }

    /// Whether it is so from an edge that the scenario does not close there.
    pub fn may_leave(&self, cell: Cell) -> bool {
        let is_free = |edge| stated(self.scenario, edge, cell).unwrap_or(self.scenario.edges) == Edges::Free;
        ALL.into_iter().any(|edge| self.is_foot_of(edge, cell) && (is_free(edge) || is_held(self.scenario, edge, cell)))
    }

    /// Every face of the outline, seen or not.
    pub fn posts(&self, beds: &mut Tracer<'_>) -> Result<Vec<Post>> {
        let (mut posts, mut traced) = (Vec::new(), HashSet::new());
        for (edge, foot) in self.all() {
            if !traced.contains(&(foot.cell.row, foot.cell.col, edge as usize)) {
                let ring = beds.ring((foot.cell, edge))?;
                traced.extend(ring.iter().map(|post| (post.cell.row, post.cell.col, post.facing as usize)));
                posts.extend(ring);
            }
        }
        Ok(posts)
    }

    /// Whether a level is a sea, or has the series of one, and so is more of its shore.
    pub fn is_sea(&self, level: usize) -> bool {
        let levels = &self.scenario.levels;
        (0..levels.len()).any(|other| levels[other].level_m == levels[level].level_m && self.is_low_end(other))
    }

    /// Whether the terrain rises from a level, and none of the outline is lower.
    fn is_low_end(&self, level: usize) -> bool {
        let far_m = self.lowest(opposite(self.scenario.levels[level].edge)).map_or(f64::INFINITY, crest_m);
        let floor_m = self.floor_m(level);
        far_m > floor_m + LEVEL_M && self.all().all(|(_, foot)| foot.bed_m >= floor_m - LEVEL_M)
    }

    /// Why the scenario can't run until it says more about its edges, with the lines to add.
    pub fn refusal(&self, walls: &Walls, doubts: &[(usize, Doubt)]) -> Option<String> {
        let scenario = self.scenario;
        let unsaid = || self.all().filter(|(edge, foot)| !self.is_spoken_for(*edge, foot));
        let open =
            || unsaid().filter(|(edge, foot)| !walls.contains_key(&(foot.cell.row, foot.cell.col, *edge as usize)));
        let is_lake = |foot: &Foot| matches!(scenario.initial, Initial::Level(level_m) if foot.bed_m < level_m);
        let is_fed = scenario.inflows.iter().any(|inflow| inflow.m3_s.peak() > 0.0) || scenario.has_rain();
        let floor_m = (0..scenario.levels.len()).map(|level| self.floor_m(level)).reduce(f64::min);
        let is_river = |foot: &Foot| floor_m.is_some_and(|floor_m| foot.bed_m < floor_m - LEVEL_M);
        if open().any(|(_, foot)| is_lake(foot) && (is_fed && !self.has_way_out() || is_river(foot))) {
            return Some(format!(
                "part of the edge is under initial_level_m, and may be the side of a lake or a river's outlet. For a \
                 lake that fills, write edges = \"closed\". For a sea, add a [[level]] too. For a river, {}",
                self.proposal(walls, None)
            ));
        }
        if scenario.edges_are_stated || unsaid().next().is_none() {
            return None;
        }
        let mut is_drained = self.has_way_out() && !doubts.is_empty();
        let (why, divide) = match doubts.first() {
            Some((index, Doubt::Inside)) => {
                let what = format!("is not where a river crosses an edge, nor within {NEAR_CELLS} cells of that");
                (format!("[[inflow]] number {} {what}, so its water may run back out upstream", index + 1), None)
            }
            Some((index, Doubt::AtTheOutlet(divide))) => {
                (format!("[[inflow]] number {} is beside the terrain's lowest way out", index + 1), *divide)
            }
            None => {
                let covers = |level: &LevelBoundary| {
                    let top_m = level.level_m.peak();
                    open().any(|(edge, foot)| edge != level.edge && foot.bed_m < top_m && !is_lake(foot))
                };
                let index = (0..scenario.levels.len()).find(|&at| !self.is_sea(at) && covers(&scenario.levels[at]))?;
                is_drained = (0..scenario.levels.len()).any(|at| self.floor_m(at) < self.floor_m(index) - LEVEL_M);
                let what = "stands above other parts of the edge, which may be the sides of a sea or a river's outlet";
                (format!("[[level]] number {} {what}", index + 1), None)
            }
        };
        let or_else = "Or write edges = \"free\" to let it leave wherever the ground doesn't rise outward";
        Some(format!(
            "{why}. Say where water may leave. {}",
            match (is_drained, doubts.is_empty()) {
                (true, _) => format!("For the stretches that the scenario names, write edges = \"closed\". {or_else}"),
                (_, true) =>
                    format!("For a sea, write edges = \"closed\". For a river, {}", self.proposal(walls, divide)),
                _ => format!("For the lowest way out, {}\n\n{or_else}", self.proposal(walls, divide)),
            }
        ))
    }

    /// The lines that open the lowest way out, as far as a divide, and close the rest.
    fn proposal(&self, walls: &Walls, divide: Option<Post>) -> String {
        let is_open = |edge: Edge, foot: &Foot| {
            !self.is_spoken_for(edge, foot)
                && !walls.contains_key(&(foot.cell.row, foot.cell.col, edge as usize))
                && divide.is_none_or(|divide| divide.cell != foot.cell)
        };
        // A corner, or a slanting outline, is seen from two edges. Water leaves by the one that the ground falls to.
        let open = || self.all().filter(|(edge, foot)| is_open(*edge, foot));
        let least_m = open().map(|(_, foot)| crest_m(foot)).fold(f64::INFINITY, f64::min);
        let low = |edge: Edge| open().filter(move |(side, foot)| *side == edge && crest_m(foot) < least_m + LEVEL_M);
        let fall = |edge: Edge| self.lowest(opposite(edge)).map_or(0.0, crest_m);
        let edge =
            ALL.into_iter().filter(|&edge| low(edge).next().is_some()).max_by(|&a, &b| fall(a).total_cmp(&fall(b)));
        let lowest = edge.and_then(|edge| low(edge).min_by(|a, b| crest_m(a.1).total_cmp(&crest_m(b.1))));
        let Some((edge, foot)) = lowest else { return "add a [[boundary]] with kind = \"free\"".to_owned() };
        let places = self.around(edge, foot, |other| is_open(edge, other) && other.bed_m < foot.bed_m + REACH_M);
        let (_, [from, to]) = notes::coordinates(self.scenario.terrain.grid(), edge, &places);
        format!(
            "put the first of these lines at the top of the scenario, and the others at its end:\n\nedges = \"closed\"\n\n\
             [[boundary]]\nedge = \"{}\"\nkind = \"free\"\nfrom = {from:.2}\nto = {to:.2}",
            notes::name(edge)
        )
    }

    fn has_way_out(&self) -> bool {
        !self.scenario.levels.is_empty() || self.scenario.boundaries.iter().any(|stretch| stretch.kind == Edges::Free)
    }

    fn is_spoken_for(&self, edge: Edge, foot: &Foot) -> bool {
        stated(self.scenario, edge, foot.cell).is_some() || is_held(self.scenario, edge, foot.cell)
    }

    /// The lowest bed that a level holds.
    pub fn floor_m(&self, level: usize) -> f64 {
        self.shores[level].iter().map(|post| post.bed_m).fold(f64::INFINITY, f64::min)
    }

    /// Every foot, with the edge that it is seen from.
    pub fn all(&self) -> impl Iterator<Item = (Edge, &Foot)> {
        ALL.into_iter().flat_map(|edge| self.feet[edge as usize].iter().flatten().map(move |foot| (edge, foot)))
    }

    /// The foot of an edge that water passes first.
    pub fn lowest(&self, edge: Edge) -> Option<&Foot> {
        self.feet[edge as usize].iter().flatten().min_by(|a, b| crest_m(a).total_cmp(&crest_m(b)))
    }

    /// The unbroken run of places around a foot that pass a test.
    pub fn around(&self, edge: Edge, foot: &Foot, passes: impl Fn(&Foot) -> bool) -> Range<usize> {
        let (feet, start) = (&self.feet[edge as usize], place(edge, foot.cell));
        let fails = |&place: &usize| !feet[place].as_ref().is_some_and(&passes);
        (0..start).rfind(fails).map_or(0, |end| end + 1)..(start + 1..feet.len()).find(fails).unwrap_or(feet.len())
    }
}
