//! Telling a log that is merely behind from one that has branched off.
//!
//! An image from before a change of voters elects itself if nobody within reach knows better. Its log then ends in a later
//! term than the true one, which Raft would overwrite with it. But it lacks that change, which the true log shows as committed.

use std::collections::BTreeSet;

use ledgerline_wire::confirmation::Confirmation;
use serde::{Deserialize, Serialize};

use crate::LogId;
use crate::evidence::place;
use crate::log::Log;

/// Where a log comes from. Every request carries its sender's.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Lineage {
    group: Option<u64>,
    /// Its memberships from its snapshot's on, oldest first.
    memberships: Vec<LogId>,
    /// The last change of voters that it shows as committed.
    settled: Option<LogId>,
    end: Option<LogId>,
    /// Its last entry that may have [confirmed](crate::Machine::confirms) something.
    work: Option<LogId>,
    /// The machines that its last change of voters leads to, and whether its own is among them.
    voters: BTreeSet<u64>,
    votes: bool,
}

impl Lineage {
    pub fn of(log: &Log, machine: u64, work: Option<LogId>) -> Self {
        let all = log.memberships();
        let applied = log.snapshot.as_ref().and_then(|(meta, _)| meta.last_log_id);
        // A leader appends a membership only once the one before is committed.
        let newest = all.last_key_value().map(|(&id, _)| id);
        let mut committed = all.iter().filter(|&(&id, _)| Some(id) != newest || Some(id) <= applied);
        // A branch makes learners of the true voters before it has had any word with them.
        let without_learners = committed.clone().rfind(|(_, it)| it.nodes().count() == it.voter_ids().count());
        let settled = without_learners.or(committed.next()).map(|(&id, _)| id);
        let voters = BTreeSet::from_iter(all.values().next_back().into_iter().flat_map(|it| {
            it.get_joint_config().last().into_iter().flatten().filter_map(|id| Some(it.get_node(id)?.id))
        }));
        let (memberships, votes) = (all.keys().copied().collect(), voters.contains(&machine));
        Self { group: log.group, memberships, settled, end: log.end(), work, voters, votes }
    }

    /// Whether this log lacks confirmed work, and has confirmed none since.
    pub fn lacks(&self, owed: Option<Confirmation>) -> bool {
        self.work.map(place) < owed.map(|it| it.entry)
    }

    /// Whether it lacks that work, though a later leader has written to it.
    pub fn has_skipped(&self, owed: Option<Confirmation>) -> bool {
        self.lacks(owed) && self.end.map(|end| place(end).0) > owed.map(|it| it.by)
    }

    /// Whether Raft can reconcile the two logs.
    pub fn is_kin_of(&self, other: &Self) -> bool {
        !self.misses_a_change_of(other) && !other.misses_a_change_of(self)
    }

    /// Whether this log has gone on without a change of voters that the other shows as committed. If each has, the
    /// branch is the one that made its own change later.
    pub fn branches_from(&self, other: &Self) -> bool {
        let is_elder = other.misses_a_change_of(self) && self.fork_from(other) < other.fork_from(self);
        self.misses_a_change_of(other) && !is_elder
    }

    /// Whether it is to be given up for the other. Of two histories, neither may be: both are then kept, and stay apart.
    pub fn gives_way_to(&self, other: &Self, owed: Option<Confirmation>) -> bool {
        if self.is_kin_of(other) {
            return self.group == other.group && self.has_skipped(owed) && !other.lacks(owed);
        }
        self.is_idle_branch_of(other, owed)
            || other.branches_from(self)
                && !other.is_idle_branch_of(self, owed)
                && self.end < other.end
                && self.is_left_over_from(other)
    }

    /// Whether it is a branch that must be kept, of a history that may go on too.
    pub fn is_rival_of(&self, other: &Self, owed: Option<Confirmation>) -> bool {
        self.branches_from(other) && !self.is_idle_branch_of(other, owed) && !other.is_left_over_from(self)
    }

    /// A branch that has confirmed work is never given up. One that has changed its voters too, or has all the other's, is
    /// given up only for work that it lacks.
    fn is_idle_branch_of(&self, other: &Self, owed: Option<Confirmation>) -> bool {
        let stands_alone = self.settled >= other.settled || other.voters.is_subset(&self.voters);
        self.branches_from(other)
            && self.work < other.fork_from(self)
            && (!stands_alone || self.lacks(owed) && !other.lacks(owed))
    }

    /// Whether it is a former voter's, or can have no majority beside the other.
    fn is_left_over_from(&self, other: &Self) -> bool {
        !self.votes || 2 * self.voters.intersection(&other.voters).count() > self.voters.len()
    }

    fn misses_a_change_of(&self, other: &Self) -> bool {
        self.group == other.group && self.end > other.settled && other.settled.is_some_and(|it| self.misses(it))
    }

    /// The first of its memberships that the other log misses.
    fn fork_from(&self, other: &Self) -> Option<LogId> {
        self.memberships.iter().copied().find(|&change| other.misses(change))
    }

    fn misses(&self, change: LogId) -> bool {
        self.memberships.first().is_some_and(|oldest| oldest.index <= change.index)
            && !self.memberships.contains(&change)
    }
}
