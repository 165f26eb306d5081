//! Cuts a list into *stretches*, each of which keeps all cores busy for a moment by itself.
//!
//! A node walks at most two stretches ahead of its tasks. Looking further would gain it little, and work can be taken
//! off a lost or slow machine only beyond what has been walked. Where tasks form long chains, a stretch goes on until it
//! has enough of those.

use ledgerline::raw::{Access, TileId};

use crate::effort::Schedule;
use crate::mix::Mix;
use crate::{Entry, List, Malformed};

/// A stretch has work for at least this long.
const SECONDS: f64 = 0.5;
/// With this many tasks for each node, the walk's own window is as near, and nothing is cut any more.
const MOST_TASKS_A_NODE: u64 = 1 << 13;
/// The tiles' last uses are looked for in lists of up to this many of the longest stretches.
const SEARCHED_STRETCHES: u64 = 4;

pub(crate) struct Stretches {
    cores: f64,
    most_tasks: u64,
    /// Its clock restarts with each stretch. It is dropped when cutting ends.
    schedule: Option<Schedule>,
    /// The tasks so far, and those before the present stretch.
    tasks: u64,
    before: u64,
    /// Found at the end of the first stretch.
    last_uses: Option<LastUses>,
}

impl Stretches {
    pub fn new(nodes: usize, workers: u32) -> Self {
        let (cores, most_tasks) = (nodes as f64 * f64::from(workers), nodes as u64 * MOST_TASKS_A_NODE);
        Self { cores, most_tasks, schedule: Some(Schedule::default()), tasks: 0, before: 0, last_uses: None }
    }

    pub fn tile(&mut self, bytes: u32) {
        self.schedule.iter_mut().for_each(|schedule| schedule.tile(bytes));
    }

    /// If this task ends a stretch, returns how many tasks came before that.
    #[inline]
    pub fn task(&mut self, task: Mix, accesses: &[Access]) -> Option<u64> {
        let schedule = self.schedule.as_mut()?;
        self.tasks += 1;
        if schedule.task(task, accesses).is_err() || self.tasks - self.before > self.most_tasks {
            self.schedule = None;
            return None;
        }
        (schedule.work >= self.cores * schedule.span().max(SECONDS)).then(|| {
            schedule.restart();
            std::mem::replace(&mut self.before, self.tasks)
        })
    }

    /// The tiles that the list has used for the last time since this was last asked.
    pub fn spent(&mut self, list: &List) -> Result<&[TileId], Malformed> {
        let uses = match &mut self.last_uses {
            Some(uses) => uses,
            none => none.insert(LastUses::of(list, self.most_tasks * SEARCHED_STRETCHES)?),
        };
        let end = uses.tasks.partition_point(|&task| task <= self.tasks);
        Ok(&uses.tiles[std::mem::replace(&mut uses.passed, end)..end])
    }
}

/// The tiles, in the order of the last tasks that use them.
#[derive(Default)]
struct LastUses {
    tasks: Vec<u64>,
    tiles: Vec<TileId>,
    passed: usize,
}

impl LastUses {
    /// Empty for a list of more than `most_tasks`.
    fn of(list: &List, most_tasks: u64) -> Result<Self, Malformed> {
        let (mut entries, mut last, mut number) = (list.entries(), Vec::new(), 0);
        while let Some(entry) = entries.next_entry()? {
            match entry {
                Entry::Tile(_) => last.push(0),
                Entry::Task(..) if number == most_tasks => return Ok(Self::default()),
                Entry::Task(_, accesses) => {
                    number += 1;
                    for access in accesses {
                        *last.get_mut(access.tile as usize).ok_or(Malformed)? = number;
                    }
                }
            }
        }
        let mut used = Vec::from_iter(last.into_iter().zip(0..).filter(|&(task, _)| task > 0));
        used.sort_unstable();
        let (tasks, tiles) = used.into_iter().unzip();
        Ok(Self { tasks, tiles, passed: 0 })
    }
}

#[cfg(test)]
mod tests {
    use ledgerline::raw::Mode;

    use super::*;

    /// The tasks that end a stretch, among 4,000 that each sleep and update the tile that `tile` gives them.
    fn ends(sleep_us: u64, tile: fn(u32) -> u32) -> Vec<u32> {
        let mut stretches = Stretches::new(2, 4);
        (0..100).for_each(|_| stretches.tile(8));
        let task = Mix { sleep_us, ..Mix::default() };
        (1..=4000)
            .filter(|&number| stretches.task(task, &[Access { tile: tile(number - 1), mode: Mode::Update }]).is_some())
            .collect()
    }

    #[test]
    fn a_wide_list_is_cut_every_half_second() {
        assert_eq!(ends(4000, |task| task % 100), [1000, 2000, 3000, 4000]);
    }

    #[test]
    fn chains_that_follow_each_other_are_cut_only_once_each_core_has_one() {
        let ends = ends(100_000, |task| task / 400);
        assert!(ends.len() == 1 && (3200..=3201).contains(&ends[0]), "{ends:?}");
    }

    #[test]
    fn one_chain_is_never_cut() {
        assert!(ends(100_000, |_| 0).is_empty());
    }
}
