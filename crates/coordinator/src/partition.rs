//! Nodes that can't reach each other, although their agents reach the registry.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_core::control::Order;
use ledgerline_core::{NodeId, TileId};

use crate::coordinator::{doubled, some_of};
use crate::{Coordinator, MachineId, Time};

#[derive(Default)]
pub(crate) struct Partition {
    /// The nodes that can't reach some peer, and since when.
    cut_off: BTreeMap<NodeId, Time>,
    /// When they are next looked at, so that a wide partition costs nothing for each event.
    look_at: Option<Time>,
    /// How many machines have been given up since the last commit. Each doubles the patience.
    pub moves: u32,
    /// Whether there is nowhere left to move them to.
    pub stalled: bool,
    /// The names of the tiles that they wait for, by owner.
    names: BTreeMap<NodeId, Vec<String>>,
}

impl Partition {
    pub fn note(&mut self, node: NodeId, cut_off: bool, now: Time) {
        if cut_off {
            self.cut_off.entry(node).or_insert(now);
        } else {
            self.forget(node);
        }
    }

    pub fn forget(&mut self, node: NodeId) {
        if self.cut_off.remove(&node).is_some() && self.cut_off.is_empty() {
            *self = Self { moves: self.moves, ..Self::default() };
        }
    }

    /// Peers have new addresses, so earlier failures to reach them say nothing.
    pub fn restart_clocks(&mut self, now: Time) {
        self.cut_off.values_mut().for_each(|since| *since = now);
    }

    pub fn named(&mut self, owner: NodeId, names: Vec<(TileId, String)>) {
        if self.stalled {
            self.names.insert(owner, names.into_iter().map(|(_, name)| name).collect());
        }
    }

    pub fn tiles(&self) -> impl Iterator<Item = &String> {
        self.names.values().flatten()
    }
}

impl Coordinator {
    pub(crate) fn tend_partition(&mut self) {
        if self.partition.cut_off.is_empty() || !self.nodes.all_running() {
            return;
        }
        if self.partition.look_at.is_some_and(|time| !self.due(time)) {
            return;
        }
        let patience = doubled(self.config.patience, self.partition.moves.min(3));
        let oldest = self.partition.cut_off.values().copied().min().unwrap_or(self.now);
        let overdue = oldest + patience <= self.now;
        let next = if overdue { self.now + patience } else { oldest + patience };
        self.partition.look_at = Some(next);
        self.wake_at(next);
        if overdue && !self.move_cut_off_nodes() {
            self.partition.stalled = true;
            self.ask_for_names();
        }
    }

    /// Each node that is cut off, with a peer that it can't reach.
    fn broken_links(&self) -> impl Iterator<Item = (NodeId, NodeId)> {
        let peers = |&node: &NodeId| self.nodes[node].status.unreachable.iter().map(move |&peer| (node, peer));
        self.partition.cut_off.keys().flat_map(peers)
    }

    /// Takes the nodes with broken links off the machine that is cut off from the most others.
    fn move_cut_off_nodes(&mut self) -> bool {
        let mut machines: BTreeMap<MachineId, (BTreeSet<MachineId>, BTreeSet<NodeId>, usize)> = BTreeMap::new();
        for (node, peer) in self.broken_links() {
            let (Some(from), Some(to)) = (self.seat(node).machine, self.seat(peer).machine) else { continue };
            for (here, there, end) in [(from, to, node), (to, from, peer)] {
                let (others, nodes, times_sought) = machines.entry(here).or_default();
                others.insert(there);
                // Within one machine, the fault is with the node that doesn't answer.
                nodes.extend((here != there || end == peer).then_some(end));
                *times_sought += usize::from(end == peer);
            }
        }
        let worst = machines.into_iter().max_by_key(|(machine, (others, _, times_sought))| {
            (!self.hosts[machine].welcomes(self.now), others.len(), *times_sought)
        });
        let Some((_, (_, nodes, _))) = worst else { return false };
        let Some(&first) = nodes.first().filter(|&&node| self.has_elsewhere(node)) else { return false };
        self.log(format!("moving {} and any others there that are cut off from their peers", self.describe(first)));
        self.shun_host_of(first);
        self.move_some(nodes);
        self.partition.moves += 1;
        self.partition.stalled = false;
        self.partition.names.clear();
        true
    }

    fn ask_for_names(&mut self) {
        let mut wanted: BTreeMap<NodeId, BTreeSet<TileId>> = BTreeMap::new();
        for (reader, owner) in self.broken_links().flat_map(|(node, peer)| [(node, peer), (peer, node)]) {
            for &(_, tile) in self.nodes[reader].status.waits_for.iter().filter(|&&(from, _)| from == owner) {
                wanted.entry(owner).or_default().insert(tile);
            }
        }
        for (owner, tiles) in wanted {
            self.order(owner, Order::Name(tiles.into_iter().collect()));
        }
    }

    pub(crate) fn why_cut_off(&self) -> Option<String> {
        self.partition.stalled.then(|| {
            let link = |(node, peer)| format!("{} can't reach {}", self.describe(node), self.describe(peer));
            let tiles = some_of(self.partition.tiles());
            let tiles = if tiles.is_empty() { String::new() } else { format!("tiles {tiles} are out of reach: ") };
            format!(
                "{tiles}{}. Mend the network between them, or add a machine",
                some_of(self.broken_links().map(link))
            )
        })
    }
}
