//! Vectors and matrices of tiles.

use std::ffi::{c_char, c_int, c_void};

use anyhow::{Context, Result, bail};
use ledgerline::raw::{Foreign, Kernel, RawArray, digest_of, status};
use ledgerline::{Arg, Block, Flow, Placement, Tiling};

use crate::convert::{Argument, attempt, items, text};
use crate::{LL_NO_TILE, ll_flow, ll_tile};

/// A vector or a matrix. Tiles are numbered row by row, and so are the items in a tile. Those at the far edges are
/// smaller if the sizes don't divide. Set the sizes, and then call ll_declare_array.
#[repr(C)]
pub struct ll_array {
    /// The size of an item.
    pub item_bytes: usize,
    /// The matrix's rows, or the vector's length.
    pub rows: usize,
    /// The same for a tile.
    pub tile_rows: usize,
    /// The matrix's columns, or 0 for a vector.
    pub cols: usize,
    /// The same for a tile.
    pub tile_cols: usize,
    /// Its first tile, which ll_declare_array sets.
    pub first: ll_tile,
}

impl ll_array {
    pub(crate) fn raw(&self) -> RawArray {
        let tiling = match self.cols {
            0 => Tiling::vector(self.rows, self.tile_rows),
            cols => Tiling::matrix([self.rows, cols], [self.tile_rows, self.tile_cols]),
        };
        RawArray { first: self.first, tiling, item_bytes: self.item_bytes }
    }
}

/// The part of an array that one tile holds, counted from 0. A vector is one column.
#[repr(C)]
pub struct ll_block {
    /// Its first row.
    pub row: usize,
    /// How many rows it has.
    pub rows: usize,
    /// Its first column.
    pub col: usize,
    /// How many columns it has.
    pub cols: usize,
}

/// Writes a tile's first value into zeroed `data`. It runs like the recipe of ll_declare.
pub type ll_recipe =
    Option<unsafe extern "C" fn(data: *mut c_void, block: *const ll_block, arg: *const c_void) -> c_int>;

/// Each node gets one compact patch.
pub const LL_BLOCKS: u32 = 0;
/// Squares of `side` by `side` tiles are dealt out in turn over a grid of nodes.
pub const LL_BLOCK_CYCLIC: u32 = 1;
/// Compact patches with about the same total of `costs`.
pub const LL_WEIGHTED: u32 = 2;
/// Each tile is in the group that `groups` gives it, on node group mod N.
pub const LL_BY_HAND: u32 = 3;

/// How an array's tiles are spread over the nodes. Arrays with the same number of tiles each way and equal placements
/// put matching tiles in one group.
#[repr(C)]
pub struct ll_placement {
    /// LL_BLOCKS, LL_BLOCK_CYCLIC, LL_WEIGHTED or LL_BY_HAND.
    pub kind: u32,
    /// For LL_BLOCK_CYCLIC.
    pub side: usize,
    /// For LL_WEIGHTED: one for each tile.
    pub costs: *const f64,
    /// For LL_BY_HAND: one for each tile.
    pub groups: *const u64,
}

unsafe fn placement_of(given: Option<&ll_placement>, tiles: usize, flow: &ll_flow) -> Result<Placement> {
    let Some(&ll_placement { kind, side, costs, groups }) = given else { return Ok(Placement::blocks()) };
    Ok(match kind {
        LL_BLOCKS => Placement::blocks(),
        LL_BLOCK_CYCLIC => Placement::block_cyclic(side),
        LL_WEIGHTED => Placement::weighted(unsafe { items(costs, tiles) }?.iter().copied()),
        LL_BY_HAND => Placement::listed(unsafe { items(groups, tiles) }?.iter().map(|&id| flow.group(id))),
        _ => bail!("there is no placement of the kind {kind}"),
    })
}

/// Declares an array's tiles. A null `placement` means LL_BLOCKS, and a null `recipe` means zeros.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ll_declare_array(
    flow: *mut ll_flow,
    name: *const c_char,
    array: *mut ll_array,
    placement: *const ll_placement,
    recipe: ll_recipe,
    arg: *const c_void,
    arg_bytes: usize,
) {
    let Some(opened) = (unsafe { flow.as_ref() }) else { return };
    let tiles = unsafe { array.as_ref() }.map_or(0, |array| array.raw().tiling.tiles());
    let placement = unsafe { placement_of(placement.as_ref(), tiles, opened) };
    let declare = |flow: &mut Flow| {
        let (name, array) = unsafe { (text(name)?, array.as_mut().context("the array is null")?) };
        let (RawArray { tiling, item_bytes, .. }, placement) = (array.raw(), placement?);
        let arg = unsafe { items(arg.cast(), arg_bytes) }?;
        flow.note_data(digest_of(arg));
        let arg = Argument::new(arg);
        let kernel = recipe.map(|recipe| {
            move |Block { rows, cols }: Block| {
                let block = ll_block { row: rows.start, rows: rows.len(), col: cols.start, cols: cols.len() };
                let arg = arg.clone();
                Kernel::recipe(move |tile: &mut [u8]| {
                    status(unsafe { recipe(tile.as_mut_ptr().cast(), &block, arg.pointer()) })
                })
            }
        });
        let code = Foreign { id: name.fold(0) as usize, pure: false };
        let kernel = kernel.as_ref().map(|it| it as _);
        array.first =
            flow.call_foreign(code, |flow| flow.array_raw(name, tiling, item_bytes, &placement, kernel))?.first;
        Ok(())
    };
    unsafe { attempt(flow, declare) };
}

/// Moves a few of an array's tiles, with their groups, so that each node has one compact patch with about its share of
/// `costs`. That has one cost for each tile, row by row, and must be the same on every node.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ll_balance(flow: *mut ll_flow, array: *const ll_array, costs: *const f64) {
    let balance = |flow: &mut Flow| {
        let array = unsafe { array.as_ref() }.context("the array is null")?.raw();
        flow.balance_raw(array, unsafe { items(costs, array.tiling.tiles()) }?)
    };
    unsafe { attempt(flow, balance) };
}

/// The tile in row `i` and column `j` of an array, counted from 0, or LL_NO_TILE if there is none.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ll_at(array: *const ll_array, i: usize, j: usize) -> ll_tile {
    let within = |array: &ll_array| {
        let [down, across] = array.raw().tiling.grid();
        (i < down && j < across).then(|| array.first.wrapping_add(i.wrapping_mul(across).wrapping_add(j) as ll_tile))
    };
    unsafe { array.as_ref() }.and_then(within).unwrap_or(LL_NO_TILE)
}
