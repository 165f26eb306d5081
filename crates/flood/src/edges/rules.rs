//! What a scenario has to say about its edges. Each refusal has the lines that settle it.

use ledgerline::Result;
use ledgerline_flood_io::{Beyond, Cell, Depths, Edges, Initial, Stretch};

use super::claims::Owner;
use super::compass::{centre, heading, name};
use super::site::{HIGHEST_RIVER_M, LEVEL_M, Site, VALLEY_M};
use super::slopes::{FLAT, Reach};
use super::words::{self, refusal};
use super::{advice, shores, slivers};
use crate::inlets::Inlet;

/// An outlet that bends no more than this share of its river is remote, as a modeller puts one whose law is not known.
const REMOTE: f64 = 0.1;

/// Refuses a scenario that leaves in doubt where water may leave, or what lies beyond. It returns notes for the summary.
pub fn check(site: &Site<'_>) -> Result<Vec<String>> {
    let mut notes = Vec::new();
    slivers::check(site)?;
    (0..site.scenario.levels.len()).try_for_each(|index| check_level(site, index))?;
    // A kept state has its water, and can't take other cells.
    if site.scenario.continue_from.is_none() {
        notes.extend(check_first_level(site)?);
        (0..site.scenario.levels.len()).try_for_each(|index| check_thin_walls(site, index))?;
    }
    check_rest(site)?;
    if site.has_sources() && !site.has_lake() {
        let may_stir = site.scenario.has_rain() || !matches!(site.scenario.initial, Initial::Level(_));
        site.free_tables().filter(|_| may_stir).try_for_each(|owner| check_still_water(site, owner))?;
        check_slope(site)?;
    }
    Ok(notes)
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
    let Stretch::Edge { edge, cells, is_whole } = level.stretch else { return Ok(()) };
    let outward = |at: usize| centre(outline[at].cell).dot(heading(edge));
    let front = site.faces(owner).map(outward).fold(f64::NEG_INFINITY, f64::max);
    let is_low = |at: &usize| outline[*at].bed_m < peak_m;
    let set_back = site.faces(owner).filter(|at| is_whole && is_low(at) && outward(*at) < front);
    let Some(behind) = outline.lowest(set_back) else { return shores::check(site, index, edge, cells) };
    // The low ground that is nearest to the edge, as far as it faces that way.
    let is_shore = |at: usize| is_low(&at) && outline[at].side == edge;
    let nearest = site.faces(owner).filter(|&at| is_shore(at)).max_by(|&a, &b| outward(a).total_cmp(&outward(b)));
    let shore = outline.run_around(nearest.unwrap_or(behind), is_shore);
    Err(refusal(format!(
        "{owner} names the whole {} edge of a terrain that is clipped there, so it would hold ground such as that at {}, \
         which may be no shore. Name the shore by `from` and `to`, or by a `line`. For the low ground that is \
         nearest to that edge, write this in place of its `edge`:\n\n{}",
        name(edge),
        site.place(behind),
        words::stretch(site.grid(), outline, &shore)
    )))
}

/// A first level beside a `[[level]]` may be meant for the sea alone, or for the land behind its dikes too.
/// A tidal basin behind a flap is wet all over at any tide, so that is filled, and a note says so.
fn check_first_level(site: &Site<'_>) -> Result<Option<String>> {
    let (scenario, held) = (site.scenario, site.held());
    let (&Initial::Level(level_m), None, false) = (&scenario.initial, scenario.initial_fills, held.is_empty()) else {
        return Ok(None);
    };
    let [apart, basin] = scenario.hollows_apart(level_m, &held)?.map(|hollow| {
        let Depths { deepest, depth_m, .. } = hollow?;
        Some(format!("{depth_m:.2} m deep at {}", words::point(site.grid(), centre(deepest))))
    });
    if let Some(hollow) = apart {
        return Err(refusal(format!(
            "`initial_level_m` would fill ground that is not joined to any [[level]], such as a polder behind a dike: {hollow}. \
             Put one of these lines at the top of the scenario. The first leaves all such ground dry, and the second \
             fills it:\n\ninitial_fills = \"joined\"\ninitial_fills = \"all\""
        )));
    }
    Ok(basin.map(|hollow| {
        format!(
            "`initial_level_m` also filled a basin behind a culvert's flap, which no ebb can empty: {hollow}. \
             `initial_fills = \"joined\"` leaves that dry"
        )
    }))
}

/// Sub-grid cells must let a level's water go where the pixels would.
fn check_thin_walls(site: &Site<'_>, index: usize) -> Result<()> {
    let (Some(subgrid), owner) = (&site.scenario.subgrid, Owner::Level(index)) else { return Ok(()) };
    let held = Vec::from_iter(site.faces(owner).map(|at| site.outline[at].cell));
    let Some(pixel) = site.scenario.missed_by(site.scenario.levels[index].level_m.peak(), &held)? else {
        return Ok(());
    };
    Err(refusal(format!(
        "{owner} would be kept from the ground at {}, since the way there is too narrow to have cells of its own. Give \
         the terrain a smaller `cell_m`",
        words::point(subgrid.pixels.grid(), centre(pixel))
    )))
}

/// The faces that no table names must be closed, or else be free by choice, and out of every source's touch.
fn check_rest(site: &Site<'_>) -> Result<()> {
    let (scenario, outline) = (site.scenario, &site.outline);
    let rest = || outline.all().filter(|&index| site.is_rest(index));
    if !site.has_sources() || scenario.edges == Edges::Closed || rest().next().is_none() {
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
    let touches = "touches a free part of the outline at";
    let why = match sources.iter().find_map(|(what, faces)| Some((what, outline.lowest(faces.iter().copied())?))) {
        _ if !scenario.edges_are_stated => unsaid.to_owned(),
        Some((what, at)) => format!("{what} {touches} {}, and would run out there", site.place(at)),
        None => return Ok(()),
    };
    let touched = Vec::from_iter(sources.into_iter().flat_map(|(_, faces)| faces));
    Err(refusal(format!("{why}. {}", advice::edges(site, &touched)?)))
}

/// Still water against such a table stays until a current draws it down. That is right for a river that has yet to run,
/// but rain or rounded depths would start a current in a lake too.
fn check_still_water(site: &Site<'_>, owner: Owner) -> Result<()> {
    let (outline, is_own) = (&site.outline, |index: usize| site.owners[index] == owner);
    let [own_m, others_m] = [true, false].map(|own| site.lowest_open_m(|index| is_own(index) == own));
    let is_river = !site.inflows.is_empty() && (!site.scenario.has_rain() || others_m.is_infinite());
    for run in outline.runs(site.wet(site.faces(owner))?) {
        let foot = outline.lowest(run.iter().copied()).expect("a run has a face");
        if site.pool_m(foot)? > 0.0 && (!is_river || outline[foot].bed_m > own_m.min(others_m) + LEVEL_M) {
            return Err(refusal(format!(
                "{owner} is free, and still water stands against it at {} from the start. If it is a river's outlet, \
                 add this line to the table:\n\n{}\n\nIf it is a lake that stays, add these lines at the scenario's \
                 end instead:\n\n[[level]]\n{}\nlevel_m = {:.3}",
                site.place(foot),
                advice::slope(site, foot, &site.reach(foot, is_own)?),
                words::stretch(site.grid(), outline, &run),
                outline[foot].bed_m + site.first_depth_m(outline[foot].cell)?
            )));
        }
    }
    Ok(())
}

/// What lies beyond the terrain sets the depth at a river's outlet, so that needs a `slope` unless the bed leaves no doubt,
/// or the outlet is remote. The outlet is the lowest way out. Of several free ones that are as low, any will do.
fn check_slope(site: &Site<'_>) -> Result<()> {
    let (outline, low_m) = (&site.outline, site.lowest_open_m(|_| true) + LEVEL_M);
    let is_free = |at: usize| site.owners[at].beyond(site.scenario) == Some(&Beyond::Free);
    if site.lowest_open_m(|index| !is_free(index)) <= low_m {
        return Ok(());
    }
    let (mut doubts, source_m) = (Vec::new(), advice::highest_inflow(site).map_or(f64::NAN, |inlet| inlet.bed_m));
    for owner in site.free_stretches() {
        let is_own = |at: usize| site.stretch_of(at) == owner;
        let Some(foot) = outline.lowest(outline.all().filter(|&at| is_own(at) && outline[at].bed_m <= low_m)) else {
            continue;
        };
        let (reach, fall_m) = (site.reach(foot, is_own)?, source_m - outline[foot].bed_m);
        let is_shown =
            reach.is_plain || reach.is_steady && is_remote(site, foot, &site.valley(foot, VALLEY_M, is_own), &reach)?;
        // A stretch that no table names is an outlet only if a river runs down to it.
        let is_outlet = !site.is_rest(foot) || fall_m > 0.0 && reach.slope > FLAT;
        if is_shown && reach.slope > FLAT {
            return Ok(());
        }
        doubts.extend((is_outlet && !is_shown).then_some((owner, foot, reach)));
    }
    let Some((owner, foot, reach)) = doubts.first() else { return Ok(()) };
    let (what, fix) = match owner {
        Owner::Rest(_) => {
            let faces = advice::mouth(site, *foot, |at| site.is_rest(at));
            let stretch = words::stretch(site.grid(), outline, &faces);
            (
                "The free outline".to_owned(),
                format!("Add a table like this:\n\n[[boundary]]\n{stretch}\nkind = \"free\"\n"),
            )
        }
        _ => (owner.to_string(), "Add it to the table, such as:\n\n".to_owned()),
    };
    Err(refusal(format!(
        "{what} is the lowest way out, and the river's slope beyond {} is in doubt, as its bed is uneven over the last \
         {:.0} m. That slope sets the depth there. {fix}{}",
        site.place(*foot),
        reach.length_m,
        advice::slope(site, *foot, reach)
    )))
}

/// Whether the water that an outlet backs up is a small part of its river, and reaches no gauge.
fn is_remote(site: &Site<'_>, foot: usize, valley: &[usize], reach: &Reach) -> Result<bool> {
    let Some(backwater_m) = advice::backwater_m(site, foot, valley, reach)? else { return Ok(false) };
    let far_m = |cell: Cell| site.grid().cell_m() * centre(cell).distance(centre(site.outline[foot].cell));
    let is_long = advice::highest_inflow(site).is_some_and(|inlet| backwater_m <= REMOTE * far_m(inlet.cell()));
    Ok(is_long && site.scenario.gauges.iter().all(|gauge| far_m(gauge.cell) > backwater_m))
}
