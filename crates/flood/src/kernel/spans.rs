//! Which part of each row a task has to compute.
//!
//! Where depths and discharges are all zero and no water comes in, a step changes nothing. Skipping such cells gives
//! the same bits as computing them.

use std::ops::Range;

use ledgerline::grid::Block;

use super::{CHUNK, DEPTH, QX, QY};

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

/// The columns from a row's first cell with water or a discharge to its last. `row` is all the row's layers.
#[inline(always)]
pub fn wet(block: &Block, row: &[f32]) -> Range<usize> {
    let lines = [DEPTH, QX, QY].map(|layer| row[layer * block.stride..][..block.stride].as_chunks::<CHUNK>().0);
    let bits = |chunk: usize, col: usize| lines.iter().fold(0, |bits, line| bits | line[chunk][col].to_bits());
    let is_wet = |&chunk: &usize| (0..CHUNK).fold(0, |all, col| all | bits(chunk, col)) != 0;
    let chunks = 0..block.stride / CHUNK;
    let (Some(first), Some(last)) = (chunks.clone().find(is_wet), chunks.clone().rfind(is_wet)) else { return 0..0 };
    let start = (0..CHUNK).find(|&col| bits(first, col) != 0).unwrap_or(0);
    let end = (0..CHUNK).rfind(|&col| bits(last, col) != 0).unwrap_or(0) + 1;
    first * CHUNK + start..last * CHUNK + end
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
