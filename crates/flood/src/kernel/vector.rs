//! Rows of cells as vectors.
//!
//! The kernel uses only operations that IEEE 754 rounds exactly, and no sum runs across lanes, so every vector width and
//! every CPU gives the same bits.

use fearless_simd::prelude::*;

/// A row is a whole number of chunks of this many cells, which is the widest vector.
pub const CHUNK: usize = 16;

/// One bit for each lane of a vector, or for each cell of a chunk.
pub type Lanes = u16;

/// Runs a loop with a CPU's vector instructions in a function of its own, which leaves it all the registers. All that it
/// calls on vectors must be inlined.
macro_rules! apart {
    ($simd:expr, $work:expr) => {
        $crate::kernel::vector::call(
            $simd,
            #[inline(always)]
            || $work,
        )
    };
}
pub(super) use apart;

/// See [`apart`].
#[inline(never)]
pub fn call<S: Simd, R>(simd: S, work: impl FnOnce() -> R) -> R {
    simd.vectorize(work)
}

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

/// A vector whose lanes all have one value.
#[inline(always)]
pub fn all<S: Simd>(simd: S, value: f32) -> S::f32s {
    S::f32s::splat(simd, value)
}

/// The mask that has some lanes.
#[inline(always)]
pub fn mask<S: Simd>(simd: S, lanes: Lanes) -> S::mask32s {
    S::mask32s::from_bitmask(simd, lanes.into())
}

/// All the lanes of a vector.
#[inline(always)]
pub fn every_lane<S: Simd>() -> Lanes {
    Lanes::MAX >> (CHUNK - S::f32s::LEN)
}

/// A length as a 32-bit number, which tells the compiler that no sum of such overflows. No tile is too long for that.
#[inline(always)]
pub fn short(len: usize) -> usize {
    len as u32 as usize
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
