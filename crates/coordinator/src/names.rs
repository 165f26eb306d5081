//! Tiles' names, for people who watch a run. Only a tile's owner knows its name, so it is asked, and only on demand.

use std::collections::BTreeMap;

use ledgerline_core::control::Order;
use ledgerline_core::{NodeId, TileId};

use crate::nodes::Phase;
use crate::run::Run;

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

    /// The names known so far of these tiles. If it `may_ask`, it asks their owners for the rest.
    pub fn look_up(&mut self, run: &mut Run, tiles: &[(NodeId, TileId)], may_ask: bool) -> Vec<(TileId, String)> {
        let (mut known, mut wanted) = (Vec::new(), BTreeMap::<NodeId, Vec<TileId>>::new());
        for &(owner, tile) in tiles {
            match self.0.get(&tile) {
                Some(name) => known.push((tile, name.clone())),
                None => wanted.entry(owner).or_default().push(tile),
            }
        }
        if self.0.len() >= NAMES_KEPT {
            self.0.clear();
        }
        for (owner, tiles) in wanted {
            if run.has_node(owner) && run.nodes[owner].phase == Phase::Running && may_ask {
                run.order(owner, Order::Name(tiles));
            }
        }
        known
    }
}
