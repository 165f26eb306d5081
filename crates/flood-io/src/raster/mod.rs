//! Grids of numbers that are read a window at a time, from a file or from a formula.

mod ascii;
mod blocks;
mod cells;
mod checks;
mod crs;
mod file;
mod format;
mod geotiff;
mod measure;
mod notes;
mod resample;
mod sidecar;
mod source;

pub use cells::{Field, Raster};
pub(crate) use checks::{Check, Footprint, read_all};
pub(crate) use crs::{Conversion, Crs, Distortion, Remedy, System};
pub(crate) use geotiff::TAG_GDAL_METADATA;
pub(crate) use measure::Measure;
pub(crate) use source::Source;
