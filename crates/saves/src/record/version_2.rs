//! Reads manifest files of version 2, whose layout had no shifts.

use std::sync::Arc;

use ledgerline_core::control::RunLayout;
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
    list_hash: Option<u64>,
    layout: Option<(NodeId, Vec<u8>)>,
    pending: Vec<Position>,
    tasks: u64,
    heard: Vec<(NodeId, Position)>,
    log_tail: Vec<u8>,
    entries: Vec<Entry>,
    places: Vec<(Key, Extents)>,
}

pub(super) fn decode(body: &[u8]) -> Option<ManifestFile> {
    let stored: Stored = postcard::from_bytes(body).ok()?;
    let Stored { walked, walk_hash, list_hash, layout, pending, tasks, heard, log_tail, .. } = stored;
    let layout = layout.map(|(nodes, shares)| RunLayout::from_parts(nodes, shares));
    let cut = Cut { walked, walk_hash, list_hash, layout, pending, tasks, heard, log_tail, ..Cut::default() };
    let Stored { serial, save, node, disks, entries, places, .. } = stored;
    Some(ManifestFile { serial, manifest: Arc::new(Manifest { save, node, disks, cut, entries }), places })
}
