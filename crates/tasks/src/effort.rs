//! How many cores a list can use, and how finely its work can be dealt out. Neither changes a result.

use ledgerline::raw::{Access, Mode, TileId};

use crate::mix::Mix;
use crate::{Entry, List, Malformed};

/// About how fast a kernel passes over a tile that is not in the cache.
const BYTES_A_SECOND: f64 = 5e9;
/// What the runtime spends on a task.
const TASK_SECONDS: f64 = 1e-6;
/// A core is worth having if it gets this much work. Starting its node takes about as long.
const SECONDS_A_CORE: f64 = 0.5;
/// A list is loose if, for each second of work, fewer bytes than this pass between tasks of different first outputs.
const LOOSE_BYTES_A_SECOND: f64 = 1e8;
/// That is judged by this many tasks.
const LOOSE_SAMPLE: u32 = 1 << 15;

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

/// When tasks would run if each had a core.
#[derive(Default)]
pub(crate) struct Schedule {
    /// Each tile's size, and when its newest version is written.
    tiles: Vec<(u32, f64)>,
    /// The core seconds since `began`.
    pub work: f64,
    began: f64,
    ended: f64,
}

impl Schedule {
    pub fn tile(&mut self, bytes: u32) {
        self.tiles.push((bytes, 0.0));
    }

    pub fn task(&mut self, task: Mix, accesses: &[Access]) -> Result<(), Malformed> {
        let (mut start, mut seconds) = (self.began, TASK_SECONDS + task.extra_seconds());
        for access in accesses {
            let &(bytes, written) = self.tiles.get(access.tile as usize).ok_or(Malformed)?;
            (start, seconds) = (start.max(written), seconds + f64::from(bytes) * (1.0 / BYTES_A_SECOND));
        }
        for access in accesses.iter().filter(|access| access.mode != Mode::Read) {
            self.tiles[access.tile as usize].1 = start + seconds;
        }
        (self.work, self.ended) = (self.work + seconds, self.ended.max(start + seconds));
        Ok(())
    }

    /// The seconds of the longest chain of dependent tasks.
    pub fn span(&self) -> f64 {
        self.ended - self.began
    }

    /// Counts from here on, as if all tasks so far had finished.
    pub fn restart(&mut self) {
        (self.work, self.began) = (0.0, self.ended);
    }
}

impl List {
    /// Estimates the cores as the list's work over its longest chain of dependent tasks.
    pub fn effort(&self) -> Result<Effort, Malformed> {
        let (mut entries, mut schedule) = (self.entries(), Schedule::default());
        while let Some(entry) = entries.next_entry()? {
            match entry {
                Entry::Tile(tile) => schedule.tile(tile.bytes),
                Entry::Task(task, accesses) => schedule.task(task, accesses)?,
            }
        }
        let (work, span) = (schedule.work, schedule.span().max(SECONDS_A_CORE));
        let memory = schedule.tiles.iter().map(|&(bytes, _)| u64::from(bytes)).sum();
        Ok(Effort { cores: (work / span).ceil().max(1.0) as u32, core_seconds: work.ceil() as u64, memory })
    }

    /// Whether a network could keep up if the tiles of some groups were scattered over the nodes.
    ///
    /// The answer decides where tiles go in a shift, and a resumed run must make its shifts again. So changing this rule,
    /// or the estimate of a task's time, changes the format of saves.
    pub fn is_loose(&self) -> Result<bool, Malformed> {
        // For each tile, the first output of its last writer, until some task with another has used that version.
        let mut sites: Vec<Option<TileId>> = Vec::new();
        let (mut entries, mut schedule, mut tasks, mut sent) = (self.entries(), Schedule::default(), 0, 0.0);
        while let Some(entry) = entries.next_entry()?.filter(|_| tasks < LOOSE_SAMPLE) {
            match entry {
                Entry::Tile(tile) => {
                    schedule.tile(tile.bytes);
                    sites.push(None);
                }
                Entry::Task(task, accesses) => {
                    schedule.task(task, accesses)?;
                    tasks += 1;
                    let site = accesses.iter().find(|access| access.mode.is_output()).map(|access| access.tile);
                    for &Access { tile, mode } in accesses {
                        let last = &mut sites[tile as usize];
                        if mode.reads() && last.take_if(|last| Some(*last) != site).is_some() {
                            sent += f64::from(schedule.tiles[tile as usize].0);
                        }
                        *last = if mode.is_output() { site } else { *last };
                    }
                }
            }
        }
        Ok(sent < schedule.work * LOOSE_BYTES_A_SECOND)
    }
}
