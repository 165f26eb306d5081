//! Nodes that can't reach each other, although their agents reach the registry.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_core::control::Order;
use ledgerline_core::{NodeId, TileId};

use crate::clock::doubled;
use crate::relocation::move_some;
use crate::run::{Destination, Run};
use crate::text::some_of;
use crate::{MachineId, Time};

#[derive(Default)]
pub(crate) struct Partition {
    /// The nodes that can't reach some peer, and since when.
    cut_off: BTreeMap<NodeId, Time>,
    /// When they are next looked at, so that a wide partition costs nothing for each event.
    look_at: Option<Time>,
    /// How many machines have been given up since the last commit. Each doubles the patience.
    moves: u32,
    /// Whether there is nowhere left to move them to.
    stalled: bool,
    /// The names of the tiles that they wait for.
    names: BTreeMap<TileId, String>,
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

    pub fn named(&mut self, names: Vec<(TileId, String)>) {
        if self.stalled {
            self.names.extend(names);
        }
    }

    pub fn tiles(&self) -> impl Iterator<Item = &String> {
        self.names.values()
    }

    pub fn is_stalled(&self) -> bool {
        self.stalled
    }

    pub fn save_committed(&mut self) {
        self.moves = 0;
    }

    pub fn poll(&mut self, run: &mut Run) {
        if self.cut_off.is_empty() || !run.nodes.all_running() {
            return;
        }
        if self.look_at.is_some_and(|time| !run.clock.due(time)) {
            return;
        }
        let patience = doubled(run.config.patience, self.moves.min(3));
        let oldest = self.cut_off.values().copied().min().unwrap_or(run.now());
        let overdue = oldest + patience <= run.now();
        let next = if overdue { run.now() + patience } else { oldest + patience };
        self.look_at = Some(next);
        run.clock.wake_at(next);
        if overdue && !self.move_cut_off_nodes(run) {
            self.stalled = true;
            self.ask_for_names(run);
        }
    }

    /// Each node that is cut off, with a peer that it can't reach.
    fn broken_links(&self, run: &Run) -> impl Iterator<Item = (NodeId, NodeId)> {
        let peers = |&node: &NodeId| run.nodes[node].status.unreachable.iter().map(move |&peer| (node, peer));
        self.cut_off.keys().flat_map(peers)
    }

    /// Takes the nodes with broken links off the machine that is cut off from the most others.
    fn move_cut_off_nodes(&mut self, run: &mut Run) -> bool {
        let mut machines: BTreeMap<MachineId, (BTreeSet<MachineId>, BTreeSet<NodeId>, usize)> = BTreeMap::new();
        for (node, peer) in self.broken_links(run) {
            let (Some(from), Some(to)) = (run.machine_of(node), run.machine_of(peer)) else { continue };
            for (here, there, end) in [(from, to, node), (to, from, peer)] {
                let (others, nodes, times_sought) = machines.entry(here).or_default();
                others.insert(there);
                // Within one machine, the fault is with the node that doesn't answer.
                nodes.extend((here != there || end == peer).then_some(end));
                *times_sought += usize::from(end == peer);
            }
        }
        let worst = machines.into_iter().max_by_key(|(machine, (others, _, times_sought))| {
            (!run.hosts[*machine].accepts_nodes(run.now()), others.len(), *times_sought)
        });
        let Some((_, (_, nodes, _))) = worst else { return false };
        let Some(&first) = nodes.first().filter(|&&node| run.has_elsewhere(node)) else { return false };
        run.log(format!("moving {} and any others there that are cut off from their peers", run.describe(first)));
        run.avoid_machine_of(first);
        move_some(run, nodes.into_iter().map(|node| (node, Destination::Elsewhere)));
        self.moves += 1;
        self.stalled = false;
        self.names.clear();
        true
    }

    fn ask_for_names(&mut self, run: &mut Run) {
        let mut wanted = BTreeSet::new();
        for (reader, owner) in self.broken_links(run).flat_map(|(node, peer)| [(node, peer), (peer, node)]) {
            let waits = run.nodes[reader].status.waits_for.iter();
            wanted.extend(waits.filter(|&&(from, _)| from == owner).map(|&(_, tile)| tile));
        }
        self.names.retain(|tile, _| wanted.contains(tile));
        // Only the node that declared a tile knows its name, and after a move that is not its owner.
        if !wanted.is_empty() {
            run.broadcast(Order::Name(wanted.into_iter().collect()));
        }
    }

    /// What the run waits for, if there is nowhere left to move nodes to.
    pub fn reason(&self, run: &Run) -> Option<String> {
        self.stalled.then(|| {
            let link = |(node, peer)| format!("{} can't reach {}", run.describe(node), run.describe(peer));
            let tiles = some_of(self.tiles());
            let tiles = if tiles.is_empty() { String::new() } else { format!("tiles {tiles} are out of reach: ") };
            format!(
                "{tiles}{}. Mend the network between them, or add a machine",
                some_of(self.broken_links(run).map(link))
            )
        })
    }
}
