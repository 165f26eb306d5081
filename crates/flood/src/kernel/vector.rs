//! Patches of cells as vectors.
//!
//! A patch is 4 by 4 cells. A vector holds one, two or all four of its rows, which are a *part* of the patch.
//! The kernel uses only operations that IEEE 754 rounds exactly, and no sum runs across lanes, so every vector width and
//! every CPU gives the same bits.

use fearless_simd::f32x4;
use fearless_simd::prelude::*;

/// The cells along each side of a patch.
pub const SIDE: usize = 4;
/// The cells of a patch, which are the widest vector.
pub const CELLS: usize = SIDE * SIDE;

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

/// How many vectors a patch is.
#[inline(always)]
pub fn parts<S: Simd>() -> usize {
    CELLS / S::f32s::LEN
}

/// The values one cell further east, given the next part that way.
#[inline(always)]
pub fn east<S: Simd>(own: S::f32s, next: S::f32s) -> S::f32s {
    own.slide_within_blocks::<1>(next)
}

/// Likewise to the west.
#[inline(always)]
pub fn west<S: Simd>(own: S::f32s, next: S::f32s) -> S::f32s {
    next.slide_within_blocks::<3>(own)
}

/// Likewise to the south.
#[inline(always)]
pub fn south<S: Simd>(own: S::f32s, next: S::f32s) -> S::f32s {
    own.slide::<SIDE>(next)
}

/// Likewise to the north.
#[inline(always)]
pub fn north<S: Simd>(own: S::f32s, next: S::f32s) -> S::f32s {
    match S::f32s::LEN {
        16 => next.slide::<12>(own),
        8 => next.slide::<4>(own),
        _ => next,
    }
}

/// The part whose first cell is `at` a place in an array whose rows are `pitch` apart.
#[inline(always)]
pub fn gather<S: Simd>(simd: S, rows: &[f32], at: usize, pitch: usize) -> S::f32s {
    let rows = &rows[at..at + (S::f32s::LEN / SIDE - 1) * pitch + SIDE];
    if S::f32s::LEN == SIDE {
        return load(simd, rows, 0);
    }
    let upper = f32x4::from_slice(simd, &rows[..SIDE]).combine(f32x4::from_slice(simd, &rows[pitch..pitch + SIDE]));
    if S::f32s::LEN == 2 * SIDE {
        return load(simd, upper.as_slice(), 0);
    }
    let third = f32x4::from_slice(simd, &rows[2 * pitch..2 * pitch + SIDE]);
    load(simd, upper.combine(third.combine(f32x4::from_slice(simd, &rows[3 * pitch..3 * pitch + SIDE]))).as_slice(), 0)
}

/// Writes a part there.
#[inline(always)]
pub fn scatter<S: Simd>(value: S::f32s, rows: &mut [f32], at: usize, pitch: usize) {
    let rows = &mut rows[at..at + (S::f32s::LEN / SIDE - 1) * pitch + SIDE];
    for row in 0..S::f32s::LEN / SIDE {
        rows[row * pitch..row * pitch + SIDE].copy_from_slice(&value.as_slice()[row * SIDE..][..SIDE]);
    }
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
