//! A block's records: for each of its own cells, the greatest depth, the greatest squared speed and the arrival time.

use std::ops::Range;

use ledgerline::grid::Block;

use super::CHUNK;
use super::rows::Peaks;

/// The line of each row that holds the greatest depths.
pub const DEPTH: usize = 0;
/// The line that holds the squares of the greatest speeds.
pub const SPEED2: usize = 1;
/// The line that holds the arrival times, which are infinite until the flood comes.
pub const ARRIVAL: usize = 2;

/// The length of a line.
pub fn stride(block: &Block) -> usize {
    block.cols.next_multiple_of(CHUNK)
}

/// The length of a row.
pub fn pitch(block: &Block) -> usize {
    3 * stride(block)
}

/// The length of a block's tile.
pub fn tile_len(block: &Block) -> usize {
    block.rows * pitch(block)
}

/// Turns a tile of zeros into the records of a block that has never been wet.
pub fn clear(block: &Block, tile: &mut [f32]) {
    tile.chunks_mut(pitch(block)).for_each(|row| row[ARRIVAL * stride(block)..].fill(f32::INFINITY));
}

/// Some columns of one row, both counted from the block's first cell.
#[inline(always)]
pub fn row<'a>(block: &Block, tile: &'a mut [f32], row: usize, cols: Range<usize>) -> Peaks<'a> {
    let (depth, rest) = tile[row * pitch(block)..].split_at_mut(stride(block));
    let (speed2, arrival) = rest.split_at_mut(stride(block));
    Peaks { depth: &mut depth[cols.clone()], speed2: &mut speed2[cols.clone()], arrival: &mut arrival[cols] }
}
