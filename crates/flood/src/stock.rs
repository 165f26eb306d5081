//! Kernels that put a block's first water in, and measure what it holds.

use ledgerline::Result;
use ledgerline::grid::Block;
use ledgerline_flood_io::{Field, Initial, Scenario};

use crate::ground::{self, Ground, OUTSIDE};
use crate::kernel::records::{Line, Lines};
use crate::kernel::{DEPTH, SIDE, storage};
use crate::tally::{Sum, TICK_S, Tally};
use crate::{GRAVITY, Model};

/// Fills a water tile of zeros, halo included, with the first water.
pub fn pour(Model { scenario, resumed, edges, .. }: &Model, block: &Block, water: &mut [f32]) -> Result<()> {
    if let Some(resumed) = resumed {
        return resumed.pour(scenario, block, water);
    }
    let depths = match (&scenario.initial, scenario.first_depths()) {
        // The level is taken above the bed as the solver rounds it, so that a lake starts flat.
        (Initial::Level(level), _) => {
            let mut depths =
                Vec::from_iter(ground::heights(scenario, block)?.iter().map(|&bed| level - f64::from(bed as f32)));
            edges.left_dry.spans(ground::window(block)).for_each(|span| depths[span].fill(0.0));
            depths
        }
        (_, None) => return Ok(()),
        (_, Some(raster)) => {
            let mut depths = raster.read(ground::window(block))?;
            if !depths.iter().any(|&depth| depth > 0.0) {
                return Ok(());
            }
            let beds = ground::heights(scenario, block)?;
            depths.iter_mut().zip(beds).filter(|(_, bed)| bed.is_nan()).for_each(|(depth, _)| *depth = 0.0);
            depths
        }
    };
    for (row, depths) in water.chunks_mut(block.pitch()).zip(depths.chunks(block.stride)) {
        for (cell, &depth) in row[DEPTH * block.stride..].iter_mut().zip(depths) {
            *cell = if depth > 0.0 { depth as f32 } else { 0.0 };
        }
    }
    Ok(())
}

/// Starts a block's records and tally from its first water.
pub fn open(
    model: &Model,
    block: &Block,
    ground: Ground<'_>,
    water: &[f32],
    tile: &mut [f32],
    tally: &mut Tally,
) -> Result<()> {
    let (scenario, mut deepest_m) = (&model.scenario, 0.0_f64);
    Lines::of(scenario).begin(block, (water, 0.0), scenario.arrival_depth_m as f32, tile);
    for row in 0..block.rows {
        let depths = &water[block.at(DEPTH, row as isize, 0)..][..block.cols];
        deepest_m = deepest_m.max(depths.iter().copied().fold(0.0, f32::max).into());
    }
    // A level boundary's depth is there from the first step, which has to be short enough for it.
    for (row, held) in model.boundary(block, ground).levels.all() {
        let level_m = held.level_m(|series| model.scenario.levels[held.level].series(series).at(0.0));
        deepest_m = deepest_m.max(level_m - f64::from(ground.bed[row * block.stride + held.col]));
    }
    tally.signal_m_s = (2.0 * GRAVITY * deepest_m).sqrt();
    tally.initial_m3 = volume_m3(model, block, ground, water, tile);
    let beds = ground::own_rows(block).flat_map(|row| &ground.bed[row * block.stride..][ground::own_cols(block)]);
    tally.cells = beds.filter(|&&bed| bed < OUTSIDE).count() as u64;
    if let Some(resumed) = &model.resumed {
        resumed.recall(scenario, block, water, tile, tally)?;
        if scenario.maxima_from_s == Some(model.start_s()) {
            restart_records(model, block, ground, (water, model.start_s()), tile, tally);
        }
    }
    // No task has found where this water is, so the first has to search all of it.
    tally.load = 1.0;
    Ok(())
}

/// Makes a block's records forget all that came before a time. The tally keeps the ways out that water had reached.
pub fn restart_records(
    model: &Model,
    block: &Block,
    ground: Ground<'_>,
    (water, time_s): (&[f32], f64),
    tile: &mut [f32],
    tally: &mut Tally,
) {
    note_ways_out(model, block, ground, tile, tally);
    Lines::of(&model.scenario).begin(block, (water, time_s as f32), model.scenario.arrival_depth_m as f32, tile);
}

/// Notes the water that a block holds at the end, and the ways out that it has reached.
pub fn measure(
    model: &Model,
    block: &Block,
    ground: Ground<'_>,
    water: &[f32],
    tile: &[f32],
    tally: &mut Tally,
) -> Result<()> {
    let stair = model.boundary(block, ground).notches.at(model, block, ground, model.scenario.duration_s)?;
    let tables = stair.as_ref().map_or(ground.tables, |stair| stair.tables(&model.scenario, block));
    tally.stored_m3 = volume_m3(model, block, Ground { tables, ..ground }, water, tile);
    note_ways_out(model, block, ground, tile, tally);
    Ok(())
}

fn note_ways_out(model: &Model, block: &Block, ground: Ground<'_>, tile: &[f32], tally: &mut Tally) {
    let (boundary, lines) = (model.boundary(block, ground), Lines::of(&model.scenario));
    boundary.note_ways_out(model, block, |row, col| tile[lines.at(block, Line::Depth, row, col)], tally);
}

/// The water in a block's own cells.
fn volume_m3(model: &Model, block: &Block, ground: Ground<'_>, water: &[f32], tile: &[f32]) -> Sum {
    let depth = |row: usize, col: usize| water[row * block.pitch() + DEPTH * block.stride + col];
    let volume = |row, col| f64::from(storage::of_cell(&ground.tables, row, col, depth(row, col))[0]);
    let lines = Lines::of(&model.scenario);
    sum_own(model, block, |row, col| volume(row, col) + f64::from(tile[lines.at(block, Line::Carry, row, col)]))
}

/// Whether blocks have tiles of rain.
pub fn has_rain_rasters(scenario: &Scenario) -> bool {
    scenario.rain.iter().any(|spell| matches!(spell.m_s, Field::Raster(_)))
}

/// The length of a block's rain tile. It has a rate for each cell, and then the greatest of those.
pub fn rain_len(block: &Block) -> usize {
    ground::window(block).cells() + 1
}

/// Its rates, unless all are 0.
pub fn rain_rates(tile: &[f32]) -> Option<&[f32]> {
    tile.split_last().filter(|(greatest, _)| **greatest > 0.0).map(|(_, rates)| rates)
}

/// Fills it with a spell's rates.
pub fn load_rain(
    model: &Model,
    spell: usize,
    block: &Block,
    ground: Ground<'_>,
    rain: &mut [f32],
    tally: &mut Tally,
) -> Result<()> {
    let (m_s, (rates, greatest)) = (&model.scenario.rain[spell].m_s, rain.split_at_mut(ground.bed.len()));
    let rate = |m_s: f64| if m_s > 0.0 { m_s as f32 } else { 0.0 };
    let is_filled = match m_s {
        &Field::Uniform(m_s) => {
            let beds = rates.iter_mut().zip(ground.bed);
            beds.for_each(|(cell, &bed)| *cell = if bed < OUTSIDE { rate(m_s) } else { 0.0 });
            true
        }
        Field::Raster(raster) => match raster.coarse() {
            Some(coarse) => model.boundary(block, ground).footprint.fill(coarse, (block, ground.bed), rate, rates)?,
            None => false,
        },
    };
    if !is_filled {
        for ((cell, m_s), &bed) in rates.iter_mut().zip(m_s.read(ground::window(block))?).zip(ground.bed) {
            *cell = if bed < OUTSIDE { rate(m_s) } else { 0.0 };
        }
    }
    greatest[0] = f32::from_bits(rates.iter().map(|it| it.to_bits()).fold(0, u32::max));
    tally.rain_a_tick_m3 = Sum::default();
    for row in ground::own_rows(block).filter(|_| greatest[0] > 0.0) {
        for run in rates[row * block.stride..][ground::own_cols(block)].chunk_by(|one, other| one == other) {
            tally.rain_a_tick_m3 += Sum::from(f64::from(run[0]) * TICK_S * model.cell_m2()).times(run.len() as u64);
        }
    }
    Ok(())
}

/// The integral over a block's own cells of a value that is given by the tile's row and column.
fn sum_own(model: &Model, block: &Block, value: impl Fn(usize, usize) -> f64) -> Sum {
    let (mut all, mut columns, cell_m2) = (Sum::default(), vec![0.0; block.cols], model.cell_m2());
    for first in ground::own_rows(block).step_by(SIDE) {
        for row in (first..ground::own_rows(block).end).take(SIDE) {
            columns.iter_mut().zip(block.halo..).for_each(|(sum, col)| *sum += value(row, col));
        }
        columns.chunks(SIDE).for_each(|patch| all += patch.iter().sum::<f64>() * cell_m2);
        columns.fill(0.0);
    }
    all
}
