//! How Ledgerline's processes talk: frames, and connections whose other end has proved who it is.
//!
//! This crate knows nothing of what the messages mean.

#[cfg(feature = "agent")]
pub mod confirmation;
#[cfg(feature = "agent")]
pub mod credentials;
pub mod descriptors;
pub mod frame;
#[cfg(feature = "agent")]
pub mod link;
pub mod node;
pub mod processor;
mod socket;
#[cfg(feature = "agent")]
pub mod starvation;
mod tls;
mod unproved;

pub use socket::Reserved;
