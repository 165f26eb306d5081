//! What the error of a failed task says of it: which block it was on, and which line of the script added it.

use ledgerline::grid::Block;
use pyo3::prelude::*;

use crate::call::{Call, Operand};
use crate::grid::Grid;
use crate::tiles::{Cut, Family};

/// A place in the script.
pub struct Caller {
    code: Py<PyAny>,
    line: i32,
}

impl Caller {
    /// Where this thread's Python code is, if it runs any.
    pub fn now(py: Python) -> Option<Self> {
        // SAFETY: this thread holds the GIL. The frame is borrowed, and the reference to its code is a new one.
        unsafe {
            let frame = pyo3::ffi::PyEval_GetFrame().as_mut()?;
            let code = Bound::from_owned_ptr(py, pyo3::ffi::PyFrame_GetCode(frame).cast()).unbind();
            Some(Self { code, line: pyo3::ffi::PyFrame_GetLineNumber(frame) })
        }
    }

    fn describe(&self, py: Python) -> Option<String> {
        Some(format!("called from File \"{}\", line {}", self.code.getattr(py, "co_filename").ok()?, self.line))
    }
}

/// The `error` of task `at`, after words that say which task that is.
#[cold]
pub fn blame(call: &Call, at: usize, error: &str) -> String {
    let swept = call.swept.as_ref().map(|grid| block_of(grid.get(), at));
    let place = swept.or_else(|| call.operands.iter().find_map(|operand| output_of(operand, at)));
    // A kernel that is not pure runs within its call, so the script's frame is still this thread's.
    let caller = Python::attach(|py| call.caller.as_ref().or(Caller::now(py).as_ref())?.describe(py));
    let told = Vec::from_iter(place.map(|place| format!("on {place}")).into_iter().chain(caller));
    format!("{}:{}{error}", told.join(", "), if error.contains('\n') { '\n' } else { ' ' })
}

fn block_of(grid: &Grid, at: usize) -> String {
    let Block { row, col, rows, cols, layers, .. } = grid.layout.nth(at);
    format!("{}[{}{row}:{}, {col}:{}]", grid.name, if layers > 1 { ":, " } else { "" }, row + rows, col + cols)
}

fn output_of(operand: &Operand, at: usize) -> Option<String> {
    let (family, index): (&Family, _) = match operand {
        Operand::Tile(mode, tile) if mode.is_output() => (&tile.family, tile.index),
        Operand::List(mode, tiles) if mode.is_output() => tiles.first().map(|tile| (&*tile.family, tile.index))?,
        Operand::Tiles(mode, tiles) if mode.is_output() => (&tiles.family, tiles.indices[at] as usize),
        _ => return None,
    };
    Some(match &family.cut {
        Cut::Array(tiling) => {
            let block = tiling.block(index);
            let spans = [block.rows, block.cols].map(|span| format!("{}:{}", span.start, span.end));
            format!("{}[{}]", family.name, spans[..tiling.shape().len()].join(", "))
        }
        Cut::Alike(_) if family.grid.is_empty() => family.name.clone(),
        Cut::Alike(_) => format!("part {index} of {}", family.name),
    })
}
