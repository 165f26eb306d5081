//! Where a chunk lies in the tiles file, so that it can be sent without a copy.

use std::fs::File;
use std::ops::Range;
use std::sync::Arc;

use crate::heap::Blob;
use crate::{Piece, Store};

/// Each run takes a packet of its own, so a chunk that is scattered over more is better copied.
const MOST_RUNS: usize = 16;

/// Where the bytes of a [`crate::Request::Put`] lie.
pub struct FileChunk {
    /// The tiles file.
    pub file: Arc<File>,
    /// The parts of it, in order.
    pub runs: Vec<Range<u64>>,
    /// Keeps the runs from being reused.
    _blobs: Vec<Arc<Blob>>,
}

impl FileChunk {
    /// Finds pieces of the node's own saves, if they are all there, in few runs of a real file.
    pub fn find(store: &Store, pieces: &[Piece]) -> Option<Self> {
        let shelf = store.shelf(store.me.node);
        let blob = |piece: &Piece| shelf.likeliest(piece.key).filter(|blob| blob.stored() == piece.stored);
        let blobs: Vec<_> = pieces.iter().map(blob).collect::<Option<_>>()?;
        let parts = pieces.iter().zip(&blobs).flat_map(|(piece, blob)| blob.runs(piece.start as _, piece.len as _));
        let mut runs: Vec<Range<u64>> = Vec::new();
        for (offset, part) in parts {
            match runs.last_mut() {
                Some(last) if last.end == offset => last.end += part.len() as u64,
                _ => runs.push(offset..offset + part.len() as u64),
            }
        }
        let file = shelf.heap.fs.descriptor(&shelf.heap.name)?;
        (runs.len() <= MOST_RUNS).then_some(Self { file, runs, _blobs: blobs })
    }
}
