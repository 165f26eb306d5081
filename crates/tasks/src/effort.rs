//! How many cores a list can use. It changes no result.

use ledgerline::raw::Mode;

use crate::{Entry, List, Malformed};

/// About how fast a kernel passes over a tile that is not in the cache.
const BYTES_A_SECOND: f64 = 5e9;
/// What the runtime spends on a task.
const TASK_SECONDS: f64 = 1e-6;
/// A core is worth having if it gets this much work. Starting its node takes about as long.
const SECONDS_A_CORE: f64 = 0.5;

/// What a list can put to use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Effort {
    /// The most cores that it keeps usefully busy.
    pub cores: u32,
    /// About how long one core would take.
    pub core_seconds: u64,
    /// The bytes of its tiles.
    pub memory: u64,
}

impl List {
    /// Estimates the cores as the list's work over its longest chain of dependent tasks.
    pub fn effort(&self) -> Result<Effort, Malformed> {
        // Each tile's size, and when its newest version would be written if every task had a core.
        let mut tiles: Vec<(u32, f64)> = Vec::new();
        let (mut entries, mut work, mut span) = (self.entries(), 0.0, SECONDS_A_CORE);
        while let Some(entry) = entries.next_entry()? {
            match entry {
                Entry::Tile(tile) => tiles.push((tile.bytes, 0.0)),
                Entry::Task(task, accesses) => {
                    let (mut start, mut seconds) = (0.0_f64, TASK_SECONDS + task.extra_seconds());
                    for access in accesses {
                        let &(bytes, written) = tiles.get(access.tile as usize).ok_or(Malformed)?;
                        (start, seconds) = (start.max(written), seconds + f64::from(bytes) / BYTES_A_SECOND);
                    }
                    for access in accesses.iter().filter(|access| access.mode != Mode::Read) {
                        tiles[access.tile as usize].1 = start + seconds;
                    }
                    (work, span) = (work + seconds, span.max(start + seconds));
                }
            }
        }
        let memory = tiles.iter().map(|&(bytes, _)| u64::from(bytes)).sum();
        Ok(Effort { cores: (work / span).ceil().max(1.0) as u32, core_seconds: work.ceil() as u64, memory })
    }
}
