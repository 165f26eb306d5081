//! Sweeps: many tasks that a node passes at once, visiting only those that concern it.

use std::ops::Range;

use ledgerline_core::walk::Sweep;

use crate::raw::{Access, TileId};
use crate::{Accesses, Arg, Flow, Outcome};

/// The tasks of a sweep that have yet to be added.
pub(crate) enum Visits {
    /// Those that the walk names.
    Chosen,
    /// Each of these, as a task by itself.
    Each(Range<u32>),
}

impl Visits {
    /// The place of the next task to add, with the sweep's fingerprint.
    #[inline]
    pub fn next(&mut self, flow: &mut Flow) -> Option<usize> {
        let place = match self {
            _ if flow.error.is_some() => None,
            Self::Chosen => flow.walk.next_in_sweep(),
            Self::Each(places) => places.next(),
        };
        if place.is_none() {
            flow.changes.end_sweep();
        }
        place.map(|place| place as usize)
    }
}

impl Flow {
    /// Adds a task for each number below `count`, for a loop that is run many times over very many tiles. A node calls
    /// `accesses` for all of them only when `name` and `key` are new, and otherwise mainly for those that concern it.
    ///
    /// So for one name, key, count and first output, `accesses` must always give the same, or the run fails.
    ///
    /// ```
    /// # let flow = &mut ledgerline::Flow::sequential(None);
    /// let counters = [0, 1, 2].map(|group| flow.tile::<u32>("counter", 1, group));
    /// for _ in 0..5 {
    ///     flow.sweep("count", (), counters.len(), |at| counters[at].update(), |counter| counter[0] += 1);
    /// }
    /// assert_eq!(flow.read(counters[2])?, [5]);
    /// # ledgerline::Result::<()>::Ok(())
    /// ```
    pub fn sweep<A: Accesses, R: Outcome>(
        &mut self,
        name: &'static str,
        key: impl Arg,
        count: usize,
        accesses: impl Fn(usize) -> A,
        kernel: impl for<'a> Fn(A::Slices<'a>) -> R + Clone + Send + Sync + 'static,
    ) {
        let Ok(tasks) = count.try_into() else {
            return self.refuse(anyhow::anyhow!("sweep `{name}` has over {} tasks; split it", u32::MAX));
        };
        let mut first_output = None;
        (count > 0).then(|| accesses(0)).list(&mut |access| {
            first_output = first_output.or(access.mode.is_output().then_some(access.tile));
        });
        let (series, fingerprint) = (first_output.unwrap_or(0).into(), name.fold(0));
        let sweep = Sweep { series, key: key.fold(name.fold(2)), fingerprint, tasks };
        let list = &mut |place, list: &mut Vec<_>| accesses(place as usize).list(&mut |access| list.push(access));
        let mut visits = self.begin_sweep(sweep, &|_| None, list);
        while let Some(place) = visits.next(self) {
            self.task(name, accesses(place), kernel.clone());
        }
    }

    /// Begins a sweep. If its key is new, `list` is asked for the accesses of each task, and `own` for the block whose
    /// rims it writes.
    pub(crate) fn begin_sweep(
        &mut self,
        sweep: Sweep,
        own: &dyn Fn(u32) -> Option<TileId>,
        list: &mut dyn FnMut(u32, &mut Vec<Access>),
    ) -> Visits {
        let (mut written, is_left_out) = (Vec::new(), self.leaves_out(sweep.tasks));
        let mut list = |place, accesses: &mut Vec<Access>| {
            let first = accesses.len();
            list(place, accesses);
            written.extend(self.changes.written(&accesses[first..]).filter(|&tile| Some(tile) != own(place)));
        };
        let visits = if self.error.is_some() || self.hashes_each_task || is_left_out {
            (0..sweep.tasks).filter(|_| self.error.is_none()).for_each(|place| list(place, &mut Vec::new()));
            Visits::Each(0..if is_left_out { 0 } else { sweep.tasks })
        } else {
            self.backend.begin_sweep(&mut self.walk, sweep, &mut list);
            Visits::Chosen
        };
        self.changes.begin_sweep(sweep, written);
        visits
    }

    /// Whether the list's hash is to be that of releases up to 0.5, in order to verify their results.
    pub fn hashes_each_task(&self) -> bool {
        self.hashes_each_task
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use ledgerline_core::walk::{Batch, Walk};

    use crate::grid::{Block, Grid, Layout};
    use crate::sequential::Sequential;
    use crate::{Flow, Tile};

    /// A node's walk, which runs no kernel, with a grid of `side` by `side` blocks, and two tiles beside each block.
    fn walk(node: u16, nodes: u16, side: usize) -> (Flow, Grid<u8>, Vec<[Tile<u8>; 2]>) {
        let mut flow = Flow::with(Walk::new(node, nodes, None), node, nodes, Box::new(Sequential::without_kernels()));
        let grid = Grid::new(&mut flow, "g", Layout::new(side, side).block(1, 1), |_, _| 0);
        let beside = |block| [0, 1].map(|_| flow.tile("beside", 1, grid.tile(&block).unwrap().1));
        let beside = grid.layout().blocks().map(beside).collect();
        (flow, grid, beside)
    }

    #[test]
    fn a_keyed_sweep_asks_a_node_only_about_the_blocks_near_its_patch() {
        let (mut flow, mut grid, beside) = walk(40, 100, 100);
        let asked = Cell::new(0);
        for step in 0..12 {
            let with = |block: &Block| {
                asked.set(asked.get() + 1);
                beside[block.index][step % 2].update()
            };
            grid.sweep_keyed(&mut flow, "step", step, step % 2, with, |_, _, _, _| ());
            let asked = asked.take();
            assert!(step < 3 || (100..200).contains(&asked), "sweep {step} asks about {asked} blocks");
        }
        flow.check().unwrap();
    }

    #[test]
    fn both_kinds_of_sweep_give_every_node_the_versions_of_single_tasks_and_one_hash() {
        let run = |node, nodes, is_keyed, hashes_each_task| {
            let (mut flow, mut grid, beside) = walk(node, nodes, 12);
            flow.hashes_each_task = hashes_each_task;
            for step in 0..40 {
                let with = |block: &Block| (beside[block.index][step % 3 / 2].update(), beside[step % 2][0].read());
                match is_keyed {
                    true => grid.sweep_keyed(&mut flow, "step", step, step % 6, with, |_, _, _, _| ()),
                    false => grid.sweep(&mut flow, "step", step, with, |_, _, _, _| ()),
                }
                if step % 13 == 12 {
                    grid.balance(&mut flow, &Vec::from_iter((0..144).map(|at| f64::from(1 + 9 * u8::from(at < step)))));
                    grid.visit(&mut flow, "visit", (), &grid.layout().nth(step), beside[0][1].read(), |_, _, _, _| ());
                }
            }
            flow.check().unwrap();
            let versions = Vec::from_iter((0..flow.walk.tiles()).map(|tile| flow.walk.current(tile)));
            (versions, flow.walk.end(&mut Batch::<()>::default()).unwrap().list_hash)
        };
        let (alone, single) = (run(0, 1, false, false), run(0, 1, false, true));
        assert_eq!(alone.0, single.0);
        assert!((0..9).all(|node| run(node, 9, node % 2 == 0, false) == alone));
    }

    #[test]
    fn a_sweep_of_any_tiles_asks_a_node_only_about_its_own() {
        let (mut flow, _, beside) = walk(40, 100, 100);
        let asked = Cell::new(0);
        for step in 0..12 {
            let accesses = |at: usize| {
                asked.set(asked.get() + 1);
                (beside[at][0].read(), beside[at][1].update())
            };
            flow.sweep("step", (), beside.len(), accesses, |_| ());
            assert_eq!(flow.walk.current(beside[9998][1].id()).version, 10_000 * step + 9999);
            let asked = asked.take();
            assert!(step < 3 || (100..150).contains(&asked), "sweep {step} asks about {asked} tiles");
        }
        flow.check().unwrap();
    }

    #[test]
    fn tasks_without_halos_may_write_a_sweeps_tiles_and_still_ask_a_node_only_about_its_own() {
        let (mut flow, mut grid, beside) = walk(40, 100, 100);
        let asked = Cell::new(0);
        for step in 0..8 {
            let with = |block: &Block| {
                asked.set(asked.get() + 1);
                beside[block.index][0].update()
            };
            grid.sweep_keyed(&mut flow, "step", (), (), with, |_, _, _, _| ());
            grid.for_each(&mut flow, "copy", step, |block, tile| (tile.read(), with(block)), |_, _, _| ());
            assert_eq!(flow.walk.current(beside[9998][0].id()).version, 20_000 * step + 19_999);
            let asked = asked.take();
            assert!(step < 3 || (200..300).contains(&asked), "round {step} asks about {asked} blocks");
        }
        flow.check().unwrap();
    }

    #[test]
    fn a_label_has_the_hash_of_its_text_when_earlier_results_are_verified() {
        let (mut flow, grid, _) = walk(0, 1, 3);
        let [one, other] = [5, 7].map(|index| grid.layout().nth(index).label("ground"));
        assert_ne!(flow.fold_label(&one, 0), flow.fold_label(&other, 0));
        flow.hashes_each_task = true;
        let rim = crate::BlockLabel { rim: Some((3, 1)), ..one };
        assert_eq!(flow.fold_label(&one, 0), flow.fold_label(&"ground 1,2", 0));
        assert_eq!(flow.fold_label(&rim, 0), flow.fold_label(&"ground 1,2 rim 3.1", 0));
    }

    #[test]
    fn a_key_that_hides_a_change_fails_the_run() {
        let (mut flow, mut grid, beside) = walk(0, 1, 3);
        for step in 0..6 {
            grid.sweep_keyed(
                &mut flow,
                "step",
                (),
                (),
                |block| beside[block.index][step / 5].update(),
                |_, _, _, _| (),
            );
        }
        assert!(flow.check().unwrap_err().to_string().contains("task 46 (step) is refused: its tiles are not those"));
    }
}
