//! Which blocks have been changed by tasks that write no rims. Every node must find the same, whatever tasks it skips.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use foldhash::{HashMap, HashSet};
use ledgerline_core::walk::Sweep;

use crate::raw::{Access, TileId};

#[derive(Default)]
pub(crate) struct Changes {
    /// The tiles of all grids' blocks.
    blocks: HashSet<TileId>,
    /// The blocks that a sweep writes, if any, by its series, key and length.
    written_by: HashMap<(u64, u64, u32), Vec<TileId>>,
    /// A node sees only some of a sweep's tasks.
    is_in_sweep: bool,
    unsent: BTreeSet<TileId>,
}

impl Changes {
    pub fn add_block(&mut self, tile: TileId) {
        self.blocks.insert(tile);
    }

    pub fn discard(&mut self, tile: TileId) {
        self.blocks.remove(&tile);
        self.sent(tile);
    }

    /// The blocks among a task's outputs.
    pub fn written<'a>(&'a self, accesses: &'a [Access]) -> impl Iterator<Item = TileId> {
        accesses.iter().filter(|it| it.mode.is_output() && self.blocks.contains(&it.tile)).map(|it| it.tile)
    }

    #[inline(always)]
    pub fn note_task(&mut self, accesses: &[Access]) {
        if !self.blocks.is_empty() && !self.is_in_sweep {
            self.unsent.extend(Vec::from_iter(self.written(accesses)));
        }
    }

    /// `written` may be empty if the sweep has been seen before.
    pub fn begin_sweep(&mut self, sweep: Sweep, written: Vec<TileId>) {
        let key = (sweep.series, sweep.key, sweep.tasks);
        if !written.is_empty() {
            self.written_by.insert(key, written);
        }
        self.unsent.extend(self.written_by.get(&key).into_iter().flatten());
        self.is_in_sweep = true;
    }

    pub fn end_sweep(&mut self) {
        self.is_in_sweep = false;
    }

    /// The blocks among these tiles whose rims are out of date.
    pub fn unsent(&self, among: RangeInclusive<TileId>) -> Vec<TileId> {
        self.unsent.range(among).copied().collect()
    }

    /// The last task has written this block's rims.
    #[inline]
    pub fn sent(&mut self, tile: TileId) {
        if !self.is_in_sweep {
            self.unsent.remove(&tile);
        }
    }
}
