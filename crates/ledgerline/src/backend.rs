//! What a [`Flow`](crate::Flow) hands the calls that concern this process to.

use std::path::Path;
use std::sync::Arc;

use ledgerline_core::control::Values;
use ledgerline_core::walk::{Group, Step, Sweep, Walk};
use ledgerline_core::{Access, Position, TileId};
use ledgerline_node_io::Courier;
pub use ledgerline_node_io::{VariableLog, WaitWrapper};

use crate::exports::Exports;
use crate::flow::early::EarlyParts;
use crate::kernel::Kernel;
use crate::private::Crew;
use crate::{Error, Result, Screen};

/// A tile's declaration, less its name and recipe.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    /// Its size.
    pub bytes: usize,
    /// Its group.
    pub group: Group,
    /// A hash of its name, and of whatever its first value depends on.
    pub fingerprint: u64,
}

/// One way to carry out a list. Each method moves `walk` past its call.
pub(crate) trait Backend: Send {
    /// Declares a tile. `local` gives its name and recipe, and is called only if this process owns it.
    fn declare(
        &mut self,
        walk: &mut Walk,
        shape: Shape,
        local: &mut dyn FnMut() -> (String, Option<Kernel>),
    ) -> Result<TileId>;

    /// Takes a task that the walk can't skip.
    fn task(&mut self, walk: &mut Walk, step: Step, kernel: &mut dyn FnMut() -> Kernel) -> Result<()>;

    /// See [`Walk::begin_sweep`].
    fn begin_sweep(&mut self, walk: &mut Walk, sweep: Sweep, list: &mut dyn FnMut(u32, &mut Vec<Access>)) {
        walk.begin_sweep(sweep, list);
    }

    /// The tasks and recipes from here to [`Backend::end_call`] must run on this thread.
    fn begin_call(&mut self) {}

    /// Returns once this process's tasks and recipes since [`Backend::begin_call`] have run.
    fn end_call(&mut self) {}

    /// Returns once the tasks so far that this process runs have finished.
    fn await_tasks(&mut self) {}

    /// See [`Flow::await_start`](crate::Flow::await_start).
    fn await_start(&mut self, _walk: &mut Walk, _position: Position, _spent: &[TileId]) {}

    /// See [`Flow::workers`](crate::Flow::workers).
    fn workers(&self) -> u32 {
        1
    }

    /// Returns a tile's current value.
    fn read(&mut self, walk: &mut Walk, tile: TileId) -> Result<Vec<u8>>;

    /// The walk is at a stop, just after the call that `what` describes.
    fn stop(&mut self, _walk: &mut Walk, _what: &dyn Fn() -> String) -> Result<()> {
        Ok(())
    }

    /// Has the nodes compare their walks here too, just after the task that `what` describes.
    fn mark(&mut self, _walk: &Walk, _what: String) {}

    /// Whether this process is one of a run's nodes.
    fn is_node(&self) -> bool {
        false
    }

    /// Offers the program's values for comparison with the other nodes'.
    fn compare(&mut self, _values: &Values) {}

    /// See [`Flow::variable_log`](crate::Flow::variable_log).
    fn variable_log(&self) -> Option<VariableLog> {
        None
    }

    /// The program says how far it has got, from 0 to 1.
    fn progress(&mut self, _share: f64) {}

    /// Where the program shows things.
    fn screen(&self) -> Screen {
        Screen::default()
    }

    /// The program says how long its next task takes.
    fn expect(&mut self, _seconds: f64) {}

    /// See [`Flow::wrap_waits`](crate::Flow::wrap_waits).
    fn wrap_waits(&mut self, _wrapper: WaitWrapper) -> bool {
        false
    }

    /// See [`Flow::memory`](crate::Flow::memory).
    fn memory(&self) -> u64 {
        u64::MAX
    }

    /// See [`Flow::need_memory`](crate::Flow::need_memory).
    fn raise_memory(&mut self, _bytes: u64) {}

    /// A folder for large temporary files, if it has one.
    fn disk(&self) -> Option<&Path> {
        None
    }

    /// Where the tasks of [`Flow::export_now`](crate::Flow::export_now) write, if they write at all. It is asked once.
    fn early_parts(&mut self) -> Result<Option<Arc<dyn EarlyParts>>> {
        Ok(None)
    }

    /// The threads that share the tasks of the flows which this one's kernels run. It is asked once.
    fn crew(&mut self) -> Arc<Crew> {
        Crew::without_helpers(0.0)
    }

    /// The way to the run's record, if this process is one of its nodes.
    fn courier(&self) -> Option<Courier> {
        None
    }

    /// Like [`Backend::read`], for a [choice](crate::Flow::choose) whose task has this position.
    fn read_choice(&mut self, walk: &mut Walk, tile: TileId, _task: Position) -> Result<Vec<u8>> {
        self.read(walk, tile)
    }

    /// Ends the list, and returns once this process has run all its tasks.
    fn end(&mut self, _walk: &Walk) -> Result<()> {
        Ok(())
    }

    /// After [`Backend::end`], delivers the results.
    fn finish(&mut self, walk: &Walk, exports: &Exports) -> Result<()>;

    /// Ends a run that has failed.
    fn fail(&mut self, walk: &Walk, error: &Error);
}
