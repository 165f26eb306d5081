//! What a user asks to run: the program, its inputs and its options. This crate checks them, and packs them for a cluster.
//!
//! Like [`ledgerline_client`], which sends what it packs, it prints nothing.

#![deny(clippy::print_stdout, clippy::print_stderr)]

mod companions;
pub mod environment;
pub mod flood_files;
mod identity;
mod imports;
pub mod inputs;
pub mod job;
pub mod options;
mod order;
mod pack;
mod store;

use ledgerline_client::{exit, program};

pub use crate::order::Order;
pub use crate::pack::find_again;
