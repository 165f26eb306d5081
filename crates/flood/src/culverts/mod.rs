//! Culverts, and the tiles that hold their water.
//!
//! A culvert is a [chain](chains) under the grid, along which a signal moves one cell in a step, as it does on the
//! grid. So a task steps the parts under its halo too, from its neighbours' tiles, and needs nothing from further away.

pub mod chains;
pub mod law;

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline::grid::Block;
use ledgerline::{Flow, Group, Read, Result, Tile, Written};

use crate::kernel::culverts::Part;
use crate::settings::MOST_READ_BYTES;
use crate::{Model, ground, survey};

/// The blocks that hold the parts under a block's tile, and perhaps some that hold only parts beyond it.
pub fn near<'a>(model: &'a Model, block: &Block) -> impl Iterator<Item = usize> + use<'a> {
    let window = ground::own_window(block).grown(block.halo);
    survey::blocks_over(model.settings.layout, window).filter(|index| model.chains.held.contains_key(index))
}

/// The tiles of a block's parts.
struct Holder {
    /// A sweep reads one and writes the other.
    turns: [Tile<Part>; 2],
    /// Its share of the restart point.
    kept: Tile<Part>,
}

/// The tiles of all culverts.
pub struct Culverts {
    model: Arc<Model>,
    holders: BTreeMap<usize, Holder>,
    /// For each block that has parts under its tile, the holders of those.
    near: BTreeMap<usize, Vec<usize>>,
    /// Which tiles are current.
    turn: usize,
}

impl Culverts {
    /// None yet.
    pub fn new(model: &Arc<Model>) -> Self {
        Self { model: Arc::clone(model), holders: BTreeMap::new(), near: BTreeMap::new(), turn: 0 }
    }

    /// Declares a block's tiles as it wakes, which is at the start if it holds any part.
    pub fn wake(&mut self, flow: &mut Flow, block: &Block, group: Group) {
        let (model, index) = (&self.model, block.index);
        self.near.extend(Some((index, Vec::from_iter(near(model, block)))).filter(|(_, near)| !near.is_empty()));
        let Some(held) = model.chains.held.get(&index) else { return };
        let mut tile = |kind: &str| {
            let (name, model) = (model.own(&format!("{kind} {},{}", block.row, block.col)), Arc::clone(model));
            flow.tile_with(&name, held.parts.len(), group, move |parts: &mut [Part]| {
                for (part, &(chain, place)) in parts.iter_mut().zip(&model.chains.held[&index].parts) {
                    *part = model.chains.first[model.chains.all[chain].first + place];
                }
            })
        };
        let holder = Holder { turns: [tile("culverts 0"), tile("culverts 1")], kept: tile("kept culverts") };
        self.holders.insert(index, holder);
    }

    /// What a block's steps read and write.
    pub fn accesses(&self, block: &Block) -> (Vec<Read<Part>>, Option<Written<Part>>) {
        let near = self.near.get(&block.index).into_iter().flatten();
        let own = self.holders.get(&block.index).map(|holder| holder.turns[1 - self.turn].fill());
        (near.map(|index| self.holders[index].turns[self.turn].read()).collect(), own)
    }

    /// Which tiles are current. A block's accesses depend on nothing else.
    pub fn turn(&self) -> usize {
        self.turn
    }

    /// Notes that every block has taken its steps.
    pub fn swept(&mut self) {
        self.turn = 1 - self.turn;
    }

    /// Makes their state as it is now the restart point.
    pub fn keep(&self, flow: &mut Flow) {
        self.holders.values().for_each(|holder| copy(flow, "keep culverts", holder.turns[self.turn], holder.kept));
    }

    /// Goes back to the restart point.
    pub fn restore(&self, flow: &mut Flow) {
        self.holders.values().for_each(|holder| copy(flow, "restore culverts", holder.kept, holder.turns[self.turn]));
    }

    /// Waits for every part. They are gathered into as few tiles as can be read, since every read stops every node.
    pub fn parts(&self, flow: &mut Flow, name: &str) -> Result<Vec<Part>> {
        const MOST: usize = MOST_READ_BYTES / size_of::<Part>();
        let (count, mut parts) = (self.model.chains.first.len(), Vec::new());
        for start in (0..count).step_by(MOST) {
            let all = flow.tile(&self.model.own(&format!("{name} {start}")), MOST.min(count - start), 0);
            let each = Vec::from_iter(self.holders.values().map(|holder| holder.turns[self.turn].read()));
            let model = Arc::clone(&self.model);
            flow.task("gather culverts", (each, all.fill()), move |(each, all)| {
                let places = model.chains.held.values().flat_map(|held| &held.parts);
                for (part, &(chain, place)) in each.into_iter().flatten().zip(places) {
                    if let Some(to) = all.get_mut((model.chains.all[chain].first + place).wrapping_sub(start)) {
                        *to = *part;
                    }
                }
            });
            parts.extend(flow.read(all)?);
        }
        Ok(parts)
    }
}

fn copy(flow: &mut Flow, name: &'static str, from: Tile<Part>, to: Tile<Part>) {
    flow.task(name, (from.read(), to.fill()), |(from, to)| to.copy_from_slice(from));
}
