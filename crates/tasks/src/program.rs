//! The program that runs a compiled list.

use std::path::Path;

use ledgerline::raw::{Kernel, Shape, View};
use ledgerline::{Arg, Flow, Result};

use crate::{Entry, List, Tile, mix};

/// Adds the tiles and tasks of the compiled list at `path` to `flow`.
pub fn program(flow: &mut Flow, path: &Path) -> Result<()> {
    let list = List::open(path)?;
    let mut entries = list.entries();
    let kernel = mix::NAME.fold(0);
    while let Some(entry) = entries.next_entry() {
        match entry {
            Entry::Tile(tile) => declare(flow, tile)?,
            Entry::Task(task, accesses) => {
                let fingerprint = (task.arg, task.work, task.sleep_us).fold(kernel);
                flow.task_raw(mix::NAME, fingerprint, accesses, || {
                    let inputs = accesses.iter().filter(|access| access.mode.reads()).count();
                    Kernel::new(mix::NAME, move |views| {
                        task.run(inputs, views);
                        Ok(())
                    })
                })?;
            }
        }
    }
    Ok(())
}

fn declare(flow: &mut Flow, Tile { name, bytes, group, seed }: Tile) -> Result<()> {
    let shape = Shape { bytes: bytes as usize, group: group.into(), fingerprint: (name, seed).fold(0) };
    let recipe = move |views: &mut [View]| {
        let [View::Output(bytes)] = views else { unreachable!("a recipe is handed one output") };
        mix::start(bytemuck::cast_slice_mut(bytes), seed);
        Ok(())
    };
    flow.declare_raw(shape, || (name.to_owned(), Some(Kernel::new("first value", recipe)))).map(drop)
}
