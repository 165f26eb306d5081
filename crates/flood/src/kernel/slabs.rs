//! Moving values between a tile's rows and patches, a few patches at a time.
//!
//! A *slab* is as many patches side by side as one vector spans: one, two or four. Its values are four vectors, one for each
//! row of cells. So tiles are read and written in whole vectors, and a formula of single cells needs no patches at all.

use std::ops::IndexMut;

use fearless_simd::prelude::*;

use super::cols::Cols;
use super::lanes::{Flags, Lanes};
use super::vector::{Cells, SIDE};

/// A value for each cell of a slab, row by row.
pub type Rowed<S> = Lanes<S, SIDE>;

/// One slab in a row of patches.
#[derive(Clone, Copy)]
pub struct Slab<S: Simd> {
    simd: S,
    /// The column of its first patch.
    pub col: usize,
    /// The length of a tile's line. It is known to be small, so one check covers all four rows.
    stride: u16,
}

/// One layer of a row of patches, in a tile of some layers.
#[derive(Clone, Copy)]
pub struct Layer {
    /// Its place among them.
    pub place: usize,
    /// How many there are.
    pub of: usize,
}

impl Layer {
    /// That of a tile which has just one.
    pub const ONLY: Self = Self { place: 0, of: 1 };
}

impl<S: Simd> Slab<S> {
    /// How many patches it has.
    pub const PATCHES: usize = S::f32s::LEN / SIDE;

    /// The first columns of the slabs that have any of some patches.
    #[inline(always)]
    pub fn firsts(Cols(cols): Cols) -> Cols {
        let any = match Self::PATCHES {
            4 => cols | cols >> 1 | cols >> 2 | cols >> 3,
            2 => cols | cols >> 1,
            _ => cols,
        };
        Cols(any & const { u128::MAX / ((1 << Self::PATCHES) - 1) })
    }

    /// That which starts in one of those columns, in tiles with some `stride`.
    #[inline(always)]
    pub fn new(simd: S, col: usize, stride: usize) -> Self {
        Self { simd, col: usize::from(col as u8), stride: stride as u16 }
    }

    /// All of its cells with one value.
    #[inline(always)]
    pub fn all(self, value: f32) -> Rowed<S> {
        Lanes([S::f32s::splat(self.simd, value); SIDE])
    }

    /// Where a layer's first row starts, and the distance to the next.
    #[inline(always)]
    fn place(self, layer: Layer) -> (usize, usize) {
        let [place, of] = [layer.place, layer.of].map(|lines| usize::from(lines as u8) * usize::from(self.stride));
        (place + self.col * SIDE, of)
    }

    /// A layer's values, given all of its row of patches.
    #[inline(always)]
    pub fn read(self, band: &[f32], layer: Layer) -> Rowed<S> {
        let ((first, pitch), mut rows) = (self.place(layer), self.all(0.0));
        let values = &band[first..first + (SIDE - 1) * pitch + S::f32s::LEN];
        for line in 0..SIDE {
            rows.0[line] = Lanes::load(self.simd, values, line * pitch).0[0];
        }
        rows
    }

    /// Changes them.
    #[inline(always)]
    pub fn write(self, band: &mut [f32], layer: Layer, rows: Rowed<S>) {
        let (first, pitch) = self.place(layer);
        let values = &mut band[first..first + (SIDE - 1) * pitch + S::f32s::LEN];
        for line in 0..SIDE {
            rows.nth(line).store(values, line * pitch);
        }
    }

    /// Changes those of some `cells`.
    #[inline(always)]
    pub fn write_some(self, band: &mut [f32], layer: Layer, cells: Flags<S, SIDE>, rows: Rowed<S>) {
        self.write(band, layer, cells.select(rows, self.read(band, layer)));
    }

    /// Its part of a row of patches, or of their extras.
    #[inline(always)]
    pub fn of<P>(self, row: &mut [P]) -> &mut [P] {
        &mut row[self.col..self.col + Self::PATCHES]
    }

    /// One field of those.
    #[inline(always)]
    pub fn get<K: Copy, P: IndexMut<K, Output = Cells>>(self, patches: &[P], key: K) -> Rowed<S> {
        let mut parts = self.all(0.0);
        for at in 0..SIDE {
            parts.0[at] = patches[at % Self::PATCHES][key].get(self.simd, at / Self::PATCHES).0[0];
        }
        turned(parts)
    }

    /// Changes it.
    #[inline(always)]
    pub fn set<K: Copy, P: IndexMut<K, Output = Cells>>(self, patches: &mut [P], key: K, rows: Rowed<S>) {
        let parts = turned(rows);
        for at in 0..SIDE {
            patches[at % Self::PATCHES][key].set(self.simd, at / Self::PATCHES, parts.nth(at));
        }
    }

    /// Its cells that are in some patches of its row.
    #[inline(always)]
    pub fn cells(self, cols: Cols) -> Flags<S, SIDE> {
        let patches = (cols.0 >> (self.col % u128::BITS as usize)) as u64 & ((1 << Self::PATCHES) - 1);
        let pairs = (patches | patches << 6) & 0x303;
        let firsts = (pairs | pairs << 3) & 0x1111;
        Flags([S::mask32s::from_bitmask(self.simd, firsts * 0xf); SIDE])
    }

    /// Its patches that have any of some cells.
    #[inline(always)]
    pub fn patches(self, Flags([first, second, third, fourth]): Flags<S, SIDE>) -> Cols {
        // The first of each patch's four bits stands for it, and the product brings those together.
        let lanes = ((first | second) | (third | fourth)).to_bitmask();
        let patches = (((lanes | lanes >> 1 | lanes >> 2 | lanes >> 3) & 0x1111) * 0x1248) >> 12 & 0xf;
        Cols(u128::from(patches) << (self.col % u128::BITS as usize))
    }
}

/// Turns a slab's rows into its patches' first parts, then their second ones, and so on. It also turns those back.
#[inline(always)]
fn turned<S: Simd>(Lanes([mut a, mut b, mut c, mut d]): Rowed<S>) -> Rowed<S> {
    macro_rules! swap {
        ($first:ident, $second:ident, $by:literal, $back:literal, $kept:literal) => {
            let kept = S::mask32s::from_bitmask($first.token(), $kept);
            ($first, $second) = (
                kept.select($first, $second.slide::<$back>($second)),
                kept.select($first.slide::<$by>($first), $second),
            );
        };
    }
    if const { S::f32s::LEN == 16 } {
        swap!(a, c, 8, 8, 0x00ff);
        swap!(b, d, 8, 8, 0x00ff);
        swap!(a, b, 4, 12, 0x0f0f);
        swap!(c, d, 4, 12, 0x0f0f);
    } else if const { S::f32s::LEN == 8 } {
        swap!(a, b, 4, 4, 0x0f);
        swap!(c, d, 4, 4, 0x0f);
    }
    Lanes([a, b, c, d])
}
