//! The solver's settings, with a default for each that the scenario leaves out.
//!
//! No default depends on the number of nodes, and none that changes a result depends on the block size.

use ledgerline::grid::Layout;
use ledgerline::{Result, bad_input};
use ledgerline_flood_io::{Grid, Placement, Scenario};

use crate::kernel::{CHUNK, CYCLE, LAYERS, soil};

/// A task takes whole cycles of steps. One reaches 8 cells, so the halos that a row computes add up to one vector.
const STEPS_PER_TASK: usize = CYCLE;
/// A grid with this many cells is likely to run on several machines, where each task waits for a trip between them.
const LARGE_CELLS: usize = 16_000_000;
/// So it takes half as many tasks, whose halos add up to two vectors.
const STEPS_PER_LARGE_TASK: usize = 2 * CYCLE;
const MOST_STEPS_PER_TASK: usize = 64;
/// The default α. Past it a step leaves no room for the flow to quicken before the next one is chosen.
const MOST_ALPHA: f64 = 0.9;
/// A survey has a byte for each block, and must be small enough to read.
const MOST_BLOCKS: usize = 1_000_000;
/// The most bytes that `Flow::read` returns at once.
pub const MOST_READ_BYTES: usize = 1 << 20;
/// The most readings that fit in them.
pub const MOST_READINGS: usize = MOST_READ_BYTES / size_of::<f32>();

/// How a scenario is solved.
#[derive(Debug, Clone)]
pub struct Settings {
    /// How the grid is cut.
    pub layout: Layout,
    /// Steps that a task takes while its rows are in the cache: whole cycles.
    pub steps_per_task: usize,
    /// Steps that share one Δt.
    pub steps_per_batch: usize,
    /// The Courant number to aim for: Δt over the time that the fastest signal takes to cross a cell.
    pub alpha: f64,
    /// The longest Δt.
    pub max_dt_s: f64,
    /// How blocks are dealt to nodes.
    pub placement: Placement,
    /// Whether it ever rains, so that water can appear in any block.
    pub rains: bool,
}

impl Settings {
    /// The scenario's settings, or why it can't be solved with them.
    pub fn of(scenario: &Scenario) -> Result<Self> {
        let (given, grid) = (&scenario.solver, scenario.terrain.grid());
        let steps_per_task = given.steps_per_task.unwrap_or(usual_steps_per_task(grid.rows * grid.cols));
        let alpha = given.alpha.unwrap_or(MOST_ALPHA);
        within("steps_per_task", steps_per_task as f64, 1.0, MOST_STEPS_PER_TASK as f64)?;
        within("alpha", alpha, 0.01, MOST_ALPHA)?;
        if scenario.duration_s / scenario.output_every_s > (MOST_READINGS - 2) as f64 {
            return Err(bad_input(format!("a gauge takes at most {MOST_READINGS} readings; raise output_every_s")));
        }

        let steps_per_task = steps_per_task.next_multiple_of(CYCLE);
        let rains = scenario.has_rain();
        let halo = steps_per_task + 1;
        let (rows, cols) = given
            .block
            .map_or_else(|| if rains { block_for_rain(grid) } else { block_for_rivers(grid) }, |side| (side, side));
        let block = (rows.min(grid.rows).max(halo), cols.min(grid.cols).max(halo).next_multiple_of(CHUNK));
        let layout = Layout {
            cells: (grid.rows, grid.cols),
            block,
            halo,
            layers: LAYERS + usize::from(soil::layer(scenario).is_some()),
        };
        if layout.blocks().len() > MOST_BLOCKS {
            let (rows, cols) = block;
            return Err(bad_input(format!(
                "the grid has over {MOST_BLOCKS} blocks of {rows} by {cols}; raise [solver] block"
            )));
        }
        Ok(Self {
            layout,
            steps_per_task,
            steps_per_batch: steps_per_batch(grid.rows * grid.cols),
            alpha,
            max_dt_s: given.max_dt_s.unwrap_or(5.0),
            placement: given.placement.unwrap_or(Placement::Compact),
            rains,
        })
    }
}

fn within(name: &str, value: f64, least: f64, most: f64) -> Result<()> {
    if (least..=most).contains(&value) {
        return Ok(());
    }
    Err(bad_input(format!("[solver] {name} is {value}; give a value from {least} to {most}, or leave it out")))
}

/// Blocks are wide, since a row's halo costs a whole vector at every step. A small grid is cut into 16 blocks or a
/// multiple of that, which share out evenly over the cores of one machine.
fn block_for_rain(&Grid { rows, cols, .. }: &Grid) -> (usize, usize) {
    const LARGEST: (usize, usize) = (256, 512);
    const FEWEST_ROWS: usize = 64;
    const FEWEST_ROWS_IN_32: usize = 56;
    let (down, across) = (rows.div_ceil(LARGEST.0), cols.div_ceil(LARGEST.1));
    match down * across {
        512.. => return LARGEST,
        // On a dozen machines, a worker needs a few blocks to have one ready while the others wait for rims.
        128.. => return (LARGEST.0, LARGEST.1 / 2),
        _ => {}
    }
    let even = (down..down + 16).find(|down| (down * across).is_multiple_of(16)).unwrap_or(down);
    // Twice as many have a tenth more halo to compute, and keep 32 threads busy.
    if even * across == 16 && rows.div_ceil(2 * even) >= FEWEST_ROWS_IN_32 {
        return (rows.div_ceil(2 * even), cols.div_ceil(across));
    }
    (rows.div_ceil(even).max(FEWEST_ROWS), cols.div_ceil(across))
}

/// A river wets few blocks, which have to be small to spread evenly over the nodes.
fn block_for_rivers(grid: &Grid) -> (usize, usize) {
    match grid.rows * grid.cols {
        ..8_000_000 => (64, 128),
        8_000_000..128_000_000 => (128, 128),
        _ => (128, 256),
    }
}

fn usual_steps_per_task(cells: usize) -> usize {
    if cells < LARGE_CELLS { STEPS_PER_TASK } else { STEPS_PER_LARGE_TASK }
}

/// Every node hears the result of each batch. Large grids run on many nodes, where that takes longer.
fn steps_per_batch(cells: usize) -> usize {
    usual_steps_per_task(cells) * if cells < 128_000_000 { 4 } else { 8 }
}
