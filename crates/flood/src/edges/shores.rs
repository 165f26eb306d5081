//! The cells that a level holds: the first that are seen from its edge.
//!
//! Where the terrain is clipped, some of them are on its flanks. That may be shore, or land behind a dike.

use std::collections::HashSet;

use ledgerline::Result;
use ledgerline_flood_io::{LevelBoundary, Scenario};

use super::outline::Outline;
use super::profile::Foot;
use super::ring::{Post, Tracer, side};
use super::walk::{Walk, Works};
use super::{LEVEL_M, along, is_held, notes, place, seas};

/// A shorter stretch that faces a level's edge may be a step in a ragged flank, and shorter low ground is a cove
/// or a pit.
const LEAST_SHORE: usize = 9;

/// The faces of a level's cells, given what is seen from its edge.
pub fn of(scenario: &Scenario, level: &LevelBoundary, feet: &[Option<Foot>]) -> Result<Vec<Post>> {
    let (mut beds, facing) = (Tracer::new(&scenario.terrain), level.edge);
    let post = |&Foot { cell, bed_m, .. }: &Foot| {
        Ok(Post { cell, facing, side: side(&scenario.terrain, cell, facing, |cell| beds.bed(cell))?, bed_m })
    };
    feet[along(facing, level.cells)].iter().flatten().map(post).collect()
}

/// Why a level has to be limited: it holds low ground on a flank, behind a bank that its peak does not well cover.
pub fn refusal(scenario: &Scenario, outline: &Outline<'_>, index: usize) -> Result<Option<String>> {
    let (level, held) = (&scenario.levels[index], outline.shore(index));
    let faces_it = HashSet::<usize>::from_iter(
        held.iter().filter(|it| it.side == level.edge).map(|it| place(level.edge, it.cell)),
    );
    let is_shore = |post: &&Post| {
        let at = place(level.edge, post.cell);
        let mut starts = at.saturating_sub(LEAST_SHORE - 1)..=at;
        post.side == level.edge && starts.any(|start| (start..start + LEAST_SHORE).all(|at| faces_it.contains(&at)))
    };
    let is_in_doubt = |post: &&Post| {
        post.side != level.edge
            && post.bed_m < level.level_m.peak()
            && outline.is_foot_of(post.side, post.cell)
            && !is_held(scenario, post.side, post.cell)
    };
    let (shore, mut flanks) =
        (Vec::from_iter(held.iter().filter(is_shore)), Vec::from_iter(held.iter().filter(is_in_doubt)));
    let Some(lowest) = shore.iter().min_by(|a, b| a.bed_m.total_cmp(&b.bed_m)).filter(|_| !flanks.is_empty()) else {
        return Ok(None);
    };
    flanks.sort_by(|a, b| a.bed_m.total_cmp(&b.bed_m));
    let low_m = level.level_m.points().iter().map(|point| point.1).fold(f64::INFINITY, f64::min);
    let works = Works::of(scenario, |_| false).without_culverts();
    let diked = parted(&works, (&shore, lowest), &flanks, low_m.max(level.level_m.peak() - LEVEL_M))?;
    Ok(diked.first().map(|flank| {
        let (grid, middle) = (scenario.terrain.grid(), place(level.edge, lowest.cell));
        let (ends, all) = (|| diked.iter().map(|post| place(level.edge, post.cell)), along(level.edge, level.cells));
        let inland = ends().filter(|&at| at < middle).max().map_or(all.start, |at| at + 1)
            ..ends().filter(|&at| at > middle).min().unwrap_or(all.end);
        let beside = || diked.iter().filter(|it| it.side == flank.side).map(|post| place(flank.side, post.cell));
        let beside = beside().min().unwrap_or(0)..beside().max().unwrap_or(0) + 1;
        let (x, y) = grid.centre(flank.cell);
        format!(
            "[[level]] number {} would hold low ground at x = {x:.0}, y = {y:.0}, where the outline faces {}, behind a \
             bank from the rest of its shore. If that is inland, give the level these keys:\n\n{}\n\nIf it is shore too, add \
             a [[level]] with the same `level_m` and these:\n\n{}",
            index + 1,
            notes::name(flank.side),
            notes::stretch(grid, level.edge, &inland),
            notes::stretch(grid, flank.side, &beside)
        )
    }))
}

/// Those of some flanks, the lowest first, whose low ground a bank over a height parts from a shore and its lowest face.
fn parted<'a>(
    works: &Works,
    (shore, lowest): (&[&Post], &Post),
    flanks: &[&'a Post],
    over_m: f64,
) -> Result<Vec<&'a Post>> {
    let mut sea = shore.iter().map(|post| (post.cell.row, post.cell.col)).collect();
    let (mut beds, mut inland, mut parted) = (Tracer::new(&works.terrain), Vec::<Walk>::new(), Vec::new());
    for &flank in flanks {
        let is_known = |inland: &[Walk]| inland.iter().any(|walk| walk.has_taken(flank.cell));
        if !is_known(&inland) {
            // What joins the sea under one height does so under a greater.
            let found =
                seas::inland(works, &mut beds, &mut sea, (flank.cell, over_m.max(flank.bed_m + LEVEL_M)), lowest.cell)?;
            inland.extend(found.filter(|(_, area)| area.longest() >= LEAST_SHORE).map(|(walk, _)| walk));
        }
        parted.extend(is_known(&inland).then_some(flank));
    }
    Ok(parted)
}
