//! Cutting a grid of tiles into one patch for each node, with as little rim between them as can be found quickly.
//!
//! The tiles are halved again and again, each time along the shorter cut. Nodes with neighbouring numbers share a
//! machine, and they come from the same half, so a machine's patches are compact together too.

use std::ops::Range;

/// Halves start at multiples of this many nodes where they can, and so seldom in the middle of a machine.
const NODES_A_MACHINE: usize = 8;

/// The node of each tile, row by row. Every node gets the same total `cost`, give or take one tile's. `shape` gives a
/// tile's height and width.
pub(crate) fn owners(
    grid: [usize; 2],
    nodes: usize,
    cost: &dyn Fn(usize) -> f64,
    shape: &dyn Fn(usize) -> (usize, usize),
) -> Vec<usize> {
    let [rows, cols] = grid;
    let by_rows = Vec::from_iter(0..rows * cols);
    let by_cols = (0..cols).flat_map(|j| (0..rows).map(move |i| i * cols + j)).collect();
    let total = by_rows.iter().map(|&tile| cost(tile)).sum();
    let mut cutter = Cutter { grid, nodes, cost, shape, total, owners: vec![0; rows * cols] };
    cutter.share([by_rows, by_cols], 0..nodes, 0.0);
    cutter.owners
}

struct Cutter<'a> {
    grid: [usize; 2],
    nodes: usize,
    cost: &'a dyn Fn(usize) -> f64,
    shape: &'a dyn Fn(usize) -> (usize, usize),
    total: f64,
    /// For each tile, the first of the nodes that it may still go to.
    owners: Vec<usize>,
}

impl Cutter<'_> {
    /// Shares out the tiles that both `orders` list. Earlier nodes have been given a cost of `before`.
    fn share(&mut self, orders: [Vec<usize>; 2], nodes: Range<usize>, before: f64) {
        if nodes.len() < 2 || orders[0].is_empty() {
            return;
        }
        let step = (nodes.len().next_power_of_two() / 2).min(NODES_A_MACHINE);
        let middle = nodes.start + (nodes.len() + step) / (2 * step) * step;
        let cuts = orders.each_ref().map(|order| order.split_at(self.count_before(middle, order, before)));
        let mut try_cut = |cut: (&[usize], &[usize])| {
            self.assign(cut, nodes.start, middle);
            self.length(cut.0, middle)
        };
        let shorter = cuts[usize::from(try_cut(cuts[1]) < try_cut(cuts[0]))];
        self.assign(shorter, nodes.start, middle);
        let between = before + shorter.0.iter().map(|&tile| (self.cost)(tile)).sum::<f64>();
        let [(a, b), (c, d)] = orders.map(|order| order.into_iter().partition(|&tile| self.owners[tile] < middle));
        self.share([a, c], nodes.start..middle, before);
        self.share([b, d], middle..nodes.end, between);
    }

    /// How many of `order` go to the nodes before `node`. Each cut is measured from the very start, so that rounding
    /// errors don't add up.
    fn count_before(&self, node: usize, order: &[usize], mut passed: f64) -> usize {
        let fits = |tile: &&usize| {
            let cost = (self.cost)(**tile);
            passed += cost;
            (passed - cost / 2.0) / self.total <= node as f64 / self.nodes as f64
        };
        order.iter().take_while(fits).count()
    }

    fn assign(&mut self, (first, second): (&[usize], &[usize]), start: usize, middle: usize) {
        first.iter().for_each(|&tile| self.owners[tile] = start);
        second.iter().for_each(|&tile| self.owners[tile] = middle);
    }

    /// The length of the rim between `first` and the tiles of `middle`.
    fn length(&self, first: &[usize], middle: usize) -> usize {
        let sides = first.iter().flat_map(|&tile| later_sides(self.grid, tile, (self.shape)(tile)));
        sides.filter(|&(neighbour, _)| self.owners[neighbour] == middle).map(|(_, length)| length).sum()
    }
}

/// A tile's neighbours to the east and south, each with the length of the side that they share.
fn later_sides(
    [rows, cols]: [usize; 2],
    tile: usize,
    (height, width): (usize, usize),
) -> impl Iterator<Item = (usize, usize)> {
    let east = (tile % cols + 1 < cols).then_some((tile + 1, height));
    east.into_iter().chain((tile / cols + 1 < rows).then_some((tile + cols, width)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::grid::Layout;

    fn layout(down: usize, across: usize) -> Layout {
        Layout::new(256 * down, 512 * across).block(256, 512)
    }

    #[test]
    fn every_node_gets_its_share() {
        for (down, across) in [(1, 1), (1, 50), (7, 3), (16, 2), (33, 17)] {
            for nodes in (1..40).chain([600, 1000]) {
                let mut loads = vec![0; nodes];
                layout(down, across).patches(nodes).into_iter().for_each(|node| loads[node] += 1);
                let share = (down * across) as f64 / nodes as f64;
                assert!(loads.iter().all(|&load| (f64::from(load) - share).abs() < 1.0), "{loads:?}");
            }
        }
    }

    #[test]
    fn nodes_and_machines_have_little_more_rim_than_squares() {
        for (down, across, nodes) in [(16, 8, 16), (32, 16, 24), (50, 31, 41), (96, 48, 600)] {
            let (layout, owners) = (layout(down, across), layout(down, across).patches(nodes));
            for together in [1, 2, 4, 8] {
                let cut = |block: usize| {
                    let apart = |side: &(usize, usize)| owners[side.0] / together != owners[block] / together;
                    later_sides([down, across], block, (256, 512)).filter(apart).map(|(_, cells)| cells).sum::<usize>()
                };
                let squares = 2.0 * ((layout.cells.0 * layout.cells.1 * nodes / together) as f64).sqrt();
                let ratio = (0..owners.len()).map(cut).sum::<usize>() as f64 / squares;
                assert!(ratio < 1.15, "{ratio} times for {nodes} nodes, {together} a machine");
            }
        }
    }
}
