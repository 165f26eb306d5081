//! What one block's sewer task computes, and where it finds that in the tiles.

use std::collections::HashMap;

use ledgerline::grid::Block;
use ledgerline_sewer::{Flow, Period, Piece, Store, Water};

use super::{Holding, Laid};
use crate::ground;

/// A task takes at most so many steps, for which it needs as many rings of its neighbours' nodes.
pub const MOST_STEPS: usize = 8;

/// A cell under a block's tile that trades water with the sewer.
pub struct Manhole {
    /// Its row in the tile.
    pub row: usize,
    /// Its column.
    pub col: usize,
    /// The places of its nodes in the block's piece, which for the block's own are those in its tile too, and their floors.
    pub nodes: Vec<(usize, f64)>,
    /// Whether it is one of the block's own cells.
    pub is_own: bool,
}

/// A block's piece of the network.
pub struct Share {
    /// It starts with the block's own nodes.
    piece: Piece,
    /// The blocks that hold any of it, by the rings in which they first do.
    near: Vec<usize>,
    /// How many of those a task of 1 step reads, one of 2, and so on.
    read: [usize; MOST_STEPS],
    /// For each node and each link of the piece, its block's place in `near`, and its first word in that one's tile.
    sources: [Vec<(u32, u32)>; 2],
    /// The places in the piece of the block's own links.
    own_links: Vec<usize>,
    /// How many nodes the block holds.
    pub own_nodes: usize,
    /// By row, and then by column.
    pub manholes: Vec<Manhole>,
}

const STORE_WORDS: usize = size_of::<Store>() / size_of::<u64>();
const FLOW_WORDS: usize = size_of::<Flow>() / size_of::<u64>();

impl Holding {
    /// The length of a tile of its state, which has its nodes and then its links. No tile is empty.
    pub fn words(&self) -> usize {
        (STORE_WORDS * self.nodes.len() + FLOW_WORDS * self.links.len()).max(1)
    }

    /// Those in such a tile.
    pub fn split<'a>(&self, words: &'a mut [u64]) -> (&'a mut [Store], &'a mut [Flow]) {
        let (nodes, links) = words.split_at_mut(STORE_WORDS * self.nodes.len());
        (bytemuck::cast_slice_mut(nodes), bytemuck::cast_slice_mut(&mut links[..FLOW_WORDS * self.links.len()]))
    }
}

impl Share {
    pub(super) fn new(laid: &Laid, holding: &Holding, block: &Block) -> Self {
        let seeds = [&holding.nodes[..], &holding.guests].concat();
        let (piece, mut near, mut read) = (laid.sewer.piece(&seeds, MOST_STEPS), Vec::new(), [0; MOST_STEPS]);
        let mut sources = [Vec::new(), Vec::new()];
        for (steps, read) in (1..).zip(&mut read) {
            for (kind, numbers) in [&piece.nodes, &piece.links].into_iter().enumerate() {
                for &number in &numbers[sources[kind].len()..piece.reads(steps)[kind]] {
                    let (home, place) = laid.homes[kind][number];
                    let word =
                        [STORE_WORDS * place, STORE_WORDS * laid.holdings[&home].nodes.len() + FLOW_WORDS * place]
                            [kind];
                    near.extend((!near.contains(&home)).then_some(home));
                    sources[kind]
                        .push((near.iter().position(|&it| it == home).expect("it is there") as u32, word as u32));
                }
            }
            *read = near.len();
        }
        let places = HashMap::<usize, usize>::from_iter(piece.links.iter().copied().zip(0..piece.reads(1)[1]));
        let in_tile = |(place, &node): (usize, &usize)| {
            let at = ground::window(block).index_of(laid.cells[node]?).expect("it is under the tile");
            Some((at, place, laid.sewer.network.nodes[node].invert_m))
        };
        let mut traders = Vec::from_iter(seeds.iter().enumerate().filter_map(in_tile));
        traders.sort_by_key(|&(at, ..)| at);
        let manhole = |traders: &[(usize, usize, f64)]| Manhole {
            row: traders[0].0 / block.stride,
            col: traders[0].0 % block.stride,
            nodes: traders.iter().map(|&(_, place, invert_m)| (place, invert_m)).collect(),
            is_own: traders[0].1 < holding.nodes.len(),
        };
        Self {
            own_links: holding.links.iter().map(|link| places[link]).collect(),
            own_nodes: holding.nodes.len(),
            manholes: traders.chunk_by(|one, next| one.0 == next.0).map(manhole).collect(),
            piece,
            near,
            read,
            sources,
        }
    }

    /// The blocks whose tiles a task of some steps reads.
    pub fn near(&self, steps: usize) -> &[usize] {
        &self.near[..self.read[steps - 1]]
    }

    /// The block's own nodes in its tile.
    pub fn stores<'a>(&self, words: &'a mut [u64]) -> &'a mut [Store] {
        bytemuck::cast_slice_mut(&mut words[..STORE_WORDS * self.own_nodes])
    }

    /// What a task of some steps needs of the tiles that are [near](Self::near).
    pub(super) fn load(&self, near: &[&[u64]], steps: usize) -> Water {
        fn all<T: bytemuck::Pod>(near: &[&[u64]], sources: &[(u32, u32)]) -> Vec<T> {
            let words = size_of::<T>() / size_of::<u64>();
            sources
                .iter()
                .map(|&(tile, word)| bytemuck::cast_slice(&near[tile as usize][word as usize..][..words])[0])
                .collect()
        }
        let [nodes, links] = self.piece.reads(steps);
        Water { nodes: all(near, &self.sources[0][..nodes]), links: all(near, &self.sources[1][..links]) }
    }

    /// Takes that through a period. `watch` gets it after each step, with that step's number.
    pub(super) fn advance(&self, laid: &Laid, water: &mut Water, period: Period, watch: impl FnMut(usize, &Water)) {
        self.piece.advance(&laid.sewer, water, period, watch);
    }

    /// The block's own links in that.
    pub(super) fn own_links<'a>(&'a self, water: &'a Water) -> impl Iterator<Item = Flow> + 'a {
        self.own_links.iter().map(|&place| water.links[place])
    }
}
