//! From a Zarr chunk's stored bytes to its numbers. Libraries do the decompressing.

use std::io::{self, Read};

use serde_json::Value;

use crate::files::Bytes;
use crate::raster::gridded::blosc;
use crate::raster::gridded::dataset::Number;

/// A step from bytes to bytes.
#[derive(Clone, Copy)]
pub(super) enum Codec {
    Blosc,
    Zstandard,
    Gzip,
    Zlib,
    Lz4,
    Crc32c,
    /// Of numbers with so many bytes.
    Shuffle(usize),
}

impl Codec {
    /// By its name in either version. Otherwise, what is not known.
    pub fn named(name: &str, configuration: &Value) -> Result<Codec, String> {
        Ok(match name.trim_start_matches("numcodecs.") {
            "blosc" => Codec::Blosc,
            "zstd" => Codec::Zstandard,
            "gzip" => Codec::Gzip,
            "zlib" => Codec::Zlib,
            "lz4" => Codec::Lz4,
            "crc32c" if configuration["location"] != "start" => Codec::Crc32c,
            "shuffle" => Codec::Shuffle(configuration["elementsize"].as_u64().unwrap_or(4).clamp(1, 256) as usize),
            _ => return Err(format!("the codec `{name:.40}`")),
        })
    }

    fn decode(self, mut stored: Vec<u8>, most: usize) -> Result<Vec<u8>, String> {
        let inflated = match self {
            Codec::Blosc => return blosc::decode(&stored, most),
            Codec::Zstandard => unzstd(&stored, most),
            Codec::Gzip => up_to(flate2::read::MultiGzDecoder::new(&stored[..]), most),
            Codec::Zlib => up_to(flate2::read::ZlibDecoder::new(&stored[..]), most),
            Codec::Lz4 => {
                let block = stored.get(4..).unwrap_or_default();
                return lz4_flex::block::decompress(block, most).map_err(|error| error.to_string());
            }
            Codec::Crc32c => {
                let sum = stored.split_off(stored.len().saturating_sub(4));
                let is_right = sum == crc32c::crc32c(&stored).to_le_bytes();
                return is_right.then_some(stored).ok_or_else(|| "its checksum is wrong".to_owned());
            }
            Codec::Shuffle(size) => {
                let count = stored.len() / size;
                return Ok((0..count * size).map(|at| stored[at % size * count + at / size]).collect());
            }
        };
        inflated.map_err(|error| error.to_string())
    }
}

fn up_to(decoder: impl Read, most: usize) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    decoder.take(most as u64 + 1).read_to_end(&mut bytes).map(|_| bytes)
}

pub(in crate::raster) fn unzstd(stored: &[u8], most: usize) -> io::Result<Vec<u8>> {
    up_to(zstd::Decoder::with_buffer(stored)?, most)
}

/// Undoes some codecs, which are in the order of writing. They must give `len` bytes.
pub(super) fn decode(codecs: &[Codec], stored: Vec<u8>, len: usize) -> Result<Vec<u8>, String> {
    // An inner codec may have added a header or a checksum.
    let bytes = codecs.iter().rev().try_fold(stored, |bytes, codec| codec.decode(bytes, len + len / 16 + 1024))?;
    (bytes.len() == len).then_some(bytes).ok_or_else(|| format!("it does not have {len} bytes"))
}

/// The table that says where a shard's chunks are.
pub(super) struct Index {
    pub is_at_start: bool,
    pub has_checksum: bool,
}

impl Index {
    /// Where one of `count` chunks starts and how long it is, unless it was never written.
    pub fn find(&self, shard: &Bytes, number: usize, count: usize) -> Result<Option<(u64, u64)>, String> {
        let (codecs, len) =
            if self.has_checksum { (&[Codec::Crc32c][..], 16 * count + 4) } else { (&[][..], 16 * count) };
        let offset = if self.is_at_start { 0 } else { shard.len().saturating_sub(len as u64) };
        let table = decode(codecs, shard.range(offset, len).map_err(|error| error.to_string())?, 16 * count)?;
        let [offset, len] = [0, 1].map(|at| u64::from_le_bytes(table.as_chunks().0[2 * number + at]));
        Ok(((offset, len) != (u64::MAX, u64::MAX)).then_some((offset, len)))
    }
}

/// A type of number.
#[derive(Clone, Copy)]
pub(super) struct Kind {
    pub number: Number,
    /// Its bytes: 4 or 8 for a float, and else also 1 or 2.
    pub size: usize,
    pub is_big_endian: bool,
}

impl Kind {
    /// By NumPy's letter for it.
    pub fn new(letter: char, size: usize, is_big_endian: bool) -> Option<Kind> {
        let number = match (letter, size) {
            ('f', 4 | 8) => Number::Float,
            ('i' | 'M' | 'm', 1 | 2 | 4 | 8) => Number::Signed(8 * size as u32),
            ('u', 1 | 2 | 4 | 8) => Number::Unsigned,
            _ => return None,
        };
        Some(Kind { number, size, is_big_endian })
    }

    /// The number with a place among some bytes.
    pub fn number(self, bytes: &[u8], place: usize) -> f64 {
        let own = bytes[place * self.size..][..self.size].iter();
        let push = |bits: u64, byte: &u8| bits << 8 | u64::from(*byte);
        let bits = if self.is_big_endian { own.fold(0, push) } else { own.rev().fold(0, push) };
        match self.number {
            Number::Float if self.size == 4 => f32::from_bits(bits as u32).into(),
            Number::Float => f64::from_bits(bits),
            Number::Signed(count) => ((bits << (64 - count)) as i64 >> (64 - count)) as f64,
            Number::Unsigned => bits as f64,
        }
    }
}
