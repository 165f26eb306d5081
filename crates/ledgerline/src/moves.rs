//! Moving groups to other nodes in the course of a list.

use std::collections::VecDeque;

use anyhow::Context;
use foldhash::HashSet;

use crate::grid::Layout;
use crate::patches::{Tiles, sides};
use crate::placement::{check_count, total_cost};
use crate::raw::{RawArray, TileId};
use crate::{Flow, Group, Result, Shares, bad_input};

/// Every move costs a transfer, so none is made unless the busiest node's time falls to this part of what it was.
const WORTHWHILE: f64 = 0.95;
/// A node counts as having this part of an equal share at least, so that one stray tile on a node with next to no
/// share does not hide how the others are loaded.
const LEAST_PART: f64 = 0.125;
/// New tiles join their neighbours' nodes while the busiest node's time is at most this multiple of an even deal's.
const EVEN_ENOUGH: f64 = 1.1;
/// Patches are ragged if they have this many times the rim of new ones.
const RAGGED: f64 = 1.15;
const REFUSED: &str = "the tiles can't be balanced";

/// What new patches would gain, and what they would cost. Both figures are divided by the share of the node that they are of.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Prospect {
    /// How much less of some work the busiest node would have had. It is negative if the present patches are better.
    pub saved: f64,
    /// The most cells that any node would have to send and receive.
    pub moved: f64,
}

impl Flow {
    /// Moves `group` to `node`, modulo the number of nodes: later tasks whose first output is in the group run there,
    /// and so do the recipes of tiles declared in it later. Each tile follows when it is next written.
    ///
    /// A move changes speed, and never results, stamps or the list's hash. Like any call, it must be the same on every
    /// node, so work it out from values that [`Flow::read`] returned, and never from a clock.
    pub fn place(&mut self, group: impl Into<Group>, node: usize) {
        self.walk.place(Group::on(group.into().id(), node));
    }

    /// The untyped form of [`Flow::balance`].
    pub fn balance_raw(&mut self, array: RawArray, costs: &[f64]) -> Result<()> {
        let tile = |index: usize| Some(array.first.saturating_add(index as TileId));
        self.balance_tiles(array.tiling.grid(), &|_| (1, 1), &tile, costs).map(drop)
    }

    /// The untyped form of [`Grid::balance`](crate::grid::Grid::balance). `tile` gives each block's tile, if it has one.
    pub fn balance_blocks_raw(
        &mut self,
        layout: Layout,
        tile: &dyn Fn(usize) -> Option<TileId>,
        costs: &[f64],
    ) -> Result<()> {
        let of_added = |(index, &cost): (usize, &f64)| if cost >= 0.0 && tile(index).is_none() { 0.0 } else { cost };
        check_count(costs.len(), "costs", layout.counts().into()).context(REFUSED)?;
        let costs = Vec::from_iter(costs.iter().enumerate().map(of_added));
        self.balance_tiles(layout.counts().into(), &|index| layout.shape(index), tile, &costs).map(drop)
    }

    /// Moves the tiles if that pays, and returns a node for each that has a cost, whether or not it exists yet.
    pub(crate) fn balance_tiles(
        &mut self,
        grid: [usize; 2],
        shape: &dyn Fn(usize) -> (usize, usize),
        tile: &dyn Fn(usize) -> Option<TileId>,
        costs: &[f64],
    ) -> Result<Vec<usize>> {
        let total = check_count(costs.len(), "costs", grid).and_then(|()| total_cost(costs)).context(REFUSED)?;
        let homes = self.homes((0..costs.len()).map(tile)).context(REFUSED)?;
        let (shares, now) = (self.shares(), |index: usize| homes[index].map(|(_, node)| node));
        let has_all = costs.iter().zip(&homes).all(|(&cost, home)| cost == 0.0 || home.is_some());
        if has_all && is_even(&shares, (costs, total), |index| now(index).unwrap_or(0)) {
            return Ok((0..costs.len()).map(|index| now(index).unwrap_or(0)).collect());
        }
        let next = Tiles { grid, cost: &|index| costs[index], shape }.owners_near(&shares, &now);
        let unmoved = longest(&shares, costs, |index| now(index).unwrap_or(next[index]));
        if longest(&shares, costs, |index| next[index]) < WORTHWHILE * unmoved {
            self.move_all(&homes, &next);
        }
        Ok(next)
    }

    /// Moves the tiles to new patches if the present ones are ragged, however even their loads are.
    pub(crate) fn tidy_tiles(
        &mut self,
        grid: [usize; 2],
        shape: &dyn Fn(usize) -> (usize, usize),
        tile: &dyn Fn(usize) -> Option<TileId>,
        costs: &[f64],
    ) -> Result<()> {
        let total = check_count(costs.len(), "costs", grid).and_then(|()| total_cost(costs)).context(REFUSED)?;
        let homes = self.homes((0..costs.len()).map(tile)).context(REFUSED)?;
        let (tiles, now) = (Tiles { grid, cost: &|index| costs[index], shape }, |index: usize| Some(homes[index]?.1));
        if total > 0.0 {
            let next = tiles.owners_near(&self.shares(), &now);
            let rim = |node: &dyn Fn(usize) -> Option<usize>| tiles.rim(&Vec::from_iter((0..costs.len()).map(node)));
            if rim(&now) as f64 > RAGGED * rim(&|index| now(index).and(Some(next[index]))) as f64 {
                self.move_all(&homes, &next);
            }
        }
        Ok(())
    }

    fn move_all(&mut self, homes: &[Option<(u64, usize)>], next: &[usize]) {
        let shares = self.shares();
        let moves = homes.iter().zip(next).filter_map(|(home, &to)| Some((home.filter(|home| home.1 != to)?.0, to)));
        moves.for_each(|(group, to)| self.walk.place(shares.group(group, to)));
    }

    /// Weighs the moves that [`Flow::balance_tiles`] would consider for `costs`, by what they would have saved of `work`.
    pub(crate) fn weigh_moves(
        &self,
        grid: [usize; 2],
        shape: &dyn Fn(usize) -> (usize, usize),
        tile: &dyn Fn(usize) -> Option<TileId>,
        [costs, work]: [&[f64]; 2],
    ) -> Result<Prospect> {
        let check = |costs: &[f64]| check_count(costs.len(), "costs", grid).and_then(|()| total_cost(costs));
        let total = check(work).and_then(|_| check(costs)).context(REFUSED)?;
        let homes = Vec::from_iter((0..costs.len()).map(|index| Some(usize::from(self.walk.home(tile(index)?)))));
        let shares = self.shares();
        if is_even(&shares, (costs, total), |index| homes[index].unwrap_or(0)) {
            return Ok(Prospect::default());
        }
        let next = Tiles { grid, cost: &|index| costs[index], shape }.owners_near(&shares, &|index| homes[index]);
        let (now, mut moved) = (|index: usize| homes[index].unwrap_or(next[index]), vec![0.0; shares.nodes()]);
        for index in (0..costs.len()).filter(|&index| now(index) != next[index]) {
            let (rows, cols) = shape(index);
            for node in [now(index), next[index]] {
                moved[node] += time(&shares, node, (rows * cols) as f64);
            }
        }
        let saved = longest(&shares, work, now) - longest(&shares, work, |index| next[index]);
        Ok(Prospect { saved, moved: moved.into_iter().fold(0.0, f64::max) })
    }

    /// Gives each tile that has a cost and does not exist yet the least busy of its neighbours' nodes. Returns a node
    /// for each tile that has a cost, unless some have no neighbour, or the loads are then uneven.
    pub(crate) fn adjoin_tiles(
        &self,
        [rows, cols]: [usize; 2],
        tile: &dyn Fn(usize) -> Option<TileId>,
        costs: &[f64],
    ) -> Result<Option<Vec<usize>>> {
        let total =
            check_count(costs.len(), "costs", [rows, cols]).and_then(|()| total_cost(costs)).context(REFUSED)?;
        let mut nodes = Vec::from_iter((0..costs.len()).map(|index| Some(usize::from(self.walk.home(tile(index)?)))));
        let (shares, mut waiting) = (self.shares(), Vec::new());
        let mut times = vec![0.0; shares.nodes()];
        for (index, &cost) in costs.iter().enumerate().filter(|&(_, &cost)| cost > 0.0) {
            match nodes[index] {
                Some(node) => times[node] += time(&shares, node, cost),
                None => waiting.push(index),
            }
        }
        let sides = |at: usize| sides([rows, cols], at);
        let mut front = VecDeque::from(waiting.clone());
        while let Some(index) = front.pop_front() {
            let beside = sides(index).filter_map(|side| nodes[side]).min_by(|&a, &b| times[a].total_cmp(&times[b]));
            if let (None, Some(node)) = (nodes[index], beside) {
                nodes[index] = Some(node);
                times[node] += time(&shares, node, costs[index]);
                front.extend(sides(index).filter(|&side| costs[side] > 0.0 && nodes[side].is_none()));
            }
        }
        let suits =
            waiting.iter().all(|&index| nodes[index].is_some()) && times.iter().all(|&it| it <= EVEN_ENOUGH * total);
        Ok(suits.then(|| nodes.into_iter().map(Option::unwrap_or_default).collect()))
    }

    /// The group and home of each tile. No two may share a group.
    fn homes(&self, tiles: impl Iterator<Item = Option<TileId>>) -> Result<Vec<Option<(u64, usize)>>> {
        let mut seen = HashSet::default();
        let mut home = |tile: TileId| {
            let group = self.group_raw(tile)?.id();
            if !seen.insert(group) {
                return Err(bad_input(format!("two of them are in group {group}; give each a group of its own")));
            }
            Ok((group, self.walk.home(tile).into()))
        };
        tiles.map(|tile| tile.map(&mut home).transpose()).collect()
    }
}

/// The time that a node takes for some cost, if it works at a speed in proportion to its share.
fn time(shares: &Shares, node: usize, cost: f64) -> f64 {
    cost / shares.of_node(node).max(LEAST_PART / shares.nodes() as f64)
}

/// Whether not even a perfect deal of these costs, with their total, would be worth any moves.
fn is_even(shares: &Shares, (costs, total): (&[f64], f64), node: impl Fn(usize) -> usize) -> bool {
    let least = total / (0..shares.nodes()).map(|node| time(shares, node, 1.0).recip()).sum::<f64>();
    total == 0.0 || WORTHWHILE * longest(shares, costs, node) < least
}

/// The [`time`] of the node that takes longest.
fn longest(shares: &Shares, costs: &[f64], node: impl Fn(usize) -> usize) -> f64 {
    let mut times = vec![0.0; shares.nodes()];
    for (index, cost) in costs.iter().enumerate().filter(|&(_, &cost)| cost > 0.0) {
        let node = node(index);
        times[node] += time(shares, node, *cost);
    }
    times.into_iter().fold(0.0, f64::max)
}

#[cfg(test)]
mod tests {
    use ledgerline_core::control;
    use ledgerline_core::walk::{Batch, Walk};

    use super::*;
    use crate::grid::{Block, Grid};
    use crate::sequential::Sequential;
    use crate::{Array, Placement, Tiling};

    const SIDE: usize = 48;

    /// A flow that only watches a run with these shares, and an array of 48 by 48 tiles.
    fn watch(shares: &[f64], placement: &Placement) -> (Flow, Array<u8>) {
        let layout = control::RunLayout::weighted(shares);
        let walk = Walk::skipping_nothing(layout.nodes()).in_layout(&layout);
        let mut flow = Flow::with(walk, 0, layout.nodes(), Box::new(Sequential::without_kernels()));
        let array = flow.array("a", Tiling::matrix([SIDE; 2], [1; 2]), placement);
        (flow, array)
    }

    fn homes(flow: &Flow) -> Vec<usize> {
        (0..SIDE * SIDE).map(|tile| flow.walk.home(tile as TileId).into()).collect()
    }

    /// A wet disc, which costs ten times as much as dry land, and crosses the array as `time` goes from 0 to 1.
    fn costs(time: f64) -> Vec<f64> {
        let cost = |(i, j): (f64, f64)| if (i - 10.0 - 20.0 * time).hypot(j - 48.0 * time) < 12.0 { 10.0 } else { 1.0 };
        (0..SIDE * SIDE).map(|tile| cost(((tile / SIDE) as f64, (tile % SIDE) as f64))).collect()
    }

    fn differences(a: &[usize], b: &[usize]) -> usize {
        a.iter().zip(b).filter(|(a, b)| a != b).count()
    }

    fn rim(homes: &[usize]) -> usize {
        differences(homes, &homes[SIDE..]) + homes.chunks(SIDE).map(|row| differences(row, &row[1..])).sum::<usize>()
    }

    #[test]
    fn a_moving_load_stays_even_and_compact_with_fewer_moves_than_fresh_cuts() {
        for shares in [&[1.0; 16][..], &[1.0; 7], &[1.0, 0.33, 1.0, 1.0, 0.6, 1.0, 1.0, 1.0, 1.0, 1.0, 1.0, 1.0]] {
            let (mut flow, array) = watch(shares, &Placement::blocks());
            let (mut moves, mut fresh_moves, mut fresh) = (0, 0, homes(&flow));
            for costs in (0..=100).map(|step| costs(f64::from(step) / 100.0)) {
                let (before, shares) = (homes(&flow), flow.shares());
                flow.balance(array, &costs);
                let after = homes(&flow);
                let cut = Tiles { grid: [SIDE; 2], cost: &|tile| costs[tile], shape: &|_| (1, 1) }.owners(&shares);
                let ratio = longest(&shares, &costs, |tile| after[tile]) / costs.iter().sum::<f64>();
                assert!(ratio < 1.15, "the busiest node has {ratio} times its share");
                assert!(rim(&after) * 4 <= rim(&cut) * 5, "{} edges are cut, and not {}", rim(&after), rim(&cut));
                (moves, fresh_moves) = (moves + differences(&before, &after), fresh_moves + differences(&fresh, &cut));
                fresh = cut;
            }
            println!("{} nodes: {moves} moves, and {fresh_moves} with fresh cuts", shares.len());
            assert!(moves > 0 && 4 * moves < 3 * fresh_moves);
        }
    }

    #[test]
    fn an_even_load_and_no_load_move_nothing() {
        let (mut flow, array) = watch(&[1.0; 6], &Placement::block_cyclic(1));
        let before = flow.walk.end(&mut Batch::<()>::default());
        [1.0, 0.0].into_iter().for_each(|cost| flow.balance(array, &[cost; SIDE * SIDE]));
        flow.check().unwrap();
        assert_eq!(flow.walk.end(&mut Batch::<()>::default()), before);
    }

    #[test]
    fn a_move_changes_the_walks_hash_and_later_tiles_but_not_the_lists_hash_or_any_owner() {
        let (mut flow, array) = watch(&[1.0; 4], &Placement::by_hand(|_, j| j as u64));
        let before = flow.walk.end(&mut Batch::<()>::default()).unwrap();
        flow.place(1, 7);
        let after = flow.walk.end(&mut Batch::<()>::default()).unwrap();
        assert!(after.list_hash == before.list_hash && after.walk_hash != before.walk_hash);
        let (moved, late) = (array.at(5, 1), flow.tile::<u8>("late", 1, 1));
        assert_eq!([flow.walk.owner(moved.id()), flow.walk.home(moved.id()), flow.walk.owner(late.id())], [1, 3, 3]);
        flow.task("both", (moved.update(), array.at(0, 2).write()), |_| ());
        assert_eq!([flow.walk.owner(moved.id()), flow.walk.owner(2), flow.walk.home(2)], [3, 3, 2]);
    }

    #[test]
    fn a_grid_balances_the_blocks_that_it_has() {
        let (mut flow, _) = watch(&[1.0; 2], &Placement::blocks());
        let layout = Layout::new(8, 64).block(8, 8);
        let mut grid = Grid::<f32>::empty(&mut flow, "g", layout);
        layout.blocks().take(4).for_each(|block| grid.add(&mut flow, block, Group::on(block.index as u64, 0), |_| ()));
        grid.balance(&mut flow, &[1.0; 8]);
        let tiles = layout.blocks().filter_map(|block| grid.tile(&block));
        assert_eq!(tiles.map(|(tile, _)| flow.walk.home(tile.id())).collect::<Vec<_>>(), [0, 0, 1, 1]);
    }

    #[test]
    fn a_grid_that_grows_along_a_winding_band_stays_even_and_is_cut_across_the_band() {
        let (mut flow, _) = watch(&[1.0; 6], &Placement::blocks());
        let layout = Layout::new(8 * SIDE, 8 * SIDE).block(8, 8);
        let mut grid = Grid::<f32>::empty(&mut flow, "g", layout);
        for reached in 6..=SIDE {
            let in_band = |(i, j): (usize, usize)| j < reached && i.abs_diff(20 + j.abs_diff(24) / 3) < 2;
            let costs = Vec::from_iter((0..SIDE * SIDE).map(|tile| f64::from(in_band((tile / SIDE, tile % SIDE)))));
            for (block, group) in grid.extend(&mut flow, &costs) {
                grid.add(&mut flow, block, group, |_| ());
            }
            let home = |block: Block| grid.tile(&block).map(|(tile, _)| usize::from(flow.walk.home(tile.id())));
            let homes = Vec::from_iter(layout.blocks().map(home));
            assert!(homes.iter().zip(&costs).all(|(home, &cost)| home.is_some() == (cost > 0.0)));
            let most = (0..6).map(|node| homes.iter().filter(|&&home| home == Some(node)).count()).max().unwrap();
            assert!(most <= reached / 2 + 2, "a node has {most} of {} blocks", 3 * reached);
            let cut =
                |by: usize| homes.iter().zip(&homes[by..]).filter(|(a, b)| a.and(**b).is_some() && a != b).count();
            assert!(cut(1) + cut(SIDE) <= 5 * 5, "{} edges are cut at {reached}", cut(1) + cut(SIDE));
        }
        flow.check().unwrap();
    }

    #[test]
    fn blocks_that_a_shift_has_strewn_are_gathered_into_patches_and_tidy_ones_stay() {
        let (mut layout, mut weights) = (control::RunLayout::equal(64), [1.0; 64]);
        [3, 12, 21, 30, 39, 48, 57].into_iter().for_each(|node| weights[node] = 0.4);
        layout.shift(1, &control::RunLayout::weighted(&weights));
        let walk = Walk::skipping_nothing(64).in_layout(&layout);
        let mut flow = Flow::with(walk, 0, 64, Box::new(Sequential::without_kernels()));
        let (grid, costs) = (Grid::new(&mut flow, "g", Layout::new(42, 42).block(1, 1), |_, _| 0_u8), [1.0; 42 * 42]);
        let look = |flow: &Flow| {
            let homes = Vec::from_iter(grid.blocks_after(0).map(|block| flow.home(grid.tile(&block).unwrap().0)));
            let pairs = (0..homes.len()).flat_map(|at| sides([42; 2], at).map(move |side| (at, side)));
            let neighbours = HashSet::from_iter(pairs.map(|(a, b)| (homes[a], homes[b])).filter(|(a, b)| a != b)).len();
            (neighbours, longest(&flow.shares(), &costs, |at| homes[at]), homes)
        };
        let first = look(&flow);
        grid.tidy(&mut flow, &costs);
        assert_eq!(look(&flow), first);
        let tile = flow.tile::<u8>("other", 1, 0);
        flow.task("first", tile.write(), |_| ());
        flow.walk.stop(&mut Batch::<()>::default());
        let strewn = look(&flow);
        grid.tidy(&mut flow, &costs);
        let tidied = look(&flow);
        println!("{:?}", [&first, &strewn, &tidied].map(|it| (it.0, it.1, differences(&it.2, &first.2))));
        assert!(4 * tidied.0 < 3 * strewn.0 && tidied.1 <= 1.05 * strewn.1);
    }

    #[test]
    fn a_grid_keeps_to_its_part_of_the_nodes() {
        let (mut flow, _) = watch(&[1.0; 6], &Placement::blocks());
        let layout = Layout::new(8 * 6, 8 * 5).block(8, 8);
        let (grid, mut counts) = (Grid::<f32>::empty(&mut flow, "g", layout), [0; 6]);
        for (_, group) in flow.on_part_of_the_nodes(0.25..4.0 / 6.0, |flow| grid.extend(flow, &[1.0; 30])) {
            counts[usize::from(flow.walk.node_of(group))] += 1;
        }
        assert_eq!((counts, flow.shares().of_node(0)), ([0, 6, 12, 12, 0, 0], 1.0 / 6.0));
    }

    #[test]
    fn new_blocks_join_their_neighbours_until_the_loads_are_uneven() {
        let (mut flow, _) = watch(&[1.0; 4], &Placement::blocks());
        let layout = Layout::new(8 * SIDE, 8 * SIDE).block(8, 8);
        let mut grid = Grid::<f32>::empty(&mut flow, "g", layout);
        let rows = |rows: std::ops::Range<usize>| {
            Vec::from_iter((0..SIDE * SIDE).map(move |at| rows.contains(&(at / SIDE)).into()))
        };
        assert!(grid.adjoin(&mut flow, &rows(10..42)).is_none());
        for (block, group) in grid.extend(&mut flow, &rows(10..42)) {
            grid.add(&mut flow, block, group, |_| ());
        }
        // Two rows more at the top, of which the first touches no block that has been added.
        let before = flow.walk.end(&mut Batch::<()>::default());
        let new = grid.adjoin(&mut flow, &rows(8..42)).unwrap();
        assert!(new.iter().map(|(block, _)| block.index).eq(8 * SIDE..10 * SIDE));
        assert_eq!(flow.walk.end(&mut Batch::<()>::default()), before);
        let top = grid.layout().blocks().skip(10 * SIDE).take(SIDE);
        let top = Vec::from_iter(top.map(|block| flow.walk.home(grid.tile(&block).unwrap().0.id())));
        assert!(new.iter().all(|&(_, group)| top.contains(&flow.walk.node_of(group))));
        // The list must not depend on which of the two is used.
        let ids = |new: Vec<(Block, Group)>| Vec::from_iter(new.into_iter().map(|(block, group)| (block, group.id())));
        assert_eq!(ids(new), ids(grid.extend(&mut flow, &rows(8..42))));
        assert!(grid.adjoin(&mut flow, &rows(0..42)).is_none());
        let mut island = rows(10..42);
        island[0] = 1.0;
        assert!(grid.adjoin(&mut flow, &island).is_none());
    }

    #[test]
    fn bad_costs_and_shared_groups_are_refused() {
        for (placement, costs, why) in [
            (Placement::blocks(), vec![1.0], "1 costs for 2304 tiles"),
            (Placement::blocks(), vec![-1.0; SIDE * SIDE], "cost 0"),
            (Placement::by_hand(|i, _| i as u64), vec![1.0; SIDE * SIDE], "a group of its own"),
        ] {
            let (mut flow, array) = watch(&[1.0], &placement);
            flow.balance(array, &costs);
            assert!(flow.check().unwrap_err().to_string().contains(why));
        }
    }
}
