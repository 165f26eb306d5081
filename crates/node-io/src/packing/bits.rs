//! The bytes of a packed version.
//!
//! Its words are taken as whole numbers, which rise and fall with the floating-point numbers that they may be. A
//! polynomial through the earlier versions predicts each. The errors of a group of 16 bytes share a width, so that they
//! fill whole bytes.
//!
//! A packed version is its length in 3 bytes, its [`Scheme`] in 1, the bytes after its last whole group, and then each
//! stretch of groups:
//!
//! | part | bytes |
//! | --- | --- |
//! | [`BESIDE`] and [`SPARSE`] | 1 |
//! | if it is sparse, a bit for each run of 64 words that has an error | 2 |
//! | for each such run, a bit for each word that has | 8 |
//! | the width of each group of errors, which are only those if it is sparse | a half |
//! | the errors | |

use std::num::Wrapping;

use bytemuck::{Pod, cast_slice, cast_slice_mut};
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
/// Marks a stretch whose errors are each less that of the word before, as suits cells that change alike.
const BESIDE: u8 = 1;
/// One in this many words is looked at to decide that.
const BESIDE_SAMPLE: usize = 15;
/// Marks a stretch that leaves out the errors which are zero, as those of dry or resting cells are.
const SPARSE: u8 = 2;
/// That pays if one in this many are.
const SPARSE_FROM: usize = 6;
const RUN: usize = u64::BITS as usize;

/// A version's whole groups.
pub fn groups(bytes: &[u8]) -> &[Group] {
    cast_slice(&bytes[..bytes.len() / GROUP_BYTES * GROUP_BYTES])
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

trait Word: Pod + Eq {
    /// Fills `errors` from a version, or a version from its errors if `UNDO`.
    fn convert<const UNDO: bool>(from: &[Self], past: [&[Self]; MOST_ORDER], order: usize, to: &mut [Self]);
    /// Whether errors seem smaller [beside](BESIDE) one another.
    fn are_alike(errors: &[Self]) -> bool;
    /// Makes each error's sign its lowest bit, after taking the one before it away if `beside`.
    fn fold(errors: &mut [Self], beside: bool);
    fn unfold(errors: &mut [Self], beside: bool);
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
                    *to = if UNDO { predicted.wrapping_add(from) } else { from.wrapping_sub(predicted) };
                }
            }
            match order {
                0 => each::<UNDO>(from, past, to, |_| Wrapping(0)),
                1 => each::<UNDO>(from, past, to, |[a, _, _]| a),
                2 => each::<UNDO>(from, past, to, |[a, b, _]| a + a - b),
                _ => each::<UNDO>(from, past, to, |[a, b, c]| Wrapping(3) * (a - b) + c),
            }
        }

        fn are_alike(errors: &[Self]) -> bool {
            let bits = |error: Self| (error as $signed).unsigned_abs().checked_ilog2().map_or(0, |log| log + 4);
            let pairs = || errors.array_windows().step_by(BESIDE_SAMPLE);
            pairs().map(|&[a, b]| bits(b.wrapping_sub(a))).sum::<u32>() < pairs().map(|&[_, b]| bits(b)).sum()
        }

        fn fold(errors: &mut [Self], beside: bool) {
            let (mut before, counts) = (0, if beside { Self::MAX } else { 0 });
            for word in errors {
                let error = word.wrapping_sub(std::mem::replace(&mut before, *word) & counts);
                *word = error << 1 ^ (error as $signed >> (Self::BITS - 1)) as Self;
            }
        }

        fn unfold(errors: &mut [Self], beside: bool) {
            errors.iter_mut().for_each(|word| *word = *word >> 1 ^ (*word & 1).wrapping_neg());
            if beside {
                errors.iter_mut().fold(0, |before, word| {
                    *word = word.wrapping_add(before);
                    *word
                });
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
            if scheme.wide {
                u64::fold(cast_slice_mut(&mut errors), false)
            } else {
                u32::fold(cast_slice_mut(&mut errors), false)
            }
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
        let mut packed = Buffer::scratch(4 + bytes.len() + groups.len() + 2 * GROUP_BYTES, 0);
        let (head, body) = packed.bytes_mut().split_at_mut(4 + tail.len());
        let first = bytes.len() as u32 | (self.order as u32 * 2 + u32::from(self.wide)) << 24;
        head[..4].copy_from_slice(&first.to_le_bytes());
        head[4..].copy_from_slice(tail);
        let (mut errors, mut used) = ([Group::default(); STRETCH], 0);
        for (index, stretch) in groups.chunks(STRETCH).enumerate() {
            let errors = &mut errors[..stretch.len()];
            self.convert::<false>(stretch, from_on(past, index * STRETCH), errors);
            used += if self.wide { store_stretch::<u64> } else { store_stretch::<u32> }(errors, &mut body[used..]);
        }
        let unused = body.len() - used;
        Buffer::copy_of(&packed.bytes()[..packed.bytes().len() - unused], 0)
    }

    fn convert<const UNDO: bool>(self, from: &[Group], past: [&[Group]; MOST_ORDER], to: &mut [Group]) {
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
    let (tail, mut body) = rest.split_at_checked(len % GROUP_BYTES)?;
    let mut version = Buffer::scratch(len, packed.stamp());
    let (whole, after) = version.bytes_mut().split_at_mut(count * GROUP_BYTES);
    after.copy_from_slice(tail);
    let (groups, mut errors) = (cast_slice_mut::<u8, Group>(whole), [Group::default(); STRETCH]);
    for (index, stretch) in groups.chunks_mut(STRETCH).enumerate() {
        let errors = &mut errors[..stretch.len()];
        body = if scheme.wide { load_stretch::<u64> } else { load_stretch::<u32> }(body, errors)?;
        scheme.convert::<true>(errors, from_on(past, index * STRETCH), stretch);
    }
    body.is_empty().then_some(version)
}

/// Writes a stretch to `to`, which has room for it at full width, and says how much of that it took. It spoils `errors`.
fn store_stretch<W: Word>(errors: &mut [Group], to: &mut [u8]) -> usize {
    let words: &mut [W] = cast_slice_mut(errors);
    let beside = W::are_alike(words);
    W::fold(words, beside);
    let zeros = words.iter().map(|&word| u32::from(word == W::zeroed())).sum::<u32>() as usize;
    let (is_sparse, mut kept, mut used) = (zeros * SPARSE_FROM >= words.len(), words.len(), 1);
    to[0] = u8::from(beside) * BESIDE + u8::from(is_sparse) * SPARSE;
    if is_sparse {
        let mut runs = 0_u16;
        (kept, used) = (0, 3);
        for (run, first) in (0..words.len()).step_by(RUN).enumerate() {
            let (mut mask, places) = (0_u64, first..words.len().min(first + RUN));
            if cast_slice::<W, u64>(&words[places.clone()]).iter().fold(0, |all, word| all | word) == 0 {
                continue;
            }
            for (bit, at) in places.enumerate() {
                let is_kept = words[at] != W::zeroed();
                words[kept] = words[at];
                (kept, mask) = (kept + usize::from(is_kept), mask | u64::from(is_kept) << bit);
            }
            to[used..used + 8].copy_from_slice(&mask.to_le_bytes());
            (runs, used) = (runs | 1 << run, used + 8);
        }
        to[1..3].copy_from_slice(&runs.to_le_bytes());
        words[kept..kept.next_multiple_of(GROUP_BYTES / size_of::<W>())].fill(W::zeroed());
    }
    let errors = &errors[..(kept * size_of::<W>()).div_ceil(GROUP_BYTES)];
    let (codes, body) = to[used..].split_at_mut(errors.len().div_ceil(2));
    used + codes.len() + store::<W>(errors, codes, body)
}

/// Reads a stretch from `from`, and gives the rest of that.
fn load_stretch<'a, W: Word>(mut from: &'a [u8], errors: &mut [Group]) -> Option<&'a [u8]> {
    let &flags = from.split_off_first().filter(|&&flags| flags <= BESIDE | SPARSE)?;
    let load_all = |from: &'a [u8], errors: &mut [Group]| {
        let (codes, body) = from.split_at_checked(errors.len().div_ceil(2))?;
        load::<W>(body, codes, errors)
    };
    if flags & SPARSE == 0 {
        from = load_all(from, errors)?;
    } else {
        let runs = u16::from_le_bytes(*from.split_off(..2)?.first_chunk()?);
        let masks = from
            .split_off(..8 * runs.count_ones() as usize)?
            .as_chunks()
            .0
            .iter()
            .map(|&mask| u64::from_le_bytes(mask));
        let (count, mut kept) = (masks.clone().map(u64::count_ones).sum::<u32>() as usize, [Group::default(); STRETCH]);
        from = load_all(from, kept.get_mut(..(count * size_of::<W>()).div_ceil(GROUP_BYTES))?)?;
        errors.fill(Group::default());
        let (words, mut kept): (&mut [W], _) = (cast_slice_mut(errors), cast_slice::<Group, W>(&kept).iter());
        for (run, mut mask) in (0..u16::BITS as usize).filter(|run| runs >> run & 1 == 1).zip(masks) {
            while mask != 0 {
                *words.get_mut(run * RUN + mask.trailing_zeros() as usize)? = *kept.next()?;
                mask &= mask - 1;
            }
        }
    }
    W::unfold(cast_slice_mut(errors), flags & BESIDE != 0);
    Some(from)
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
