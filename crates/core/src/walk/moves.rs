//! The groups that have been moved, and which tiles are in them.

use std::collections::HashMap;

use foldhash::fast::FixedState;
use smallvec::SmallVec;

use crate::{NodeId, TileId};

#[derive(Default)]
struct Members {
    tiles: SmallVec<[TileId; 4]>,
    /// Where the group was last moved to.
    home: Option<NodeId>,
    /// Where the program had put it, if a shift has taken it from there.
    origin: Option<NodeId>,
}

/// It stays empty until the first move, so that other programs pay nothing for it.
#[derive(Default)]
pub(super) struct Moves {
    groups: HashMap<u64, Members, FixedState>,
    /// How many tiles `groups` lists.
    indexed: usize,
}

impl Moves {
    /// Notes a group's new home, and returns its tiles. `groups` has the group of every tile declared so far.
    pub fn record(&mut self, group: u64, home: NodeId, origin: Option<NodeId>, groups: &[u64]) -> &[TileId] {
        for (tile, &group) in groups.iter().enumerate().skip(self.indexed) {
            self.groups.entry(group).or_default().tiles.push(tile as TileId);
        }
        self.indexed = groups.len();
        let members = self.groups.entry(group).or_default();
        (members.home, members.origin) = (Some(home), origin);
        &members.tiles
    }

    /// Where the program had put a group, if a shift has taken it from there.
    pub fn origin_of(&self, group: u64) -> Option<NodeId> {
        self.groups.get(&group)?.origin
    }

    /// A group's home, if it has been moved.
    #[inline]
    pub fn home_of(&self, group: u64) -> Option<NodeId> {
        self.groups.get(&group)?.home
    }
}
