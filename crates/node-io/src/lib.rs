//! A real node's process: the threads, sockets and files around one [`ledgerline_node::Node`], which decides.
//!
//! The program's own thread walks ([`Program`]), and runs the kernels that must run when they are called. Workers run
//! the other kernels. One thread waits on the sockets for tiles, and one on the agent and the timers. Threads for the
//! disk and for saves start when there is work for them. They all work on the node under one lock, and whoever has
//! changed it does what has become due, so a task or a message seldom passes between threads.
//!
//! Locks are taken in this order: the sockets, the walk's findings, the state.

mod codec;
mod control;
mod courier;
pub mod crash;
mod crowding;
mod disk;
mod floats;
pub mod kernel;
mod last_thread;
mod lockstep;
mod loss;
mod notice;
mod pace;
mod packing;
mod pieces;
pub mod printing;
mod process;
mod program;
mod pump;
mod saves;
mod sharing;
mod sockets;
mod spare;
mod start;
mod team;
mod trace;
mod wakefulness;
mod window;
mod worker;

pub use courier::Courier;
pub use ledgerline_node::Gauges;
pub use lockstep::{Advance, Recurring, in_lockstep};
pub use notice::OwnChild;
pub use pieces::{can_get_help, in_pieces, side_by_side};
pub use program::{Program, VariableLog, WaitWrapper};
pub use spare::{SpareWork, call_idle_workers, stand_by};
pub use start::{join, start};
pub use team::Team;
