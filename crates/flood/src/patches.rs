//! Cutting the grid into one patch for each node, with as little rim between them as can be found quickly.
//!
//! The blocks are halved again and again, each time along the shorter cut. Nodes with neighbouring numbers share a
//! machine, and they come from the same half, so a machine's patches are compact together too.

use std::ops::Range;

use ledgerline::grid::Layout;

/// Halves start at multiples of this many nodes where they can, and so seldom in the middle of a machine.
const NODES_A_MACHINE: usize = 8;

/// The node of each block. Every node gets the same number of blocks, give or take one.
pub fn owners(layout: &Layout, nodes: usize) -> Vec<usize> {
    let blocks = layout.blocks().len();
    let mut cutter = Cutter { layout, nodes, owners: vec![0; blocks] };
    cutter.share(&mut (0..blocks).collect::<Vec<_>>(), 0..nodes);
    cutter.owners
}

struct Cutter<'a> {
    layout: &'a Layout,
    nodes: usize,
    /// For each block, the first of the nodes that it may still go to.
    owners: Vec<usize>,
}

impl Cutter<'_> {
    fn share(&mut self, blocks: &mut [usize], nodes: Range<usize>) {
        if nodes.len() == 1 || blocks.is_empty() {
            return;
        }
        let step = (nodes.len().next_power_of_two() / 2).min(NODES_A_MACHINE);
        let middle = nodes.start + (nodes.len() + step) / (2 * step) * step;
        let blocks_before = |node: usize| (node * self.owners.len() + self.nodes / 2) / self.nodes;
        let count = blocks_before(middle) - blocks_before(nodes.start);
        if count < blocks.len() {
            let across = self.layout.counts().1;
            let orders: [&dyn Fn(usize) -> (usize, usize); 2] =
                [&|block| (block / across, block % across), &|block| (block % across, block / across)];
            let order = orders.into_iter().min_by_key(|order| self.cut_cells(blocks, count, order)).expect("of two");
            blocks.select_nth_unstable_by_key(count, |&block| order(block));
        }
        let (first, second) = blocks.split_at_mut(count);
        second.iter().for_each(|&block| self.owners[block] = middle);
        self.share(first, nodes.start..middle);
        self.share(second, middle..nodes.end);
    }

    /// The length of the cut after the first `count` of `blocks` in an order.
    fn cut_cells(&self, blocks: &mut [usize], count: usize, order: impl Fn(usize) -> (usize, usize)) -> usize {
        let (first, &mut pivot, _) = blocks.select_nth_unstable_by_key(count, |&block| order(block));
        let is_beyond = |block: usize| self.owners[block] == self.owners[pivot] && order(block) >= order(pivot);
        let sides = first.iter().flat_map(|&block| later_sides(self.layout, block));
        sides.filter(|&(neighbour, _)| is_beyond(neighbour)).map(|(_, cells)| cells).sum()
    }
}

/// A block's neighbours to the east and south, each with the length of the side that they share.
fn later_sides(layout: &Layout, index: usize) -> impl Iterator<Item = (usize, usize)> {
    let (block, (rows, cols)) = (layout.nth(index), layout.cells);
    let east = (block.col + block.cols < cols).then_some((index + 1, block.rows));
    east.into_iter().chain((block.row + block.rows < rows).then_some((index + layout.counts().1, block.cols)))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn layout(down: usize, across: usize) -> Layout {
        Layout::new(256 * down, 512 * across).block(256, 512)
    }

    #[test]
    fn every_node_gets_its_share() {
        for (down, across) in [(1, 1), (1, 50), (7, 3), (16, 2), (33, 17)] {
            for nodes in (1..40).chain([600, 1000]) {
                let mut loads = vec![0; nodes];
                owners(&layout(down, across), nodes).into_iter().for_each(|node| loads[node] += 1);
                let share = (down * across) as f64 / nodes as f64;
                assert!(loads.iter().all(|&load| (f64::from(load) - share).abs() < 1.0), "{loads:?}");
            }
        }
    }

    #[test]
    fn nodes_and_machines_have_little_more_rim_than_squares() {
        for (down, across, nodes) in [(16, 8, 16), (32, 16, 24), (50, 31, 41), (96, 48, 600)] {
            let (layout, owners) = (layout(down, across), owners(&layout(down, across), nodes));
            for together in [1, 2, 4, 8] {
                let cut = |block: usize| {
                    let apart = |side: &(usize, usize)| owners[side.0] / together != owners[block] / together;
                    later_sides(&layout, block).filter(apart).map(|(_, cells)| cells).sum::<usize>()
                };
                let squares = 2.0 * ((layout.cells.0 * layout.cells.1 * nodes / together) as f64).sqrt();
                let ratio = (0..owners.len()).map(cut).sum::<usize>() as f64 / squares;
                assert!(ratio < 1.15, "{ratio} times for {nodes} nodes, {together} a machine");
            }
        }
    }
}
