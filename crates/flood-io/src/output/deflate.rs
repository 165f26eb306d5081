//! A zlib stream (RFC 1950 and 1951) of one block, for data that is half noise.
//!
//! The libraries look for a match at every byte, also among the low bytes of floats, where there are none. This search
//! takes longer strides the longer it fails. It uses whole numbers alone, so its bytes are the same on every CPU.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

const WINDOW: usize = 32 << 10;
const LONGEST_MATCH: usize = 258;
const HASH_BITS: u32 = 12;
/// The search's stride grows by one with each so many bytes that it passes without a match.
const BYTES_A_STRIDE: usize = 32;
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

/// Bytes that repeat earlier ones.
struct Match {
    start: u32,
    end: u32,
    tokens: [Token; 2],
}

pub(super) fn compress(data: &[u8]) -> Vec<u8> {
    let matches = find_matches(data);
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
    for Match { start, end, tokens } in matches {
        out.literals(&data[done..start as usize], &codes);
        for Token { symbol, extra, extra_bits } in tokens {
            out.put(codes[usize::from(symbol)]);
            out.put((extra.into(), extra_bits.into()));
        }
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
    bytes
}

fn find_matches(data: &[u8]) -> Vec<Match> {
    let word = |at: usize| u64::from_le_bytes(data[at..at + 8].try_into().expect("it has 8 bytes"));
    let (mut matches, mut seen) = (Vec::new(), [0u32; 1 << HASH_BITS]);
    let (mut at, mut done) = (1, 0);
    while at + 8 <= data.len() {
        let hash = (word(at) << 16).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> (64 - HASH_BITS);
        let earlier = std::mem::replace(&mut seen[hash as usize], at as u32) as usize;
        let distance = at - earlier;
        if (word(at) ^ word(earlier)) << 16 != 0 || distance > WINDOW {
            at += 1 + (at - done) / BYTES_A_STRIDE;
            continue;
        }
        let (mut start, mut end) = (at, at);
        while start > done.max(distance) && data[start - 1] == data[start - 1 - distance] {
            start -= 1;
        }
        while end + 8 <= data.len() {
            let same = (word(end) ^ word(end - distance)).trailing_zeros() as usize / 8;
            end += same;
            if same < 8 {
                break;
            }
        }
        while end - start >= 3 {
            let length = (end - start).min(LONGEST_MATCH);
            let tokens = [length_token(length), token(distance - 1, 1, FIRST_DISTANCE)];
            matches.push(Match { start: start as u32, end: (start + length) as u32, tokens });
            start += length;
        }
        (at, done) = (end, start);
    }
    matches
}

fn length_token(length: usize) -> Token {
    match length {
        LONGEST_MATCH => Token { symbol: FIRST_DISTANCE as u16 - 1, extra: 0, extra_bits: 0 },
        _ => token(length - 3, 2, END_OF_BLOCK + 1),
    }
}

/// The symbol from `first` on that stands for a number's size and for the `kept` bits after its leading one.
fn token(number: usize, kept: u32, first: usize) -> Token {
    let extra_bits = (number | 1 << kept).ilog2() - kept;
    let symbol = first + ((extra_bits as usize) << kept) + (number >> extra_bits);
    Token { symbol: symbol as u16, extra: (number & ((1 << extra_bits) - 1)) as u16, extra_bits: extra_bits as u8 }
}

fn count_symbols(data: &[u8], matches: &[Match]) -> [u32; SYMBOLS] {
    let (mut counts, mut done) = ([0; SYMBOLS], 0);
    for Match { start, end, tokens } in matches {
        data[done..*start as usize].iter().for_each(|&byte| counts[usize::from(byte)] += 1);
        tokens.iter().for_each(|token| counts[usize::from(token.symbol)] += 1);
        done = *end as usize;
    }
    data[done..].iter().for_each(|&byte| counts[usize::from(byte)] += 1);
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

#[test]
fn a_library_reads_it_back() {
    let data =
        Vec::from_iter((0..100_000u32).map(|at| if at % 900 < 400 { 0 } else { (at.wrapping_mul(at) >> 5) as u8 }));
    let mut back = vec![0; data.len()];
    libdeflater::Decompressor::new().zlib_decompress(&compress(&data), &mut back).unwrap();
    assert_eq!(back, data);
}
