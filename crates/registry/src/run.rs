//! One run, from its submission to its end.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::SystemTime;

use ledgerline_api::options::{Priority, RunOptions, Size};
use ledgerline_api::package::Package;
use ledgerline_blobs::Blob;
use ledgerline_coordinator::{Outcome, Record, View};
use ledgerline_core::Edition;
use ledgerline_core::NodeId;
use ledgerline_core::control::Settings;
use ledgerline_queue::Allotment;
use serde::{Deserialize, Serialize};

use crate::Log;
use crate::session::Keep;
use crate::store::RunStore;

/// What a machine needs to know to run a run's nodes.
#[derive(Clone, Debug, Serialize, Deserialize)]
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
        self.options.node_size(&self.settings)
    }

    /// What a machine notes down to say that this early part is this run's, and no other's of the same number.
    pub fn receipt(&self, part: Blob) -> u64 {
        receipt(&self.secret, &part.hash)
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

/// The [`Spec::receipt`] of the run with this secret, for the part with this hash.
pub fn receipt(secret: &[u8; 32], part: &[u8; 32]) -> u64 {
    u64::from_le_bytes(*blake3::keyed_hash(secret, part).as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

/// What tells the files of a removed run from those of another, to which an old registry has given the same number.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Removed {
    /// Its [`Spec::secret`], which opens nothing any more.
    pub secret: [u8; 32],
    /// When it ended, as its packing list says.
    pub ended: SystemTime,
}

/// A submitted run.
#[derive(Debug, Serialize, Deserialize)]
pub struct Run {
    /// Who submitted it.
    pub owner: String,
    /// What listings call it.
    pub name: String,
    /// What was asked for. See [`Registry::priority_of`](crate::Registry::priority_of).
    #[serde(default)]
    pub priority: Priority,
    /// What it runs.
    pub spec: Arc<Spec>,
    /// When it was submitted, or last resumed.
    pub submitted: SystemTime,
    /// When it first left the queue after that. It stays so while the run is back there, having given way.
    pub started: Option<SystemTime>,
    /// How far it has got.
    pub stage: Stage,
    /// What has happened to it, and what it has printed.
    pub log: Log,
    /// Its coordinator's last record, from when it failed, was cancelled or gave way until it starts again.
    #[serde(default)]
    pub kept: Option<Box<Record>>,
    /// Whether it has no record, and may have had one in work that the registry has lost.
    #[serde(default)]
    pub may_have_lost_record: bool,
    /// What its nodes have exported while it went on. Its saves don't hold that.
    #[serde(default)]
    pub early_parts: BTreeSet<Blob>,
    /// Those of them that have come once, since its record last named another save. That save has none of their tasks.
    #[serde(default)]
    pub unsaved_parts: BTreeSet<Blob>,
    /// Those of them that its record [withholds](Record::withholds), by their numbers.
    #[serde(default)]
    pub withheld_parts: BTreeMap<u64, Blob>,
    /// Whether it completes without early exports that are gone. It has failed for some, and has been resumed.
    #[serde(default)]
    pub accepts_losses: bool,
    /// How it was shown when it last stopped, while it is back in the queue.
    #[serde(default)]
    pub last_view: Option<Box<View>>,
    /// Its store outside the cluster, if it has one.
    #[serde(default)]
    pub store: Option<Box<RunStore>>,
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
#[derive(Clone, Debug, Serialize, Deserialize)]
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
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Contents {
    /// How many.
    pub tiles: usize,
    /// The names of the first of them.
    pub names: Vec<String>,
    /// What the program has reported as `notes`.
    #[serde(default)]
    pub notes: Vec<String>,
    /// Why it has failed in part, if it has.
    #[serde(default)]
    pub error: Option<String>,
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

    /// Whether it has ended with results.
    pub fn is_complete(&self) -> bool {
        self.ending().is_some_and(|ending| ending.outcome == Outcome::Complete)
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

    /// Where a stopped run's nodes have their folders. It is empty if some had no machine yet.
    pub fn saved_on(&self) -> Allotment {
        let Some(record) = &self.kept else { return Allotment::new() };
        let add = |mut machines: Allotment, node| {
            *machines.entry(record.machine(node)?).or_default() += 1;
            Some(machines)
        };
        (0..record.saved_layout().nodes()).try_fold(Allotment::new(), add).unwrap_or_default()
    }

    /// Replaces that record. If the new one names a save of other tasks, that may have those of every early part so far.
    pub(crate) fn set_record(&mut self, new: Box<Record>) {
        if let Some(store) = self.store.as_mut().filter(|_| !new.software().is_empty()) {
            store.software = Some(new.software().into());
        }
        let has_same_tasks =
            |old: &Record| old.has_sure_save() && new.has_sure_save() && old.floor() == new.floor() && new.floor() > 0;
        if self.record().and_then(Record::save) != new.save() && !self.record().is_some_and(has_same_tasks) {
            self.unsaved_parts.clear();
        }
        self.withheld_parts.retain(|&number, _| new.withholds(number));
        self.may_have_lost_record = false;
        *(if let Stage::Started(_, record) = &mut self.stage { record } else { &mut self.kept }) = Some(new);
    }

    /// Refuses a run that can't go on rightly.
    pub fn check_resumable(&self) -> Result<(), String> {
        match self.record().and_then(Record::finding) {
            Some(finding) => {
                Err(format!("an audit has ruled this run's saves out, so submit it again. It found: {finding}"))
            }
            None => self.check_release(),
        }
    }

    /// Refuses a run that an upgrade has cut off. A script gets each machine's module, whose values may differ from those in
    /// the saves and exports of an earlier one.
    pub fn check_release(&self) -> Result<(), String> {
        let package = &self.spec.package;
        package.check_release()?;
        let has_old_work = |it: &Record| it.began_before_0_6() && (it.may_have_saves() || !self.early_parts.is_empty());
        if package.files.iter().any(|file| ledgerline_host::is_python(&file.path))
            && self.record().is_some_and(has_old_work)
        {
            return Err(format!(
                "this script began under release {}, whose Python module can give other values, and a result could mix the \
                 two. Its saves stay untouched until `rm`: submit the script again",
                package.provenance.release
            ));
        }
        Ok(())
    }

    /// The edition of its work, for a record that names none. Work from a store may be older than the run.
    pub fn edition(&self) -> Edition {
        let (release, has_saves) =
            (&self.spec.package.provenance.release, self.record().is_some_and(Record::may_have_saves));
        let fetched = self.store.as_ref().filter(|store| store.stored.is_some()).map(|store| store.claim.release());
        match has_saves || !self.early_parts.is_empty() || self.may_have_lost_record {
            true => Edition::of_saves(fetched.unwrap_or(release)),
            false => self.spec.package.protocol().edition(),
        }
    }

    /// How many machines are to hold each of its files.
    pub fn copies(&self) -> usize {
        self.spec.options.copies.into()
    }

    /// What a machine is to do with the run while no coordinator drives it.
    pub(crate) fn closing(&self) -> Keep {
        if self.ending().is_none_or(|ending| ending.resumable) { Keep::Saves } else { Keep::Logs(self.spec.secret) }
    }

    /// The files that the cluster must keep for it.
    pub fn needs(&self) -> Vec<Blob> {
        let last = self.ending().filter(|ending| !ending.resumable);
        let others = last.map_or_else(|| self.spec.package.shipped().collect(), |ending| ending.parts.clone());
        others.into_iter().chain(self.early_parts.iter().copied()).collect()
    }
}
