//! A flow that kernels run in stretches. To the outer list it is a tile, and each stretch is one task.
//!
//! The program's own variables can't be saved, so they are made again, as after a node's restart. The program starts
//! from the top. Up to the pause, its tasks are left out and its reads are answered from a log.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{bail, ensure};
use bytemuck::Pod;
use ledgerline_core::walk::{Step, Walk};
use ledgerline_core::{Buffer, Position, TileId};
use ledgerline_results::PartWriter;
use parking_lot::Mutex;

use super::board::{Board, Work};
use super::saved::{Head, Log};
use super::{AHEAD, Crew, List};
use crate::backend::{Backend, Shape};
use crate::exports::Exports;
use crate::flow::early::{EarlyParts, Whole};
use crate::kernel::Kernel;
use crate::{Arg, Error, Flow, Result, Tile};

/// What a kernel needs to run a [`Nested`] flow: its node's other workers, and the way out for files.
///
/// ```
/// # use ledgerline::{Flow, Result, private::Nested};
/// fn count_to(end: u64, flow: &mut Flow) -> Result<u64> {
///     let count = flow.tile::<u64>("count", 1, 0);
///     while flow.read(count)?[0] < end {
///         flow.task("add", count.update(), |count| count[0] += 1);
///     }
///     Ok(end)
/// }
/// # let flow = &mut Flow::sequential(None);
/// let saved = flow.tile::<u8>("saved", 4096, 0);
/// for end in [10, 20] {
///     let nest = flow.nest(false);
///     flow.task_with("stretch", end, saved.update(), move |end, saved| -> Result<()> {
///         let mut nested = Nested::open(&nest, saved)?;
///         nested.run(&nest, |flow| count_to(end, flow))?;
///         nested.save(saved);
///         Ok(())
///     });
/// }
/// # flow.check().unwrap();
/// ```
#[derive(Clone)]
pub struct Nest {
    crew: Arc<Crew>,
    parts: Option<Arc<dyn EarlyParts>>,
    /// That of its task.
    position: Position,
    is_urgent: bool,
    memory: u64,
}

impl Flow {
    /// The nest for the kernel of the next task. If that `is_urgent`, the workers of later ones help it before they
    /// work for themselves. Otherwise only idle workers do.
    pub fn nest(&mut self, is_urgent: bool) -> Nest {
        let crew = self.crew.get_or_insert_with(|| self.backend.crew()).clone();
        let (parts, memory) = (self.attempt(Self::early_parts).flatten(), self.memory() / u64::from(self.workers()));
        Nest { crew, parts, position: self.position() + 1, is_urgent, memory }
    }

    /// Call it after some tasks whose nested flows may export files. None is handed out until the nodes have compared
    /// their lists up to there, which they then do at once.
    pub fn release_nested_files(&mut self) {
        self.backend.mark(&self.walk, format!("task {}", self.walk.tasks()));
    }

    /// Makes the [files](Nested::files) of a nested flow part of the results, which are not complete without them.
    pub fn expect_files(&mut self, files: &[(String, u64)]) {
        for (file, bytes) in files {
            self.walk.note((file.as_str(), *bytes).fold(0));
            let whole = Whole { bytes: *bytes, origin: Whole::NESTED };
            self.attempt(|flow| flow.exports.name(file).map(|name| flow.exports.whole.insert(name, whole)));
        }
    }
}

/// A flow inside a kernel, which can pause, be saved as bytes, and go on in a later kernel of any node.
///
/// It has one node. Whatever it exports with [`Flow::export_now`] leaves with the outer run's early exports, and it can
/// leave no other results. A kernel may keep it for the next one, which then need not open the bytes.
pub struct Nested {
    flow: Flow,
    board: Arc<Board>,
    shared: Arc<Shared>,
}

/// What it shares with its backend.
struct Shared {
    log: Mutex<Log>,
    parts: Option<Arc<dyn EarlyParts>>,
    /// That of the outer task which is running it.
    position: AtomicU64,
}

impl Nested {
    /// Begins a flow. If `saved` is neither empty nor zeros, the program must make the calls of the one that was saved.
    pub fn open(nest: &Nest, mut saved: &[u8]) -> Result<Self> {
        let (head, log) = if saved.is_empty() { Default::default() } else { Head::read(&mut saved)? };
        let values = head.values(saved)?;
        let board = Arc::new(Board::new(nest.crew.clone(), true));
        let shared = Arc::new(Shared { log: log.into(), parts: nest.parts.clone(), position: 0.into() });
        let behind = (head.position > 0).then(|| Behind { position: head.position, values, recipes: BTreeMap::new() });
        let backend =
            Inner { list: List::on(board.clone(), AHEAD), shared: shared.clone(), behind, memory: nest.memory };
        Ok(Self { flow: Flow::with(Walk::new(0, 1, None), 0, 1, Box::new(backend)), board, shared })
    }

    /// Has `stretch` add to the list, and then finishes all its tasks, even if it fails. It must not end before the
    /// place at which the flow was saved.
    pub fn run<V>(&mut self, nest: &Nest, stretch: impl FnOnce(&mut Flow) -> Result<V>) -> Result<V> {
        let (_place, flow) = (nest.crew.enter(&self.board, nest.position, nest.is_urgent), &mut self.flow);
        self.shared.position.store(nest.position, Relaxed);
        let outcome = stretch(flow);
        match flow.error.take() {
            Some(error) => Err(error),
            None if outcome.is_err() => self.board.finish_all().and(outcome),
            None => flow.backend.end(&flow.walk).and(outcome),
        }
    }

    /// A tile's value. Unlike a read, it is no part of the list.
    pub fn peek<T: Pod>(&self, tile: Tile<T>) -> Result<Vec<T>> {
        let value = self.board.value(tile.id(), self.flow.walk.bytes(tile.id()))?;
        Ok(bytemuck::cast_slice(value.bytes()).to_vec())
    }

    /// Puts it at the start of `to`, if it fits, and otherwise changes nothing. Returns how many bytes it takes.
    pub fn save(&self, to: &mut [u8]) -> usize {
        let (values, receipts) = (self.board.written(), self.flow.early.receipts());
        let tiles = values.iter().map(|(tile, value)| (*tile, value.bytes().len())).collect();
        Head { position: self.flow.position(), tiles, receipts }.write(&self.shared.log.lock(), &values, to)
    }

    /// The names and sizes of all the files that it has exported, for [`Flow::expect_files`].
    pub fn files(&self) -> Vec<(String, u64)> {
        self.flow.exports.whole.iter().map(|(name, whole)| (name.to_string(), whole.bytes)).collect()
    }
}

impl EarlyParts for Shared {
    fn label(&self, file: &str, origin: u64) -> String {
        self.parts.as_ref().map_or_else(|| file.into(), |parts| parts.label(file, origin))
    }

    fn write(&self, write: &dyn Fn(&PartWriter) -> Result<()>) -> Result<()> {
        self.parts.iter().try_for_each(|parts| {
            parts.reach(self.position.load(Relaxed));
            parts.write(write)
        })
    }

    fn closed(&self, files: &[&str]) -> Result<()> {
        self.parts.iter().try_for_each(|parts| parts.closed(files))
    }
}

struct Inner {
    list: List,
    shared: Arc<Shared>,
    /// Until the walk is back at the pause.
    behind: Option<Behind>,
    memory: u64,
}

struct Behind {
    position: Position,
    values: Vec<(TileId, Arc<Buffer>)>,
    /// Those of the tiles that no task has written yet.
    recipes: BTreeMap<TileId, Work>,
}

impl Inner {
    /// Whether the next task or read came before the pause. The first time that it did not, the tiles get their values.
    fn is_behind(&mut self, walk: &Walk) -> Result<bool> {
        if let Some(Behind { values, recipes, .. }) = self.behind.take_if(|it| it.position == walk.position()) {
            let fits = values.iter().all(|(it, value)| *it < walk.tiles() && walk.bytes(*it) == value.bytes().len());
            ensure!(fits, "{OTHER_CALLS}");
            self.list.board.restore(values);
            recipes.into_values().try_for_each(|recipe| self.list.add(recipe))?;
        }
        Ok(self.behind.is_some())
    }
}

pub(super) const OTHER_CALLS: &str = "the program of a nested flow has not made the calls of the one that was saved";

impl Backend for Inner {
    fn declare(
        &mut self,
        walk: &mut Walk,
        shape: Shape,
        local: &mut dyn FnMut() -> (String, Option<Kernel>),
    ) -> Result<TileId> {
        let (tile, recipe) = self.list.declare(walk, shape, local().1)?;
        match (&mut self.behind, recipe) {
            (Some(behind), recipe) => behind.recipes.extend(recipe.map(|recipe| (tile, recipe))),
            (None, Some(recipe)) => self.list.add(recipe)?,
            (None, None) => {}
        }
        Ok(tile)
    }

    fn task(&mut self, walk: &mut Walk, step: Step, kernel: &mut dyn FnMut() -> Kernel) -> Result<()> {
        if !self.is_behind(walk)? {
            return self.list.task(walk, step, kernel());
        }
        for output in step.accesses.iter().filter(|access| access.mode.is_output()) {
            self.behind.iter_mut().for_each(|behind| drop(behind.recipes.remove(&output.tile)));
        }
        self.list.pass_task(walk, step)
    }

    fn read(&mut self, walk: &mut Walk, tile: TileId) -> Result<Vec<u8>> {
        if self.is_behind(walk)? {
            self.list.pass_read(walk, tile)?;
            return self.shared.log.lock().take(walk.bytes(tile));
        }
        self.list.read(walk, tile).inspect(|value| self.shared.log.lock().add(value))
    }

    fn memory(&self) -> u64 {
        self.memory
    }

    fn early_parts(&mut self) -> Result<Option<Arc<dyn EarlyParts>>> {
        Ok(Some(self.shared.clone()))
    }

    fn end(&mut self, walk: &Walk) -> Result<()> {
        ensure!(!self.is_behind(walk)?, "{OTHER_CALLS}");
        self.list.board.finish_all()
    }

    fn finish(&mut self, _walk: &Walk, _exports: &Exports) -> Result<()> {
        bail!("a nested flow can't be closed")
    }

    fn fail(&mut self, _walk: &Walk, _error: &Error) {}
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::private::run;

    /// Takes so many steps, each of which depends on a read and on a recipe, and exports every tenth.
    fn stir(flow: &mut Flow, name: &str, steps: u64) -> Result<()> {
        let salt = flow.tile_with("salt", 1, 0, |it: &mut [u64]| it[0] = 12_345);
        let tiles = Vec::from_iter((0..5).map(|i| flow.tile_with("x", 1, 0, move |it: &mut [u64]| it[0] = i)));
        for step in 0..steps {
            let turn = flow.read(tiles[step as usize % 5])?[0] as u32;
            for tile in &tiles {
                flow.task("stir", (salt.read(), tile.update()), move |(salt, it)| {
                    it[0] = it[0].rotate_left(turn) ^ salt[0]
                });
            }
            if step % 10 == 9 {
                flow.export_now(|flow| flow.export(tiles[0], &format!("{name} at {step}"), 0));
            }
        }
        Ok(())
    }

    #[test]
    fn flows_that_are_saved_and_opened_again_leave_the_files_of_unbroken_ones() {
        let whole = run(1, &Arc::default(), |flow| stir(flow, "a", 45).and(stir(flow, "b", 45))).unwrap().files;
        for threads in [1, 5] {
            let program = |flow: &mut Flow| {
                let saves = ["a", "b"].map(|name| (name, flow.tile::<u8>(name, 2000, 0)));
                for (steps, (name, saved)) in [3, 3, 20, 45].into_iter().flat_map(|it| saves.map(|save| (it, save))) {
                    let nest = flow.nest(name == "a");
                    flow.task("stretch", saved.update(), move |saved| -> Result<()> {
                        let mut nested = Nested::open(&nest, saved)?;
                        nested.run(&nest, |flow| stir(flow, name, steps))?;
                        assert!(nested.save(saved) <= saved.len() && nested.files().len() as u64 == steps / 10);
                        Ok(())
                    });
                }
                Ok(())
            };
            assert_eq!((run(threads, &Arc::default(), program).unwrap().files, 8), (whole.clone(), whole.len()));
        }
    }

    #[test]
    fn a_saved_flow_goes_on_in_the_list_around_it() {
        use crate::grid::{Grid, Layout};
        let steps = |flow: &mut Flow, grid: &mut Grid<u32>, steps: std::ops::Range<u32>| {
            for step in steps {
                let salt = flow.with_scratch_tiles(|flow| {
                    let salt = flow.tile_with("salt", 1, 0, move |it: &mut [u32]| it[0] = step);
                    flow.read(salt)
                })?[0];
                grid.stencil(flow, "mix", move |it| it[(0, 1)].rotate_left(3) ^ it[(-1, 0)] ^ salt);
                flow.export_now(|flow| grid.export_npy(flow, &format!("{step}.npy")));
            }
            Ok::<_, Error>(())
        };
        let begin = move |flow: &mut Flow| {
            let mut grid = Grid::new(flow, "g", Layout::new(12, 12).block(4, 4), |row, col| (row * 12 + col) as u32);
            steps(flow, &mut grid, 0..5).map(|()| grid)
        };
        let whole = run(1, &Arc::default(), |flow| begin(flow).and_then(|mut grid| steps(flow, &mut grid, 5..8)));
        let adopted = run(3, &Arc::default(), |flow| {
            let (saved, nest) = (flow.tile::<u8>("saved", 1 << 16, 0), flow.nest(false));
            flow.task("stretch", saved.update(), move |saved| -> Result<()> {
                let mut nested = Nested::open(&nest, saved)?;
                nested.run(&nest, begin).map(|_| assert!(nested.save(saved) <= saved.len()))
            });
            let (before, mut grid) = (flow.position(), flow.adopt(saved, begin)?);
            assert!(flow.position() < before + 20);
            steps(flow, &mut grid, 5..8)
        });
        assert_eq!(adopted.unwrap().files, whole.unwrap().files);
    }

    #[test]
    fn too_little_room_changes_nothing_and_another_program_is_refused() {
        let (nest, mut saved) = (Flow::sequential(None).nest(false), [0; 1000]);
        let mut nested = Nested::open(&nest, &[]).unwrap();
        nested.run(&nest, |flow| stir(flow, "a", 8)).unwrap();
        assert!(nested.save(&mut saved[..100]) > 100 && saved == [0; 1000]);
        nested.save(&mut saved);
        let shorter = Nested::open(&nest, &saved).unwrap().run(&nest, |flow| stir(flow, "a", 7));
        assert_eq!(shorter.unwrap_err().to_string(), OTHER_CALLS);
    }
}
