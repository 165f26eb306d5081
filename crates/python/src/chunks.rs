//! A grid's blocks as the chunks of a Zarr array.

use std::sync::Arc;

use ledgerline::raw::{Edition, Rows, edition};
use ledgerline::{Flow, Result};

use crate::grid::Grid;

/// `_dataset.py` names the same settings. Blosc would choose its blocks' size by its release.
const LEVEL: i32 = 5;
const BLOCK_BYTES: usize = 256 << 10;

/// Up to release 0.6.1 they were not, and such runs still resume and verify.
pub fn are_compressed() -> bool {
    edition() >= Edition::OF_0_7
}

/// Exports a layer of each block, with items of `size` bytes, to a file of its own. Smaller blocks are padded to the first's shape.
pub fn export(grid: &Grid, flow: &mut Flow, layer: usize, size: usize, prefix: &str) -> Result<()> {
    let (full, across) = (grid.layout.nth(0), grid.layout.counts().1);
    let chunk_bytes = full.rows * full.cols * size;
    for (block, &tile) in grid.layout.blocks().zip(&grid.tiles) {
        let file = format!("{prefix}{}.{}", block.index / across, block.index % across);
        let (start, bytes, stride) = (block.at(layer, 0, 0) * size, block.cols * size, block.pitch() * size);
        let rows = Rows { start, count: block.rows, bytes, stride, file_stride: full.cols * size };
        if are_compressed() {
            flow.export_packed_raw(tile, &file, Arc::new(move |tile| compress(&chunk(tile, rows, chunk_bytes), size)))?;
            continue;
        }
        flow.export_rows_raw(tile, rows, &file, 0)?;
        if (block.rows, block.cols) != (full.rows, full.cols) {
            // Any byte in the last place gives the file its length. Readers ignore the padding.
            flow.export_rows_raw(tile, Rows::whole(start, 1), &file, chunk_bytes as u64 - 1)?;
        }
    }
    Ok(())
}

fn chunk(tile: &[u8], rows: Rows, bytes: usize) -> Vec<u8> {
    let mut chunk = vec![0; bytes];
    for (row, line) in chunk.chunks_mut(rows.file_stride).take(rows.count).enumerate() {
        line[..rows.bytes].copy_from_slice(&tile[rows.start + row * rows.stride..][..rows.bytes]);
    }
    chunk
}

/// LZ4 after shuffling the items' bytes, which is Zarr's usual compressor. On one thread, it always gives the same bytes.
fn compress(chunk: &[u8], size: usize) -> Vec<u8> {
    let mut packed = vec![0_u8; chunk.len() + blosc_src::BLOSC_MAX_OVERHEAD as usize];
    let (shuffle, from, to) = (blosc_src::BLOSC_SHUFFLE as i32, chunk.as_ptr().cast(), packed.as_mut_ptr().cast());
    // SAFETY: both buffers have the lengths that are given, and the call uses no global state.
    let bytes = unsafe {
        blosc_src::blosc_compress_ctx(
            LEVEL,
            shuffle,
            size,
            chunk.len(),
            from,
            to,
            packed.len(),
            c"lz4".as_ptr(),
            BLOCK_BYTES,
            1,
        )
    };
    assert!(bytes > 0, "Blosc takes any tile, given room for its header");
    packed.truncate(bytes as usize);
    packed
}
