//! Finding, once a flood is solved, where its cells held back water that the pixels would have let through.
//!
//! A cell has the water of its lowest pixel's side. So a channel between thin walls is shut wherever the lower land behind
//! those has all of its cells. Nothing says beforehand how high first water or a spill will stand there.

use std::collections::HashSet;
use std::sync::Arc;

use ledgerline::{Flow, Result, bad_input};
use ledgerline_flood_io::{Cell, Planes, Subgrid, Window};

use super::maps::{by_block, copy};
use super::surface::{REACH, Surface};
use crate::{Model, ensemble, survey};

/// The ground behind a dam is followed for so many cells.
const BEHIND: usize = 8;

/// Fails the run if its cells were a dam anywhere. Each plane of the `peaks` has a block's greatest depths.
pub fn check(flow: &mut Flow, model: &Arc<Model>, peaks: &Planes) {
    // A kept state can't take other cells.
    let Some(&Subgrid { side, .. }) = model.scenario.subgrid.as_ref().filter(|_| model.resumed.is_none()) else {
        return;
    };
    let (layout, planes) = (model.settings.layout, by_block(model, peaks, 1));
    for plane in planes.values() {
        let (model, own, window) = (Arc::clone(model), plane.cells, plane.cells.grown(BEHIND + REACH));
        let near = Vec::from_iter(survey::blocks_over(layout, window).filter_map(|block| planes.get(&block).copied()));
        let group = flow.group(plane.tile);
        let done = flow.tile::<u8>(&model.own(&format!("dams at {} {}", own.row, own.col)), 1, group);
        let reads = Vec::from_iter(near.iter().map(|plane| plane.tile.read()));
        flow.task("find dams", (reads, done.write()), move |(tiles, _)| {
            let mut depths = vec![0.0; window.cells()];
            near.iter().zip(tiles).for_each(|(plane, tile)| copy(plane, tile, window, &mut depths));
            refuse_dams(&model, side, (own, window), &depths).map_err(|error| match &model.name {
                Some(name) => ensemble::named(name)(error),
                None => error,
            })
        });
    }
}

/// Looks at the water of a block's `own` cells, given the `depths` of a wider `window`.
fn refuse_dams(model: &Model, side: usize, (own, window): (Window, Window), depths: &[f32]) -> Result<()> {
    let (scenario, grid) = (&model.scenario, model.scenario.terrain.grid());
    let dam_m = Subgrid::dam_m(grid.cell_m()) as f32;
    let deep = Vec::from_iter(window.spans(own, window.cols).flatten().filter(|&at| depths[at] > dam_m));
    if deep.is_empty() {
        return Ok(());
    }
    let surface = Surface::new(scenario, (side, scenario.duration_s), window, depths)?;
    let is_dammed = |&at: &usize| {
        let under_m = surface.heights.of(at)[surface.heights.lowest(at)] + depths[at] - dam_m;
        let misses = |shut: &HashSet<[usize; 2]>| misses_ground(&surface, (window.cols, side), (at, under_m), shut);
        // The weirs are listed only if they could matter.
        misses(&HashSet::new()) && {
            let faces = scenario.shut_faces(under_m.into(), scenario.duration_s).into_iter();
            let cells =
                |(cell, is_south)| window.index_of(cell).map(|at| [at, at + if is_south { window.cols } else { 1 }]);
            misses(&faces.filter_map(cells).collect())
        }
    };
    let Some(at) = deep.into_iter().find(is_dammed) else { return Ok(()) };
    let [row, col] = [window.row + (at / window.cols) as isize, window.col + (at % window.cols) as isize];
    let (x, y) = grid.centre(Cell { row: row as usize, col: col as usize });
    Err(bad_input(format!(
        "the flood was dammed near x = {x:.1}, y = {y:.1}, where its way on is too narrow to have cells of its own. Give \
         the terrain a smaller `cell_m`"
    )))
}

/// Whether the pixels join a cell's water to a wide or long piece of ground under a height, which stayed dry, and which no
/// cell was open to. Water at an open face was on its way there. Nothing passes between two cells that are `shut` by a weir.
fn misses_ground(
    surface: &Surface,
    (cols, side): (usize, usize),
    (cell, under_m): (usize, f32),
    shut: &HashSet<[usize; 2]>,
) -> bool {
    let Surface { heights, passes, depths, .. } = surface;
    let level = |(cell, pixel): (usize, usize)| heights.of(cell)[pixel] + depths.of(cell)[pixel];
    let is_wet = |(cell, pixel): (usize, usize)| depths.of(cell)[pixel] > 0.0;
    let is_open = |(cell, pixel): (usize, usize), level_m: f32| passes.of(cell)[pixel] < level_m;
    let is_own_water = |at: (usize, usize)| is_wet(at) && is_open(at, level(at));
    let apart = |other: usize| (other / cols).abs_diff(cell / cols).max((other % cols).abs_diff(cell % cols));

    let mut next = Vec::from_iter((0..side * side).map(|pixel| (cell, pixel)).filter(|&at| is_own_water(at)));
    next.retain(|&(cell, pixel)| heights.of(cell)[pixel] < under_m);
    let (mut seen, mut dry) = (HashSet::new(), Vec::new());
    while let Some(from) = next.pop() {
        for to in heights.beside(from.0, from.1) {
            if heights.of(to.0)[to.1] >= under_m || apart(to.0) >= BEHIND {
                continue;
            }
            if is_own_water(to) {
                if !is_wet(from) && is_open(from, level(to)) {
                    return false;
                }
            } else if !shut.contains(&[from.0.min(to.0), from.0.max(to.0)]) && seen.insert(to) {
                dry.extend((!is_wet(to)).then(|| apart(to.0)));
                next.push(to);
            }
        }
    }
    let length = dry.iter().max().zip(dry.iter().min()).map_or(0, |(far, near)| far - near);
    length > Subgrid::DAMMED_CELLS || dry.len() > Subgrid::DAMMED_CELLS * side * side
}
