//! The backend of a program that runs as a node. It passes the calls on, and writes the node's part of the results.

use std::path::Path;
use std::sync::Arc;

use ledgerline_core::TileId;
use ledgerline_core::control::{PART_FILE, Values};
use ledgerline_core::walk::{Step, Walk};
use ledgerline_node_io::{Program, WaitWrapper};
use ledgerline_results::{PartWriter, READS_FILE, trace_share};

use crate::backend::{Backend, Shape};
use crate::error::is_bad_input;
use crate::exports::Exports;
use crate::kernel::Kernel;
use crate::{Error, Flow, Result, Screen};

/// Joins the run whose agent started this process, if one did.
pub(crate) fn join() -> Option<Flow> {
    let (walk, program) = ledgerline_node_io::join()?;
    let (node, nodes) = (program.launch().node, walk.layout().nodes());
    Some(Flow::with(walk, node, nodes, Box::new(OnNode(program))))
}

struct OnNode(Program);

impl OnNode {
    fn deliver(&mut self, walk: &Walk, exports: &Exports) -> Result<()> {
        let launch = self.0.launch();
        let part = Arc::new(PartWriter::create(&launch.dir.join(PART_FILE), launch.node, launch.staging.as_deref())?);
        let (for_workers, their_part) = (exports.clone(), part.clone());
        self.0.collect(walk, move |name, label, value| {
            let delivered = for_workers.deliver_tile(&their_part, name, label, value, launch.settings.dump);
            delivered.map_err(|error| format!("{error:#}"))
        });
        for &tile in walk.delivered().iter().filter(|&&tile| walk.owner(tile) != launch.node) {
            part.owner(tile, walk.owner(tile))?;
        }
        exports.deliver_rest(&part)?;
        if launch.node == 0 {
            let mut offset = 0;
            for piece in self.0.read_log() {
                let piece = piece?;
                part.piece(READS_FILE, offset, piece.bytes())?;
                offset += piece.bytes().len() as u64;
            }
        }
        if let Some(trace) = self.0.trace() {
            part.piece(&trace_share(launch.node), 0, trace.as_bytes())?;
        }
        Ok(part.finish()?)
    }
}

impl Backend for OnNode {
    fn declare(
        &mut self,
        walk: &mut Walk,
        shape: Shape,
        local: &mut dyn FnMut() -> (String, Option<Kernel>),
    ) -> Result<TileId> {
        Ok(self.0.declare(walk, (shape.bytes, shape.group, shape.fingerprint), local)?)
    }

    fn task(&mut self, walk: &mut Walk, step: Step, kernel: &mut dyn FnMut() -> Kernel) -> Result<()> {
        Ok(self.0.task(walk, step, kernel)?)
    }

    fn begin_call(&mut self) {
        self.0.begin_call();
    }

    fn end_call(&mut self) {
        self.0.end_call();
    }

    fn read(&mut self, walk: &mut Walk, tile: TileId) -> Result<Vec<u8>> {
        Ok(self.0.read(walk, tile)?)
    }

    fn stop(&mut self, walk: &mut Walk, what: &dyn Fn() -> String) -> Result<()> {
        Ok(self.0.stop(walk, what)?)
    }

    fn compare(&mut self, values: &Values) {
        self.0.compare(values.clone());
    }

    fn wrap_waits(&mut self, wrapper: WaitWrapper) -> bool {
        self.0.wrap_waits(wrapper)
    }

    fn progress(&mut self, share: f64) {
        self.0.progress(share);
    }

    fn screen(&self) -> Screen {
        Screen(Some(self.0.gauges()))
    }

    fn memory(&self) -> u64 {
        self.0.launch().settings.memory
    }

    fn disk(&self) -> Option<&Path> {
        Some(&self.0.launch().dir)
    }

    fn finish(&mut self, walk: &Walk, exports: &Exports) -> Result<()> {
        self.0.end(walk)?;
        let delivered = self.deliver(walk, exports);
        self.0.delivered(delivered.map_err(|error| format!("{error:#}")));
        Ok(())
    }

    fn fail(&mut self, _walk: &Walk, error: &Error) {
        self.0.fail(format!("{error:#}"), is_bad_input(error));
    }
}
