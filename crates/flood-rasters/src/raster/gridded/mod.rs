//! Fields on a grid and in time, in NetCDF or Zarr, as the CF conventions describe them.
//!
//! `netcdf` and `zarr` give a file's variables and their stored numbers. The rest knows only what those mean.

mod axes;
mod blosc;
mod cache;
mod calendars;
mod dataset;
mod field;
mod groups;
mod mapping;
mod netcdf;
mod placing;
mod stack;
mod swath;
mod times;
mod units;
mod zarr;

pub use calendars::Calendar;
pub use dataset::{ENDINGS, Format};
pub use field::{Choice, dimensions};
pub use placing::Blend;
pub use stack::Stack;
pub use times::Stamp;
pub use units::rain_unit;
pub(super) use zarr::unzstd;
