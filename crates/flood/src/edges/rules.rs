//! What a scenario has to say about its edges. Each refusal has the lines that settle it.

use ledgerline::Result;
use ledgerline_flood_io::{Beyond, Edges, Stretch};

use super::claims::Owner;
use super::compass::{centre, dot, heading, name};
use super::site::{HIGHEST_RIVER_M, LEVEL_M, Site};
use super::slopes::FLAT;
use super::words::{self, refusal};
use super::{advice, slivers};
use crate::inlets::Inlet;

/// Refuses a scenario that leaves in doubt where water may leave, or what lies beyond.
pub fn check(site: &Site<'_>) -> Result<()> {
    // A run that continues another has to keep its nodata.
    if site.scenario.continue_from.is_none() {
        slivers::check(site.scenario, &site.outline)?;
    }
    (0..site.scenario.levels.len()).try_for_each(|index| check_level(site, index))?;
    if site.has_sources() {
        check_rest(site)?;
        free_tables(site).try_for_each(|owner| check_still_water(site, owner))?;
        check_slope(site)?;
    }
    Ok(())
}

fn check_level(site: &Site<'_>, index: usize) -> Result<()> {
    let (level, owner, outline) = (&site.scenario.levels[index], Owner::Level(index), &site.outline);
    let Some(foot) = outline.lowest(site.faces(owner)) else { return Ok(()) };
    let (peak_m, floor_m) = (level.level_m.peak(), outline[foot].bed_m);
    // One that is constant may be meant as a free fall.
    if peak_m < floor_m - HIGHEST_RIVER_M && level.level_m.points().array_windows().any(|[a, b]| a.1 != b.1) {
        return Err(refusal(format!(
            "{owner} rises to {peak_m:.2} m, and the lowest ground along it is at {floor_m:.2} m. If it is a stage over \
             a gauge's zero, give that zero's height as `offset_m`"
        )));
    }
    let Stretch::Edge { edge, is_whole: true, .. } = level.stretch else { return Ok(()) };
    let outward = |at: usize| dot(centre(outline[at].cell), heading(edge));
    let front = site.faces(owner).map(outward).fold(f64::NEG_INFINITY, f64::max);
    let is_low = |at: &usize| outline[*at].bed_m < peak_m;
    let Some(behind) = outline.lowest(site.faces(owner).filter(|at| is_low(at) && outward(*at) < front)) else {
        return Ok(());
    };
    // The low ground that is nearest to the edge, as far as a bank on each side.
    let nearest = site.faces(owner).filter(is_low).max_by(|&a, &b| outward(a).total_cmp(&outward(b))).unwrap_or(behind);
    let runs = outline.runs(outline.all().filter(is_low));
    let mut shore = runs.into_iter().find(|run| run.contains(&nearest)).unwrap_or_default();
    for _ in 0..2 {
        shore.truncate(shore.iter().rposition(|&at| site.owners[at] == owner).map_or(0, |last| last + 1));
        shore.reverse();
    }
    Err(refusal(format!(
        "{owner} names the whole {} edge of a terrain that is clipped there, so it would hold ground such as that at {}, \
         which may be no shore. Name the shore by `from` and `to`, or by a `line`. For the low ground that is \
         nearest to that edge, write this in place of its `edge`:\n\n{}",
        name(edge),
        words::cell(site.grid(), outline[behind].cell),
        words::stretch(site.grid(), outline, &shore)
    )))
}

/// The faces that no table names must be closed, or else be free by choice, and out of every source's touch.
fn check_rest(site: &Site<'_>) -> Result<()> {
    let (scenario, outline) = (site.scenario, &site.outline);
    let rest = || outline.all().filter(|&index| site.is_rest(index));
    if scenario.edges == Edges::Closed || rest().next().is_none() {
        return Ok(());
    }
    let mut sources = Vec::new();
    for (number, inlets) in (1..).zip(&site.inflows) {
        sources.push((format!("[[inflow]] number {number}"), site.touched_by(inlets.iter().map(Inlet::cell))));
    }
    for (owner, level) in (0..).map(Owner::Level).zip(&scenario.levels) {
        let mut faces = site.touched_by(site.faces(owner).map(|index| outline[index].cell));
        // At the terrain's low end it is a sea, which covers all lower ground. Any other covers that on its own side.
        if let Some(foot) = outline.lowest(site.faces(owner)).map(|index| outline[index]) {
            let is_sea = outline.posts.iter().all(|post| post.bed_m > foot.bed_m - LEVEL_M);
            faces.extend(rest().filter(|&index| is_sea || outline[index].side == foot.side));
        }
        let peak_m = level.level_m.peak();
        faces.retain(|&index| outline[index].bed_m < peak_m);
        sources.push((owner.to_string(), faces));
    }
    sources.push(("the first water".to_owned(), site.wet(rest())?));
    sources.iter_mut().for_each(|(_, faces)| faces.retain(|&index| site.is_rest(index)));
    let unsaid = "a scenario with an inflow, a level or first water must say where water may leave";
    let why = match sources.iter().find_map(|(what, faces)| Some((what, outline.lowest(faces.iter().copied())?))) {
        _ if !scenario.edges_are_stated => unsaid.to_owned(),
        Some((what, index)) => format!(
            "{what} touches a free part of the outline at {}, and would run out there",
            words::cell(site.grid(), outline[index].cell)
        ),
        None => return Ok(()),
    };
    let touched = Vec::from_iter(sources.into_iter().flat_map(|(_, faces)| faces));
    Err(refusal(format!("{why}. {}", advice::edges(site, &touched)?)))
}

/// The free `[[boundary]]` tables that have no `slope`.
fn free_tables(site: &Site<'_>) -> impl Iterator<Item = Owner> {
    let tables = (0..site.scenario.boundaries.len()).map(Owner::Boundary);
    tables.filter(|owner| owner.beyond(site.scenario) == Some(&Beyond::Free))
}

/// Still water against such a table may be a lake, or a river that has yet to run.
fn check_still_water(site: &Site<'_>, owner: Owner) -> Result<()> {
    let (outline, is_own) = (&site.outline, |index: usize| site.owners[index] == owner);
    let lowest_m = site.lowest_open_m(|_| true);
    let is_fed = !site.inflows.is_empty() || !site.scenario.levels.is_empty();
    for run in outline.runs(site.wet(site.faces(owner))?) {
        let foot = outline.lowest(run.iter().copied()).expect("a run has a face");
        if !site.is_still(foot)? {
            continue;
        }
        // A river that starts as a pool at its lowest way out is still a river.
        let reach = site.reach(foot, is_own)?;
        if !is_fed || outline[foot].bed_m > lowest_m + LEVEL_M || site.is_flank(&run, reach.slope.max(FLAT)) {
            return Err(refusal(format!(
                "{owner} is free, and still water stands against it at {} from the start. If a river runs along it, \
                 close it. If it is a river's outlet, add this line to the table:\n\n{}\n\nIf it is a lake that \
                 stays, add these lines at the scenario's end instead:\n\n[[level]]\n{}\nlevel_m = {:.3}",
                words::cell(site.grid(), outline[foot].cell),
                advice::slope(site, foot, &reach),
                words::stretch(site.grid(), outline, &run),
                outline[foot].bed_m + site.first_depth_m(outline[foot].cell)?
            )));
        }
    }
    Ok(())
}

/// If the lowest ways out are all such tables, the bed of one of them has to show its slope.
fn check_slope(site: &Site<'_>) -> Result<()> {
    let (outline, low_m) = (&site.outline, site.lowest_open_m(|_| true) + LEVEL_M);
    let is_free = |at: usize| !site.is_rest(at) && site.owners[at].beyond(site.scenario) == Some(&Beyond::Free);
    if site.lowest_open_m(|index| !is_free(index)) <= low_m {
        return Ok(());
    }
    let mut doubts = Vec::new();
    for owner in free_tables(site) {
        let Some(foot) = outline.lowest(site.faces(owner).filter(|&at| outline[at].bed_m <= low_m)) else { continue };
        let reach = site.reach(foot, |index| site.owners[index] == owner)?;
        if reach.doubt.is_none() && reach.slope > FLAT {
            return Ok(());
        }
        doubts.extend(reach.doubt.map(|nearer| (owner, foot, reach, nearer)));
    }
    let Some((owner, foot, reach, nearer)) = doubts.first() else { return Ok(()) };
    Err(refusal(format!(
        "{owner} is the lowest way out, and the bed's slope towards {} is in doubt: it is {:.5} over the last {:.0} m, \
         and {nearer:.5} over the last half of that. Add the river's slope to the table, such as:\n\n{}",
        words::cell(site.grid(), outline[*foot].cell),
        reach.slope,
        reach.length_m,
        advice::slope(site, *foot, reach)
    )))
}
