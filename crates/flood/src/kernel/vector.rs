//! Patches of cells as vectors.
//!
//! A patch is 4 by 4 cells. A vector holds one, two or all four of its rows, which are a *part* of the patch.

use fearless_simd::f32x4;
use fearless_simd::prelude::*;

use super::lanes::Lanes;

/// The cells along each side of a patch.
pub const SIDE: usize = 4;
/// The cells of a patch, which are the widest vector.
pub const CELLS: usize = SIDE * SIDE;

/// Runs a loop with a CPU's vector instructions in a function of its own, which leaves it all the registers. All that it
/// calls on vectors must be inlined.
macro_rules! apart {
    ($simd:expr, $work:expr) => {
        $crate::kernel::vector::Apart::call(
            $simd,
            #[inline(always)]
            || $work,
        )
    };
}
pub(super) use apart;

/// See [`apart`]. The compiler groups methods by their type, so it builds each kind of vector's loops on a core of its own.
pub trait Apart: Simd {
    /// Does the work.
    #[inline(never)]
    fn call<R>(self, work: impl FnOnce() -> R) -> R {
        self.vectorize(work)
    }
}

impl<S: Simd> Apart for S {}

/// Runs some code with the vectors of a [`Level`](fearless_simd::Level). Each kind is another copy of the kernel to compile,
/// so on x86 every level under AVX2 gets SSE2. Plain floats would take longer to compile than all the others together.
macro_rules! with_vectors {
    ($level:expr, $simd:ident => $work:expr) => {
        match $level {
            #[cfg(target_arch = "x86_64")]
            fearless_simd::Level::Avx512($simd) => $crate::kernel::vector::apart!($simd, $work),
            #[cfg(target_arch = "x86_64")]
            fearless_simd::Level::Avx2($simd) => $crate::kernel::vector::apart!($simd, $work),
            #[cfg(target_arch = "aarch64")]
            fearless_simd::Level::Neon($simd) => $crate::kernel::vector::apart!($simd, $work),
            _ => {
                #[cfg(target_arch = "x86_64")]
                let $simd = fearless_simd::Level::baseline().as_sse2().expect("every x86-64 CPU has SSE2");
                #[cfg(not(target_arch = "x86_64"))]
                let $simd = fearless_simd::Fallback::new();
                $crate::kernel::vector::apart!($simd, $work)
            }
        }
    };
}
pub(super) use with_vectors;

/// Runs some code for each part of a patch. Where there are one or two, the compiler knows which it is.
macro_rules! for_parts {
    ($part:ident, $work:expr) => {
        $crate::kernel::vector::each_part::<S>(
            #[inline(always)]
            |$part| $work,
        )
    };
}
pub(super) use for_parts;

/// See [`for_parts`].
#[inline(always)]
pub fn each_part<S: Simd>(mut work: impl FnMut(usize)) {
    if const { S::f32s::LEN == CELLS / 2 } {
        work(0);
        work(1);
    } else {
        for part in 0..CELLS / S::f32s::LEN {
            work(part);
        }
    }
}

/// A value for each cell in one row of a patch.
pub type Line = [f32; SIDE];

/// A value for each cell of a patch, row by row.
#[repr(C, align(64))]
#[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
pub struct Cells(pub [f32; CELLS]);

impl Cells {
    /// One part.
    #[inline(always)]
    pub fn get<S: Simd>(&self, simd: S, part: usize) -> Lanes<S> {
        Lanes::load(simd, &self.0, part * S::f32s::LEN)
    }

    /// Changes one.
    #[inline(always)]
    pub fn set<S: Simd>(&mut self, _: S, part: usize, value: Lanes<S>) {
        value.store(&mut self.0, part * S::f32s::LEN);
    }

    /// The values one cell to the east of a part, given the next patch that way.
    #[inline(always)]
    pub fn east<S: Simd>(&self, simd: S, part: usize, next: &Self) -> Lanes<S> {
        east::<S>(self.get(simd, part), next.get(simd, part))
    }

    /// Likewise to the west.
    #[inline(always)]
    pub fn west<S: Simd>(&self, simd: S, part: usize, next: &Self) -> Lanes<S> {
        west::<S>(self.get(simd, part), next.get(simd, part))
    }

    /// Likewise to the south.
    #[inline(always)]
    pub fn south<S: Simd>(&self, simd: S, part: usize, next: &Self) -> Lanes<S> {
        if (part + 1) * S::f32s::LEN < CELLS {
            return Lanes::load(simd, &self.0, part * S::f32s::LEN + SIDE);
        }
        Lanes([self.get(simd, part).0[0].slide::<SIDE>(next.get(simd, 0).0[0])])
    }

    /// Likewise to the north, given the [last line](Self::last_line) of the next patch.
    #[inline(always)]
    pub fn north<S: Simd>(&self, simd: S, part: usize, next: &Line) -> Lanes<S> {
        if part > 0 {
            return Lanes::load(simd, &self.0, part * S::f32s::LEN - SIDE);
        }
        let (own, next) = (self.get(simd, 0).0[0], S::f32s::block_splat(f32x4::from_slice(simd, next)));
        Lanes([match S::f32s::LEN {
            16 => next.slide::<12>(own),
            8 => next.slide::<4>(own),
            _ => next,
        }])
    }

    /// The southmost row.
    #[inline(always)]
    pub fn last_line(&self) -> &Line {
        &self.0.as_chunks().0[SIDE - 1]
    }
}

/// The values one cell further east, given the next part that way.
#[inline(always)]
pub fn east<S: Simd>(own: Lanes<S>, next: Lanes<S>) -> Lanes<S> {
    Lanes([own.0[0].slide_within_blocks::<1>(next.0[0])])
}

/// Likewise to the west.
#[inline(always)]
pub fn west<S: Simd>(own: Lanes<S>, next: Lanes<S>) -> Lanes<S> {
    Lanes([next.0[0].slide_within_blocks::<3>(own.0[0])])
}

/// A row of patches in a tile. Each of its four rows of cells has a line for each of the tile's layers.
pub struct Band<'a> {
    rows: [&'a [Line]; SIDE],
    /// The patches from one layer to the next.
    stride: usize,
}

impl<'a> Band<'a> {
    /// That with a number, in a tile with some layers of `stride` cells.
    #[inline(always)]
    pub fn of(tile: &'a [f32], row: usize, layers: usize, stride: usize) -> Self {
        let (pitch, lines) = (layers * stride / SIDE, tile.as_chunks().0);
        let line = |line: usize| &lines[(row * SIDE + line) * pitch..][..pitch];
        Self { rows: [line(0), line(1), line(2), line(3)], stride: stride / SIDE }
    }

    /// One layer of a part of the patch in a column.
    #[inline(always)]
    pub fn get<S: Simd>(&self, simd: S, layer: usize, (col, part): (usize, usize)) -> Lanes<S> {
        let rows = &self.rows[part * S::f32s::LEN / SIDE..];
        macro_rules! line {
            ($line:expr) => {
                f32x4::from_slice(simd, &rows[$line][layer * self.stride + col])
            };
        }
        match S::f32s::LEN {
            16 => Lanes::load(simd, line!(0).combine(line!(1)).combine(line!(2).combine(line!(3))).as_slice(), 0),
            8 => Lanes::load(simd, line!(0).combine(line!(1)).as_slice(), 0),
            _ => Lanes::load(simd, line!(0).as_slice(), 0),
        }
    }
}
