//! Reads manifest files of version 1, whose cut held the whole log of reads and no hash of the list.

use std::sync::Arc;

use ledgerline_core::manifest::{Cut, Entry, Manifest};
use ledgerline_core::{NodeId, Position, SaveId};
use serde::Deserialize;

use super::ManifestFile;
use crate::Key;
use crate::space::Extents;

/// The fields in their stored order. Postcard doesn't mark where a nested struct begins.
#[derive(Deserialize)]
struct Stored {
    serial: u64,
    save: SaveId,
    node: NodeId,
    disks: Vec<NodeId>,
    walked: Position,
    walk_hash: u64,
    pending: Vec<Position>,
    tasks: u64,
    heard: Vec<(NodeId, Position)>,
    log: Vec<u8>,
    entries: Vec<Entry>,
    places: Vec<(Key, Extents)>,
}

pub(super) fn decode(body: &[u8]) -> Option<ManifestFile> {
    let Stored { serial, save, node, disks, walked, walk_hash, pending, tasks, heard, log, entries, places } =
        postcard::from_bytes(body).ok()?;
    let cut = Cut { walked, walk_hash, pending, tasks, heard, log_tail: log, ..Cut::default() };
    Some(ManifestFile { serial, manifest: Arc::new(Manifest { save, node, disks, cut, entries }), places })
}
