//! What a run leaves in its results folder.

use std::ffi::{c_char, c_void};

use anyhow::{Context, ensure};
use ledgerline::Flow;

use crate::array::ll_array;
use crate::convert::{attempt, items, text};
use crate::{ll_flow, ll_tile};

/// Puts the value that the tile has when the list ends at byte `offset` of the result file `file`. Export a
/// tile before its first task or after its last; for a value in between, see `ll_begin_export_now`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ll_export(flow: *mut ll_flow, tile: ll_tile, file: *const c_char, offset: u64) {
    unsafe { attempt(flow, |flow| flow.export_raw(tile, text(file)?, offset)) };
}

/// Makes the value that the whole array has when the list ends the result file `file`, in NumPy's format. `dtype` is
/// NumPy's code for an item, such as "f8" for a double, "f4" for a float or "i4" for an int32_t.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ll_export_npy(
    flow: *mut ll_flow,
    array: *const ll_array,
    dtype: *const c_char,
    file: *const c_char,
) {
    let export = |flow: &mut Flow| {
        let (array, dtype, file) = unsafe { (array.as_ref().context("the array is null")?, text(dtype)?, text(file)?) };
        let size = dtype.strip_prefix(['f', 'i', 'u', 'c']).and_then(|size| size.parse().ok());
        ensure!(size == Some(array.item_bytes), "{dtype:?} is not a code for numbers of {} bytes", array.item_bytes);
        flow.export_npy_raw(array.raw(), &format!("'<{dtype}'"), file)
    };
    unsafe { attempt(flow, export) };
}

/// Until `ll_end_export_now`, exports and files take their present values, and leave the nodes as the run goes on. They
/// stay in no node's memory and in no save, and `ledgerline fetch` gets them before the run is complete.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ll_begin_export_now(flow: *mut ll_flow) {
    if let Some(flow) = unsafe { flow.as_mut() } {
        flow.flow.begin_export_now();
    }
}

/// The files written since `ll_begin_export_now` are whole, and nothing more may be written to them.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ll_end_export_now(flow: *mut ll_flow) {
    unsafe { attempt(flow, Flow::end_export_now) };
}

/// Writes a small result file that the program itself has made, the same on every node.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ll_write_file(flow: *mut ll_flow, file: *const c_char, content: *const c_void, bytes: usize) {
    let write = |flow: &mut Flow| {
        let (file, content) = unsafe { (text(file)?, items::<u8>(content.cast(), bytes)?) };
        flow.write_file(file, content);
        Ok(())
    };
    unsafe { attempt(flow, write) };
}

/// Adds a number to report.json. One that JSON lacks becomes the text "NaN", "inf" or "-inf".
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ll_report(flow: *mut ll_flow, key: *const c_char, value: f64) {
    let report = |flow: &mut Flow| {
        match unsafe { text(key) }? {
            key if value.is_finite() => flow.report(key, value),
            key => flow.report(key, value.to_string()),
        }
        Ok(())
    };
    unsafe { attempt(flow, report) };
}

/// Shows a number under a label on the page and in `ps`, in place of its last value.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ll_show(flow: *mut ll_flow, label: *const c_char, value: f64) {
    unsafe { attempt(flow, |flow| text(label).map(|label| flow.show(label, value))) };
}

/// Says how far the program has got, from 0 to 1, for the progress bar.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ll_progress(flow: *mut ll_flow, share: f64) {
    if let Some(flow) = unsafe { flow.as_mut() } {
        flow.flow.progress(share);
    }
}
