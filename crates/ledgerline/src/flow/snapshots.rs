//! An export takes a tile's final value. This refuses one that was meant to take an earlier value, and makes copies
//! for those that are.

use anyhow::ensure;
use foldhash::HashMap;
use ledgerline_core::Name;
use ledgerline_core::walk::Walk;

use crate::exports::{Pack, Taken};
use crate::raw::{Access, Kernel, Mode, Rows, Shape, TileId, View};
use crate::{Arg, Flow, Result};

#[derive(Default)]
pub(crate) struct Snapshots {
    /// The version that each exported tile had at its first export, and that file's place in `files`.
    exported: HashMap<TileId, (u64, usize)>,
    files: Vec<String>,
    /// The versions that have been copied so far, while a snapshot is being taken.
    copies: Option<HashMap<Name, TileId>>,
}

impl Snapshots {
    /// Fails if a tile has been written both before and after its export. To export a tile that no task has written
    /// yet is a way to ask for its final value.
    pub fn check(&self, walk: &Walk) -> Result<()> {
        let is_stale = |&(&tile, &(version, _)): &(_, &(u64, _))| version > 0 && walk.current(tile).version != version;
        let earliest = self.exported.iter().filter(is_stale).map(|(&tile, _)| tile).min();
        earliest.map_or(Ok(()), |tile| self.check_tile(walk, tile))
    }

    pub fn is_exported(&self, tile: TileId) -> bool {
        self.exported.contains_key(&tile)
    }

    fn note(&mut self, walk: &Walk, tile: TileId, file: &str) -> Result<()> {
        if self.files.last().is_none_or(|last| last != file) {
            self.files.push(file.to_owned());
        }
        self.exported.entry(tile).or_insert((walk.current(tile).version, self.files.len() - 1));
        self.check_tile(walk, tile)
    }

    fn check_tile(&self, walk: &Walk, tile: TileId) -> Result<()> {
        let ((then, file), now) = (self.exported[&tile], walk.current(tile).version);
        ensure!(
            then == now,
            "tile {tile} is exported to {}, and task {now} writes it afterwards. An export takes the value that a tile \
             has when the list ends, so put it after the last task. For an earlier value, use `export_now` or take a snapshot",
            self.files[file]
        );
        Ok(())
    }
}

impl Flow {
    /// Has the exports that `export` makes take their tiles' present values. Each tile is copied to a new one beside it,
    /// which stays until the list ends. For whole files, [`Flow::export_now`] keeps no copy.
    pub fn snapshot<V>(&mut self, export: impl FnOnce(&mut Self) -> V) -> V {
        let outer = self.snapshots.copies.replace(HashMap::default());
        let outcome = export(self);
        self.snapshots.copies = outer;
        outcome
    }

    pub(crate) fn export_tile(&mut self, tile: TileId, rows: Option<Rows>, file: &str, offset: u64) -> Result<()> {
        self.scratch.check(tile)?;
        self.take(tile, Taken::Rows(Rows::of(&self.walk, tile, rows, file)?, offset), file)
    }

    /// Makes what `pack` gives for a tile's bytes the result file `file`. Its owner does that, as it writes the results.
    pub fn export_packed_raw(&mut self, tile: TileId, file: &str, pack: Pack) -> Result<()> {
        self.scratch.check(tile)?;
        Rows::of(&self.walk, tile, None, file)?;
        self.take(tile, Taken::Packed(pack), file)
    }

    fn take(&mut self, tile: TileId, taken: Taken, file: &str) -> Result<()> {
        if self.exports.now.is_some() {
            return self.export_tile_now(tile, taken, file);
        }
        let tile = if self.snapshots.copies.is_some() { self.copy_of(tile, file)? } else { tile };
        self.exports.export(&mut self.walk, tile, taken, file)?;
        self.snapshots.note(&self.walk, tile, file)
    }

    fn copy_of(&mut self, tile: TileId, file: &str) -> Result<TileId> {
        const NAME: &str = "snapshot";
        let (group, fingerprint, version) = (self.group_raw(tile)?, NAME.fold(0), self.walk.current(tile));
        if let Some(&copy) = self.snapshots.copies.as_ref().and_then(|copies| copies.get(&version)) {
            return Ok(copy);
        }
        let shape = Shape { bytes: self.walk.bytes(tile), group, fingerprint };
        let copy = self.declare_raw(shape, || (format!("{file}: tile {tile}"), None))?;
        let accesses = [Access { tile, mode: Mode::Read }, Access { tile: copy, mode: Mode::Fill }];
        self.task_raw(NAME, fingerprint, &accesses, || {
            Kernel::new(NAME, |views| {
                let [View::Input(from), View::Output(to)] = views else { unreachable!("these are its accesses") };
                to.copy_from_slice(from);
                Ok(())
            })
        })?;
        self.snapshots.copies.get_or_insert_default().insert(version, copy);
        Ok(copy)
    }
}
