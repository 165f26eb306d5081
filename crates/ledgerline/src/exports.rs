//! The results that a program asks for, and the writing of this process's part of them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use foldhash::HashMap;
use ledgerline_core::walk::Walk;
use ledgerline_core::{Buffer, Digest, Name, NodeId, TileId};
use ledgerline_results::{ANY_SIZE, PartWriter, check_field_name, check_file_name, dump_file};
use parking_lot::Mutex;
use serde_json::Value;

use crate::arg::fold_bytes;
use crate::flow::early::{EarlyFile, Whole};
use crate::ranges::Ranges;
use crate::spool::Spool;
use crate::{Arg, Result};

/// Evenly spaced runs of a tile's bytes, and how far apart they lie in a file.
#[derive(Clone, Copy, Debug)]
pub struct Rows {
    /// Where the first begins in the tile.
    pub start: usize,
    /// How many there are.
    pub count: usize,
    /// The size of each.
    pub bytes: usize,
    /// From the start of one to the next, in the tile.
    pub stride: usize,
    /// The same, in the file.
    pub file_stride: usize,
}

impl Rows {
    /// One run of `bytes`.
    pub fn whole(start: usize, bytes: usize) -> Self {
        Self { start, count: 1, bytes, stride: 0, file_stride: 0 }
    }

    /// Checks that they lie within a tile of `size` bytes, and joins them if there are no gaps.
    fn within(self, size: usize) -> Option<Self> {
        let Self { start, count, bytes, stride, file_stride } = self;
        let end = count.checked_sub(1)?.checked_mul(stride)?.checked_add(start)?.checked_add(bytes)?;
        (end <= size)
            .then(|| if stride == bytes && file_stride == bytes { Self::whole(start, end - start) } else { self })
    }

    /// The rows of a declared tile that an export to `file` takes: by default, all of it.
    pub(crate) fn of(walk: &Walk, tile: TileId, rows: Option<Self>, file: &str) -> Result<Self> {
        ensure!(tile < walk.tiles(), "tile {tile} can't be exported to {file}: it has not been declared");
        let size = walk.bytes(tile);
        let rows = rows.unwrap_or(Self::whole(0, size)).within(size);
        rows.with_context(|| format!("tile {tile} can't be exported to {file}: the rows are not inside it"))
    }

    /// A hash of their export.
    fn fingerprint(self, tile: TileId, file: &str, offset: u64) -> u64 {
        (tile, file, offset, self.start, self.count, self.bytes, self.stride, self.file_stride).fold(0)
    }

    /// Puts these rows of a tile's `value` in `file`, the first at `offset`.
    fn deliver(self, value: &[u8], part: &PartWriter, file: &str, offset: u64) -> Result<()> {
        for row in 0..self.count {
            let bytes = &value[self.start + row * self.stride..][..self.bytes];
            part.piece(file, offset.saturating_add(row.saturating_mul(self.file_stride) as u64), bytes)?;
        }
        Ok(())
    }
}

/// Makes a whole file of a tile's bytes, as a compressor does. It must give the same on every machine, and at least one byte.
pub type Pack = Arc<dyn Fn(&[u8]) -> Vec<u8> + Send + Sync>;

/// What an export takes of its tile.
#[derive(Clone)]
pub(crate) enum Taken {
    /// These rows, the first of which goes at this offset.
    Rows(Rows, u64),
    Packed(Pack),
}

impl Taken {
    /// Where it goes. Of a packed file, only the first byte is known to be there.
    pub fn place(&self) -> (Rows, u64) {
        match *self {
            Self::Rows(rows, offset) => (rows, offset),
            Self::Packed(_) => (Rows::whole(0, ANY_SIZE as usize), 0),
        }
    }

    /// A hash of the export.
    pub fn fingerprint(&self, tile: TileId, file: &str) -> u64 {
        let (rows, offset) = self.place();
        let hash = rows.fingerprint(tile, file, offset);
        if let Self::Packed(_) = self { "packed".fold(hash) } else { hash }
    }

    /// Puts it in `file`, from the tile's `value`.
    pub fn deliver(&self, value: &[u8], part: &PartWriter, file: &str) -> Result<()> {
        match self {
            Self::Rows(rows, offset) => rows.deliver(value, part, file, *offset),
            Self::Packed(pack) => Ok(part.piece(file, 0, &pack(value))?),
        }
    }
}

/// The results that this process is to write: the exports of the tiles that it declared and, on node 0, what all nodes know.
#[derive(Clone)]
pub(crate) struct Exports {
    node: NodeId,
    /// The files that the program has named, whichever node writes them.
    names: BTreeSet<Arc<str>>,
    tiles: HashMap<TileId, Vec<(Arc<str>, Taken)>>,
    /// The program's own files, each with its offset and its place in `contents`.
    files: Vec<(Arc<str>, u64, Range<u64>)>,
    contents: Arc<Mutex<Spool>>,
    fields: Vec<(String, Value)>,
    /// On node 0, where all nodes' exports and the program's own bytes go.
    ranges: Ranges,
    /// The files of the [`Flow::export_now`](crate::Flow::export_now) that is being made.
    pub now: Option<BTreeMap<Arc<str>, EarlyFile>>,
    /// On node 0, where that call's exports and bytes go.
    pub ranges_now: Ranges,
    /// The files of earlier calls.
    pub whole: BTreeMap<Arc<str>, Whole>,
}

impl Exports {
    pub fn of(node: NodeId, disk: Option<&Path>) -> Self {
        let (names, tiles, files, fields, ranges, now, ranges_now, whole) = Default::default();
        let contents = Arc::new(Mutex::new(Spool::new(disk)));
        Self { node, names, tiles, files, contents, fields, ranges, now, ranges_now, whole }
    }

    /// Notes that these rows of a file are filled with what `fingerprint` stands for.
    pub fn fill(&mut self, name: &Arc<str>, offset: u64, rows: Rows, fingerprint: u64) {
        if self.node == 0 {
            let ranges = if self.now.is_some() { &mut self.ranges_now } else { &mut self.ranges };
            ranges.add(name, offset, rows, fingerprint);
        }
    }

    /// Checks a file's name the first time that it is used.
    pub fn name(&mut self, file: &str) -> Result<Arc<str>> {
        if let Some(known) = self.names.get(file) {
            ensure!(
                self.now.as_ref().map_or(!self.whole.contains_key(file), |now| now.contains_key(file)),
                "the result file {file:?} is written both in an `export_now` and outside it. Such a file is whole \
                 when that call ends, so give each one a new name"
            );
            return Ok(known.clone());
        }
        check_file_name(file)?;
        let folder: Arc<str> = format!("{file}/").into();
        let above = file.match_indices('/').find_map(|(end, _)| self.names.get(&file[..end]));
        let below = self.names.range(folder.clone()..).next().filter(|name| name.starts_with(&*folder));
        if let Some(other) = above.or(below) {
            bail!("the result files {other:?} and {file:?} clash: a name can't be both a file's and a folder's");
        }
        let name: Arc<str> = file.into();
        self.names.insert(name.clone());
        Ok(name)
    }

    pub fn export(&mut self, walk: &mut Walk, tile: TileId, taken: Taken, file: &str) -> Result<()> {
        let (name, (rows, offset), fingerprint) = (self.name(file)?, taken.place(), taken.fingerprint(tile, file));
        walk.note(fingerprint);
        self.fill(&name, offset, rows, fingerprint);
        if walk.delivers(tile) {
            self.tiles.entry(tile).or_default().push((name, taken));
        }
        Ok(())
    }

    pub fn write(&mut self, walk: &mut Walk, file: &str, offset: u64, bytes: Vec<u8>) -> Result<()> {
        let name = self.name(file)?;
        let fingerprint = fold_bytes((file, offset).fold(0), &Digest::of(&bytes).0);
        walk.note(fingerprint);
        self.fill(&name, offset, Rows::whole(0, bytes.len()), fingerprint);
        if let Some(now) = &mut self.now {
            now.entry(name).or_default().write(offset, bytes);
        } else if self.node == 0 {
            let place =
                self.contents.lock().append(&bytes).with_context(|| format!("can't keep the bytes of {file}"))?;
            self.files.push((name, offset, place));
        }
        Ok(())
    }

    pub fn field(&mut self, key: &str, value: Value) -> Result<()> {
        check_field_name(key)?;
        self.set_field(key, value);
        Ok(())
    }

    pub fn set_field(&mut self, key: &str, value: Value) {
        self.fields.retain(|(old, _)| old != key);
        self.fields.push((key.to_owned(), value));
    }

    pub fn fields(&self) -> &[(String, Value)] {
        &self.fields
    }

    /// Refuses a finished list that writes a byte of a file twice. Only node 0 can tell.
    pub fn check_disjoint(&self) -> Result<()> {
        self.ranges.check_disjoint()
    }

    /// Whether the program has asked for any file.
    pub fn has_files(&self) -> bool {
        !(self.tiles.is_empty() && self.files.is_empty())
    }

    /// The tiles whose final values are exported.
    pub fn tiles(&self) -> impl Iterator<Item = TileId> {
        self.tiles.keys().copied()
    }

    /// Writes one of this process's tiles.
    pub fn deliver_tile(&self, part: &PartWriter, name: Name, label: &str, value: &Buffer, dump: bool) -> Result<()> {
        part.tile(name.tile, label, name.version, value.stamp(), value.digest())?;
        for (file, taken) in self.tiles.get(&name.tile).into_iter().flatten() {
            taken.deliver(value.bytes(), part, file)?;
        }
        if dump {
            part.piece(&dump_file(name.tile), 0, value.bytes())?;
        }
        Ok(())
    }

    /// Writes what belongs to no tile.
    pub fn deliver_rest(&self, part: &PartWriter) -> Result<()> {
        if self.node != 0 {
            return Ok(());
        }
        for (file, offset, bytes) in &self.files {
            self.contents.lock().deliver(bytes.clone(), part, file, *offset)?;
        }
        for (key, value) in &self.fields {
            part.field(key, value.clone())?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_is_a_file_or_a_folder_but_not_both() {
        let (mut exports, mut walk) = (Exports::of(0, None), Walk::new(0, 1, None));
        let mut write = |file| exports.write(&mut walk, file, 0, vec![1]).map_err(|error| error.to_string());
        for file in ["maps/a/depth", "maps.csv", "maps/a.tif", "maps/a/depth", "map"] {
            assert_eq!(write(file), Ok(()));
        }
        for (file, other) in [("maps", "maps/a.tif"), ("maps/a", "maps/a/depth"), ("map/b/c", "map")] {
            assert!(write(file).unwrap_err().contains(&format!("{other:?} and {file:?} clash")));
        }
    }
}
