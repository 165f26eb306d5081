//! The cells that a level holds: the first that are seen from its edge.
//!
//! Where the terrain is clipped, some of them have nodata in front. They may be shore, land behind a dike, or a river's flank.

use ledgerline::Result;
use ledgerline_flood_io::{LevelBoundary, Scenario};

use super::outline::Outline;
use super::polders::{LEAST_SHORE, Shore};
use super::profile::Foot;
use super::ring::{Post, Tracer, side};
use super::{along, notes};

/// A stretch is a scrap beside one that is over this many times as long.
const SCRAP: usize = 8;

/// The faces of a level's cells, given what is seen from its edge.
pub fn of(scenario: &Scenario, level: &LevelBoundary, feet: &[Option<Foot>]) -> Result<Vec<Post>> {
    let (mut beds, facing) = (Tracer::new(&scenario.terrain), level.edge);
    let post = |&Foot { cell, bed_m, .. }: &Foot| {
        Ok(Post { cell, facing, side: side(&scenario.terrain, cell, facing, |cell| beds.bed(cell))?, bed_m })
    };
    feet[along(facing, level.cells)].iter().flatten().map(post).collect()
}

/// Why a level has to be limited or split: it holds ground where the outline may be no shore.
pub fn refusal(scenario: &Scenario, outline: &Outline<'_>, index: usize) -> Result<Option<String>> {
    let (level, held) = (&scenario.levels[index], outline.shore(index));
    let whole = Shore { scenario, outline, level, peak_m: level.level_m.peak(), held, first: 0, basins: &[] };
    let basins = whole.find_basins()?;
    let parts = parts(Shore { basins: &basins, ..whole });
    let sea = sea(&parts);
    let others = parts.iter().filter(|(part, _)| sea.is_some_and(|sea| sea.first != part.first));
    let faces = others.flat_map(|(part, is_in_doubt)| part.held.iter().map(move |post| (!is_in_doubt, post)));
    let lowest = faces.min_by(|a, b| a.0.cmp(&b.0).then(a.1.bed_m.total_cmp(&b.1.bed_m))).map(|(_, post)| post);
    Ok(lowest.zip(sea).map(|(lowest, sea)| {
        let grid = scenario.terrain.grid();
        let keys = |part: &Shore<'_>| notes::stretch(grid, level.edge, &part.places());
        let (x, y) = grid.centre(lowest.cell);
        format!(
            "[[level]] number {} would hold ground at x = {x:.0}, y = {y:.0}, where the outline faces {}, behind a \
             bank from the rest of its shore or along a river. If that is inland, give the level these keys:\n\n{}\n\nIf it is shore too, \
             split the level. Write one with the same `level_m` for each of these stretches that the water stands \
             against:\n\n{}",
            index + 1,
            notes::name(lowest.side),
            keys(&sea),
            Vec::from_iter(parts.iter().map(|(part, _)| part).filter(|part| part.low() > 0).map(keys)).join("\n\n")
        )
    }))
}

/// The part that is most likely the shore.
fn sea<'a>(parts: &[(Shore<'a>, bool)]) -> Option<Shore<'a>> {
    let sure = parts.iter().filter(|(_, is_in_doubt)| !is_in_doubt).map(|(part, _)| *part);
    let sure = sure.max_by_key(|part| (part.low() / LEAST_SHORE, part.facing()))?;
    // Shoals and pools on a rough outline put the open sea in doubt too, and leave only scraps.
    let facing: usize = parts.iter().map(|(part, _)| part.facing()).sum();
    let is_open_sea = |part: &Shore<'_>| 2 * part.facing() > facing && part.held.len() > SCRAP * sure.held.len();
    parts.iter().map(|(part, _)| *part).find(is_open_sea).or(Some(sure))
}

/// Splits a shore into stretches that would each pass as a level, and says of each whether it may be inland.
fn parts(shore: Shore<'_>) -> Vec<(Shore<'_>, bool)> {
    let doubts = shore.doubts();
    if !doubts.contains(&true) {
        return vec![(shore, false)];
    }
    let (mut at, mut found) = (0, Vec::new());
    for run in doubts.chunk_by(|a, b| a == b) {
        let inner = parts(Shore { held: &shore.held[at..][..run.len()], first: shore.first + at, ..shore });
        found.extend(inner.into_iter().map(|(part, is_in_doubt)| (part, is_in_doubt || run[0])));
        at += run.len();
    }
    found
}
