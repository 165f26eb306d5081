//! Where the terrain drains: the outline's lowest valley, and each other one that leads down to it.

use std::ops::Range;

use ledgerline::Result;
use ledgerline_flood_io::{Cell, Edge, Scenario};
use serde::{Deserialize, Serialize};

use super::banks::falls_past_one;
use super::buildings::Building;
use super::outline::{Outline, crest_m};
use super::profile::Foot;
use super::ring::{Tracer, beyond};
use super::valley::{self, Course};
use super::walk::{Walk, apart};
use super::{ALL, LEVEL_M, REACH_M, opposite, place};

/// An outlet is lower than its valley's head by more than this.
const FALL_M: f64 = 0.02;
/// Its valley ends at ground this far above its floor, in a scenario with no inflow and in one with any.
const VALLEY_M: [f64; 2] = [2.0, 5.0];
/// A hollow that is shorter than this is a pit, and no valley.
const LEAST_CELLS: f64 = 32.0;
/// Unless its floor rises by this much.
const DEEP_M: f64 = 3.0;
/// The pool behind a sill takes at most this share of the way to the head. A longer one lies in a valley that runs
/// inward, and its head is a bank across that.
const MOST_POOL: f64 = 2.0 / 3.0;
/// Unless the middle of its water is within this share of its length, so that its floor does not fall inward, and no
/// ground as low lies close behind it.
const MOST_MIDDLE: f64 = 0.55;
/// A valley is followed until its floor has risen this much, or fallen twice as much.
const RISE_M: f64 = 1.0;

/// A bed that rises there is a sill or the end of a pool, and no hillside.
#[derive(Serialize, Deserialize)]
pub struct Outlet {
    /// The number of its edge.
    pub edge: usize,
    /// Its places along that.
    pub places: Range<usize>,
    /// Its valley would hold a pond up to this level at least, if that is known.
    pub brim_m: Option<f64>,
    /// The fall to it from its valley's head, over their distance.
    slope: f64,
    /// Its valley's course, if that slants.
    course: Option<Course>,
}

impl Outlet {
    /// Whether it has any of some places on the edge that has a number.
    pub fn overlaps(&self, edge: usize, places: &Range<usize>) -> bool {
        self.edge == edge && self.places.start < places.end && places.start < self.places.end
    }

    /// The slope on which uniform flow has the speed that leaves one of its faces, given the bed's own there if that is sure.
    pub fn slope(&self, own: Option<f64>) -> f64 {
        match self.course {
            // A share `cos` of the river's speed crosses the edge, and its slope is that share of the fall.
            Some(Course { fall, cos }) => fall.map_or(self.slope, |fall| fall * cos) * cos * cos,
            None => own.unwrap_or(self.slope),
        }
    }
}

/// All of a terrain's. Where two overlap, the first counts.
pub fn of(scenario: &Scenario, outline: &Outline<'_>, buildings: &[Building]) -> Result<Vec<Outlet>> {
    let (terrain, mut beds, mut outlets) = (&scenario.terrain, Tracer::new(&scenario.terrain), Vec::new());
    let least_m = outline.all().map(|(_, foot)| crest_m(foot)).fold(f64::INFINITY, f64::min);
    let valley_m = VALLEY_M[usize::from(!scenario.inflows.is_empty())];
    for edge in ALL {
        let is_clear = |foot: &&Foot| {
            beyond(terrain, foot.cell, edge)
                .is_none_or(|nodata| !buildings.iter().any(|it| it.is_sure && it.area.has(nodata)))
        };
        let outlet = |foot: &Foot, within: Range<usize>, (head, head_m): (Cell, f64), brim_m| -> Result<Outlet> {
            let is_own = |it: &Foot| it.floor_m <= foot.floor_m + valley_m && within.contains(&place(edge, it.cell));
            Ok(Outlet {
                edge: edge as usize,
                places: outline.around(edge, foot, is_own),
                brim_m,
                slope: (head_m - foot.floor_m) / (apart(foot.cell, head).max(1.0) * terrain.grid().cell_m()),
                course: valley::course(terrain, edge, foot.cell)?,
            })
        };
        // The lowest needs no banks, if the terrain as a whole falls towards it.
        let feet = || outline.feet(edge).iter().flatten().filter(is_clear);
        let lowest = feet().min_by(|a, b| crest_m(a).total_cmp(&crest_m(b))).zip(outline.lowest(opposite(edge)));
        let lowest = lowest.filter(|(foot, far)| crest_m(foot) < (least_m + LEVEL_M).min(far.floor_m - FALL_M));
        for foot in feet().filter(|foot| lowest.is_none_or(|(lowest, _)| lowest.cell != foot.cell)) {
            if let Some((within, bank_m)) = banks(outline.feet(edge), place(edge, foot.cell))
                && !falls_past_one(&mut beds, foot.cell, edge)?
                && let Some(head) = head(outline, &mut beds, (edge, foot), &within, bank_m)?
            {
                outlets.push(outlet(foot, within, head, Some(head.1))?);
            }
        }
        if let Some((foot, far)) = lowest {
            outlets.push(outlet(foot, 0..usize::MAX, (far.cell, far.floor_m), None)?);
        }
    }
    Ok(outlets)
}

/// The places between the divides on each side of a valley's lowest place, and the height of the lower divide.
fn banks(feet: &[Option<Foot>], lowest: usize) -> Option<(Range<usize>, f64)> {
    let height = |at: usize| Some((crest_m(feet.get(at)?.as_ref()?), at));
    let own = height(lowest)?;
    let divide = |places: &mut dyn Iterator<Item = usize>| {
        let higher = places.map_while(|at| height(at).filter(|&other| other > own));
        higher.reduce(|top, next| if next.0 > top.0 { next } else { top }).filter(|top| top.0 > own.0 + LEVEL_M)
    };
    (height(lowest.checked_sub(1)?)? > own && height(lowest + 1)? > own).then_some(())?;
    let (before, after) = (divide(&mut (0..lowest).rev())?, divide(&mut (lowest + 1..))?);
    Some((before.1 + 1..after.1, before.0.min(after.0)))
}

/// A cell far up a valley, and its bed, if a pond at the valley's foot would reach it before it spilt another way.
fn head(
    outline: &Outline<'_>,
    beds: &mut Tracer<'_>,
    (edge, foot): (Edge, &Foot),
    within: &Range<usize>,
    bank_m: f64,
) -> Result<Option<(Cell, f64)>> {
    // The steps of a slanting outline are seen from the next edge.
    let is_own = |cell: Cell| {
        let abreast = outline.feet(edge)[place(edge, cell)];
        within.contains(&place(edge, cell)) && abreast.is_some_and(|it| apart(it.cell, cell) < 0.5 * LEAST_CELLS)
    };
    let (mut walk, mut level_m, mut head) = (Walk::from(foot.cell, foot.bed_m), crest_m(foot) + FALL_M, None);
    // The pool's length, the sum of its depths, and that of each times its distance.
    let (mut pool_cells, mut depths_m, mut moment) = (0.0_f64, 0.0, 0.0);
    // A head at the end of a long pool may be on a bank, so the pond goes on rising to see what is behind it.
    let (mut may_be_a_bank, mut is_found) = (false, false);
    while let Some((cell, bed_m)) = walk.take().filter(|(_, bed_m)| *bed_m < bank_m - LEVEL_M) {
        let cells = apart(cell, foot.cell);
        if bed_m < crest_m(foot) {
            let is_behind = (MOST_POOL * pool_cells..pool_cells / MOST_POOL).contains(&cells);
            if may_be_a_bank && is_behind && level_m > crest_m(foot) + LEVEL_M {
                return Ok(None);
            }
            if is_found {
                break;
            }
            let depth_m = crest_m(foot) - bed_m;
            (pool_cells, depths_m, moment) = (pool_cells.max(cells), depths_m + depth_m, moment + depth_m * cells);
        }
        if bed_m >= level_m && !is_found {
            level_m = bed_m;
            let is_far = cells >= LEAST_CELLS || bed_m > crest_m(foot) + DEEP_M;
            let is_long = pool_cells > MOST_POOL * cells;
            if is_far && (!is_long || moment <= MOST_MIDDLE * pool_cells * depths_m) {
                (head, may_be_a_bank, is_found) = (Some((cell, bed_m)), is_long, bed_m > crest_m(foot) + RISE_M);
            }
        }
        let is_elsewhere = !is_own(cell) && outline.may_leave(cell);
        if bed_m < foot.floor_m - if is_elsewhere { 0.0 } else { 2.0 * RISE_M } {
            // A bump in a valley that runs the other way is no head.
            return Ok(head.filter(|(_, head_m)| *head_m > crest_m(foot) + LEVEL_M));
        }
        if is_elsewhere || is_found && (!may_be_a_bank || bed_m > crest_m(foot) + REACH_M) {
            break;
        }
        walk.offer_beds(beds, cell)?;
    }
    Ok(head)
}
