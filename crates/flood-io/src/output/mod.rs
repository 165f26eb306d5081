//! The files that a solve leaves.

mod tables;

pub use tables::{Volume, gauges_csv};
