//! The stamps that a list gives its tiles, worked out without a kernel, for `verify`.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use foldhash::HashMap;
use ledgerline_core::walk::Sweep;
use ledgerline_core::{Access, TileId, stamp};
use ledgerline_results::in_parallel;

/// Fewer tasks than this don't pay for a thread.
const TASKS_A_THREAD: usize = 2048;
/// A series that has more patterns than this begins anew.
const PATTERNS_A_SERIES: usize = 16;

/// Every tile's stamp.
#[derive(Default)]
pub(crate) struct Stamps {
    stamps: Vec<AtomicU64>,
    /// By their series.
    patterns: HashMap<u64, Vec<Pattern>>,
    /// For each tile, the place from 1 of its writer in the pattern that is being examined, and otherwise 0.
    writers: Vec<u32>,
}

/// The accesses of a sweep's tasks.
pub(crate) struct Pattern {
    key: u64,
    accesses: Vec<Access>,
    /// Where each task's accesses begin, and then where the last one's end.
    starts: Vec<usize>,
    /// The tasks that may each go to a thread of their own.
    shares: Vec<Range<usize>>,
}

impl Pattern {
    pub fn task(&self, place: usize) -> &[Access] {
        &self.accesses[self.starts[place]..self.starts[place + 1]]
    }

    fn tasks(&self) -> usize {
        self.starts.len() - 1
    }

    /// Whether no task uses a tile that another writes, so that their order doesn't matter. `writers` are all 0, and
    /// are left so.
    fn is_unordered(&self, writers: &mut [u32]) -> bool {
        let all = || (0..self.tasks()).flat_map(|place| self.task(place).iter().map(move |it| (place as u32 + 1, it)));
        let outputs = || all().filter(|(_, access)| access.mode.is_output());
        outputs().for_each(|(task, output)| writers[output.tile as usize] = task);
        let is_unordered = all().all(|(task, access)| [0, task].contains(&writers[access.tile as usize]));
        outputs().for_each(|(_, output)| writers[output.tile as usize] = 0);
        is_unordered
    }
}

impl Stamps {
    /// Adds the next tile.
    pub fn declare(&mut self) {
        self.stamps.push(stamp::first(self.stamps.len() as TileId).into());
    }

    pub fn of(&self, tile: TileId) -> u64 {
        self.stamps[tile as usize].load(Relaxed)
    }

    /// Passes the task with this number.
    pub fn task(&mut self, number: u64, accesses: &[Access]) {
        pass(&self.stamps, number, accesses);
    }

    /// Passes all tasks of a sweep that follows task `base`. If its key is new, `list` is asked for their accesses.
    pub fn sweep(&mut self, base: u64, sweep: Sweep, list: &mut dyn FnMut(u32, &mut Vec<Access>)) -> &Pattern {
        let (Self { stamps, patterns, writers }, tasks) = (self, sweep.tasks as usize);
        let known = patterns.entry(sweep.series).or_default();
        known.retain(|pattern| pattern.tasks() == tasks);
        let index = known.iter().position(|pattern| pattern.key == sweep.key).unwrap_or_else(|| {
            let mut pattern = Pattern { key: sweep.key, accesses: Vec::new(), starts: vec![0], shares: Vec::new() };
            let mut accesses = Vec::new();
            for place in 0..sweep.tasks {
                list(place, &mut accesses);
                pattern.accesses.append(&mut accesses);
                pattern.starts.push(pattern.accesses.len());
            }
            // The walk refuses any other sweep.
            if pattern.accesses.iter().all(|access| (access.tile as usize) < stamps.len()) {
                writers.resize(stamps.len(), 0);
                let is_shared = tasks > TASKS_A_THREAD && pattern.is_unordered(writers);
                let each = if is_shared { TASKS_A_THREAD } else { tasks.max(1) };
                pattern.shares.extend((0..tasks).step_by(each).map(|first| first..tasks.min(first + each)));
            }
            if known.len() == PATTERNS_A_SERIES {
                known.clear();
            }
            known.push(pattern);
            known.len() - 1
        });
        let pattern = &known[index];
        let Ok(_) = in_parallel(&pattern.shares, |places| {
            places.clone().for_each(|place| pass(stamps, base + 1 + place as u64, pattern.task(place)));
            Ok::<_, Infallible>(())
        });
        pattern
    }
}

#[inline]
fn pass(stamps: &[AtomicU64], number: u64, accesses: &[Access]) {
    let mut next = stamp::outputs(number, accesses.iter().map(|access| stamps[access.tile as usize].load(Relaxed)));
    for output in accesses.iter().filter(|access| access.mode.is_output()) {
        stamps[output.tile as usize].store(next(), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_core::Mode;

    use super::*;

    #[test]
    fn sweeps_give_the_stamps_of_single_tasks_whether_or_not_their_tasks_depend_on_each_other() {
        const TASKS: u32 = 5 * TASKS_A_THREAD as u32 + 7;
        let [mut swept, mut single] = [(); 2].map(|()| Stamps::default());
        (0..2 * TASKS).for_each(|_| _ = (swept.declare(), single.declare()));
        let mut base = 0;
        for (round, key) in (0..80).map(|round| (round, round * round % 41)) {
            let accesses = |place: u32| {
                let (next, turn) = ((place + key / 4 + 1) % TASKS, key % 2);
                let (read, written) = match key % 4 {
                    2 => (2 * next, 2 * place),
                    3 => (2 * next, 2 * (place % (TASKS - 9)) + 1),
                    _ => (2 * next + turn, 2 * place + 1 - turn),
                };
                [Access { tile: read, mode: Mode::Read }, Access { tile: written, mode: Mode::Update }]
            };
            let sweep = Sweep { series: 0, key: key.into(), fingerprint: 0, tasks: TASKS - round / 60 };
            let pattern = swept.sweep(base, sweep, &mut |place, list| list.extend(accesses(place)));
            assert_eq!(pattern.shares.len(), if key % 4 < 2 { 6 } else { 1 });
            (0..sweep.tasks).for_each(|place| single.task(base + 1 + u64::from(place), &accesses(place)));
            base += u64::from(sweep.tasks);
            assert!((0..2 * TASKS).all(|tile| swept.of(tile) == single.of(tile)), "in round {round}");
        }
    }
}
