//! The flood solver's way in and out: scenario files and result files, with the series and rasters that they name.
//!
//! Nothing here knows the numerical scheme, and nothing here ever holds a whole grid. All values that leave this
//! crate are in metres and seconds.

mod kept_checksums;
mod output;
mod scenario;

pub use ledgerline_flood_files::files::read as read_input;
pub use ledgerline_flood_files::{
    Cell, Edge, Error, FIRST_GROUP, Grid, Job, MemoryFile, Result, Window, gather, read_together,
};
use ledgerline_flood_files::{datums, extract, files, text, units, words};
pub use ledgerline_flood_rasters::all_cells;
use ledgerline_flood_rasters::{raster, vector};
pub use ledgerline_flood_series::{Series, Times};
use ledgerline_flood_series::{markers, table};
pub use output::{
    ByEdge, Convert, Glance, Map, Observed, OpenStretch, PendingMaps, Plane, Planes, Readings, Rounding, Rows, Volume,
    ground_of_picture, sewer_peaks, snapshot_file, write_maps,
};
pub use raster::gridded::Blend;
pub use raster::{Coarse, Field, Margins, Raster, Values};
pub use scenario::{
    Air, Beyond, Boundary, Breach, Bridge, Culvert, Cutter, Depths, Edges, Face, Fills, Frames, Gauge, Inflow, Initial,
    KeptState, LevelBoundary, LevelPoint, MapKind, Member, Opening, Pixels, Placement, Pump, Rain, Receptor, Receptors,
    Reduction, Region, Scenario, Section, Settings, Sewer, Share, Snapshot, Soil, SoilLaw, Statistic, Stretch, Subgrid,
    Trigger, Walls, Watched, Weir, Wind,
};
