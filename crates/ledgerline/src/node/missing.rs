//! A node whose save is out of reach. Only the program knows the tiles' names, so it walks far enough to learn them.

use std::time::Duration;

use ledgerline_core::TileId;
use ledgerline_core::control::{Report, Start};
use ledgerline_core::walk::{Batch, Step, Walk};
use ledgerline_store::{BorrowedLog, RestoreError};

use super::{Node, Wait};
use crate::backend::{Backend, Shape};
use crate::exports::Exports;
use crate::kernel::Kernel;
use crate::{Error, Result};

const RETRY_EVERY: Duration = Duration::from_millis(250);

pub(super) struct RollCall {
    node: &'static Node,
    start: Start,
    unused: Batch<()>,
    /// Other nodes' log of reads, without which the walk could not get to tiles that are declared after a read.
    reads: Option<BorrowedLog>,
}

impl RollCall {
    pub fn new(node: &'static Node, start: Start) -> Self {
        Self { node, start, unused: Batch::default(), reads: None }
    }

    /// Reports what is missing whenever that changes, until the save is whole after all.
    fn keep_trying(&self) -> ! {
        let (node, mut last) = (self.node, None);
        loop {
            match node.keeper.restore(&self.start) {
                Ok(_) => break,
                Err(RestoreError::Disk(error)) => node.disk_failed("restore the save", error),
                Err(RestoreError::Missing { tiles, all_answered }) => {
                    let report = Report::Missing { tiles: self.names(tiles), all_answered };
                    if last.replace(report.clone()).as_ref() != Some(&report) {
                        node.agent.report(report);
                    }
                }
            }
            std::thread::sleep(RETRY_EVERY);
        }
        node.agent.report(Report::Found);
        loop {
            node.wait_for(Wait::End);
        }
    }

    /// The names of `tiles`, or of all this node's. One that the walk could not get to is known only by its number.
    fn names(&self, tiles: Option<Vec<TileId>>) -> Vec<String> {
        let name = |tile| self.node.name_of(tile).unwrap_or_else(|| format!("tile {tile}"));
        match tiles {
            Some(tiles) => tiles.into_iter().map(name).collect(),
            None => self.node.names.read().iter().map(|(_, name)| name.clone()).collect(),
        }
    }

    fn stop_if_past_save(&mut self, walk: &Walk) {
        self.unused.clear();
        if walk.position() > self.start.walked {
            self.keep_trying();
        }
    }
}

impl Backend for RollCall {
    fn declare(
        &mut self,
        walk: &mut Walk,
        shape: Shape,
        local: &mut dyn FnMut() -> (String, Option<Kernel>),
    ) -> Result<TileId> {
        self.stop_if_past_save(walk);
        let (names, tile) = (&self.node.names, walk.tiles());
        Ok(walk.declare(shape.bytes, shape.group, shape.fingerprint, &mut self.unused, || {
            names.write().push((tile, local().0));
            None
        })?)
    }

    fn task(&mut self, walk: &mut Walk, step: Step, _kernel: &mut dyn FnMut() -> Kernel) -> Result<()> {
        self.stop_if_past_save(walk);
        Ok(walk.task(step, &mut self.unused, || ())?)
    }

    fn read(&mut self, walk: &mut Walk, tile: TileId) -> Result<Vec<u8>> {
        self.stop_if_past_save(walk);
        let place = walk.read(tile, &mut self.unused)?;
        let keeper = &self.node.keeper;
        self.reads = self.reads.take().or_else(|| keeper.borrow_reads(self.start.save?));
        match self.reads.as_mut().and_then(|log| keeper.borrowed_value(log, place)) {
            Some(value) => Ok(value),
            None => self.keep_trying(),
        }
    }

    fn stop(&mut self, walk: &mut Walk, _what: &dyn Fn() -> String) -> Result<()> {
        walk.stop(&mut self.unused);
        self.stop_if_past_save(walk);
        Ok(())
    }

    fn finish(&mut self, _walk: &Walk, _exports: &Exports) -> Result<()> {
        self.keep_trying()
    }

    fn fail(&mut self, _walk: &Walk, _error: &Error) {
        self.keep_trying()
    }
}
