//! Tiles that are needed only for a stretch of the list.

use std::ops::Range;

use anyhow::ensure;

use crate::raw::{Access, Kernel, Mode, TileId};
use crate::{Arg, Flow, Result};

const NAME: &str = "discard";

/// Tiles that will be [discarded](Flow::discard) together.
#[derive(Default)]
pub struct ScratchTiles(Vec<Range<TileId>>);

impl From<Range<TileId>> for ScratchTiles {
    fn from(tiles: Range<TileId>) -> Self {
        Self(vec![tiles])
    }
}

impl ScratchTiles {
    fn has(&self, tile: TileId) -> bool {
        self.0.get(self.0.partition_point(|range| range.end <= tile)).is_some_and(|range| range.contains(&tile))
    }
}

#[derive(Default)]
pub(crate) struct Scratch {
    /// Whether each tile has been discarded, up to the last that has.
    discarded: Vec<bool>,
    /// Whether the tiles that are declared now will be discarded.
    pub is_open: bool,
}

impl Scratch {
    #[inline]
    fn is_discarded(&self, tile: TileId) -> bool {
        self.discarded.get(tile as usize) == Some(&true)
    }

    #[inline]
    pub fn check(&self, tile: TileId) -> Result<()> {
        ensure!(
            !self.is_discarded(tile),
            "tile {tile} is used after the end of its `with_scratch_tiles`, or its `discard`"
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
        let mut tiles = ScratchTiles::default();
        let outcome = self.adding_to(&mut tiles, work);
        self.discard(tiles);
        outcome
    }

    /// Adds the tiles that `work` declares to `tiles`. With [`Flow::discard`], it is [`Flow::with_scratch_tiles`] for jobs
    /// that take turns to add their tasks.
    pub fn adding_to<V>(&mut self, tiles: &mut ScratchTiles, work: impl FnOnce(&mut Self) -> V) -> V {
        let first = self.walk.tiles();
        let was_open = std::mem::replace(&mut self.scratch.is_open, true);
        let outcome = work(self);
        self.scratch.is_open = was_open;
        tiles.0.extend(Some(first..self.walk.tiles()).filter(|new| !new.is_empty()));
        outcome
    }

    /// Discards these tiles, as the end of [`Flow::with_scratch_tiles`] does.
    pub fn discard(&mut self, tiles: ScratchTiles) {
        self.attempt(|flow| tiles.0.iter().cloned().flatten().try_for_each(|tile| flow.discard_one(tile, &tiles)));
    }

    fn discard_one(&mut self, tile: TileId, all: &ScratchTiles) -> Result<()> {
        let stays = self.totals.root_of(tile).is_some_and(|root| !all.has(root))
            || self.snapshots.is_exported(tile)
            || self.early.is_receipt(tile, self.group_raw(tile)?);
        if stays || self.scratch.is_discarded(tile) {
            return Ok(());
        }
        self.walk.shrink(tile);
        self.changes.discard(tile);
        // A tile that is declared during a replay has to go too.
        let replay = self.replay.take();
        let added =
            self.task_raw(NAME, NAME.fold(0), &[Access { tile, mode: Mode::Write }], || Kernel::new(NAME, |_| Ok(())));
        self.replay = replay;
        added?;
        let discarded = &mut self.scratch.discarded;
        discarded.resize(discarded.len().max(tile as usize + 1), false);
        discarded[tile as usize] = true;
        Ok(())
    }
}
