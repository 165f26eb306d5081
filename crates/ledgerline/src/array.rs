//! Vectors and matrices of tiles.

use std::marker::PhantomData;
use std::sync::Arc;

use anyhow::Context;
use bytemuck::Pod;

use crate::raw::{Kernel, Rows, Shape, TileId};
use crate::{Arg, Block, Flow, Outcome, Placement, Result, Tile, Tiling, npy};

/// A handle to a vector or a matrix whose tiles are spread over the nodes. Its size doesn't grow with theirs.
///
/// ```
/// use ledgerline::{Flow, Placement, Tiling};
///
/// let mut flow = Flow::sequential(None);
/// let a = flow.array_with("a", Tiling::matrix([3, 4], [2, 2]), &Placement::blocks(), |block, tile: &mut [usize]| {
///     block.cells().zip(tile).for_each(|((row, col), item)| *item = 10 * row + col);
/// });
/// assert_eq!(flow.read(a.at(1, 1))?, [22, 23]);
/// # Ok::<(), ledgerline::Error>(())
/// ```
#[derive(Clone, Copy, Debug)]
pub struct Array<T> {
    raw: RawArray,
    item: PhantomData<fn() -> T>,
}

/// An [`Array`] whose items are known only by their size.
#[derive(Clone, Copy, Debug)]
pub struct RawArray {
    /// Its first tile. The others follow, row by row.
    pub first: TileId,
    /// How it is cut.
    pub tiling: Tiling,
    /// The size of an item.
    pub item_bytes: usize,
}

impl<T: Pod> Array<T> {
    /// How it is cut.
    pub fn tiling(&self) -> Tiling {
        self.raw.tiling
    }

    /// The tile in row `i` and column `j` of a matrix.
    #[inline]
    pub fn at(&self, i: usize, j: usize) -> Tile<T> {
        let Block { rows, cols } = self.raw.tiling.block_at(i, j);
        let index = i * self.raw.tiling.grid()[1] + j;
        Tile::from_raw(self.raw.first.wrapping_add(index as TileId), rows.len() * cols.len())
    }

    /// Tile number `index`, counting row by row.
    #[inline]
    pub fn tile(&self, index: usize) -> Tile<T> {
        match self.raw.tiling.grid()[1] {
            0 | 1 => self.at(index, 0),
            cols => self.at(index / cols, index % cols),
        }
    }

    /// Every tile, row by row.
    pub fn tiles(&self) -> impl ExactSizeIterator<Item = Tile<T>> + use<T> {
        let array = *self;
        (0..self.raw.tiling.tiles()).map(move |index| array.tile(index))
    }
}

impl Flow {
    /// Declares an array of zeros. Its tiles are named `name[i]` or `name[i,j]`.
    pub fn array<T: Pod>(&mut self, name: &str, tiling: Tiling, placement: &Placement) -> Array<T> {
        self.typed_array(name, tiling, placement, None)
    }

    /// Declares an array whose tiles' first values `recipe` writes, each on its owner. See [`Flow::tile_with`].
    pub fn array_with<T: Pod, R: Outcome>(
        &mut self,
        name: &str,
        tiling: Tiling,
        placement: &Placement,
        recipe: impl Fn(Block, &mut [T]) -> R + Send + Sync + 'static,
    ) -> Array<T> {
        let recipe = Arc::new(recipe);
        let for_block = |block: Block| {
            let recipe = recipe.clone();
            Kernel::recipe(move |tile: &mut [T]| recipe(block.clone(), tile))
        };
        self.typed_array(name, tiling, placement, Some(&for_block))
    }

    /// Puts the whole array's final value, row by row, at byte `offset` of the result file `file`.
    pub fn export_array<T: Pod>(&mut self, array: Array<T>, file: &str, offset: u64) {
        self.attempt(|flow| flow.export_array_raw(array.raw, file, offset));
    }

    /// Makes the whole array's final value the result file `file`, in the format that `numpy.load` reads.
    pub fn export_npy<T: npy::Number>(&mut self, array: Array<T>, file: &str) {
        self.attempt(|flow| flow.export_npy_raw(array.raw, T::DESCR, file));
    }

    /// Moves some of an array's tiles between nodes, so that each node has one compact patch with about its share of
    /// `costs`. That has one cost for each tile, row by row, in any unit. Tiles in the same groups move with them.
    ///
    /// It moves few tiles, and none unless the busiest node gains 5%. The costs must be the same on every node, as
    /// for [`Flow::place`].
    pub fn balance<T: Pod>(&mut self, array: Array<T>, costs: &[f64]) {
        self.attempt(|flow| flow.balance_raw(array.raw, costs));
    }

    /// The untyped form of [`Flow::array_with`]. `recipe` is asked for the kernels of this node's own tiles.
    pub fn array_raw(
        &mut self,
        name: &str,
        tiling: Tiling,
        item_bytes: usize,
        placement: &Placement,
        recipe: Option<&dyn Fn(Block) -> Kernel>,
    ) -> Result<RawArray> {
        let refused = || format!("the array {name:?} is refused");
        let groups = tiling.check().and_then(|()| placement.groups(tiling.grid(), self.shares()));
        let (first, fingerprint) = (self.walk.tiles(), (name, tiling, recipe.is_some()).fold(0));
        for (index, group) in groups.with_context(refused)?.into_iter().enumerate() {
            let (block, cols) = (tiling.block(index), tiling.grid()[1]);
            let bytes = block.rows.len().saturating_mul(block.cols.len()).saturating_mul(item_bytes);
            let label = || match tiling.shape() {
                [_] => format!("{name}[{index}]"),
                _ => format!("{name}[{},{}]", index / cols, index % cols),
            };
            self.declare_raw(Shape { bytes, group, fingerprint }, || (label(), recipe.map(|make| make(block))))
                .with_context(label)?;
        }
        Ok(RawArray { first, tiling, item_bytes })
    }

    /// The untyped form of [`Flow::export_array`].
    pub fn export_array_raw(&mut self, array: RawArray, file: &str, offset: u64) -> Result<()> {
        let (size, width) = (array.item_bytes, array.tiling.width());
        for (index, tile) in (0..array.tiling.tiles()).zip(array.first..) {
            let Block { rows, cols } = array.tiling.block(index);
            let bytes = cols.len() * size;
            let rows_of_tile = Rows { start: 0, count: rows.len(), bytes, stride: bytes, file_stride: width * size };
            let corner = (rows.start * width + cols.start) * size;
            self.export_rows_raw(tile, rows_of_tile, file, offset.saturating_add(corner as u64))?;
        }
        Ok(())
    }

    /// The untyped form of [`Flow::export_npy`]. `descr` is NumPy's description of an item, such as `'<f8'`.
    pub fn export_npy_raw(&mut self, array: RawArray, descr: &str, file: &str) -> Result<()> {
        let start = self.write_npy_header(file, descr, array.tiling.shape())?;
        self.export_array_raw(array, file, start)
    }

    fn typed_array<T: Pod>(
        &mut self,
        name: &str,
        tiling: Tiling,
        placement: &Placement,
        recipe: Option<&dyn Fn(Block) -> Kernel>,
    ) -> Array<T> {
        let item_bytes = size_of::<T>();
        let raw = self.attempt(|flow| flow.array_raw(name, tiling, item_bytes, placement, recipe));
        Array { raw: raw.unwrap_or(RawArray { first: 0, tiling, item_bytes }), item: PhantomData }
    }
}
