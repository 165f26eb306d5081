//! Kernels that put a block's first water in, and measure what it holds.

use ledgerline::Result;
use ledgerline::grid::Block;
use ledgerline_flood_io::Initial;

use crate::ground::{self, Ground, OUTSIDE};
use crate::kernel::{DEPTH, records};
use crate::tally::Tally;
use crate::{GRAVITY, Model};

/// Fills a water tile of zeros, halo included, with the first water.
pub fn pour(Model { scenario, resumed, .. }: &Model, block: &Block, water: &mut [f32]) -> Result<()> {
    if let Some(resumed) = resumed {
        return resumed.pour(scenario, block, water);
    }
    let depths = match &scenario.initial {
        Initial::Dry => return Ok(()),
        // The level is taken above the bed as the solver rounds it, so that a lake starts flat.
        Initial::Level(level) => {
            ground::heights(scenario, block)?.iter().map(|&bed| level - f64::from(bed as f32)).collect()
        }
        Initial::Depth(raster) => {
            let mut depths = raster.read(ground::window(block))?;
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
    let mut deepest_m = 0.0_f64;
    for row in 0..block.rows {
        let depths = &water[block.at(DEPTH, row as isize, 0)..][..block.cols];
        let peaks = records::row(block, tile, block.halo + row, &ground::own_cols(block));
        peaks.depth.copy_from_slice(depths);
        for (arrival, &depth) in peaks.arrival.iter_mut().zip(depths) {
            *arrival = if depth >= model.scenario.arrival_depth_m as f32 { 0.0 } else { *arrival };
        }
        deepest_m = deepest_m.max(depths.iter().copied().fold(0.0, f32::max).into());
    }
    // A level boundary's depth is there from the first step, which has to be short enough for it.
    for (row, held) in model.boundary(block, ground).levels.all() {
        let level_m = model.scenario.levels[held.level].level_m.at(0.0);
        deepest_m = deepest_m.max(level_m - f64::from(ground.bed[row * block.stride + held.col]));
    }
    tally.signal_m_s = (2.0 * GRAVITY * deepest_m).sqrt();
    tally.initial_m3 = volume_m3(model, block, water, tile);
    tally.area_m2 = sum_own(model, block, |row, col| f64::from(ground.bed[row * block.stride + col] < OUTSIDE));
    model.resumed.as_ref().map_or(Ok(()), |resumed| resumed.recall(&model.scenario, block, tile, tally))
}

/// Notes the water that a block holds, and the ways out that it has reached.
pub fn measure(model: &Model, block: &Block, ground: Ground<'_>, water: &[f32], tile: &[f32], tally: &mut Tally) {
    tally.stored_m3 = volume_m3(model, block, water, tile);
    let boundary = model.boundary(block, ground);
    boundary.note_ways_out(model, block, |row, col| tile[records::at(block, records::DEPTH, row, col)], tally);
}

/// The water in a block's own cells.
fn volume_m3(model: &Model, block: &Block, water: &[f32], tile: &[f32]) -> f64 {
    let depth = |row: usize, col: usize| f64::from(water[row * block.pitch() + DEPTH * block.stride + col]);
    sum_own(model, block, |row, col| depth(row, col) + f64::from(tile[records::at(block, records::CARRY, row, col)]))
}

/// Fills a rain tile with a spell's rates.
pub fn load_rain(
    model: &Model,
    spell: usize,
    block: &Block,
    ground: Ground<'_>,
    rain: &mut [f32],
    tally: &mut Tally,
) -> Result<()> {
    let rates = model.scenario.rain[spell].m_s.read(ground::window(block))?;
    for ((cell, rate), &bed) in rain.iter_mut().zip(rates).zip(ground.bed) {
        *cell = if bed < OUTSIDE && rate > 0.0 { rate as f32 } else { 0.0 };
    }
    tally.rain_m3_s = sum_own(model, block, |row, col| rain[row * block.stride + col].into());
    Ok(())
}

/// The integral over a block's own cells of a value that is given by the tile's row and column.
fn sum_own(model: &Model, block: &Block, value: impl Fn(usize, usize) -> f64) -> f64 {
    let mut columns = vec![0.0; block.cols];
    for row in ground::own_rows(block) {
        columns.iter_mut().zip(block.halo..).for_each(|(sum, col)| *sum += value(row, col));
    }
    columns.iter().sum::<f64>() * model.cell_m2()
}
