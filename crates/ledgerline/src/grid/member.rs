//! A block that has been added to a grid, and the tiles of its rims. Every node keeps this for every block, so it is small.

use bytemuck::Pod;

use crate::raw::TileId;
use crate::{Group, Read, Tile, Written};

pub(super) type BlockAccesses<T, A> = ([Option<Read<T>>; 8], A, Written<T>, [Option<Written<T>>; 8]);

pub(super) struct Member<T> {
    /// The block's number.
    pub index: usize,
    pub group: Group,
    /// Its rims are the next tiles: one for each of its `sides` in even sweeps, and then as many for odd sweeps.
    pub tile: Tile<T>,
    /// Whether its rims are written before its first sweep, because no recipe has filled the halos.
    pub is_introduced: bool,
    /// One bit for each direction in which the layout has a neighbour.
    sides: u8,
    /// For each direction, the rim that the neighbour writes for this block in even sweeps.
    theirs: [TileId; 8],
    /// How many tiles later its rim for odd sweeps comes, or 0 if the neighbour is not linked.
    apart: [u8; 8],
}

impl<T: Pod> Member<T> {
    /// A member that is linked to no neighbour.
    pub fn new(index: usize, group: Group, tile: Tile<T>, is_introduced: bool, sides: u8) -> Self {
        Self { index, group, tile, is_introduced, sides, theirs: [0; 8], apart: [0; 8] }
    }

    /// The rims that it writes for a direction, in even and in odd sweeps.
    #[inline]
    pub fn rims(&self, direction: usize) -> Option<[TileId; 2]> {
        let even = self.tile.id() + 1 + (self.sides & ((1 << direction) - 1)).count_ones();
        (self.sides >> direction & 1 == 1).then_some([even, even + self.sides.count_ones()])
    }

    /// Has it fill one side of its halo from a neighbour's [rims](Self::rims).
    pub fn link(&mut self, direction: usize, [even, odd]: [TileId; 2]) {
        (self.theirs[direction], self.apart[direction]) = (even, (odd - even) as u8);
    }

    /// What a task declares to fill its halo from one set of rims, and to write its own in another or the same.
    #[inline]
    pub fn accesses<A>(&self, from: usize, with: A, to: usize) -> BlockAccesses<T, A> {
        // An access has no use for its tile's length.
        let rim = |id| Tile::<T>::from_raw(id, 0);
        let halo = std::array::from_fn(|side| {
            let apart = TileId::from(self.apart[side]);
            (apart > 0).then(|| rim(self.theirs[side] + from as TileId * apart).read())
        });
        let mut own = self.tile.id() + to as TileId * self.sides.count_ones();
        let rims = std::array::from_fn(|side| {
            let is_there = self.sides >> side & 1 == 1;
            own += TileId::from(is_there);
            is_there.then(|| rim(own).fill())
        });
        (halo, with, self.tile.update(), rims)
    }
}
