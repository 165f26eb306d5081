//! The program that runs a compiled list.

use std::path::Path;

use ledgerline::raw::{Kernel, Shape};
use ledgerline::{Flow, Result};

use crate::stretches::Stretches;
use crate::{Entry, List, Tile, mix};

/// How many entries pass between two reports of progress.
const PROGRESS_EVERY: u64 = 1 << 14;

/// Adds the tiles and tasks of the compiled list at `path` to `flow`.
pub fn program(flow: &mut Flow, path: &Path) -> Result<()> {
    let list = List::open(path)?;
    if list.is_loose()? {
        flow.let_shifts_split_groups();
    }
    let (mut entries, mut stretches) = (list.entries(), Stretches::new(flow.nodes(), flow.workers()));
    let bytes = entries.bytes_left() as f64;
    for count in 1_u64.. {
        if count.is_multiple_of(PROGRESS_EVERY) {
            flow.progress(1.0 - entries.bytes_left() as f64 / bytes);
        }
        let Some(entry) = entries.next_entry()? else { break };
        match entry {
            Entry::Tile(tile) => {
                stretches.tile(tile.bytes);
                declare(flow, tile)?;
            }
            Entry::Task(task, accesses) => {
                flow.expect_seconds(|| task.extra_seconds());
                flow.task_raw(mix::NAME, task.fingerprint(), accesses, || {
                    let inputs = accesses.iter().filter(|access| access.mode.reads()).count();
                    Kernel::new(mix::NAME, move |views| {
                        task.run(inputs, views);
                        Ok(())
                    })
                })?;
                if let Some(earlier) = stretches.task(task, accesses) {
                    flow.progress(1.0 - entries.bytes_left() as f64 / bytes);
                    flow.await_start(earlier, stretches.spent(&list)?);
                }
            }
        }
    }
    Ok(())
}

fn declare(flow: &mut Flow, tile: Tile) -> Result<()> {
    let Tile { name, bytes, group, seed } = tile;
    let shape = Shape { bytes: bytes as usize, group: group.into(), fingerprint: tile.fingerprint() };
    let recipe = move |words: &mut [u64]| mix::start(words, seed);
    flow.declare_raw(shape, || (name.to_owned(), Some(Kernel::recipe(recipe)))).map(drop)
}
