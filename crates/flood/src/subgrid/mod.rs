//! Sub-grid terrain: cells that are several pixels wide, and know the ground inside them.
//!
//! A cell's bed is its lowest pixel, and its depth is that of the water over this pixel. So its level is the sum of the
//! two, as in any other flood. What differs is how much water the cell holds at a depth, and how much of each face is
//! wet. The [`tables`] give both to the kernel. journal/flood-subgrid.md has the reasons.

mod band;
pub mod dams;
pub mod deepest;
mod gates;
pub mod maps;
pub mod notches;
pub mod openings;
pub mod outlets;
mod shares;
mod surface;
pub mod tables;
