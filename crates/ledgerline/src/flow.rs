//! The list that a program writes.

pub(crate) mod choices;
pub(crate) mod compared;
pub(crate) mod early;
mod foreign;
pub(crate) mod scratch;
mod snapshots;
pub(crate) mod sweeps;

use anyhow::anyhow;
use bytemuck::Pod;
use ledgerline_core::NodeId;
use ledgerline_core::walk::Walk;

use crate::backend::{Backend, Shape};
use crate::exports::Exports;
use crate::kernel::{FloatingPoint, Kernel, Outcome};
use crate::raw::{Access, View};
use crate::reduce::Totals;
use crate::sequential::Sequential;
use crate::{Accesses, Arg, Error, Group, Label, Result, Tile};

/// A program's one sequential list of tiles and tasks.
///
/// Calls that add to the list return no `Result`. After one fails, later ones do nothing, and the error comes out
/// of the next [`Flow::read`] or ends the run when the program returns.
pub struct Flow {
    pub(crate) walk: Walk,
    pub(crate) backend: Box<dyn Backend>,
    pub(crate) exports: Exports,
    pub(crate) planning: bool,
    pub(crate) calls: foreign::Calls,
    pub(crate) compared: compared::Compared,
    pub(crate) snapshots: snapshots::Snapshots,
    pub(crate) early: early::Early,
    pub(crate) scratch: scratch::Scratch,
    pub(crate) changes: crate::grid::Changes,
    pub(crate) totals: Totals,
    /// During [`Flow::adopt`].
    pub(crate) replay: Option<Box<crate::private::Replay>>,
    pub(crate) part_of_the_nodes: Option<std::ops::Range<f64>>,
    /// The backend's, once it has been asked.
    pub(crate) crew: Option<std::sync::Arc<crate::private::Crew>>,
    pub(crate) node: NodeId,
    /// Whether the backend has no use for other nodes' tiles.
    pub(crate) skips_tiles: bool,
    nodes: usize,
    hashes_each_task: bool,
    accesses: Vec<Access>,
    pub(crate) error: Option<Error>,
}

impl Flow {
    /// Joins the run that started this process, or else begins a sequential one. [`main`](crate::main) calls this.
    pub fn open() -> Self {
        crate::only_flow::refuse_a_second();
        crate::node::join().or_else(Self::for_plan).unwrap_or_else(|| {
            let hashes_each_task = crate::edition::edition() == ledgerline_core::Edition::UP_TO_0_5;
            Self { hashes_each_task, ..Self::alone(Sequential::from_env()) }
        })
    }

    /// Begins a sequential run whatever the environment says, with results in `out` if it is given. For tests.
    pub fn sequential(out: Option<&std::path::Path>) -> Self {
        Self::alone(Sequential::new(out))
    }

    fn alone(mut sequential: Sequential) -> Self {
        let error = sequential.claim().err();
        Self { error, ..Self::with(sequential.walk(), 0, 1, Box::new(sequential)) }
    }

    pub(crate) fn with(walk: Walk, node: NodeId, nodes: NodeId, backend: Box<dyn Backend>) -> Self {
        Self {
            walk,
            exports: Exports::of(node, backend.disk()),
            backend,
            planning: false,
            calls: Default::default(),
            compared: Default::default(),
            snapshots: Default::default(),
            early: Default::default(),
            scratch: Default::default(),
            changes: Default::default(),
            totals: Totals::default(),
            part_of_the_nodes: None,
            replay: None,
            crew: None,
            node,
            skips_tiles: false,
            nodes: nodes.into(),
            hashes_each_task: false,
            accesses: Vec::new(),
            error: None,
        }
    }

    /// Ends the list with the program's outcome, and delivers the results. On a node it doesn't return: the node
    /// serves the others until the run ends. So flush your own files first, or use [`Flow::close_at_exit`].
    pub fn close(mut self, outcome: Result<()>) -> Result<()> {
        self.end(outcome)?;
        self.deliver(Ok(()))
    }

    /// The first half of closing. It returns once this process has run all its tasks.
    pub fn end(&mut self, outcome: Result<()>) -> Result<()> {
        let _environment = FloatingPoint::DEFAULT.enter();
        let finished = self.error.take().map_or(outcome, Err).and_then(|()| self.snapshots.check(&self.walk));
        let finished = finished.and_then(|()| self.early.check()).and_then(|()| self.exports.check_disjoint());
        if finished.is_ok() {
            self.compare_report();
        }
        self.send_values();
        let finished = finished.and_then(|()| self.backend.end(&self.walk));
        finished.inspect_err(|error| self.backend.fail(&self.walk, error))
    }

    /// The second half, given the outcome of what the program has done since the first.
    pub fn deliver(mut self, outcome: Result<()>) -> Result<()> {
        let _environment = FloatingPoint::DEFAULT.enter();
        let outcome = if self.backend.is_node() { outcome.and(crate::only_flow::flush_streams()) } else { outcome };
        let finished = outcome.and_then(|()| self.backend.finish(&self.walk, &self.exports));
        finished.inspect_err(|error| self.backend.fail(&self.walk, error))
    }

    /// How many nodes the run has. Use it for placement, or in a [choice](Flow::choose): the list must not depend on it otherwise.
    pub fn nodes(&self) -> usize {
        self.nodes
    }

    /// The bound on this process's tiles in memory, in bytes, or `u64::MAX` in a sequential run. Use it to size caches
    /// only: the list must not depend on it.
    pub fn memory(&self) -> u64 {
        self.backend.memory()
    }

    /// A tile's group, in which to declare others that are to share its home.
    pub fn group<T: Pod>(&mut self, tile: Tile<T>) -> Group {
        self.attempt(|flow| flow.group_raw(tile.id())).unwrap_or(0.into())
    }

    /// Declares a tile of `len` zeros. It takes no memory until a task uses it.
    pub fn tile<T: Pod>(&mut self, name: impl Label, len: usize, group: impl Into<Group>) -> Tile<T> {
        self.declare(self.fold_label(&name, 0), len, group.into(), || (name.spelt(), None))
    }

    /// Declares a tile whose first value `recipe` writes into a zeroed slice, on the owner: the way to get data in.
    ///
    /// The value is never saved. The recipe runs again whenever the value is needed after a restart.
    pub fn tile_with<T: Pod, R: Outcome>(
        &mut self,
        name: impl Label,
        len: usize,
        group: impl Into<Group>,
        recipe: impl Fn(&mut [T]) -> R + Send + Sync + 'static,
    ) -> Tile<T> {
        self.declare(self.fold_label(&name, 1), len, group.into(), || (name.spelt(), Some(Kernel::recipe(recipe))))
    }

    /// Adds a task. It runs at the home of its first output's group, and that node then owns all its outputs.
    ///
    /// Whatever `kernel` captures must be the same on every node. Use [`Flow::task_with`] to have that checked.
    #[inline(always)]
    pub fn task<A: Accesses, R: Outcome>(
        &mut self,
        name: &'static str,
        accesses: A,
        kernel: impl for<'a> Fn(A::Slices<'a>) -> R + Send + Sync + 'static,
    ) {
        self.task_with(name, (), accesses, move |(), slices| kernel(slices));
    }

    /// Adds a task with an argument, which is part of the list's hash.
    #[inline(always)]
    pub fn task_with<P: Arg + Clone + Send + Sync + 'static, A: Accesses, R: Outcome>(
        &mut self,
        name: &'static str,
        arg: P,
        accesses: A,
        kernel: impl for<'a> Fn(P, A::Slices<'a>) -> R + Send + Sync + 'static,
    ) {
        if self.error.is_some() {
            return;
        }
        let mut list = std::mem::take(&mut self.accesses);
        list.clear();
        accesses.list(&mut |access| list.push(access));
        let added = self.task_raw(name, arg.fold(name.fold(0)), &list, || {
            Kernel::returning(name, move |views| {
                kernel(arg.clone(), accesses.slices(&mut views.iter_mut().map(View::reborrow)))
            })
        });
        self.accesses = list;
        self.keep(added);
    }

    /// Returns a tile's current value, on every node, for loops and branches that depend on data.
    ///
    /// It stops the walk until the value is computed, so read every few steps, or a few steps late.
    pub fn read<T: Pod>(&mut self, tile: Tile<T>) -> Result<Vec<T>> {
        let bytes = self.read_raw(tile.id())?;
        Ok(bytes.chunks_exact(size_of::<T>()).map(bytemuck::pod_read_unaligned).collect())
    }

    /// Puts the tile's final value at byte `offset` of the result file `file`. Its owner writes it when the list
    /// has ended. Exports to one file must not overlap. Export a tile before its first task or after its last; for a
    /// value in between, see [`Flow::export_now`].
    pub fn export<T: Pod>(&mut self, tile: Tile<T>, file: &str, offset: u64) {
        let exported = self.export_raw(tile.id(), file, offset);
        self.keep(exported);
    }

    /// Writes a small result file that the program itself has made, the same on every node.
    pub fn write_file(&mut self, file: &str, bytes: impl Into<Vec<u8>>) {
        self.write_file_at(file, 0, bytes);
    }

    /// Like [`Flow::write_file`], at an offset: a header for exported tiles, say.
    pub fn write_file_at(&mut self, file: &str, offset: u64, bytes: impl Into<Vec<u8>>) {
        let bytes = bytes.into();
        if offset == 0 && self.nodes > 1 {
            self.compared.file(file, &bytes);
        }
        let written = self.write_bytes(file, offset, bytes);
        self.keep(written);
    }

    pub(crate) fn write_bytes(&mut self, file: &str, offset: u64, bytes: Vec<u8>) -> Result<()> {
        self.exports.write(&mut self.walk, file, offset, bytes).map(|()| _ = self.origin_of(file, 0))
    }

    /// Adds a field to `report.json`. Its last value must be the same on every node.
    pub fn report(&mut self, key: &str, value: impl Into<serde_json::Value>) {
        let added = self.exports.field(key, value.into());
        self.keep(added);
    }

    /// Says that some of the program's work has failed, although the rest is worth having. The run leaves its results as
    /// usual, but its report has `why` as its `error`, and `ledgerline run`, `wait` and `fetch` exit with 1.
    pub fn fail_in_part(&mut self, why: impl Into<String>) {
        self.exports.set_field(ledgerline_results::ERROR_FIELD, why.into().into());
    }

    /// Says how far the program has got, from 0 to 1, for the progress bar. While it says 0, the machines' speeds are not compared.
    pub fn progress(&mut self, share: f64) {
        self.backend.progress(share);
    }

    /// Fails the run with `error`, unless it has failed already. For helpers that return no `Result`.
    pub fn refuse(&mut self, error: Error) {
        self.error.get_or_insert(error);
    }

    /// Makes [a set](Walk::tie) of the next tiles, unless they will be discarded, which takes a task for each.
    pub(crate) fn tie(&mut self, sizes: &[usize]) {
        if self.error.is_none() && !self.scratch.is_open {
            self.walk.tie(sizes);
        }
    }

    #[inline]
    fn fold_label(&self, name: &impl Label, hash: u64) -> u64 {
        if self.hashes_each_task { name.spelt().fold(hash) } else { name.fold_into(hash) }
    }

    /// Declares a typed tile. `local` gives its name and recipe, on the owner alone.
    fn declare<T: Pod>(
        &mut self,
        fingerprint: u64,
        len: usize,
        group: Group,
        local: impl FnOnce() -> (String, Option<Kernel>),
    ) -> Tile<T> {
        let id = self.walk.tiles();
        if self.error.is_none() {
            let shape = Shape { bytes: len.saturating_mul(size_of::<T>()), group, fingerprint };
            let declared = self.declare_raw(shape, local);
            self.keep(declared.map(drop));
        }
        Tile::from_raw(id, len)
    }

    /// The error of an earlier call, if there was one.
    #[inline]
    pub fn check(&self) -> Result<()> {
        self.error.as_ref().map_or(Ok(()), |error| Err(anyhow!("{error:#}")))
    }

    #[inline(always)]
    fn keep(&mut self, result: Result<()>) {
        if let Err(error) = result {
            self.refuse(error);
        }
    }
}
