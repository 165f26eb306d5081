//! The lines that a refusal offers. They are a proposal for the user to check: no flood is ever solved by them unasked.

use std::collections::HashSet;

use ledgerline::Result;

use super::compass::{centre, heading};
use super::site::{HIGHEST_RIVER_M, LEVEL_M, Site};
use super::slopes::{FLAT, Reach};
use super::words;
use crate::inlets::Inlet;

/// A stretch that is proposed goes on while the outline faces its way, by at least this cosine.
const FACES: f64 = 0.5;
/// More walls than this are too many to print.
const MOST_WALLS: usize = 8;
/// The slope to propose if the terrain shows none.
const LOWLAND: f64 = 1e-4;
/// An outlet bends a river for this share of its depth over its slope (Samuels, 1989).
const BACKWATER: f64 = 0.7;
const TABLE: &str = "\n\n[[boundary]]\n";

/// What to add to a scenario so that it says where water may leave. Its sources touch some faces that no table names.
pub fn edges(site: &Site<'_>, touched: &[usize]) -> Result<String> {
    let (outlet, table) = outlet(site)?.unzip();
    let walls = site.scenario.has_rain().then(|| walls(site, touched, &outlet.unwrap_or_default())).flatten();
    let (kind, others) = match walls {
        Some(_) => ("free", "Rain then runs off the rest of the outline"),
        None => ("closed", "Add a free [[boundary]] for any other way out, and a [[level]] for a sea or a lake"),
    };
    let tables = String::from_iter(walls.into_iter().flatten().chain(table));
    let what =
        "Put the first line below at the top of the scenario, in place of any `edges`, and any others at its end";
    Ok(format!("{what}:\n\nedges = \"{kind}\"{tables}\n\nCheck that against the real ground. {others}"))
}

/// The faces around a valley's lowest that pass a test and face its way.
pub fn mouth(site: &Site<'_>, foot: usize, passes: impl Fn(usize) -> bool) -> Vec<usize> {
    let (outline, floor) = (&site.outline, site.valley(foot, LEVEL_M, &passes));
    let way = outline.normal(&floor);
    let faces_it = |index: usize| outline[index].normal.dot(way) > FACES;
    let seed = outline.lowest(floor.into_iter().filter(|&index| faces_it(index))).unwrap_or(foot);
    let is_low = |index: usize| outline[index].bed_m < outline[foot].bed_m + HIGHEST_RIVER_M;
    outline.run_around(seed, |index| passes(index) && faces_it(index) && is_low(index))
}

/// The `slope` to write for a reach that ends at a face: its own, or else that from the highest inflow.
pub fn slope(site: &Site<'_>, foot: usize, reach: &Reach) -> String {
    let (post, cell_m) = (site.outline[foot], site.grid().cell_m());
    let far_m = |inlet: Inlet| cell_m * centre(inlet.cell()).distance(centre(post.cell)).max(1.0);
    let slopes = [Some(reach.slope), highest_inflow(site).map(|inlet| (inlet.bed_m - post.bed_m) / far_m(inlet))];
    words::slope(slopes.into_iter().flatten().find(|&slope| slope > FLAT).unwrap_or(LOWLAND))
}

/// Says that a `valley` took the slope of its reach. If its bed is uneven, it also says how far upstream that can matter.
pub fn assumed_slope(site: &Site<'_>, foot: usize, valley: &[usize], reach: &Reach) -> Result<String> {
    let (place, slope) = (site.place(foot), words::slope(reach.slope));
    let note = format!("the outlet at {place} has no `slope`, so it took its bed's: {slope}");
    Ok(match backwater_m(site, foot, valley, reach)?.filter(|_| !reach.is_plain) {
        None => note,
        Some(length_m) => format!(
            "{note}. That bed is uneven, so the depths up to about {:.0} m upstream are in doubt. State the `slope` if those matter",
            (length_m / 10.0).ceil() * 10.0
        ),
    })
}

/// How far upstream the outlet of a `valley` bends the river at the inflows' peaks, if there is a river and it falls.
pub fn backwater_m(site: &Site<'_>, foot: usize, valley: &[usize], reach: &Reach) -> Result<Option<f64>> {
    let (outline, scenario) = (&site.outline, site.scenario);
    let m3_s: f64 = scenario.inflows.iter().map(|inflow| inflow.m3_s.peak()).sum();
    if reach.slope <= FLAT || m3_s <= 0.0 {
        return Ok(None);
    }
    let manning = site.manning(outline[foot].cell)?;
    let carried_m3_s = |depth_m: f64| -> f64 {
        let face = |&at: &usize| {
            let width_m = site.grid().cell_m() * reach.downstream.dot(heading(outline[at].facing)).max(0.0);
            width_m * (outline[foot].bed_m + depth_m - outline[at].bed_m).max(0.0).powf(5.0 / 3.0)
        };
        valley.iter().map(face).sum::<f64>() * reach.slope.sqrt() / manning
    };
    let mut depths_m = (1..).map(|decimetres| 0.1 * f64::from(decimetres)).take_while(|&it| it < HIGHEST_RIVER_M);
    let depth_m = depths_m.find(|&it| carried_m3_s(it) >= m3_s).unwrap_or(HIGHEST_RIVER_M);
    Ok(Some(BACKWATER * depth_m / reach.slope))
}

/// The lowest cell of the inflow that enters highest.
pub fn highest_inflow(site: &Site<'_>) -> Option<Inlet> {
    let by_bed = |a: &&Inlet, b: &&Inlet| a.bed_m.total_cmp(&b.bed_m);
    site.inflows.iter().filter_map(|inlets| inlets.iter().min_by(by_bed)).max_by(by_bed).copied()
}

/// The faces and the table of the lowest way out, unless the scenario has one as low, or no water would run to it.
fn outlet(site: &Site<'_>) -> Result<Option<(Vec<usize>, String)>> {
    let (outline, inflow) = (&site.outline, highest_inflow(site));
    let entry: HashSet<usize> = site.touched_by(inflow.iter().map(Inlet::cell)).into_iter().collect();
    let is_spare = |index: usize| site.is_rest(index) && !entry.contains(&index);
    // Of equally low faces, the furthest from the inflow.
    let spare = || outline.all().filter(|&index| is_spare(index));
    let floor_m = outline.floor_m(spare());
    let far = |index: usize| inflow.map_or(0.0, |inlet| centre(inlet.cell()).distance(centre(outline[index].cell)));
    let lowest = spare().filter(|&index| outline[index].bed_m == floor_m);
    let Some(foot) = lowest.max_by(|&a, &b| far(a).total_cmp(&far(b))) else { return Ok(None) };
    let is_still = site.pool_m(foot)? > 0.0;
    let is_fed = match inflow {
        Some(inlet) => floor_m < inlet.bed_m + LEVEL_M,
        None => !is_still || !site.scenario.levels.is_empty(),
    };
    if !is_fed || site.lowest_open_m(|index| !site.is_rest(index)) <= floor_m + LEVEL_M {
        return Ok(None);
    }
    let faces = mouth(site, foot, is_spare);
    let own: HashSet<usize> = faces.iter().copied().collect();
    let foot = outline.lowest(faces.iter().copied()).unwrap_or(foot);
    let reach = site.reach(foot, |index| own.contains(&index))?;
    let mut table = format!("{TABLE}{}\nkind = \"free\"", words::stretch(site.grid(), outline, &faces));
    if reach.slope > FLAT || !reach.is_plain || is_still {
        table += &format!("\n{}", slope(site, foot, &reach));
    }
    Ok(Some((faces, table)))
}

/// The tables that close the touched faces, and the low ground on their sides of the terrain, unless they are too many.
fn walls(site: &Site<'_>, touched: &[usize], outlet: &[usize]) -> Option<Vec<String>> {
    let (outline, outlet): (_, HashSet<_>) = (&site.outline, outlet.iter().collect());
    let is_spare = |index: usize| site.is_rest(index) && !outlet.contains(&index);
    let runs = outline.runs(touched.iter().copied().filter(|&index| is_spare(index)));
    let mut faces = runs.concat();
    for foot in runs.iter().take(MOST_WALLS).filter_map(|run| outline.lowest(run.iter().copied())) {
        let is_beside = |index: usize| is_spare(index) && outline[index].side == outline[foot].side;
        faces.extend(site.valley(foot, HIGHEST_RIVER_M, is_beside));
    }
    // Walls that nearly meet are one.
    let padded = faces.into_iter().flat_map(|index| (-2..=2).map(move |by| outline.moved(index, by)));
    let runs = outline.runs(padded.filter(|&index| is_spare(index)));
    let border = |&index: &usize| outline[index].is_on_border.then_some(outline[index].facing);
    let on_one_border = |a: &usize, b: &usize| border(a).zip(border(b)).is_none_or(|(a, b)| a == b);
    let runs = Vec::from_iter(runs.iter().flat_map(|run| run.chunk_by(on_one_border)));
    let close = |run: &&[usize]| format!("{TABLE}{}\nkind = \"closed\"", words::stretch(site.grid(), outline, run));
    (runs.len() <= MOST_WALLS).then(|| runs.iter().map(close).collect())
}
