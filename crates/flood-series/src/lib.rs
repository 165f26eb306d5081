//! Values that change with time, and the tables that people keep them in.

pub mod markers;
mod series;
pub mod table;

use ledgerline_flood_files::{Error, Result, datums, text, units, words};
pub use series::{Series, Times};
