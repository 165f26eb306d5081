//! The cells that a level holds: the first that are seen from its edge, and those behind islands.
//!
//! Where the terrain is clipped, some of them are on its flanks. That may be shore, or land behind a dike.

use std::collections::{BTreeMap, HashSet};

use ledgerline::Result;
use ledgerline_flood_io::{LevelBoundary, Scenario};

use super::outline::Outline;
use super::profile::{extents, inward};
use super::ring::{Post, Tracer};
use super::walk::Works;
use super::{LEVEL_M, along, is_held, notes, place, seas};

/// A shorter stretch that faces a level's edge may be a step in a ragged flank, and shorter low ground is a cove
/// or a pit.
const LEAST_SHORE: usize = 9;

/// The faces of a level's cells, given the outline of each piece of terrain.
pub fn of(scenario: &Scenario, level: &LevelBoundary, rings: &[Vec<Post>]) -> Vec<Post> {
    let (grid, edge) = (scenario.terrain.grid(), level.edge);
    // At each place, the first face of each piece that is there, with that piece's number.
    let mut lines = vec![Vec::new(); extents(grid, edge).0];
    let mut spans = Vec::new();
    for (piece, ring) in rings.iter().enumerate() {
        let mut firsts = BTreeMap::<usize, &Post>::new();
        for post in ring.iter().filter(|post| post.facing == edge) {
            let first = firsts.entry(place(edge, post.cell)).or_insert(post);
            *first = std::cmp::min_by_key(*first, post, |it| inward(grid, edge, it.cell));
        }
        spans.push(firsts.keys().next().map_or(0..0, |&start| start..start + firsts.len()));
        firsts.into_iter().for_each(|(at, post)| lines[at].push((piece, *post)));
    }
    // An island lies off a piece that reaches further each way, or as far as the raster does.
    let lies_off = |island: usize, land: usize| {
        let (island, land) = (&spans[island], &spans[land]);
        island != land
            && (land.start < island.start || land.start == 0)
            && (island.end < land.end || land.end == lines.len())
    };
    let held = |line: &Vec<(usize, Post)>| {
        let is_seen = |(land, post): &&(usize, Post)| {
            let mut before = line.iter().filter(|(_, it)| inward(grid, edge, it.cell) < inward(grid, edge, post.cell));
            before.all(|(island, _)| lies_off(*island, *land))
        };
        Vec::from_iter(line.iter().filter(is_seen).map(|(_, post)| *post))
    };
    lines[along(edge, level.cells)].iter().flat_map(held).collect()
}

/// Why a level has to be limited: it holds low ground on a flank, which a bank parts from its shore.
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
    // What joins the sea under one height does so under a greater.
    flanks.sort_by(|a, b| a.bed_m.total_cmp(&b.bed_m));
    let low_m = level.level_m.points().iter().map(|point| point.1).fold(f64::INFINITY, f64::min);
    let works = Works::of(scenario, |_| false).without_culverts();
    let (mut beds, mut sea) =
        (Tracer::new(&works.terrain), shore.iter().map(|it| (it.cell.row, it.cell.col)).collect());
    for flank in &flanks {
        let top_m = low_m.max(flank.bed_m + LEVEL_M);
        if seas::inland(&works, &mut beds, &mut sea, (flank.cell, top_m), lowest.cell)?
            .is_none_or(|(_, area)| area.longest() < LEAST_SHORE)
        {
            continue;
        }
        let stretch = |edge, posts: &mut dyn Iterator<Item = &&Post>| {
            let places = Vec::from_iter(posts.map(|post| place(edge, post.cell)));
            let (first, last) = (places.iter().min().unwrap_or(&0), places.iter().max().unwrap_or(&0));
            notes::stretch(scenario.terrain.grid(), edge, &(*first..last + 1))
        };
        let (x, y) = scenario.terrain.grid().centre(flank.cell);
        return Ok(Some(format!(
            "[[level]] number {} would hold low ground at x = {x:.0}, y = {y:.0}, where the outline faces {}, behind a \
             bank from the rest of its shore. If that is inland, give the level these keys:\n\n{}\n\nIf it is shore too, add \
             a [[level]] with the same `level_m` and these:\n\n{}",
            index + 1,
            notes::name(flank.side),
            stretch(level.edge, &mut shore.iter()),
            stretch(flank.side, &mut flanks.iter().filter(|it| it.side == flank.side))
        )));
    }
    Ok(None)
}
