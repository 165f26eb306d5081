//! Rasters that are read by windows, shapes, their coordinate systems, and generated terrain.

mod basin;
pub mod raster;
pub mod vector;
mod whole;

use ledgerline_flood_files::{
    Cell, Error, Grid, Job, MemoryFile, Result, Window, datums, extract, files, gather, plane, text, units, words,
};
use ledgerline_flood_series::markers;
use raster::Raster;
pub use whole::all_cells;
