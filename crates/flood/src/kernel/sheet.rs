//! A block's water while a task runs, patch by patch.
//!
//! A block's tiles are in rows, as maps and rims want them. A task copies the patches that it needs into a ring of rows of
//! patches, where all that a step needs of one patch lies together. The ring is small enough to stay in a core's cache.

use std::cell::Cell;

use fearless_simd::prelude::*;
use ledgerline::grid::Block;

use super::U;
use super::bits::Bits;
use super::schedule::CYCLE;
use super::vector::{CELLS, SIDE, load, short, store};
use crate::ground;

/// The rows of patches in the ring: one for each step of a cycle, and those that are being loaded and stored.
const RING: usize = CYCLE + 5;
/// How many [`Field`]s there are.
const FIELDS: usize = Field::Hazard2 as usize + 1;
/// How many of them are flows.
pub const FLOWS: usize = Field::SouthFlux as usize + 1;
const EXTRAS: usize = Extra::Taken as usize + 1;

/// What every cell has.
#[derive(Clone, Copy)]
pub enum Field {
    /// The velocity through its east face, which is exactly 0 if that is shut.
    East,
    /// The depth that a basic step moves through that face.
    EastFlux,
    /// The velocity through its south face.
    South,
    /// Likewise.
    SouthFlux,
    /// Its depth, as of [`Field::Since`].
    Depth,
    /// Its bed.
    Bed,
    /// What its depth gains in a basic step.
    Gain,
    /// See [`lead`](super::mass::lead).
    Lead,
    /// The task's steps that its depth has taken. It is infinite outside the terrain.
    Since,
    /// Its greatest depth in this task.
    Peak,
    /// The water that its depth has had no bits for in this task.
    Carry,
    /// See [`speeds2`](super::mass::speeds2).
    Speed2,
    /// Likewise.
    Hazard2,
}

/// What a cell has only in some floods, or seldom needs.
#[derive(Clone, Copy)]
pub enum Extra {
    /// When its depth passed that of arrival, if [`Field::Peak`] has.
    Arrival,
    /// The depth of a basic step's rain, if that comes from a raster.
    Rain,
    /// Manning's n squared, if that does.
    N2,
    /// 1 if a level holds it, and otherwise 0.
    Held,
    /// The parameters of its soil.
    Soil0,
    /// Likewise.
    Soil1,
    /// Likewise.
    Soil2,
    /// What has soaked in, as the soil's law counts it.
    Soaked,
    /// All that has soaked in during this task.
    Taken,
}

impl Field {
    /// That of a layer of velocities.
    pub fn velocity(layer: usize) -> Self {
        if layer == U { Self::East } else { Self::South }
    }

    /// That of their fluxes.
    pub fn flux(layer: usize) -> Self {
        if layer == U { Self::EastFlux } else { Self::SouthFlux }
    }
}

/// The water. Parts of patches have numbers, which run along a row of parts.
pub struct Sheet<'a> {
    /// The fields of each part, and then the [replaced flows](Self::replaced).
    pub values: &'a mut [f32],
    /// The extras of each part.
    pub extras: &'a mut [f32],
    /// The patches that have been copied in. The others hold nonsense, and their water is at rest.
    pub loaded: Bits,
    /// For each step and column, its patch's place among those that were last due in a row.
    pub slots: Vec<u32>,
    /// The patches of a row.
    pub across: usize,
    /// The cells of a part.
    lanes: usize,
}

/// The rows and columns of patches in a block's tile.
pub fn patches(block: &Block) -> (usize, usize) {
    (ground::window(block).rows / SIDE, (block.cols + 2 * block.halo) / SIDE)
}

impl<'a> Sheet<'a> {
    /// An empty one for a block, with vectors of some lanes.
    pub fn new(block: &Block, lanes: usize, room: &'a mut Room) -> Self {
        let (down, across) = patches(block);
        let (values, extras) = ((RING * FIELDS + CYCLE * FLOWS) * across, RING * EXTRAS * across);
        room.0.resize(room.0.len().max(values + extras), Aligned([0.0; CELLS]));
        let (values, extras) = bytemuck::cast_slice_mut(&mut room.0).split_at_mut(values * CELLS);
        Self { values, extras, loaded: Bits::new(down, across), slots: vec![0; CYCLE * across], across, lanes }
    }

    /// For a row of patches, the number of the first part in the row of parts above it, in each of its own, and in the one
    /// below.
    #[inline(always)]
    pub fn lines<S: Simd>(&self, row: usize) -> [u32; SIDE + 2] {
        let (parts, mut lines) = (CELLS / S::f32s::LEN, [0; SIDE + 2]);
        for (line, first) in lines.iter_mut().enumerate().take(parts + 2) {
            *first = (((row + RING) * parts + line - 1) % (RING * parts) * self.across) as u32;
        }
        lines
    }

    /// Where a step keeps the flows that it has replaced in the last part of a column's patch, for the row below.
    #[inline(always)]
    pub fn replaced(&self, step: usize, col: usize) -> usize {
        self.first_replaced(step) + self.slots[step * self.across + col] as usize * FLOWS * self.lanes
    }

    /// Likewise for the first patch that was due.
    #[inline(always)]
    pub fn first_replaced(&self, step: usize) -> usize {
        RING * FIELDS * self.across * CELLS + step * self.across * FLOWS * self.lanes
    }

    /// The number of a cell's part, and its lane. Its row and column are the tile's.
    #[inline(always)]
    pub fn place(&self, row: usize, col: usize) -> (usize, usize) {
        let (rows, shift) = (self.lanes / SIDE, (self.lanes / SIDE).trailing_zeros());
        (((row % (RING * SIDE)) >> shift) * self.across + col / SIDE, (row & (rows - 1)) * SIDE + col % SIDE)
    }

    #[inline(always)]
    fn at(&self, field: Field, row: usize, col: usize) -> usize {
        let (part, lane) = self.place(row, col);
        (part * FIELDS + field as usize) * self.lanes + lane
    }

    /// One cell's value, or 0 if its patch is not loaded.
    #[inline(always)]
    pub fn get(&self, field: Field, row: usize, col: usize) -> f32 {
        if self.loaded.has(row / SIDE, col / SIDE) { self.values[self.at(field, row, col)] } else { 0.0 }
    }

    /// One of its flows that a step has [replaced](Self::replaced).
    pub fn get_replaced(&self, step: usize, field: Field, row: usize, col: usize) -> f32 {
        self.values[self.replaced(step, col / SIDE) + field as usize * self.lanes + self.place(row, col).1]
    }

    /// Changes one cell's value.
    #[inline(always)]
    pub fn set(&mut self, field: Field, row: usize, col: usize, value: f32) {
        self.values[self.at(field, row, col)] = value;
    }

    /// Changes one of its extras.
    pub fn set_extra(&mut self, extra: Extra, row: usize, col: usize, value: f32) {
        let (part, lane) = self.place(row, col);
        self.extras[(part * EXTRAS + extra as usize) * self.lanes + lane] = value;
    }

    /// The depth that a cell gains from its faces in a step, rounded as in [`Sides::net`](super::mass::Sides::net).
    pub fn net_flux(&self, row: usize, col: usize) -> f32 {
        (self.get(Field::EastFlux, row, col - 1) - self.get(Field::EastFlux, row, col))
            + (self.get(Field::SouthFlux, row - 1, col) - self.get(Field::SouthFlux, row, col))
    }
}

/// Some vectors that lie together: a part's fields, its extras, or its flows alone. Their number is known when the
/// program is compiled, so a loop checks its bounds once for all of them.
#[derive(Clone, Copy)]
pub struct Part<'a, S: Simd>(S, &'a [f32]);

/// The same, to change.
pub struct PartMut<'a, S: Simd>(S, &'a mut [f32]);

/// Where the fields of the part with a number start.
#[inline(always)]
pub fn start<S: Simd>(number: u32) -> usize {
    number as usize * FIELDS * S::f32s::LEN
}

impl<'a, S: Simd> Part<'a, S> {
    /// The fields of the part with a number.
    #[inline(always)]
    pub fn of(simd: S, values: &'a [f32], number: u32) -> Self {
        Self(simd, &values[start::<S>(number)..start::<S>(number) + start::<S>(1)])
    }

    /// Those of some parts from that one on.
    #[inline(always)]
    pub fn several<const COUNT: usize>(simd: S, values: &'a [f32], number: u32) -> [Self; COUNT] {
        let values = &values[start::<S>(number)..start::<S>(number) + start::<S>(COUNT as u32)];
        std::array::from_fn(|next| Self::of(simd, values, next as u32))
    }

    /// The flows that start at a place.
    #[inline(always)]
    pub fn flows(simd: S, values: &'a [f32], at: usize) -> Self {
        Self(simd, &values[short(at)..short(at) + FLOWS * S::f32s::LEN])
    }

    /// The extras of the part with a number.
    #[inline(always)]
    pub fn extras(simd: S, extras: &'a [f32], number: u32) -> Self {
        let at = number as usize * EXTRAS * S::f32s::LEN;
        Self(simd, &extras[at..at + EXTRAS * S::f32s::LEN])
    }

    /// One field.
    #[inline(always)]
    pub fn get(self, field: Field) -> S::f32s {
        load(self.0, self.1, field as usize * S::f32s::LEN)
    }

    /// One extra.
    #[inline(always)]
    pub fn extra(self, extra: Extra) -> S::f32s {
        load(self.0, self.1, extra as usize * S::f32s::LEN)
    }
}

impl<'a, S: Simd> PartMut<'a, S> {
    /// As for a [`Part`].
    #[inline(always)]
    pub fn of(simd: S, values: &'a mut [f32], number: u32) -> Self {
        Self(simd, &mut values[start::<S>(number)..start::<S>(number) + start::<S>(1)])
    }

    /// Likewise.
    #[inline(always)]
    pub fn flows(simd: S, values: &'a mut [f32], at: usize) -> Self {
        Self(simd, &mut values[short(at)..short(at) + FLOWS * S::f32s::LEN])
    }

    /// Likewise.
    #[inline(always)]
    pub fn extras(simd: S, extras: &'a mut [f32], number: u32) -> Self {
        let at = number as usize * EXTRAS * S::f32s::LEN;
        Self(simd, &mut extras[at..at + EXTRAS * S::f32s::LEN])
    }

    /// To read.
    #[inline(always)]
    pub fn view(&self) -> Part<'_, S> {
        Part(self.0, self.1)
    }

    /// One field.
    #[inline(always)]
    pub fn get(&self, field: Field) -> S::f32s {
        self.view().get(field)
    }

    /// Changes one field.
    #[inline(always)]
    pub fn set(&mut self, field: Field, value: S::f32s) {
        store::<S>(value, self.1, field as usize * S::f32s::LEN);
    }

    /// Changes one extra.
    #[inline(always)]
    pub fn set_extra(&mut self, extra: Extra, value: S::f32s) {
        store::<S>(value, self.1, extra as usize * S::f32s::LEN);
    }
}

#[repr(C, align(64))]
#[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
struct Aligned([f32; CELLS]);

/// Room for a [`Sheet`]. A task writes each value before it uses it, so it takes over the room of its thread's last task.
pub struct Room(Vec<Aligned>);

thread_local! {
    static SPARE: Cell<Vec<Aligned>> = Cell::default();
}

impl Room {
    /// That of this thread.
    pub fn take() -> Self {
        Self(SPARE.take())
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        SPARE.set(std::mem::take(&mut self.0));
    }
}
