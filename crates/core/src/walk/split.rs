//! Shifts that move single tiles, for a program whose groups are few and large.
//!
//! Whole groups can't be spread evenly if a node has fewer of them than there are nodes to take them. Nothing is known
//! of a tile's work, but neighbours tend to be alike, so tiles of one size go to the takers in turn. Each shift deals
//! from where the program put the tiles, so equal shares bring them all back.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use foldhash::HashMap;

use super::{Group, Walk, absorb};
use crate::NodeId;
use crate::control::Spillover;

/// Where the tiles would be if the shares had never shifted.
pub(super) struct Split {
    nodes: NodeId,
    spillover: Spillover,
    origins: Vec<NodeId>,
}

impl Split {
    pub fn declare(&mut self, group: Group) {
        self.origins.push(group.node_among(self.nodes, &self.spillover));
    }
}

impl Walk {
    /// Lets shifts give the tiles of one group different homes. Call it before any tile is declared, and only in a
    /// program that moves no group itself.
    pub fn let_shifts_split_groups(&mut self) {
        assert!(self.tiles() == 0, "a tile has been declared");
        self.split = Some(Split { nodes: self.nodes, spillover: self.spillover.clone(), origins: Vec::new() });
    }

    /// Gives the tiles the homes that suit the `new` parts of the work. Their origins suit the `first`.
    pub(super) fn shift_tiles(&mut self, first: &[f64], new: &[f64]) {
        let origins = self.split.as_ref().expect("the walk splits groups").origins.clone();
        let (mut due, mut turns) = (HashMap::<_, f64>::default(), HashMap::default());
        // A node keeps its last tile of each size. With no task at all, its walk would run on to the list's end, and
        // leave no position for another shift.
        for (tile, origin) in (0..self.tiles()).zip(origins).rev() {
            let (node, size) = (usize::from(origin), self.bytes(tile).ilog2());
            let due = due.entry((node, size)).or_default();
            *due += (1.0 - new[node] / first[node]).max(0.0);
            let leaves = *due >= 1.0;
            *due -= f64::from(leaves);
            let taker = leaves.then(|| turns.entry(size).or_insert_with(|| Turns::new(first, new)).next()).flatten();
            self.set_home(tile, taker.unwrap_or(origin));
            self.placement_hash = absorb(self.placement_hash, self.home(tile).into());
        }
    }
}

/// The nodes whose parts grow, each as often as its growth merits. Entries are a node's next time, it, and its period.
struct Turns(BinaryHeap<Reverse<(u64, NodeId, u64)>>);

impl Turns {
    fn new(first: &[f64], new: &[f64]) -> Self {
        let growth = (0..).zip(first.iter().zip(new).map(|(first, new)| new - first));
        let periods = growth.filter(|&(_, growth)| growth > 0.0).map(|(node, growth)| (node, (1e3 / growth) as u64));
        Self(periods.map(|(node, period)| Reverse((period / 2, node, period))).collect())
    }

    fn next(&mut self) -> Option<NodeId> {
        let Reverse((time, node, period)) = &mut *self.0.peek_mut()?;
        *time = time.saturating_add(*period);
        Some(*node)
    }
}

#[cfg(test)]
mod tests {
    use super::super::{Batch, Step};
    use super::*;
    use crate::control::RunLayout;
    use crate::{Access, Mode};

    /// The homes of 12 groups of 64 tiles at the start, and after each shift.
    fn homes(shifts: &[(u64, [f64; 12])]) -> Vec<Vec<NodeId>> {
        let mut layout = RunLayout::equal(12);
        shifts.iter().for_each(|(position, weights)| layout.shift(*position, &RunLayout::weighted(weights)));
        let (mut walk, mut batch) = (Walk::observer(12).in_layout(&layout), Batch::<()>::default());
        walk.let_shifts_split_groups();
        for tile in 0..12 * 64 {
            walk.declare(8, Group::from(tile / 64), 0, &mut batch, || None).unwrap();
        }
        let until = |position| {
            while walk.position() < position {
                walk.skip(Step { fingerprint: 0, accesses: &[Access { tile: 0, mode: Mode::Update }] }).unwrap();
                if walk.at_stop() {
                    walk.stop(&mut batch);
                }
            }
            (0..walk.tiles()).map(|tile| walk.home(tile)).collect()
        };
        [0].into_iter().chain(shifts.iter().map(|shift| shift.0)).map(until).collect()
    }

    fn with(node: usize, weight: f64) -> [f64; 12] {
        std::array::from_fn(|other| if other == node { weight } else { 1.0 })
    }

    #[test]
    fn an_emptied_nodes_tiles_go_to_the_others_in_turn_and_come_back() {
        let [before, during, after] = &homes(&[(1025, with(5, 0.0)), (2049, [1.0; 12])])[..] else { unreachable!() };
        let moved = Vec::from_iter((0..before.len()).filter(|&tile| before[tile] != during[tile]));
        assert_eq!(moved, Vec::from_iter(5 * 64..6 * 64 - 1));
        for neighbours in during[5 * 64..6 * 64 - 1].windows(11) {
            assert!((0..12).all(|node| neighbours.contains(&node) == (node != 5)));
        }
        assert_eq!(before, after);
    }

    #[test]
    fn a_slow_node_gives_up_tiles_from_all_over_its_group() {
        let homes = homes(&[(1025, with(5, 0.5))]);
        for neighbours in homes[1][5 * 64..6 * 64].chunks(8) {
            assert!((4..=5).contains(&neighbours.iter().filter(|&&home| home == 5).count()));
        }
    }

    #[test]
    fn a_shift_that_an_earlier_release_made_moves_whole_groups() {
        let homes = homes(&[(1024, with(5, 0.0))]);
        assert!(homes[1].chunks(64).all(|group| group.iter().all(|&home| home == group[0] && home != 5)));
    }
}
