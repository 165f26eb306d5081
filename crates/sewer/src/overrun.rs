//! Finding heads that the steps could not follow.
//!
//! A full junction has the area that its [steps need](crate::stability), where a bolted pipe has none. Under usual heads that
//! holds less than a real manhole would. Under a hundred metres it can hold a storm's peak, and the levels are then far too low.

use crate::network::{Kind, Link};
use crate::sewer::Sewer;
use crate::structure::Structure;
use crate::water::Water;

/// Up to this far over the top of its table, a node may be a real shaft.
const DEEPEST_M: f64 = 20.0;
/// Above that, the added area of a system of pipes may hold its greatest flow of so many seconds.
const MOST_LAG_S: f64 = 15.0;

/// Where the steps fell short.
pub struct Overrun {
    /// The node whose added area held the most.
    pub node: usize,
    /// The link that needs the most of that area.
    pub link: usize,
    /// A step that would follow them, though they will be far higher.
    pub step_s: f64,
}

impl Sewer {
    /// Judges the peaks in the water of the whole network.
    pub fn overrun(&self, water: &Water) -> Option<Overrun> {
        let mut is_seen = vec![false; water.nodes.len()];
        (0..water.nodes.len()).find_map(|first| self.overrun_in(&self.system(first, &mut is_seen), water))
    }

    /// The nodes that conduits join to one, unless those have been seen.
    fn system(&self, first: usize, is_seen: &mut [bool]) -> Vec<usize> {
        let mut is_new = |node: &usize| !std::mem::replace(&mut is_seen[*node], true);
        let (mut nodes, mut next) = (Vec::from_iter(Some(first).filter(&mut is_new)), 0);
        while let Some(&node) = nodes.get(next) {
            let links = self.links[node].iter().map(|&(link, end)| (&self.network.links[link], end));
            let conduits = links.filter(|(link, _)| matches!(link.kind, Kind::Conduit(_)));
            nodes.extend(conduits.map(|(link, end)| link.ends[1 - end]).filter(&mut is_new));
            next += 1;
        }
        nodes
    }

    fn overrun_in(&self, system: &[usize], water: &Water) -> Option<Overrun> {
        let (network, links) = (&*self.network, || system.iter().flat_map(|&node| &self.links[node]));
        // A pump's own curve sets the head in its main.
        let is_pump = |link: &Link| matches!(link.kind, Kind::Structure(Structure::Pump { .. })) && !link.is_ideal();
        if links().any(|&(link, end)| end == 1 && is_pump(&network.links[link])) {
            return None;
        }
        // What a tide or a lake holds up everywhere eases no head.
        let peak_m = |node: usize| network.nodes[node].invert_m + f64::from(water.nodes[node].peak_m);
        let lowest_m = links().flat_map(|&(link, _)| network.links[link].ends).map(peak_m).reduce(f64::min)?;
        let added_m3 = |node: usize| {
            let (table, invert_m) = (&self.tables[node], network.nodes[node].invert_m);
            let over_m = peak_m(node) - lowest_m.max(invert_m + table.top_m() + DEEPEST_M);
            if self.is_outfall(node) { 0.0 } else { table.added_m2 * over_m.max(0.0) }
        };
        let m3_s = links().map(|&(link, _)| f64::from(water.links[link].peak_m3_s.abs())).fold(1e-3, f64::max);
        let lag_s = system.iter().map(|&node| added_m3(node)).sum::<f64>() / m3_s;
        if lag_s <= MOST_LAG_S {
            return None;
        }
        let node = system.iter().copied().max_by(|&one, &other| added_m3(one).total_cmp(&added_m3(other)))?;
        let need = |link: usize| self.joints[link].liveliest_m2_s2;
        let link = self.links[node].iter().map(|it| it.0).max_by(|&one, &other| need(one).total_cmp(&need(other)))?;
        // The area goes with the square of the step.
        Some(Overrun { node, link, step_s: 0.25 * self.step_s * (MOST_LAG_S / lag_s).sqrt() })
    }
}
