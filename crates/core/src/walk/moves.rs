//! Which tiles are in which group, and the groups that have been moved.

use std::collections::HashMap;
use std::ops::Range;

use foldhash::fast::FixedState;
use smallvec::SmallVec;

use crate::{NodeId, TileId};

/// Each tile's group. Tiles that are declared in a row often share one, so it is kept for each such run.
#[derive(Default)]
pub(super) struct Groups {
    ids: Vec<u64>,
    /// The tile after each run's last.
    ends: Vec<TileId>,
}

impl Groups {
    /// Adds the next tile.
    #[inline]
    pub fn push(&mut self, group: u64) {
        let end = self.ends.last().map_or(1, |end| end + 1);
        if self.ids.last() == Some(&group) {
            self.ends.pop();
        } else {
            self.ids.push(group);
        }
        self.ends.push(end);
    }

    /// A declared tile's group.
    pub fn of(&self, tile: TileId) -> u64 {
        self.ids[self.ends.partition_point(|&end| end <= tile)]
    }

    /// The runs of the tiles from `first` on, each with its group.
    pub fn runs(&self, first: TileId) -> impl Iterator<Item = (u64, Range<TileId>)> {
        let from = self.ends.partition_point(|&end| end <= first);
        let starts = std::iter::once(first).chain(self.ends[from..].iter().copied());
        self.ids[from..].iter().zip(starts.zip(&self.ends[from..])).map(|(&id, (start, &end))| (id, start..end))
    }
}

type Runs = SmallVec<[Range<TileId>; 2]>;

#[derive(Default)]
struct Members {
    tiles: Runs,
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
    indexed: TileId,
}

impl Moves {
    /// Notes a group's new home, and returns its tiles. `groups` has the group of every tile declared so far.
    pub fn record(&mut self, group: u64, home: NodeId, origin: Option<NodeId>, groups: &Groups) -> Runs {
        for (group, tiles) in groups.runs(self.indexed) {
            self.indexed = tiles.end;
            self.groups.entry(group).or_default().tiles.push(tiles);
        }
        let members = self.groups.entry(group).or_default();
        (members.home, members.origin) = (Some(home), origin);
        members.tiles.clone()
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
