//! The program's own thread on a node: it walks the list and feeds the engine.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{anyhow, bail};
use ledgerline_core::TileId;
use ledgerline_core::control::{Mark, PART_FILE, Report};
use ledgerline_core::engine::Content;
use ledgerline_core::walk::{Batch, Lane, Step, Walk};
use ledgerline_results::{PartWriter, READS_FILE, trace_share};
use parking_lot::MutexGuard;

use super::window::{Verdict, Window};
use super::worker::Hand;
use super::{Node, SAME_CALLS, Wait, trace};
use crate::backend::{Backend, Shape, WaitWrapper};
use crate::error::is_bad_input;
use crate::exports::Exports;
use crate::kernel::Kernel;
use crate::{Error, Result};

/// The engine takes in this many of the walk's findings at a time, which pays for waking the walker.
const BATCH: usize = 512;

pub(super) struct Walker {
    node: &'static Node,
    /// Whether the first task must wait until all nodes have filled their tiles.
    wait_for_go: bool,
    /// The lane of the call that the program is making.
    lane: Lane,
    /// Whether that call has given this thread anything to run.
    has_share: bool,
    /// Made when the first call does.
    hand: Option<Hand>,
    window: Window,
}

impl Walker {
    pub fn new(node: &'static Node, wait_for_go: bool) -> Self {
        Self { node, wait_for_go, lane: Lane::Workers, has_share: false, hand: None, window: Window::new() }
    }

    /// Waits, and meanwhile runs this node's share of the call.
    fn wait_for(&mut self, wait: Wait) {
        let node = self.node;
        if self.has_share {
            self.hand.get_or_insert_with(|| Hand::new(node, trace::PROGRAM));
        }
        match &mut self.hand {
            Some(hand) => node.waiting(|| node.work_until(hand, wait)),
            None => node.wait_for(wait),
        }
    }

    #[inline]
    fn begin(&mut self) {
        if std::mem::take(&mut self.wait_for_go) {
            let node = self.node;
            self.hand_over(node.batch.lock(), None);
            node.update(|state| state.engine.fill());
            self.wait_for(Wait::Drained);
            node.agent.report(Report::Ready);
            node.wait_for(Wait::Go);
            self.window = Window::new();
        }
    }

    /// Hands the batch over if it is large enough.
    ///
    /// While the workers have plenty of short tasks, one of them takes it in just before it is needed. Its records
    /// are then made in that core's cache, and are still there when they are used.
    fn gather(&mut self, batch: MutexGuard<Batch<Kernel>>) {
        let (node, full) = (self.node, batch.len() >= BATCH.min(self.window.size()));
        drop(batch);
        if !full {
            return node.pump.remind();
        }
        node.lock().batch_offered = true;
        self.wait_for(Wait::Taken);
        self.hand_over(node.batch.lock(), None);
    }

    /// Gives the engine the batch, and waits for `wait`, or else for room in the window.
    fn hand_over(&mut self, mut batch: MutexGuard<Batch<Kernel>>, wait: Option<Wait>) {
        let node = self.node;
        let mut state = node.lock();
        state.take_in(&mut batch);
        drop(batch);
        node.dispatch(&mut state);
        let wait = wait.or(state.engine.window_is_full().then_some(Wait::Window)).filter(|&wait| !state.has_come(wait));
        let to_send = state.engine.has_messages();
        drop(state);
        if to_send {
            node.flush_within(if wait.is_some() { Duration::MAX } else { Duration::ZERO }, false);
        }
        if let Some(wait) = wait {
            self.wait_for(wait);
        }
    }

    /// Waits for all of this node's tasks, and sizes the window by the memory that they held.
    #[cold]
    fn drain(&mut self) {
        let batch = self.node.batch.lock();
        let tasks = {
            let engine = &mut self.node.lock().engine;
            engine.set_window(1);
            batch.len() + engine.unfinished_tasks()
        };
        self.hand_over(batch, None);
        self.window.drained(tasks);
        self.node.lock().engine.set_window(self.window.size());
    }

    fn deliver(&self, walk: &Walk, exports: &Exports) -> Result<()> {
        let (node, launch) = (self.node, &self.node.launch);
        let part = PartWriter::create(&launch.dir.join(PART_FILE), launch.node, launch.staging.as_deref())?;
        let (exports, part) = node.delivery.get_or_init(|| (exports.clone(), part));
        let own: Vec<TileId> = node.names.read().iter().map(|&(tile, _)| tile).collect();
        let reads = node.update(|state| {
            own.into_iter().for_each(|tile| state.engine.collect(walk.current(tile)));
            if launch.node == 0 { state.engine.read_log() } else { Vec::new() }
        });
        exports.deliver_rest(part)?;
        let mut offset = 0;
        for piece in reads {
            let piece = match piece {
                Content::Memory(buffer) => buffer,
                Content::Spilled(place) => node.disk.spill.get(&place)?.into(),
                Content::Stamp => continue,
            };
            part.piece(READS_FILE, offset, piece.bytes())?;
            offset += piece.bytes().len() as u64;
        }
        if let Some(trace) = &node.trace {
            part.piece(&trace_share(launch.node), 0, trace.to_json(launch.node).as_bytes())?;
        }
        node.wait_for(Wait::Drained);
        Ok(part.finish()?)
    }
}

impl Backend for Walker {
    fn declare(
        &mut self,
        walk: &mut Walk,
        shape: Shape,
        local: &mut dyn FnMut() -> (String, Option<Kernel>),
    ) -> Result<TileId> {
        let (node, tile) = (self.node, walk.tiles());
        let mut batch = node.batch.lock();
        batch.lane = self.lane;
        walk.declare(shape.bytes, shape.group, shape.fingerprint, &mut batch, || {
            let (name, recipe) = local();
            node.names.write().push((tile, name));
            self.has_share |= self.lane == Lane::Program && recipe.is_some();
            recipe
        })?;
        if walk.owner(tile) == node.launch.node {
            self.gather(batch);
        }
        Ok(tile)
    }

    fn task(&mut self, walk: &mut Walk, step: Step, kernel: &mut dyn FnMut() -> Kernel) -> Result<()> {
        self.begin();
        let mut batch = self.node.batch.lock();
        batch.lane = self.lane;
        walk.task(step, &mut batch, || {
            self.has_share |= self.lane == Lane::Program;
            kernel()
        })?;
        self.gather(batch);
        match self.window.check() {
            Verdict::Keep => {}
            Verdict::Widened => self.node.lock().engine.set_window(self.window.size()),
            Verdict::Drain => self.drain(),
        }
        Ok(())
    }

    fn begin_call(&mut self) {
        self.lane = Lane::Program;
    }

    fn end_call(&mut self) {
        self.lane = Lane::Workers;
        if self.has_share {
            self.hand_over(self.node.batch.lock(), Some(Wait::Call));
            self.has_share = false;
        }
    }

    fn read(&mut self, walk: &mut Walk, tile: TileId) -> Result<Vec<u8>> {
        self.begin();
        let mut batch = self.node.batch.lock();
        walk.read(tile, &mut batch)?;
        self.hand_over(batch, Some(Wait::Read));
        loop {
            if let Some(value) = self.node.lock().engine.value_read() {
                return Ok(value.to_vec());
            }
            self.wait_for(Wait::Read);
        }
    }

    fn stop(&mut self, walk: &mut Walk, what: &dyn Fn() -> String) -> Result<()> {
        self.begin();
        let mut batch = self.node.batch.lock();
        let stop = walk.stop(&mut batch);
        if let Some(hash) = stop.mark {
            self.node.agent.mark(Mark { position: walk.position(), hash, what: what() });
        }
        if stop.differs_from_save {
            let node = self.node.launch.node;
            bail!("node {node}'s walk differs from the one that it saved, at or before {}. {SAME_CALLS}", what());
        }
        // An empty batch is never picked up, and yet it says how far the walk has got.
        if batch.is_empty() {
            self.hand_over(batch, None)
        } else {
            self.gather(batch)
        }
        Ok(())
    }

    fn wrap_waits(&mut self, wrapper: WaitWrapper) -> bool {
        self.node.wait_wrapper.set(wrapper).is_ok()
    }

    fn progress(&mut self, share: f64) {
        self.node.progress.store((share.clamp(0.0, 1.0) * 1e6) as u32, Relaxed);
    }

    fn finish(&mut self, walk: &Walk, exports: &Exports) -> Result<()> {
        self.begin();
        let node = self.node;
        let mut batch = node.batch.lock();
        let end = walk.end(&mut batch).ok_or_else(|| {
            let (node, tasks) = (node.launch.node, walk.tasks());
            anyhow!(
                "node {node}'s walk differs from the one that it saved: it ends early, after task {tasks}. {SAME_CALLS}"
            )
        })?;
        node.agent.report(Report::Walked(end));
        self.hand_over(batch, Some(Wait::Computed));
        node.report_computed();
        if let Err(error) = self.deliver(walk, exports) {
            node.disk_failed("write the results", format_args!("{error:#}"));
        }
        node.report_delivered();
        // Rule 6: the node goes on serving versions and keeping saves until its agent ends it.
        node.wait_for(Wait::End);
        Ok(())
    }

    fn fail(&mut self, _walk: &Walk, error: &Error) {
        self.node.agent.exit_with(Report::Failed { error: format!("{error:#}"), bad_input: is_bad_input(error) })
    }
}
