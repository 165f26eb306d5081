//! The backend of a program that runs as a node. It passes the calls on, and writes the node's part of the results.

use std::path::Path;
use std::sync::Arc;

use ledgerline_core::control::{PART_FILE, Values};
use ledgerline_core::walk::{Step, Walk};
use ledgerline_core::{Position, TileId};
use ledgerline_node_io::{Courier, Program, VariableLog, WaitWrapper};
use ledgerline_results::{PartWriter, READS_FILE, trace_share};

use crate::backend::{Backend, Shape};
use crate::error::is_bad_input;
use crate::exports::Exports;
use crate::flow::early::EarlyParts;
use crate::kernel::Kernel;
use crate::outbox::{Outbox, label};
use crate::private::Crew;
use crate::{Error, Flow, Result, Screen};

/// Joins the run whose agent started this process, if one did.
pub(crate) fn join() -> Option<Flow> {
    let (walk, program, courier) = ledgerline_node_io::join()?;
    let (node, nodes) = (program.launch().node, walk.layout().nodes());
    let skips_tiles = !program.lists_all_tiles();
    let mut flow = Flow::with(walk, node, nodes, Box::new(OnNode { program, courier, outbox: None }));
    flow.skips_tiles = skips_tiles;
    Some(flow)
}

struct OnNode {
    program: Program,
    courier: Courier,
    /// Opened by the first early export.
    outbox: Option<Arc<Outbox>>,
}

impl OnNode {
    fn deliver(&mut self, walk: &Walk, exports: &Exports) -> Result<()> {
        let launch = self.program.launch();
        self.outbox.iter().for_each(|outbox| _ = outbox.hurry());
        let part = Arc::new(PartWriter::create(&launch.dir.join(PART_FILE), launch.node, launch.staging.as_deref())?);
        let (for_workers, their_part) = (exports.clone(), part.clone());
        self.program.collect(walk, move |name, tile, value| {
            let delivered = for_workers.deliver_tile(&their_part, name, tile, value, launch.settings.dump);
            delivered.map_err(|error| format!("{error:#}"))
        });
        for &tile in walk.delivered().iter().filter(|&&tile| walk.owner(tile) != launch.node) {
            part.owner(tile, walk.owner(tile))?;
        }
        exports.deliver_rest(&part)?;
        if launch.node == 0 {
            // The results can't then be put together without an early part that has been lost, or with another list's.
            exports.whole.iter().try_for_each(|(file, it)| part.list(&label(file, it.origin), it.bytes))?;
            let mut offset = 0;
            for piece in self.program.read_log() {
                let piece = piece?;
                part.piece(READS_FILE, offset, piece.bytes())?;
                offset += piece.bytes().len() as u64;
            }
        }
        if let Some(trace) = self.program.trace() {
            part.piece(&trace_share(launch.node), 0, trace.as_bytes())?;
        }
        part.finish()?;
        self.outbox.iter().for_each(|outbox| outbox.wait_until_safe());
        Ok(())
    }
}

impl Backend for OnNode {
    fn declare(
        &mut self,
        walk: &mut Walk,
        shape: Shape,
        local: &mut dyn FnMut() -> (String, Option<Kernel>),
    ) -> Result<TileId> {
        Ok(self.program.declare(walk, (shape.bytes, shape.group, shape.fingerprint), local)?)
    }

    fn task(&mut self, walk: &mut Walk, step: Step, kernel: &mut dyn FnMut() -> Kernel) -> Result<()> {
        Ok(self.program.task(walk, step, kernel)?)
    }

    fn begin_call(&mut self) {
        self.program.begin_call();
    }

    fn end_call(&mut self) {
        self.program.end_call();
    }

    fn await_tasks(&mut self) {
        self.program.await_tasks();
    }

    fn await_start(&mut self, walk: &mut Walk, position: Position, spent: &[TileId]) {
        self.program.await_start(walk, position, spent);
    }

    fn workers(&self) -> u32 {
        self.program.launch().settings.workers
    }

    fn read(&mut self, walk: &mut Walk, tile: TileId) -> Result<Vec<u8>> {
        Ok(self.program.read(walk, tile, None)?)
    }

    fn read_choice(&mut self, walk: &mut Walk, tile: TileId, task: Position) -> Result<Vec<u8>> {
        Ok(self.program.read(walk, tile, Some(task))?)
    }

    fn stop(&mut self, walk: &mut Walk, what: &dyn Fn() -> String) -> Result<()> {
        Ok(self.program.stop(walk, what)?)
    }

    fn mark(&mut self, walk: &Walk, what: String) {
        self.program.mark(walk, what);
    }

    fn is_node(&self) -> bool {
        true
    }

    fn compare(&mut self, values: &Values) {
        self.program.compare(values.clone());
    }

    fn variable_log(&self) -> Option<VariableLog> {
        Some(self.program.variable_log())
    }

    fn wrap_waits(&mut self, wrapper: WaitWrapper) -> bool {
        self.program.wrap_waits(wrapper)
    }

    fn progress(&mut self, share: f64) {
        self.program.progress(share);
    }

    fn screen(&self) -> Screen {
        Screen(Some(self.program.gauges()))
    }

    fn raise_memory(&mut self, bytes: u64) {
        self.program.raise_memory(bytes);
    }

    fn memory(&self) -> u64 {
        self.program.launch().settings.memory
    }

    fn disk(&self) -> Option<&Path> {
        Some(&self.program.launch().dir)
    }

    fn early_parts(&mut self) -> Result<Option<Arc<dyn EarlyParts>>> {
        Ok(Some(self.outbox.insert(Outbox::open(self.courier)).clone()))
    }

    fn courier(&self) -> Option<Courier> {
        Some(self.courier)
    }

    fn crew(&mut self) -> Arc<Crew> {
        let crew =
            Crew::new(self.program.launch().settings.audit, Arc::default(), ledgerline_node_io::call_idle_workers);
        self.program.give_spare_work(crew.clone());
        crew
    }

    fn end(&mut self, walk: &Walk) -> Result<()> {
        Ok(self.program.end(walk)?)
    }

    fn finish(&mut self, walk: &Walk, exports: &Exports) -> Result<()> {
        let delivered = self.deliver(walk, exports);
        self.program.delivered(delivered.map_err(|error| format!("{error:#}")));
        Ok(())
    }

    fn fail(&mut self, _walk: &Walk, error: &Error) {
        self.program.fail(format!("{error:#}"), is_bad_input(error));
    }
}
