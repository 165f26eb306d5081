//! What one node puts in one save.

mod reshard;

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use self::reshard::{NewPart, Reshard, ReshardError};
use crate::control::{RunLayout, Variable};
use crate::{Digest, Name, NodeId, Position, SaveId};

/// The set of a node's tasks that a save includes: all of its own up to `walked`, except `pending`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    /// How far the node had walked.
    pub walked: Position,
    /// The walk's hash at `walked`, which a restarted walk must meet again.
    pub walk_hash: u64,
    /// The same without the placement, so equal on any number of nodes. It is absent if `walked` is 0, or comes from a
    /// save of version 1.
    pub list_hash: Option<u64>,
    /// The layout of the walk. It is absent in a save of version 1.
    pub layout: Option<RunLayout>,
    /// The node's own positions up to `walked` that had not started, ascending. The window bounds their number, except
    /// after a reshard.
    pub pending: Vec<Position>,
    /// How many tasks are in the set.
    pub tasks: u64,
    /// The prefix that each other node's cut must have for the save to commit, ascending by node: the highest heard
    /// from it, or else the last task whose output this node took over from what may be an older incarnation.
    pub heard: Vec<(NodeId, Position)>,
    /// The end of the log of the values that `flow.read` has returned. [`Manifest::log_segments`] come before it.
    pub log_tail: Vec<u8>,
    /// What the tasks in the set have shown of the program's variables. Saves before version 4 have none.
    pub variables: Arc<BTreeMap<String, Variable>>,
}

impl Cut {
    /// The position up to which the set has no gap.
    pub fn prefix(&self) -> Position {
        self.pending.first().map_or(self.walked, |first| first - 1)
    }
}

/// A saved version. Version 0 is never saved: the program makes it again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// Which version.
    pub name: Name,
    /// Its stamp.
    pub stamp: u64,
    /// Its size.
    pub bytes: u32,
    /// The digest of its bytes, or `None` if only the stamp is still needed.
    pub digest: Option<Digest>,
}

/// Everything that a node needs to restart from a save, short of the versions' bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// The save.
    pub save: SaveId,
    /// The owner.
    pub node: NodeId,
    /// The nodes whose disks it is written to: the owner, unless its disk is too slow, and then its backups.
    pub disks: Vec<NodeId>,
    /// The tasks.
    pub cut: Cut,
    /// The versions, and then the segments of the log of reads.
    pub entries: Vec<Entry>,
}

/// What the registry is told of a manifest: enough for the commit test.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ack {
    /// The save.
    pub save: SaveId,
    /// The owner.
    pub node: NodeId,
    /// The nodes whose disks it is written to: the owner, unless its disk is too slow, and then its backups.
    pub disks: Vec<NodeId>,
    /// See [`Cut::layout`].
    pub layout: Option<RunLayout>,
    /// See [`Cut::prefix`].
    pub prefix: Position,
    /// See [`Cut::walked`].
    pub walked: Position,
    /// See [`Cut::tasks`].
    pub tasks: u64,
    /// See [`Cut::heard`].
    pub heard: Vec<(NodeId, Position)>,
}

impl Manifest {
    /// The entries that are tile versions.
    pub fn versions(&self) -> impl Iterator<Item = &Entry> {
        self.entries.iter().filter(|entry| entry.name.log_segment().is_none())
    }

    /// The entries that are segments of the log of reads, in order.
    pub fn log_segments(&self) -> impl Iterator<Item = &Entry> {
        self.entries.iter().filter(|entry| entry.name.log_segment().is_some())
    }

    /// The length of the log of reads.
    pub fn log_bytes(&self) -> usize {
        self.log_segments().map(|entry| entry.bytes as usize).sum::<usize>() + self.cut.log_tail.len()
    }

    /// The acknowledgement of this manifest.
    pub fn ack(&self) -> Ack {
        Ack {
            save: self.save,
            node: self.node,
            disks: self.disks.clone(),
            layout: self.cut.layout.clone(),
            prefix: self.cut.prefix(),
            walked: self.cut.walked,
            tasks: self.cut.tasks,
            heard: self.cut.heard.clone(),
        }
    }
}
