//! Taking a saved [nested flow](super::Nested) into the list around it, where its work can spread over all nodes.
//!
//! The program makes its calls again. Its tiles are declared, but its tasks are left out, and its reads are answered from the
//! saved log. Then a few tasks give the tiles their saved values.

use anyhow::ensure;

use super::nested::OTHER_CALLS;
use super::saved::{Head, Log};
use crate::raw::{Access, Kernel, Mode, TileId, View};
use crate::{Arg, Flow, Result, Tile};

const NAME: &str = "adopt";
const TILES_A_TASK: usize = 256;

/// The calls that are being made again.
pub(crate) struct Replay {
    /// How many tasks and reads have been left out.
    pub left_out: u64,
    pub log: Log,
}

impl Flow {
    /// Goes on with the nested flow that is [saved](super::Nested::save) in a tile. `program` must make just the calls
    /// that this had made. They cost next to nothing, and leave their tiles as they were then. It waits for that tile.
    pub fn adopt<V>(&mut self, saved: Tile<u8>, program: impl FnOnce(&mut Self) -> Result<V>) -> Result<V> {
        let bytes = Head::bytes(&self.start_of(saved, Head::FIRST_BYTES)?)?;
        let (head, log) = Head::read(&mut &self.start_of(saved, bytes)?[..])?;
        let (first, position) = (self.walk.tiles(), self.position());
        self.replay = Some(Replay { left_out: 0, log }.into());
        let outcome = program(self);
        let made = self.position() - position;
        self.replay = None;
        let value = outcome?;
        self.check()?;

        // Receipts are by group, so this list may have had some of them already.
        let receipts = self.early.receipts();
        let own = Vec::from_iter((first..self.walk.tiles()).filter(|tile| receipts.binary_search(tile).is_err()));
        let (mut start, mut copies) = (bytes, Vec::new());
        ensure!(made == head.position, "{OTHER_CALLS}");
        for &(saved_as, bytes) in &head.tiles {
            if let Err(before) = head.receipts.binary_search(&saved_as) {
                let tile = own.get(saved_as as usize - before).copied().filter(|&it| self.walk.bytes(it) == bytes);
                ensure!(tile.is_some(), "{OTHER_CALLS}");
                copies.extend(tile.filter(|&it| self.scratch.check(it).is_ok()).map(|tile| (tile, start)));
            }
            start += bytes;
        }
        // The grids' rims are among the tiles, so no block is left with changes to pass on.
        let changes = std::mem::take(&mut self.changes);
        let copied =
            self.with_scratch_tiles(|flow| copies.chunks(TILES_A_TASK).try_for_each(|it| flow.copy_out(saved, it)));
        self.changes = changes;
        copied.map(|()| value)
    }

    /// Reads the first bytes of a tile.
    fn start_of(&mut self, tile: Tile<u8>, bytes: usize) -> Result<Vec<u8>> {
        ensure!(bytes <= tile.len(), "the saved flow is cut short");
        self.with_scratch_tiles(|flow| {
            let group = flow.group(tile);
            let start = flow.tile::<u8>(NAME, bytes, group);
            flow.task(NAME, (tile.read(), start.fill()), |(all, start)| start.copy_from_slice(&all[..start.len()]));
            flow.read(start)
        })
    }

    /// Fills tiles from their places in `saved`. That is done on its node, and each then moves when it is next written.
    fn copy_out(&mut self, saved: Tile<u8>, copies: &[(TileId, usize)]) -> Result<()> {
        let group = self.group(saved);
        let (here, starts) = (self.tile::<u8>(NAME, 1, group), Vec::from_iter(copies.iter().map(|&(_, start)| start)));
        let own = [(saved.id(), Mode::Read), (here.id(), Mode::Write)];
        let all = own.into_iter().chain(copies.iter().map(|&(tile, _)| (tile, Mode::Fill)));
        let accesses = Vec::from_iter(all.map(|(tile, mode)| Access { tile, mode }));
        self.task_raw(NAME, NAME.fold(starts[0] as u64), &accesses, || {
            Kernel::new(NAME, move |views| {
                let [View::Input(saved), _, tiles @ ..] = views else { unreachable!("these are its accesses") };
                for (tile, &start) in tiles.iter_mut().zip(&starts) {
                    let View::Output(tile) = tile else { unreachable!("these are its accesses") };
                    tile.copy_from_slice(&saved[start..][..tile.len()]);
                }
                Ok(())
            })
        })
    }

    /// Says whether so many tasks are to be left out, and counts them if so.
    #[inline(always)]
    pub(crate) fn leaves_out(&mut self, tasks: u32) -> bool {
        self.replay.as_mut().map(|replay| replay.left_out += u64::from(tasks)).is_some()
    }
}
