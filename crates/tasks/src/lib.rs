//! Task-list files, Ledgerline's language-neutral face.
//!
//! The launcher checks a file once and [`compile`]s it. Every node then maps the compiled [`List`], so that all the
//! nodes of a machine share one copy, and walks it.

mod compile;
mod compiled;
mod effort;
mod error;
mod line;
pub mod mix;
mod program;
mod stretches;

pub use compile::compile;
pub use compiled::{Entries, Entry, List, Malformed, Tile};
pub use effort::Effort;
pub use error::Error;
pub use program::program;
