//! How Ledgerline's processes talk: frames, and connections whose other end has proved who it is.
//!
//! This crate knows nothing of what the messages mean.

pub mod frame;
pub mod node;
mod socket;
mod tls;
