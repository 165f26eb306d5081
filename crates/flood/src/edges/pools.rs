//! First water that stands at rest against the outline, and so outside it too.
//!
//! A river's surface has a slope, however slight, and a lake's has none, however coarsely its depths are rounded. Level
//! water that a source runs into may be either: a river that was started so, or a lake that a stream feeds.

use std::collections::HashSet;

use ledgerline::Result;
use ledgerline_flood_io::{Cell, Edge, Scenario};
use serde::{Deserialize, Serialize};

use super::faces::{Face, Judge};
use super::mouths::BANK_M;
use super::nodata::Verdicts;
use super::outline::Outline;
use super::ring::Post;
use super::walk::{Land, Walk, Works};
use super::{Area, Edges, LEVEL_M, notes, place, stated};
use crate::kernel::FILM_M;

/// One surface is followed as far as it stays within this share of its depth at the outline.
const BAND: f64 = 0.1;
/// Or within this, for depths and beds that are both in centimetres.
const LEAST_BAND_M: f64 = 0.02;
/// And over no more cells than this.
const MOST_CELLS: usize = 1 << 18;

/// The step to which depths are rounded is sought in so many cells, and is no coarser than this.
const STEP_CELLS: usize = 1024;
const MOST_STEP_M: f64 = 0.51;
/// A puddle is nowhere as deep as this, or else has fewer cells than that and is nowhere [`LEVEL_M`] deep.
const PUDDLE: (f64, usize) = (0.1, 256);

/// One body of it, or a part of a large one.
#[derive(Serialize, Deserialize)]
pub struct Body {
    area: Area,
    /// The level of the cell that it was followed from, and how far from that its others are at most.
    band_m: [f64; 2],
    /// The median of their levels.
    pub level_m: f64,
    /// The step to which its depths are rounded, or 0.
    step_m: f64,
    is_puddle: bool,
    /// The time from which the water of an inflow or a level runs into it, or infinity.
    pub fed_s: f64,
}

impl Body {
    /// Whether a cell of the outline is within it, given that cell's level.
    pub fn has(&self, cell: Cell, level_m: f64) -> bool {
        self.area.has(cell) && (level_m - self.band_m[0]).abs() <= self.band_m[1]
    }

    /// Whether such a cell is under it, given its first depth too, which may have been rounded to 0.
    pub fn covers(&self, depth_m: f64, level_m: f64) -> bool {
        depth_m > 0.0 || (0.0..self.step_m).contains(&(self.level_m - level_m))
    }
}

/// Those of a scenario whose other `edges` are known, and its refusal if one of them is in doubt.
pub fn of(scenario: &Scenario, edges: &Edges, outline: &Outline<'_>) -> Result<(Vec<Body>, Option<String>)> {
    let verdicts = Verdicts::default();
    let (mut land, mut judge) = (Land::new(scenario, &scenario.terrain), Judge::new(scenario, edges, &verdicts));
    let sources: HashSet<_> = edges.source_cells().map(|cell| (cell.row, cell.col)).collect();
    let (mut shore, mut ways_out) = (Vec::new(), HashSet::new());
    for post in outline.posts(&mut land.beds)? {
        let (key, depth_m) = ((post.cell.row, post.cell.col), land.depth_m(post.cell)?);
        if !sources.contains(&key) && matches!(judge.face(post.cell, post.facing, post.side, false)?, Face::Open(..)) {
            ways_out.insert(key);
            shore.extend((depth_m > f64::from(FILM_M)).then_some((post, depth_m)));
        }
    }
    shore.sort_by(|one, other| other.1.total_cmp(&one.1));
    let (mut bodies, mut unseen) = (Vec::new(), ways_out.clone());
    for (post, _) in &shore {
        if unseen.contains(&(post.cell.row, post.cell.col)) {
            bodies.extend(survey(&mut land, post.cell, &mut unseen)?);
        }
    }
    let mut times_s = Vec::from_iter(scenario.breaches().map(|breach| breach.during_s.start).chain([0.0]));
    times_s.sort_by(f64::total_cmp);
    times_s.dedup();
    for time_s in times_s {
        feed(scenario, edges, &ways_out, time_s, &mut bodies)?;
    }
    let refusal = refusal(scenario, &bodies, &shore);
    Ok((bodies, refusal))
}

/// A wet cell's place and level, both from those of the first, and its depth.
struct Sounding {
    at: [f64; 2],
    rise_m: f64,
    depth_m: f64,
}

/// The body that a cell is in, if it is at rest. Its cells are no longer `unseen`.
fn survey(land: &mut Land<'_>, first: Cell, unseen: &mut HashSet<(usize, usize)>) -> Result<Option<Body>> {
    let (first_m, step_m) = (land.surface_m(first)?, step_m(land, first)?);
    let band_m = LEAST_BAND_M.max(BAND * land.depth_m(first)?).max(1.25 * step_m);
    let (mut walk, mut area, mut soundings) = (Walk::from(first, 0.0), Area::of(first), Vec::new());
    for _ in 0..MOST_CELLS {
        let Some((cell, _)) = walk.take() else { break };
        let (depth_m, rise_m) = (land.depth_m(cell)?, land.surface_m(cell)? - first_m);
        let is_wet = depth_m > f64::from(FILM_M);
        // The first cells past the band count too, or one row across a steep river would be level.
        let at = [cell.row as f64 - first.row as f64, cell.col as f64 - first.col as f64];
        soundings.extend(is_wet.then_some(Sounding { at, rise_m: rise_m.clamp(-2.0 * band_m, 2.0 * band_m), depth_m }));
        if rise_m.abs() < if is_wet { band_m } else { step_m } {
            area.add(cell);
            unseen.remove(&(cell.row, cell.col));
            walk.offer_around(&mut land.beds, cell)?;
        }
    }
    let deepest_m = soundings.iter().map(|it| it.depth_m).fold(0.0, f64::max);
    let is_puddle = deepest_m < PUDDLE.0 || soundings.len() < PUDDLE.1 && deepest_m < LEVEL_M;
    let fed_s = f64::INFINITY;
    let body = |rise_m| Body { area, band_m: [first_m, band_m], level_m: first_m + rise_m, step_m, is_puddle, fed_s };
    Ok(rest_m(&mut soundings, band_m).map(body))
}

/// The least gap between the depths around a cell, if they are all multiples of it, or else 0.
fn step_m(land: &mut Land<'_>, first: Cell) -> Result<f64> {
    let (mut walk, mut depths_m) = (Walk::from(first, 0.0), Vec::new());
    while let Some((cell, _)) = walk.take().filter(|_| depths_m.len() < STEP_CELLS) {
        let depth_m = land.depth_m(cell)?;
        if depth_m > f64::from(FILM_M) {
            depths_m.push(depth_m);
            walk.offer_around(&mut land.beds, cell)?;
        }
    }
    depths_m.sort_by(f64::total_cmp);
    let gaps_m = depths_m.array_windows().map(|[lower, higher]| higher - lower).filter(|&gap_m| gap_m > 0.0);
    let divides = |step_m: &f64| depths_m.iter().all(|m| (m / step_m - (m / step_m).round()).abs() < 0.01);
    Ok(gaps_m.reduce(f64::min).filter(|&step_m| step_m <= MOST_STEP_M).filter(divides).unwrap_or(0.0))
}

/// The median rise of water that is at rest. Each cell counts by its volume, so that a film on the banks doesn't.
fn rest_m(soundings: &mut [Sounding], band_m: f64) -> Option<f64> {
    soundings.sort_by(|one, other| one.rise_m.total_cmp(&other.rise_m));
    let all_m: f64 = soundings.iter().map(|it| it.depth_m).sum();
    let mut lower_m = 0.0;
    let median = soundings.iter().find(|it| {
        lower_m += it.depth_m;
        lower_m >= 0.5 * all_m
    });
    // Rises past the band have been cut to one value, and are not level for that.
    let median_m = median.map(|it| it.rise_m).filter(|rise_m| rise_m.abs() < band_m)?;
    let mean = |of: &dyn Fn(&Sounding) -> f64| soundings.iter().map(|it| it.depth_m * of(it)).sum::<f64>() / all_m;
    if mean(&|it| f64::from((it.rise_m - median_m).abs() <= f64::from(FILM_M))) >= 0.75 {
        return Some(median_m);
    }
    let values = |it: &Sounding| [it.at[0], it.at[1], it.rise_m, it.depth_m];
    let means = [0, 1, 2, 3].map(|index| mean(&|it| values(it)[index]));
    let spread = |a: usize, b: usize| mean(&|it| (values(it)[a] - means[a]) * (values(it)[b] - means[b]));
    // A cell's own width keeps a single row from leaving the plane undecided.
    let (yy, xx, xy) = (spread(0, 0) + 1.0 / 12.0, spread(1, 1) + 1.0 / 12.0, spread(0, 1));
    let (yz, xz, scatter_m2) = (spread(0, 2), spread(1, 2), spread(2, 2));
    let tilt_m2 = (xx * yz * yz - 2.0 * xy * yz * xz + yy * xz * xz) / (xx * yy - xy * xy);
    // Rounding scatters the levels a little, without tilting them, and the depths still follow the bed.
    let is_rounding = scatter_m2 <= 0.25 * band_m * band_m && scatter_m2 < spread(3, 3);
    (is_rounding && tilt_m2 < 0.25 * scatter_m2).then_some(median_m)
}

/// Finds the bodies that a source's water runs into, through the breaches that have begun by a time. A level's goes
/// wherever the ground is under its peak. An inflow's takes the lowest way out, and spreads there as high as a bank.
fn feed(
    scenario: &Scenario,
    edges: &Edges,
    ways_out: &HashSet<(usize, usize)>,
    time_s: f64,
    bodies: &mut [Body],
) -> Result<()> {
    let inflows = edges.inflows.iter().map(|inlets| (Vec::from_iter(inlets.iter().map(|it| it.cell())), None));
    let levels = edges.levels.iter().zip(&scenario.levels).map(|(cells, level)| {
        let cells = Vec::from_iter(cells.iter().map(|&(row, col)| Cell { row, col }));
        (cells, Some(level.level_m.peak() + LEAST_BAND_M))
    });
    let works = Works::of(scenario, |breach| breach.during_s.start <= time_s);
    let held = HashSet::<&(usize, usize)>::from_iter(edges.levels.iter().flatten());
    let mut land = Land::new(scenario, &works.terrain);
    for (cells, mut top_m) in inflows.chain(levels) {
        let (mut walk, mut unfed) = (Walk::default(), bodies.iter().filter(|body| body.fed_s > time_s).count());
        for cell in cells {
            walk.offer(cell, land.surface_m(cell)?);
        }
        while let Some((cell, height_m)) = walk.take().filter(|it| unfed > 0 && top_m.is_none_or(|top| it.1 <= top)) {
            let key = (cell.row, cell.col);
            if ways_out.contains(&key) || held.contains(&key) {
                top_m = top_m.or(Some(height_m + BANK_M));
                let (is_wet, level_m) = (land.depth_m(cell)? > 0.0, land.surface_m(cell)?);
                for body in bodies.iter_mut().filter(|body| is_wet && body.fed_s > time_s && body.has(cell, level_m)) {
                    (body.fed_s, unfed) = (time_s, unfed - 1);
                }
            }
            for (next, crest_m) in works.onward(&mut land.beds, cell)? {
                walk.offer(next, land.surface_m(next)?.max(crest_m));
            }
        }
        bodies.iter_mut().filter(|_| walk.is_too_long()).for_each(|body| body.fed_s = body.fed_s.min(time_s));
    }
    Ok(())
}

/// Why a scenario has to say what a body is: it is fed within the run, more than a puddle, and at an edge that is only
/// free by default.
fn refusal(scenario: &Scenario, bodies: &[Body], shore: &[(Post, f64)]) -> Option<String> {
    if scenario.edges_are_stated {
        return None;
    }
    let unsaid = || shore.iter().filter(|(post, _)| stated(scenario, post.side, post.cell).is_none());
    let is_in = |body: &Body, (post, depth_m): &(Post, f64)| {
        body.fed_s < scenario.duration_s && body.has(post.cell, post.bed_m + depth_m)
    };
    let (body, deepest) =
        unsaid().find_map(|wet| Some((bodies.iter().find(|body| !body.is_puddle && is_in(body, wet))?, wet.0)))?;
    let is_alike = |other: &&Body| (other.level_m - body.level_m).abs() <= LEAST_BAND_M;
    let alike = Vec::from_iter(bodies.iter().filter(is_alike));
    let own = unsaid().filter(|wet| wet.0.side == deepest.side && alike.iter().any(|body| is_in(body, wet)));
    let places = own.map(|(post, _)| place(post.side, post.cell));
    let (side, places): (Edge, _) = (deepest.side, places.clone().min()?..places.max()? + 1);
    let stretch = notes::stretch(scenario.terrain.grid(), side, &places);
    Some(format!(
        "the first water is level where it meets the {} edge, and an inflow or a level runs into it. It may be a lake \
         or a river's outlet. For a lake that keeps its level, add these lines at the scenario's end:\n\n\
         [[level]]\n{stretch}\nlevel_m = {:.3}\n\nFor a river that falls to its own depth, add these:\n\n\
         [[boundary]]\n{stretch}\nkind = \"free\"",
        notes::name(side),
        body.level_m
    ))
}
