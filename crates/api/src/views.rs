//! Runs, machines and the cluster as people see them.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::{Duration, SystemTime};

use ledgerline_coordinator::{Ailment, Outcome, View};
use ledgerline_core::NodeId;
use ledgerline_core::protocol::Protocol;
use ledgerline_results::Provenance;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::RunId;
use crate::limits::{Footprint, Limits};
use crate::options::{Priority, Size};
use crate::store::StoreView;

/// A run as people see it. The times are by the leader's clock, and are only for show.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunView {
    /// Its number.
    pub id: RunId,
    /// Its name.
    pub name: String,
    /// Who submitted it.
    pub owner: String,
    /// Which runs it goes before.
    pub priority: Priority,
    /// How many nodes it has.
    pub nodes: NodeId,
    /// What each of them takes.
    pub node_size: Size,
    /// When it was confirmed, or last resumed.
    pub submitted: SystemTime,
    /// When it first left the queue. A run that gives way or changes size is back there for a while.
    pub started: Option<SystemTime>,
    /// When it ended.
    pub ended: Option<SystemTime>,
    /// Why it is in the queue.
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
    /// Whether machines that are down may have all of those results.
    pub results_may_return: bool,
    /// A message that names its input files that are out of reach, if there are any.
    pub inputs_lost: Option<String>,
    /// What the program of a complete run has reported as `notes`. A list of runs leaves these out.
    pub notes: Vec<String>,
    /// Its store outside the cluster, if it has one.
    pub store: Option<StoreView>,
    /// What it takes of all machines, with its files' copies.
    pub footprint: Footprint,
    /// For how much longer it is kept, if it is complete and the admin has set an age.
    pub kept_for: Option<Duration>,
    /// Where it stands, or last stood.
    pub view: View,
}

impl RunView {
    /// Whether it is out of the queue, and has not ended.
    pub fn is_under_way(&self) -> bool {
        self.started.is_some() && self.waiting.is_none() && self.ended.is_none()
    }

    /// `queued`, `cancelled`, `lost`, or one of the states that `status` gives.
    pub fn state(&self) -> String {
        match &self.outcome {
            _ if self.results_lost => "lost".into(),
            Some(Outcome::Cancelled) => "cancelled".into(),
            None if !self.is_under_way() => "queued".into(),
            _ => format!("{:?}", self.view.state).to_lowercase(),
        }
    }

    /// What has failed in a run that is complete all the same, such as a member of an ensemble.
    pub fn failed_part(&self) -> Option<&str> {
        self.view.error.as_deref().filter(|_| self.outcome == Some(Outcome::Complete))
    }

    /// What `wait` exits with, once it has ended.
    pub fn exit_code(&self) -> Option<u8> {
        self.outcome.as_ref().map(|outcome| outcome.exit_code().max(self.failed_part().is_some().into()))
    }

    /// The object that `status --json` prints, with the fields that a queued run adds.
    pub fn to_json(&self) -> Value {
        let (mut object, store) = (json!(self.view), self.store.as_ref());
        let fields = [
            ("run", json!(self.id)),
            ("name", json!(self.name)),
            ("owner", json!(self.owner)),
            ("priority", json!(self.priority)),
            ("state", json!(self.state())),
            ("node_count", json!(self.nodes)),
            ("waiting", json!(self.waiting)),
            ("early_parts", json!(self.early_parts)),
            ("inputs_lost", json!(self.inputs_lost)),
            ("notes", json!(self.notes)),
            ("store", json!(store.map(|store| &store.place))),
            ("tasks_stored", json!(store.map_or(0, |store| store.tasks))),
            ("results_stored", json!(store.is_some_and(|store| store.has_results))),
            ("store_error", json!(store.and_then(|store| store.error.as_ref()))),
            ("store_delete_error", json!(store.and_then(|store| store.undeleted.as_ref()))),
            ("disk_bytes", json!(self.footprint.disk)),
            ("memory_bytes", json!(self.footprint.memory)),
            ("kept_for_seconds", json!(self.kept_for.map(|time| time.as_secs_f64()))),
            ("resumable", json!(self.resumable)),
            ("submitted", json!(unix_seconds(self.submitted))),
            ("started", json!(self.started.map(unix_seconds))),
            ("ended", json!(self.ended.map(unix_seconds))),
            ("fraction", json!(self.view.fraction())),
            ("seconds_left", json!(self.view.seconds_left())),
            ("exit_code", json!(self.exit_code())),
        ];
        for (key, value) in fields {
            object[key] = value;
        }
        object
    }

    /// Its `report.json`, once it has ended. The total time runs from its submission to its end, but not while it was stopped.
    pub fn report(&self) -> Option<ledgerline_results::Report> {
        let mut report = ledgerline_host::drive::report(&self.view, self.nodes.into(), self.outcome.as_ref()?);
        report.total_seconds += self.ended?.duration_since(self.submitted).unwrap_or_default().as_secs_f64();
        report.error = report.error.or_else(|| self.failed_part().map(str::to_owned));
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
    /// Whether it was printed by work that may have used a damaged input, and has not come again since that was undone.
    #[serde(default)]
    pub withdrawn: bool,
}

impl Line {
    /// One that says what has happened to a run just now.
    pub fn event(text: String) -> Self {
        Self { at: SystemTime::now(), printed: false, text, withdrawn: false }
    }

    /// Its text for people, which says if it is withdrawn.
    pub fn marked_text(&self) -> String {
        [if self.withdrawn { "[withdrawn] " } else { "" }, &self.text].concat()
    }

    /// How the event of a run's failure begins.
    pub const FAILURE: &str = "the run has failed";
}

/// What is wanted of a machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Standing {
    /// It takes work.
    Active,
    /// Its nodes, files and vote go to other machines. It stays a member.
    Draining,
    /// It is draining, and leaves once it is empty. One that was lost when it was told to leave is not waited for.
    Leaving,
    /// It has left. Its agent stops, and joins afresh if it is started again.
    Left,
}

/// The cluster as people see it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterView {
    /// The machines that have not left, by name.
    pub machines: Vec<MachineView>,
    /// The protocol that it is on. It moves to a newer one once all machines speak that.
    pub protocol: Protocol,
    /// How many programs, inputs, and parts of saves and results are not known to have as many copies as the active
    /// machines could give them, or have fewer than two.
    pub short_of_copies: u64,
    /// The zones that machines name.
    pub zones: Vec<ZoneView>,
    /// Whether there are such zones, and the loss of any one would take nothing and leave the registry its majority.
    pub any_zone_may_go: bool,
    /// The modelers who are shut out.
    pub revoked: Vec<String>,
    /// The modelers who may use the high priority.
    pub high_priority: Vec<String>,
    /// The bytes that each user's results, inputs and saves take, with their copies.
    pub held: BTreeMap<String, u64>,
    /// What the admin has set.
    pub limits: Limits,
    /// How many leaders the registry has had.
    #[serde(rename = "reign")]
    pub leaders: u64,
    /// What this leader has handled.
    pub load: Load,
}

/// A zone as people see it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ZoneView {
    /// Its name.
    pub name: String,
    /// How many machines name it.
    pub machines: u32,
    /// The first thing that its loss would take or stop, if any.
    pub needed_for: Option<String>,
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
    /// The newest protocol that this release speaks, unless it is from before 0.7.
    pub newest_protocol: Option<Protocol>,
    /// The zone that it names.
    pub zone: Option<String>,
    /// Whether it may be reclaimed, and so gets no vote.
    pub no_vote: bool,
    /// Whether its agent has been told to stop, and is handing its work on.
    pub on_notice: bool,
    /// What is wrong with it, if it has been found sick. It then gets work last.
    #[serde(default)]
    pub sick: Option<Ailment>,
    /// What is wanted of it.
    pub standing: Standing,
    /// Whether its agent is connected to the leader.
    pub up: bool,
    /// Whether the leader has yet to hear from it or give it up, so that it is neither up nor down.
    pub awaited: bool,
    /// Whether it has a vote in the registry.
    pub voter: bool,
    /// Whether it leads the registry.
    pub leader: bool,
    /// Whether no run, file or vote depends on it.
    pub empty: bool,
    /// What depends on it, if it is draining or leaving.
    pub needed_for: Option<String>,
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
