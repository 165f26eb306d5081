//! Coordinate systems. Cells are never moved from one to another: a system gives the units, is checked for lengths
//! that the solver can use, places the lines that come in another, and is passed on to the result maps.

mod arcinfo;
mod between;
mod distortion;
mod keys;
mod maths;
mod onto;
mod projection;
mod shift;
mod system;
mod tags;
mod text;
mod wkt;

pub use between::{Conversion, System};
pub use distortion::{Distortion, Remedy};
pub use onto::Onto;
pub(super) use projection::distance_m;
pub use system::Crs;
pub(super) use tags::plain;
