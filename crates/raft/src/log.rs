//! What Raft stores: a vote, entries and a snapshot. It does no I/O.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;

use openraft::{EntryPayload, Node};
use serde::{Deserialize, Serialize};

use crate::encoding::upgrade;
use crate::{Encoded, Entry, LogId, Machine, Member, Membership, RaftId, SnapshotBytes, SnapshotMeta, Vote};

/// `N` is what a membership says of each member: a [`Member`], or in format 2 its address.
#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub(crate) enum Change<N: Node = Member> {
    Vote(Vote),
    Append(Vec<Entry<N>>),
    TruncateAfter(Option<LogId>),
    Purge(LogId),
    Snapshot(SnapshotMeta<N>, SnapshotBytes),
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(bound = "")]
pub(crate) struct Log<N: Node = Member> {
    /// A random number from the group's founding. Two groups' logs have the same ids, so they must never meet.
    pub group: Option<u64>,
    pub vote: Option<Vote>,
    pub purged: Option<LogId>,
    pub entries: BTreeMap<u64, Entry<N>>,
    pub snapshot: Option<(SnapshotMeta<N>, SnapshotBytes)>,
}

impl Default for Log {
    fn default() -> Self {
        Self { group: None, vote: None, purged: None, entries: BTreeMap::new(), snapshot: None }
    }
}

impl<N: Node> Log<N> {
    /// Reads a log, and the changes that follow it.
    pub fn parse(bytes: &[u8]) -> io::Result<Self> {
        let (mut log, mut rest): (Self, _) = postcard::take_from_bytes(bytes).map_err(io::Error::other)?;
        while !rest.is_empty() {
            let (change, after) = postcard::take_from_bytes(rest).map_err(io::Error::other)?;
            log.apply(change);
            rest = after;
        }
        Ok(log)
    }

    pub fn apply(&mut self, change: Change<N>) {
        match change {
            Change::Vote(vote) => self.vote = Some(vote),
            Change::Append(entries) => {
                self.entries.extend(entries.into_iter().map(|entry| (entry.log_id.index, entry)))
            }
            Change::TruncateAfter(last) => drop(self.entries.split_off(&last.map_or(0, |id| id.index + 1))),
            Change::Purge(last) => {
                self.entries = self.entries.split_off(&(last.index + 1));
                self.purged = self.purged.max(Some(last));
            }
            Change::Snapshot(meta, bytes) => {
                // A snapshot built here can finish after a newer one has arrived from the leader.
                if self.snapshot.as_ref().is_none_or(|(held, _)| held.last_log_id <= meta.last_log_id) {
                    self.snapshot = Some((meta, bytes));
                }
            }
        }
    }
}

pub(crate) fn last_work_among<'a>(
    mut entries: impl DoubleEndedIterator<Item = &'a Entry>,
    confirms: fn(&Encoded) -> bool,
) -> Option<LogId> {
    entries.rfind(|it| matches!(&it.payload, EntryPayload::Normal(command) if confirms(command))).map(|it| it.log_id)
}

impl Log {
    /// The last entry, whether or not it has been purged.
    pub fn last_entry(&self) -> Option<LogId> {
        self.entries.last_key_value().map(|(_, entry)| entry.log_id).or(self.purged)
    }

    /// How far the entries or the snapshot reach.
    pub fn end(&self) -> Option<LogId> {
        self.last_entry().max(self.snapshot.as_ref().and_then(|(meta, _)| meta.last_log_id))
    }

    /// The last entry that `confirms` something, or that may have, since it can't be read any more.
    pub fn last_work(&self, confirms: fn(&Encoded) -> bool) -> Option<LogId> {
        let covered = self.snapshot.as_ref().and_then(|(meta, _)| meta.last_log_id);
        let unseen = covered.filter(|last| self.entries.get(&last.index).is_none_or(|it| it.log_id != *last));
        last_work_among(self.entries.values(), confirms).max(self.purged).max(unseen)
    }

    /// The newest of its [memberships](Self::memberships).
    pub fn membership(&self) -> Option<Membership> {
        self.memberships().pop_last().map(|(id, membership)| Membership::new(Some(id), membership.clone()))
    }

    /// Those of its snapshot and its entries.
    pub fn memberships(&self) -> BTreeMap<LogId, &openraft::Membership<RaftId, Member>> {
        let logged = self.entries.values().filter_map(|entry| match &entry.payload {
            EntryPayload::Membership(membership) => Some((entry.log_id, membership)),
            _ => None,
        });
        let snapshotted = self.snapshot.as_ref().map(|(meta, _)| &meta.last_membership);
        logged.chain(snapshotted.and_then(|it| it.log_id().zip(Some(it.membership())))).collect()
    }

    /// The size of its commands and its snapshot.
    pub fn bytes(&self) -> u64 {
        self.snapshot.as_ref().map_or(0, |(_, bytes)| bytes.len() as u64) + self.command_bytes(0)
    }

    /// The size of the commands from this index on.
    pub fn command_bytes(&self, from: u64) -> u64 {
        let size = |entry: &Entry| if let EntryPayload::Normal(command) = &entry.payload { command.0.len() } else { 0 };
        self.entries.range(from..).map(|(_, entry)| size(entry) as u64).sum()
    }

    /// Reads format 1 or 2, in which a member's Raft id was its machine's id, and commands were in postcard.
    pub fn parse_old<M: Machine>(bytes: &[u8]) -> io::Result<Self> {
        let Log { group, vote, purged, entries, snapshot } = Log::<SocketAddr>::parse(bytes)?;
        let with_machines = |old: &openraft::Membership<u64, SocketAddr>| {
            let nodes: BTreeMap<_, _> = old.nodes().map(|(&id, &address)| (id, Member { id, address })).collect();
            openraft::Membership::new(old.get_joint_config().clone(), nodes).map_err(io::Error::other)
        };
        let mut log = Self { group, vote, purged, ..Self::default() };
        for (index, Entry { log_id, payload }) in entries {
            let payload = match payload {
                EntryPayload::Blank => EntryPayload::Blank,
                EntryPayload::Normal(old) => {
                    EntryPayload::Normal(Encoded(upgrade::<M::OldCommand, M::Command>(&old.0)?))
                }
                EntryPayload::Membership(old) => EntryPayload::Membership(with_machines(&old)?),
            };
            log.entries.insert(index, Entry { log_id, payload });
        }
        if let Some((SnapshotMeta { last_log_id, last_membership: old }, bytes)) = snapshot {
            let last_membership = Membership::new(*old.log_id(), with_machines(old.membership())?);
            let bytes = upgrade::<M::OldState, M>(&bytes)?.into();
            log.snapshot = Some((SnapshotMeta { last_log_id, last_membership }, bytes));
        }
        Ok(log)
    }
}
