//! Grids of numbers that are read a window at a time, from a file or from a formula.

mod array;
mod ascii;
mod blocks;
mod cells;
mod checks;
mod coarse;
mod coarsen;
mod crs;
mod file;
mod format;
mod geotiff;
pub(crate) mod gridded;
mod margins;
mod measure;
mod mosaic;
mod notes;
mod open_files;
mod resample;
mod sidecar;
mod source;
pub(crate) mod vrt;

pub use array::Values;
pub(crate) use cells::parts_of;
pub use cells::{Field, Raster};
pub(crate) use checks::{Check, Survey, read_all};
pub use coarse::Coarse;
pub(crate) use coarse::Footprint;
pub(crate) use crs::{Conversion, Crs, Distortion, Onto, Remedy, System};
pub(crate) use geotiff::TAG_GDAL_METADATA;
pub use margins::Margins;
pub(crate) use measure::Measure;
pub(crate) use mosaic::{Mosaic, Prepare, open_tile};
pub(crate) use source::{Source, quoted};
