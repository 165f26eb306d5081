//! Reductions.

use std::ffi::{c_char, c_int, c_void};

use anyhow::{Context, bail, ensure};
use ledgerline::Flow;
use ledgerline::raw::{Foreign, Kernel, Op, RawReduction, folding, intern, status};

use crate::convert::{attempt, items, text};
use crate::{LL_NO_TILE, ll_flow, ll_tile};

/// Small tiles for tasks to fill, and a tree that combines them in an order that the node count can't change.
#[repr(C)]
pub struct ll_reduction {
    /// Part `i` is the tile `first + i`.
    pub first: ll_tile,
    /// How many parts it has.
    pub parts: usize,
    /// The size of a part, and of the total.
    pub bytes: usize,
}

/// Folds `next` into `total`. Any result but 0 fails the run.
pub type ll_fold = Option<unsafe extern "C" fn(total: *mut c_void, next: *const c_void, bytes: usize) -> c_int>;

/// Adds.
pub const LL_SUM: u32 = 0;
/// Keeps the least, or a NaN if there is one.
pub const LL_MIN: u32 = 1;
/// Keeps the greatest, or a NaN if there is one.
pub const LL_MAX: u32 = 2;

/// Declares a reduction with a part of `bytes` zeros in the group of each tile of `beside`. Reuse it in loops.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ll_declare_reduction(
    flow: *mut ll_flow,
    name: *const c_char,
    bytes: usize,
    beside: *const ll_tile,
    count: usize,
) -> ll_reduction {
    let declared = unsafe { attempt(flow, |flow| flow.reduction_raw(text(name)?, bytes, items(beside, count)?)) };
    ll_reduction { first: declared.map_or(0, |reduction| reduction.first), parts: count, bytes }
}

/// Adds tasks that combine the parts' current values by `fold`. Each fold has a tile for its total, which
/// is the same one each time. Returns that.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ll_combine(
    flow: *mut ll_flow,
    reduction: *const ll_reduction,
    name: *const c_char,
    fold: ll_fold,
) -> ll_tile {
    let kernel = |_| {
        let fold = fold.context("the fold is null")?;
        Ok(folding(intern(unsafe { text(name) }?), move |total: &mut [u8], next| {
            status(unsafe { fold(total.as_mut_ptr().cast(), next.as_ptr().cast(), next.len()) })
        }))
    };
    unsafe { combine(flow, reduction, fold.map(|fold| Foreign { id: fold as usize, pure: false }), kernel) }
}

/// Like ll_combine, for parts that hold doubles. `op` is LL_SUM, LL_MIN or LL_MAX, item by item.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ll_combine_doubles(flow: *mut ll_flow, reduction: *const ll_reduction, op: u32) -> ll_tile {
    let kernel = |bytes: usize| {
        ensure!(bytes.is_multiple_of(size_of::<f64>()), "parts of {bytes} bytes don't hold doubles");
        let op = match op {
            LL_SUM => Op::Sum,
            LL_MIN => Op::Min,
            LL_MAX => Op::Max,
            _ => bail!("there is no reduction of the kind {op}"),
        };
        Ok(op.kernel::<f64>())
    };
    unsafe { combine(flow, reduction, None, kernel) }
}

unsafe fn combine(
    flow: *mut ll_flow,
    reduction: *const ll_reduction,
    code: Option<Foreign>,
    kernel: impl FnOnce(usize) -> anyhow::Result<Kernel>,
) -> ll_tile {
    let add = |flow: &mut Flow| {
        let &ll_reduction { first, parts, bytes } = unsafe { reduction.as_ref() }.context("the reduction is null")?;
        let kernel = kernel(bytes)?;
        let add = |flow: &mut Flow| RawReduction { first, parts }.combine(flow, &kernel);
        if let Some(code) = code { flow.call_foreign(code, add) } else { add(flow) }
    };
    unsafe { attempt(flow, add) }.unwrap_or(LL_NO_TILE)
}
