//! How much of the work each node should get.

use std::ops::Range;

use crate::{Flow, Group};

/// A share of the work for each node. A number of nodes converts to equal shares.
#[derive(Clone, Debug, PartialEq)]
pub struct Shares {
    /// For each node, the sum of the shares before it. The total comes last.
    before: Vec<f64>,
    is_equal: bool,
}

impl From<usize> for Shares {
    fn from(nodes: usize) -> Self {
        Self::of(&vec![1.0; nodes.max(1)])
    }
}

impl Shares {
    pub(crate) fn of(shares: &[f64]) -> Self {
        let mut before = vec![0.0];
        shares.iter().for_each(|share| before.push(before[before.len() - 1] + share));
        Self { before, is_equal: shares.iter().all(|share| *share == shares[0]) }
    }

    /// How many nodes there are.
    pub fn nodes(&self) -> usize {
        self.before.len() - 1
    }

    /// A node's part of all the work, from 0 to 1.
    pub fn of_node(&self, node: usize) -> f64 {
        (self.before[node + 1] - self.before[node]) / self.before[self.nodes()]
    }

    /// Group `id` on a `node` that was chosen by these shares.
    pub fn group(&self, id: u64, node: usize) -> Group {
        if self.is_equal { Group::on(id, node) } else { Group::exactly_on(id, node) }
    }

    /// The node whose share holds a point of the work, if that is laid out from 0 to 1 in the nodes' order.
    pub fn node_at(&self, point: f64) -> usize {
        self.before[1..self.nodes()].partition_point(|&before| before <= point * self.before[self.nodes()])
    }

    /// The part of all the work that goes to the nodes before `node`.
    pub(crate) fn before(&self, node: usize) -> f64 {
        self.before[node] / self.before[self.nodes()]
    }
}

impl Flow {
    /// The nodes' shares of the work. They are equal, unless some machines have turned out slow. Use them for
    /// placement only: the list must not depend on them.
    pub fn shares(&self) -> Shares {
        let all = Shares::of(&self.walk.layout().shares());
        let Some(Range { start, end }) = self.part_of_the_nodes else { return all };
        let within = |node: usize| (all.before(node + 1).min(end) - all.before(node).max(start)).max(0.0);
        Shares { is_equal: false, ..Shares::of(&Vec::from_iter((0..all.nodes()).map(within))) }
    }

    /// Has `work` see only a part of the nodes' [shares](Flow::shares), which are laid out from 0 to 1. So the grids that it
    /// extends or balances keep to those nodes, and several jobs can run side by side.
    pub fn on_part_of_the_nodes<V>(&mut self, part: Range<f64>, work: impl FnOnce(&mut Self) -> V) -> V {
        let is_narrower = part.end.min(1.0) > part.start.max(0.0) && (part.start > 0.0 || part.end < 1.0);
        let outer = std::mem::replace(&mut self.part_of_the_nodes, is_narrower.then_some(part));
        let outcome = work(self);
        self.part_of_the_nodes = outer;
        outcome
    }

    /// The node on which a task that writes this tile would now run. Use it for placement only.
    pub fn home<T: bytemuck::Pod>(&self, tile: crate::Tile<T>) -> usize {
        if tile.id() < self.walk.tiles() { self.walk.home(tile.id()).into() } else { 0 }
    }

    /// Like [`Flow::place`], to the node that [`Shares::group`] gave the group.
    pub fn place_by_shares(&mut self, group: Group) {
        self.walk.place(group);
    }
}
