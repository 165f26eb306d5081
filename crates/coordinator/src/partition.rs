//! Nodes that can't reach each other, although their agents reach the registry.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledgerline_core::control::Order;
use ledgerline_core::{NodeId, TileId};

use crate::clock::doubled;
use crate::relocation::move_some;
use crate::run::{Destination, Run};
use crate::text::{out_of_reach, some_of};
use crate::{MachineId, Time, reach};

/// So many moves are tried, however short the stall's time-out is.
const LEAST_MOVES: u32 = 3;

/// The moves since a task last got further, or the network was mended.
#[derive(Clone, Copy, Default)]
struct InVain {
    moves: u32,
    /// For how long nodes were cut off before them.
    waited: Duration,
}

#[derive(Default)]
pub(crate) struct Partition {
    /// The nodes that can't reach some peer, and since when.
    cut_off: BTreeMap<NodeId, Time>,
    /// When they are next looked at, so that a wide partition costs nothing for each event.
    look_at: Option<Time>,
    /// How many machines have been given up since the last commit. Each doubles the patience.
    moves: u32,
    in_vain: InVain,
    /// Whether they are cut off although a move has been tried, or none can be.
    stalled: bool,
    /// Whether no further move will be tried.
    hopeless: bool,
    /// The names of the tiles that they wait for.
    names: BTreeMap<TileId, String>,
}

impl Partition {
    pub fn note(&mut self, node: NodeId, cut_off: bool, now: Time) {
        if cut_off {
            self.cut_off.entry(node).or_insert(now);
        } else {
            let was_stalled = self.stalled;
            self.forget(node);
            if was_stalled && self.cut_off.is_empty() {
                self.progressed();
            }
        }
    }

    pub fn progressed(&mut self) {
        self.in_vain = InVain::default();
    }

    pub fn forget(&mut self, node: NodeId) {
        if self.cut_off.remove(&node).is_some() && self.cut_off.is_empty() {
            *self = Self { moves: self.moves, in_vain: self.in_vain, ..Self::default() };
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

    /// The tiles that the nodes wait for, or else all those of the peers that they can't reach.
    pub fn tiles(&self, run: &Run) -> Vec<String> {
        if self.stalled && self.names.is_empty() {
            return run.tiles_of(BTreeSet::from_iter(self.broken_links(run).map(|(_, peer)| peer)));
        }
        self.names.values().cloned().collect()
    }

    pub fn is_hopeless(&self) -> bool {
        self.hopeless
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
        // The verdict is there before the first move is due.
        reach::is_known(run);
        let InVain { moves, waited } = self.in_vain;
        let (now, least) = (run.now(), run.config.patience);
        let may_move = moves < LEAST_MOVES || waited < run.config.stall_timeout;
        let patience = if may_move { doubled(least, self.moves.min(3)) } else { least };
        let oldest = self.cut_off.values().copied().min().unwrap_or(now);
        let next = [oldest + least, oldest + patience].into_iter().find(|&time| time > now).unwrap_or(now + patience);
        self.look_at = Some(next);
        run.clock.wake_at(next);
        if oldest + patience <= now {
            self.hopeless = !(may_move && self.move_cut_off_nodes(run));
            if !self.hopeless {
                self.in_vain = InVain { moves: moves + 1, waited: waited + patience };
                return self.look_at = None;
            }
        }
        self.stalled |= self.hopeless || moves > 0 && oldest + least <= now;
        if self.stalled {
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

    /// What the run waits for, if it is stalled.
    pub fn reason(&self, run: &Run) -> Option<String> {
        self.stalled.then(|| {
            let link = |(node, peer)| format!("{} can't reach {}", run.describe(node), run.describe(peer));
            let tiles = out_of_reach(&self.tiles(run));
            format!(
                "{tiles}{}. Mend the network between them, or add a machine",
                some_of(self.broken_links(run).map(link))
            )
        })
    }
}
