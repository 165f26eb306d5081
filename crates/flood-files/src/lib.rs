//! What all readers of a flood's inputs share: the way to a file's bytes, errors, words, units, and grids with the lines on them.

pub mod datums;
mod error;
pub mod extract;
pub mod faces;
pub mod files;
pub mod gather;
mod grid;
pub mod memory;
pub mod plane;
pub mod text;
pub mod units;
pub mod words;

pub use error::{Error, Result};
pub use gather::{FIRST_GROUP, Job, gather, read_together};
pub use grid::{Cell, Edge, Grid, Window};
pub use memory::MemoryFile;
