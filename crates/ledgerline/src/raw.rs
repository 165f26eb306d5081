//! The untyped calls beneath the API, for task lists and for other languages.
//!
//! They are methods of [`Flow`]. Each takes a closure for whatever only the owner needs, so a node that the call
//! doesn't concern allocates nothing. After an error the flow is spent: pass the error to [`Flow::close`].

use std::collections::BTreeSet;

use anyhow::anyhow;
pub use ledgerline_core::control::{NODE_ENV, Variable};
pub use ledgerline_core::edition::{Changed, Edition};
pub use ledgerline_core::job::View;
pub use ledgerline_core::names::MAX_TILE_BYTES;
pub use ledgerline_core::stamp::{GOLDEN, scramble};
use ledgerline_core::walk::{Step, Walk, WalkError};
pub use ledgerline_core::{Access, Mode, TileId};
pub use ledgerline_node_io::kernel::{failed_audit, waive_audit};
pub use ledgerline_node_io::{OwnChild, printing};
use parking_lot::Mutex;

pub use crate::arg::fold_bytes;
pub use crate::array::RawArray;
use crate::backend::Backend;
pub use crate::backend::{Shape, VariableLog, WaitWrapper};
pub use crate::edition::{allow, edition};
pub use crate::error::exit_code;
pub use crate::exports::{Pack, Rows};
pub use crate::flow::compared::digest_of;
use crate::kernel::FloatingPoint;
pub use crate::kernel::{Foreign, Kernel};
pub use crate::reduce::{FAN_IN, Join, Op, RawReduction, folding, joins};
use crate::{Error, Flow, Group, Result};

impl Flow {
    /// Makes untyped calls unless an earlier one has failed, and keeps their error for [`Flow::check`].
    ///
    /// The program's rounding and traps hold for the kernels that they add, and not for the library's own arithmetic.
    #[inline]
    pub fn attempt<V>(&mut self, call: impl FnOnce(&mut Self) -> Result<V>) -> Option<V> {
        let outer = self.calls.floats;
        self.calls.floats = outer.or_else(|| Some(FloatingPoint::current()));
        let _environment = FloatingPoint::DEFAULT.enter();
        let outcome = self.check().and_then(|()| call(self));
        self.calls.floats = outer;
        outcome.map_err(|error| self.refuse(error)).ok()
    }

    /// Declares a tile. `local` gives its name and the recipe for its first value (`None` for zeros). A recipe gets
    /// one zeroed output.
    #[inline]
    pub fn declare_raw(&mut self, shape: Shape, local: impl FnOnce() -> (String, Option<Kernel>)) -> Result<TileId> {
        // Every node may have to run a recipe in another language.
        let may_skip = self.skips_tiles && self.calls.current.is_none();
        let skipped = may_skip.then(|| self.walk.skip_tile(shape.bytes, shape.group, shape.fingerprint));
        skipped.flatten().map_or_else(|| self.declare_slowly(shape, local), Ok)
    }

    fn declare_slowly(&mut self, shape: Shape, local: impl FnOnce() -> (String, Option<Kernel>)) -> Result<TileId> {
        let (number, mark, mut local) = (self.walk.tiles(), self.calls.marker(), once(local));
        let mut local = || {
            let (name, recipe) = local();
            (name, recipe.map(mark))
        };
        let mut asked = self.is_to_compare(shape).then(&mut local);
        if let Some((_, Some(recipe))) = &asked {
            self.compare(recipe, shape)?;
        }
        let declared = self.backend.declare(&mut self.walk, shape, &mut || asked.take().unwrap_or_else(&mut local));
        declared.map_err(|error| misuse(error, || format!("tile {number}")))
    }

    /// Adds a task. `fingerprint` is a hash of the kernel's name and arguments: see [`Arg`](crate::Arg).
    #[inline(always)]
    pub fn task_raw(
        &mut self,
        name: &str,
        fingerprint: u64,
        accesses: &[Access],
        kernel: impl FnOnce() -> Kernel,
    ) -> Result<()> {
        let step = Step { fingerprint, accesses };
        self.changes.note_task(accesses);
        if self.leaves_out(1) {
            return Ok(());
        }
        match self.walk.skip(step) {
            Ok(true) if !self.walk.at_stop() => Ok(()),
            skipped => self.task_slowly(name, step, skipped, &mut once(kernel)),
        }
    }

    /// Has `wrapper` make each of this thread's waits, so that it can let go of a lock that kernels need. Returns false
    /// if the run is sequential, and so has no other threads.
    pub fn wrap_waits(&mut self, wrapper: WaitWrapper) -> bool {
        self.backend.wrap_waits(wrapper)
    }

    /// How many workers each node has. The list must not depend on it.
    pub fn workers(&self) -> u32 {
        self.backend.workers()
    }

    /// How many tasks and reads the list has so far.
    pub fn position(&self) -> u64 {
        self.walk.position() + self.replay.as_ref().map_or(0, |replay| replay.left_out)
    }

    /// Waits until this node has started its part of the first `steps` tasks and reads. It changes no result. Work
    /// can be taken off a lost or slow machine only beyond what all nodes have walked, so it pays to stay near.
    ///
    /// The rest of the list must not use the `spent` tiles. Their copies go now, and not at its end.
    pub fn await_start(&mut self, steps: u64, spent: &[TileId]) {
        self.backend.await_start(&mut self.walk, steps, spent);
    }

    /// Lets single tiles be taken off a lost or slow machine, in place of whole groups. Call it before any tile is
    /// declared, and only in a program that moves no group itself.
    pub fn let_shifts_split_groups(&mut self) {
        self.walk.let_shifts_split_groups();
    }

    /// Returns a tile's current bytes, on every node. It stops the walk until they are computed.
    pub fn read_raw(&mut self, tile: TileId) -> Result<Vec<u8>> {
        self.read_by(tile, |backend, walk| backend.read(walk, tile))
    }

    pub(crate) fn read_by(
        &mut self,
        tile: TileId,
        read: impl FnOnce(&mut dyn Backend, &mut Walk) -> Result<Vec<u8>>,
    ) -> Result<Vec<u8>> {
        self.check()?;
        self.scratch.check(tile)?;
        if let Some(replay) = self.replay.as_mut().filter(|_| tile < self.walk.tiles()) {
            replay.left_out += 1;
            return replay.log.take(self.walk.bytes(tile));
        }
        let value = read(&mut *self.backend, &mut self.walk).map_err(|error| misuse(error, || "a read".into()))?;
        if self.walk.at_stop() {
            let tasks = self.walk.tasks();
            self.stop(&|| format!("the read of tile {tile} after task {tasks}"))?;
        }
        Ok(value)
    }

    /// Puts a tile's final bytes at `offset` of the result file `file`.
    pub fn export_raw(&mut self, tile: TileId, file: &str, offset: u64) -> Result<()> {
        self.export_tile(tile, None, file, offset)
    }

    /// Like [`Flow::export_raw`], for a tile that holds a rectangle of the file. The first row goes at `offset`.
    pub fn export_rows_raw(&mut self, tile: TileId, rows: Rows, file: &str, offset: u64) -> Result<()> {
        self.export_tile(tile, Some(rows), file, offset)
    }

    /// How many tiles have been declared, which is the next one's number.
    pub fn tiles_raw(&self) -> TileId {
        self.walk.tiles()
    }

    /// A tile's group.
    pub fn group_raw(&self, tile: TileId) -> Result<Group> {
        Ok(self.walk.group(tile)?)
    }

    #[inline(never)]
    fn task_slowly(
        &mut self,
        name: &str,
        step: Step,
        skipped: Result<bool, WalkError>,
        kernel: &mut dyn FnMut() -> Kernel,
    ) -> Result<()> {
        let number = self.walk.tasks() + u64::from(skipped != Ok(true));
        let mark = self.calls.marker();
        let passed = match skipped {
            Ok(true) => Ok(()),
            Ok(false) => self
                .scratch
                .check_all(step.accesses)
                .and_then(|()| self.backend.task(&mut self.walk, step, &mut || mark(kernel()))),
            Err(error) => Err(error.into()),
        };
        passed.map_err(|error| misuse(error, || format!("task {number} ({name})")))?;
        if self.walk.at_stop() {
            if self.walk.position().is_power_of_two() {
                self.snapshots.check(&self.walk)?;
            }
            let output = step.accesses.iter().find(|access| access.mode.is_output()).map_or(0, |access| access.tile);
            self.stop(&|| format!("task {number} ({name}, writing tile {output})"))?;
        }
        Ok(())
    }
}

/// The outcome of a kernel that follows C's custom of returning 0 for success.
pub fn status(code: i32) -> Result<(), String> {
    if code == 0 { Ok(()) } else { Err(format!("it returned the status {code}")) }
}

/// A kernel's name that lasts as long as the process. Each distinct name is stored once.
pub fn intern(name: &str) -> &'static str {
    static NAMES: Mutex<BTreeSet<&'static str>> = Mutex::new(BTreeSet::new());
    let mut names = NAMES.lock();
    let kept = names.get(name).copied().unwrap_or_else(|| name.to_owned().leak());
    names.insert(kept);
    kept
}

/// Says which call broke the model's rules. Other errors already say where they are.
fn misuse(error: Error, call: impl FnOnce() -> String) -> Error {
    if error.is::<WalkError>() { anyhow!("{} is refused: {error}", call()) } else { error }
}

#[inline(always)]
fn once<T>(function: impl FnOnce() -> T) -> impl FnMut() -> T {
    let mut function = Some(function);
    move || function.take().expect("a backend asks once")()
}
