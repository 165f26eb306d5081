//! How a vector or a matrix is cut into tiles.

use std::ops::Range;

use ledgerline_core::TileId;

use crate::{Arg, Result, bad_input};

/// The size of a vector or a matrix, and of its tiles. Tiles at the far edges are smaller if the sizes don't divide.
///
/// Tiles are numbered row by row, and so are the items in a tile. A vector is one column.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tiling {
    shape: [usize; 2],
    tile: [usize; 2],
    grid: [usize; 2],
    dimensions: usize,
}

/// The part of an array that one tile holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Block {
    /// Its rows of the matrix, or its items of the vector.
    pub rows: Range<usize>,
    /// Its columns: `0..1` for a vector.
    pub cols: Range<usize>,
}

impl Block {
    /// The row and column in the whole array of each of the tile's items, in the tile's order.
    pub fn cells(&self) -> impl Iterator<Item = (usize, usize)> + use<> {
        let cols = self.cols.clone();
        self.rows.clone().flat_map(move |row| cols.clone().map(move |col| (row, col)))
    }
}

impl Tiling {
    /// `len` items, in tiles of `tile`.
    pub fn vector(len: usize, tile: usize) -> Self {
        Self { dimensions: 1, ..Self::matrix([len, 1], [tile, 1]) }
    }

    /// `shape` rows and columns, in tiles of `tile` rows and columns.
    pub fn matrix(shape: [usize; 2], tile: [usize; 2]) -> Self {
        let tile = [0, 1].map(|axis| tile[axis].min(shape[axis]));
        Self { shape, tile, grid: [0, 1].map(|axis| shape[axis].div_ceil(tile[axis].max(1))), dimensions: 2 }
    }

    /// The whole array's size: one number for a vector, and two for a matrix.
    pub fn shape(&self) -> &[usize] {
        &self.shape[..self.dimensions]
    }

    /// How many rows and columns of tiles there are.
    #[inline]
    pub fn grid(&self) -> [usize; 2] {
        self.grid
    }

    /// How many tiles there are.
    #[inline]
    pub fn tiles(&self) -> usize {
        self.grid[0].saturating_mul(self.grid[1])
    }

    /// What tile number `index` holds.
    pub fn block(&self, index: usize) -> Block {
        self.block_at(index / self.grid[1], index % self.grid[1])
    }

    /// What the tile in row `i` and column `j` holds.
    #[inline]
    pub fn block_at(&self, i: usize, j: usize) -> Block {
        assert!(i < self.grid[0] && j < self.grid[1], "there is no tile [{i}, {j}] among {:?}", self.grid);
        let span = |axis: usize, at: usize| at * self.tile[axis]..self.shape[axis].min((at + 1) * self.tile[axis]);
        Block { rows: span(0, i), cols: span(1, j) }
    }

    /// Items from the start of one row of the whole array to the next.
    pub(crate) fn width(&self) -> usize {
        self.shape[1]
    }

    /// Refuses sizes of zero, and more tiles than a run can have, before any memory is spent on them.
    pub(crate) fn check(&self) -> Result<()> {
        if self.tile.contains(&0) {
            return Err(bad_input("its size and its tiles' size must be at least 1 each way"));
        }
        if TileId::try_from(self.tiles()).is_err() {
            return Err(bad_input("a run has at most 4,294,967,295 tiles, so use larger ones"));
        }
        Ok(())
    }
}

impl Arg for Tiling {
    fn fold(&self, hash: u64) -> u64 {
        (self.shape(), self.tile).fold(hash)
    }
}

impl Arg for Block {
    fn fold(&self, hash: u64) -> u64 {
        (&self.rows, &self.cols).fold(hash)
    }
}
