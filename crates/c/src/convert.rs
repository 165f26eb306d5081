//! From C's pointers to Rust's values, and back.

use std::cell::Cell;
use std::ffi::{CStr, c_char, c_int, c_void};

use anyhow::{Context, Result, ensure};
use ledgerline::Flow;
use ledgerline::raw::{Kernel, View, intern};
use smallvec::SmallVec;

use crate::{ll_flow, ll_view};

/// Makes a call unless an earlier one has failed, and keeps its error.
#[inline]
pub unsafe fn attempt<V>(flow: *mut ll_flow, call: impl FnOnce(&mut Flow) -> Result<V>) -> Option<V> {
    inside_flow(|| unsafe { flow.as_mut() }?.flow.attempt(call))
}

thread_local! {
    /// Whether this thread is in a call or a kernel. If a kernel calls `exit`, the program's exit handlers run there.
    pub static IS_INSIDE_FLOW: Cell<bool> = const { Cell::new(false) };
}

#[inline]
fn inside_flow<V>(body: impl FnOnce() -> V) -> V {
    let outer = IS_INSIDE_FLOW.replace(true);
    let value = body();
    IS_INSIDE_FLOW.set(outer);
    value
}

#[inline]
pub unsafe fn text<'a>(text: *const c_char) -> Result<&'a str> {
    ensure!(!text.is_null(), "a name is a null pointer");
    unsafe { CStr::from_ptr(text) }.to_str().context("a name is not UTF-8; does it end with a NUL?")
}

#[inline]
pub unsafe fn items<'a, T>(first: *const T, count: usize) -> Result<&'a [T]> {
    ensure!(count == 0 || !first.is_null(), "a null pointer is given with the length {count}");
    Ok(if count == 0 { &[] } else { unsafe { std::slice::from_raw_parts(first, count) } })
}

/// A copy of an argument, aligned as `malloc` would.
#[derive(Clone)]
pub struct Argument(SmallVec<[u128; 2]>);

impl Argument {
    pub fn new(bytes: &[u8]) -> Self {
        let word = |chunk: &[u8]| u128::from_ne_bytes(std::array::from_fn(|at| chunk.get(at).copied().unwrap_or(0)));
        Self(bytes.chunks(size_of::<u128>()).map(word).collect())
    }

    pub fn pointer(&self) -> *const c_void {
        self.0.as_ptr().cast()
    }
}

fn view_of(view: &mut View) -> ll_view {
    let bytes = view.pointer();
    ll_view { data: bytes.cast(), bytes: bytes.len() }
}

type Function = unsafe extern "C" fn(*const ll_view, usize, *const c_void) -> c_int;

pub fn kernel_of(name: &str, function: Function, arg: &[u8]) -> Kernel {
    let arg = Argument::new(arg);
    Kernel::new(intern(name), move |views| {
        let views: SmallVec<[ll_view; 8]> = views.iter_mut().map(view_of).collect();
        ledgerline::raw::status(inside_flow(|| unsafe { function(views.as_ptr(), views.len(), arg.pointer()) }))
    })
}
