//! What a user's program reads without declaring it. Notes of that go with each save, so that a resume can be refused
//! if any of it has changed. The README of the crate `local` has the rule, and what it can't see.

mod accesses;
mod folders;
mod listings;
mod named;
mod notes;
mod told;
mod watch;

pub use folders::{STATE_FOLDER, Surroundings};
pub use named::Named;
pub use notes::Changes;
pub use watch::Watch;
