//! The program's own thread on a node: it walks the list, and hands what it finds to the node.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ledgerline_core::control::{Launch, Report, Values, Variable};
use ledgerline_core::engine::Content;
use ledgerline_core::walk::{Group, Step, Walk, WalkError};
use ledgerline_core::{Buffer, Name, Position, TileId};
use ledgerline_node::{Diverged, Findings, Gauges, Wait, Walker};
use parking_lot::MutexGuard;

use crate::kernel::Kernel;
use crate::printing;
use crate::process::Process;
use crate::pump::GATHER;
use crate::window::{Verdict, Window};
use crate::worker::Hand;

/// The node takes in this many of the walk's findings at a time, which pays for waking the walker.
const BATCH: usize = 512;

/// Calls the function that it is given, in which the program's thread sleeps or runs kernels.
pub type WaitWrapper = fn(&mut (dyn FnMut() + Send));

/// Takes what a program learns of its variables. Any thread may use it, also inside a kernel.
#[derive(Clone, Copy)]
pub struct VariableLog(&'static Process);

impl VariableLog {
    /// Adds to what is known of the variable with this description.
    pub fn note(&self, what: String, variable: &Variable) {
        self.0.lock().node.note_variable(what, variable);
    }

    /// Notes the variable's digest at `time`, in place of the one at `earlier`, which it covers.
    pub fn advance(&self, what: &str, earlier: Option<u64>, time: u64, digest: u64) {
        self.0.lock().node.advance_variable(what, earlier, time, digest);
    }

    /// The times at which the variable has a digest, from this start or from the save that it began with.
    pub fn times_of(&self, what: &str) -> BTreeSet<u64> {
        self.0.lock().node.variable(what).into_iter().flat_map(|variable| variable.digests.keys().copied()).collect()
    }

    /// Adds a line to the run's log, if this is node 0. The others would mostly repeat it.
    pub fn say(&self, line: String) {
        if self.0.launch.node == 0 {
            self.0.agent.report(Report::Note(line));
        }
    }

    /// Fails the run for good, as the audit does: tasks depend on more than their tiles.
    pub fn refuse(&self, error: String) -> ! {
        self.0.kernel_failed(Report::NotDeterministic(error))
    }
}

/// Writes out a final version, given with its tile's name.
pub(crate) type Deliver = Box<dyn Fn(Name, &str, &Buffer) -> Result<(), String> + Send + Sync>;

type Found = MutexGuard<'static, Findings<Kernel>>;

/// The program's handle on its node. Each call moves `walk` past it, and blocks for as long as the node says.
pub struct Program {
    process: &'static Process,
    walker: Walker,
    /// Made when a call first has a kernel for this thread.
    hand: Option<Hand>,
    /// When a wait ended that left messages for the next call to send.
    unsent_since: Option<Instant>,
    window: Window,
}

impl Program {
    pub(crate) fn new(process: &'static Process, walker: Walker) -> Self {
        Self { process, walker, hand: None, unsent_since: None, window: Window::new() }
    }

    /// Who the node is.
    pub fn launch(&self) -> &'static Launch {
        &self.process.launch
    }

    /// See [`Walker::lists_all_tiles`].
    pub fn lists_all_tiles(&self) -> bool {
        self.walker.lists_all_tiles()
    }

    /// Declares a tile of this size, group and fingerprint. `local` gives its name and recipe, on its owner alone.
    pub fn declare(
        &mut self,
        walk: &mut Walk,
        shape: (usize, Group, u64),
        local: impl FnOnce() -> (String, Option<Kernel>),
    ) -> Result<TileId, WalkError> {
        let mut found = self.process.found.lock();
        let tile = self.walker.declare(walk, &mut found, shape, local)?;
        if walk.owner(tile) == self.process.launch.node {
            self.gather(found);
        }
        Ok(tile)
    }

    /// Takes a task that the walk can't skip.
    #[inline]
    pub fn task(&mut self, walk: &mut Walk, step: Step, kernel: impl FnOnce() -> Kernel) -> Result<(), WalkError> {
        let mut found = self.begin_step();
        self.walker.task(walk, &mut found, step, kernel)?;
        self.gather(found);
        match self.window.check() {
            Verdict::Keep => {}
            Verdict::Widened => self.process.lock().node.set_window(self.window.size()),
            Verdict::Drain => self.drain(),
        }
        Ok(())
    }

    /// The tasks and recipes from here to [`Program::end_call`] run on this thread.
    #[inline]
    pub fn begin_call(&mut self) {
        self.walker.begin_call();
    }

    /// Returns once they have run. A call with none sends what an earlier one left, once that has waited long enough.
    #[inline]
    pub fn end_call(&mut self) {
        if let Some(wait) = self.walker.end_call() {
            self.wait_for(wait);
        } else if self.unsent_since.take_if(|since| since.elapsed() >= GATHER).is_some() {
            self.process.flush();
        }
    }

    /// Returns once this node has started its tasks up to `position`. The `spent` tiles are not used again.
    pub fn await_start(&mut self, walk: &mut Walk, position: Position, spent: &[TileId]) {
        let mut found = self.begin_step();
        let wait = self.walker.await_start(walk, &mut found, position, spent);
        self.hand_over(found, Some(wait));
    }

    /// Returns a tile's current value. If that is a proposal, `task` has the position of its task.
    pub fn read(&mut self, walk: &mut Walk, tile: TileId, task: Option<Position>) -> Result<Vec<u8>, WalkError> {
        let mut found = self.begin_step();
        task.into_iter().for_each(|position| self.walker.expect_proposal(walk, &mut found, tile, position));
        let wait = self.walker.read(walk, &mut found, tile)?;
        self.hand_over(found, Some(wait));
        Ok(self.process.lock().node.take_value())
    }

    /// The walk is at a stop, just after the call that `what` describes.
    pub fn stop(&mut self, walk: &mut Walk, what: impl Fn() -> String) -> Result<(), Diverged> {
        let process = self.process;
        let held = |walk: &mut Walk| process.lock().node.before_stop(walk);
        while let Some(wait) = held(walk) {
            self.wait_for(wait);
        }
        let mut found = self.begin_step();
        self.walker.stop(walk, &mut found, what)?;
        // Empty findings are never picked up, and yet they say how far the walk has got.
        if found.is_empty() {
            self.hand_over(found, None)
        } else {
            self.gather(found)
        }
        Ok(())
    }

    /// See [`Walker::mark`].
    pub fn mark(&mut self, walk: &Walk, what: String) {
        let mut found = self.begin_step();
        self.walker.mark(walk, &mut found, what);
        self.hand_over(found, None);
    }

    /// Has the workers do this whenever they have no task. Only the first call counts.
    pub fn give_spare_work(&self, work: Arc<dyn crate::SpareWork>) {
        _ = self.process.spare.set(work);
    }

    /// Offers the program's values for comparison with the other nodes'.
    pub fn compare(&mut self, values: Values) {
        self.process.update(|state| state.node.compare(values));
    }

    /// Where the program notes what it learns of its variables.
    pub fn variable_log(&self) -> VariableLog {
        VariableLog(self.process)
    }

    /// Has `wrapper` make each of this thread's waits. Says whether it is the first.
    pub fn wrap_waits(&mut self, wrapper: WaitWrapper) -> bool {
        self.process.wait_wrapper.set(wrapper).is_ok()
    }

    /// The program says how far it has got, from 0 to 1.
    pub fn progress(&mut self, share: f64) {
        self.process.gauges.set_progress(share);
    }

    /// Where the program puts what it shows.
    pub fn gauges(&self) -> Arc<Gauges> {
        self.process.gauges.clone()
    }

    /// Ends the list, and returns once all of this node's tasks have finished.
    pub fn end(&mut self, walk: &Walk) -> Result<(), Diverged> {
        self.process.update(|state| state.node.compare_variables());
        let mut found = self.begin_step();
        let wait = self.walker.end(walk, &mut found)?;
        self.hand_over(found, Some(wait));
        Ok(())
    }

    /// After the end: has the workers `deliver` each of this node's final versions, with its tile's name.
    pub fn collect(
        &mut self,
        walk: &Walk,
        deliver: impl Fn(Name, &str, &Buffer) -> Result<(), String> + Send + Sync + 'static,
    ) {
        self.process.deliver.get_or_init(|| Box::new(deliver));
        let wait = self.process.update(|state| state.node.collect(walk));
        self.wait_for(wait);
    }

    /// The log of reads, in consecutive pieces.
    pub fn read_log(&self) -> impl Iterator<Item = io::Result<Arc<Buffer>>> {
        let pieces = self.process.lock().node.engine().read_log();
        pieces.into_iter().filter_map(|piece| match piece {
            Content::Memory(buffer) => Some(Ok(buffer)),
            Content::Spilled(place) => Some(self.process.disk.spill.get(&place).map(Arc::new)),
            Content::Stamp => None,
        })
    }

    /// This node's share of the timeline, if the run records one.
    pub fn trace(&self) -> Option<String> {
        self.process.trace.as_ref().map(|trace| trace.to_json(self.process.launch.node))
    }

    /// Says how writing the results went. The node then serves the others until its agent ends it.
    pub fn delivered(&mut self, outcome: Result<(), impl Display>) {
        outcome.unwrap_or_else(|error| self.process.results_failed(error));
        self.process.delete_last_events();
        printing::end();
        let wait = self.process.update(|state| state.node.delivered());
        self.wait_for(wait);
    }

    /// Fails the run. It does not return.
    pub fn fail(&mut self, error: String, bad_input: bool) {
        self.process.write_last_events();
        printing::end();
        let mut found = self.process.found.lock();
        let wait =
            self.process.update(|state| state.node.program_failed(&mut found, Report::Failed { error, bad_input }));
        self.hand_over(found, Some(wait));
    }

    #[inline]
    fn begin_step(&mut self) -> Found {
        if let Some(wait) = self.walker.before_step() {
            self.wait_for(wait);
            self.window = Window::new();
        }
        self.process.found.lock()
    }

    /// Hands the findings over if there are enough.
    ///
    /// While the workers have plenty of short tasks, one of them takes them in just before they are needed. Their
    /// records are then made in that core's cache, and are still there when they are used.
    fn gather(&mut self, found: Found) {
        let (process, full) = (self.process, found.len() >= BATCH.min(self.window.size()));
        drop(found);
        if !full {
            return process.pump.remind();
        }
        self.waiting(|_| {
            let mut state = process.lock();
            state.findings_offered = true;
            while state.offer_stands() {
                state.walker_awaits_taker = true;
                process.wake_walker.wait(&mut state);
            }
        });
        self.hand_over(process.found.lock(), None);
    }

    fn wait_for(&mut self, wait: Wait) {
        self.hand_over(self.process.found.lock(), Some(wait));
    }

    /// Gives the node the findings, and waits for `wait`, or else for room in the window.
    fn hand_over(&mut self, mut found: Found, wait: Option<Wait>) {
        let process = self.process;
        let mut state = process.lock();
        state.node.hand_over(&mut found, wait);
        state.findings_offered = false;
        drop(found);
        let goes_on = state.node.may_go_on();
        process.dispatch(&mut state);
        let to_send = state.node.has_link_actions();
        drop(state);
        if to_send {
            process.flush_within(if goes_on { Duration::ZERO } else { Duration::MAX }, false);
        }
        if !goes_on {
            let mut has_unsent = false;
            self.waiting(|hand| has_unsent = process.take_turns(hand));
            self.unsent_since = has_unsent.then(Instant::now);
            if has_unsent {
                process.pump.remind();
            }
        }
    }

    /// The one place where the program's thread may block.
    fn waiting(&mut self, mut body: impl FnMut(&mut Option<Hand>) + Send) {
        match self.process.wait_wrapper.get() {
            Some(wrapper) => wrapper(&mut || body(&mut self.hand)),
            None => body(&mut self.hand),
        }
        printing::unmix();
    }

    /// Raises the bound on the tiles in memory to `bytes`, if it is lower.
    pub fn raise_memory(&mut self, bytes: u64) {
        self.process.lock().node.raise_memory(bytes);
    }

    /// Waits for all of this node's tasks, and says how many there were.
    pub fn await_tasks(&mut self) -> usize {
        let found = self.process.found.lock();
        let tasks = {
            let node = &mut self.process.lock().node;
            node.set_window(1);
            found.len() + node.engine().unfinished_tasks()
        };
        self.hand_over(found, None);
        self.process.lock().node.set_window(self.window.size());
        tasks
    }

    /// Sizes the window by the memory that the waiting tasks hold.
    #[cold]
    fn drain(&mut self) {
        let tasks = self.await_tasks();
        self.window.drained(tasks);
        self.process.lock().node.set_window(self.window.size());
    }
}
