//! The form in which a save holds and sends a version. Its owner packs it once, and unpacks it to check that. No other disk does.
//!
//! A stored version that is shorter than its [`Key`] says is packed. It is then a frame for each [`CHUNK`] of its bytes,
//! and a [`Check`]'s trailer. A frame is its length and its kind of words in 4 bytes, its [groups](group), and any bytes left over.
//! See journal/cheap-saves.md for the codecs that this was chosen from.

mod group;

use std::io;

use fearless_simd::{Level, dispatch};
use group::{ROOM, WORDS, Words};

use crate::Key;
use crate::heap::{CHUNK, Hasher};

/// The bytes of two groups. Numbers of 8 bytes have their low halves in the first, and their high halves in the second.
const PAIR: usize = 2 * size_of::<Words>();
/// A smaller version costs more to handle than its bytes do.
const PACKED_FROM: usize = 4 << 10;
/// Packing has to save this part of a sample's bytes.
const SAVES_ONE_IN: usize = 16;
/// The sample is one pair in so many, and at most so many pairs.
const SAMPLE: usize = 32;
const HEAD: usize = 4;
const MOST_FRAME: usize = HEAD + (CHUNK / PAIR + 1) * 2 * ROOM;
const IS_WIDE: u32 = 1 << 31;
/// The length of a packed version's checksum.
pub(crate) const TRAILER: usize = 16;

/// A way to pack a version.
#[derive(Clone, Copy)]
pub(crate) struct Packing {
    /// Whether its numbers have 8 bytes, or 4.
    is_wide: bool,
}

impl Packing {
    /// The way that packs a sample of these bytes best, if any is worth it.
    pub fn best(bytes: &[u8]) -> Option<Self> {
        if bytes.len() < PACKED_FROM {
            return None;
        }
        let (pairs, _) = bytes.as_chunks::<PAIR>();
        let count = (pairs.len() / SAMPLE).clamp(1, SAMPLE);
        let size = |packing: Self| {
            // The golden ratio is in step with no length of row.
            let places = (1..=count as u64).map(|turn| ((turn * 0x9E37_79B9 % (1 << 32)) * pairs.len() as u64) >> 32);
            places.map(|at| packing.pairs(&pairs[at as usize..][..1], &mut [0; 2 * ROOM])).sum::<usize>()
        };
        let sizes = [false, true].map(|is_wide| Self { is_wide }).map(|packing| (size(packing), packing));
        let (size, best) = sizes.into_iter().min_by_key(|&(size, _)| size)?;
        (size * SAVES_ONE_IN <= count * PAIR * (SAVES_ONE_IN - 1)).then_some(best)
    }

    /// The frame of one chunk, made in `scratch`.
    pub fn frame<'a>(self, chunk: &[u8], scratch: &'a mut Vec<u8>) -> &'a [u8] {
        scratch.resize(scratch.len().max(MOST_FRAME), 0);
        let (pairs, rest) = chunk.as_chunks::<PAIR>();
        let len = self.pairs(pairs, &mut scratch[HEAD..]) + rest.len();
        scratch[..HEAD].copy_from_slice(&(len as u32 | if self.is_wide { IS_WIDE } else { 0 }).to_le_bytes());
        scratch[HEAD + len - rest.len()..HEAD + len].copy_from_slice(rest);
        &scratch[..HEAD + len]
    }

    /// Fills `chunk` from what [`Packing::frame`] has made.
    pub fn undo(self, frame: &[u8], chunk: &mut [u8]) -> Option<()> {
        dispatch!(Level::new(), _ => self.unpack_frame(&frame[HEAD..], chunk))
    }

    fn pairs(self, pairs: &[[u8; PAIR]], out: &mut [u8]) -> usize {
        dispatch!(Level::new(), _ => self.pack_pairs(pairs, out))
    }

    #[inline(always)]
    fn pack_pairs(self, pairs: &[[u8; PAIR]], out: &mut [u8]) -> usize {
        let (mut used, mut groups) = (0, [[0; WORDS]; 2]);
        for pair in pairs {
            let word = |at: usize| u32::from_le_bytes(pair.as_chunks().0[at]);
            if self.is_wide {
                (0..WORDS).for_each(|at| (groups[0][at], groups[1][at]) = (word(2 * at), word(2 * at + 1)));
            } else {
                (0..WORDS).for_each(|at| (groups[0][at], groups[1][at]) = (word(at), word(WORDS + at)));
            }
            for words in &groups {
                used += group::pack(words, out[used..].first_chunk_mut().expect("each group has its room"));
            }
        }
        used
    }

    #[inline(always)]
    fn unpack_frame(self, mut frame: &[u8], chunk: &mut [u8]) -> Option<()> {
        let ((pairs, rest), mut groups) = (chunk.as_chunks_mut::<PAIR>(), [[0; WORDS]; 2]);
        for pair in pairs {
            for words in &mut groups {
                group::unpack(&mut frame, words)?;
            }
            let (words, both) =
                (pair.as_chunks_mut().0, |at: usize| (groups[0][at].to_le_bytes(), groups[1][at].to_le_bytes()));
            if self.is_wide {
                (0..WORDS).for_each(|at| (words[2 * at], words[2 * at + 1]) = both(at));
            } else {
                (0..WORDS).for_each(|at| (words[at], words[WORDS + at]) = both(at));
            }
        }
        (frame.len() == rest.len()).then(|| rest.copy_from_slice(frame))
    }
}

/// Fills `bytes` from the `stored` bytes that `read` gives from any start, packed or not. The caller checks the result.
pub(crate) fn unpack(
    stored: usize,
    mut read: impl FnMut(usize, &mut [u8]) -> io::Result<()>,
    bytes: &mut [u8],
) -> io::Result<()> {
    if stored == bytes.len() {
        return read(0, bytes);
    }
    let damaged = || io::Error::new(io::ErrorKind::InvalidData, "a saved tile is damaged, and can't be unpacked");
    let (mut start, mut frame) = (0, Vec::new());
    let mut next = |into: &mut [u8]| {
        start += into.len();
        if start <= stored { read(start - into.len(), into) } else { Err(damaged()) }
    };
    for chunk in bytes.chunks_mut(CHUNK) {
        let mut head = [0; HEAD];
        next(&mut head)?;
        let head = u32::from_le_bytes(head);
        frame.resize(MOST_FRAME.min((head & !IS_WIDE) as usize), 0);
        next(&mut frame)?;
        let packing = Packing { is_wide: head & IS_WIDE != 0 };
        dispatch!(Level::new(), _ => packing.unpack_frame(&frame, chunk)).ok_or_else(damaged)?;
    }
    Ok(())
}

/// Checks a version's stored bytes as they pass. Plain ones must have the key's digest. Packed ones end in a checksum
/// of that digest and themselves, so that a disk need not unpack them.
pub(crate) struct Check {
    hasher: Hasher,
    /// How many bytes are still to come before the trailer.
    left: usize,
    expected: Vec<u8>,
}

impl Check {
    pub fn new(key: Key, stored: u32) -> Self {
        if stored == key.bytes {
            return Self { hasher: Hasher::default(), left: stored as usize, expected: key.digest.0.to_vec() };
        }
        Self { hasher: Self::for_trailer(key), left: (stored as usize).saturating_sub(TRAILER), expected: Vec::new() }
    }

    /// A hasher whose digest, after a version's frames, is their trailer.
    pub fn for_trailer(key: Key) -> Hasher {
        let mut hasher = Hasher::default();
        hasher.write(&key.digest.0);
        hasher
    }

    pub fn write(&mut self, bytes: &[u8]) {
        let (body, trailer) = bytes.split_at(bytes.len().min(self.left));
        self.left -= body.len();
        self.hasher.write(body);
        self.expected.extend(trailer);
    }

    /// Whether the bytes, which have all been written, are right.
    pub fn is_right(&self) -> bool {
        self.expected == self.hasher.digest().0
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_core::stamp::scramble;
    use proptest::prelude::*;

    use super::*;

    fn unpacked(frame: &[u8], is_wide: bool, len: usize) -> Option<Vec<u8>> {
        let mut bytes = vec![0xAA; len];
        Packing { is_wide }.unpack_frame(frame, &mut bytes).map(|()| bytes)
    }

    /// Runs of words that drift, vary in some of their bits, and have gaps. Between them they take every path.
    fn words() -> impl Strategy<Value = Vec<u8>> {
        let word = || prop_oneof![Just(0), Just(1 << 31), Just(u32::MAX), any::<u32>()];
        let run =
            (1..300u64, [word(), word(), word()], [0..=32u32, 0..=32, 0..=32], any::<bool>(), 0..=8u64, any::<u64>());
        let run = run.prop_map(|(len, [base, drift, fill], [noise, slope, zeros], signed, gaps, seed)| {
            let word = move |at: u64| {
                let draw = scramble(seed ^ at);
                let word = base.wrapping_add(drift.unbounded_shr(slope).wrapping_mul(at as u32));
                let word = word.wrapping_add((draw as u32).unbounded_shr(noise)).unbounded_shl(zeros);
                if draw >> 61 < gaps { fill } else { word ^ u32::from(signed && draw >> 40 & 1 == 1) << 31 }
            };
            Vec::from_iter((0..len).flat_map(|at| word(at).to_le_bytes()))
        });
        (prop::collection::vec(run, 0..12), any::<Vec<u8>>()).prop_map(|(runs, rest)| [runs.concat(), rest].concat())
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5000))]

        #[test]
        fn any_bytes_come_back(bytes in words(), is_wide: bool) {
            let frame = Packing { is_wide }.frame(&bytes, &mut Vec::new())[HEAD..].to_vec();
            prop_assert_eq!(unpacked(&frame, is_wide, bytes.len()), Some(bytes));
        }

        #[test]
        fn a_frame_that_is_scribbled_on_and_too_long_is_refused(bytes in words(), is_wide: bool, edits: Vec<(u16, u8)>) {
            let mut frame = Packing { is_wide }.frame(&bytes, &mut Vec::new())[HEAD..].to_vec();
            let len = frame.len() + 1;
            frame.resize(2 * bytes.len() + 1, 0xFF);
            edits.iter().for_each(|&(at, byte)| frame[usize::from(at) % len] = byte);
            prop_assert_eq!(unpacked(&frame, is_wide, bytes.len()), None);
        }
    }

    #[test]
    fn smooth_and_sparse_fields_shrink_and_noise_is_left_alone() {
        let share =
            |bytes: Vec<u8>| Some(100 * Packing::best(&bytes)?.frame(&bytes, &mut Vec::new()).len() / bytes.len());
        let wave = (0..9000).map(|at| (f64::from(at) / 900.0).sin() * 40.0);
        let sparse = (0..9000).map(scramble).map(|draw| if draw % 4 == 0 { draw as f32 } else { 0.0 });
        assert!(share(wave.clone().flat_map(|value| (value as f32).to_le_bytes()).collect()).unwrap() < 60);
        assert!(share(wave.flat_map(f64::to_le_bytes).collect()).unwrap() < 80);
        assert!(share(sparse.flat_map(f32::to_le_bytes).collect()).unwrap() < 30);
        assert_eq!(share((0..9000).flat_map(|at| scramble(at).to_le_bytes()).collect()), None);
    }
}
