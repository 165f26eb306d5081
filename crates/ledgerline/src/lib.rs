//! Write one sequential list of tasks over tiles, and run it on one thread or on 1,000 nodes, with the same bits.
//!
//! ```
//! fn main() -> std::process::ExitCode {
//!     ledgerline::main(|flow| {
//!         let a = flow.tile_with("a", 4, 0, |a: &mut [f64]| a.fill(1.5));
//!         let sum = flow.tile::<f64>("sum", 1, 1);
//!         while flow.read(sum)?[0] < 10.0 {
//!             flow.task("add", (a.read(), sum.update()), |(a, sum)| sum[0] += a.iter().sum::<f64>());
//!         }
//!         assert_eq!(flow.read(sum)?, [12.0]);
//!         Ok(())
//!     })
//! }
//! ```
//!
//! Run alone, the program is the sequential reference. Under `ledgerline run --nodes N` every node runs it, and
//! each task runs on the owner of what it writes. So the program must make the same calls on every node, and
//! kernels must be deterministic.

mod access;
mod arg;
mod array;
mod backend;
mod due_flow;
mod edition;
mod error;
mod exports;
mod flow;
pub mod grid;
mod label;
mod moves;
mod node;
pub mod npy;
mod only_flow;
mod outbox;
mod patches;
mod placement;
pub mod plan;
pub mod private;
mod ranges;
pub mod raw;
mod reduce;
mod screen;
mod sequential;
mod shares;
mod spool;
mod stamps;
mod tiling;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::process::ExitCode;

pub use access::{Accesses, Read, Tile, Written};
pub use arg::Arg;
pub use array::Array;
pub use bytemuck::{Pod, Zeroable};
#[doc(hidden)]
pub use due_flow::leave_on_purpose;
pub use error::{Error, Result, bad_input};
pub use flow::Flow;
pub use flow::choices::Proposal;
pub use flow::scratch::ScratchTiles;
pub use kernel::{DEFAULT_AUDIT, Outcome};
pub use label::{BlockLabel, Label};
pub use ledgerline_core::walk::Group;
use ledgerline_node_io::kernel;
pub use ledgerline_node_io::{Advance, Recurring, can_get_help, in_lockstep, in_pieces, side_by_side};
#[doc(hidden)]
pub use only_flow::{before_sudden_exit, forget_flows, unfinished_flow};
pub use placement::Placement;
pub use reduce::Reduction;
pub use screen::Screen;
pub use sequential::{AUDIT_ENV, CHOICES_ENV, DEFAULT_OUT, DRY_ENV, DUMP_ENV, ELAPSED_ENV, OUT_ENV};
pub use shares::Shares;
pub use tiling::{Block, Tiling};

/// Runs `program`: as a node if `ledgerline run` started this process, and otherwise sequentially.
///
/// A sequential run writes its results to the folder in `LEDGERLINE_OUT`. Without that, it writes them to
/// `ledgerline-out`, if the program exports anything. On a node the results are delivered only when the program
/// exits, so it can't read them, and a second call fails the run.
pub fn main(program: impl FnOnce(&mut Flow) -> Result<()>) -> ExitCode {
    let mut flow = Flow::open();
    let outcome = catch_unwind(AssertUnwindSafe(|| program(&mut flow)))
        .unwrap_or_else(|panic| Err(anyhow::anyhow!("the program panicked: {}", kernel::panic_message(&*panic))));
    error::exit_code(flow.close_at_exit(outcome)).into()
}
