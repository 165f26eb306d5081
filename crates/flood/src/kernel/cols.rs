//! Sets of the patches in one row.

use std::ops::{BitAnd, BitOr, BitOrAssign, Range, Sub};

/// The most patches in a row.
pub const MOST: usize = u128::BITS as usize;

/// Some columns of patches. As an iterator, it gives them from west to east.
#[derive(Clone, Copy, Default)]
pub struct Cols(pub u128);

impl Cols {
    /// All in a range.
    pub fn within(cols: Range<usize>) -> Self {
        let below = |col: usize| !u128::MAX.unbounded_shl(col as u32);
        Self(below(cols.end) & !below(cols.start))
    }

    /// Whether there are any.
    #[inline(always)]
    pub fn are_some(self) -> bool {
        self.0 != 0
    }

    /// How many there are.
    #[inline(always)]
    pub fn number(self) -> usize {
        self.0.count_ones() as usize
    }

    /// Whether one is among them.
    #[inline(always)]
    pub fn has(self, col: usize) -> bool {
        self.0 >> (col % MOST) & 1 == 1
    }

    /// Adds one.
    #[inline(always)]
    pub fn add(&mut self, col: usize) {
        self.0 |= 1 << col;
    }

    /// From the first to the last.
    #[inline(always)]
    pub fn span(self) -> Range<usize> {
        self.0.trailing_zeros() as usize % MOST..MOST - self.0.leading_zeros() as usize
    }

    /// Their neighbours to the east.
    #[inline(always)]
    pub fn eastward(self) -> Self {
        Self(self.0 << 1)
    }

    /// With their neighbours on both sides.
    #[inline(always)]
    pub fn widened(self) -> Self {
        Self(self.0 << 1 | self.0 | self.0 >> 1)
    }
}

impl Iterator for Cols {
    type Item = usize;

    #[inline(always)]
    fn next(&mut self) -> Option<usize> {
        // A branch between the halves costs a third of the instructions of arithmetic on the whole.
        let (west, east) = (self.0 as u64, (self.0 >> u64::BITS) as u64);
        if west != 0 {
            self.0 = u128::from(east) << u64::BITS | u128::from(west & (west - 1));
            return Some(west.trailing_zeros() as usize);
        }
        if east == 0 {
            return None;
        }
        self.0 = u128::from(east & (east - 1)) << u64::BITS;
        Some((u64::BITS + east.trailing_zeros()) as usize)
    }
}

impl BitOr for Cols {
    type Output = Self;

    #[inline(always)]
    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitOrAssign for Cols {
    #[inline(always)]
    fn bitor_assign(&mut self, other: Self) {
        self.0 |= other.0;
    }
}

impl BitAnd for Cols {
    type Output = Self;

    #[inline(always)]
    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl Sub for Cols {
    type Output = Self;

    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}
