//! Moving groups to fit new shares, without the program's help.
//!
//! A node whose part of the work shrinks gives up that part of its groups, by their bytes, and those whose parts grow
//! take them in proportion. Nothing else moves. Groups go in runs, in the order of their declaration, because
//! neighbours in that order tend to read each other's tiles.

use foldhash::HashMap;

use super::{Walk, shift_position};
use crate::NodeId;
use crate::control::{RunLayout, Spillover};

/// A group, as a shift weighs it.
struct Load {
    group: u64,
    home: usize,
    /// Where the program had put it.
    origin: usize,
    bytes: f64,
    /// Whether one of its tiles has been written in the later half of the list so far.
    is_in_use: bool,
}

impl Walk {
    pub(super) fn shift(&mut self, to: RunLayout) {
        if self.split.is_some() && self.position == shift_position(self.position) {
            self.shift_tiles(&parts(&self.schedule.after(0)), &parts(&to));
        } else {
            self.shift_groups(&parts(&self.layout), &parts(&to));
        }
        (self.spillover, self.layout) = (Spillover::new(&to), to);
    }

    fn shift_groups(&mut self, old: &[f64], new: &[f64]) {
        // Groups at work and groups at rest are dealt apart, since giving up the latter relieves nobody for now.
        let (in_use, at_rest): (Vec<Load>, Vec<Load>) = self.loads().into_iter().partition(|load| load.is_in_use);
        for mut loads in [in_use, at_rest] {
            deal(&mut loads, old, new);
            // Those that stay are noted too, so that a tile that is declared later joins its group.
            for Load { group, home, origin, .. } in loads {
                self.rehome(group, home as NodeId, Some(origin as NodeId));
            }
        }
    }

    /// The groups, in the order of their first tiles.
    fn loads(&self) -> Vec<Load> {
        let (mut loads, mut places) = (Vec::new(), HashMap::default());
        for (group, id) in self.groups.runs(0).flat_map(|(group, tiles)| tiles.map(move |id| (group, id))) {
            let tile = self.tiles[id];
            let place = *places.entry(group).or_insert_with(|| {
                let (home, origin) = (tile.home.into(), self.moves.origin_of(group).unwrap_or(tile.home).into());
                loads.push(Load { group, home, origin, bytes: 0.0, is_in_use: false });
                loads.len() - 1
            });
            loads[place].bytes += f64::from(self.tiles.bytes(id));
            loads[place].is_in_use |= self.current(id).version > self.tasks / 2;
        }
        loads
    }
}

/// Each node's part of all the work.
fn parts(layout: &RunLayout) -> Vec<f64> {
    let total: f64 = layout.shares().iter().sum();
    layout.shares().iter().map(|share| share / total).collect()
}

/// Changes the homes of `loads` from what suits the `old` parts to what suits the `new`.
fn deal(loads: &mut [Load], old: &[f64], new: &[f64]) {
    // The bytes that each node has yet to give up, and to take.
    let mut excess = vec![0.0; old.len()];
    for load in &*loads {
        excess[load.home] += load.bytes * (1.0 - new[load.home] / old[load.home]).max(0.0);
    }
    let growth = || old.iter().zip(new).map(|(old, new)| (new - old).max(0.0));
    let scale = excess.iter().sum::<f64>() / growth().sum::<f64>().max(f64::MIN_POSITIVE);
    let mut room: Vec<f64> = growth().map(|growth| growth * scale).collect();
    // What an earlier shift took away goes back first, so that patches become whole again.
    for load in &mut *loads {
        if excess[load.home] > 0.0 && room[load.origin] > 0.0 {
            excess[load.home] -= load.bytes;
            room[load.origin] -= load.bytes;
            load.home = load.origin;
        }
    }
    let mut leaving: Vec<&mut Load> = Vec::new();
    for load in loads.iter_mut().rev() {
        if excess[load.home] > load.bytes / 2.0 {
            excess[load.home] -= load.bytes;
            leaving.push(load);
        }
    }
    leaving.sort_by_key(|load| load.home);
    let mut takers = (0..room.len()).filter(|&node| room[node] > 0.0);
    // What one taker gets too much or too little carries over to the next.
    let (mut taker, mut left) = (None, 0.0);
    for load in leaving {
        while left < load.bytes / 2.0
            && let Some(next) = takers.next()
        {
            (taker, left) = (Some(next), left + room[next]);
        }
        load.home = taker.unwrap_or(load.home);
        left -= load.bytes;
    }
}

#[cfg(test)]
mod tests {
    use super::super::{Batch, Group, Step};
    use super::*;
    use crate::{Access, Mode};

    /// The homes of 48 tiles a node after each of these changes of shares, with the homes at the start first.
    fn homes(changes: &[&[f64]]) -> Vec<Vec<NodeId>> {
        let nodes = changes[0].len();
        let mut layout = RunLayout::equal(nodes as NodeId);
        (2..).zip(changes).for_each(|(position, weights)| layout.shift(position, &RunLayout::weighted(weights)));
        let (mut walk, mut batch) = (Walk::observer(layout.nodes()).in_layout(&layout), Batch::<()>::default());
        for tile in 0..48 * nodes {
            walk.declare(8, Group::on(tile as u64, tile / 48), 0, &mut batch, || None).unwrap();
        }
        let accesses = Vec::from_iter((0..walk.tiles()).map(|tile| Access { tile, mode: Mode::Update }));
        let step = |_| {
            walk.skip(Step { fingerprint: 0, accesses: &accesses }).unwrap();
            walk.stop(&mut batch);
            (0..walk.tiles()).map(|tile| walk.home(tile)).collect()
        };
        (0..=changes.len()).map(step).collect()
    }

    #[test]
    fn an_emptied_nodes_groups_go_in_even_runs_and_come_back() {
        let mut weights = [1.0; 12];
        weights[5] = 0.0;
        let [before, during, after] = &homes(&[&weights, &[1.0; 12]])[..] else { unreachable!() };
        assert!(before.iter().zip(during).all(|(&before, &during)| (before == during) == (before != 5)));
        for node in (0..12).filter(|&node| node != 5) {
            assert!((52..=53).contains(&during.iter().filter(|&&home| home == node).count()));
        }
        assert_eq!(during[5 * 48..6 * 48].chunk_by(|a, b| a == b).count(), 11);
        assert_eq!(before, after);
    }

    #[test]
    fn groups_follow_one_shift_after_another() {
        let homes = homes(&[&[1.0, 0.25, 1.0, 0.75], &[0.5, 1.0, 1.0, 0.5]]);
        for (homes, due) in homes[1..].iter().zip([[64, 16, 64, 48], [32, 64, 64, 32]]) {
            let counts = [0, 1, 2, 3].map(|node| homes.iter().filter(|&&home| home == node).count());
            assert!(counts.iter().zip(due).all(|(count, due)| count.abs_diff(due) <= 1), "{counts:?}");
        }
    }
}
