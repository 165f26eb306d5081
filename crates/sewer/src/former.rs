//! Going on from the water of an earlier run, whose network may have been another.
//!
//! Levels are kept, and not volumes. A full pipe's water would have no room in a smaller one, and would erupt.

use crate::DRY_M;
use crate::network::{Kind, Role};
use crate::sewer::Sewer;
use crate::tank;
use crate::water::{Flow, Store, Water};

/// A node at the end of an earlier run.
#[derive(Clone, Copy)]
#[allow(missing_docs, reason = "their names say what they are")]
pub struct Former {
    pub store: Store,
    pub level_m: f64,
    pub invert_m: f64,
}

impl Former {
    fn is_dry(&self) -> bool {
        self.level_m <= self.invert_m + DRY_M
    }
}

impl Sewer {
    /// The water at a time, given what each node and link had then unless it is new. What is unchanged keeps its bits.
    pub fn go_on(&self, nodes: &[Option<Former>], links: &[Option<Flow>], time_s: f64) -> Water {
        let mut water = self.first_water();
        for (node, former) in nodes.iter().enumerate() {
            former.inspect(|former| water.nodes[node] = self.at_former_level(node, former, time_s));
        }
        water.links.iter_mut().zip(links).for_each(|(flow, former)| *flow = former.unwrap_or(*flow));
        let mut is_done = Vec::from_iter(nodes.iter().map(Option::is_some));
        for first in 0..nodes.len() {
            if !is_done[first] && self.network.nodes[first].role == Role::Junction {
                self.flood_new_junctions(first, (nodes, &mut is_done), &mut water, time_s);
            }
        }
        water
    }

    fn at_former_level(&self, node: usize, former: &Former, time_s: f64) -> Store {
        let (mut store, invert_m) = (former.store, self.network.nodes[node].invert_m);
        if !self.has_street(node) {
            store.traded_m3_s = 0.0;
        }
        if !self.passes_on(node) {
            (store.m3, store.passing_m3) = (store.standing_m3(), 0.0);
        }
        if self.is_outfall(node) {
            store.m3 = store.passing_m3;
        } else if (invert_m, self.level_m(node, &store, time_s)) != (former.invert_m, former.level_m) {
            let depth_m = if former.is_dry() { 0.0 } else { (former.level_m - invert_m).max(0.0) };
            (store.m3, store.rising_m_s) = (store.passing_m3 + tank::volume_m3(&self.tables[node].rows, depth_m), 0.0);
        }
        store.peak_m = (store.peak_m + (former.invert_m - invert_m) as f32).max(0.0);
        store
    }

    /// Fills a new junction, and those that new ones join it to, up to the lowest level around them. A manhole that is put
    /// into a drowned pipe would otherwise start empty, and the water would rush in.
    fn flood_new_junctions(
        &self,
        first: usize,
        (former, is_done): (&[Option<Former>], &mut [bool]),
        water: &mut Water,
        time_s: f64,
    ) {
        let (network, mut group, mut next, mut lowest_m) = (&*self.network, vec![first], 0, f64::INFINITY);
        let mut meets_former = false;
        is_done[first] = true;
        while let Some(&node) = group.get(next) {
            next += 1;
            for &(link, end) in &self.links[node] {
                let (link, other) = (&network.links[link], network.links[link].ends[1 - end]);
                if former[other].is_none() && network.nodes[other].role == Role::Junction {
                    group.extend((!std::mem::replace(&mut is_done[other], true)).then_some(other));
                } else {
                    meets_former |= former[other].is_some();
                    lowest_m = lowest_m.min(self.level_m(other, &water.nodes[other], time_s));
                }
                // Only an open pipe that the water has reached says what level is behind it.
                let is_open = matches!(link.kind, Kind::Conduit(_)) && !link.has_flap;
                let is_reached = |former: Former| former.level_m > link.sills_m[1 - end] + DRY_M;
                if !is_open || !former[other].is_none_or(is_reached) {
                    lowest_m = f64::NEG_INFINITY;
                }
            }
        }
        for node in group.into_iter().filter(|_| meets_former) {
            let (store, depth_m) = (&mut water.nodes[node], lowest_m - network.nodes[node].invert_m);
            store.m3 = store.m3.max(tank::volume_m3(&self.tables[node].rows, depth_m.max(0.0)));
        }
    }
}
