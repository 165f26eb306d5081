//! Compresses the chunks of a save on their way to another machine.
//!
//! Most tiles are fields of floats, whose neighbours share their high bits. So each 4-byte word is replaced by its
//! difference from the word two before, which suits 8-byte numbers too, and the bytes are sorted by significance for zstd.

use std::io::{self, ErrorKind};

use zstd::bulk;

const LEVEL: i32 = 1;
/// After a chunk that shrinks by less than an eighth, this many are sent as they are.
const REST_AFTER_FAILURE: u32 = 8;

#[derive(Default)]
pub struct Compressor {
    context: Option<bulk::Compressor<'static>>,
    resting: u32,
}

impl Compressor {
    /// The compressed form of `data`, if that is worth having.
    pub fn compress(&mut self, data: &[u8]) -> Option<Vec<u8>> {
        if self.resting > 0 {
            self.resting -= 1;
            return None;
        }
        if self.context.is_none() {
            self.context = bulk::Compressor::new(LEVEL).ok();
        }
        let (context, planes, mut packed) = (self.context.as_mut()?, to_planes(data), Vec::new());
        // Each plane is a frame of its own, and so gets its own code table.
        for plane in planes.chunks(data.len().div_ceil(4).max(1)) {
            packed.extend(context.compress(plane).ok()?);
        }
        let pays = packed.len() < data.len() / 8 * 7;
        self.resting = if pays { 0 } else { REST_AFTER_FAILURE };
        pays.then_some(packed)
    }
}

/// Undoes [`Compressor::compress`] for `len` bytes.
pub fn decompress(packed: &[u8], len: usize) -> io::Result<Vec<u8>> {
    let planes = bulk::decompress(packed, len)?;
    if planes.len() == len { Ok(from_planes(&planes)) } else { Err(ErrorKind::InvalidData.into()) }
}

fn to_planes(data: &[u8]) -> Vec<u8> {
    let (words, tail) = data.as_chunks::<4>();
    let mut deltas: Vec<u32> = words.iter().map(|word| u32::from_le_bytes(*word)).collect();
    for (delta, before) in deltas.iter_mut().skip(2).zip(words) {
        let signed = delta.wrapping_sub(u32::from_le_bytes(*before)).cast_signed();
        *delta = ((signed << 1) ^ (signed >> 31)).cast_unsigned();
    }
    let mut planes = Vec::with_capacity(data.len());
    for shift in [0, 8, 16, 24] {
        planes.extend(deltas.iter().map(|delta| (delta >> shift) as u8));
    }
    planes.extend(tail);
    planes
}

fn from_planes(planes: &[u8]) -> Vec<u8> {
    let count = planes.len() / 4;
    let [a, b, c, d] = [0, 1, 2, 3].map(|plane| &planes[plane * count..][..count]);
    let join = |(((&a, &b), &c), &d)| u32::from_le_bytes([a, b, c, d]);
    let mut words: Vec<u32> = a.iter().zip(b).zip(c).zip(d).map(join).collect();
    for index in 2..count {
        let delta = words[index];
        words[index] = words[index - 2].wrapping_add((delta >> 1) ^ (delta & 1).wrapping_neg());
    }
    let mut data = words.into_iter().map(u32::to_le_bytes).collect::<Vec<_>>().into_flattened();
    data.extend(&planes[4 * count..]);
    data
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn smooth_fields_shrink_and_come_back_whole_at_any_length() {
        let wave = |index: u32| (f64::from(index) / 900.0).sin() * 40.0;
        let singles: Vec<u8> = (0..9000).flat_map(|index| (wave(index) as f32).to_le_bytes()).collect();
        let doubles: Vec<u8> = (0..9000).flat_map(|index| wave(index).to_le_bytes()).collect();
        for data in [&singles[..], &singles[..30_001], &singles[..30_003], &doubles] {
            let packed = Compressor::default().compress(data).unwrap();
            assert_eq!(decompress(&packed, data.len()).unwrap(), data);
            assert!([data.len() - 1, data.len() + 1].iter().all(|&wrong| decompress(&packed, wrong).is_err()));
        }
        (0..20).for_each(|len| assert_eq!(from_planes(&to_planes(&doubles[80..][..len])), doubles[80..][..len]));
    }

    #[test]
    fn noise_is_sent_as_it_is_and_so_are_the_next_few_chunks() {
        let (mut noise, mut compressor) = (vec![0; 1 << 16], Compressor::default());
        getrandom::fill(&mut noise).unwrap();
        assert_eq!(compressor.compress(&noise), None);
        let skipped = (0..).take_while(|_| compressor.compress(&[0; 4096]).is_none()).count();
        assert_eq!(skipped, REST_AFTER_FAILURE as usize);
    }
}
