//! A block's water while a task runs: its tile, and two more arrays for what no tile keeps.

use std::cell::Cell;

use fearless_simd::prelude::*;
use ledgerline::grid::Block;

use super::vector::{CHUNK, all, larger, load, short, smaller};
use super::{DEPTH, U, V};
use crate::ground;

/// The layer of [`Sheet::flux`] that has each cell's [`Timer`](super::schedule::Timer).
pub const TIMER: usize = DEPTH;

/// The water. Rows and columns are the tile's.
pub struct Sheet<'a> {
    /// Its shape.
    pub block: Block,
    /// The tile. A velocity is exactly 0 where its face is shut.
    pub water: &'a mut [f32],
    /// For each velocity, the depth that a step moves through its face. See also [`TIMER`].
    pub flux: &'a mut [f32],
    /// For each cell, in the shape of the bed, the depth that it gained in each step of its last update.
    pub gain: &'a mut [f32],
}

impl<'a> Sheet<'a> {
    /// That of a block's tile.
    pub fn new(block: &Block, water: &'a mut [f32], room: &'a mut Room) -> Self {
        let (flux, gain) = bytemuck::cast_slice_mut(&mut room.0).split_at_mut(block.tile_len());
        Self { block: *block, water, flux, gain }
    }

    /// Where a value is in the tile, and in the fluxes.
    #[inline(always)]
    pub fn at(&self, layer: usize, row: usize, col: usize) -> usize {
        row * self.block.pitch() + layer * self.block.stride + col
    }

    /// The tile and the fluxes. The compiler knows that they are equally long.
    #[inline(always)]
    pub fn arrays(&mut self) -> (&mut [f32], &mut [f32]) {
        self.arrays_and_gain().0
    }

    /// Those, and the gains.
    #[inline(always)]
    pub fn arrays_and_gain(&mut self) -> ((&mut [f32], &mut [f32]), &mut [f32]) {
        let len = self.water.len();
        ((self.water, &mut self.flux[..len]), self.gain)
    }

    /// A cell's depth, as of its last update.
    pub fn depth(&self, row: usize, col: usize) -> f32 {
        self.water[self.at(DEPTH, row, col)]
    }

    /// The velocities of the faces behind and ahead of one that is parallel to them.
    pub fn in_line(&self, layer: usize, row: usize, col: usize) -> [f32; 2] {
        let (at, apart) = (self.at(layer, row, col), if layer == U { 1 } else { self.block.pitch() });
        [self.water[at - apart], self.water[at + apart]]
    }

    /// The depth that a cell gains from its faces in a step, rounded as in [`Near::net`].
    pub fn net_flux(&self, row: usize, col: usize) -> f32 {
        let flux = |layer, row, col| self.flux[self.at(layer, row, col)];
        (self.flux[self.at(U, row, col) - 1] - flux(U, row, col)) + (flux(V, row - 1, col) - flux(V, row, col))
    }
}

/// The distances in a [`Sheet`]'s arrays.
#[derive(Clone, Copy)]
pub struct Shape<S: Simd> {
    /// The vectors to use.
    pub simd: S,
    /// From a row to the next.
    pub pitch: usize,
    /// From a layer to the next, and from a row to the next in the ground.
    pub stride: usize,
}

impl<S: Simd> Shape<S> {
    /// That of a block.
    #[inline(always)]
    pub fn of(simd: S, block: &Block) -> Self {
        Self { simd, pitch: short(block.pitch()), stride: short(block.stride) }
    }

    /// The cells on all sides of the vector that starts `at` a place in an array.
    #[inline(always)]
    pub fn around(self, array: &[f32], at: usize) -> Near<'_, S> {
        self.near(array, at, self.pitch + 1)
    }

    /// Only those to the east and south, for a vector that may be in the tile's first rows.
    #[inline(always)]
    pub fn after(self, array: &[f32], at: usize) -> Near<'_, S> {
        self.near(array, at, 0)
    }

    #[inline(always)]
    fn near(self, array: &[f32], at: usize, origin: usize) -> Near<'_, S> {
        let first = (at as u32).wrapping_sub(origin as u32) as usize;
        let values = &array[first..first + origin + self.pitch + DEPTH * self.stride + S::f32s::LEN];
        Near { shape: self, values, origin }
    }

    /// A vector's first three layers, to write.
    #[inline(always)]
    pub fn layers(self, array: &mut [f32], at: usize) -> &mut [f32] {
        &mut array[at..at + DEPTH * self.stride + S::f32s::LEN]
    }

    /// The values in the ground of the vector from a cell on, and those beyond its east faces and its south faces.
    #[inline(always)]
    pub fn beside(self, values: &[f32], cell: usize) -> (S::f32s, [S::f32s; 2]) {
        let values = &values[cell..cell + self.stride + S::f32s::LEN];
        (load(self.simd, values, 0), [load(self.simd, values, 1), load(self.simd, values, self.stride)])
    }
}

/// The part of one of a [`Sheet`]'s arrays that lies around a vector of cells.
///
/// Its length is the same for every vector, so a loop checks its bounds once for each, and not at each load.
#[derive(Clone, Copy)]
pub struct Near<'a, S: Simd> {
    shape: Shape<S>,
    values: &'a [f32],
    /// Where the vector's first layer starts in them.
    origin: usize,
}

impl<S: Simd> Near<'_, S> {
    /// A layer's values, at most one row down and one column right of the vector's cells.
    #[inline(always)]
    pub fn get(&self, layer: usize, down: isize, right: isize) -> S::f32s {
        let line = (self.origin + layer * self.shape.stride).wrapping_add_signed(down * self.shape.pitch as isize);
        load(self.shape.simd, self.values, line.wrapping_add_signed(right))
    }

    /// The values at the cells' west, east, north and south faces.
    #[inline(always)]
    pub fn sides(&self) -> [S::f32s; 4] {
        [self.get(U, 0, -1), self.get(U, 0, 0), self.get(V, -1, 0), self.get(V, 0, 0)]
    }

    /// The sum of those that lead out of the cells.
    #[inline(always)]
    pub fn leaving(&self) -> S::f32s {
        let ([west, east, north, south], zero) = (self.sides(), all(self.shape.simd, 0.0));
        (larger::<S>(east, zero) - smaller::<S>(west, zero)) + (larger::<S>(south, zero) - smaller::<S>(north, zero))
    }

    /// What those faces bring in, less what they take out.
    #[inline(always)]
    pub fn net(&self) -> S::f32s {
        let [west, east, north, south] = self.sides();
        (west - east) + (north - south)
    }
}

#[repr(C, align(64))]
#[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
struct Chunk([f32; CHUNK]);

/// Room for [`Sheet::flux`] and [`Sheet::gain`], aligned like a tile. A task writes each value before it uses it, so it
/// takes over the room of its thread's last task.
pub struct Room(Vec<Chunk>);

thread_local! {
    static SPARE: Cell<Vec<Chunk>> = Cell::default();
}

impl Room {
    /// Room for a block.
    pub fn new(block: &Block) -> Self {
        let mut chunks = SPARE.take();
        let len = block.tile_len() + ground::window(block).cells();
        chunks.resize(chunks.len().max(len / CHUNK), Chunk([0.0; CHUNK]));
        Self(chunks)
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        SPARE.set(std::mem::take(&mut self.0));
    }
}
