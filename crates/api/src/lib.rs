//! What a client asks the registry's leader, and what it answers. Every request is safe to repeat.

pub mod client;
pub mod options;
pub mod package;
pub mod sizing;

use std::net::SocketAddr;
use std::time::SystemTime;

use ledgerline_blobs::Blob;
use ledgerline_coordinator::{Outcome, View};
use ledgerline_core::{NodeId, TileId};
use ledgerline_results::Provenance;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::options::{RunOptions, Size};
use crate::package::Package;

/// A run's number, from 1. Numbers are never reused.
pub type RunId = u64;

/// The largest request.
pub const REQUEST_BYTES: usize = 4 << 20;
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
    Resume(RunId, Option<NodeId>),
    /// Removes a run that has ended, with its results, saves and logs. For its owner or an admin. Answered by
    /// [`Reply::Done`], also if it is removed already.
    Remove(RunId),
    /// Moves this incarnation of a node to another machine. For its owner or an admin. Answered by [`Reply::Done`].
    Move(RunId, NodeId, ledgerline_core::Incarnation),
    /// Sets the standing of the machine of this name. For an admin. Answered by [`Reply::Done`].
    Stand(String, Standing),
    /// The names of some tiles of a run under way, each given with its owner. Answered by [`Reply::Names`].
    Names(RunId, Vec<(NodeId, TileId)>),
    /// Sets whether the modeler of this name is shut out. For an admin. Answered by [`Reply::Done`].
    Revoke(String, bool),
}

/// An agent's reply.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    /// This agent doesn't lead. One of these may.
    Elsewhere(Vec<SocketAddr>),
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
}

/// Where a file is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Location {
    /// Whether a machine is believed to hold it, so that there is no need to put it.
    pub held: bool,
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
    /// How to run it.
    pub options: RunOptions,
    /// What to run.
    pub package: Package,
    /// The machines that the client has put files on.
    pub sources: Vec<SocketAddr>,
}

/// A run as people see it. The times are by the leader's clock, and are only for show.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunView {
    /// Its number.
    pub id: RunId,
    /// Its name.
    pub name: String,
    /// Who submitted it.
    pub owner: String,
    /// How many nodes it has.
    pub nodes: NodeId,
    /// What each of them takes.
    pub node_size: Size,
    /// When it was confirmed, or last resumed.
    pub submitted: SystemTime,
    /// When it left the queue.
    pub started: Option<SystemTime>,
    /// When it ended.
    pub ended: Option<SystemTime>,
    /// Why it is still in the queue.
    pub waiting: Option<String>,
    /// How it ended.
    pub outcome: Option<Outcome>,
    /// Whether it has failed or been cancelled, and can be resumed.
    pub resumable: bool,
    /// What it was made from. A list of runs leaves this out.
    pub provenance: Option<Box<Provenance>>,
    /// Whether all its nodes' parts can be read, while it waits for their copies. It may yet fail, or make them again.
    pub is_delivered: bool,
    /// How many early parts of its results are safe.
    pub early_parts: usize,
    /// Whether it was complete, and no machine that is up has some of its results. Its outcome is then a failure.
    pub results_lost: bool,
    /// A message that names its input files that are out of reach, if there are any.
    pub inputs_lost: Option<String>,
    /// What the program of a complete run has reported as `notes`. A list of runs leaves these out.
    pub notes: Vec<String>,
    /// Where it stands, or last stood.
    pub view: View,
}

impl RunView {
    /// `queued`, `cancelled`, `lost`, or one of the states that `status` gives.
    pub fn state(&self) -> String {
        match (&self.outcome, self.started) {
            _ if self.results_lost => "lost".into(),
            (Some(Outcome::Cancelled), _) => "cancelled".into(),
            (None, None) => "queued".into(),
            _ => format!("{:?}", self.view.state).to_lowercase(),
        }
    }

    /// The object that `status --json` prints, with the fields that a queued run adds.
    pub fn to_json(&self) -> Value {
        let mut object = json!(self.view);
        let fields = [
            ("run", json!(self.id)),
            ("name", json!(self.name)),
            ("owner", json!(self.owner)),
            ("state", json!(self.state())),
            ("node_count", json!(self.nodes)),
            ("waiting", json!(self.waiting)),
            ("early_parts", json!(self.early_parts)),
            ("inputs_lost", json!(self.inputs_lost)),
            ("notes", json!(self.notes)),
            ("resumable", json!(self.resumable)),
            ("submitted", json!(unix_seconds(self.submitted))),
            ("started", json!(self.started.map(unix_seconds))),
            ("ended", json!(self.ended.map(unix_seconds))),
            ("fraction", json!(self.view.fraction())),
            ("seconds_left", json!(self.view.seconds_left())),
            ("exit_code", json!(self.outcome.as_ref().map(|outcome| outcome.exit_code()))),
        ];
        for (key, value) in fields {
            object[key] = value;
        }
        object
    }

    /// Its `report.json`, once it has ended. The total time runs from its submission to its end.
    pub fn report(&self) -> Option<ledgerline_results::Report> {
        let mut report = ledgerline_host::drive::report(&self.view, self.nodes.into(), self.outcome.as_ref()?);
        report.total_seconds = self.ended?.duration_since(self.submitted).unwrap_or_default().as_secs_f64();
        report.extra.extend((!self.notes.is_empty()).then(|| ("notes".into(), json!(self.notes))));
        Some(report)
    }
}

/// A time as it is written in JSON.
pub fn unix_seconds(time: SystemTime) -> f64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs_f64()
}

/// A line of a run's log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Line {
    /// When the leader heard it.
    pub at: SystemTime,
    /// Whether the program printed it. Otherwise it says what happened to the run.
    pub printed: bool,
    /// The text, without a line end.
    pub text: String,
}

/// What is wanted of a machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Standing {
    /// It takes work.
    Active,
    /// Its nodes, files and vote go to other machines. It stays a member.
    Draining,
    /// It is draining, and leaves once it is empty or silent.
    Leaving,
    /// It has left. Its agent stops, and joins afresh if it is started again.
    Left,
}

/// The cluster as people see it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterView {
    /// The machines that have not left, by name.
    pub machines: Vec<MachineView>,
    /// How many programs, inputs, and parts of saves and results have fewer copies than the machines that are up and
    /// active could give them, or fewer than two.
    pub short_of_copies: u64,
    /// The modelers who are shut out.
    pub revoked: Vec<String>,
    /// How many leaders the registry has had.
    #[serde(rename = "reign")]
    pub leaders: u64,
    /// What this leader has handled.
    pub load: Load,
}

/// A machine as people see it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MachineView {
    /// Its name.
    pub name: String,
    /// Its agent's address.
    pub address: SocketAddr,
    /// The release with which its agent last joined.
    pub release: String,
    /// What is wanted of it.
    pub standing: Standing,
    /// Whether its agent is connected to the leader.
    pub up: bool,
    /// Whether it has a vote in the registry.
    pub voter: bool,
    /// Whether it leads the registry.
    pub leader: bool,
    /// Whether no run, file or vote depends on it.
    pub empty: bool,
    /// What it offers.
    pub size: Size,
    /// What runs have taken of that.
    pub used: Size,
    /// Roughly how many bytes its disk has free, once it has said.
    pub disk_free: Option<u64>,
    /// How long it may stay silent before its nodes restart elsewhere.
    pub silence_seconds: f64,
}

/// The registry's load since this leader took over.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Load {
    /// How long ago that was.
    pub seconds: f64,
    /// Changes committed.
    pub commits: u64,
    /// Their size.
    pub commit_bytes: u64,
    /// Batches of messages from agents, heartbeats included.
    pub frames_in: u64,
    /// The messages in them.
    pub messages_in: u64,
    /// Messages to agents.
    pub messages_out: u64,
    /// Clients' requests.
    pub requests: u64,
}
