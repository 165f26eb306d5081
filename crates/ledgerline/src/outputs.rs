//! The results that a program asks for, and the writing of this process's part of them.

use std::sync::Arc;

use anyhow::ensure;
use foldhash::HashMap;
use ledgerline_core::walk::Walk;
use ledgerline_core::{Buffer, Digest, Name, NodeId, TileId};
use ledgerline_results::{PartWriter, READS_FILE, check_field_name, check_file_name, dump_file};
use serde_json::Value;

use crate::arg::fold_bytes;
use crate::{Arg, Result};

/// The results that this process is to write: its own tiles' exports and, on node 0, what all nodes know.
#[derive(Clone, Default)]
pub(crate) struct Outputs {
    node: NodeId,
    exports: HashMap<TileId, Vec<(Arc<str>, u64)>>,
    files: Vec<(String, u64, Vec<u8>)>,
    fields: Vec<(String, Value)>,
}

impl Outputs {
    pub fn of(node: NodeId) -> Self {
        Self { node, ..Self::default() }
    }

    pub fn export(&mut self, walk: &mut Walk, tile: TileId, file: &str, offset: u64) -> Result<()> {
        check_file_name(file)?;
        ensure!(tile < walk.tiles(), "tile {tile} can't be exported to {file}: it has not been declared");
        walk.note((tile, file, offset).fold(0));
        if walk.owner(tile) == self.node {
            self.exports.entry(tile).or_default().push((file.into(), offset));
        }
        Ok(())
    }

    pub fn write(&mut self, walk: &mut Walk, file: &str, offset: u64, bytes: Vec<u8>) -> Result<()> {
        check_file_name(file)?;
        walk.note(fold_bytes((file, offset).fold(0), &Digest::of(&bytes).0));
        if self.node == 0 {
            self.files.push((file.to_owned(), offset, bytes));
        }
        Ok(())
    }

    pub fn field(&mut self, key: &str, value: Value) -> Result<()> {
        check_field_name(key)?;
        self.fields.retain(|(old, _)| old != key);
        self.fields.push((key.to_owned(), value));
        Ok(())
    }

    /// Whether the program has asked for any file.
    pub fn has_files(&self) -> bool {
        !(self.exports.is_empty() && self.files.is_empty())
    }

    /// Writes one of this process's tiles.
    pub fn deliver_tile(&self, part: &PartWriter, name: Name, label: &str, value: &Buffer, dump: bool) -> Result<()> {
        part.tile(name.tile, label, name.version, value.stamp(), value.digest())?;
        for (file, offset) in self.exports.get(&name.tile).into_iter().flatten() {
            part.piece(file, *offset, value.bytes())?;
        }
        if dump {
            part.piece(&dump_file(name.tile), 0, value.bytes())?;
        }
        Ok(())
    }

    /// Writes what belongs to no tile. `reads` is the log of `flow.read`, with which `verify` retraces the walk.
    pub fn deliver_rest(&self, part: &PartWriter, reads: &[u8]) -> Result<()> {
        if self.node != 0 {
            return Ok(());
        }
        for (file, offset, bytes) in &self.files {
            part.piece(file, *offset, bytes)?;
        }
        for (key, value) in &self.fields {
            part.field(key, value.clone())?;
        }
        if !reads.is_empty() {
            part.piece(READS_FILE, 0, reads)?;
        }
        Ok(())
    }
}
