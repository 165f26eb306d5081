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
pub mod gridded;
mod margins;
mod measure;
mod mosaic;
mod notes;
mod open_files;
mod resample;
mod sidecar;
mod source;
pub mod vrt;

pub use array::Values;
pub use cells::parts_of;
pub use cells::{Field, Raster};
pub use checks::{Check, Survey, read_all};
pub use coarse::Coarse;
pub use coarse::Footprint;
pub use crs::{Conversion, Crs, Distortion, Onto, Remedy, System};
pub use geotiff::TAG_GDAL_METADATA;
pub use margins::Margins;
pub use measure::Measure;
pub use mosaic::{Mosaic, Prepare, open_tile};
pub use notes::ROOFS_ITEM;
pub use source::{Source, quoted};
