//! A chunk's bytes in the file: deflate, after TIFF's floating-point predictor if that helps. Every GIS reads both.

use libdeflater::{CompressionLvl, Compressor};

use super::deflate::compress_noise;
use super::layout::LEADER_BYTES;

/// Compresses rows of `cols` values, and adds the leader and the trailer of a cloud-optimised GeoTIFF.
pub(super) fn encode(values: &[f32], cols: usize, is_smooth: bool) -> Vec<u8> {
    let predicted =
        if is_smooth { predict(values, cols) } else { values.iter().flat_map(|it| it.to_le_bytes()).collect() };
    let data = is_smooth.then(|| compress_noise(&predicted)).flatten().unwrap_or_else(|| compress(&predicted));
    [&(data.len() as u32).to_le_bytes(), &data[..], &data[data.len() - LEADER_BYTES..]].concat()
}

/// The bytes must be the same on every CPU. Those of libdeflate are, where builds of zlib may choose their match
/// search by the CPU's instructions.
fn compress(predicted: &[u8]) -> Vec<u8> {
    let mut compressor = Compressor::new(CompressionLvl::new(1).expect("1 is the fastest level that compresses"));
    let mut data = vec![0; compressor.zlib_compress_bound(predicted.len())];
    let length = compressor.zlib_compress(predicted, &mut data).expect("there is room for the worst case");
    data.truncate(length);
    data
}

/// Sorts each row's bytes by their significance, and keeps each one's difference from the one before.
fn predict(values: &[f32], cols: usize) -> Vec<u8> {
    let row_bytes = cols * size_of::<f32>();
    // A zero stands before the row's first byte.
    let (mut predicted, mut sorted) = (Vec::with_capacity(size_of_val(values)), vec![0u8; 1 + row_bytes]);
    for row in values.chunks(cols) {
        for (bytes, shift) in sorted[1..].chunks_mut(cols).zip([24, 16, 8, 0]) {
            bytes.iter_mut().zip(row).for_each(|(byte, value)| *byte = (value.to_bits() >> shift) as u8);
        }
        predicted.extend(sorted[1..].iter().zip(&sorted).map(|(byte, before)| byte.wrapping_sub(*before)));
    }
    predicted
}
