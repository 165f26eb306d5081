//! Stamps: 64-bit hashes of which versions went into a version, all the way back.

use crate::TileId;
use crate::walk::absorb;

/// The increment of SplitMix64.
pub const GOLDEN: u64 = 0x9E37_79B9_7F4A_7C15;

/// One round of SplitMix64.
#[inline(always)]
pub fn scramble(x: u64) -> u64 {
    let x = x.wrapping_add(GOLDEN);
    let x = (x ^ x >> 30).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    let x = (x ^ x >> 27).wrapping_mul(0x94D0_49BB_1331_11EB);
    x ^ x >> 31
}

/// The stamp of a tile's version 0.
pub fn first(tile: TileId) -> u64 {
    scramble(!u64::from(tile))
}

/// The stamps of a task's outputs, in order, from the stamps that its accesses had before it.
#[inline]
pub fn outputs(task: u64, before: impl IntoIterator<Item = u64>) -> impl FnMut() -> u64 {
    let mut stamp = before.into_iter().fold(scramble(task), |stamp, input| scramble(stamp ^ input));
    move || {
        stamp = scramble(stamp);
        stamp
    }
}

/// Folds bytes into `hash`, a word at a time.
#[inline(always)]
pub fn fold_bytes(hash: u64, bytes: &[u8]) -> u64 {
    let (words, rest) = bytes.as_chunks::<8>();
    let last = rest.iter().fold(rest.len() as u64, |word, &byte| word << 8 | u64::from(byte));
    absorb(words.iter().fold(hash, |hash, word| absorb(hash, u64::from_le_bytes(*word))), last)
}
