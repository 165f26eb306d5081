//! Which cells and faces are due at a step.
//!
//! A cell of level l is due at every 2^l-th step of its batch, and at the last. A face is due when either of its cells
//! is, and keeps its velocity and its flux in between. A depth is brought up to date whenever one of its faces is due,
//! so no water is lost. A cell that nothing can change is asleep, and has no level.
//!
//! All of this is decided cell by cell. A vector is computed if any of its lanes is due, and its other lanes keep their
//! values, so the bits don't depend on how cells fall into vectors or blocks.

use std::ops::Range;

use fearless_simd::prelude::*;
use ledgerline::grid::Block;

use super::records;
use super::vector::{CHUNK, Lanes, all, apart, every_lane, short};
use crate::clock::Batch;
use crate::ground;

/// How many levels there are.
pub const LEVELS: usize = 4;
/// The steps that the slowest cells take at once. After so many, all cells are at the same time, and a task can end.
pub const CYCLE: usize = 1 << (LEVELS - 1);

/// One step's place in the cycle.
#[derive(Clone, Copy)]
pub struct Beat {
    /// The slowest level that is due.
    pub level: usize,
    /// How many steps of the cycle have ended, from 1 to all.
    taken: u32,
}

impl Beat {
    /// For the time when `taken` of a batch's steps have ended.
    pub fn new(batch: &Batch, taken: usize) -> Self {
        let level = if taken == batch.steps { LEVELS } else { taken.trailing_zeros() as usize };
        Self { level: level.min(LEVELS - 1), taken: (taken.wrapping_sub(1) % CYCLE + 1) as u32 }
    }

    /// The steps that the faces between two vectors of cells take now, or 0 for those that are not due.
    #[inline(always)]
    pub fn steps<S: Simd>(self, simd: S, [before, after]: [Timer<S>; 2]) -> S::f32s {
        let faster = before.0.to_bits() | after.0.to_bits();
        let steps = (!faster & (self.taken - 1)) + 1;
        (faster & (1 << self.level)).simd_ne(0).select(steps.cast_signed().to_float(), all(simd, 0.0))
    }
}

/// What a vector of cells knows of time. Bit l says that a cell has level l or a faster one. The next eight have the number
/// of the task's steps that its depth has taken, and the rest are the top bits of a float: its [`Timer::easing`].
#[derive(Clone, Copy)]
pub struct Timer<S: Simd>(pub S::f32s);

const LEVEL_BITS: u32 = (1 << LEVELS) - 1;
const TAKEN_BITS: u32 = 0xff << LEVELS;
const EASING_BITS: u32 = !(LEVEL_BITS | TAKEN_BITS);

impl<S: Simd> Timer<S> {
    /// The steps that each depth has taken.
    #[inline(always)]
    pub fn taken(self) -> S::f32s {
        ((self.0.to_bits() & TAKEN_BITS) >> LEVELS as u32).cast_signed().to_float()
    }

    /// The share of friction that is taken off the faces by which water leaves each cell.
    #[inline(always)]
    pub fn easing(self) -> S::f32s {
        S::f32s::from_bits(self.0.to_bits() & EASING_BITS)
    }

    /// The lanes that have a level or a faster one.
    #[inline(always)]
    pub fn has(self, level: usize) -> S::mask32s {
        (self.0.to_bits() & (1 << level)).simd_ne(0)
    }

    /// After an update of some lanes' depths.
    #[inline(always)]
    pub fn updated(self, lanes: S::mask32s, taken: u32, easing: S::f32s) -> Self {
        let bits = self.0.to_bits() & LEVEL_BITS | taken << LEVELS | easing.to_bits() & EASING_BITS;
        Self(lanes.select(S::f32s::from_bits(bits), self.0))
    }

    /// With new levels, given as the lanes that have each or a faster one.
    #[inline(always)]
    pub fn with_levels(self, levels: [S::mask32s; LEVELS]) -> Self {
        let mut bits = self.0.to_bits() & !LEVEL_BITS;
        for (level, lanes) in levels.into_iter().enumerate() {
            bits = lanes.select(bits | (1 << level), bits);
        }
        Self(S::f32s::from_bits(bits))
    }
}

/// Makes the cell with this timer due at every step.
pub fn pin(timer: &mut f32) {
    *timer = f32::from_bits(timer.to_bits() | LEVEL_BITS);
}

/// Whether a timer's cell has been updated in the last of some steps.
pub fn has_taken(timer: f32, steps: usize) -> bool {
    (timer.to_bits() & TAKEN_BITS) as usize >> LEVELS == steps
}

/// Where a vector starts.
#[derive(Clone, Copy, Default)]
pub struct Place {
    /// In an array that has one value for each cell.
    pub cell: u32,
    /// In the water tile.
    pub water: u32,
}

/// A vector of cells whose depths are due.
#[derive(Clone, Copy, Default)]
pub struct Spot {
    /// Where it starts.
    pub place: Place,
    /// Where it starts in the records, if it has lanes of the block's own.
    pub record: u32,
    /// The lanes that are due.
    pub due: Lanes,
    /// The lanes that are the block's own.
    pub own: Lanes,
}

/// A queue with room for all that it will ever hold, so that a loop can append to it without a branch.
pub struct Queue<T> {
    room: Vec<T>,
    len: usize,
}

impl<T: Copy + Default> Queue<T> {
    /// What it holds.
    pub fn items(&self) -> &[T] {
        &self.room[..self.len]
    }

    /// Drops its first items.
    pub fn drop_first(&mut self, count: usize) {
        self.room.copy_within(count..self.len, 0);
        self.len -= count;
    }
}

/// The vectors that have work to do in a step, in order.
pub struct Agenda {
    /// Those with a depth due.
    pub cells: Queue<Spot>,
    /// Those with an east or a south face due.
    pub faces: Queue<Place>,
}

impl Agenda {
    /// With room for some vectors.
    pub fn new(most: usize) -> Self {
        Self {
            cells: Queue { room: vec![Spot::default(); most + 1], len: 0 },
            faces: Queue { room: vec![Place::default(); most + 1], len: 0 },
        }
    }
}

/// The levels of a tile's cells, as bits, from which the work of a step is quick to list.
pub struct Schedule {
    block: Block,
    /// For each chunk and level, the cells that have that level or a faster one. A row and a chunk of zeros come first.
    levels: [Vec<Lanes>; LEVELS],
    /// For each chunk of a row, the cells in the block's own columns.
    own: Vec<Lanes>,
}

impl Schedule {
    /// With every cell asleep.
    pub fn new(block: &Block) -> Self {
        let (across, own_cols) = (block.stride / CHUNK, ground::own_cols(block));
        let own =
            |chunk: usize| (0..CHUNK).map(|lane| Lanes::from(own_cols.contains(&(chunk * CHUNK + lane))) << lane).sum();
        let len = (ground::window(block).rows + 2) * across + 4 * CHUNK;
        Self { block: *block, levels: std::array::from_fn(|_| vec![0; len]), own: (0..across).map(own).collect() }
    }

    #[inline(always)]
    fn chunk(&self, cell: usize) -> usize {
        cell / CHUNK + self.own.len() + 1
    }

    /// The lanes of the vector from a column on that are in the block's own columns.
    #[inline(always)]
    pub fn own<S: Simd>(&self, col: usize) -> Lanes {
        self.own[col / CHUNK] >> shift::<S>(col) & every_lane::<S>()
    }

    /// For giving vectors new levels.
    #[inline(always)]
    pub fn writer(&mut self) -> Writer<'_> {
        let (first, len) = (self.chunk(0), self.levels[0].len());
        Writer(self.levels.each_mut().map(|level| &mut level[first..len]))
    }

    /// For each chunk of a row, the cells that have any level.
    #[inline(always)]
    pub fn awake_mut(&mut self, row: usize) -> &mut [Lanes] {
        let first = self.chunk(row * self.block.stride);
        &mut self.levels[LEVELS - 1][first..][..self.own.len()]
    }

    /// Makes a cell due at every step.
    pub fn pin(&mut self, row: usize, col: usize) {
        let chunk = self.chunk(row * self.block.stride + col);
        self.levels.iter_mut().for_each(|level| level[chunk] |= 1 << (col % CHUNK));
    }

    /// Whether a cell has a level or a faster one.
    #[inline(always)]
    pub fn has(&self, level: usize, row: usize, col: usize) -> bool {
        self.levels[level][self.chunk(row * self.block.stride + col)] >> (col % CHUNK) & 1 == 1
    }

    /// Adds the vectors in some rows and whole chunks of columns that have work to do when a level is due.
    pub fn pick<S: Simd>(&self, simd: S, level: usize, [rows, cols]: [&Range<usize>; 2], agenda: &mut Agenda) {
        apart!(simd, {
            let (block, chunks, own) = (self.block, &self.levels[level][..], &self.own[..]);
            let (across, needed) = (own.len(), cols.start / CHUNK..cols.end / CHUNK);
            let (cells, faces) = (&mut agenda.cells.room[..], &mut agenda.faces.room[..]);
            let (mut cell_count, mut face_count) = (agenda.cells.len, agenda.faces.len);
            for row in rows.clone() {
                let own_row = if ground::own_rows(&block).contains(&row) { Lanes::MAX } else { 0 };
                let (cell, water) = ((row * block.stride) as u32, (row * block.pitch()) as u32);
                let record = row.wrapping_sub(block.halo).wrapping_mul(records::pitch(&block)) as u32;
                for first in needed.clone().step_by(S::u16s::LEN) {
                    let near = &chunks[row * across + first + 1..][..2 * short(across) + S::u16s::LEN];
                    let (here, east) = (lanes(simd, near, across), lanes(simd, near, across + 1));
                    let has_face = here | here >> 1 | east << 15 | lanes(simd, near, 2 * across);
                    let due = has_face | here << 1 | lanes(simd, near, across - 1) >> 15 | lanes(simd, near, 0);
                    let mut busy =
                        due.simd_ne(0).to_bitmask() & u64::MAX >> 64_usize.saturating_sub(needed.end - first);
                    while busy != 0 {
                        let place = busy.trailing_zeros() as usize % S::u16s::LEN;
                        busy &= busy - 1;
                        for lane in (0..CHUNK).step_by(S::f32s::LEN) {
                            let part = |chunk: Lanes| chunk >> lane & every_lane::<S>();
                            let (col, due) = (((first + place) * CHUNK + lane) as u32, part(due.as_slice()[place]));
                            let (own, start) =
                                (part(own[first + place] & own_row), Place { cell: cell + col, water: water + col });
                            cells[cell_count] = Spot { place: start, record: record.wrapping_add(col), due, own };
                            faces[face_count] = start;
                            cell_count += usize::from(S::f32s::LEN == CHUNK || due != 0);
                            face_count += usize::from(part(has_face.as_slice()[place]) != 0);
                        }
                    }
                }
            }
            (agenda.cells.len, agenda.faces.len) = (cell_count, face_count);
        });
    }
}

/// Gives vectors new levels in a [`Schedule`].
pub struct Writer<'a>([&'a mut [Lanes]; LEVELS]);

impl Writer<'_> {
    /// Says which lanes of the vector from a cell on have each level or a faster one.
    #[inline(always)]
    pub fn set<S: Simd>(&mut self, cell: usize, levels: [S::mask32s; LEVELS]) {
        for (lanes, chunks) in levels.iter().zip(&mut self.0) {
            let lanes = lanes.to_bitmask() as Lanes;
            if S::f32s::LEN == u8::BITS as usize && cfg!(target_endian = "little") {
                bytemuck::cast_slice_mut(chunks)[cell / S::f32s::LEN] = lanes as u8;
            } else {
                let (chunk, shift) = (&mut chunks[cell / CHUNK], shift::<S>(cell));
                *chunk = *chunk & !(every_lane::<S>() << shift) | lanes << shift;
            }
        }
    }
}

/// Where in its chunk the vector from a cell on starts.
#[inline(always)]
fn shift<S: Simd>(cell: usize) -> usize {
    cell % CHUNK / S::f32s::LEN * S::f32s::LEN
}

#[inline(always)]
fn lanes<S: Simd>(simd: S, chunks: &[Lanes], at: usize) -> S::u16s {
    S::u16s::from_slice(simd, &chunks[at..at + S::u16s::LEN])
}
