//! Tiles' names, for people who watch a run. Only a tile's owner knows its name, so it is asked, and only on demand.

use std::collections::BTreeMap;

use ledgerline_core::control::Order;
use ledgerline_core::{NodeId, TileId};

use crate::Coordinator;
use crate::nodes::Phase;

/// How many names are remembered, roughly.
const NAMES_KEPT: usize = 4096;
/// A longer name is cut short.
const CHARACTERS_KEPT: usize = 200;

#[derive(Default)]
pub(crate) struct Names(BTreeMap<TileId, String>);

impl Names {
    pub fn learn(&mut self, names: &[(TileId, String)]) {
        let shorten = |name: &String| match name.char_indices().nth(CHARACTERS_KEPT) {
            Some((end, _)) => format!("{}…", &name[..end]),
            None => name.clone(),
        };
        self.0.extend(names.iter().take(NAMES_KEPT).map(|(tile, name)| (*tile, shorten(name))));
    }
}

impl Coordinator {
    /// The names known so far of these tiles, each given with its owner. The next [`poll`](Self::poll) asks the owners
    /// for the rest.
    pub fn tile_names(&mut self, tiles: &[(NodeId, TileId)]) -> Vec<(TileId, String)> {
        let (mut known, mut wanted) = (Vec::new(), BTreeMap::<NodeId, Vec<TileId>>::new());
        for &(owner, tile) in tiles {
            match self.names.0.get(&tile) {
                Some(name) => known.push((tile, name.clone())),
                None => wanted.entry(owner).or_default().push(tile),
            }
        }
        if self.names.0.len() >= NAMES_KEPT {
            self.names.0.clear();
        }
        for (owner, tiles) in wanted {
            // While a partition stalls the run, an answer would be taken for the list of missing tiles.
            if owner < self.config.nodes && self.nodes[owner].phase == Phase::Running && !self.partition.stalled {
                self.order(owner, Order::Name(tiles));
            }
        }
        known
    }
}
