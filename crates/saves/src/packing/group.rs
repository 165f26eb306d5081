//! Packs a group of 64 words, which are most likely floating-point numbers.
//!
//! Zeros, or else repeats of the first word, are left out. The other words lose the low bits that are zero in all of
//! them. Each is then stored as its distance from the least, in as many bits as the greatest needs. Where the
//! steps from one word to the next span less, as in a smooth field, those are stored in that way.
//!
//! | bytes | field | present |
//! | --- | --- | --- |
//! | 2 | the width in 6 bits, the number of low zeros in 5, and the flags | always |
//! | 4 | the word that is left out | with `HAS_FILL` |
//! | 8 | a bit for each word that is not left out | with `HAS_MASK` |
//! | 4 | the first value | with `HAS_STEPS` |
//! | 4 | the least value or step | without `IS_EMPTY` |
//! | any | the distances, lowest bit first | without `IS_EMPTY` |

/// The words of a group.
pub const WORDS: usize = 64;
/// The room that packing a group needs.
pub const ROOM: usize = 22 + BODY;
/// The distances are written and read 8 bytes at a time, so they need some room after them.
const BODY: usize = 4 * WORDS + 8;

const IS_EMPTY: u16 = 1 << 11;
const HAS_FILL: u16 = 1 << 12;
const HAS_MASK: u16 = 1 << 13;
/// The signs differ, so each value's lowest bit is its sign.
const HAS_SIGNS: u16 = 1 << 14;
const HAS_STEPS: u16 = 1 << 15;
const SIGN: u32 = 1 << 31;

pub type Words = [u32; WORDS];

/// Packs a group, and says how many bytes it took.
#[inline(always)]
pub fn pack(words: &Words, out: &mut [u8; ROOM]) -> usize {
    let (mut head, mut used) = (0, 2);
    let mut put = |flag: u16, field: &[u8]| {
        out[used..used + field.len()].copy_from_slice(field);
        (head, used) = (head | flag, used + field.len());
    };
    let fill = if span(words).0 == 0 { 0 } else { words[0] };
    let count = words.iter().map(|&word| u32::from(word != fill)).sum::<u32>() as usize;
    // A few repeats don't pay for a mask. One zero does, since it would widen all the distances.
    let count = if fill != 0 && count + 4 > WORDS { WORDS } else { count };
    if count < WORDS && fill != 0 {
        put(HAS_FILL, &fill.to_le_bytes());
    }
    if count == 0 {
        out[..2].copy_from_slice(&(head | IS_EMPTY).to_le_bytes());
        return used;
    }
    let mut values = *words;
    if count < WORDS {
        put(HAS_MASK, &squeeze(words, fill, &mut values).to_le_bytes());
    }

    let (any, all) = values.iter().fold((0, u32::MAX), |(any, all), value| (any | value, all & value));
    let zeros = (any | SIGN).trailing_zeros();
    if (any ^ all) & SIGN == 0 {
        values.iter_mut().for_each(|value| *value >>= zeros);
    } else {
        put(HAS_SIGNS, &[]);
        values.iter_mut().for_each(|value| *value = *value << 1 >> zeros | *value >> 31);
    }
    let mut steps = [SIGN; WORDS];
    (1..WORDS).for_each(|at| steps[at] = values[at].wrapping_sub(values[at - 1]) ^ SIGN);
    let (of_values, of_steps) = (span(&values), span(&steps));
    let has_steps = of_steps.1 * count + 32 < of_values.1 * count;
    if has_steps {
        put(HAS_STEPS, &values[0].to_le_bytes());
    }
    let (values, (least, width)) = if has_steps { (&steps, of_steps) } else { (&values, of_values) };
    put(width as u16 | (zeros as u16) << 6, &least.to_le_bytes());
    out[..2].copy_from_slice(&head.to_le_bytes());

    let body: &mut [u8; BODY] = out[used..].first_chunk_mut().expect("there is room for every field");
    let (mut pending, mut bit) = (0, 0);
    for value in &values[..count] {
        pending |= u64::from(value - least) << (bit % 8);
        body[bit / 8 % (4 * WORDS)..][..8].copy_from_slice(&pending.to_le_bytes());
        pending >>= (bit % 8 + width) & !7;
        bit += width;
    }
    used + bit.div_ceil(8)
}

/// Takes a group from the front of `packed`, unless that is cut short or is nonsense.
#[inline(always)]
pub fn unpack(packed: &mut &[u8], words: &mut Words) -> Option<()> {
    let head = u16::from_le_bytes(take(packed)?);
    let (width, zeros, has) = (usize::from(head & 63), head >> 6 & 31, |flag| head & flag != 0);
    let fill = if has(HAS_FILL) { u32::from_le_bytes(take(packed)?) } else { 0 };
    if has(IS_EMPTY) {
        words.fill(fill);
        return Some(());
    }
    let mut mask = if has(HAS_MASK) { u64::from_le_bytes(take(packed)?) } else { u64::MAX };
    let mut last = if has(HAS_STEPS) { u32::from_le_bytes(take(packed)?) } else { 0 };
    let (least, count) = (u32::from_le_bytes(take(packed)?), mask.count_ones() as usize);

    let (mut body, distances) = ([0; BODY], packed.split_off(..(width * count).div_ceil(8)).filter(|_| width <= 32)?);
    body[..distances.len()].copy_from_slice(distances);
    for (at, word) in words[..count].iter_mut().enumerate() {
        let bits = u64::from_le_bytes(*body[at * width / 8 % (4 * WORDS)..].first_chunk()?) >> (at * width % 8);
        *word = least.wrapping_add((bits & ((1 << width) - 1)) as u32);
    }
    if has(HAS_STEPS) {
        for word in &mut words[..count] {
            last = last.wrapping_add(*word ^ SIGN);
            *word = last;
        }
    }
    if has(HAS_SIGNS) {
        words.iter_mut().for_each(|word| *word = *word >> 1 << zeros | *word << 31);
    } else {
        words.iter_mut().for_each(|word| *word <<= zeros);
    }
    if has(HAS_MASK) {
        for value in &std::mem::replace(words, [fill; WORDS])[..count] {
            words[mask.trailing_zeros() as usize % WORDS] = *value;
            mask &= mask - 1;
        }
    }
    Some(())
}

/// Moves the words other than `fill`, of which there are some, to the front of `kept`, and repeats the last of them to its
/// end. Returns their mask.
#[inline(always)]
fn squeeze(words: &Words, fill: u32, kept: &mut Words) -> u64 {
    let half =
        |words: &[u32]| words.iter().zip(0..32).fold(0, |mask, (&word, at)| mask | u32::from(word != fill) << at);
    let mask = u64::from(half(&words[..32])) | u64::from(half(&words[32..])) << 32;
    let mut left = mask;
    kept.fill(words[mask.ilog2() as usize]);
    for kept in &mut kept[..mask.count_ones() as usize] {
        *kept = words[left.trailing_zeros() as usize % WORDS];
        left &= left - 1;
    }
    mask
}

/// The least of some values, and the bits of the greatest distance from it.
#[inline(always)]
fn span(values: &Words) -> (u32, usize) {
    let (least, most) = values.iter().fold((u32::MAX, 0), |(least, most), &value| (least.min(value), most.max(value)));
    (least, (u32::BITS - (most - least).leading_zeros()) as usize)
}

#[inline(always)]
fn take<const N: usize>(packed: &mut &[u8]) -> Option<[u8; N]> {
    packed.split_off(..N)?.try_into().ok()
}
