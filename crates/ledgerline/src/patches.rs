//! Cutting a grid of tiles into one patch for each node, with as little rim between them as can be found quickly.
//!
//! The tiles are halved again and again, each time along the shorter cut. Nodes with neighbouring numbers share a
//! machine, and they come from the same half, so a machine's patches are compact together too.
//!
//! To balance anew, the same halving is done with the present owners in mind: each cut keeps its direction unless the
//! other is much shorter, and moves no further than it must. A few dear tiles make such cuts uneven, so busy nodes then
//! pass single tiles to their neighbours. If that alone does as well, nothing is cut anew.

use std::ops::Range;

use crate::Shares;

/// Halves start at multiples of this many nodes where they can, and so seldom in the middle of a machine.
const NODES_A_MACHINE: usize = 8;

/// A cut stays where it is while it is off by less than this part of the smallest share.
const SLACK: f64 = 0.02;
/// A cut that moves all of its tiles counts as this many times longer, and one that moves fewer in proportion.
const MOVE_PENALTY: f64 = 2.0;

/// A node passes tiles on while it has this many times its share.
const BUSY: f64 = 1.03;
/// It passes on at most so many.
const MOST_PASSED: usize = 8;
/// The present patches are kept if that leaves the busiest node's time and the rim within these multiples of new ones'.
const NEARLY_AS_GOOD: (f64, f64) = (1.02, 1.1);

/// Tiles to share out, numbered row by row.
#[derive(Clone, Copy)]
pub(crate) struct Tiles<'a> {
    /// How many there are down and across.
    pub grid: [usize; 2],
    pub cost: &'a dyn Fn(usize) -> f64,
    /// A tile's height and width.
    pub shape: &'a dyn Fn(usize) -> (usize, usize),
}

impl Tiles<'_> {
    /// The node of each tile. Every node gets its share of the cost, give or take one tile's.
    pub fn owners(self, shares: &Shares) -> Vec<usize> {
        self.cut(shares, &|_| true, &|_| None, 0.0)
    }

    /// Like [`Tiles::owners`], leaving many tiles with the node that has them `now`. A tile with no node and no cost
    /// is left out, so a cut through such tiles counts as no rim.
    pub fn owners_near(self, shares: &Shares, now: &dyn Fn(usize) -> Option<usize>) -> Vec<usize> {
        let smallest = (0..shares.nodes()).map(|node| shares.of_node(node)).filter(|&it| it > 0.0).fold(1.0, f64::min);
        let counts = |tile| now(tile).is_some() || (self.cost)(tile) > 0.0;
        let cut = self.cut(shares, &counts, now, SLACK * smallest);
        let kept = (0..cut.len()).map(|tile| counts(tile).then(|| now(tile).unwrap_or(cut[tile])));
        let new = (0..cut.len()).map(|tile| counts(tile).then_some(cut[tile]));
        let [kept, new] = [kept.collect(), new.collect()].map(|owners| self.even_out(shares, owners));
        let (time, rim) = NEARLY_AS_GOOD;
        let will_do = kept.1 <= time * new.1 && self.rim(&kept.0) as f64 <= rim * self.rim(&new.0) as f64;
        if will_do { kept } else { new }.0.into_iter().map(Option::unwrap_or_default).collect()
    }

    /// Has busy nodes pass tiles to their neighbours, those that add the least rim first. Returns the longest time too.
    fn even_out(self, shares: &Shares, mut owners: Vec<Option<usize>>) -> (Vec<Option<usize>>, f64) {
        let time = |tile: usize, node: usize| (self.cost)(tile) / shares.of_node(node).max(f64::EPSILON);
        let (mut times, mut held, mut even) = (vec![0.0; shares.nodes()], vec![Vec::new(); shares.nodes()], 0.0);
        for (tile, node) in owners.iter().enumerate().filter_map(|(tile, node)| Some((tile, (*node)?))) {
            (times[node], even) = (times[node] + time(tile, node), even + (self.cost)(tile));
            held[node].extend(((self.cost)(tile) > 0.0).then_some(tile));
        }
        for _ in 0..MOST_PASSED {
            let mut busy = Vec::from_iter((0..times.len()).filter(|&node| times[node] > BUSY * even));
            busy.sort_by(|&a, &b| times[b].total_cmp(&times[a]));
            for from in busy {
                let beside = |tile| sides(self.grid, tile).filter_map(|side| owners[side]);
                let offers = held[from].iter().flat_map(|&tile| beside(tile).map(move |to| (tile, to)));
                let weigh = |(tile, to)| {
                    let rim: i32 = beside(tile).map(|node| i32::from(node == from) - i32::from(node == to)).sum();
                    (rim, times[to] + time(tile, to), tile, to)
                };
                let offers = offers
                    .filter(|&(_, to)| to != from)
                    .map(weigh)
                    .filter(|it| it.1 < times[from] * (1.0 - SLACK / 2.0));
                let Some((_, later, tile, to)) = offers.min_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1))) else {
                    continue;
                };
                (owners[tile], times[from], times[to]) = (Some(to), times[from] - time(tile, from), later);
                held[from].retain(|&other| other != tile);
                held[to].push(tile);
            }
        }
        (owners, times.into_iter().fold(0.0, f64::max))
    }

    /// The length of the rim between all patches.
    pub fn rim(self, owners: &[Option<usize>]) -> usize {
        let is_cut =
            |a: usize, b: usize| owners[a].and(owners.get(b).copied().flatten()).is_some() && owners[a] != owners[b];
        let near = (0..owners.len()).filter(|&tile| [1, self.grid[1]].iter().any(|by| is_cut(tile, tile + by)));
        let cut = |tile| later_sides(self.grid, tile, (self.shape)(tile)).filter(move |side| is_cut(tile, side.0));
        near.flat_map(cut).map(|(_, length)| length).sum()
    }

    fn cut(
        self,
        shares: &Shares,
        counts: &dyn Fn(usize) -> bool,
        now: &dyn Fn(usize) -> Option<usize>,
        slack: f64,
    ) -> Vec<usize> {
        let [rows, cols] = self.grid;
        let by_rows = Vec::from_iter((0..rows * cols).filter(|&tile| counts(tile)));
        let down_each = (0..cols).flat_map(|col| (col..rows * cols).step_by(cols));
        let by_cols = Vec::from_iter(down_each.filter(|&tile| counts(tile)));
        let total = by_rows.iter().map(|&tile| (self.cost)(tile)).sum();
        let mut cutter = Cutter { tiles: self, shares, now, slack, total, owners: vec![0; rows * cols] };
        cutter.share([by_rows, by_cols], 0..shares.nodes(), 0.0);
        cutter.owners
    }
}

struct Cutter<'a> {
    tiles: Tiles<'a>,
    shares: &'a Shares,
    now: &'a dyn Fn(usize) -> Option<usize>,
    /// How far off a cut may be, as a part of the total cost.
    slack: f64,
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
        let cuts = orders.each_ref().map(|order| {
            let due = |off: f64| self.count_within(self.shares.before(middle) + off, order, before);
            order.split_at(self.count_on(order, 0..middle).clamp(due(-self.slack), due(self.slack)))
        });
        let mut try_cut = |cut: (&[usize], &[usize])| {
            self.assign(cut, nodes.start, middle);
            let moved = self.count_on(cut.0, middle..nodes.end) + self.count_on(cut.1, nodes.start..middle);
            self.length(cut.0, middle) as f64 * (1.0 + MOVE_PENALTY * moved as f64 / orders[0].len() as f64)
        };
        let shorter = cuts[usize::from(try_cut(cuts[1]) < try_cut(cuts[0]))];
        self.assign(shorter, nodes.start, middle);
        let between = before + shorter.0.iter().map(|&tile| (self.tiles.cost)(tile)).sum::<f64>();
        let [(a, b), (c, d)] = orders.map(|order| order.into_iter().partition(|&tile| self.owners[tile] < middle));
        self.share([a, c], nodes.start..middle, before);
        self.share([b, d], middle..nodes.end, between);
    }

    /// How many of `order` lie within the first `part` of the total cost. Each cut is measured from the very start, so that rounding
    /// errors don't add up.
    fn count_within(&self, part: f64, order: &[usize], mut passed: f64) -> usize {
        let fits = |tile: &&usize| {
            let cost = (self.tiles.cost)(**tile);
            passed += cost;
            (passed - cost / 2.0) / self.total <= part
        };
        order.iter().take_while(fits).count()
    }

    /// How many of `tiles` are on `nodes` now.
    fn count_on(&self, tiles: &[usize], nodes: Range<usize>) -> usize {
        tiles.iter().filter_map(|&tile| (self.now)(tile)).filter(|node| nodes.contains(node)).count()
    }

    fn assign(&mut self, (first, second): (&[usize], &[usize]), start: usize, middle: usize) {
        first.iter().for_each(|&tile| self.owners[tile] = start);
        second.iter().for_each(|&tile| self.owners[tile] = middle);
    }

    /// The length of the rim between `first` and the tiles of `middle`.
    fn length(&self, first: &[usize], middle: usize) -> usize {
        // Few tiles are on the cut, and this test is far quicker than asking for a shape.
        let may_touch =
            |&&tile: &&usize| [1, self.tiles.grid[1]].iter().any(|by| self.owners.get(tile + by) == Some(&middle));
        let sides = first
            .iter()
            .filter(may_touch)
            .flat_map(|&tile| later_sides(self.tiles.grid, tile, (self.tiles.shape)(tile)));
        sides.filter(|&(neighbour, _)| self.owners[neighbour] == middle).map(|(_, length)| length).sum()
    }
}

/// A tile's four neighbours, as far as the grid has them.
pub(crate) fn sides([rows, cols]: [usize; 2], at: usize) -> impl Iterator<Item = usize> {
    let (row, col) = (at / cols, at % cols);
    let sides = [
        (row > 0, at.wrapping_sub(cols)),
        (col > 0, at.wrapping_sub(1)),
        (col + 1 < cols, at + 1),
        (row + 1 < rows, at + cols),
    ];
    sides.into_iter().filter_map(|(exists, side)| exists.then_some(side))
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
    fn uneven_shares_are_met_too() {
        let shares = Shares::of(&[1.0, 0.3, 1.0, 1.0, 0.55, 1.0, 0.05]);
        let owners = layout(30, 20).patches(shares.clone());
        for node in 0..7 {
            let tiles = owners.iter().filter(|&&owner| owner == node).count();
            assert!((tiles as f64 - 600.0 * shares.of_node(node)).abs() < 1.0, "node {node} has {tiles}");
        }
    }

    #[test]
    fn a_few_dear_tiles_leave_the_nodes_even_and_a_small_change_moves_few() {
        let (shares, mut worst, mut moved) = (Shares::from(16), 0.0, 0);
        let longest = |owners: &[usize], cost: &dyn Fn(usize) -> f64| {
            let mut times = [0.0; 16];
            owners.iter().enumerate().for_each(|(tile, &node)| times[node] += cost(tile));
            times.into_iter().fold(0.0, f64::max) * 16.0 / times.iter().sum::<f64>()
        };
        for lake in [9, 18, 21, 27, 34, 44] {
            let cost = |tile: usize| {
                if [0, 1, 8, 9].contains(&tile.wrapping_sub(lake)) { 3.0 } else { 1.0 + (tile % 7) as f64 / 10.0 }
            };
            let tiles = Tiles { grid: [8, 8], cost: &cost, shape: &|_| (1, 1) };
            let (cut, even) = (tiles.owners(&shares), tiles.owners_near(&shares, &|_| None));
            worst += longest(&even, &cost) / longest(&cut, &cost) / 6.0;
            let cost = |tile: usize| cost(tile) * if tile < 16 { 1.1 } else { 1.0 };
            let later = Tiles { cost: &cost, ..tiles }.owners_near(&shares, &|tile| Some(even[tile]));
            moved += later.iter().zip(&even).filter(|(a, b)| a != b).count();
        }
        assert!(worst < 0.95 && moved <= 6 * 5, "{worst} times as long, and {moved} moves");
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
