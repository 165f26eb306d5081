//! Kernels that put a block's first water in, and measure what it holds.

use ledgerline::Result;
use ledgerline::grid::Block;
use ledgerline_flood_io::{Initial, Scenario};

use crate::Model;
use crate::ground::{self, Ground, OUTSIDE};
use crate::kernel::{self, CARRY, DEPTH, records};
use crate::tally::Tally;

/// Fills a water tile of zeros, halo included, with the depths at time 0.
pub fn pour(scenario: &Scenario, block: &Block, water: &mut [f32]) -> Result<()> {
    let window = ground::window(block);
    let depths = match &scenario.initial {
        Initial::Dry => return Ok(()),
        // The level is taken above the bed as the solver rounds it, so that a lake starts flat.
        Initial::Level(level) => {
            scenario.terrain.read(window)?.iter().map(|&bed| level - f64::from(bed as f32)).collect()
        }
        Initial::Depth(raster) => {
            let mut depths = raster.read(window)?;
            let beds = scenario.terrain.read(window)?;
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

/// Starts a block's records and tally from its water at time 0.
pub fn open(model: &Model, block: &Block, ground: Ground<'_>, water: &[f32], tile: &mut [f32], tally: &mut Tally) {
    for row in 0..block.rows {
        let depths = &water[block.at(DEPTH, row as isize, 0)..][..block.cols];
        let peaks = records::row(block, tile, row, 0..block.cols);
        peaks.depth.copy_from_slice(depths);
        for (arrival, &depth) in peaks.arrival.iter_mut().zip(depths) {
            *arrival = if depth >= model.scenario.arrival_depth_m as f32 { 0.0 } else { *arrival };
        }
        tally.deepest_m = tally.deepest_m.max(depths.iter().copied().fold(0.0, f32::max).into());
    }
    // A level boundary's depth is there from the first step, which has to be short enough for it.
    for boundary in &model.scenario.levels {
        let cells = boundary.cells.overlap(ground::own_window(block)).into_iter().flat_map(kernel::cells);
        for bed in cells.filter_map(|cell| ground::window(block).index_of(cell)).map(|at| ground.bed[at]) {
            tally.deepest_m = tally.deepest_m.max(boundary.level_m.at(0.0) - f64::from(bed));
        }
    }
    tally.initial_m3 = volume_m3(model, block, water);
    tally.area_m2 = sum_own(model, block, |row, col| f64::from(ground.bed[row * block.stride + col] < OUTSIDE));
}

/// The water in a block's own cells.
pub fn volume_m3(model: &Model, block: &Block, water: &[f32]) -> f64 {
    let value = |layer, row: usize, col: usize| f64::from(water[row * block.pitch() + layer * block.stride + col]);
    sum_own(model, block, |row, col| value(DEPTH, row, col) + value(CARRY, row, col))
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
    for row in block.halo..block.halo + block.rows {
        columns.iter_mut().zip(block.halo..).for_each(|(sum, col)| *sum += value(row, col));
    }
    columns.iter().sum::<f64>() * model.cell_m2()
}
