//! What a walk knows of every tile. Each node has all of it, so it is small.
//!
//! A tile has a *record* of its own, unless it is in a [set](super::Walk::tie). The tiles of a set always have the same
//! version, owner and home, so they share one. A block of a grid has 16 rims in two sets.

use std::ops::{Index, IndexMut};

use foldhash::HashMap;

use super::WalkError;
use crate::names::MAX_TILE_BYTES;
use crate::{Access, NodeId, TileId};

/// The most tiles in a set.
const SET: usize = 8;
/// So many tiles count their records from one base.
const SPAN: usize = 16;
/// A set's record has room for the number of its shape, up to this. Any further sets stay single tiles.
const SHAPES: usize = 1 << (31 - SET);

/// The sizes of a set's tiles, and then zeros.
type Shape = [u32; SET];

/// All that skipping a task touches for one tile: 16 bytes.
#[derive(Clone, Copy)]
pub(super) struct TileState {
    /// A sweep may have written a later one: see [`Walk::written`](super::Walk::written).
    pub version: u64,
    /// [`TileState::COPIED`], and the tile's size. A set has its shape's number instead, above a bit for each copied tile.
    size: u32,
    /// The node that wrote the current version, or declared the tile.
    pub owner: NodeId,
    /// Its group's home.
    pub home: NodeId,
}

impl TileState {
    const COPIED: u32 = 1 << 31;

    /// Whether the engine holds or expects a copy of the current version, of any of the record's tiles.
    #[inline(always)]
    pub fn has_copy(self) -> bool {
        self.size >= Self::COPIED
    }
}

/// Where a tile's record is: four bits for its distance from the base, one for being in a set, and three for its place there.
#[derive(Clone, Copy)]
struct Place(u8);

#[derive(Default)]
pub(super) struct Table {
    pub states: Vec<TileState>,
    /// For each record, the running hash just after the writer of its [`TileState::version`], or its first declaration.
    pub written_by: Vec<u64>,
    /// For each tile. Until the first set it stays empty, and records have their tiles' numbers.
    places: Vec<Place>,
    /// The record of the first of each [`SPAN`] of tiles.
    bases: Vec<u32>,
    shapes: Vec<Shape>,
    numbers: HashMap<Shape, usize>,
    /// The shape of the set that is being declared, and the next tile's place in it.
    tying: Option<(usize, usize)>,
}

impl Table {
    /// How many tiles it has.
    #[inline]
    pub fn len(&self) -> TileId {
        self.states.len().max(self.places.len()) as TileId
    }

    /// Makes a set of the next tiles, if it can have these sizes.
    pub fn tie(&mut self, sizes: &[usize]) {
        assert!(self.tying.is_none(), "the last set lacks tiles");
        let is_valid = (2..=SET).contains(&sizes.len()) && sizes.iter().all(|size| (1..=MAX_TILE_BYTES).contains(size));
        if is_valid && self.shapes.len() < SHAPES {
            let shape = std::array::from_fn(|place| sizes.get(place).map_or(0, |&size| size as u32));
            let number = *self.numbers.entry(shape).or_insert_with(|| {
                self.shapes.push(shape);
                self.shapes.len() - 1
            });
            (self.places.len()..self.states.len()).for_each(|tile| self.push_place(tile, None));
            self.tying = Some((number, 0));
        }
    }

    /// Adds the next tile, after whose declaration the running hash is `hash`. Returns its [`Table::written_by`].
    #[inline]
    pub fn push(&mut self, bytes: u32, owner: NodeId, hash: u64) -> u64 {
        let tying = self.tying;
        if tying.is_none_or(|(_, place)| place == 0) {
            let size = tying.map_or(bytes, |(shape, _)| (shape as u32) << SET);
            self.states.push(TileState { version: 0, size, owner, home: owner });
            self.written_by.push(hash);
        }
        let record = self.states.len() - 1;
        if let Some((shape, place)) = tying {
            let sizes = &self.shapes[shape];
            assert!((sizes[place], self.states[record].owner) == (bytes, owner), "the tile is not that of its set");
            self.tying = sizes.get(place + 1).is_some_and(|&next| next > 0).then_some((shape, place + 1));
        }
        if tying.is_some() || !self.places.is_empty() {
            self.push_place(record, tying.map(|(_, place)| place));
        }
        self.written_by[record]
    }

    fn push_place(&mut self, record: usize, in_set: Option<usize>) {
        if self.places.len().is_multiple_of(SPAN) {
            self.bases.push(record as u32);
        }
        let distance = record - self.bases[self.places.len() / SPAN] as usize;
        self.places.push(Place((distance * 2 * SET + in_set.map_or(0, |place| SET + place)) as u8));
    }

    /// The number of a tile's record. For a tile that is not declared, it is that of none.
    #[inline(always)]
    pub fn record(&self, tile: TileId) -> usize {
        match self.places.get(tile as usize) {
            Some(place) => self.bases[tile as usize / SPAN] as usize + usize::from(place.0) / (2 * SET),
            None => tile as usize,
        }
    }

    #[inline(always)]
    fn place_in_set(&self, tile: TileId) -> Option<usize> {
        (usize::from(self.places.get(tile as usize)?.0) % (2 * SET)).checked_sub(SET)
    }

    /// Whether a tile is the first or the only one of its record.
    #[inline(always)]
    pub fn is_first(&self, tile: TileId) -> bool {
        self.place_in_set(tile).is_none_or(|place| place == 0)
    }

    #[inline(always)]
    pub fn get(&self, tile: TileId) -> Option<&TileState> {
        self.states.get(self.record(tile))
    }

    #[inline]
    pub fn bytes(&self, tile: TileId) -> u32 {
        self.place_in_set(tile).map_or_else(|| self[tile].size & !TileState::COPIED, |place| self.shape(tile)[place])
    }

    #[inline]
    fn shape(&self, tile: TileId) -> &Shape {
        &self.shapes[(self[tile].size & !TileState::COPIED) as usize >> SET]
    }

    /// Gives a tile one byte.
    pub fn shrink(&mut self, tile: TileId) {
        assert!(self.place_in_set(tile).is_none(), "a set keeps its shape");
        self[tile].size = self[tile].size & TileState::COPIED | 1;
    }

    /// The bit of [`TileState::size`] that says whether this very tile is copied.
    #[inline]
    fn copied_bit(&self, tile: TileId) -> u32 {
        self.place_in_set(tile).map_or(TileState::COPIED, |place| 1 << place)
    }

    pub fn is_copied(&self, tile: TileId) -> bool {
        self[tile].size & self.copied_bit(tile) != 0
    }

    /// Returns whether it was copied before.
    #[inline]
    pub fn set_copied(&mut self, tile: TileId, is_copied: bool) -> bool {
        let (bit, size) = (self.copied_bit(tile), &mut self[tile].size);
        let was_copied = *size & bit != 0;
        *size &= !(bit | TileState::COPIED);
        if is_copied {
            *size |= bit | TileState::COPIED;
        } else if bit != TileState::COPIED && !size.is_multiple_of(1 << SET) {
            *size |= TileState::COPIED;
        }
        was_copied
    }

    /// Refuses a task whose outputs have only a part of a set. Its tiles are declared.
    #[inline(always)]
    pub fn check_sets(&self, accesses: &[Access]) -> Result<(), WalkError> {
        if self.places.is_empty() { Ok(()) } else { self.check_each_set(accesses) }
    }

    fn check_each_set(&self, accesses: &[Access]) -> Result<(), WalkError> {
        let mut outputs = accesses.iter().filter(|access| access.mode.is_output()).map(|access| access.tile);
        while let Some(tile) = outputs.next() {
            let Some(place) = self.place_in_set(tile) else { continue };
            let count = self.shape(tile).iter().filter(|&&size| size > 0).count();
            if place > 0 || !outputs.by_ref().take(count - 1).eq(tile + 1..tile + count as TileId) {
                return Err(WalkError::PartOfSet(tile));
            }
        }
        Ok(())
    }
}

impl Index<TileId> for Table {
    type Output = TileState;

    #[inline(always)]
    fn index(&self, tile: TileId) -> &TileState {
        &self.states[self.record(tile)]
    }
}

impl IndexMut<TileId> for Table {
    #[inline(always)]
    fn index_mut(&mut self, tile: TileId) -> &mut TileState {
        let record = self.record(tile);
        &mut self.states[record]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Mode;

    /// A single tile, and then many times a set of three and one of eight. Tile n has 1 + n % 11 bytes.
    fn table() -> Table {
        let (mut table, size) = (Table::default(), |tile| 1 + tile as usize % 11);
        for count in [1].into_iter().chain([3, 8].repeat(50)) {
            let sizes = Vec::from_iter((table.len()..).take(count).map(size));
            table.tie(&sizes);
            sizes.iter().for_each(|&size| _ = table.push(size as u32, 0, 0));
        }
        table
    }

    #[test]
    fn a_set_has_one_record_and_each_of_its_tiles_its_own_size_and_mark() {
        let mut table = table();
        assert_eq!((table.len(), table.states.len(), table.shapes.len()), (551, 101, 2));
        (0..551).for_each(|tile| assert!(!table.set_copied(tile, true)));
        for tile in 0..551 {
            assert!(table[tile].has_copy() && table.set_copied(tile, false) && !table.is_copied(tile));
            assert_eq!(table[tile].has_copy(), ![0, 3].contains(&(tile % 11)));
            assert_eq!(table.bytes(tile), 1 + tile % 11);
        }
        assert!(table.get(551).is_none());
    }

    #[test]
    fn a_task_that_writes_a_part_of_a_set_is_refused() {
        let check = |tiles: &[TileId]| {
            table().check_sets(&Vec::from_iter(tiles.iter().map(|&tile| Access { tile, mode: Mode::Fill })))
        };
        assert_eq!(check(&[1, 2, 3, 0, 12, 13, 14]), Ok(()));
        for tiles in [&[1, 2][..], &[2, 3], &[1, 3, 2], &[1, 2, 0]] {
            assert_eq!(check(tiles), Err(WalkError::PartOfSet(tiles[0])));
        }
    }
}
