//! Rows of cells as vectors.
//!
//! The kernel uses only operations that IEEE 754 rounds exactly, and no sum runs across lanes, so every vector width and
//! every CPU gives the same bits.

use std::ops::Range;

use fearless_simd::prelude::*;

/// Rows are computed in whole chunks of this many cells, at every vector width.
pub const CHUNK: usize = 16;

/// The vector that starts at a cell.
#[inline(always)]
pub fn load<S: Simd>(simd: S, row: &[f32], at: usize) -> S::f32s {
    S::f32s::from_slice(simd, &row[at..at + S::f32s::LEN])
}

/// Writes a vector from a cell on.
#[inline(always)]
pub fn store<S: Simd>(value: S::f32s, row: &mut [f32], at: usize) {
    value.store_slice(&mut row[at..at + S::f32s::LEN]);
}

/// The larger of two floats, of which at least one is not negative. It compares their bits, which any unit of a CPU
/// can do, and which treats zeros and NaNs alike on all CPUs.
#[inline(always)]
pub fn larger<S: Simd>(a: S::f32s, b: S::f32s) -> S::f32s {
    S::f32s::from_bits(a.to_bits().cast_signed().max(b.to_bits().cast_signed()).cast_unsigned())
}

/// The smaller of two floats, likewise.
#[inline(always)]
pub fn smaller<S: Simd>(a: S::f32s, b: S::f32s) -> S::f32s {
    S::f32s::from_bits(a.to_bits().cast_signed().min(b.to_bits().cast_signed()).cast_unsigned())
}

/// Where each vector starts in a row of `len` cells.
#[inline(always)]
pub fn vectors<S: Simd>(len: usize) -> impl Iterator<Item = usize> {
    (0..len / S::f32s::LEN).map(|vector| vector * S::f32s::LEN)
}

#[repr(C, align(64))]
#[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
struct Chunk([f32; CHUNK]);

/// A row of working values, aligned like a tile's, with a spare chunk at each end.
#[derive(Clone)]
pub struct Line(Vec<Chunk>);

impl Line {
    /// A line of `len` cells that all have one value.
    pub fn new(len: usize, value: f32) -> Self {
        Self(vec![Chunk([value; CHUNK]); len / CHUNK + 2])
    }

    /// Some columns, moved `by` cells to the east.
    #[inline(always)]
    pub fn shifted(&self, cols: &Range<usize>, by: isize) -> &[f32] {
        &bytemuck::cast_slice(&self.0)[(CHUNK + cols.start).wrapping_add_signed(by)..][..cols.len()]
    }

    /// Some columns.
    #[inline(always)]
    pub fn part(&self, cols: &Range<usize>) -> &[f32] {
        self.shifted(cols, 0)
    }

    /// Some columns, to write.
    #[inline(always)]
    pub fn part_mut(&mut self, cols: &Range<usize>) -> &mut [f32] {
        &mut bytemuck::cast_slice_mut(&mut self.0)[CHUNK + cols.start..][..cols.len()]
    }
}

impl std::ops::Index<usize> for Line {
    type Output = f32;

    #[inline(always)]
    fn index(&self, col: usize) -> &f32 {
        &self.0[1 + col / CHUNK].0[col % CHUNK]
    }
}

impl std::ops::IndexMut<usize> for Line {
    #[inline(always)]
    fn index_mut(&mut self, col: usize) -> &mut f32 {
        &mut self.0[1 + col / CHUNK].0[col % CHUNK]
    }
}

/// Starts to bring cells into the L2 cache, on the CPUs where that has been found to pay.
#[inline(always)]
#[allow(unused_variables)]
pub fn prefetch(cells: &[f32]) {
    #[cfg(target_arch = "x86_64")]
    for chunk in cells.chunks(CHUNK) {
        use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
        // SAFETY: every x86-64 CPU has the instruction, and it changes nothing.
        unsafe { _mm_prefetch::<_MM_HINT_T1>(chunk.as_ptr().cast()) };
    }
}
