//! One node, as a state machine with no threads, sockets, clocks or files.
//!
//! A [`Node`] holds the engine, the table of links, the saves and the walk's phase, and makes every decision about
//! them. Its driver only carries things out. `ledgerline-node-io` is the driver of a real process, and
//! `ledgerline-sim` drives the same node on simulated time.
//!
//! | the driver has | it tells the node | and takes out |
//! | --- | --- | --- |
//! | the agent, timers, the disk and connections for saves | [`Node::handle`] | [`Node::poll`] |
//! | connections for tiles | [`Node::handle_link`] | [`Node::poll_links`] |
//! | workers | [`Node::finish`] | [`Node::next_work`] |
//! | the program, whose calls go to a [`Walker`] | [`Node::hand_over`] | [`Node::turn`] |
//!
//! Any call can make more due, so the driver polls after each.

mod config;
mod conversation;
mod disk;
mod faults;
mod hold;
mod interface;
mod lead;
mod links;
mod names;
mod node;
mod outbox;
mod phases;
mod program;
mod reshard;
mod roll_call;
mod saves;
mod status;
mod walker;

pub use config::{Config, WIDEST_WINDOW};
pub use conversation::{Conversation, Outcome};
pub use disk::{Disk, DiskDone, DiskJob, DiskLane};
pub use faults::Named;
pub use interface::{Action, ChannelId, Input, Timer};
pub use links::{Dial, LinkAction, LinkEvent, Token};
pub use node::Node;
pub use program::Turn;
pub use status::Gauges;
pub use walker::{Diverged, Findings, Wait, Walker};

type Engine<K> = ledgerline_core::Engine<K, std::sync::Arc<ledgerline_saves::Spilled>>;
