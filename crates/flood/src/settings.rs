//! The solver's settings, with a default for each that the scenario leaves out.
//!
//! No default depends on the number of nodes, and none that changes a result depends on the block size.

use ledgerline::grid::Layout;
use ledgerline::{Result, bad_input};
use ledgerline_flood_io::{Grid, Placement, Scenario};

use crate::kernel::{CYCLE, HALO, LAYERS, MOST_COLS, SIDE, soil};

/// The default α. Past it a step leaves no room for the flow to quicken before the next one is chosen.
const MOST_ALPHA: f64 = 0.9;
/// A survey has a byte for each block, and must be small enough to read.
const MOST_BLOCKS: usize = 1_000_000;
/// The most bytes that the solver gets from one `Flow::read`.
pub const MOST_READ_BYTES: usize = 1 << 20;
/// The most readings that fit in them.
pub const MOST_READINGS: usize = MOST_READ_BYTES / size_of::<f32>();

/// How a scenario is solved.
#[derive(Debug, Clone)]
pub struct Settings {
    /// How the grid is cut.
    pub layout: Layout,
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
    /// The scenario's settings, or why it can't be solved with them. So many `floods` share the cores.
    pub fn of(scenario: &Scenario, floods: usize) -> Result<Self> {
        let (given, grid) = (&scenario.solver, scenario.terrain.grid());
        let alpha = given.alpha.unwrap_or(MOST_ALPHA);
        within("alpha", alpha, 0.01, MOST_ALPHA)?;
        if scenario.duration_s / scenario.output_every_s > (MOST_READINGS - 2) as f64 {
            return Err(bad_input(format!("a gauge takes at most {MOST_READINGS} readings; raise output_every_s")));
        }

        let rains = scenario.has_rain();
        let (rows, cols) = given.block.map_or_else(
            || if rains { block_for_shared_rain(grid, floods) } else { block_for_rivers(grid) },
            |side| (side, side),
        );
        let block = [rows.min(grid.rows), cols.min(grid.cols).min(MOST_COLS)]
            .map(|side| side.max(HALO).next_multiple_of(SIDE))
            .into();
        let layout = Layout {
            cells: (grid.rows, grid.cols),
            block,
            halo: HALO,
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

/// Blocks are as large and as square as the cores allow, since each computes its halo too. A small grid is cut into a
/// number of blocks that shares out evenly over the cores of one machine.
fn block_for_rain(&Grid { rows, cols, .. }: &Grid) -> (usize, usize) {
    const USUAL: (usize, usize) = (256, 256);
    const FEWEST_CELLS: usize = 20_000;
    const MOST_THREADS: usize = 32;
    let count = match (rows * cols).div_ceil(USUAL.0 * USUAL.1) {
        // A task's rows stay in the cache however many they are, but not however long. Many machines cut these finer.
        256.. => return (2 * USUAL.0, USUAL.1),
        count @ MOST_THREADS.. => count.next_multiple_of(MOST_THREADS),
        _ => 1 << (rows * cols / FEWEST_CELLS).clamp(1, MOST_THREADS).ilog2(),
    };
    let cuts = (1..=count).filter(|&down| count.is_multiple_of(down));
    let blocks = cuts.map(|down| (rows.div_ceil(down), cols.div_ceil(count / down)));
    blocks.min_by_key(|(rows, cols)| rows + cols).expect("one divides every count")
}

/// Floods that share the cores need fewer blocks each, and a dry block costs little but its rims. See journal/legs.md.
fn block_for_shared_rain(grid: &Grid, floods: usize) -> (usize, usize) {
    const BLOCKS_FOR_ALL: usize = 64;
    const MOST_ROWS: usize = 1024;
    let (&Grid { rows, cols, .. }, alone) = (grid, block_for_rain(grid));
    let count = BLOCKS_FOR_ALL.div_ceil(floods);
    if floods == 1 || rows.div_ceil(alone.0) * cols.div_ceil(alone.1) <= count {
        return alone;
    }
    let across = (count * cols / rows).isqrt().min(count).max(cols.div_ceil(MOST_COLS));
    (rows.div_ceil(count.div_ceil(across).max(rows.div_ceil(MOST_ROWS))), cols.div_ceil(across))
}

/// A river wets few blocks, which have to be small to spread evenly over many nodes. A small grid needs few nodes, and is
/// better off with less halo. Workers can share a block's rows but not its columns, so its blocks are tall.
fn block_for_rivers(grid: &Grid) -> (usize, usize) {
    let even = |cells: usize, most: usize| cells.div_ceil(cells.div_ceil(most).max(1));
    match grid.rows * grid.cols {
        ..2_000_000 => (even(grid.rows, 256), even(grid.cols, 128)),
        2_000_000..128_000_000 => (128, 128),
        _ => (128, 256),
    }
}

/// Every node hears the result of each batch. Large grids run on many nodes, where that takes longer.
fn steps_per_batch(cells: usize) -> usize {
    match cells {
        ..16_000_000 => 2 * CYCLE,
        16_000_000..128_000_000 => 4 * CYCLE,
        _ => 8 * CYCLE,
    }
}
