//! The cluster's replicated state: its machines and its runs. It never sees a task or a tile.
//!
//! It is stored by field name. A field that is added to any type in it needs `#[serde(default)]`, and once a
//! protocol is released, the mark of [the next](ledgerline_core::protocol).

mod ages;
mod coverage;
mod early;
mod forgotten;
pub mod format_2;
mod log;
mod removal;
mod revocations;
mod run;
pub mod session;
pub mod store;
mod upgrade;
pub mod verdicts;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use ledgerline_api::limits::{Limit, Limits};
use ledgerline_api::options::{Priority, RunOptions, Size};
use ledgerline_api::{Line, RunId, Standing};
use ledgerline_blobs::Blob;
use ledgerline_coordinator::{Ailment, Cause, MachineId, Outcome, Place, Record, State, View};
use ledgerline_core::NodeId;
use ledgerline_core::control::Settings;
use ledgerline_core::protocol::{NewField, Protocols};
use ledgerline_queue::Allotment;
use ledgerline_wire::credentials::Role;
use serde::{Deserialize, Serialize};

pub use crate::coverage::Coverage;
pub use crate::log::Log;
pub use crate::removal::{Debt, Obstacle, Permit, Removal};
pub use crate::revocations::Revocations;
pub use crate::run::{Contents, Ending, Removed, Run, Spec, Stage, receipt};
use crate::session::Keep;
pub use crate::upgrade::Adopted;

/// How far removals fill [`Registry::removed_parts`] while some machine is off. Its copies of further parts go once it is
/// back, like any file that no run needs.
const MOST_REMOVED_PARTS: usize = 1 << 16;

/// The owner of the admin's runs.
pub const ADMIN: &str = "admin";

/// The state that the voters replicate.
#[derive(Default, Serialize, Deserialize)]
pub struct Registry {
    /// Tells this cluster from another that was founded with the same credentials.
    pub cluster: u64,
    /// Counts leaders. A change made for an earlier one is ignored, however late it arrives.
    pub fencing_token: u64,
    /// See [`Registry::protocol`].
    #[serde(default)]
    protocol: Adopted,
    /// Every machine that has ever joined, but for the reclaimed ones that have been forgotten.
    pub machines: BTreeMap<MachineId, Enrolled>,
    /// Every run that has not been removed.
    pub runs: BTreeMap<RunId, Run>,
    /// The number of the latest run.
    pub last_run: RunId,
    /// By owner and token. An entry outlives its run, so that a late repeat can't run it again.
    tokens: BTreeMap<(String, String), (RunId, Fingerprint)>,
    /// For each owner, how many runs the cluster had started when it last started one of theirs.
    pub last_served: BTreeMap<String, u64>,
    /// How often a run has been started.
    pub starts: u64,
    /// Who is shut out.
    pub revoked: Revoked,
    /// The numbers of runs that this registry never had, and that the admin has removed from the disks. It may have
    /// given one to another run.
    #[serde(default)]
    pub removed_unknown: BTreeSet<RunId>,
    /// What is known of removed runs. Earlier releases kept nothing, so all that has such a run's number goes.
    #[serde(default)]
    pub removed: BTreeMap<RunId, Removed>,
    /// The parts of removed runs' results, until every machine has been seen without them.
    #[serde(default)]
    pub removed_parts: BTreeSet<Blob>,
    /// The modelers who may use [`Priority::High`].
    #[serde(default)]
    pub high_priority: BTreeSet<String>,
    /// Format 7 also counted those below. The first change that is applied makes it 0.
    #[serde(default, rename = "forgotten")]
    counted_as_forgotten: usize,
    /// What the reclaimed machines offered that have been forgotten, and have had no other come in their place.
    #[serde(default)]
    pub forgotten_sizes: BTreeMap<MachineId, Size>,
    /// The machines that have been found sick, and have not passed their trials since.
    #[serde(default)]
    pub sick: BTreeMap<MachineId, Ailment>,
    /// The admin's quotas, and the age of results.
    #[serde(default)]
    pub limits: Limits,
    /// For how long each complete run has been kept since that age was set.
    #[serde(default)]
    ages: BTreeMap<RunId, Duration>,
    /// See [`Registry::doubts_age`]. Voters of an earlier protocol lack it, so it changes what no edit does.
    #[serde(default, with = "NewField::<12>")]
    doubts_age: bool,
    /// How often each modeler has been revoked.
    #[serde(default, with = "NewField::<12>")]
    times_revoked: Revocations,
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
    /// What its agent speaks. Releases up to 0.6 stored none.
    #[serde(default)]
    pub protocols: Option<Protocols>,
    /// The Python that its agent runs scripts with.
    #[serde(default)]
    pub python: Option<std::path::PathBuf>,
    /// The zone that it names.
    #[serde(default)]
    pub zone: Option<String>,
    /// Whether it may be reclaimed. It then gets no vote, and is forgotten once it is gone.
    #[serde(default)]
    pub no_vote: bool,
}

impl Profile {
    /// The identity of its zone.
    pub fn zone_id(&self) -> Option<u64> {
        self.zone.as_deref().map(machine_id)
    }

    /// Where a copy on this machine lies.
    pub fn place(&self) -> Place {
        Place::new(machine_id(&self.name), self.zone_id())
    }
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

/// An entry of the Raft log.
#[derive(Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "nearly all changes are edits")]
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
    /// Forgets a run that has ended, and has the machines delete what they keep of it.
    Remove(Permit),
    /// Whether this modeler is shut out.
    Revoke(String, bool),
    /// Stores the latest record of the coordinator that repairs a stopped run's save.
    Repair(RunId, Box<Record>),
    /// Gives no new run a number up to this one, which a machine has seen in use.
    SkipTo(RunId),
    /// Adds an early part, which has its copies, to a run that is not complete.
    EarlyPart(RunId, Blob),
    /// Forgets early parts whose tasks have run again.
    Redone(RunId, BTreeSet<Blob>),
    /// Forgets early parts that are lost, and whose bytes the run's other parts all have.
    Superfluous(RunId, BTreeSet<Blob>),
    /// Adds early parts that a machine has kept for a run, and that an old registry does not name.
    FoundParts(RunId, BTreeSet<Blob>),
    /// Has the machines delete what they keep of the runs of this number that this registry never had.
    RemoveUnknown(RunId),
    /// These of the [`Registry::removed_parts`] are on no disk, or belong to another run.
    Swept(BTreeSet<Blob>),
    /// Puts a run that has saved and stopped back in the queue, with its last view and the last lines of its log. Its
    /// counters and its clock go on from where they are.
    Requeue(RunId, Box<View>, Log),
    /// Whether this modeler may use [`Priority::High`].
    AllowHigh(String, bool),
    /// Forgets a machine, unless its agent has started anew since this boot.
    Forget(MachineId, u64),
    /// Changes what is known of a run's store.
    Store(RunId, store::StoreEdit),
    /// Lets the undeclared files at these paths change before a stopped run is resumed.
    Outputs(RunId, Vec<String>),
    /// Ends a run as it was completed in a history that this registry has lost, with these early parts.
    FoundResults(RunId, Box<Ending>, BTreeSet<Blob>),
    /// Runs have been started this often, in a history that this registry has lost.
    MissedStarts(u64),
    /// Says which file the early part of this number is, if the run's record withholds it. It comes before [`Edit::EarlyPart`].
    WithheldPart(RunId, u64, Blob),
    /// Moves the cluster on to this protocol, unless some machine lacks it.
    Adopt(Adopted),
    /// What is wrong with a machine, or that it is well again.
    Sick(MachineId, Option<Ailment>),
    /// Sets or lifts a limit.
    Limit(Limit),
    /// The complete runs have been kept for this much longer.
    Aged(Duration),
}

impl Registry {
    /// The run that this owner has submitted under this token.
    pub fn submitted(&self, owner: &str, token: &str) -> Option<(RunId, Fingerprint)> {
        self.tokens.get(&(owner.into(), token.into())).copied()
    }

    /// The runs whose removal has been committed. That a number is not among [`Registry::runs`] proves nothing, since
    /// this registry may be older than the run.
    pub fn removed_runs(&self) -> impl Iterator<Item = RunId> {
        let submitted = self.tokens.values().map(|&(id, _)| id);
        submitted.chain(self.removed_unknown.iter().copied()).filter(|id| !self.runs.contains_key(id))
    }

    /// Whether the run is one of the [`Registry::removed_runs`].
    pub fn is_removed(&self, run: RunId) -> bool {
        !self.runs.contains_key(&run) && self.removed_runs().any(|id| id == run)
    }

    /// What a machine is to keep of a run that no coordinator drives.
    pub fn keep(&self, id: RunId) -> Keep {
        match self.runs.get(&id) {
            Some(run) => run.closing(),
            None if self.removed_unknown.contains(&id) => Keep::Nothing,
            None if self.is_removed(id) => self.removed.get(&id).map_or(Keep::Nothing, |&run| Keep::Others(run)),
            None => Keep::Saves,
        }
    }

    /// Whether this owner may use [`Priority::High`].
    pub fn may_hurry(&self, owner: &str) -> bool {
        owner == ADMIN || self.high_priority.contains(owner)
    }

    /// A run is high only for as long as its owner may use that.
    pub fn priority_of(&self, run: &Run) -> Priority {
        if run.priority == Priority::High && !self.may_hurry(&run.owner) { Priority::Normal } else { run.priority }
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
                self.take_a_forgotten_place(id, &profile);
                self.machines.insert(id, Enrolled { profile, standing: standing.unwrap_or(Standing::Active) });
            }
            Edit::MissedStarts(starts) => {
                self.starts = self.starts.max(starts);
                self.doubt_records();
            }
            Edit::Forget(id, boot) => {
                self.machines.get(&id).filter(|machine| machine.profile.boot == boot)?;
                let size = self.machines.remove(&id)?.profile.size;
                self.forgotten_sizes.insert(id, size);
                self.sick.remove(&id);
            }
            Edit::Stand(id, standing) => {
                self.machines.get_mut(&id).filter(|machine| machine.standing != Standing::Left)?.standing = standing;
                self.sick.retain(|&other, _| other != id || standing != Standing::Left);
            }
            Edit::Sick(id, Some(ailment)) => self.sick.extend(self.is_active(id).then_some((id, ailment))),
            Edit::Sick(id, None) => _ = self.sick.remove(&id),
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
                        let moves = run.saved_on() != allotment;
                        let record = run.kept.take().map(|record| record.moving(moves).into());
                        (run.stage, run.started) = (Stage::Started(allotment, record), run.started.or(Some(at)));
                        run.last_view = None;
                        self.starts += 1;
                        self.last_served.insert(run.owner.clone(), self.starts);
                    }
                }
            }
            Edit::Record(id, new) => {
                self.runs.get_mut(&id).filter(|run| run.is_under_way())?.set_record(new);
            }
            Edit::Repair(id, new) => {
                let run = self.runs.get_mut(&id).filter(|run| run.kept.is_some())?;
                let has_given_way = matches!(run.stage, Stage::Queued) && run.started.is_some();
                run.set_record(if has_given_way { new } else { new.resumed().into() });
            }
            Edit::Log(id, more) => self.append(id, more)?,
            Edit::End(id, ending, more) => {
                self.append(id, more)?;
                let (run, resumable) = (self.runs.get_mut(&id)?, ending.resumable);
                // Results from a store have the nodes that computed them.
                if run.store.is_some() && !ending.parts.is_empty() {
                    run.spec = run.spec.with_nodes(ending.parts.len() as NodeId).into();
                }
                if let Stage::Started(_, record) = std::mem::replace(&mut run.stage, Stage::Ended(ending)) {
                    run.kept = record.filter(|_| resumable);
                }
                if !resumable {
                    run.log.close();
                }
            }
            Edit::Requeue(id, view, more) => {
                self.append(id, more)?;
                let run = self.runs.get_mut(&id).filter(|run| run.is_under_way())?;
                if let Stage::Started(_, record) = std::mem::replace(&mut run.stage, Stage::Queued) {
                    run.kept = record;
                }
                run.last_view = Some(View { state: State::Recovering, error: None, ..*view }.into());
            }
            Edit::Resume(id, nodes, line) => {
                let run = self.runs.get_mut(&id).filter(|run| run.ending().is_some_and(|ending| ending.resumable))?;
                run.accepts_losses |=
                    matches!(run.ending()?.outcome, Outcome::Failed { cause: Cause::MissingExports, .. });
                let Ending { at, view, .. } = run.ending()?;
                let took = at.duration_since(run.submitted).unwrap_or_default().as_secs_f64();
                let view = View { earlier_seconds: view.earlier_seconds + took, ..view.clone() };
                (run.stage, run.submitted, run.started) = (Stage::Queued, line.at, None);
                let has_exports = !run.early_parts.is_empty();
                run.kept = run.kept.take().map(|record| record.resumed_with(has_exports).with_totals_of(&view).into());
                run.last_view = Some(view.into());
                if nodes != run.spec.options.nodes {
                    run.spec = run.spec.with_nodes(nodes).into();
                }
                run.log.push(line);
            }
            Edit::Outputs(id, paths) => {
                let written = &mut Arc::make_mut(&mut self.runs.get_mut(&id)?.spec).package.folders.written;
                written.extend(paths.into_iter().map(Into::into));
                written.sort();
                written.dedup();
            }
            Edit::Remove(Permit(id)) => {
                let run = self.runs.get(&id)?;
                let room = MOST_REMOVED_PARTS.saturating_sub(self.removed_parts.len());
                self.removed_parts.extend(run.ending()?.parts.iter().chain(&run.early_parts).take(room));
                self.removed.insert(id, Removed { secret: run.spec.secret, ended: run.ending()?.at });
                self.runs.remove(&id);
            }
            Edit::RemoveUnknown(id) => self.removed_unknown.extend((id <= self.last_run).then_some(id)),
            Edit::Swept(parts) => self.removed_parts.retain(|part| !parts.contains(part)),
            Edit::FoundParts(id, parts) => {
                let run = self.runs.get_mut(&id).filter(|run| run.closing() == Keep::Saves)?;
                (&parts - &run.early_parts).into_iter().for_each(|part| early::EarlyParts::of(run).add(part));
            }
            Edit::FoundResults(id, ending, early_parts) => {
                let run = self.runs.get_mut(&id).filter(|run| !run.is_complete())?;
                run.spec = run.spec.with_nodes(ending.parts.len() as NodeId).into();
                (run.early_parts, run.unsaved_parts) = (early_parts, BTreeSet::new());
                (run.stage, run.kept, run.last_view) = (Stage::Ended(ending), None, None);
                run.log.close();
            }
            Edit::Superfluous(id, parts) => {
                let run = self.runs.get_mut(&id).filter(|run| !run.is_complete())?;
                (run.early_parts, run.unsaved_parts) = (&run.early_parts - &parts, &run.unsaved_parts - &parts);
            }
            Edit::WithheldPart(id, number, part) => {
                let run = self.runs.get_mut(&id).filter(|run| run.record().is_some_and(|it| it.withholds(number)))?;
                run.withheld_parts.insert(number, part);
            }
            Edit::EarlyPart(id, part) => {
                let run = self.runs.get_mut(&id).filter(|run| run.closing() == Keep::Saves)?;
                early::EarlyParts::of(run).add(part);
            }
            Edit::Redone(id, parts) => {
                let mut early = early::EarlyParts::of(self.runs.get_mut(&id).filter(|run| !run.is_complete())?);
                parts.iter().for_each(|part| early.forget(part));
            }
            Edit::Store(id, edit) => self.runs.get_mut(&id)?.edit_store(edit)?,
            Edit::Adopt(protocol) => self.adopt(protocol),
            Edit::Limit(limit) => self.limit(limit),
            Edit::Aged(span) => self.age_by(span),
            Edit::SkipTo(id) => self.last_run = self.last_run.max(id),
            Edit::AllowHigh(name, true) => _ = self.high_priority.insert(name),
            Edit::AllowHigh(name, false) => _ = self.high_priority.remove(&name),
            Edit::Revoke(name, is_revoked) => self.set_revoked(name, is_revoked),
        }
        Some(())
    }

    fn doubt_records(&mut self) {
        for run in self.runs.values_mut() {
            run.may_have_lost_record = !run.is_complete() && run.record().is_none();
        }
    }

    fn append(&mut self, id: RunId, more: Log) -> Option<()> {
        let log = &mut self.runs.get_mut(&id).filter(|run| run.ending().is_none())?.log;
        log.append(more);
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
        self.list_the_counted();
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

    fn note_lost_work(&mut self) {
        self.doubt_records();
        self.doubts_age = self.limits.results_age.is_some();
    }

    /// Every edit that a user's command waits for.
    fn confirms(change: &Change) -> bool {
        use Edit::{AllowHigh, End, Remove, RemoveUnknown, Resume, Revoke, Stand, Submit};
        let Change::In(_, edit) = change else { return false };
        matches!(
            edit,
            Submit(..) | Resume(..) | End(..) | Remove(_) | RemoveUnknown(_) | Stand(..) | Revoke(..) | AllowHigh(..)
        ) || matches!(edit, Edit::Limit(_))
    }

    /// A run holds its variables' values.
    fn erases(change: &Change) -> bool {
        matches!(change, Change::In(_, Edit::Remove(_)))
    }
}
