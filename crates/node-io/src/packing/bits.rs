//! The bytes of a packed version.
//!
//! Its words are taken as whole numbers, which rise and fall with the floating-point numbers that they may be. A
//! polynomial through the earlier versions predicts each. The errors of a group of 16 bytes share a width, so that they
//! fill whole bytes.
//!
//! A packed version is its length in 3 bytes, its [`Scheme`] in 1, the bytes after its last whole group, half a byte
//! for each group's width, and then the errors.

use std::num::Wrapping;

use bytemuck::Pod;
use ledgerline_core::Buffer;

/// Words whose errors share a width.
pub type Group = [u64; 2];

/// The most versions that a prediction goes by.
pub const MOST_ORDER: usize = 3;

const GROUP_BYTES: usize = size_of::<Group>();
/// How many groups are looked at to judge a version.
const SAMPLE: usize = 32;
/// Packing has to save this part of the bytes.
const SAVES_ONE_IN: usize = 8;
/// Errors are made and stored this many groups at a time, so that they stay in the nearest cache.
const STRETCH: usize = 256;

/// A version's whole groups.
pub fn groups(bytes: &[u8]) -> &[Group] {
    bytemuck::cast_slice(&bytes[..bytes.len() / GROUP_BYTES * GROUP_BYTES])
}

/// Places that are spread over `len` groups, in step with no pattern.
fn sample(len: usize) -> impl Iterator<Item = usize> {
    (1..=SAMPLE as u64).map(move |turn| (((turn * 0x9E37_79B9 % (1 << 32)) * len as u64) >> 32) as usize)
}

/// Whether neighbouring words are often of like size, as those of noise, text and compressed data are not.
pub fn are_numbers(groups: &[Group]) -> bool {
    const EXPONENT: u64 = 0x7C << 56;
    3 * sample(groups.len()).filter(|&at| (groups[at][0] ^ groups[at][1]) & EXPONENT == 0).count() > SAMPLE
}

trait Word: Pod {
    /// Fills `errors` from a version, or a version from its errors if `UNDO`.
    fn convert<const UNDO: bool>(from: &[Self], past: [&[Self]; MOST_ORDER], order: usize, to: &mut [Self]);
    /// How many bytes a group of errors needs.
    fn bytes_needed(errors: Group) -> u32;
    /// Fits half a group into `bits` bits.
    fn squeeze(half: u64, bits: u32) -> u64;
    fn spread(half: u64, bits: u32) -> u64;
}

macro_rules! convert {
    ($word:ty, $signed:ty) => {
        fn convert<const UNDO: bool>(from: &[Self], past: [&[Self]; MOST_ORDER], order: usize, to: &mut [Self]) {
            #[inline(always)]
            fn each<const UNDO: bool>(
                from: &[$word],
                [a, b, c]: [&[$word]; MOST_ORDER],
                to: &mut [$word],
                predict: impl Fn([Wrapping<$word>; MOST_ORDER]) -> Wrapping<$word>,
            ) {
                for ((to, &from), ((&a, &b), &c)) in to.iter_mut().zip(from).zip(a.iter().zip(b).zip(c)) {
                    let predicted = predict([a, b, c].map(Wrapping)).0;
                    // An error's sign is its lowest bit.
                    *to = if UNDO {
                        predicted.wrapping_add(from >> 1 ^ (from & 1).wrapping_neg())
                    } else {
                        let error = from.wrapping_sub(predicted);
                        error << 1 ^ (error as $signed >> (<$word>::BITS - 1)) as $word
                    };
                }
            }
            match order {
                0 => each::<UNDO>(from, past, to, |_| Wrapping(0)),
                1 => each::<UNDO>(from, past, to, |[a, _, _]| a),
                2 => each::<UNDO>(from, past, to, |[a, b, _]| a + a - b),
                _ => each::<UNDO>(from, past, to, |[a, b, c]| Wrapping(3) * (a - b) + c),
            }
        }
    };
}

impl Word for u32 {
    convert!(u32, i32);

    fn bytes_needed([a, b]: Group) -> u32 {
        let all = (a | b) as u32 | ((a | b) >> 32) as u32;
        (u32::BITS - all.leading_zeros()).div_ceil(2)
    }

    fn squeeze(half: u64, bits: u32) -> u64 {
        half & u64::from(u32::MAX) | half >> 32 << (bits / 2)
    }

    fn spread(half: u64, bits: u32) -> u64 {
        half & ((1 << (bits / 2)) - 1) | half >> (bits / 2) << 32
    }
}

impl Word for u64 {
    convert!(u64, i64);

    fn bytes_needed([a, b]: Group) -> u32 {
        (u64::BITS - (a | b).leading_zeros()).div_ceil(4)
    }

    fn squeeze(half: u64, _: u32) -> u64 {
        half
    }

    fn spread(half: u64, _: u32) -> u64 {
        half
    }
}

/// The bytes that a group takes under a width's code. There is no code for 15.
fn width(code: u8) -> u32 {
    u32::from(code) + u32::from(code == 15)
}

/// How a version is predicted.
#[derive(Clone, Copy)]
pub struct Scheme {
    /// Whether its words have 8 bytes, or 4.
    wide: bool,
    /// How many earlier versions the prediction goes by. With none it is zero.
    order: usize,
}

impl Scheme {
    /// The scheme that seems to pack a version best, if any is worth it.
    pub fn best(groups: &[Group], past: &[Vec<Group>]) -> Option<Self> {
        let mut picked = [[Group::default(); SAMPLE]; 1 + MOST_ORDER];
        for (picked, version) in picked.iter_mut().zip([groups].into_iter().chain(past.iter().map(Vec::as_slice))) {
            picked.iter_mut().zip(sample(groups.len())).for_each(|(picked, at)| *picked = version[at]);
        }
        let [now, a, b, c] = &picked;
        let bytes = |scheme: Self| {
            let mut errors = [Group::default(); SAMPLE];
            scheme.convert::<false>(now, [a, b, c], &mut errors);
            let needed = if scheme.wide { u64::bytes_needed } else { u32::bytes_needed };
            SAMPLE / 2 + errors.into_iter().map(needed).sum::<u32>() as usize
        };
        let schemes = (0..=past.len()).flat_map(|order| [false, true].map(|wide| Self { wide, order }));
        let (bytes, best) = schemes.map(|scheme| (bytes(scheme), scheme)).min_by_key(|&(bytes, _)| bytes)?;
        (bytes * SAVES_ONE_IN <= SAMPLE * GROUP_BYTES * (SAVES_ONE_IN - 1)).then_some(best)
    }

    /// Packs a version of under 16 MiB, whose `past` versions are of its size.
    pub fn pack(self, bytes: &[u8], past: &[Vec<Group>]) -> Buffer {
        let groups = groups(bytes);
        let tail = &bytes[size_of_val(groups)..];
        let mut packed = Buffer::scratch(4 + bytes.len() + groups.len().div_ceil(2), 0);
        let (head, rest) = packed.bytes_mut().split_at_mut(4 + tail.len());
        let first = bytes.len() as u32 | (self.order as u32 * 2 + u32::from(self.wide)) << 24;
        head[..4].copy_from_slice(&first.to_le_bytes());
        head[4..].copy_from_slice(tail);
        let (codes, body) = rest.split_at_mut(groups.len().div_ceil(2));
        let (mut errors, mut used) = ([Group::default(); STRETCH], 0);
        for (index, (stretch, codes)) in groups.chunks(STRETCH).zip(codes.chunks_mut(STRETCH / 2)).enumerate() {
            let errors = &mut errors[..stretch.len()];
            self.convert::<false>(stretch, from_on(past, index * STRETCH), errors);
            used += if self.wide { store::<u64> } else { store::<u32> }(errors, codes, &mut body[used..]);
        }
        let unused = body.len() - used;
        Buffer::copy_of(&packed.bytes()[..packed.bytes().len() - unused], 0)
    }

    fn convert<const UNDO: bool>(self, from: &[Group], past: [&[Group]; MOST_ORDER], to: &mut [Group]) {
        use bytemuck::{cast_slice, cast_slice_mut};
        if self.wide {
            u64::convert::<UNDO>(cast_slice(from), past.map(cast_slice), self.order, cast_slice_mut(to));
        } else {
            u32::convert::<UNDO>(cast_slice(from), past.map(cast_slice), self.order, cast_slice_mut(to));
        }
    }
}

/// The earlier versions from a group on, with zeros for those that are missing.
fn from_on(past: &[Vec<Group>], first: usize) -> [&[Group]; MOST_ORDER] {
    std::array::from_fn(|age| past.get(age).map_or(&[[0; 2]; STRETCH][..], |version| &version[first..]))
}

/// Makes a version of at most `most` bytes, with the stamp of `packed`, from what [`Scheme::pack`] made.
pub fn unpack(packed: &Buffer, past: &[Vec<Group>], most: usize) -> Option<Buffer> {
    let (&[a, b, c, scheme], rest) = packed.bytes().split_first_chunk()?;
    let (len, scheme) =
        (u32::from_le_bytes([a, b, c, 0]) as usize, Scheme { wide: scheme % 2 == 1, order: usize::from(scheme / 2) });
    let count = len / GROUP_BYTES;
    if count == 0 || len > most || scheme.order > past.len() || past.iter().any(|version| version.len() != count) {
        return None;
    }
    let (tail, rest) = rest.split_at_checked(len % GROUP_BYTES)?;
    let (codes, mut body) = rest.split_at_checked(count.div_ceil(2))?;
    let mut version = Buffer::scratch(len, packed.stamp());
    let (whole, after) = version.bytes_mut().split_at_mut(count * GROUP_BYTES);
    after.copy_from_slice(tail);
    let (groups, mut errors) = (bytemuck::cast_slice_mut::<u8, Group>(whole), [Group::default(); STRETCH]);
    for (index, (stretch, codes)) in groups.chunks_mut(STRETCH).zip(codes.chunks(STRETCH / 2)).enumerate() {
        let errors = &mut errors[..stretch.len()];
        body = if scheme.wide { load::<u64> } else { load::<u32> }(body, codes, errors)?;
        scheme.convert::<true>(errors, from_on(past, index * STRETCH), stretch);
    }
    body.is_empty().then_some(version)
}

/// Writes errors to `body`, which has room for them at full width, and says how much of it they took.
fn store<W: Word>(errors: &[Group], codes: &mut [u8], body: &mut [u8]) -> usize {
    let mut used = 0;
    for (pair, codes) in errors.chunks(2).zip(codes) {
        *codes = 0;
        for (&group, shift) in pair.iter().zip([0, 4]) {
            let code = W::bytes_needed(group).min(15) as u8;
            let bits = 4 * width(code);
            let [low, high] = group.map(|half| u128::from(W::squeeze(half, bits)));
            body[used..used + GROUP_BYTES].copy_from_slice(&(low | high << bits).to_le_bytes());
            used += width(code) as usize;
            *codes |= code << shift;
        }
    }
    used
}

/// Reads errors from `body`, and gives the rest of it.
fn load<'a, W: Word>(mut body: &'a [u8], codes: &[u8], errors: &mut [Group]) -> Option<&'a [u8]> {
    for (pair, codes) in errors.chunks_mut(2).zip(codes) {
        for (group, code) in pair.iter_mut().zip([codes & 15, codes >> 4]) {
            let padded = || std::array::from_fn(|at| body.get(at).copied().unwrap_or(0));
            let (both, bits) =
                (u128::from_le_bytes(body.first_chunk().copied().unwrap_or_else(padded)), 4 * width(code));
            let mask = u64::MAX.unbounded_shr(u64::BITS - bits);
            *group = [both as u64, (both >> bits) as u64].map(|half| W::spread(half & mask, bits));
            body = body.get(width(code) as usize..)?;
        }
    }
    Some(body)
}
