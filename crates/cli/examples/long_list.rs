//! A list far too long to hold: `long_list [TASKS]` streams a billion tiny tasks by default.
//!
//! Each group has a ring of cells. Once a sweep, a group's first cell also takes in the next group's.

use std::process::ExitCode;

use ledgerline::{Tile, bad_input};

const GROUPS: usize = 600;
const CELLS: usize = 100;

fn main() -> ExitCode {
    ledgerline::main(|flow| {
        let tasks: usize = std::env::args().nth(1).map_or(Ok(1_000_000_000), |n| n.parse()).map_err(bad_input)?;
        let cells: Vec<Tile<u64>> =
            (0..GROUPS * CELLS).map(|k| flow.tile(&format!("cell {k}"), 1, (k % GROUPS) as u64)).collect();
        let before =
            |k: usize| if k < GROUPS { cells[cells.len() - GROUPS + (k + 1) % GROUPS] } else { cells[k - GROUPS] };
        for done in (0..tasks).step_by(cells.len()) {
            for (k, cell) in cells.iter().enumerate().take(tasks - done) {
                flow.task_with("add", k as u64, (before(k).read(), cell.update()), |k, (before, cell)| {
                    cell[0] = cell[0].rotate_left(9).wrapping_add(before[0] ^ k);
                });
            }
            flow.progress(done as f64 / tasks as f64);
        }
        Ok(())
    })
}
