//! A run inside this process, on some of its threads, whose results come back in memory.
//!
//! It reads no environment variable and has nothing to do with the process's own flow, so a kernel may make one.
//! A kernel that runs a long flow in stretches uses a [`Nest`] instead.

mod adopted;
mod board;
mod crew;
mod nested;
mod saved;

use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Weak};

use anyhow::Context;
use ledgerline_core::job::Writer;
use ledgerline_core::walk::{Batch, Step, Walk};
use ledgerline_core::{Access, Mode, TileId};
use ledgerline_files::CallState;
use ledgerline_node_io::Team;
use ledgerline_results::PartWriter;
pub use ledgerline_results::Unpacked;

pub(crate) use self::adopted::Replay;
use self::board::{Board, Work};
pub(crate) use self::crew::Crew;
pub use self::nested::{Nest, Nested};
use crate::backend::{Backend, Shape};
use crate::exports::Exports;
use crate::flow::early::EarlyParts;
use crate::kernel::{FloatingPoint, Kernel};
use crate::{Error, Flow, Result};

/// How many unfinished tasks the list may be ahead by, for each thread but its own.
const AHEAD: usize = 1024;

/// Runs `program` on this thread and `threads - 1` more, with the sequential result. Setting `stop` fails it at its next task.
///
/// ```
/// let results = ledgerline::private::run(4, &Default::default(), |flow| {
///     let tile = flow.tile_with("tile", 2, 0, |bytes: &mut [u8]| bytes.fill(7));
///     flow.export(tile, "sevens", 0);
///     Ok(())
/// });
/// assert_eq!(results.unwrap().files["sevens"], [7, 7]);
/// ```
pub fn run(threads: usize, stop: &Arc<AtomicBool>, program: impl FnOnce(&mut Flow) -> Result<()>) -> Result<Unpacked> {
    // A file without a name is gone however the process ends.
    let file = tempfile::tempfile().context("can't make a temporary file for the results: set TMPDIR")?;
    let path = PathBuf::from(format!("/proc/self/fd/{}", file.as_raw_fd()));
    let part = Arc::new(PartWriter::create(&path, 0, None)?);
    let board = Arc::new_cyclic(|board: &Weak<Board>| {
        let board = board.clone();
        Board::new(Crew::new(0.0, stop.clone(), move || board.upgrade().iter().for_each(|it| it.wake_one())), false)
    });
    let sleepers = Arc::downgrade(&board);
    let team = Team::new(threads as u32, move || sleepers.upgrade().iter().for_each(|it| it.wake_all()));
    let call = CallState::current();
    std::thread::scope(|scope| {
        // It does with fewer threads if the system has no more.
        let help = || call.during(|| team.join(|| board.help()));
        let helpers = (1..threads).flat_map(|_| std::thread::Builder::new().spawn_scoped(scope, help));
        let (ahead, board) = (helpers.count() * AHEAD, board.clone());
        let backend = Private { list: List::on(board, ahead), part };
        let mut flow = Flow::with(Walk::new(0, 1, None), 0, 1, Box::new(backend));
        team.join(|| {
            let outcome = program(&mut flow);
            flow.close(outcome)
        })
    })?;
    drop(board);
    Ok(Unpacked::of_part(&path)?)
}

/// Does `work` with the rounding that Rust assumes, whatever a library has set for this thread.
pub fn with_default_rounding<T>(work: impl FnOnce() -> T) -> T {
    let _environment = FloatingPoint::DEFAULT.enter();
    work()
}

/// Whether an error is one of [`bad_input`].
pub fn blames_input(error: &Error) -> bool {
    crate::error::is_bad_input(error)
}

/// Passes a program's calls on to a board.
struct List {
    board: Arc<Board>,
    ahead: usize,
    /// The walk needs somewhere to put what an engine would be told.
    unused: Batch<()>,
}

impl List {
    fn on(board: Arc<Board>, ahead: usize) -> Self {
        Self { board, ahead, unused: Batch::default() }
    }

    /// Declares a tile, and returns the work of its recipe.
    fn declare(&mut self, walk: &mut Walk, shape: Shape, recipe: Option<Kernel>) -> Result<(TileId, Option<Work>)> {
        let tile = walk.declare(shape.bytes, shape.group, shape.fingerprint, &mut self.unused, || None)?;
        self.unused.clear();
        self.board.declare();
        let accesses = || vec![(Access { tile, mode: Mode::Write }, shape.bytes)];
        Ok((tile, recipe.map(|kernel| Work { kernel, writer: Writer::Recipe(tile), accesses: accesses() })))
    }

    fn pass_task(&mut self, walk: &mut Walk, step: Step) -> Result<()> {
        walk.task(step, &mut self.unused, || ())?;
        self.unused.clear();
        Ok(())
    }

    fn pass_read(&mut self, walk: &mut Walk, tile: TileId) -> Result<()> {
        walk.read(tile, &mut self.unused)?;
        self.unused.clear();
        Ok(())
    }

    fn add(&self, work: Work) -> Result<()> {
        self.board.add(work, self.ahead)
    }

    fn task(&mut self, walk: &mut Walk, step: Step, kernel: Kernel) -> Result<()> {
        self.pass_task(walk, step)?;
        let accesses = step.accesses.iter().map(|&access| (access, walk.bytes(access.tile))).collect();
        self.add(Work { kernel, writer: Writer::Task(walk.tasks()), accesses })
    }

    fn read(&mut self, walk: &mut Walk, tile: TileId) -> Result<Vec<u8>> {
        self.pass_read(walk, tile)?;
        Ok(self.board.value(tile, walk.bytes(tile))?.bytes().to_vec())
    }
}

struct Private {
    list: List,
    part: Arc<PartWriter>,
}

impl Drop for Private {
    fn drop(&mut self) {
        self.list.board.close();
    }
}

impl EarlyParts for PartWriter {
    fn write(&self, write: &dyn Fn(&PartWriter) -> Result<()>) -> Result<()> {
        write(self)
    }
}

impl Backend for Private {
    fn declare(
        &mut self,
        walk: &mut Walk,
        shape: Shape,
        local: &mut dyn FnMut() -> (String, Option<Kernel>),
    ) -> Result<TileId> {
        let (tile, recipe) = self.list.declare(walk, shape, local().1)?;
        recipe.map_or(Ok(()), |recipe| self.list.add(recipe)).map(|()| tile)
    }

    fn task(&mut self, walk: &mut Walk, step: Step, kernel: &mut dyn FnMut() -> Kernel) -> Result<()> {
        self.list.task(walk, step, kernel())
    }

    fn read(&mut self, walk: &mut Walk, tile: TileId) -> Result<Vec<u8>> {
        self.list.read(walk, tile)
    }

    fn workers(&self) -> u32 {
        (1 + self.list.ahead / AHEAD) as u32
    }

    fn early_parts(&mut self) -> Result<Option<Arc<dyn EarlyParts>>> {
        Ok(Some(self.part.clone()))
    }

    fn crew(&mut self) -> Arc<Crew> {
        self.list.board.crew.clone()
    }

    fn end(&mut self, _walk: &Walk) -> Result<()> {
        self.list.board.finish_all()
    }

    fn finish(&mut self, walk: &Walk, exports: &Exports) -> Result<()> {
        for tile in exports.tiles() {
            let value = self.list.board.value(tile, walk.bytes(tile))?;
            exports.deliver_tile(&self.part, walk.current(tile), "", &value, false)?;
        }
        exports.deliver_rest(&self.part)?;
        Ok(self.part.finish()?)
    }

    fn fail(&mut self, _walk: &Walk, _error: &Error) {}
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::Ordering;

    use super::*;
    use crate::bad_input;

    /// Tasks that read and write scattered tiles, with reads and early exports between them. Returns the final values.
    fn stir(flow: &mut Flow) -> Result<Vec<u64>> {
        let tiles =
            Vec::from_iter((0..17).map(|i| flow.tile_with(&format!("{i}"), 1, 0, move |it: &mut [u64]| it[0] = i)));
        let mut seed = 1;
        for step in 0..20_000 {
            seed = (seed * 75 + 74) % 65_537;
            let (from, to) = (tiles[seed % 17], tiles[(seed + 1 + seed / 17 % 16) % 17]);
            flow.task("stir", (from.read(), to.update()), |(from, to)| to[0] = to[0].rotate_left(7) ^ from[0]);
            if step % 5000 == 0 {
                seed += flow.read(to)?[0] as usize % 100;
                flow.export_now(|flow| flow.export(to, &format!("at {step}"), 0));
            }
        }
        tiles.iter().zip(0..).for_each(|(&tile, place)| flow.export(tile, "all", 8 * place));
        tiles.into_iter().map(|tile| Ok(flow.read(tile)?[0])).collect()
    }

    #[test]
    fn any_number_of_threads_gives_the_sequential_result() {
        let right = stir(&mut Flow::sequential(None)).unwrap();
        let [one, many] =
            [1, 5].map(|threads| run(threads, &Arc::default(), |flow| stir(flow).map(drop)).unwrap().files);
        assert_eq!((&one, one.len()), (&many, 5));
        assert_eq!(one["all"], bytemuck::cast_slice::<_, u8>(&right));
    }

    #[test]
    fn the_error_is_the_first_in_the_list_even_if_a_later_task_fails_sooner() {
        let has_failed = Arc::new(AtomicBool::new(false));
        let outcome = run(2, &Arc::default(), |flow| {
            let ([a, b], seen) = (["a", "b"].map(|name| flow.tile::<u8>(name, 1, 0)), has_failed.clone());
            flow.task("early", a.update(), move |_| {
                while !seen.load(Ordering::Relaxed) {
                    std::thread::yield_now();
                }
                Err(bad_input("the first"))
            });
            flow.task("late", b.update(), move |_| Err(has_failed.swap(true, Ordering::Relaxed)));
            Ok(())
        });
        let error = outcome.unwrap_err();
        assert!(blames_input(&error) && error.to_string().contains("the first"), "{error}");
    }
}
