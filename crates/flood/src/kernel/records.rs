//! What a block keeps for its own cells alone: the greatest depth, speed and hazard, the arrival time, and the carry.
//!
//! The tile has the rows of the block's own patches, and the water tile's columns.

use std::ops::Range;

use ledgerline::grid::Block;

use super::SIDE;
use crate::ground;

/// The line of each row that holds the greatest depths.
pub const DEPTH: usize = 0;
/// The line that holds the squares of the greatest speeds.
pub const SPEED2: usize = 1;
/// The line that holds the water that the depths have had no bits for.
pub const CARRY: usize = 2;
/// The line that holds the squares of the greatest products of depth and speed.
pub const HAZARD2: usize = 3;
/// The line that holds the arrival times, which are infinite until the flood comes.
pub const ARRIVAL: usize = 4;
/// How many lines a row has.
pub const LINES: usize = 5;

/// Part of some lines of one row.
#[allow(missing_docs, reason = "they are the lines above")]
pub struct Row<'a> {
    pub depth: &'a mut [f32],
    pub speed2: &'a mut [f32],
    pub arrival: &'a mut [f32],
}

/// The length of a row.
pub fn pitch(block: &Block) -> usize {
    LINES * block.stride
}

/// The length of a block's tile.
pub fn tile_len(block: &Block) -> usize {
    block.rows.next_multiple_of(SIDE) * pitch(block)
}

/// Where a line's value is for a cell, by its row and column in the water tile.
pub fn at(block: &Block, line: usize, row: usize, col: usize) -> usize {
    (row - block.halo) * pitch(block) + line * block.stride + col
}

/// What a line holds for a cell that has never been wet.
pub fn blank(line: usize) -> f32 {
    if line == ARRIVAL { f32::INFINITY } else { 0.0 }
}

/// Turns a tile of zeros into the records of a block that has never been wet.
pub fn clear(block: &Block, tile: &mut [f32]) {
    tile.chunks_mut(pitch(block)).for_each(|row| row[ARRIVAL * block.stride..].fill(blank(ARRIVAL)));
}

/// Where the bed has fallen, adds that to the greatest depth of a cell that was flooded, so that its mark keeps its level.
pub fn keep_marks(block: &Block, tile: &mut [f32], [before, after]: [&[f32]; 2], flooded_m: f32) {
    for (row, col) in ground::own_rows(block).flat_map(|row| ground::own_cols(block).map(move |col| (row, col))) {
        let (peak, cell) = (&mut tile[at(block, DEPTH, row, col)], row * block.stride + col);
        if *peak >= flooded_m {
            *peak += before[cell] - after[cell];
        }
    }
}

/// Some columns of one row, both counted as in the water tile.
pub fn row<'a>(block: &Block, tile: &'a mut [f32], row: usize, cols: &Range<usize>) -> Row<'a> {
    let (depth, rest) = tile[at(block, DEPTH, row, cols.start)..].split_at_mut(block.stride);
    let (speed2, rest) = rest.split_at_mut(block.stride);
    let (arrival, len) = (&mut rest[(ARRIVAL - CARRY) * block.stride..], cols.len());
    Row { depth: &mut depth[..len], speed2: &mut speed2[..len], arrival: &mut arrival[..len] }
}
