//! A block's water and records, by rows of patches, in a form that workers can divide among them.

use std::marker::PhantomData;
use std::ops::Range;

use ledgerline::grid::Block;

use super::records::Lines;
use super::sheet;
use super::vector::SIDE;
use crate::ground;

/// Some of a block's own rows of patches, to change, and the water of those around them, to read.
pub struct Bands<'a> {
    /// The rows that can be loaded. The row before them can be read too.
    pub all: Range<usize>,
    /// Those that can be changed.
    pub own: Range<usize>,
    /// Those that have records.
    recorded: Range<usize>,
    /// The starts of the water and of the records.
    starts: (*mut f32, *mut f32),
    /// The length of a row's water, and of its records.
    lens: (usize, usize),
    tiles: PhantomData<&'a mut [f32]>,
}

// SAFETY: it stands for slices of floats, and `Bands::cut` says when another thread may use the same.
unsafe impl Send for Bands<'_> {}

impl<'a> Bands<'a> {
    /// Those of a whole block.
    pub fn new(block: &Block, lines: Lines, water: &'a mut [f32], records: &'a mut [f32]) -> Self {
        let (rows, lens) = (ground::own_rows(block), (SIDE * block.pitch(), SIDE * lines.pitch(block)));
        let (all, own) = (0..sheet::patches(block).0, rows.start / SIDE..rows.end.div_ceil(SIDE));
        assert!(own.end <= all.end && water.len() >= all.len() * lens.0 && records.len() >= own.len() * lens.1);
        Self {
            all,
            recorded: own.clone(),
            own,
            starts: (water.as_mut_ptr(), records.as_mut_ptr()),
            lens,
            tiles: PhantomData,
        }
    }

    #[inline(always)]
    fn can_read(&self, row: usize) -> bool {
        row < self.all.end && row + 1 >= self.all.start
    }

    /// A row's water. It is empty if that can't be read.
    #[inline(always)]
    pub fn water(&self, row: usize) -> &[f32] {
        if !self.can_read(row) {
            return &[];
        }
        // SAFETY: the row is in the tile. If it is another's, that doesn't change it while this one reads it.
        unsafe { std::slice::from_raw_parts(self.starts.0.add(row * self.lens.0), self.lens.0) }
    }

    /// A row's records. They are empty likewise, and in the halo.
    #[inline(always)]
    pub fn records(&self, row: usize) -> &[f32] {
        if !self.can_read(row) || !self.recorded.contains(&row) {
            return &[];
        }
        // SAFETY: likewise.
        unsafe { std::slice::from_raw_parts(self.starts.1.add((row - self.recorded.start) * self.lens.1), self.lens.1) }
    }

    /// The water and the records of one of its own rows.
    #[inline(always)]
    pub fn both_mut(&mut self, row: usize) -> [&mut [f32]; 2] {
        assert!(self.own.contains(&row));
        let places = [(self.starts.0, row, self.lens.0), (self.starts.1, row - self.recorded.start, self.lens.1)];
        // SAFETY: the row is in the tiles, and any other has done with reading it.
        places.map(|(start, place, len)| unsafe { std::slice::from_raw_parts_mut(start.add(place * len), len) })
    }

    /// Divides its own rows at some `cuts`, which are in order. Each part can read two rows of the one before it, and one of the next.
    ///
    /// # Safety
    /// No part may change a row while another reads it.
    pub unsafe fn cut(self, cuts: &[usize]) -> Vec<Self> {
        let ends = [&[self.own.start], cuts, &[self.own.end]].concat();
        assert!(ends.is_sorted_by(|start, end| start < end));
        let part = |ends: &[usize]| Self {
            all: if ends[0] == self.own.start { self.all.start } else { ends[0] - 1 }..if ends[1] == self.own.end {
                self.all.end
            } else {
                ends[1] + 1
            },
            own: ends[0]..ends[1],
            recorded: self.recorded.clone(),
            ..self
        };
        ends.windows(2).map(part).collect()
    }
}
