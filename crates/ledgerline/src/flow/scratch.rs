//! Tiles that are needed only for a stretch of the list.

use anyhow::ensure;

use crate::raw::{Access, Kernel, Mode, TileId};
use crate::{Arg, Flow, Result};

const NAME: &str = "discard";

#[derive(Default)]
pub(crate) struct Scratch {
    /// Ascending.
    discarded: Vec<TileId>,
    /// Whether the tiles that are declared now will be discarded.
    pub is_open: bool,
}

impl Scratch {
    #[inline]
    pub fn check(&self, tile: TileId) -> Result<()> {
        ensure!(
            self.discarded.binary_search(&tile).is_err(),
            "tile {tile} is used after the end of its `with_scratch_tiles`"
        );
        Ok(())
    }

    #[inline]
    pub fn check_all(&self, accesses: &[Access]) -> Result<()> {
        if self.discarded.is_empty() { Ok(()) } else { accesses.iter().try_for_each(|access| self.check(access.tile)) }
    }
}

impl Flow {
    /// Discards the tiles that `work` declares, once its tasks have run: they leave memory and the saves, and may not
    /// be used again. Their final value is one zero byte. Those that are exported at the list's end stay, and so do
    /// the totals of a reduction from outside.
    pub fn with_scratch_tiles<V>(&mut self, work: impl FnOnce(&mut Self) -> V) -> V {
        let first = self.walk.tiles();
        let was_open = std::mem::replace(&mut self.scratch.is_open, true);
        let outcome = work(self);
        self.scratch.is_open = was_open;
        self.attempt(|flow| (first..flow.walk.tiles()).try_for_each(|tile| flow.discard(tile, first)));
        outcome
    }

    fn discard(&mut self, tile: TileId, first: TileId) -> Result<()> {
        let stays = self.totals.root_of(tile).is_some_and(|root| root < first)
            || self.snapshots.is_exported(tile)
            || self.early.is_receipt(tile, self.group_raw(tile)?);
        let (false, Err(place)) = (stays, self.scratch.discarded.binary_search(&tile)) else { return Ok(()) };
        self.walk.shrink(tile);
        self.task_raw(NAME, NAME.fold(0), &[Access { tile, mode: Mode::Write }], || Kernel::new(NAME, |_| Ok(())))?;
        self.scratch.discarded.insert(place, tile);
        Ok(())
    }
}
