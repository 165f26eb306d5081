//! What happens at the terrain's outline. The crate's README has the rules.
//!
//! One task turns the scenario into [`Edges`]: a list of faces, each with a [`Law`]. Nothing here knows of blocks, tiles or
//! time steps. Each module below uses only those that are named before it.
//!
//! 1. Tools: `compass`, `cells`, `slopes`, `rating`, `laws`.
//! 2. The outline, and the faces that each table names: `outline`, `words`, `slivers`, `lines`, `claims`, `levees`, `site`.
//! 3. What a scenario must say: `advice`, `shores`, `rules`.
//! 4. The outcome: `rises`, `faces`, `report`.

mod advice;
mod cells;
mod claims;
mod compass;
mod entries;
mod faces;
mod laws;
mod levees;
mod lines;
mod outline;
mod rating;
pub mod report;
mod rises;
mod rules;
mod shores;
mod site;
mod slivers;
mod slopes;
mod words;

pub use claims::Owner;
pub use compass::{is_row, outward};
pub use faces::{Edges, Face};
pub use laws::{Beside, Law};
pub use words::Refusal;
