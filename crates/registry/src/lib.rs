//! The cluster's replicated state: its machines and its runs. It never sees a task or a tile.
//!
//! It is stored by field name. A field that is added to any type in it needs `#[serde(default)]`, and nothing more.

pub mod format_2;
pub mod session;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::SystemTime;

use ledgerline_api::options::{RunOptions, Size};
use ledgerline_api::package::Package;
use ledgerline_api::{Line, RunId, Standing};
use ledgerline_blobs::Blob;
use ledgerline_coordinator::{MachineId, Outcome, Record, View};
use ledgerline_core::NodeId;
use ledgerline_core::control::Settings;
use ledgerline_queue::Allotment;
use ledgerline_wire::credentials::Role;
use serde::{Deserialize, Serialize};

use crate::session::Keep;

/// The state that the voters replicate.
#[derive(Default, Serialize, Deserialize)]
pub struct Registry {
    /// Tells this cluster from another that was founded with the same credentials.
    pub cluster: u64,
    /// Counts leaders. A change made for an earlier one is ignored, however late it arrives.
    pub fencing_token: u64,
    /// Every machine that has ever joined.
    pub machines: BTreeMap<MachineId, Enrolled>,
    /// Every run that has not been removed.
    pub runs: BTreeMap<RunId, Run>,
    /// The number of the latest run.
    pub last_run: RunId,
    /// By owner and token. An entry outlives its run, so that a late repeat can't run it again.
    tokens: BTreeMap<(String, String), (RunId, Fingerprint)>,
    /// For each owner, how many runs the cluster had started when it last started one of theirs.
    pub last_served: BTreeMap<String, u64>,
    starts: u64,
    /// Who is shut out.
    pub revoked: Revoked,
}

/// The modelers whose credentials are no longer accepted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revoked(pub BTreeSet<String>);

impl Revoked {
    /// Whether the holder of this role is one of them.
    pub fn includes(&self, role: &Role) -> bool {
        matches!(role, Role::Modeler(name) if self.0.contains(name))
    }
}

/// The hash of what a submission computes.
pub type Fingerprint = [u8; 32];

/// A machine as its agent describes it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Profile {
    /// Unique in the cluster.
    pub name: String,
    /// Where its agent is reached.
    pub address: SocketAddr,
    /// What it offers to runs.
    pub size: Size,
    /// Drawn at random whenever the agent starts.
    pub boot: u64,
    /// Its agent's release. The first release stored none.
    #[serde(default)]
    pub release: Option<String>,
}

/// A machine that has joined the cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Enrolled {
    /// What its agent last said of it.
    pub profile: Profile,
    /// Whether it takes work.
    pub standing: Standing,
}

/// A machine's identity follows from its name, so that it survives the loss of its disk.
pub fn machine_id(name: &str) -> MachineId {
    u64::from_le_bytes(*blake3::hash(name.as_bytes()).as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

/// What a machine needs to know to run a run's nodes.
#[derive(Debug, Serialize, Deserialize)]
pub struct Spec {
    /// The options that the user gave.
    #[serde(rename = "plan")]
    pub options: RunOptions,
    /// The nodes' settings that follow from them.
    pub settings: Settings,
    /// The program and its files.
    pub package: Package,
    /// Proves to a node that a peer belongs to the run, and to an agent that a folder does. So it never changes.
    pub secret: [u8; 32],
}

impl Spec {
    /// What each node takes of a machine.
    pub fn node_size(&self) -> Size {
        Size { cores: self.settings.workers, memory: self.settings.memory }
    }

    /// The same run with another number of nodes, each as large as before.
    pub fn with_nodes(&self, nodes: NodeId) -> Self {
        let options = RunOptions { nodes, fit_to: None, ..self.options.clone() };
        Self {
            settings: options.settings(self.node_size()),
            options,
            package: self.package.clone(),
            secret: self.secret,
        }
    }
}

/// A submitted run.
#[derive(Debug, Serialize, Deserialize)]
pub struct Run {
    /// Who submitted it.
    pub owner: String,
    /// What listings call it.
    pub name: String,
    /// What it runs.
    pub spec: Arc<Spec>,
    /// When it last joined the queue.
    pub submitted: SystemTime,
    /// When it last left the queue.
    pub started: Option<SystemTime>,
    /// How far it has got.
    pub stage: Stage,
    /// What has happened to it, and what it has printed.
    pub log: Log,
    /// Its coordinator's last record, from when it failed or was cancelled until it starts again.
    #[serde(default)]
    pub kept: Option<Box<Record>>,
    /// What its nodes have exported while it went on. Its saves don't hold that.
    #[serde(default)]
    pub early_parts: BTreeSet<Blob>,
    /// Those of them that have come since its record last named another save. That save has none of their tasks.
    #[serde(default)]
    pub unsaved_parts: BTreeSet<Blob>,
}

/// How far a run has got.
#[derive(Debug, Serialize, Deserialize)]
pub enum Stage {
    /// It waits for room.
    Queued,
    /// It is under way on these machines, with its coordinator's latest record.
    Started(Allotment, Option<Box<Record>>),
    /// It is complete, failed or cancelled.
    Ended(Box<Ending>),
}

/// How a run ended.
#[derive(Debug, Serialize, Deserialize)]
pub struct Ending {
    /// When.
    pub at: SystemTime,
    /// With what result.
    pub outcome: Outcome,
    /// The last view, without its nodes.
    pub view: View,
    /// Each node's part of the results, if the run is complete.
    pub parts: Vec<Blob>,
    /// Whether its saves and files are kept, so that it can go on. The first release kept none.
    #[serde(default)]
    pub resumable: bool,
    /// What is in each part, to say what has gone if it is lost.
    #[serde(default)]
    pub contents: Vec<Contents>,
}

/// The tiles and notes in one part of a run's results.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Contents {
    /// How many.
    pub tiles: usize,
    /// The names of the first of them.
    pub names: Vec<String>,
    /// What the program has reported as `notes`.
    #[serde(default)]
    pub notes: Vec<String>,
}

impl Contents {
    /// The most that the registry keeps of one run's names.
    pub const BYTES: usize = 64 << 10;
    /// The same for its notes.
    pub const NOTE_BYTES: usize = 16 << 10;
}

impl Ending {
    /// An ending at this moment.
    pub fn new(outcome: Outcome, view: View, parts: Vec<Blob>) -> Self {
        let view =
            View { nodes: Vec::new(), machines: Vec::new(), ..ledgerline_host::drive::last_view(view, &outcome) };
        Self {
            at: SystemTime::now(),
            resumable: outcome != Outcome::Complete,
            outcome,
            view,
            parts,
            contents: Vec::new(),
        }
    }
}

impl Run {
    /// Whether it has left the queue, and has not ended.
    pub fn is_under_way(&self) -> bool {
        matches!(self.stage, Stage::Started(..))
    }

    /// How it ended, if it has.
    pub fn ending(&self) -> Option<&Ending> {
        match &self.stage {
            Stage::Ended(ending) => Some(ending),
            _ => None,
        }
    }

    /// Its coordinator's latest record, if it has one.
    pub fn record(&self) -> Option<&Record> {
        match &self.stage {
            Stage::Started(_, record) => record.as_deref(),
            _ => self.kept.as_deref(),
        }
    }

    /// How many machines are to hold each of its files.
    pub fn copies(&self) -> usize {
        self.spec.options.copies.into()
    }

    /// What a machine is to do with the run while no coordinator drives it.
    pub fn closing(&self) -> Keep {
        if self.ending().is_none_or(|ending| ending.resumable) { Keep::Saves } else { Keep::Logs }
    }

    /// The files that the cluster must keep for it.
    pub fn needs(&self) -> Vec<Blob> {
        let last = self.ending().filter(|ending| !ending.resumable);
        let others = last.map_or_else(|| self.spec.package.shipped().collect(), |ending| ending.parts.clone());
        others.into_iter().chain(self.early_parts.iter().copied()).collect()
    }
}

/// The newest lines of a log, within a bound on their size.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Log {
    /// How many older lines are gone.
    pub dropped: u64,
    /// Oldest first.
    pub lines: VecDeque<Line>,
    bytes: usize,
}

impl Log {
    /// The bound.
    pub const BYTES: usize = 256 << 10;

    /// Adds a line, and drops the oldest that no longer fit.
    pub fn push(&mut self, line: Line) {
        let size = |line: &Line| line.text.len() + size_of::<[u64; 4]>();
        self.bytes += size(&line);
        self.lines.push_back(line);
        while self.bytes > Self::BYTES && self.lines.len() > 1 {
            self.bytes -= self.lines.pop_front().as_ref().map_or(0, size);
            self.dropped += 1;
        }
    }

    /// Keeps what has happened, and about `bytes` of the newest output.
    pub fn thinned(mut self, mut bytes: usize) -> Self {
        let mut kept = VecDeque::new();
        while let Some(mut line) = self.lines.pop_back() {
            if line.printed && bytes == 0 {
                continue;
            } else if line.printed {
                bytes = bytes.saturating_sub(line.text.len() + size_of::<Line>());
                if bytes == 0 {
                    line.text = "[output is left out here, since the registry's disks are full]".into();
                }
            }
            kept.push_front(line);
        }
        let mut log = Self { dropped: self.dropped, ..Self::default() };
        kept.into_iter().for_each(|line| log.push(line));
        log
    }
}

/// An entry of the Raft log.
#[derive(Serialize, Deserialize)]
pub enum Change {
    /// Answers a new fencing token. The first one also gives the cluster this random identity.
    Lead(u64),
    /// A change by the leader that has this fencing token.
    In(u64, Edit),
}

/// A leader's change to the registry.
#[derive(Serialize, Deserialize)]
pub enum Edit {
    /// Adds a machine, or updates its profile.
    Enrol(Profile),
    /// Changes a machine's standing, unless it has left.
    Stand(MachineId, Standing),
    /// Queues the run, unless its owner has used the token before.
    Submit(String, Fingerprint, Box<Run>),
    /// Gives a run other nodes and settings, unless it is under way.
    Refit(RunId, Box<(RunOptions, Settings)>),
    /// Starts queued runs on these machines, at this time.
    Start(Vec<(RunId, Allotment)>, SystemTime),
    /// Stores the latest record of a run's coordinator.
    Record(RunId, Box<Record>),
    /// Adds lines to a run's log.
    Log(RunId, Log),
    /// Ends a run with the last lines of its log, unless it has ended already.
    End(RunId, Box<Ending>, Log),
    /// Puts a failed or cancelled run back in the queue, with this many nodes and a line for its log.
    Resume(RunId, NodeId, Line),
    /// Forgets a run that has ended.
    Remove(RunId),
    /// Whether this modeler is shut out.
    Revoke(String, bool),
    /// Stores the latest record of the coordinator that repairs a stopped run's save.
    Repair(RunId, Box<Record>),
    /// Gives no new run a number up to this one, which a machine has seen in use.
    SkipTo(RunId),
    /// Adds an early part, which has its copies, to a run that is not complete.
    EarlyPart(RunId, Blob),
    /// Forgets lost early parts, whose tasks have run again.
    Redone(RunId, BTreeSet<Blob>),
}

impl Registry {
    /// The run that this owner has submitted under this token.
    pub fn submitted(&self, owner: &str, token: &str) -> Option<(RunId, Fingerprint)> {
        self.tokens.get(&(owner.into(), token.into())).copied()
    }

    /// The machines that have not left.
    pub fn members(&self) -> impl Iterator<Item = (MachineId, &Enrolled)> {
        self.machines.iter().filter(|(_, machine)| machine.standing != Standing::Left).map(|(&id, it)| (id, it))
    }

    /// Whether this machine takes work.
    pub fn is_active(&self, machine: MachineId) -> bool {
        self.machines.get(&machine).is_some_and(|machine| machine.standing == Standing::Active)
    }

    /// `None` means that the edit came too late to apply, which is no error.
    fn edit(&mut self, edit: Edit) -> Option<()> {
        match edit {
            Edit::Enrol(profile) => {
                let id = machine_id(&profile.name);
                let standing = self.machines.get(&id).map(|old| old.standing).filter(|&old| old != Standing::Left);
                self.machines.insert(id, Enrolled { profile, standing: standing.unwrap_or(Standing::Active) });
            }
            Edit::Stand(id, standing) => {
                self.machines.get_mut(&id).filter(|machine| machine.standing != Standing::Left)?.standing = standing;
            }
            Edit::Submit(token, fingerprint, run) if self.submitted(&run.owner, &token).is_none() => {
                self.last_run += 1;
                self.tokens.insert((run.owner.clone(), token), (self.last_run, fingerprint));
                self.runs.insert(self.last_run, *run);
            }
            Edit::Submit(..) => {}
            Edit::Refit(id, fitted) => {
                let run = self.runs.get_mut(&id).filter(|run| !run.is_under_way())?;
                let ((options, settings), Spec { package, secret, .. }) = (*fitted, &*run.spec);
                run.spec = Arc::new(Spec { options, settings, package: package.clone(), secret: *secret });
            }
            Edit::Start(runs, at) => {
                for (id, allotment) in runs {
                    if let Some(run) = self.runs.get_mut(&id).filter(|run| matches!(run.stage, Stage::Queued)) {
                        (run.stage, run.started) = (Stage::Started(allotment, run.kept.take()), Some(at));
                        self.starts += 1;
                        self.last_served.insert(run.owner.clone(), self.starts);
                    }
                }
            }
            Edit::Record(id, new) => {
                let run = self.runs.get_mut(&id)?;
                if let Stage::Started(_, record) = &mut run.stage {
                    if record.as_deref().and_then(Record::save) != new.save() {
                        run.unsaved_parts.clear();
                    }
                    *record = Some(new);
                }
            }
            Edit::Repair(id, new) => **self.runs.get_mut(&id)?.kept.as_mut()? = new.resumed(),
            Edit::Log(id, more) => self.append(id, more)?,
            Edit::End(id, ending, more) => {
                self.append(id, more)?;
                let (run, resumable) = (self.runs.get_mut(&id)?, ending.resumable);
                if let Stage::Started(_, record) = std::mem::replace(&mut run.stage, Stage::Ended(ending)) {
                    run.kept = record.filter(|_| resumable);
                }
            }
            Edit::Resume(id, nodes, line) => {
                let run = self.runs.get_mut(&id).filter(|run| run.ending().is_some_and(|ending| ending.resumable))?;
                (run.stage, run.submitted, run.started) = (Stage::Queued, line.at, None);
                run.kept = run.kept.take().map(|record| record.resumed().into());
                if nodes != run.spec.options.nodes {
                    run.spec = run.spec.with_nodes(nodes).into();
                }
                run.log.push(line);
            }
            Edit::Remove(id) => {
                self.runs.get(&id)?.ending()?;
                self.runs.remove(&id);
            }
            Edit::EarlyPart(id, part) => {
                let run = self.runs.get_mut(&id).filter(|run| run.closing() == Keep::Saves)?;
                run.unsaved_parts.extend(run.early_parts.insert(part).then_some(part));
            }
            Edit::Redone(id, parts) => {
                let run = self.runs.get_mut(&id)?;
                parts
                    .iter()
                    .filter(|part| run.unsaved_parts.remove(part))
                    .for_each(|it| _ = run.early_parts.remove(it));
            }
            Edit::SkipTo(id) => self.last_run = self.last_run.max(id),
            Edit::Revoke(name, true) => _ = self.revoked.0.insert(name),
            Edit::Revoke(name, false) => _ = self.revoked.0.remove(&name),
        }
        Some(())
    }

    fn append(&mut self, id: RunId, more: Log) -> Option<()> {
        let log = &mut self.runs.get_mut(&id).filter(|run| run.ending().is_none())?.log;
        if more.dropped > 0 {
            *log = Log { dropped: log.dropped + log.lines.len() as u64 + more.dropped, ..Log::default() };
        }
        more.lines.into_iter().for_each(|line| log.push(line));
        Some(())
    }
}

impl ledgerline_raft::Machine for Registry {
    type Command = Change;
    /// The fencing token after the change, which tells a leader whether its edit counted.
    type Reply = u64;
    type OldState = format_2::Registry;
    type OldCommand = format_2::Change;

    fn apply(&mut self, change: Change) -> u64 {
        match change {
            Change::Lead(cluster) => {
                if self.fencing_token == 0 {
                    self.cluster = cluster;
                }
                self.fencing_token += 1;
            }
            Change::In(fencing_token, edit) if fencing_token == self.fencing_token => drop(self.edit(edit)),
            Change::In(..) => {}
        }
        self.fencing_token
    }

    /// A run holds its variables' values and its nodes' secret.
    fn erases(change: &Change) -> bool {
        matches!(change, Change::In(_, Edit::Remove(_)))
    }
}
