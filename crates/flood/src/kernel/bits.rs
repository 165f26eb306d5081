//! Sets of patches, with one bit for each patch of a row.

use std::ops::Range;

/// A set of patches.
pub struct Bits {
    words: Vec<u64>,
    /// The words of a row.
    across: usize,
}

impl Bits {
    /// An empty set, for some rows and columns of patches.
    pub fn new(rows: usize, cols: usize) -> Self {
        Self { words: vec![0; rows * cols.div_ceil(64)], across: cols.div_ceil(64) }
    }

    /// One row.
    #[inline(always)]
    pub fn row(&self, row: usize) -> &[u64] {
        &self.words[row * self.across..][..self.across]
    }

    /// Likewise.
    #[inline(always)]
    pub fn row_mut(&mut self, row: usize) -> &mut [u64] {
        &mut self.words[row * self.across..][..self.across]
    }

    /// Whether it has a patch.
    #[inline(always)]
    pub fn has(&self, row: usize, col: usize) -> bool {
        self.words[row * self.across + col / 64] >> (col % 64) & 1 == 1
    }

    /// Adds one.
    pub fn add(&mut self, row: usize, col: usize) {
        self.words[row * self.across + col / 64] |= 1 << (col % 64);
    }
}

/// One word of a row, with each patch moved one column to the east.
#[inline(always)]
pub fn eastward(row: &[u64], word: usize) -> u64 {
    row[word] << 1 | word.checked_sub(1).map_or(0, |before| row[before] >> 63)
}

/// One word of a row, with the patches on both sides of each.
#[inline(always)]
pub fn widened(row: &[u64], word: usize) -> u64 {
    eastward(row, word) | row[word] | row[word] >> 1 | row.get(word + 1).map_or(0, |after| after << 63)
}

/// The bits of one word that are in some columns.
#[inline(always)]
pub fn within(cols: &Range<usize>, word: usize) -> u64 {
    let below = |col: usize| u64::MAX.checked_shl(col.saturating_sub(64 * word) as u32).map_or(u64::MAX, |rest| !rest);
    below(cols.end) & !below(cols.start)
}

/// The columns that one word has.
#[inline(always)]
pub fn cols(word: usize, mut bits: u64) -> impl Iterator<Item = u32> {
    (0..bits.count_ones()).map(move |_| {
        let col = 64 * word as u32 + bits.trailing_zeros();
        bits &= bits - 1;
        col
    })
}
