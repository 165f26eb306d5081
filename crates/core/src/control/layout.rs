//! How many nodes a run has, and how much of the work each one gets.

use serde::{Deserialize, Serialize};

use crate::stamp::{GOLDEN, scramble};
use crate::{NodeId, Position};

/// A node count, and a share of the tiles for each node. It changes speed and never results.
///
/// The shares may *shift* from a position onward. A save can be restored only in the layout that made it, or in that
/// with later shifts beyond its cuts. For any other layout, the save is resharded.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunLayout {
    nodes: NodeId,
    /// At the start of the list. Empty if all are equal.
    shares: Vec<u8>,
    /// The shares after each of these positions, ascending.
    #[serde(default)]
    shifts: Vec<(Position, Vec<u8>)>,
}

impl RunLayout {
    /// The share that a weight of 0 gives.
    pub const LEAST_SHARE: f64 = 1.0 / 255.0;

    /// `nodes` nodes with equal shares.
    pub fn equal(nodes: NodeId) -> Self {
        Self::from_parts(nodes, Vec::new())
    }

    /// The layout with these shares in 255ths, as saves store them. None means equal ones.
    pub fn from_parts(nodes: NodeId, shares: Vec<u8>) -> Self {
        Self { nodes, shares, shifts: Vec::new() }
    }

    /// One node for each weight. Shares are in proportion to them, rounded to 1/255 of the largest and never to 0.
    pub fn weighted(weights: &[f64]) -> Self {
        let largest = weights.iter().copied().fold(f64::MIN_POSITIVE, f64::max);
        let mut shares: Vec<u8> =
            weights.iter().map(|weight| ((weight / largest * 255.0).round() as u8).max(1)).collect();
        if shares.iter().all(|&share| share == shares[0]) {
            shares.clear();
        }
        Self::from_parts(weights.len() as NodeId, shares)
    }

    /// Changes to the shares of `to` after `position`, which must not come before that of an earlier shift.
    pub fn shift(&mut self, position: Position, to: &Self) {
        self.shifts.push((position, to.latest().to_vec()));
    }

    /// The position of each shift.
    pub fn shifts(&self) -> impl ExactSizeIterator<Item = Position> + DoubleEndedIterator {
        self.shifts.iter().map(|&(position, _)| position)
    }

    /// The layout that has, for the whole list, the shares that this one has after `shifts` of its shifts.
    #[must_use]
    pub fn after(&self, shifts: usize) -> Self {
        Self::from_parts(self.nodes, shifts.checked_sub(1).map_or(&self.shares, |last| &self.shifts[last].1).clone())
    }

    /// Whether `other` is this layout, with or without further shifts.
    pub fn leads_to(&self, other: &Self) -> bool {
        (self.nodes, &self.shares) == (other.nodes, &other.shares) && other.shifts.starts_with(&self.shifts)
    }

    fn latest(&self) -> &[u8] {
        self.shifts.last().map_or(&self.shares, |(_, shares)| shares)
    }

    /// How many nodes there are.
    pub fn nodes(&self) -> NodeId {
        self.nodes
    }

    /// Whether all nodes have the same share in the end.
    pub fn is_equal(&self) -> bool {
        self.latest().is_empty()
    }

    /// A node's last share, as a part of the largest.
    pub fn share(&self, node: NodeId) -> f64 {
        self.latest().get(usize::from(node)).map_or(1.0, |&share| f64::from(share) / 255.0)
    }

    /// Every node's share, in order.
    pub fn shares(&self) -> Vec<f64> {
        (0..self.nodes).map(|node| self.share(node)).collect()
    }

    /// Whether it could have been made here, and not by damage on a disk or a connection.
    pub fn is_valid(&self) -> bool {
        let fits = |shares: &[u8]| shares.is_empty() || shares.len() == self.nodes.into() && !shares.contains(&0);
        let all_fit = fits(&self.shares) && self.shifts.iter().all(|(_, shares)| fits(shares));
        all_fit && self.shifts().is_sorted() && (1..=crate::names::MAX_NODES).contains(&self.nodes.into())
    }
}

/// Applies a layout's shares to groups that were placed as if all nodes were equal.
///
/// A node with less than the mean share gives up that part of its groups, and those with more take them in proportion
/// to their surplus. All other groups stay where they were placed.
#[derive(Clone, Debug)]
pub(crate) struct Spillover {
    /// For each node, the part of its groups that it keeps, in 2^-32. Empty if all shares are equal.
    kept: Vec<u64>,
    /// The running total of the nodes' surplus.
    surplus: Vec<u64>,
}

impl Spillover {
    pub fn new(layout: &RunLayout) -> Self {
        let total: u64 = layout.latest().iter().map(|&share| u64::from(share)).sum();
        let scaled = layout.latest().iter().map(|&share| u64::from(share) * u64::from(layout.nodes));
        let running = |sum: &mut u64, share: u64| {
            *sum += share.saturating_sub(total);
            Some(*sum)
        };
        Self {
            kept: scaled.clone().map(|share| (share << 32) / total).collect(),
            surplus: scaled.scan(0, running).collect(),
        }
    }

    /// The node that gets group `id`, which was placed on `node`.
    #[inline]
    pub fn node_of(&self, id: u64, node: NodeId) -> NodeId {
        let Some((&kept, &total)) = self.kept.get(usize::from(node)).zip(self.surplus.last()) else { return node };
        // Multiples of the golden ratio spread evenly, so even a few numbered groups are split near the right part.
        let turn = id / self.kept.len() as u64;
        if turn.wrapping_add(node.into()).wrapping_mul(GOLDEN) >> 32 < kept || total == 0 {
            return node;
        }
        let pick = scramble(id) % total;
        self.surplus.partition_point(|&sum| sum <= pick) as NodeId
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equal_weights_make_the_equal_layout() {
        assert_eq!(RunLayout::weighted(&[0.3, 0.3, 0.3001]), RunLayout::equal(3));
        assert!(RunLayout::weighted(&[1.0, 0.0]).is_valid() && !RunLayout::default().is_valid());
    }

    #[test]
    fn groups_follow_the_shares_and_only_the_slow_nodes_give_any_up() {
        let layout = RunLayout::weighted(&[1.0, 0.25, 1.0, 0.75]);
        let (spillover, mut counts) = (Spillover::new(&layout), [0.0_f64; 4]);
        for id in 0..1200 {
            let (placed, node) = ((id % 4) as NodeId, spillover.node_of(id, (id % 4) as NodeId));
            assert!(node == placed || placed % 2 == 1);
            counts[usize::from(node)] += 1.0;
        }
        assert!(
            counts.iter().zip([400.0, 100.0, 400.0, 300.0]).all(|(got, due)| (got - due).abs() < 16.0),
            "{counts:?}"
        );
    }
}
