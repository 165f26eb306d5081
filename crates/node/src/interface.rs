//! What a driver tells a node, and what the node asks of it, apart from tasks and links.

use std::time::Duration;

use ledgerline_core::control::{Order, Report};
use ledgerline_core::{NodeId, SaveId};

use crate::{Conversation, DiskDone, DiskJob, Outcome};

/// The node's number for one use of a connection for saves: a [`Conversation`] of its own, or a peer's session.
pub type ChannelId = u64;

/// Something that has happened. `K` is a kernel.
#[derive(Debug)]
pub enum Input<K> {
    /// The agent has passed on an order.
    Order(Order),
    /// The time of an [`Action::Timer`] has passed.
    Timer(Timer),
    /// An [`Action::Disk`] is done.
    Disk(DiskDone<K>),
    /// An [`Action::Converse`] has ended.
    Conversed(ChannelId, Outcome),
    /// A peer offers a save in this session. Hold the request until [`Action::Admit`].
    Offered(ChannelId, SaveId),
    /// The connection of a [session](crate::Node::open_session) has ended.
    SessionEnded(ChannelId),
    /// A kernel has failed. The node exits with this report.
    KernelFailed(Report),
}

/// Something for the driver to do. Reports must keep their order, and the rest may finish in any.
#[derive(Debug)]
pub enum Action {
    /// Send this to the agent.
    Report(Report),
    /// End the process, once the reports are sent.
    Exit,
    /// Hand this timer back after this long.
    Timer(Duration, Timer),
    /// The program's thread is to ask for its [turn](crate::Node::turn) again.
    WakeWalker,
    /// Run this job, which blocks on the disk.
    Disk(DiskJob),
    /// Carry this conversation to its end. [`Node::route`](crate::Node::route) says where to dial.
    Converse(ChannelId, Conversation),
    /// Answer the offer that this session holds.
    Admit(ChannelId),
    /// Break this channel's connection, if it has one.
    HangUp(ChannelId),
    /// Carry out this [`Order::CheckUp`] on a thread of its own, and send its answer to the agent.
    CheckUp(u64),
}

/// What a node wants to be reminded of. Timers are never cancelled, and one that no longer matters is ignored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Timer {
    /// The link to this peer had its time-out of this number long ago.
    Link(NodeId, u64),
    /// Look at the status.
    Status,
    /// Look for the missing save again.
    Restore,
    /// The copy with this number has paused long enough since its last failure.
    Copy(u64),
    /// The wait for room with this number has lasted long enough.
    Room(u64),
}
