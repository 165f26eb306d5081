//! What the error of a failed task says of it: which block it was on, and which line of the script added it.

use ledgerline::grid::Block;
use pyo3::intern;
use pyo3::prelude::*;

use crate::call::{Call, Operand};
use crate::grid::Grid;
use crate::tiles::{Cut, Family};

/// A place in the script. Its line takes a search, which is left until a task has failed.
pub struct Caller {
    code: Py<PyAny>,
    instruction: usize,
}

impl Caller {
    /// Where this thread's Python code is, if it runs any.
    pub fn now(py: Python) -> Option<Self> {
        // SAFETY: this thread holds the GIL, and the call lends its frame or gives null.
        let frame = unsafe { Bound::from_borrowed_ptr_or_opt(py, pyo3::ffi::PyEval_GetFrame().cast()) }?;
        let instruction = frame.getattr(intern!(py, "f_lasti")).ok()?.extract().ok()?;
        Some(Self { code: frame.getattr(intern!(py, "f_code")).ok()?.unbind(), instruction })
    }

    fn describe(&self, py: Python) -> Option<String> {
        let spans = self.code.bind(py).call_method0("co_lines").ok()?.try_iter().ok()?;
        let mut spans = spans.filter_map(|span| span.ok()?.extract::<(usize, usize, u32)>().ok());
        let (.., line) = spans.find(|&(start, end, _)| (start..end).contains(&self.instruction))?;
        Some(format!("called from File \"{}\", line {line}", self.code.getattr(py, "co_filename").ok()?))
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
