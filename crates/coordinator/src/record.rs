//! What a coordinator needs to carry on under another leader.

mod elsewhere;

use std::collections::BTreeSet;
use std::time::Duration;

use ledgerline_core::control::Counters;
use ledgerline_core::control::RunLayout;
use ledgerline_core::{Edition, Incarnation, NodeId, Position, SaveId};
use serde::{Deserialize, Serialize};

use crate::roster::Roster;
use crate::timing::Times;
use crate::undeclared::Undeclared;
use crate::{Instance, MachineId, View};

/// A run's durable state: a few dozen bytes a node. The driver stores it without looking inside.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub(crate) epoch: u64,
    /// The highest save number that any node may have heard of.
    pub(crate) announced: u64,
    /// The number of the newest probe.
    pub(crate) probe: u64,
    /// The save to restart from. If its epoch is not the run's, it was found on the disks.
    pub(crate) save: Option<SaveId>,
    /// The tasks that have been reported to the user as saved. They can be found on the disks even if this record is
    /// lost.
    pub(crate) tasks_saved: u64,
    /// The tasks in the newest save that is known to have committed. They may not have been reported as saved
    /// yet.
    pub(crate) tasks_committed: u64,
    pub(crate) saves: u64,
    pub(crate) recoveries: u64,
    pub(crate) roll_backs: u64,
    /// How long the run has computed since it was last resumed, if it has begun.
    pub(crate) ran_for: Option<Duration>,
    /// The tasks that were saved already when that time began.
    #[serde(default)]
    pub(crate) tasks_resumed: u64,
    #[serde(default)]
    pub(crate) times: Times,
    /// What replaced incarnations last reported.
    pub(crate) retired: Counters,
    /// The tasks whose kernels have failed once.
    pub(crate) suspect_tasks: Vec<u64>,
    /// One for each process. Those beyond the layout's nodes only keep copies, or serve the folders of an earlier layout.
    pub(crate) nodes: Vec<Assignment>,
    /// The layout of this epoch, and that of the save. While they differ, the run reshards.
    #[serde(default)]
    pub(crate) layout: RunLayout,
    #[serde(default)]
    pub(crate) saved_layout: RunLayout,
    /// How many reshards have committed.
    #[serde(default)]
    pub(crate) reshards: u64,
    /// Whether some part of the save had yet to reach its node or its backups.
    #[serde(default)]
    pub(crate) short_of_copies: bool,
    /// The [software](crate::Process::software) of its first process.
    #[serde(default)]
    pub(crate) software: Vec<String>,
    #[serde(default)]
    pub(crate) undeclared: Undeclared,
    #[serde(default)]
    pub(crate) roster: Roster,
    /// What release 0.6.0 kept in its place, with [`Assignment::late_tiles`]. The next commit drops both.
    #[serde(default)]
    pub(crate) first_reads: Vec<u8>,
    /// From when an earlier record was found to be lost or old until the next commit: the folders that have been made
    /// meanwhile. That they lack a save says nothing about whether it committed.
    #[serde(default)]
    pub(crate) doubt: Option<BTreeSet<(NodeId, MachineId)>>,
    /// If nothing has shown the record to be old, and the doubt is only that a first save may be out of sight: the machines
    /// that would have it.
    #[serde(default)]
    pub(crate) first_save_on: Option<BTreeSet<MachineId>>,
    /// The last save to be announced in each of the latest epochs that the run has left, oldest first.
    #[serde(default)]
    pub(crate) past_epochs: Vec<SaveId>,
    /// What the audit has found, once there may be saves. No later command goes on from those.
    #[serde(default)]
    pub(crate) finding: Option<String>,
    /// Whether all of the run's saves were made under 0.6.0 or later.
    #[serde(default)]
    pub(crate) began_since_0_6: bool,
    /// Whether nodes may hold what a replaced process sent, whose machine has yet to vouch for its inputs.
    #[serde(default)]
    pub(crate) has_leavers: bool,
    /// The last save before `save` that had just the tasks of [`Record::floor`].
    #[serde(default)]
    pub(crate) fallback: Option<SaveId>,
    /// The folders that nodes have moved out of since the last commit, which deletes them.
    #[serde(default)]
    pub(crate) left_folders: BTreeSet<(NodeId, MachineId)>,
    /// See [`Record::moving`].
    #[serde(default)]
    pub(crate) is_moving: bool,
    /// Whether the run was stopped with this record, and no coordinator has taken it on since.
    #[serde(default)]
    pub(crate) was_stopped: bool,
    /// That of a process which is added. It is above those of this epoch's processes that have been dropped.
    #[serde(default)]
    pub(crate) first_incarnation: Incarnation,
    /// What its work began under. Without one, [`Config::edition`](crate::Config::edition) says.
    #[serde(default)]
    pub(crate) edition: Option<Edition>,
    #[serde(default)]
    pub(crate) unconfirmed: crate::unconfirmed::Unconfirmed,
    /// The registry's voters when the run last began to compute.
    #[serde(default)]
    pub(crate) voters_at_start: crate::Voters,
    #[serde(default, with = "ledgerline_core::protocol::NewField::<12>")]
    pub(crate) choices: crate::choices::Choices,
}

/// The durable part of one node's state: where it runs, and where its saves are.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Assignment {
    pub machine: Option<MachineId>,
    pub incarnation: Incarnation,
    pub backups: Vec<NodeId>,
    /// The other nodes whose disks may hold its part of the save.
    pub holders: Vec<NodeId>,
    /// How far it had walked in the save.
    pub walked: Position,
    /// How many of its tasks are in the save.
    pub tasks: u64,
    /// What this incarnation last reported.
    pub counters: Counters,
    /// The machines that are known to have had its whole part of the save.
    #[serde(default)]
    pub saved_on: BTreeSet<MachineId>,
    #[serde(default)]
    pub late_tiles: Vec<String>,
    /// The incarnation of its last [understudy](crate::understudies), or 0.
    #[serde(default)]
    pub last_understudy: Incarnation,
    /// The node whose disk takes the place of its own, which is [too slow](crate::slow_disks).
    #[serde(default)]
    pub stand_in: Option<NodeId>,
}

impl Assignment {
    /// The other nodes that its saves go to.
    pub fn copies_to(&self) -> impl Iterator<Item = NodeId> + Clone {
        self.backups.iter().copied().chain(self.stand_in)
    }

    /// No number is used twice, not even a dismissed understudy's.
    pub fn next_incarnation(&self) -> Incarnation {
        self.incarnation.max(self.last_understudy) + 1
    }
}

/// How many [`Record::past_epochs`] are kept with saves, and how many without.
const PAST_EPOCHS: usize = 256;

impl Record {
    /// Whether the early part of this number must not be shown before the run is complete, as no other walk agrees with it yet.
    pub fn withholds(&self, part: u64) -> bool {
        self.unconfirmed.contains_key(&part)
    }

    /// The record of a run that has yet to start.
    pub(crate) fn new(nodes: NodeId) -> Self {
        Self { nodes: vec![Assignment::default(); nodes.into()], ..Self::default() }.with_layouts()
    }

    /// Release 0.1 stored no layouts, and knew only equal shares.
    pub(crate) fn with_layouts(mut self) -> Self {
        for layout in [&mut self.layout, &mut self.saved_layout].into_iter().filter(|layout| layout.nodes() == 0) {
            *layout = RunLayout::equal(self.nodes.len() as NodeId);
        }
        self
    }

    /// The record for a new command that resumes the run: its time, saves and traffic add up, and its other counts start from zero.
    #[must_use]
    pub fn resumed(self) -> Self {
        self.resumed_with(false)
    }

    /// Like [`Record::resumed`]. A run that `has_exports` is held to its software even if it has no save.
    #[must_use]
    pub fn resumed_with(mut self, has_exports: bool) -> Self {
        let mut sums = self.retired;
        self.nodes.iter_mut().for_each(|it| add_counters(&mut sums, &std::mem::take(&mut it.counters)));
        if !self.may_have_saves() && !has_exports {
            (self.software, self.undeclared, self.edition, self.choices) = Default::default();
        }
        let ran_for = self.ran_for.map(|_| Duration::ZERO);
        Self {
            times: self.times.resumed(self.ran_for.unwrap_or_default()),
            recoveries: 0,
            roll_backs: 0,
            reshards: 0,
            ran_for,
            tasks_resumed: self.floor(),
            retired: traffic(sums),
            suspect_tasks: Vec::new(),
            undeclared: std::mem::take(&mut self.undeclared).resumed(),
            ..self.with_layouts()
        }
    }

    /// Lets the undeclared files at or under these paths change.
    #[must_use]
    pub fn with_outputs(mut self, paths: &[std::path::PathBuf]) -> Self {
        self.undeclared.release(paths);
        self
    }

    /// The record of a stopped run that goes on. If it `moves`, its nodes restart in their folders, and go to the
    /// machines that have [shares](crate::Machine::share) before they run a task, as they do under another node count.
    #[must_use]
    pub fn moving(mut self, moves: bool) -> Self {
        // A machine that missed the stop has counted the time in the queue too.
        self.times.age.leg += 1;
        Self { is_moving: moves, was_stopped: true, ..self }
    }

    /// Whether they have yet to get there.
    pub fn is_moving(&self) -> bool {
        self.is_moving
    }

    /// Takes a resumed record's totals from the `view` with which the run ended, which is newer than any record.
    #[must_use]
    pub fn with_totals_of(mut self, view: &View) -> Self {
        let time = |seconds| Duration::try_from_secs_f64(seconds).unwrap_or_default();
        (self.times.earlier_run, self.times.earlier_total) = (time(view.run_seconds), time(view.earlier_seconds));
        Self { saves: view.saves.max(self.saves), retired: traffic(view.counters), ..self }
    }

    /// Whether any disk may have a save of the run.
    pub fn may_have_saves(&self) -> bool {
        self.announced > 0 || self.save.is_some()
    }

    /// Whether a release before 0.6.0 has run its tasks.
    pub fn began_before_0_6(&self) -> bool {
        !self.began_since_0_6
    }

    /// The save that lost nodes restart from.
    pub fn save(&self) -> Option<SaveId> {
        self.save
    }

    /// Whether the record has the names of that save's tiles.
    pub fn has_roster(&self) -> bool {
        self.roster.save == self.save
    }

    /// Whether that save may lack a copy on a disk that this record names.
    pub fn is_short_of_copies(&self) -> bool {
        self.short_of_copies
    }

    /// Whether an earlier record was found to be lost or old, and no save has committed since.
    pub fn is_in_doubt(&self) -> bool {
        self.doubt.is_some()
    }

    /// The layout of that save.
    pub fn saved_layout(&self) -> &RunLayout {
        &self.saved_layout
    }

    /// How many processes the run has. That is more than its nodes while it reshards to fewer, or if some only keep copies.
    pub fn processes(&self) -> NodeId {
        self.nodes.len() as NodeId
    }

    /// How many saves have committed.
    pub fn saves(&self) -> u64 {
        self.saves
    }

    /// The machine that has a node's folder.
    pub fn machine(&self, node: NodeId) -> Option<MachineId> {
        self.nodes.get(usize::from(node))?.machine
    }

    /// The nodes that back a node up.
    pub fn backups(&self, node: NodeId) -> &[NodeId] {
        self.nodes.get(usize::from(node)).map_or(&[], |assignment| &assignment.backups)
    }

    /// The node whose disk takes the place of this node's own, if that is too slow.
    pub fn stand_in(&self, node: NodeId) -> Option<NodeId> {
        self.nodes.get(usize::from(node))?.stand_in
    }

    /// The other nodes whose disks may hold a node's part of the save.
    pub fn holders(&self, node: NodeId) -> &[NodeId] {
        self.nodes.get(usize::from(node)).map_or(&[], |assignment| &assignment.holders)
    }

    /// How many tasks are safe. The save to restart from may hold more.
    pub fn tasks_saved(&self) -> u64 {
        self.tasks_saved
    }

    /// No save with fewer tasks than this is ever used.
    pub fn floor(&self) -> u64 {
        self.tasks_saved.max(self.tasks_committed)
    }

    /// The saves that the run may yet go on from, if the record knows them. One that was only found on the disks may turn
    /// out to be damaged, so until it is called saved the one before it counts too.
    pub(crate) fn needed_saves(&self) -> Option<Vec<SaveId>> {
        let has_fallback = self.floor() > 0 && self.tasks_in_save() > self.floor();
        Some(self.save.into_iter().chain(if has_fallback { Some(self.fallback?) } else { None }).collect())
    }

    pub(crate) fn begin_epoch(&mut self, epoch: u64) {
        self.past_epochs.push(SaveId { epoch: self.epoch, number: self.announced });
        // Each repair may leave an epoch without a save, and those must not push the others out.
        let is_alike = |last: &SaveId| (last.number > 0) == (self.announced > 0);
        if self.past_epochs.iter().filter(|last| is_alike(last)).count() > PAST_EPOCHS {
            self.past_epochs.extract_if(.., |last| is_alike(last)).next();
        }
        (self.epoch, self.announced, self.first_incarnation) = (epoch, 0, 0);
    }

    /// Whether this process is of an epoch that the run has left, or of a node that it has dropped.
    pub(crate) fn has_dropped(&self, Instance { epoch, incarnation, .. }: Instance) -> bool {
        epoch == self.epoch && incarnation < self.first_incarnation
            || self.past_epochs.iter().any(|last| last.epoch == epoch)
    }

    /// Whether the run announced this save in an epoch that it has left.
    pub(crate) fn has_left_behind(&self, save: SaveId) -> bool {
        self.past_epochs.iter().any(|last| last.epoch == save.epoch && save.number <= last.number)
    }

    /// Whether this is the record's save, or one that the run has gone past.
    pub(crate) fn has_passed(&self, save: SaveId) -> bool {
        self.save.is_some_and(|own| own.epoch == save.epoch && save.number <= own.number) || self.has_left_behind(save)
    }

    pub(crate) fn tasks_in_save(&self) -> u64 {
        self.nodes.iter().map(|assignment| assignment.tasks).sum()
    }
}

/// The counters that outlast a resume.
fn traffic(Counters { transfers, transfer_bytes, backup_bytes, .. }: Counters) -> Counters {
    Counters { transfers, transfer_bytes, backup_bytes, ..Counters::default() }
}

/// Adds one incarnation's counters to a run's.
pub(crate) fn add_counters(total: &mut Counters, part: &Counters) {
    total.tasks_executed += part.tasks_executed;
    total.transfers += part.transfers;
    total.transfer_bytes += part.transfer_bytes;
    total.backup_bytes += part.backup_bytes;
    total.busy_micros += part.busy_micros;
    total.peak_receive_bytes = total.peak_receive_bytes.max(part.peak_receive_bytes);
    total.peak_memory_bytes = total.peak_memory_bytes.max(part.peak_memory_bytes);
}
