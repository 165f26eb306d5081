//! The flood solver's way in and out: scenario files, rasters read by windows, and the result files.
//!
//! Nothing here knows the numerical scheme, and nothing here ever holds a whole grid. All values that leave this
//! crate are in metres and seconds.

mod basin;
mod datums;
mod error;
mod extract;
mod files;
mod gather;
mod grid;
mod kept_checksums;
mod markers;
mod memory;
mod output;
mod raster;
mod scenario;
mod series;
mod table;
mod text;
mod units;
mod vector;
mod words;

pub use error::{Error, Result};
pub use files::read as read_input;
pub use gather::{FIRST_GROUP, Job, gather};
pub use grid::{Cell, Edge, Grid, Window};
pub use memory::MemoryFile;
pub use output::{
    ByEdge, Convert, Glance, Map, OpenStretch, PendingMaps, Plane, Planes, Readings, Rounding, Volume, snapshot_file,
    write_maps,
};
pub use raster::{Coarse, Field, Margins, Raster, Values};
pub use scenario::{
    Beyond, Boundary, Breach, Bridge, Culvert, Cutter, Depths, Edges, Face, Fills, Gauge, Inflow, Initial, KeptState,
    LevelBoundary, MapKind, Member, Opening, Pixels, Placement, Pump, Rain, Reduction, Region, Scenario, Section,
    Settings, Share, Snapshot, Soil, SoilLaw, Statistic, Stretch, Subgrid, Weir,
};
pub use series::{Series, Times};
