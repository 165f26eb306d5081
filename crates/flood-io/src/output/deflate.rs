//! A zlib stream (RFC 1950 and 1951) of one block, for data that is mostly noise.
//!
//! The libraries look for a match at every byte, also among the low bytes of floats, where there are none. This encoder
//! looks only for runs of one byte, and gives the rest a Huffman code. It uses whole numbers alone, so its bytes are the
//! same on every CPU. journal/flood-rounds.md compares it with the libraries.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

const LONGEST_MATCH: usize = 258;
/// Four codes then fit in a word, after the bits that are left of a byte.
const LONGEST_CODE: u32 = 14;
const END_OF_BLOCK: usize = 256;
/// The symbols of bytes, the end and lengths come first, and then those of distances.
const FIRST_DISTANCE: usize = 286;
const SYMBOLS: usize = FIRST_DISTANCE + 30;

/// A symbol, and the extra bits that follow its code.
#[derive(Clone, Copy)]
struct Token {
    symbol: u16,
    extra: u16,
    extra_bits: u8,
}

/// Bytes that repeat the one before them.
struct Match {
    start: u32,
    end: u32,
    length: Token,
}

/// Compresses `data`, unless runs make up three quarters of it. A library is then quick too, and finds more.
pub(super) fn compress_noise(data: &[u8]) -> Option<Vec<u8>> {
    let matches = find_runs(data);
    if 4 * matches.iter().map(|run| (run.end - run.start) as usize).sum::<usize>() >= 3 * data.len() {
        return None;
    }
    let counts = count_symbols(data, &matches);
    let mut codes = [(0, 0); SYMBOLS];
    for symbols in [0..FIRST_DISTANCE, FIRST_DISTANCE..SYMBOLS] {
        assign_codes(&code_lengths(&counts[symbols.clone()]), &mut codes[symbols]);
    }
    let code_bits: usize = counts.iter().zip(codes).map(|(&count, (_, bits))| count as usize * bits as usize).sum();
    let mut bytes = vec![0; SYMBOLS + code_bits / 8 + 3 * matches.len()];
    let mut out = Bits { bytes: &mut bytes, at: 0, word: 0, used: 0 };
    write_header(&mut out, &codes);
    let mut done = 0;
    for Match { start, end, length: Token { symbol, extra, extra_bits } } in matches {
        out.literals(&data[done..start as usize], &codes);
        out.put(codes[usize::from(symbol)]);
        out.put((extra.into(), extra_bits.into()));
        out.put(codes[FIRST_DISTANCE]);
        out.flush();
        done = end as usize;
    }
    out.literals(&data[done..], &codes);
    out.put(codes[END_OF_BLOCK]);
    out.put((0, 7));
    out.flush();
    let length = out.at;
    bytes.truncate(length);
    bytes.extend(libdeflater::adler32(data).to_be_bytes());
    Some(bytes)
}

/// Finds every run of 8 bytes or more, and some shorter ones.
fn find_runs(data: &[u8]) -> Vec<Match> {
    let repeats = |at: usize| data.get(at - 1..at + 4).is_some_and(|five| five[..4] == five[1..]);
    let (mut matches, mut at) = (Vec::new(), 1);
    while at < data.len() {
        if !repeats(at) {
            at += 4;
            continue;
        }
        let byte = data[at];
        let mut start = at + 1 - data[..at].iter().rev().take_while(|&&it| it == byte).count();
        while repeats(at) {
            at += 4;
        }
        at += data[at..].iter().take_while(|&&it| it == byte).count();
        while at - start >= 3 {
            let length = (at - start).min(LONGEST_MATCH);
            matches.push(Match { start: start as u32, end: (start + length) as u32, length: length_token(length) });
            start += length;
        }
    }
    matches
}

/// A length's symbol stands for its size, and for the two bits after its leading one.
fn length_token(length: usize) -> Token {
    if length == LONGEST_MATCH {
        return Token { symbol: FIRST_DISTANCE as u16 - 1, extra: 0, extra_bits: 0 };
    }
    let number = length - 3;
    let extra_bits = (number | 4).ilog2() - 2;
    let symbol = END_OF_BLOCK + 1 + 4 * extra_bits as usize + (number >> extra_bits);
    Token { symbol: symbol as u16, extra: (number & ((1 << extra_bits) - 1)) as u16, extra_bits: extra_bits as u8 }
}

fn count_symbols(data: &[u8], matches: &[Match]) -> [u32; SYMBOLS] {
    let (mut counts, mut done) = ([0; SYMBOLS], 0);
    for Match { start, end, length } in matches {
        data[done..*start as usize].iter().for_each(|&byte| counts[usize::from(byte)] += 1);
        counts[usize::from(length.symbol)] += 1;
        done = *end as usize;
    }
    data[done..].iter().for_each(|&byte| counts[usize::from(byte)] += 1);
    counts[FIRST_DISTANCE] = matches.len() as u32;
    // Readers refuse a code with gaps, so each of the two needs two symbols.
    for symbol in [0, END_OF_BLOCK, FIRST_DISTANCE, FIRST_DISTANCE + 1] {
        counts[symbol] += 1;
    }
    counts
}

/// The lengths of a Huffman code. Rare symbols are counted as commoner until none is too long.
fn code_lengths(counts: &[u32]) -> Vec<u32> {
    let mut least = counts.iter().sum::<u32>() >> LONGEST_CODE;
    loop {
        let used = counts.iter().enumerate().filter(|(_, count)| **count > 0);
        let mut trees = BinaryHeap::from_iter(used.map(|(symbol, count)| Reverse((least.max(*count), symbol))));
        let mut parents = vec![None; counts.len()];
        while let (Some(Reverse(one)), Some(Reverse(other))) = (trees.pop(), trees.pop()) {
            (parents[one.1], parents[other.1]) = (Some(parents.len()), Some(parents.len()));
            trees.push(Reverse((one.0 + other.0, parents.len())));
            parents.push(None);
        }
        let mut depths = vec![0; parents.len()];
        for (node, parent) in parents.into_iter().enumerate().rev() {
            depths[node] = parent.map_or(0, |parent| depths[parent] + 1);
        }
        if depths.iter().all(|&depth| depth <= LONGEST_CODE) {
            return depths[..counts.len()].to_vec();
        }
        least = 2 * least + 1;
    }
}

/// Some bits, the first lowest, and how many.
type Code = (u32, u32);

/// The canonical code with these lengths.
fn assign_codes(lengths: &[u32], codes: &mut [Code]) {
    let mut next = 0u32;
    for bits in 1..=LONGEST_CODE {
        next <<= 1;
        for (code, _) in codes.iter_mut().zip(lengths).filter(|(_, length)| **length == bits) {
            *code = (next.reverse_bits() >> (32 - bits), bits);
            next += 1;
        }
    }
}

/// The stream's header, and that of a last block whose codes' lengths are given in 4 bits each.
fn write_header(out: &mut Bits, codes: &[Code; SYMBOLS]) {
    let (zlib, last, dynamic) = ((0x0178, 16), (1, 1), (2, 2));
    let sizes = [(FIRST_DISTANCE as u32 - 257, 5), ((SYMBOLS - FIRST_DISTANCE) as u32 - 1, 5), (19 - 4, 4)];
    // The three symbols that repeat a length come first, and are not used.
    let code_of_lengths = (0..19).map(|place| (if place < 3 { 0 } else { 4 }, 3));
    let lengths = codes.iter().map(|(_, bits)| (bits.reverse_bits() >> 28, 4));
    for code in [zlib, last, dynamic].into_iter().chain(sizes).chain(code_of_lengths).chain(lengths) {
        out.put(code);
        out.flush();
    }
}

struct Bits<'a> {
    /// With 8 to spare.
    bytes: &'a mut [u8],
    at: usize,
    word: u64,
    used: u32,
}

impl Bits<'_> {
    /// There is room for 56 bits after a flush.
    fn put(&mut self, (value, bits): Code) {
        self.word |= u64::from(value) << self.used;
        self.used += bits;
    }

    fn flush(&mut self) {
        self.bytes[self.at..self.at + 8].copy_from_slice(&self.word.to_le_bytes());
        self.at += self.used as usize / 8;
        self.word >>= self.used / 8 * 8;
        self.used %= 8;
    }

    #[inline(always)]
    fn literals(&mut self, bytes: &[u8], codes: &[Code; SYMBOLS]) {
        let (fours, rest) = bytes.as_chunks::<4>();
        for four in fours {
            four.iter().for_each(|&byte| self.put(codes[usize::from(byte)]));
            self.flush();
        }
        rest.iter().for_each(|&byte| self.put(codes[usize::from(byte)]));
        self.flush();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn random(seed: u64) -> impl FnMut() -> u64 {
        let mut state = seed;
        move || {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
            state >> 32
        }
    }

    fn assert_read_back(data: &[u8]) -> usize {
        let (packed, mut back) = (compress_noise(data).unwrap(), vec![0; data.len()]);
        assert_eq!(libdeflater::Decompressor::new().zlib_decompress(&packed, &mut back), Ok(data.len()));
        assert!(back == data);
        packed.len()
    }

    #[test]
    fn a_library_reads_back_runs_of_every_length_at_every_place() {
        let mut random = random(1);
        for run in 0..800 {
            let noise = Vec::from_iter((0..=run).map(|_| random() as u8));
            for at in (0..6).chain([run + 1]).filter(|&at| at <= noise.len()) {
                assert_read_back(&[&noise[..at], &vec![7; run], &noise[at..]].concat());
            }
        }
    }

    #[test]
    fn very_rare_bytes_still_get_codes_and_common_ones_short_codes() {
        let mut random = random(2);
        let data = Vec::from_iter((0..1 << 18).map(|_| random().trailing_zeros() as u8).chain(0..=255));
        // Its entropy is two bits a byte.
        assert!(assert_read_back(&data) < data.len() * 3 / 10);
    }

    #[test]
    fn data_that_is_mostly_runs_is_left_to_a_library() {
        assert_eq!([compress_noise(&[]), compress_noise(&[[1; 50], [2; 50]].concat())], [None, None]);
    }
}
