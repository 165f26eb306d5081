//! What the reader of each format gives.

use super::crs::Crs;
use super::notes::{Notes, is_always_nodata};
use crate::{Result, Window};

/// What a raster file says before its cells.
pub(super) struct Header {
    pub format: Format,
    pub rows: usize,
    pub cols: usize,
    /// GDAL's six numbers: x = [0] + column × [1] + row × [2], and y likewise from [3].
    pub transform: Option<[f64; 6]>,
    pub has_control_points: bool,
    pub has_mask: bool,
    pub crs: Crs,
    pub notes: Notes,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Format {
    Tiff,
    Ascii,
    Array,
}

/// An open raster file.
pub(super) trait Reader: Send + Sync {
    /// The stored numbers of a window that lies inside the grid, with NaN for those that the format itself blanks.
    fn read(&self, window: Window) -> Result<Vec<f64>>;

    /// Whether it is stored row by row, and not in tiles.
    fn is_in_rows(&self) -> bool {
        true
    }

    /// Whether the numbers are stored as bytes, from 0 to 255.
    fn has_bytes(&self) -> bool {
        false
    }
}

pub(super) fn apply_mask(values: &mut [f64], mask: Vec<f64>) {
    values.iter_mut().zip(mask).filter(|(_, mask)| *mask == 0.0).for_each(|(value, _)| *value = f64::NAN);
}

/// Whether a stored value stands for nodata.
///
/// The marker is text in both formats, often with fewer digits than the cells have, so they are compared to the digits
/// of single precision, as in GDAL.
pub(super) fn is_nodata(value: f64, marker: Option<f64>) -> bool {
    // Without branches, a loop over a window's values can use vectors.
    let marker = marker.filter(|marker| marker.is_finite()).unwrap_or(f64::NAN);
    is_always_nodata(value) | ((value - marker).abs() <= f64::from(f32::EPSILON) * marker.abs())
}

/// Whether a tile's marker becomes a value in a VRT that has these markers for it. One of -99 or less never does.
pub(super) fn is_unmarked(own: f64, markers: &[f64]) -> bool {
    let is_never_a_value = is_always_nodata(own) || own <= -99.0;
    !is_never_a_value && !markers.iter().any(|marker| is_nodata(own, Some(*marker)))
}
