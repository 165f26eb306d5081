//! Slivers of nodata that cut through the terrain, such as the seam between two survey tiles.
//!
//! One would dam a river, or drain it, and nobody would look for it on a map.

use ledgerline::Result;
use ledgerline_flood_io::Scenario;

use super::compass::{opposite, step};
use super::outline::Outline;
use super::words::{self, refusal};

/// A sliver is at most so many cells wide.
const WIDEST: isize = 2;
/// One that parts two pieces of terrain has at least so many faces on each side, unless the raster is narrower.
const LEAST_BETWEEN_PIECES: usize = 8;
/// One that ends inside the terrain has at least so many. A shorter one is a notch in the outline.
const LEAST_IN_A_PIECE: usize = 32;

/// Refuses a terrain that has one. What a `domain` leaves out is meant, however narrow it is.
pub fn check(scenario: &Scenario, outline: &Outline) -> Result<()> {
    let grid = scenario.terrain.grid();
    let across = |index: usize| {
        let post = outline[index];
        (1..=WIDEST).find_map(|width| outline.find(step(post.cell, post.facing, width + 1), opposite(post.facing)))
    };
    let mut is_seen = vec![false; outline.posts.len()];
    for index in outline.all().filter(|&index| !outline[index].is_on_border) {
        let Some(other) = across(index).filter(|_| !is_seen[index]) else { continue };
        let ring = outline[other].ring;
        let is_beside = |index: usize| across(index).is_some_and(|other| outline[other].ring == ring);
        let mut run = outline.run_around(index, is_beside);
        run.retain(|&index| is_beside(index));
        run.iter().for_each(|&index| is_seen[index] = true);
        // Within one ring, a run goes up one side of the sliver and back down the other.
        let is_in_a_piece = ring == outline[index].ring;
        let least =
            if is_in_a_piece { 2 * LEAST_IN_A_PIECE } else { LEAST_BETWEEN_PIECES.min(grid.rows).min(grid.cols) };
        if let Some(unclipped) = scenario.unclipped_terrain.as_ref().filter(|_| run.len() >= least) {
            for index in std::mem::take(&mut run) {
                let cell = step(outline[index].cell, outline[index].facing, 1);
                run.extend(unclipped.at(cell)?.is_nan().then_some(index));
            }
        }
        if run.len() >= least {
            let far = if is_in_a_piece { run.len() / 2 } else { run.len() - 1 };
            let nodata = |at: usize| words::cell(grid, step(outline[run[at]].cell, outline[run[at]].facing, 1));
            return Err(refusal(format!(
                "`terrain`: a sliver of nodata cuts through it, from {} to {}, and would stop or drain all water that \
                 meets it. If it is a seam between two surveys, fill it:\n  gdal_fillnodata.py -md {WIDEST} TERRAIN \
                 filled.tif\nIf it is a wall or a ditch, give its cells a height. If the terrain ends there, make one \
                 side nodata",
                nodata(0),
                nodata(far)
            )));
        }
    }
    Ok(())
}
