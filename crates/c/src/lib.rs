//! The C interface, from which `include/ledgerline.h` is generated. It converts arguments and holds no other logic.
//!
//! Every function is unsafe in the usual way for C: a pointer is null, or is valid for the size that goes with it.
#![allow(non_camel_case_types, clippy::missing_safety_doc, clippy::undocumented_unsafe_blocks)]

mod array;
mod convert;
mod reduction;
mod results;
mod static_link;
mod sudden_exit;

use std::collections::HashMap;
use std::ffi::{c_char, c_int, c_void};

use anyhow::{Context, anyhow, bail, ensure};
use ledgerline::raw::{Access, Changed, Foreign, Kernel, Mode, Shape, allow, exit_code, fold_bytes};
use ledgerline::{Arg, Flow, Group};
use smallvec::SmallVec;

use crate::convert::{attempt, items, kernel_of, text};

/// A program's one sequential list of tiles and tasks.
pub struct ll_flow {
    flow: Flow,
    /// The addresses of the kernels that are declared pure.
    pure: Vec<usize>,
    /// A tile of each group that ll_group has named. An array's groups have homes that their numbers don't tell.
    named: HashMap<u64, ll_tile>,
}

impl ll_flow {
    fn group(&self, id: u64) -> Group {
        self.named.get(&id).and_then(|&tile| self.flow.group_raw(tile).ok()).unwrap_or(id.into())
    }
}

/// A tile's number. Tiles are numbered from 0 as they are declared.
pub type ll_tile = u32;

/// What a call that has failed returns in place of a tile.
pub const LL_NO_TILE: ll_tile = 0xFFFF_FFFF;

/// The kernel sees the value from before the task, and must not change it.
pub const LL_READ: u32 = 0;
/// The kernel sees the value from before the task, and changes it.
pub const LL_UPDATE: u32 = 1;
/// The kernel gets zeros, and writes the new value.
pub const LL_WRITE: u32 = 2;
/// The kernel gets arbitrary contents, and must set every byte.
pub const LL_FILL: u32 = 3;

/// One of a task's uses of a tile.
#[repr(C)]
pub struct ll_access {
    /// The tile.
    pub tile: ll_tile,
    /// LL_READ, LL_UPDATE, LL_WRITE or LL_FILL.
    pub mode: u32,
}

/// A tile's memory, aligned to 64 bytes. It is valid until the kernel returns.
#[repr(C)]
pub struct ll_view {
    /// Its first byte.
    pub data: *mut c_void,
    /// Its size.
    pub bytes: usize,
}

/// A deterministic function that gets one view for each access, in order, and a copy of its argument. It runs
/// within ll_task, on the caller's thread, so it may read any variable. Any result but 0 fails the run.
pub type ll_kernel = Option<unsafe extern "C" fn(views: *const ll_view, count: usize, arg: *const c_void) -> c_int>;

/// Joins the run that started this process, or else begins a sequential one. A run on nodes has one flow.
#[unsafe(no_mangle)]
pub extern "C" fn ll_open() -> *mut ll_flow {
    static_link::link_thread_functions();
    let flow = Flow::open();
    Box::into_raw(Box::new(ll_flow { flow, pure: Vec::new(), named: HashMap::new() }))
}

/// Ends the list, delivers the results and frees the flow. Returns the program's exit code, after printing any error.
/// On a node the results are delivered only when the program exits, so it can't read them.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ll_close(flow: *mut ll_flow) -> c_int {
    if flow.is_null() {
        return exit_code(Err(anyhow!("the flow is null"))).into();
    }
    if convert::IS_INSIDE_FLOW.get() {
        return exit_code(Err(anyhow!("a flow can't be closed inside a kernel, or after one has called `exit`")))
            .into();
    }
    exit_code(unsafe { Box::from_raw(flow) }.flow.close_at_exit(Ok(()))).into()
}

/// Fails the run with a message, unless it has failed already. Call ll_close next.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ll_fail(flow: *mut ll_flow, message: *const c_char) {
    unsafe { attempt::<()>(flow, |_| bail!("{}", text(message)?)) };
}

/// How many nodes the run has. Use it for placement only: the list must not depend on it.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ll_nodes(flow: *const ll_flow) -> usize {
    unsafe { flow.as_ref() }.map_or(1, |flow| flow.flow.nodes())
}

/// The number of a tile's group, or 0 if the run has failed.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ll_group(flow: *mut ll_flow, tile: ll_tile) -> u64 {
    let Some(group) = (unsafe { attempt(flow, |flow| flow.group_raw(tile)) }) else { return 0 };
    unsafe { &mut *flow }.named.insert(group.id(), tile);
    group.id()
}

/// Moves a group to `node` mod N: later tasks whose first output is in the group run there. Each tile follows when it
/// is next written. Results don't change. Every node must make the same moves, so never work one out from a clock.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ll_place(flow: *mut ll_flow, group: u64, node: usize) {
    let place = |flow: &mut Flow| {
        flow.place(group, node);
        Ok(())
    };
    unsafe { attempt(flow, place) };
}

/// Declares a tile in `group`, whose home is node `group` mod N unless it has been moved or is an array's. The tile
/// starts as zeros, and then as what `recipe` writes, unless that is null.
/// The recipe gets one view. It runs within this call, on the owner, and again when a restarted node passes here.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ll_declare(
    flow: *mut ll_flow,
    name: *const c_char,
    bytes: usize,
    group: u64,
    recipe: ll_kernel,
    arg: *const c_void,
    arg_bytes: usize,
) -> ll_tile {
    let Some(group) = unsafe { flow.as_ref() }.map(|flow| flow.group(group)) else { return LL_NO_TILE };
    let declare = |flow: &mut Flow| {
        let (name, arg) = unsafe { (text(name)?, items(arg.cast(), arg_bytes)?) };
        let fingerprint = fold_bytes(name.fold(recipe.is_some().into()), arg);
        let local = || (name.to_owned(), recipe.map(|recipe| kernel_of(Kernel::RECIPE, recipe, arg)));
        let shape = Shape { bytes, group, fingerprint };
        let code = Foreign { id: recipe.map_or(0, |recipe| recipe as usize), pure: false };
        flow.call_foreign(code, |flow| flow.declare_raw(shape, local))
    };
    unsafe { attempt(flow, declare) }.unwrap_or(LL_NO_TILE)
}

/// Adds a task. It runs at the home of its first output's group, wherever the others are. The argument is hashed
/// into the walk, so they must be the same on every node: no pointers, and no padding that isn't zeroed.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ll_task(
    flow: *mut ll_flow,
    name: *const c_char,
    kernel: ll_kernel,
    accesses: *const ll_access,
    count: usize,
    arg: *const c_void,
    arg_bytes: usize,
) {
    let id = kernel.map_or(0, |kernel| kernel as usize);
    let code = Foreign { id, pure: unsafe { flow.as_ref() }.is_some_and(|flow| flow.pure.contains(&id)) };
    let add = |flow: &mut Flow| {
        let (name, given, arg) = unsafe { (text(name)?, items(accesses, count)?, items(arg.cast(), arg_bytes)?) };
        let kernel = kernel.with_context(|| format!("the kernel of {name} is null"))?;
        let mut accesses = SmallVec::<[Access; 8]>::new();
        for &ll_access { tile, mode } in given {
            let known = Mode::ALL.get(mode as usize).copied();
            accesses.push(Access { tile, mode: known.with_context(|| format!("{name} has the unknown mode {mode}"))? });
        }
        flow.task_raw(name, fold_bytes(name.fold(0), arg), &accesses, || kernel_of(name, kernel, arg))
    };
    unsafe { attempt(flow, |flow| flow.call_foreign(code, add)) };
}

/// Declares that `kernel` depends on its views and its argument alone, and that several threads may run it at once. Its
/// later tasks then run after ll_task has returned, in any order that their tiles allow, on all of a node's workers.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ll_declare_pure(flow: *mut ll_flow, kernel: ll_kernel) {
    if let Some((flow, kernel)) = unsafe { flow.as_mut() }.zip(kernel)
        && !flow.pure.contains(&(kernel as usize))
    {
        flow.pure.push(kernel as usize);
        unsafe { attempt(flow, |_| allow(Changed::PureKernels)) };
    }
}

/// Copies a small tile's current value into `value`, on every node, for loops and branches that depend on data. It
/// waits until the value is computed. Returns 0, or 1 if the run has failed.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ll_read_value(flow: *mut ll_flow, tile: ll_tile, value: *mut c_void, bytes: usize) -> c_int {
    let read = |flow: &mut Flow| {
        let got = flow.read_raw(tile)?;
        ensure!(!value.is_null(), "ll_read_value is given a null pointer");
        ensure!(got.len() == bytes, "tile {tile} has {} bytes, and ll_read_value is given {bytes}", got.len());
        unsafe { std::ptr::copy_nonoverlapping(got.as_ptr(), value.cast(), bytes) };
        Ok(())
    };
    unsafe { attempt(flow, read) }.is_none().into()
}
