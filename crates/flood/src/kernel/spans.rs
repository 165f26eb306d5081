//! Which part of each row a task has to compute.
//!
//! Where depths and velocities are all zero and no water comes in, a step changes nothing. Skipping such cells gives
//! the same bits as computing them.

use std::ops::Range;

use fearless_simd::prelude::*;
use fearless_simd::{f32x16, u32x16};
use ledgerline::grid::Block;

use super::{CHUNK, DEPTH, U, V};

/// The smallest range that covers both.
pub fn hull(a: Range<usize>, b: Range<usize>) -> Range<usize> {
    match (a.is_empty(), b.is_empty()) {
        (true, _) => b,
        (_, true) => a,
        _ => a.start.min(b.start)..a.end.max(b.end),
    }
}

/// The part of `a` that is in `b`, which may be empty.
pub fn overlap(a: &Range<usize>, b: &Range<usize>) -> Range<usize> {
    let start = a.start.max(b.start);
    start..a.end.min(b.end).max(start)
}

/// The columns from a row's first cell with water or a velocity to its last. `row` is all the row's layers.
#[inline(always)]
pub fn wet<S: Simd>(simd: S, block: &Block, row: &[f32]) -> Range<usize> {
    let mut span = 0..0;
    for at in (0..block.stride).step_by(CHUNK) {
        let cells = wet_cells(simd, block, row, at);
        if cells != 0 {
            span.start = at + cells.trailing_zeros() as usize;
            break;
        } else if at + CHUNK == block.stride {
            return span;
        }
    }
    for at in (0..block.stride).step_by(CHUNK).rev() {
        if let Some(last) = wet_cells(simd, block, row, at).checked_ilog2() {
            span.end = at + last as usize + 1;
            break;
        }
    }
    span
}

/// A bit for each cell of a chunk that has water or a velocity.
#[inline(always)]
fn wet_cells<S: Simd>(simd: S, block: &Block, row: &[f32], at: usize) -> u64 {
    let mut bits = u32x16::splat(simd, 0);
    for layer in [U, V, DEPTH] {
        bits |= f32x16::from_slice(simd, &row[layer * block.stride + at..][..CHUNK]).to_bits();
    }
    bits.simd_ne(0).to_bitmask()
}

/// For each row, the whole chunks that are within `reach` cells of a wet one.
pub fn spread(block: &Block, wet: &[Range<usize>], reach: usize) -> Vec<Range<usize>> {
    let around = |row: usize| &wet[row.saturating_sub(reach)..wet.len().min(row + reach + 1)];
    let widen = |span: Range<usize>| match span.is_empty() {
        true => 0..0,
        false => {
            span.start.saturating_sub(reach) / CHUNK * CHUNK
                ..(span.end + reach).next_multiple_of(CHUNK).min(block.stride)
        }
    };
    (0..wet.len()).map(|row| widen(around(row).iter().cloned().fold(0..0, hull))).collect()
}
