//! A node's side of Ledgerline's protocol, with no sockets, threads, clocks or files.
//!
//! The real node and the seeded simulator drive the same code: events go in, and actions come out.

pub mod buffer;
pub mod control;
pub mod edition;
pub mod engine;
pub mod job;
pub mod manifest;
pub mod names;
pub mod pool;
pub mod protocol;
pub mod rules;
pub mod stamp;
pub mod walk;

pub use buffer::Buffer;
pub use edition::Edition;
pub use engine::Engine;
pub use names::{Access, Digest, Incarnation, Mode, Name, NodeId, Position, SaveId, TileId};
pub use rules::{Rule, Rules};
