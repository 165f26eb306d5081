//! The kernel on a GPU, with the CPU's bits.
//!
//! The whole grid takes each step together, so it has no halos. A step lists the patches that are due, and half a warp then
//! takes each patch of the list. A patch has two copies of its flows, which take turns, so nothing is read while it changes.
//! journal/gpu.md has the design.
//!
//! | job | modules |
//! | --- | --- |
//! | the CPU's formulas, compiled again with lanes that write PTX | `lanes`, `twins`, and the files that are named by their paths |
//! | what lies where on the card | `memory` |
//! | the loops, which mirror the CPU's of the same name | `patches`, `copy`, `schedule`, `depths`, `faces`, `openings`, `sources` |
//! | their order | `launches` |
//! | the host's side | `card`, `transfers`, `books` |
//!
//! A change to the rules in the CPU's loops needs the same change here. `tests/solver/gpu.rs` compares the two.
#![allow(clippy::duplicate_mod, reason = "that is how each formula is written once")]

#[macro_use]
mod memory;

mod books;
mod card;
mod copy;
mod depths;
mod faces;
mod lanes;
mod launches;
mod openings;
mod patches;
mod schedule;
mod sources;
mod transfers;
mod twins;

#[allow(dead_code, reason = "it also has what only the CPU calls")]
#[path = "../calm.rs"]
mod calm;
#[allow(dead_code, reason = "it also has what only the CPU calls")]
#[path = "../light.rs"]
mod light;
#[allow(dead_code, reason = "it also has what only the CPU calls")]
#[path = "../mass.rs"]
mod mass;
#[allow(dead_code, reason = "it also has what only the CPU calls")]
#[path = "../momentum.rs"]
mod momentum;
#[allow(dead_code, reason = "it also has what only the CPU calls")]
#[path = "../pace.rs"]
mod pace;
#[path = "../reservoir.rs"]
mod reservoir;
#[allow(dead_code, reason = "it also has what only the CPU calls")]
#[path = "../soil.rs"]
mod soil;
#[allow(dead_code, reason = "it also has what only the CPU calls")]
#[path = "../strips.rs"]
mod strips;
#[allow(dead_code, reason = "it also has what only the CPU calls")]
#[path = "../walls.rs"]
mod walls;

use super::{DRAINED_M, FILM_M, LAYERS, U, V, Work, cols};
pub use books::Books;
pub use card::{Card, takes};
pub use launches::source;
pub use transfers::Part;
use twins::{Constants, sheet, slabs, vector};
