//! A block's water while a task runs, patch by patch.
//!
//! A block's tiles are in rows, as maps and rims want them. A task copies the patches that it needs into a ring of rows of
//! patches, where all that a step needs of one patch lies together. The ring is small enough to stay in the CPU's caches.

use std::cell::Cell;
use std::marker::PhantomData;
use std::ops::{Deref, DerefMut, Index, IndexMut};
use std::slice::{from_raw_parts, from_raw_parts_mut};
use std::sync::{Mutex, MutexGuard, PoisonError};

use bytemuck::{Pod, Zeroable};
use ledgerline::grid::Block;

use super::U;
use super::cols::Cols;
use super::schedule::CYCLE;
use super::vector::{Cells, SIDE};
use crate::ground;

/// The most rows of patches in a wavefront's ring: one for each step of a cycle, and those that are being loaded and stored.
const RING: usize = CYCLE + 6;
/// A sheet has room for its whole block, up to this many patches, so that it suits any band. Only what is used takes memory.
const MOST_ROOM: usize = 1 << 14;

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

/// What a cell has only in some floods, or seldom needs. Those that go together lie together, since caches fetch neighbours.
#[derive(Clone, Copy)]
pub enum Extra {
    /// When its depth passed that of arrival, if [`Field::Peak`] has.
    Arrival,
    /// When it reached [`Field::Peak`], if the [records](super::records::Lines::are_timed) need times.
    PeakTime,
    /// Likewise, its depth when those were last noted.
    Noted,
    /// Likewise, the record of [its floods](super::records::Line::Flooded) in this task, which starts at 0.
    Flooded,
    /// The last two parameters of its soil.
    Soil1,
    /// Likewise.
    Soil2,
    /// What has soaked in, as the soil's law counts it.
    Soaked,
    /// All that has soaked in during this task.
    Taken,
    /// The depth of a basic step's rain, if that comes from a raster.
    Rain,
    /// What it gains from a [sewer](super::manholes) in a basic step, if any cell of the tile does.
    Piped,
    /// The first parameter of its soil.
    Soil0,
    /// Manning's n squared, if that does.
    N2,
    /// Its [`Roughness`](super::pace::Roughness), likewise.
    PerStopped,
    /// Likewise.
    MostChange,
    /// The depth over which a level [refills](super::sources::refilled_over_m) it, or 0 if none holds it.
    Held,
    /// Its [volume](super::storage::volume), on sub-grid terrain.
    Volume,
    /// Likewise its narrowness.
    Narrowness,
    /// Its depth at the task's start, if its patch is [deep](super::calm).
    FirstDepth,
    /// Its [head](super::light::head), if a light step needs that.
    Head,
    /// The fields of the [`Tangent`](super::light::Tangent) of its east face, if its patch takes light steps.
    EastKept,
    /// Likewise.
    EastPull,
    /// Likewise.
    EastPushed,
    /// That face's [`passing`](super::light::passing) on sub-grid terrain, or else its width beside a wall.
    EastPassing,
    /// Those of its south face.
    SouthKept,
    /// Likewise.
    SouthPull,
    /// Likewise.
    SouthPushed,
    /// Likewise.
    SouthPassing,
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

/// The fields of one patch.
#[repr(C)]
#[derive(Clone, Copy, Pod, Zeroable)]
pub struct Patch([Cells; Field::Hazard2 as usize + 1]);

/// Its extras.
#[repr(C)]
#[derive(Clone, Copy, Pod, Zeroable)]
pub struct Extras([Cells; Extra::SouthPassing as usize + 1]);

macro_rules! index_by {
    ($whole:ty, $key:ty) => {
        impl Index<$key> for $whole {
            type Output = Cells;

            #[inline(always)]
            fn index(&self, key: $key) -> &Cells {
                &self.0[key as usize]
            }
        }

        impl IndexMut<$key> for $whole {
            #[inline(always)]
            fn index_mut(&mut self, key: $key) -> &mut Cells {
                &mut self.0[key as usize]
            }
        }
    };
}
index_by!(Patch, Field);
index_by!(Extras, Extra);

/// The water. A task writes each value before it uses it, so it takes over the memory of its thread's last sheet.
pub struct Sheet {
    patches: Room<Patch>,
    extras: Room<Extras>,
    /// Where each row starts in them, from the one before the tile's first.
    starts: Vec<usize>,
    /// The starts that no row of a ring has. The last was used last, so a cache is likeliest to have it.
    free: Vec<usize>,
    /// For each row, the patches that have been copied in. The others hold nonsense, and their water is at rest.
    pub loaded: Vec<Cols>,
    /// The patches of a row.
    across: usize,
}

/// A row of patches, with the rows around it.
#[allow(missing_docs, reason = "their names say what they are")]
pub struct Rows<'a> {
    pub above: &'a [Patch],
    pub here: &'a mut [Patch],
    pub below: &'a [Patch],
    pub extras: &'a mut [Extras],
    pub extras_below: &'a [Extras],
}

/// Room for patches and their extras. Zeros that are asked for with no alignment cost nothing until they are used.
struct Room<T> {
    floats: Vec<f32>,
    /// The first of them that is aligned, and how many `T`s follow.
    start: usize,
    count: usize,
    kind: PhantomData<T>,
}

impl<T: Pod> Room<T> {
    fn new(count: usize) -> Self {
        let floats = vec![0.0; (count * size_of::<T>() + align_of::<T>()).div_ceil(size_of::<f32>())];
        let start = floats.as_ptr().align_offset(align_of::<T>());
        assert!(start * size_of::<f32>() <= align_of::<T>());
        Self { floats, start, count, kind: PhantomData }
    }
}

impl<T: Pod> Deref for Room<T> {
    type Target = [T];

    #[inline(always)]
    fn deref(&self) -> &[T] {
        // SAFETY: `new` has made room for so many aligned `T`s, and any bits are one.
        unsafe { from_raw_parts(self.floats.as_ptr().add(self.start).cast(), self.count) }
    }
}

impl<T: Pod> DerefMut for Room<T> {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut [T] {
        // SAFETY: likewise.
        unsafe { from_raw_parts_mut(self.floats.as_mut_ptr().add(self.start).cast(), self.count) }
    }
}

type Memory = (Room<Patch>, Room<Extras>);

thread_local! {
    /// That of a thread's last sheet, which is still in its caches.
    static LAST: Cell<Option<Memory>> = Cell::default();
}
/// A worker that has no help needs a sheet for each band, and others may finish those. Fresh pages would stall them all.
static SPARE: Mutex<Vec<Memory>> = Mutex::new(Vec::new());

fn spare() -> MutexGuard<'static, Vec<Memory>> {
    SPARE.lock().unwrap_or_else(PoisonError::into_inner)
}

/// The rows and columns of patches in a block's tile. The columns make up whole [slabs](super::slabs).
pub fn patches(block: &Block) -> (usize, usize) {
    (ground::window(block).rows / SIDE, block.stride / SIDE)
}

/// A cell's place in its patch, given its row and column in the tile.
#[inline(always)]
pub fn place(row: usize, col: usize) -> usize {
    row % SIDE * SIDE + col % SIDE
}

impl Sheet {
    /// An empty one for a whole block, whose rows come and go.
    pub fn ring(block: &Block) -> Self {
        let sheet = Self::new(block, RING);
        // The first rows keep the places that they have.
        Self { free: (3..RING).rev().map(|place| place * sheet.across).collect(), ..sheet }
    }

    /// An empty one that holds all the `rows` of a band.
    pub fn of_band(block: &Block, rows: usize) -> Self {
        Self::new(block, rows + 2)
    }

    fn new(block: &Block, ring: usize) -> Self {
        let (down, across) = patches(block);
        let room = (ring * across).max(MOST_ROOM.min((down + 2) * across));
        let old = LAST.take().or_else(|| spare().pop()).filter(|(patches, _)| patches.len() >= ring * across);
        let (patches, extras) = old.unwrap_or_else(|| (Room::new(room), Room::new(room)));
        let starts = (0..ring * across).step_by(across).cycle().take(down + 2).collect();
        Self { patches, extras, starts, free: Vec::new(), loaded: vec![Cols::default(); down], across }
    }

    /// The patches of a row.
    pub fn across(&self) -> usize {
        self.across
    }

    /// Gives a row a place in the ring.
    #[inline(always)]
    pub fn admit(&mut self, row: usize) {
        if let Some(start) = self.starts.get_mut(row + 1) {
            *start = self.free.pop().expect("no step is more than a row behind the last");
        }
    }

    /// Takes back that of the row before one.
    #[inline(always)]
    pub fn dismiss_before(&mut self, row: usize) {
        self.free.push(self.starts[row]);
    }

    /// Leaves its memory to its thread's next sheet.
    pub fn release(self) {
        if let Some(other) = LAST.replace(Some((self.patches, self.extras))) {
            spare().push(other);
        }
    }

    /// A row of patches.
    #[inline(always)]
    pub fn rows(&mut self, row: usize) -> Rows<'_> {
        let ([above, here, below], len) = (*self.starts[row..].first_chunk().expect("it is in the tile"), self.across);
        assert!(here != above && here != below);
        let (patches, extras) = (self.patches.as_mut_ptr(), self.extras.as_mut_ptr());
        // SAFETY: each start is a multiple of `across`, with a whole row after it in both rooms. So the rows that may be
        // changed overlap no other.
        unsafe {
            Rows {
                above: from_raw_parts(patches.add(above), len),
                here: from_raw_parts_mut(patches.add(here), len),
                below: from_raw_parts(patches.add(below), len),
                extras: from_raw_parts_mut(extras.add(here), len),
                extras_below: from_raw_parts(extras.add(below), len),
            }
        }
    }

    /// The place in the ring of a cell's patch. Its row and column are the tile's.
    #[inline(always)]
    fn slot(&self, row: usize, col: usize) -> usize {
        self.starts[row / SIDE + 1] + col / SIDE
    }

    /// One cell's value, or 0 if its patch is not loaded.
    #[inline(always)]
    pub fn get(&self, field: Field, row: usize, col: usize) -> f32 {
        let is_loaded = self.loaded[row / SIDE].has(col / SIDE);
        if is_loaded { self.patches[self.slot(row, col)][field].0[place(row, col)] } else { 0.0 }
    }

    /// Changes one cell's value.
    #[inline(always)]
    pub fn set(&mut self, field: Field, row: usize, col: usize, value: f32) {
        let slot = self.slot(row, col);
        self.patches[slot][field].0[place(row, col)] = value;
    }

    /// One of its extras. Its patch must be loaded.
    pub fn extra(&self, extra: Extra, row: usize, col: usize) -> f32 {
        self.extras[self.slot(row, col)][extra].0[place(row, col)]
    }

    /// Changes one of its extras.
    pub fn set_extra(&mut self, extra: Extra, row: usize, col: usize, value: f32) {
        let slot = self.slot(row, col);
        self.extras[slot][extra].0[place(row, col)] = value;
    }

    /// The depth that a cell gains from its faces in a step, rounded as in [`Sides::net`](super::mass::Sides::net).
    #[inline(always)]
    pub fn net_flux(&self, row: usize, col: usize) -> f32 {
        (self.get(Field::EastFlux, row, col - 1) - self.get(Field::EastFlux, row, col))
            + (self.get(Field::SouthFlux, row - 1, col) - self.get(Field::SouthFlux, row, col))
    }
}

impl Rows<'_> {
    /// A field before and after a face of this row, given its layer, and its cell's row and column in the tile.
    #[inline(always)]
    pub fn beside(&self, field: Field, layer: usize, row: usize, col: usize) -> [f32; 2] {
        let (next_row, next_col) = if layer == U { (row, col + 1) } else { (row + 1, col) };
        let next = if next_row / SIDE == row / SIDE { &*self.here } else { self.below };
        [self.here[col / SIDE][field].0[place(row, col)], next[next_col / SIDE][field].0[place(next_row, next_col)]]
    }

    /// The same for a loop, which then knows that they are of one length, and checks each column once.
    #[inline(always)]
    pub fn even(&mut self) -> Rows<'_> {
        let len = self.here.len();
        Rows {
            above: &self.above[..len],
            here: self.here,
            below: &self.below[..len],
            extras: &mut self.extras[..len],
            extras_below: &self.extras_below[..len],
        }
    }
}

/// The patch in a column, with those on both sides.
#[inline(always)]
pub fn around(row: &[Patch], col: usize) -> &[Patch; 3] {
    let first = usize::from((col as u8).wrapping_sub(1));
    row[first..first + 3].try_into().expect("those are three")
}

/// The same, to change.
#[inline(always)]
pub fn around_mut(row: &mut [Patch], col: usize) -> &mut [Patch; 3] {
    let first = usize::from((col as u8).wrapping_sub(1));
    (&mut row[first..first + 3]).try_into().expect("those are three")
}

/// Likewise with the one to its east.
#[inline(always)]
pub fn with_next(row: &mut [Patch], col: usize) -> &mut [Patch; 2] {
    let first = usize::from(col as u8);
    (&mut row[first..first + 2]).try_into().expect("those are two")
}
