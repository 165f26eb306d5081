//! What a client asks the registry's leader, and what it answers. Every request is safe to repeat.

mod cgroup;
pub mod client;
pub mod delivery;
pub mod holders;
pub mod limits;
pub mod options;
pub mod package;
pub mod packing;
pub mod sizing;
pub mod store;
mod views;
pub mod witness;

use std::net::SocketAddr;

use ledgerline_blobs::Blob;
use ledgerline_core::{NodeId, TileId};
use ledgerline_wire::confirmation::Confirmation;
use serde::{Deserialize, Serialize};

use crate::options::{Priority, RunOptions};
use crate::package::Package;
pub use crate::views::{ClusterView, Line, Load, MachineView, RunView, Standing, ZoneView, unix_seconds};

/// A run's number, from 1. Numbers are never reused.
pub type RunId = u64;

/// How often a client repeats [`Request::Locate`] for the files that it is sending, so that the first ones are kept.
pub const STILL_SENDING_EVERY: std::time::Duration = std::time::Duration::from_secs(10);
/// The largest request. It has room for [the most files](package::MAX_FILES), with long paths.
pub const REQUEST_BYTES: usize = 32 << 20;
/// The largest reply.
pub const REPLY_BYTES: usize = 1 << 30;
/// The most tiles in a [`Request::Names`].
pub const NAMES_AT_ONCE: usize = 32;

/// A client's request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Answered by [`Reply::Leading`] from the leader, and by [`Reply::Elsewhere`] from any other agent.
    Leader,
    /// Answered by [`Reply::Cluster`].
    Cluster,
    /// Where these files are, or should be put. Answered by [`Reply::Located`], in the same order.
    Locate(Vec<Blob>),
    /// Answered by [`Reply::Submitted`] once it would survive the loss of a machine, or by [`Reply::Lacking`].
    Submit(Box<Submission>),
    /// Answered by [`Reply::Runs`], whose views leave out their nodes and missing tiles.
    Runs,
    /// Answered by [`Reply::Run`].
    Run(RunId),
    /// Like `Run`, but the answer is held back for up to a second while the run neither ends nor is delivered.
    Wait(RunId),
    /// The run's log from this line on, counting from 0. Answered by [`Reply::Log`].
    Log(RunId, u64),
    /// The end of what one node has printed. Answered by [`Reply::NodeLog`].
    NodeLog(RunId, NodeId),
    /// Answered by [`Reply::Results`], if the run is complete or delivered, or by [`Reply::Run`] if its results are lost.
    Results(RunId),
    /// Answered by [`Reply::EarlyParts`], whatever the run's state.
    EarlyParts(RunId),
    /// Stops a run. For its owner or an admin. Answered by [`Reply::Run`], as the run may have ended otherwise.
    Cancel(RunId),
    /// Puts a failed or cancelled run back in the queue, to go on from its last save, perhaps with another number of
    /// nodes. For its owner or an admin. Answered by [`Reply::Run`], also if it is queued or under way already.
    /// The undeclared files at these paths may have changed.
    Resume(RunId, Option<NodeId>, Vec<String>),
    /// Has the cluster take back a run's inputs that it has lost, from the machines that the client has put them on. For
    /// its owner or an admin. Answered by [`Reply::Done`], or by [`Reply::Lost`].
    Restock(RunId, Vec<SocketAddr>),
    /// Removes a run that has ended, with its results, saves and logs. For its owner or an admin. Answered by
    /// [`Reply::Done`], also if it is removed already. It waits for the run's last upload, and is refused without that.
    Remove(RunId),
    /// Moves this incarnation of a node to another machine. For its owner or an admin. Answered by [`Reply::Done`].
    Move(RunId, NodeId, ledgerline_core::Incarnation),
    /// Sets the standing of the machine of this name. For an admin. Answered by [`Reply::Done`].
    Stand(String, Standing),
    /// The names of some tiles of a run under way, each given with its owner. Answered by [`Reply::Names`].
    Names(RunId, Vec<(NodeId, TileId)>),
    /// Sets whether the modeler of this name is shut out. For an admin. Answered by [`Reply::Done`].
    Revoke(String, bool),
    /// Sets whether the modeler of this name may use [`Priority::High`]. For an admin. Answered by [`Reply::Done`].
    AllowHigh(String, bool),
    /// Like `Remove`, whatever the run's store lacks.
    Discard(RunId),
    /// Shows what was last confirmed to this client, and asks for [`Reply::Confirmed`] on this link. Answered by
    /// [`Reply::Done`] or [`Reply::GoneBack`].
    Witness(Option<Confirmation>),
    /// Removes the runs of this number that the registry has lost. For an admin. Answered by [`Reply::Done`].
    RemoveLost(RunId),
    /// Has an agent make a new cluster, unless it knows of one. For an admin. Answered by [`Reply::Done`], or by
    /// [`Reply::Elsewhere`] if the agent may not vote.
    Found,
    /// The end of the timeline of a run with `--trace` that is not complete. Answered by [`Reply::Timeline`].
    Timeline(RunId),
    /// Sets or lifts a quota, or the age of results. For an admin. Answered by [`Reply::Done`].
    Limit(limits::Limit),
}

/// An agent's reply.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    /// This agent doesn't lead. One of these may. If its own vote waits for something, it says what.
    Elsewhere(Vec<SocketAddr>, Option<String>),
    /// This agent leads. If it is lost, one of these others will.
    Leading(Vec<SocketAddr>),
    /// Not now, for this reason. Ask again.
    Later(String),
    /// The answer is being worked on, and follows.
    Pending,
    /// No, for this reason. Asking again won't help.
    Refused(String),
    /// It is done.
    Done,
    /// The machines and the registry.
    Cluster(Box<ClusterView>),
    /// For each file asked about.
    Located(Vec<Location>),
    /// The run's number.
    Submitted(RunId),
    /// No machine has these files whole. Put them on one, and submit again.
    Lacking(Vec<Blob>),
    /// No machine that is up has these files of this package. Put them on one, and ask again.
    Lost(Box<Package>, Vec<Blob>),
    /// All runs that have not been removed, oldest first.
    Runs(Vec<RunView>),
    /// One run.
    Run(Box<RunView>),
    /// Lines of a run's log.
    Log {
        /// The number of the first line. It is above the one asked for if older lines have been dropped.
        first: u64,
        /// The lines.
        lines: Vec<Line>,
        /// Whether no more will follow.
        ended: bool,
    },
    /// For each machine that has run the node: its name, and the end of the node's output there.
    NodeLog(Vec<(String, String)>),
    /// The run, and for each node its part of the results with the machines that hold it now.
    Results(Box<RunView>, Vec<(Blob, Vec<SocketAddr>)>),
    /// What a run's nodes have exported while it went on, each part with the machines that hold it now.
    EarlyParts(Vec<(Blob, Vec<SocketAddr>)>),
    /// The names of the tiles whose owners have answered. A long one is cut short.
    Names(Vec<(TileId, String)>),
    /// The registry has confirmed this much. The answer follows.
    Confirmed(Confirmation),
    /// The registry lacks work that it once confirmed to this client.
    GoneBack {
        /// Whether it has confirmed other work since. If not, it stops.
        goes_on: bool,
    },
    /// The text of a `trace.json`.
    Timeline(String),
}

/// Where a file is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Location {
    /// Whether a machine is believed to hold it, so that there is no need to put it.
    pub held: bool,
    /// Some machines that are up and hold it.
    pub holders: Vec<SocketAddr>,
    /// Whether no machine holds it, not even one that is down.
    pub gone: bool,
    /// The machines to put it on, best first. One is enough: the cluster makes the other copies.
    pub put_on: Vec<SocketAddr>,
}

/// A request to queue a run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Submission {
    /// Drawn at random by the client, or chosen by the user. One owner's submissions with one token are one run.
    pub token: String,
    /// What to call it in lists.
    pub name: String,
    /// Which runs it goes before.
    pub priority: Priority,
    /// How to run it.
    pub options: RunOptions,
    /// What to run.
    pub package: Package,
    /// Where to keep its work outside the cluster, if anywhere.
    pub store: Option<store::Storing>,
    /// The machines that the client has put files on.
    pub sources: Vec<SocketAddr>,
}

/// The BLAKE3 hash of a value's bytes on the wire. Saves, tokens and stores are known by such hashes, so this must not change.
pub fn hash_value(value: &impl Serialize) -> [u8; 32] {
    blake3::hash(&postcard::to_stdvec(value).expect("these types always serialise")).into()
}
