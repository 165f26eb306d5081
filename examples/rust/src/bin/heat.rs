//! Heat spreads into a cold square plate from its top edge. The result is `heat.npy`.

use std::process::ExitCode;

use clap::Parser;
use ledgerline::grid::{Grid, Layout};

#[derive(Parser)]
struct Args {
    /// Cells along each side of the plate.
    #[arg(long, default_value_t = 1024)]
    size: usize,
    /// Cells along each side of a block.
    #[arg(long, default_value_t = 256)]
    block: usize,
    #[arg(long, default_value_t = 500)]
    steps: u32,
}

fn main() -> ExitCode {
    let Args { size, block, steps } = Args::parse();
    ledgerline::main(|flow| {
        let layout = Layout::new(size, size).block(block, block);
        // Cells beyond the plate keep their first value, so the row above it stays at 100 degrees.
        let mut heat = Grid::new(flow, "heat", layout, |row, _| if row < 0 { 100.0 } else { 0.0f64 });
        for step in 0..steps {
            heat.stencil(flow, "diffuse", |u| {
                u[(0, 0)] + 0.2 * (u[(-1, 0)] + u[(1, 0)] + u[(0, -1)] + u[(0, 1)] - 4.0 * u[(0, 0)])
            });
            flow.progress(f64::from(step) / f64::from(steps));
        }
        heat.export_npy(flow, "heat.npy");
        Ok(())
    })
}
