//! One cell of a grid, for a gauge or a source.

use ledgerline::grid::Block;
use ledgerline::raw::TileId;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyTuple};

use crate::grid::Grid;
use crate::kernel::Kernel;

/// A cell of a grid. As a `group`, it stands for the block that holds it.
#[pyclass(frozen, module = "ledgerline")]
pub struct Cell {
    pub grid: Py<Grid>,
    block: Block,
    index: (usize, usize),
}

impl Cell {
    pub fn new(grid: &Bound<Grid>, row: usize, col: usize) -> Self {
        let block = grid.get().layout.holding(row, col);
        let index = (row - block.row + block.halo, col - block.col + block.halo);
        Self { grid: grid.clone().unbind(), block, index }
    }

    /// Its block's tile.
    pub fn tile(&self) -> TileId {
        self.grid.get().tiles[self.block.index]
    }
}

#[pymethods]
impl Cell {
    /// Its row and column in each layer of the array that a kernel gets for its block, which begins with the halo.
    #[getter]
    pub fn index<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        match self.block.layers {
            1 => Ok(self.index.into_pyobject(py)?.into_any()),
            _ => py.import("ledgerline._cells")?.call_method1("index_in_layer", self.index),
        }
    }

    /// Its block's place in the grid's `blocks` and `strides`.
    #[getter]
    fn block(&self) -> usize {
        self.block.index
    }

    /// Like `Grid.sweep`, but adds only the task for this cell's block.
    #[pyo3(signature = (kernel, /, *args, **keywords))]
    fn visit(&self, kernel: &Kernel, args: &Bound<PyTuple>, keywords: Option<&Bound<PyDict>>) -> PyResult<()> {
        Grid::add_tasks(self.grid.bind(args.py()), Some(&self.block), kernel, args, keywords)
    }
}
