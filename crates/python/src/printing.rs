//! What Python's tasks print.

use ledgerline::raw::printing;
use pyo3::prelude::*;

/// Takes bytes for standard output if a task prints them, and says whether it has.
#[pyfunction]
pub fn take_printed(py: Python, text: &[u8]) -> bool {
    py.detach(|| printing::take(text))
}
