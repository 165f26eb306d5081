//! The strips or tiles of a compressed TIFF with one band. As in GDAL, a block is decoded until it is full, and what
//! follows is not looked at: older writers end LZW with a code that is one bit short, and some pad the last strip.

use std::sync::Arc;

use lru::LruCache;
use parking_lot::Mutex;
use tiff_reader::{Ifd, RasterLayout, TiffError, TiffFile, filters};
use weezl::decode::Configuration;
use weezl::{BitOrder, LzwStatus};

use super::gridded::unzstd;
use crate::Window;

pub(super) const LZW: u16 = 5;
pub(super) const ZSTANDARD: u16 = 50_000;

pub(super) struct Blocks {
    compression: u16,
    layout: RasterLayout,
    /// The rows and columns of one.
    size: (usize, usize),
    /// Where each starts and how long it is. One that was never written has a 0 there, and zeros in its cells.
    places: Vec<(u64, u64)>,
    decoded: Mutex<LruCache<usize, Arc<Vec<u8>>>>,
}

impl Blocks {
    /// `places` must cover the image, and a block must fit in `cache_bytes`.
    pub fn new(
        image: &Ifd,
        layout: RasterLayout,
        size: (usize, usize),
        places: Vec<(u64, u64)>,
        cache_bytes: usize,
    ) -> Blocks {
        let count = cache_bytes / (size.0 * size.1 * layout.bytes_per_sample);
        let decoded = Mutex::new(LruCache::new(count.clamp(1, 4096).try_into().expect("it is at least 1")));
        Blocks { compression: image.compression(), layout, size, places, decoded }
    }

    /// The places of the blocks under a window that are yet to be decoded.
    pub fn lacking(&self, window: Window) -> impl Iterator<Item = (u64, u64)> {
        let across = self.layout.width.div_ceil(self.size.1);
        let indices = window.blocks_touched(self.size.0, self.size.1).map(move |(row, col)| row * across + col);
        indices.filter(|index| !self.decoded.lock().contains(index)).map(|index| self.places[index])
    }

    /// A window's samples in this CPU's byte order.
    pub fn read(&self, file: &TiffFile, window: Window) -> Result<Vec<u8>, TiffError> {
        let ((rows, cols), sample) = (self.size, self.layout.bytes_per_sample);
        let mut bytes = vec![0; window.cells() * sample];
        for (row, col) in window.blocks_touched(rows, cols) {
            let whole = Window::new(row * rows, col * cols, rows, cols);
            let index = row * self.layout.width.div_ceil(cols) + col;
            let Some(part) = window.overlap(whole).filter(|_| self.places[index].0 != 0) else { continue };
            let cached = self.decoded.lock().get(&index).cloned();
            let block = match cached {
                Some(block) => block,
                None => {
                    let block = Arc::new(self.decode(file, index, rows.min(self.layout.height - row * rows))?);
                    self.decoded.lock().put(index, Arc::clone(&block));
                    block
                }
            };
            for (to, from) in window.spans(part, window.cols).zip(whole.spans(part, cols)) {
                bytes[to.start * sample..to.end * sample]
                    .copy_from_slice(&block[from.start * sample..from.end * sample]);
            }
        }
        Ok(bytes)
    }

    /// The first `rows` of a block.
    fn decode(&self, file: &TiffFile, index: usize, rows: usize) -> Result<Vec<u8>, TiffError> {
        let fail = |reason: &str| TiffError::DecompressionFailed { index, reason: reason.to_owned() };
        let row_bytes = self.size.1 * self.layout.bytes_per_sample;
        let ((at, length), full) = (self.places[index], self.size.0 * row_bytes);
        // No compression makes a block this much larger.
        let stored = file.source().read_exact_at(at, length.min(4 * full as u64 + 4096) as usize)?;
        let mut bytes = match self.compression {
            LZW => lzw(&stored, rows * row_bytes),
            // The library's own decoder is several times slower.
            ZSTANDARD => unzstd(&stored, full).map_err(|error| fail(&error.to_string()))?,
            other => filters::decompress(other, &stored, index, None, full)?,
        };
        if bytes.len() < rows * row_bytes {
            return Err(fail("a block ends before its last cell"));
        }
        bytes.truncate(rows * row_bytes);
        for row in bytes.chunks_exact_mut(row_bytes) {
            filters::fix_endianness_and_predict(
                row,
                self.layout.bits_per_sample,
                1,
                file.byte_order(),
                self.layout.predictor,
            )?;
        }
        Ok(bytes)
    }
}

/// Up to `length` bytes: fewer if the codes end or go wrong before that.
fn lzw(mut codes: &[u8], length: usize) -> Vec<u8> {
    let mut decoder = Configuration::with_tiff_size_switch(BitOrder::Msb, 8).with_yield_on_full_buffer(true).build();
    let (mut bytes, mut filled) = (vec![0; length], 0);
    while filled < length {
        let step = decoder.decode_bytes(codes, &mut bytes[filled..]);
        (codes, filled) = (&codes[step.consumed_in..], filled + step.consumed_out);
        if !matches!(step.status, Ok(LzwStatus::Ok | LzwStatus::NoProgress))
            || step.consumed_in + step.consumed_out == 0
        {
            break;
        }
    }
    bytes.truncate(filled);
    bytes
}
