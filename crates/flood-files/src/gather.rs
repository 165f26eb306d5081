//! Sharing out work on the inputs among a run's nodes, so that each gets all the numbers that come of it.

use std::sync::Arc;

use bytemuck::Pod;
use ledgerline::{Flow, Read, Tile};

/// The tasks' groups lie beyond those of the solver's blocks.
pub const FIRST_GROUP: u64 = 1 << 40;
/// The most that one read of the flow takes.
const READ_BYTES_MAX: usize = 1 << 20;

/// Works out some numbers from the inputs.
pub struct Job<T> {
    /// How many numbers it gives.
    pub count: usize,
    work: Arc<dyn Fn() -> ledgerline::Result<Vec<T>> + Send + Sync>,
}

impl<T> Job<T> {
    /// `work` gives `count` numbers.
    pub fn new(count: usize, work: impl Fn() -> ledgerline::Result<Vec<T>> + Send + Sync + 'static) -> Self {
        Job { count, work: Arc::new(work) }
    }

    /// Does the work in this process.
    pub fn run(&self) -> ledgerline::Result<Vec<T>> {
        let numbers = (self.work)()?;
        if numbers.len() != self.count {
            return Err(ledgerline::bad_input("an input changed while it was in use. Start the run again"));
        }
        Ok(numbers)
    }
}

/// Runs each job as a task, and waits for all their numbers, in order.
///
/// The tasks are called `kernel`, and `key` stands for what they depend on. No two calls have the same `name`.
pub fn gather<T: Pod + Send + Sync>(
    flow: &mut Flow,
    (kernel, key): (&'static str, u64),
    name: &str,
    jobs: Vec<Job<T>>,
) -> ledgerline::Result<Vec<T>> {
    let mut tiles = Vec::new();
    for (number, job) in (0..).zip(jobs) {
        let tile = flow.tile::<T>(&format!("{name} {number}"), job.count, FIRST_GROUP + number);
        tiles.push(tile);
        let accesses = (None::<Read<u8>>, tile.fill());
        flow.task_with(kernel, key, accesses, move |_, (_, to)| job.run().map(|numbers| to.copy_from_slice(&numbers)));
    }
    read_together(flow, name, &tiles)
}

/// The numbers of some tiles in order, by as few reads as can be, since each stops every node.
pub fn read_together<T: Pod + Send + Sync>(
    flow: &mut Flow,
    name: &str,
    tiles: &[Tile<T>],
) -> ledgerline::Result<Vec<T>> {
    let mut reads = Vec::<(Vec<_>, usize)>::new();
    for tile in tiles {
        match reads.last_mut().filter(|(_, count)| (count + tile.len()) * size_of::<T>() <= READ_BYTES_MAX) {
            Some((each, count)) => {
                each.push(tile.read());
                *count += tile.len();
            }
            None => reads.push((vec![tile.read()], tile.len())),
        }
    }
    let mut numbers = Vec::new();
    for (each, count) in reads {
        let all = flow.tile::<T>(&format!("{name}, all from {}", numbers.len()), count, 0);
        flow.task("gather", (each, all.fill()), |(each, all)| all.copy_from_slice(&each.concat()));
        numbers.extend(flow.read(all)?);
    }
    Ok(numbers)
}
