//! The cells that a level holds: the first that are seen from its edge.
//!
//! Where the terrain is clipped, some of them have nodata in front. They may be shore, land behind a dike, or a river's flank.

use ledgerline::Result;
use ledgerline_flood_io::{LevelBoundary, Scenario};

use super::outline::Outline;
use super::polders::{LEAST_SHORE, Shore};
use super::profile::Foot;
use super::ring::{Post, Tracer, side};
use super::walk::Works;
use super::{along, notes};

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
    let (level, works) = (&scenario.levels[index], Works::of(scenario, |_| false).without_culverts());
    let whole =
        Shore { scenario, outline, works: &works, level, peak_m: level.level_m.peak(), held: outline.shore(index) };
    let parts = parts(whole, &mut Tracer::new(&works.terrain))?;
    let (inland, sure): (Vec<_>, Vec<_>) = parts.iter().partition(|(_, is_in_doubt)| *is_in_doubt);
    let lowest = inland.iter().flat_map(|(part, _)| part.held).min_by(|a, b| a.bed_m.total_cmp(&b.bed_m));
    let sea = sure.iter().map(|(part, _)| part).max_by_key(|part| (part.low() / LEAST_SHORE, part.facing()));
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
            keys(sea),
            Vec::from_iter(parts.iter().map(|(part, _)| part).filter(|part| part.low() > 0).map(keys)).join("\n\n")
        )
    }))
}

/// Splits a shore into stretches that would each pass as a level, and says of each whether it may be inland.
fn parts<'a>(shore: Shore<'a>, beds: &mut Tracer<'_>) -> Result<Vec<(Shore<'a>, bool)>> {
    let doubts = shore.doubts(beds)?;
    if !doubts.contains(&true) {
        return Ok(vec![(shore, false)]);
    }
    let (mut rest, mut found) = (shore.held, Vec::new());
    for run in doubts.chunk_by(|a, b| a == b) {
        let held;
        (held, rest) = rest.split_at(run.len());
        let inner = parts(Shore { held, ..shore }, beds)?;
        found.extend(inner.into_iter().map(|(part, is_in_doubt)| (part, is_in_doubt || run[0])));
    }
    Ok(found)
}
