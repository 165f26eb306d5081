//! Where a free outline is a wall, since the ground rises towards it.

use ledgerline::Result;
use ledgerline_flood_io::{Cell, Edge};

use super::compass::{ALL, centre, heading, is_row, opposite};
use super::site::{LEVEL_M, Site, VALLEY_M};
use super::slopes::{FITTED_CELLS, FLAT, fitted, median_rise};

/// The outline goes round a notch in at most so many faces.
const NOTCH_FACES: isize = 3 * FITTED_CELLS as isize;

/// For each face, whether it is such a wall. Only those that no table names can be.
pub fn walls(site: &Site<'_>) -> Result<Vec<bool>> {
    let outline = &site.outline;
    // The terrain's low end is within a valley's height of its lowest place, and under all of the opposite side.
    let floors_m = ALL.map(|side| outline.floor_m(outline.all().filter(|&at| outline[at].side == side)));
    let low_end_m = ALL.map(|side| floors_m[opposite(side) as usize].min(outline.floor_m(outline.all()) + VALLEY_M));
    let is_high = |at: usize| site.is_rest(at) && outline[at].bed_m >= low_end_m[outline[at].side as usize];
    let is_rising = |at: usize| Ok(is_high(at) && rises(site, outline[at].cell, outline[at].facing)?);
    let rising = outline.all().map(is_rising).collect::<Result<Vec<_>>>()?;
    // If the ground falls along a notch and on past its head, what ran into it would come back in there.
    let is_wall = |at: usize| match head_of_notch(site, at).filter(|&head| rising[head] && !rising[at]) {
        Some(head) => Ok(site.is_rest(at) && rises(site, outline[at].cell, outline[head].facing)?),
        None => Ok(rising[at]),
    };
    outline.all().map(is_wall).collect()
}

/// Whether the ground rises to a cell, on the way towards an edge.
fn rises(site: &Site<'_>, cell: Cell, way: Edge) -> Result<bool> {
    let beds_m = site.beds.inward(cell, way, 2 * FITTED_CELLS)?;
    let (own_m, (near_m, far_m)) = (beds_m[0], beds_m.split_at(FITTED_CELLS.min(beds_m.len())));
    let falls_inward = |rise_m: f64| rise_m / site.grid().cell_m() < -FLAT;
    let rises = match near_m.iter().position(|&bed_m| bed_m >= own_m + LEVEL_M) {
        None => falls_inward(fitted(near_m)),
        // A gully behind a ridge has to drain. But a bank is no ridge if the ground falls alike before it and beyond it.
        Some(bank) => {
            let is_lower = |bed_m: &&f64| **bed_m < own_m;
            let mostly_falls = |part_m: &[f64]| 2 * part_m[1..].iter().filter(is_lower).count() >= part_m.len();
            mostly_falls(&near_m[..bank]) && far_m.iter().all(|it| is_lower(&it)) && falls_inward(median_rise(&beds_m))
        }
    };
    // Rain runs down every valley, so a pool or an embankment at the end of one must not pass for a rise.
    let is_valley = site.scenario.has_rain() && (fitted(far_m) > 0.0 || far_m.iter().any(|&bed_m| bed_m > own_m));
    Ok(rises && !is_valley)
}

/// The face half way round a small notch in the outline, if a face looks across one.
fn head_of_notch(site: &Site<'_>, index: usize) -> Option<usize> {
    let (outline, own) = (&site.outline, site.outline[index]);
    let is_across = |by: &isize| {
        let other = outline[outline.moved(index, *by)];
        let (apart, ahead) = (centre(other.cell) - centre(own.cell), heading(own.facing));
        other.facing == opposite(own.facing) && apart.perp_dot(ahead) == 0.0 && apart.dot(ahead) > 0.0
    };
    let around = (1..=NOTCH_FACES).filter(|_| !own.is_on_border).flat_map(|by| [by, -by]).find(is_across)?;
    Some(outline.moved(index, around / 2)).filter(|&head| is_row(outline[head].facing) != is_row(own.facing))
}
