//! Which node owns each tile of an array.

use std::sync::Arc;

use crate::patches::Tiles;
use crate::{Arg, Group, Result, Shares, bad_input};

/// How an array's tiles are spread over the nodes. It changes speed and never results.
///
/// Arrays with the same number of tiles each way and equal placements put matching tiles in one group, so a task that
/// writes both needs no transfer.
#[derive(Clone)]
pub struct Placement(Rule);

#[derive(Clone)]
enum Rule {
    Blocks,
    BlockCyclic(usize),
    Weighted(Arc<[f64]>),
    Listed(Arc<[Group]>),
    ByHand(Arc<dyn Fn(usize, usize) -> Group + Send + Sync>),
}

impl Placement {
    /// Each node gets one compact patch, with the same number of tiles give or take one. Best for stencils.
    pub fn blocks() -> Self {
        Self(Rule::Blocks)
    }

    /// Squares of `side` by `side` tiles are dealt out in turn over a grid of nodes. Best when the work moves across
    /// the array, as in a factorisation.
    pub fn block_cyclic(side: usize) -> Self {
        Self(Rule::BlockCyclic(side))
    }

    /// Like [`Placement::blocks`], with about the same total cost on each node. `costs` has one for each tile, row
    /// by row.
    pub fn weighted(costs: impl IntoIterator<Item = f64>) -> Self {
        Self(Rule::Weighted(costs.into_iter().collect()))
    }

    /// `group(i, j)` gives the group of the tile in row `i` and column `j`: a number, or [`Group::on`].
    pub fn by_hand<G: Into<Group>>(group: impl Fn(usize, usize) -> G + Send + Sync + 'static) -> Self {
        Self(Rule::ByHand(Arc::new(move |i, j| group(i, j).into())))
    }

    /// Like [`Placement::by_hand`], with one group for each tile, row by row.
    pub fn listed(groups: impl IntoIterator<Item = Group>) -> Self {
        Self(Rule::Listed(groups.into_iter().collect()))
    }

    /// The group of each tile of a `grid` of tiles, row by row. Only the groups' nodes depend on `shares`, which
    /// is [`Flow::shares`](crate::Flow::shares) or a number of nodes.
    pub fn groups(&self, grid: [usize; 2], shares: impl Into<Shares>) -> Result<Vec<Group>> {
        let mut shares = shares.into();
        if grid.contains(&0) {
            return Ok(Vec::new());
        }
        let places = (0..grid[0]).flat_map(|i| (0..grid[1]).map(move |j| (i, j)));
        // Tiles count as square, since arrays with tiles of any shape must match.
        let patches = |cost: &dyn Fn(usize) -> f64| Tiles { grid, cost, shape: &|_| (1, 1) }.owners(&shares);
        let (kind, owners) = match &self.0 {
            Rule::ByHand(group) => return Ok(places.map(|(i, j)| group(i, j)).collect()),
            Rule::Listed(groups) => return check_count(groups.len(), "groups", grid).map(|()| groups.to_vec()),
            Rule::Blocks => ("blocks".fold(0), patches(&|_| 1.0)),
            Rule::Weighted(costs) => {
                check_count(costs.len(), "costs", grid)?;
                check_costs(costs)?;
                (("weighted", &costs[..]).fold(0), patches(&|tile| costs[tile]))
            }
            Rule::BlockCyclic(0) => return Err(bad_input("a block-cyclic placement needs a side of at least 1 tile")),
            &Rule::BlockCyclic(side) => {
                // The deal takes no notice of uneven shares, which leaves them to the walk.
                shares = shares.nodes().into();
                let [down, across] = node_grid(grid.map(|tiles| tiles.div_ceil(side)), shares.nodes());
                let owners = places.map(|(i, j)| i / side % down * across + j / side % across);
                (("block-cyclic", side).fold(0), owners.collect())
            }
        };
        let family = grid.fold(kind);
        Ok(owners.into_iter().enumerate().map(|(tile, node)| shares.group(tile.fold(family), node)).collect())
    }
}

pub(crate) fn check_count(count: usize, what: &str, [rows, cols]: [usize; 2]) -> Result<()> {
    if count == rows * cols {
        return Ok(());
    }
    Err(bad_input(format!("the placement has {count} {what} for {} tiles; give one each", rows * cols)))
}

/// Checks each cost, and returns their total.
pub(crate) fn total_cost(costs: &[f64]) -> Result<f64> {
    if let Some(tile) = costs.iter().position(|cost| !(cost.is_finite() && *cost >= 0.0)) {
        return Err(bad_input(format!("cost {tile} of the placement is {}; costs are 0 or more", costs[tile])));
    }
    Ok(costs.iter().sum())
}

fn check_costs(costs: &[f64]) -> Result<()> {
    let total = total_cost(costs)?;
    if total > 0.0 && total.is_finite() {
        return Ok(());
    }
    Err(bad_input(format!("the placement's costs add up to {total}; the total must be finite and above 0")))
}

/// The grid of nodes that puts the most of them to work, and of those the nearest to square.
fn node_grid([rows, cols]: [usize; 2], nodes: usize) -> [usize; 2] {
    let grids = (1..=nodes).filter(|down| nodes.is_multiple_of(*down)).map(|down| [down, nodes / down]);
    grids.max_by_key(|&[down, across]| (down.min(rows) * across.min(cols), down.min(across))).unwrap_or([1, 1])
}

#[cfg(test)]
mod tests {
    use ledgerline_core::walk::{Batch, Walk};

    use super::*;

    /// Each tile's owner, and the hash of a list that declares them all.
    fn place(placement: &Placement, grid: [usize; 2], nodes: usize) -> (Vec<usize>, u64) {
        let (mut walk, mut batch) = (Walk::observer(nodes as u16), Batch::<()>::default());
        for group in placement.groups(grid, nodes).unwrap() {
            walk.declare(8, group, 0, &mut batch, || None).unwrap();
        }
        ((0..walk.tiles()).map(|tile| walk.owner(tile).into()).collect(), walk.end(&mut batch).unwrap().list_hash)
    }

    fn loads(owners: &[usize], nodes: usize, cost: impl Fn(usize) -> f64) -> Vec<f64> {
        let mut loads = vec![0.0; nodes];
        owners.iter().enumerate().for_each(|(tile, &node)| loads[node] += cost(tile));
        loads
    }

    #[test]
    fn the_list_hash_is_the_same_on_any_number_of_nodes() {
        let weighted = Placement::weighted((0..35).map(f64::from));
        let by_hand = Placement::by_hand(|i, _| i as u64);
        for placement in [Placement::blocks(), Placement::block_cyclic(2), weighted, by_hand] {
            let hashes = [1, 2, 7, 41, 1000].map(|nodes| place(&placement, [5, 7], nodes).1);
            assert_eq!(hashes, [hashes[0]; 5]);
        }
    }

    #[test]
    fn blocks_are_even_and_compact() {
        for (grid, nodes) in [([32, 32], 16), ([60, 40], 41), ([100, 1], 7), ([1, 100], 7), ([283, 283], 600)] {
            let (owners, _) = place(&Placement::blocks(), grid, nodes);
            let share = owners.len() as f64 / nodes as f64;
            assert!(loads(&owners, nodes, |_| 1.0).iter().all(|load| (load - share).abs() <= 1.0));
            let differs = |a: usize, b: usize| usize::from(owners.get(b).is_some_and(|node| *node != owners[a]));
            let right = |tile: usize| if (tile + 1).is_multiple_of(grid[1]) { tile } else { tile + 1 };
            let cut: usize = (0..owners.len()).map(|t| differs(t, right(t)) + differs(t, t + grid[1])).sum();
            assert!(cut as f64 <= 2.3 * share.sqrt() * nodes as f64, "{grid:?} on {nodes} cuts {cut} edges");
        }
    }

    #[test]
    fn weighted_loads_are_within_one_tile_of_the_mean() {
        let cost = |tile: usize| if tile % 20 < 3 { 10.0 } else { 0.1 };
        let (owners, _) = place(&Placement::weighted((0..400).map(cost)), [20, 20], 6);
        let loads = loads(&owners, 6, cost);
        let mean = loads.iter().sum::<f64>() / 6.0;
        assert!(loads.iter().all(|load| (load - mean).abs() <= 10.0), "{loads:?}");
    }

    #[test]
    fn block_cyclic_deals_over_a_grid_of_nodes() {
        assert_eq!(place(&Placement::block_cyclic(1), [3, 3], 4).0, [0, 1, 0, 2, 3, 2, 0, 1, 0]);
        assert_eq!(place(&Placement::block_cyclic(2), [10, 1], 4).0, [0, 0, 1, 1, 2, 2, 3, 3, 0, 0]);
    }

    #[test]
    fn bad_placements_are_refused() {
        let refusal = |placement: Placement| placement.groups([1, 2], 3).unwrap_err().to_string();
        assert!(refusal(Placement::weighted([1.0])).contains("1 costs for 2 tiles"));
        assert!(refusal(Placement::weighted([1.0, f64::NAN])).contains("cost 1"));
        assert!(refusal(Placement::weighted([0.0, 0.0])).contains("add up to 0"));
        assert!(refusal(Placement::block_cyclic(0)).contains("at least 1"));
    }

    #[test]
    fn a_grid_without_tiles_has_no_groups() {
        for grid in [[0, 0], [0, 3], [3, 0]] {
            assert_eq!(Placement::blocks().groups(grid, 4).unwrap(), []);
        }
    }
}
