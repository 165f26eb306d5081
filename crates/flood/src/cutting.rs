//! Smaller blocks for a flood that starts on many machines. The size is a [choice](Flow::choose) that is recorded with the run.
//!
//! With few blocks, all of a machine's tasks wait for the same trip, no share can be finer than a block, and workers have to share
//! tasks in lockstep, where one that loses its core stops the others. No map or table depends on it. See journal/rounds-between-machines.md.

use ledgerline::{Flow, Result};
use ledgerline_flood_io::Scenario;

use crate::kernel::SIDE;
use crate::settings::Settings;

/// With so many blocks for each, a machine's workers have inner ones to go on with while rims travel.
const BLOCKS_A_WORKER: usize = 3;
/// A smaller block would spend more on its halo than its machine gains.
const LEAST_SIDE: usize = 128;
/// A smaller flood gains little from many machines, and has one list on any.
const FEWEST_CELLS: usize = 1_000_000;
/// The usual blocks stay unless they have this many times the cells.
const WORTHWHILE: f64 = 1.5;

/// Sets a scenario's block, if the user has not, and the run's machines need smaller ones.
pub fn choose(flow: &mut Flow, scenario: &mut Scenario) -> Result<()> {
    // A kept state lists the blocks, and is to have the same bytes on any machines.
    if scenario.solver.block.is_some() || scenario.keep_state || !scenario.members.is_empty() {
        return Ok(());
    }
    let Settings { layout, rains, .. } = Settings::of(scenario, 1)?;
    // A river's blocks are small already.
    if rains && layout.cells.0 * layout.cells.1 >= FEWEST_CELLS {
        let workers = if flow.nodes() > 1 { flow.nodes() * flow.workers() as usize } else { 1 };
        let chosen = flow.choose("block", side(layout.cells, layout.block, workers).unwrap_or(0) as u64)?;
        scenario.solver.block = (chosen > 0).then_some(chosen as usize);
    }
    Ok(())
}

/// The side of the blocks for so many workers, if it is to replace the `usual` ones.
fn side((rows, cols): (usize, usize), usual: (usize, usize), workers: usize) -> Option<usize> {
    let wanted = (rows * cols / workers / BLOCKS_A_WORKER).isqrt().max(LEAST_SIDE);
    // The last block along the longer side is then no sliver.
    let count = ((rows.max(cols) + wanted / 2) / wanted).max(1);
    let side = rows.max(cols).div_ceil(count).next_multiple_of(SIDE);
    (workers > 1 && (usual.0 * usual.1) as f64 >= WORTHWHILE * (side * side) as f64).then_some(side)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_shrink_as_workers_grow_down_to_a_least_size() {
        let sides = |cells, usual| [1, 14, 56, 112, 448].map(|workers| side((cells, cells), usual, workers));
        assert_eq!(sides(2048, (256, 256)), [None, None, Some(160), Some(128), Some(128)]);
        assert_eq!(sides(10_240, (512, 256)), [None, None, None, None, Some(280)]);
        assert_eq!(sides(512, (256, 64)), [None; 5]);
    }
}
