//! Where a river enters: the outline that its water could run back out by is a wall.
//!
//! A wall follows from the terrain and the inflow's place alone, so no later peak changes the past of a run.

use std::collections::{BTreeMap, HashMap};

use ledgerline::Result;
use ledgerline_flood_io::{Cell, Edge, Scenario, Window};

use super::gaps::{self, Gap, Valley};
use super::nodata::{Search, Verdicts};
use super::ring::{self, Post, Tracer};
use super::{ALL, LEVEL_M, REACH_M, is_held, opposite, stated};

/// An inflow with no more cells than this between it and the outline is a river's mouth.
pub const NEAR_CELLS: usize = 3;
/// Ground this far above an inflow's bed is its bank.
pub const BANK_M: f64 = 2.0;
/// The steepest slope of a river's bed between the outline and its inflow.
const STEEPEST: f64 = 0.1;

/// The faces of the outline that are walled, as their cells' rows and columns and their sides' numbers. Each says
/// whether it is in doubt.
pub type Walls = BTreeMap<(usize, usize, usize), bool>;

/// Why an inflow gets no wall.
pub enum Doubt {
    /// It is no mouth.
    Inside,
    /// Its wall would shut the lowest way out. If that is lower than the inflow, this is the highest ground between them.
    AtTheOutlet(Option<Post>),
}

/// Inflows that got no wall, by their places in the scenario.
pub type Doubts = Vec<(usize, Doubt)>;

/// The walls of a scenario's inflows, the stretches of them that are in doubt, and the inflows that got none.
pub fn walls(scenario: &Scenario) -> Result<(Walls, Vec<Gap>, Doubts)> {
    let (mut rings, mut doubts) = (Rings::default(), Vec::new());
    let (verdicts, mut tracer) = (Verdicts::default(), Tracer::new(&scenario.terrain));
    let mut search = Search::new(&scenario.terrain, &verdicts);
    let mut inflows = Vec::new();
    for inflow in &scenario.inflows {
        let cells = inflow.cells.iter().map(|&(cell, _)| Ok((cell, tracer.bed(cell)?)));
        let mut cells: Vec<(Cell, f64)> = cells.collect::<Result<_>>()?;
        cells.retain(|(_, bed_m)| !bed_m.is_nan());
        inflows.push(rings.mouths(scenario, &cells, &mut tracer, &mut search)?);
    }
    let mut walls = Walls::new();
    for (index, mouths) in inflows.iter().enumerate() {
        let mut doubt = Some(Doubt::Inside);
        for mouth in mouths {
            // One river is often given as many inflows.
            let is_beside =
                |others: &Vec<Mouth>| others.iter().any(|it| (it.ring, it.side) == (mouth.ring, mouth.side));
            let beside = scenario.inflows.iter().zip(&inflows).filter(|(_, others)| is_beside(others));
            let peak_m3_s = beside.map(|(inflow, _)| inflow.m3_s.peak()).sum();
            let is_alone = !scenario.has_rain() && inflows.iter().all(is_beside);
            match mouth.wall(scenario, &rings.all[mouth.ring], peak_m3_s, is_alone) {
                Ok(wall) => {
                    for (post, valley) in wall.into_iter().filter(|(post, _)| !is_spoken_for(scenario, post)) {
                        if valley != Valley::High {
                            *walls.entry(key(&post)).or_insert(true) &= valley == Valley::Low;
                        }
                    }
                    doubt = None;
                }
                // In a corner, the river may come by the other side.
                Err(new) => doubt = doubt.map(|_| new),
            }
        }
        doubts.extend(doubt.map(|doubt| (index, doubt)));
    }
    let mut gaps = gaps::of(&walls);
    // An inflow's line says that every arm which it crosses is its river's.
    for (inflow, mouths) in scenario.inflows.iter().zip(&inflows) {
        gaps.retain(|gap| !mouths.iter().any(|mouth| inflow.cells.iter().any(|&(cell, _)| gap.has(mouth.side, cell))));
    }
    Ok((walls, gaps, doubts))
}

fn key(post: &Post) -> (usize, usize, usize) {
    (post.cell.row, post.cell.col, post.side as usize)
}

fn is_spoken_for(scenario: &Scenario, post: &Post) -> bool {
    stated(scenario, post.side, post.cell).is_some() || is_held(scenario, post.side, post.cell)
}

/// The outlines that have been traced. Each piece of terrain has its own.
#[derive(Default)]
struct Rings {
    all: Vec<Vec<Post>>,
    /// The ring and the place in it of a row, a column and a side's number.
    places: HashMap<(usize, usize, usize), (usize, usize)>,
}

impl Rings {
    /// An inflow's mouths: one on each side that all of its cells are near, where no bank parts it from the outline.
    fn mouths(
        &mut self,
        scenario: &Scenario,
        cells: &[(Cell, f64)],
        tracer: &mut Tracer<'_>,
        search: &mut Search<'_>,
    ) -> Result<Vec<Mouth>> {
        let bed_m = cells.iter().map(|cell| cell.1).fold(f64::INFINITY, f64::min);
        let (mut lowest, mut counts) = ([None::<(f64, usize, usize)>; 4], [0; 4]);
        for &(cell, _) in cells {
            let mut is_near = [false; 4];
            for (post, ring, at) in self.near(scenario, cell, tracer, search)? {
                let side = post.side as usize;
                is_near[side] = true;
                lowest[side] = lowest[side].filter(|it| it.0 <= post.bed_m).or(Some((post.bed_m, ring, at)));
            }
            counts.iter_mut().zip(is_near).for_each(|(count, is_near)| *count += usize::from(is_near));
        }
        let bank_m = bed_m + BANK_M + STEEPEST * NEAR_CELLS as f64 * scenario.terrain.grid().cell_m();
        let mouth = |side: Edge| {
            let (edge_m, ring, at) = lowest[side as usize].filter(|_| counts[side as usize] == cells.len())?;
            (edge_m < bank_m).then_some(Mouth { ring, at, side, bed_m: bed_m.max(edge_m) })
        };
        Ok(ALL.into_iter().filter_map(mouth).collect())
    }

    /// The faces of the outline that are near a cell, each with its ring and its place there.
    fn near(
        &mut self,
        scenario: &Scenario,
        middle: Cell,
        tracer: &mut Tracer<'_>,
        search: &mut Search<'_>,
    ) -> Result<Vec<(Post, usize, usize)>> {
        let (terrain, mut near) = (&scenario.terrain, Vec::new());
        let Some(window) = Window::around([middle]).grown(NEAR_CELLS).overlap(terrain.grid().window()) else {
            return Ok(near);
        };
        let cells = window.row_range().flat_map(|row| window.col_range().map(move |col| (row as usize, col as usize)));
        for (cell, facing) in cells.flat_map(|(row, col)| ALL.map(|facing| (Cell { row, col }, facing))) {
            if tracer.bed(cell)?.is_nan()
                || tracer.next(cell, facing)?.is_some()
                || !ring::beyond(terrain, cell, facing).map_or(Ok(true), |nodata| search.joins_border(nodata))?
            {
                continue;
            }
            let face = (cell.row, cell.col, ring::side(terrain, cell, facing, |cell| tracer.bed(cell))? as usize);
            if !self.places.contains_key(&face) {
                let (ring, index) = (tracer.ring((cell, facing))?, self.all.len());
                self.places.extend(ring.iter().enumerate().map(|(at, post)| (key(post), (index, at))));
                self.all.push(ring);
            }
            let (ring, at) = self.places[&face];
            near.push((self.all[ring][at], ring, at));
        }
        Ok(near)
    }
}

/// The lowest face of one side that an inflow is near.
struct Mouth {
    ring: usize,
    at: usize,
    side: Edge,
    /// The inflow's own lowest bed, or the face's if that is higher.
    bed_m: f64,
}

impl Mouth {
    /// Its side as far as a river could stand, and round each corner up to the divide, but not the way out.
    fn wall(
        &self,
        scenario: &Scenario,
        ring: &[Post],
        peak_m3_s: f64,
        is_alone: bool,
    ) -> Result<Vec<(Post, Valley)>, Doubt> {
        // Place 0 is the mouth from here on.
        let ring = [&ring[self.at..], &ring[..self.at]].concat();
        let lowest_of = |is_counted: &dyn Fn(&Post) -> bool| {
            (0..ring.len()).filter(|&at| is_counted(&ring[at])).min_by(|&a, &b| ring[a].bed_m.total_cmp(&ring[b].bed_m))
        };
        let lowest = lowest_of(&|_| true).unwrap_or(0);
        let may_be_shut = is_spoken_for(scenario, &ring[lowest]);
        let mut open = 0..0;
        let way_out = if ring[lowest].bed_m < ring[0].bed_m - LEVEL_M {
            let is_high = |&at: &usize| at == 0 || ring[at].bed_m > 0.5 * (ring[lowest].bed_m + ring[0].bed_m);
            open =
                (0..lowest).rfind(is_high).unwrap_or(0) + 1..(lowest..ring.len()).find(is_high).unwrap_or(ring.len());
            if ring[open.start.midpoint(open.end - 1)].side == self.side && !may_be_shut {
                let ways = ways(&ring, lowest);
                let way = ways.iter().max_by_key(|way| way.iter().all(|post| post.side == self.side));
                let divide = way.and_then(|way| highest(way)).map(|(_, divide)| divide);
                if divide.is_none_or(|divide| self.holds_m3_s(scenario, &ring, divide.bed_m) < peak_m3_s) {
                    return Err(Doubt::AtTheOutlet(divide));
                }
                let [onward, back] = ways.map(|way| highest(&way).map_or(0, |(at, _)| at));
                open = onward + 1..ring.len() - back;
            } else {
                // The way out may reach round a corner onto this side, but only behind a bank.
                let [onward, back] = ways(&ring, lowest).map(|way| self.is_one_valley(&way));
                open = if onward { lowest } else { open.start }..if back { lowest } else { open.end };
            }
            lowest
        } else {
            let (own, far) = (lowest_of(&|it| it.side == self.side), lowest_of(&|it| it.side == opposite(self.side)));
            let (own, far) = (own.unwrap_or(0), far.unwrap_or(ring.len() / 2));
            if ring[own].bed_m < ring[far].bed_m
                && !may_be_shut
                && !(is_alone && ways(&ring, own).iter().any(|way| self.is_one_valley(way)))
            {
                return Err(Doubt::AtTheOutlet(None));
            }
            far
        };
        let own = ring.iter().enumerate().filter(|(at, post)| post.side == self.side && !open.contains(at));
        let mut wall: Vec<Post> = own.map(|(_, post)| *post).collect();
        ways(&ring, way_out).iter().for_each(|way| wall.extend(self.up_to_the_divide(way)));
        wall.retain(|post| post.bed_m < self.bed_m + REACH_M);
        let valleys: HashMap<_, _> = ring.iter().map(key).zip(gaps::valleys(&ring, self.bed_m)).collect();
        Ok(wall.into_iter().map(|post| (post, valleys[&key(&post)])).collect())
    }

    /// Whether a way along the outline crosses no bank.
    fn is_one_valley(&self, way: &[Post]) -> bool {
        way.iter().all(|post| post.bed_m < self.bed_m + BANK_M)
    }

    /// The start of a way along the outline, up to its highest ground before any other valley that is lower.
    fn up_to_the_divide<'a>(&self, way: &'a [Post]) -> &'a [Post] {
        let bank = way.iter().position(|post| post.bed_m >= self.bed_m + BANK_M).unwrap_or(way.len());
        let is_past =
            |post: &Post| post.bed_m >= self.bed_m + REACH_M || post.side != self.side && post.bed_m < self.bed_m;
        let end = way[bank..].iter().position(is_past).map_or(way.len(), |past| bank + past + 1);
        let divide = highest(&way[..end]).filter(|(_, divide)| divide.bed_m > self.bed_m + LEVEL_M);
        divide.map_or(&[], |(at, _)| &way[..=at])
    }

    /// What its valley carries through the outline with the water at a level, at a Froude number of about 0.3.
    fn holds_m3_s(&self, scenario: &Scenario, ring: &[Post], level_m: f64) -> f64 {
        let is_wet = |post: &&Post| post.bed_m < level_m && post.side == self.side;
        let wet = ring.iter().take_while(is_wet).chain(ring.iter().rev().take_while(is_wet));
        let depths_m = wet.map(|post| (level_m - post.bed_m.max(self.bed_m)).max(0.0));
        depths_m.map(|depth_m| depth_m * depth_m.sqrt()).sum::<f64>() * scenario.terrain.grid().cell_m()
    }
}

/// The two ways round a ring from its first place to another, with both ends.
fn ways(ring: &[Post], to: usize) -> [Vec<Post>; 2] {
    [ring[..=to].to_vec(), ring[..1].iter().chain(ring[to..].iter().rev()).copied().collect()]
}

/// The first of a way's highest places.
fn highest(way: &[Post]) -> Option<(usize, Post)> {
    way.iter().copied().enumerate().min_by(|a, b| b.1.bed_m.total_cmp(&a.1.bed_m))
}
