//! The files that a solve leaves.

mod canvas;
mod chunk;
mod codec;
mod deflate;
mod fit;
mod glance;
mod layout;
mod maps;
mod picture;
mod places;
mod planes;
mod render;
mod rounding;
mod sewer_peaks;
mod stretches;
mod tables;

pub use fit::Observed;
pub use glance::Glance;
pub use maps::{Convert, Map, PendingMaps, snapshot_file, write_maps};
pub use picture::ground_of_picture;
pub use planes::{Plane, Planes};
pub use rounding::Rounding;
pub use sewer_peaks::sewer_peaks;
pub use stretches::OpenStretch;
pub use tables::{ByEdge, Readings, Rows, Volume};
